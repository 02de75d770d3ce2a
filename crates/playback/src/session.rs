//! An ingress's standing as its source's only writer, as control and the journal answer it.

use super::intake::Intake;
use super::outgoing::Outgoing;
use super::{Ingress, IngressError, IngressTag};
use crate::actor::Now;
use crate::actor::calls::Answer;
use crate::message::ledger::{Ledger, Verdict};

impl Ingress {
    pub(super) fn take_answer(
        &mut self,
        now: Now,
        tag: IngressTag,
        answer: Answer,
    ) -> Result<(), IngressError> {
        match (tag, &mut self.writing) {
            (IngressTag::Watch, _) => {
                let is_fresh = self.control.hear(answer, &mut self.calls)?.is_some();
                let view = self.control.view.as_ref().filter(|_| is_fresh);
                if let Some(time) = view.and_then(|view| view.clock.time) {
                    self.cluster_time = Some((time.sent, now.uptime));
                }
            }
            (IngressTag::Ledger, _) => self.open(now, answer.value()?)?,
            (IngressTag::Append(number), Some((_, outgoing))) => match answer.value()? {
                Verdict::Accepted => {
                    outgoing.accept_through(now, number);
                    self.spool.iter_mut().for_each(|spool| spool.settle_through(number));
                    self.file_begun |= self.first_batch.is_some_and(|first| first <= number);
                }
                Verdict::TooEarly => outgoing.fill_in_before(number, &mut self.calls)?,
                Verdict::Ahead => outgoing.send_again(&mut self.calls),
                Verdict::Sealed(_) => return Err(IngressError::Sealed),
                Verdict::Fenced => return Err(IngressError::Fenced),
            },
            (
                IngressTag::Append(_)
                | IngressTag::Register
                | IngressTag::Word(_)
                | IngressTag::Preview,
                _,
            ) => {}
        }
        Ok(())
    }

    fn open(&mut self, now: Now, ledger: Ledger) -> Result<(), IngressError> {
        let Some(view) = &self.control.view else { return Ok(()) };
        if ledger.progress.session != self.session.number {
            return Err(IngressError::Fenced);
        }
        let intake = Intake::new(&view.map.shape, &ledger)?;
        let inherited = self
            .spool
            .as_mut()
            .map(|spool| spool.inherit(&ledger, &view.map, |it| self.reading.begins_like(it)));
        let mut outgoing = Outgoing::new(self.session, ledger);
        self.inheriting = inherited.is_some().then_some(outgoing.ledger().file.finished);
        for (batch, slices) in inherited.into_iter().flatten() {
            outgoing.push(now, batch, slices, false);
        }
        self.writing = Some((intake, outgoing));
        Ok(())
    }
}
