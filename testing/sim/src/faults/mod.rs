//! What goes wrong in a run, and what its operators do meanwhile.

mod disks;
mod operations;
mod taps;

use std::collections::BTreeMap;
use std::time::Duration;

use seine_cluster::status::Status;
use seine_cluster::{Address, Request};
use seine_model::SECOND;
use seine_rules::RuleSet;

use crate::scenario::{FaultLevel, pick};
use crate::site::{Job, Site};
use crate::slow_shard::SlowShard;
use crate::users::{Feeder, Startup};
use crate::world::{LinkFault, ProcessId, Side, Storage, up_to};

/// Does its harm and says what that was, or finds nothing to harm.
pub type Action = fn(&mut Nemesis, &mut Site) -> Option<String>;

pub const FAULTS: &[Action] = &[
    Nemesis::crash,
    Nemesis::crash,
    Nemesis::crash,
    Nemesis::pause,
    Nemesis::starve,
    Nemesis::slow_shard,
    Nemesis::part_runners,
    Nemesis::blackout,
    Nemesis::isolate,
    Nemesis::split,
    Nemesis::cut_one_link,
    Nemesis::shake_links,
    Nemesis::second_writer,
    Nemesis::slow_disk,
    Nemesis::fill_disk,
    Nemesis::damage_disk,
    Nemesis::damage_disk,
    Nemesis::destroy_keeper,
    Nemesis::all_but_one_return,
    Nemesis::move_keeper,
    Nemesis::ambush,
    Nemesis::seal,
    Nemesis::damage_spool,
    Nemesis::spool_by_wrong_clock,
];

pub use operations::OPERATIONS;

const LONGEST_OUTAGE: Duration = Duration::from_secs(7);

/// Injects faults and operations, as in Jepsen.
pub struct Nemesis {
    /// No fault lasts beyond this.
    pub heals_at: Duration,
    /// A keeper that is gone for good, whose replicas must be rebuilt.
    pub destroyed: Option<ProcessId>,
    /// The keepers whose disks may be damaged, and since when. They are a minority of any group.
    damaged: BTreeMap<ProcessId, Duration>,
    backups: BTreeMap<ProcessId, Storage>,
    rules: RuleSet,
}

fn is_node(job: Job) -> bool {
    matches!(job, Job::Keeper(_) | Job::Worker(_))
}

fn is_keeper(job: Job) -> bool {
    matches!(job, Job::Keeper(_))
}

/// Whether every group has all its copies.
pub fn is_whole(status: &Status) -> bool {
    status.groups.iter().all(|group| {
        !group.rebuilding && group.members.iter().all(|name| group.caught_up.contains(name))
    })
}

impl Site {
    fn any(&mut self, is_it: impl Fn(Job) -> bool) -> Option<ProcessId> {
        let running = self.running(is_it);
        self.world.rng.choice(running)
    }

    /// Keepers most often, and among them leaders.
    fn victim(&mut self) -> Option<ProcessId> {
        if self.scenario.archivers > 0 && self.world.rng.u8(..3) == 0 {
            return self.any(|job| job == Job::Archiver);
        }
        match self.world.rng.u8(..10) {
            0..2 => self.leader(),
            2..5 => self.any(is_keeper),
            5..7 => self.any(|job| matches!(job, Job::Worker(_))),
            7..9 => self.any(|job| matches!(job, Job::Feeder(_))),
            _ => self.any(|job| job == Job::Follower),
        }
    }

    fn leader(&mut self) -> Option<ProcessId> {
        let record = self.record.lock();
        let group = self.world.rng.choice(&record.status.as_ref()?.1.groups)?;
        self.world.find(group.leader.as_ref()?).filter(|&id| self.world.is_up(id))
    }

    fn name(&self, id: ProcessId) -> &str {
        &self.world.processes[id].name
    }

    /// Gives a keeper that is down a new address, and returns the old one.
    pub fn vacate(&mut self, id: ProcessId) -> Address {
        let address = &mut self.world.processes[id].address;
        std::mem::replace(address, format!("{address}'").into())
    }

    fn is_storm(&self) -> bool {
        self.scenario.fault_level == FaultLevel::Storm
    }
}

impl Nemesis {
    pub fn new(site: &Site, heals_at: Duration) -> Self {
        let (damaged, backups) = Default::default();
        let rules = site.scenario.charter.rules.clone();
        Self { heals_at, destroyed: None, damaged, backups, rules }
    }

    /// The end of something that the cluster can only wait out.
    fn soon(&self, site: &mut Site) -> Duration {
        let longest = LONGEST_OUTAGE / pick(&mut site.world.rng, &[1, 3, 3, 30]);
        (site.world.now + up_to(longest, &mut site.world.rng)).min(self.heals_at)
    }

    /// The end of a fault of this process. As a run's only fault, that of a node may stay.
    fn end(&self, site: &mut Site, id: ProcessId) -> Duration {
        let stays = !site.is_storm() && is_node(site.jobs[id]) && site.world.rng.bool();
        if stays { self.heals_at } else { self.soon(site) }
    }

    fn crash(&mut self, site: &mut Site) -> Option<String> {
        let id = site.victim()?;
        let until = self.end(site, id);
        Some(format!("{} until {until:.3?}", bring_down(site, id, until)))
    }

    /// Mostly an archiver dies, and otherwise the archive takes no writes, or the history is switched.
    pub fn trouble_history(&mut self, site: &mut Site) -> Option<String> {
        let until = self.soon(site);
        match site.world.rng.u8(..8) {
            0 => {
                self.rules.history ^= true;
                site.record.lock().requests.push_back(Request::History(self.rules.history));
                Some(format!("the history is on: {}", self.rules.history))
            }
            1..3 => {
                site.record.lock().archive.fails_until = until;
                Some(format!("the archive fails until {until:.3?}"))
            }
            _ => site.any(|job| job == Job::Archiver).map(|id| bring_down(site, id, until)),
        }
    }

    fn pause(&mut self, site: &mut Site) -> Option<String> {
        let id = site.victim()?;
        let until = self.end(site, id);
        site.world.processes[id].paused_until = until;
        Some(format!("{} is paused until {until:.3?}", site.name(id)))
    }

    fn starve(&mut self, site: &mut Site) -> Option<String> {
        let id = site.victim()?;
        let until = self.end(site, id);
        let turn = Duration::from_millis(pick(&mut site.world.rng, &[30, 150, 600]));
        site.world.processes[id].starved = (turn, until);
        // The mildest kind is a host's doing.
        if turn.as_millis() == 30 {
            site.world.processes[id].stolen = site.world.now..until;
        }
        Some(format!("{} is starved, {turn:?} a turn, until {until:.3?}", site.name(id)))
    }

    fn slow_shard(&mut self, site: &mut Site) -> Option<String> {
        let shard = site.world.rng.u16(..site.scenario.charter.shape.shards);
        let turn = Duration::from_millis(pick(&mut site.world.rng, &[100, 1_000, 7_000]));
        let until = self.soon(site);
        *site.slow_shard.lock() = SlowShard { shard, turn, until };
        Some(format!("shard {shard} takes {turn:?} a turn until {until:.3?}"))
    }

    /// A node's runners stand still beside its shards, or go on beside those that replace them.
    fn part_runners(&mut self, site: &mut Site) -> Option<String> {
        let id = site.any(|job| matches!(job, Job::Worker(_)))?;
        let (until, panel) = (self.soon(site), site.runners[&id].clone());
        let (what, time) = match site.world.rng.bool() {
            true => ("runners", panel.paused_until),
            false => ("shards", panel.alone_until),
        };
        *time.lock() = until;
        Some(format!("only the {what} of {} are paused until {until:.3?}", site.name(id)))
    }

    pub fn blackout(&mut self, site: &mut Site) -> Option<String> {
        let spared = site.world.rng.bool();
        let hit = |job| job != Job::Administrator && (is_keeper(job) || !spared);
        let until = self.soon(site);
        for id in site.running(hit) {
            site.world.cut_power(id);
            if site.down_until[id] < Duration::MAX {
                site.down_until[id] =
                    until + up_to(Duration::from_millis(300), &mut site.world.rng);
            }
        }
        let who = if spared { "all keepers" } else { "all machines" };
        Some(format!("{who} lose power until {until:.3?}"))
    }

    /// Nobody here changes the seeds, so only one moves in a run, and never the last that is known.
    fn move_keeper(&mut self, site: &mut Site) -> Option<String> {
        let has_others = site.scenario.charter.shape.replicas > 1;
        (has_others && site.world.processes.iter().all(|it| it.address == it.name)).then_some(())?;
        let id = site.any(is_keeper)?;
        let outage = if site.is_storm() && site.world.rng.bool() {
            self.blackout(site)?
        } else {
            site.world.kill(id);
            site.down_until[id] = self.soon(site);
            "it is killed".into()
        };
        site.vacate(id);
        Some(format!("{} moves to a new address: {outage}", site.name(id)))
    }

    fn isolate(&mut self, site: &mut Site) -> Option<String> {
        let id = site.victim()?;
        let (until, side) = (self.end(site, id), Side::from_iter([id]));
        let how = part(site, side, side.others(), until);
        Some(format!("{} and the rest: {how}", site.name(id)))
    }

    fn split(&mut self, site: &mut Site) -> Option<String> {
        let mut ids = site.running(|_| true);
        ids.retain(|_| site.world.rng.u8(..3) == 0);
        let (until, side) = (self.soon(site), Side::from_iter(ids.iter().copied()));
        let how = part(site, side, side.others(), until);
        let names: Vec<_> = ids.iter().map(|&id| site.name(id)).collect();
        Some(format!("{names:?} and the rest: {how}"))
    }

    fn cut_one_link(&mut self, site: &mut Site) -> Option<String> {
        let (keeper, other) = (site.leader()?, site.victim()?);
        let until = self.end(site, keeper);
        let how = part(site, Side::from_iter([keeper]), Side::from_iter([other]), until);
        Some(format!("{} and {}: {how}", site.name(keeper), site.name(other)))
    }

    fn shake_links(&mut self, site: &mut Site) -> Option<String> {
        let (id, until, is_storm) = (site.victim()?, self.soon(site), site.is_storm());
        let rng = &mut site.world.rng;
        let delay = Duration::from_millis(pick(rng, &[5, 50, 300]));
        let flaky = LinkFault::Flaky { delay, percent: pick(rng, &[0, 2, 10, 30]) };
        let (everywhere, all) = (is_storm && rng.bool(), Side::default().others());
        let side = if everywhere { all } else { Side::from_iter([id]) };
        site.world.links.add_fault(side, all, flaky, until);
        site.world.links.add_fault(all, side, flaky, until);
        let whose = if everywhere { "everyone" } else { site.name(id) };
        Some(format!("the links of {whose} are {flaky:?} until {until:.3?}"))
    }

    fn second_writer(&mut self, site: &mut Site) -> Option<String> {
        let first = site.any(|job| matches!(job, Job::Feeder(_)))?;
        let source = site.source_of(first).filter(|_| site.tap_machine(first).is_none())?;
        let machines = site.all(|job| job == Job::Feeder(source));
        let second = machines.into_iter().find(|&id| !site.world.is_up(id))?;
        // A standby waits for ever for a source that was never registered.
        let is_known = {
            let ingested = &site.record.lock().sources[source];
            ingested.first_session.is_some() || ingested.confirmed_batches > 0
        };
        let (startup, how) = if is_known && site.world.rng.bool() {
            let until = self.soon(site);
            (Startup::Standby, format!("stands by, and {}", bring_down(site, first, until)))
        } else if site.world.rng.bool() {
            (Startup::Repeat, "takes the source for an earlier file".into())
        } else {
            (Startup::Claim, "takes the source".into())
        };
        let feeder = Feeder::new(site.env(second), source, startup, site.spool_of(second));
        site.world.start(second, Box::new(feeder));
        Some(format!("{} {how}", site.name(second)))
    }

    /// Its writer is not gone after all, so the source comes back, perhaps with late frames.
    fn seal(&mut self, site: &mut Site) -> Option<String> {
        let number = site.world.rng.usize(..site.scenario.sources.len());
        let source = site.is_storm().then(|| site.scenario.sources[number].name.clone())?;
        let mut record = site.record.lock();
        record.sources[number].was_sealed = true;
        record.requests.push_back(Request::Seal { source: source.clone(), session: None });
        Some(format!("{source} is sealed"))
    }

    fn jump_clock(&mut self, site: &mut Site) -> Option<String> {
        let id = site.victim()?;
        let most = pick(&mut site.world.rng, &[SECOND / 2, 5 * SECOND, 7_200 * SECOND]) as i64;
        let error_ns = site.world.rng.i64(-most..most);
        for on_it in site.world.on_machine_of(id) {
            site.world.processes[on_it].wall_error_ns = error_ns;
        }
        site.record.lock().clocks_were_set = true;
        site.record.lock().keeper_clocks_were_set |= is_keeper(site.jobs[id]);
        Some(format!("the clock of {} is now {} ms off", site.name(id), error_ns / 1_000_000))
    }
}

fn bring_down(site: &mut Site, id: ProcessId, until: Duration) -> String {
    if site.down_until[id] < Duration::MAX {
        site.down_until[id] = until;
    }
    let how = match site.world.rng.u8(..3) {
        0 if is_keeper(site.jobs[id]) => {
            site.hardware(id).state().fuse = Some(site.world.rng.u32(1..8));
            "will lose power in a write"
        }
        1 => {
            site.world.cut_power(id);
            "loses power"
        }
        _ => {
            site.world.kill(id);
            "is killed"
        }
    };
    format!("{} {how}", site.name(id))
}

fn part(site: &mut Site, first: Side, second: Side, until: Duration) -> String {
    let fault = pick(&mut site.world.rng, &[LinkFault::Cut, LinkFault::Stall]);
    let ways = pick(&mut site.world.rng, &["both ways", "both ways", "outwards", "inwards"]);
    if ways != "inwards" {
        site.world.links.add_fault(first, second, fault, until);
    }
    if ways != "outwards" {
        site.world.links.add_fault(second, first, fault, until);
    }
    format!("{fault:?} {ways} until {until:.3?}")
}
