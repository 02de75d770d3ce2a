//! A cluster that grows, so that its groups leave their founders, and then loses whole placements
//! for longer than control waits.

use std::time::Duration;

use seine_cluster::Request;

use super::Run;
use crate::check::Violation;
use crate::faults::is_whole;
use crate::scenario::pick;
use crate::site::Job;
use crate::world::{LinkFault, ProcessId, Side, up_to};

/// Control starts the next move well within this.
const BALANCED_AFTER: Duration = Duration::from_secs(2);
const GROWS_WITHIN: Duration = Duration::from_secs(120);

impl Run {
    pub(super) fn grow_and_lose_placements(&mut self) -> Result<(), Violation> {
        self.grow()?;
        for _ in 0..2 {
            let Some((_, status)) = self.site.record.lock().status.clone() else { break };
            let rng = &mut self.site.world.rng;
            let group = rng.choice(&status.groups).expect("there are groups");
            let group = pick(rng, &["alert-log", &group.name]);
            let length = Duration::from_secs(pick(rng, &[3, 20, 20, 120]));
            let (is_retired, warning) = (rng.bool(), up_to(Duration::from_millis(400), rng));
            let members = self.members(group);
            if is_retired {
                self.retire(&members);
                self.wait_until(self.site.world.now + warning, |_| None)?;
            }
            self.take_away(&members, length)?;
        }
        Ok(())
    }

    fn grow(&mut self) -> Result<(), Violation> {
        for id in self.site.all(|job| matches!(job, Job::Keeper(_))) {
            if self.site.down_until[id] == Duration::MAX {
                self.site.down_until[id] = self.site.world.now;
            }
        }
        self.site.tell("all spare keepers are added".into());
        self.wait_for_moves()
    }

    fn wait_for_moves(&mut self) -> Result<(), Violation> {
        let is_moving = |run: &Self| {
            let record = run.site.record.lock();
            record.status.as_ref().is_none_or(|(_, status)| !is_whole(status)).then_some(())
        };
        let until = self.site.world.now + GROWS_WITHIN;
        while self.site.world.now < until
            && self.wait_until(self.site.world.now + BALANCED_AFTER, is_moving)?
        {}
        Ok(())
    }

    pub fn members(&self, name: &str) -> Vec<ProcessId> {
        let record = self.site.record.lock();
        let groups = record.status.iter().flat_map(|(_, status)| &status.groups);
        let members = groups.filter(|group| group.name == name).flat_map(|group| &group.members);
        members.filter_map(|name| self.site.world.find(name)).collect()
    }

    fn retire(&mut self, keepers: &[ProcessId]) {
        for &id in keepers {
            let keeper = self.site.world.processes[id].name.to_string();
            self.site.record.lock().requests.push_back(Request::Retire { keeper, retired: true });
        }
    }

    fn take_away(&mut self, keepers: &[ProcessId], length: Duration) -> Result<(), Violation> {
        let site = &mut self.site;
        let (until, how) = (site.world.now + length, site.world.rng.u8(..3));
        let side = Side::from_iter(keepers.iter().copied());
        for &id in keepers {
            match how {
                0 => {
                    site.world.cut_power(id);
                    site.down_until[id] = site.down_until[id].max(until);
                }
                1 => site.world.processes[id].paused_until = until,
                _ => {
                    site.world.links.add_fault(side, side.others(), LinkFault::Cut, until);
                    site.world.links.add_fault(side.others(), side, LinkFault::Cut, until);
                }
            }
        }
        let names: Vec<_> = keepers.iter().map(|&id| &site.world.processes[id].name).collect();
        let how = ["without power", "paused", "cut off"][usize::from(how)];
        site.tell(format!("the whole placement {names:?} is {how} until {until:.3?}"));
        self.nemesis.heals_at = until;
        self.wait_until(until, |_| None)?;
        self.wait_for_moves()?;
        self.nemesis.heals_at = self.site.world.now;
        self.converge()
    }
}

#[cfg(test)]
mod tests;
