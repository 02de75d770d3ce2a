//! Keeps journals from filling the disks, which would leave no room for the very checkpoints
//! that trim them.

use std::collections::BTreeMap;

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

    pub fn room(&self, map: &Map, checkpoint_bytes: u64) -> Room {
        // A vault holds its old checkpoints until all the new ones are in.
        let reserve = RESERVE_BYTES.saturating_add(checkpoint_bytes / map.separate_vaults());
        match self.least_free_bytes(map).unwrap_or(u64::MAX) / reserve {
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

    fn room(free_mib: [u64; 3], checkpoint_mib: u64) -> Room {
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
        disks.room(&Map::founding(&charter), checkpoint_mib << 20)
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
