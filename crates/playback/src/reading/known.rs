//! The files that a source's journal has settled, and comparing frames with them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use seine_capture::{Digests, Frame, MAX_STEP_BACK, Tail, unspread};
use seine_model::Time;

use super::earlier;
use crate::message::file_mark::FileMark;
use crate::message::ledger::Ledger;

/// The journal's files as they were when this run began.
#[derive(Default)]
pub(super) struct KnownFiles {
    /// Those not met yet, by their first digests. Each is met once: a second copy is other frames.
    unmet: BTreeMap<u64, Vec<FileMark>>,
    /// The file that the journal's last frame is from, until that is met.
    pub newest: Option<FileMark>,
    /// Whether the run that read it was cut short.
    is_unfinished: bool,
    /// The time of the source's last accepted frame.
    pub last_time: Time,
    /// That of its last frame, unless its last run accepted nothing.
    pub last_digest: Option<u64>,
    /// How far its time has come, with the frames that it refused as overload.
    pub passed: Time,
    pub met: Vec<FileMark>,
    /// Whether the last of those has a frame at the source's latest time.
    pub has_met_latest: bool,
    /// The end of the newest file, once that has been read again.
    pub newest_tail: Option<Tail>,
}

impl KnownFiles {
    pub fn of(ledger: &Ledger) -> Self {
        let marks = ledger.earlier_files.iter().chain([&ledger.file.mark]);
        let (mut unmet, mut newest) = (BTreeMap::<_, Vec<_>>::new(), None);
        for &mark in marks.filter(|mark| mark.own_frames() > 0) {
            unmet.entry(mark.first_digest).or_default().push(mark);
            newest = Some(mark);
        }
        let has_frames = ledger.file.mark.frames > 0;
        Self {
            unmet,
            newest: newest.filter(|_| has_frames),
            is_unfinished: has_frames && !ledger.file.finished,
            last_time: ledger.progress.last.unwrap_or(0),
            last_digest: ledger.file.mark.last_digest.filter(|_| ledger.file.totals.accepted > 0),
            passed: ledger.progress.promised.max(ledger.progress.last.unwrap_or(0)),
            ..Self::default()
        }
    }

    /// The file that must be met before any new frame, which would leave a hole.
    pub fn unfinished(&self) -> Option<FileMark> {
        self.newest.filter(|_| self.is_unfinished)
    }

    /// With the files that begin with this frame, if there are any.
    pub fn compare_from(&self, first: &Frame) -> Option<Comparison> {
        let digests = [Digests::of(first).exact, earlier::fold(0, first)];
        Some(Comparison {
            times: [first.time; 2],
            ..self.comparison(FileMark::default(), &digests)?
        })
    }

    /// The same, for a file of which some frames have been read.
    pub fn compare_after(&self, read: FileMark, tail: Tail) -> Option<Comparison> {
        Some(Comparison { tail, ..self.comparison(read, &[read.first_digest])? })
    }

    fn comparison(&self, read: FileMark, first_digests: &[u64]) -> Option<Comparison> {
        let read = FileMark { frames: read.own_frames(), frames_before: 0, ..read };
        let alike = first_digests.iter().filter_map(|digest| self.unmet.get(digest)).flatten();
        let mut candidates: Vec<_> =
            alike.filter(|known| known.own_frames() > read.frames).copied().collect();
        candidates.sort_by_key(|known| Reverse(known.own_frames()));
        let v1_digest = candidates.iter().any(|known| known.last_digest.is_none()).then_some(0);
        (!candidates.is_empty()).then_some(Comparison {
            candidates,
            read,
            v1_digest,
            times: [0; 2],
            last_time: self.last_time,
            has_latest: false,
            tail: Tail::default(),
        })
    }

    /// Whether a file that was read whole is one of these, which is then met.
    pub fn meet_alike(&mut self, read: &FileMark) -> bool {
        let mut alike = self.unmet.get(&read.first_digest).into_iter().flatten();
        let known = alike
            .find(|known| (known.own_frames(), known.digest) == (read.own_frames(), read.digest));
        known.copied().map(|known| self.meet(known)).is_some()
    }

    /// Meets the file that a comparison has found.
    pub fn meet_compared(&mut self, mark: FileMark, comparison: Comparison) {
        if self.newest == Some(mark) {
            self.newest_tail = Some(comparison.tail);
        }
        self.meet(mark);
        self.has_met_latest = comparison.has_latest;
    }

    fn meet(&mut self, mark: FileMark) {
        if let Some(alike) = self.unmet.get_mut(&mark.first_digest)
            && let Some(place) = alike.iter().position(|known| *known == mark)
        {
            alike.remove(place);
        }
        self.newest.take_if(|newest| *newest == mark);
        self.met.push(mark);
    }
}

/// The stamps that a source with this time still admits, though they are no later.
pub(super) fn last_second_of(time: Time) -> std::ops::RangeInclusive<Time> {
    unspread(time).saturating_sub(MAX_STEP_BACK)..=time
}

/// Frames that begin as some known files do.
pub(super) struct Comparison {
    /// The shortest is last.
    candidates: Vec<FileMark>,
    pub read: FileMark,
    /// Kept only if a candidate is from 0.1.0.
    v1_digest: Option<u64>,
    /// Those of the last two frames read, since one may be far in the future.
    pub times: [Time; 2],
    /// See [`KnownFiles::last_time`].
    last_time: Time,
    has_latest: bool,
    tail: Tail,
}

pub(super) enum Likeness {
    Same(FileMark),
    Different,
}

impl Comparison {
    /// Returns `None` until it can tell.
    #[inline]
    pub fn add(&mut self, frame: &Frame) -> Option<Likeness> {
        let digests = self.read.add(frame);
        if last_second_of(self.last_time).contains(&frame.time) {
            self.tail.add(digests);
            self.has_latest |= [self.last_time, unspread(self.last_time)].contains(&frame.time);
        }
        self.v1_digest = self.v1_digest.map(|digest| earlier::fold(digest, frame));
        self.times = [self.times[1], frame.time];
        while let Some(known) =
            self.candidates.pop_if(|known| known.own_frames() == self.read.frames)
        {
            let digest = known.last_digest.map_or(self.v1_digest, |_| Some(self.read.digest));
            if digest == Some(known.digest) {
                return Some(Likeness::Same(known));
            }
        }
        self.candidates.is_empty().then_some(Likeness::Different)
    }
}
