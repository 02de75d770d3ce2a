//! Faults of the keepers' disks.

use std::time::Duration;

use super::{Havoc, is_keeper};
use crate::scenario::pick;
use crate::site::Site;
use crate::world::{ProcessId, Storage};

/// Three replicas with one destroyed and one restarted must wait for the destroyed one. So in a
/// storm, it comes back empty this long after the end, unless the run is over by then.
const REPLACED_BY_HAND_AFTER: Duration = Duration::from_secs(8);

impl Havoc {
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
        if self.damaged.len() < minority {
            self.damaged.insert(site.any(is_keeper)?);
        }
        site.world.rng.choice(&self.damaged).copied().filter(|id| self.destroyed != Some(*id))
    }

    pub(super) fn damage_disk(&mut self, site: &mut Site) -> Option<String> {
        let id = self.expendable(site)?;
        let (until, hardware, how) = (self.soon(site), site.hardware(id), site.world.rng.u8(..6));
        if how > 0 {
            site.world.kill(id);
            site.down_until[id] = until;
        }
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

    pub(super) fn destroy_keeper(&mut self, site: &mut Site) -> Option<String> {
        self.destroyed.is_none().then_some(())?;
        let spare = self.add_keeper(site)?;
        let Some(id) = self.expendable(site) else { return Some(spare) };
        site.world.cut_power(id);
        site.hardware(id).state().storage = Storage::default();
        site.down_until[id] = match site.is_storm() {
            true => self.heals_at + REPLACED_BY_HAND_AFTER,
            false => Duration::MAX - Duration::from_secs(1),
        };
        self.destroyed = Some(id);
        Some(format!("{spare}, and {} is destroyed", site.name(id)))
    }
}
