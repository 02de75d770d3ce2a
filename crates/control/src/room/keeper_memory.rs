//! What each keeper's memory is charged with, now and after one keeper's failure.

use std::collections::BTreeMap;

use seine_incidents::Incidents;

use super::pressure::{Fill, least_room};
use super::rules_room::rules_bytes;
use crate::keepers::placement::Placer;
use crate::message::control::Saved;
use crate::message::map::{GroupId, KeeperId, Map};
use crate::message::memory::{Ledger, MemoryLimit};
use crate::message::status::Memory;
use crate::{Control, total};

/// A small keeper gives groups up beyond the first share of its room, and takes none beyond the second.
const RELIEVED_FROM: f64 = 0.6;
const CRAMPED_FROM: f64 = 0.4;

#[derive(Default)]
pub(crate) struct KeeperMemory {
    pub ledgers: BTreeMap<KeeperId, Ledger>,
    fills: BTreeMap<KeeperId, [Fill; 3]>,
    /// What each group's state takes on a keeper that leads it.
    group_bytes: BTreeMap<GroupId, u64>,
    /// What the cluster has left for floods, while it refuses frames for memory. A flood is refused
    /// before it fills a small keeper, so that one's state does not show that it is the limit.
    pub shortage: Option<u64>,
    /// How much of the store the worker nodes are sure to hold. `None` while no band moves anyway.
    pub band_room_bytes: Option<u64>,
    pub uncharged_bytes: u64,
    /// Whether the whole store would fill one of them by over a half.
    pub need_the_pool: bool,
}

/// One group's rule state.
struct Part<'a> {
    group: GroupId,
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
    pub fn hear(&mut self, keeper: KeeperId, limit: Option<MemoryLimit>, resident_bytes: u64) {
        self.ledgers.extend(limit.map(|it| (keeper, it.ledger(1).measured(resident_bytes))));
    }

    pub fn most_replicas(&self, keeper: KeeperId) -> usize {
        self.ledgers.get(&keeper).map_or(usize::MAX, |ledger| ledger.most_replicas())
    }

    /// How much more rule state it can hold for a while.
    pub fn room_bytes(&self, keeper: KeeperId) -> u64 {
        self.fills.get(&keeper).map_or(u64::MAX, |[held, ..]| held.unused_below(1.0))
    }

    pub fn read(&mut self, control: &Control, saved: &Saved, placer: &Placer) -> Vec<Fill> {
        let mut parts = parts(control, saved, placer);
        let whole = self.charges(control, saved, &parts);
        self.need_the_pool = whole.values().flatten().any(|it| it.memory.share() > 0.5);
        self.uncharged_bytes = self.excuse(&control.map, &mut parts);
        self.group_bytes = parts.iter().map(|part| (part.group, part.load.0)).collect();
        self.group_bytes.extend(lasting(control, saved));
        self.fills = self.charges(control, saved, &parts);
        let gets_state =
            |id: &KeeperId| parts.iter().any(|it| it.leader == *id || it.members.contains(id));
        self.fills.iter().filter(|(id, _)| gets_state(id)).flat_map(|(_, it)| it.clone()).collect()
    }

    /// Leaves each partition its bands at home, and as much as the worker nodes may send there. Returns
    /// the rest of all.
    fn excuse(&self, map: &Map, parts: &mut [Part]) -> u64 {
        let all_bands = map.all_bands();
        let away = |part: &Part| {
            let own = all_bands.iter().filter(|it| part.group == GroupId::Partition(it.partition));
            let away = own.clone().filter(|band| map.bands.contains_key(band)).count();
            part.load.0 / own.count().max(1) as u64 * away as u64
        };
        // A reshape has two of each.
        let all_away = total(parts.iter().map(away))
            .saturating_mul(map.partitions().generations().count() as u64);
        let surplus = all_away.saturating_sub(self.band_room_bytes.unwrap_or(u64::MAX));
        total(parts.iter_mut().map(|part| {
            let excused = away(part).saturating_sub(surplus);
            part.load.0 -= excused;
            excused
        }))
    }

    /// Whether what one is charged with now does not fit, as after the pool has lost much of its room.
    pub fn are_overfilled(&self) -> bool {
        self.fills.values().any(|[held, ..]| held.memory.share() > 1.0)
    }

    /// Whether that group would make a keeper that is smaller than these others the cluster's limit.
    pub fn is_cramped_by(&self, keeper: KeeperId, group: GroupId, others: &[KeeperId]) -> bool {
        let share = |bytes: &u64| self.share_if_small(keeper, *bytes, others);
        let is_short = self.shortage_in(group).is_some();
        self.group_bytes.get(&group).and_then(share).is_some_and(|it| is_short || it > CRAMPED_FROM)
    }

    /// Whether a member of that group is about to become so.
    pub fn needs_relief(&self, member: KeeperId, group: GroupId, others: &[KeeperId]) -> bool {
        let own = self.fills.get(&member).and_then(|it| least_room(it, Fill::left_for_floods));
        let is_limit = own.zip(self.shortage_in(group)).is_some_and(|(own, least)| own <= least);
        let share = self.share_if_small(member, 0, others);
        self.group_bytes.get(&group) > Some(&0)
            && share.is_some_and(|it| is_limit || it > RELIEVED_FROM)
    }

    fn shortage_in(&self, group: GroupId) -> Option<u64> {
        self.shortage.filter(|_| matches!(group, GroupId::Partition(_) | GroupId::Central))
    }

    /// Of its room after one failure, with so much more.
    fn share_if_small(&self, keeper: KeeperId, bytes: u64, others: &[KeeperId]) -> Option<f64> {
        let [.., Fill { memory, ledger, .. }] = self.fills.get(&keeper)?;
        let largest =
            others.iter().filter_map(|it| self.ledgers.get(it)).map(|it| it.limit_bytes).max()?;
        let charged = total([memory.state_bytes, ledger.lasting_bytes, bytes]);
        let room = self.ledgers.get(&keeper)?.heir_state_bytes();
        (ledger.limit_bytes <= largest / 3 * 2).then(|| charged as f64 / room as f64)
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
            fills.map(|it| it.memory.share()).fold(1.0, f64::max)
        };
        let mut parts = parts(control, saved, placer);
        let before = fullest(&parts);
        let load = (total(saved.partition_bytes.iter().copied()) / partitions.len() as u64, 1);
        parts.retain(|part| part.load.1 == 0);
        parts.extend((0..).zip(partitions).map(|(number, members)| Part {
            group: GroupId::Partition(number),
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
        let lasting = lasting(control, saved);
        let rules_bytes = rules_bytes(map);
        let charges = map.keepers.iter().filter_map(|(&keeper, info)| {
            let mut ledger = *self.ledgers.get(&keeper)?;
            ledger.charge(rules_bytes);
            let holds =
                |group| map.groups.get(group).is_some_and(|it| it.holders().any(|id| id == keeper));
            lasting.iter().filter(|(group, _)| holds(group)).for_each(|it| ledger.charge(it.1));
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
                Fill {
                    memory,
                    ledger,
                    of_new_state: f64::from(count.max(1)) / f64::from(partitions.max(1)),
                }
            };
            let (usual, most) = (ledger.keeper_state_bytes(), ledger.heir_state_bytes());
            Some((keeper, [fill(held, most), fill(planned, usual), fill(after_failure, most)]))
        });
        charges.collect()
    }
}

fn lasting(control: &Control, saved: &Saved) -> [(GroupId, u64); 2] {
    // Control's snapshot is a second copy of the lists.
    [
        (GroupId::AlertLog, Incidents::most_memory_bytes(saved.alerts)),
        (GroupId::Control, 2 * control.needed_list_bytes(None)),
    ]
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
        Some(Part { group, load, members, leader, standbys })
    };
    groups.chain([(GroupId::Central, central)]).filter_map(part).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keepers::placement::Health;
    use crate::message::map::{Charter, KeeperInfo, Shape};

    /// Five keepers of 320 MiB, with a partition of 30 MiB each.
    fn cluster() -> (KeeperMemory, Control, Saved) {
        let keeper = |name: &str| KeeperInfo { name: name.into(), address: name.into() };
        let (founders, rules) = (["a", "b", "c", "d", "e"].map(keeper).into(), Default::default());
        let shape = Shape { replicas: 3, partitions: 5, ..Shape::smallest() };
        let control = Control::new(&Charter { id: 1, shape, founders, rules, workers: None });
        let (mut memory, mut saved) = (KeeperMemory::default(), Saved::default());
        for &keeper in control.map.keepers.keys() {
            memory.hear(keeper, Some(MemoryLimit { bytes: 320 << 20, shared: false }), 0);
        }
        (saved.partition_bytes, saved.tally.store_bytes) = (vec![30 << 20; 5], 150 << 20);
        (memory, control, saved)
    }

    #[test]
    fn neither_an_election_nor_one_failure_makes_a_keeper_fuller() {
        let (mut memory, control, saved) = cluster();
        let mut fullest = |placer: &Placer| {
            let fills = memory.read(&control, &saved, placer);
            fills.iter().map(|it| (it.memory.share() * 100.0) as u32).max()
        };
        let mut placer = Placer::default();
        assert_eq!(fullest(&placer), Some(55));
        for dead in control.map.keepers.keys() {
            for (&group, placement) in &control.map.groups {
                let led_by = *placement.wanted.iter().find(|it| *it != dead).unwrap();
                let (at, placed_since, replica) = Default::default();
                placer
                    .health
                    .insert(group, Health { at, led_by, placed_since, replica, snapshot_bytes: 0 });
            }
            assert_eq!(fullest(&placer), Some(55));
        }
    }

    #[test]
    fn memory_that_no_charge_explains_holds_back_copies_and_floods_and_costs_no_other_frame() {
        let (mut memory, control, saved) = cluster();
        let keeper = *control.map.keepers.keys().next().unwrap();
        let rooms = [100, 290].map(|mib| {
            memory.hear(keeper, Some(MemoryLimit { bytes: 320 << 20, shared: false }), mib << 20);
            let fills = memory.read(&control, &saved, &Placer::default());
            assert!(fills.iter().all(|it| it.memory.share() < 0.6));
            (memory.room_bytes(keeper) > 0, fills.iter().all(|it| it.left_for_floods() > 0))
        });
        assert_eq!(rooms, [(true, true), (false, false)]);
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

    #[test]
    fn a_keeper_is_charged_with_the_bands_at_home_and_those_that_may_come() {
        let (mut memory, mut control, saved) = cluster();
        let mut fullest = |away, room_mib: u64| {
            let bands = control.map.all_bands().into_iter().filter(|band| band.nth < away);
            control.edit_map().bands = bands.map(|band| (band, 1)).collect();
            memory.band_room_bytes = Some(room_mib << 20);
            let fills = memory.read(&control, &saved, &Placer::default());
            fills.iter().map(|it| it.memory.state_bytes >> 20).max().unwrap()
        };
        // Each may lead two partitions of 30 MiB.
        let cases = [(4, 150), (2, 150), (0, 150), (4, 140), (4, 120), (4, 0)];
        assert_eq!(cases.map(|(away, room_mib)| fullest(away, room_mib)), [0, 30, 60, 20, 60, 60]);
    }
}
