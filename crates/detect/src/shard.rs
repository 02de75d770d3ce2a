use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use seine_batch::{Cursor, Repeats, SliceError, Sum};
use seine_flow::Flows;
use seine_model::{Event, EventKind, Time, prefetch_whole};
use seine_rules::{Ignored, Local, Updates};
use serde::{Deserialize, Serialize};

use crate::blindness::BlindSpots;
use crate::lane::{Lane, LaneReader, Run, Stored};
use crate::tournament::Tournament;
use crate::{Conversations, Detector, Grouper, Loss, Ranking};

/// Version 1 had no blind spots, and version 2 did not know their sources.
const VERSION: u8 = 3;

/// Buffers that stay in the cache from one shard to the next.
#[derive(Default)]
struct Scratch {
    /// By lane.
    readers: Vec<LaneReader>,
    repeats: Box<Repeats>,
    payload: Vec<u8>,
}

thread_local!(static SCRATCH: RefCell<Scratch> = RefCell::default());

/// The flows and local rule state of one share of all address pairs.
pub struct Shard {
    detector: Arc<Detector>,
    flows: Flows,
    blind: BlindSpots,
    rules: Local,
    applied: Sum,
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
    /// Events that no rule got, because of a blind spot.
    pub withheld: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum ShardError {
    #[error(transparent)]
    Slice(#[from] SliceError),
    #[error("a shard's checkpoint has version {0}, and this build reads versions 1 to {VERSION}")]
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
        let blind = BlindSpots::new(Grouper::key_of(secret));
        Self { detector, flows: Flows::new(secret), blind, rules, applied: Sum::default() }
    }

    /// Takes the parts of these that lie in `span`, which must be run next.
    pub fn add_losses(
        &mut self,
        losses: impl Iterator<Item = Loss>,
        ranking: &Ranking,
        span: &Range<Time>,
    ) {
        let within = |loss: Loss| Some(Loss { spot: loss.spot.within(span)?, ..loss });
        self.blind.add(losses.filter_map(within), ranking);
    }

    /// See [`Flows::set_password_key`].
    pub fn set_password_key(&mut self, key: [u64; 2]) {
        self.flows.set_password_key(key);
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
        // The shard is cold, so each level of its pointers is asked for at once.
        prefetch_whole(self);
        lanes.iter().filter_map(|lane| lane.slices.front()).for_each(prefetch_whole);
        self.flows.prefetch_roots();
        lanes.iter().filter_map(|lane| lane.slices.front()).for_each(Cursor::prefetch);
        self.flows.prefetch_timers(span.end);
        if lanes.iter().any(|lane| !lane.slices.is_empty()) {
            SCRATCH.with_borrow_mut(|scratch| self.apply_frames(scratch, lanes, &span, out))?;
        }
        let Self { detector, flows, blind, rules, .. } = self;
        let limits = &detector.needs().limits;
        let emit = &mut |event: &Event| blind.pass(limits, event, |event| rules.event(event, out));
        flows.advance(&detector.config, span.end, emit);
        self.blind.advance(span.end);
        self.rules.expire(span.end);
        Ok(())
    }

    #[inline(never)]
    fn apply_frames(
        &mut self,
        Scratch { readers, repeats, payload }: &mut Scratch,
        lanes: &mut [Lane],
        span: &Range<Time>,
        out: &mut impl Updates,
    ) -> Result<(), SliceError> {
        let Self { detector, flows, blind, rules, applied } = self;
        let (config, limits) = (&detector.config, &detector.needs().limits);
        readers.resize_with(readers.len().max(lanes.len()), LaneReader::default);
        let readers = &mut readers[..lanes.len()];
        let mut repeats = (!config.wants(EventKind::Packet)).then_some(&mut **repeats);
        let mut merge = Tournament::new(lanes.len());
        for (index, (reader, lane)) in readers.iter_mut().zip(&mut *lanes).enumerate() {
            lane.skip_to(span.start)?;
            reader.read_ahead(lane, span.end, flows, repeats.as_deref_mut())?;
            merge.set(index, reader.next_stamp());
        }
        let emit = &mut |event: &Event| blind.pass(limits, event, |event| rules.event(event, out));
        let is_alone = readers.iter().filter_map(LaneReader::next_stamp).count() == 1;
        while let Some(index) = merge.first() {
            let (reader, lane) = (&mut readers[index], &mut lanes[index]);
            let taken = reader.take_runs(
                #[inline(always)]
                |run, records| {
                    let rest = Stored { run, records, lane, scratch: payload };
                    let steady_until = flows.lazy_packet(config, &run.head, rest, emit);
                    (!is_alone | (steady_until < span.end)).then_some(steady_until)
                },
            );
            let Some((steady_until, Run { head, .. })) = taken else {
                *applied += reader.finish(flows, config);
                reader.read_ahead(lane, span.end, flows, repeats.as_deref_mut())?;
                merge.set(index, reader.next_stamp());
                continue;
            };
            // A fragment does not show its ports, so it may belong to any flow.
            let (now, flow) = (head.stamp, (!head.is_fragment).then_some(head.hash()));
            merge.set(index, reader.next_stamp());
            if steady_until < span.end
                && readers.iter().any(|reader| reader.may_have_passed_over(flow, steady_until))
            {
                // For the rest of the span, so that no traffic makes it read a frame thrice.
                repeats = None;
                for (index, (reader, lane)) in readers.iter_mut().zip(&mut *lanes).enumerate() {
                    *applied += reader.rewind(lane, now, flows, config)?;
                    reader.read_ahead(lane, span.end, flows, None)?;
                    merge.set(index, reader.next_stamp());
                }
            }
        }
        Ok(())
    }

    pub fn tally(&self) -> Tally {
        Tally {
            packets: self.applied.frames,
            checksum: self.applied.checksum,
            flows: self.flows.open_flows(),
            memory_bytes: (self.flows.memory_bytes() + self.rules.memory_bytes()) as u64,
            ignored: self.ignored().values().sum(),
            withheld: self.blind.withheld(),
        }
    }

    /// Those since the last call.
    pub fn take_conversations(&mut self) -> Conversations {
        std::mem::take(&mut self.blind.conversations)
    }

    /// Ignored events, by rule.
    pub fn ignored(&self) -> &Ignored {
        self.rules.ignored()
    }

    pub fn flow_counts(&self) -> &seine_flow::Counts {
        self.flows.counts()
    }

    /// A checkpoint: the version, the blind spots, the packets, checksum and length of the flows as
    /// `u64`s, the flows, and the rule state.
    pub fn save(&self) -> Vec<u8> {
        let mut out = vec![VERSION];
        self.blind.save(&mut out);
        out.extend(
            [self.applied.frames, self.applied.checksum, 0].map(u64::to_le_bytes).as_flattened(),
        );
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
        let mut blind = BlindSpots::new(Grouper::key_of(secret));
        match *bytes.split_off_first().ok_or(ShardError::Malformed)? {
            1 => {}
            2 => blind.load_version_2(&mut bytes).ok_or(ShardError::Malformed)?,
            VERSION => blind.load(&mut bytes).ok_or(ShardError::Malformed)?,
            version => return Err(ShardError::Version(version)),
        }
        let mut word = || {
            let (word, rest) = bytes.split_first_chunk().ok_or(ShardError::Malformed)?;
            bytes = rest;
            Ok::<_, ShardError>(u64::from_le_bytes(*word))
        };
        let (applied, flow_bytes) = (Sum { frames: word()?, checksum: word()? }, word()?);
        let (flows, rules) =
            bytes.split_at_checked(flow_bytes as usize).ok_or(ShardError::Malformed)?;
        let rules = Local::load(detector.program().clone(), secret, rules)?;
        Ok(Self { detector, flows: Flows::load(flows)?, blind, rules, applied })
    }
}
