//! Passes over the frames that the journal has settled, wherever in the input they are.
//!
//! At the start of each file, and after each known one, the next frame is looked up among the first
//! frames of the files that the journal knows. Frames count as known only once all of such a file has
//! followed, byte for byte. If it does not, the input is opened again and those frames are new.

use seine_capture::Refusal;

use super::known::{Comparison, KnownFiles, Likeness};
use super::{Cut, ReadAhead, Reading, Stop};
use crate::ingress::IngressError;
use crate::ingress::intake::Intake;
use crate::message::file_mark::FileMark;
use crate::message::ledger::Ledger;
use crate::message::status;

const SPENT_PIPE: &str =
    "this pipe begins like an earlier file and then differs; name it otherwise with -r NAME=FILE";
const SHORTER: &str = "this file begins like one that was ingested before and is shorter, so its frames \
    may have been counted; if it is other traffic, name it otherwise with -r NAME=FILE";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Recognition {
    New,
    /// It holds the journal's newest file. Reading goes on after that, and so do the frames' numbers.
    Same,
    /// It holds only files that the source has left behind. What the last has gained is not read.
    Earlier,
}

/// What is known of the next frames. Places in the input count its frames.
pub(super) enum Place {
    /// The journal has not been asked yet. A standby has read these files, the last one in part.
    Waiting(Vec<FileMark>),
    /// A known file may begin here.
    Border,
    Comparing(Comparison),
    /// The input's first file is not known, but may have been cut from the middle of the newest.
    Searching(FileMark),
    /// It was: these frames end with the journal's last. Nothing can vouch for them.
    Overlap(FileMark),
    /// The frames from this place on are new, and the input has been opened again to get there.
    Returning(u64),
    /// The frames from this place to the end of their file are new.
    New(u64),
}

impl Reading {
    /// Reads on to the first frame that the journal does not have. Returns `None` until then.
    pub(crate) fn recognise(
        &mut self,
        ledger: &Ledger,
    ) -> Result<Option<Recognition>, IngressError> {
        if let Place::Waiting(read) = &mut self.place {
            let read = std::mem::take(read);
            self.place = self.place_after(&read, ledger)?;
        }
        let theirs = ledger.file.mark;
        let Some(from) = self.pass_known()? else { return Ok(None) };
        let KnownFiles { newest, last_met, .. } = self.known;
        let has_grown = self.held.is_some() && from > self.file_began_at;
        if theirs.frames > 0 && newest.is_none() {
            self.mark = theirs;
            let goes_on = has_grown && last_met == Some(theirs) && theirs.last_digest.is_some();
            if self.held.is_some() && !goes_on {
                self.begin_file();
            }
            Ok(Some(Recognition::Same))
        } else if last_met.is_some() && (self.ended || has_grown && self.later_files == 0) {
            (self.mark, self.held, self.ended) = (theirs, None, true);
            Ok(Some(Recognition::Earlier))
        } else {
            Ok(Some(Recognition::New))
        }
    }

    /// Whether the next frames are known to be new. If not, it has taken a step towards them.
    pub(super) fn is_at_new_frames(&mut self, intake: &mut Intake) -> bool {
        match self.place {
            Place::New(from) if from >= self.file_began_at => return true,
            Place::New(_) => self.place = Place::Border,
            Place::Overlap(mark) => {
                intake.refuse(1, mark.frames, Refusal::OutOfOrder);
                (self.mark, self.place) = (mark, Place::New(0));
            }
            _ => match self.pass_known() {
                Ok(Some(_)) if self.held.is_some() => self.begin_file(),
                Ok(_) => {}
                Err(error) => self.place = self.give_up(error.to_string()),
            },
        }
        false
    }

    fn give_up(&mut self, message: String) -> Place {
        (self.held, self.ended, self.cut) = (None, true, Some(Cut { message, mid_frame: false }));
        Place::New(self.taken)
    }

    fn begin_file(&mut self) {
        self.ended_files.extend((self.mark.own_frames() > 0).then_some(self.mark));
        self.mark = self.mark.next();
    }

    /// Takes a step. Returns where new frames begin once that is known; the first is then held.
    fn pass_known(&mut self) -> Result<Option<u64>, IngressError> {
        self.place = match std::mem::replace(&mut self.place, Place::Border) {
            Place::Border if self.peek() => self.look_up()?,
            Place::Comparing(comparison) => self.compare(comparison)?,
            Place::Searching(read) => self.search(read)?,
            Place::Returning(to) => self.return_to(to),
            place => place,
        };
        Ok(match self.place {
            Place::New(from) => Some(from),
            Place::Overlap(_) => Some(0),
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
        // A mirror can give one frame twice with one stamp, so the last frame alone shows no overlap.
        let is_early = first.is_some_and(|first| first.time < self.known.last_time);
        Ok(match is_early && self.taken == 0 && !self.is_pipe() {
            true => Place::Searching(FileMark::default()),
            false => Place::New(self.taken),
        })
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
                self.known.meet(known);
                return Ok(Place::Border);
            }
            None if stop != Stop::Ended => return Ok(Place::Comparing(comparison)),
            _ => self.allow_new_frames()?,
        }
        if likeness.is_none() && comparison.times.iter().any(|&time| time <= self.known.passed) {
            // The run must still close the source, as one with nothing new does.
            self.known.newest = None;
            return Ok(self.give_up(SHORTER.into()));
        }
        let from = self.taken - comparison.read.frames;
        self.start_over().map(|()| Place::Returning(from))
    }

    fn search(&mut self, mut read: FileMark) -> Result<Place, IngressError> {
        let (newest, last_time) = (self.known.newest.unwrap_or_default(), self.known.last_time);
        let stop = self.each(|frame, _| {
            read.add(frame);
            // With as many frames, it is no part of the newest file but another version of it.
            if read.ends_like(&newest) && ![1, newest.own_frames()].contains(&read.frames) {
                return Some((Stop::Full, true));
            }
            (frame.time > last_time).then_some((Stop::Gate, true))
        });
        match stop {
            Stop::Full => Ok(Place::Overlap(read)),
            Stop::Yielded if self.file_began_at == 0 => Ok(Place::Searching(read)),
            _ => self.start_over().map(|()| Place::Returning(0)),
        }
    }

    fn return_to(&mut self, place: u64) -> Place {
        let mut left = place - self.taken;
        let stop = self.each(|_, _| {
            let Some(fewer) = left.checked_sub(1) else { return Some((Stop::Gate, false)) };
            left = fewer;
            None
        });
        if stop == Stop::Yielded { Place::Returning(place) } else { Place::New(self.taken) }
    }

    fn start_over(&mut self) -> Result<(), IngressError> {
        let reopen = self.reopen.as_mut().ok_or(SPENT_PIPE.to_owned())?;
        self.frames = reopen()?;
        (self.held, self.ended, self.cut, self.bytes) = Default::default();
        (self.taken, self.file_began_at, self.later_files) = (0, 0, self.frames.later_files());
        Ok(())
    }

    /// Keeps a standby just behind the source's present writer. A file is then quick to take over.
    pub fn stand_by(&mut self, source: &status::Source) {
        if !self.is_pipe()
            && let Place::Waiting(files) = &mut self.place
        {
            let (mut files, mut stop) = (std::mem::take(files), Stop::Yielded);
            let mut read = files.pop().unwrap_or_default();
            while stop == Stop::Yielded {
                let mut left = (source.accepted + source.refused).saturating_sub(self.taken + 1);
                stop = self.each(|frame, _| {
                    let Some(fewer) = left.checked_sub(1) else { return Some((Stop::Gate, false)) };
                    left = fewer;
                    read.add(frame);
                    None
                });
                if self.file_began_at == self.taken && read.frames > 0 {
                    files.push(std::mem::take(&mut read));
                }
            }
            files.push(read);
            self.place = Place::Waiting(files);
        }
    }

    /// Makes use of what a standby has read, if the journal has all of that.
    fn place_after(&mut self, read: &[FileMark], ledger: &Ledger) -> Result<Place, IngressError> {
        self.known = KnownFiles::of(ledger);
        let Some((&last, whole)) = read.split_last() else { return Ok(Place::Border) };
        if whole.iter().all(|file| self.known.meet_alike(file)) {
            match self.known.compare_after(last) {
                _ if last.frames == 0 => return Ok(Place::Border),
                Some(comparison) => return Ok(Place::Comparing(comparison)),
                None => {}
            }
        }
        self.known = KnownFiles::of(ledger);
        self.start_over().map(|()| Place::Border)
    }
}
