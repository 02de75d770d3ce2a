//! When a live ingress may end, and what it leaves behind.

use std::time::Duration;

use seine_model::{SECOND, Time};

use super::TapIngress;
use crate::actor::Now;
use crate::message::ledger::Standing;
use crate::message::streams::Word;
use crate::message::tap::{CaptureId, OVERLAP};
use crate::message::tuning::ms;
use crate::timers::{JOURNAL_ANSWERS_WITHIN, STOP_PATIENCE, SUCCESSOR_PATIENCE};
use crate::timing;
use crate::{Cut, IngressError, IngressTag};

/// Why an ingress means to leave.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Leaving {
    /// Its successor has been started.
    HandingOver,
    Stopped {
        at: Duration,
    },
}

#[derive(Default)]
pub(super) struct Departure {
    leaving: Option<Leaving>,
    /// Since when it has meant to.
    leaves_from: Option<Duration>,
    /// The word with which it has asked to close its stream.
    farewell: Option<Word>,
    expects_successor: bool,
    /// It is to end while its process goes on, so it can wait for the cluster.
    is_retiring: bool,
    /// The uptime at which the capture is to end.
    ends_at: Option<Duration>,
}

impl Departure {
    pub fn hand_over(&mut self) {
        self.leaving = self.leaving.max(Some(Leaving::HandingOver));
    }

    pub fn note_end_of_capture(&mut self) {
        self.leaving = self.leaving.max(Some(Leaving::Stopped { at: Duration::ZERO }));
    }

    pub fn retire(&mut self) {
        self.is_retiring = true;
    }

    pub fn expect_successor(&mut self, is_expected: bool) {
        self.expects_successor = is_expected;
    }

    /// The session in which it was said is over.
    pub fn forget_farewell(&mut self) {
        self.farewell = None;
    }

    pub fn is_meant(&self) -> bool {
        self.leaving.is_some()
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self.leaving, Some(Leaving::Stopped { .. }))
    }

    pub fn is_retiring(&self) -> bool {
        self.is_retiring
    }

    pub fn expects_successor(&self) -> bool {
        self.expects_successor
    }

    pub fn has_said_farewell(&self) -> bool {
        self.farewell.is_some()
    }

    pub fn ends_at(&self) -> Option<Duration> {
        self.ends_at
    }
}

impl TapIngress {
    pub(super) fn stop(&mut self, now: Now) {
        self.departure.is_retiring = false;
        if !self.departure.is_stopped() {
            self.departure.leaving = Some(Leaving::Stopped { at: now.uptime });
            // Its successor may have only just started.
            self.upkeep.look_at_once();
        }
    }

    /// The appender, if it has all that this one could add.
    fn heir(&self, now: Now) -> Option<CaptureId> {
        let (id, stream) = self.stream.line().streams.appender()?;
        let stance = self.news.peers.get(&id).filter(|_| self.contact.is_in_touch(now))?;
        let has_all = stance
            .whole_since
            .is_some_and(|it| it.max(stream.lacks_until) <= self.stream.line().mark)
            || self.shares_dead_link(stream, stance, self.stream.line().mark);
        // It may have died a moment ago, and then only this one has the last frames.
        let is_done = self.departure.leaves_from.is_some_and(|at| {
            self.stream.settled() >= self.clock.time_at(at)
                || has_all && now.uptime - at >= STOP_PATIENCE
        });
        // One that could stay does not make way for one that will not, or that lacks frames.
        let would_desert =
            (stance.is_leaving || !has_all) && self.departure.leaving == Some(Leaving::HandingOver);
        (is_done && !would_desert || has_all && self.is_replaced_by(stream, stance)).then_some(id)
    }

    /// It captures for as long as it waits for anything, so that no wait costs a frame.
    pub(super) fn tend_leaving(&mut self, now: Now) {
        self.departure.leaves_from =
            self.departure.leaving.map(|_| self.departure.leaves_from.unwrap_or(now.uptime));
        if let Some(heir) = self.heir(now).filter(|_| self.answers_for_no_other()) {
            self.say_farewell(Word::LeaveTo(heir));
        }
        let Some(leaving) = self.departure.leaving else { return };
        if self.options.standby
            && self.contact.heard_at().is_some()
            && self.stream.line().session == 0
        {
            self.spool.discard(|_, _| true);
            (self.recorder, self.outcome) = (None, Some(Err(IngressError::NeverStarted)));
            return;
        }
        let has_successor =
            self.spool.has_sibling || self.contact.is_in_touch(now) && self.has_others();
        let told_at = if let Leaving::Stopped { at } = leaving { at } else { Duration::ZERO };
        let is_stuck = now.uptime - self.stream.settled_at().max(told_at) >= STOP_PATIENCE;
        let gives_up =
            is_stuck && !self.departure.is_retiring && (has_successor || !self.options.patient);
        let recorded = self.recorder.as_ref().map_or(0, |recorder| recorder.cut_until());
        let has_had_its_chance =
            self.writer.is_some() || now.uptime >= told_at + SUCCESSOR_PATIENCE;
        let is_level =
            has_had_its_chance && self.stream.settled().saturating_add(SECOND) >= recorded;
        let due = match has_successor {
            // In an outage it can neither take over nor learn that it is to leave too.
            true => self.contact.returned_at().unwrap_or(told_at).max(told_at) + SUCCESSOR_PATIENCE,
            // An end puts the tries that still wait in doubt, so those from before it get their whole wait.
            false => told_at + ms(timing::VERDICT),
        };
        let ends = match leaving {
            Leaving::HandingOver => gives_up && self.spool.has_sibling,
            Leaving::Stopped { .. } => gives_up || is_level && now.uptime >= due,
        };
        // A successor may yet show itself before the last frames have been read.
        self.departure.ends_at = ends.then(|| self.departure.ends_at.unwrap_or(now.uptime));
        if self.recorder.is_some() {
            return;
        }
        // The source would end before the successor has joined.
        let is_too_soon = has_successor && !self.has_fellow() && now.uptime < due;
        if gives_up || !is_too_soon && self.answers_for_no_other() && !self.owes_partial_chunks() {
            let holds_until = self.spool.after(0).map(|chunk| chunk.until).max().unwrap_or(0);
            self.say_farewell(Word::Leave { holds_until });
        }
        // A claim that outlived it would open the source again, with nobody to write.
        let has_nothing_to_add = self.sessions.own().is_none()
            && !self.calls.any(|tag| *tag == IngressTag::Register)
            && self.knows_its_frames()
            && self.spool.oldest_after(self.stream.settled()).is_none();
        let is_speaking = self.contact.is_in_touch(now)
            && self.calls.any(|tag| matches!(tag, IngressTag::Word(_)))
            && now.uptime
                < self.stream.settled_at().max(told_at) + STOP_PATIENCE + JOURNAL_ANSWERS_WITHIN;
        if has_nothing_to_add || gives_up && !is_speaking {
            self.outcome = Some(Ok(()));
        }
    }

    /// A stream says that it lacks a chunk which has lost frames, so it would close before such chunks are in.
    /// Their other frames and their counts would go with it.
    fn owes_partial_chunks(&self) -> bool {
        let (streams, mark) = (&self.stream.line().streams, self.stream.line().mark);
        let is_heard = |id: &CaptureId| *id == self.id || self.news.peers.contains_key(id);
        // Each of those is about to say what it lacks, or to close.
        let are_all_leaving = streams.open.keys().all(is_heard) && !self.has_others();
        let will_pass = |gap| are_all_leaving || streams.may_pass(self.id, gap, mark);
        let is_sending = self.writer.as_ref().is_some_and(|writer| {
            let has_more = self.spool.oldest_after(writer.until()).is_some();
            has_more && writer.waits_at().is_none_or(will_pass) || !writer.outgoing.is_settled()
        });
        is_sending && (self.recording.short_at().is_some() || self.stream.lacks_until() > mark)
    }

    /// Whether the journal knows of each end that this process has found.
    fn answers_for_no_other(&self) -> bool {
        let mut running =
            self.stream.line().streams.open.iter().filter(|(_, it)| it.ends_at.is_none());
        let silent = self.silent_in_folder();
        self.spool.is_listed()
            && !self.may_salvage()
            && running.all(|(&id, _)| {
                self.end_of(id).is_none() && (self.spool.knows(id) || !silent.contains(&id))
            })
    }

    fn say_farewell(&mut self, word: Word) {
        // It has given up chunks in which it found no place, and the mark will never reach their end.
        let holds_less = matches!((word, self.departure.farewell), (Word::Leave { holds_until }, Some(Word::Leave { holds_until: told })) if holds_until < told)
            && self.writer.as_ref().is_none_or(|writer| writer.outgoing.is_settled());
        if (self.departure.farewell.is_none() || holds_less)
            && self.is_open()
            && self.say(self.id, word)
        {
            self.departure.farewell = Some(word);
        }
    }

    /// Whether its stream has closed on its own word.
    pub(super) fn has_left(&self) -> bool {
        let is_kept = |word| match word {
            Word::Leave { holds_until } => {
                holds_until <= self.stream.lacks_until().max(self.stream.line().mark)
            }
            _ => true,
        };
        !self.is_open() && self.departure.farewell.is_some_and(is_kept)
    }

    pub(super) fn has_ended_source(&self) -> bool {
        self.has_left() && self.stream.line().standing == Standing::Ended
    }

    /// Says whether it has nothing more to do but to fetch the source's last receipt.
    pub(super) fn tend_farewell(&mut self, now: Now) -> bool {
        if !self.has_left() {
            // Its heir has gone first, or its stream was closed before its frames were in.
            let is_void =
                !self.is_open() || matches!(self.departure.farewell, Some(Word::LeaveTo(_)));
            if is_void && !self.calls.any(|tag| *tag == IngressTag::Word(self.id)) {
                self.departure.farewell = None;
            }
            return false;
        }
        let known = self.ledger().map(|it| (it.progress.session, it.progress.next_batch));
        let is_behind = known < Some((self.stream.line().session, self.stream.line().next_batch));
        if self.has_ended_source() && is_behind && self.journal().is_some() {
            self.ask_for_ledger(now);
            if self.options.patient || now.uptime < self.turns.asked_at() + STOP_PATIENCE {
                return true;
            }
        }
        self.outcome = Some(Ok(()));
        true
    }

    /// Its own times cannot be compared with the mark until it knows the cluster's.
    pub(super) fn surely_settled(&self) -> Time {
        if self.clock.is_calibrated() { self.stream.settled() } else { 0 }
    }

    /// Leaves on the disk just what a later ingress must send.
    pub(super) fn finish(&mut self, now: Now) {
        let has_left = self.has_left();
        self.dismiss_spent_rings(has_left);
        if let Some(mut recorder) = self.recorder.take() {
            let chunks = recorder.finish(&self.clock, now.uptime);
            chunks.into_iter().for_each(|chunk| self.spool.push(chunk));
        }
        let settled = self.surely_settled();
        // The next ingress finds another stream's mark only by the frames before it.
        let needs_seam = self.last_turn().is_some_and(|turn| turn.stream != self.id)
            && self.spool.oldest_after(settled).is_some();
        let kept_from = settled.saturating_sub(if needs_seam { OVERLAP } else { 0 });
        self.spool.discard(|_, chunk| has_left || chunk.is_calibrated && chunk.until <= kept_from);
        self.note_boot();
        self.spool.write_all(now.uptime);
        let [_, lost] = self.spool.frames_on_disk_and_in_memory(settled);
        if lost > 0 {
            let (source, why) = (&self.options.source, self.spool.write_error.as_deref());
            let message = format!(
                "{source}: {lost} frames could not be written to the spool ({}); unless another \
                 ingress has captured them, they are lost and will count as missed",
                why.unwrap_or("an earlier write failed")
            );
            self.cut.get_or_insert(Cut { message, mid_frame: false });
        }
        self.spool.unlock_dead(|id| self.stream.line().streams.open.contains_key(&id));
        if !self.is_open() {
            self.spool.unlock_if_empty(self.id);
        }
        // The process may go on with other taps, and must not pass for a running ingress of this one.
        self.spool.free_locks();
    }
}
