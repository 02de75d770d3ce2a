//! Live taps, in a network namespace of the test's own, which takes root and `ip`.

use std::net::TcpStream;
use std::process::Command;

use seine_drill::Signal;
use serde_json::Value;

use crate::fixture::{Lab, finish, until};
use crate::offline::Dir;

/// Whether this thread, and all that it starts, now has a network with nothing but loopback and
/// two ends of one silent cable.
fn enter_own_network() -> bool {
    let ip = |line: &str| {
        Command::new("ip").args(line.split(' ')).status().is_ok_and(|status| status.success())
    };
    // SAFETY: the call takes no pointer, and moves this thread only.
    let entered = unsafe { libc::unshare(libc::CLONE_NEWNET) } == 0;
    entered
        && ip("link set lo up")
        && ip("link add idle up type veth peer name dead")
        && ip("link set dead up")
}

/// Nothing listens there, so each attempt fails at once.
fn sweep(lab: &Lab, port: u16) {
    for host in 1..=9 {
        TcpStream::connect((format!("127.0.1.{host}"), port)).unwrap_err();
    }
    let alert = format!("address_scan 127.0.0.1 {port}");
    until(&alert, || lab.seine("alerts").alerts().contains(&alert));
}

fn standing<'a>(status: &'a Value, name: &str) -> &'a Value {
    let mut sources = status["sources"].as_array().unwrap().iter();
    sources.find(|source| source["name"] == name).map_or(&Value::Null, |source| &source["standing"])
}

fn idle_and_dead_taps_do_not_hold_time_back() {
    let lab = Lab::up(Dir::new(), "--workers 2 --set address_scan.threshold=9");
    lab.seine("ingest -i absent").exits(1).says("absent");
    let mut live = lab.spawn("ingest -i lo -i idle --receipt receipt.json --wait");
    let mut dying = lab.spawn("ingest -i dead");
    lab.status_when("three taps", |status| {
        ["lo", "idle", "dead"].iter().all(|name| standing(status, name) == "open")
    });
    sweep(&lab, 1);

    dying.signal(Signal::STOP).unwrap();
    sweep(&lab, 2);
    assert_eq!(standing(&lab.status(), "dead"), "left_behind");
    dying.signal(Signal::CONT).unwrap();
    lab.status_when("it to return", |status| standing(status, "dead") == "open");
    sweep(&lab, 3);
    drop(dying);
    sweep(&lab, 4);

    live.signal(Signal::TERM).unwrap();
    assert!(matches!(finish(live).code, 0 | 3));
    let (receipt, status) = (lab.dir.json("receipt.json"), lab.status());
    let lo = &receipt["sources"][1];
    assert!(lo["accepted"].as_u64() >= Some(4 * 18), "{lo}");
    assert_eq!(status["packets"]["applied"], status["packets"]["accepted"]);
}

#[test]
fn live_taps() {
    let test = || match enter_own_network() {
        true => idle_and_dead_taps_do_not_hold_time_back(),
        false => eprintln!("skipped: cannot set up a network namespace"),
    };
    std::thread::spawn(test).join().unwrap();
}
