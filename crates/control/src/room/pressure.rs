//! What the leader tells ingress about the load on the cluster and the room in its memory.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::time::Duration;

use seine_capture::Refusal;
use seine_model::SECOND;
use seine_rules::Program;

use super::demands::Demands;
use super::disks::{Disks, Room};
use super::incidents_room::IncidentsRoom;
use super::keeper_memory::KeeperMemory;
use super::rules_room::{RulesRoom, rules_bytes};
use crate::keepers::placement::Placer;
use crate::message::map::{GroupId, KeeperId, Pressure, ShardId};
use crate::message::memory::{Ledger, MemoryLimit};
use crate::message::status::Memory;
use crate::message::store::Tally;
use crate::message::watch::Heartbeat;
use crate::pool::scheduler::Scheduler;
use crate::time::scout::Spare;
use crate::time::sources::{SourceTracker, journal_bytes};
use crate::timers::{DOWN_AFTER, REFUSAL_SHOWS_FOR, URGENT_REVIEW_EVERY};
use crate::{Control, total};

/// The share of the time on packets from which a worker node is the bottleneck.
pub(crate) const SATURATED: f32 = 0.7;
/// Workers that are this busy on average wait for no source.
const FLAT_OUT: f64 = 0.9;
/// A quiet source brings this many times less than an even share of what the workers get through.
const QUIET: u64 = 8;
/// The reasons for a refusal that say what the cluster lacks.
const LACKS: [Refusal; 2] = [Refusal::NoMemory, Refusal::Overload];
/// Floods are accepted up to this share of a limit, which leaves the rest to everything else.
const FLOODS_UP_TO: f64 = 0.8;
/// What a byte of updates takes while it waits for the slowest shard, with its place and spare room.
const WAITING_PER_UPDATE_BYTE: u64 = 8;
/// What a byte of journal can come to on a disk, with its updates, images and checkpoints.
const DISK_PER_JOURNAL_BYTE: u64 = 16;
/// The same if each frame raises an alert.
const MOST_DISK_PER_JOURNAL_BYTE: u64 = 128;
/// What its updates and tallies then take in a keeper's memory, until the alerts are saved.
const MOST_WAITING_PER_JOURNAL_BYTE: u64 = 32;
const LOG_PER_STATE_BYTE: u64 = 2;
/// A hot shard has this many times the packets of the median one.
const HOT: u32 = 16;
const MAX_HOT_SHARDS: usize = 16;

#[derive(Default)]
pub(crate) struct PressureGauge {
    pub pressure: Pressure,
    /// The node whose state is nearest to its limit.
    pub fullest: Option<Memory>,
    pub demands: Demands,
    pub disks: Disks,
    pub disk_room: Room,
    pub disk_spare_bytes: u64,
    /// The most journal that the disks allow between two calls for checkpoints.
    pub call_after_bytes: u64,
    /// The same between two checkpoints of a shard, while they are tight.
    pub journal_room_bytes: u64,
    pub spare: Spare,
    pub keepers: KeeperMemory,
    pub rules: RulesRoom,
    pub incidents: IncidentsRoom,
    /// The version whose [`Pressure::state_weight`] is known.
    weighed_rules: u32,
    /// Refused frames, and when their count last grew.
    refused: BTreeMap<Refusal, (u64, Option<Duration>)>,
    first_read_at: Option<Duration>,
    read_at: Option<Duration>,
}

impl PressureGauge {
    pub fn refusing(&self, now: Duration) -> Option<Refusal> {
        let is_recent = |reason: &Refusal| {
            let grew_at = self.refused.get(reason).and_then(|(_, at)| *at);
            grew_at.is_some_and(|at| now - at < REFUSAL_SHOWS_FOR)
        };
        self.pressure
            .is_memory_full()
            .then_some(Refusal::NoMemory)
            .or(LACKS.into_iter().find(is_recent))
    }

    pub fn read(
        &mut self,
        control: &Control,
        sources: &SourceTracker,
        scheduler: &Scheduler,
        placer: &Placer,
        now: Duration,
    ) {
        self.pressure.lag = sources.steps.at(now);
        if self.read_at.is_some_and(|at| now - at < URGENT_REVIEW_EVERY) {
            return;
        }
        self.read_at = Some(now);
        let latest = || control.progress.keys().map(|&source| sources.latest(control, source));
        for reason in LACKS {
            let refused = total(latest().filter_map(|it| it.totals.refused.get(&reason)).copied());
            let (before, at) = self.refused.entry(reason).or_insert((refused, None));
            if refused > std::mem::replace(before, refused) {
                *at = Some(now);
            }
        }

        self.keepers.band_room_bytes =
            scheduler.band_room_bytes(control, sources.latest_saved(control));
        let keepers = self.keepers.read(control, sources.latest_saved(control), placer);
        self.rules = RulesRoom::of(control, &self.keepers, scheduler);
        let worker_lasting_bytes = control.needed_list_bytes(None) + rules_bytes(&control.map);
        let fills = [worker_fills(control, scheduler, worker_lasting_bytes), keepers];
        let rooms = fills.each_ref().map(|fills| least_room(fills, |it| it.unused_below(1.0)));
        let unused_bytes =
            fills[1].iter().map(|it| it.ledger.unused_bytes()).min().unwrap_or(u64::MAX);
        let fills = fills.concat();
        let open = latest().filter(|source| !source.standing.is_sealed()).count().max(1) as u64;
        let room_bytes_per_source =
            least_room(&fills, |it| it.left_below(1.0)).map(|room| room / open);
        let spare_bytes = least_room(&fills, Fill::left_for_floods);
        self.keepers.shortage =
            spare_bytes.filter(|_| self.refusing(now) == Some(Refusal::NoMemory));
        self.incidents.read(&control.map, &self.keepers, placer, now);
        let fills = fills.into_iter().map(|it| it.memory).chain(self.incidents.outgrown.clone());
        self.fullest = fills.max_by(|a, b| a.share().total_cmp(&b.share()));
        let disk_share = self.read_disks(control, sources, placer, now);
        self.rules.disk_bytes = self.disk_spare_bytes;
        let disk_room_bytes =
            self.disks.dwindling_room_bytes(&control.map, sources.latest_saved(control).until);
        let is_disk_short = self.disk_room == Room::Full;
        let applied_per_s = total(scheduler.packets_per_s.values().map(|&rate| rate.into()));
        let (tally, nodes) =
            (sources.latest_saved(control).tally, control.pool.nodes.len().max(1) as u64);
        let state_bytes = tally.worker_bytes.saturating_add(tally.store_bytes);
        let has_open_tap = (control.map.sources.values().zip(latest()))
            .any(|(info, progress)| info.live && !progress.standing.is_sealed());
        let file_credit_bytes = (self.disk_spare_bytes / MOST_DISK_PER_JOURNAL_BYTE)
            .min(unused_bytes / MOST_WAITING_PER_JOURNAL_BYTE);
        // In an overload sources drift apart, and those ahead would empty their spools into it.
        let awaits_source =
            busy_share(control, scheduler) < FLAT_OUT && awaits_source(control, sources, now);
        let has_straggler = scheduler.has_straggler(control);
        self.demands.forget_silent(now);
        self.pressure = Pressure {
            leading_debt: self.demands.leading_debt(),
            able_workers: f64::from(control.pool.workers()) / if has_straggler { 2.0 } else { 1.0 },
            lag: self.pressure.lag,
            saturated: scheduler.heard.values().any(|heard| heard.beat.busy >= SATURATED),
            used_share: used_share(control, scheduler),
            is_room_unknown: !control.pool.nodes.keys().all(|id| scheduler.heard.contains_key(id)),
            has_straggler,
            awaits_source,
            quiet_frames_per_s: applied_per_s / (open * QUIET),
            hot_shards: hot_shards(control, scheduler),
            is_paced: has_open_tap
                || control.progress.keys().any(|&it| sources.schedule(it, now).is_some()),
            memory_share: self.fullest.as_ref().map_or(0.0, Memory::share),
            is_full_for_good: self.incidents.outgrown.is_some(),
            disk_share,
            room_bytes_per_source,
            worker_lasting_bytes,
            state_weight: self.state_weight(control),
            spare_bytes,
            blamed_from_bytes: if open > 1 { state_bytes / open } else { 0 },
            update_bytes_per_node: rooms[1].map(|room| room / WAITING_PER_UPDATE_BYTE / nodes),
            // Half stays free for the checkpoints that will trim it.
            disk_bytes_per_source: (self.disks.least_free_bytes(&control.map))
                .map(|free| free / 2 / open),
            disk_credit_bytes: is_disk_short
                .then_some(self.disk_spare_bytes / DISK_PER_JOURNAL_BYTE / open),
            file_credit_bytes: Some(file_credit_bytes / open),
            disks_are_full: is_disk_short
                && (self.disk_spare_bytes == 0 || control.trim < sources.checkpoint_from),
            trim_after_bytes: self.disks.trim_after_bytes(&control.map),
            lacks_room_for_layers: !self
                .disks
                .afford_layers(&control.map, sources.checkpoint_bytes()),
            state_outgrows_disks: self.disks.are_outgrown(&control.map),
            disk_room_bytes_per_source: disk_room_bytes.map(|room| room / open),
            least_flood_share: self.disks.least_flood_share(&control.map),
            checkpoint_room_bytes: self.disks.checkpoint_room_bytes(&control.map),
        };
        let [worker_bytes, store_bytes] = rooms.map(|room| room.unwrap_or(u64::MAX));
        let (has_disk, has_time) = (self.disk_room == Room::Plenty, !self.pressure.saturated);
        // Worker nodes leave room for a copy of their bands.
        let store_bytes = store_bytes.saturating_add(self.keepers.uncharged_bytes);
        self.spare = Spare { worker_bytes, store_bytes, has_disk, has_time };
    }

    fn state_weight(&mut self, control: &Control) -> u64 {
        let newest = control.map.newest_rules();
        match std::mem::replace(&mut self.weighed_rules, newest.number) == newest.number {
            true => self.pressure.state_weight,
            false => Program::shared(&newest.rules).map_or(1, |it| it.state_weight()),
        }
    }

    /// Returns [`Pressure::disk_share`].
    fn read_disks(
        &mut self,
        control: &Control,
        sources: &SourceTracker,
        placer: &Placer,
        now: Duration,
    ) -> f64 {
        let (map, stored) = (&control.map, sources.checkpoint_bytes());
        let has_heard_all = now - *self.first_read_at.get_or_insert(now) >= DOWN_AFTER;
        let is_down = |keeper: &KeeperId| has_heard_all && !placer.is_up(*keeper, now);
        self.disks.down = map.keepers.keys().copied().filter(is_down).collect();
        self.disks.journal_bytes = journal_bytes(control);
        let Tally { worker_bytes, store_bytes, .. } = sources.latest_saved(control).tally;
        self.disks.worker_bytes = worker_bytes;
        let keyed_bytes = total(sources.latest_saved(control).partition_bytes.iter().copied());
        let snapshot = placer.health.values().map(|it| it.snapshot_bytes).max().unwrap_or(0);
        self.disks.rewritten_bytes = total([snapshot, store_bytes.saturating_sub(keyed_bytes) / 2]);
        self.disks.state_bytes = total([worker_bytes, store_bytes]);
        // A checkpoint has up to half of its shard's bytes, or all if a flood's are packed.
        self.disks.next_checkpoint_bytes = stored.clamp(worker_bytes / 2, worker_bytes);
        let logs = placer.health.iter().filter(|(group, _)| match group {
            GroupId::Partition(number) => map.partitions().serving.numbers().contains(number),
            _ => **group == GroupId::Central,
        });
        // Their sizes are told only once a second, and are long in following state that has expired.
        let logs = total(logs.map(|(_, it)| it.replica.disk_bytes)).max(store_bytes / 3 * 2);
        // State that is younger than the last round will be stored too.
        let checkpoints = stored.max(self.disks.next_checkpoint_bytes);
        self.disks.stored_state_bytes = total([logs, checkpoints])
            .min(self.disks.state_bytes.saturating_mul(LOG_PER_STATE_BYTE));
        self.disks.own_bytes.clear();
        for (group, placement) in map.groups.iter().filter(|_| has_heard_all) {
            let bytes = placer.health.get(group).map_or(0, |it| it.replica.disk_bytes);
            for keeper in &placement.wanted {
                let own = self.disks.own_bytes.entry(*keeper).or_default();
                *own = own.saturating_add(bytes);
            }
        }
        self.disk_spare_bytes = self.disks.least_spare_bytes(map);
        self.call_after_bytes =
            if self.disks.allow_trimming(map) { self.disk_spare_bytes } else { u64::MAX };
        let is_spent = self.disk_spare_bytes == 0;
        self.disk_room = if is_spent { Room::Full } else { self.disks.room(map, stored) };
        self.journal_room_bytes = match self.disk_room {
            Room::Plenty => u64::MAX,
            Room::Tight => self.disks.journal_room_bytes(map, stored),
            Room::Full => 0,
        };
        self.disks.judge_state(map, (control.trim, control.horizon), now)
    }
}

/// A node's state against one of its limits.
#[derive(Clone)]
pub(crate) struct Fill {
    pub memory: Memory,
    pub ledger: Ledger,
    /// The share that it gets.
    pub of_new_state: f64,
}

impl Fill {
    fn left_below(&self, mark: f64) -> u64 {
        (mark * self.memory.state_limit_bytes as f64 - self.memory.state_bytes as f64) as u64
    }

    /// The same, if the node really has that much.
    pub fn unused_below(&self, mark: f64) -> u64 {
        self.left_below(mark).min(self.ledger.unused_bytes())
    }

    /// With little state, no flood is to blame for a full node.
    pub fn left_for_floods(&self) -> u64 {
        match self.memory.share() < FLOODS_UP_TO / 2.0 {
            true => self.left_below(FLOODS_UP_TO),
            false => self.unused_below(FLOODS_UP_TO),
        }
    }
}

/// How much new state uses up what the first of these nodes has left.
pub(crate) fn least_room(fills: &[Fill], left: impl Fn(&Fill) -> u64) -> Option<u64> {
    fills.iter().map(|it| (left(it) as f64 / it.of_new_state) as u64).min()
}

fn worker_fills(control: &Control, scheduler: &Scheduler, lasting: u64) -> Vec<Fill> {
    let workers = f64::from(control.pool.workers().max(1));
    let fill = |node: &str, limit: MemoryLimit, beats: &[&Heartbeat], of_new_state| {
        let resident = total(beats.iter().map(|it| it.resident_bytes));
        let mut ledger = limit.ledger(beats.len() as u64).measured(resident);
        ledger.charge(lasting);
        let state_bytes = total(beats.iter().flat_map(|it| [it.state_bytes, it.band_bytes()]));
        let memory = Memory {
            node: node.into(),
            state_bytes,
            state_limit_bytes: ledger.worker_state_bytes(),
        };
        Fill { memory, ledger, of_new_state }
    };
    let (mut fills, mut sharing) = (Vec::new(), Vec::new());
    for (id, node) in &control.pool.nodes {
        let Some(beat) = scheduler.heard.get(id).map(|heard| &heard.beat) else { continue };
        match beat.memory {
            Some(limit) if limit.shared => sharing.push(beat),
            Some(limit) => fills.push(fill(
                &node.name,
                limit,
                &[beat],
                f64::from(node.workers.max(1)) / workers,
            )),
            None => {}
        }
    }
    let shared = sharing.first().and_then(|beat| beat.memory);
    fills.extend(shared.map(|limit| fill("the worker nodes", limit, &sharing, 1.0)));
    fills
}

fn awaits_source(control: &Control, sources: &SourceTracker, now: Duration) -> bool {
    let all = control.progress.keys().map(|&source| (source, sources.latest(control, source)));
    let open = all.filter(|(_, it)| !it.standing.is_sealed()).map(|(id, it)| (it.promised, id));
    open.clone().min().zip(open.max()).is_some_and(|((last, source), (first, _))| {
        first - last >= SECOND
            && !sources.steps.arrears_of(source, now).is_some_and(|it| it.is_holding)
    })
}

fn busy_share(control: &Control, scheduler: &Scheduler) -> f64 {
    // A node that is not saturated may be running on fewer threads than it has.
    let used = control.pool.nodes.iter().filter_map(|(id, node)| {
        let (heard, workers) = (scheduler.heard.get(id)?, node.workers as f32);
        let threads = if heard.busy >= SATURATED { heard.busy * workers } else { heard.busy };
        Some(f64::from(threads.max(heard.cores).min(workers)))
    });
    used.sum::<f64>() / f64::from(control.pool.workers().max(1))
}

fn used_share(control: &Control, scheduler: &Scheduler) -> f64 {
    let used = control.pool.nodes.iter().filter_map(|(id, node)| {
        let heard = scheduler.heard.get(id)?;
        Some(f64::from(heard.beat.busy.max(heard.cores)).min(node.workers.into()))
    });
    used.sum::<f64>() / f64::from(control.pool.workers().max(1))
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

#[test]
fn the_built_in_rules_leave_a_source_its_whole_credit() {
    assert_eq!(Program::shared(&seine_rules::RuleSet::builtin()).unwrap().state_weight(), 1);
}
