//! What a scanner must spend to stay unnamed, as each built-in rule's description says.

mod common;

use common::price::Price;
use common::{Run, event, host, with_fields};
use seine_model::EventKind::{self, ContactMade, ContactMissed, StraySegment};
use seine_model::proto::{ICMP, TCP, UDP};
use seine_model::{Addr, Event, Value};

const SCANNER: u32 = 1;

/// Each is in a subnet of its own.
fn server(nth: u32) -> Addr {
    Addr(0x3fff << 112 | u128::from(nth) << 8)
}

fn contact(kind: EventKind, proto: u8, server: Addr, port: u16) -> Event<'static> {
    let mut event = event(kind, host(SCANNER), server, port);
    event.endpoints.proto = proto;
    with_fields(event, &[("answered", Value::Number(1))])
}

/// `prepare` earns the scanner what benefit of the doubt there is.
fn sweep(price: Price, (proto, port): (u8, u16), prepare: impl Fn(&mut Run)) {
    let fail = |run: &mut Run, nth| {
        if nth == 0 {
            prepare(run);
        }
        run.send(contact(ContactMissed, proto, server(nth), port));
    };
    price.holds(&fail, &|run, nth| run.send(contact(ContactMade, proto, server(!nth), port)));
}

fn price(rule: &str, limit: u32, (successes, failures): (u32, u32)) -> Price<'_> {
    Price { rule, limit, successes, failures }
}

const FREE: (u32, u32) = (0, 1);
const PEER: (u32, u32) = (1, 10);

fn pass_for_a_peer(run: &mut Run, proto: u8) {
    (5000..5010).for_each(|port| run.send(contact(ContactMissed, proto, server(0), port)));
}

#[test]
fn address_scan() {
    for (port, cost) in [(22, (2, 1)), (37_215, PEER)] {
        let outage = contact(EventKind::ContactLost, TCP, server(0), port);
        sweep(price("address_scan", 75, cost), (TCP, port), |run| run.send(outage));
    }
    sweep(price("address_scan", 75, PEER), (TCP, 37_215), |run| pass_for_a_peer(run, TCP));
}

#[test]
fn udp_sweep() {
    sweep(price("udp_sweep", 50, (4, 1)), (UDP, 161), |_| {});
    sweep(price("udp_sweep", 150, PEER), (UDP, 37_810), |run| pass_for_a_peer(run, UDP));
    for (port, limit) in [(53, 50), (123, 150)] {
        let probe =
            |run: &mut Run, nth| run.send(contact(ContactMissed, UDP, host(1 << 20 | nth), port));
        price("udp_sweep", limit, FREE).holds(&probe, &|_, _| {});
    }
}

#[test]
fn answers_on_other_ports_excuse_only_so_much_of_a_sweep() {
    for (rule, proto, limit) in [("address_scan", TCP, 200), ("udp_sweep", UDP, 400)] {
        let probe = |run: &mut Run, nth: u32| {
            run.send(contact(ContactMade, proto, server(!nth), 5000));
            run.send(contact(ContactMissed, proto, server(nth), 37_215));
        };
        price(rule, limit, FREE).holds(&probe, &|_, _| {});
    }
}

#[test]
fn icmp_sweep() {
    sweep(price("icmp_sweep", 50, (4, 1)), (ICMP, 0), |_| {});
    let ping = |run: &mut Run, nth| run.send(contact(ContactMissed, ICMP, server(nth), 0));
    let one_way =
        |run: &mut Run, nth| run.send(event(ContactMade, host(SCANNER), server(nth), 443));
    price("icmp_sweep", 50, (16, 1)).holds(&ping, &one_way);
}

#[test]
fn slow_scan() {
    let on = |kind, port| move |run: &mut Run, nth| run.send(contact(kind, TCP, server(nth), port));
    price("slow_scan", 200, PEER).holds(&on(ContactMissed, 22), &on(ContactMade, 9999));
    let browse = |run: &mut Run, nth| {
        [(ContactMade, 443), (ContactMissed, 22)]
            .into_iter()
            .for_each(|(kind, port)| on(kind, port)(run, nth))
    };
    price("slow_scan", 200, FREE).holds(&browse, &|_, _| {});
}

#[test]
fn port_scans() {
    for (price, proto, first) in [
        (price("port_scan", 25, (2, 1)), TCP, 1024),
        (price("udp_port_scan", 50, (4, 1)), UDP, 0),
        (price("udp_port_scan", 50, PEER), UDP, 1024),
    ] {
        let on = |kind| {
            move |run: &mut Run, nth| {
                run.send(contact(kind, proto, server(0), first + (nth % 1024) as u16))
            }
        };
        price.holds(&on(ContactMissed), &on(ContactMade));
    }
}

#[test]
fn subnet_scan() {
    for (port, cost) in [(22, (2, 1)), (37_215, PEER)] {
        let on = |kind| {
            move |run: &mut Run, nth| {
                let client = Addr(0x2001_0db8 << 96 | u128::from(nth / 10));
                run.send(event(kind, client, server(nth), port));
            }
        };
        price("subnet_scan", 100, cost).holds(&on(ContactMissed), &on(ContactMade));
    }
}

#[test]
fn nothing_excuses_the_counted_scans() {
    let holds = |rule, limit, probe: &dyn Fn(u32) -> Event<'static>| {
        let fail = |run: &mut Run, nth| {
            run.send(contact(ContactMade, TCP, server(nth), 22));
            run.send(probe(nth));
        };
        price(rule, limit, FREE).holds(&fail, &|_, _| {});
    };
    holds("stealth_scan", 25, &|nth| contact(StraySegment, TCP, server(nth), 22));
    holds("protocol_scan", 25, &|nth| {
        contact(ContactMissed, 100 + (nth % 150) as u8, server(0), 0)
    });
    holds("unconfirmed_scan", 1000, &|nth| event(ContactMade, host(SCANNER), server(nth), 22));
}

#[test]
fn scan_outbreak() {
    for scanners in [49, 50, 5000, 500_000] {
        let mut run = Run::new(
            "",
            &[
                "all.enabled=false",
                "address_scan.enabled=true",
                "scan_outbreak.enabled=true",
                "address_scan.threshold=1",
            ],
        );
        run.is_sliced = false;
        (0..scanners).for_each(|client| run.miss(host(client), server(0), 22));
        assert_eq!(run.alerts.iter().any(|alert| alert.rule == "scan_outbreak"), scanners >= 50);
        for alert in &run.alerts {
            assert_ne!(alert.endpoints.client, seine_model::Addr::v4(0), "{}", alert.rule);
        }
    }
}

#[test]
fn a_client_that_misses_nothing_takes_no_memory_in_the_store() {
    let mut run = Run::new("", &[]);
    let bytes = |run: &Run| run.partitions.each_ref().map(|keyed| keyed.memory_bytes());
    let before = bytes(&run);
    for nth in 0..20_000 {
        let (proto, port) =
            [(TCP, 443), (TCP, 22), (TCP, 9999), (UDP, 123), (UDP, 9999), (ICMP, 0)]
                [nth as usize % 6];
        let mut event = contact(ContactMade, proto, server(nth), port);
        event.endpoints.client = host(nth / 100);
        run.send(event);
    }
    assert_eq!((bytes(&run), run.central_updates), (before, 0));
    assert_eq!(run.updates.len(), 20_000);
}

#[test]
fn silent_dns_servers_take_four_times_as_many_if_only_the_domain_is_the_same() {
    let ask = |run: &mut Run, nth| {
        let (query, name) =
            (contact(EventKind::DnsQuery, UDP, server(nth), 53), format!("{nth}.a.example"));
        run.send(common::with_texts(
            query,
            &[("name", name.as_bytes()), ("registered_domain", b"a.example")],
        ));
        run.send(contact(ContactMissed, UDP, server(nth), 53));
    };
    price("udp_sweep", 200, FREE).holds(&ask, &|_, _| {});
}

#[test]
fn a_miss_that_stays_alone_counts_for_the_whole_window() {
    let rotating = |nth: u32| Addr(0x2001_0db8 << 96 | u128::from(nth));
    for (rule, client) in
        [("slow_scan", (|_| host(SCANNER)) as fn(u32) -> Addr), ("rotating_slow_scan", rotating)]
    {
        let mut run = Run::new("", &[]);
        for nth in 0..200 {
            assert!(run.alerts.is_empty(), "{rule} {nth}");
            run.miss(client(nth), server(nth), 22);
            run.wait(if nth < 2 { 140 } else { 3 } * seine_model::SECOND);
        }
        assert_eq!(Vec::from_iter(run.alerts.iter().map(|alert| &*alert.rule)), [rule]);
    }
}
