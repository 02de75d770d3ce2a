//! Changing the rules of a running cluster.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use crate::fixture::{Lab, finish, until};
use crate::offline::{Capture, Dir};

/// No built-in rule reads port 443, so ingress has to start shipping its payload.
const WITH_TLS: &str = r#"
use builtin
rule tls_names {
    table clients[text]: set<addr> within window
    on tls_hello {
        clients[name].add(client)
        if clients[name].count >= 1 { alert name }
    }
    # Also fires in flows that began before the rule did.
    on stream r"\x17\x03\x03" from server port 443 { alert server }
}
"#;

/// Trickles a file into a pipe, never past the share of it that `percent` allows.
fn feed(lab: &Lab, tap: &str, percent: &AtomicUsize) {
    let bytes = fs::read(lab.path(&format!("trace/{tap}.pcap"))).unwrap();
    let mut pipe = File::options().write(true).open(lab.path(tap)).unwrap();
    for (nth, piece) in bytes.chunks(bytes.len().div_ceil(100)).enumerate() {
        until("the changes to be made", || nth < percent.load(Ordering::Relaxed));
        thread::sleep(Duration::from_millis(40));
        pipe.write_all(piece).unwrap();
    }
}

#[test]
fn alerts_follow_the_schedule_through_changes_under_load_and_killed_workers() {
    let dir = Dir::new().with("tls.seine", WITH_TLS).with("bad.seine", "rule broken { on");
    dir.seine("gen seed=11,rate=4000,seconds=20,flows=1000,taps=2,attacks=light --out trace")
        .exits(0);
    let pipes = Command::new("mkfifo").args(["tap0", "tap1"]).current_dir(dir.path()).status();
    assert!(pipes.unwrap().success());
    let lab = Lab::up(dir, "--workers 3 --worker-nodes 3 --shards 64");
    let ingest = lab.spawn("ingest -r tap0 -r tap1 --receipt receipt.json --wait");
    let percent = AtomicUsize::new(35);
    let applied = |packets| {
        lab.status_when("packets", |status| status["packets"]["applied"].as_u64() > Some(packets))
    };
    thread::scope(|scope| {
        for tap in ["tap0", "tap1"] {
            let (lab, percent) = (&lab, &percent);
            scope.spawn(move || feed(lab, tap, percent));
        }
        applied(8_000);
        lab.seine("rules apply --rules bad.seine").exits(2).says("bad.seine");
        lab.seine("rules apply --set address_scan.treshold=3").exits(2).says("`threshold`");
        assert_eq!(lab.status()["rules"]["version"], 1);

        lab.nodes("worker")[0].kill().unwrap();
        lab.seine("rules apply --rules tls.seine").exits(0).says("Version 2");
        percent.store(75, Ordering::Relaxed);
        applied(45_000);
        lab.seine("rules apply --set address_scan.threshold=3 --set slow_scan.window=10s").exits(0);
        lab.nodes("worker")[0].kill().unwrap();
        percent.store(100, Ordering::Relaxed);
    });
    finish(ingest).exits(0);

    let sources = "-r tap0=trace/tap0.pcap -r tap1=trace/tap1.pcap";
    lab.equals_reference(&format!("{sources} --receipt receipt.json"));
    assert_eq!(lab.status()["rules"]["version"], 3);
    let saved = lab.seine("alerts").alerts();
    assert!(saved.iter().any(|alert| alert.starts_with("tls_names ")));
    // The schedule matters: the last rules alone give other alerts.
    let last = "--rules tls.seine --set address_scan.threshold=3 --set slow_scan.window=10s";
    assert_ne!(lab.dir.seine(&format!("detect {sources} {last}")).alerts().len(), saved.len());
}

#[test]
fn counts_outlive_a_change_unless_their_table_changes() {
    let rule = |table: &str| {
        format!(
            "rule sweep {{
                table {table}[addr]: set<addr> within window
                on attempt_failed {{
                    {table}[client].add(server)
                    if {table}[client].count >= 30 {{ alert client }}
                }}
            }}"
        )
    };
    let probes = |hosts: std::ops::RangeInclusive<u8>| {
        // Each is reported before the next, so 19 come before the change and 21 after it.
        let at = |host| u64::from(host) * 1_100_000;
        hosts.fold(Capture::new(), |all, host| all.syn(at(host), host).reset(at(host) + 1, host)).0
    };
    for (start, change, alerts) in [
        ("", "--set address_scan.threshold=30", 1),
        ("", "--set address_scan.window=61s", 1),
        ("--rules old.seine", "--set sweep.window=61s", 1),
        ("--rules old.seine", "--rules new.seine", 0),
    ] {
        let dir = Dir::new().with("first", probes(1..=20)).with("second", probes(21..=40));
        let dir = dir.with("old.seine", rule("tried")).with("new.seine", rule("renamed"));
        let lab = Lab::up(dir, &format!("--shards 16 {start}"));
        lab.seine("ingest -r tap=first --more --wait").exits(0);
        let applied = lab.seine(&format!("rules apply {change}")).exits(0);
        let says = ["emptied", "emptied  sweep"].map(|words| applied.stdout.contains(words));
        assert_eq!(says, [alerts == 0; 2], "{change}");
        lab.seine("ingest -r tap=second --wait").exits(0);
        assert_eq!(lab.seine("alerts").alerts().len(), alerts, "{change}");
    }
}

#[test]
fn settings_build_on_those_in_force_until_they_are_dropped() {
    let dir = Dir::new().with("tls.seine", WITH_TLS).with("scan", Capture::scan(30).0);
    let lab = Lab::up(dir, "--shards 16 --set address_scan.threshold=40");
    let has = |setting: &str| lab.seine("rules show").exits(0).stdout.contains(setting);
    lab.seine("ingest -r scan --receipt receipt.json --wait").exits(0);
    assert_eq!(lab.equals_reference("-r scan --receipt receipt.json"), 0);

    let applied = lab.seine("rules apply --rules tls.seine --set flow.attempt=2s").exits(0);
    let expected = "added    tls_names\nset      flow.attempt: 1s -> 2s\n\
                    kept     address_scan.threshold=40\n";
    assert_eq!(applied.stdout, expected);
    lab.seine("rules apply --set tls_names.window=5m").exits(0);
    lab.seine("rules apply --set flow.attempt=2s").exits(0).says("Nothing changed");
    lab.seine("rules apply --set port_scan.enabled=false --dry-run").exits(0);
    assert!(lab.seine("status").stdout.contains("version 3"));
    assert!(lab.seine("rules explain tls_names --json").exits(0).stdout.contains("cross-flow"));

    lab.seine("up --set port_scan.threshold=7").exits(0);
    assert!(has("port_scan.threshold=7") && has("address_scan.threshold=40") && has("tls_names"));
    lab.seine("rules apply --unset address_scan.threshold").exits(0);
    assert!(has("address_scan.threshold=25"));
    lab.seine("rules apply --unset address_scan.threshold").exits(2).says("no --set");

    let ignored = lab.seine("rules apply --set all.ignore_users=guest").exits(0).stdout;
    assert!(ignored.starts_with("set      all.ignore_users: none -> guest\nkept"), "{ignored}");

    fs::write(lab.path("empty.seine"), "").unwrap();
    lab.seine("rules apply --rules empty.seine --reset").exits(2).says("define no rule");
    fs::write(lab.path("own.seine"), "rule own { on attempt_failed { alert client } }").unwrap();
    lab.seine("rules apply --rules own.seine --reset").exits(2).says("--drop-builtin");
    assert!(has("address_scan"));
    let dropped = lab.seine("rules apply --rules own.seine --reset --drop-builtin --dry-run");
    assert!(dropped.exits(0).stdout.contains("removed  address_scan"));
    fs::write(lab.path("plain.seine"), "use builtin").unwrap();
    lab.seine("rules apply --rules plain.seine").exits(2).says("--unset");
    assert!(lab.seine("rules apply --reset").exits(0).stdout.contains("removed  tls_names"));
    assert!(has("port_scan.threshold=25"));

    lab.seine("grant reader siem --out reader").exits(0);
    lab.seine("rules apply --dir reader --set port_scan.threshold=9").exits(1).says("may not");
}

#[test]
fn a_change_says_which_source_it_waits_for() {
    let lab = Lab::up(Dir::new(), "--shards 16");
    let ingest = lab.spawn("ingest -r gen:rate=500,seconds=600,taps=1 --pace realtime");
    lab.status_when("packets", |status| status["packets"]["accepted"].as_u64() > Some(0));
    drop(ingest);
    let apply = lab.spawn("rules apply --set port_scan.threshold=9");
    until("the reason", || apply.stderr().contains("\"tap0\" has lost its ingress"));
    assert_eq!(lab.status()["rules"]["waiting"], 2);
    lab.seine("seal tap0").exits(0);
    finish(apply).exits(0).says("Version 2");
}
