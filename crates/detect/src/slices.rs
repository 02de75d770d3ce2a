use std::ops::Range;

use seine_batch::{Cursor, Record, SliceError, Sum, Unpacked};
use seine_model::{Time, prefetch_whole};

/// A shard's unread slices. A source that has none here costs nothing.
#[derive(Clone, Debug, Default)]
pub struct Slices(Vec<Slice>);

#[derive(Clone, Debug)]
struct Slice {
    /// Its source's rank by name, and a number that stays when ranks change.
    rank: u16,
    lane: u16,
    cursor: Cursor,
}

impl Slices {
    /// Adds the next slice of a source. Until [`Self::rank_by`], its lane is its rank.
    pub fn push(&mut self, lane: u16, cursor: Cursor) {
        self.0.push(Slice { rank: lane, lane, cursor });
    }

    /// Takes the rank of each lane.
    pub fn rank_by(&mut self, ranks: &[u16]) {
        self.0.iter_mut().for_each(|slice| slice.rank = ranks[usize::from(slice.lane)]);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Puts the lanes in the order of their ranks, and starts loading their first frames.
    pub(crate) fn prepare(&mut self) {
        self.0.iter().for_each(prefetch_whole);
        self.0.sort_by_key(|slice| (slice.rank, slice.lane));
        self.lanes().for_each(|lane| lane[0].cursor.prefetch());
    }

    fn lanes(&mut self) -> impl Iterator<Item = &mut [Slice]> {
        self.0.chunk_by_mut(|a, b| a.lane == b.lane)
    }

    /// Passes over the frames before `start`, drops the slices that are used up, and gives the time of
    /// the next frame.
    pub(crate) fn skip_to(&mut self, start: Time) -> Result<Option<Time>, SliceError> {
        let mut next = None;
        for lane in self.lanes() {
            let mut times = lane.iter_mut().map(|slice| slice.skip_to(start));
            next = next.into_iter().chain(times.find_map(Result::transpose).transpose()?).min();
        }
        self.0.retain(|slice| !slice.cursor.is_empty());
        Ok(next)
    }

    /// Unpacks the frames of a span.
    pub(crate) fn read(
        &mut self,
        span: Range<Time>,
        into: &mut Unpacked,
    ) -> Result<Sum, SliceError> {
        let mut sum = Sum::default();
        for lane in self.lanes() {
            let mut start = span.start;
            for slice in lane {
                if slice.skip_to(start)?.is_some_and(|next| next < span.end) {
                    sum += into.read(&mut slice.cursor, slice.rank, span.end)?;
                    let last = into.burst.arrivals.last().filter(|last| last.source == slice.rank);
                    start = last.map_or(start, |last| last.time);
                }
                if !slice.cursor.is_empty() {
                    break;
                }
            }
        }
        Ok(sum)
    }
}

impl Slice {
    fn skip_to(&mut self, start: Time) -> Result<Option<Time>, SliceError> {
        while self.cursor.peek()?.is_some_and(|stamp| stamp.time < start) {
            self.cursor.read(&mut Record::default())?;
        }
        Ok(self.cursor.peek()?.map(|stamp| stamp.time))
    }
}
