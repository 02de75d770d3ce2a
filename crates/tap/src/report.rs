//! What a live ingress tells its caller.

use std::time::Duration;

use seine_detect::SourceReceipt;
use seine_model::Time;

use super::TapIngress;
use super::chunk::Chunk;
use super::writer::Writer;
use crate::actor::Now;
use crate::message::ledger::Ledger;
use crate::message::map::{Address, Session};
use crate::message::streams::Turn;
use crate::message::wire::Port;
use crate::{Phase, SourceIngress};

/// A batch as it was sent, for a checker. The journal has those of its last turn, then
/// the earlier ones of the turn that that one follows, and so on.
#[derive(Clone)]
pub struct Shipment {
    pub session: u64,
    pub turn: Turn,
    pub follows: Option<Turn>,
    pub batch: u64,
    pub until: Time,
    /// Each accepted frame's time and [`frame_hash`](super::chunk::frame_hash).
    pub frames: Vec<(Time, u32)>,
}

impl Shipment {
    pub(super) fn of(writer: &Writer, batch: u64, chunk: &Chunk) -> Self {
        let frames = chunk.times().into_iter().flatten().zip(chunk.hashes()).collect();
        let (turn, progress) = (writer.turn, &writer.outgoing.ledger().progress);
        let (session, follows) = (progress.session, progress.streams.turn);
        Self { session, turn, follows, batch, until: chunk.outline.until, frames }
    }
}

impl TapIngress {
    /// That of the last batch which it knows the journal to have.
    pub fn last_turn(&self) -> Option<Turn> {
        self.stream.line().streams.turn
    }

    pub(super) fn ledger(&self) -> Option<&Ledger> {
        let writer = self.writer.as_ref().filter(|writer| writer.has_appended());
        writer.map(|writer| writer.outgoing.ledger()).or(self.turns.last_ledger())
    }

    fn taps_ledger(&self) -> Option<&Ledger> {
        self.ledger().filter(|ledger| ledger.tap.is_some())
    }
}

impl SourceIngress for TapIngress {
    fn answer_at(&mut self, port: Port) {
        self.calls.port = port;
    }

    fn phase(&self) -> Phase {
        match &self.outcome {
            None => Phase::Running,
            Some(Ok(())) => Phase::Done { cut: self.cut.clone() },
            Some(Err(error)) => Phase::Failed(error.clone()),
        }
    }

    fn hand_over(&mut self) {
        self.departure.hand_over();
    }

    fn expect_successor(&mut self, is_expected: bool) {
        self.departure.expect_successor(is_expected);
    }

    fn await_switch(&mut self, build: &str) {
        self.spool.last_release = Some(seine_spool::Release::of_build(build));
    }

    fn lose_patience(&mut self) {
        self.options.patient = false;
    }

    fn inherited_refusals(&self) -> u64 {
        let own = self.turns.own_refusals() + self.writer.as_ref().map_or(0, Writer::refusals);
        self.receipt().refused.saturating_sub(own)
    }

    fn retire(&mut self, now: Now) {
        self.stop(now);
        self.departure.retire();
    }

    fn is_stopping(&self) -> bool {
        self.departure.is_stopped() && !self.departure.is_retiring()
    }

    fn standing_by(&self, now: Now) -> Duration {
        let waits = self.options.standby && self.writer.is_none();
        if waits { now.uptime - self.started } else { Duration::ZERO }
    }

    fn progress(&self) -> (u64, u64) {
        (self.taps_ledger().map_or(0, |ledger| ledger.file.mark.frames), 0)
    }

    fn waited(&self, now: Now) -> Duration {
        let sent =
            self.writer.as_ref().map_or(Duration::ZERO, |writer| writer.outgoing.waited(now));
        let unheard = now.uptime - self.contact.heard_at().unwrap_or(self.started);
        if self.contact.is_in_touch(now) { sent } else { sent.max(unheard) }
    }

    fn blocked(&self, now: Now) -> Duration {
        if self.writer.is_some() { now.uptime - self.stream.settled_at() } else { Duration::ZERO }
    }

    fn receipt(&self) -> SourceReceipt {
        let name = self.options.source.clone();
        SourceReceipt { name, ..self.taps_ledger().map(Ledger::receipt).unwrap_or_default() }
    }

    fn journalled_batches(&self) -> Option<u64> {
        (self.writer.is_some() || self.has_ended_source()).then_some(self.stream.line().next_batch)
    }

    fn last_session(&self) -> Option<Session> {
        let is_known =
            self.ledger().is_some_and(|it| it.progress.next_batch == self.stream.line().next_batch);
        self.sessions.own().filter(|it| {
            it.number == self.stream.line().session && self.has_ended_source() && is_known
        })
    }

    fn left_in_spool(&self) -> u64 {
        let successor_has_them = self.spool.has_sibling;
        let [on_disk, _] = self.spool.frames_on_disk_and_in_memory(self.surely_settled());
        if successor_has_them { 0 } else { on_disk }
    }

    fn keepers(&self) -> Vec<Address> {
        self.control.keepers()
    }
}
