use std::collections::VecDeque;

use seine_batch::{Cursor, Record, SliceError};
use seine_flow::{Flows, Hint};
use seine_model::{Packet, Stamp, Time};

/// How many of a lane's packets are decoded, and their flows prefetched, before one is applied.
const MAX_RECORDS: usize = 16;
/// The same, with their repeats.
const MAX_STEPS: usize = 128;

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
/// keeps a flow's packets together, and a repeated packet is decoded and hashed only once.
pub(crate) struct Reader<'a> {
    lane: &'a mut Lane,
    /// All from the lane's first slice, which stays there until they are taken.
    records: Vec<(Record, Hint)>,
    steps: Vec<Step>,
    taken: usize,
}

/// One packet: a record, or a repeat of it.
#[derive(Clone, Copy)]
struct Step {
    time: Time,
    tie: u32,
    record: u16,
    turned: bool,
}

impl<'a> Reader<'a> {
    /// Passes over the frames before `start`.
    pub fn new(lane: &'a mut Lane, start: Time) -> Result<Self, SliceError> {
        while let Some(cursor) = lane.slices.front_mut() {
            match cursor.peek()? {
                None => drop(lane.slices.pop_front()),
                Some(stamp) if stamp.time < start => cursor.read(&mut Record::default())?,
                Some(_) => break,
            }
        }
        let steps = Vec::with_capacity(if lane.slices.is_empty() { 0 } else { MAX_STEPS });
        Ok(Self { lane, records: Vec::new(), steps, taken: 0 })
    }

    #[inline]
    pub fn has_packet(&self) -> bool {
        self.taken < self.steps.len()
    }

    #[inline]
    pub fn next_stamp(&self) -> Option<Stamp> {
        let &Step { time, tie, .. } = self.steps.get(self.taken)?;
        Some(Stamp { time, source: self.lane.rank, tie })
    }

    #[inline(always)]
    pub fn take_packet(&mut self, scratch: &mut Vec<u8>, apply: impl FnOnce(&Packet, Hint)) {
        let Step { time, tie, record, turned } = self.steps[self.taken];
        self.taken += 1;
        let (record, hint) = &mut self.records[usize::from(record)];
        record.repeat(Stamp { time, source: self.lane.rank, tie }, turned);
        let with_payload;
        let mut packet = &record.packet;
        if record.has_payload() {
            let payload = self.lane.slices[0].payload(record, scratch);
            with_payload = Packet { payload, ..*packet };
            packet = &with_payload;
        }
        apply(packet, *hint);
    }

    /// Replaces the packets taken with the next few, of which there are none only at `end`.
    pub fn read_ahead(
        &mut self,
        end: Time,
        flows: &Flows,
        applied: &mut Applied,
    ) -> Result<(), SliceError> {
        self.steps.clear();
        self.taken = 0;
        let next = |cursor: &Cursor| Ok(cursor.peek()?.filter(|stamp| stamp.time < end));
        let mut filled = 0;
        while let Some(cursor) = self.lane.slices.front_mut() {
            while filled < MAX_RECORDS
                && self.steps.len() < MAX_STEPS
                && let Some(mut stamp) = next(cursor)?
            {
                if filled == self.records.len() {
                    grow(&mut self.records);
                }
                // Decoded in place: a copy would wait for the many small stores that made it.
                let (record, hint) = &mut self.records[filled];
                cursor.read(record)?;
                applied.add(record, stamp);
                if !record.has_packet {
                    continue;
                }
                *hint = flows.prefetch(&record.packet);
                let mut turned = false;
                loop {
                    let Stamp { time, tie, .. } = stamp;
                    self.steps.push(Step { time, tie, record: filled as u16, turned });
                    let Some(later) = next(cursor)?.filter(|_| self.steps.len() < MAX_STEPS) else {
                        break;
                    };
                    let Some(turns) = cursor.read_repeat()? else { break };
                    (stamp, turned) = (later, turns);
                    applied.add(record, stamp);
                }
                filled += 1;
            }
            if filled > 0 || !cursor.is_empty() {
                break;
            }
            self.lane.slices.pop_front();
        }
        Ok(())
    }
}

impl Applied {
    #[inline(always)]
    fn add(&mut self, record: &Record, stamp: Stamp) {
        self.frames += 1;
        self.checksum = self.checksum.wrapping_add(record.checksum(stamp));
    }
}

/// In steps, since a lane often has only a few packets in a span.
#[cold]
fn grow(records: &mut Vec<(Record, Hint)>) {
    records.reserve(MAX_RECORDS - records.len());
    records.resize(records.len() + MAX_RECORDS / 4, Default::default());
}
