//! Runs each source's ingress on a thread of its own, and starts files together. No source
//! ends a live tap, so a tap that fails beside others is started again here, as a supervisor would.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use seine_cluster::message::timers::RETRY_AFTER;
use seine_intake::{IngressError, Pace, Phase, SourceIngress};
use seine_model::{SECOND, Time};
use seine_node::driver::{Driver, now};
use seine_node::silence::why_silent;
use seine_node::timers::TURN;
use seine_node::{Access, Client, Error};

use super::lines::Lines;
use super::succession::Watch;
use super::tap::LiveTap;
use super::{IngestEvent, STANDING_BY, Schedule, Signals};

/// What a source's thread shows of itself.
#[derive(Clone)]
struct Shown {
    phase: Phase,
    progress: (u64, u64),
    waited: Duration,
    why: String,
    /// The successor that this process has started captures the source.
    is_passed_on: bool,
    is_held: bool,
}

pub(super) struct Ended {
    pub ingress: Box<dyn SourceIngress>,
    /// A successor captured the source when it ended.
    pub has_heir: bool,
}

struct Running<'a> {
    name: String,
    /// `None` for a file.
    tap: Option<&'a LiveTap>,
    abort: Arc<AtomicBool>,
    /// When it was found to have ended, or could not be started again.
    ended_at: Option<Instant>,
    is_sealed: bool,
    shown: Arc<Mutex<Shown>>,
    start: Sender<Pace>,
    thread: JoinHandle<Ended>,
}

impl Running<'_> {
    /// A seal ends a tap for good, also in a process that had passed it on.
    fn follow_seal(&mut self) {
        let Some(tap) = self.tap.filter(|_| !self.is_sealed) else { return };
        let Shown { phase, is_passed_on, .. } = self.shown.lock().clone();
        self.is_sealed = phase == Phase::Failed(IngressError::Sealed);
        if self.is_sealed {
            tap.post.with(|post| post.note_seal());
        }
        self.is_sealed |=
            is_passed_on && phase.is_over() && tap.post.with(|post| post.is_sealed()) == Some(true);
    }
}

pub(super) struct Threads<'a> {
    access: &'a Access,
    running: Vec<Running<'a>>,
    lines: Lines,
    signals: Signals,
    changes: (Sender<()>, Receiver<()>),
}

impl<'a> Threads<'a> {
    pub fn new(access: &'a Access, signals: Signals) -> Self {
        let changes = crossbeam_channel::unbounded();
        Self { access, running: Vec::new(), lines: Lines::default(), signals, changes }
    }

    pub fn spawn(
        &mut self,
        ingress: Box<dyn SourceIngress>,
        tap: Option<(&'a LiveTap, Watch)>,
    ) -> Result<(), Error> {
        self.start(ingress, tap).map(|source| self.running.push(source))
    }

    fn start(
        &mut self,
        ingress: Box<dyn SourceIngress>,
        tap: Option<(&'a LiveTap, Watch)>,
    ) -> Result<Running<'a>, Error> {
        let (name, (tap, watch)) = (ingress.receipt().name, tap.unzip());
        let (phase, waited, why) = (ingress.phase(), Duration::ZERO, String::new());
        let shown =
            Shown { phase, progress: (0, 0), waited, why, is_passed_on: false, is_held: false };
        let (shown, abort) = (Arc::new(Mutex::new(shown)), Arc::<AtomicBool>::default());
        let (driver, (start, starts)) =
            (self.lines.connect(ingress, self.access)?, crossbeam_channel::bounded(1));
        let source = Source {
            driver,
            watch,
            shown: shown.clone(),
            signals: self.signals.clone(),
            abort: abort.clone(),
            changed: self.changes.0.clone(),
        };
        let thread = thread::spawn(move || source.run(&starts));
        Ok(Running { name, tap, abort, ended_at: None, is_sealed: false, shown, start, thread })
    }

    /// Returns when every source is done or has failed.
    pub fn run(
        mut self,
        client: &mut Client,
        schedule: Schedule,
        on_event: &mut dyn FnMut(IngestEvent),
    ) -> (Option<seine_detect::Pace>, Vec<Ended>) {
        // A line now closes with its last source.
        self.lines = Lines::default();
        let (mut started, mut receipt_pace) = (schedule == Schedule::Max, None);
        if started {
            self.start_all(Pace::Max);
        }
        loop {
            let _ = self.changes.1.recv_timeout(TURN);
            let shown: Vec<_> = self.running.iter().map(|source| source.shown.lock()).collect();
            // Files are merged as one input, so they stop together.
            let files = || self.running.iter().zip(&shown).filter(|(it, _)| it.tap.is_none());
            let failed = files().any(|(_, file)| matches!(file.phase, Phase::Failed(_)));
            // Only the next run can bring more of a file that is done.
            let is_stuck = files().any(|(_, file)| file.phase.is_over())
                && files().all(|(_, file)| file.phase.is_over() || file.is_held);
            files().for_each(|(file, _)| file.abort.store(failed || is_stuck, Ordering::Relaxed));
            let stops = failed || self.signals.stop.load(Ordering::Relaxed);
            if !started && (stops || shown.iter().all(|source| source.phase != Phase::Opening)) {
                let firsts = shown
                    .iter()
                    .filter_map(|s| if let Phase::Ready(first) = s.phase { first } else { None });
                let (pace, for_receipt) = pace(schedule, firsts.min());
                (started, receipt_pace) = (true, Some(for_receipt));
                self.start_all(pace);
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
            self.running.iter_mut().for_each(Running::follow_seal);
            if is_over {
                return (receipt_pace, self.join());
            }
            (0..self.running.len()).for_each(|index| self.tend(index));
        }
    }

    fn start_all(&self, pace: Pace) {
        self.running.iter().for_each(|source| _ = source.start.try_send(pace));
    }

    /// Says why a source has ended while others go on, and starts a tap again unless it was ended
    /// on purpose or is another process's now.
    fn tend(&mut self, index: usize) {
        let source = &mut self.running[index];
        let Shown { phase, is_passed_on, .. } = source.shown.lock().clone();
        if !phase.is_over() || self.signals.stop.load(Ordering::Relaxed) {
            return;
        }
        let failure = match &phase {
            Phase::Failed(error) => Some(error.to_string()),
            Phase::Done { cut: Some(cut) } => Some(cut.message.clone()),
            _ => None,
        };
        let ended_at = *source.ended_at.get_or_insert_with(|| {
            failure.iter().for_each(|why| tracing::error!("{}: {why}", source.name));
            Instant::now()
        });
        let is_orphaned = (failure.is_some() || is_passed_on)
            && !source.is_sealed
            && self.signals.successor.lock().is_none();
        let Some(tap) = source.tap.filter(|_| is_orphaned && ended_at.elapsed() >= RETRY_AFTER)
        else {
            return;
        };
        source.ended_at = Some(Instant::now());
        let opened = tap.open(self.access);
        match opened.and_then(|(ingress, watch)| self.start(ingress, Some((tap, watch)))) {
            Ok(again) => {
                tracing::warn!("{}: capturing again", again.name);
                self.running[index] = again;
            }
            Err(error) => tracing::error!("{}: cannot capture again: {error}", tap.source()),
        }
        self.lines = Lines::default();
    }

    fn join(&mut self) -> Vec<Ended> {
        self.running.drain(..).map(|source| source.thread.join().expect("a panic aborts")).collect()
    }
}

/// Taps that run when another source cannot start still leave their frames in good order.
impl Drop for Threads<'_> {
    fn drop(&mut self) {
        self.running.iter().for_each(|source| source.abort.store(true, Ordering::Relaxed));
        self.start_all(Pace::Max);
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
    watch: Option<Watch>,
    shown: Arc<Mutex<Shown>>,
    signals: Signals,
    abort: Arc<AtomicBool>,
    changed: Sender<()>,
}

impl Source {
    fn run(self, starts: &Receiver<Pace>) -> Ended {
        let Self { mut driver, mut watch, shown, signals, abort, changed } = self;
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
            }
            // Among many sources, waking for each answer would cost more than the packets do.
            if driver.wire.holds_frames && driver.actor.is_in_step(now()) {
                thread::sleep(driver.time_to_turn().min(TURN));
            }
            driver.turn(TURN - patience);
            let has_heir = watch.as_mut().is_some_and(|it| it.look(&mut driver, &signals));
            let (waited, why) = match (driver.actor.waited(now()), driver.actor.blocked(now())) {
                (waited, _) if waited > TURN => (waited, why_silent(&driver.wire)),
                (_, blocked) if blocked > 2 * TURN => {
                    (blocked, "it is behind; `seine status` says why".into())
                }
                _ => (driver.actor.standing_by(now()), STANDING_BY.into()),
            };
            let (phase, progress) = (driver.actor.phase(), driver.actor.progress());
            let is_passed_on = has_heir && signals.successor.lock().is_some();
            let is_held = driver.actor.is_held(now());
            let current =
                Shown { phase: phase.clone(), progress, waited, why, is_passed_on, is_held };
            if std::mem::replace(&mut *shown.lock(), current).phase != phase {
                let _ = changed.send(());
            }
            if phase.is_over() {
                return Ended { ingress: driver.actor, has_heir };
            }
        }
    }
}
