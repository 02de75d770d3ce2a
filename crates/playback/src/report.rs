//! What a file's ingress tells its caller: how far it has come, or why it stopped.

use std::time::Duration;

use seine_admission::timers::A_WHILE;
use seine_detect::SourceReceipt;

use super::admission::has_spent_share;
use super::reading::Recognition;
use super::{Cut, Ingress, IngressError, Pace, Phase, SourceIngress};
use crate::actor::Now;
use crate::message::ledger::Ledger;
use crate::message::map::{Address, Session};
use crate::message::tuning::ms;
use crate::message::wire::Port;

impl SourceIngress for Ingress {
    fn answer_at(&mut self, port: Port) {
        self.calls.port = port;
    }

    fn phase(&self) -> Phase {
        match (&self.failure, &self.writing, self.recognition) {
            (Some(failure), ..) => Phase::Failed(failure.clone()),
            (_, Some((_, outgoing)), Some(recognition)) if outgoing.is_finished() => {
                match recognition {
                    Recognition::Earlier => Phase::Failed(IngressError::Repeated),
                    _ => Phase::Done {
                        cut: self.reading.shortfall().or_else(|| {
                            let message = format!(
                                "{}: {}",
                                self.reading.name,
                                self.spool.as_ref()?.loss.as_ref()?
                            );
                            Some(Cut { message, mid_frame: true })
                        }),
                    },
                }
            }
            _ if self.pace.is_some() => Phase::Running,
            (_, Some((intake, _)), Some(_)) if self.reading.has_looked_ahead(intake) => {
                Phase::Ready(self.reading.next_time(intake))
            }
            _ => Phase::Opening,
        }
    }

    fn start(&mut self, pace: Pace) {
        self.pace = Some(pace);
    }

    fn is_stopping(&self) -> bool {
        self.stopping
    }

    fn is_in_step(&self, now: Now) -> bool {
        let has_just_cut = self.waited(now) < ms(50) && now.uptime - self.cut_at < ms(50);
        matches!(self.pace, Some(Pace::Realtime { .. })) && has_just_cut
    }

    fn progress(&self) -> (u64, u64) {
        (self.ledger().map_or(0, |ledger| ledger.file.mark.frames), self.reading.bytes)
    }

    fn waited(&self, now: Now) -> Duration {
        if self.has_spent_its_disk() { Duration::ZERO } else { self.unsettled_for(now) }
    }

    fn blocked(&self, now: Now) -> Duration {
        let withheld = self.unsettled_for(now) - self.waited(now);
        self.blocked_at.map_or(Duration::ZERO, |at| now.uptime - at).max(withheld)
    }

    fn is_held(&self, now: Now) -> bool {
        let lacks_credit =
            self.control.view.as_ref().is_some_and(|view| self.admission.is_held(view));
        (lacks_credit || self.has_spent_its_disk() && self.can_leave_the_rest())
            && self.waited(now).is_zero()
            && self.blocked(now) >= A_WHILE
    }

    fn receipt(&self) -> SourceReceipt {
        let name = self.name.clone();
        SourceReceipt { name, ..self.ledger().map(Ledger::receipt).unwrap_or_default() }
    }

    fn journalled_batches(&self) -> Option<u64> {
        Some(self.writing.as_ref()?.1.ledger().progress.next_batch)
    }

    fn last_session(&self) -> Option<Session> {
        Some(self.session)
    }

    fn keepers(&self) -> Vec<Address> {
        self.control.keepers()
    }
}

impl Ingress {
    fn unsettled_for(&self, now: Now) -> Duration {
        self.writing.as_ref().map_or(Duration::ZERO, |(_, outgoing)| outgoing.waited(now))
    }

    /// Whether it sheds, and keeps its batches back until another source goes on.
    pub(super) fn has_spent_its_disk(&self) -> bool {
        self.control.view.as_ref().zip(self.writing.as_ref()).is_some_and(
            |(view, (_, outgoing))| {
                self.options.shed
                    && view.clock.saved >= view.clock.horizon
                    && has_spent_share(view, outgoing)
            },
        )
    }

    /// Whether a next run will come, and can read again what this one has not sent.
    pub(super) fn can_leave_the_rest(&self) -> bool {
        self.options.more && !self.reading.is_pipe()
    }

    fn ledger(&self) -> Option<&Ledger> {
        self.writing.as_ref().filter(|_| self.file_begun).map(|(_, outgoing)| outgoing.ledger())
    }
}
