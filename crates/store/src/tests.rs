use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;
use seine_model::{Moment, Order, Stamp};
use seine_rules::RuleSet;

use super::*;
use crate::group::damage::survives_damage;
use crate::message::layout::Generation;
use crate::message::store::{
    Copied, ImageHead, ImagePiece, Report, Skipped, Span, Tally, start_of, write_update,
};
use crate::stored;

type Log = BTreeMap<u64, Bytes>;

const FIRST: Generation = Generation::new(0, 1);

fn shape(piece_bytes: u64) -> Shape {
    let mut shape = Shape { shards: 2, ..Shape::smallest() };
    (shape.tuning.transfer_piece_bytes, shape.tuning.snapshot_after_bytes) = (piece_bytes, 3_000);
    shape
}

/// One input's span, with an update at each of these times. No rule knows it, but it is counted.
fn report((input, from, to): (u16, Time, Time), rules: Option<RuleSet>, times: &[Time]) -> Bytes {
    let mut bulk = Vec::new();
    for &time in times {
        let moment = Moment { time, cause: Stamp { time, source: input, tie: 0 } };
        write_update(&mut bulk, from, (time as u16 % 32, Order { moment, step: 0 }, &[1]));
    }
    let (inputs, rules) = (vec![(input, bulk.len() as u32)], rules.map(|it| (from, Arc::new(it))));
    let span = Span { from, to, inputs, rules: rules.into_iter().collect(), ..Span::default() };
    [&pack(&Command::Report(Report::new(vec![span]))), &bulk[..]].concat().into()
}

fn apply<S: Stage>(store: &mut Store<S>, index: u64, entry: &Bytes) -> bool {
    let (command, bulk) = stored::load(entry).unwrap();
    store.apply(index, command, bulk).is_ok()
}

fn append<S: Stage>(store: &mut Store<S>, log: &mut Log, entry: Bytes) -> bool {
    let index = log.keys().next_back().map_or(1, |last| last + 1);
    apply(store, index, log.entry(index).or_insert(entry))
}

/// Works as a leader does, and returns its totals.
fn catch_up<S: Stage>(store: &mut Store<S>, log: &Log) -> Result<Option<Tally>, Rejection> {
    let background: Background = Box::new(|job| job());
    for _ in 0..10_000 {
        if store.run(true, &mut |index| Ok(log[&index].clone()), &background)?.is_none() {
            return Ok(store.engine.as_ref().map(|engine| engine.tally(&store.catalog)));
        }
    }
    panic!("the work never ends")
}

fn report_both<S: Stage>(store: &mut Store<S>, round: u64) {
    let (at, log) = (20 * round, &mut Log::new());
    let rules = (round == 0).then(RuleSet::default);
    append(store, log, report((0, at, at + 20), rules, &[at + 3, at + 15]));
    append(store, log, report((1, at.saturating_sub(10), at + 10), None, &[at + 4]));
    let _ = catch_up(store, log);
}

#[test]
fn a_damaged_snapshot_is_an_error_or_harmless() {
    let shape = Shape { shards: 2, partitions: 2, ..Shape::smallest() };
    survives_damage(|| Partition::new(FIRST, 0, &shape), report_both);
    survives_damage(|| Central::new(&shape), report_both);
}

#[test]
fn a_span_that_would_stop_the_store_is_refused_and_the_next_is_taken() {
    let (store, log, rules) =
        (&mut Partition::new(FIRST, 0, &shape(99)), &mut Log::new(), RuleSet::default);
    let broken = RuleSet { files: vec![("a".into(), "rule {".into())], ..RuleSet::default() };
    let before = store.snapshot();
    assert!(!append(store, log, report((0, 0, 10), None, &[])));
    assert!(!append(store, log, report((0, 0, 10), Some(broken), &[])));
    assert!(!append(store, log, report((2, 0, 10), Some(rules()), &[])));
    assert!(!append(store, log, report((1, 1, 10), None, &[2])));
    assert_eq!(store.snapshot(), before);
    assert!(append(store, log, report((0, 0, 10), Some(rules()), &[5, 9])));
    assert!(append(store, log, report((1, 0, 10), None, &[])));
    assert_eq!(catch_up(store, log).unwrap().unwrap().updates, 2);
}

#[test]
fn an_update_beyond_its_span_is_left_out_and_named() {
    let (store, log) = (&mut Partition::new(FIRST, 0, &shape(99)), &mut Log::new());
    append(store, log, report((0, 0, 10), Some(RuleSet::default()), &[10]));
    append(store, log, report((1, 0, 20), None, &[]));
    append(store, log, report((0, 10, 20), None, &[]));
    let tally = catch_up(store, log).unwrap().unwrap();
    assert_eq!((tally.updates, tally.skipped.update_ns), (0, Some(9)));
}

#[test]
fn a_turn_applies_one_cells_part_of_many_updates_whether_or_not_other_threads_help() {
    const UPDATES: u64 = 100_000;
    let backgrounds: [Background; 2] = [Box::new(|job| job()), Box::new(drop)];
    let turns = backgrounds.map(|background| {
        let (store, log) = (&mut Partition::new(FIRST, 0, &shape(1 << 20)), &mut Log::new());
        append(store, log, report((0, 0, UPDATES), Some(RuleSet::default()), &[]));
        append(store, log, report((1, 0, UPDATES), None, &Vec::from_iter(0..UPDATES)));
        (0..100).position(|_| {
            store.run(true, &mut |index| Ok(log[&index].clone()), &background).unwrap();
            store.engine.as_ref().is_some_and(|it| it.has_all_cells() && it.applied() == UPDATES)
        })
    });
    assert_eq!(turns, [Some(1), Some(32)]);
}

#[test]
fn an_instant_of_very_many_updates_is_never_applied_in_the_replicas_turn() {
    const UPDATES: usize = 300_000;
    let (sender, jobs) = std::sync::mpsc::channel();
    let background: Background = Box::new(move |job| sender.send(job).unwrap());
    // The second has been sorted in with an earlier step.
    for first_until in [9, 5] {
        let (store, log) = (&mut Partition::new(FIRST, 0, &shape(1 << 20)), &mut Log::new());
        append(store, log, report((0, 0, first_until), Some(RuleSet::default()), &[]));
        append(store, log, report((1, 0, 4), None, &[]));
        catch_up(store, log).unwrap();
        append(store, log, report((1, 4, 9), None, &vec![5; UPDATES]));
        if first_until < 9 {
            catch_up(store, log).unwrap();
            append(store, log, report((0, first_until, 9), None, &[]));
        }
        for _ in 0..100 {
            store.run(true, &mut |index| Ok(log[&index].clone()), &background).unwrap();
        }
        assert!(store.engine.as_ref().unwrap().applied() <= 5, "it was applied in a turn");
        jobs.try_iter().for_each(|job| job());
        assert_eq!(catch_up(store, log).unwrap().unwrap().updates, UPDATES as u64);
    }
}

#[test]
fn a_skip_outlasts_a_shard_that_forgets_it_and_a_snapshot() {
    let new = || Partition::new(FIRST, 0, &shape(99));
    let (mut store, skipped) = (new(), Skipped { slice_ns: Some(7), update_ns: None });
    for skipped in [skipped, Skipped::default()] {
        let tallies = vec![(0, Tally { skipped, ..Tally::default() })];
        let span = Span { tallies, ..Span::default() };
        store.apply(1, Command::Report(Report::new(vec![span])), Bytes::new()).unwrap();
    }
    let mut restored = new();
    restored.restore(store.snapshot()).unwrap();
    assert_eq!(catch_up(&mut restored, &Log::new()).unwrap().unwrap().skipped, skipped);
}

/// These steps of input 0's one moment at time 5, in a span that is cut after them.
fn steps(steps: std::ops::Range<u32>) -> Bytes {
    let (at, mut bulk) = (|step| Order { step, ..start_of(5) }, Vec::new());
    steps.clone().for_each(|step| write_update(&mut bulk, 5, (step as u16, at(step), &[1])));
    let span = Span { from: 5, inputs: vec![(0, bulk.len() as u32)], ..Span::default() };
    let report = Report::new(vec![span.cut_at(at(steps.end))]);
    [&pack(&Command::Report(report)), &bulk[..]].concat().into()
}

#[test]
fn an_instant_that_two_owners_cut_differently_is_applied_once_and_outlasts_images() {
    let new = || Partition::new(FIRST, 0, &shape(99));
    let (store, log) = (&mut new(), &mut Log::new());
    append(store, log, report((0, 0, 5), Some(RuleSet::default()), &[]));
    append(store, log, report((1, 0, 5), None, &[]));
    append(store, log, steps(0..4));
    let images = (0..32).map(|cell| {
        let head = ImageHead { cell, time: 5, ..ImageHead::default() };
        pack(&Command::Image(ImagePiece { head, before: 0, is_last: true }))
    });
    // These images do not make up for what a snapshot within the instant replaces.
    let mut restored = new();
    restored.restore(store.snapshot()).unwrap();
    images.clone().for_each(|image| assert!(apply(&mut restored, 4, &image)));
    assert!(!restored.catalog.is_complete());
    let mut follower = new();
    log.values()
        .cloned()
        .chain(images)
        .zip(1..)
        .for_each(|(it, at)| _ = apply(&mut follower, at, &it));
    follower.catalog.forget(Time::MAX);
    assert_eq!(follower.oldest_needed(), Some(3));

    for entry in [steps(0..3), steps(3..6), steps(4..8), report((1, 5, 9), None, &[])] {
        assert!(append(store, log, entry));
        assert_eq!(catch_up(store, log).unwrap().unwrap().updates, 0);
    }
    append(store, log, report((0, 5, 9), None, &[6]));
    assert_eq!(catch_up(store, log).unwrap().unwrap().updates, 8 + 1);
}

/// Each input has one update at each time. Spans overlap, and leaders come and go in mid-image.
#[test]
fn a_new_leader_applies_each_update_once_from_a_log_that_stays_short() {
    for seed in 0..20 {
        let rng = &mut Rng::with_seed(seed);
        let new = || Partition::new(FIRST, 0, &shape([3, 50, 1 << 20][seed as usize % 3]));
        let (mut store, mut log, mut upload) = (new(), Log::new(), None);
        let (mut frontiers, mut base, mut snapshots) = ([0; 2], None, BTreeMap::new());
        for _ in 0..1_000 {
            let input = rng.usize(..2);
            let from = frontiers[input] - rng.u64(..5).min(frontiers[input]);
            let to = from + rng.u64(1..20);
            let rules = (input == 0 && from == 0).then(RuleSet::default);
            let entry = report((input as u16, from, to), rules, &Vec::from_iter(from..to));
            assert!(append(&mut store, &mut log, entry));
            frontiers[input] = to.max(frontiers[input]);
            snapshots.insert(*log.keys().next_back().unwrap(), store.snapshot());
            if rng.u8(..40) == 0 {
                (store, upload) = (new(), None);
                base.clone().into_iter().for_each(|snapshot| store.restore(snapshot).unwrap());
                log.iter().for_each(|(&index, entry)| assert!(apply(&mut store, index, entry)));
            }
            let updates = catch_up(&mut store, &log).unwrap().unwrap().updates;
            assert_eq!(updates, 2 * frontiers[0].min(frontiers[1]));
            loop {
                let engine = store.engine.as_mut().unwrap();
                engine.release(engine.applied());
                match upload::next_piece(&mut upload, &store.catalog, engine, &Default::default()) {
                    Some(piece) => _ = append(&mut store, &mut log, piece),
                    None if engine.has_image_to_make() => _ = catch_up(&mut store, &log),
                    None => break,
                }
            }
            if let Some((&index, snapshot)) =
                snapshots.range(..store.oldest_needed().unwrap()).next_back()
            {
                (base, log) = (Some(snapshot.clone()), log.split_off(&(index + 1)));
            }
        }
        assert!(*log.keys().next().unwrap() > 300, "seed {seed}");
    }
}

#[test]
fn pieces_of_two_images_of_one_cell_and_time_are_never_joined() {
    let mut store = Partition::new(Generation::new(1, 32), 0, &shape(99));
    let pieces = [
        (1, 0, Copied::Piece),
        (2, 0, Copied::Piece),
        (1, 1, Copied::Interrupted),
        (2, 1, Copied::Piece),
        (2, 0, Copied::Piece),
        (2, 2, Copied::Whole),
        (1, 0, Copied::Whole),
    ];
    for (index, (checksum, before, answer)) in (1..).zip(pieces) {
        let piece = ImagePiece { head: ImageHead::default(), before, is_last: before == 2 };
        let copy = Command::Copy { piece, checksum };
        assert_eq!(store.apply(index, copy, Bytes::new()).unwrap(), pack(&answer));
    }
    assert_eq!(store.catalog.images[0].as_ref().unwrap().indexes, [2, 4, 6]);
}

#[test]
fn a_leader_with_too_much_unsaved_output_applies_nothing_until_that_has_gone() {
    let (store, log) = (&mut Partition::new(FIRST, 0, &shape(99)), &mut Log::new());
    catch_up(store, log).unwrap();
    append(store, log, report((0, 0, 10), Some(RuleSet::default()), &[5, 9]));
    append(store, log, report((1, 0, 10), None, &[]));
    let updates = [true, false].map(|is_backed_up| {
        store.engine.as_mut().unwrap().is_backed_up = is_backed_up;
        catch_up(store, log).unwrap().unwrap().updates
    });
    assert_eq!(updates, [0, 2]);
}
