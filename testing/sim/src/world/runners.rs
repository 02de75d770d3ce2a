//! The runners of a worker node, on threads whose jobs end late and in any order.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use seine_cluster::{
    Actor, BandLoads, Input, JobKind, LentJob, Now, Outbox, Runners, RunnersLink, RunnersOptions,
};

/// For a step, and for a long job.
const LONGEST_MICROS: [u64; 2] = [2_000, 60_000];

type KindOfJob = (JobKind, LentJob);

/// What a test or a fault can do to one node's runners, and see of them.
#[derive(Clone, Default)]
pub struct RunnersPanel {
    /// They take no turn before this time of the world's, though the node's shards do.
    pub paused_until: Arc<Mutex<Duration>>,
    /// The other way round. Control then gives their bands to other runners as well.
    pub alone_until: Arc<Mutex<Duration>>,
    pub loads: BandLoads,
}

pub struct SimulatedRunners {
    runners: Runners,
    unread: Arc<Mutex<Vec<Input>>>,
    started_jobs: Arc<Mutex<Vec<KindOfJob>>>,
    /// Each with the uptime at which it is done.
    jobs: Vec<(Duration, LentJob)>,
    rng: Rng,
    panel: RunnersPanel,
    started: Duration,
}

impl SimulatedRunners {
    pub fn new(node: u64, panel: RunnersPanel, started: Duration) -> (Self, RunnersLink) {
        let (unread, started_jobs) =
            (Arc::<Mutex<Vec<_>>>::default(), Arc::<Mutex<Vec<_>>>::default());
        let (inbox, queue, loads) = (unread.clone(), started_jobs.clone(), panel.loads.clone());
        loads.set(Vec::new());
        let background = Arc::new(move |kind, job| queue.lock().push((kind, job)));
        let options = RunnersOptions { node, background, thread_cpu: Duration::default };
        let (runners, rng) = (Runners::new(options, loads.clone()), Rng::with_seed(node));
        let link = RunnersLink { tell: Box::new(move |input| inbox.lock().push(input)), loads };
        (Self { runners, unread, started_jobs, jobs: Vec::new(), rng, panel, started }, link)
    }

    /// The uptime before which the node's shards take no turn.
    pub fn alone_until(&self) -> Duration {
        self.panel.alone_until.lock().saturating_sub(self.started)
    }
}

impl Actor for SimulatedRunners {
    fn handle(&mut self, _: Now, input: Input, _: &mut dyn Outbox) {
        self.unread.lock().push(input);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        let paused_until = self.panel.paused_until.lock().saturating_sub(self.started);
        if now.uptime < paused_until {
            return paused_until;
        }
        self.jobs.extract_if(.., |(done_at, _)| *done_at <= now.uptime).for_each(|(_, job)| job());
        self.unread.lock().drain(..).for_each(|input| self.runners.handle(now, input, out));
        let due = self.runners.drive(now, out);
        for (kind, job) in self.started_jobs.lock().drain(..) {
            let takes = Duration::from_micros(self.rng.u64(..LONGEST_MICROS[kind as usize]));
            self.jobs.push((now.uptime + takes, job));
        }
        self.jobs.iter().map(|(done_at, _)| *done_at).fold(due, Duration::min)
    }
}
