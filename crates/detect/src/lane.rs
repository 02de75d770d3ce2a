use std::collections::VecDeque;
use std::ops::Range;

use seine_batch::{Cursor, Record, SliceError};
use seine_flow::{Flows, Hint};
use seine_model::{Packet, Stamp, Time};

/// How many of a lane's packets are decoded, and their flows prefetched, before one is applied.
const LOOK_AHEAD: usize = 32;

/// One source's unread slices for one shard, oldest first.
#[derive(Clone, Debug, Default)]
pub struct Lane {
    /// The source's rank by name.
    pub rank: u16,
    pub slices: VecDeque<Cursor>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Applied {
    pub frames: u64,
    pub checksum: u64,
}

/// Reads one lane's packets of one span, a few at a time. Decoding lane by lane, before the merge,
/// keeps a burst's packets together, so that their branches are predicted.
pub(crate) struct Reader<'a> {
    lane: &'a mut Lane,
    ahead: Vec<(Record, Hint)>,
    /// The part of `ahead` still to take: all from the lane's first slice, which stays until then.
    ready: Range<usize>,
}

impl<'a> Reader<'a> {
    pub fn new(lane: &'a mut Lane) -> Self {
        Self { lane, ahead: Vec::new(), ready: 0..0 }
    }

    #[inline]
    pub fn has_packet(&self) -> bool {
        !self.ready.is_empty()
    }

    #[inline]
    pub fn next_stamp(&self) -> Option<Stamp> {
        self.has_packet().then(|| self.ahead[self.ready.start].0.packet.stamp)
    }

    #[inline(always)]
    pub fn take_packet(&mut self, scratch: &mut Vec<u8>, apply: impl FnOnce(&Packet, Hint)) {
        let (record, hint) = &self.ahead[self.ready.start];
        self.ready.start += 1;
        let with_payload;
        let mut packet = &record.packet;
        if record.has_payload() {
            with_payload =
                Packet { payload: self.lane.slices[0].payload(record, scratch), ..*packet };
            packet = &with_payload;
        }
        apply(packet, *hint);
    }

    /// Replaces the packets taken with the next few, of which there are none only at the span's end.
    pub fn read_ahead(
        &mut self,
        span: &Range<Time>,
        flows: &Flows,
        applied: &mut Applied,
    ) -> Result<(), SliceError> {
        let mut filled = 0;
        while let Some(cursor) = self.lane.slices.front_mut() {
            while filled < LOOK_AHEAD
                && let Some(stamp) = cursor.peek()?.filter(|stamp| stamp.time < span.end)
            {
                if filled == self.ahead.len() {
                    grow(&mut self.ahead);
                }
                // Decoded in place: a copy would wait for the many small stores that made it.
                let (record, hint) = &mut self.ahead[filled];
                cursor.read(record)?;
                if stamp.time >= span.start {
                    applied.frames += 1;
                    applied.checksum = applied.checksum.wrapping_add(record.checksum());
                }
                if stamp.time >= span.start && record.has_packet {
                    record.packet.stamp.source = self.lane.rank;
                    *hint = flows.prefetch(&record.packet);
                    filled += 1;
                }
            }
            if filled > 0 || !cursor.is_empty() {
                break;
            }
            self.lane.slices.pop_front();
        }
        self.ready = 0..filled;
        Ok(())
    }
}

/// In steps, since a lane often has only a few packets in a span.
#[cold]
fn grow(ahead: &mut Vec<(Record, Hint)>) {
    ahead.reserve(LOOK_AHEAD - ahead.len());
    ahead.resize(ahead.len() + LOOK_AHEAD / 4, Default::default());
}
