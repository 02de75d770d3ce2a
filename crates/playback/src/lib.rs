//! Ingress for a file or a pipe: it reads frames, and has each accepted by the journal or refused.
//!
//! Like the cluster's logic, it is an actor with no I/O of its own. `seine-ingest` runs it on a real
//! machine, and the simulator on a fake one.

mod closing;
mod reading;
mod rehearsal;
mod report;
mod session;

use std::time::Duration;

use seine_admission::admission::{self, Admission, Applicant, Manner};
use seine_admission::shedding::Spooled;
use seine_intake::intake::{self, Intake};
use seine_intake::outgoing::{self, Outgoing};
use seine_intake::{Cut, IngressError, IngressTag, Pace, Phase, SourceIngress};
use seine_model::{SECOND, Time};
use seine_spool::PipeSpool;
use {seine_actor as actor, seine_message as message};

use self::reading::Recognition;
pub use self::reading::{Opener, Reading, Tap};
pub use self::rehearsal::Rehearsal;
use crate::actor::calls::Calls;
use crate::actor::subscription::Subscription;
use crate::actor::{Actor, Input, Now, Outbox};
use crate::message::journal::Query;
use crate::message::ledger::Batch;
use crate::message::map::{Address, GroupId, Session, View};
use crate::message::tuning::ms;
use crate::message::watch::{Schedule, Watcher};
use crate::message::wire::{Port, pack};

/// A file beside live taps, a source's only frame, or a leap may be this far ahead. Packet time never goes
/// back, so a later frame would make all that is captured now late.
const AHEAD_OF_PRESENT: Time = 60 * SECOND;
/// A paced file with batches this large is read as its frames fall due, like a tap. To read a
/// whole batch at its end would delay its alerts.
const BUSY_FROM_FRAMES: u64 = 100_000;
const BUSY_READS_PER_BATCH: u32 = 8;

#[derive(Clone, Debug)]
pub struct IngressOptions {
    pub seeds: Vec<Address>,
    /// Random, and new at each start.
    pub nonce: u64,
    /// Refuse frames instead of waiting for a cluster that is too slow.
    pub shed: bool,
    /// How much a file that sheds lets wait through an outage, as a live tap's spool would.
    pub spool_bytes: u64,
    /// Keep the source open for its next file.
    pub more: bool,
    /// The caller waits for all alerts, so even input that breaks off ends its source.
    pub waits: bool,
    /// The source held time before this run, and still does if the run is refused.
    pub was_open: bool,
}

pub struct Ingress {
    name: String,
    options: IngressOptions,
    session: Session,
    calls: Calls<IngressTag>,
    control: Subscription,
    reading: Reading,
    admission: Admission,
    /// `None` until the journal has opened the session.
    writing: Option<(Intake, Outgoing)>,
    spool: Option<PipeSpool>,
    /// While it sends what a dead run has spooled, and reads nothing: whether that run's pipe was sealed.
    inheriting: Option<bool>,
    has_told_undecoded: bool,
    /// Whether the journal knows this file, so that batches go on with it.
    file_begun: bool,
    /// The batch that tells the journal of this file.
    first_batch: Option<u64>,
    recognition: Option<Recognition>,
    /// The cluster's time, and when it was heard.
    cluster_time: Option<(Time, Duration)>,
    pace: Option<Pace>,
    stopping: bool,
    cut_at: Duration,
    is_busy: bool,
    /// Since when it has had no credit to read with.
    blocked_at: Option<Duration>,
    /// Whether it is behind its schedule because it has kept frames back.
    is_held_back: bool,
    failure: Option<IngressError>,
}

impl Ingress {
    /// `session` is what control replied to [`crate::message::control::Request::Register`].
    pub fn new(tap: impl Into<Reading>, session: Session, options: IngressOptions) -> Self {
        let reading: Reading = tap.into();
        Self {
            name: reading.name.clone(),
            calls: Calls::new(Port::Node, options.seeds.clone(), options.nonce),
            options,
            session,
            control: Subscription::default(),
            recognition: None,
            cluster_time: None,
            reading,
            admission: Admission::default(),
            writing: None,
            spool: None,
            inheriting: None,
            has_told_undecoded: false,
            file_begun: false,
            first_batch: None,
            pace: None,
            stopping: false,
            cut_at: Duration::ZERO,
            is_busy: false,
            blocked_at: None,
            is_held_back: false,
            failure: None,
        }
    }

    pub fn with_spool(self, spool: Option<PipeSpool>) -> Self {
        Self { spool, ..self }
    }

    /// Returns when there is more to read.
    fn work(&mut self, now: Now, view: &View) -> Result<Duration, IngressError> {
        let source = view.map.sources.get(&self.session.source);
        let Some(source) = source.filter(|source| source.session >= self.session.number) else {
            return Ok(Duration::MAX);
        };
        let journal = GroupId::Journal(source.journal);
        self.calls.redirect_to_journal(journal);
        let Some((intake, outgoing)) = &mut self.writing else {
            if !self.calls.any(|tag| *tag == IngressTag::Ledger) {
                let query =
                    Query::Ledger { source: self.session.source, session: self.session.number };
                self.calls.query(journal, pack(&query), IngressTag::Ledger);
            }
            return Ok(Duration::MAX);
        };
        if source.session > self.session.number && !outgoing.is_closed() {
            return Err(IngressError::Fenced);
        }
        outgoing.release_credit(view.clock.saved);
        if self.inheriting.is_some() && !outgoing.is_settled() {
            self.send(view, journal);
            return Ok(Duration::MAX);
        } else if let Some(was_sealed) = self.inheriting.take() {
            outgoing.count_file_as_finished(was_sealed);
            *intake = Intake::new(&view.map.shape, outgoing.ledger())?;
            self.spool.iter_mut().for_each(PipeSpool::remove_inherited);
        }
        let has_taps = self.control.has_taps;
        if has_taps {
            let Some((time, heard_at)) = self.cluster_time else { return Ok(Duration::MAX) };
            let present = time.saturating_add((now.uptime - heard_at).as_nanos() as Time);
            intake.refuse_after(present.saturating_add(AHEAD_OF_PRESENT));
        }
        intake.doubt_after(now.wall.saturating_add(AHEAD_OF_PRESENT));
        intake.follow_rules(&view.map, 0)?;
        let due = match (self.recognition, self.pace) {
            (None, _) => {
                self.recognition = self.reading.recognise(outgoing.ledger())?;
                if self.recognition == Some(Recognition::New)
                    && let Some(file) = self.reading.bear_out_last_run(intake, outgoing.ledger())
                {
                    let (batch, slices) = intake.cut(intake.passed());
                    outgoing.push(now, Batch { file, ..batch }, slices, false);
                }
                self.file_begun =
                    matches!(self.recognition, Some(Recognition::Same | Recognition::Earlier));
                now.uptime
            }
            (Some(_), None) if self.reading.has_looked_ahead(intake) => Duration::MAX,
            (Some(_), None) => {
                self.reading.look_ahead(intake);
                // Control names a file that keeps taps waiting, once it hears of its refusals.
                let is_due = now.uptime - self.cut_at >= ms(view.map.shape.tuning.batch_ms);
                if has_taps && is_due && intake.has_news() && outgoing.keeps_up() {
                    let promise = intake.promised();
                    self.cut_batch(now, promise, false);
                }
                now.uptime
            }
            (Some(_), Some(_)) if outgoing.is_closed() => Duration::MAX,
            (Some(_), Some(pace)) => self.read(now, view, pace),
        };
        if self.stopping && self.has_spent_its_disk() && self.can_leave_the_rest() {
            return Err(IngressError::Held);
        }
        self.send(view, journal);
        Ok(due)
    }

    /// One that sheds reads on while the disks are full, and holds its batches as a tap would.
    fn send(&mut self, view: &View, journal: GroupId) {
        if let Some((_, outgoing)) = &mut self.writing
            && !(self.options.shed && admission::lacks_disk(view, outgoing))
        {
            outgoing.send(journal, &mut self.calls);
        }
    }

    fn read(&mut self, now: Now, view: &View, pace: Pace) -> Duration {
        let blocked = self.blocked(now);
        let Some((intake, outgoing)) = &mut self.writing else { return Duration::MAX };
        let tuning = &view.map.shape.tuning;
        let step = ms(tuning.batch_ms);
        let on_grid = |time| tuning.on_grid(time);
        let (mut gate, mut due) = (Time::MAX, now.uptime);
        let mut schedule = None;
        if let Some(Schedule { due: time, .. }) = pace.schedule(now) {
            gate = on_grid(time);
            schedule = Some(gate);
            let mut wait = step - Duration::from_nanos(time - gate);
            if self.is_busy && gate <= intake.promised() {
                (gate, wait) = (time, wait.min(step / BUSY_READS_PER_BATCH));
            }
            due += wait;
        }
        let behind = Duration::from_nanos(schedule.unwrap_or(0).saturating_sub(intake.passed()));
        self.is_held_back =
            (self.is_held_back || self.admission.arrears(now).is_some()) && behind > step;
        let applicant = Applicant {
            manner: match self.options.shed {
                false => Manner::Waits { paced: schedule.is_some(), more: self.options.more },
                true if schedule.is_none() && !self.reading.is_pipe() => Manner::ShedsUnpaced,
                true => Manner::Sheds {
                    can_wait: !self.reading.is_pipe(),
                    is_paced: schedule.is_some(),
                    spool_bytes: self.options.spool_bytes,
                },
            },
            intake,
            outgoing,
            spooled: Spooled { frames: u64::MAX, waited: behind * self.is_held_back.into() },
            read_frames: self.reading.mark.frames,
            blocked,
            next_frame: self.reading.next_time(intake),
        };
        let stop = match self.admission.permit(now, view, &applicant) {
            _ if self.stopping => reading::Stop::Ended,
            Some(mut permit) => {
                due = if permit.gate < gate && self.is_held_back { now.uptime } else { due };
                permit.gate = permit.gate.min(gate);
                gate = permit.gate;
                self.reading.read(intake, permit)
            }
            None => reading::Stop::Blocked,
        };
        if stop == reading::Stop::Blocked {
            self.reading.check_dryness();
        }
        self.blocked_at =
            self.blocked_at.or(Some(now.uptime)).filter(|_| stop == reading::Stop::Blocked);
        if stop == reading::Stop::Gate {
            intake.pass(gate);
        }

        let timed = gate != Time::MAX;
        let waited = now.uptime - self.cut_at;
        // Any frame may be the last. An instant is kept back, so that the close still starts a round,
        // in which the store reports its last tallies.
        let is_over = stop == reading::Stop::Ended && !self.stopping;
        let passed =
            intake.passed().saturating_sub((stop != reading::Stop::Gate && !is_over).into());
        let promise = match stop {
            reading::Stop::Full | reading::Stop::Ended => Some(passed),
            _ if timed && on_grid(passed) > intake.promised() && outgoing.keeps_up() => {
                Some(on_grid(passed))
            }
            _ if !outgoing.keeps_up() && self.spool.is_none() => None,
            _ => (intake.has_news() && waited >= step).then_some(passed),
        };
        if let Some(promise) = promise {
            self.cut_batch(now, promise, stop == reading::Stop::Ended);
        }
        match stop {
            reading::Stop::Gate => due,
            reading::Stop::Blocked => now.uptime + step,
            _ => now.uptime,
        }
    }

    fn cut_batch(&mut self, now: Now, promise: Time, ended: bool) {
        // A file that is interrupted stays unfinished, for a later run to resume.
        let close = (ended && !self.stopping).then(|| self.close());
        let Some((intake, outgoing)) = &mut self.writing else { return };
        let starts_file = self.recognition == Some(Recognition::New) && self.first_batch.is_none();
        let last_second = self.reading.last_second(intake, ended);
        let (mut batch, slices) = intake.cut(promise);
        batch.carry.extend(self.reading.save_doubted());
        self.is_busy = batch.accepted >= BUSY_FROM_FRAMES;
        let ended_files = std::mem::take(&mut self.reading.ended_files);
        let batch = Batch {
            file: self.reading.mark,
            starts_file,
            ended_files,
            close,
            last_second,
            is_piped: self.reading.is_pipe(),
            ..batch
        };
        if let Some(spool) = self
            .spool
            .as_mut()
            .filter(|_| batch.file != outgoing.file_mark() && self.reading.is_pipe())
        {
            self.control.view.iter().for_each(|view| spool.keep_rules(batch.rules, &view.map));
            let numbered = Batch { number: outgoing.next_batch(), ..batch.clone() };
            spool.keep(outgoing.file_mark(), numbered, slices.clone());
        }
        let number = outgoing.push(now, batch, slices, ended);
        self.first_batch = self.first_batch.or(starts_file.then_some(number));
        self.cut_at = now.uptime;
    }

    fn is_pressed(&self) -> bool {
        let (Some((_, outgoing)), Some(view)) = (&self.writing, &self.control.view) else {
            return false;
        };
        let room = self.options.spool_bytes.min(view.map.shape.tuning.live_credit_bytes);
        self.options.shed && outgoing.unsaved_bytes() >= room / 2
    }

    fn step(&mut self, now: Now) -> Result<Duration, IngressError> {
        while let Some((tag, answer)) = self.calls.poll_answer() {
            self.take_answer(now, tag, answer)?;
        }
        if let Some(spool) = self.spool.as_mut().filter(|_| self.reading.is_pipe()) {
            spool.try_again(now.uptime);
        }
        let undecoded = self.writing.as_ref().and_then(|(intake, _)| intake.undecoded_percent());
        // A short file can end before the open watch does.
        if undecoded.is_some() && !std::mem::replace(&mut self.has_told_undecoded, true) {
            self.calls.cancel(|tag| *tag == IngressTag::Watch);
        }
        if !self.calls.any(|tag| *tag == IngressTag::Watch) {
            let schedule = self.pace.and_then(|pace| pace.schedule(now));
            let is_reading = self.writing.as_ref().is_some_and(|(_, it)| !it.is_closed());
            let who = Watcher::Ingress {
                session: self.session,
                schedule: schedule.filter(|_| !self.reading.is_dry),
                undecoded_percent: undecoded,
                is_pressed: self.is_pressed(),
                spool_fails: self.spool.as_ref().is_some_and(PipeSpool::fails),
                arrears: self.admission.arrears(now).filter(|_| is_reading),
                demand: Some(if is_reading { self.admission.demand() } else { Default::default() }),
            };
            self.control.watch(who, &mut self.calls, IngressTag::Watch);
        }
        self.control.view.clone().map_or(Ok(Duration::MAX), |view| self.work(now, &view))
    }
}

impl Actor for Ingress {
    fn handle(&mut self, now: Now, input: Input, _: &mut dyn Outbox) {
        self.stopping |= matches!(input, Input::Stop);
        self.calls.handle(now, input);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        if self.failure.is_none() {
            match self.step(now) {
                Ok(due) => return due.min(self.calls.drive(now, out)),
                Err(error) => self.failure = Some(error),
            }
        }
        Duration::MAX
    }
}
