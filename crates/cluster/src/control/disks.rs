//! Keeps journals from filling the disks, which would leave no room for the very checkpoints
//! that trim them.

use std::collections::BTreeMap;

use crate::message::checkpoint::MOST_LAYERS;
use crate::message::map::{KeeperId, Map};

/// Kept free for what is on its way when ingress is told to stop.
const RESERVE_BYTES: u64 = 512 << 20;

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
    free_bytes: BTreeMap<KeeperId, u64>,
}

impl Disks {
    pub fn hear(&mut self, keeper: KeeperId, free_bytes: Option<u64>) {
        self.free_bytes.extend(free_bytes.map(|bytes| (keeper, bytes)));
    }

    pub fn free_bytes(&self, keeper: KeeperId) -> Option<u64> {
        self.free_bytes.get(&keeper).copied()
    }

    /// Goes by each group's majority, since one full disk is a fault like any other.
    pub fn least_free_bytes(&self, map: &Map) -> Option<u64> {
        let majorities = map.groups.values().filter_map(|placement| {
            let free = |&keeper| self.free_bytes(keeper).unwrap_or(u64::MAX);
            let mut free: Vec<_> = placement.wanted.iter().map(free).collect();
            free.sort_unstable();
            free.get(free.len().saturating_sub(1) / 2).copied()
        });
        majorities.min()
    }

    /// Whether a keeper's share of the state is more than it has free. A share within the reserve is
    /// not what has filled a disk.
    pub fn are_outgrown_by(&self, map: &Map, state_bytes: u64) -> bool {
        let share = state_bytes / map.separate_vaults();
        self.least_free_bytes(map).is_some_and(|free| share > free.max(RESERVE_BYTES))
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

#[cfg(test)]
mod tests {
    use seine_rules::RuleSet;

    use super::*;
    use crate::message::map::{Charter, KeeperInfo, Shape};

    fn cluster(free_mib: [u64; 3]) -> (Disks, Map) {
        let founders =
            ["a", "b", "c"].map(|name| KeeperInfo { name: name.into(), address: name.into() });
        let mut disks = Disks::default();
        founders
            .iter()
            .zip(free_mib)
            .for_each(|(keeper, mib)| disks.hear(keeper.id(), Some(mib << 20)));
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
        assert!(!is_blamed([0; 3], 400));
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
    fn room_is_kept_for_the_next_checkpoints() {
        assert_eq!(room([2_000; 3], 0), Room::Plenty);
        assert_eq!(room([2_000; 3], 2_000), Room::Full);
    }
}
