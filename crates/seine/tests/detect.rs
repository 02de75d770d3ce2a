//! `seine detect`, as a user runs it.

mod offline;

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::time::Duration;

use offline::{Capture, Dir, SECOND_US, START_US, metadata};
use seine_detect::{Absence, BlindSpot, Reach, Receipt, ScheduledRules, SourceReceipt};
use seine_rules::RuleSet;
use seine_trace::Planted;
use serde_json::json;

const SCAN: [&str; 1] = ["address_scan 203.0.113.7 22"];
const NONE: [&str; 0] = [];

#[test]
fn the_end_of_input_fires_the_last_seconds_timers() {
    let dir = Dir::new().with("a.pcap", Capture::scan(25).0).with("b.pcap", Capture::scan(24).0);
    let run =
        dir.seine("detect -r a.pcap --summary s.json").exits(0).says("1 alert from 25 frames");
    assert_eq!(run.alerts(), SCAN);
    let record = &run.records()[0];
    assert_eq!(record["timestamp"], "2027-01-15T08:00:01.025000+0000");
    assert_eq!(
        (&record["src_ip"], &record["dest_ip"]),
        (&json!("203.0.113.7"), &json!("198.51.100.25"))
    );
    assert_eq!(metadata(record, "window"), "1800000000");
    let summary = dir.json("s.json");
    let counts = ["frames", "ip_frames", "refused", "flows", "alerts"].map(|name| &summary[name]);
    assert_eq!(counts, [25, 25, 0, 25, 1]);

    assert_eq!(dir.seine("detect -r b.pcap").exits(0).alerts(), NONE);
    assert_eq!(dir.seine("detect -r b.pcap --set address_scan.threshold=24").alerts(), SCAN);
}

#[test]
fn sources_of_equal_time_merge_by_name() {
    // Only a reset that follows its SYN fails the attempt at once.
    let dir = Dir::new()
        .with("failed.seine", "rule failed { on attempt_failed { alert client } }")
        .with("syn.pcap", Capture::new().syn(2 * SECOND_US, 25).0)
        .with("reset.pcap", Capture::new().reset(2 * SECOND_US, 25).0);
    let time = |sources: &str| {
        let run = dir.seine(&format!("detect --rules failed.seine {sources}"));
        run.exits(0).records()[0]["timestamp"].clone()
    };
    assert_eq!(time("-r syn.pcap -r reset.pcap"), "2027-01-15T08:00:03.000000+0000");
    assert_eq!(time("-r z=reset.pcap -r syn.pcap"), "2027-01-15T08:00:02.000000+0000");
}

#[test]
fn frames_out_of_time_are_refused_and_named() {
    let year_us = 365 * 86_400 * SECOND_US;
    let capture = Capture::scan(24).syn(year_us, 200).syn(3 * SECOND_US, 1).syn(0, 201);
    let dir = Dir::new().with("a.pcap", capture.0);
    let run = dir.seine("detect -r a.pcap --summary s.json").exits(3);
    let run =
        run.says("future, first frame 25").says("out_of_order, first frame 27").says("--sort");
    assert_eq!(run.alerts(), NONE);
    let summary = dir.json("s.json");
    assert_eq!(["frames", "ip_frames", "refused"].map(|name| &summary[name]), [27, 27, 2]);
}

#[test]
fn a_cut_file_gives_its_alerts_and_the_offset() {
    let (whole, mut cut) = (Capture::scan(25).0, Capture::scan(26).0);
    cut.pop();
    let run = Dir::new().with("a.pcap", cut).seine("detect -r a.pcap").exits(3);
    assert_eq!(run.says(&format!("offset {}", whole.len())).alerts(), SCAN);
}

#[test]
fn a_receipts_refusals_are_skipped() {
    let receipt = |first, last| {
        let refusals = json!([{"first": first, "last": last, "reason": "overload"}]);
        json!({"sources": [{"name": "a.pcap", "refusals": refusals}]}).to_string()
    };
    let dir = Dir::new().with("a.pcap", Capture::scan(27).0);
    let dir = dir.with("two.json", receipt(1, 2)).with("three.json", receipt(25, 27));
    assert_eq!(dir.seine("detect -r a.pcap --receipt two.json").exits(3).alerts(), SCAN);
    assert_eq!(dir.seine("detect -r a.pcap --receipt three.json").exits(3).alerts(), NONE);
    dir.seine("detect -r b=a.pcap --receipt two.json").exits(0).says("`a.pcap` is not read");
    dir.seine("detect -r a.pcap --receipt a.pcap").exits(2).says("not a receipt");
}

#[test]
fn a_receipts_rules_start_at_their_time() {
    let alerts = |from_us: u64| {
        let lowered = RuleSet::load(None, &["address_scan.threshold=1".into()]).unwrap();
        let rules = vec![
            ScheduledRules { from_ns: 0, rules: RuleSet::builtin() },
            ScheduledRules { from_ns: (offline::START_US + from_us) * 1000, rules: lowered },
        ];
        let sources = vec![SourceReceipt { name: "a.pcap".into(), ..SourceReceipt::default() }];
        let receipt =
            serde_json::to_vec(&Receipt { sources, rules, ..Receipt::default() }).unwrap();
        let dir = Dir::new().with("a.pcap", Capture::scan(3).0).with("r.json", receipt);
        dir.seine("detect -r a.pcap --receipt r.json").exits(0).alerts()
    };
    let last_failure_us = SECOND_US + 3000;
    assert_eq!(alerts(last_failure_us), SCAN);
    assert_eq!(alerts(last_failure_us + 1), NONE);
}

#[test]
fn a_receipt_may_have_any_size() {
    let dir = Dir::new().with("a.pcap", Capture::scan(27).0);
    let mut command = dir.command("detect -r a.pcap --receipt /dev/stdin");
    let mut detect = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let (mut pipe, blanks) = (detect.stdin.take().unwrap(), vec![b' '; 1 << 20]);
    (0..257).for_each(|_| pipe.write_all(&blanks).unwrap());
    pipe.write_all(br#"{"sources": []}"#).unwrap();
    drop(pipe);
    assert!(detect.wait().unwrap().success());
    dir.seine("detect -r a.pcap --receipt /dev/zero").exits(2).says("not a receipt");
}

#[test]
fn a_new_window_empties_its_table_only_where_an_earlier_release_set_it() {
    let detect = |accepted_before, upgraded_at_ns| {
        let wider = RuleSet::load(None, &["address_scan.window=120s".into()]).unwrap();
        let rules = vec![
            ScheduledRules { from_ns: 0, rules: RuleSet::builtin() },
            ScheduledRules { from_ns: (START_US + SECOND_US + 15_500) * 1000, rules: wider },
        ];
        let name = "a.pcap".into();
        let sources =
            vec![SourceReceipt { name, checksum: 7, accepted_before, ..SourceReceipt::default() }];
        let receipt = Receipt { sources, rules, upgraded_at_ns, ..Receipt::default() };
        let receipt = serde_json::to_vec(&receipt).unwrap();
        let dir = Dir::new().with("a.pcap", Capture::scan(30).0).with("r.json", receipt);
        dir.seine("detect -r a.pcap --receipt r.json")
    };
    let [before, amid, after] = [0, 1, 60].map(|it| Some((START_US + it * SECOND_US) * 1000));
    for upgraded_at_ns in [None, before] {
        assert_eq!(detect(Some(0), upgraded_at_ns).exits(0).alerts(), SCAN);
    }
    assert_eq!(detect(Some(0), amid).exits(3).says("an earlier release").alerts(), SCAN);
    for earlier in [detect(None, None), detect(Some(0), after)] {
        assert_eq!(earlier.exits(3).says("an earlier release").alerts(), NONE);
    }
}

#[test]
fn a_receipt_that_has_forgotten_its_first_blind_spots_is_an_error() {
    let spots = (0..SourceReceipt::MOST_BLIND_SPOTS as u64).map(|at| BlindSpot::of_all(at..at + 1));
    let (name, blind_spots) = ("a.pcap".into(), spots.collect());
    let sources = vec![SourceReceipt { name, blind_spots, ..SourceReceipt::default() }];
    let receipt = serde_json::to_vec(&Receipt { sources, ..Receipt::default() }).unwrap();
    let dir = Dir::new().with("a.pcap", Capture::scan(3).0).with("r.json", receipt);
    dir.seine("detect -r a.pcap --receipt r.json").exits(1).says("its first blind spots");
}

#[test]
fn a_receipt_that_has_forgotten_the_absences_of_its_first_frame_is_an_error() {
    let detect = |count, from_ns| {
        let (source, reach) = ("west".into(), Reach::Own);
        let absences = vec![Absence { source, from_ns, until_ns: from_ns + 1, reach }; count];
        let receipt = serde_json::to_vec(&Receipt { absences, ..Receipt::default() }).unwrap();
        let dir = Dir::new().with("a.pcap", Capture::scan(3).0).with("r.json", receipt);
        dir.seine("detect -r a.pcap --receipt r.json")
    };
    let (before, after) = (1, i64::MAX as u64 - 1);
    detect(Absence::MOST_LISTED, after).exits(1).says("no longer lists the absences");
    detect(Absence::MOST_LISTED, before).exits(0);
    detect(Absence::MOST_LISTED - 1, after).exits(0);
}

#[test]
fn a_receipt_that_has_forgotten_the_rules_of_its_first_frame_is_an_error() {
    let detect = |from_ns| {
        let rules = vec![ScheduledRules { from_ns, rules: RuleSet::builtin() }];
        let receipt = serde_json::to_vec(&Receipt { rules, ..Receipt::default() }).unwrap();
        let dir = Dir::new().with("a.pcap", Capture::scan(3).0).with("r.json", receipt);
        dir.seine("detect -r a.pcap --receipt r.json")
    };
    detect(START_US * 1_000).exits(0);
    detect((START_US + SECOND_US) * 1_000).exits(1).says("no longer lists");
}

#[test]
fn what_is_no_capture_costs_no_other_file_its_alerts() {
    let dir = Dir::new().with("tap/1.pcap", Capture::scan(25).0).with("empty.pcap", "");
    std::os::unix::fs::symlink("deleted.pcap", dir.path().join("tap/oldest")).unwrap();
    assert_eq!(dir.seine("detect -r tap").exits(0).alerts(), SCAN);
    for bad in ["empty.pcap", "absent.pcap"] {
        let run = dir.seine(&format!("detect -r tap/1.pcap -r {bad}")).exits(1).says(bad);
        assert_eq!(run.alerts(), SCAN);
    }
}

#[test]
fn a_file_that_shrinks_ends_only_its_own_source() {
    let filler = (0..40_000).fold(Capture::new(), |file, n| file.frame(n * 100, &[0; 300]));
    let dir = Dir::new().with("big.pcap", filler.0);
    let mut command = dir.command("detect -r big.pcap -r -");
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut detect = command.spawn().unwrap();
    // More than a pipe holds, so the write returns only once the merge is well into the file.
    let start = (0..20_000).fold(Capture::new(), |file, n| file.frame(n * 100, &[0; 300]));
    let whole = (0..25).fold(start.clone(), |file, host| file.syn(9 * SECOND_US, host));
    let mut pipe = detect.stdin.take().unwrap();
    pipe.write_all(&start.0).unwrap();
    std::fs::write(dir.path().join("big.pcap"), "").unwrap();
    pipe.write_all(&whole.0[start.0.len()..]).unwrap();
    drop(pipe);
    let output = detect.wait_with_output().unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("shrank"));
    assert!(String::from_utf8(output.stdout).unwrap().contains("address_scan"));
}

#[test]
fn a_directory_is_one_source() {
    let later = Capture::new().syn(25_000, 25);
    let dir = Dir::new().with("tap/1.pcap", Capture::scan(24).0).with("tap/2.pcap", later.0);
    assert_eq!(dir.seine("detect -r tap/ --summary s.json").exits(0).alerts(), SCAN);
    assert_eq!(dir.json("s.json")["sources"][0]["name"], "tap");
}

#[test]
fn an_alert_from_a_pipe_comes_before_the_pipe_ends() {
    let dir = Dir::new();
    let mut command = dir.command("detect -r -");
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    // A frame without a packet moves time too.
    let capture = Capture::scan(25).frame(2 * SECOND_US, &[0; 20]);
    child.stdin.as_mut().unwrap().write_all(&capture.0).unwrap();
    let (stdout, (sender, lines)) = (child.stdout.take().unwrap(), std::sync::mpsc::channel());
    std::thread::spawn(move || sender.send(BufReader::new(stdout).lines().next()));
    let line = lines.recv_timeout(Duration::from_secs(60)).unwrap().unwrap().unwrap();
    assert!(line.contains("address_scan"), "{line}");
    assert!(child.wait().unwrap().success());
}

#[test]
fn a_closed_pipe_is_a_quiet_exit() {
    let dir = Dir::new().with("a.pcap", Capture::scan(25).0);
    for arguments in ["detect -r a.pcap", "rules explain --json", "completions bash"] {
        let (_, writer) = std::io::pipe().unwrap();
        assert_eq!(offline::Run::of(dir.command(arguments).stdout(writer)).exits(0).stderr, "");
    }
}

#[test]
fn mistakes_say_what_is_wrong() {
    let dir = Dir::new().with("a.pcap", Capture::new().0).with("b/a.pcap", "no capture at all");
    dir.seine("detect -r a.pcap").exits(0).says("0 alerts from 0 frames");
    dir.seine("detect").exits(2).says("--read");
    dir.seine("detect -r a.pcap -r b/a.pcap").exits(2).says("-r NAME=FILE");
    dir.seine("detect -i a=none1 -i a=none2").exits(2).says("-i NAME=IFACE");
    dir.seine("detect -i =none1").exits(2).says("lacks a name");
    dir.seine("detect -i a=").exits(2).says("lacks a name");
    dir.seine("detect -r x=- -r y=-").exits(2).says("standard input");
    dir.seine("detect -r a.pcap --set address_scan.treshold=3").exits(2).says("threshold");
    dir.seine("detect -r missing.pcap").exits(1).says("missing.pcap");
    dir.seine("detect -r b/a.pcap").exits(1).says("not a capture");
    dir.seine("detect -r a.pcap --summary nowhere/s.json").exits(1).says("nowhere/s.json");
}

#[test]
fn a_generated_trace_raises_its_attacks_and_no_decoy_from_files_or_directly() {
    let (dir, spec) = (Dir::new(), "seed=3,rate=2k,seconds=6,taps=2,cut");
    dir.seine(&format!("gen {spec} --out trace")).exits(0);
    let run = dir.seine("detect -r trace/tap1.pcap -r trace/tap0.pcap").exits(0);
    assert_eq!(dir.seine(&format!("detect -r gen:{spec}")).exits(0).stdout, run.stdout);
    assert_eq!(dir.seine(&format!("detect -r all=gen:{spec}")).exits(0).stdout, run.stdout);

    let raised: BTreeSet<_> = run.alerts().into_iter().collect();
    let planted: Vec<Planted> =
        serde_json::from_value(dir.json("trace/planted.json")["planted"].take()).unwrap();
    let attacks = planted.iter().filter(|planted| planted.must_fire());
    let attacks: BTreeSet<_> = attacks.map(|p| format!("{} {}", p.rule, p.subject)).collect();
    assert!(attacks.len() > 12 && planted.iter().any(Planted::is_decoy));
    assert_eq!(raised, attacks);
    dir.seine("detect -r gen:rte=5").exits(2).says("rte");
}

#[test]
fn a_capture_that_is_sorted_first_gives_the_alerts_of_the_sorted_file() {
    let of_hosts = |hosts: &[u8]| {
        hosts
            .iter()
            .fold(Capture::new(), |capture, &host| capture.syn(u64::from(host) * SECOND_US, host))
            .0
    };
    let (sorted, mixed) =
        (Vec::from_iter(1..=30), Vec::from_iter((1..=30).map(|nth| nth * 7 % 31)));
    let dir = Dir::new()
        .with("sorted", of_hosts(&sorted))
        .with("mixed", of_hosts(&mixed))
        .with("empty", of_hosts(&[]));
    let expected = dir.seine("detect -r sorted").exits(0).alerts();
    assert_eq!(expected.len(), 1);
    assert_eq!(dir.seine("detect -r mixed").exits(3).says("--sort").alerts(), NONE);
    assert_eq!(dir.seine("detect -r mixed -r empty --sort").exits(0).alerts(), expected);
}

#[test]
fn a_mirror_is_opened_on_its_usual_port_and_on_one_that_is_given() {
    let dir = Dir::new().with("usual", Capture::scan(25).mirrored(30_030).0);
    let dir = dir.with("other", Capture::scan(25).mirrored(7000).0);
    let alerts =
        |arguments: &str| dir.seine(&format!("detect -r {arguments}")).exits(0).alerts().len();
    assert_eq!(["usual", "other", "other --mirror-port 7000"].map(alerts), [1, 0, 1]);
}

#[test]
fn a_sampled_capture_and_one_that_is_not_decoded_get_warnings_and_one_direction_gets_none() {
    let warnings = |capture: Capture| {
        let output = Dir::new().with("a", capture.0).command("detect -r a").output().unwrap();
        let text = String::from_utf8(output.stderr).unwrap();
        ["is sampled", "were not decoded"].map(|words| text.contains(words))
    };
    let [syn, syn_ack, ack] = [(true, offline::SYN), (false, 0x12), (true, 0x10)];
    assert_eq!(warnings(Capture::connections(&[syn_ack, ack])), [true, false]);
    assert_eq!(warnings(Capture::connections(&[syn, (false, 0x10)])), [true, false]);
    assert_eq!(warnings(Capture::undecodable(200)), [false, true]);
    for whole in [&[syn, syn_ack, ack][..], &[syn_ack, syn, ack], &[syn, ack], &[syn_ack]] {
        assert_eq!(warnings(Capture::connections(whole)), [false; 2]);
    }
}

#[test]
fn a_tunnel_that_is_not_opened_gets_a_warning() {
    let is_warned = |capture: Capture| {
        let output = Dir::new().with("a", capture.0).command("detect -r a").output().unwrap();
        String::from_utf8(output.stderr).unwrap().contains("a tunnel that is not opened")
    };
    let scan = || Capture::scan(250);
    let captures = [scan().mirrored(7000), scan().mirrored(30_030), scan()];
    assert_eq!(captures.map(is_warned), [true, false, false]);
}
