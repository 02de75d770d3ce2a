//! A server may answer each host that has asked a whole link, and ping an address before it offers it.

use std::net::{IpAddr, Ipv4Addr};

use seine_model::proto;

use crate::scene::{NOBODY, Scene, addr, after, ip, udp};

const SERVER: &str = "192.0.2.67";

/// BOOTP's header, which DHCP has too.
fn dhcp(operation: u8, transaction: u32, offered: IpAddr) -> Vec<u8> {
    let IpAddr::V4(offered) = offered else { panic!("{offered}") };
    let start = [[operation, 1, 6, 0], transaction.to_be_bytes(), [0; 4], [0; 4], offered.octets()];
    [start.as_flattened(), &[0; 216]].concat()
}

fn discovery(transaction: u32) -> Vec<u8> {
    let (nobody, all) = (Ipv4Addr::UNSPECIFIED.into(), Ipv4Addr::BROADCAST.into());
    udp((nobody, 68), (all, 67), &dhcp(1, transaction, nobody))
}

fn lease(nth: u32) -> IpAddr {
    after(addr("100.64.0.1"), nth * 37)
}

/// 300 turns in a minute, each with its number and its millisecond.
fn turns(mut turn: impl FnMut(&mut Scene, u32, u32)) -> Vec<String> {
    let mut scene = Scene::new();
    (0..300).for_each(|nth| turn(&mut scene, nth, 1000 + nth * 200));
    scene.named()
}

fn offer(from: &str, transaction: u32, offered: IpAddr) -> Vec<u8> {
    udp((addr(from), 67), (offered, 68), &dhcp(2, transaction, offered))
}

#[test]
fn two_servers_may_answer_each_request_and_be_stamped_first() {
    for asked_at in [0, 120] {
        let named = turns(|scene, nth, ms| {
            scene.at(ms + asked_at, discovery(nth));
            scene.at(ms + 20, offer(SERVER, nth, lease(nth)));
            scene.at(ms + 30, offer("192.0.2.68", nth, lease(nth + 1000)));
        });
        assert_eq!(named, NOBODY);
    }
}

#[test]
fn a_request_excuses_one_host_and_only_with_its_own_number() {
    let numbers: [fn(u32) -> [u32; 2]; 2] = [|_| [1, 1], |nth| [nth, nth + 1000]];
    for numbers in numbers {
        let named = turns(|scene, nth, ms| {
            let [asked, answered] = numbers(nth);
            scene.at(ms, discovery(asked)).at(ms + 20, offer(SERVER, answered, lease(nth)));
        });
        assert_eq!(named, ["answer_sweep 192.0.2.67"]);
    }
}

#[test]
fn so_it_is_in_the_other_protocols_of_a_link() {
    let name = |flags: u16| [7, flags, 1, 0, 0, 0, 0].map(u16::to_be_bytes).concat();
    let (v4, v6) = ([SERVER, "192.0.4.1"], ["fe80::1", "fe80::2:1"]);
    let services = [
        (v6, 546, (addr("ff02::1:2"), 547), vec![1, 0, 0, 7], vec![2, 0, 0, 7]),
        (v6, 547, (addr("ff05::1:3"), 547), vec![12; 34], vec![13; 34]),
        (v4, 137, (addr("192.0.7.255"), 137), name(0x0110), name(0x8500)),
        (v6, 5353, (addr("ff02::fb"), 5353), name(0), name(0x8400)),
        (v4, 1900, (addr("239.255.255.250"), 1900), "M-SEARCH *".into(), "HTTP/1.1 200".into()),
    ];
    for ([server, first], own_port, group, request, answer) in services {
        for (is_asked, expected) in [(true, None), (false, Some(format!("answer_sweep {server}")))]
        {
            let named = turns(|scene, nth, ms| {
                let asker = (after(addr(first), if is_asked { nth } else { 500 }), own_port);
                let host = (after(addr(first), nth), own_port);
                scene.at(ms, udp(asker, group, &request));
                scene.at(ms + 20, udp((addr(server), group.1), host, &answer));
            });
            assert_eq!(named, Vec::from_iter(expected), "{group:?}");
        }
    }
}

fn ping(target: IpAddr) -> Vec<u8> {
    ip(addr(SERVER), target, proto::ICMP, &[8, 0, 0, 0, 0, 7, 0, 1])
}

fn relayed(operation: u8, nth: u32, offered: IpAddr) -> Vec<u8> {
    let mut ends = [(addr(SERVER), 67), (addr("10.20.0.1"), 67)];
    ends.rotate_left(usize::from(operation == 1));
    udp(ends[0], ends[1], &dhcp(operation, nth, offered))
}

#[test]
fn an_address_may_be_pinged_before_it_is_offered_in_any_way() {
    let ways: [fn(u32) -> [_; 2]; 3] = [
        |nth| [relayed(1, nth, addr("0.0.0.0")), relayed(2, nth, lease(nth))],
        |nth| [discovery(nth), offer(SERVER, nth, lease(nth))],
        |nth| {
            let all = (Ipv4Addr::BROADCAST.into(), 68);
            [discovery(nth), udp((addr(SERVER), 67), all, &dhcp(2, nth, lease(nth)))]
        },
    ];
    for way in ways {
        for patience in [100, 1010, 3000] {
            let named = turns(|scene, nth, ms| {
                let [request, offer] = way(nth);
                scene.at(ms, request).at(ms + 2, ping(lease(nth))).at(ms + patience, offer);
            });
            assert_eq!(named, NOBODY, "{patience}");
        }
    }
}

#[test]
fn offers_hide_no_other_pings_and_nor_do_those_that_nobody_asked_for() {
    let hidden_by = |others: fn(u32) -> Vec<Vec<u8>>| {
        turns(|scene, nth, ms| {
            scene.at(ms, ping(lease(nth)));
            others(nth).into_iter().for_each(|frame| _ = scene.at(ms + 500, frame));
        })
    };
    let other_leases =
        |nth| vec![relayed(1, nth, addr("0.0.0.0")), relayed(2, nth, lease(nth + 1000))];
    assert_eq!(hidden_by(other_leases), ["icmp_sweep 192.0.2.67"]);
    assert_eq!(hidden_by(|nth| vec![relayed(2, nth, lease(nth))]), ["icmp_sweep 192.0.2.67"]);
    assert_eq!(hidden_by(|nth| vec![offer(SERVER, nth, lease(nth))]), ["answer_sweep 192.0.2.67"]);
}
