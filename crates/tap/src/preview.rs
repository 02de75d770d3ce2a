//! A stream that may not go on, as at a gap, shows a scout its later frames. They stay in the spool, and
//! nothing counts as accepted.

use seine_model::Time;

use super::TapIngress;
use super::holdings::Holdings;
use super::writer::{Others, Writer};
use crate::IngressTag;
use crate::actor::Now;
use crate::admission::may_send;
use crate::message::journal::Query;
use crate::message::map::{Session, View};
use crate::message::wire::pack;
use crate::timing;

/// The chunks that are passed over in one turn, so that the ring does not wait.
const TURN_CHUNKS: usize = 16;

pub(super) struct Previewer {
    /// A second cursor in the spool.
    writer: Writer,
    /// How far it has sent, and how much of that the journal has answered for.
    sent: Time,
    taken: Time,
}

impl TapIngress {
    fn stands_at_gap(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.waits_at().is_some())
    }

    pub(super) fn previewed(&self) -> Option<Time> {
        self.previewer.as_ref().map(|it| it.taken).or(self.stands_at_gap().then_some(0))
    }

    pub(super) fn preview(&mut self, now: Now, view: &View) {
        let is_wanted = |(_, (_, session)): &(_, (_, Session))| {
            self.stands_at_gap() || view.clock.holes.is_missing(session.source)
        };
        let Some((scout, (journal, session))) =
            view.clock.scout.zip(self.journal()).filter(is_wanted)
        else {
            self.previewer = None;
            return self.calls.cancel(|tag| *tag == IngressTag::Preview);
        };
        // Once the source has passed it, its chunks are gone.
        self.previewer.take_if(|it| it.writer.until() < self.stream.line().mark);
        // A backlog that exceeds its credit waits for as long as another tap holds the exact run.
        let awaits_another = |Writer { outgoing, .. }: &Writer| {
            view.clock.holes.0.iter().any(|(source, hole)| {
                *source != session.source && hole.until.is_none() && hole.from == view.clock.saved
            }) && !may_send(view, outgoing)
        };
        let is_stuck =
            |it: &&Writer| it.outgoing.is_settled() && (self.stands_at_gap() || awaits_another(it));
        if let Some(own) = self.writer.as_ref().filter(is_stuck) {
            self.previewer.get_or_insert_with(|| {
                let writer = Writer::new(session, own.turn, own.outgoing.ledger().clone());
                Box::new(Previewer { writer, sent: 0, taken: 0 })
            });
        }
        let is_free = !self.calls.any(|tag| *tag == IngressTag::Preview) && self.spool.is_listed();
        let Some(Previewer { writer, sent, taken }) =
            self.previewer.as_deref_mut().filter(|_| is_free)
        else {
            return;
        };
        *taken = *sent;
        // Alerts on older frames would be overdue.
        let stall = timing::span(timing::LONGEST_STALL);
        let oldest = scout.passed.max(self.clock.time_at(now.uptime).saturating_sub(stall));
        let running = self.recorder.as_ref().map(|recorder| (self.id, recorder.cut_until()));
        let (spool, known_rules) = (&mut self.spool, self.recording.known_rules());
        let mut held = Holdings { spool, running, map: &view.map, known_rules };
        let has_time = self.recorder.as_ref().is_none_or(|recorder| recorder.is_idle);
        for _ in 0..if has_time { TURN_CHUNKS } else { 1 } {
            writer.outgoing.release_credit(oldest);
            if writer.outgoing.unsaved_bytes() >= view.map.shape.tuning.file_credit_bytes {
                return;
            }
            // The source's own writer meets any error in its turn.
            let others = Others { lack: &|_| true, may_fill: &|_, _| false };
            let Ok(Some(chunk)) = writer.next(&mut held, others) else {
                return writer.useless.clear();
            };
            writer.send(now, chunk);
            if let Some(preview) = writer
                .outgoing
                .take_preview(self.id, scout.passed)
                .filter(|it| it.span.end > oldest)
            {
                *sent = preview.span.end;
                return self.calls.query(
                    journal,
                    pack(&Query::Preview(preview.into())),
                    IngressTag::Preview,
                );
            }
        }
    }
}
