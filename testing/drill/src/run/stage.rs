//! What a fault can reach: the cluster's nodes, and the ingress that feeds it.

use std::sync::atomic::AtomicBool;
use std::time::Duration;

use super::{Kind, Plan};
use crate::outside::{LOOK_EVERY, sleep};
use crate::record::{self, Fault};
use crate::{Cluster, Error, Node, Process, Signal, unix_now};

pub(super) struct Stage<'a> {
    pub plan: &'a Plan,
    pub cluster: &'a Cluster,
    pub random: fastrand::Rng,
    pub ingress: Process,
    /// Every ingress keeps the first one's schedule, so that time lost to a fault counts as delay.
    wall_start: f64,
    receipts: u32,
    /// The present fault's victims, and when it began.
    victims: Vec<String>,
    from: f64,
    /// When its victims were last held down.
    held: Option<[f64; 2]>,
    stop: &'a AtomicBool,
}

fn start_ingress(
    (plan, cluster): (&Plan, &Cluster),
    wall_start: f64,
    receipt: u32,
    flags: &[&str],
) -> Result<Process, Error> {
    let schedule = format!("{}={wall_start}", plan.trace_start_s);
    let receipt = plan.record.join(format!("{}-{receipt}.json", record::RECEIPT));
    let mut ingest = cluster.command(&["ingest", "-r", &plan.source, "--pace-from", &schedule]);
    ingest.arg("--wait").args(plan.shed.then_some("--shed")).args(flags);
    Process::start(ingest.arg("--receipt").arg(receipt))
}

impl<'a> Stage<'a> {
    pub fn new(
        plan: &'a Plan,
        cluster: &'a Cluster,
        wall_start: f64,
        stop: &'a AtomicBool,
    ) -> Result<Self, Error> {
        let ingress = start_ingress((plan, cluster), wall_start, 1, &[])?;
        let (random, victims) = (fastrand::Rng::with_seed(plan.seed), Vec::new());
        Ok(Self {
            plan,
            cluster,
            random,
            ingress,
            wall_start,
            receipts: 1,
            victims,
            from: 0.,
            held: None,
            stop,
        })
    }

    pub fn suffer(&mut self, kind: &Kind) -> Result<Fault, Error> {
        let failed = |why: &dyn std::fmt::Display| Error::Other(format!("{}: {why}", kind.name));
        if !self.ingress.is_running() {
            self.finish_load()?;
            return Err(failed(&"the load has ended, because earlier faults took too long"));
        }
        self.begin();
        (kind.apply)(self).map_err(|error| failed(&error))?;
        let name = [kind.name.into()].into_iter().chain(self.victims.drain(..));
        let name = name.collect::<Vec<_>>().join(" ");
        let silent = self.held.take().filter(|_| kind.outage);
        Ok(Fault { name, from: self.from, until: Some(unix_now()), outage: kind.outage, silent })
    }

    /// The fault begins now. What came before only prepared it.
    pub fn begin(&mut self) {
        self.from = unix_now();
    }

    pub fn another_ingress(&mut self, flags: &[&str]) -> Result<Process, Error> {
        self.receipts += 1;
        start_ingress((self.plan, self.cluster), self.wall_start, self.receipts, flags)
    }

    pub fn finish_load(&mut self) -> Result<(), Error> {
        while self.ingress.is_running() && self.has_frames_to_come() {
            self.sleep(LOOK_EVERY)?;
        }
        self.ingress.finish()?.expect(&[0, 3]).map(drop)
    }

    fn has_frames_to_come(&self) -> bool {
        unix_now() < self.wall_start + self.plan.length().as_secs_f64()
    }

    pub fn sleep(&self, time: Duration) -> Result<(), Error> {
        sleep(time, self.stop)
    }

    pub fn hold(&mut self) -> Result<(), Error> {
        let from = unix_now();
        self.sleep(self.plan.hold)?;
        self.held = Some([from, unix_now()]);
        Ok(())
    }

    /// Draws running nodes that `suits` accepts.
    fn draw(
        &mut self,
        role: &str,
        count: usize,
        suits: impl Fn(&Node) -> bool,
    ) -> Result<Vec<Node>, Error> {
        let mut nodes: Vec<_> = self.cluster.running(role)?.into_iter().filter(suits).collect();
        nodes.sort_by(|a, b| a.name.cmp(&b.name));
        self.random.shuffle(&mut nodes);
        if nodes.len() < count {
            return Err(Error::Other(format!("it takes {count} {role} nodes that are at work")));
        }
        nodes.truncate(count);
        self.victims.extend(nodes.iter().map(|node| node.name.clone()));
        Ok(nodes)
    }

    /// Worker nodes that own shards.
    pub fn workers(&mut self, count: usize) -> Result<Vec<Node>, Error> {
        let status = self.cluster.status()?;
        let joined = || status["worker_nodes"].as_array().into_iter().flatten();
        let works =
            |node: &Node| joined().any(|j| j["name"] == *node.name && j["shards"][0].is_u64());
        self.draw("worker", count, works)
    }

    pub fn keepers(&mut self, count: usize) -> Result<Vec<Node>, Error> {
        self.draw("keeper", count, |_| true)
    }

    pub fn archiver(&mut self) -> Result<Vec<Node>, Error> {
        self.draw("archiver", 1, |_| true)
    }

    /// The keeper that leads control.
    pub fn leader(&mut self) -> Result<Vec<Node>, Error> {
        let status = self.cluster.status()?;
        let mut groups = status["groups"].as_array().into_iter().flatten();
        let control = groups.find(|group| group["name"] == "control");
        self.draw("keeper", 1, |node| control.is_some_and(|group| group["leader"] == *node.name))
    }

    pub fn kill(&self, nodes: &[Node]) -> Result<(), Error> {
        self.signal(nodes, Signal::KILL)?;
        nodes.iter().try_for_each(Node::wait_until_stopped)
    }

    pub fn signal(&self, nodes: &[Node], signal: Signal) -> Result<(), Error> {
        nodes.iter().try_for_each(|node| node.signal(signal))
    }

    pub fn start(&self, nodes: &[Node]) -> Result<Vec<Node>, Error> {
        nodes.iter().map(|node| self.cluster.start(node)).collect()
    }
}
