//! Files and directories that overlap what their source has accepted. Each frame counts once.

use std::fs;
use std::io::Write;
use std::ops::Range;
use std::process::{Command, Stdio};

use seine_drill::Process;

use crate::fixture::{Lab, finish};
use crate::offline::{Capture, Dir, SECOND_US};

const POOL: &str = "--workers 2";

/// Frames 1 ms apart, so that one which came again would not be refused for its time.
fn frames(numbers: Range<u8>) -> Vec<u8> {
    numbers.fold(Capture::new(), |capture, n| capture.syn(u64::from(n) * 1_000, n)).0
}

/// Makes the directory `ring` hold just these files. Those named `.gz` are compressed.
fn fill_ring(lab: &Lab, files: &[(&str, Vec<u8>)]) {
    let _ = fs::remove_dir_all(lab.path("ring"));
    fs::create_dir(lab.path("ring")).unwrap();
    for (name, bytes) in files {
        let path = lab.path("ring").join(name.trim_end_matches(".gz"));
        fs::write(&path, bytes).unwrap();
        assert!(
            !name.ends_with(".gz") || Command::new("gzip").arg(path).status().unwrap().success()
        );
    }
}

fn offered(lab: &Lab) -> [u64; 2] {
    let packets = &lab.status()["packets"];
    ["accepted", "refused"].map(|count| packets[count].as_u64().unwrap())
}

#[test]
fn a_ring_counts_each_frame_once_as_it_turns() {
    let lab = Lab::up(Dir::new(), POOL);
    let cut_short = |mut bytes: Vec<u8>| {
        bytes.truncate(bytes.len() - 5);
        bytes
    };
    let turns = [
        (vec![("1", frames(0..10)), ("2", frames(10..20))], 0, 20),
        // The oldest file is gone.
        (vec![("2", frames(10..20)), ("3", cut_short(frames(20..26)))], 3, 25),
        // The last has grown.
        (vec![("2", frames(10..20)), ("3", frames(20..30))], 0, 30),
        // One is compressed, one is being compressed, and a name is used again.
        (
            vec![
                ("2.gz", frames(10..20)),
                ("3.gz", frames(20..30)),
                ("3", frames(20..30)),
                ("1", frames(30..40)),
            ],
            0,
            40,
        ),
        // Nothing is new.
        (vec![("3.gz", frames(20..30)), ("1", frames(30..40))], 0, 40),
        // They are joined into one file.
        (vec![("all", frames(0..50))], 0, 50),
        // No file is left of those that were read.
        (vec![("6", frames(50..60))], 0, 60),
    ];
    for (files, exit, accepted) in turns {
        fill_ring(&lab, &files);
        lab.seine("ingest -r ring --more --wait").exits(exit);
        assert_eq!(offered(&lab), [accepted, 0]);
    }
    lab.seine("ingest -r ring --wait").exits(0);
    fs::write(lab.path("all.pcap"), frames(0..60)).unwrap();
    assert!(lab.equals_reference("-r all.pcap") > 0);
}

#[test]
fn files_given_singly_are_known_in_a_directory_and_the_other_way_round() {
    let lab = Lab::up(Dir::new(), POOL);
    fill_ring(&lab, &[("1", frames(0..8)), ("2", frames(10..20))]);
    lab.seine("ingest -r ring=ring/1 --more").exits(0);
    lab.seine("ingest -r ring=ring/2 --more").exits(0);
    fill_ring(&lab, &[("1", frames(0..10)), ("2", frames(10..20)), ("3", frames(20..30))]);
    lab.seine("ingest -r ring --more").exits(0);
    lab.seine("ingest -r ring=ring/2 --more").exits(1).says("ingested before");
    lab.seine("ingest -r ring=ring/3 --more").exits(0);
    lab.seine("ingest -r ring --wait").exits(0);
    assert_eq!(offered(&lab), [30, 0]);
}

#[test]
fn a_directory_resumes_after_a_crash_though_it_has_lost_files() {
    let slow = |hosts: Range<u8>| {
        hosts.fold(Capture::new(), |file, n| file.syn(u64::from(n) * SECOND_US, n)).0
    };
    for how in ["", " --standby"] {
        let lab = Lab::up(Dir::new(), POOL);
        fill_ring(&lab, &[("1", frames(0..10)), ("2", frames(10..20)), ("3", slow(1..200))]);
        let ingest = lab.spawn("ingest -r ring --pace realtime");
        lab.status_when("the third file", |status| {
            status["packets"]["accepted"].as_u64() > Some(21)
        });
        if how.is_empty() {
            fs::remove_file(lab.path("ring/1")).unwrap();
        }
        drop(ingest);
        finish(lab.spawn(&format!("ingest -r ring --receipt receipt.json --wait{how}"))).exits(0);
        assert_eq!(offered(&lab), [219, 0]);
        assert_eq!(lab.dir.json("receipt.json")["sources"][0]["accepted"], 219);
    }
}

#[test]
fn a_file_that_differs_in_any_byte_is_another_file() {
    let file = |changed: Option<usize>| {
        let mut data = [0; 300];
        changed.inspect(|&at| data[at] = 1);
        Capture::new().syn(0, 1).frame(1, &data).syn(2, 2).0
    };
    let lab = Lab::up(Dir::new(), POOL);
    // Only the frame in the middle is new each time.
    for (changed, exit, counts) in [
        (None, 0, [3, 0]),
        (None, 0, [3, 0]),
        (Some(0), 3, [4, 2]),
        (Some(150), 3, [5, 4]),
        (Some(151), 3, [6, 6]),
    ] {
        fs::write(lab.path("tap"), file(changed)).unwrap();
        lab.seine("ingest -r tap --more --wait").exits(exit);
        assert_eq!(offered(&lab), counts);
    }
}

#[test]
fn a_capture_that_was_cut_up_anew_does_not_count_twice() {
    let dir = Dir::new().with("whole", frames(0..20)).with("start", frames(0..15));
    let lab = Lab::up(dir.with("end", frames(12..30)), POOL);
    lab.seine("ingest -r tap=whole --more").exits(0);
    lab.seine("ingest -r tap=start --more").exits(1).says("is shorter");
    assert_eq!(lab.status()["sources"][0]["standing"], "waiting");
    for _ in 0..2 {
        lab.seine("ingest -r tap=end --more --wait").exits(3).says("8 frames as out_of_order");
        assert_eq!(offered(&lab), [30, 8]);
    }
}

#[test]
fn an_early_frame_counts_and_a_copy_of_the_last_one_does_not() {
    let first = Capture::new().syn(1_000, 1).syn(2_000, 2).syn(3_000, 3);
    let next = Capture::new().syn(2_999, 9).syn(3_000, 3).syn(4_000, 4);
    let lab = Lab::up(Dir::new().with("first", first.0).with("next", next.0), POOL);
    lab.seine("ingest -r tap=first --more").exits(0);
    lab.seine("ingest -r tap=next --more --wait").exits(3).says("first frame 2:");
    assert_eq!(offered(&lab), [5, 1]);
}

#[test]
fn a_file_under_several_names_is_read_once() {
    let lab = Lab::up(Dir::new(), POOL);
    let (start, whole) = (frames(0..10), frames(0..20));
    fill_ring(&lab, &[("a", start), ("b", whole.clone()), ("c.gz", whole), ("d", frames(20..30))]);
    std::os::unix::fs::symlink("d", lab.path("ring/latest")).unwrap();
    lab.dir.seine("detect -r ring --summary summary.json").exits(0);
    assert_eq!(lab.dir.json("summary.json")["frames"], 30);
    lab.seine("ingest -r ring --wait").exits(0);
    assert_eq!(offered(&lab), [30, 0]);
}

#[test]
fn sorting_keeps_a_rings_files_known() {
    let lab = Lab::up(Dir::new(), POOL);
    for first in [0, 10, 20] {
        fill_ring(&lab, &[("1", frames(first..first + 10)), ("2", frames(first + 10..first + 20))]);
        lab.seine("ingest -r ring --sort --more --wait").exits(0);
        assert_eq!(offered(&lab), [u64::from(first) + 20, 0]);
    }
}

#[test]
fn a_run_that_accepts_nothing_does_not_bar_the_growing_file() {
    let today = |hosts: u8| {
        (0..hosts).fold(Capture::new(), |file, n| file.syn(9 * SECOND_US + u64::from(n), n)).0
    };
    let lab = Lab::up(Dir::new(), POOL);
    for (file, exit, accepted) in [
        (today(10), 0, 10),
        (today(0), 0, 10),
        (today(20), 0, 20),
        (frames(0..5), 3, 20),
        (frames(5..9), 3, 20),
        (today(20), 0, 20),
        (today(30), 0, 30),
        (today(40), 0, 40),
    ] {
        fs::write(lab.path("tap"), file).unwrap();
        lab.seine("ingest -r tap --more --wait").exits(exit);
        assert_eq!(offered(&lab)[0], accepted);
    }
}

/// The model is a count: each step shows some new frames, among any that were shown before.
#[test]
fn however_files_come_each_distinct_frame_is_accepted_once() {
    // Neighbours are swapped, so a file can begin a little before the last one's end.
    let capture = |numbers: &Range<u64>| {
        numbers.clone().fold(Capture::new(), |file, n| file.syn((n ^ 1) * 1_000, n as u8)).0
    };
    let (lab, mut shown) = (Lab::up(Dir::new(), POOL), 0);
    let (rng, mut files) = (&mut fastrand::Rng::with_seed(1), Vec::<Range<u64>>::new());
    for step in 0..40 {
        for _ in 0..rng.u8(1..=2) {
            let until = shown + rng.u64(1..30);
            match (files.last_mut(), rng.u8(..3)) {
                (Some(last), 0) => last.end = until,
                (Some(last), 1) => {
                    let overlap = rng.u64(last.start..last.end);
                    files.push(overlap..until);
                }
                _ => files.push(shown..until),
            }
            shown = until;
        }
        files.drain(..rng.usize(..=files.len().saturating_sub(3)));
        let mut named: Vec<_> = (files.iter().enumerate())
            .map(|(nth, file)| (format!("{nth}{}", ["", ".gz"][rng.usize(..2)]), capture(file)))
            .collect();
        if rng.bool() {
            named.push(("copy".into(), capture(&files[rng.usize(..files.len())])));
        }
        let named: Vec<_> = named.iter().map(|(name, file)| (&name[..], file.clone())).collect();
        fill_ring(&lab, &named);
        fs::write(lab.path("joined"), files.iter().flat_map(capture).collect::<Vec<_>>()).unwrap();
        let input = ["ring", "joined", "ring --sort", "joined --sort"][rng.usize(..4)];
        let line = format!("ingest -r tap={input} --more");
        if rng.u8(..3) == 0 {
            let _killed = lab.spawn(&line);
            std::thread::sleep(std::time::Duration::from_millis(rng.u64(..60)));
        }
        let run = lab.seine(&format!("{line} --wait"));
        assert_eq!(offered(&lab)[0], shown, "step {step}, {input} of {files:?}: {}", run.stderr);
    }
}

#[test]
fn a_refused_run_leaves_the_present_writer_alone() {
    let dir = Dir::new().with("next", frames(100..110));
    let lab = Lab::up(dir, POOL);
    let mut writer = Process::start(lab.command("ingest -r tap=-").stdin(Stdio::piped())).unwrap();
    let mut pipe = writer.child.stdin.take().unwrap();
    let (start, whole) = (frames(0..10), frames(0..20));
    pipe.write_all(&start).unwrap();
    lab.status_when("its frames", |status| {
        status["packets"]["accepted"] == 10 && status["sources"][0]["attended"] == true
    });
    lab.seine("ingest -r tap=next").exits(1).says("a different file");
    pipe.write_all(&whole[start.len()..]).unwrap();
    drop(pipe);
    finish(writer).exits(0);
}

#[test]
fn a_quiet_files_last_frame_counts_once_the_next_bears_it_out() {
    let (lab, mut file) = (Lab::up(Dir::new(), POOL), Capture::new());
    for nth in 0..5 {
        file = file.syn(u64::from(nth) * 90 * SECOND_US, nth);
        fs::write(lab.path("tap"), file.clone().years_earlier().0).unwrap();
        let doubted = u8::from(nth > 0);
        lab.seine("ingest -r tap --more --wait --receipt receipt.json").exits((3 * doubted).into());
        let receipt = &lab.dir.json("receipt.json")["sources"][0];
        let counts = ["offered", "accepted", "refused"].map(|count| &receipt[count]);
        assert_eq!(counts, [nth + 1, nth + 1 - doubted, doubted]);
    }
}

#[test]
fn a_quiet_files_last_frame_counts_once_the_next_run_brings_only_the_next_file() {
    let lab = Lab::up(Dir::new(), POOL);
    // The fourth stamp is wild, and the last file is given twice.
    for (nth, second) in [(0, 0), (1, 90), (2, 180), (3, 9_000), (4, 270), (5, 360), (5, 360)] {
        let file = Capture::new().syn(second * SECOND_US, nth).years_earlier();
        fs::write(lab.path("tap"), file.0).unwrap();
        lab.seine("ingest -r tap --more --wait").exits(if nth > 0 { 3 } else { 0 });
        if nth == 1 {
            fs::write(lab.path("tap"), Capture::new().0).unwrap();
            lab.seine("ingest -r tap --more --wait").exits(0);
        }
    }
    lab.seine("seal tap").exits(0);
    assert_eq!(lab.status()["packets"]["accepted"], 4);
}

#[test]
fn a_file_that_is_expected_is_not_late() {
    let file = |seconds: [u64; 2]| {
        seconds.into_iter().fold(Capture::new(), |file, at| file.syn(at * SECOND_US, 1)).0
    };
    let lab = Lab::up(Dir::new().with("east", file([0, 30])).with("west", file([10, 20])), POOL);
    for command in ["expect west", "ingest -r east", "expect west", "ingest -r west --wait"] {
        lab.seine(command).exits(0);
    }
    assert_eq!(lab.status()["packets"]["accepted"], 4);
}

#[test]
fn an_expected_file_is_waited_for_through_runs_that_bring_none_or_only_some_of_it() {
    let (west, last) = (frames(10..14), Capture::new().syn(60 * SECOND_US, 1).0);
    let cut = west[..west.len() - 1].to_vec();
    let dir = Dir::new()
        .with("old", frames(0..2))
        .with("cut", cut)
        .with("new", west)
        .with("east", [frames(2..4), last.clone(), last].concat());
    let lab = Lab::up(dir, POOL);
    lab.seine("ingest -r west=old --more").exits(0);
    lab.seine("expect west").exits(0);
    lab.seine("ingest -r east");
    for (run, code) in [("ingest -r west=old", 0), ("ingest -r west=cut", 3)] {
        lab.seine(run).exits(code);
        lab.status_when("the wait to go on", |status| status["sources"][0]["expected"] == true);
    }
    lab.seine("ingest -r west=new --wait").exits(0);
    assert_eq!(lab.status()["sources"][0]["accepted"], 6);
}

#[test]
fn expect_leaves_an_unheard_ingest_its_session() {
    let lab = Lab::up(Dir::new(), POOL);
    drop(feed(&lab, "ingest -r west=-", &frames(0..5), 5));
    lab.status_when("its silence", |status| status["sources"][0]["attended"] == false);
    lab.seine("expect west").exits(0).says("until its present ingest ends");
    assert_eq!(lab.status()["sources"][0]["expected"], false);
}

#[test]
fn a_busy_links_late_frames_count_after_a_rotation_and_its_repeats_do_not() {
    // In whole seconds too, as some cards stamp frames.
    for gap_us in [10, 0] {
        let busy = |numbers: Range<u32>| {
            let frame = |file: Capture, n| file.frame(u64::from(n) * gap_us, &u32::to_le_bytes(n));
            numbers.fold(Capture::new(), frame)
        };
        let late = Capture::new().syn(0, 1).0;
        let lab = Lab::up(Dir::new(), POOL);
        fill_ring(&lab, &[("1", busy(0..40_000).0), ("2", busy(5..50_000).0)]);
        fs::write(lab.path("late"), late).unwrap();
        lab.dir.seine("detect -r ring --summary summary.json").exits(3);
        assert_eq!(lab.dir.json("summary.json")["refused"], 39_995);
        lab.seine("ingest -r ring --more").exits(3);
        lab.seine("ingest -r ring=late --more --wait").exits(0);
        assert_eq!(offered(&lab), [50_001, 39_995]);
    }
}

#[test]
fn a_copy_in_microseconds_is_a_repeat() {
    // The same stamps in a file of nanoseconds, each a little later.
    let mut exact = (0..20).fold(Capture::new(), |file, n| file.syn(n * 1_000 + 7, 1)).0;
    exact[..4].copy_from_slice(&0xa1b2_3c4d_u32.to_le_bytes());
    let copy = (0..20).fold(Capture::new(), |file, n| file.syn(n, 1)).0;
    for files in [[&exact, &copy], [&copy, &exact]] {
        let lab = Lab::up(Dir::new(), POOL);
        fill_ring(&lab, &[("1", files[0].clone()), ("2", files[1].clone())]);
        lab.seine("ingest -r tap=ring/1 --more").exits(0);
        lab.seine("ingest -r tap=ring/2 --more --wait").exits(3);
        assert_eq!(offered(&lab), [20, 20]);
        lab.dir.seine("detect -r ring --sort --summary summary.json").exits(0);
        assert_eq!(lab.dir.json("summary.json")["frames"], 20);
    }
}

#[test]
fn equal_frames_within_a_microsecond_all_count_across_a_rotation() {
    let in_nanoseconds = |stamps: [_; 2]| {
        let mut file = stamps.into_iter().fold(Capture::new(), |file, n| file.syn(n, 1)).0;
        file[..4].copy_from_slice(&0xa1b2_3c4d_u32.to_le_bytes());
        file
    };
    let lab = Lab::up(Dir::new(), POOL);
    fill_ring(&lab, &[("1", in_nanoseconds([1, 2])), ("2", in_nanoseconds([3, 4]))]);
    lab.seine("ingest -r tap=ring --wait").exits(0);
    assert_eq!(offered(&lab), [4, 0]);
    lab.dir.seine("detect -r ring --sort --summary summary.json").exits(0);
    assert_eq!(lab.dir.json("summary.json")["frames"], 4);
}

/// Starts a run on a pipe that stays open, and returns once the source has this many frames.
fn feed(lab: &Lab, line: &str, bytes: &[u8], accepted: u64) -> Process {
    let writer = Process::start(lab.command(line).stdin(Stdio::piped())).unwrap();
    writer.child.stdin.as_ref().unwrap().write_all(bytes).unwrap();
    lab.status_when("its frames", |status| {
        let sources = status["sources"].as_array().unwrap();
        sources.iter().any(|it| it["accepted"] == accepted && it["attended"] == true)
    });
    writer
}

#[test]
fn a_wild_stamp_where_a_file_has_grown_does_not_make_it_an_older_file() {
    const DECADES_US: u64 = 50 * 365 * 86_400 * SECOND_US;
    let start = Capture::new().syn(1_000, 1).syn(0, 0);
    let middle = start.clone().syn(DECADES_US, 9).syn(2_000, 2).syn(3_000, 3);
    let lab = Lab::up(Dir::new(), POOL);
    for (file, order) in [(start, ""), (middle.clone(), "--sort "), (middle.syn(4_000, 4), "")] {
        fs::write(lab.path("tap"), file.0).unwrap();
        let run = lab.seine(&format!("ingest -r tap {order}--more --wait"));
        assert!(matches!(run.code, 0 | 3), "{}", run.stderr);
    }
    lab.status_when("each sound frame", |status| status["packets"]["accepted"] == 5);
}

#[test]
fn detect_counts_the_last_second_of_files_that_overlap_once() {
    let file = |numbers: Range<u8>| {
        numbers.fold(Capture::new(), |it, nth| it.syn(u64::from(nth) * 10_000, nth)).0
    };
    let dir = Dir::new().with("ring/1", file(0..20)).with("ring/2", file(10..30));
    dir.seine("detect -r ring").exits(3).says("10 frames");
}

/// The second file is also what a copy gives that overlaps the first by one frame.
#[test]
#[should_panic(expected = "taken for a copy")]
fn known_issue_a_twin_in_the_same_microsecond_after_a_rotation_is_refused() {
    let dir = Dir::new().with("ring/1", frames(0..5)).with("ring/2", frames(4..9));
    assert!(dir.seine("detect -r ring").code == 0, "the twin is taken for a copy");
}

#[test]
fn a_file_that_was_sealed_unfinished_keeps_its_last_second() {
    let early = Capture::new().syn(8_500, 99).syn(10_000, 10).0;
    let filtered = Capture::new().syn(3_000, 3).syn(7_000, 7).syn(10_000, 10).0;
    for (next, counts) in [(early, [13, 0]), (frames(5..11), [12, 5]), (filtered, [12, 2])] {
        let lab = Lab::up(
            Dir::new().with("next", next).with("hold", Capture::new().syn(0, 1).years_earlier().0),
            POOL,
        );
        lab.seine("ingest -r hold --more").exits(0);
        // In two batches, of which the second must add to the first one's record.
        let (start, whole) = (frames(0..5), frames(0..10));
        let writer = feed(&lab, "ingest -r tap=-", &start, 5);
        writer.child.stdin.as_ref().unwrap().write_all(&whole[start.len()..]).unwrap();
        lab.status_when("the rest", |status| status["packets"]["accepted"] == 11);
        drop(writer);
        lab.seine("seal tap").exits(0);
        lab.status_when("the seal", |status| status["sources"][1]["standing"] == "ended");
        lab.seine("ingest -r tap=next").exits(if counts[1] > 0 { 3 } else { 0 });
        lab.status_when("the counts", |it| it["packets"]["offered"] == counts[0] + counts[1]);
        assert_eq!(offered(&lab), counts);
    }
}

#[test]
fn frames_of_no_known_file_do_not_bar_the_unfinished_one_after_them() {
    let slow = |from_s: u64| {
        (0..200).fold(Capture::new(), |file, n| file.syn((from_s + n) * SECOND_US, n as u8))
    };
    let crash_at = |lab: &Lab, line: &str, accepted: u64| {
        let _killed = lab.spawn(&format!("{line} --pace realtime"));
        lab.status_when("frames", |it| it["packets"]["accepted"].as_u64() >= Some(accepted));
    };

    let lab = Lab::up(Dir::new(), POOL);
    let doubted = Capture::new().syn(0, 1).syn(1, 2).syn(90 * SECOND_US, 3);
    fill_ring(&lab, &[("1", doubted.clone().0), ("2", slow(100).0)]);
    lab.seine("ingest -r ring=ring/1 --more").exits(3);
    crash_at(&lab, "ingest -r ring=ring/2", 4);
    fs::write(lab.path("ring/1"), doubted.syn(91 * SECOND_US, 4).0).unwrap();
    lab.seine("ingest -r ring --wait").exits(3).says("passed over 1 frames");
    assert_eq!(offered(&lab), [203, 1]);

    let lab = Lab::up(Dir::new(), POOL);
    let interleaved = Capture::new().syn(0, 201).syn(SECOND_US + 1, 202);
    fill_ring(&lab, &[("1", interleaved.0), ("2", slow(1).0)]);
    crash_at(&lab, "ingest -r ring --sort", 4);
    fs::remove_file(lab.path("ring/1")).unwrap();
    lab.seine("ingest -r ring --sort --wait").exits(3);
    assert_eq!(offered(&lab), [202, 0]);
}

#[test]
fn no_run_that_is_refused_ends_the_present_writer() {
    let dir = Dir::new().with("old", frames(0..10)).with("start", frames(10..15));
    let lab = Lab::up(dir, POOL);
    lab.seine("ingest -r tap=old --more").exits(0);
    let (start, whole) = (frames(10..20), frames(10..30));
    let mut writer = feed(&lab, "ingest -r tap=- --wait", &start, 20);
    lab.seine("ingest -r tap=start").exits(1);
    for file in ["old", "start"] {
        let mut piped = lab.command("ingest -r tap=-");
        piped.stdin(fs::File::open(lab.path(file)).unwrap());
        finish(Process::start(&mut piped).unwrap()).exits(1);
    }
    writer.child.stdin.take().unwrap().write_all(&whole[start.len()..]).unwrap();
    finish(writer).exits(0);
    assert_eq!(offered(&lab), [30, 0]);
}

#[test]
fn a_pipe_that_goes_on_from_the_present_writers_frames_takes_over() {
    let lab = Lab::up(Dir::new(), POOL);
    let first = feed(&lab, "ingest -r tap=-", &frames(0..10), 10);
    let _second = feed(&lab, "ingest -r tap=-", &frames(0..20), 20);
    finish(first).exits(1).says("taken over");
    assert_eq!(offered(&lab), [20, 0]);
}

#[test]
fn a_source_that_has_ended_is_not_opened_while_its_known_files_are_read() {
    let lab = Lab::up(Dir::new().with("old", frames(0..10)).with("new", frames(10..20)), POOL);
    lab.seine("ingest -r tap=old --more").exits(0);
    lab.seine("ingest -r tap=new --wait").exits(0);
    let session = lab.status()["sources"][0]["session"].clone();
    lab.seine("ingest -r tap=old").exits(1).says("ingested before");
    assert_eq!(lab.status()["sources"][0]["session"], session);
}

#[test]
fn sorted_wild_stamps_do_not_bar_the_growing_file() {
    let lab = Lab::up(Dir::new(), POOL);
    let wild = [0, 9_000, 5_000, 0].into_iter().zip(200..);
    let wild = wild.fold(Capture::new(), |file, (second, host)| file.syn(second * SECOND_US, host));
    fill_ring(&lab, &[("1", wild.0), ("2", frames(1..10))]);
    lab.seine("ingest -r ring --sort --more").exits(3);
    fill_ring(&lab, &[("2", frames(1..20))]);
    lab.seine("ingest -r ring --sort --more --wait").exits(0);
    assert_eq!(offered(&lab), [21, 2]);
}

#[test]
fn frames_of_an_earlier_run_do_not_outvote_a_new_files() {
    let new = Capture::new().syn(90 * SECOND_US, 1).syn(91 * SECOND_US, 2).0;
    let dir = Dir::new().with("old", frames(0..20)).with("both", [new, frames(0..20)].concat());
    let lab = Lab::up(dir, POOL);
    lab.seine("ingest -r tap=old --more").exits(0);
    lab.seine("ingest -r tap=both --more --wait");
    assert_eq!(offered(&lab)[0], 22);
}
