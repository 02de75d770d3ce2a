//! The plan against the reference detector.

mod common;

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use common::spec;
use seine_detect::{Detector, Options, Reference};
use seine_model::Alert;
use seine_rules::{Networks, RuleSet};
use seine_trace::{OUR_NETWORK, OUR_PORT_BLOCKS, Planted, Spec, Verdict, check};

const SLOW_RULES: [&str; 2] = ["slow_guessing", "slow_encrypted_guessing"];
const RULES_OF_OURS: [&str; 5] = ["spam_bot", "amplifier", "flood_source", "mirai_scan", "beacon"];

fn detector(settings: &[&str]) -> Arc<Detector> {
    let settings: Vec<_> = settings.iter().map(|setting| setting.to_string()).collect();
    Arc::new(Detector::compile(&RuleSet::load(None, &settings).unwrap()).unwrap())
}

fn alerts(spec: &Spec, detector: &Arc<Detector>) -> Vec<Alert> {
    let mut alerts = Vec::new();
    let summary =
        Reference::run(spec.taps(), Options::new(detector.clone()), |alert| alerts.push(alert));
    assert_eq!((summary.refused, summary.ip_frames), (0, summary.frames), "{spec}");
    alerts
}

fn verdict(spec: &Spec, detector: &Arc<Detector>) -> Verdict {
    check(&spec.planted(), &alerts(spec, detector))
}

#[test]
fn every_attack_is_raised_on_time_and_nothing_else() {
    let detector = detector(&[]);
    for text in [
        "seed=1,rate=300k,seconds=8",
        "seed=2,rate=5k,seconds=130,ipv6=1,taps=7,asymmetric=1,load=day",
        "seed=3,rate=50k,seconds=1,taps=1,read=50%,encap=gtpu,cut",
        "seed=4,rate=50k,seconds=12,flows=50k,scan=20k,hammer=1k,flood=10k,elephant=9k,pair=25%,tiny",
        "seed=5,rate=100k,seconds=12,today,scanners=3k,cut",
    ] {
        let verdict = verdict(&spec(text), &detector);
        assert!(
            verdict.is_exact() && verdict.raised > 70 && verdict.spared > 20,
            "{text}: {verdict}"
        );
    }
}

#[test]
fn slow_guessing_is_planted_in_a_trace_that_is_long_enough() {
    let spec = spec("rate=1,seconds=1100,waves=600,alerts=0,attacks=all");
    let slow = |planted: &&Planted| SLOW_RULES.contains(&&*planted.rule);
    assert_eq!(spec.planted().iter().filter(slow).count(), 2 * SLOW_RULES.len());
    let verdict = verdict(&spec, &detector(&[]));
    assert!(verdict.is_exact(), "{verdict}");
}

#[test]
fn lookalikes_raise_nothing_and_hide_no_attack() {
    let detector = detector(&[]);
    for text in [
        "seed=3,taps=16,lookalikes=30k,seconds=15",
        "seed=1,taps=1,lookalikes=3k,seconds=100",
        "seed=2,taps=3,asymmetric=1,lookalikes=600,seconds=700,attacks=light",
    ] {
        let verdict = verdict(&spec(&format!("rate=1k,alerts=0,{text}")), &detector);
        assert!(verdict.is_exact() && verdict.raised > 70, "{text}: {verdict}");
    }
}

/// As a real one does. `slow_encrypted_guessing` tells it from a guesser by that.
#[test]
fn a_device_with_a_stale_password_sends_logins_of_one_length() {
    let spec = spec("seed=2381703938,rate=1,lookalikes=200,seconds=1000,attacks=none,alerts=0");
    let verdict = verdict(&spec, &detector(&[]));
    assert!(verdict.is_exact(), "{verdict}");
}

/// Rules that weigh nothing accuse them, so they are a real test.
#[test]
fn lookalikes_pass_the_thresholds() {
    let spec = spec("rate=1k,lookalikes=3k,seconds=100,attacks=none");
    let mut rules = RuleSet::builtin();
    for (_, text) in &mut rules.files {
        *text =
            text.replace(".lower(worth(", ".lower(0 * worth(").replace("if credit > 0", "if false");
    }
    let unforgiving = Arc::new(Detector::compile(&rules).unwrap());
    let rules: BTreeSet<_> = alerts(&spec, &unforgiving).into_iter().map(|it| it.rule).collect();
    for rule in "address_scan slow_scan subnet_scan password_guessing subnet_guessing".split(' ') {
        assert!(rules.contains(rule), "{rule} is not among {rules:?}");
    }
}

/// `SEED` gives the first seed. Otherwise it is a fresh one.
#[test]
#[ignore]
fn a_day_has_no_false_alert_and_no_missed_attack_takes_minutes() {
    let seed = std::env::var("SEED").map_or_else(
        |_| RandomState::new().hash_one(0) >> 32,
        |seed| seed.parse().expect("SEED is a number"),
    );
    let detector = detector(&[]);
    std::thread::scope(|scope| {
        for (seed, taps) in (seed..).zip(["taps=1", "taps=3,asymmetric=1"]) {
            let spec = spec(&format!(
                "seed={seed},{taps},seconds=86400,rate=500,lookalikes=200,waves=300,alerts=0"
            ));
            let detector = &detector;
            scope.spawn(move || {
                let verdict = verdict(&spec, detector);
                println!("{spec}: {verdict}");
                assert!(verdict.is_exact() && verdict.raised > 10_000, "{spec}: {verdict}");
            });
        }
    });
}

#[test]
fn small_traces_are_exact_for_every_seed() {
    let detector = detector(&[]);
    for seed in 0..300 {
        let spec =
            spec(&format!("seed={seed},rate=500,seconds={},taps=2,attacks=light", 1 + seed % 5));
        let verdict = verdict(&spec, &detector);
        assert!(verdict.is_exact() && verdict.raised > 0, "{spec}: {verdict}");
    }
}

#[test]
fn every_built_in_rule_is_planted_at_its_threshold_with_a_decoy_one_short() {
    let spec = spec("rate=1k,seconds=5,alerts=0,attacks=all");
    let builtin = detector(&[]);
    let mut rules: BTreeSet<_> =
        builtin.program().rules().into_iter().map(|rule| rule.name).collect();
    // They need a longer trace, and have a test of their own.
    rules.retain(|rule| !SLOW_RULES.contains(&rule.as_str()));
    // It needs a list, and the tests of lists have its attacks and decoys.
    rules.remove("listed_contact");
    // They need a network, and have tests of their own.
    rules.retain(|rule| !RULES_OF_OURS.contains(&rule.as_str()));
    assert_eq!(rules, spec.planted().into_iter().map(|planted| planted.rule).collect());
    for (rule, threshold) in [
        ("address_scan", 25),
        ("port_scan", 25),
        ("slow_scan", 200),
        ("subnet_scan", 100),
        ("unconfirmed_scan", 1_000),
        ("scan_outbreak", 50),
        ("flow_guessing", 5),
        ("password_guessing", 20),
        ("distributed_guessing", 20),
        ("account_guessing", 15),
        ("guess_succeeded", 10),
        ("suspect_login", 10),
        ("nxdomain_burst", 50),
        ("subdomain_flood", 150),
        ("dns_tunnel", 50),
        ("icmp_sweep", 50),
        ("udp_sweep", 50),
        ("udp_port_scan", 50),
        ("stealth_scan", 25),
        ("password_spraying", 25),
        ("subnet_guessing", 20),
        ("rotating_sweep", 100),
        ("rotating_port_scan", 50),
        ("rotating_slow_scan", 200),
        ("tcp_overlap", 10),
        ("tcp_evasion", 10),
        ("protocol_scan", 25),
        ("encrypted_guessing", 25),
        ("user_enumeration", 25),
        ("snmp_guessing", 20),
        ("domain_flood", 200),
        ("tunnel_sweep", 25),
        ("answer_sweep", 50),
    ] {
        let with =
            |threshold| verdict(&spec, &detector(&[&format!("{rule}.threshold={threshold}")]));
        let (higher, lower) = (with(threshold + 1), with(threshold - 1));
        let names = |list: &[Planted]| list.iter().any(|planted| planted.rule == rule);
        if rule == "scan_outbreak" {
            // Its one subject has no room for a decoy: a wrong count moves its alert.
            assert_eq!((higher.mistimed.len(), lower.mistimed.len()), (1, 1));
        } else {
            assert!(names(&higher.missed), "{rule}: {higher}");
            assert!(names(&lower.decoys_raised), "{rule}: {lower}");
        }
    }
}

#[test]
fn a_late_doubled_or_unplanned_alert_fails_the_check() {
    let spec = spec("rate=500,seconds=3,attacks=light");
    let (planted, right) = (spec.planted(), alerts(&spec, &detector(&[])));
    let once = right.iter().position(|alert| alert.rule == "address_scan").unwrap();
    let spoilt = |spoil: &dyn Fn(&mut Vec<Alert>)| {
        let mut alerts = right.clone();
        spoil(&mut alerts);
        let verdict = check(&planted, &alerts);
        assert!(!verdict.is_exact());
        verdict
    };
    assert_eq!(spoilt(&|alerts| alerts[once].time += 1).mistimed.len(), 1);
    assert_eq!(spoilt(&|alerts| alerts.push(alerts[once].clone())).mistimed.len(), 1);
    let renamed = spoilt(&|alerts| alerts[once].subject = "someone else".into());
    assert_eq!((renamed.missed.len(), renamed.unplanned.len()), (1, 1));
    assert!(renamed.to_string().contains("unplanned: address_scan someone else"));
}

/// The built-in rules for these networks, with each text of `edits` replaced.
fn detector_of_ours(network: &str, sets: &[&str], edits: &[(&str, &str)]) -> Arc<Detector> {
    let mut rules =
        RuleSet::load(None, &Vec::from_iter(sets.iter().map(|it| it.to_string()))).unwrap();
    rules.settings.extend(
        [Networks::network(network), Networks::port_block(OUR_PORT_BLOCKS)].map(Result::unwrap),
    );
    let (_, text) = rules.files.iter_mut().find(|file| file.0.contains("ours")).unwrap();
    for (old, new) in edits {
        assert!(text.contains(old), "{old}");
        *text = text.replace(old, new);
    }
    Arc::new(Detector::compile(&rules).unwrap())
}

#[test]
fn infected_hosts_are_named_and_no_honest_host_of_ours() {
    let detector = detector_of_ours(OUR_NETWORK, &[], &[]);
    for (text, kinds) in [
        ("seed=1,rate=5k,seconds=72", 5),
        ("seed=2,rate=1k,seconds=130,taps=7,asymmetric=1,encap=gtpu,cut,attacks=none", 5),
        ("seed=3,rate=500,seconds=72,attacks=light,tiny", 5),
        ("seed=4,rate=50k,seconds=10,today,scanners=3k,cut", 4),
    ] {
        let spec = spec(&format!("{text},infected"));
        let verdict = verdict(&spec, &detector);
        assert!(verdict.is_exact(), "{text}: {verdict}");
        let due = BTreeSet::from_iter(
            spec.planted().into_iter().filter(Planted::must_fire).map(|it| it.rule),
        );
        assert_eq!(RULES_OF_OURS.iter().filter(|rule| due.contains(**rule)).count(), kinds);
    }
}

#[test]
fn each_rule_for_our_hosts_works_alone_and_is_planted_at_its_threshold() {
    let spec = spec("rate=100,seconds=72,attacks=none,infected");
    for (rule, lower, higher) in [
        ("spam_bot", 49, 51),
        ("amplifier", 150, 280),
        ("flood_source", 9_900, 10_001),
        ("mirai_scan", 24, 26),
        ("beacon", 11, 13),
    ] {
        let with = |threshold| {
            let sets = [
                "all.enabled=false",
                &format!("{rule}.enabled=true"),
                &format!("{rule}.threshold={threshold}"),
            ];
            verdict(&spec, &detector_of_ours(OUR_NETWORK, &sets, &[]))
        };
        let (lower, higher) = (with(lower), with(higher));
        let names = |list: &[Planted]| list.iter().any(|planted| planted.rule == rule);
        assert!(names(&higher.missed), "{rule}: {higher}");
        assert!(names(&lower.decoys_raised) && !names(&lower.missed), "{rule}: {lower}");
    }
}

/// So they are a real test.
#[test]
fn our_honest_hosts_are_named_by_rules_that_excuse_nothing() {
    let spec = spec("rate=100,seconds=72,attacks=none,infected");
    let edits = [
        ("accepts_mail[client] or encrypted_to[client].count >= 5", "false"),
        ("bytes.lower(length * FAIR_GAIN)", ""),
        ("2 * max(in_clear[client].count, tried.count - fresh[client].count)", "threshold"),
        ("kinds.count >= 3", "false"),
        ("not is_answered[server, client, name]", "false"),
        ("is_stream and (explained or", "false and (explained or"),
        ("and is_one_way[client]", "and false"),
        ("lower(if late { 3 } else { 2 })", "lower(0)"),
        ("server_port not in polled_ports", "true"),
    ];
    let sets = ["beacon.few_users=100", "beacon.few_peers=100"];
    let named = verdict(&spec, &detector_of_ours(OUR_NETWORK, &sets, &edits)).decoys_raised;
    let named = BTreeSet::from_iter(named.iter().map(|it| it.campaign.as_str()));
    for honest in [
        "mail server",
        "relay that only sends",
        "monitor of devices",
        "server of signed names",
        "NTP server",
        "agent that a poller walks through",
        "upload from memcached's port",
        "speed test",
        "upload that is seen one way",
        "updater that many use",
        "monitor of web sites",
        "mail client that polls",
    ] {
        assert!(named.contains(honest), "{honest} is not among {named:?}");
    }
}

#[test]
fn the_other_lookalikes_raise_nothing_as_our_hosts() {
    let detector = detector_of_ours("ours=208.0.0.0/4,3fff:9::/32,100.64.0.0/10", &[], &[]);
    for text in [
        "seed=3,lookalikes=10k,seconds=12",
        "seed=2,taps=3,asymmetric=1,lookalikes=600,seconds=200",
    ] {
        let verdict = verdict(&spec(&format!("rate=1k,attacks=none,{text}")), &detector);
        assert!(verdict.is_exact(), "{text}: {verdict}");
    }
}
