//! What each keeper's memory is charged with, now and after one keeper's failure.

use std::collections::BTreeMap;

use seine_incidents::Incidents;

use super::placement::Placer;
use super::{Control, total};
use crate::message::control::Saved;
use crate::message::map::{GroupId, KeeperId};
use crate::message::memory::MemoryLimit;
use crate::message::status::Memory;

/// A keeper's charge, with the share of all new state that it gets.
type Fill = (Memory, f64);

#[derive(Default)]
pub(super) struct KeeperMemory {
    pub limits: BTreeMap<KeeperId, MemoryLimit>,
    /// How much more rule state each can hold for a while.
    rooms: BTreeMap<KeeperId, u64>,
}

/// One group's rule state.
struct Part<'a> {
    load: Load,
    /// The preferred leader comes first.
    members: &'a [KeeperId],
    leader: KeeperId,
    standbys: &'a [KeeperId],
}

/// Bytes of state, and the number of partitions that they are of.
type Load = (u64, u32);

fn sum(loads: impl IntoIterator<Item = Load>) -> Load {
    loads.into_iter().fold((0, 0), |sum, load| (sum.0.saturating_add(load.0), sum.1 + load.1))
}

impl KeeperMemory {
    pub fn hear(&mut self, keeper: KeeperId, limit: Option<MemoryLimit>) {
        self.limits.extend(limit.map(|limit| (keeper, limit)));
    }

    pub fn most_replicas(&self, keeper: KeeperId) -> usize {
        self.limits.get(&keeper).map_or(usize::MAX, |limit| limit.most_replicas())
    }

    pub fn room_bytes(&self, keeper: KeeperId) -> u64 {
        self.rooms.get(&keeper).copied().unwrap_or(u64::MAX)
    }

    pub fn read(&mut self, control: &Control, saved: &Saved, placer: &Placer) -> Vec<Fill> {
        let charges = self.charges(control, saved, &parts(control, saved, placer));
        let room =
            |[(held, _), ..]: &[Fill; 3]| held.state_limit_bytes.saturating_sub(held.state_bytes);
        self.rooms = charges.iter().map(|(keeper, fills)| (*keeper, room(fills))).collect();
        charges.into_values().flatten().collect()
    }

    /// Whether partitions with these members would take a keeper over its limit, or further over it.
    pub fn would_overfill(
        &self,
        partitions: &[Vec<KeeperId>],
        control: &Control,
        saved: &Saved,
        placer: &Placer,
    ) -> bool {
        let fullest = |parts: &[Part]| {
            let fills = self.charges(control, saved, parts).into_values().flatten();
            fills.map(|(memory, _)| memory.share()).fold(1.0, f64::max)
        };
        let mut parts = parts(control, saved, placer);
        let before = fullest(&parts);
        let load = (total(saved.partition_bytes.iter().copied()) / partitions.len() as u64, 1);
        parts.retain(|part| part.load.1 == 0);
        parts.extend(partitions.iter().map(|members| Part {
            load,
            members,
            leader: members[0],
            standbys: &[],
        }));
        fullest(&parts) > before
    }

    /// What each holds, what it holds while every group has its preferred leader, and that with what one
    /// keeper's failure would add. A failure uses up that reserve, so it changes only the first.
    fn charges(
        &self,
        control: &Control,
        saved: &Saved,
        parts: &[Part],
    ) -> BTreeMap<KeeperId, [Fill; 3]> {
        let (map, (_, partitions)) = (&control.map, sum(parts.iter().map(|part| part.load)));
        // Control's snapshot is a second copy of the lists.
        let lasting = [
            (GroupId::AlertLog, Incidents::most_memory_bytes(saved.alerts)),
            (GroupId::Control, 2 * control.needed_list_bytes(None)),
        ];
        let charges = map.keepers.iter().filter_map(|(&keeper, info)| {
            let limit = self.limits.get(&keeper)?;
            let holds =
                |group| map.groups.get(group).is_some_and(|it| it.holders().any(|id| id == keeper));
            let lasting = total(lasting.iter().filter(|(group, _)| holds(group)).map(|it| it.1));
            let (mut held, mut planned, mut inherited) =
                (Load::default(), Load::default(), BTreeMap::new());
            for part in parts {
                let add_to = |load: &mut Load| *load = sum([*load, part.load]);
                let stands_by = part.standbys.contains(&keeper);
                if stands_by || part.leader == keeper {
                    add_to(&mut held);
                }
                if part.members[0] == keeper || stands_by && part.leader == part.members[0] {
                    add_to(&mut planned);
                } else if part.standbys.is_empty() && part.members.contains(&keeper) {
                    add_to(inherited.entry(part.members[0]).or_default());
                }
            }
            let after_failure = sum([planned, inherited.into_values().max().unwrap_or_default()]);
            let fill = |(state_bytes, count): Load, state_limit_bytes| {
                let memory = Memory { node: info.name.clone(), state_bytes, state_limit_bytes };
                (memory, f64::from(count.max(1)) / f64::from(partitions.max(1)))
            };
            let (usual, most) =
                (limit.keeper_state_bytes(lasting), limit.heir_state_bytes(lasting));
            Some((keeper, [fill(held, most), fill(planned, usual), fill(after_failure, most)]))
        });
        charges.collect()
    }
}

/// A group that has not been heard since the election counts as led by its preferred leader.
fn parts<'a>(control: &'a Control, saved: &Saved, placer: &'a Placer) -> Vec<Part<'a>> {
    let sizes = || saved.partition_bytes.iter().copied();
    let central = (saved.tally.store_bytes.saturating_sub(total(sizes())), 0);
    let serving = control.map.partitions().serving;
    // Just after a switch, the sizes are those of the former partitions.
    let even = total(sizes()) / u64::from(serving.count.max(1));
    let known = sizes().filter(|_| saved.partition_bytes.len() == usize::from(serving.count));
    let loads = known.chain(std::iter::repeat(even)).map(|bytes| (bytes, 1));
    let groups = serving.numbers().map(GroupId::Partition).zip(loads);
    let part = |(group, load)| {
        let members = &control.map.groups.get(&group)?.wanted[..];
        let health = placer.health.get(&group).map(|it| (it.led_by, &it.replica.standbys[..]));
        let (leader, standbys) = health.unwrap_or((*members.first()?, &[]));
        Some(Part { load, members, leader, standbys })
    };
    groups.chain([(GroupId::Central, central)]).filter_map(part).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::placement::Health;
    use crate::message::map::{Charter, KeeperInfo, Shape};

    /// Five keepers of 320 MiB, with a partition of 30 MiB each.
    fn cluster() -> (KeeperMemory, Control, Saved) {
        let keeper = |name: &str| KeeperInfo { name: name.into(), address: name.into() };
        let (founders, rules) = (["a", "b", "c", "d", "e"].map(keeper).into(), Default::default());
        let shape = Shape { replicas: 3, partitions: 5, ..Shape::smallest() };
        let control = Control::new(&Charter { id: 1, shape, founders, rules, workers: None });
        let (mut memory, mut saved) = (KeeperMemory::default(), Saved::default());
        for &keeper in control.map.keepers.keys() {
            memory.hear(keeper, Some(MemoryLimit { bytes: 320 << 20, shared: false }));
        }
        (saved.partition_bytes, saved.tally.store_bytes) = (vec![30 << 20; 5], 150 << 20);
        (memory, control, saved)
    }

    #[test]
    fn neither_an_election_nor_one_failure_makes_a_keeper_fuller() {
        let (mut memory, control, saved) = cluster();
        let mut fullest = |placer: &Placer| {
            let fills = memory.read(&control, &saved, placer);
            fills.iter().map(|(it, _)| (it.share() * 100.0) as u32).max()
        };
        let mut placer = Placer::default();
        assert_eq!(fullest(&placer), Some(55));
        for dead in control.map.keepers.keys() {
            for (&group, placement) in &control.map.groups {
                let led_by = *placement.wanted.iter().find(|it| *it != dead).unwrap();
                let (at, placed_since, replica) = Default::default();
                placer.health.insert(group, Health { at, led_by, placed_since, replica });
            }
            assert_eq!(fullest(&placer), Some(55));
        }
    }

    #[test]
    fn fewer_partitions_must_leave_room_for_a_failure() {
        let (memory, control, saved) = cluster();
        let keepers = Vec::from_iter(control.map.keepers.keys().copied().cycle().take(12));
        let overfills = [2, 10].map(|count| {
            let members = Vec::from_iter(keepers.windows(3).take(count).map(Vec::from));
            memory.would_overfill(&members, &control, &saved, &Placer::default())
        });
        assert_eq!(overfills, [true, false]);
    }
}
