//! Keeps journals and state from filling the disks, which would leave no room for the very
//! checkpoints that trim them.
//!
//! A lack of room makes sources wait. A tap waits in its spool, so the figures here that cost frames
//! apply to it only once that is full.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use seine_model::{SECOND, Time};

use crate::message::checkpoint::MOST_LAYERS;
use crate::message::map::{GroupId, KeeperId, Map, Pressure};
use crate::message::watch::DiskSpace;
use crate::timers::{ROUND_WITHIN, TRIMMED_WITHIN};

/// Kept free for what is on its way when ingress is told to stop.
const RESERVE_BYTES: u64 = 512 << 20;
/// What no frame may take, or a quarter of a smaller disk. Votes, snapshots and images need it.
const KEPT_BACK_BYTES: u64 = 48 << 20;
/// The share of the rest that state may take, with floods and without. The journals need some too.
const FLOODS_UP_TO: f64 = 0.7;
const STATE_UP_TO: f64 = 0.8;
/// State is never held to less than this of a larger disk, whatever other programs take.
const LEAST_USABLE_BYTES: u64 = 32 << 20;
/// With a smaller part of a disk to spare, sources would wait for one round of checkpoints after another.
const SPENT_WITHIN: u64 = 32;
const GROWTH_OVER_S: usize = 6;
const FULL_WITHIN_S: f64 = 30.0;
/// A file's flood starts a flow with this share of its frames: if other programs take the room,
/// and while trims still free some. As a capture begins, each way of its open flows nearly does.
const FLOOD_SHARES: [f64; 2] = [1.0 / 3.0, 1.0 / 8.0];
/// With a smaller part to spare after a round of checkpoints, groups of address pairs would be next.
const LOW_WITHIN: u64 = 10;
/// Its image or checkpoint, and the next.
const DISK_PER_STATE_BYTE: u64 = 2;
/// All of a keeper's groups together leave one in so many free bytes untrimmed between two snapshots.
const FREE_PER_UNTRIMMED: u64 = 16;
const LEAST_TRIM_BYTES: u64 = 64 << 10;
const TRIMMING_NEEDS_BYTES: u64 = 1 << 20;
/// A disk with so many times less room than the others is a fault, and no checkpoint waits for it.
const SPARED_WITHIN: u64 = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Room {
    #[default]
    Plenty,
    /// Take checkpoints before the journals could take what is left.
    Tight,
    /// Also accept nothing more while they are being taken.
    Full,
}

#[derive(Default)]
pub(crate) struct Disks {
    /// Each with all that the journals had taken when it was heard.
    heard: BTreeMap<KeeperId, (DiskSpace, u64)>,
    /// What they have taken by now.
    pub journal_bytes: u64,
    pub down: Vec<KeeperId>,
    /// What a checkpoint of every shard would take now.
    pub next_checkpoint_bytes: u64,
    /// The largest snapshot and the central image. Each is written before the last one goes.
    pub rewritten_bytes: u64,
    /// The stored checkpoints, and the store's logs.
    pub stored_state_bytes: u64,
    pub worker_bytes: u64,
    /// With the store's.
    pub state_bytes: u64,
    /// The same at the last few seconds of saved packet time.
    sizes: VecDeque<(Time, u64)>,
    /// What each keeper's replicas take, once all have been heard.
    pub own_bytes: BTreeMap<KeeperId, u64>,
    /// The last trim, and the most that was spare before it and since.
    trimmed: (Time, [Option<u64>; 2]),
    spent: Shortage,
    low: Shortage,
    stays_low: bool,
    /// Trimming has failed to make room, and the state has crowded the disks ever since.
    needs_expiry: bool,
}

/// The horizon at which it began, and until when checkpoints may yet end it.
#[derive(Default)]
struct Shortage(Option<(Time, Duration)>);

impl Shortage {
    fn outlasts_a_round(
        &mut self,
        goes_on: bool,
        (trim, horizon): (Time, Time),
        now: Duration,
    ) -> bool {
        self.0 = goes_on.then(|| {
            let (from, until) = self.0.unwrap_or((horizon, now + ROUND_WITHIN));
            (from, if trim >= from { until.min(now + TRIMMED_WITHIN) } else { until })
        });
        self.0.is_some_and(|(_, until)| now >= until)
    }
}

/// What a limit is a share of.
#[derive(Clone, Copy)]
enum Extent {
    WholeDisk,
    LeftByOthers,
}

impl Disks {
    pub fn hear(&mut self, keeper: KeeperId, space: Option<DiskSpace>, journal_bytes: u64) {
        self.heard.extend(space.map(|space| (keeper, (space, journal_bytes))));
    }

    pub fn free_bytes(&self, keeper: KeeperId) -> Option<u64> {
        self.heard.get(&keeper).map(|(space, _)| space.free_bytes)
    }

    /// What frames and copies may take, since trimming will not need it.
    pub fn spare_bytes(&self, map: &Map, keeper: KeeperId) -> Option<u64> {
        let (space, journal_bytes) = self.heard.get(&keeper)?;
        // Frames that have come since then have left their updates too.
        let unheard = self.journal_bytes.saturating_sub(*journal_bytes).saturating_mul(2);
        let checkpoints = self.next_checkpoint_bytes / map.separate_vaults();
        let large_writes = self.rewritten_bytes.saturating_sub(kept_back_bytes(space) / 2);
        let needs = [kept_back_bytes(space), large_writes, checkpoints, unheard];
        Some(needs.into_iter().fold(space.free_bytes, u64::saturating_sub))
    }

    /// What the copies of groups that move there may take. The rest is for the traffic meanwhile.
    pub fn room_for_copies(&self, map: &Map, keeper: KeeperId) -> u64 {
        self.spare_bytes(map, keeper).map_or(u64::MAX, |spare| spare - RESERVE_BYTES.min(spare / 2))
    }

    /// Goes by each group's best majority that is up, since one full disk is a fault like any other.
    fn least(&self, map: &Map, figure: impl Fn(KeeperId) -> Option<u64>) -> Option<u64> {
        let majorities = map.groups.values().filter_map(|placement| {
            let up = placement.wanted.iter().filter(|keeper| !self.down.contains(keeper));
            let mut figures = Vec::from_iter(up.map(|&it| figure(it).unwrap_or(u64::MAX)));
            figures.sort_unstable();
            figures.into_iter().rev().take(placement.wanted.len() / 2 + 1).min()
        });
        majorities.min()
    }

    pub fn least_free_bytes(&self, map: &Map) -> Option<u64> {
        self.least(map, |keeper| self.free_bytes(keeper))
    }

    pub fn least_spare_bytes(&self, map: &Map) -> u64 {
        self.least(map, |keeper| self.spare_bytes(map, keeper)).unwrap_or(u64::MAX)
    }

    /// What state needs over what it may take of the whole disks. Beyond 1, it costs frames that are no
    /// flood's. What other programs take never does, since they may give it back.
    pub fn judge_state(&mut self, map: &Map, (trim, horizon): (Time, Time), now: Duration) -> f64 {
        let extent = Extent::WholeDisk;
        let (at, [before, since]) = &mut self.trimmed;
        if std::mem::replace(at, trim) != trim {
            *before = since.take();
        }
        self.trimmed.1[1] = self.trimmed.1[1].max(Some(self.least_spare_bytes(map)));
        let (spare, times) = (self.least_spare_bytes(map), (trim, horizon));
        let is_spent = spare <= self.usable_bytes(extent, map) / SPENT_WITHIN;
        let is_stuck = self.spent.outlasts_a_round(is_spent, times, now);
        let is_low = spare <= self.usable_bytes(Extent::LeftByOthers, map) / LOW_WITHIN;
        self.stays_low = self.low.outlasts_a_round(is_low, times, now);
        // Only expiry makes room then, and only refusals let time go on. That takes writes too.
        self.needs_expiry = (self.needs_expiry || is_stuck)
            && self.allow_trimming(map)
            && self.is_crowded(extent, self.next_checkpoint_bytes, map);
        let share = self.share(extent, self.next_checkpoint_bytes, map);
        match (self.needs_expiry, is_stuck) {
            (true, true) => Pressure::ALL_PAY,
            (true, false) => share,
            (false, _) => share.min(1.0),
        }
    }

    fn usable_bytes(&self, extent: Extent, map: &Map) -> u64 {
        let usable = self.least(map, |keeper| {
            let (space, _) = self.heard.get(&keeper)?;
            let left = match (extent, self.own_bytes.get(&keeper)) {
                (Extent::LeftByOthers, Some(own)) => space.free_bytes.saturating_add(*own),
                _ => space.size_bytes,
            };
            let [left, whole] =
                [left, space.size_bytes].map(|it| it.saturating_sub(kept_back_bytes(space)));
            Some(left.max(LEAST_USABLE_BYTES).min(whole))
        });
        usable.unwrap_or(u64::MAX)
    }

    fn needed_bytes(&self, checkpoint_bytes: u64, map: &Map) -> u64 {
        self.stored_state_bytes.saturating_add(checkpoint_bytes) / map.separate_vaults()
    }

    /// How much more state there can be before nothing is left for frames. None while the state is
    /// within its limit, and expires about as fast as it comes.
    pub fn dwindling_room_bytes(&mut self, map: &Map, saved: Time) -> Option<u64> {
        let (extent, next) = (Extent::LeftByOthers, self.next_checkpoint_bytes);
        let left = self.usable_bytes(extent, map).saturating_sub(self.needed_bytes(next, map));
        let left = left.saturating_mul(map.separate_vaults());
        if saved > 0 && self.sizes.back().is_none_or(|(at, _)| saved.saturating_sub(*at) >= SECOND)
        {
            self.sizes.push_back((saved, self.state_bytes));
            self.sizes.drain(..self.sizes.len().saturating_sub(GROWTH_OVER_S));
        }
        let is_steady = self.sizes.front().is_some_and(|(at, bytes)| {
            let seconds = saved.saturating_sub(*at) as f64 / SECOND as f64;
            (self.state_bytes.saturating_sub(*bytes) as f64) * FULL_WITHIN_S < left as f64 * seconds
        });
        (!is_steady || self.share(extent, next, map) > 1.0 || self.gain_little_by_trims(map))
            .then_some(left / DISK_PER_STATE_BYTE)
    }

    fn share(&self, extent: Extent, checkpoint_bytes: u64, map: &Map) -> f64 {
        let most = self.usable_bytes(extent, map).max(1) as f64 * STATE_UP_TO;
        self.needed_bytes(checkpoint_bytes, map) as f64 / most
    }

    fn is_crowded(&self, extent: Extent, checkpoint_bytes: u64, map: &Map) -> bool {
        self.share(extent, checkpoint_bytes, map) > FLOODS_UP_TO / STATE_UP_TO
    }

    /// A flood's state is packed, so its checkpoints are as large.
    pub fn are_outgrown(&self, map: &Map) -> bool {
        self.is_crowded(Extent::LeftByOthers, self.worker_bytes, map)
            || self.gain_little_by_trims(map)
    }

    /// A file can wait for trims. So no estimate costs it frames that may as well be plain traffic.
    pub fn least_flood_share(&self, map: &Map) -> f64 {
        match self.share(Extent::WholeDisk, self.worker_bytes, map) < 0.5 {
            true => FLOOD_SHARES[0],
            false if self.stays_low => 0.0,
            false => FLOOD_SHARES[1],
        }
    }

    /// Where groups are spread unevenly, some disks reach the limit well before the estimate does.
    fn gain_little_by_trims(&self, map: &Map) -> bool {
        let least = self.usable_bytes(Extent::LeftByOthers, map) as f64 * (1.0 - STATE_UP_TO);
        let [before, since] = self.trimmed.1;
        before.is_some()
            && before.max(since) < Some(least as u64)
            && self.share(Extent::LeftByOthers, self.next_checkpoint_bytes, map) > 0.5
    }

    /// What checkpoints may take, if a whole round would leave the groups nothing to write to.
    pub fn checkpoint_room_bytes(&self, map: &Map) -> Option<u64> {
        let vaults = || map.groups.iter().filter(|(group, _)| matches!(group, GroupId::Vault(_)));
        let room = |keeper| {
            let (space, _) = self.heard.get(&keeper)?;
            let free =
                space.free_bytes.saturating_sub(kept_back_bytes(space) / 8 + TRIMMING_NEEDS_BYTES);
            let own = vaults().filter(|(_, it)| it.wanted.contains(&keeper)).count().max(1);
            Some(free.saturating_mul(vaults().count() as u64) / own as u64)
        };
        let of_majority = self.least(map, room).filter(|it| it / 2 < self.next_checkpoint_bytes)?;
        // With so little everywhere, the fullest disk counts too, until that has held a whole round up.
        let holders = vaults().flat_map(|(_, it)| it.wanted.iter().copied());
        let has_room = |keeper: &KeeperId| self.free_bytes(*keeper) >= Some(LEAST_TRIM_BYTES);
        let spared =
            holders.filter(|it| has_room(it) && !self.down.contains(it) && !self.stays_low);
        let spared = spared.filter_map(room).filter(|it| *it >= of_majority / SPARED_WITHIN);
        Some(spared.fold(of_majority, u64::min)).filter(|it| *it < self.next_checkpoint_bytes)
    }

    /// A write that fails stops its group, which could otherwise still serve readers.
    pub fn allow_trimming(&self, map: &Map) -> bool {
        self.least_free_bytes(map).is_none_or(|free| free >= TRIMMING_NEEDS_BYTES)
    }

    /// A power of two, so that it seldom changes.
    pub fn trim_after_bytes(&self, map: &Map) -> Option<u64> {
        let replicas: usize = map.groups.values().map(|placement| placement.wanted.len()).sum();
        let each = replicas.div_ceil(map.keepers.len().max(1)).max(1) as u64;
        self.allow_trimming(map).then_some(())?;
        let bytes = self.least_free_bytes(map)? / FREE_PER_UNTRIMMED / each;
        let bytes = 1 << bytes.max(LEAST_TRIM_BYTES).ilog2();
        let tuning = &map.shape.tuning;
        (bytes < tuning.snapshot_after_bytes.max(tuning.log_file_bytes)).then_some(bytes)
    }

    pub fn room(&self, map: &Map, checkpoint_bytes: u64) -> Room {
        self.room_with(0, map, checkpoint_bytes)
    }

    /// Layers save writes, but not if the older checkpoints that they keep make the disks tight.
    pub fn afford_layers(&self, map: &Map, checkpoint_bytes: u64) -> bool {
        self.room_with(MOST_LAYERS as u64 - 1, map, checkpoint_bytes) == Room::Plenty
    }

    /// By how much all journals together could grow before the disks are full.
    pub fn journal_room_bytes(&self, map: &Map, checkpoint_bytes: u64) -> u64 {
        let free = self.least_free_bytes(map).unwrap_or(u64::MAX);
        let room = free.saturating_sub(reserve_bytes(checkpoint_bytes / map.separate_vaults()));
        // They lie on as many sets of disks as the vaults do, if enough of them are in use.
        let in_use = map.sources.len().min(map.journals().serving.numbers().len());
        room.saturating_mul(map.separate_vaults().min(in_use.max(1) as u64))
    }

    fn room_with(&self, more_checkpoints: u64, map: &Map, checkpoint_bytes: u64) -> Room {
        let share = checkpoint_bytes / map.separate_vaults();
        let free = self.least_free_bytes(map).unwrap_or(u64::MAX);
        match free.saturating_sub(share.saturating_mul(more_checkpoints)) / reserve_bytes(share) {
            0 => Room::Full,
            1 | 2 => Room::Tight,
            _ => Room::Plenty,
        }
    }
}

/// A vault holds its old checkpoints until all the new ones are in.
fn reserve_bytes(checkpoint_share: u64) -> u64 {
    RESERVE_BYTES.saturating_add(checkpoint_share)
}

fn kept_back_bytes(space: &DiskSpace) -> u64 {
    KEPT_BACK_BYTES.min(space.size_bytes / 4)
}

#[cfg(test)]
mod tests {
    use seine_rules::RuleSet;

    use super::*;
    use crate::message::map::{Charter, KeeperInfo, Shape};

    fn cluster(free_mib: [u64; 3]) -> (Disks, Map) {
        let founders =
            ["a", "b", "c"].map(|name| KeeperInfo { name: name.into(), address: name.into() });
        let mut disks = Disks::default();
        for (keeper, mib) in founders.iter().zip(free_mib) {
            let space = DiskSpace { free_bytes: mib << 20, size_bytes: 32 << 30 };
            disks.hear(keeper.id(), Some(space), 0);
        }
        let shape = Shape { replicas: 3, ..Shape::smallest() };
        let charter = Charter {
            id: 0,
            shape,
            founders: founders.into(),
            rules: RuleSet::builtin(),
            workers: None,
        };
        (disks, Map::founding(&charter))
    }

    fn room(free_mib: [u64; 3], checkpoint_mib: u64) -> Room {
        let (disks, map) = cluster(free_mib);
        disks.room(&map, checkpoint_mib << 20)
    }

    #[test]
    fn state_is_blamed_only_if_it_is_large_and_a_majority_lacks_the_room_for_it() {
        let is_blamed = |free_mib, state_mib: u64| {
            let (mut disks, map) = cluster(free_mib);
            disks.own_bytes = map.keepers.keys().map(|id| (*id, 1_300 << 20)).collect();
            disks.worker_bytes = state_mib << 20;
            disks.are_outgrown(&map)
        };
        assert!(is_blamed([3_000, 3_000, 9_000], 3_100));
        assert!(!is_blamed([3_000, 3_000, 9_000], 2_900));
        assert!(!is_blamed([0, 9_000, 9_000], 3_100));
        assert!(!is_blamed([0; 3], 100));
    }

    #[test]
    fn layers_end_before_they_would_make_the_disks_tight() {
        let affords = [7_600, 7_500].map(|free_mib| {
            let (disks, map) = cluster([free_mib; 3]);
            disks.afford_layers(&map, 1_000 << 20)
        });
        assert_eq!((affords, room([7_500; 3], 1_000)), ([true, false], Room::Plenty));
    }

    #[test]
    fn the_journals_may_take_what_is_free_beyond_one_reserve() {
        let rooms = [4_000, 2_000, 1_000].map(|free_mib| {
            let (disks, map) = cluster([free_mib; 3]);
            disks.journal_room_bytes(&map, 1_000 << 20) >> 20
        });
        assert_eq!(rooms, [2_488, 488, 0]);
    }

    #[test]
    fn checkpoints_wait_for_the_fullest_disk_only_if_the_others_are_nearly_as_full() {
        let rooms = [700, 20].map(|free_mib| {
            let (mut disks, map) = cluster([free_mib, 2_100, 2_100]);
            disks.next_checkpoint_bytes = 1_240 << 20;
            disks.checkpoint_room_bytes(&map).map(|bytes| bytes >> 20)
        });
        assert_eq!(rooms, [Some(693), None]);
    }

    #[test]
    fn one_full_disk_stops_nothing_and_two_do() {
        assert_eq!(room([0, 9_000, 9_000], 0), Room::Plenty);
        assert_eq!(room([0, 1_000, 9_000], 0), Room::Tight);
        assert_eq!(room([0, 500, 9_000], 0), Room::Full);
    }

    #[test]
    fn state_needs_its_logs_and_its_next_checkpoints() {
        let (mut disks, map) = cluster([20_000; 3]);
        (disks.stored_state_bytes, disks.next_checkpoint_bytes) = (10 << 30, 6 << 30);
        assert_eq!((disks.judge_state(&map, (0, 0), Duration::ZERO) * 100.0) as u32, 62);
    }

    #[test]
    fn a_round_of_checkpoints_that_takes_all_that_is_spare_costs_no_frame() {
        let (mut disks, map) = cluster([3_000; 3]);
        (disks.stored_state_bytes, disks.next_checkpoint_bytes) = (16 << 30, 8 << 30);
        let mut refuses =
            |trim, s| disks.judge_state(&map, (trim, 9), Duration::from_secs(s)) > 1.0;
        assert_eq!([refuses(0, 0), refuses(0, 20), refuses(9, 21)], [false; 3]);
        assert!(refuses(9, 23), "it has freed nothing");
    }

    #[test]
    fn a_file_loses_small_floods_only_once_a_whole_round_has_left_little() {
        let (mut disks, map) = cluster([9_000; 3]);
        (disks.stored_state_bytes, disks.next_checkpoint_bytes) = (16 << 30, 8 << 30);
        let shares = [(1, 0), (2, 1), (3, 2), (9, 3), (9, 5)].map(|(trim, s)| {
            disks.judge_state(&map, (trim, 9), Duration::from_secs(s));
            disks.least_flood_share(&map)
        });
        assert_eq!(shares, [0.125, 0.125, 0.125, 0.125, 0.0]);
    }

    #[test]
    fn only_state_that_grows_fast_costs_a_file_its_floods() {
        let dwindles = [10 << 20, 2 << 30].map(|bytes_per_s| {
            let (mut disks, map) = cluster([9_000; 3]);
            disks.stored_state_bytes = 24 << 30;
            let rooms = [1, 2, 3].map(|s| {
                disks.state_bytes = s * bytes_per_s;
                disks.dwindling_room_bytes(&map, s * SECOND)
            });
            rooms[2].is_some()
        });
        assert_eq!(dwindles, [false, true]);
    }

    #[test]
    fn a_disk_whose_size_is_only_what_it_holds_costs_no_frame() {
        let (mut disks, map) = cluster([0; 3]);
        disks.heard.values_mut().for_each(|(space, _)| space.size_bytes = 2 << 20);
        disks.stored_state_bytes = 2 << 20;
        assert!((0..400).all(|s| disks.judge_state(&map, (9, 9), Duration::from_secs(s)) <= 1.0));
    }

    #[test]
    fn what_other_programs_take_costs_a_file_only_large_floods_however_long_it_lasts() {
        let (mut disks, map) = cluster([100; 3]);
        disks.own_bytes = map.keepers.keys().map(|id| (*id, 70 << 20)).collect();
        disks.stored_state_bytes = 70 << 20;
        (disks.worker_bytes, disks.next_checkpoint_bytes) = (60 << 20, 60 << 20);
        assert!(disks.are_outgrown(&map));
        assert!((0..3_600).all(|s| disks.judge_state(&map, (9, 9), Duration::from_secs(s)) < 1.0));
        assert_eq!(disks.least_flood_share(&map), FLOOD_SHARES[0]);
    }

    #[test]
    fn a_keeper_that_is_down_lends_no_room() {
        let (mut disks, map) = cluster([100, 9_000, 9_000]);
        disks.down.push(crate::message::map::keeper_id("c"));
        assert_eq!(disks.room(&map, 0), Room::Full);
    }

    #[test]
    fn room_is_kept_for_the_next_checkpoints() {
        assert_eq!(room([2_000; 3], 0), Room::Plenty);
        assert_eq!(room([2_000; 3], 2_000), Room::Full);
    }
}
