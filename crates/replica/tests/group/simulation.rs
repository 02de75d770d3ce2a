//! Seeded runs through every fault, then a healed phase that must converge.
//!
//! `SEEDS=1000..101000 cargo test -p seine-replica --test group survives` runs other seeds.

use std::{collections::BTreeMap, ops::Range};

use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};
use seine_replica::{Config, GroupState, MemberId, MemoryDisk};

use crate::harness::{Group, ms};

const STEPS: usize = 600;
const POOL: u64 = 7;

struct Run {
    group: Group,
    changes_members: bool,
    /// How many disks may be damaged at once.
    tolerance: usize,
    /// Each damaged member, with its count of opens. It is whole once a later run has caught up.
    damaged: BTreeMap<MemberId, u64>,
    old_disks: BTreeMap<MemberId, MemoryDisk>,
}

/// Returns the number of entries committed and the last digest, or the first broken promise.
fn simulate(seed: u64, plant: fn(&mut Config)) -> Result<(usize, u32), String> {
    simulate_with(seed, plant, |_| {})
}

/// `tend` is called before each step.
fn simulate_with(
    seed: u64,
    plant: fn(&mut Config),
    tend: fn(&mut Run),
) -> Result<(usize, u32), String> {
    let (founders, changes_members, tolerance) =
        [(3, false, 1), (5, false, 2), (3, true, 1), (5, true, 1), (1, false, 0), (1, true, 0)]
            [seed as usize % 6];
    let mut group = Group::new(seed, founders);
    plant(&mut group.config);
    let mut run = Run {
        group,
        changes_members,
        tolerance,
        damaged: BTreeMap::new(),
        old_disks: BTreeMap::new(),
    };
    let fault_share = run.group.random.random_range(0.02..0.4);
    for _ in 0..STEPS {
        tend(&mut run);
        run.work();
        if run.group.random.random_bool(fault_share) {
            run.fault();
        }
        let longest = *[2, 20, 300].choose(&mut run.group.random).unwrap();
        let pause = run.group.random.random_range(0..=longest);
        run.group.run(ms(pause));
    }
    let group = &mut run.group;
    group.network.heal();
    group.members.values().for_each(|member| mend(&member.disk));
    let converged = group.converges(ms(30_000));
    let history = &group.checker.history;
    match group.checker.violations.first() {
        Some(violation) => Err(violation.clone()),
        None if converged => Ok((history.len(), *history.values().last().unwrap())),
        None => {
            let replicas = group.members.iter().map(|(id, member)| (id, member.replica.as_ref()));
            let states = replicas.map(|(id, replica)| {
                format!("\n{id}: {:?}", replica.map(|replica| replica.status()))
            });
            Err(format!("never reached {:?}:{}", group.wanted, states.collect::<String>()))
        }
    }
}

fn mend(disk: &MemoryDisk) {
    disk.set_limit(None);
    disk.set_sync_time(ms(0));
}

impl Run {
    fn ids(&self) -> Vec<MemberId> {
        self.group.members.keys().copied().collect()
    }

    fn delete_old_copies(&mut self) -> Option<GroupState> {
        let reached = self.group.finish_move();
        self.damaged.retain(|id, _| self.group.members.contains_key(id));
        reached
    }

    fn work(&mut self) {
        for id in self.ids() {
            let group = &mut self.group;
            for _ in 0..group.random.random_range(0..3) {
                let len = *[1, 30, 200, 1500].choose(&mut group.random).unwrap();
                group.propose(id, len);
            }
            if group.random.random_bool(0.01) {
                let len = *[4, 500, 9000].choose(&mut group.random).unwrap();
                group.compact(id, len);
            }
        }
        self.damaged.retain(|id, opens| {
            let member = &self.group.members[id];
            member.opens == *opens
                || member.replica.as_ref().is_none_or(|replica| replica.status().rejoining)
        });
    }

    fn fault(&mut self) {
        let (ids, leader) = (self.ids(), self.group.leader());
        let random = &mut self.group.random;
        let id = leader.filter(|_| random.random_bool(0.3)).unwrap_or(*ids.choose(random).unwrap());
        let (kind, seed) = (random.random_range(0..24), random.random::<u64>());
        let downtime = ms(*[0, 0, 50, 2000].choose(random).unwrap());
        let group = &mut self.group;
        let disk = group.members[&id].disk.clone();
        match kind {
            0 => group.stop(id, downtime),
            1 => self.power_loss(id, seed),
            2 => ids.iter().for_each(|&id| self.power_loss(id, seed ^ id)),
            3 => group.member(id).asleep_until = group.now + downtime,
            4 => group.network.cut_both_ways(id, &ids),
            5 => {
                let pairs = ids.iter().flat_map(|&from| ids.iter().map(move |&to| (from, to)));
                group.network.cut = pairs.filter(|_| group.random.random_bool(0.3)).collect();
            }
            6 => {
                let (network, random) = (&mut group.network, &mut group.random);
                [network.loss, network.duplication, network.lateness] =
                    [(); 3].map(|()| random.random_range(0.0..0.3));
                network.max_delay = ms(*[10, 300, 5000].choose(random).unwrap());
            }
            7 => disk.set_limit(Some(disk.used_bytes() + seed % 3000)),
            8 => disk.set_sync_time(ms(1000)),
            9 => disk.fail_after(seed % 20),
            10 => _ = self.old_disks.insert(id, disk.deep_copy()),
            11..=14 => self.damage(id, seed),
            15 => {
                let replicas =
                    group.members.values_mut().filter_map(|member| member.replica.as_mut());
                replicas.for_each(|replica| replica.peer_down(group.now, id));
            }
            16 if self.changes_members => {
                let mut pool: Vec<_> = (1..=POOL).collect();
                pool.shuffle(&mut group.random);
                // A group of fewer than three cannot lose a disk.
                let size = if self.tolerance == 0 { [1, 3] } else { [3, 5] }[seed as usize % 2];
                group.want(&pool[..size]);
            }
            17..=19 => group.members.values().for_each(|member| mend(&member.disk)),
            _ => group.network.heal(),
        }
    }

    fn power_loss(&mut self, id: MemberId, seed: u64) {
        self.group.stop(id, ms(seed % 100));
        self.group.members[&id].disk.power_loss(seed);
    }

    fn damage(&mut self, id: MemberId, seed: u64) {
        if self.damaged.keys().filter(|&&other| other != id).count() >= self.tolerance {
            return;
        }
        let member = self.group.member(id);
        self.damaged.insert(id, member.opens);
        match (seed % 4, self.old_disks.get(&id)) {
            (0 | 1, Some(old)) => member.disk.roll_back(old),
            (3, _) if seed % 16 > 8 => _ = member.disk.spoil_sector(seed / 16),
            (2 | 3, _) if seed % 8 > 2 => _ = member.disk.corrupt(seed),
            _ => member.disk.roll_back(&MemoryDisk::new()),
        }
        // Corruption strikes a running member too, which finds it on a read or at its next start.
        if !(seed % 4 >= 2 && seed % 8 > 3) {
            self.group.stop(id, ms(seed % 50));
        }
    }
}

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("SEEDS") else { return 0..600 };
    let (first, end) = text.split_once("..").expect("SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn survives_every_fault() {
    let mut committed = 0;
    for seed in seeds() {
        committed +=
            simulate(seed, |_| {}).unwrap_or_else(|broken| panic!("seed {seed}: {broken}")).0;
    }
    let mean = committed / seeds().count();
    println!("{mean} entries committed in a run");
    assert!(mean > 50, "the faults left too little to check: {mean} entries a run");
}

#[test]
fn survives_moves_after_which_the_old_copies_are_deleted() {
    let record = |run: &mut Run| {
        let reached = run.delete_old_copies();
        let is_news = |new: &GroupState| new.members.index > run.group.reached.members.index;
        if let Some(reached) = reached.filter(is_news) {
            run.group.reached = reached;
        }
    };
    for seed in seeds().filter(|seed| matches!(seed % 6, 2 | 3 | 5)) {
        simulate_with(seed, |_| {}, record)
            .unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    }
    let forget = |run: &mut Run| _ = run.delete_old_copies();
    assert!((0..200).any(|seed| simulate_with(seed, |_| {}, forget).is_err_and(is_unsafe)));
}

#[test]
fn a_seed_replays_its_run() {
    for seed in 0..12 {
        assert_eq!(simulate(seed, |_| {}), simulate(seed, |_| {}));
    }
}

fn is_caught(plant: fn(&mut Config)) -> bool {
    (0..200).any(|seed| simulate(seed, plant).is_err_and(is_unsafe))
}

fn is_unsafe(broken: String) -> bool {
    !broken.starts_with("never reached")
}

#[test]
fn catches_an_acknowledgement_before_the_sync() {
    assert!(is_caught(|config| config.acknowledge_before_sync = true));
}

#[test]
fn catches_a_vote_from_an_old_disk() {
    assert!(is_caught(|config| config.skip_rejoin = true));
}
