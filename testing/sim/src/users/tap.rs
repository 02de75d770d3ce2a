//! One run of `seine ingest` on a live tap.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use seine_cluster::{Actor, Address, Input, Now, Outbox, Process, Turn};
use seine_detect::SourceReceipt;
use seine_encryption::{Key, Keyring};
use seine_intake::{IngressError, Phase, SourceIngress, Threads};
use seine_model::{SECOND, Time};
use seine_tap::{Machine, MachineName, Neighbours, Shipment, TapIngress, TapOptions};

use super::ClientEnv;
use crate::check::Promise;
use crate::interface::{Holders, Interface, Surroundings};
use crate::traffic::Captured;
use crate::world::{Program, SpoolFolder, SpoolState};

/// How long a read of a quiet interface blocks.
const IDLE_READ: Duration = Duration::from_millis(20);
/// A session begins at the horizon, which goes on for a second when the last source ends.
const MOST_AHEAD: Time = SECOND + SECOND / 2;

/// What is known of a live source, across all its ingresses.
#[derive(Default)]
pub struct TapRecord {
    sent: BTreeMap<Turn, Sent>,
    /// Each lasts for as long as its ingress runs.
    processes: Vec<Weak<Mutex<Surroundings>>>,
    /// Those that the journal had when the source last ended.
    pub batches: BTreeMap<u64, Shipment>,
    ended_session: u64,
    /// That of the ingress that ended the source.
    pub receipt: Option<SourceReceipt>,
    /// The frames on the wire before the capture that the journal began with.
    pub seen_before: u64,
    /// Those of the interfaces whose frames were sent.
    pub series: BTreeSet<u64>,
    /// When each ingress began.
    pub starts: Vec<Time>,
    /// By its nonce, from then until it last found its interface empty.
    pub captures: BTreeMap<u64, Range<Time>>,
    /// The series of all their interfaces.
    pub captured_series: BTreeSet<u64>,
    /// From each time at which an ingress ended the source, to when the next sent a batch.
    pub pauses: Vec<(Time, Option<Time>)>,
    /// Whether there was a moment in which no ingress ran.
    pub was_unwatched: bool,
    /// Whether all that ran had been told to stop, so that one of them was right to end the source.
    pub was_deserted: bool,
    /// The ingresses that were told to stop before the traffic had ended, until they start again.
    pub leaving: BTreeSet<Address>,
    /// How often one began after the traffic, with no other running.
    pub gaps_after_traffic: usize,
    /// The time that it had reached when it was first stopped on purpose.
    pub stopped_at: Option<Time>,
    /// When the link of each interface is down, by its series.
    pub links_down: BTreeMap<u64, Range<Time>>,
    /// No kernel of its machines calls its clock synchronised. Otherwise each does while that is right.
    pub lacks_time_service: bool,
    /// The limits on frames follow the small tuning, also before an ingress has heard that.
    pub first_batch_bytes: Option<u64>,
}

/// The batches of one turn, with its interface's series and the frames before its capture.
type Sent = (Vec<Shipment>, u64, u64);

impl TapRecord {
    /// The journal has so many batches, and the last is of this turn.
    fn settle(&mut self, mut batches: u64, mut last: Option<Turn>) {
        (self.batches, self.series) = Default::default();
        while let Some((sent, series, seen_before)) = last.map(|turn| &self.sent[&turn]) {
            let taken = sent.iter().filter(|it| it.batch < batches);
            self.batches.extend(taken.map(|it| (it.batch, it.clone())));
            self.series.insert(*series);
            (batches, last, self.seen_before) = (sent[0].batch, sent[0].follows, *seen_before);
        }
    }

    #[cfg(test)]
    pub fn shipments(&self) -> impl Iterator<Item = &Shipment> {
        self.sent.values().flat_map(|(batches, ..)| batches)
    }

    pub fn note_start(&mut self, ingress: &Address, is_gap_after_traffic: bool) {
        self.gaps_after_traffic += usize::from(is_gap_after_traffic);
        self.leaving.remove(ingress);
    }
}

/// The machine that an ingress runs on.
#[derive(Clone, Default)]
pub struct TapMachine {
    /// Names its interface's counter, which starts afresh at a boot.
    pub series: u64,
    pub booted_at: Duration,
    /// Neighbours of one host can tell whether the others run.
    pub host: u64,
    /// How late its copy of the wire is.
    pub delay: Time,
    /// That copy, if it has other frames than the source's wire, or has them in another order.
    pub wire: Option<Arc<[Captured]>>,
    pub spool: Arc<Mutex<SpoolState>>,
    /// With these, its rings outlive their ingresses, as a mirror port's does.
    pub holders: Option<Holders>,
}

pub struct TapFeeder {
    env: ClientEnv,
    source: usize,
    standby: bool,
    /// It was stopped while the wire still had frames to come.
    was_interrupted: bool,
    machine: TapMachine,
    surroundings: Arc<Mutex<Surroundings>>,
    ingress: Option<TapIngress>,
    /// The source's batches that were known to be accepted when this run began.
    confirmed_before: u64,
}

impl TapFeeder {
    pub fn new(env: ClientEnv, source: usize, standby: bool, machine: TapMachine) -> Self {
        let confirmed_before = env.record.lock().sources[source].confirmed_batches;
        let surroundings = Arc::default();
        Self {
            env,
            source,
            standby,
            was_interrupted: false,
            machine,
            surroundings,
            ingress: None,
            confirmed_before,
        }
    }

    fn open(&self, now: Now) -> TapIngress {
        let Self { env, machine, .. } = self;
        let (source, number) = (&env.scenario.sources[self.source], self.source);
        let lacks_memory = machine.spool.lock().lacks_memory.unwrap_or(env.nonce & 64 == 0);
        let spare_bytes = if lacks_memory { 0 } else { 2 << 20 };
        let (record, surroundings) = (env.record.clone(), self.surroundings.clone());
        let is_synchronised = move || {
            !record.lock().sources[number].tap.lacks_time_service
                && surroundings.lock().wall_error_ns == 0
        };
        let batch_bytes = env.record.lock().sources[number].tap.first_batch_bytes;
        let options = TapOptions {
            batch_bytes,
            is_synchronised: Box::new(is_synchronised),
            source: source.name.clone(),
            seeds: env.seeds(),
            nonce: env.nonce,
            standby: self.standby,
            patient: env.nonce.is_multiple_of(4),
            spool_size: seine_spool::SpoolSize {
                bytes: source.spool_bytes,
                shared_by: machine.spool.lock().size_bytes.and(Some(1)),
                spare_bytes,
            },
            threads: Threads { least_doublings: (env.nonce / 4 % 3) as u32, ..Threads::default() },
            neighbours: source.are_neighbours.then(|| self.neighbours()),
            machine_name: MachineName { id: machine.host as u32, cards: Vec::new() },
            machine: Machine {
                boot_id: machine.series,
                uptime_before: env.started - machine.booted_at,
            },
        };
        let device = (machine.series, source.ring_frames, machine.delay);
        let wire = machine.wire.as_ref().unwrap_or(&source.files[0]);
        let mut interface = Interface::open(wire, device, self.surroundings.clone());
        machine.holders.clone().into_iter().for_each(|holders| interface.hold(holders));
        env.record.lock().sources[number].tap.starts.push(env.true_wall(now));
        env.record.lock().sources[number].tap.captured_series.insert(machine.series);
        let (seen_before, record) = (interface.passed(), env.record.clone());
        let surroundings = self.surroundings.clone();
        let observe = move |shipment: Shipment| {
            let ingested = &mut record.lock().sources[number];
            let tap = &mut ingested.tap;
            if tap.ended_session < shipment.session {
                for (_, until) in &mut tap.pauses {
                    until.get_or_insert(surroundings.lock().true_wall);
                }
                ingested.finished_at = None;
            }
            let sent = tap.sent.entry(shipment.turn).or_insert((Vec::new(), device.0, seen_before));
            sent.0.push(shipment);
        };
        let spool = Box::new(SpoolFolder::open(machine.spool.clone()));
        let keys = Keyring::from(Key::derive(b"sim", "ingress"));
        let ingress = TapIngress::new(options, (spool, keys), || Ok((Box::new(interface), now)));
        env.tell(now, format!("captures{}", if self.standby { " as a standby" } else { "" }));
        ingress.expect("the spool can be listed").with_observer(observe)
    }

    fn neighbours(&self) -> Neighbours {
        let (record, source) = (self.env.record.clone(), self.source);
        let processes = &mut self.env.record.lock().sources[source].tap.processes;
        processes.push(Arc::downgrade(&self.surroundings));
        let runs = move |id| {
            let processes = &record.lock().sources[source].tap.processes;
            processes.get(id as usize).map(|it| it.strong_count() > 0)
        };
        let (own, holds_lock) =
            (Process { host: self.machine.host, id: processes.len() as u32 - 1 }, runs.clone());
        Neighbours::new(
            own,
            move |id| runs(id) == Some(false),
            move |id, _| holds_lock(id) == Some(true),
        )
    }

    fn is_over(&self, now: Now) -> bool {
        self.env.time(now) > self.env.scenario.end_of(self.source)
    }

    fn check_last_words(&self, ingress: &TapIngress, promised: Time, now: Now) {
        let Self { env, .. } = self;
        let may_lead = env.record.lock().keeper_clocks_were_set || env.scenario.has_unpaced_file();
        let lead = promised.saturating_sub(env.true_wall(now));
        if lead > MOST_AHEAD && !may_lead {
            env.complain(now, Promise::OnTime, format!("packet time is {lead} ns ahead"));
        }
        let unsent = ingress.unsent_frames();
        if unsent > 0 && ingress.last_session().is_some() {
            env.complain(now, Promise::Whole, format!("it ends the source with {unsent} unsent"));
        }
    }

    fn finish(&self, ingress: &TapIngress, now: Now) {
        let (receipt, spooled) = (ingress.receipt(), ingress.left_in_spool());
        let news = format!(
            "done: {} accepted of {}, {spooled} spooled",
            receipt.accepted, receipt.offered
        );
        self.env.tell(now, news);
        self.check_last_words(ingress, receipt.promised_ns, now);
        let ingested = &mut self.env.record.lock().sources[self.source];
        let sessions = ingested.tap.sent.values().map(|(sent, ..)| sent[0].session);
        let newest = sessions.fold(ingested.tap.ended_session + 1, u64::max);
        if let Some(session) = ingress.last_session().filter(|session| session.number >= newest) {
            let batches = ingress.journalled_batches().expect("it has ended the source");
            ingested.tap.settle(batches, ingress.last_turn());
            ingested.tap.ended_session = session.number;
            ingested.promised = ingested.promised.max(receipt.promised_ns);
            ingested.tap.pauses.push((receipt.promised_ns, None));
            ingested.tap.stopped_at.get_or_insert(receipt.promised_ns);
            ingested.tap.receipt = Some(receipt);
            ingested.finished_at = (!self.was_interrupted).then(|| self.env.time(now));
        }
    }
}

impl Actor for TapFeeder {
    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        if matches!(input, Input::Stop) {
            self.was_interrupted = true;
            self.env.record.lock().sources[self.source].tap.leaving.insert(self.env.name.clone());
        }
        if let Some(ingress) = &mut self.ingress {
            ingress.handle(now, input, out);
        }
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        let true_wall = self.env.true_wall(now);
        let wall_error_ns = now.wall.wrapping_sub(true_wall) as i64;
        let links_down = self.env.record.lock().sources[self.source].tap.links_down.clone();
        let link_down = links_down.get(&self.machine.series).cloned().unwrap_or_default();
        *self.surroundings.lock() =
            Surroundings { true_wall, wall_error_ns, is_idle: false, link_down };
        self.machine.spool.lock().now = self.env.time(now);
        let mut ingress = self.ingress.take().unwrap_or_else(|| self.open(now));
        if self.is_over(now) {
            ingress.handle(now, Input::Stop, out);
        }
        let due = ingress.drive(now, out);
        self.env.confirm_batches(
            now,
            self.source,
            ingress.journalled_batches(),
            self.confirmed_before,
        );
        match ingress.phase() {
            Phase::Done { .. } => self.finish(&ingress, now),
            Phase::Failed(error @ IngressError::Sealed) => {
                self.env.tell(now, error.to_string());
            }
            Phase::Failed(error @ IngressError::Ahead)
                if self.env.record.lock().keeper_clocks_were_set =>
            {
                self.env.tell(now, error.to_string());
            }
            Phase::Failed(IngressError::NeverStarted)
                if self.standby && ingress.is_stopping() && self.confirmed_before == 0 => {}
            Phase::Failed(error) => self.env.complain(now, Promise::Converges, error.to_string()),
            _ => {}
        }
        self.ingress = Some(ingress);
        if !self.surroundings.lock().is_idle {
            return due;
        }
        let captured = self.env.scenario.wall(self.env.started)..true_wall;
        self.env.record.lock().sources[self.source].tap.captures.insert(self.env.nonce, captured);
        now.uptime + IDLE_READ
    }
}

impl Program for TapFeeder {
    fn has_exited(&self) -> bool {
        self.ingress.as_ref().is_some_and(|ingress| ingress.phase().is_over())
    }
}
