use std::collections::VecDeque;

use seine_batch::{Cursor, Plain, Record, SliceError};
use seine_flow::{Flows, Hint};
use seine_model::{Packet, Stamp, Time};

/// How many of a lane's packets are read ahead at most, and how many of those are decoded.
const MAX_STEPS: usize = 1 << 16;
const MAX_RUNS: usize = 1 << 13;
const RECENT_BITS: u32 = 10;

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

/// Reads one lane's packets of one span, before the merge, which keeps a flow's packets together.
/// It is empty between spans, so all shards of a thread can share it.
pub(crate) struct Reader {
    /// The first `filled` are in use. Their slices stay in the lane until all steps are taken.
    runs: Vec<Run>,
    filled: usize,
    steps: Vec<Step>,
    taken: usize,
    /// By the hash of a run's key, where it may be. Keys are compared, so it is never cleared.
    recent: Box<[u16; 1 << RECENT_BITS]>,
}

/// A packet and its repeats, which are decoded and hashed only once.
#[derive(Clone, Copy, Default)]
pub(crate) struct Run {
    pub record: Record,
    pub hint: Hint,
    /// The slice's place in the lane, and a plain packet's id.
    key: u64,
    pub last_time: Time,
    /// A bit for each direction that it has.
    directions: u8,
    /// Whether it has been applied as a whole.
    pub settled: bool,
}

impl Run {
    #[inline]
    pub fn goes_both_ways(&self) -> bool {
        self.directions == 3
    }
}

/// One packet of a run.
#[derive(Clone, Copy)]
struct Step {
    time: Time,
    tie: u32,
    run: u16,
    reversed: bool,
}

const ID_BITS: u32 = 40;
const NO_ID: u64 = (1 << ID_BITS) - 1;

impl Lane {
    /// Passes over the frames before `start`, and drops the slices that are used up.
    pub(crate) fn skip_to(&mut self, start: Time) -> Result<(), SliceError> {
        while let Some(cursor) = self.slices.front_mut() {
            match cursor.peek()? {
                None => drop(self.slices.pop_front()),
                Some(stamp) if stamp.time < start => cursor.read(&mut Record::default())?,
                Some(_) => break,
            }
        }
        Ok(())
    }
}

impl Default for Reader {
    fn default() -> Self {
        let recent = Box::new([0; 1 << RECENT_BITS]);
        Self { runs: Vec::new(), filled: 0, steps: Vec::new(), taken: 0, recent }
    }
}

impl Reader {
    #[inline]
    pub fn has_packet(&self) -> bool {
        self.taken < self.steps.len()
    }

    /// Whether it stopped for lack of room, so that the span may have more.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.filled == MAX_RUNS || self.steps.len() == MAX_STEPS
    }

    #[inline]
    pub fn next_stamp(&self, lane: &Lane) -> Option<Stamp> {
        let &Step { time, tie, .. } = self.steps.get(self.taken)?;
        Some(Stamp { time, source: lane.rank, tie })
    }

    #[inline(always)]
    pub fn take_packet(
        &mut self,
        lane: &Lane,
        scratch: &mut Vec<u8>,
        apply: impl FnOnce(&Packet, Hint),
    ) {
        let Step { time, tie, run, reversed } = self.steps[self.taken];
        self.taken += 1;
        let Run { record, hint, key, .. } = &mut self.runs[usize::from(run)];
        record.repeat(Stamp { time, source: lane.rank, tie }, reversed);
        let with_payload;
        let mut packet = &record.packet;
        if record.has_payload() {
            let payload = lane.slices[(*key >> ID_BITS) as usize].payload(record, scratch);
            with_payload = Packet { payload, ..*packet };
            packet = &with_payload;
        }
        apply(packet, *hint);
    }

    pub fn runs(&mut self) -> &mut [Run] {
        &mut self.runs[..self.filled]
    }

    /// Leaves out the packets of settled runs.
    pub fn skip_settled(&mut self) {
        let mut kept = 0;
        for at in 0..self.steps.len() {
            let step = self.steps[at];
            self.steps[kept] = step;
            kept += usize::from(!self.runs[usize::from(step.run)].settled);
        }
        self.steps.truncate(kept);
    }

    /// Replaces its packets with the next ones before `end`, and prefetches their flows.
    #[inline(never)]
    pub fn read_ahead(
        &mut self,
        lane: &mut Lane,
        end: Time,
        flows: &Flows,
        applied: &mut Applied,
    ) -> Result<(), SliceError> {
        self.steps.clear();
        (self.filled, self.taken) = (0, 0);
        lane.skip_to(0)?;
        for (place, cursor) in (0..).zip(&mut lane.slices) {
            while !self.is_full() && cursor.peek()?.is_some_and(|stamp| stamp.time < end) {
                self.read_run(cursor, place << ID_BITS, flows, applied)?;
                self.read_repeats(cursor, place << ID_BITS, end, applied)?;
            }
            if !cursor.is_empty() {
                break;
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn read_run(
        &mut self,
        cursor: &mut Cursor,
        slice_key: u64,
        flows: &Flows,
        applied: &mut Applied,
    ) -> Result<(), SliceError> {
        if self.filled == self.runs.len() {
            self.runs.resize((2 * self.filled).max(16), Run::default());
        }
        // Decoded in place: a copy would wait for the many small stores that made it.
        let run = &mut self.runs[self.filled];
        cursor.read(&mut run.record)?;
        let stamp @ Stamp { time, tie, .. } = run.record.packet.stamp;
        applied.add(&run.record, stamp);
        if run.record.has_packet {
            let Plain { id, reversed } =
                run.record.plain.unwrap_or(Plain { id: NO_ID, reversed: false });
            (run.hint, run.key) = (flows.prefetch(&run.record.packet), slice_key | id);
            (run.last_time, run.directions, run.settled) = (time, 1 + u8::from(reversed), false);
            self.recent[recent_place(run.key)] = self.filled as u16;
            self.steps.push(Step { time, tie, run: self.filled as u16, reversed });
            self.filled += 1;
        }
        Ok(())
    }

    #[inline(always)]
    fn read_repeats(
        &mut self,
        cursor: &mut Cursor,
        slice_key: u64,
        end: Time,
        applied: &mut Applied,
    ) -> Result<(), SliceError> {
        let (runs, mut sum) = (&mut self.runs[..self.filled], *applied);
        cursor.read_repeats(|stamp @ Stamp { time, tie, .. }, Plain { id, reversed }| {
            let key = slice_key | id;
            let at = self.recent[recent_place(key)];
            let Some(run) = runs.get_mut(usize::from(at)) else { return false };
            if run.key != key || time >= end || self.steps.len() == MAX_STEPS {
                return false;
            }
            run.last_time = time;
            run.directions |= 1 + u8::from(reversed);
            sum.add(&run.record, stamp);
            self.steps.push(Step { time, tie, run: at, reversed });
            true
        })?;
        *applied = sum;
        Ok(())
    }
}

#[inline(always)]
fn recent_place(key: u64) -> usize {
    (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - RECENT_BITS)) as usize
}

impl Applied {
    #[inline(always)]
    fn add(&mut self, record: &Record, stamp: Stamp) {
        self.frames += 1;
        self.checksum = self.checksum.wrapping_add(record.checksum(stamp));
    }
}
