//! Faults of the keepers' disks.

use std::time::Duration;

use super::{Nemesis, is_keeper, is_whole};
use crate::scenario::pick;
use crate::site::Site;
use crate::world::{LinkFault, ProcessId, Side, Storage};

/// Keepers that restart may have to wait for one that is destroyed. So this long after a storm,
/// it comes back empty or the administrator presumes it lost.
const RESCUE_AFTER: Duration = Duration::from_secs(8);
/// Unlike `Duration::MAX`, which marks a spare that can still be added.
const FOR_GOOD: Duration = Duration::from_secs(1_000_000);

/// By then, no word of a keeper's health from before its damage is still on its way.
const REPAIR_SHOWS_AFTER: Duration = Duration::from_secs(4);

impl Nemesis {
    pub(super) fn slow_disk(&mut self, site: &mut Site) -> Option<String> {
        let id = site.any(is_keeper)?;
        let until = self.end(site, id);
        let sync_time = Duration::from_millis(pick(&mut site.world.rng, &[60, 300, 1_000, 3_000]));
        let hardware = site.hardware(id);
        let mut state = hardware.state();
        (state.slow_sync_time, state.slow_until) = (sync_time, until);
        Some(format!("{} takes {sync_time:?} to sync until {until:.3?}", site.name(id)))
    }

    pub(super) fn fill_disk(&mut self, site: &mut Site) -> Option<String> {
        let id = site.any(is_keeper)?;
        let until = self.end(site, id);
        site.hardware(id).state().full_until = until;
        Some(format!("the disk of {} is full until {until:.3?}", site.name(id)))
    }

    /// Keeps an old copy of each keeper's data, for a later roll-back.
    pub fn back_up(&mut self, site: &Site) {
        let copy = |id| (id, site.hardware(id).state().storage.copy());
        self.backups = site.running(is_keeper).into_iter().map(copy).collect();
    }

    fn expendable(&mut self, site: &mut Site) -> Option<ProcessId> {
        let minority = usize::from(site.scenario.charter.shape.replicas / 2);
        if let Some((asked_at, status)) = &site.record.lock().status
            && is_whole(status)
        {
            self.damaged.retain(|_, since| asked_at.saturating_sub(*since) < REPAIR_SHOWS_AFTER);
        }
        if self.damaged.len() < minority {
            self.damaged.entry(site.any(is_keeper)?).or_insert(site.world.now);
        }
        site.world.rng.choice(self.damaged.keys()).copied().filter(|id| self.destroyed != Some(*id))
    }

    /// Notes when the keeper can start its repair.
    fn mark_damaged(&mut self, id: ProcessId, until: Duration) {
        self.damaged.entry(id).and_modify(|since| *since = until.max(*since));
    }

    /// The worst time to lose a disk: some keepers have missed the newest entries, and all others
    /// that have them are then cut off. The damaged keeper and the laggards are a majority.
    pub(super) fn ambush(&mut self, site: &mut Site) -> Option<String> {
        let id = self.expendable(site).filter(|_| site.is_storm())?;
        let mut laggards = site.running(is_keeper);
        laggards.retain(|other| *other != id);
        site.world.rng.shuffle(&mut laggards);
        let minority = usize::from(site.scenario.charter.shape.replicas / 2);
        let informed = laggards.split_off(minority.min(laggards.len()));
        let sprung_at = (site.world.now + Duration::from_millis(600)).min(self.heals_at);
        let until = (sprung_at + Duration::from_millis(2_500)).min(self.heals_at);
        for (keepers, until) in [(laggards, sprung_at), (informed, until)] {
            let names: Vec<_> = keepers.iter().map(|&id| site.name(id)).collect();
            site.tell(format!("an ambush cuts off {names:?} until {until:.3?}"));
            let side = Side::from_iter(keepers);
            site.world.links.add_fault(side, side.others(), LinkFault::Cut, until);
            site.world.links.add_fault(side.others(), side, LinkFault::Cut, until);
            if site.world.now < sprung_at {
                self.backups.insert(id, site.hardware(id).state().storage.copy());
                site.world.run_until(sprung_at);
            }
        }
        site.world.kill(id);
        site.hardware(id).state().storage = self.backups.get(&id)?.copy();
        self.mark_damaged(id, until.max(site.down_until[id]));
        Some(format!("the disk of {} is rolled back", site.name(id)))
    }

    pub(super) fn damage_disk(&mut self, site: &mut Site) -> Option<String> {
        let id = self.expendable(site)?;
        let (until, hardware, how) = (self.soon(site), site.hardware(id), site.world.rng.u8(..6));
        if how > 0 {
            site.world.kill(id);
            site.down_until[id] = until;
        }
        // A flipped bit in use may stay unread, and so unrepaired, for any time.
        self.mark_damaged(id, if how == 0 { Duration::MAX } else { until });
        let storage = &mut hardware.state().storage;
        let how = match (how, self.backups.get(&id)) {
            (0 | 1, _) => {
                storage.corrupt(&mut site.world.rng);
                if how == 0 { "is corrupted in use" } else { "is corrupted" }
            }
            (3.., Some(backup)) => {
                *storage = backup.copy();
                "is rolled back"
            }
            _ => {
                *storage = Storage::default();
                "is wiped"
            }
        };
        Some(format!("the disk of {} {how}; it runs from {until:.3?}", site.name(id)))
    }

    pub(super) fn all_but_one_return(&mut self, site: &mut Site) -> Option<String> {
        let is_founded = site.record.lock().status.as_ref().is_some_and(|(_, all)| is_whole(all));
        (is_founded && site.is_storm() && self.destroyed.is_none()).then_some(())?;
        let spare = self.add_keeper(site)?;
        let Some(id) = self.expendable(site) else { return Some(spare) };
        let blackout = self.blackout(site)?;
        self.destroy(site, id);
        Some(format!("{spare}, {blackout}, and the disk of {} never returns", site.name(id)))
    }

    fn destroy(&mut self, site: &mut Site, id: ProcessId) {
        site.world.cut_power(id);
        site.hardware(id).state().storage = Storage::default();
        site.down_until[id] = FOR_GOOD;
        self.destroyed = Some(id);
        self.mark_damaged(id, Duration::MAX);
        let rescue_at = self.heals_at + RESCUE_AFTER;
        match (site.is_storm(), site.world.rng.bool()) {
            (true, true) => site.down_until[id] = rescue_at,
            (true, false) => site.record.lock().lost = Some((rescue_at, site.name(id).into())),
            (false, _) => {}
        }
    }

    pub(super) fn destroy_keeper(&mut self, site: &mut Site) -> Option<String> {
        // A founding needs all first keepers. Without one, the operator makes another cluster.
        (self.destroyed.is_none() && site.record.lock().is_founded).then_some(())?;
        let spare = self.add_keeper(site)?;
        let Some(id) = self.expendable(site) else { return Some(spare) };
        self.destroy(site, id);
        let mut unstarted = site.all(is_keeper);
        unstarted.retain(|&it| site.down_until[it] == site.world.now && !site.world.is_up(it));
        let Some(heir) = unstarted.pop().filter(|_| site.world.rng.bool()) else {
            return Some(format!("{spare}, and {} is destroyed", site.name(id)));
        };
        site.world.processes[heir].address = site.vacate(id);
        Some(format!("{spare} at the address of {}, which is destroyed", site.name(id)))
    }
}
