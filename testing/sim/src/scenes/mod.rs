//! Fixed bugs, each as the steps that showed it, on a cluster with the default shape and tuning.
//! Nothing is started again unless the scene does it.

mod building;
mod bursts;
mod clocks;
mod crashes;
mod cuts;
mod day;
mod decisions;
mod disks;
mod drains;
mod floods;
mod health;
mod history;
mod keepers;
mod mirrors;
mod pairs;
mod restarts;
mod rules;
mod runners;
mod standbys;
mod tunnels;
mod waits;
mod wires;
mod workers;

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use seine_cluster::status::{self, ProblemKind, Standing, Status};
use seine_cluster::{Charter, Request, Tier, Tuning};
use seine_model::{SECOND, Time};
use seine_rules::RuleSet;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use self::wires::Wire;
use crate::check;
use crate::faults::is_whole;
use crate::run::Run;
use crate::scenario::{FaultLevel, Feed, Scenario, Source, keeper};
use crate::site::{Job, Site};
use crate::traffic::Captured;
use crate::users::{TapFeeder, TapMachine};
use crate::world::{LinkFault, ProcessId, Side, TURN_LABEL, up_to};

/// A scene's seconds count from here, when its cluster and its first ingresses have long started.
const ZERO: Duration = Duration::from_secs(12);
/// Each has its own latencies, sync times, elections and phases of the timers.
const SEEDS: u64 = 3;
const FRAMES_APART: Time = 20_000;

const EAST: usize = 0;
const WEST: usize = 1;

/// What a scene starts with. The taps are numbered as their wires.
struct Stage {
    keepers: usize,
    worker_nodes: usize,
    wires: Vec<Wire>,
    spool_bytes: u64,
    adjust: fn(&mut Charter),
    /// Has the last word on the sources and the workers' speed.
    equip: fn(&mut Scenario),
}

fn stage(keepers: usize, worker_nodes: usize, wires: impl Into<Vec<Wire>>) -> Stage {
    Stage {
        keepers,
        worker_nodes,
        wires: wires.into(),
        spool_bytes: 1 << 30,
        adjust: |_| {},
        equip: |_| {},
    }
}

impl Stage {
    fn with(self, adjust: fn(&mut Charter)) -> Self {
        Self { adjust, ..self }
    }

    fn play(self, steps: impl Fn(&mut Scene)) {
        show_logs();
        for seed in 0..SEEDS {
            println!("seed {seed}");
            steps(&mut self.set(Rng::with_seed(seed)));
        }
    }

    fn set(&self, mut rng: Rng) -> Scene {
        let mut scenario = Scenario {
            fault_level: FaultLevel::Storm,
            spare_keepers: 0,
            worker_nodes: vec![2; self.worker_nodes],
            memory: None,
            ..Scenario::draw(&mut rng)
        };
        // No ingress is to stop by itself.
        scenario.trace.seconds = 3_600.0;
        self.found(&mut scenario.charter);
        let zero = ZERO + up_to(Duration::from_secs(1), &mut rng);
        let tap = |(number, wire)| tap(number, wire, scenario.wall(zero), self.spool_bytes);
        scenario.sources = self.wires.iter().enumerate().map(tap).collect();
        (self.equip)(&mut scenario);

        let mut site = Site::new(scenario, rng);
        let nodes = site.all(|job| matches!(job, Job::Keeper(_) | Job::Worker(_)));
        for id in [nodes.clone(), site.all(|job| matches!(job, Job::Feeder(_)))].concat() {
            site.down_until[id] = Duration::MAX;
        }
        let mut scene = Scene { run: Run::new(site), zero, ingresses: BTreeMap::new() };
        scene.start(&nodes);
        scene.until(10.0, |status| status.settled && is_whole(status));
        scene
    }

    /// As `seine init --shards 64` does, with at most three replicas.
    fn found(&self, charter: &mut Charter) {
        charter.founders = (0..self.keepers).map(keeper).collect();
        (charter.rules, charter.workers) = (RuleSet::builtin(), None);
        let shape = &mut charter.shape;
        let spread = if self.keepers > 3 { self.keepers as u16 } else { 1 };
        (shape.shards, shape.replicas) = (64, self.keepers.min(3) as u8);
        (shape.journals, shape.vaults, shape.partitions) =
            (spread, spread, (2 * spread).div_ceil(3));
        (shape.retain_alerts, shape.tuning) = (None, Tuning::default());
        shape.follows = Tier::ALL.into();
        (self.adjust)(charter);
    }
}

fn show_logs() {
    if let Ok(targets) = std::env::var("SIM_LOG") {
        let logs = tracing_subscriber::fmt::layer().with_test_writer().with_timer(TURN_LABEL);
        let targets: Targets = targets.parse().expect("SIM_LOG is like seine_admission=debug");
        _ = tracing_subscriber::registry().with(logs).with(targets).try_init();
    }
}

fn tap(number: usize, wire: &Wire, zero: Time, spool_bytes: u64) -> Source {
    let mut bursts = wire.clone();
    bursts.sort_by(|a, b| a.0.total_cmp(&b.0));
    let (mut frames, mut time) = (Vec::new(), 0);
    for (second, burst) in bursts {
        for data in burst {
            time = zero.saturating_add_signed((second * 1e9) as i64).max(time + FRAMES_APART);
            frames.push(Captured::ethernet(time, data.into()));
        }
    }
    Source {
        name: format!("tap{number}"),
        feed: Feed::Live,
        joins_at: None,
        files: vec![frames.into()],
        rotates: false,
        has_standby: false,
        are_neighbours: true,
        has_repeats: false,
        mirror_delays: [0; 2],
        ring_frames: usize::MAX,
        spool_bytes,
    }
}

fn source(status: &Status, tap: usize) -> Option<&status::Source> {
    status.sources.iter().find(|it| it.name == format!("tap{tap}"))
}

fn has_shown(run: &Run, since: Duration, test: impl Fn(&Status) -> bool) -> bool {
    run.site
        .record
        .lock()
        .status
        .as_ref()
        .is_some_and(|(asked_at, it)| *asked_at >= since && test(it))
}

fn has_problem(status: &Status, kind: ProblemKind) -> bool {
    status.named_problems.iter().any(|it| it.kind == kind)
}

/// A tap's two interfaces, which carry the same frames and count them apart.
#[derive(Clone, Copy)]
enum Mirror {
    First,
    Second,
}

impl Mirror {
    fn series(self, tap: usize) -> u64 {
        (1 + 2 * tap as u64 + self as u64) << 32
    }
}

/// The keepers are its first processes.
struct Scene {
    run: Run,
    zero: Duration,
    /// Whether each is a standby, and where it runs.
    ingresses: BTreeMap<ProcessId, (bool, TapMachine)>,
}

/// Time.
impl Scene {
    fn now(&self) -> f64 {
        self.run.site.world.now.as_secs_f64() - self.zero.as_secs_f64()
    }

    fn after(&self, seconds: f64) -> Duration {
        self.run.site.world.now + Duration::from_secs_f64(seconds)
    }

    fn wall(&self) -> Time {
        self.run.site.world.wall()
    }

    #[track_caller]
    fn pass(&mut self, seconds: f64) {
        self.run.wait_until(self.after(seconds), |_| None).unwrap();
    }

    #[track_caller]
    fn at(&mut self, second: f64) {
        assert!(self.now() <= second, "it is already {}", self.now());
        self.pass(second - self.now());
    }

    /// Whether a status that is asked for in the next seconds passes the test. It stops there.
    #[track_caller]
    fn shows(&mut self, seconds: f64, test: impl Fn(&Status) -> bool) -> bool {
        let from = self.run.site.world.now;
        let passes = |run: &Run| has_shown(run, from, &test).then_some(());
        self.run.wait_until(self.after(seconds), passes).unwrap()
    }

    #[track_caller]
    fn until(&mut self, seconds: f64, test: impl Fn(&Status) -> bool) {
        assert!(self.shows(seconds, test), "not within {seconds} s");
    }

    #[track_caller]
    fn never(&mut self, seconds: f64, test: impl Fn(&Status) -> bool) {
        assert!(!self.shows(seconds, test), "at {} s", self.now());
    }

    /// Renews a short fault until a new status passes the test.
    #[track_caller]
    fn hold_until(&mut self, fault: impl Fn(&mut Self), test: impl Fn(&Status) -> bool) {
        let (from, deadline) = (self.run.site.world.now, self.now() + 20.0);
        while !has_shown(&self.run, from, &test) {
            assert!(self.now() < deadline);
            fault(self);
            self.pass(0.025);
        }
    }

    #[track_caller]
    fn wait_for_keepers(&mut self) {
        self.until(30.0, is_whole);
    }

    #[track_caller]
    fn wait_for_source(&mut self, tap: usize) {
        self.until(20.0, |it| source(it, tap).is_some_and(|it| it.standing == Standing::Open));
    }

    #[track_caller]
    fn wait_for_exit(&mut self, id: ProcessId, seconds: f64) {
        let has_exited = |run: &Run| (!run.site.world.is_up(id)).then_some(());
        assert!(self.run.wait_until(self.after(seconds), has_exited).unwrap(), "it still runs");
    }
}

/// Processes and faults.
impl Scene {
    fn keepers(&self) -> Vec<ProcessId> {
        self.run.site.all(|job| matches!(job, Job::Keeper(_)))
    }

    fn worker_nodes(&self) -> Vec<ProcessId> {
        self.run.site.all(|job| matches!(job, Job::Worker(_)))
    }

    fn leader(&self, group: &str) -> ProcessId {
        self.run.leader_of(group)
    }

    fn members(&self, group: &str) -> Vec<ProcessId> {
        self.run.members(group)
    }

    fn request(&self, request: Request) {
        self.run.site.record.lock().requests.push_back(request);
    }

    /// As `seine expect` does for a new name.
    fn expect(&self, tap: usize) {
        let claim =
            seine_cluster::Claim { name: format!("tap{tap}"), live: false, after_session: Some(0) };
        self.request(Request::Expect { claim, writer: 1, accepted: 0 });
    }

    /// One with a spool of its own, which has yet to be started.
    fn ingress(&mut self, tap: usize, mirror: Mirror, is_standby: bool) -> ProcessId {
        let name = format!("tap{tap}-{}", self.ingresses.len());
        let id = self.run.site.add(Job::Feeder(tap), &name, Duration::MAX);
        let machine = TapMachine { series: mirror.series(tap), ..TapMachine::default() };
        self.ingresses.insert(id, (is_standby, machine));
        id
    }

    /// One with the interface and the spool folder of another.
    fn ingress_beside(&mut self, other: ProcessId, is_standby: bool) -> ProcessId {
        let id = self.ingress(self.run.site.source_of(other).unwrap(), Mirror::First, is_standby);
        self.ingresses.insert(id, (is_standby, self.ingresses[&other].1.clone()));
        id
    }

    #[track_caller]
    fn writer(&mut self, tap: usize) -> ProcessId {
        let id = self.ingress(tap, Mirror::First, false);
        self.start(&[id]);
        self.wait_for_source(tap);
        id
    }

    #[track_caller]
    fn standby(&mut self, tap: usize, mirror: Mirror) -> ProcessId {
        let id = self.ingress(tap, mirror, true);
        self.start(&[id]);
        self.until(20.0, |status| source(status, tap).is_some_and(|it| it.standbys > 0));
        id
    }

    fn add_keeper(&mut self) -> ProcessId {
        let number = self.keepers().len();
        let id = self.run.site.add(Job::Keeper(number), &keeper(number).name, Duration::MAX);
        self.start(&[id]);
        id
    }

    fn start(&mut self, processes: &[ProcessId]) {
        let site = &mut self.run.site;
        for &id in processes {
            assert!(!site.world.is_up(id));
            let Some((is_standby, machine)) = self.ingresses.get(&id).cloned() else {
                site.start(id);
                continue;
            };
            let mut env = site.env(id);
            // An odd nonce leaves `--wait` out.
            env.nonce |= 1;
            let ingress = TapFeeder::new(env, site.source_of(id).unwrap(), is_standby, machine);
            site.world.start(id, Box::new(ingress));
        }
    }

    fn kill(&mut self, processes: &[ProcessId]) {
        processes.iter().for_each(|&id| self.run.site.world.kill(id));
    }

    fn restart(&mut self, processes: &[ProcessId], down_for: f64) {
        self.kill(processes);
        self.pass(down_for);
        self.start(processes);
    }

    /// As SIGTERM.
    fn stop(&mut self, id: ProcessId) {
        self.run.site.world.stop(id);
    }

    #[track_caller]
    fn stop_and_start(&mut self, id: ProcessId) {
        self.stop(id);
        self.wait_for_exit(id, 20.0);
        self.start(&[id]);
    }

    /// This and the next faults heal by themselves, while the scene goes on.
    fn pause(&mut self, processes: &[ProcessId], seconds: f64) {
        for &id in processes {
            self.run.site.world.processes[id].paused_until = self.after(seconds);
        }
    }

    fn cut(&mut self, some: &[ProcessId], others: &[ProcessId], seconds: f64) {
        let [some, others] = [some, others].map(|side| Side::from_iter(side.iter().copied()));
        let (until, links) = (self.after(seconds), &mut self.run.site.world.links);
        links.add_fault(some, others, LinkFault::Cut, until);
        links.add_fault(others, some, LinkFault::Cut, until);
    }

    fn cut_off(&mut self, id: ProcessId, seconds: f64) {
        self.cut(&[id], &self.keepers(), seconds);
    }
}

/// The seconds of a scanner's last probe, of its alert's timestamp, and at which that was read.
#[derive(Debug)]
struct Named {
    scanned: f64,
    dated: f64,
    read: f64,
}

/// Verdicts.
impl Scene {
    /// Lets the traffic end, and gives the cluster so long to save its alerts.
    #[track_caller]
    fn catch_up(&mut self, seconds: f64) {
        let frames = self.run.site.scenario.sources.iter().filter_map(|it| it.files[0].last());
        let end = frames.map(Captured::due).fold(self.wall(), Time::max);
        self.pass((end - self.wall()) as f64 / 1e9);
        self.until(seconds, |status| status.saved_ns > end + 2 * SECOND);
        self.audit();
    }

    /// A new reader must find each alert that was ever read, at its offset.
    #[track_caller]
    fn audit(&mut self) {
        let read = self.run.site.record.lock().saved();
        self.run.audit().unwrap();
        assert!(self.run.site.record.lock().audited >= Some(read));
    }

    #[track_caller]
    fn assert_accepts_every_frame(&self) {
        let status = self.run.status();
        for (tap, wire) in self.run.site.scenario.sources.iter().enumerate() {
            let it = source(&status, tap).unwrap();
            let frames = wire.files[0].len() as u64;
            assert_eq!([it.accepted, it.refused, it.missed], [frames, 0, 0], "{it:?}");
        }
    }

    /// Within 3 s of the traffic's end every frame is accepted, and the log has the reference's
    /// alerts of the whole wires, field for field.
    #[track_caller]
    fn assert_is_whole(&mut self) {
        self.assert_is_whole_within(3.0);
    }

    #[track_caller]
    fn assert_is_whole_within(&mut self, seconds: f64) {
        self.catch_up(seconds);
        self.assert_accepts_every_frame();
        let Site { scenario, record, .. } = &self.run.site;
        check::alerts_are_those_of_the_wires(scenario, &record.lock()).unwrap();
    }

    #[track_caller]
    fn named(&self) -> Vec<Named> {
        self.named_from(0)
    }

    /// Each scanner of the first tap from this time on. All must have been named.
    #[track_caller]
    fn named_from(&self, from: Time) -> Vec<Named> {
        let (scenario, record) = (&self.run.site.scenario, self.run.site.record.lock());
        let second = |time: Time| time.wrapping_sub(scenario.wall(self.zero)) as i64 as f64 / 1e9;
        let probes = scenario.sources[EAST].files[0].iter().filter(|it| it.due() >= from);
        let probes = probes.filter_map(|it| Some((wires::scanner(it.frame().data)?, it.due())));
        let named = |(scanner, last_probe): (String, Time)| {
            let mut alerts = record.alerts.values();
            let found = alerts.find(|(it, _)| it.alert.subject.split(' ').next() == Some(&scanner));
            let scanned = second(last_probe);
            let (saved, read_at) = found.unwrap_or_else(|| panic!("no alert for {scanned} s"));
            Named {
                scanned,
                dated: second(saved.alert.time),
                read: second(scenario.wall(*read_at)),
            }
        };
        BTreeMap::from_iter(probes).into_iter().map(named).collect()
    }

    fn slowest_alert(&self) -> Duration {
        check::slowest_alert(&self.run.site.scenario, &self.run.site.record.lock())
    }

    #[track_caller]
    fn assert_is_whole_and_on_time(&mut self) {
        self.assert_is_whole();
        assert!(self.slowest_alert() <= check::LONGEST_DELAY, "{:?}", self.slowest_alert());
    }
}

impl Drop for Scene {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let record = self.run.site.record.lock();
            for (at, news) in &record.story {
                println!("{:7.3} {news}", at.as_secs_f64() - self.zero.as_secs_f64());
            }
            println!("{:7.3} {:?}", self.now(), record.status.as_ref().map(|(_, it)| &it.problems));
        }
    }
}
