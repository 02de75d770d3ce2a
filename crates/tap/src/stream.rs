//! What a live ingress tells its journal of the frames that it holds, and of those that ended
//! processes have left to it. See [`crate::message::streams`].

use seine_model::Time;

use super::holdings::Holdings;
use super::{Neighbours, TapIngress};
use crate::actor::Now;
use crate::message::journal::Command;
use crate::message::ledger::Line;
use crate::message::map::View;
use crate::message::streams::{MAX_STREAMS, Stream, Word};
use crate::message::tap::CaptureId;
use crate::message::wire::pack;
use crate::{IngressError, IngressTag};

impl TapIngress {
    pub(super) fn hear_line(&mut self, now: Now, line: Line) {
        if line.mark > self.settled.0 {
            self.settled = (line.mark, now.uptime);
        }
        if (line.session, line.next_batch) > (self.line.session, self.line.next_batch) {
            self.turns.stands_since = now.uptime;
        }
        if line.rank() >= self.line.rank() {
            self.line = line;
        }
    }

    /// Until then, it could say that it lacks frames which it holds.
    pub(super) fn knows_its_frames(&self) -> bool {
        self.clock.is_calibrated() && self.spool.is_listed()
    }

    pub(super) fn is_open(&self) -> bool {
        self.session.is_some_and(|session| session.number == self.line.session)
            && self.line.streams.open.contains_key(&self.id)
    }

    /// Whether a stream is open that it does not answer for.
    pub(super) fn has_fellow(&self) -> bool {
        self.line.streams.open.keys().any(|&id| id != self.id && !self.spool.has_adopted(id))
    }

    /// A fellow that has ended may have done so for a seal, of which this one has yet to hear.
    pub(super) fn is_alone(&self) -> bool {
        !self.has_fellow() && self.had_fellow_at.is_none()
    }

    /// A copy of a running ingress's folder has its lock file, but not its lock.
    pub(super) fn note_copies(&mut self) {
        for (&id, stream) in &self.line.streams.open {
            let is_elsewhere =
                stream.seat.folder.is_some_and(|it| self.spool.folder.is_foreign(it));
            let still_runs = |neighbours: &mut Neighbours| neighbours.still_runs(id, stream);
            if self.spool.has_adopted(id)
                && (is_elsewhere || self.options.neighbours.as_mut().is_some_and(still_runs))
            {
                self.spool.note_copy(id);
            }
        }
    }

    /// The silent streams that have ended unless their locks in this spool's folder are held.
    pub(super) fn silent_in_folder(&self) -> Vec<CaptureId> {
        let is_here = |(id, Stream { seat, .. }): &(&CaptureId, &Stream)| match seat.folder {
            _ if self.news.peers.contains_key(id) => false,
            Some(folder) => self.spool.folder.is_named(folder),
            // Formats up to 4 name no port, and their folders no writer.
            None => {
                self.spool.folder.had_writer(**id, seat.port.is_none() && !self.options.standby)
            }
        };
        self.line.streams.open.iter().filter(is_here).map(|(id, _)| *id).collect()
    }

    pub(super) fn tend_stream(&mut self, now: Now, view: &View) -> Result<(), IngressError> {
        let Some((_, session)) = self.journal().filter(|_| self.knows_its_frames()) else {
            return Ok(());
        };
        let streams = &self.line.streams;
        if self.line.session != session.number || self.line.standing.is_sealed() {
            return Ok(());
        } else if !self.is_open() {
            if streams.open.len() >= MAX_STREAMS {
                return Err(IngressError::Crowded);
            } else if self.farewell.is_none() && now.uptime >= self.join_at {
                // The journal may have yet to hear of the session.
                self.join_at = now.uptime + super::LOOK_AGAIN_AFTER;
                let (seat, closed) = (self.seat, streams.closed);
                self.find_lack(view);
                self.say(self.id, Word::Join { seat, lacks_until: self.lacks_until, closed });
            }
            return Ok(());
        }
        self.had_fellow_at = self.has_fellow().then_some(now.uptime).or(self.had_fellow_at);
        self.ends_at_seal = self.is_alone() || self.appends_own_frames();
        if streams.open.len() > 1 {
            self.find_lack(view);
            let open = self.line.streams.open.iter();
            let words = open.filter_map(|(&id, stream)| Some((id, self.word_for(id, stream)?)));
            Vec::from_iter(words).into_iter().for_each(|(id, word)| _ = self.say(id, word));
        }
        Ok(())
    }

    /// If another stream is known to have ended, the time from which on it holds nothing.
    pub(super) fn end_of(&self, id: CaptureId) -> Option<Time> {
        match self.spool.has_adopted(id) {
            true => Some(self.spool.adopted_until()),
            false => self.options.neighbours.as_ref()?.ended_by(id),
        }
    }

    /// What the journal has yet to hear of a stream from this process.
    fn word_for(&self, id: CaptureId, stream: &Stream) -> Option<Word> {
        let is_adopted = self.spool.has_adopted(id);
        if let Some(holds_until) = self.end_of(id)
            && stream.ends_at.is_none_or(|end| end > holds_until)
        {
            return Some(Word::Leave { holds_until });
        }
        let is_news = self.lacks_until > stream.holds_from(self.line.mark);
        ((is_adopted || id == self.id) && is_news).then_some(Word::Lack { until: self.lacks_until })
    }

    fn find_lack(&mut self, view: &View) {
        // A gap counts only from the mark, so all before it must be in the journal.
        let writer = self.writer.as_ref().filter(|writer| writer.outgoing.is_settled());
        let gap = writer.and_then(|writer| writer.waits_at()).map_or(0, |gap| gap.until);
        let from = self.lacks_until.max(self.line.mark).max(gap);
        if self.has_found_frames && from == self.lacks_until {
            return;
        }
        let running = self.recorder.as_ref().map(|recorder| (self.id, recorder.cut_until()));
        let (spool, known_rules) = (&mut self.spool, &self.known_rules);
        self.lacks_until =
            Holdings { spool, running, map: &view.map, known_rules }.lacks_until(from);
        self.has_found_frames = self.lacks_until == from && self.spool.oldest_after(from).is_some();
    }

    /// False if the last word of that stream is still on its way.
    pub(super) fn say(&mut self, stream: CaptureId, word: Word) -> bool {
        let tag = IngressTag::Word(stream);
        let Some((journal, session)) = self.journal().filter(|_| !self.calls.any(|it| *it == tag))
        else {
            return false;
        };
        tracing::debug!(stream, ?word, "tells the journal");
        self.calls.command(journal, vec![pack(&Command::Word { session, stream, word })], tag);
        true
    }
}
