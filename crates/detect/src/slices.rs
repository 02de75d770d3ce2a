use std::ops::Range;

use seine_batch::{Cursor, Record, SliceError, Sum, Unpacked};
use seine_model::{Time, prefetch_whole};

/// A shard's unread slices. A source that has none here costs nothing.
///
/// A malformed slice ends before the instant of its first fault. That is the same wherever reading
/// begins and pauses, so every replay applies the same frames.
#[derive(Clone, Debug, Default)]
pub struct Slices {
    unread: Vec<Slice>,
    last_fault: Option<Time>,
}

#[derive(Clone, Debug)]
struct Slice {
    /// Its source's rank by name, and a number that stays when ranks change.
    rank: u16,
    lane: u16,
    cursor: Cursor,
    /// A frame at any other time is a fault.
    times: Range<Time>,
    has_fault: bool,
}

impl Slices {
    /// Adds the next slice of a source. Until [`Self::rank_by`], its lane is its rank.
    pub fn push(&mut self, lane: u16, cursor: Cursor) {
        self.push_within(lane, cursor, 0..Time::MAX);
    }

    /// The same for one whose batch says when its frames lie.
    pub fn push_within(&mut self, lane: u16, cursor: Cursor, times: Range<Time>) {
        if cursor.peek().is_ok_and(|first| first.is_none_or(|it| times.contains(&it.time))) {
            self.unread.push(Slice { rank: lane, lane, cursor, times, has_fault: false });
        } else {
            self.note_fault(times.start);
        }
    }

    /// Takes the start of the batch that a malformed slice was in.
    pub fn note_fault(&mut self, time: Time) {
        self.last_fault = self.last_fault.max(Some(time));
    }

    pub fn last_fault(&self) -> Option<Time> {
        self.last_fault
    }

    /// Takes the rank of each lane.
    pub fn rank_by(&mut self, ranks: &[u16]) {
        self.unread.iter_mut().for_each(|slice| slice.rank = ranks[usize::from(slice.lane)]);
    }

    pub fn is_empty(&self) -> bool {
        self.unread.is_empty()
    }

    /// Puts the lanes in the order of their ranks, and starts loading their first frames.
    pub(crate) fn prepare(&mut self) {
        self.unread.iter().for_each(prefetch_whole);
        self.unread.sort_by_key(|slice| (slice.rank, slice.lane));
        self.lanes().for_each(|lane| lane[0].cursor.prefetch());
    }

    fn lanes(&mut self) -> impl Iterator<Item = &mut [Slice]> {
        self.unread.chunk_by_mut(|a, b| a.lane == b.lane)
    }

    /// Passes over the frames before `start`, drops the slices that are used up, and gives the time of
    /// the next frame.
    pub(crate) fn skip_to(&mut self, start: Time) -> Option<Time> {
        let firsts = self.lanes().filter_map(|it| it.iter_mut().find_map(|it| it.skip_to(start)));
        let next = firsts.min();
        let used = self.unread.extract_if(.., |slice| slice.cursor.is_empty());
        let faults = used.filter(|slice| slice.has_fault).map(|slice| slice.times.start);
        self.last_fault = self.last_fault.max(faults.max());
        next
    }

    /// Unpacks the frames of a span, into what must be empty.
    pub(crate) fn read(&mut self, span: Range<Time>, into: &mut Unpacked) -> Sum {
        loop {
            if let Ok(sum) = self.try_read(&span, into) {
                return sum;
            }
            into.clear();
            self.unread.iter_mut().for_each(|slice| slice.cursor.rewind());
        }
    }

    /// After an error the faulty slice is shorter.
    fn try_read(&mut self, span: &Range<Time>, into: &mut Unpacked) -> Result<Sum, SliceError> {
        let mut sum = Sum::default();
        for lane in self.lanes() {
            let mut start = span.start;
            for slice in lane {
                if slice.skip_to(start).is_some_and(|next| next < span.end) {
                    let until = span.end.min(slice.times.end);
                    let read = into.read(&mut slice.cursor, slice.rank, until);
                    sum += read.inspect_err(|_| slice.end_at_fault(until))?;
                    let last = into.burst.arrivals.last().filter(|last| last.source == slice.rank);
                    start = last.map_or(start, |last| last.time);
                }
                if slice.next_time().is_some() {
                    break;
                }
            }
        }
        Ok(sum)
    }
}

impl Slice {
    fn next_time(&mut self) -> Option<Time> {
        match self.cursor.peek() {
            Ok(next) if next.is_none_or(|it| it.time < self.times.end) => next.map(|it| it.time),
            _ => {
                (self.cursor, self.has_fault) = (Cursor::new(Default::default()), true);
                None
            }
        }
    }

    fn skip_to(&mut self, start: Time) -> Option<Time> {
        while self.next_time()? < start {
            // The cursor keeps its error.
            _ = self.cursor.read(&mut Record::default());
        }
        self.next_time()
    }

    /// Ends it before the first frame that cannot be read, which lies before `until`.
    #[cold]
    fn end_at_fault(&mut self, until: Time) {
        self.cursor.rewind();
        while let Ok(Some(stamp)) = self.cursor.peek()
            && stamp.time < until
        {
            self.times.end = stamp.time;
            _ = self.cursor.read(&mut Record::default());
        }
    }
}
