//! Live taps, in a network namespace of the test's own, which takes root and `ip`.

use std::net::{TcpStream, UdpSocket};

use seine_drill::Signal;
use serde_json::Value;

pub use crate::fixture::network::{in_own_network, ip};
use crate::fixture::{Lab, finish, until};
use crate::offline::Dir;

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
    let lab = Lab::up(
        Dir::new(),
        "--workers 2 --set address_scan.threshold=9 --tune leave_source_after_ms=13000",
    );
    lab.seine("ingest -i absent").exits(1).says("absent");
    let mut live = lab.spawn("ingest -i lo -i idle --receipt receipt.json --wait");
    let mut dying = lab.spawn("ingest -i dead");
    lab.status_when("three taps", |status| {
        ["lo", "idle", "dead"].iter().all(|name| standing(status, name) == "open")
    });
    sweep(&lab, 1);

    dying.signal(Signal::STOP).unwrap();
    // On a busy machine, its threads can send one more batch before the signal stops them.
    lab.status_when("its silence", |status| {
        status["sources"].as_array().unwrap().iter().any(|source| source["attended"] == false)
    });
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
#[ignore = "needs root"]
fn live_taps() {
    in_own_network(idle_and_dead_taps_do_not_hold_time_back);
}

/// The cable carries only the datagrams sent here, so each must be accepted exactly once.
#[test]
#[ignore = "needs root"]
fn a_standby_takes_over_a_tap_with_no_frame_lost_or_doubled() {
    in_own_network(|| {
        let lab = Lab::up(Dir::new(), "--workers 2 --tune leave_source_after_ms=60000");
        assert!(ip("address add 192.0.2.1/24 broadcast + dev dead"));
        let socket = UdpSocket::bind("192.0.2.1:0").unwrap();
        socket.set_broadcast(true).unwrap();
        let send = || (0..100).for_each(|_| assert!(socket.send_to(b"x", "192.0.2.255:9").is_ok()));
        let accepted = |status: &Value| status["packets"]["accepted"].as_u64().unwrap();

        let mut first = lab.spawn("ingest -i idle");
        lab.status_when("the tap", |status| standing(status, "idle") == "open");
        let mut standby = lab.spawn("ingest -i idle --standby --wait");
        lab.status_when("the standby", |status| status["sources"][0]["standbys"] == 1);
        send();
        lab.status_when("the first frames", |status| accepted(status) >= 100);
        first.signal(Signal::STOP).unwrap();
        send();
        let session = |status: &Value| status["sources"][0]["session"].as_u64();
        let taken = lab.status_when("the frames of the gap", |status| accepted(status) >= 200);
        first.signal(Signal::CONT).unwrap();
        lab.status_when("its next turn", |status| session(status) > session(&taken));
        standby.signal(Signal::STOP).unwrap();
        lab.status_when("the standby's silence", |status| {
            status["named_problems"]
                .as_array()
                .unwrap()
                .iter()
                .any(|it| it["kind"] == "standby_lost")
        });
        lab.seine("seal idle --silent").exits(0).says("Gave up the silent ingress");
        let source = lab.status()["sources"][0].take();
        assert_eq!((&source["standing"], &source["streams"]), (&"open".into(), &[1].into()));
        standby.signal(Signal::CONT).unwrap();
        lab.status_when("its return", |status| status["sources"][0]["standbys"] == 1);
        for mut ingress in [first, standby] {
            ingress.signal(Signal::TERM).unwrap();
            finish(ingress).exits(0);
        }
        lab.status_when("the end", |status| standing(status, "idle") == "ended");
        assert_eq!(lab.status()["packets"]["offered"], 200);

        let lone = lab.spawn("ingest -i dead --standby");
        lab.status_when("a lone standby's tap", |status| standing(status, "dead") == "open");
        let second = lab.spawn("ingest -i dead --standby");
        until("the second to stand by", || second.stderr().contains("standing by"));
        for mut ingress in [second, lone] {
            ingress.signal(Signal::TERM).unwrap();
            finish(ingress).exits(0);
        }
    });
}

/// Puts a segment of 1,000 bytes from the middle of a connection on the cable, for each port.
fn send_midstream(ports: std::ops::Range<u16>, from_tls: bool) {
    for port in ports {
        let ethernet = [2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2, 8, 0];
        let ip = [0x45, 0, 4, 16, 0, 0, 0, 0, 64, 6, 0, 0, 127, 0, 0, 2, 127, 0, 0, 3];
        let ends = if from_tls { [443, port] } else { [port, 0xc000] }.map(u16::to_be_bytes);
        let tcp = [0, 0, 0, 1, 0, 0, 0, 1, 0x50, 0x10, 1, 0, 0, 0, 0, 0];
        // Text that does not repeat, since the journal packs a fill.
        let mut random = fastrand::Rng::with_seed(port.into());
        let text = (0..1_000).map(|_| random.alphanumeric() as u8);
        let payload = if from_tls { [0x01, 0x91].repeat(500) } else { text.collect() };
        let frame = [&ethernet[..], &ip, ends.as_flattened(), &tcp, &payload].concat();
        // SAFETY: an address is plain data, and each pointer comes with its length.
        unsafe {
            let mut to: libc::sockaddr_ll = std::mem::zeroed();
            to.sll_ifindex = libc::if_nametoindex(c"dead".as_ptr()) as i32;
            let (socket, len) =
                (libc::socket(libc::AF_PACKET, libc::SOCK_RAW, 0), size_of_val(&to));
            let (data, to) = (frame.as_ptr().cast(), (&raw const to).cast());
            assert!(libc::sendto(socket, data, frame.len(), 0, to, len as u32) > 0);
            libc::close(socket);
        }
    }
}

/// What is shipped of a segment depends on nothing that an ingress has seen before.
#[test]
#[ignore = "needs root"]
fn streams_with_no_start_in_view_are_as_thin_after_a_restart() {
    in_own_network(|| {
        let lab = Lab::up(Dir::new(), "--workers 2");
        let journal_bytes_for = |ports: std::ops::Range<u16>, from_tls| {
            let count = |value: &Value| value.as_u64().unwrap();
            let before = lab.status();
            let all = count(&before["packets"]["accepted"]) + ports.len() as u64;
            send_midstream(ports, from_tls);
            lab.status_when("the frames", |status| count(&status["packets"]["accepted"]) == all);
            count(&lab.status()["journal_bytes"]) - count(&before["journal_bytes"])
        };
        let first = lab.spawn("ingest -i idle");
        lab.status_when("the tap", |status| status["sources"][0]["promised_ns"].as_u64() > Some(0));
        let check_from = |port: u16| {
            journal_bytes_for(port..port + 1, false);
            // A frame may take 100 bytes besides its payload.
            assert!(journal_bytes_for(port + 100..port + 200, true) < 100 * 100);
            // Of a long line, 64 bytes or more are kept.
            let text = journal_bytes_for(port + 200..port + 300, false);
            assert!((100 * 64..100 * 170).contains(&text), "{text}");
        };
        check_from(30_000);

        let _next = lab.spawn("ingest -i idle");
        finish(first).exits(0);
        check_from(32_000);
    });
}
