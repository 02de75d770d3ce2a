//! The built-in rules at their default settings, and what can be set about them.

mod common;

use common::{NOTHING, Run, START, compile, event, host, with_fields, with_texts};
use seine_model::{Addr, EventKind, SECOND, Value, proto};
use seine_rules::Tier;

fn sweep(run: &mut Run, client: Addr, servers: std::ops::Range<u32>) {
    servers.for_each(|server| run.miss(client, host(1000 + server), 22));
}

fn probe(run: &mut Run, proto: u8, from_port: u16, server: Addr, to_port: u16) {
    let mut event = event(EventKind::ContactMissed, host(1), server, to_port);
    (event.endpoints.proto, event.endpoints.client_port) = (proto, from_port);
    run.send(event);
}

#[test]
fn only_the_outbreak_needs_the_central_partition() {
    let program = compile("", &[]);
    let (rules, explanations) = (program.rules(), program.explain());
    let summary = rules.iter().map(|rule| {
        let state = explanations.iter().filter(|state| state.rule == rule.name);
        let central = state.filter(|state| state.tier == Tier::Central && state.state != "fired");
        let [threshold, window, ..] = &rule.settings[..] else {
            panic!("{} lacks settings", rule.name)
        };
        assert!(threshold.name == "threshold" && window.name == "window");
        assert!(rule.technique.starts_with('T'));
        central.map(|state| format!("{}.{}", state.rule, state.state)).collect::<String>()
    });
    let expected = "scan_outbreak.scanners";
    assert_eq!(summary.collect::<String>(), expected);
    let needs = program.needs();
    assert!(
        !needs.lengths && needs.patterns.is_empty() && !needs.events.contains(&EventKind::Packet)
    );
}

#[test]
fn an_alert_carries_its_flow_and_evidence() {
    let mut run = Run::new("", &[]);
    sweep(&mut run, host(1), 0..24);
    run.now += 60 * SECOND - 1;
    sweep(&mut run, host(1), 24..25);
    let [alert] = &run.alerts[..] else { panic!("{:?}", run.alerts) };
    assert_eq!((alert.time, alert.window_start_s), (run.now, START / SECOND));
    assert_eq!((alert.endpoints.server, alert.signature_id), (host(1024), 1_000_001));
    let servers = (15..25).map(|server| host(1000 + server).to_string()).collect();
    let first_seen = vec!["2027-01-15T08:00:00.000000+0000".to_owned()];
    let summary =
        "tried 25 servers on port 22 in vain within 60 s, and reached too few to explain it";
    let [summary, count, stray, spoofable] =
        [summary, "25", "false", "true"].map(|value| vec![value.to_owned()]);
    let evidence = [
        ("summary", summary),
        ("count", count),
        ("servers", servers),
        ("first_seen", first_seen),
        ("stray", stray),
        ("spoofable", spoofable),
    ];
    assert_eq!(alert.evidence, evidence.map(|(name, values)| (name.to_owned(), values)));
}

#[test]
fn a_scanner_costs_one_small_update_an_attempt_and_one_central_update_an_alert() {
    let mut run = Run::new("", &[]);
    sweep(&mut run, host(1), 0..5000);
    assert_eq!(run.raised(), ["address_scan 10.0.0.1 22", "slow_scan 10.0.0.1"]);
    assert_eq!((run.updates.len(), run.central_updates), (5000, 2));
    assert!(run.updates.iter().all(|&bytes| bytes <= 22));
}

#[test]
fn a_user_is_escaped_in_a_subject() {
    let mut run = Run::new("", &[]);
    (0..15).for_each(|client| run.login(false, host(client), host(99), "a\\é \n"));
    assert_eq!(run.raised(), [r"account_guessing a\x5c\xc3\xa9 \x0a"]);
}

#[test]
fn ignored_events_are_counted_apart() {
    let sets = ["all.ignore_clients=10.0.0.0/30,::/0", "address_scan.ignore_servers=10.0.3.232"];
    let mut run = Run::new("", &sets);
    sweep(&mut run, host(1), 0..30);
    sweep(&mut run, host(4), 0..25);
    assert_eq!(run.raised(), NOTHING);
    assert_eq!((run.whole.ignored()["address_scan"], run.whole.ignored()["slow_scan"]), (31, 30));
    sweep(&mut run, host(4), 25..26);
    assert_eq!(run.raised(), ["address_scan 10.0.0.4 22"]);
}

#[test]
fn users_and_domains_can_be_ignored() {
    let text = r#"use builtin
        set all.ignore_users = ["backup"]
        set nxdomain_burst.ignore_domains = ["Lists.Example"]
        set nxdomain_burst.threshold = 1"#;
    let mut run = Run::new(text, &[]);
    (0..30).for_each(|_| run.login(false, host(1), host(2), "backup"));
    let nxdomain = event(EventKind::Nxdomain, host(1), host(2), 53);
    run.send(with_texts(
        nxdomain,
        &[("registered_domain", b"lists.example"), ("name", b"1.2.LISTS.example")],
    ));
    assert_eq!(run.raised(), NOTHING);
    run.send(with_texts(
        nxdomain,
        &[("registered_domain", b"blocklists.example"), ("name", b"blocklists.example")],
    ));
    assert_eq!(run.raised(), ["nxdomain_burst 10.0.0.1"]);
}

#[test]
fn the_longest_named_prefix_sets_the_threshold() {
    let text = "use builtin disable slow_scan set address_scan.threshold for 10.0.0.0/24 = 1500";
    let mut run = Run::new(text, &["address_scan.threshold@10.0.0.2=3"]);
    for (client, threshold) in [(host(1), 1500), (host(2), 3), (host(256), 25)] {
        sweep(&mut run, client, 1..threshold);
        assert_eq!(run.raised(), NOTHING);
        sweep(&mut run, client, 0..1);
        assert_eq!(run.raised(), [format!("address_scan {client} 22")]);
    }
    let mut run = Run::new("", &["distributed_guessing.threshold@10.0.0.99=2"]);
    (0..2).for_each(|client| run.login(false, host(client), host(99), ""));
    assert_eq!(run.raised(), ["distributed_guessing 10.0.0.99 21"]);
}

#[test]
fn counts_and_fired_keys_outlive_a_change_of_rules() {
    let mut run = Run::new("", &[]);
    sweep(&mut run, host(1), 0..20);
    run.set_program("", &["address_scan.threshold=21", "port_scan.enabled=false"]);
    sweep(&mut run, host(1), 20..21);
    assert_eq!(run.raised(), ["address_scan 10.0.0.1 22"]);
    // The wider window starts when the old one did, so its key has already fired.
    run.now += 100 * SECOND;
    run.central.expire(run.now);
    run.set_program("", &["address_scan.window=5m"]);
    sweep(&mut run, host(1), 0..30);
    assert_eq!(run.raised(), NOTHING);
}

#[test]
fn sweeps_and_scans_without_tcp_attempts() {
    let mut run = Run::new("", &[]);
    for target in 0..49 {
        probe(&mut run, proto::ICMP, 0, host(100 + target), 0);
        probe(&mut run, proto::UDP, 50_000, host(100 + target), 161);
        probe(&mut run, proto::UDP, 50_000, host(99), 2000 + target as u16);
    }
    (0..24).for_each(|port| run.send(event(EventKind::StraySegment, host(1), host(2), port)));
    assert_eq!(run.raised(), NOTHING);
    probe(&mut run, proto::ICMPV6, 0, host(98), 0);
    probe(&mut run, proto::UDP, 50_000, host(99), 161);
    run.send(event(EventKind::StraySegment, host(1), host(3), 0));
    let expected = [
        "icmp_sweep 10.0.0.1",
        "udp_port_scan 10.0.0.1 10.0.0.99",
        "udp_sweep 10.0.0.1 161",
        "stealth_scan 10.0.0.1",
    ];
    assert_eq!(run.raised(), expected);
}

#[test]
fn a_sweep_of_a_busy_port_is_named_by_refusals_that_no_answers_explain() {
    let named = |port, refused: u64, answers| {
        let mut run = Run::new("", &[]);
        for nth in 0..200 {
            let kinds = [EventKind::ContactMissed, EventKind::ContactMade];
            for kind in (0..=answers).map(|at: usize| kinds[at.min(1)]) {
                let mut contact = event(kind, host(1), host(1000 + nth * 300), port);
                contact.endpoints.proto = proto::UDP;
                let fields = [("refused", Value::Number(refused)), ("answered", Value::Number(1))];
                run.send(with_fields(contact, &fields));
            }
        }
        run.raised() == [format!("udp_sweep 10.0.0.1 {port}")]
    };
    for port in [443, 3478] {
        assert!(named(port, 1, 0) && !named(port, 0, 0) && !named(port, 1, 4));
    }
}
