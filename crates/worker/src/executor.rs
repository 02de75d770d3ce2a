//! A node's workers share its shards round by round, so one busy shard delays no other. Their
//! threads belong to whoever runs the node.

use seine_detect::ShardError;

use super::meter::Meter;
use super::slot::{Round, Slot};
use crate::actor::{Executor, Job};
use crate::message::map::ShardId;
use crate::timers::{CUT_ROUND_AFTER, SHARE_FROM_WORK};

/// A backlog is known by its size before any round has measured it.
const SHARE_FROM_BYTES: usize = 8 << 20;

/// Costly rules or a slow machine can fill a thread with less.
const SHARE_FROM_BUSY: f32 = 0.5;

/// Whether a round over so many bytes, on a node that is so busy, gains from more threads.
pub(super) fn is_worth_sharing(workers: u32, bytes: usize, meter: &Meter) -> bool {
    let is_long = bytes >= SHARE_FROM_BYTES || meter.round_work >= SHARE_FROM_WORK;
    workers > 1 && (is_long || meter.busy >= SHARE_FROM_BUSY)
}

/// The same for checkpoints, which also take fresh memory of about twice their size.
pub(super) fn is_worth_loading(workers: u32, bytes: usize) -> bool {
    workers > 1 && 8 * bytes >= SHARE_FROM_BYTES
}

/// Loads them all, on this thread if there is no executor.
pub(super) fn load_shards<L: FnOnce() -> Result<Slot, ShardError> + Send>(
    executor: Option<&mut Box<dyn Executor>>,
    workers: u32,
    loads: Vec<(ShardId, L)>,
    meter: &Meter,
) -> Result<impl Iterator<Item = Slot> + use<L>, String> {
    let mut slots = Vec::from_iter(loads.iter().map(|_| None));
    let jobs = loads.into_iter().zip(&mut slots).map(|((shard, load), slot)| {
        Box::new(move || {
            let failed = |error| format!("cannot read the checkpoint of shard {shard}: {error}");
            *slot = Some(meter.time_shard(shard, load).map_err(failed)?);
            Ok(())
        }) as Job
    });
    match executor {
        Some(executor) => executor.run(workers as usize, jobs.collect())?,
        None => jobs.into_iter().try_for_each(|job| job())?,
    }
    Ok(slots.into_iter().flatten())
}

/// Does the work for each shard, on this thread if there are no others.
pub(super) fn map_shards<T: Send>(
    executor: Option<&mut Box<dyn Executor>>,
    workers: u32,
    slots: Vec<&mut Slot>,
    work: impl Fn(&mut Slot) -> T + Sync,
    meter: &Meter,
) -> Vec<(ShardId, T)> {
    let work = &|slot: &mut Slot| (slot.id, meter.time_shard(slot.id, || work(slot)));
    let mut all = Vec::from_iter(slots.into_iter().map(|slot| (slot, None)));
    if let Some(executor) = executor {
        let jobs = all.iter_mut().map(|(slot, result)| {
            Box::new(move || {
                *result = Some(work(slot));
                Ok(())
            }) as Job
        });
        // If no threads start, the next round says so.
        _ = executor.run(workers as usize, jobs.collect());
    }
    all.into_iter().map(|(slot, result)| result.unwrap_or_else(|| work(slot))).collect()
}

/// Runs each shard that can begin while there is time, on this thread if there is no executor.
pub(super) fn run_shards(
    executor: Option<&mut Box<dyn Executor>>,
    workers: u32,
    slots: &mut [&mut Slot],
    round: &Round,
    meter: &Meter,
) -> Result<(), String> {
    let has_time = meter.time_round(CUT_ROUND_AFTER);
    let run = |slot: &mut Slot| {
        let (packets, flows) = (slot.tally.packets, slot.tally.flows);
        meter.time_shard(slot.id, || slot.run(round));
        let new_flows = slot.tally.flows.saturating_sub(flows);
        (meter.clocks.applied)(slot.id, slot.tally.packets.wrapping_sub(packets), new_flows);
        Ok(())
    };
    let Some(executor) = executor else {
        return (0..slots.len()).take_while(|_| has_time()).try_for_each(|at| {
            slots.get(at + 1).inspect(|next| seine_model::prefetch_whole::<Slot>(next));
            run(slots[at])
        });
    };
    let job = &|slot: &mut Slot| if has_time() { run(slot) } else { Ok(()) };
    let jobs = slots.iter_mut().map(|slot| Box::new(move || job(slot)) as Job);
    executor.run(workers as usize, jobs.collect())
}

#[test]
fn long_rounds_are_shared_on_an_idle_node_and_one_short_round_does_not_end_that() {
    use crate::message::tuning::ms;

    let mut meter = Meter::new();
    let shared = [10, 150, 1, 1, 1, 1, 1, 1].map(|took| {
        meter.count_work(ms(took));
        is_worth_sharing(8, 0, &meter)
    });
    assert_eq!(shared, [false, true, true, true, true, false, false, false]);
}

#[test]
fn each_shard_is_worked_on_once_whether_or_not_threads_start() {
    use crate::message::checkpoint::Piece;
    use crate::message::map::Shape;

    struct Backwards(usize);
    impl Executor for Backwards {
        fn run(&mut self, _: usize, jobs: Vec<Job>) -> Result<(), String> {
            jobs.into_iter().rev().take(self.0).try_for_each(|job| job())
        }
    }
    let detector = seine_detect::Detector::compile(&seine_rules::RuleSet::builtin()).unwrap();
    let detector = std::sync::Arc::new(detector);
    let mut slots = [4, 5, 6].map(|shard| {
        let blank = Piece { shard, ..Piece::default() };
        Slot::load(blank, &[], 0, 1, detector.clone(), &Shape::smallest()).unwrap()
    });
    for (time, started) in [(1, 3), (2, 1), (3, 0)] {
        let executor = &mut (Box::new(Backwards(started)) as Box<dyn Executor>);
        let tick = |slot: &mut Slot| {
            slot.time += 1;
            slot.time
        };
        let done = map_shards(Some(executor), 3, slots.iter_mut().collect(), tick, &Meter::new());
        assert_eq!(done, [4, 5, 6].map(|id| (id, time)));
    }
}
