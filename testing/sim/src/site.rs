//! The machines of a run, and the supervisor that starts their processes again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seine_cluster::status::Standing;
use seine_cluster::{
    Charter, Claim, Clocks, Keeper, KeeperInfo, Request, WorkerNode, WorkerOptions,
};
use seine_model::Role;

use crate::scenario::{self, Feed, Scenario, WARM_UP};
use crate::slow_shard::{SlowShard, WatchedWorker, bill_packets};
use crate::users::{
    Administrator, AlertPrinter, ClientEnv, Feeder, Ingested, ProvisionalPrinter, Record, Startup,
    TapFeeder, TapMachine,
};
use crate::world::{
    Hardware, Limits, Links, ProcessId, Program, RunnersPanel, SimulatedRunners, SpoolState, World,
    processor_times,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    Keeper(usize),
    Worker(usize),
    /// Each source has two machines. A live one has a third process, on the first machine.
    Feeder(usize),
    Archiver,
    Follower,
    ProvisionalFollower,
    /// Reads the whole log once.
    Auditor,
    Administrator,
    UnauthorizedClient,
}

impl Program for Keeper {
    fn has_exited(&self) -> bool {
        self.refusal().is_some()
    }
}

pub struct Site {
    pub world: World,
    pub scenario: Arc<Scenario>,
    pub record: Arc<Mutex<Record>>,
    pub jobs: Vec<Job>,
    /// No process is started before its time here.
    pub down_until: Vec<Duration>,
    /// Of keepers whose folders were made for another cluster.
    pub other_charters: BTreeMap<ProcessId, Charter>,
    pub other_memory: BTreeMap<ProcessId, seine_cluster::MemoryLimit>,
    /// By worker node.
    pub runners: BTreeMap<ProcessId, RunnersPanel>,
    pub slow_shard: Arc<Mutex<SlowShard>>,
    /// How many more times a worker node pays for each packet.
    pub slowdowns: BTreeMap<ProcessId, Arc<Mutex<u32>>>,
    /// The most state that any worker node has held.
    pub peak_state_bytes: Arc<Mutex<u64>>,
}

/// `SIM_DRAW` gives every run other delays and timers, as any change of a message would.
fn redrawn(mut rng: fastrand::Rng) -> fastrand::Rng {
    let Ok(draw) = std::env::var("SIM_DRAW") else { return rng };
    fastrand::Rng::with_seed(rng.u64(..) ^ draw.parse::<u64>().expect("SIM_DRAW is a number"))
}

impl Site {
    pub fn new(scenario: Scenario, rng: fastrand::Rng) -> Self {
        seine_rules::Program::keep_apart_on_this_thread();
        let claim = |source: &scenario::Source| Claim {
            name: source.name.clone(),
            live: false,
            after_session: None,
        };
        let sources =
            scenario.sources.iter().filter(|s| s.registers_with_others()).map(claim).collect();
        let record = Record {
            requests: [Request::Register { sources, writer: 1 }].into(),
            sources: scenario.sources.iter().map(|_| Ingested::default()).collect(),
            overloaded: scenario
                .overload
                .as_ref()
                .map_or(0..0, |it| scenario.wall(it.span.start)..scenario.wall(it.span.end)),
            ..Record::default()
        };
        let scenario = Arc::new(scenario);
        let limits = Limits::new(&scenario.charter.shape.tuning);
        let mut site = Self {
            world: World::new(redrawn(rng), scenario.epoch(), Links::new(scenario.latency), limits),
            scenario: scenario.clone(),
            record: Arc::new(Mutex::new(record)),
            jobs: Vec::new(),
            down_until: Vec::new(),
            other_charters: BTreeMap::new(),
            other_memory: BTreeMap::new(),
            runners: BTreeMap::new(),
            slow_shard: Arc::default(),
            slowdowns: BTreeMap::new(),
            peak_state_bytes: Arc::default(),
        };
        let (at_once, never) = (Duration::ZERO, Duration::MAX);
        let founders = scenario.charter.founders.len();
        for number in 0..founders + scenario.spare_keepers {
            let from = if number < founders { at_once } else { never };
            let id = site.add(Job::Keeper(number), &scenario::keeper(number).name, from);
            site.hardware(id).state().sync_time = scenario.sync_time;
            site.hardware(id).state().job_time = 10 * scenario.sync_time;
        }
        for number in 0..scenario.worker_nodes.len() {
            site.add(Job::Worker(number), &format!("worker{number}"), at_once);
        }
        for (number, source) in scenario.sources.iter().enumerate() {
            let from = source.joins_at.unwrap_or(WARM_UP - Duration::from_millis(300));
            let mut add = |name, from| {
                site.add(Job::Feeder(number), &format!("{}-{name}", source.name), from)
            };
            let (a, b) = (add("a", from), add("b", if source.has_standby { from } else { never }));
            if source.feed == Feed::Live {
                let (c, [first, second]) =
                    (add("c", never), <[Arc<Mutex<SpoolState>>; 2]>::default());
                for (id, spool) in [(a, first.clone()), (b, second), (c, first)] {
                    site.world.processes[id].spool = Some(spool);
                }
            } else {
                [a, b]
                    .into_iter()
                    .for_each(|id| site.world.processes[id].spool = Some(Arc::default()));
            }
        }
        site.add(Job::Follower, "follower", at_once);
        site.add(Job::Administrator, "administrator", at_once);
        site.add(Job::Auditor, "auditor", never);
        site.add(Job::UnauthorizedClient, "unauthorized", never);
        site.add(Job::ProvisionalFollower, "provisional", at_once);
        for number in 0..scenario.archivers {
            site.add(Job::Archiver, &format!("archiver{number}"), at_once);
        }
        site
    }

    pub fn add(&mut self, job: Job, name: &str, from: Duration) -> ProcessId {
        self.jobs.push(job);
        self.down_until.push(from);
        let role = match job {
            Job::Keeper(_) => Role::Keeper,
            Job::Worker(_) => Role::Worker,
            Job::Feeder(_) => Role::Ingress,
            Job::Archiver => Role::Archiver,
            Job::Administrator => Role::Operator,
            Job::Follower | Job::ProvisionalFollower | Job::Auditor | Job::UnauthorizedClient => {
                Role::Reader
            }
        };
        self.world.add(name, role)
    }

    pub fn all(&self, is_it: impl Fn(Job) -> bool) -> Vec<ProcessId> {
        (0..self.jobs.len()).filter(|&id| is_it(self.jobs[id])).collect()
    }

    pub fn running(&self, is_it: impl Fn(Job) -> bool) -> Vec<ProcessId> {
        self.all(is_it).into_iter().filter(|&id| self.world.is_up(id)).collect()
    }

    pub fn the(&self, job: Job) -> ProcessId {
        self.all(|other| other == job)[0]
    }

    pub fn hardware(&self, keeper: ProcessId) -> Hardware {
        self.world.processes[keeper].hardware.clone().expect("keepers have disks")
    }

    pub fn source_of(&self, id: ProcessId) -> Option<usize> {
        if let Job::Feeder(source) = self.jobs[id] { Some(source) } else { None }
    }

    pub fn spool_of(&self, id: ProcessId) -> Arc<Mutex<SpoolState>> {
        self.world.processes[id].spool.clone().expect("a feeder's machine has a spool")
    }

    pub fn tap_machine(&self, id: ProcessId) -> Option<TapMachine> {
        let process = &self.world.processes[id];
        let series = (self.world.on_machine_of(id)[0] as u64) << 32 | process.boots;
        let source =
            self.source_of(id).filter(|&it| self.scenario.sources[it].feed == Feed::Live)?;
        let is_second = id == self.the(Job::Feeder(source)) + 1;
        let delay = self.scenario.sources[source].mirror_delays[usize::from(is_second)];
        Some(TapMachine {
            wire: None,
            holders: None,
            host: 0,
            series,
            delay,
            booted_at: process.booted_at,
            spool: process.spool.clone()?,
        })
    }

    pub fn tell(&self, news: String) {
        self.record.lock().story.push((self.world.now, news));
    }

    pub fn env(&mut self, id: ProcessId) -> ClientEnv {
        ClientEnv {
            scenario: self.scenario.clone(),
            record: self.record.clone(),
            name: self.world.processes[id].name.clone(),
            nonce: self.world.rng.u64(..),
            started: self.world.now,
        }
    }

    pub fn supervise(&mut self) {
        for (number, source) in self.scenario.sources.iter().enumerate() {
            let is_due = (WARM_UP..self.scenario.end_of(number)).contains(&self.world.now);
            if is_due && source.feed == Feed::Live {
                let (running, mut record) =
                    (self.running(|job| job == Job::Feeder(number)), self.record.lock());
                let tap = &mut record.sources[number].tap;
                let is_leaving =
                    |&id: &ProcessId| tap.leaving.contains(&self.world.processes[id].name);
                tap.was_deserted |= running.iter().all(is_leaving);
                tap.was_unwatched |= running.is_empty();
            }
        }
        for id in 0..self.jobs.len() {
            if !self.world.is_up(id) && self.down_until[id] <= self.world.now {
                match self.jobs[id] {
                    Job::Feeder(source) if !self.needs_feeder(source) => {}
                    Job::ProvisionalFollower if !self.has_waited() => {}
                    _ => self.start(id),
                }
            }
        }
    }

    fn has_waited(&self) -> bool {
        let record = self.record.lock();
        record.provisional.cursor.is_some()
            || record.status.iter().any(|(_, it)| it.waiting.is_some())
    }

    pub fn silent_streams(&self, record: &Record, source: usize) -> Vec<u64> {
        let shown = record.status.iter().flat_map(|(_, status)| &status.sources);
        let named = shown.filter(|it| it.name == self.scenario.sources[source].name);
        named.flat_map(|it| it.silent_streams.clone()).collect()
    }

    /// A registration can take effect after its writer has gone, and the source is then open again.
    fn needs_feeder(&self, source: usize) -> bool {
        let record = self.record.lock();
        let is_open_again = |finished_at| {
            let status = record.status.iter().filter(|(asked_at, _)| *asked_at > finished_at);
            let mut shown = status.flat_map(|(_, status)| &status.sources);
            let name = &self.scenario.sources[source].name;
            shown.any(|s| s.name == *name && s.standing != Standing::Ended && !s.attended)
        };
        // While a tap has traffic, each of its machines keeps an ingress running.
        let is_on_air = self.scenario.sources[source].feed == Feed::Live
            && self.world.now < self.scenario.end_of(source);
        // No gap is passed, and no source ends, without the machine that may hold more frames.
        let awaits_other_machine = !self.silent_streams(&record, source).is_empty();
        is_on_air
            || awaits_other_machine
            || record.has_registered
                && record.sources[source].finished_at.is_none_or(is_open_again)
                && self.running(|job| job == Job::Feeder(source)).is_empty()
    }

    pub fn start(&mut self, id: ProcessId) {
        let env = self.env(id);
        let (seeds, nonce) = (env.seeds(), env.nonce);
        let memory = self.other_memory.get(&id).copied().or(self.scenario.memory);
        let program: Box<dyn Program> = match self.jobs[id] {
            Job::Keeper(number) => {
                let address = self.world.processes[id].address.clone();
                let me = KeeperInfo { address, ..scenario::keeper(number) };
                let charter =
                    self.other_charters.get(&id).unwrap_or(&self.scenario.charter).clone();
                let keeper = Keeper::new(me, charter, seeds, nonce, Box::new(self.hardware(id)));
                Box::new(memory.into_iter().fold(keeper, Keeper::with_memory))
            }
            Job::Worker(number) => {
                let (name, capacity) = (env.name.to_string(), self.scenario.worker_nodes[number]);
                let options = WorkerOptions { name, capacity, seeds, nonce, executor: None };
                let clocks = Clocks {
                    uptime: self.scenario.worker_clock,
                    cpu: Duration::default,
                    machine: processor_times,
                    applied: bill_packets,
                };
                let panel = self.runners.entry(id).or_default().clone();
                let (runners, link) = SimulatedRunners::new(nonce, panel, self.world.now);
                let node = WorkerNode::new(options).with_clocks(clocks);
                let node = if self.scenario.has_runners { node.with_runners(link) } else { node };
                let node = memory.into_iter().fold(node, WorkerNode::with_memory);
                let overload = self.scenario.overload.clone().unwrap_or_default();
                Box::new(WatchedWorker::new(
                    (node, runners),
                    self.slow_shard.clone(),
                    self.peak_state_bytes.clone(),
                    (overload, self.slowdowns.entry(id).or_default().clone()),
                    self.world.now,
                ))
            }
            Job::Feeder(source) if self.scenario.sources[source].feed == Feed::Live => {
                let machine = self.tap_machine(id).expect("a tap's machines have spools");
                let is_gap = self.world.now >= self.scenario.end_of(source)
                    && self.running(|job| job == Job::Feeder(source)).is_empty();
                self.record.lock().sources[source].tap.note_start(&env.name, is_gap);
                let is_second = id == self.the(Job::Feeder(source)) + 1;
                let standby = is_second && self.scenario.sources[source].has_standby;
                Box::new(TapFeeder::new(env, source, standby, machine))
            }
            Job::Feeder(source) => {
                let session = self.record.lock().sources[source].first_session.take();
                let startup = session.map_or(Startup::Claim, Startup::Registered);
                Box::new(Feeder::new(env, source, startup, self.spool_of(id)))
            }
            Job::Archiver => {
                let (name, address, place) =
                    (env.name.to_string(), env.name.clone(), "archive".into());
                let shelf = crate::history::SimulatedShelf::new(env.record, nonce, self.world.now);
                let options = seine_cluster::ArchiverOptions {
                    name,
                    address,
                    place,
                    seeds,
                    nonce,
                    memory_bytes: u64::MAX,
                };
                Box::new(seine_cluster::Archiver::new(options, Box::new(shelf)))
            }
            Job::Follower => Box::new(AlertPrinter::new(env, true)),
            Job::ProvisionalFollower => Box::new(ProvisionalPrinter::new(env)),
            Job::Auditor => Box::new(AlertPrinter::new(env, false)),
            Job::Administrator => Box::new(Administrator::new(env)),
            Job::UnauthorizedClient => return,
        };
        self.world.start(id, program);
    }
}
