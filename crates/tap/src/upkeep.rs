//! Keeps the spool: takes over what ended processes have left, dates it, and lets go of what is sent.

use std::time::Duration;

use super::TapIngress;
use super::spool::Witness;
use super::writer::Writer;
use crate::actor::Now;
use crate::message::tap::OVERLAP;
#[cfg(feature = "planted-bugs")]
use crate::planted::Bug;
use crate::timers::UPKEEP_EVERY;

pub(super) struct Upkeep {
    adopt_at: Duration,
    /// When it next notes in the spool when this boot began.
    note_boot_at: Duration,
}

impl Upkeep {
    pub fn new(now: Now) -> Self {
        Self { adopt_at: now.uptime + UPKEEP_EVERY, note_boot_at: now.uptime }
    }

    pub fn look_at_once(&mut self) {
        self.adopt_at = Duration::ZERO;
    }
}

impl TapIngress {
    pub(super) fn tend_spool(&mut self, now: Now) {
        self.spool.collect_write(now.uptime);
        // A look at the folder would wait for the write.
        if now.uptime >= self.upkeep.adopt_at && !self.spool.is_busy() {
            self.upkeep.adopt_at = now.uptime + UPKEEP_EVERY;
            if let Some(neighbours) = &mut self.options.neighbours
                && self.clock.is_calibrated()
            {
                let open = self.stream.line().streams.open.iter();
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
            self.look_again();
        }
        self.spool.list_next();
        // An earlier release's writer is listed only once a stream has joined, and names no folder.
        if self.is_open() {
            self.spool.unlock_dead(|id| self.stream.line().streams.open.contains_key(&id));
        }
        self.tend_dates(now);

        let mark = self.writer.as_ref().and_then(|writer| writer.outgoing.ledger().tap.as_ref());
        // Another capture's last frames are looked for this far back.
        let kept_from = self.stream.settled().saturating_sub(OVERLAP);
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

    /// The spool has gained chunks of another capture.
    pub(super) fn look_again(&mut self) {
        self.stream.look_again();
        self.writer.iter_mut().for_each(Writer::look_again);
    }

    fn tend_dates(&mut self, now: Now) {
        if now.uptime >= self.upkeep.note_boot_at {
            self.upkeep.note_boot_at = now.uptime + UPKEEP_EVERY;
            self.note_boot();
        }
        if let Some(calibration) = self.clock.calibration(now.uptime) {
            self.spool.calibrate(calibration);
        }
    }

    pub(super) fn note_boot(&mut self) {
        if self.clock.is_calibrated() {
            return self.spool.note_boot(self.clock.boot(), Witness::Cluster);
        }
        self.clock.is_synchronised = (self.options.is_synchronised)();
        let witness = if self.clock.is_synchronised { Witness::Kernel } else { Witness::Nobody };
        self.spool.note_boot(self.clock.boot_by_wall(), witness);
    }
}
