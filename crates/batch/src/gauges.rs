//! The [gauges](Gauge) of a slice's packets, which go before it while records of flows are wanted.
//!
//! ```text
//! gauged slice = GAUGED varint length, a gauge for each of its first packets, slice
//! ```

use bytes::Bytes;
use seine_model::{Gauge, Gauges, prefetch, prefetch_to_write, put_varint, take_varint};

use crate::draft::Draft;
use crate::format::kind;
use crate::spill::Spill;
use crate::{Cursor, Record};

/// In the place of a version.
const GAUGED: u8 = 0x80;
/// A shard's buffer is kept for the next batch unless a burst made it larger than this.
const KEPT_BUFFER_BYTES: usize = 1 << 18;

/// Those of the batch that is being written.
pub(crate) struct Gauging {
    by_shard: Vec<Vec<u8>>,
    pub bytes: usize,
    /// The batch had packets before the first was gauged.
    began_late: bool,
}

impl Gauging {
    pub fn new(shards: usize, began_late: bool) -> Box<Self> {
        let by_shard = vec![Vec::new(); shards];
        Box::new(Self { by_shard, bytes: 0, began_late })
    }

    /// Starts loading the places of their gauges.
    #[inline(always)]
    pub fn prefetch(&self, drafts: &[Draft]) {
        for gauges in drafts.iter().filter_map(|it| self.by_shard.get(usize::from(it.head.shard))) {
            prefetch_to_write(gauges.as_ptr_range().end);
        }
    }

    /// All of a shard's packets must come in their order.
    #[inline(always)]
    pub fn put(&mut self, drafts: &[Draft], spill: &Spill) {
        let (by_shard, mut bytes) = (&mut self.by_shard[..], self.bytes);
        for draft in drafts.iter().filter(|it| it.head.kind != kind::NO_PACKET) {
            let gauges = &mut by_shard[usize::from(draft.head.shard)];
            match draft.gauge_bytes {
                0 => gauges.extend_from_slice(&draft.gauge.to_le_bytes()),
                _ => gauges.extend_from_slice(draft.spilled_gauge(spill)),
            }
            bytes += Gauge::LEAST_BYTES.max(draft.gauge_bytes.into());
        }
        self.bytes = bytes;
    }

    /// Moves a shard's gauges to where its slice is about to follow.
    pub fn put_before(&mut self, (shard, slice): (usize, &[u8]), data: &mut Vec<u8>) {
        let gauges = &mut self.by_shard[shard];
        if !gauges.is_empty() {
            let lacking = if self.began_late { lacking(slice, gauges) } else { 0 };
            data.push(GAUGED);
            put_varint(data, (lacking * Gauge::LEAST_BYTES + gauges.len()) as u64);
            data.resize(data.len() + lacking * Gauge::LEAST_BYTES, 0);
            data.append(gauges);
            gauges.shrink_to(KEPT_BUFFER_BYTES);
        }
    }

    pub fn begin_batch(&mut self) {
        (self.bytes, self.began_late) = (0, false);
    }
}

/// How many more packets a slice has than gauges.
#[cold]
fn lacking(slice: &[u8], mut gauges: &[u8]) -> usize {
    let (mut cursor, mut record) = (Cursor::new(Bytes::copy_from_slice(slice)), Record::default());
    let mut lacking = 0;
    while !cursor.is_empty() && cursor.read(&mut record).is_ok() {
        lacking += usize::from(record.has_packet && Gauge::take(&mut gauges).is_empty());
    }
    lacking
}

#[derive(Clone, Debug)]
pub(crate) struct GaugeCursor {
    bytes: Bytes,
    /// Where the last packet's begins, and the next one's.
    last_at: usize,
    pub at: usize,
}

impl GaugeCursor {
    /// Takes them off a slice that has any.
    #[inline]
    pub fn split_off(slice: &mut Bytes) -> Option<Box<Self>> {
        let mut rest = slice.strip_prefix(&[GAUGED])?;
        let len = usize::try_from(take_varint(&mut rest)?).ok().filter(|len| *len < rest.len())?;
        let start = slice.len() - rest.len();
        Some(Box::new(Self {
            bytes: slice.split_to(start + len).split_off(start),
            last_at: 0,
            at: 0,
        }))
    }

    /// Starts loading the next ones, and says where they begin.
    pub fn prefetch(&self) -> usize {
        self.bytes[self.at..].chunks(64).take(8).for_each(|line| prefetch(line.as_ptr()));
        self.at
    }

    pub fn skip_one(&mut self) {
        let mut unread = &self.bytes[self.at..];
        let len = Gauge::take(&mut unread).len();
        self.at = self.bytes.len() - unread.len();
        self.last_at = self.at - len;
    }

    /// That which it has just skipped.
    pub fn last(&self) -> &[u8] {
        &self.bytes[self.last_at..self.at]
    }

    /// Goes back to a place, and reads from there those of some arrivals.
    pub fn read(&mut self, at: usize, arrivals: std::ops::Range<usize>, into: &mut Gauges) {
        let mut unread = &self.bytes[at..];
        into.read(arrivals.start, arrivals.len(), &mut unread);
        self.at = self.bytes.len() - unread.len();
    }
}
