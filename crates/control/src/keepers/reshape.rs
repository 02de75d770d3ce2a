//! Takes each tier through the [steps](Step) of a reshape, until it has the wanted number of groups.
//! Each step is one entry of the log, and the groups keep saying how far they are, so a new leader
//! goes on where the last one stopped.

use std::collections::BTreeMap;

use crate::group::state_machine::{Context, Rejection};
use crate::message::control::Command;
use crate::message::layout::{Generation, GroupCount, Layout, Readiness, Step, Tier, Transition};
use crate::message::map::{GroupId, KeeperId, Placement};
use crate::message::status::{Reshape, ReshapeStep};
use crate::message::wire::WireError;
use crate::timers::DOWN_AFTER;
use crate::{Control, Leader, total};

impl Control {
    /// Only for new requests, since an earlier release may have logged a larger one.
    pub(crate) fn check_fit(&self, tier: Tier, count: u16) -> Result<(), Rejection> {
        let keepers = self.map.keepers.keys().filter(|it| !self.retired.contains(it)).count();
        // Beyond its tier's range it gets another refusal.
        let grows =
            (self.map.layout(tier).serving.count + 1..=tier.most(&self.map.shape)).contains(&count);
        if grows {
            tier.check_fit(count, self.map.shape.replicas, keepers).map_err(Rejection)
        } else {
            Ok(())
        }
    }

    pub(crate) fn ask_for(&mut self, counts: BTreeMap<Tier, GroupCount>) -> Result<(), Rejection> {
        for (tier, count) in counts.iter().filter_map(|(tier, count)| Some((*tier, count.0?))) {
            let (layout, most) = (self.map.layout(tier), tier.most(&self.map.shape));
            let advice = "for more, use `seine backup` and `seine restore`";
            if !(1..=most).contains(&count) {
                return Err(Rejection(format!(
                    "this cluster can have 1 to {most} {tier}; {advice}"
                )));
            } else if count != layout.serving.count && layout.unused.checked_add(count).is_none() {
                return Err(Rejection(format!("its {tier} have used up their numbers; {advice}")));
            }
        }
        for (tier, GroupCount(asked)) in counts {
            let layout = Layout { asked, ..self.map.layout(tier) };
            self.edit_map().layouts.insert(tier, layout);
        }
        Ok(())
    }

    /// No shard has passed the horizon, so all of them agree on what starts there.
    pub(crate) fn reshape(&mut self, tier: Tier, transition: Transition) -> Result<(), WireError> {
        let (mut layout, horizon, index) = (self.map.layout(tier), self.horizon, self.index);
        layout.step = match (layout.step, transition) {
            (Step::Steady, Transition::Found(members)) => {
                let next = Generation::new(layout.unused, members.len().try_into().unwrap_or(0));
                if !next.is_sound(tier.most(&self.map.shape)) || members.iter().any(Vec::is_empty) {
                    return Err(WireError::Malformed);
                }
                let placements = members.into_iter().map(Placement::founding);
                self.edit_map().groups.extend(next.groups(tier).zip(placements));
                layout.unused = next.numbers().end;
                Step::Founding(next)
            }
            (Step::Founding(next), Transition::Copy) => {
                Step::Copying(Generation { fed_from: horizon, ..next })
            }
            (Step::Copying(next), Transition::Switch(batches)) => {
                if tier == Tier::Journals {
                    let map = self.edit_map();
                    map.sources.iter_mut().for_each(|(&id, it)| it.journal = next.journal_of(id));
                    map.former_batches = batches;
                } else if let Some((id, _)) = &mut self.wait.scout {
                    // It has passed the horizon on the former partitions.
                    *id = index;
                }
                let next = Generation { serves_from: horizon, ..next };
                Step::Retiring(std::mem::replace(&mut layout.serving, next))
            }
            (Step::Founding(it) | Step::Copying(it) | Step::Retiring(it), Transition::End) => {
                let map = self.edit_map();
                it.groups(tier).for_each(|group| drop(map.groups.remove(&group)));
                if tier == Tier::Journals {
                    map.former_batches.clear();
                }
                Step::Steady
            }
            _ => return Err(WireError::Malformed),
        };
        self.edit_map().layouts.insert(tier, layout);
        Ok(())
    }
}

impl Leader {
    pub(crate) fn plan_reshapes(&mut self, control: &Control, context: &mut Context) {
        self.following.read(control, &self.placer, context.now.uptime);
        self.readiness.retain(|group, _| control.map.groups.contains_key(group));
        for tier in Tier::ALL {
            if let Some(transition) = self.transition(tier, control, context) {
                tracing::info!(%tier, ?transition, "a reshape goes on");
                context.propose(&Command::Reshape(tier, transition));
            }
        }
    }

    pub(crate) fn reshapes(&self, control: &Control, context: &Context) -> Vec<Reshape> {
        let under_way = Tier::ALL.into_iter().filter_map(|tier| {
            let Layout { serving, step, .. } = control.map.layout(tier);
            let wanted = self.following.wanted(tier, control, context.now.uptime);
            let (from, to, step) = match step {
                Step::Steady if wanted == serving.count => return None,
                Step::Steady => {
                    let lack = self.choose_members(tier, wanted, control, context).err();
                    (serving.count, wanted, lack.unwrap_or(ReshapeStep::Founding))
                }
                Step::Founding(next) => (serving.count, next.count, ReshapeStep::Founding),
                Step::Copying(next) => (serving.count, next.count, ReshapeStep::Copying),
                Step::Retiring(former) => (former.count, serving.count, ReshapeStep::Retiring),
            };
            Some(Reshape { tier, from, to, step })
        });
        under_way.collect()
    }

    fn transition(&self, tier: Tier, control: &Control, context: &Context) -> Option<Transition> {
        let (Layout { serving, step, unused, .. }, now) =
            (control.map.layout(tier), context.now.uptime);
        let wanted = self.following.wanted(tier, control, now);
        let is_led = |group: &GroupId| self.placer.fresh_health(*group, now).is_some();
        // A new group needs all of its founders.
        let is_stuck = |group: GroupId| {
            let mut founders = control.map.groups[&group].founders.iter();
            now - context.since >= DOWN_AFTER
                && !is_led(&group)
                && !founders.all(|&keeper| self.may_found(keeper, control, context))
        };
        match step {
            Step::Steady if wanted == serving.count || unused.checked_add(wanted).is_none() => None,
            Step::Steady => {
                self.choose_members(tier, wanted, control, context).ok().map(Transition::Found)
            }
            Step::Founding(next) if next.count != wanted || next.groups(tier).any(is_stuck) => {
                Some(Transition::End)
            }
            Step::Founding(next) => {
                next.groups(tier).all(|group| is_led(&group)).then_some(Transition::Copy)
            }
            // The journals have closed by now, so for them there is no way back.
            Step::Copying(next) if tier == Tier::Partitions && next.count != wanted => {
                Some(Transition::End)
            }
            Step::Copying(next) => {
                let mut all = BTreeMap::new();
                for group in witnesses(tier, serving, next) {
                    let Readiness::ToSwitch(batches) = self.readiness.get(&group)? else {
                        return None;
                    };
                    all.extend(batches);
                }
                Some(Transition::Switch(all))
            }
            Step::Retiring(former) => witnesses(tier, former, serving)
                .all(|group| self.readiness.get(&group) == Some(&Readiness::ToEnd))
                .then_some(Transition::End),
        }
    }

    fn may_found(&self, keeper: KeeperId, control: &Control, context: &Context) -> bool {
        let now = context.now.uptime;
        self.placer.is_up(keeper, now)
            && !control.retired.contains(&keeper)
            && self.placer.can_join(keeper, &self.gauge.disks, now)
    }

    /// Spreads so many groups and their leaders evenly, or says what is lacking.
    fn choose_members(
        &self,
        tier: Tier,
        count: u16,
        control: &Control,
        context: &Context,
    ) -> Result<Vec<Vec<KeeperId>>, ReshapeStep> {
        let (map, now) = (&control.map, context.now.uptime);
        let central = &map.groups[&GroupId::Central].wanted;
        let placements = || map.groups.values();
        let fit = map.keepers.keys().filter(|&&keeper| self.may_found(keeper, control, context));
        let mut loads = Vec::from_iter(fit.map(|&keeper| Load {
            keeper,
            is_cut: self.placer.cut_from(keeper, now).is_some(),
            holds: (0, placements().filter(|it| it.wanted.contains(&keeper)).count()),
            leads: (0, placements().filter(|it| it.wanted[0] == keeper).count()),
            room_bytes: self.gauge.keepers.room_bytes(keeper),
            // The other half is for the traffic.
            disk_bytes: self.gauge.disks.spare_bytes(map, keeper).unwrap_or(u64::MAX) / 2,
        }));
        let has_heard_all = loads.len() + control.retired.len() >= map.keepers.len()
            || now - context.since >= DOWN_AFTER;
        if loads.len() < central.len() || !has_heard_all || control.check_fit(tier, count).is_err()
        {
            return Err(ReshapeStep::NeedsKeepers);
        } else if loads.len() == central.len() {
            // As at the founding, the stages of a path then share a leader.
            loads.sort_by_key(|load| central.iter().position(|it| *it == load.keeper));
            loads.iter_mut().enumerate().for_each(|(nth, load)| load.leads.1 = nth);
        }
        let state_bytes = match tier {
            Tier::Journals => 0,
            Tier::Partitions => total(self.sources.latest_saved(control).partition_bytes.clone()),
        };
        let bytes = state_bytes / u64::from(count);
        let health = |group| self.placer.health.get(&group).ok_or(ReshapeStep::NeedsKeepers);
        let logs =
            map.layout(tier).serving.groups(tier).map(|it| Ok(health(it)?.replica.disk_bytes));
        let copy_bytes = total(logs.collect::<Result<Vec<_>, _>>()?) / u64::from(count);
        let grows = count > map.layout(tier).serving.count;
        let lack = |load: &Load| match self.gauge.keepers.most_replicas(load.keeper) {
            most if grows && load.holds.0 + load.holds.1 >= most => Some(ReshapeStep::NeedsMemory),
            _ => (load.disk_bytes < copy_bytes.max(1)).then_some(ReshapeStep::NeedsDisk),
        };
        let unfit = |load: &Load| (lack(load).is_some(), load.is_cut);
        let choose = |_| {
            loads.sort_by_key(|load| (unfit(load), load.room_bytes < bytes, load.leads));
            let (leader, others) = loads.split_first_mut().ok_or(ReshapeStep::NeedsKeepers)?;
            leader.room_bytes =
                leader.room_bytes.checked_sub(bytes).ok_or(ReshapeStep::NeedsMemory)?;
            leader.leads.0 += 1;
            others.sort_by_key(|load| (unfit(load), load.holds));
            let members = &mut loads[..central.len()];
            for load in members.iter_mut() {
                lack(load).map_or(Ok(()), Err)?;
                load.holds.0 += 1;
                load.disk_bytes -= copy_bytes;
            }
            Ok(members.iter().map(|load| load.keeper).collect())
        };
        let members = (0..count).map(choose).collect::<Result<Vec<_>, _>>()?;
        let saved = self.sources.latest_saved(control);
        if tier == Tier::Partitions
            && self.gauge.keepers.would_overfill(&members, control, saved, &self.placer)
        {
            return Err(ReshapeStep::NeedsMemory);
        }
        Ok(members)
    }
}

struct Load {
    keeper: KeeperId,
    is_cut: bool,
    /// Of the new groups, and of all others.
    holds: (usize, usize),
    leads: (usize, usize),
    room_bytes: u64,
    disk_bytes: u64,
}

/// The groups that know how far a reshape is. Cells are whole where they arrive, and a journal knows
/// what it has yet to send.
fn witnesses(tier: Tier, old: Generation, new: Generation) -> impl Iterator<Item = GroupId> {
    if tier == Tier::Journals { old } else { new }.groups(tier)
}
