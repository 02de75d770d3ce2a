//! The flow history, from packets to the archive's files.

use std::time::Duration;

use seine_drill::Signal;
use serde_json::Value;

use crate::fixture::{Lab, finish};
use crate::offline::Dir;

const SMALL: &str = "--workers 2 --shards 16 --tune archive_after_ms=400";

fn sorted(lines: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(lines.lines());
    lines.sort_unstable();
    lines
}

fn kinds(status: &Value) -> Vec<&str> {
    status["named_problems"]
        .as_array()
        .unwrap()
        .iter()
        .filter_map(|it| it["kind"].as_str())
        .collect()
}

fn await_records(lab: &Lab) -> Value {
    lab.status_when("all records", |status| {
        let stored = status["history"]["stored_ns"].as_u64();
        stored >= status["horizon_ns"].as_u64() && status["history"]["archivers"][0].is_object()
    })
}

#[track_caller]
fn assert_records_equal_the_references(lab: &Lab, source: &str) {
    await_records(lab);
    let expected = lab.dir.seine(&format!("detect --flows {source}")).exits(0).stdout;
    let stored = lab.seine("flows --json").exits(0).stdout;
    let (expected, stored) = (sorted(&expected), sorted(&stored));
    assert!(expected.len() > 1_000);
    assert_eq!(expected.iter().zip(&stored).find(|(a, b)| a != b), None);
    assert_eq!(expected.len(), stored.len());
}

#[test]
fn each_record_is_stored_once_while_workers_and_archivers_fail_and_move() {
    let lab = Lab::up(Dir::new(), &format!("{SMALL} --history 7d --tune checkpoint_after_ms=500"));
    let second = "archive --to cluster/history --keep 7d";
    let (source, mut other) =
        ("-r gen:seed=7,rate=20k,seconds=12,taps=2,carrier,attacks=light", lab.spawn(second));
    lab.status_when("both archivers", |status| status["history"]["archivers"][1].is_object());
    let ingest = lab.spawn(&format!("ingest {source} --pace realtime --wait"));
    let pass = |millis| std::thread::sleep(Duration::from_millis(millis));
    let signal = |role, signal| lab.nodes(role)[0].signal(signal).unwrap();
    // The first records are due after 5 s.
    pass(5_500);
    signal("archiver", Signal::STOP);
    pass(1_000);
    drop(other);
    // Its checkpoints now hold records that no archiver has, of packets that the journal drops.
    pass(1_500);
    signal("worker", Signal::KILL);
    other = lab.spawn(second);
    lab.seine("up --workers 3").exits(0);
    signal("archiver", Signal::CONT);
    pass(700);
    signal("archiver", Signal::KILL);
    finish(ingest).exits(0);
    assert_records_equal_the_references(&lab, source);
    lab.equals_reference(source);
    assert!(other.is_running());
}

#[test]
fn records_outlive_a_stop_of_the_whole_cluster_and_rules_leave_the_history_on() {
    let lab = Lab::up(Dir::new(), &format!("{SMALL} --history 7d"));
    lab.seine("rules apply --reset --set address_scan.threshold=99").exits(0);
    lab.nodes("archiver")[0].signal(Signal::KILL).unwrap();
    let source = "-r gen:seed=8,rate=20k,seconds=8,taps=2,carrier";
    lab.seine(&format!("ingest {source} --wait")).exits(0);
    lab.status_when("the problem", |status| kinds(status).contains(&"no_archiver"));
    lab.seine("down").exits(0);
    lab.seine("up").exits(0);
    assert_records_equal_the_references(&lab, source);
    lab.seine("up --history off").exits(0);
    assert!(lab.nodes("archiver").is_empty());
    lab.status_when("its end", |status| status["history"].is_null());
}

#[test]
fn without_an_archiver_records_are_given_up_and_counted_and_alerts_go_on() {
    let lab = Lab::up(Dir::new(), &format!("{SMALL} --history 7d --tune unarchived_bytes=4000"));
    lab.nodes("archiver")[0].signal(Signal::KILL).unwrap();
    let source = "-r gen:seed=9,rate=20k,seconds=8,taps=2,carrier,attacks=light";
    lab.seine(&format!("ingest {source} --wait")).exits(0);
    assert!(lab.equals_reference(source) > 0);
    let status = lab.status_when("the problem", |status| {
        kinds(status).contains(&"records_given_up")
            && status["history"]["unarchived_bytes"].as_u64() <= Some(16 * 4_000)
    });
    assert_eq!(status["keeping_up"], true);
    lab.seine("up").exits(0);
    await_records(&lab);
    let all =
        lab.dir.seine(&format!("detect --flows {source}")).exits(0).stdout.lines().count() as u64;
    let found = lab.seine("flows --json");
    let stored = found.stdout.lines().count() as u64;
    lab.status_when("the count", |status| status["history"]["given_up_records"] == all - stored);
    assert!(stored < all && found.stderr.contains("found no archiver"), "{}", found.stderr);
}

#[test]
fn an_archiver_with_another_archive_gets_no_records_and_is_named() {
    let lab = Lab::up(Dir::new(), &format!("{SMALL} --history 7d"));
    let _stray = lab.spawn("archive --to elsewhere --keep 1d --name stray");
    lab.status_when("the problem", |status| kinds(status).contains(&"archiver_failing"));
    let source = "-r gen:seed=10,rate=20k,seconds=4,taps=1,carrier";
    lab.seine(&format!("ingest {source} --wait")).exits(0);
    assert_records_equal_the_references(&lab, source);
}

#[test]
fn wrong_flags_and_roles_leave_the_history_off() {
    let lab = Lab::up(Dir::new(), "--workers 1 --shards 4");
    lab.seine("grant reader siem --out siem").exits(0);
    std::fs::write(lab.path("file"), "").unwrap();
    for (flags, code) in [
        ("--to flows --keep 7", 2),
        ("--to flows --keep 0d", 2),
        ("--to ftp://flows --keep 7d", 2),
        ("--to flows --keep 7d --size 1", 2),
        ("--to flows --keep 7d --dir siem", 2),
        ("--to file/flows --keep 7d", 1),
        (&format!("--to flows --keep 7d --address {}", lab.nodes("keeper")[0].address), 1),
    ] {
        lab.seine(&format!("archive {flags}")).exits(code);
    }
    assert!(lab.status()["history"].is_null());
}

#[test]
fn a_file_whose_last_frames_are_refused_has_a_record_of_each_accepted_packet() {
    let credit =
        "--tune batch_bytes=50000 --tune file_credit_bytes=200000 --tune live_credit_bytes=200000";
    let lab = Lab::up(Dir::new(), &format!("{SMALL} --history 7d {credit}"));
    let signal = |signal| lab.nodes("worker").iter().for_each(|it| it.signal(signal).unwrap());
    signal(Signal::STOP);
    let source = "-r gen:seed=11,rate=20k,seconds=8,taps=1 --receipt receipt.json";
    lab.seine(&format!("ingest {source} --shed")).exits(3);
    signal(Signal::CONT);
    let status = lab.status_when("the file's end", |status| {
        status["saved_ns"].as_u64() >= status["sources"][0]["end_ns"].as_u64()
    });
    await_records(&lab);
    let stored = lab.seine("flows --json").exits(0).stdout;
    let packets = |line| {
        let flow = &serde_json::from_str::<Value>(line).unwrap()["flow"];
        flow["pkts_toserver"].as_u64().unwrap() + flow["pkts_toclient"].as_u64().unwrap()
    };
    assert_eq!(status["packets"]["accepted"], stored.lines().map(packets).sum::<u64>());
    assert_eq!(sorted(&stored), sorted(&lab.dir.seine(&format!("detect --flows {source}")).stdout));
}

#[test]
fn a_feed_and_the_history_get_each_name_and_answer_from_all_taps_and_workers() {
    let source = "-r gen:seed=3,rate=10k,seconds=4,taps=3,today,scanners=100,sealed,asymmetric=30%";
    let lab = Lab::up(
        Dir::new().with("feed", ".io\n.tv\n240.0.0.0/6\nf000::/6\n"),
        &format!("{SMALL} --history 7d"),
    );
    lab.seine("lists load threats feed").exits(0);
    lab.seine(&format!("ingest {source} --wait")).exits(0);
    lab.equals_reference(&format!("{source} --list threats=feed"));
    assert_records_equal_the_references(&lab, source);

    let alerts = lab.seine("alerts --rule listed_contact").exits(0).stdout;
    for words in ["began QUIC with", "sent an HTTP request for", "and got 24", "and got f"] {
        assert!(alerts.contains(words), "none says {words:?}");
    }
    let records = lab.seine("flows --json --port 443").exits(0).records();
    let is_opened =
        |it: &&Value| it["proto"] == "UDP" && it["flow"]["bytes_toserver"].as_u64() > Some(2_500);
    let opened = Vec::from_iter(records.iter().filter(is_opened));
    assert!(opened.len() > 100 && opened.iter().all(|it| it["app_proto"] == "quic"));
    let hunted = lab.seine("hunt feed --json").exits(0).stdout;
    assert!(["240.0.0.0/6", "f000::/6"].iter().all(|entry| hunted.contains(entry)));
}
