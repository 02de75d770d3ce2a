//! Runs each source's ingress on a thread of its own, and starts files together.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use seine_cluster::{Pace, Phase, SourceIngress};
use seine_model::{SECOND, Time};

use super::builds::CapturingBuilds;
use super::lines::Lines;
use super::{IngestEvent, STANDING_BY, Schedule, Signals};
use crate::driver::{Driver, TURN, now};
use crate::silence::why_silent;
use crate::{Access, Client, Error};

/// What a source's thread shows of itself.
struct Shown {
    phase: Phase,
    progress: (u64, u64),
    waited: Duration,
    why: String,
}

struct Running {
    shown: Arc<Mutex<Shown>>,
    start: Sender<Pace>,
    thread: JoinHandle<Box<dyn SourceIngress>>,
}

pub(super) struct Threads {
    running: Vec<Running>,
    lines: Lines,
    signals: Signals,
    /// One source has failed, so all stop.
    abort: Arc<AtomicBool>,
    changes: (Sender<()>, Receiver<()>),
}

impl Threads {
    pub fn new(signals: Signals) -> Self {
        let changes = crossbeam_channel::unbounded();
        Self {
            running: Vec::new(),
            lines: Lines::default(),
            signals,
            abort: Arc::default(),
            changes,
        }
    }

    pub fn spawn(
        &mut self,
        ingress: Box<dyn SourceIngress>,
        builds: Option<CapturingBuilds>,
        access: &Access,
    ) -> Result<(), Error> {
        let (phase, waited, why) = (ingress.phase(), Duration::ZERO, String::new());
        let shown = Arc::new(Mutex::new(Shown { phase, progress: (0, 0), waited, why }));
        let (driver, (start, starts)) =
            (self.lines.connect(ingress, access)?, crossbeam_channel::bounded(1));
        let source = Source {
            driver,
            builds,
            shown: shown.clone(),
            signals: self.signals.clone(),
            abort: self.abort.clone(),
            changed: self.changes.0.clone(),
        };
        self.running.push(Running {
            shown,
            start,
            thread: thread::spawn(move || source.run(&starts)),
        });
        Ok(())
    }

    /// Returns when every source is done or has failed.
    pub fn run(
        mut self,
        client: &mut Client,
        schedule: Schedule,
        on_event: &mut dyn FnMut(IngestEvent),
    ) -> (Option<seine_detect::Pace>, Vec<Box<dyn SourceIngress>>) {
        // A line now closes with its last source.
        self.lines = Lines::default();
        let start_all = |pace| self.running.iter().for_each(|source| _ = source.start.send(pace));
        let (mut started, mut receipt_pace) = (schedule == Schedule::Max, None);
        if started {
            start_all(Pace::Max);
        }
        loop {
            let _ = self.changes.1.recv_timeout(TURN);
            let shown: Vec<_> = self.running.iter().map(|source| source.shown.lock()).collect();
            let failed = shown.iter().any(|source| matches!(source.phase, Phase::Failed(_)));
            self.abort.store(failed, Ordering::Relaxed);
            let stops = failed || self.signals.stop.load(Ordering::Relaxed);
            if !started && (stops || shown.iter().all(|source| source.phase != Phase::Opening)) {
                let firsts = shown
                    .iter()
                    .filter_map(|s| if let Phase::Ready(first) = s.phase { first } else { None });
                let (pace, for_receipt) = pace(schedule, firsts.min());
                (started, receipt_pace) = (true, Some(for_receipt));
                start_all(pace);
                on_event(IngestEvent::Started(for_receipt));
            }
            let (frames, bytes) =
                shown.iter().fold((0, 0), |sum, s| (sum.0 + s.progress.0, sum.1 + s.progress.1));
            let slowest = shown.iter().max_by_key(|source| source.waited);
            let (waited, why) = slowest.map(|s| (s.waited, s.why.clone())).unwrap_or_default();
            let is_over = shown.iter().all(|source| source.phase.is_over());
            // A slow terminal must not keep a tap waiting.
            drop(shown);
            on_event(IngestEvent::Progress { frames, bytes });
            let _ = client.patience.bear(waited, || why);
            if is_over {
                return (receipt_pace, self.join());
            }
        }
    }

    fn join(&mut self) -> Vec<Box<dyn SourceIngress>> {
        self.running.drain(..).map(|source| source.thread.join().expect("a panic aborts")).collect()
    }
}

/// Taps that run when another source cannot start still leave their frames in good order.
impl Drop for Threads {
    fn drop(&mut self) {
        self.abort.store(true, Ordering::Relaxed);
        self.running.iter().for_each(|source| _ = source.start.try_send(Pace::Max));
        self.join();
    }
}

fn pace(schedule: Schedule, first: Option<Time>) -> (Pace, seine_detect::Pace) {
    let now = now();
    let (wall_start, trace_start) = match schedule {
        Schedule::At { wall_start, trace_start } => (wall_start, trace_start),
        _ => (now.wall, first.unwrap_or(0)),
    };
    let seconds = |time: Time| time as f64 / SECOND as f64;
    let pace = Pace::Realtime {
        start: now.uptime,
        trace_start: (trace_start + now.wall).saturating_sub(wall_start),
    };
    (
        pace,
        seine_detect::Pace { wall_start: seconds(wall_start), trace_start: seconds(trace_start) },
    )
}

struct Source {
    driver: Driver<dyn SourceIngress>,
    /// Only for a live tap.
    builds: Option<CapturingBuilds>,
    shown: Arc<Mutex<Shown>>,
    signals: Signals,
    abort: Arc<AtomicBool>,
    changed: Sender<()>,
}

impl Source {
    fn run(self, starts: &Receiver<Pace>) -> Box<dyn SourceIngress> {
        let Self { mut driver, builds, shown, signals, abort, changed } = self;
        let (mut started, is_set) = (false, |flag: &AtomicBool| flag.load(Ordering::Relaxed));
        loop {
            // A file that is ready has nothing to do but to be heard by control now and then.
            let is_ready = matches!(driver.actor.phase(), Phase::Ready(_));
            let patience = if is_ready { TURN } else { Duration::ZERO };
            if !started && let Ok(pace) = starts.recv_timeout(patience) {
                started = true;
                driver.actor.start(pace);
                driver.wake();
            }
            if (is_set(&abort) || is_set(&signals.stop)) && !driver.actor.is_stopping() {
                driver.stop_actor();
            } else if is_set(&signals.hand_over) {
                driver.actor.hand_over();
            }
            // Among many sources, waking for each answer would cost more than the packets do.
            if driver.wire.holds_frames && driver.actor.is_in_step(now()) {
                thread::sleep(driver.time_to_turn().min(TURN));
            }
            driver.turn(TURN - patience);
            if let Some(builds) = &builds {
                // One that the cluster has yet to admit is the successor, and waits for the switch.
                if driver.was_admitted
                    && driver.refused_by().iter().any(|build| builds.contains(build))
                {
                    signals.hand_over.store(true, Ordering::Relaxed);
                } else if driver.check_build().is_err() {
                    signals.superseded.store(true, Ordering::Relaxed);
                }
            }
            let (waited, why) = match (driver.actor.waited(now()), driver.actor.blocked(now())) {
                (waited, _) if waited > TURN => (waited, why_silent(&driver.wire)),
                (_, blocked) if blocked > 2 * TURN => {
                    (blocked, "it is behind; `seine status` says why".into())
                }
                _ => (driver.actor.standing_by(now()), STANDING_BY.into()),
            };
            let (phase, progress) = (driver.actor.phase(), driver.actor.progress());
            let current = Shown { phase: phase.clone(), progress, waited, why };
            if std::mem::replace(&mut *shown.lock(), current).phase != phase {
                let _ = changed.send(());
            }
            if phase.is_over() {
                return driver.actor;
            }
        }
    }
}
