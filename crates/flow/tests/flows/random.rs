//! Random traces, on a coarse clock so that timers and packets often coincide.

use std::collections::BTreeSet;

use fastrand::Rng;
use seine_flow::Config;
use seine_model::EventKind::{self, *};
use seine_model::{Addr, Direction, Limits, Needs, Pattern, SECOND, Stamp, Time, proto};

use crate::harness::*;
use crate::model::Model;

pub const KINDS: [EventKind; 11] = [
    Packet,
    FlowStarted,
    AttemptAnswered,
    AttemptFailed,
    AttemptUnconfirmed,
    ProbeAnswered,
    ProbeUnanswered,
    StraySegment,
    LoginFailed,
    LoginSucceeded,
    FlowRepeated,
];

fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

fn talk(rng: &mut Rng, index: u32) -> Talk {
    let proto = pick(rng, &[proto::TCP, proto::TCP, proto::TCP, proto::UDP, proto::ICMP]);
    let mut talk = Talk::new(proto, pick(rng, &[21, 21, 21, 445, 40_000]));
    let family = pick(rng, &[Addr::v4(0).0, Addr::v4(0).0, 0x2001_0db8 << 96]);
    talk.ends.client = Addr(family | u128::from(index * 2 + 1));
    talk.ends.server = Addr(family | 4);
    talk.ends.zone = pick(rng, &[0, 0, 0, 9]);
    talk
}

/// Sends a stretch of an endless FTP session, near where the last one ended. Copies may differ.
fn send_data(rng: &mut Rng, talk: &mut Talk, up: bool, flags: u8) {
    let user = rng.lowercase();
    let (commands, replies) = (format!("USER {user}{user}\r\nPASS xy\r\n"), "331 k\r\n530 no\r\n");
    let script = if up { commands.as_bytes() } else { replies.as_bytes() };
    let len = pick(rng, &[1, 3, 7, script.len(), 2 * script.len()]);
    let seq = match rng.u8(..10) {
        0 => talk.seq[usize::from(up)].wrapping_sub(rng.u32(..40)),
        1 => talk.seq[usize::from(up)].wrapping_add(rng.u32(..40)),
        _ => talk.skip(up, len),
    };
    let start = seq.wrapping_add(1000) as usize % script.len();
    let bytes: Vec<u8> = script.iter().cycle().skip(start).take(len).copied().collect();
    // The model knows only what the usual port gives, and takes every copy for a real one.
    let bytes = if talk.ends.server_port == 21 { bytes } else { vec![0xee; len] };
    let flags = if flags & SYN == 0 { flags | ACK } else { flags };
    talk.send(up, flags, seq.wrapping_sub((flags & SYN != 0).into()), &bytes);
    if rng.u8(..30) == 0 {
        talk.last().payload.truncate(rng.usize(..len));
    }
}

pub fn trace(rng: &mut Rng, packets: u32) -> Vec<Sent> {
    let mut talks: Vec<_> = (0..pick(rng, &[1, 2, 5, 60])).map(|index| talk(rng, index)).collect();
    let (calm, hurry) = (pick(rng, &[2, 10, 60]), pick(rng, &[2, 8, 50]));
    let mut now = 1_700_000_000 * SECOND;
    let mut trace = Vec::new();
    for tie in 0..packets {
        if rng.u32(..hurry) == 0 {
            now += match rng.u8(..40) {
                0 => pick(rng, &[55, 60, 295, 300]) * SECOND,
                1 => pick(rng, &[1, SECOND - 1]),
                _ => pick(rng, &[500, 500, 1000, 1000, 4000]) * MS,
            };
        }
        let (index, up) = (rng.usize(..talks.len()), rng.bool());
        let talk = &mut talks[index];
        let control =
            [SYN, SYN, SYN, SYN | ACK, SYN | ACK, RST, FIN | ACK, FIN | ACK, rng.u8(..64)];
        let flags = if rng.u32(..calm) == 0 { pick(rng, &control) } else { ACK };
        match talk.ends.proto {
            proto::TCP if flags == ACK || rng.u8(..4) == 0 => send_data(rng, talk, up, flags),
            proto::TCP => {
                let header = &mut talk.flags(up, flags).last().header;
                header.seq = header.seq.wrapping_add_signed(pick(rng, &[0, 0, 0, 0, 1, 60, -60]));
            }
            _ => drop(talk.flags(up, pick(rng, &[0, 8]))),
        }
        let mut sent = talk.trace.pop().unwrap();
        // The model weighs no acknowledgements, so these have none, as in the first journals.
        sent.header.tcp_header = seine_model::TcpHeader::Unkept;
        sent.header.stamp = Stamp { time: now, source: 1, tie };
        trace.push(sent);
    }
    trace
}

fn limits(rng: &mut Rng) -> Limits {
    let mut limits = Limits::default();
    if rng.bool() {
        for name in Limits::NAMES {
            limits.set(name, pick(rng, &["1", "2", "5", "4000"])).unwrap();
        }
    }
    Limits { hole_bytes: pick(rng, &[1, 30, 100, 65_536]), ..limits }
}

fn patterns() -> Vec<Pattern> {
    let regex = r"[a-f]{2}\r\nPASS xy\r\nUSER [a-f]|(no\r\n331 k\r\n530 ){3}".into();
    vec![Pattern { proto: proto::TCP, regex, server_ports: vec![21], direction: Direction::Either }]
}

fn modelled(config: &Config, limits: Limits, trace: &[Sent], end: Time) -> Vec<Seen> {
    let mut model = Model::new(config.readers(), limits);
    trace.iter().for_each(|sent| model.packet(&sent.packet()));
    model.advance(end);
    model.events
}

#[test]
fn flows_agree_with_the_model_whole_and_sharded() {
    let cases = std::env::var("SEINE_CASES").map_or(2000, |cases| cases.parse().unwrap());
    let mut kinds_seen = BTreeSet::new();
    // One has a hole behind an overdue cut. The last repeats a login a nanosecond before it would be forgotten.
    for seed in (0..cases).chain([3683, 7267]) {
        let rng = &mut Rng::with_seed(seed);
        let (trace, limits) = (trace(rng, 400), limits(rng));
        let end = trace[399].header.stamp.time + pick(rng, &[1, SECOND, SECOND + 1, 9 * SECOND]);
        let kinds = pick(rng, &[&KINDS[..], &KINDS[3..], &KINDS[6..], &[StreamMatch]]);
        let patterns = if kinds == [StreamMatch] { patterns() } else { Vec::new() };
        let config = Config::new(&Needs { limits, patterns, ..needs(kinds) }).unwrap();

        let mut expected = modelled(&config, limits, &trace, end);
        expected.retain(|seen| kinds.contains(&seen.kind));
        let (events, counts) = whole(&config, &trace, end);
        let (shard_events, shard_counts) = sharded(&config, &trace, end, pick(rng, &[2, 30]));
        let numbered = renumbered(events.clone());
        for (events, other) in [(&numbered, renumbered(expected)), (&events, shard_events)] {
            let difference = events.iter().zip(&other).find(|(ours, theirs)| ours != theirs);
            assert_eq!((difference, events.len()), (None, other.len()), "seed {seed}");
        }
        assert_eq!(counts, shard_counts, "seed {seed}");
        kinds_seen.extend(events.iter().map(|seen| seen.kind));
    }
    assert!(
        KINDS[..8]
            .iter()
            .chain([&StreamMatch, &FlowRepeated])
            .all(|kind| kinds_seen.contains(kind)),
        "{kinds_seen:?}"
    );
}

#[test]
fn the_comparison_notices_any_limit_that_is_off_by_one() {
    let limits = Limits { hole_bytes: 30, ..Limits::default() };
    for wrong in [
        Limits { tcp_idle: limits.tcp_idle + 1, ..limits },
        Limits { other_idle: limits.other_idle + 1, ..limits },
        Limits { linger: limits.linger + 1, ..limits },
        Limits { attempt: limits.attempt + 1, ..limits },
        Limits { hole: limits.hole + 1, ..limits },
        Limits { hole_bytes: 31, ..limits },
    ] {
        let config = Config::new(&Needs { limits: wrong, ..needs(&KINDS) }).unwrap();
        let differs = |seed| {
            let trace = trace(&mut Rng::with_seed(seed), 400);
            renumbered(whole(&config, &trace, 0).0)
                != renumbered(modelled(&config, limits, &trace, 0))
        };
        assert!((0..1500).any(differs), "{wrong:?}");
    }
}
