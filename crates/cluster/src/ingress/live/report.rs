//! What a live ingress tells its caller.

use std::time::Duration;

use seine_detect::SourceReceipt;
use seine_model::Time;

use super::chunk::Chunk;
use super::{Leaving, TapIngress};
use crate::actor::Now;
use crate::ingress::{Phase, SourceIngress};
use crate::message::ledger::Ledger;
use crate::message::map::{Address, Session};
use crate::message::wire::Port;

/// A batch as it was sent, for a checker. Of those with one number, the last session's counts.
pub struct Shipment {
    pub session: u64,
    pub batch: u64,
    pub until: Time,
    /// Each accepted frame's time and [`frame_hash`](super::frame_hash).
    pub frames: Vec<(Time, u32)>,
}

impl Shipment {
    pub(super) fn of(session: Session, batch: u64, chunk: &Chunk) -> Self {
        let frames = chunk.times().into_iter().flatten().zip(chunk.hashes()).collect();
        Self { session: session.number, batch, until: chunk.outline.until, frames }
    }
}

impl TapIngress {
    pub fn with_observer(self, observer: impl FnMut(Shipment) + Send + 'static) -> Self {
        Self { observer: Some(Box::new(observer)), ..self }
    }

    /// The frames that it counts as waiting to be sent.
    pub fn unsent_frames(&self) -> u64 {
        self.unsent_frames
    }

    fn ledger(&self) -> Option<&Ledger> {
        let ledger = self.writer.as_ref().map(|writer| writer.outgoing.ledger());
        ledger.or(self.ledger.as_ref()).filter(|ledger| ledger.tap.is_some())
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
        self.leaving = self.leaving.max(Some(Leaving::HandingOver));
    }

    fn retire(&mut self, now: Now) {
        self.is_retiring = true;
        self.stop(now);
    }

    fn is_stopping(&self) -> bool {
        matches!(self.leaving, Some(Leaving::Stopped { .. })) && !self.is_retiring
    }

    fn standing_by(&self, now: Now) -> Duration {
        let waits = self.options.standby && self.session.is_none();
        if waits { now.uptime - self.started } else { Duration::ZERO }
    }

    fn progress(&self) -> (u64, u64) {
        (self.ledger().map_or(0, |ledger| ledger.file.mark.frames), 0)
    }

    fn waited(&self, now: Now) -> Duration {
        let sent =
            self.writer.as_ref().map_or(Duration::ZERO, |writer| writer.outgoing.waited(now));
        let unheard = now.uptime - self.heard_at.unwrap_or(self.started);
        if self.is_in_touch(now) { sent } else { sent.max(unheard) }
    }

    fn blocked(&self, now: Now) -> Duration {
        if self.writer.is_some() { now.uptime - self.settled.1 } else { Duration::ZERO }
    }

    fn receipt(&self) -> SourceReceipt {
        let name = self.options.source.clone();
        SourceReceipt { name, ..self.ledger().map(Ledger::receipt).unwrap_or_default() }
    }

    fn journalled_batches(&self) -> Option<u64> {
        Some(self.writer.as_ref()?.outgoing.ledger().progress.next_batch)
    }

    fn last_session(&self) -> Option<Session> {
        self.session
            .filter(|_| self.writer.as_ref().is_some_and(|writer| writer.outgoing.is_finished()))
    }

    fn left_in_spool(&self) -> u64 {
        let successor_has_them = self.spool.has_sibling;
        let [on_disk, _] = self.spool.frames_on_disk_and_in_memory();
        if successor_has_them { 0 } else { on_disk }
    }

    fn keepers(&self) -> Vec<Address> {
        self.control.keepers()
    }
}
