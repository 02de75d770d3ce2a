//! Passes over the frames that the journal has settled, wherever in the input they are.
//!
//! At the start of each file, and after each known one, the next frame is looked up among the first
//! frames of the files that the journal knows. Frames count as known only once all of such a file has
//! followed, byte for byte. If it does not, the input is opened again and those frames are read
//! as a new file's, which the source's last second may still refuse.

use seine_model::Time;

use super::known::{Comparison, KnownFiles, Likeness};
use super::{Cut, ReadAhead, Reading, Stop};
use crate::ingress::IngressError;
use crate::ingress::intake::Intake;
use crate::message::file_mark::{FileMark, frame_digest};
use crate::message::ledger::Ledger;
use crate::message::ledger::last_second::Tail;
use crate::message::status;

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
    /// The journal has not been asked yet. A standby has read these files, the last one in part.
    Waiting(Vec<FileMark>, Tail),
    /// A known file may begin here.
    Border,
    Comparing(Comparison),
    /// The frames from this place on are new, and the input has been opened again to get there.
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
        let KnownFiles { newest, last_met, has_met_latest, .. } = self.known;
        self.last_second = ledger.last_second();
        // A run of which nothing was accepted has not taken the source on to another file.
        let is_left_behind =
            last_met.is_some() && !(has_met_latest && ledger.file.totals.accepted == 0);
        let has_grown = self.held.is_some() && from > self.file_began_at;
        // If it goes on with a frame that has counted, it was only cut up or sorted otherwise.
        let next = self.held.as_ref().map(ReadAhead::frame);
        let is_recut = next.is_some_and(|it| self.last_second.has(it.time, frame_digest(&it)));
        if theirs.frames > 0 && newest.is_none() {
            self.mark = theirs;
            if let Some(tail) = self.known.newest_tail.take() {
                self.last_second.own = tail;
            }
            let goes_on = has_grown && last_met == Some(theirs) && theirs.last_digest.is_some();
            if self.held.is_some() && !goes_on {
                self.begin_file(ledger.progress.last);
            }
            Ok(Some(Recognition::Same))
        } else if is_left_behind
            && !is_recut
            && (self.ended || has_grown && self.part.later_files == 0)
        {
            (self.mark, self.held, self.ended) = (theirs, None, true);
            Ok(Some(Recognition::Earlier))
        } else if self.held.is_none() && theirs.frames > 0 {
            self.mark = theirs;
            Ok(Some(Recognition::Empty))
        } else {
            self.begin_file(ledger.progress.last);
            Ok(Some(Recognition::New))
        }
    }

    /// Reads on until the input may hold the file that is unfinished, and fails if it cannot. Says
    /// whether it got there. The input is then as if it had not been read.
    pub(crate) fn rehearse(&mut self, ledger: &Ledger) -> Result<bool, IngressError> {
        if let Place::Waiting(..) = self.place {
            (self.known, self.place) = (KnownFiles::of(ledger), Place::Border);
        }
        let is_over = match (self.known.newest.filter(|_| self.known.is_unfinished), &self.place) {
            (None, _) => true,
            (Some(newest), Place::Comparing(it)) if self.is_pipe() || it.may_be(&newest) => true,
            _ => self.pass_known()?.is_some(),
        };
        if is_over {
            if self.taken > 0 {
                self.start_over()?;
            }
            self.place = Place::Waiting(Vec::new(), Tail::default());
        }
        Ok(is_over)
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
        // The run must still close the source, as one with nothing new does.
        self.known.newest = None;
        (self.held, self.ended, self.cut) = (None, true, Some(Cut { message, mid_frame: false }));
        Place::New(self.taken)
    }

    fn begin_file(&mut self, latest: Option<Time>) {
        self.last_second.begin_file(latest);
        self.has_begun_file = true;
        self.ended_files.extend((self.mark.own_frames() > 0).then_some(self.mark));
        self.mark = self.mark.next();
    }

    /// Takes a step. Returns where new frames begin once that is known; the first is then held.
    fn pass_known(&mut self) -> Result<Option<u64>, IngressError> {
        self.place = match std::mem::replace(&mut self.place, Place::Border) {
            Place::Border if self.peek() => self.look_up()?,
            Place::Comparing(comparison) => self.compare(comparison)?,
            Place::Returning(to, digest) => self.return_to(to, digest),
            place => place,
        };
        Ok(match self.place {
            Place::New(from) => Some(from),
            _ => None,
        })
    }

    /// Holds the next frame. Says whether that, or the end, has come.
    fn peek(&mut self) -> bool {
        matches!(self.each(|_, _| Some((Stop::Gate, false))), Stop::Gate | Stop::Ended)
    }

    fn look_up(&self) -> Result<Place, IngressError> {
        let first = self.held.as_ref().map(ReadAhead::frame);
        if let Some(comparison) = first.and_then(|first| self.known.compare_from(&first)) {
            return Ok(Place::Comparing(comparison));
        }
        self.allow_new_frames()?;
        Ok(Place::New(self.taken))
    }

    /// They would leave a hole if the newest file were unfinished and not in this input.
    fn allow_new_frames(&self) -> Result<(), IngressError> {
        match self.known.newest.filter(|_| self.known.is_unfinished) {
            Some(newest) => Err(IngressError::OtherFile { frames: newest.frames }),
            None => Ok(()),
        }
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
            _ => self.allow_new_frames()?,
        }
        if likeness.is_none() && comparison.times.iter().any(|&time| time <= self.known.passed) {
            return Ok(self.give_up(SHORTER.into()));
        }
        let from = self.taken - comparison.read.frames;
        self.start_over().map(|()| Place::Returning(from, comparison.read.first_digest))
    }

    fn return_to(&mut self, place: u64, digest: u64) -> Place {
        let mut left = place - self.taken;
        let stop = self.each(|_, _| {
            let Some(fewer) = left.checked_sub(1) else { return Some((Stop::Gate, false)) };
            left = fewer;
            None
        });
        match &self.held {
            _ if stop == Stop::Yielded => Place::Returning(place, digest),
            Some(first) if frame_digest(&first.frame()) == digest => Place::New(self.taken),
            // A ring has turned, so this place is now another.
            _ => self.give_up(CHANGED.into()),
        }
    }

    fn start_over(&mut self) -> Result<(), IngressError> {
        let reopen = self.reopen.as_mut().ok_or(SPENT_PIPE.to_owned())?;
        self.frames = reopen()?;
        (self.held, self.ended, self.cut, self.bytes) = Default::default();
        (self.taken, self.file_began_at, self.part) = (0, 0, self.frames.part());
        Ok(())
    }

    /// Keeps a standby just behind the source's present writer. A file is then quick to take over.
    pub fn stand_by(&mut self, source: &status::Source) {
        if !self.is_pipe()
            && let Place::Waiting(files, tail) = &mut self.place
        {
            let (mut files, mut tail) = (std::mem::take(files), std::mem::take(tail));
            let mut stop = Stop::Yielded;
            let mut read = files.pop().unwrap_or_default();
            while stop == Stop::Yielded {
                let mut left = (source.accepted + source.refused).saturating_sub(self.taken + 1);
                stop = self.each(|frame, _| {
                    let Some(fewer) = left.checked_sub(1) else { return Some((Stop::Gate, false)) };
                    left = fewer;
                    let digest = read.add(frame);
                    if frame.time <= source.end_ns {
                        tail.add(frame.time, digest);
                    }
                    None
                });
                if self.file_began_at == self.taken && read.frames > 0 {
                    files.push(std::mem::take(&mut read));
                }
            }
            files.push(read);
            self.place = Place::Waiting(files, tail);
        }
    }

    /// Makes use of what a standby has read, if the journal has all of that.
    fn place_after(
        &mut self,
        read: &[FileMark],
        tail: Tail,
        ledger: &Ledger,
    ) -> Result<Place, IngressError> {
        self.known = KnownFiles::of(ledger);
        let Some((&last, whole)) = read.split_last() else { return Ok(Place::Border) };
        if whole.iter().all(|file| self.known.meet_alike(file)) {
            if last.frames == 0 {
                self.known.newest_tail = self.known.newest.is_none().then_some(tail);
                return Ok(Place::Border);
            } else if let Some(comparison) = self.known.compare_after(last, tail) {
                return Ok(Place::Comparing(comparison));
            }
        }
        self.known = KnownFiles::of(ledger);
        self.start_over().map(|()| Place::Border)
    }
}
