//! A node's workers share its shards round by round, so one busy shard delays no other. Their
//! threads belong to whoever runs the node.

use seine_detect::ShardError;

use super::meter::Meter;
use super::slot::{Round, Slot};
use crate::actor::{Executor, Job};
use crate::message::map::ShardId;

/// One thread gets through this much in about 30 ms. Others would save little time, and cost their
/// wake-ups and their own heaps.
const SHARE_FROM_BYTES: usize = 8 << 20;

/// Costly rules or a slow machine can fill a thread with less.
const SHARE_FROM_BUSY: f32 = 0.5;

/// Whether a round over so many bytes, on a node that is so busy, gains from more threads.
pub(super) fn is_worth_sharing(workers: u32, bytes: usize, busy: f32) -> bool {
    workers > 1 && (bytes >= SHARE_FROM_BYTES || busy >= SHARE_FROM_BUSY)
}

/// The same for checkpoints, which also take fresh memory of about twice their size.
pub(super) fn is_worth_loading(workers: u32, bytes: usize) -> bool {
    is_worth_sharing(workers, 8 * bytes, 0.0)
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

/// Runs each shard that can begin while there is time, on this thread if there is no executor.
pub(super) fn run_shards(
    executor: Option<&mut Box<dyn Executor>>,
    workers: u32,
    slots: &mut [&mut Slot],
    round: &Round,
    meter: &Meter,
) -> Result<(), String> {
    let has_time = meter.time_round();
    let run = |slot: &mut Slot| {
        let before = slot.tally.packets;
        meter.time_shard(slot.id, || slot.run(round));
        (meter.clocks.applied)(slot.id, slot.tally.packets.wrapping_sub(before));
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
