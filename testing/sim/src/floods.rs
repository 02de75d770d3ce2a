//! Floods for which the cluster lacks the room or the time. They must cost nothing but themselves.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use seine_cluster::MemoryLimit;
use seine_cluster::status::ProblemKind;
use seine_model::{SECOND, Time, proto, tcp};
use seine_rules::RuleSet;

use crate::check;
use crate::run::Run;
use crate::scenario::{FaultLevel, Feed, Scenario, WARM_UP};
use crate::site::{Job, Site};
use crate::traffic::{Captured, capture};

const VICTIM: u32 = 0xc613_0001;
const FTP: u16 = 21;
const FLOODED_S: Range<u64> = 2..22;
const TRAFFIC_S: u64 = 34;
const FORGED_PER_S: u64 = 8_000;

type End = (u32, u16);

pub fn ip([from, to]: [u32; 2], proto: u8, fragment: u32, body: &[u8]) -> Vec<u8> {
    let words =
        [0x4500_0014 + body.len() as u32, fragment, 64 << 24 | u32::from(proto) << 16, from, to];
    [&[2; 12][..], &[8, 0], words.map(u32::to_be_bytes).as_flattened(), body].concat()
}

fn ports([from, to]: [End; 2]) -> u32 {
    u32::from(from.1) << 16 | u32::from(to.1)
}

pub fn segment(ends: [End; 2], flags: u8, [seq, ack]: [u32; 2], data: &[u8]) -> Vec<u8> {
    let head = [ports(ends), seq, ack, 0x5000_ffff | u32::from(flags) << 16, 0];
    let body = [head.map(u32::to_be_bytes).as_flattened(), data].concat();
    ip(ends.map(|end| end.0), proto::TCP, 0, &body)
}

pub fn datagram(ends: [End; 2], data: &[u8]) -> Vec<u8> {
    let head = [ports(ends), (8 + data.len() as u32) << 16];
    let body = [head.map(u32::to_be_bytes).as_flattened(), data].concat();
    ip(ends.map(|end| end.0), proto::UDP, 0, &body)
}

/// The prefix that names a flood, and its frames for one forged end and a random word.
type Forgery = (&'static str, fn(End, u32) -> Vec<Vec<u8>>);

const SYNS: Forgery =
    ("198.19.0.1/32", |end, seq| vec![segment([end, (VICTIM, FTP)], tcp::SYN, [seq, 0], b"")]);
/// Only their past tells the victim's connections from these.
const ACKS: Forgery =
    ("198.19.0.1/32", |end, seq| vec![segment([end, (VICTIM, FTP)], tcp::ACK, [seq, 1], b"")]);
const FORGERIES: [Forgery; 7] = [
    SYNS,
    ACKS,
    ("198.19.0.1/32", |end, seq| {
        let answer =
            segment([(VICTIM, FTP), end], tcp::SYN | tcp::ACK, [!seq, seq.wrapping_add(1)], b"");
        [SYNS.1(end, seq), vec![answer]].concat()
    }),
    ("198.19.0.0/16", |end, word| {
        vec![segment([end, (VICTIM ^ word >> 16, 443)], tcp::SYN, [word, 0], b"")]
    }),
    ("198.19.0.0/16", |end, word| {
        vec![datagram([(end.0, 123), (VICTIM ^ word >> 16, end.1)], &[7; 48])]
    }),
    ("198.19.0.1/32", |end, word| {
        vec![ip(
            [end.0, VICTIM],
            proto::UDP,
            word << 16 | 0x2000,
            &datagram([end, (VICTIM, 53)], &[1; 24])[34..],
        )]
    }),
    ("198.19.0.1/32", |end, word| {
        let name = format!("\x08{word:08x}\x06victim\x03com\0\0\x01\0\x01");
        vec![datagram(
            [end, (VICTIM, 53)],
            &[&[0, 1, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0], name.as_bytes()].concat(),
        )]
    }),
];

/// One connection to the victim, which is opened before the flood and tries a login each second.
fn logins(client: End, start: Time, verdict: &str) -> Vec<Captured> {
    let mut turns = vec![(0, tcp::SYN, String::new()), (1, tcp::SYN | tcp::ACK, String::new())];
    turns.extend([(0, tcp::ACK, String::new()), (1, tcp::ACK, "220 ready\r\n".into())]);
    for nth in 0..25 {
        let lines = ["USER root", "331 go on", &format!("PASS guess{nth}"), verdict];
        turns
            .extend((0..).zip(lines).map(|(nth, line)| (nth % 2, tcp::ACK, format!("{line}\r\n"))));
    }
    let (ends, mut sent) = ([client, (VICTIM, FTP)], [1_000, 9_000]);
    let frame = |(nth, (side, flags, text)): (u64, (usize, u8, String))| {
        let data = segment(
            [ends[side], ends[1 - side]],
            flags,
            [sent[side], sent[1 - side]],
            text.as_bytes(),
        );
        sent[side] += text.len() as u32 + u32::from(flags & tcp::SYN != 0);
        Captured::ethernet(start + nth / 4 * SECOND + nth % 4 * 1_000_003, data.into())
    };
    (0..).zip(turns).map(frame).collect()
}

/// One source carries the flood, planted attacks, and a guesser and a user of the victim.
fn flooded((_, forge): Forgery, feed: Feed, seed: u64, lack: impl FnOnce(&mut Scenario)) -> Run {
    let mut rng = Rng::with_seed(seed);
    let mut scenario = Scenario::draw_overloaded_for(0, &mut rng);
    let Scenario { trace, charter, sources, .. } = &mut scenario;
    (trace.rate, trace.seconds, trace.taps) = (100, TRAFFIC_S as f64, 1);
    (trace.attacks, trace.alerts) = (seine_trace::Attacks::None, Some(1));
    (charter.rules, charter.shape.retain_alerts) = (RuleSet::builtin(), None);
    let start = trace.start_time();
    let span = start + FLOODED_S.start * SECOND..start + FLOODED_S.end * SECOND;
    let mut frames = capture(trace.tap(0), |time| time, false, &mut rng);
    frames.extend(logins((0x0a63_0001, 40_001), start + SECOND, "530 no"));
    frames.extend(logins((0x0a63_0002, 40_002), start + SECOND + 7, "230 yes"));
    for time in span.clone().step_by((SECOND / FORGED_PER_S) as usize) {
        let forged = forge((rng.u32(0x2000_0000..0x4000_0000), rng.u16(32_768..)), rng.u32(..));
        frames.extend(forged.into_iter().map(|data| Captured::ethernet(time, data.into())));
    }
    frames.sort_by_key(Captured::due);
    sources.truncate(1);
    sources[0].files = vec![frames.iter().map(|it| it.misstamped(it.due())).collect()];
    (sources[0].feed, sources[0].has_standby, scenario.flood) = (feed, false, Some(span));
    if feed == Feed::File {
        scenario.fault_level = FaultLevel::Storm;
    }
    lack(&mut scenario);
    Run::new(Site::new(scenario, rng))
}

fn lack_room(scenario: &mut Scenario) {
    (scenario.overload, scenario.memory) =
        (None, Some(MemoryLimit { bytes: 32 << 20, shared: false }));
}

fn lack_time(scenario: &mut Scenario) {
    let end = scenario.traffic_end();
    let overload = scenario.overload.as_mut().unwrap();
    (overload.span, overload.packet_cost) = (WARM_UP..end, Duration::from_micros(500));
}

fn named_at(run: &mut Run, second: u64) -> Vec<String> {
    run.wait_until(WARM_UP + Duration::from_secs(second), |_| None).unwrap();
    let problems = run.status().named_problems.into_iter();
    problems.filter(|it| it.kind == ProblemKind::FloodRefused).map(|it| it.subject).collect()
}

/// The alerts must be those of the whole wire, as well as those of the accepted frames.
fn assert_costs_only_itself(mut run: Run, case: &str) {
    run.converge().and_then(|()| run.audit()).expect(case);
    assert!(run.status().packets.refused > FORGED_PER_S, "{case}: {:?}", run.status().memory);
    let (scenario, record) = (&run.site.scenario, &run.site.record.lock());
    check::check(scenario, record).expect(case);
    check::alerts_are_those_of_the_wires(scenario, record).expect(case);
    let is_named = |client| record.alerts.values().any(|(it, _)| it.alert.subject.contains(client));
    assert_eq!(["10.99.0.1", "10.99.0.2"].map(is_named), [true, false], "{case}");
}

fn assert_is_named_through_a_crash(mut run: Run, prefix: &str, nth: usize) {
    named_at(&mut run, 10);
    let id = match ["", "partition-0", "journal-0", "control"][nth % 4] {
        "" => run.site.the(Job::Worker(0)),
        group => run.leader_of(group),
    };
    run.site.world.kill(id);
    assert_eq!(named_at(&mut run, FLOODED_S.end - 1), [prefix], "{nth}: {:?}", run.status().memory);
    assert_eq!(named_at(&mut run, FLOODED_S.end + 10), [""; 0], "{nth}");
    assert_costs_only_itself(run, &format!("case {nth}"));
}

#[test]
fn a_flood_of_any_kind_that_would_fill_the_memory_costs_only_itself() {
    FORGERIES.into_par_iter().enumerate().for_each(|(nth, forgery)| {
        let feed = [Feed::Live, Feed::Shedding, Feed::Paced][nth % 3];
        assert_is_named_through_a_crash(
            flooded(forgery, feed, nth as u64, lack_room),
            forgery.0,
            nth,
        );
    });
}

#[test]
fn so_does_one_in_a_file_at_full_speed() {
    assert_costs_only_itself(flooded(ACKS, Feed::File, 0, lack_room), "a file");
}

/// All five are lost amid a flood. A small one takes their place, and a large one joins much later.
#[test]
fn a_worker_node_that_is_left_with_more_than_it_can_hold_saves_all_alerts_within_its_limit() {
    const LIMIT_BYTES: u64 = 12 << 20;
    let cases = [(Feed::Live, 0), (Feed::Paced, 1), (Feed::Shedding, 2)];
    cases.into_par_iter().for_each(|(feed, seed)| {
        let mut run = flooded(ACKS, feed, seed, |scenario| {
            scenario.memory = Some(MemoryLimit { bytes: LIMIT_BYTES, shared: false });
            (scenario.overload, scenario.fault_level) = (None, FaultLevel::Storm);
            (scenario.worker_nodes, scenario.charter.workers) = (vec![1; 5], None);
            (scenario.charter.shape.shards, scenario.flood) = (60, None);
            let tuning = &mut scenario.charter.shape.tuning;
            (tuning.transfer_piece_bytes, tuning.pull_bytes) = (16 << 10, 16 << 10);
        });
        for id in run.site.all(|job| matches!(job, Job::Keeper(_) | Job::Worker(_))) {
            run.site.other_memory.insert(id, MemoryLimit { bytes: 1 << 30, shared: false });
        }
        named_at(&mut run, 7);
        assert!(run.status().worker_state_bytes > LIMIT_BYTES / 3, "{:?}", run.status().memory);
        for id in run.site.all(|job| matches!(job, Job::Worker(_))) {
            run.site.world.kill(id);
            run.site.down_until[id] = Duration::MAX;
        }
        let heir = run.site.the(Job::Worker(0));
        run.site.other_memory.remove(&heir);
        (run.site.down_until[heir], *run.site.peak_state_bytes.lock()) = (Duration::ZERO, 0);
        named_at(&mut run, 35);
        let (status, peak) = (run.status(), *run.site.peak_state_bytes.lock());
        assert!(status.problems.iter().any(|it| it.contains("in shifts")), "{:?}", status.problems);
        let saved_s = (status.saved_ns - run.site.scenario.trace.start_time()) / SECOND;
        assert!(saved_s >= 15, "{feed:?}: {saved_s} s are saved");
        // A node as small as this has a quarter of its limit beside the process.
        assert!(peak < LIMIT_BYTES / 4, "{feed:?}: it has held {peak} bytes");
        run.site.down_until[heir + 1] = Duration::ZERO;
        run.heal_now();
        run.converge().and_then(|()| run.audit()).unwrap();
        check::check(&run.site.scenario, &run.site.record.lock()).unwrap();
    });
}

#[test]
fn a_small_keeper_that_joins_is_left_with_no_partition_that_would_fill_it() {
    [0, 10].into_par_iter().for_each(|joins_at| {
        let mut run = with_default_tuning(Feed::Live, 2);
        let restart = |run: &mut Run, id, bytes| {
            run.site.other_memory.insert(id, MemoryLimit { bytes, shared: false });
            run.site.start(id);
        };
        for id in run.site.all(|job| matches!(job, Job::Keeper(_))) {
            run.site.world.kill(id);
            restart(&mut run, id, 1 << 30);
        }
        named_at(&mut run, joins_at);
        let small = run.site.add(Job::Keeper(3), "keeper3", Duration::MAX);
        restart(&mut run, small, 4 << 20);
        named_at(&mut run, FLOODED_S.end);
        let mut stores =
            run.status().groups.into_iter().filter(|it| it.name.starts_with("partition"));
        assert!(!stores.any(|it| it.members.contains(&"keeper3".into())), "from {joins_at} s");
        run.converge().unwrap();
        assert!(run.status().keepers[3].replicas > 0);
    });
}

#[test]
fn a_dead_keepers_replicas_are_rebuilt_only_where_they_fit() {
    let mut run = flooded(SYNS, Feed::Live, 2, |scenario| {
        (scenario.overload, scenario.memory, scenario.has_small_disks) = (None, None, true);
        (scenario.charter.shape.tuning, scenario.fault_level) =
            (Default::default(), FaultLevel::Storm);
        scenario.charter.shape.tuning.replace_keeper_after_ms = 2_000;
    });
    named_at(&mut run, 4);
    let dead = run.site.the(Job::Keeper(0));
    run.site.world.kill(dead);
    run.site.down_until[dead] = Duration::MAX;
    let spare = run.site.add(Job::Keeper(3), "keeper3", Duration::MAX);
    run.site.hardware(spare).state().room_bytes = Some(48 << 20);
    run.site.start(spare);
    let replicas =
        |run: &Run| run.status().keepers.iter().find(|it| it.name == "keeper3").unwrap().replicas;
    named_at(&mut run, 14);
    assert_eq!(replicas(&run), 0);
    assert!(run.status().problems.iter().any(|it| it.contains("the room to rebuild")));
    run.site.hardware(spare).state().room_bytes = None;
    named_at(&mut run, 30);
    assert_eq!(replicas(&run), run.status().groups.len());
}

/// Gives whether any write has found its disk full so far.
fn resize_disks(run: &Run, bytes: u64) -> bool {
    let keepers = run.site.all(|job| matches!(job, Job::Keeper(_)));
    keepers.iter().for_each(|&id| run.site.hardware(id).state().size_bytes = Some(bytes));
    keepers.iter().any(|&id| run.site.hardware(id).state().has_overflowed)
}

fn with_default_tuning(feed: Feed, seed: u64) -> Run {
    flooded(SYNS, feed, seed, |scenario| {
        (scenario.overload, scenario.memory, scenario.has_small_disks) = (None, None, true);
        (scenario.charter.shape.tuning, scenario.fault_level) =
            (Default::default(), FaultLevel::Storm);
    })
}

#[test]
fn so_does_one_that_would_fill_the_disks() {
    let feeds = [Feed::File, Feed::Paced, Feed::Live, Feed::Shedding].map(|feed| (feed, 0));
    feeds.into_par_iter().chain([(Feed::File, 2), (Feed::File, 8)]).for_each(|(feed, seed)| {
        let mut run = with_default_tuning(feed, seed);
        resize_disks(&run, 10 << 20);
        run.converge().unwrap();
        assert!(!resize_disks(&run, 10 << 20), "{feed:?} has filled a disk");
        assert_costs_only_itself(run, &format!("{feed:?}"));
    });
}

#[test]
fn full_disks_that_get_less_room_than_a_round_of_checkpoints_do_not_fill_again() {
    let mut run = with_default_tuning(Feed::Live, 0);
    named_at(&mut run, 12);
    let keepers = run.site.all(|job| matches!(job, Job::Keeper(_)));
    let leave = |run: &Run, free| {
        for &id in &keepers {
            let hardware = run.site.hardware(id);
            let mut disk = hardware.state();
            (disk.size_bytes, disk.has_overflowed) = (Some(disk.used_bytes() + free), false);
        }
    };
    leave(&run, 0);
    named_at(&mut run, 15);
    leave(&run, 3 << 20);
    named_at(&mut run, 30);
    assert!(!resize_disks(&run, 1 << 30), "a disk has filled again");
    run.converge().and_then(|()| run.audit()).unwrap();
}

#[test]
fn disks_without_a_free_byte_are_trimmed_once_they_are_given_room() {
    let mut run = with_default_tuning(Feed::Live, 0);
    named_at(&mut run, 12);
    let used = run.site.all(|job| matches!(job, Job::Keeper(_))).into_iter();
    let used = used.map(|id| run.site.hardware(id).state().used_bytes()).max().unwrap();
    resize_disks(&run, used);
    named_at(&mut run, 18);
    assert!(resize_disks(&run, used * 3));
    run.converge().and_then(|()| run.audit()).unwrap();
    let packets = run.status().packets;
    assert_eq!(packets.applied_checksum, packets.accepted_checksum);
    assert!(run.status().groups.iter().all(|group| group.leader.is_some()));
}

#[test]
fn so_does_one_that_the_workers_have_no_time_for() {
    [Feed::Live, Feed::Shedding].into_par_iter().zip(1..3).for_each(|(feed, nth)| {
        assert_is_named_through_a_crash(flooded(SYNS, feed, nth as u64, lack_time), SYNS.0, nth);
    });
}

/// It is refused within seconds, but what was accepted until then takes far longer to work off.
#[test]
fn so_does_one_that_leaves_the_workers_far_behind() {
    let run = flooded(SYNS, Feed::Live, 1, |scenario| {
        lack_time(scenario);
        scenario.overload.as_mut().unwrap().packet_cost = Duration::from_micros(900);
        let (start, frames) = (scenario.trace.start_time(), &mut scenario.sources[0].files[0]);
        let calls = (0..400 * TRAFFIC_S).map(|nth| {
            let mut ends = [(0x0a64_0000 + nth as u32 % 97, 5_004), (0x0a65_0001, 5_004)];
            ends.rotate_left(nth as usize % 2);
            Captured::ethernet(
                start + nth * SECOND / 400,
                datagram(ends, &nth.to_be_bytes()).into(),
            )
        });
        let mut all = Vec::from_iter(frames.iter().map(|it| it.misstamped(it.due())).chain(calls));
        all.sort_by_key(Captured::due);
        *frames = all.into();
    });
    assert_costs_only_itself(run, "far behind");
}

/// The keepers stand still from before the flood until after it, so the tap records all of it.
#[test]
fn so_does_one_that_is_already_in_a_spool() {
    FORGERIES.into_par_iter().zip(0..7).for_each(|(forgery, nth): (_, usize)| {
        let mut run = flooded(forgery, Feed::Live, nth as u64, |scenario| {
            lack_room(scenario);
            scenario.fault_level = FaultLevel::Storm;
        });
        run.wait_until(WARM_UP + Duration::from_millis(900), |_| None).unwrap();
        for id in run.site.all(|job| matches!(job, Job::Keeper(_))) {
            run.site.world.processes[id].paused_until =
                WARM_UP + Duration::from_secs(FLOODED_S.end + 1);
        }
        assert_costs_only_itself(run, &format!("case {nth}"));
    });
}

/// The same where the workers lack the time. The spooled part would take them 50 s.
#[test]
fn so_does_a_spooled_one_that_the_workers_have_no_time_for() {
    let mut run = flooded(SYNS, Feed::Live, 1, |scenario| {
        let overload = scenario.overload.as_mut().unwrap();
        (overload.span, overload.packet_cost) = (WARM_UP..WARM_UP * 99, Duration::from_millis(1));
        scenario.fault_level = FaultLevel::Storm;
        // This guesser connects amid the flood.
        let late =
            logins((0x0a63_0003, 40_003), scenario.trace.start_time() + 8 * SECOND + 7, "530 no");
        let mut frames = [&scenario.sources[0].files[0][..], &late].concat();
        frames.sort_by_key(Captured::due);
        scenario.sources[0].files = vec![frames.into()];
    });
    run.wait_until(WARM_UP + Duration::from_millis(900), |_| None).unwrap();
    let back_at = WARM_UP + Duration::from_secs(15);
    for id in run.site.all(|job| matches!(job, Job::Keeper(_))) {
        run.site.world.processes[id].paused_until = back_at;
    }
    let is_named = |run: &Run| {
        let record = run.site.record.lock();
        record.alerts.values().any(|(it, _)| it.alert.subject.contains("10.99.0.3")).then_some(())
    };
    assert!(run.wait_until(back_at + check::LONGEST_DELAY, is_named).unwrap());
    assert_costs_only_itself(run, "spooled");
}

/// The workers can take it one and a quarter times, and each round of saves takes half a second.
#[test]
fn an_outage_costs_no_frame_of_a_flood_that_fits() {
    [(0, 8), (1, 12), (2, 12)].into_par_iter().for_each(|(seed, seconds)| {
        let mut run = flooded(SYNS, Feed::Live, seed, |scenario| {
            lack_time(scenario);
            scenario.overload.as_mut().unwrap().packet_cost = Duration::from_micros(200);
            scenario.fault_level = FaultLevel::Storm;
        });
        named_at(&mut run, 4);
        for id in run.site.all(|job| matches!(job, Job::Keeper(_))) {
            run.site.hardware(id).state().sync_time = Duration::from_millis(40);
            run.site.world.processes[id].paused_until =
                run.site.world.now + Duration::from_secs(seconds);
        }
        run.converge().and_then(|()| run.audit()).unwrap();
        assert_eq!(run.status().packets.refused, 0, "seed {seed}");
    });
}

/// No prefix describes the first source's flows, and there are too few of them for a wide flood.
#[test]
fn memory_that_no_flood_has_filled_costs_only_the_source_that_has() {
    let mut run = flooded(("", |_, _| Vec::new()), Feed::Paced, 0, |scenario| {
        (scenario.overload, scenario.flood) = (None, None);
        scenario.memory = Some(MemoryLimit { bytes: 24 << 20, shared: false });
        scenario.fault_level = FaultLevel::Storm;
        let (rng, start) = (&mut Rng::with_seed(1), scenario.trace.start_time());
        let frames = (start..start + TRAFFIC_S * SECOND).step_by(700_001).map(|time| {
            let ends = [(); 2].map(|()| (rng.u32(..), rng.u16(1_024..)));
            Captured::ethernet(time, datagram(ends, b"any").into())
        });
        let files = vec![frames.collect()];
        let busy = crate::scenario::Source { name: "tap1".into(), files, ..scenario.sources[0] };
        scenario.sources.push(busy);
    });
    run.converge().and_then(|()| run.audit()).unwrap();
    check::check(&run.site.scenario, &run.site.record.lock()).unwrap();
    let refused = Vec::from_iter(run.status().sources.iter().map(|it| it.refused));
    assert!(refused[0] == 0 && refused[1] > 1_000, "{refused:?}");
}

/// Plays a burst of datagrams at one host, from so many flows, at workers that take 2,000 frames a
/// second. Gives the frames that were refused, and how far the alerts fell behind.
fn burst(feed: Feed, flows: u32, per_s: u64, seconds: u64) -> (u64, Duration) {
    let mut run = flooded(("", |_, _| Vec::new()), feed, 1, |scenario| {
        lack_time(scenario);
        scenario.overload.as_mut().unwrap().packet_cost = Duration::from_millis(1);
        let from = scenario.trace.start_time() + 4 * SECOND;
        let times = (from..from + seconds * SECOND).step_by((SECOND / per_s) as usize + 1);
        let mut frames = scenario.sources[0].files[0].to_vec();
        frames.extend(times.zip(0..).map(|(time, nth)| {
            let client = (0x2000_0000 + nth % flows * 257, 40_000);
            Captured::ethernet(time, datagram([client, (VICTIM, 9_000)], b"any").into())
        }));
        frames.sort_by_key(Captured::due);
        (scenario.sources[0].files, scenario.sources[0].has_repeats) = (vec![frames.into()], true);
    });
    run.wait_until(WARM_UP + Duration::from_secs(4), |_| None).unwrap();
    let mut most_behind = Duration::ZERO;
    while let saved = run.status().saved_ns.saturating_sub(run.site.scenario.epoch())
        && Duration::from_nanos(saved + SECOND) < run.site.scenario.traffic_end()
    {
        assert!(run.site.world.now < Duration::from_secs(200), "it never catches up");
        most_behind =
            most_behind.max(run.site.world.now.saturating_sub(Duration::from_nanos(saved)));
        run.wait_until(run.site.world.now + Duration::from_millis(100), |_| None).unwrap();
    }
    run.converge().and_then(|()| run.audit()).unwrap();
    check::alerts_are_those_of_the_wires(&run.site.scenario, &run.site.record.lock()).unwrap();
    (run.status().packets.refused, most_behind)
}

/// It looks like a flood, but has ended by the time that the cluster has lost 3 s.
#[test]
fn a_burst_of_new_flows_that_the_cluster_makes_up_costs_no_frame() {
    [Feed::Live, Feed::Shedding].into_par_iter().for_each(|feed| {
        let (refused, behind) = burst(feed, u32::MAX, 8_000, 4);
        assert!(refused == 0 && behind > Duration::from_secs(5), "{refused}, {behind:?}");
    });
}

/// A file cannot see that a burst has ended, and one of 4 s leaves it too late to wait.
#[test]
fn nor_does_one_in_few_flows() {
    let cases = [(Feed::Live, 4), (Feed::Live, 2), (Feed::Shedding, 3), (Feed::Shedding, 2)];
    cases.into_par_iter().for_each(|(feed, seconds)| {
        let (refused, behind) = burst(feed, 200, 8_000, seconds);
        assert!(refused == 0 && behind > Duration::from_secs(5), "{feed:?}: {refused}, {behind:?}");
    });
}

/// All other alerts stay as they are.
#[test]
fn one_that_it_cannot_make_up_in_time_is_rationed() {
    [Feed::Live, Feed::Shedding].into_par_iter().for_each(|feed| {
        let (refused, behind) = burst(feed, u32::MAX, 8_000, 8);
        assert!(refused > 0 && behind < check::LONGEST_DELAY, "{feed:?}: {refused}, {behind:?}");
    });
}
