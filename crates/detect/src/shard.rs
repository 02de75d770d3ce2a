use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use seine_batch::{Cursor, Record, SliceError};
use seine_flow::{Flows, Hint};
use seine_model::{Event, Packet, Stamp, Time};
use seine_rules::{Ignored, Local, Updates};
use serde::{Deserialize, Serialize};

use crate::Detector;
use crate::merge::Merge;

const VERSION: u8 = 1;

/// How many packets are decoded, and their flows prefetched, before the first is applied.
const LOOK_AHEAD: usize = 16;

/// The flows and local rule state of one share of all address pairs.
pub struct Shard {
    detector: Arc<Detector>,
    flows: Flows,
    rules: Local,
    packets: u64,
    checksum: u64,
}

/// One source's unread slices for one shard, oldest first.
#[derive(Clone, Debug, Default)]
pub struct Lane {
    /// The source's rank by name.
    pub rank: u16,
    pub slices: VecDeque<Cursor>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Frames applied since the shard was new, also those without a packet.
    pub packets: u64,
    /// The wrapping sum of their checksums.
    pub checksum: u64,
    /// Open flows.
    pub flows: u64,
    pub memory_bytes: u64,
    /// Events that rules ignored, over all rules.
    pub ignored: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum ShardError {
    #[error(transparent)]
    Slice(#[from] SliceError),
    #[error("a shard's checkpoint has version {0}, and this build reads version {VERSION}")]
    Version(u8),
    #[error("a shard's checkpoint is malformed")]
    Malformed,
    #[error(transparent)]
    Flows(#[from] seine_flow::LoadError),
    #[error(transparent)]
    Rules(#[from] seine_rules::StateError),
}

impl Shard {
    pub fn new(detector: Arc<Detector>, secret: u64) -> Self {
        let rules = Local::new(detector.program().clone(), secret);
        Self { detector, flows: Flows::new(secret), rules, packets: 0, checksum: 0 }
    }

    /// Applies from the next span on.
    pub fn set_detector(&mut self, detector: Arc<Detector>) {
        self.rules.set_program(detector.program().clone());
        self.detector = detector;
    }

    /// Skips the frames before `span`, applies those in it, and fires the timers due before its
    /// end. Later frames stay in the lanes, and slices that are used up leave them.
    ///
    /// After an error the span is partly applied, so the shard must be loaded again.
    pub fn run(
        &mut self,
        lanes: &mut [Lane],
        span: Range<Time>,
        out: &mut impl Updates,
    ) -> Result<(), ShardError> {
        if lanes.iter().any(|lane| !lane.slices.is_empty()) {
            self.apply_frames(lanes, &span, out)?;
        }
        let emit = &mut |event: &Event| self.rules.event(event, out);
        self.flows.advance(&self.detector.config, span.end, emit);
        self.rules.expire(span.end);
        Ok(())
    }

    fn apply_frames(
        &mut self,
        lanes: &mut [Lane],
        span: &Range<Time>,
        out: &mut impl Updates,
    ) -> Result<(), SliceError> {
        let mut reader = Reader::new(lanes, span)?;
        let mut window = [Ahead::default(); LOOK_AHEAD];
        let mut scratch = Vec::new();
        let emit = &mut |event: &Event| self.rules.event(event, out);
        loop {
            let mut filled = 0;
            while filled < LOOK_AHEAD && reader.read(&mut window[filled])? {
                let Ahead { record, hint, .. } = &mut window[filled];
                self.packets += 1;
                self.checksum = self.checksum.wrapping_add(record.checksum());
                if record.has_packet {
                    *hint = self.flows.prefetch(&record.packet);
                    filled += 1;
                }
            }
            for Ahead { record, hint, lane, slice } in &window[..filled] {
                let with_payload;
                let mut packet = &record.packet;
                if record.has_payload() {
                    let payload = reader.lanes[*lane].slices[*slice].payload(record, &mut scratch);
                    with_payload = Packet { payload, ..record.packet };
                    packet = &with_payload;
                }
                self.flows.packet(&self.detector.config, packet, *hint, emit);
            }
            if filled < LOOK_AHEAD {
                reader.drop_used_slices();
                return Ok(());
            }
        }
    }

    pub fn tally(&self) -> Tally {
        Tally {
            packets: self.packets,
            checksum: self.checksum,
            flows: self.flows.open_flows(),
            memory_bytes: (self.flows.memory_bytes() + self.rules.memory_bytes()) as u64,
            ignored: self.ignored().values().sum(),
        }
    }

    /// Ignored events, by rule.
    pub fn ignored(&self) -> &Ignored {
        self.rules.ignored()
    }

    pub fn flow_counts(&self) -> &seine_flow::Counts {
        self.flows.counts()
    }

    /// A checkpoint: the version, packets, checksum and length of the flows as `u64`s, the flows,
    /// and the rule state.
    pub fn save(&self) -> Vec<u8> {
        let mut out = vec![VERSION];
        out.extend([self.packets, self.checksum, 0].map(u64::to_le_bytes).as_flattened());
        let start = out.len();
        self.flows.save(&mut out);
        let flow_bytes = (out.len() - start) as u64;
        out[start - 8..start].copy_from_slice(&flow_bytes.to_le_bytes());
        self.rules.save(&mut out);
        out
    }

    pub fn load(
        detector: Arc<Detector>,
        secret: u64,
        mut bytes: &[u8],
    ) -> Result<Self, ShardError> {
        match *bytes.split_off_first().ok_or(ShardError::Malformed)? {
            VERSION => {}
            version => return Err(ShardError::Version(version)),
        }
        let mut word = || {
            let (word, rest) = bytes.split_first_chunk().ok_or(ShardError::Malformed)?;
            bytes = rest;
            Ok::<_, ShardError>(u64::from_le_bytes(*word))
        };
        let (packets, checksum, flow_bytes) = (word()?, word()?, word()?);
        let (flows, rules) =
            bytes.split_at_checked(flow_bytes as usize).ok_or(ShardError::Malformed)?;
        let rules = Local::load(detector.program().clone(), secret, rules)?;
        Ok(Self { detector, flows: Flows::load(flows)?, rules, packets, checksum })
    }
}

/// A frame that is decoded but not yet applied, and where its payload is.
#[derive(Clone, Copy, Default)]
struct Ahead {
    record: Record,
    hint: Hint,
    lane: usize,
    slice: usize,
}

/// Reads a span's frames from all lanes, in merge order.
struct Reader<'a> {
    lanes: &'a mut [Lane],
    /// For each lane, how many slices are used up. They stay until their payloads are applied.
    used: Vec<usize>,
    merge: Merge,
    end: Time,
}

impl<'a> Reader<'a> {
    fn new(lanes: &'a mut [Lane], span: &Range<Time>) -> Result<Self, SliceError> {
        let (used, merge) = (vec![0; lanes.len()], Merge::new(lanes.len()));
        let mut reader = Self { lanes, used, merge, end: span.end };
        for lane in 0..reader.lanes.len() {
            while reader.peek(lane)?.is_some_and(|stamp| stamp.time < span.start) {
                reader.lanes[lane].slices[reader.used[lane]].read(&mut Record::default())?;
            }
            reader.queue(lane)?;
        }
        Ok(reader)
    }

    #[inline(always)]
    fn peek(&mut self, lane: usize) -> Result<Option<Stamp>, SliceError> {
        let (Lane { rank, slices }, used) = (&self.lanes[lane], &mut self.used[lane]);
        while let Some(cursor) = slices.get(*used) {
            match cursor.peek()? {
                Some(stamp) => return Ok(Some(Stamp { source: *rank, ..stamp })),
                None => *used += 1,
            }
        }
        Ok(None)
    }

    #[inline(always)]
    fn queue(&mut self, lane: usize) -> Result<(), SliceError> {
        let next = self.peek(lane)?.filter(|stamp| stamp.time < self.end);
        self.merge.set(lane, next);
        Ok(())
    }

    /// Says whether there was a frame left in the span.
    #[inline]
    fn read(&mut self, into: &mut Ahead) -> Result<bool, SliceError> {
        let Some(lane) = self.merge.first() else { return Ok(false) };
        (into.lane, into.slice) = (lane, self.used[lane]);
        let Lane { rank, slices } = &mut self.lanes[lane];
        slices[into.slice].read(&mut into.record)?;
        into.record.packet.stamp.source = *rank;
        self.queue(lane)?;
        Ok(true)
    }

    fn drop_used_slices(self) {
        for (lane, used) in self.lanes.iter_mut().zip(self.used) {
            lane.slices.drain(..used);
        }
    }
}
