//! The leader's care of the keepers: it admits new ones, and moves replicas off lost, retired
//! and crowded ones.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::mem::discriminant;
use std::ops::Range;
use std::time::Duration;

use crate::group::state_machine::{Context, Rejection};
use crate::message::control::Command;
use crate::message::history::Strangers;
use crate::message::map::{Address, GroupId, KeeperId, KeeperInfo, Map, Placement};
use crate::message::tuning::ms;
use crate::message::watch::POLL_FOR;
use crate::room::disks::Disks;
use crate::room::pressure::PressureGauge;
use crate::timers::{BOTH_RUN_AFTER, DOWN_AFTER, PLAN_EVERY, STOP_SHOWS_FOR};
use crate::{Control, total};

/// Groups that copy their data at once, so that traffic keeps most of the disks.
const REBUILDING_GROUPS: usize = 3;
/// Less than one more log file of the default size.
pub(crate) const FULL_BELOW_BYTES: u64 = 32 << 20;

pub(crate) struct Health {
    pub at: Duration,
    pub led_by: KeeperId,
    pub placed_since: u64,
    pub replica: seine_replica::Status,
    pub snapshot_bytes: u64,
}

impl Health {
    fn has_settled(&self, placement: &Placement) -> bool {
        let voters: BTreeSet<_> = self.replica.voters.iter().collect();
        self.placed_since == placement.since
            && self.replica.group_state.members.index >= placement.moved_at()
            && self.replica.learners.is_empty()
            && voters == placement.wanted.iter().collect()
    }
}

/// A keeper that has the name of one at another address. It has moved, unless both are heard.
struct Namesake {
    address: Address,
    heard: Range<Duration>,
}

#[derive(Default)]
pub(crate) struct Placer {
    pub health: BTreeMap<GroupId, Health>,
    /// When a replica on each keeper last stopped, and why.
    pub stopped: BTreeMap<KeeperId, (Duration, GroupId, String)>,
    heard: BTreeMap<KeeperId, (KeeperInfo, Duration)>,
    namesakes: BTreeMap<KeeperId, Namesake>,
    /// Over what time each process has been heard without a break.
    runs: BTreeMap<(KeeperId, Address), BTreeMap<u64, Range<Duration>>>,
    /// The keepers that a group has lately failed to reach when it was placed on them, and when.
    pub unreached: BTreeMap<KeeperId, (GroupId, Duration)>,
    /// For each keeper, since when it has not heard others that are up and share a group with it.
    cuts: BTreeMap<KeeperId, BTreeMap<KeeperId, Duration>>,
    /// When a second keeper of each name was last turned away, and its address.
    doubled: BTreeMap<KeeperId, (Duration, Address)>,
    pub strangers: Strangers,
    /// One that needs a new member, while no spare keeper has the room for its copy.
    pub unplaced: Option<GroupId>,
    plan_at: Duration,
}

impl Placer {
    /// A keeper's address changes only once the old one has fallen silent.
    pub fn admit(
        &mut self,
        map: &Map,
        keeper: &KeeperInfo,
        context: &Context,
    ) -> Result<(), Rejection> {
        let (id, now) = (keeper.id(), context.now.uptime);
        let heard = self.heard.get(&id).map(|(known, at)| (known, *at));
        let known = heard.or(map.keepers.get(&id).map(|known| (known, context.since)));
        let other = known.filter(|(known, at)| *known != keeper && now - *at < DOWN_AFTER);
        let Some((KeeperInfo { name, address }, at)) = other else {
            self.heard.insert(id, (keeper.clone(), now));
            return Ok(());
        };
        let is_it =
            |it: &&Namesake| it.address == keeper.address && now - it.heard.end < DOWN_AFTER;
        let since = self.namesakes.get(&id).filter(is_it).map_or(now, |it| it.heard.start);
        self.namesakes.insert(id, Namesake { address: keeper.address.clone(), heard: since..now });
        if at < since + BOTH_RUN_AFTER {
            return Ok(());
        }
        self.doubled.insert(id, (now, keeper.address.clone()));
        let advice = "stop that one first, or get this one a name of its own from `seine grant`";
        Err(Rejection(format!("the keeper {name} is already running at {address}; {advice}")))
    }

    /// Names two that share an address as well. Nothing says which of them should be turned away.
    pub fn hear_run(&mut self, keeper: &KeeperInfo, run: u64, now: Duration) {
        let runs = self.runs.entry((keeper.id(), keeper.address.clone())).or_default();
        runs.retain(|_, heard| now - heard.end < DOWN_AFTER);
        let since = runs.remove(&run).map_or(now, |heard| heard.start);
        if runs.values().any(|other| other.end >= other.start.max(since) + DOWN_AFTER) {
            self.doubled.insert(keeper.id(), (now, keeper.address.clone()));
        }
        runs.insert(run, since..now);
    }

    /// Where a second keeper of this name has lately been heard.
    pub fn double_of(&self, keeper: KeeperId, now: Duration) -> Option<&Address> {
        let lately = self.doubled.get(&keeper).filter(|(at, _)| now - *at < STOP_SHOWS_FOR);
        lately.map(|(_, address)| address)
    }

    /// Those that an earlier leader turned away count from the start of this term.
    pub fn inherit_doubles(&mut self, control: &Control, since: Duration) {
        for (&keeper, address) in &control.doubled {
            self.doubled.entry(keeper).or_insert_with(|| (since, address.clone()));
        }
    }

    pub fn is_up(&self, keeper: KeeperId, now: Duration) -> bool {
        self.heard.get(&keeper).is_some_and(|(_, at)| now - *at < DOWN_AFTER)
    }

    pub fn hear_cuts(&mut self, keeper: KeeperId, unheard: Vec<KeeperId>, now: Duration) {
        let known = self.cuts.remove(&keeper).unwrap_or_default();
        let running = unheard.into_iter().filter(|id| self.is_up(*id, now));
        let cuts = running.map(|id| (id, known.get(&id).copied().unwrap_or(now))).collect();
        self.cuts.insert(keeper, cuts);
    }

    /// One that has not reached this keeper for longer than a start or a move would explain.
    /// A spare is no witness: it is the one that is named.
    pub fn cut_from(&self, keeper: KeeperId, now: Duration) -> Option<KeeperId> {
        let mut cuts = self.cuts.get(&keeper)?.iter();
        let votes = |id| self.health.values().any(|health| health.replica.voters.contains(id));
        cuts.find(|(id, since)| now - **since >= DOWN_AFTER && self.is_up(**id, now) && votes(*id))
            .map(|(id, _)| *id)
    }

    /// Only while the keeper's disk seems still to fail.
    pub fn last_stop(
        &self,
        keeper: KeeperId,
        now: Duration,
    ) -> Option<&(Duration, GroupId, String)> {
        self.stopped.get(&keeper).filter(|(at, ..)| now - *at < STOP_SHOWS_FOR)
    }

    /// `None` while the group has no leader.
    pub fn fresh_health(&self, group: GroupId, now: Duration) -> Option<&Health> {
        self.health.get(&group).filter(|health| now - health.at < DOWN_AFTER)
    }

    pub fn are_all_groups_led(&self, control: &Control, now: Duration) -> bool {
        let mut groups = control.map.groups.keys();
        groups.all(|&it| self.fresh_health(it, now).is_some() || !control.map.relies_on(it))
    }

    pub fn can_join(&self, keeper: KeeperId, disks: &Disks, now: Duration) -> bool {
        disks.free_bytes(keeper).is_none_or(|free| free >= FULL_BELOW_BYTES)
            && self.last_stop(keeper, now).is_none()
            && !self.unreached.contains_key(&keeper)
    }

    pub fn plan(
        &mut self,
        control: &Control,
        gauge: &PressureGauge,
        context: &mut Context,
    ) -> Duration {
        if self.plan_at <= context.now.uptime {
            self.plan_at = context.now.uptime + PLAN_EVERY;
            self.health.retain(|group, _| control.map.groups.contains_key(group));
            for (id, (keeper, _)) in &self.heard {
                if control.map.keepers.get(id) != Some(keeper) {
                    context.propose(&Command::Keeper(keeper.clone()));
                }
            }
            let double = |&id| Some((id, self.double_of(id, context.now.uptime)?.clone()));
            let doubled = self.doubled.keys().filter_map(double).collect();
            if doubled != control.doubled {
                context.propose(&Command::Doubled(doubled));
            }
            for (&group, placement) in &control.map.groups {
                let Some(health) = self.health.get(&group) else { continue };
                let (state, has_settled) =
                    (&health.replica.group_state, health.has_settled(placement));
                let has_moved = has_settled && state.members.index > placement.moved_at();
                // First, so that no copy is deleted before the map says where the log went. A move
                // from before format 5 may never settle, and has no record to restart from.
                if placement.reached.is_none() || has_moved {
                    context.propose(&Command::Reached { group, state: state.clone() });
                }
                if has_settled && !placement.outgoing.is_empty() {
                    context.propose(&Command::Placed { group, since: placement.since });
                }
            }
            self.note_unreached(control, context.now.uptime);
            if let Some(command) = self.next_move(control, gauge, context) {
                context.propose(&command);
            }
        }
        // Polls give turns often enough, so it needs no wake-up of its own.
        self.plan_at + POLL_FOR
    }

    /// Such a keeper is tried again after as long as a silent one is waited for, once it hears the others.
    fn note_unreached(&mut self, control: &Control, now: Duration) {
        for (&group, Health { at, replica, .. }) in &self.health {
            // A learner that is only being tried again has not proved anything yet.
            let answers = |id: &KeeperId| {
                replica.caught_up.contains(id)
                    || replica.voters.contains(id) && !replica.out_of_reach.contains(id)
            };
            self.unreached.retain(|id, (by, _)| *by != group || !answers(id));
            for &id in &replica.out_of_reach {
                if self.is_up(id, now) {
                    self.unreached.insert(id, (group, *at));
                }
            }
        }
        // A new group needs all of its founders, so it gets no leader that would tell of a cut.
        for (&group, new) in
            control.map.groups.iter().filter(|(it, _)| !control.map.relies_on(**it))
        {
            let is_cut_off = |id: &&KeeperId| {
                let mut cuts = self.cuts.get(id).into_iter().flatten();
                cuts.any(|(other, since)| {
                    now - *since >= DOWN_AFTER
                        && new.founders.contains(other)
                        && !self.unreached.contains_key(other)
                })
            };
            if !self.health.contains_key(&group)
                && let Some(&id) =
                    new.founders.iter().filter(is_cut_off).max_by_key(|id| self.cuts[id].len())
            {
                self.unreached.insert(id, (group, now));
            }
        }
        let kept_for = ms(control.map.shape.tuning.replace_keeper_after_ms).max(DOWN_AFTER);
        let is_cut = |id: &KeeperId| self.cuts.get(id).is_some_and(|cuts| !cuts.is_empty());
        self.unreached.retain(|id, (by, at)| {
            now - *at < kept_for && control.map.groups.contains_key(by) || is_cut(id)
        });
    }

    fn next_move(
        &mut self,
        control: &Control,
        gauge: &PressureGauge,
        context: &Context,
    ) -> Option<Command> {
        let (map, now) = (&control.map, context.now.uptime);
        let is_dead = |keeper: &KeeperId| {
            let heard_at = self.heard.get(keeper).map_or(context.since, |(_, at)| *at);
            now - heard_at >= ms(map.shape.tuning.replace_keeper_after_ms)
        };
        let is_retired = |keeper: &KeeperId| control.retired.contains(keeper);
        let can_join = |keeper: &KeeperId| self.can_join(*keeper, &gauge.disks, now);
        // Replicas of the same kind are spread first, since journals carry nearly all the bytes.
        let (mut alike, mut all) = (HashMap::new(), HashMap::new());
        for (group, placement) in &map.groups {
            for &keeper in &placement.wanted {
                *alike.entry((keeper, discriminant(group))).or_insert(0_usize) += 1;
                *all.entry(keeper).or_insert(0_usize) += 1;
            }
        }
        let load = |keeper: &KeeperId, like: GroupId| {
            (
                *alike.get(&(*keeper, discriminant(&like))).unwrap_or(&0),
                *all.get(keeper).unwrap_or(&0),
            )
        };
        let rebuilding =
            map.groups.values().filter(|placement| !placement.outgoing.is_empty()).count();
        let mut coming = BTreeMap::<KeeperId, u64>::new();
        for (group, Health { replica, .. }) in &self.health {
            let wanted = map.groups.get(group).into_iter().flat_map(|it| &it.wanted);
            for &keeper in wanted.filter(|it| !replica.voters.contains(it)) {
                let bytes = coming.entry(keeper).or_default();
                *bytes = bytes.saturating_add(replica.disk_bytes);
            }
        }
        let mut unplaced = None;
        let command = map.groups.iter().find_map(|(&group, placement)| {
            // Only a leader can copy the log, or change the members.
            let seine_replica::Status { voters, disk_bytes, .. } =
                &self.fresh_health(group, now)?.replica;
            let is_rebuilding = !placement.outgoing.is_empty();
            let spares = map.keepers.keys().filter(|keeper| {
                !placement.wanted.contains(keeper) && !is_dead(keeper) && self.is_up(**keeper, now)
            });
            let spares = spares.filter(|keeper| can_join(keeper));
            let (going, staying): (Vec<_>, Vec<_>) =
                placement.wanted.iter().copied().partition(|it| is_dead(it) || is_retired(it));
            let usual_free = staying.iter().filter_map(|it| gauge.disks.free_bytes(*it)).max();
            let has_room = |it: &&KeeperId| {
                let copies = total([*disk_bytes, coming.get(*it).copied().unwrap_or(0)]);
                // A disk like those of the other members must do for a replacement, however full they are.
                let left = gauge.disks.free_bytes(**it).and_then(|free| free.checked_sub(copies));
                let is_alike = left
                    .zip(usual_free)
                    .is_some_and(|(left, usual)| left >= usual - usual.min(copies) / 4);
                voters.contains(it)
                    || !going.is_empty() && is_alike
                    || copies <= gauge.disks.room_for_copies(map, **it)
            };
            let mut heirs = spares.clone().filter(|it| !is_retired(it)).peekable();
            if placement.wanted.iter().any(|it| is_dead(it) || is_retired(it))
                && heirs.peek().is_some()
                && !heirs.any(|it| has_room(&it))
            {
                unplaced = Some(group);
            }
            let is_cramped =
                |it: &KeeperId| gauge.keepers.is_cramped_by(*it, group, &placement.wanted);
            // A retired keeper that still runs is better than a dead one, and than no other.
            let spare = spares.filter(has_room).min_by_key(|keeper| {
                (is_retired(keeper), is_cramped(keeper), load(keeper, group))
            })?;
            let retired = placement.wanted.iter().find(|k| is_retired(k) && !is_retired(spare));
            let stuck = placement.wanted.iter().find(|k| !voters.contains(k) && !can_join(k));
            let gone = placement.wanted.iter().find(|keeper| is_dead(keeper)).or(stuck).or(retired);
            let all_up = placement.wanted.iter().all(|keeper| self.is_up(*keeper, now));
            let crowded = placement.wanted.iter().max_by_key(|keeper| load(keeper, group));
            let crowded = crowded.filter(|keeper| {
                let ((alike, all), (spare_alike, spare_all)) =
                    (load(keeper, group), load(spare, group));
                alike > spare_alike + 1 || alike > spare_alike && all > spare_all + 1
            });
            let small = placement
                .wanted
                .iter()
                .find(|it| gauge.keepers.needs_relief(**it, group, &[*spare]));
            let crowded = small.or(crowded).filter(|_| {
                rebuilding == 0
                    && !map.is_reshaping()
                    && all_up
                    && !is_retired(spare)
                    && !is_cramped(spare)
            });
            let replaced =
                gone.filter(|_| is_rebuilding || rebuilding < REBUILDING_GROUPS).or(crowded)?;
            let wanted = placement
                .wanted
                .iter()
                .map(|keeper| *if keeper == replaced { spare } else { keeper });
            let mut wanted: Vec<_> = wanted.collect();
            let others = || map.groups.iter().filter(|(other, _)| **other != group);
            wanted.sort_by_key(|keeper| others().filter(|(_, p)| p.wanted[0] == *keeper).count());
            Some(Command::Place { group, wanted })
        });
        self.unplaced = unplaced;
        command
    }
}

#[test]
fn two_keepers_of_one_name_and_address_are_named_and_one_that_restarts_is_not() {
    let keeper = KeeperInfo { name: "a".into(), address: "a".into() };
    let is_named = |run_at: fn(u64) -> u64| {
        let mut placer = Placer::default();
        (0..40).for_each(|nth| placer.hear_run(&keeper, run_at(nth), ms(200 * nth)));
        placer.double_of(keeper.id(), ms(8_000)).is_some()
    };
    assert!(is_named(|nth| nth % 2));
    assert!(!is_named(|nth| u64::from(nth > 18 && nth != 22)), "one word of it came late");
}
