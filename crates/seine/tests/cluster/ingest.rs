//! What `seine ingest` does with files: resuming, refusing, and saying so.

use std::fs::File;
use std::io::Write;
use std::process::Stdio;

use seine_drill::{Process, Signal};
use serde_json::{Value, json};

use crate::fixture::{Lab, finish, until};
use crate::offline::{Capture, Dir, SECOND_US, START_US};

const POOL: &str = "--workers 2 --set address_scan.threshold=30";
const RULES: &str = "--set address_scan.threshold=30";
const SCAN: &str = "address_scan 203.0.113.7 22";

/// One SYN to each host, `gap_us` apart.
fn scan(hosts: std::ops::Range<u8>, from_us: u64, gap_us: u64) -> Capture {
    hosts
        .fold(Capture::new(), |capture, host| capture.syn(from_us + u64::from(host) * gap_us, host))
}

/// Offered, accepted and refused, and the refusals, of the only source in `receipt.json`.
fn receipt(lab: &Lab) -> Value {
    let source = &lab.dir.json("receipt.json")["sources"][0];
    json!([source["offered"], source["accepted"], source["refused"], source["refusals"]])
}

/// Kills the ingest once some frames are accepted, and returns how many.
fn crash(lab: &Lab, line: &str) -> u64 {
    let before = lab.status()["packets"]["accepted"].as_u64();
    let mut ingest = lab.spawn(line);
    let status =
        lab.status_when("frames", |status| status["packets"]["accepted"].as_u64() > before);
    assert!(ingest.is_running());
    drop(ingest);
    status["packets"]["accepted"].as_u64().unwrap()
}

#[test]
fn it_resumes_after_each_crash_and_its_receipt_covers_the_whole_file() {
    let lab = Lab::up(Dir::new(), "");
    lab.dir.seine("gen seed=3,rate=2k,seconds=60,taps=2,cut,encap=gtpu --out .").exits(0);
    let sources = "-r tap0.pcap -r tap1.pcap";
    for _ in 0..3 {
        crash(&lab, &format!("ingest {sources} --pace realtime"));
    }
    for _ in 0..2 {
        lab.seine(&format!("ingest {sources} --receipt receipt.json --wait")).exits(0);
        assert!(lab.equals_reference(&format!("{sources} --summary summary.json")) > 100);
        let summary = lab.dir.json("summary.json");
        let frames = &summary["sources"][0]["frames"];
        assert_eq!(receipt(&lab), json!([frames, frames, 0, []]));
        assert_eq!(lab.status()["packets"]["offered"], summary["frames"]);
    }
}

#[test]
fn another_file_under_the_same_name_is_not_taken_for_a_crashed_one() {
    let slow = |first: u8| (1..100).fold(Capture::new().syn(0, 200).syn(1, first), slowly);
    fn slowly(capture: Capture, host: u8) -> Capture {
        capture.syn(u64::from(host) * SECOND_US, host)
    }
    let dir = Dir::new().with("a/tap.pcap", slow(201).0).with("b/tap.pcap", slow(202).0);
    let lab = Lab::up(dir, POOL);
    crash(&lab, "ingest -r a/tap.pcap --pace realtime");
    lab.seine("ingest -r b/tap.pcap --wait").exits(1).says("a different file");
    lab.seine("ingest -r a/tap.pcap --wait").exits(0);
    assert!(lab.equals_reference(&format!("-r a/tap.pcap {RULES}")) > 0);
}

#[test]
fn more_joins_files_and_the_end_makes_earlier_frames_late() {
    let dir = Dir::new()
        .with("1/tap.pcap", scan(0..20, 0, 1_000).0)
        .with("2/tap.pcap", scan(20..30, 0, 1_000).0)
        .with("3/tap.pcap", scan(30..32, 0, 1_000).syn(9 * SECOND_US, 1).0)
        .with("4/tap.pcap", scan(40..42, 0, 1_000).0)
        .with("other.pcap", scan(50..53, 0, 1_000).0)
        .with("joined.pcap", scan(0..30, 0, 1_000).0);
    let lab = Lab::up(dir, POOL);
    lab.seine("ingest -r 1/tap.pcap --more --wait").exits(0);
    assert_eq!(lab.seine("alerts").alerts(), [""; 0]);
    lab.seine("ingest -r 2/tap.pcap --receipt receipt.json --wait").exits(0);
    assert_eq!(receipt(&lab), json!([10, 10, 0, []]));
    assert_eq!(lab.equals_reference(&format!("-r joined.pcap {RULES}")), 1);

    let late = |last| json!([{ "first": 1, "last": last, "reason": "late" }]);
    for (file, expected) in [
        ("3/tap.pcap", json!([3, 1, 2, late(2)])),
        ("4/tap.pcap", json!([2, 0, 2, late(2)])),
        ("other.pcap", json!([3, 0, 3, late(3)])),
    ] {
        lab.seine(&format!("ingest -r {file} --receipt receipt.json --wait")).exits(3).says("late");
        assert_eq!(receipt(&lab), expected);
    }
    let packets = &lab.status()["packets"];
    let counts = ["offered", "accepted", "refused", "applied"].map(|count| &packets[count]);
    assert_eq!(counts, [38, 31, 7, 31]);
}

#[test]
fn nothing_is_taken_from_an_earlier_file_though_it_has_grown() {
    let grown = (0..30_000).fold(scan(0..20, 0, 1_000), |file, n| file.syn(SECOND_US + n, 1));
    let dir = Dir::new()
        .with("1/tap.pcap", scan(0..20, 0, 1_000).0)
        .with("2/tap.pcap", scan(20..30, 0, 1_000).0)
        .with("3/tap.pcap", grown.0);
    let lab = Lab::up(dir, POOL);
    lab.seine("ingest -r 1/tap.pcap --more --wait").exits(0);
    lab.seine("ingest -r 2/tap.pcap --more --wait").exits(0);
    lab.seine("ingest -r 3/tap.pcap --more --wait").exits(1).says("ingested before");
    lab.seine("ingest -r 2/tap.pcap --wait").exits(0);
    assert_eq!(lab.status()["packets"]["accepted"], 30);
}

#[test]
fn frames_out_of_time_are_refused_and_listed() {
    let year_us = 365 * 86_400 * SECOND_US;
    let start = scan(0..20, 5 * SECOND_US, 1_000).syn(0, 99).syn(1, 98).syn(year_us, 97);
    let capture = (20..30).fold(start.frame(6 * SECOND_US, b"no IP"), |capture, host| {
        capture.syn(6 * SECOND_US, host)
    });
    let lab = Lab::up(Dir::new().with("tap.pcap", capture.0), POOL);
    lab.seine("ingest -r tap.pcap --receipt receipt.json --wait").exits(3).says("frame 21");
    let refusals = json!([
        { "first": 21, "last": 22, "reason": "out_of_order" },
        { "first": 23, "last": 23, "reason": "future" },
    ]);
    assert_eq!(receipt(&lab), json!([34, 31, 3, refusals]));
    assert_eq!(lab.equals_reference(&format!("-r tap.pcap --receipt receipt.json {RULES}")), 1);
}

#[test]
fn neither_a_wild_stamp_nor_a_second_file_header_moves_the_clusters_time() {
    let wild_us = 50 * 365 * 86_400 * SECOND_US;
    let dir = Dir::new()
        .with("only.pcap", Capture::new().syn(wild_us, 99).0)
        .with("joined.pcap", [scan(0..5, 0, 1_000).0, scan(5..10, 0, 1_000).0].concat())
        .with("last.pcap", scan(10..15, 0, 1_000).syn(wild_us, 98).0)
        .with("twice.pcap", scan(15..20, 0, 1_000).syn(wild_us, 97).syn(0, 1).syn(wild_us, 96).0)
        .with("rest.pcap", scan(20..30, 0, 1_000).0);
    let lab = Lab::up(dir, POOL);
    for (input, code) in
        [("only.pcap", 3), ("joined.pcap", 0), ("last.pcap", 3), ("twice.pcap --sort", 3)]
    {
        // Only a cluster has a time to lose, so only ingress asks the clock.
        lab.dir.seine(&format!("detect -r {input}")).exits(if input == "only.pcap" {
            0
        } else {
            code
        });
        lab.seine(&format!("ingest -r tap={input} --more")).exits(code);
    }
    lab.seine("ingest -r tap=rest.pcap --wait").exits(0);
    assert_eq!(lab.status()["packets"]["refused_by_reason"], json!({ "future": 4 }));
    assert_eq!(lab.seine("alerts").alerts(), [SCAN]);
}

#[test]
fn a_cut_file_gives_its_alerts_and_bad_input_holds_nothing_up() {
    let whole = scan(0..31, 0, 1_000).0;
    let dir = Dir::new()
        .with("cut.pcap", &whole[..whole.len() - 5])
        .with("empty.pcap", Capture::new().0)
        .with("text.pcap", "this is not a capture of anything");
    let lab = Lab::up(dir, POOL);
    lab.seine("ingest").exits(2);
    lab.seine("ingest -r cut.pcap -r ./cut.pcap").exits(2);
    lab.seine("ingest -r cut.pcap --pace slow").exits(2);
    lab.seine("ingest -r cut.pcap -r absent.pcap").exits(1).says("absent.pcap");
    lab.seine("ingest -r text.pcap").exits(1).says("text.pcap");
    lab.seine("ingest -r cut.pcap --receipt no/such/folder").exits(1);
    lab.seine("ingest -r cut.pcap --dir nowhere").exits(1).says("seine up");
    lab.seine("ingest -r empty.pcap --receipt receipt.json --wait").exits(0);
    assert_eq!(receipt(&lab), json!([0, 0, 0, []]));
    let run = lab.seine("ingest -r cut.pcap --receipt receipt.json --wait").exits(3);
    assert_eq!(run.stdout, "");
    assert_eq!(receipt(&lab), json!([30, 30, 0, []]));
    assert_eq!(lab.seine("alerts").alerts(), [SCAN]);
}

#[test]
fn a_pipe_alerts_while_it_is_open_and_resumes_after_a_crash() {
    let start = scan(0..30, 0, 1_000).syn(2 * SECOND_US, 30).syn(3 * SECOND_US, 31);
    let lab = Lab::up(Dir::new().with("all.pcap", start.clone().syn(4 * SECOND_US, 32).0), POOL);
    let mut ingest = Process::start(lab.command("ingest -r -").stdin(Stdio::piped())).unwrap();
    ingest.child.stdin.as_ref().unwrap().write_all(&start.0).unwrap();
    until("the alert", || lab.seine("alerts").alerts() == [SCAN]);
    ingest.signal(Signal::KILL).unwrap();

    let mut again = lab.command("ingest -r - --receipt receipt.json --wait");
    again.stdin(File::open(lab.path("all.pcap")).unwrap());
    finish(Process::start(&mut again).unwrap()).exits(0);
    assert_eq!(receipt(&lab), json!([33, 33, 0, []]));
    assert_eq!(lab.equals_reference(&format!("-r all.pcap {RULES}")), 1);
}

#[test]
fn a_paced_file_passes_time_through_its_silences() {
    let capture = scan(0..30, 0, 1_000).syn(50 * SECOND_US, 30);
    let dir = Dir::new().with("tap.pcap", capture.0);
    let lab = Lab::up(dir, POOL);
    let mut ingest = lab.spawn("ingest -r tap.pcap --pace realtime");
    until("the alert", || lab.seine("alerts").alerts() == [SCAN]);
    assert!(ingest.is_running());
    assert_eq!(lab.status()["packets"]["accepted"], 30);

    let lab = Lab::up(Dir::new().with("tap.pcap", scan(0..2, 0, 300_000).0), POOL);
    let before = seine_drill::unix_now();
    lab.seine("ingest -r tap.pcap --pace realtime --receipt receipt.json").exits(0);
    let pace = &lab.dir.json("receipt.json")["pace"];
    assert_eq!(pace["trace_start"], (START_US / SECOND_US) as f64);
    assert!(
        (before..seine_drill::unix_now() - 0.3).contains(&pace["wall_start"].as_f64().unwrap())
    );
}

#[test]
fn a_schedule_starts_at_the_first_frame_that_is_not_refused() {
    let dir = Dir::new()
        .with("first.pcap", scan(0..2, 0, 1).0)
        .with("overlap.pcap", scan(0..3, 0, 1).syn(2 * SECOND_US, 3).0);
    let lab = Lab::up(dir, POOL);
    lab.seine("ingest -r first.pcap --wait").exits(0);
    lab.seine("ingest -r overlap.pcap --pace realtime --receipt receipt.json --wait").exits(3);
    assert_eq!(receipt(&lab), json!([4, 1, 3, [{ "first": 1, "last": 3, "reason": "late" }]]));
    let trace_start = &lab.dir.json("receipt.json")["pace"]["trace_start"];
    assert_eq!(*trace_start, (START_US / SECOND_US + 2) as f64);
}

#[test]
fn it_outlives_every_keeper_that_it_started_with() {
    let capture = scan(0..30, 0, 1_000);
    let lab = Lab::up(Dir::new(), POOL);
    let mut pipe = lab.command("ingest -r - --wait");
    let mut ingest = Process::start(pipe.stdin(Stdio::piped())).unwrap();
    let follower = lab.spawn("alerts --follow");
    ingest.child.stdin.as_ref().unwrap().write_all(&capture.0).unwrap();
    lab.status_when("frames", |status| status["packets"]["accepted"] == 30);
    (0..3).for_each(|_| drop(lab.seine("keepers add").exits(0)));
    (1..=3).for_each(|old| drop(lab.seine(&format!("keepers remove keeper-{old}")).exits(0)));
    drop(ingest.child.stdin.take());
    finish(ingest).exits(0);
    until("the follower to have the alert", || follower.stdout().contains("address_scan"));
}

#[test]
fn a_file_waits_for_stalled_workers_unless_it_sheds() {
    let credit = "--tune file_credit_bytes=200000 --tune live_credit_bytes=200000";
    let flags = format!("--workers 1 --tune batch_bytes=50000 {credit}");
    let source = "-r gen:rate=50k,seconds=4,taps=1";
    for shed in [false, true] {
        let lab = Lab::up(Dir::new(), &flags);
        let worker = &lab.nodes("worker")[0];
        worker.signal(Signal::STOP).unwrap();
        let flag = if shed { " --shed" } else { "" };
        let mut ingest = lab.spawn(&format!("ingest {source} --receipt receipt.json --wait{flag}"));
        let status = lab.status_when("a stall", |status| status["keeping_up"] == false);
        assert_ne!(status["problems"], json!([]));
        until("ingest to say that it waits", || ingest.stderr().contains("Waiting"));
        assert!(ingest.is_running());
        worker.signal(Signal::CONT).unwrap();
        finish(ingest).exits(if shed { 3 } else { 0 });

        lab.equals_reference(&format!("{source} --receipt receipt.json"));
        let (packets, receipt) = (&lab.status()["packets"], receipt(&lab));
        assert_eq!([&packets["offered"], &packets["refused"]], [&receipt[0], &receipt[2]]);
        assert_eq!(receipt[3][0]["reason"] == "overload", shed);
    }
}

#[test]
fn a_paced_file_reads_on_past_a_files_credit_while_workers_stall() {
    let flags = "--workers 1 --tune batch_bytes=50000 --tune file_credit_bytes=300000";
    let source = "-r gen:rate=60k,seconds=2,taps=1,attacks=light";
    let lab = Lab::up(Dir::new(), flags);
    let worker = &lab.nodes("worker")[0];
    worker.signal(Signal::STOP).unwrap();
    finish(lab.spawn(&format!("ingest {source} --pace realtime"))).exits(0);
    lab.status_when("more than the credit", |s| s["journal_bytes"].as_u64() > Some(400_000));
    worker.signal(Signal::CONT).unwrap();
    lab.seine(&format!("ingest {source} --wait")).exits(0);
    lab.equals_reference(source);
}

#[test]
fn an_abandoned_file_holds_time_until_it_is_sealed() {
    let dir = Dir::new()
        .with("slow.pcap", scan(100..102, 0, 1).syn(50 * SECOND_US, 102).0)
        .with("tap.pcap", scan(0..30, 55 * SECOND_US, 1_000).0);
    let lab = Lab::up(dir, POOL);
    crash(&lab, "ingest -r slow.pcap --pace realtime");
    let ingest = lab.spawn("ingest -r tap.pcap --wait");
    until("status to name it", || lab.seine("status").stdout.contains("\"slow.pcap\" has lost"));
    assert_eq!(lab.seine("alerts").stdout, "");
    lab.seine("seal slow.pcap").exits(0);
    finish(ingest).exits(0);
    assert_eq!(lab.seine("alerts").alerts(), [SCAN]);
}

#[test]
fn one_ingest_paces_hundreds_of_sources() {
    let lab = Lab::up(Dir::new(), "--workers 1");
    let trace = "gen:rate=2k,seconds=1,taps=200,cut=true";
    lab.seine(&format!("ingest -r {trace} --pace realtime --wait")).exits(0);
    let status = lab.status();
    assert_eq!(status["sources"].as_array().unwrap().len(), 200);
    assert!(status["packets"]["offered"].as_u64() > Some(1_000));
    assert_eq!(status["packets"]["applied"], status["packets"]["offered"]);
}

#[test]
fn a_sources_only_frame_does_not_move_time_beyond_the_present() {
    let mut lone = Capture::new().syn(0, 1).0;
    let tomorrow = seine_drill::unix_now() as u32 + 86_400;
    lone[24..28].copy_from_slice(&tomorrow.to_le_bytes());
    let lab = Lab::up(Dir::new().with("lone.pcap", lone), POOL);
    lab.seine("ingest -r lone.pcap --wait").exits(3).says("future");
    assert_eq!(lab.status()["horizon_ns"], 0);
}

#[test]
fn a_leap_beyond_the_present_is_refused_whatever_follows() {
    const DECADES_US: u64 = 50 * 365 * 86_400 * SECOND_US;
    let wild = Capture::new().syn(0, 1).syn(1, 2).syn(DECADES_US, 3).syn(DECADES_US + 1, 4);
    let lab = Lab::up(Dir::new().with("wild", wild.0).with("next", scan(2..4, 1_000, 1).0), POOL);
    lab.seine("ingest -r tap=wild --more").exits(3).says("2 frames as future");
    lab.seine("ingest -r tap=next --wait").exits(0);
}

#[test]
fn a_few_frames_after_a_long_jump_are_taken_only_on_request() {
    const JUMP_US: u64 = 7_200 * SECOND_US;
    let busy = (0..1_000).fold(Capture::new(), |capture, at_us| capture.syn(at_us, 1));
    let wild = busy.syn(JUMP_US, 3).syn(JUMP_US + 1, 4).0;
    let dir = || Dir::new().with("wild", wild.clone()).with("next", scan(2..4, 1_000, 1).0);
    for (flags, next) in [("", "next"), ("", "wild --allow-jumps"), (" --sort", "next")] {
        let lab = Lab::up(dir(), POOL);
        lab.seine(&format!("ingest -r tap=wild --more{flags}")).exits(3).says("--allow-jumps");
        lab.seine(&format!("ingest -r tap={next} --wait")).exits(0);
        assert_eq!(lab.status()["packets"]["accepted"], 1_002);
    }
}

#[test]
fn a_run_that_is_refused_does_not_end_its_source() {
    let part = |hosts| scan(hosts, 0, 1_000).0;
    let dir = Dir::new().with("1", part(0..10)).with("2", part(10..20)).with("3", part(20..30));
    let lab = Lab::up(dir.with("start", part(10..15)), POOL);
    lab.seine("ingest -r tap=1 --more").exits(0);
    lab.seine("ingest -r tap=2 --more").exits(0);
    lab.seine("ingest -r tap=1").exits(1).says("ingested before");
    lab.seine("ingest -r tap=start --wait").exits(1).says("is shorter");
    lab.seine("ingest -r tap=3 --wait").exits(0);
    assert_eq!(lab.seine("alerts").alerts(), [SCAN]);
}

#[test]
fn a_run_with_more_to_come_returns_though_another_source_holds_time() {
    let flags = "--workers 1 --tune batch_bytes=50000 --tune file_credit_bytes=200000";
    let west = "-r west=gen:rate=50k,seconds=4,taps=1,start=1800000000";
    let lab = Lab::up(Dir::new().with("east", scan(0..2, 0, 1).0), flags);
    lab.seine(&format!("ingest -r east {west} --more")).exits(0);
    lab.seine(&format!("ingest -r east {west} --wait")).exits(0);
    lab.equals_reference(&format!("-r east {west}"));
}

#[test]
fn input_that_broke_off_resumes_exactly_or_is_ended_by_a_seal() {
    let whole = scan(0..32, 0, 1_000).0;
    for (rest, accepted) in [("ingest -r tap=whole --wait", 32), ("seal tap", 31)] {
        let dir = Dir::new().with("cut", &whole[..whole.len() - 5]).with("whole", &whole);
        let lab = Lab::up(dir, POOL);
        lab.seine("ingest -r tap=cut").exits(3).says("resumes");
        lab.status_when("its end", |status| status["sources"][0]["standing"] == "ended");
        lab.seine(rest).exits(0);
        until("the alert", || lab.seine("alerts").alerts() == [SCAN]);
        assert_eq!(lab.status()["packets"]["accepted"], accepted);
    }
}

#[test]
fn a_run_stops_where_only_its_own_next_file_could_make_room() {
    let lab = Lab::up(Dir::new().with("east", scan(0..2, 0, 1).0), "--workers 1 --memory 512MiB");
    let west = "-r west=gen:rate=100k,seconds=600,taps=1,start=1800000000";
    lab.seine(&format!("ingest -r east {west} --more")).exits(1).says("west: it is so far ahead");
    assert_eq!(lab.status()["sources"][1]["standing"], "open");
}
