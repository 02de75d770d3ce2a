//! What happens to the ingresses of a live tap, and to their spools.

use std::time::Duration;

use seine_cluster::Request;
use seine_model::SECOND;

use super::{Nemesis, part};
use crate::scenario::{Feed, pick};
use crate::site::{Job, Site};
use crate::world::{LinkFault, ProcessId, Side, up_to};

const WRONG_CLOCK_OUTAGE: Duration = Duration::from_secs(3);

impl Site {
    /// In an outage, one ingress spools by one clock, and the next on its machine has another.
    pub fn spool_by_clocks(&mut self, first: ProcessId, errors_ns: [i64; 2], reboots: bool) {
        let (side, until) =
            (Side::from_iter(self.world.on_machine_of(first)), self.world.now + WRONG_CLOCK_OUTAGE);
        self.world.links.add_fault(side, side.others(), LinkFault::Cut, until);
        self.world.links.add_fault(side.others(), side, LinkFault::Cut, until);
        self.record.lock().clocks_were_set = true;
        for (step, error_ns) in errors_ns.into_iter().enumerate() {
            for id in self.world.on_machine_of(first) {
                self.world.kill(id);
                self.world.processes[id].wall_error_ns = error_ns;
            }
            if reboots && step == 1 {
                self.world.cut_power(first);
            }
            self.start(first);
            self.world.run_until(self.world.now + WRONG_CLOCK_OUTAGE * 2 / 3 * (1 - step as u32));
        }
    }

    /// As `seine seal --silent` does.
    pub fn give_up_silent_streams(&self, source: usize) {
        let mut record = self.record.lock();
        let (streams, name) =
            (self.silent_streams(&record, source), &self.scenario.sources[source].name);
        record.requests.push_back(Request::GiveUp { source: name.clone(), streams });
    }

    /// The first of a live source's three processes.
    fn any_tap(&mut self) -> Option<ProcessId> {
        let sources = self.scenario.sources.iter().enumerate();
        let live: Vec<_> = sources.filter(|(_, source)| source.feed == Feed::Live).collect();
        let (source, _) = self.world.rng.choice(live)?;
        Some(self.the(Job::Feeder(source)))
    }
}

impl Nemesis {
    /// The new process starts first. The old one may be told to stop at once, or not at all.
    pub(super) fn restart_tap(&mut self, site: &mut Site) -> Option<String> {
        let old = site.any_tap().filter(|&old| site.world.is_up(old))?;
        let new = Some(old + site.world.rng.usize(1..=2)).filter(|&new| !site.world.is_up(new))?;
        if new == old + 1 && site.scenario.sources[site.source_of(new)?].has_standby {
            return None;
        }
        site.start(new);
        // Its machine may come to hold frames that the other waits for.
        if new == old + 1 {
            site.down_until[new] = self.heals_at;
        }
        // One on another machine must first be heard of.
        if new == old + 2 && site.world.rng.bool() {
            site.world.run_until(site.world.now + Duration::from_millis(1));
            site.world.stop(old);
        }
        site.down_until[old] = self.soon(site).max(site.world.now + Duration::from_secs(1));
        Some(format!("{} is to succeed {}", site.name(new), site.name(old)))
    }

    /// One of a tap's ingresses is cut off, and meanwhile it or another is told to stop.
    pub fn stop_amid_cut(&mut self, site: &mut Site) -> Option<String> {
        let job = site.any_tap().map(|id| site.jobs[id])?;
        (site.running(|it| it == job).len() > 1).then_some(())?;
        let (away, stopped) = (site.any(|it| it == job)?, site.any(|it| it == job)?);
        let (until, side) = (self.soon(site), Side::from_iter([away]));
        let how = part(site, side, side.others(), until);
        let stop_at = site.world.now + up_to(Duration::from_secs(3), &mut site.world.rng);
        site.world.run_until(stop_at.min(until));
        site.world.stop(stopped);
        Some(format!("{} is stopped amid a cut of {}: {how}", site.name(stopped), site.name(away)))
    }

    /// For so long that provisional alerts begin.
    pub fn cut_tap_for_long(&mut self, site: &mut Site) -> Option<String> {
        let id = site.any_tap()?;
        let side = Side::from_iter(site.all(|job| job == site.jobs[id]));
        let until = site.world.now + Duration::from_millis(site.world.rng.u64(9_000..19_000));
        let how = part(site, side, side.others(), until.min(self.heals_at));
        Some(format!("the tap of {} is cut off for long: {how}", site.name(id)))
    }

    /// An ingress is given up though it is only cut off, so it returns.
    pub fn give_up_amid_cut(&mut self, site: &mut Site) -> Option<String> {
        let source =
            site.any_tap().and_then(|id| site.source_of(id)).filter(|_| site.is_storm())?;
        let away = site.any(|job| job == Job::Feeder(source))?;
        let (noticed_at, side) =
            (site.world.now + Duration::from_millis(2_500), Side::from_iter([away]));
        let until =
            Some(self.soon(site).max(noticed_at)).filter(|until| *until <= self.heals_at)?;
        let how = part(site, side, side.others(), until);
        site.world.run_until(noticed_at);
        site.give_up_silent_streams(source);
        site.record.lock().sources[source].was_sealed = true;
        Some(format!("{} is given up amid a cut: {how}", site.name(away)))
    }

    pub(super) fn spool_by_wrong_clock(&mut self, site: &mut Site) -> Option<String> {
        let has_time = site.is_storm() && site.world.now + WRONG_CLOCK_OUTAGE <= self.heals_at;
        let id = site.any_tap().filter(|&id| has_time && site.world.is_up(id))?;
        let rng = &mut site.world.rng;
        let errors = [0; 2].map(|_| pick(rng, &[0, 0, 5, -5, 3_600, -31_536_000]));
        let reboots = rng.bool();
        site.spool_by_clocks(id, errors.map(|error| error * SECOND as i64), reboots);
        Some(format!("{} has spooled by clocks {errors:?} s off; reboot: {reboots}", site.name(id)))
    }

    pub(super) fn damage_spool(&mut self, site: &mut Site) -> Option<String> {
        let id = site.any_tap().filter(|_| site.is_storm())?;
        let (spool, until) = (site.tap_machine(id)?.spool.clone(), self.soon(site));
        let how = match site.world.rng.u8(..3) {
            0 => {
                spool.lock().full_until = until;
                format!("takes no writes until {until:.3?}")
            }
            1 => spool.lock().corrupt(&mut site.world.rng).then(|| "is damaged".into())?,
            _ => {
                spool.lock().lose_key().then(|| site.world.kill(id))?;
                "loses its key in a restart".into()
            }
        };
        Some(format!("the spool of {} {how}", site.name(id)))
    }
}
