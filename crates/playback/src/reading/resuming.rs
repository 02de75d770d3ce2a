//! Passes over the frames that the journal has settled, wherever in the input they are.
//!
//! At the start of each file, and after each known one, the next frame is looked up among the first
//! frames of the files that the journal knows. Frames count as known only once all of such a file has
//! followed, byte for byte. If it does not, the input is opened again and those frames are read
//! as a new file's, which the source's last second may still refuse.

use seine_capture::{Digests, Frame, Tail};
use seine_model::Time;

use super::known::{Comparison, KnownFiles, Likeness};
use super::{Cut, ReadAhead, Reading, Stop};
use crate::IngressError;
use crate::intake::Intake;
use crate::message::file_mark::FileMark;
use crate::message::ledger::Ledger;

const SPENT_PIPE: &str =
    "this pipe begins like an earlier file and then differs; name it otherwise with -r NAME=FILE";
const SHORTER: &str = "this file begins like one that was ingested before and is shorter, so its frames \
    may have been counted; if it is other traffic, name it otherwise with -r NAME=FILE";
const CHANGED: &str = "its files changed while they were being checked; ingest it again";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Recognition {
    New,
    /// It has no frames to offer, so the journal's newest file stays the newest.
    Empty,
    /// It holds the journal's newest file. Reading goes on after that, and so do the frames' numbers.
    Same,
    /// It holds only files that the source has left behind. What the last has gained is not read.
    Earlier,
}

/// What is known of the next frames. Places in the input count its frames.
pub(super) enum Place {
    /// The journal has not been asked yet. A standby or a rehearsal has read these files, the
    /// last one maybe in part.
    Waiting(Vec<FileMark>, Tail),
    /// A known file may begin here.
    Border,
    Comparing(Comparison),
    /// New frames begin here, with this digest, but the source's last second is not all on record.
    Probing(u64, u64),
    /// The frames from this place on are in no known file, and the input has been opened again to get there.
    /// The first of them had this digest.
    Returning(u64, u64),
    /// The frames from this place to the end of their file are new.
    New(u64),
}

impl Reading {
    /// Reads on to the first frame that the journal does not have. Returns `None` until then.
    pub(crate) fn recognise(
        &mut self,
        ledger: &Ledger,
    ) -> Result<Option<Recognition>, IngressError> {
        if let Place::Waiting(read, tail) = &mut self.place {
            let (read, tail) = (std::mem::take(read), std::mem::take(tail));
            self.place = self.place_after(&read, tail, ledger)?;
        }
        let theirs = ledger.file.mark;
        let Some(from) = self.pass_known()? else { return Ok(None) };
        if self.is_apart.is_none() {
            self.last_second = ledger.last_second();
            if let Some(tail) = self.known.newest_tail.take() {
                self.last_second.restore_own(tail);
            }
            self.is_apart = Some(false);
            if let Some(first) = self.held.as_ref().filter(|_| self.needs_probe(ledger)) {
                self.place = Place::Probing(from, Digests::of(&first.frame()).exact);
                return Ok(None);
            }
        }
        let recognition = self.verdict(from, ledger);
        if recognition != Recognition::New {
            self.mark = theirs;
        }
        let is_grown = self.known.met.last() == Some(&theirs) && self.has_grown(from);
        let goes_on = is_grown && theirs.last_digest.is_some();
        match recognition {
            Recognition::Same if self.held.is_none() || goes_on => self.is_apart = Some(false),
            Recognition::Same | Recognition::New => self.begin_file(ledger.progress.last),
            Recognition::Earlier => {
                (self.held, self.ended, self.is_refused) = (None, true, true);
                self.held_back.clear();
            }
            Recognition::Empty => {}
        }
        Ok(Some(recognition))
    }

    /// What the input is, if its new frames begin at `from`.
    fn verdict(&self, from: u64, ledger: &Ledger) -> Recognition {
        let KnownFiles { newest, met, has_met_latest, passed, .. } = &self.known;
        let has_frames = ledger.file.mark.frames > 0;
        // A run of which nothing was accepted has not taken the source on to another file.
        // Nor does a later file bar new frames if it left time where it was, as sorted wild stamps do.
        let is_left_behind =
            !met.is_empty() && (!has_met_latest || self.ended && ledger.file.totals.accepted > 0);
        // If it goes on with a frame that has counted, it was only cut up or sorted otherwise.
        // A wild stamp hides that, so the source's last second judges what follows within it.
        let next = self.held.as_ref().map(ReadAhead::frame);
        let is_wild = |it: &Frame| {
            let last_second = super::known::last_second_of(*passed);
            it.time > *passed && it.next_time.is_some_and(|next| last_second.contains(&next))
        };
        let is_recut =
            || next.is_some_and(|it| is_wild(&it) || self.last_second.has(Digests::of(&it)));
        if has_frames && newest.is_none() {
            Recognition::Same
        } else if is_left_behind
            && (self.ended || self.has_grown(from) && self.part.later_files == 0)
            && !is_recut()
        {
            Recognition::Earlier
        } else if self.held.is_none() && has_frames {
            Recognition::Empty
        } else {
            Recognition::New
        }
    }

    fn has_grown(&self, from: u64) -> bool {
        self.held.is_some() && from > self.file_began_at
    }

    /// An upgrade from 0.4.0 leaves only the last frame on record.
    fn needs_probe(&self, ledger: &Ledger) -> bool {
        !self.is_pipe()
            && self.known.last_digest.is_some()
            && ledger.progress.last.is_some_and(|last| self.last_second.has_gap(last))
    }

    /// Input that overlaps the source's last second brings its last frame before any later one.
    fn probe(&mut self, from: u64, digest: u64) -> Result<Place, IngressError> {
        let (KnownFiles { last_digest, last_time, .. }, mut is_apart) = (&self.known, false);
        let (last_digest, last_time) = (*last_digest, *last_time);
        let stop = self.each(|frame, _| {
            let is_last = Some(Digests::of(frame).exact) == last_digest;
            is_apart = !is_last && frame.time > last_time;
            (is_last || is_apart).then_some((Stop::Gate, false))
        });
        if stop == Stop::Yielded {
            return Ok(Place::Probing(from, digest));
        }
        self.is_apart = Some(is_apart);
        if self.taken == from {
            return Ok(Place::New(from));
        }
        self.start_over().map(|()| Place::Returning(from, digest))
    }

    /// Reads on until it is plain that the input would not be refused, and fails if it would be.
    /// Says whether it got there. What it has read is not read again.
    pub(crate) fn rehearse(&mut self, ledger: &Ledger) -> Result<bool, IngressError> {
        if let Place::Waiting(..) = self.place {
            (self.known, self.place) = (KnownFiles::of(ledger), Place::Border);
        }
        if self.known.newest.is_some() {
            let Some(from) = self.pass_known()? else { return Ok(false) };
            self.last_second = ledger.last_second();
            match (self.verdict(from, ledger), &self.cut) {
                (Recognition::Earlier, _) => return Err(IngressError::Repeated),
                (Recognition::Same, Some(given_up)) => return Err(given_up.message.clone().into()),
                _ => {}
            }
        }
        let tail = self.known.newest_tail.take().unwrap_or_default();
        self.place = Place::Waiting(std::mem::take(&mut self.known.met), tail);
        Ok(true)
    }

    /// Whether the next frames are known to be new. If not, it has taken a step towards them.
    pub(super) fn is_at_new_frames(&mut self, intake: &Intake) -> bool {
        match self.place {
            Place::New(from) if from >= self.file_began_at => return true,
            Place::New(_) => self.place = Place::Border,
            _ => match self.pass_known() {
                Ok(Some(_)) if self.held.is_some() => self.begin_file(intake.clock().latest()),
                Ok(_) => {}
                Err(error) => self.place = self.give_up(error.to_string()),
            },
        }
        false
    }

    fn give_up(&mut self, message: String) -> Place {
        self.held_back.clear();
        // The run must still close the source, as one with nothing new does.
        (self.known.newest, self.is_refused) = (None, true);
        (self.held, self.ended, self.cut) = (None, true, Some(Cut { message, mid_frame: false }));
        Place::New(self.taken)
    }

    fn begin_file(&mut self, latest: Option<Time>) {
        self.last_second.begin_file(latest);
        self.last_second.is_apart = self.is_apart.replace(false) == Some(true);
        self.has_begun_file = true;
        self.ended_files.extend((self.mark.own_frames() > 0).then_some(self.mark));
        self.mark = self.mark.next();
    }

    /// Takes a step. Returns where new frames begin once that is known; the first is then held.
    fn pass_known(&mut self) -> Result<Option<u64>, IngressError> {
        if self.known.last_time > 0 {
            self.frames.go_on_from(self.known.last_time);
        }
        self.place = match std::mem::replace(&mut self.place, Place::Border) {
            Place::Border if self.peek() => self.look_up()?,
            Place::Comparing(comparison) => self.compare(comparison)?,
            Place::Probing(from, digest) => self.probe(from, digest)?,
            Place::Returning(to, digest) => self.return_to(to, digest)?,
            place => place,
        };
        Ok(match self.place {
            Place::New(from) => Some(from),
            _ => None,
        })
    }

    /// Holds the next frame. Says whether that, or the end, has come.
    pub(super) fn peek(&mut self) -> bool {
        matches!(self.each(|_, _| Some((Stop::Gate, false))), Stop::Gate | Stop::Ended)
    }

    fn look_up(&mut self) -> Result<Place, IngressError> {
        let first = self.held.as_ref().map(ReadAhead::frame);
        match first.and_then(|first| self.known.compare_from(&first)) {
            Some(comparison) => Ok(Place::Comparing(comparison)),
            None => self.at_unknown_frame(),
        }
    }

    /// No frame is new before the unfinished file. That may still follow those that time has
    /// passed: what an older file has gained, or what was sorted with a file that is gone.
    fn at_unknown_frame(&mut self) -> Result<Place, IngressError> {
        let Some(FileMark { frames, .. }) = self.known.unfinished() else {
            return Ok(Place::New(self.taken));
        };
        let passed = self.known.passed;
        let is_passed = |frame: &Frame| is_passed(frame, passed);
        if !self.held.take().is_some_and(|held| is_passed(&held.frame())) {
            return Err(IngressError::OtherFile { frames });
        }
        let (known, from) = (std::mem::take(&mut self.known), self.taken);
        self.taken += 1;
        self.each(|frame, _| {
            (!is_passed(frame) || known.compare_from(frame).is_some())
                .then_some((Stop::Gate, false))
        });
        self.known = known;
        self.strays += self.taken - from;
        Ok(Place::Border)
    }

    fn compare(&mut self, mut comparison: Comparison) -> Result<Place, IngressError> {
        let mut likeness = None;
        let stop = self.each(|frame, _| {
            likeness = comparison.add(frame);
            likeness.is_some().then_some((Stop::Full, true))
        });
        match likeness {
            Some(Likeness::Same(known)) => {
                self.known.meet_compared(known, comparison);
                return Ok(Place::Border);
            }
            None if stop != Stop::Ended => return Ok(Place::Comparing(comparison)),
            _ => {}
        }
        let is_passed = comparison.times.iter().any(|&time| time <= self.known.passed);
        match self.known.unfinished() {
            Some(FileMark { frames, .. }) if self.is_pipe() => {
                return Err(IngressError::OtherFile { frames });
            }
            None if likeness.is_none() && is_passed => return Ok(self.give_up(SHORTER.into())),
            _ => {}
        }
        let from = self.taken - comparison.read.frames;
        self.start_over().map(|()| Place::Returning(from, comparison.read.first_digest))
    }

    fn return_to(&mut self, place: u64, digest: u64) -> Result<Place, IngressError> {
        let mut left = place - self.taken;
        let stop = self.each(|_, _| {
            let Some(fewer) = left.checked_sub(1) else { return Some((Stop::Gate, false)) };
            left = fewer;
            None
        });
        match &self.held {
            _ if stop == Stop::Yielded => Ok(Place::Returning(place, digest)),
            Some(first) if Digests::of(&first.frame()).exact == digest => self.at_unknown_frame(),
            // A ring has turned, so this place is now another. An unfinished file stays so.
            _ if self.known.unfinished().is_some() => Err(CHANGED.to_owned().into()),
            _ => Ok(self.give_up(CHANGED.into())),
        }
    }

    fn start_over(&mut self) -> Result<(), IngressError> {
        let reopen = self.reopen.as_mut().ok_or(SPENT_PIPE.to_owned())?;
        self.frames = reopen()?;
        (self.held, self.ended, self.cut, self.has_broken_off, self.bytes) = Default::default();
        self.held_back.clear();
        (self.taken, self.file_began_at, self.part) = (0, 0, self.frames.part());
        Ok(())
    }

    /// Makes use of what a standby or a rehearsal has read, if the journal has all of that.
    fn place_after(
        &mut self,
        read: &[FileMark],
        tail: Tail,
        ledger: &Ledger,
    ) -> Result<Place, IngressError> {
        let rehearsed = std::mem::replace(&mut self.known, KnownFiles::of(ledger));
        self.known.has_met_latest = rehearsed.has_met_latest;
        let Some((&last, whole)) = read.split_last() else { return Ok(Place::Border) };
        if whole.iter().all(|file| self.known.meet_alike(file)) {
            if last.frames == 0 || self.known.meet_alike(&last) {
                self.known.newest_tail = self.known.newest.is_none().then_some(tail);
                return Ok(Place::Border);
            } else if let Some(comparison) = self.known.compare_after(last, tail) {
                return Ok(Place::Comparing(comparison));
            }
        }
        (self.known, self.strays) = (KnownFiles::of(ledger), 0);
        self.start_over().map(|()| Place::Border)
    }
}

/// Whether a source that has come this far has passed a frame, whose own stamp may be wild.
pub(super) fn is_passed(frame: &Frame, passed: Time) -> bool {
    frame.time.min(frame.next_time.unwrap_or(Time::MAX)) <= passed
}
