use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use seine_model::{Moment, Order, Stamp, Time};
use seine_rules::{Keyed, RuleSet};

use super::bands::{Bands, Intake};
use super::cell::Tier;
use super::home::Home;
use super::runner::{Image, Runner};
use super::supply::Customer;
use super::upload::{Imager, Uploader};
use super::{Central, Partition};
use crate::group::Background;
use crate::group::background::JobKind;
use crate::group::damage::survives_damage;
use crate::group::state_machine::{Rejection, StateMachine};
use crate::message::band::{ImagePart, Output, Results, Want};
use crate::message::layout::Generation;
use crate::message::map::{Map, Shape, View};
use crate::message::store::{
    Command, Copied, ImageHead, ImagePiece, Report, Skipped, Span, Tally, start_of, write_update,
};
use crate::message::wire::pack;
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

fn apply(store: &mut impl StateMachine<Command = Command>, index: u64, entry: &Bytes) -> bool {
    let (command, bulk) = stored::load(entry).unwrap();
    store.apply(index, command, bulk).is_ok()
}

fn append(store: &mut impl StateMachine<Command = Command>, log: &mut Log, entry: Bytes) -> bool {
    let index = log.keys().next_back().map_or(1, |last| last + 1);
    apply(store, index, log.entry(index).or_insert(entry))
}

fn at_once() -> Background {
    Box::new(|_, job| job())
}

fn turn<T: Tier>(
    home: &mut Home<T>,
    log: &Log,
    background: &Background,
) -> Result<bool, Rejection> {
    home.run((true, true), &mut |index| Ok(log[&index].clone()), background)
}

/// Works as a leader does with all bands at home, and returns its totals.
fn catch_up<T: Tier>(home: &mut Home<T>, log: &Log) -> Result<Option<Tally>, Rejection> {
    for _ in 0..10_000 {
        if !turn(home, log, &at_once())? && home.runners.values().all(Runner::is_idle) {
            let own: Option<Tally> = home.runners.values().map(Runner::tally).sum();
            return Ok(own.map(|own| home.catalog.tally_with(own)));
        }
    }
    panic!("the work never ends")
}

fn report_both(store: &mut impl StateMachine<Command = Command>, round: u64) -> Log {
    let (at, mut log) = (20 * round, Log::new());
    let rules = (round == 0).then(RuleSet::default);
    append(store, &mut log, report((0, at, at + 20), rules, &[at + 3, at + 15]));
    append(store, &mut log, report((1, at.saturating_sub(10), at + 10), None, &[at + 4]));
    log
}

#[test]
fn a_damaged_snapshot_is_an_error_or_harmless() {
    let shape = Shape { shards: 2, partitions: 2, ..Shape::smallest() };
    survives_damage(
        || Partition::new(FIRST, 0, &shape),
        |store, round| {
            let log = report_both(store, round);
            _ = catch_up(&mut store.home, &log);
        },
    );
    survives_damage(
        || Central::new(&shape),
        |store, round| {
            let log = report_both(store, round);
            _ = catch_up(&mut store.home, &log);
        },
    );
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
    assert_eq!(catch_up(&mut store.home, log).unwrap().unwrap().updates, 2);
}

#[test]
fn an_update_beyond_its_span_is_left_out_and_named() {
    let (store, log) = (&mut Partition::new(FIRST, 0, &shape(99)), &mut Log::new());
    append(store, log, report((0, 0, 10), Some(RuleSet::default()), &[10]));
    append(store, log, report((1, 0, 20), None, &[]));
    append(store, log, report((0, 10, 20), None, &[]));
    let tally = catch_up(&mut store.home, log).unwrap().unwrap();
    assert_eq!((tally.updates, tally.skipped.update_ns), (0, Some(9)));
}

#[test]
fn no_turn_loads_or_applies_a_cell_however_little_there_is_to_do() {
    let (sender, jobs) = std::sync::mpsc::channel();
    let background: Background = Box::new(move |_, job| sender.send(job).unwrap());
    for updates in [1, 300_000] {
        let (store, log) = (&mut Partition::new(FIRST, 0, &shape(1 << 20)), &mut Log::new());
        append(store, log, report((0, 0, 9), Some(RuleSet::default()), &[]));
        append(store, log, report((1, 0, 9), None, &vec![5; updates]));
        for expected in [None, Some(0), Some(updates as u64)] {
            (0..100).for_each(|_| _ = turn(&mut store.home, log, &background).unwrap());
            let tally: Option<Tally> = store.home.runners.values().map(Runner::tally).sum();
            assert_eq!(tally.map(|tally| tally.updates), expected);
            jobs.try_iter().for_each(|job| job());
        }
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
    assert_eq!(catch_up(&mut restored.home, &Log::new()).unwrap().unwrap().skipped, skipped);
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
    assert!(!restored.home.catalog.is_complete());
    let mut follower = new();
    log.values()
        .cloned()
        .chain(images)
        .zip(1..)
        .for_each(|(it, at)| _ = apply(&mut follower, at, &it));
    follower.home.catalog.forget(Time::MAX);
    assert_eq!(follower.oldest_needed(), Some(3));

    for entry in [steps(0..3), steps(3..6), steps(4..8), report((1, 5, 9), None, &[])] {
        assert!(append(store, log, entry));
        assert_eq!(catch_up(&mut store.home, log).unwrap().unwrap().updates, 0);
    }
    append(store, log, report((0, 5, 9), None, &[6]));
    assert_eq!(catch_up(&mut store.home, log).unwrap().unwrap().updates, 8 + 1);
}

/// A runner on a worker node, and whether its band belongs to it.
struct Remote {
    band: usize,
    is_owner: bool,
    runner: Runner<Keyed>,
}

impl Remote {
    /// One poll. Returns whether anything has come of it.
    fn poll(&mut self, store: &Partition, bands: &mut Bands, log: &Log, view: &View) -> bool {
        let (catalog, seat, background) =
            (&store.home.catalog, (self.band, self.is_owner), at_once());
        let (need, news, mut results) =
            (self.runner.need(), self.runner.news(), self.runner.results(7));
        bands.hear(seat, &mut results, catalog.reached()).unwrap();
        let cells = catalog.bands().swap_remove(self.band);
        let customer = Customer { cells, need: &need, is_at_home: false, most_bytes: 200 };
        let supply = catalog.supply(customer, &mut |index| Ok(log[&index].clone())).unwrap();
        let orders = bands.orders(seat, &results);
        let has_come = supply.is_some() || super::bands::are_urgent(&orders, &results);
        supply.into_iter().for_each(|supply| self.runner.take(supply, &background).unwrap());
        self.runner.obey((orders, Vec::new()), view, &background).unwrap();
        (0..3).for_each(|_| self.runner.work(&background).unwrap());
        has_come || news != self.runner.news() || !self.runner.is_idle()
    }
}

/// Each input has one update at each time. Spans overlap, and leaders and runners come and go in
/// mid-image. A runner that has lost its band goes on beside the next, now and then.
#[test]
fn each_update_is_applied_once_from_a_log_that_stays_short() {
    let view = View { map: Map::guessed().into(), clock: Default::default() };
    for seed in 0..20 {
        let (rng, piece_bytes) = (&mut Rng::with_seed(seed), [3, 50, 1 << 20][seed as usize % 3]);
        let new = || Partition::new(FIRST, 0, &shape(piece_bytes));
        let owner =
            |band| Remote { band, is_owner: true, runner: Runner::new(&shape(piece_bytes)) };
        let (mut store, mut log, mut remotes) =
            (new(), Log::new(), Vec::from_iter((0..4).map(owner)));
        let (mut bands, mut uploader) = (Bands::default(), Uploader::default());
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
                (store, bands, uploader) = (new(), Bands::default(), Uploader::default());
                base.clone().into_iter().for_each(|snapshot| store.restore(snapshot).unwrap());
                log.iter().for_each(|(&index, entry)| assert!(apply(&mut store, index, entry)));
            }
            bands.divide(store.home.catalog.bands());
            if rng.u8(..20) == 0 {
                let band = rng.usize(..4);
                let former = std::mem::replace(&mut remotes[band], owner(band));
                remotes.truncate(6);
                remotes.extend(rng.bool().then_some(Remote { is_owner: false, ..former }));
            }
            let mut quiet_turns = 0;
            while quiet_turns < 2 {
                quiet_turns += 1;
                for remote in remotes.iter_mut().rev().filter(|it| it.is_owner || rng.u8(..9) == 0)
                {
                    if remote.poll(&store, &mut bands, &log, &view) && remote.is_owner {
                        quiet_turns = 0;
                    }
                }
                bands.release(bands.applied());
                let (catalog, most) = (&store.home.catalog, piece_bytes as usize);
                if let Some(piece) =
                    uploader.next_piece(catalog, &mut bands, (&view.clock, Duration::ZERO), most)
                {
                    quiet_turns = 0;
                    append(&mut store, &mut log, piece);
                }
            }
            assert_eq!(bands.tally().unwrap().updates, 2 * frontiers[0].min(frontiers[1]));
            store.home.catalog.forget(Time::MAX);
            if let Some((&index, snapshot)) =
                snapshots.range(..store.oldest_needed().unwrap()).next_back()
            {
                (base, log) = (Some(snapshot.clone()), log.split_off(&(index + 1)));
            }
        }
        assert!(*log.keys().next().unwrap() > 300, "seed {seed}");
    }
}

/// Cells of 1,000 bytes, which have come to this time.
struct EvenCells(Time);

impl Imager for EvenCells {
    fn take_image(&mut self, cell: u16, from: Time) -> Option<Image> {
        let head = ImageHead { cell, time: self.0, ..ImageHead::default() };
        (from <= self.0).then(|| Image { head, bytes: vec![0; 1_000].into(), checksum: 0 })
    }

    fn progress(&self) -> Range<Time> {
        self.0..self.0
    }
}

/// Each second brings reports of about 1,000 bytes, and from the 100th on only 64.
#[test]
fn a_burst_leaves_the_replay_within_a_minute_for_a_few_times_the_bytes_of_the_reports() {
    let (store, log) = (&mut Partition::new(FIRST, 0, &shape(100)), &mut Log::new());
    let (mut uploader, clock) = (Uploader::default(), Default::default());
    let mut image_bytes = 0;
    for second in 0..2_000 {
        let rules = (second == 0).then(RuleSet::default);
        let times = vec![second; if second < 100 { 150 } else { 0 }];
        append(store, log, report((0, second, second + 1), rules, &times));
        append(store, log, report((1, second, second + 1), None, &[]));
        for turn in 0..100 {
            let now = (&clock, Duration::from_millis(1_000 * second + 10 * turn));
            let cells = &mut EvenCells(second + 1);
            if let Some(piece) = uploader.next_piece(&store.home.catalog, cells, now, 100) {
                image_bytes += if second < 200 { 0 } else { 100 };
                append(store, log, piece);
            }
            store.home.catalog.forget(Time::MAX);
        }
        let catalog = &store.home.catalog;
        let replayed_bytes = catalog.bytes() - catalog.image_bytes();
        assert!(second < 165 || replayed_bytes < 9_000, "{replayed_bytes} at {second}");
    }
    assert!(image_bytes < 5 * 64 * 1_800, "{image_bytes}");
}

#[test]
fn output_is_taken_once_and_never_across_a_gap() {
    let (mut intake, mut held) = (Intake::default(), Vec::new());
    for (range, expected) in [(0..3, 3), (1..5, 5), (2..4, 5), (6..9, 5), (5..7, 7)] {
        let mut updates = Vec::new();
        range.clone().for_each(|time| write_update(&mut updates, 0, (0, start_of(time), &[1])));
        let (applied, range) = (range.end, start_of(range.start)..start_of(range.end));
        let mut output =
            Output { from: 0, range, updates: updates.into(), applied, tally: Tally::default() };
        intake.take(&mut output, &mut held).unwrap();
        assert!(held.iter().map(|(order, _)| order.moment.time).eq(0..expected));
    }
}

#[test]
fn a_runner_that_has_read_a_lost_log_starts_again() {
    let new = || Partition::new(FIRST, 0, &shape(99));
    for later in [&[(10, 40)][..], &[(10, 30), (30, 35), (35, 40)]] {
        let (lost, other, mut logs) = (&mut new(), &mut new(), [Log::new(), Log::new()]);
        for (store, log) in [&mut *lost, &mut *other].into_iter().zip(&mut logs) {
            append(store, log, report((0, 0, 99), Some(RuleSet::default()), &[]));
            append(store, log, report((1, 0, 10), None, &[]));
        }
        append(lost, &mut logs[0], report((1, 10, 20), None, &[]));
        catch_up(&mut lost.home, &logs[0]).unwrap();
        for &(from, to) in later {
            append(other, &mut logs[1], report((1, from, to), None, &Vec::from_iter(from..to)));
        }
        std::mem::swap(&mut lost.home.catalog, &mut other.home.catalog);
        assert_eq!(catch_up(&mut lost.home, &logs[1]).unwrap().unwrap().updates, 30);
        assert!(lost.home.runners.values().all(|it| it.need().want != Want::Start));
    }
}

/// Each piece is a byte of an image, unless it is cut.
fn copy(store: &mut Partition, index: u64, (image, before): (&[u8], usize), is_cut: bool) -> Bytes {
    let piece = ImagePiece { head: ImageHead::default(), before, is_last: before == 2 };
    let copy = Command::Copy { piece, checksum: crc32fast::hash(image) };
    store.apply(index, copy, Vec::from_iter((!is_cut).then_some(image[before])).into()).unwrap()
}

#[test]
fn pieces_of_two_images_of_one_cell_and_time_are_never_joined() {
    let store = &mut Partition::new(Generation::new(1, 32), 0, &shape(99));
    let pieces = [
        (b"one", 0, Copied::Piece),
        (b"two", 0, Copied::Piece),
        (b"one", 1, Copied::Interrupted),
        (b"two", 1, Copied::Piece),
        (b"two", 0, Copied::Piece),
        (b"two", 2, Copied::Whole),
        (b"one", 0, Copied::Whole),
    ];
    for (index, (image, before, answer)) in (1..).zip(pieces) {
        assert_eq!(copy(store, index, (image, before), false), pack(&answer));
    }
    assert_eq!(store.home.catalog.images[0].as_ref().unwrap().indexes, [2, 4, 6]);
}

#[test]
fn a_copy_with_a_cut_piece_is_sent_again() {
    for cut in 0..3 {
        let store = &mut Partition::new(Generation::new(1, 32), 0, &shape(99));
        let answers =
            [0, 1, 2, 3, 4, 5].map(|at| copy(store, at as u64, (b"one", at % 3), at == cut));
        assert_eq!(
            [&answers[2], &answers[5]],
            [&pack(&Copied::Interrupted), &pack(&Copied::Whole)]
        );
        assert_eq!(store.home.catalog.images[0].as_ref().unwrap().indexes, [3, 4, 5]);
    }
}

#[test]
fn a_runners_image_is_taken_only_with_its_checksum() {
    let mut bands = Bands::default();
    bands.divide(vec![0..1, 1..2]);
    let taken = [&b"on"[..], b"one"].map(|bytes| {
        assert!(bands.take_image(0, 0).is_none());
        let (head, checksum) = (ImageHead::default(), crc32fast::hash(b"one"));
        let part = ImagePart { head, checksum, offset: 0, bytes: bytes.into(), is_last: true };
        bands.hear((0, true), &mut Results { image: Some(part), ..Results::default() }, 0).unwrap();
        bands.take_image(0, 0).map(|image| image.bytes)
    });
    assert_eq!(taken, [None, Some("one".into())]);
}

/// The log gains so many reports while a runner reads and applies two.
#[test]
fn a_runner_is_ready_once_it_is_level_or_gains_no_more_and_replays_in_long_jobs() {
    for (gained, least_turns, most_unapplied) in [(1, 90, 40), (2, 45, 1_100), (3, 45, 2_000)] {
        let (store, log) = (&mut Partition::new(FIRST, 0, &shape(99)), &mut Log::new());
        append(store, log, report((0, 0, 1 << 40), Some(RuleSet::default()), &[]));
        let mut spans = (0..).step_by(10).map(|from| report((1, from, from + 10), None, &[]));
        spans.by_ref().take(100).for_each(|entry| assert!(append(store, log, entry)));
        let (kinds, seen) = std::sync::mpsc::channel();
        let background: Background =
            Box::new(move |kind, job| (kinds.send(kind).unwrap(), job()).1);
        let mut runner = Runner::<Keyed>::new(&shape(99));
        let turns = (0..1_000).position(|_| {
            spans.by_ref().take(gained).for_each(|entry| assert!(append(store, log, entry)));
            let has_loaded = runner.tally().is_some();
            for _ in 0..2 {
                let need = &runner.need();
                let customer = Customer { cells: 0..8, need, is_at_home: true, most_bytes: 0 };
                let supply = store.home.catalog.supply(customer, &mut |at| Ok(log[&at].clone()));
                supply.unwrap().into_iter().for_each(|it| runner.take(it, &background).unwrap());
                runner.work(&background).unwrap();
            }
            let steps = seen.try_iter().filter(|kind| *kind == JobKind::Step).count();
            assert!(steps == 0 || !has_loaded || runner.is_ready());
            runner.is_ready()
        });
        assert!(turns >= Some(least_turns), "{turns:?}");
        assert!(store.home.catalog.reached() - runner.applied() <= most_unapplied);
    }
}

#[test]
fn a_leader_with_too_much_unsaved_output_applies_nothing_until_that_has_gone() {
    let (store, log) = (&mut Partition::new(FIRST, 0, &shape(99)), &mut Log::new());
    catch_up(&mut store.home, log).unwrap();
    append(store, log, report((0, 0, 10), Some(RuleSet::default()), &[5, 9]));
    append(store, log, report((1, 0, 10), None, &[]));
    let updates = [true, false].map(|is_backed_up| {
        store.home.runners.values_mut().for_each(|it| it.is_backed_up = is_backed_up);
        catch_up(&mut store.home, log).unwrap().unwrap().updates
    });
    assert_eq!(updates, [0, 2]);
}
