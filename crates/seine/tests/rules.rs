//! `seine rules`, as a user runs it.

mod offline;

use offline::{Capture, Dir};
use serde_json::Value;

#[test]
fn explain_gives_scope_and_placement() {
    let run = Dir::new().seine("rules explain --json").exits(0);
    let states: Vec<Value> = serde_json::from_str(&run.stdout).unwrap();
    for (rule, state, scope, placement) in [
        ("flow_guessing", "failures", "flow", "worker"),
        ("port_scan", "scores", "pair", "worker"),
        ("address_scan", "scores", "host", "store"),
        ("account_guessing", "scores", "cross-flow", "store"),
        ("scan_outbreak", "scanners", "global", "store"),
    ] {
        let table = states.iter().find(|s| s["rule"] == rule && s["state"] == state).unwrap();
        assert_eq!([&table["scope"], &table["placement"]], [scope, placement], "{rule}");
    }
    let text = Dir::new().seine("rules explain port_scan").exits(0).stdout;
    assert!(text.contains("scope pair") && !text.contains("address_scan."), "{text}");
    let price =
        "port_scan on contact_made\n    worker: look-ups 1, reads 0, writes 1\n    store: nothing";
    assert!(text.contains(price), "{text}");
}

#[test]
fn a_shown_rule_runs_as_a_file_of_ones_own() {
    let source = Dir::new().seine("rules show address_scan").exits(0).stdout;
    let dir = Dir::new().with("mine.seine", source).with("a.pcap", Capture::scan(25).0);
    assert!(dir.seine("rules check --rules mine.seine").exits(0).stdout.contains("1 of 1"));
    let alerts = dir.seine("detect --rules mine.seine -r a.pcap").exits(0).alerts();
    assert_eq!(alerts, ["address_scan 203.0.113.7 22"]);
}

#[test]
fn show_lists_the_settings_in_force() {
    let list = Dir::new().seine("rules show --set port_scan.threshold=7").exits(0).stdout;
    assert!(
        list.contains("port_scan.threshold=7\n") && list.contains("address_scan.threshold=25\n")
    );
    Dir::new().seine("rules show nothing").exits(2).says("no rule is named `nothing`");
}

#[test]
fn check_points_at_the_mistake() {
    let dir = Dir::new().with("bad.seine", "\n\nnonsense {");
    dir.seine("rules check --rules bad.seine").exits(2).says("bad.seine:3");
    dir.seine("rules --rules missing.seine check").exits(2).says("missing.seine");
}

#[test]
fn test_passes_only_on_exactly_the_expected_alerts() {
    let dir = Dir::new().with("a.pcap", Capture::scan(25).0);
    let records = dir.seine("detect -r a.pcap").stdout;
    let dir = dir
        .with("records", records)
        .with("right", "\u{feff}# a scan\r\n\r\naddress_scan 203.0.113.7 22\r\n")
        .with("wrong", "address_scan 203.0.113.8 22\n")
        .with("broken", "\naddress_scan\n");
    dir.seine("rules test -r a.pcap --expect records").exits(0);
    dir.seine("rules test -r a.pcap --expect right").exits(0);
    dir.seine("rules test -r a.pcap --expect broken").exits(2).says("broken:2");
    let report = dir.seine("rules test -r a.pcap --expect wrong").exits(1).stdout;
    assert!(report.contains("missing: address_scan 203.0.113.8 22\n"), "{report}");
    assert!(report.contains("unexpected: address_scan 203.0.113.7 22\n"), "{report}");
}

#[test]
fn a_new_rule_whose_bound_could_decide_is_refused() {
    let table = "table seen: counter within window keep 9";
    let handler = "on packet { seen.add() if seen.count > length { alert client } }";
    let dir = Dir::new().with("capped.seine", format!("rule capped {{ {table} {handler} }}"));
    dir.seine("rules check --rules capped.seine").exits(2).says("could decide a comparison");
}
