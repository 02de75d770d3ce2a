//! What the leader tells ingress about the load on the cluster and the room in its memory.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::time::Duration;

use seine_capture::Refusal;

use super::disks::{Disks, Room};
use super::scheduler::Scheduler;
use super::scout::Spare;
use super::sources::SourceTracker;
use super::{Control, total};
use crate::message::map::{GroupId, KeeperId, Pressure, ShardId};
use crate::message::memory::MemoryLimit;
use crate::message::status::Memory;
use crate::message::tuning::ms;

const READ_EVERY: Duration = ms(50);
/// The share of the time on packets from which a worker node is the bottleneck.
pub(super) const SATURATED: f32 = 0.7;
/// A quiet source brings this many times less than an even share of what the workers get through.
const QUIET: u64 = 8;
/// Once full, memory must fall to this share, so that frames are accepted in long runs.
const RESUME_AT: f64 = 0.9;
/// A hot shard has this many times the packets of the median one.
const HOT: u32 = 16;
const MAX_HOT_SHARDS: usize = 16;
/// How long a refusal shows in the status.
const REFUSAL_SHOWS_FOR: Duration = ms(1_000);

#[derive(Default)]
pub(super) struct PressureGauge {
    pub pressure: Pressure,
    /// The node whose state is nearest to its limit.
    pub fullest: Option<Memory>,
    pub disks: Disks,
    pub disk_room: Room,
    pub spare: Spare,
    keeper_limits: BTreeMap<KeeperId, MemoryLimit>,
    /// Frames refused as overload, and when that count last grew.
    refused: Option<(u64, Option<Duration>)>,
    read_at: Option<Duration>,
}

impl PressureGauge {
    pub fn hear_keeper(&mut self, keeper: KeeperId, limit: Option<MemoryLimit>) {
        self.keeper_limits.extend(limit.map(|limit| (keeper, limit)));
    }

    pub fn is_refusing(&self, now: Duration) -> bool {
        self.refused.and_then(|(_, at)| at).is_some_and(|at| now - at < REFUSAL_SHOWS_FOR)
    }

    pub fn read(
        &mut self,
        control: &Control,
        sources: &SourceTracker,
        scheduler: &Scheduler,
        now: Duration,
    ) {
        self.pressure.lag = sources.lag(now);
        if self.read_at.is_some_and(|at| now - at < READ_EVERY) {
            return;
        }
        self.read_at = Some(now);
        let latest = || control.progress.keys().map(|&source| sources.latest(control, source));
        let refused = latest().filter_map(|source| source.totals.refused.get(&Refusal::Overload));
        let refused = total(refused.copied());
        let (before, at) = self.refused.unwrap_or((refused, None));
        self.refused = Some((refused, if refused > before { Some(now) } else { at }));

        let fills = [worker_fills(control, scheduler), self.keeper_fills(control, sources)];
        let rooms = fills.each_ref().map(|fills| {
            let room = fills.iter().map(|(memory, share)| {
                (memory.state_limit_bytes.saturating_sub(memory.state_bytes) as f64 / share) as u64
            });
            room.min()
        });
        let open = latest().filter(|source| !source.standing.is_sealed()).count().max(1) as u64;
        let room_bytes_per_source = rooms.iter().flatten().min().map(|room| room / open);
        let fills = fills.into_iter().flatten().map(|(memory, _)| memory);
        self.fullest = fills.max_by(|a, b| a.share().total_cmp(&b.share()));
        let full_from = if self.pressure.memory_is_full { RESUME_AT } else { 1.0 };
        self.disk_room = self.disks.room(&control.map, sources.checkpoint_bytes());
        let applied_per_s = total(scheduler.packets_per_s.values().map(|&rate| rate.into()));
        self.pressure = Pressure {
            lag: self.pressure.lag,
            saturated: scheduler.heard.values().any(|heard| heard.beat.busy >= SATURATED),
            quiet_frames_per_s: applied_per_s / (open * QUIET),
            hot_shards: hot_shards(control, scheduler),
            has_open_tap: (control.map.sources.values().zip(latest()))
                .any(|(info, progress)| info.live && !progress.standing.is_sealed()),
            memory_is_full: self.fullest.as_ref().is_some_and(|node| node.share() >= full_from),
            room_bytes_per_source,
            // Half stays free for the checkpoints that will trim it.
            disk_bytes_per_source: (self.disks.least_free_bytes(&control.map))
                .map(|free| free / 2 / open),
            // With no checkpoints under way there is nothing to wait for.
            disks_are_full: self.disk_room == Room::Full && control.trim < sources.checkpoint_from,
        };
        let [worker_bytes, store_bytes] = rooms.map(|room| room.unwrap_or(u64::MAX));
        let (has_disk, has_time) = (self.disk_room == Room::Plenty, !self.pressure.saturated);
        self.spare = Spare { worker_bytes, store_bytes, has_disk, has_time };
    }

    fn keeper_fills(&self, control: &Control, sources: &SourceTracker) -> Vec<(Memory, f64)> {
        let (map, saved) = (&control.map, sources.latest_saved(control));
        let central =
            saved.tally.store_bytes.saturating_sub(total(saved.partition_bytes.iter().copied()));
        let partitions = (0..).map(GroupId::Partition).zip(saved.partition_bytes.iter().copied());
        let mut held = BTreeMap::<KeeperId, (u64, f64)>::new();
        for (group, bytes) in partitions.chain([(GroupId::Central, central)]) {
            for keeper in map.groups.get(&group).into_iter().flat_map(|group| group.holders()) {
                let (state_bytes, share) = held.entry(keeper).or_default();
                *state_bytes = state_bytes.saturating_add(bytes);
                *share = (*share + 1.0 / f64::from(map.shape.partitions)).min(1.0);
            }
        }
        let fills = held.into_iter().filter_map(|(keeper, (state_bytes, share))| {
            let state_limit_bytes = self.keeper_limits.get(&keeper)?.keeper_state_bytes();
            let node = map.keepers.get(&keeper)?.name.clone();
            Some((Memory { node, state_bytes, state_limit_bytes }, share))
        });
        fills.collect()
    }
}

/// Each node's memory, with the share of all new state that it gets.
fn worker_fills(control: &Control, scheduler: &Scheduler) -> Vec<(Memory, f64)> {
    let workers = f64::from(control.pool.workers().max(1));
    let (mut fills, mut sharing) = (Vec::new(), Vec::new());
    for (id, node) in &control.pool.nodes {
        let Some(beat) = scheduler.heard.get(id).map(|heard| &heard.beat) else { continue };
        match beat.memory {
            Some(limit) if limit.shared => sharing.push((limit, beat.state_bytes)),
            Some(limit) => {
                let (state_bytes, state_limit_bytes) =
                    (beat.state_bytes, limit.worker_state_bytes(1));
                let memory = Memory { node: node.name.clone(), state_bytes, state_limit_bytes };
                fills.push((memory, f64::from(node.workers.max(1)) / workers));
            }
            None => {}
        }
    }
    fills.extend(sharing.first().map(|(limit, _)| {
        let memory = Memory {
            node: "the worker nodes".into(),
            state_bytes: total(sharing.iter().map(|(_, bytes)| *bytes)),
            state_limit_bytes: limit.worker_state_bytes(sharing.len() as u64),
        };
        (memory, 1.0)
    }));
    fills
}

/// The shards that saturate their node: each has a quarter of what one of its workers gets through.
fn hot_shards(control: &Control, scheduler: &Scheduler) -> Vec<ShardId> {
    let (mut hot, least) = (Vec::new(), OnceCell::new());
    for (id, _) in scheduler.heard.iter().filter(|(_, heard)| heard.beat.busy >= SATURATED) {
        let least = *least.get_or_init(|| scheduler.median_packets_per_s().saturating_mul(HOT));
        let own =
            scheduler.packets_per_s.iter().filter(|(shard, _)| control.pool.owns(*id, **shard));
        let total: u64 = own.clone().map(|(_, &rate)| u64::from(rate)).sum();
        let workers = control.pool.nodes.get(id).map_or(1, |node| node.workers.max(1));
        let is_hot = |rate: u32| rate > least && u64::from(rate) * 4 * u64::from(workers) > total;
        hot.extend(own.filter(|(_, rate)| is_hot(**rate)).map(|(shard, _)| *shard));
    }
    hot.truncate(MAX_HOT_SHARDS);
    hot
}
