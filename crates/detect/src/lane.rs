use std::collections::VecDeque;

use seine_batch::{Cursor, Record, SliceError, Sum, Unpacked};
use seine_model::Time;

/// One source's unread slices for one shard, oldest first.
#[derive(Clone, Debug, Default)]
pub struct Lane {
    /// The source's rank by name.
    pub rank: u16,
    pub slices: VecDeque<Cursor>,
}

impl Lane {
    /// Passes over the frames before `start`, drops the slices that are used up, and gives the time of
    /// the next frame.
    pub(crate) fn skip_to(&mut self, start: Time) -> Result<Option<Time>, SliceError> {
        while let Some(cursor) = self.slices.front_mut() {
            match cursor.peek()? {
                None => drop(self.slices.pop_front()),
                Some(stamp) if stamp.time < start => cursor.read(&mut Record::default())?,
                Some(stamp) => return Ok(Some(stamp.time)),
            }
        }
        Ok(None)
    }

    /// Unpacks the frames of a span.
    pub(crate) fn read(
        &mut self,
        span: std::ops::Range<Time>,
        into: &mut Unpacked,
    ) -> Result<Sum, SliceError> {
        let (mut sum, mut start) = (Sum::default(), span.start);
        while self.skip_to(start)?.is_some_and(|next| next < span.end) {
            sum += into.read(&mut self.slices[0], self.rank, span.end)?;
            let last = into.burst.arrivals.last().filter(|last| last.source == self.rank);
            start = last.map_or(start, |last| last.time);
        }
        Ok(sum)
    }
}
