//! Traffic in which every lost frame or moment shows as a missing alert.

use std::net::Ipv4Addr;
use std::ops::Range;

use seine_model::tcp;

use crate::floods::{datagram, segment};

/// Bursts of frames, each with its second of the scene.
pub type Wire = Vec<(f64, Vec<Vec<u8>>)>;

pub const QUIET: Wire = Vec::new();

pub fn each(apart: f64, span: Range<f64>, burst: impl Fn(u32) -> Vec<Vec<u8>>) -> Wire {
    let times = (0..).map(|nth| (span.start + f64::from(nth) * apart, nth));
    times.take_while(|(at, _)| *at < span.end).map(|(at, nth)| (at, burst(nth))).collect()
}

fn host(net: u8, nth: u32) -> u32 {
    u32::from_be_bytes([10, net, (nth % 250) as u8, 1 + (nth / 250) as u8])
}

/// Just enough unanswered SYNs for one alert.
pub fn scan(net: u8, nth: u32) -> Vec<Vec<u8>> {
    scan_of(26, net, nth)
}

pub fn scan_of(hosts: u32, net: u8, nth: u32) -> Vec<Vec<u8>> {
    let probe =
        |to| segment([(host(net, nth), 40_000), (host(200, to), 23)], tcp::SYN, [1, 0], b"");
    (0..hosts).map(probe).collect()
}

/// The sender, if the frame is a probe of a scan.
pub fn scanner(frame: &[u8]) -> Option<String> {
    let sender = Ipv4Addr::from(<[u8; 4]>::try_from(&frame[26..30]).ok()?);
    (frame[36..38] == [0, 23]).then(|| sender.to_string())
}

pub fn scanners(net: u8, apart: f64, span: Range<f64>) -> Wire {
    each(apart, span, |nth| scan(net, nth))
}

/// Each finishes 30 handshakes, and would pass for a scanner if the answers were lost.
pub fn honest_clients(apart: f64, span: Range<f64>) -> Wire {
    let handshake = |client, server| {
        [
            segment([client, server], tcp::SYN, [1, 0], b""),
            segment([server, client], tcp::SYN | tcp::ACK, [5, 2], b""),
            segment([client, server], tcp::ACK, [2, 6], b""),
        ]
    };
    each(apart, span, |nth| {
        (0..30).flat_map(|to| handshake((host(50, nth), 41_000), (host(201, to), 22))).collect()
    })
}

/// Their frames on two taps: what the clients send, and 10 ms later what the servers do.
pub fn honest_halves(apart: f64, span: Range<f64>) -> [Wire; 2] {
    let step = |nth: usize| {
        let later = |(at, burst): (f64, Vec<_>)| {
            (at + 0.01 * nth as f64, Vec::from_iter(burst.into_iter().skip(nth).step_by(3)))
        };
        Vec::from_iter(honest_clients(apart, span.clone()).into_iter().map(later))
    };
    [[step(0), step(2)].concat(), step(1)]
}

/// The two sides of a device that is refused 12 times with one password, and then gets the new one.
pub fn stale_password(from: f64) -> [Wire; 2] {
    let mut sides = [QUIET; 2];
    for nth in 0..=12 {
        let (password, verdict) = if nth < 12 {
            ("PASS old\r\n", "-ERR authentication failed\r\n")
        } else {
            ("PASS new\r\n", "+OK logged in\r\n")
        };
        let turns =
            ["", "", "", "+OK POP3 ready\r\n", "USER ann\r\n", "+OK\r\n", password, verdict, ""];
        let (ends, mut next) = ([(host(51, 0), 41_000 + nth), (host(203, 0), 110)], [100, 500]);
        for (turn, text) in turns.into_iter().enumerate() {
            let (own, other) = (turn % 2, 1 - turn % 2);
            let flags = [tcp::SYN, tcp::SYN | tcp::ACK, tcp::ACK][turn.min(2)];
            let frame =
                segment([ends[own], ends[other]], flags, [next[own], next[other]], text.as_bytes());
            next[own] += text.len() as u32 + u32::from(turn < 2);
            sides[own].push((from + f64::from(nth) + 0.01 * turn as f64, vec![frame]));
        }
    }
    sides
}

/// It follows each of 100 probes with an ACK, as if it had been answered.
pub fn scan_with_forged_acks(nth: u32) -> Vec<Vec<u8>> {
    let probe = |ends| [segment(ends, tcp::SYN, [1, 0], b""), segment(ends, tcp::ACK, [2, 6], b"")];
    (0..100).flat_map(|to| probe([(host(8, nth), 41_000), (host(202, to), 23)])).collect()
}

/// Only the lack of answers tells it from a client.
pub fn udp_scan(nth: u32) -> Vec<Vec<u8>> {
    (1..=200).map(|port| datagram([(host(8, nth), 41_000), (host(202, 0), port)], b"")).collect()
}

/// Bursts of numbered datagrams, which raise no alert.
pub fn filler(apart: f64, count: u8, span: Range<f64>) -> Wire {
    let ends = [(host(99, 0), 40_000), (host(9, 0), 7)];
    each(apart, span, |nth| {
        (0..count).map(|it| datagram(ends, &[&nth.to_be_bytes()[..], &[it]].concat())).collect()
    })
}

/// Scanners among 500 other frames a second.
pub fn busy(net: u8, apart: f64, span: Range<f64>) -> Wire {
    [scanners(net, apart, span.clone()), filler(0.02, 10, span)].concat()
}
