//! Ingress for a live tap.
//!
//! ```text
//! interface ─▶ recorder ─▶ spool ─▶ writer ─▶ journal
//! ```
//!
//! The recorder runs from the start, with or without a cluster. Each of a source's ingresses is a
//! [stream](crate::message::streams), and any of them may go on from where the journal stands. So an
//! outage, a standby, a restart and an upgrade are all one case: frames wait in a spool for a turn.
//!
//! **Why each frame counts once.** A capture is a row of chunks, each of which accounts for the next
//! stretch of the wire: a frame is accepted, in a refused run, or in a blind span. Every counter,
//! receipt and blind spot is worked out from those. The journal takes a chunk together with its
//! *mark*, which is all that any writer knows of where the source stands, and only if it follows
//! the last. A writer sends the mark's next chunk, or crosses a *seam* to another capture: it
//! leaves out all that is before the mark, and where it cannot prove the place it goes on later and
//! lists a gap. A loss that reaches across a seam takes its count from the interface, or has none.
//! Times are the capture's less one delay, which only a seam changes, so no interval is stretched.

mod booting;
mod clock;
mod cull;
mod holdings;
mod leaving;
mod losses;
mod mirrors;
mod neighbours;
mod originals;
mod preview;
mod recorder;
mod recording;
mod report;
mod session;
mod sightings;
mod stream;
mod symmetry;
mod takeover;
mod trail;
mod turns;
mod writer;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use seine_admission::admission::{self, Admission};
use seine_admission::{flood, ration, shedding};
use seine_capture::Frames;
use seine_encryption::Keyring;
use seine_intake::{
    Cut, IngressError, IngressTag, Phase, SourceIngress, Threads, intake, other, outgoing,
    refusals, staffing,
};
#[cfg(feature = "planted-bugs")]
use seine_message::planted;
use seine_message::timing;
use seine_model::Time;
use seine_rules::RuleSet;
use seine_spool::spool::{self, Spool};
use seine_spool::{SpoolDisk, SpoolSize, chunk, dating};
use {seine_actor as actor, seine_message as message};

pub use self::clock::Machine;
use self::clock::TapClock;
use self::cull::{Allowance, Culler};
use self::holdings::{Holdings, by_each_name};
use self::leaving::Leaving;
use self::losses::SpooledLosses;
use self::mirrors::Mirrors;
pub use self::neighbours::Neighbours;
use self::recorder::Recorder;
pub use self::report::Shipment;
use self::turns::Turns;
use self::writer::{Others, Writer};
use crate::actor::calls::Calls;
use crate::actor::subscription::Subscription;
use crate::actor::{Actor, Input, Now, Outbox};
use crate::message::ledger::{Ledger, Line};
use crate::message::map::{Address, Map, Pressure, Session, View};
use crate::message::streams::{Seat, Word};
use crate::message::tap::{CaptureId, OVERLAP, Stance, TapNews};
use crate::message::tuning::ms;
use crate::message::wire::Port;
#[cfg(feature = "planted-bugs")]
use crate::planted::Bug;

const LOOK_AGAIN_AFTER: Duration = ms(10);
/// Control is out of reach once it has not answered for this long.
const UNHEARD_AFTER: Duration = ms(1_500);
/// Frames wait in the ring, which a crash loses, this long for the cluster's settings. Then the
/// recorder starts on those that the spool has saved, or on the defaults.
const WAIT_FOR_SETTINGS: Duration = ms(300);
const ADOPT_EVERY: Duration = ms(250);

pub struct TapOptions {
    pub source: String,
    pub seeds: Vec<Address>,
    /// Random, and new at each start.
    pub nonce: u64,
    /// Append only while no other ingress does.
    pub standby: bool,
    /// Once told to stop, wait for the cluster to take all, however long it is away.
    pub patient: bool,
    pub spool_size: SpoolSize,
    pub machine: Machine,
    /// Tells this machine from any other that its spool folder is copied to.
    pub machine_id: u32,
    /// Whether the kernel calls the machine's clock synchronised.
    pub is_synchronised: Box<dyn Fn() -> bool + Send>,
    pub neighbours: Option<Neighbours>,
    pub threads: Threads,
}

pub struct TapIngress {
    options: TapOptions,
    id: CaptureId,
    started: Duration,
    calls: Calls<IngressTag>,
    control: Subscription,
    /// When the open watch was sent, and when the last was answered.
    asked_at: Duration,
    heard_at: Option<Duration>,
    /// When the latest input came. It then waits for a read of the tap, far longer than its trip.
    input_at: Duration,
    /// When control last answered after a silence.
    returned_at: Option<Duration>,
    /// By then the source's other ingresses have reached control too, if they can.
    others_heard_by: Duration,
    news: TapNews,
    /// What control was last told.
    told: Stance,
    has_told_inherited_time: bool,
    /// The newest that control or the journal has said.
    line: Line,
    seat: Seat,
    clock: TapClock,
    /// `None` once the capture has ended.
    recorder: Option<Box<Recorder>>,
    /// Until then, frames may wait in the ring for the cluster's settings.
    read_from: Duration,
    spool: Spool,
    adopt_at: Duration,
    /// When it next notes in the spool when this boot began.
    note_boot_at: Duration,
    undated: booting::Undated,
    /// When it last lost a connection, which may be an outage's start.
    lost_at: Option<Duration>,
    known_rules: BTreeMap<u32, Arc<RuleSet>>,
    /// The rules that chunks say they cover, and since when there have been newer ones.
    reported_rules: Option<(u32, Option<Time>)>,
    /// The version of the map that the recorder and the spool follow.
    followed: Option<u64>,
    /// When it last had no room for frames, or for the originals of a guess.
    short_at: Option<Duration>,
    full_at: Option<Duration>,
    load: originals::Load,
    unlisted: SpooledLosses,
    admission: Admission,
    /// Its next chunk stays in the spool, since the cluster has work enough.
    is_held_back: bool,
    culler: Culler,
    /// The frames that it has refused, and those in the spool that it has yet to send.
    refused_frames: u64,
    unsent_frames: u64,
    /// The refusals that the journal has taken in its earlier turns.
    own_refusals: u64,
    claims: u64,
    /// It has opened the source, which time was going on without, and has had no turn since.
    has_opened: bool,
    session: Option<Session>,
    /// A seal is meant for it. Otherwise it stood by or waited, and opens the source again.
    ends_at_seal: bool,
    /// When it last had a fellow, until control has answered a later watch.
    had_fellow_at: Option<Duration>,
    join_at: Duration,
    /// It has nothing to add before this time.
    lacks_until: Time,
    /// Whether it has a whole chunk there.
    has_found_frames: bool,
    turns: Turns,
    mirrors: Mirrors,
    writer: Option<Writer>,
    previewer: Option<Box<preview::Previewer>>,
    /// It passes no gap until then.
    gaps_from: Duration,
    /// It sends nothing until then, so that other taps can register or the keepers' time can come.
    hold_until: Duration,
    /// The frames before this time are settled, and since when that has been so.
    settled: (Time, Duration),
    /// The journal's account, as of its last turn.
    ledger: Option<Ledger>,
    leaving: Option<Leaving>,
    /// Since when it has meant to.
    leaves_from: Option<Duration>,
    /// The word with which it has asked to close its stream.
    farewell: Option<Word>,
    expects_successor: bool,
    /// It is to end while its process goes on, so it can wait for the cluster.
    is_retiring: bool,
    /// The uptime at which the capture is to end.
    ends_at: Option<Duration>,
    cut: Option<Cut>,
    outcome: Option<Result<(), IngressError>>,
    observer: Option<Box<dyn FnMut(Shipment) + Send>>,
}

impl TapIngress {
    /// `open` starts the capture. It is called once the spool shows other ingresses that this one
    /// is coming.
    pub fn new(
        mut options: TapOptions,
        (disk, keys): (Box<dyn SpoolDisk>, Keyring),
        open: impl FnOnce() -> Result<(Box<dyn Frames>, Now), String>,
    ) -> Result<Self, String> {
        let id = options.nonce;
        let spool = Spool::open(disk, keys, (id, options.machine_id), options.spool_size);
        let (mut spool, saved) = spool.map_err(|error| format!("cannot use the spool: {error}"))?;
        let (frames, now) = open().inspect_err(|_| _ = spool.unlock_if_empty(id))?;
        let mut known_rules = BTreeMap::from(by_each_name((0, Arc::new(RuleSet::builtin()))));
        known_rules.extend(saved.iter().flat_map(Map::all_rules).flat_map(by_each_name));
        let mut calls = Calls::new(Port::Node, options.seeds.clone(), options.nonce);
        // Time does not wait for a tap that control has yet to hear of.
        calls.is_in_a_hurry = true;
        saved.iter().for_each(|map| calls.set_map(map.clone().into()));
        let (map, clock) =
            (saved.unwrap_or_else(Map::guessed), TapClock::new(now, options.machine));
        let threads = std::mem::take(&mut options.threads);
        let recorder = Recorder::new(id, frames, &map, &clock, now.uptime, threads);
        let recorder = recorder.map_err(|error| error.to_string())?;
        Ok(Self {
            seat: Seat {
                folder: Some(spool.folder.name),
                process: options.neighbours.as_ref().map(|it| it.own),
                port: Some(recorder.losses().counters.port),
                is_standby: options.standby,
            },
            recorder: Some(recorder.into()),
            read_from: now.uptime + WAIT_FOR_SETTINGS,
            clock,
            options,
            id,
            started: now.uptime,
            calls,
            control: Subscription::default(),
            asked_at: now.uptime,
            heard_at: None,
            input_at: now.uptime,
            lost_at: None,
            returned_at: None,
            others_heard_by: Duration::MAX,
            news: TapNews::default(),
            has_told_inherited_time: false,
            told: Stance::default(),
            line: Line::default(),
            spool,
            adopt_at: now.uptime + ADOPT_EVERY,
            note_boot_at: now.uptime,
            undated: Default::default(),
            known_rules,
            reported_rules: None,
            followed: None,
            short_at: None,
            full_at: None,
            load: originals::Load::default(),
            unlisted: SpooledLosses::default(),
            admission: Admission::default(),
            is_held_back: false,
            culler: Culler::default(),
            refused_frames: 0,
            unsent_frames: 0,
            claims: 0,
            own_refusals: 0,
            has_opened: false,
            session: None,
            ends_at_seal: false,
            had_fellow_at: None,
            join_at: Duration::ZERO,
            lacks_until: 0,
            has_found_frames: false,
            turns: Turns::default(),
            mirrors: Mirrors::default(),
            writer: None,
            previewer: None,
            gaps_from: Duration::ZERO,
            hold_until: Duration::ZERO,
            settled: (0, now.uptime),
            ledger: None,
            leaving: None,
            leaves_from: None,
            farewell: None,
            expects_successor: false,
            is_retiring: false,
            ends_at: None,
            cut: None,
            outcome: None,
            observer: None,
        })
    }

    fn is_in_touch(&self, now: Now) -> bool {
        self.heard_at.is_some_and(|at| now.uptime - at < UNHEARD_AFTER)
    }

    /// Whether another ingress is heard that means to stay.
    fn has_others(&self) -> bool {
        self.news.peers.values().any(|stance| !stance.is_leaving)
    }

    fn step(&mut self, now: Now, out: &mut dyn Outbox) -> Result<Duration, IngressError> {
        self.clock.read_wall(now);
        while let Some((tag, answer)) = self.calls.poll_answer() {
            self.take_answer(now, tag, answer)?;
        }
        if self.tend_farewell(now) {
            return Ok(self.calls.drive(now, out).min(now.uptime + LOOK_AGAIN_AFTER));
        }
        self.tend_spool(now);
        if let Some(view) = self.control.view.clone() {
            self.tend_session(now, &view)?;
            self.tend_stream(now, &view)?;
            self.compare_mirrors();
            self.tend_turn(now);
            self.ship(now, &view)?;
            self.preview(now, &view);
        }
        self.tend_leaving(now);
        self.watch(now);
        // Before the read, which may wait: the clock is set by when a watch was sent.
        let due = self.calls.drive(now, out);
        self.record(now);
        Ok(match &self.recorder {
            Some(recorder) if recorder.has_read => now.uptime,
            _ => due.min(now.uptime + LOOK_AGAIN_AFTER),
        })
    }

    fn tend_spool(&mut self, now: Now) {
        self.spool.collect_write(now.uptime);
        // A look at the folder would wait for the write.
        if now.uptime >= self.adopt_at && !self.spool.is_busy() {
            self.adopt_at = now.uptime + ADOPT_EVERY;
            if let Some(neighbours) = &mut self.options.neighbours
                && self.clock.is_calibrated()
            {
                let open = self.line.streams.open.iter();
                let silent = open.filter(|(id, _)| !self.news.peers.contains_key(id));
                neighbours.look(silent, self.clock.time_at(now.uptime));
            }
            let has_ended = |id| self.options.neighbours.iter().any(|it| it.ended_by(id).is_some());
            if let Err(error) = self.spool.adopt(&self.silent_in_folder(), has_ended)
                && self.spool.write_error.is_none()
            {
                tracing::warn!(%error, "cannot look through the spool");
            }
        }
        self.note_copies();
        if !self.spool.is_listed() {
            (self.lacks_until, self.has_found_frames) = (0, false);
            self.writer.iter_mut().for_each(Writer::look_again);
        }
        self.spool.list_next();
        // An earlier release's writer is listed only once a stream has joined, and names no folder.
        if self.is_open() {
            self.spool.unlock_dead(|id| self.line.streams.open.contains_key(&id));
        }
        self.tend_dates(now);

        let mark = self.writer.as_ref().and_then(|writer| writer.outgoing.ledger().tap.as_ref());
        // Another capture's last frames are looked for this far back.
        let kept_from = self.settled.0.saturating_sub(OVERLAP);
        #[cfg(feature = "planted-bugs")]
        let kept_from = if Bug::ForgetUnsentChunks.is_planted() {
            self.clock.time_at(now.uptime) - seine_model::SECOND
        } else {
            kept_from
        };
        self.spool.discard(|capture, chunk| {
            mark.is_some_and(|mark| mark.capture == capture && chunk.number < mark.next_chunk)
                || chunk.is_calibrated && chunk.until <= kept_from
        });
        self.spool.start_write(now.uptime);
    }

    fn ship(&mut self, now: Now, view: &View) -> Result<(), IngressError> {
        let is_in_touch = self.is_in_touch(now);
        let fillers = self.fillers(now);
        let (Some((journal, _)), Some(writer)) = (self.journal(), &mut self.writer) else {
            return Ok(());
        };
        let (running, has_time) = match &self.recorder {
            Some(recorder) => (Some((self.id, recorder.cut_until())), recorder.is_idle),
            _ => (None, true),
        };
        writer.outgoing.release_credit(view.clock.saved);
        if now.uptime < self.hold_until {
            return Ok(());
        }
        let (sent_until, time_now) = (writer.until(), self.clock.time_at(now.uptime));
        // Late alerts are better than a full spool, or a stop that takes long.
        let (is_full, is_filling) = (self.spool.is_full(), self.spool.is_filling_after(sent_until));
        let may_hold = !matches!(self.leaving, Some(Leaving::Stopped { .. })) && !is_filling;
        self.admission.follow_spool(is_full, is_filling);
        let holds_back = |admission: &mut Admission, culler: &Culler, writer: &Writer| {
            let waited = Duration::from_nanos(time_now.saturating_sub(writer.until()));
            may_hold
                && admission.holds_back(
                    now,
                    view,
                    &writer.outgoing,
                    waited,
                    culler.suspects_flood(),
                )
        };
        let (spool, known_rules) = (&mut self.spool, &self.known_rules);
        let mut held = Holdings { spool, running, map: &view.map, known_rules };
        let Line { mark, ref streams, .. } = self.line;
        // The source began with frames that it cannot date, and a standby may have them.
        let begins_late = mark == 0 && held.spool.undated_frames() > 0;
        if begins_late && now.uptime < self.others_heard_by {
            return Ok(());
        }
        let mark = mark.max(begins_late.into());
        let have_joined = now.uptime >= self.gaps_from || mark == 0;
        let others = Others {
            lack: &|gap| have_joined && streams.may_pass(self.id, gap, mark),
            may_fill: &|from, flaw| fillers.may_fill(from, flaw),
        };
        while held.spool.is_listed()
            && self.turns.makes_way.is_none()
            // Memory that was full at control's last word may not be by now.
            && (is_in_touch || !view.clock.pressure.is_memory_full())
            && let gives_way = (is_full && admission::must_make_way(view, &writer.outgoing))
            && (gives_way || admission::may_send(view, &writer.outgoing))
            && !holds_back(&mut self.admission, &self.culler, writer)
            && let Some(chunk) =
                writer.next(&mut held, others).map_err(|error| error.to_string())?
        {
            let is_informed = is_in_touch && !self.admission.is_stale(now);
            let quota = self.admission.quota().filter(|_| is_informed);
            let mut means = self.admission.means(view);
            means.is_short_of_time &= is_informed;
            let allowance = Allowance { quota, means, shape: &view.map.shape, running };
            let accepted = chunk.batch.accepted;
            let chunk = self.culler.apply(chunk, allowance).map_err(other)?;
            self.refused_frames += accepted - chunk.batch.accepted;
            // Nothing narrower has kept this backlog within the memory.
            let lacks_memory = Pressure::affordable(view.clock.pressure.memory_share, false) == 0.0;
            let mut chunk =
                if lacks_memory || gives_way { chunk.refuse_all_for_memory() } else { chunk };
            self.undated.count(held.spool, streams.home, self.clock.boot(), &mut chunk);
            if chunk.tap.mark.port == self.seat.port {
                chunk.tap.mark.lags = self.mirrors.lags();
            }
            let shown = self.observer.as_ref().map(|_| chunk.clone());
            let batch = writer.send(now, chunk);
            if let Some((observe, chunk)) = self.observer.as_mut().zip(shown) {
                observe(Shipment::of(writer, batch, &chunk));
            }
            // A backlog must not keep the ring waiting.
            if !has_time {
                break;
            }
        }
        self.is_held_back = holds_back(&mut self.admission, &self.culler, writer);
        for (its, end) in writer.useless.drain(..) {
            self.spool.discard(|capture, chunk| capture == its && chunk.until <= end);
        }
        writer.outgoing.send(journal, &mut self.calls);
        if writer.until() > sent_until || writer.is_seeking() {
            self.count_unsent();
        }
        Ok(())
    }

    /// It is counted afresh, since a takeover passes over frames without sending them.
    fn count_unsent(&mut self) {
        let unsent = self.writer.iter().flat_map(|writer| self.spool.after(writer.until()));
        self.unsent_frames = unsent.map(|chunk| chunk.accepted).sum();
    }
}

impl Actor for TapIngress {
    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        self.handle_queued(now, now.uptime, input, out);
    }

    fn handle_queued(&mut self, now: Now, since: Duration, input: Input, _: &mut dyn Outbox) {
        self.input_at = self.input_at.max(since);
        match input {
            Input::Stop => {
                self.is_retiring = false;
                self.stop(now);
            }
            Input::Lost(_) => self.lost_at = Some(now.uptime),
            _ => {}
        }
        self.calls.handle(now, input);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        if self.outcome.is_some() {
            return Duration::MAX;
        }
        match self.step(now, out) {
            Ok(due) if self.outcome.is_none() => return due,
            Ok(_) => {}
            Err(error) => self.outcome = Some(Err(error)),
        }
        self.finish(now);
        Duration::MAX
    }
}
