//! An archiver gathers the records of flows from worker nodes, and commits them to an archive.
//!
//! It holds nothing that workers do not hold too, so it may die at any time, and needs no fence.

mod intake;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seine_actor::calls::Calls;
use seine_actor::subscription::{NewsError, Subscription};
use seine_actor::{Actor, Input, Now, Outbox, Peer};
use seine_history::{Coverage, Delivery, Timeline};
use seine_message::archive::{self, ArchiverReport, Offer, OfferPiece, OfferReply, Stock};
use seine_message::map::Address;
use seine_message::tuning::{Tuning, ms};
use seine_message::watch::Watcher;
use seine_message::wire::{self, CallId, Kind, Message, Port, Response, WireError};
use seine_model::{ConnectionId, Role, Time};

use self::intake::Intake;

use seine_message::timers::RETRY_AFTER;

const FULL_BYTES: u64 = 64 << 20;
/// A commit takes some thirty times its records' bytes, and merges and searches need room beside it.
const MEMORY_PARTS: u64 = 128;
/// Shards then go to the other archivers.
const STUCK_AFTER: Duration = ms(30_000);

/// The archive, as an actor can use it. No call blocks.
pub trait Shelf: Send {
    /// Begins to save it. There is one commit at a time.
    fn start(&mut self, now: Now, lot: Arc<Lot>);

    /// Its outcome, once. [`Input::JobDone`] may say when to ask.
    fn finished(&mut self, now: Now) -> Option<Result<Coverage, String>>;

    fn stock(&self) -> Stock;

    /// The median of the keepers' clocks, and whether several of them agree on it.
    fn hear_time(&mut self, wall: Time, is_vouched_for: bool);
}

pub struct Lot {
    /// No other archive may take it.
    pub archive: u64,
    pub timeline: Timeline,
    pub deliveries: Vec<Delivery>,
}

pub struct ArchiverOptions {
    pub name: String,
    /// Where it listens.
    pub address: Address,
    pub place: String,
    pub seeds: Vec<Address>,
    /// Random, and new at each start.
    pub nonce: u64,
    pub memory_bytes: u64,
}

struct Commit {
    lot: Arc<Lot>,
    /// The cluster has since gone back, or moved to another archive. So its outcome confirms nothing.
    is_void: bool,
    since: Duration,
    /// After a failure.
    retry_at: Option<Duration>,
}

pub struct Archiver {
    me: archive::Archiver,
    started: Option<Time>,
    calls: Calls<()>,
    control: Subscription,
    resting_until: Duration,
    /// Of each worker node: the number of its offer, and what has come of it.
    arriving: BTreeMap<ConnectionId, (u64, Vec<u8>)>,
    intake: Intake,
    /// So many make a commit.
    full_bytes: usize,
    /// The cluster's, which the intake is for.
    archive: Option<u64>,
    shelf: Box<dyn Shelf>,
    commit: Option<Commit>,
}

impl Archiver {
    pub fn new(options: ArchiverOptions, shelf: Box<dyn Shelf>) -> Self {
        let ArchiverOptions { name, address, place, seeds, nonce, memory_bytes } = options;
        Self {
            me: archive::Archiver { name, address, place, error: None },
            started: None,
            calls: Calls::new(Port::Node, seeds, nonce),
            control: Subscription::default(),
            resting_until: Duration::ZERO,
            arriving: BTreeMap::new(),
            intake: Intake::default(),
            full_bytes: FULL_BYTES.min(memory_bytes / MEMORY_PARTS) as usize,
            archive: None,
            shelf,
            commit: None,
        }
    }

    fn take_piece(
        &mut self,
        now: Now,
        (connection, call): (ConnectionId, CallId),
        body: &Bytes,
    ) -> Result<OfferReply, WireError> {
        let (OfferPiece { offset, len, total }, bytes) = wire::unpack(body)?;
        (bytes.len() == len).then_some(()).ok_or(WireError::Malformed)?;
        let mut whole = bytes;
        if len < total {
            let (number, so_far) = self.arriving.entry(connection).or_default();
            if std::mem::replace(number, call.number) != call.number {
                *so_far = Vec::new();
            }
            if offset == so_far.len() {
                so_far.extend_from_slice(&whole);
            }
            if so_far.len() < total {
                return Ok(OfferReply::Received(so_far.len()));
            }
            whole = std::mem::take(so_far).into();
        }
        let (Offer { origin, moment, shards, deliveries }, _) = wire::unpack(&whole)?;
        // After a restore, one of the two has yet to hear of it.
        let view = self.control.view.as_ref().filter(|view| view.map.history.holds(moment));
        let Some(view) = view.filter(|_| self.archive == Some(self.shelf.stock().archive)) else {
            return Ok(OfferReply::Whole { standings: Vec::new(), is_full: true });
        };
        let intake = &mut self.intake;
        let index = intake.timeline.index.max(moment.index).max(view.moment().index);
        intake.timeline = view.map.history.timeline(origin, index);
        for (follows, delivery) in deliveries {
            if intake.bytes < self.full_bytes {
                intake.take(now.uptime, follows, delivery);
            }
        }
        let standings = shards.into_iter().map(|shard| intake.standing(shard)).collect();
        Ok(OfferReply::Whole { standings, is_full: intake.bytes >= self.full_bytes })
    }

    /// Returns when to look again.
    fn store(&mut self, now: Now) -> Duration {
        if let Some(commit) = self.commit.as_mut().filter(|it| it.retry_at.is_none()) {
            match self.shelf.finished(now) {
                Some(Ok(coverage)) => {
                    if !commit.is_void {
                        self.intake.stored = coverage;
                    }
                    (self.commit, self.me.error) = (None, None);
                }
                Some(Err(_)) if commit.is_void => (self.commit, self.me.error) = (None, None),
                Some(Err(error)) => {
                    if self.me.error.replace(error.clone()).as_ref() != Some(&error) {
                        tracing::error!(error, "cannot store records");
                    }
                    commit.retry_at = Some(now.uptime + RETRY_AFTER);
                }
                None if now.uptime - commit.since > STUCK_AFTER => {
                    self.me.error.get_or_insert_with(|| "its storage does not answer".into());
                }
                None => {}
            }
        }
        if self.commit.is_none() {
            let usual = Tuning::default();
            let tuning = self.control.view.as_ref().map_or(&usual, |view| &view.map.shape.tuning);
            let intake = &mut self.intake;
            let due =
                if intake.bytes >= self.full_bytes { Duration::ZERO } else { intake.due(tuning) };
            let Some(archive) = self.archive.filter(|_| due <= now.uptime) else { return due };
            let lot =
                Lot { archive, timeline: intake.timeline.clone(), deliveries: intake.take_all() };
            let (since, retry_at) = (now.uptime, Some(now.uptime));
            self.commit = Some(Commit { lot: lot.into(), is_void: false, since, retry_at });
        }
        let commit = self.commit.as_mut().expect("there is one by now");
        if commit.retry_at.take_if(|at| *at <= now.uptime).is_some() {
            self.shelf.start(now, commit.lot.clone());
        }
        commit.retry_at.unwrap_or(now.uptime + RETRY_AFTER / 4)
    }

    fn follow(&mut self, has_stepped_back: bool) {
        let Some(view) = &self.control.view else { return };
        if let Some((wall, is_agreed)) = view.clock.wall {
            self.shelf.hear_time(wall, is_agreed && view.map.keepers.len() > 1);
        }
        // Until then, a clock that is behind would date files as old.
        let knows_time = self.archive.is_some() || view.clock.wall.is_some();
        let archive = view.map.archive.as_ref().filter(|_| knows_time).map(|it| it.id);
        if std::mem::replace(&mut self.archive, archive) != archive || has_stepped_back {
            self.intake = Intake::default();
            self.commit.iter_mut().for_each(|it| it.is_void = true);
        }
    }

    fn watch(&mut self, now: Now) {
        while let Some(((), answer)) = self.calls.poll_answer() {
            match self.control.hear(answer, &mut self.calls) {
                Ok(None) => {}
                heard @ (Ok(_) | Err(NewsError::SteppedBack)) => self.follow(heard.is_err()),
                Err(error) => {
                    tracing::warn!(%error, "cannot follow control");
                    self.resting_until = now.uptime + RETRY_AFTER;
                }
            }
        }
        if !self.calls.any(|_| true) && self.resting_until <= now.uptime {
            let report = ArchiverReport {
                archiver: self.me.clone(),
                stock: self.shelf.stock(),
                started: *self.started.get_or_insert(now.wall),
            };
            self.control.watch(Watcher::Archiver(Box::new(report)), &mut self.calls, ());
        }
    }
}

impl Actor for Archiver {
    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        match input {
            Input::Message {
                connection,
                role: Role::Worker,
                message: Message { kind: Kind::Request(_, call), body, .. },
            } => match self.take_piece(now, (connection, call), &body) {
                Ok(reply) => {
                    let frame = wire::response(call, Response::Done, vec![wire::pack(&reply)]);
                    out.send(Peer::Caller(connection), frame);
                }
                Err(error) => tracing::warn!(%error, "ignored an offer of records"),
            },
            Input::Lost(Peer::Caller(connection)) => drop(self.arriving.remove(&connection)),
            input => self.calls.handle(now, input),
        }
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        let due = self.store(now);
        self.watch(now);
        let rest = Some(self.resting_until).filter(|until| *until > now.uptime);
        due.min(self.calls.drive(now, out)).min(rest.unwrap_or(Duration::MAX))
    }
}
