//! A receipt is whole or absent, and `seine detect` holds its input against it.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::Value;

use crate::fixture::{Lab, until};
use crate::offline::{Capture, Dir, SECOND_US};

const POOL: &str = "--workers 2 --set address_scan.threshold=30";

fn scan(hosts: std::ops::Range<u8>, from_s: u64) -> Capture {
    hosts.fold(Capture::new(), |file, host| file.syn(from_s * SECOND_US + u64::from(host), host))
}

#[test]
fn a_receipt_is_private_and_a_run_that_fails_leaves_it() {
    let dir = Dir::new().with("a", scan(0..30, 0).0).with("b", scan(0..30, 9).0);
    let lab = Lab::up(dir, POOL);
    lab.seine("ingest -r tap=a --more").exits(0);
    lab.seine("ingest -r tap=b --receipt receipt.json --wait").exits(0);
    let mode = fs::metadata(lab.path("receipt.json")).unwrap().permissions().mode();
    let first = lab.dir.json("receipt.json");
    lab.seine("ingest -r tap=a --receipt receipt.json").exits(1);
    assert_eq!(lab.dir.json("receipt.json"), first);
    assert_eq!(mode & 0o777, 0o600);
    let printed = lab.seine("ingest -r tap=b --receipt /dev/stdout").exits(0).records();
    assert_eq!(printed[0]["sources"][0]["accepted"], 30);
}

#[test]
fn a_receipt_has_the_rules_while_its_run_waits_for_alerts() {
    let dir = Dir::new().with("hold", scan(0..2, 0).0).with("a", scan(0..30, 9).0);
    let lab = Lab::up(dir, POOL);
    lab.seine("ingest -r hold --more").exits(0);
    let _waiting = lab.spawn("ingest -r a --receipt receipt.json --wait");
    let text = || fs::read_to_string(lab.path("receipt.json")).unwrap_or_default();
    until("the receipt", || text().contains("\"accepted\":30"));
    assert!(text().contains("address_scan.threshold"));
}

#[test]
fn a_receipts_frames_are_found_among_earlier_files_and_other_input_is_an_error() {
    let lab = Lab::up(Dir::new().with("ring/1", scan(0..15, 5).0), POOL);
    lab.seine("ingest -r ring=ring/1 --more").exits(0);
    fs::write(lab.path("ring/2"), scan(15..20, 5).0).unwrap();
    lab.seine("ingest -r ring=ring/2 --more").exits(0);
    fs::write(lab.path("ring/3"), scan(20..30, 5).syn(0, 99).0).unwrap();
    lab.seine("ingest -r ring --receipt receipt.json --wait").exits(3);
    assert_eq!(lab.equals_reference("-r ring --receipt receipt.json"), 1);

    let detect = || lab.dir.seine("detect -r ring --receipt receipt.json");
    fs::write(lab.path("ring/4"), scan(30..32, 6).0).unwrap();
    detect().exits(1).says("had accepted 30 frames");
    ["ring/1", "ring/4"]
        .map(|file| lab.path(file))
        .iter()
        .for_each(|it| fs::remove_file(it).unwrap());
    detect().exits(3).says("15 frames from earlier files");
    fs::write(lab.path("ring/3"), scan(20..30, 5).syn(0, 98).0).unwrap();
    detect().exits(1).says("lacks frames");
}

#[test]
fn a_receipts_file_is_not_taken_to_begin_in_the_one_that_it_overlaps() {
    let dir = Dir::new().with("ring/1", scan(0..20, 0).0).with("ring/2", scan(10..30, 0).0);
    let lab = Lab::up(dir, POOL);
    lab.seine("ingest -r ring=ring/1 --more").exits(0);
    lab.seine("ingest -r ring=ring/2 --receipt receipt.json --wait").exits(3);
    assert_eq!(lab.equals_reference("-r ring --receipt receipt.json"), 1);
}

#[test]
fn a_ring_that_was_sorted_as_it_grew_keeps_the_frames_that_were_read_again() {
    let lab = Lab::up(Dir::new().with("ring/1", scan(0..9, 0).syn(10, 10).0), POOL);
    lab.seine("ingest -r ring --sort --more").exits(0);
    fs::write(lab.path("ring/2"), scan(11..30, 0).syn(9, 9).0).unwrap();
    lab.seine("ingest -r ring --sort --receipt receipt.json --wait").exits(3);
    let run = lab.dir.seine("detect -r ring --sort --receipt receipt.json");
    assert_eq!(run.exits(0).alerts(), lab.seine("alerts").alerts());
    assert_eq!(lab.seine("alerts").alerts().len(), 1);
    fs::write(lab.path("ring/2"), scan(12..31, 0).syn(9, 9).0).unwrap();
    lab.dir.seine("detect -r ring --sort --receipt receipt.json").exits(1).says("lacks frames");
}

#[test]
fn a_ring_that_was_sorted_as_it_grew_is_replayed_exactly() {
    let rule = "rule any { on flow_started { alert server } }";
    let dir = Dir::new().with("ring/1", scan(0..9, 0).syn(10, 10).0).with("any.seine", rule);
    let lab = Lab::up(dir, "--workers 1 --rules any.seine");
    lab.seine("ingest -r ring --sort --more").exits(0);
    fs::write(lab.path("ring/2"), scan(11..30, 0).syn(9, 9).0).unwrap();
    lab.seine("ingest -r ring --sort --receipt receipt.json --wait").exits(3);
    let runs = [lab.dir.seine("detect -r ring --sort --receipt receipt.json"), lab.seine("alerts")];
    let [replayed, saved] = runs.map(|run| {
        let records = run.records().into_iter();
        BTreeSet::from_iter(
            records.map(|it| [&it["dest_ip"], &it["timestamp"]].map(Value::to_string)),
        )
    });
    assert_eq!([replayed.len(), saved.len()], [30; 2]);
    assert!(replayed == saved, "the border is replayed in another order");
}

#[test]
fn a_stream_keeps_what_it_held_and_gets_one_receipt() {
    let lab = Lab::up(Dir::new().with("a", scan(0..30, 0).0).with("out", "{}\n"), POOL);
    let append = |mut command: std::process::Command| {
        command.stdout(fs::File::options().append(true).open(lab.path("out")).unwrap());
        assert!(command.output().unwrap().status.success());
        fs::read_to_string(lab.path("out")).unwrap()
    };
    let text = append(lab.command("ingest -r a --wait --receipt /dev/fd/1"));
    assert!(text.starts_with("{}\n") && text.lines().count() == 2, "{text}");
    assert!(append(lab.dir.command("detect -r a --summary /dev/stdout")).starts_with(&text));
    let piped = lab.seine("ingest -r a --wait --receipt /dev/stdout").exits(0);
    assert_eq!(piped.records().len(), 1);
    lab.seine("ingest -r a --receipt /dev/fd/99").exits(1).says("cannot write the receipt");
}
