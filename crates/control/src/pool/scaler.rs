//! Measures the demand on a pool with a range, and commits the size that the [`Sizer`] gives.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_model::{SECOND, Time};

use super::scheduler::Scheduler;
use super::sizing::{Demand, Sizer};
use crate::group::state_machine::Context;
use crate::message::control::Command;
use crate::message::map::{Pressure, SourceId};
use crate::message::tuning::ms;
use crate::pool::timers::{BACKLOG_FROM, SIZE_EVERY};
use crate::room::pressure::PressureGauge;
use crate::time::sources::SourceTracker;
use crate::{Control, total};

#[derive(Default)]
pub(crate) struct Scaler {
    sizer: Sizer,
    /// Each source's offered frames and promised time at the last plan.
    offered: BTreeMap<SourceId, (u64, Time)>,
    plan_at: Duration,
}

impl Scaler {
    pub fn plan(
        &mut self,
        control: &Control,
        (sources, scheduler, gauge): (&SourceTracker, &Scheduler, &PressureGauge),
        all_groups_led: bool,
        context: &mut Context,
    ) -> Duration {
        let (now, pressure) = (context.now.uptime, &gauge.pressure);
        let range = control.pool.size.filter(|_| control.pool.follows_traffic());
        let Some((size, target)) = range.zip(control.pool.target) else {
            *self = Self::default();
            return Duration::MAX;
        };
        if self.plan_at <= now {
            self.plan_at = now + SIZE_EVERY;
            let is_waiting = !control.wait.holes.0.is_empty();
            let for_repair = room_for_repair(control, sources);
            let demand = Demand {
                at: now,
                // Each move in a wait costs a replay of it, so a backlog is met for both runs in one step.
                workers: control.pool.workers() * if is_waiting { 2 } else { 1 },
                largest_node: control.pool.nodes.values().map(|n| n.capacity).max().unwrap_or(0),
                packets_per_s: self.packets_per_s(control, sources) * for_repair,
                cores: scheduler
                    .heard
                    .values()
                    .map(|heard| f64::from(heard.cores) * for_repair)
                    .sum(),
                // A scout needs as much again.
                memory_workers: memory_workers(scheduler, gauge.keepers.need_the_pool)
                    * if is_waiting { 2.0 } else { 1.0 },
                backlog: lacks_workers(pressure) && (is_waiting || pressure.lag >= BACKLOG_FROM),
                moving: scheduler.is_recovering(control, now),
                troubled: !all_groups_led
                    || is_waiting
                    || pressure.lag >= 2 * BACKLOG_FROM
                    || is_traffic_spooled(control, sources, now),
            };
            let wanted = self.sizer.target(demand, target, size, &control.map.shape.tuning);
            if wanted != target {
                tracing::info!(from = target, to = wanted, ?demand, "following the traffic");
                context.propose(&Command::Target(wanted));
            }
        }
        self.plan_at
    }

    /// For each second of packet time, so that the burst after a journal's failover is no surge.
    fn packets_per_s(&mut self, control: &Control, sources: &SourceTracker) -> f64 {
        let rates = control.progress.keys().filter_map(|&source| {
            let latest = sources.latest(control, source);
            let frames =
                total(latest.totals.refused.values().copied().chain([latest.totals.accepted]));
            let (before, since) = self.offered.insert(source, (frames, latest.promised))?;
            let span = latest.promised.saturating_sub(since).max(SIZE_EVERY.as_nanos() as u64 / 2);
            Some(frames.saturating_sub(before) as f64 * SECOND as f64 / span as f64)
        });
        rates.sum()
    }
}

/// While the exact run stands, only a scout works, and on fewer taps. A repair has two runs on all of
/// them, and is no time to move shards.
fn room_for_repair(control: &Control, sources: &SourceTracker) -> f64 {
    let open = control.progress.iter().filter(|(_, it)| !it.standing.is_sealed());
    let present = open.clone().filter(|(id, _)| !control.wait.holes.is_missing(**id)).count();
    let (open, stands) = (open.count(), sources.latest_saved(control).until >= control.horizon);
    if stands && present < open { 2.0 * open as f64 / present.max(1) as f64 } else { 1.0 }
}

/// Frames that wait at a tap are in no rate and no lag, and will all come at once.
fn is_traffic_spooled(control: &Control, sources: &SourceTracker, now: Duration) -> bool {
    let usual = ms(control.map.shape.tuning.batch_ms) + 2 * BACKLOG_FROM;
    let mut taps = control.map.sources.iter().filter(|(_, info)| info.live);
    taps.any(|(&tap, _)| {
        !sources.latest(control, tap).standing.is_sealed()
            && sources.health(control, tap, now).is_none_or(|health| health.spooled_for >= usual)
    })
}

/// No number of workers helps with a hot shard.
fn lacks_workers(pressure: &Pressure) -> bool {
    pressure.saturated && pressure.hot_shards.is_empty()
}

/// Nodes that share one machine's memory get none by being more. If the keepers could not hold the
/// store, the nodes must stay half as full, and so be given bands.
fn memory_workers(scheduler: &Scheduler, holds_store: bool) -> f64 {
    let filled = scheduler.heard.values().filter_map(|heard| {
        let (beat, limit) = (&heard.beat, heard.beat.memory.filter(|limit| !limit.shared)?);
        let with_bands = 2.0 * total([beat.state_bytes, beat.band_bytes()]) as f64;
        let bytes = if holds_store { with_bands } else { beat.state_bytes as f64 };
        Some(bytes / limit.ledger(1).worker_state_bytes() as f64 * f64::from(beat.capacity))
    });
    filled.sum()
}
