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

mod clock;
mod contact;
mod cull;
mod holdings;
mod known_rules;
mod leaving;
mod losses;
mod mirrors;
mod neighbours;
mod originals;
mod preview;
mod recorder;
mod recording;
mod report;
mod salvage;
mod session;
mod shipping;
mod sightings;
mod stream;
mod symmetry;
mod takeover;
mod timers;
mod trail;
mod turns;
mod undated;
mod upkeep;
mod writer;

use std::time::Duration;

use seine_admission::admission;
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
use seine_spool::spool::{self, Spool};
use seine_spool::{SpoolDisk, SpoolSize, chunk, dating};
use {seine_actor as actor, seine_message as message};

pub use seine_spool::spool::MachineName;

pub use self::clock::Machine;
use self::clock::TapClock;
use self::contact::Contact;
use self::leaving::Departure;
use self::mirrors::Mirrors;
pub use self::neighbours::Neighbours;
use self::recorder::Recorder;
use self::recording::Recording;
pub use self::report::Shipment;
use self::salvage::Salvage;
use self::session::Sessions;
use self::shipping::Shipping;
use self::stream::OwnStream;
use self::timers::LOOK_AGAIN_AFTER;
use self::turns::Turns;
use self::upkeep::Upkeep;
use self::writer::Writer;
use crate::actor::calls::Calls;
use crate::actor::subscription::Subscription;
use crate::actor::{Actor, Input, Now, Outbox};
use crate::message::map::{Address, Map};
use crate::message::streams::Seat;
use crate::message::tap::{CaptureId, TapNews};
use crate::message::wire::Port;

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
    /// The size of its batches until it has heard the cluster's, if that is not the default.
    pub batch_bytes: Option<u64>,
    pub machine: Machine,
    pub machine_name: MachineName,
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
    news: TapNews,
    clock: TapClock,
    /// `None` once the capture has ended.
    recorder: Option<Box<Recorder>>,
    spool: Spool,
    /// It has one in its turn.
    writer: Option<Writer>,
    previewer: Option<Box<preview::Previewer>>,

    // The fields of each of these are private to its module.
    contact: Contact,
    sessions: Sessions,
    stream: OwnStream,
    turns: Turns,
    mirrors: Mirrors,
    recording: Recording,
    salvage: Salvage,
    shipping: Shipping,
    upkeep: Upkeep,
    departure: Departure,

    cut: Option<Cut>,
    outcome: Option<Result<(), IngressError>>,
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
        let spool = Spool::open(disk, keys, (id, options.machine_name.clone()), options.spool_size);
        let (mut spool, saved) = spool.map_err(|error| format!("cannot use the spool: {error}"))?;
        let (frames, now) = open().inspect_err(|_| _ = spool.unlock_if_empty(id))?;
        let recording = Recording::new(now, saved.as_ref());
        let mut calls = Calls::new(Port::Node, options.seeds.clone(), options.nonce);
        // Time does not wait for a tap that control has yet to hear of.
        calls.is_in_a_hurry = true;
        saved.iter().for_each(|map| calls.set_map(map.clone().into()));
        let mut guess = Map::guessed();
        let tuning = &mut guess.shape.tuning;
        tuning.batch_bytes = options.batch_bytes.unwrap_or(tuning.batch_bytes);
        let (map, clock) =
            (saved.unwrap_or(guess), TapClock::new(now, options.machine).for_ring(&*frames));
        let threads = std::mem::take(&mut options.threads);
        let recorder = Recorder::new(id, frames, &map, &clock, now.uptime, threads);
        let recorder = recorder.map_err(|error| error.to_string())?;
        let seat = Seat {
            folder: Some(spool.folder.name),
            process: options.neighbours.as_ref().map(|it| it.own),
            port: Some(recorder.losses().counters.port),
            is_standby: options.standby,
        };
        Ok(Self {
            options,
            id,
            started: now.uptime,
            calls,
            control: Subscription::default(),
            news: TapNews::default(),
            clock,
            recorder: Some(recorder.into()),
            spool,
            writer: None,
            previewer: None,
            contact: Contact::default(),
            sessions: Sessions::default(),
            stream: OwnStream::new(now, seat),
            turns: Turns::default(),
            mirrors: Mirrors::default(),
            recording,
            salvage: Salvage::default(),
            shipping: Shipping::default(),
            upkeep: Upkeep::new(now),
            departure: Departure::default(),
            cut: None,
            outcome: None,
        })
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
            self.tend_salvage(now, &view.map)?;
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
}

impl Actor for TapIngress {
    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        self.handle_queued(now, now.uptime, input, out);
    }

    fn handle_queued(&mut self, now: Now, since: Duration, input: Input, _: &mut dyn Outbox) {
        self.contact.note_input(since);
        match input {
            Input::Stop => self.stop(now),
            Input::Lost(_) => self.contact.note_loss(now),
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
