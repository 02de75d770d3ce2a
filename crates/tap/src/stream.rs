//! What a live ingress tells its journal of the frames that it holds, and of those that ended
//! processes have left to it. See [`crate::message::streams`].

use std::time::Duration;

use seine_model::Time;

use super::holdings::Holdings;
use super::{Neighbours, TapIngress};
use crate::actor::Now;
use crate::message::journal::Command;
use crate::message::ledger::Line;
use crate::message::map::View;
use crate::message::streams::{MAX_STREAMS, Seat, Stream, Word};
use crate::message::tap::CaptureId;
use crate::message::wire::pack;
use crate::timers::LOOK_AGAIN_AFTER;
use crate::{IngressError, IngressTag};

pub(super) struct OwnStream {
    seat: Seat,
    /// The newest that control or the journal has said.
    line: Line,
    /// The frames before this time are settled, and since when that has been so.
    settled: (Time, Duration),
    join_at: Duration,
    /// It has nothing to add before this time.
    lacks_until: Time,
    /// Whether it has a whole chunk there.
    has_found_frames: bool,
    /// When it last had a fellow, until control has answered a later watch.
    had_fellow_at: Option<Duration>,
}

impl OwnStream {
    pub fn new(now: Now, seat: Seat) -> Self {
        let (line, join_at, lacks_until, has_found_frames, had_fellow_at) = Default::default();
        let settled = (0, now.uptime);
        Self { seat, line, settled, join_at, lacks_until, has_found_frames, had_fellow_at }
    }

    pub fn seat(&self) -> Seat {
        self.seat
    }

    pub fn line(&self) -> &Line {
        &self.line
    }

    pub fn settled(&self) -> Time {
        self.settled.0
    }

    pub fn settled_at(&self) -> Duration {
        self.settled.1
    }

    pub fn lacks_until(&self) -> Time {
        self.lacks_until
    }

    /// The spool has gained chunks of another capture.
    pub fn look_again(&mut self) {
        (self.lacks_until, self.has_found_frames) = (0, false);
    }

    /// Control has answered the watch that was sent then.
    pub fn note_answer(&mut self, asked_at: Duration) {
        self.had_fellow_at.take_if(|at| *at < asked_at);
    }
}

impl TapIngress {
    pub(super) fn hear_line(&mut self, now: Now, line: Line) {
        if line.mark > self.stream.settled.0 {
            self.stream.settled = (line.mark, now.uptime);
        }
        if (line.session, line.next_batch) > (self.stream.line.session, self.stream.line.next_batch)
        {
            self.turns.note_progress(now);
        }
        if line.rank() >= self.stream.line.rank() {
            self.stream.line = line;
        }
    }

    /// Until then, it could say that it lacks frames which it holds.
    pub(super) fn knows_its_frames(&self) -> bool {
        self.clock.is_calibrated() && self.spool.is_listed()
    }

    pub(super) fn is_open(&self) -> bool {
        self.sessions.own().is_some_and(|session| session.number == self.stream.line.session)
            && self.stream.line.streams.open.contains_key(&self.id)
    }

    /// Whether a stream is open that it does not answer for.
    pub(super) fn has_fellow(&self) -> bool {
        self.stream.line.streams.open.keys().any(|&id| id != self.id && !self.spool.has_adopted(id))
    }

    /// A fellow that has ended may have done so for a seal, of which this one has yet to hear.
    pub(super) fn is_alone(&self) -> bool {
        !self.has_fellow() && self.stream.had_fellow_at.is_none()
    }

    /// A copy of a running ingress's folder has its lock file, but not its lock.
    pub(super) fn note_copies(&mut self) {
        for (&id, stream) in &self.stream.line.streams.open {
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
        self.stream.line.streams.open.iter().filter(is_here).map(|(id, _)| *id).collect()
    }

    pub(super) fn tend_stream(&mut self, now: Now, view: &View) -> Result<(), IngressError> {
        let Some((_, session)) = self.journal().filter(|_| self.knows_its_frames()) else {
            return Ok(());
        };
        let streams = &self.stream.line.streams;
        if self.stream.line.session != session.number || self.stream.line.standing.is_sealed() {
            return Ok(());
        } else if !self.is_open() {
            if streams.open.len() >= MAX_STREAMS {
                return Err(IngressError::Crowded);
            } else if !self.departure.has_said_farewell() && now.uptime >= self.stream.join_at {
                // The journal may have yet to hear of the session.
                self.stream.join_at = now.uptime + LOOK_AGAIN_AFTER;
                let (seat, closed) = (self.stream.seat, streams.closed);
                self.find_lack(view);
                self.say(
                    self.id,
                    Word::Join { seat, lacks_until: self.stream.lacks_until, closed },
                );
            }
            return Ok(());
        }
        self.stream.had_fellow_at =
            self.has_fellow().then_some(now.uptime).or(self.stream.had_fellow_at);
        self.sessions.end_at_seal(self.is_alone() || self.appends_own_frames());
        if streams.open.len() > 1 {
            self.find_lack(view);
            let open = self.stream.line.streams.open.iter();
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
        if is_adopted && self.may_salvage() {
            return None;
        }
        if let Some(holds_until) = self.end_of(id)
            && stream.ends_at.is_none_or(|end| end > holds_until)
        {
            return Some(Word::Leave { holds_until });
        }
        let is_news = self.stream.lacks_until > stream.holds_from(self.stream.line.mark);
        ((is_adopted || id == self.id) && is_news)
            .then_some(Word::Lack { until: self.stream.lacks_until })
    }

    fn find_lack(&mut self, view: &View) {
        // A gap counts only from the mark, so all before it must be in the journal.
        let writer = self.writer.as_ref().filter(|writer| writer.outgoing.is_settled());
        let gap = writer.and_then(|writer| writer.waits_at()).map_or(0, |gap| gap.until);
        let from = self.stream.lacks_until.max(self.stream.line.mark).max(gap);
        if self.stream.has_found_frames && from == self.stream.lacks_until {
            return;
        }
        let running = self.recorder.as_ref().map(|recorder| (self.id, recorder.cut_until()));
        let (spool, known_rules) = (&mut self.spool, self.recording.known_rules());
        self.stream.lacks_until =
            Holdings { spool, running, map: &view.map, known_rules }.lacks_until(from);
        self.stream.has_found_frames =
            self.stream.lacks_until == from && self.spool.oldest_after(from).is_some();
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
