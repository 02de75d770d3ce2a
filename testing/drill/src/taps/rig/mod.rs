//! What a case can reach: its cluster, its cables, their ingresses and the traffic.

mod ending;
mod ingresses;
mod status;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

pub use self::ingresses::Ingress;
use super::capture::Capture;
use super::network::{self, Cable};
use super::sender::Sender;
use super::traffic::Load;
use super::{Finding, Form, Plan};
use crate::outside::sleep;
use crate::record::Fault;
use crate::{Cluster, Error, Node, Process, Signal, unix_now};

/// The cluster's folder within the case's.
pub const CLUSTER: &str = "cluster";
/// The program within it, in a case that replaces the program.
pub const INSTALLED: &str = "seine";
pub const EAST: usize = 0;
pub const WEST: usize = 1;
/// The names of the sources, and of their first cables.
pub const TAPS: [&str; 2] = ["east", "west"];

/// Fields are dropped in order, so the cluster stops last.
pub struct Rig<'a> {
    pub plan: &'a Plan,
    pub load: Load,
    pub dir: &'a Path,
    /// One for each tap, and then any spare ones.
    pub cables: Vec<Arc<Cable>>,
    /// What the case has judged along the way.
    pub findings: Vec<Finding>,
    /// Whether the next ingresses get a small ring in place of the default.
    pub has_small_rings: bool,
    sender: Option<Sender>,
    capture: Option<Capture>,
    /// The tcpdumps that feed an ingress.
    pipes: Vec<Process>,
    ingresses: Vec<Process>,
    reader: Option<Process>,
    faults: Vec<Fault>,
    stop: &'a AtomicBool,
    pub cluster: Cluster,
}

impl<'a> Rig<'a> {
    /// Moves this thread into a new network.
    pub fn new(
        plan: &'a Plan,
        load: Load,
        dir: &'a Path,
        stop: &'a AtomicBool,
    ) -> Result<Self, Error> {
        network::enter()?;
        let mut rig = Self {
            plan,
            load,
            dir,
            cables: Vec::new(),
            findings: Vec::new(),
            has_small_rings: plan.is_cramped && plan.form == Form::Short,
            sender: None,
            capture: None,
            pipes: Vec::new(),
            ingresses: Vec::new(),
            reader: None,
            faults: Vec::new(),
            stop,
            cluster: Cluster { program: plan.program.clone(), dir: dir.join(CLUSTER) },
        };
        rig.lay_cable(EAST, TAPS[EAST])?;
        rig.lay_cable(WEST, TAPS[WEST])?;
        Ok(rig)
    }

    /// Returns its place among the cables.
    pub fn lay_cable(&mut self, tap: usize, name: &str) -> Result<usize, Error> {
        self.cables.push(Cable::lay(tap, name, self.dir)?.into());
        Ok(self.cables.len() - 1)
    }

    fn taps(&self) -> &[Arc<Cable>] {
        &self.cables[..self.cables.len().min(TAPS.len())]
    }

    /// What each tap's interface has counted so far.
    pub fn frames_seen(&self) -> Result<Vec<u64>, Error> {
        self.taps().iter().map(|cable| cable.frames_seen()).collect()
    }

    /// The usual start: a default cluster, an ingress for each tap, and some healthy traffic.
    pub fn begin(&mut self) -> Result<[Ingress; 2], Error> {
        self.begin_with(&[], &[])
    }

    /// The same with flags for `seine up` and for `seine ingest`.
    pub fn begin_with(&mut self, up: &[&str], ingest: &[&str]) -> Result<[Ingress; 2], Error> {
        self.up(up)?;
        let ingresses = self.attach(ingest)?;
        self.send().map(|()| ingresses)
    }

    pub fn up(&mut self, flags: &[&str]) -> Result<(), Error> {
        self.cluster.run(&[&["up"], flags].concat())?;
        self.reader = Some(self.cluster.spawn(&["alerts", "--follow", "--stamp"])?);
        Ok(())
    }

    /// Starts the traffic, and returns after some healthy seconds of it.
    pub fn send(&mut self) -> Result<(), Error> {
        // A cluster keeps the built-in rules of the release that made it.
        let Plan { program, upgrade_from, .. } = self.plan;
        let maker = upgrade_from.as_ref().filter(|_| self.cluster.program != *program);
        let reference = (maker.unwrap_or(program).as_path(), maker.is_none());
        self.capture = Some(Capture::start(self.taps(), self.load, reference, self.dir)?);
        self.sender = Some(Sender::start(self.load.schedules(self.plan.seed), &self.cables));
        self.sleep(if self.plan.form == Form::Full { 8.0 } else { 3.0 })
    }

    pub fn sleep(&self, seconds: f64) -> Result<(), Error> {
        sleep(Duration::from_secs_f64(seconds.max(0.0)), self.stop)
    }

    pub fn hold(&self) -> Result<(), Error> {
        self.sleep(self.load.hold_s as f64)
    }

    pub fn set_silent(&self, tap: usize, silent: bool) {
        self.cables[tap].silent.store(silent, Ordering::Relaxed);
    }

    pub fn kill_all(&self, role: &str) -> Result<Vec<Node>, Error> {
        let nodes = self.cluster.running(role)?;
        nodes.iter().try_for_each(|node| node.signal(Signal::KILL))?;
        nodes.iter().try_for_each(Node::wait_until_stopped).map(|()| nodes)
    }

    pub fn restart(&self, nodes: &[Node]) -> Result<(), Error> {
        nodes.iter().try_for_each(|node| self.cluster.start(node).map(drop))
    }

    /// Takes steps during which, and for a while after which, the recovery limit applies.
    pub fn fault<T>(
        &mut self,
        name: &str,
        steps: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let from = unix_now();
        let outcome = steps(self)?;
        let (name, until) = (name.into(), Some(unix_now()));
        self.faults.push(Fault { name, from, until, outage: false, silent: None });
        Ok(outcome)
    }

    /// The same for steps during which no alert can be saved, so that delays count from their end.
    pub fn outage<T>(
        &mut self,
        name: &str,
        steps: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let outcome = self.fault(name, steps)?;
        self.faults.last_mut().into_iter().for_each(|fault| fault.outage = true);
        Ok(outcome)
    }

    pub fn note(&mut self, judge: &'static str, evidence: String, breach: Option<&str>) {
        self.findings.push(Finding::new(judge, evidence, breach.map(Into::into)));
    }
}
