//! The operator's own networks, and subscribers behind port blocks.

mod common;

use common::{NOTHING, Run, addr, compile, event, host};
use seine_model::{EventKind, Label};
use seine_rules::Networks;

const OURS: [&str; 3] =
    ["network:homes=100.64.0.0/10", "network:lab=100.64.9.0/24", "port-block:192.0.2.0/24=512"];

fn from_nat(run: &mut Run, kind: EventKind, port: u16, server: u32) {
    let mut event = event(kind, addr("192.0.2.50"), host(server << 8), 23);
    event.endpoints.client_port = port;
    run.send(event);
}

#[test]
fn each_subscriber_is_counted_excused_and_named_by_itself() {
    let run = &mut Run::new("", &OURS);
    for server in 0..24 {
        from_nat(run, EventKind::ContactMissed, 4096 + server as u16, server);
        from_nat(run, EventKind::ContactMissed, 4608, 100 + server);
        (0..4).for_each(|nth| from_nat(run, EventKind::ContactMade, 4095, 200 + 4 * server + nth));
    }
    assert_eq!(run.raised(), NOTHING);
    from_nat(run, EventKind::ContactMissed, 4607, 24);
    assert_eq!(run.alerts[0].label(Label::ClientPorts), Some("4096-4607"));
    assert_eq!(run.alerts[0].endpoints.client, addr("192.0.2.50"));
    from_nat(run, EventKind::ContactMissed, 5119, 124);
    assert_eq!(
        run.raised(),
        ["4096-4607", "4608-5119"].map(|it| format!("address_scan 192.0.2.50:{it} 23"))
    );
}

#[test]
fn port_blocks_move_no_table() {
    let [without, with] = [&[][..], &OURS].map(|sets| compile("", sets));
    assert!(without.rule_names().all(|rule| with.keeps_counts(&without, rule)));
}

#[test]
fn rules_and_alerts_agree_on_direction_and_network() {
    let rule = "rule r { on attempt_failed { alert direction, network, server.network, client } }";
    let mut run = Run::new(rule, &[&OURS[..], &["network:nat64=2001:db8:64::/96"]].concat());
    for (client, server, expected) in [
        ("2001:db8::1", "2001:db8:64::1", "transit nat64 nat64 2001:db8::1"),
        ("100.64.0.1", "8.8.8.8", "outbound homes  100.64.0.1"),
        ("8.8.8.8", "100.64.9.1", "inbound lab lab 8.8.8.8"),
        ("192.0.2.1", "100.64.0.1", "internal nat homes 192.0.2.1:39936-40447"),
        ("2001:db8::1", "2001:db8::2", "transit   2001:db8::1"),
    ] {
        run.fail(addr(client), addr(server), 22);
        let alert = run.alerts.pop().unwrap();
        assert_eq!(alert.subject, expected);
        let labels = [Label::Direction, Label::Network].map(|it| alert.label(it).unwrap_or(""));
        assert!(expected.starts_with(&format!("{} ", labels.join(" "))), "{labels:?}");
    }
}

#[test]
fn a_subscriber_has_its_address_for_all_tests_also_when_it_comes_from_a_table() {
    let rule = "rule r {
        table last[addr]: value<addr> within window
        on attempt_failed {
            let other = last[server]
            last[server] = client
            alert other == client, other == 192.0.2.50, other in 192.0.2.0/25, other.is_v6,
                other.prefix(24, 64), other < 192.0.2.51, client == 192.0.2.50
        }
    }";
    let run = &mut Run::new(rule, &OURS);
    [2_000, 3_000, 3_001].into_iter().for_each(|it| from_nat(run, EventKind::AttemptFailed, it, 1));
    let expected =
        [false, true].map(|same| format!("r {same} true true false 192.0.2.0/24 true true"));
    assert_eq!(run.raised()[1..], expected);
}

#[test]
fn a_wrong_network_or_block_is_refused() {
    for flag in ["homes", "=10.0.0.0/8", "a b=10.0.0.0/8", "a=", "a=10.0.0/8", "a=10.0.0.0/33"] {
        assert!(Networks::network(flag).is_err(), "{flag}");
    }
    for flag in ["512", "10.0.0.0/8=0", "10.0.0.0/8=65536", "10.0.0.0/8=1@x", "2001:db8::/32=512"] {
        assert!(Networks::port_block(flag).is_err(), "{flag}");
    }
    let twice = common::rule_set("", &["network:a=10.0.0.0/8", "network:b=10.0.0.0/8"]);
    assert!(seine_rules::Program::compile(&twice).unwrap_err().to_string().contains("already"));
}

#[test]
fn a_first_port_block_keeps_all_counts() {
    let [old, new] =
        [&[][..], &["port-block:192.0.2.0/24=512"]].map(|sets| common::compile("", sets));
    assert!(old.rule_names().all(|rule| new.keeps_counts(&old, rule)));
}

#[test]
fn the_rules_for_our_hosts_need_nothing_until_a_network_has_hosts() {
    let mut without_them = common::rule_set("", &[]);
    without_them.files.retain(|(name, _)| !name.contains("ours"));
    let without_them = seine_rules::Program::compile(&without_them).unwrap();
    for sets in [&[][..], &["network:mirrors=10.0.0.2", "network:nat64=64:ff9b::/96"]] {
        let program = compile("", sets);
        assert_eq!(program.needs(), without_them.needs());
        assert_eq!(program.prices().len(), without_them.prices().len());
    }
    let with_hosts = compile("", &OURS);
    let needs = with_hosts.needs();
    assert!(needs.events.contains(&EventKind::SynMarked) && !needs.records() && !needs.lengths);
}

#[test]
fn a_peer_s_users_cost_one_update_each_and_none_in_the_central_partition() {
    let run = &mut Run::new("", &[OURS[0], "all.enabled=false", "beacon.enabled=true"]);
    for round in 0..3 {
        for user in (1..=100).map(|nth| addr(&format!("100.64.0.{nth}"))) {
            let kinds = [EventKind::AttemptAnswered, EventKind::ContactMade];
            kinds.into_iter().for_each(|kind| run.send(event(kind, user, host(1), 443)));
        }
        run.wait((1 + round) * 20 * seine_model::SECOND);
    }
    assert_eq!((run.updates.len(), run.central_updates), (100, 0));
}

#[test]
fn a_rule_of_one_s_own_takes_the_place_of_its_namesake_for_our_hosts() {
    let own =
        "use builtin rule beacon { on attempt_failed { if client.is_ours { alert client } } }";
    let run = &mut Run::new(own, &OURS);
    ["8.8.8.8", "100.64.0.1"].into_iter().for_each(|client| run.fail(addr(client), host(1), 22));
    assert_eq!(run.raised(), ["beacon 100.64.0.1"]);
}

#[test]
fn a_break_ins_victim_is_the_server_of_ours_that_it_names() {
    for (technique, subject, server, expected) in [
        ("T1078", "client, server", "100.64.0.1", Some("100.64.0.1")),
        ("T1078.001", "server", "192.0.2.50", Some("192.0.2.50:4096-4607")),
        ("T1078", "client, server", "198.18.0.1", None),
        ("T1078", "client", "100.64.0.1", None),
        ("T1110", "client, server", "100.64.0.1", None),
    ] {
        let rule = format!(
            "rule r {{ technique \"{technique}\"\non attempt_failed {{ alert {subject} }} }}"
        );
        let mut run = Run::new(&rule, &OURS);
        run.fail(addr("203.0.113.7"), addr(server), 4100);
        assert_eq!(run.alerts[0].label(Label::Victim), expected, "{technique} of {subject}");
    }
}
