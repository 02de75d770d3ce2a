//! Keeps journals and state from filling the disks, which would leave no room for the very
//! checkpoints that trim them.

use std::collections::BTreeMap;

use crate::message::checkpoint::MOST_LAYERS;
use crate::message::map::{KeeperId, Map};
use crate::message::watch::DiskSpace;

/// Kept free for what is on its way when ingress is told to stop.
const RESERVE_BYTES: u64 = 512 << 20;
/// What no frame may take, or a quarter of a smaller disk. Votes, snapshots and images need it.
const KEPT_BACK_BYTES: u64 = 48 << 20;
/// The share of the rest that state may take, with floods and without. The journals need some too.
const FLOODS_UP_TO: f64 = 0.7;
const STATE_UP_TO: f64 = 0.8;
/// Less state than this is not what has filled a large disk.
const BLAMELESS_BYTES: u64 = 128 << 20;
/// All of a keeper's groups together leave one in so many free bytes untrimmed between two snapshots.
const FREE_PER_UNTRIMMED: u64 = 16;
const LEAST_TRIM_BYTES: u64 = 64 << 10;
const TRIMMING_NEEDS_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Room {
    #[default]
    Plenty,
    /// Take checkpoints without delay.
    Tight,
    /// Also accept nothing more while they are being taken.
    Full,
}

#[derive(Default)]
pub(super) struct Disks {
    /// Each with all that the journals had taken when it was heard.
    heard: BTreeMap<KeeperId, (DiskSpace, u64)>,
    /// What they have taken by now.
    pub journal_bytes: u64,
    pub down: Vec<KeeperId>,
    /// What a checkpoint of every shard would take now.
    pub next_checkpoint_bytes: u64,
    /// Of the vaults and the store.
    pub state_log_bytes: u64,
    pub worker_bytes: u64,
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
        let needs = [kept_back_bytes(space), checkpoints, unheard];
        Some(needs.into_iter().fold(space.free_bytes, u64::saturating_sub))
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

    /// What state needs over what it may take. It goes by the disks' size, so that another program
    /// which fills them for a while costs no frame.
    pub fn state_share(&self, map: &Map) -> f64 {
        self.share_with(self.next_checkpoint_bytes, map)
    }

    fn share_with(&self, checkpoint_bytes: u64, map: &Map) -> f64 {
        let usable = |(space, _): &(DiskSpace, _)| space.size_bytes - kept_back_bytes(space);
        let usable = self.least(map, |keeper| self.heard.get(&keeper).map(usable));
        let most = usable.unwrap_or(u64::MAX).max(1) as f64 * STATE_UP_TO;
        let needed = self.state_log_bytes.saturating_add(checkpoint_bytes);
        (needed / map.separate_vaults()) as f64 / most
    }

    pub fn are_crowded_by_state(&self, map: &Map) -> bool {
        self.state_share(map) > FLOODS_UP_TO / STATE_UP_TO
    }

    /// Whether the state nears that limit, or a keeper's share of it all that it has free. A flood's
    /// state is packed, so its checkpoints are as large.
    pub fn are_outgrown_by(&self, map: &Map, state_bytes: u64) -> bool {
        let free = self.least_free_bytes(map).unwrap_or(u64::MAX);
        let left = free.saturating_sub(2 * KEPT_BACK_BYTES).max(BLAMELESS_BYTES);
        state_bytes / map.separate_vaults() > left
            || self.share_with(self.worker_bytes, map) > FLOODS_UP_TO / STATE_UP_TO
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

    fn room_with(&self, more_checkpoints: u64, map: &Map, checkpoint_bytes: u64) -> Room {
        let share = checkpoint_bytes / map.separate_vaults();
        let free = self.least_free_bytes(map).unwrap_or(u64::MAX);
        // A vault holds its old checkpoints until all the new ones are in.
        let reserve = RESERVE_BYTES.saturating_add(share);
        match free.saturating_sub(share.saturating_mul(more_checkpoints)) / reserve {
            0 => Room::Full,
            1 | 2 => Room::Tight,
            _ => Room::Plenty,
        }
    }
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
            let (disks, map) = cluster(free_mib);
            disks.are_outgrown_by(&map, state_mib << 20)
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
    fn one_full_disk_stops_nothing_and_two_do() {
        assert_eq!(room([0, 9_000, 9_000], 0), Room::Plenty);
        assert_eq!(room([0, 1_000, 9_000], 0), Room::Tight);
        assert_eq!(room([0, 500, 9_000], 0), Room::Full);
    }

    #[test]
    fn state_needs_its_logs_and_its_next_checkpoints() {
        let (mut disks, map) = cluster([20_000; 3]);
        (disks.state_log_bytes, disks.next_checkpoint_bytes) = (10 << 30, 6 << 30);
        assert_eq!((disks.state_share(&map) * 100.0) as u32, 62);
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
