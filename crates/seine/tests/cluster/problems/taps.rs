//! Live taps and their machines, in a network namespace of the test's own.

use std::fs;
use std::io::Write;
use std::net::UdpSocket;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use seine_drill::{Process, Signal};
use serde_json::Value;

use super::{Tmpfs, all_is_well, metrics, named, shows, until};
use crate::fixture::{Lab, finish};
use crate::live::{in_own_network, ip};
use crate::offline::{Capture, Dir};

/// The far end of the cable that the tap `idle` is on.
struct Cable(UdpSocket);

impl Cable {
    fn new() -> Self {
        assert!(ip("address add 192.0.2.1/24 broadcast + dev dead"));
        let socket = UdpSocket::bind("192.0.2.1:0").unwrap();
        socket.set_broadcast(true).unwrap();
        Self(socket)
    }

    fn send(&self, frames: usize) {
        (0..frames).for_each(|_| _ = self.0.send_to(&[0; 1_000], "192.0.2.255:9").unwrap());
    }
}

fn capture(lab: &Lab, mut command: Command) -> Process {
    let ingress = Process::start(&mut command).unwrap();
    lab.status_when("the tap", |status| status["sources"][0]["promised_ns"].as_u64() > Some(0));
    ingress
}

#[test]
#[ignore = "needs root"]
fn a_tap_that_falls_silent_stalls_or_ends_is_named_and_a_slow_one_is_not() {
    in_own_network(|| {
        let lab = Lab::up(Dir::new(), "--workers 1 --tune leave_source_after_ms=600000");
        let cable = Cable::new();
        let mut ingress = lab.spawn("ingest -i idle");
        for _ in 0..13 {
            cable.send(1);
            sleep(Duration::from_secs(1));
            assert_eq!(named(&lab.status(), "tap_silent"), None);
        }
        assert_eq!(shows(&lab, "tap_silent", "idle")["keeping_up"], false);
        cable.send(1);
        all_is_well(&lab);

        ingress.signal(Signal::STOP).unwrap();
        shows(&lab, "source_lost", "idle");
        assert!(lab.status()["delay_ms"].as_u64() >= Some(1_500));
        ingress.signal(Signal::CONT).unwrap();
        all_is_well(&lab);

        ingress.signal(Signal::TERM).unwrap();
        finish(ingress).exits(0).says("refused in all so far; this ingress ran for");
        assert_eq!(shows(&lab, "no_live_tap", "")["keeping_up"], false);
        lab.seine("seal idle").exits(0);
        all_is_well(&lab);
    });
}

#[test]
#[ignore = "needs root"]
fn a_tap_that_is_left_behind_is_named_until_it_is_sealed() {
    in_own_network(|| {
        let lab = Lab::up(Dir::new(), "--workers 1 --tune leave_source_after_ms=1000");
        let gone = capture(&lab, lab.command("ingest -i idle"));
        let _other = lab.spawn("ingest -i dead");
        drop(gone);
        lab.status_when("its seal", |status| status["sources"][0]["standing"] == "left_behind");
        shows(&lab, "source_lost", "idle");
        lab.seine("seal idle").exits(0);
        lab.status_when("its end", |status| named(status, "source_lost").is_none());
    });
}

#[test]
#[ignore = "needs root"]
fn an_interface_that_is_down_and_frames_that_are_missed_are_named() {
    in_own_network(|| {
        let (lab, cable) = (Lab::up(Dir::new(), "--workers 1"), Cable::new());
        let ingress = capture(&lab, lab.command("ingest -i idle"));
        assert!(ip("link set idle down"));
        assert_eq!(shows(&lab, "interface_down", "idle")["keeping_up"], false);
        assert!(metrics(&lab).contains("seine_source_interface_up{source=\"idle\"} 0"));
        assert!(ip("link set idle up"));
        lab.status_when("the link", |status| named(status, "interface_down").is_none());

        ingress.kill_children();
        drop(ingress);
        cable.send(100);
        let _ingress = lab.spawn("ingest -i idle");
        shows(&lab, "frames_missed", "idle");
        // A problem shows at once, and a total when it is committed.
        let status = lab.status_when("the count", |status| status["sources"][0]["missed"] != 0);
        assert_eq!(status["sources"][0]["missed"], 100);
        let series = "seine_source_missed_total{source=\"idle\"} 100";
        until(series, || metrics(&lab).contains(series));
        let printed = lab.seine("status").stdout;
        assert!(
            printed.contains("blind for") && printed.contains("100 frames missed"),
            "{printed}"
        );
    });
}

#[test]
#[ignore = "needs root"]
fn frames_that_the_kernel_drops_are_named() {
    in_own_network(|| {
        let (lab, cable) = (Lab::up(Dir::new(), "--workers 1"), Cable::new());
        let mut ingress = capture(&lab, lab.command("ingest -i idle --ring 16MiB"));
        ingress.signal(Signal::STOP).unwrap();
        cable.send(100_000);
        ingress.signal(Signal::CONT).unwrap();
        assert_eq!(shows(&lab, "frames_dropped", "idle")["keeping_up"], false);
    });
}

#[test]
#[ignore = "needs root and faketime"]
fn a_clock_that_is_off_is_named() {
    in_own_network(|| {
        let lab = Lab::up(Dir::new(), "--workers 1");
        let library =
            Command::new("faketime").args(["-m", "now", "printenv", "LD_PRELOAD"]).output();
        let library = String::from_utf8(library.expect("faketime is installed").stdout).unwrap();
        let mut command = lab.command("ingest -i idle");
        command.envs([
            ("LD_PRELOAD", library.trim()),
            ("FAKETIME", "+1h"),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
        ]);
        let _ingress = capture(&lab, command);
        let offset = shows(&lab, "clock_offset", "idle")["sources"][0]["clock_offset_ns"].as_f64();
        assert!((offset.unwrap() / 1e9 - 3_600.0).abs() < 10.0, "{offset:?}");
    });
}

#[test]
#[ignore = "needs root"]
fn a_spool_that_fills_or_takes_no_writes_is_named() {
    in_own_network(|| {
        let lab = Lab::up(Dir::new(), "--workers 1 --tune live_credit_bytes=10000");
        let cable = Cable::new();
        std::fs::create_dir(lab.path("spool")).unwrap();
        let disk = Tmpfs::mount(lab.path("spool"), "8m");
        let _ingress = capture(&lab, lab.command("ingest -i idle --spool 64KiB --spool-dir spool"));
        let sends_until = |kind| {
            lab.status_when(kind, |status| {
                cable.send(2_000);
                named(status, kind).is_some()
            })
        };
        let worker = &lab.nodes("worker")[0];
        let ballast = disk.fill();
        // The spool may just then have held room, which it gives back.
        lab.status_when("a full disk", |status| {
            disk.fill();
            named(status, "spool_failing").is_some()
        });
        shows(&lab, "spool_failing", "idle");
        std::fs::remove_file(ballast).unwrap();
        lab.status_when("room", |status| named(status, "spool_failing").is_none());

        worker.kill().unwrap();
        // Until its credit is spent, a spool is full only of batches that are on their way.
        lab.status_when("frames that wait", |status| {
            cable.send(100);
            status["sources"][0]["spooled_ms"].as_u64() > Some(2_000)
                && status["journal_bytes"].as_u64() > Some(10_000)
        });
        for kind in ["spool_filling", "frames_refused"] {
            sends_until(kind);
            shows(&lab, kind, "idle");
        }
        lab.cluster.start(worker).unwrap();
        lab.status_when("the spool to empty", |status| named(status, "spool_filling").is_none());
        lab.status_when("the count", |status| status["sources"][0]["refused"].as_u64() > Some(0));
        shows(&lab, "frames_refused", "idle");

        // Control's next leader has not seen them happen.
        let saved = lab.status()["saved_ns"].as_u64().unwrap();
        lab.status_when("time", |status| status["saved_ns"].as_u64() > Some(saved + 3_000_000_000));
        let keepers = lab.nodes("keeper");
        keepers.iter().for_each(|keeper| keeper.kill().unwrap());
        keepers.iter().for_each(|keeper| _ = lab.cluster.start(keeper).unwrap());
        shows(&lab, "frames_refused", "idle");
    });
}

/// A cluster, and a file `old` whose frames are of 1970.
fn lab_with_old_file(tuning: &str) -> Lab {
    let mut old = Capture::scan(10).0;
    let record_bytes = (old.len() - 24) / 10;
    for record in old[24..].chunks_mut(record_bytes) {
        record[..4].copy_from_slice(&1_000_u32.to_le_bytes());
    }
    Lab::up(Dir::new().with("old", old), &format!("--workers 1 --tune {tuning}"))
}

fn tap_and_old_file(tuning: &str) -> (Lab, Process) {
    let lab = lab_with_old_file(tuning);
    let tap = capture(&lab, lab.command("ingest -i idle"));
    lab.status_when("saved time", |status| status["saved_ns"].as_u64() > Some(0));
    (lab, tap)
}

fn alerts_go_on_without_the_file(lab: &Lab) {
    let source = |status: &Value, is_live: bool| {
        let mut sources = status["sources"].as_array().unwrap().iter();
        sources.find(|it| it["live"] == is_live).cloned().unwrap_or_default()
    };
    let status = lab.status_when("its end", |status| source(status, false)["standing"] == "ended");
    lab.status_when("time to go on", |later| {
        later["saved_ns"].as_u64() > source(&status, true)["promised_ns"].as_u64()
    });
}

#[test]
#[ignore = "needs root"]
fn an_old_file_does_not_keep_a_tap_waiting_for_its_next_one() {
    in_own_network(|| {
        let (lab, _tap) = tap_and_old_file("leave_source_after_ms=600000");
        lab.seine("ingest -r old --more").exits(3);
        shows(&lab, "source_late", "old");
        alerts_go_on_without_the_file(&lab);
    });
}

/// Starts an ingest of a pipe, writes the old file into that, and then starts a tap.
fn pipe_and_later_tap(lab: &Lab) -> (Process, fs::File, Process) {
    assert!(Command::new("mkfifo").arg(lab.path("pipe")).status().unwrap().success());
    let ingest = lab.spawn("ingest -r old=pipe");
    let mut pipe = fs::File::options().write(true).open(lab.path("pipe")).unwrap();
    pipe.write_all(&fs::read(lab.path("old")).unwrap()).unwrap();
    lab.status_when("its frames", |status| status["packets"]["accepted"] == 10);
    (ingest, pipe, capture(lab, lab.command("ingest -i idle")))
}

#[test]
#[ignore = "needs root"]
fn a_pipe_that_keeps_giving_old_frames_is_ended_for_a_tap() {
    in_own_network(|| {
        let lab = lab_with_old_file("leave_source_after_ms=1000");
        let (ingest, mut pipe, _tap) = pipe_and_later_tap(&lab);
        let records = fs::read(lab.path("old")).unwrap().split_off(24);
        std::thread::spawn(move || {
            while pipe.write_all(&records).is_ok() {
                sleep(Duration::from_millis(20));
            }
        });
        alerts_go_on_without_the_file(&lab);
        finish(ingest).exits(1).says("kept live taps waiting");
    });
}

#[test]
#[ignore = "needs root"]
fn a_quiet_pipe_is_ended_for_a_tap_at_the_deadline() {
    in_own_network(|| {
        let lab = lab_with_old_file("leave_source_after_ms=1000");
        let _running = pipe_and_later_tap(&lab);
        alerts_go_on_without_the_file(&lab);
    });
}

#[test]
#[ignore = "needs root"]
fn a_pipe_is_refused_beside_a_tap_and_keeps_it_from_nothing() {
    in_own_network(|| {
        let (lab, _tap) = tap_and_old_file("leave_source_after_ms=600000");
        let mut ingest = lab.command("ingest -r old=-");
        ingest.stdin(std::process::Stdio::piped());
        let refused = finish(Process::start(&mut ingest).unwrap());
        refused.exits(1).says("seine ingest -i").says("seine expect");
        let held = lab.status()["saved_ns"].as_u64().unwrap();
        let goes_on = |status: &Value| status["saved_ns"].as_u64() > Some(held + 3_000_000_000);
        let status = lab.status_when("time to go on", goes_on);
        assert_eq!(status["sources"].as_array().unwrap().len(), 1);
    });
}

#[test]
#[ignore = "needs root"]
fn with_no_worker_left_neither_the_store_nor_the_tap_is_blamed() {
    in_own_network(|| {
        let lab = Lab::up(Dir::new(), "--workers 1 --tune live_credit_bytes=1");
        let cable = Cable::new();
        let _tap = capture(&lab, lab.command("ingest -i idle"));
        lab.nodes("worker")[0].kill().unwrap();
        let status = lab.status_when("a tap without credit", |status| {
            cable.send(10);
            status["sources"][0]["spooled_ms"].as_u64() > Some(2_000) && status["workers"] == 0
        });
        let text = named(&status, "alerts_late").unwrap()["text"].as_str().unwrap();
        assert!(text.ends_with("waiting for a worker node to take the shards"), "{text}");
        assert_eq!(named(&status, "source_behind"), None);
    });
}
