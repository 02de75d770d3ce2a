//! Sources that are late or slow.

use std::fs::File;
use std::io::Write;
use std::process::Command;

use super::{all_is_well, named, shows};
use crate::fixture::{Lab, finish};
use crate::offline::{Capture, Dir, SECOND_US};

fn one_syn(after_us: u64) -> Capture {
    Capture::ethernet().syn(after_us, 1).years_earlier()
}

#[test]
fn a_source_whose_frames_are_refused_as_late_is_named() {
    let (old, new) = (one_syn(0), one_syn(60 * SECOND_US));
    let lab = Lab::up(Dir::new().with("old", old.0).with("new", new.0), "--workers 1");
    lab.seine("ingest -r new --wait").exits(0);
    all_is_well(&lab);
    lab.seine("ingest -r old").exits(3);
    assert_eq!(shows(&lab, "source_late", "old")["keeping_up"], false);
}

#[test]
fn the_delay_includes_the_wait_for_a_slow_source() {
    let (slow, fast) = (one_syn(0), one_syn(60 * SECOND_US));
    let lab = Lab::up(Dir::new().with("slow", slow.0).with("fast", fast.0), "--workers 1");
    lab.seine("ingest -r slow -r fast --more --wait").exits(0);
    shows(&lab, "source_behind", "slow");
    lab.status_when("a delay that is all before the horizon", |status| {
        status["delay_ms"].as_u64() >= Some(3_000) && status["lag_ms"] == 0
    });
    lab.seine("seal slow").exits(0);
    lab.status_when("the delay to pass", |status| status["delay_ms"] == 0);
}

#[test]
fn sources_that_do_not_begin_are_named_although_none_is_behind_another() {
    let lab = Lab::up(Dir::new(), "--workers 1");
    let pipes = ["a", "b"].map(|name| {
        let path = lab.path(name);
        assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
        let mut pipe = File::options().read(true).write(true).open(path).unwrap();
        pipe.write_all(&Capture::ethernet().0).unwrap();
        pipe
    });
    let ingest = lab.spawn("ingest -r a -r b --pace realtime");
    assert_eq!(shows(&lab, "source_behind", "a")["keeping_up"], false);
    drop(pipes);
    finish(ingest).exits(0);
    all_is_well(&lab);
}

#[test]
fn replies_that_pass_no_tap_are_named() {
    const SYN: u8 = 0x02;
    const ACK: u8 = 0x10;
    // Each client's handshake and first byte, and then time for the verdicts.
    let requests = (1..=30).fold(Capture::new(), |capture, host| {
        let (client, server) = (([10, 0, 0, host], 40_000), ([10, 0, 1, 1], 21));
        let capture = capture.segment(host.into(), client, server, SYN);
        capture.segment_with(host.into(), client, server, ACK, b"U")
    });
    let lab = Lab::up(Dir::new().with("up", requests.syn(5 * SECOND_US, 1).0), "--workers 1");
    lab.seine("ingest -r up --more --wait").exits(0);
    assert_eq!(shows(&lab, "replies_unseen", "")["keeping_up"], false);
}

#[test]
fn a_sampled_mirror_and_frames_that_are_not_decoded_are_named() {
    let sampled = Capture::connections(&[(false, 0x12), (true, 0x10)]).syn(5 * SECOND_US, 1);
    let odd = Capture::undecodable(300).frame(5 * SECOND_US, &[0x77; 60]);
    let lab = Lab::up(Dir::new().with("sampled", sampled.0).with("odd", odd.0), "--workers 1");
    lab.seine("ingest -r sampled -r odd --more --wait").exits(0);
    shows(&lab, "mirror_sampled", "");
    shows(&lab, "frames_undecoded", "odd");
}

#[test]
fn a_cluster_and_its_receipt_open_mirrors_on_the_port_that_it_was_given() {
    let dir = Dir::new().with("a", Capture::scan(25).mirrored(7000).0);
    let lab = Lab::up(dir, "--workers 1 --mirror-port 7000");
    lab.seine("ingest -r a --sort --wait --receipt r.json").exits(0);
    assert_eq!(lab.seine("alerts").exits(0).alerts().len(), 1);
    assert_eq!(lab.dir.seine("detect -r a --receipt r.json").exits(0).alerts().len(), 1);
}

fn with_an_unopened_tunnel_named() -> Lab {
    let wrapped = Capture::scan(250).syn(5 * SECOND_US, 1).mirrored(7000);
    let lab = Lab::up(Dir::new().with("wrapped", wrapped.0), "--workers 1");
    lab.seine("ingest -r wrapped --more --wait").exits(0);
    shows(&lab, "frames_undecoded", "wrapped");
    lab
}

#[test]
fn a_tunnel_that_is_not_opened_is_named() {
    with_an_unopened_tunnel_named();
}

#[test]
fn the_warning_about_a_file_outlasts_an_election() {
    let lab = with_an_unopened_tunnel_named();
    lab.seine("down").exits(0);
    lab.seine("up").exits(0);
    assert!(named(&lab.status(), "frames_undecoded").is_some(), "the next leader does not know");
}
