//! What the protocols share for choosing the payload bytes to ship.
//!
//! Each protocol's choice has two properties. In a well-formed stream, reading [`FILLER`] for any
//! of the other bytes changes no finding. And on any input, choosing again from a thinned segment
//! loses nothing more, so that the reference and a worker read the same bytes.

use std::ops::Range;

/// What a reader sees in place of a payload byte that was not kept.
pub const FILLER: u8 = 0xff;

/// Starting a new range costs about as much as shipping this many bytes.
const BRIDGED_BYTES: u32 = 2;

/// Collects the ranges of one payload, in any order.
pub(crate) struct Kept<'a> {
    ranges: &'a mut Vec<Range<u32>>,
    payload_bytes: usize,
}

impl<'a> Kept<'a> {
    pub fn new(ranges: &'a mut Vec<Range<u32>>, payload_bytes: usize) -> Self {
        ranges.clear();
        Self { ranges, payload_bytes }
    }

    /// Keeps as much of `range` as lies in the payload.
    pub fn add(&mut self, range: Range<usize>) {
        let end = range.end.min(self.payload_bytes);
        if range.start < end {
            self.ranges.push(range.start as u32..end as u32);
        }
    }

    pub fn all(&mut self) {
        self.add(0..usize::MAX);
    }

    /// Leaves the ranges ascending and apart.
    pub fn finish(self) {
        self.ranges.sort_unstable_by_key(|range| range.start);
        self.ranges.dedup_by(|next, last| {
            let joins = next.start <= last.end + BRIDGED_BYTES;
            if joins {
                last.end = last.end.max(next.end);
            }
            joins
        });
    }
}

/// How many of the first `limit` bytes pass `test`, before one fails.
pub(crate) fn run(bytes: &[u8], limit: usize, test: impl Fn(u8) -> bool) -> usize {
    bytes.iter().take(limit).take_while(|&&byte| test(byte)).count()
}

/// Whether `byte` has no place in lines of text.
pub(crate) fn is_control(byte: u8) -> bool {
    byte < b' ' && !matches!(byte, b'\t' | b'\r' | b'\n')
}
