//! A stretch of one capture, encoded as a batch but not yet placed in its source.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use seine_batch::{Sharder, SliceError, Unsharded};
use seine_capture::{Frame, Refusal, Zones};
use seine_detect::{BlindSpan, Blindness, Grouper, Groups};
use seine_model::{GOLDEN_RATIO, Time, folded_multiply};
use serde::{Deserialize, Serialize};

use crate::message::ledger::{Batch, RefusedRun};
use crate::message::map::Shape;
use crate::message::tap::{Boot, InterfaceCount, TapBatch};

/// Reaches to the TCP checksum of IPv6 in a tunnel over IPv6. No capture may cut a frame shorter.
const HASHED_BYTES: usize = 152;

/// Tells a frame from its neighbours in any capture of one wire. Headers hold checksums and
/// counters, so its first bytes are enough. The result is stored, so it must never change.
#[inline(always)]
pub fn frame_hash(frame: &Frame) -> u32 {
    let (words, _) = frame.data[..frame.data.len().min(HASHED_BYTES)].as_chunks();
    let fold =
        |sum: u64, word: &[u8; 8]| sum.rotate_left(9).wrapping_add(u64::from_le_bytes(*word));
    let last = frame.data.last_chunk().filter(|_| frame.data.len() < HASHED_BYTES);
    let sum = words.iter().chain(last).fold(frame.wire_len.into(), fold);
    folded_multiply(sum, GOLDEN_RATIO) as u32
}

/// What the spool keeps in memory of a chunk that is on disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Outline {
    pub number: u64,
    /// Its frames are from `from` on and before `until`, where the next chunk begins.
    pub from: Time,
    pub until: Time,
    pub accepted: u64,
    /// If not, its times are by the machine's own clock.
    pub is_calibrated: bool,
    #[serde(default)]
    pub boot: Option<Boot>,
}

/// The settings that a chunk was encoded with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Encoding {
    pub secret: u64,
    pub shards: u16,
    pub zones: Zones,
    /// The versions of the rules whose needs it covers.
    pub rules: Vec<u32>,
}

impl Encoding {
    pub fn is_sharded_for(&self, shape: &Shape) -> bool {
        (self.secret, self.shards) == (shape.secret, shape.shards)
    }

    pub fn sharder(&self) -> Sharder {
        Sharder::new(self.secret, self.shards)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Chunk {
    pub outline: Outline,
    pub encoding: Encoding,
    /// Its refused frames are numbered from the chunk's first frame.
    pub batch: Batch,
    pub tap: TapBatch,
    /// The time of its first accepted frame.
    pub first: Option<Time>,
    pub offered: u64,
    pub slices: Bytes,
    /// A [`frame_hash`] for each accepted frame, in little-endian order.
    pub hashes: Bytes,
}

/// What becomes of a frame that a chunk holds.
#[derive(Clone, Copy)]
pub(super) enum Fate {
    Accepted(Time),
    Refused(Refusal),
    /// The journal has it from another capture.
    Duplicate,
}

impl Chunk {
    pub fn bytes(&self) -> u64 {
        (self.slices.len() + self.hashes.len() + size_of::<Self>()) as u64
    }

    pub fn hashes(&self) -> impl ExactSizeIterator<Item = u32> {
        self.hashes.as_chunks().0.iter().copied().map(u32::from_le_bytes)
    }

    pub fn reaches_into(&self, span: Range<Time>) -> bool {
        self.outline.from.max(span.start) < self.outline.until.min(span.end)
    }

    pub fn has_lost_frames(&self) -> bool {
        self.offered > self.outline.accepted || self.batch.kernel_drops > 0
    }

    /// The interface's count before its first frame.
    pub fn count_before(&self) -> InterfaceCount {
        let InterfaceCount { series, frames } = self.tap.mark.count;
        let own = self.offered.saturating_add(self.batch.kernel_drops);
        InterfaceCount { series, frames: frames.saturating_sub_unsigned(own) }
    }

    pub fn unshard(chunks: &[Self], sharder: Sharder) -> Result<Unsharded, SliceError> {
        let mut frames = Unsharded::new(sharder);
        chunks.iter().try_for_each(|chunk| frames.add(&chunk.batch.slices, &chunk.slices))?;
        Ok(frames)
    }

    /// Joins neighbouring chunks, whose accepted frames are `frames`, and gives each frame its fate.
    pub fn rewrite(chunks: &[Self], frames: Unsharded, fates: &[Fate]) -> Self {
        let mut joined = Self::join(chunks, fates.iter().copied());
        let times = fates.iter().map(|fate| match fate {
            Fate::Accepted(time) => Some(*time),
            _ => None,
        });
        let kept = chunks.iter().flat_map(Self::hashes).zip(times.clone());
        let hashes = kept.filter_map(|(hash, time)| time.map(|_| hash.to_le_bytes()));
        joined.hashes = hashes.flatten().collect();
        joined.first = times.clone().flatten().next();
        joined.batch.last = times.clone().flatten().next_back();
        joined.batch.accepted = times.clone().flatten().count() as u64;
        let encoded = frames.encode(times);
        (joined.batch.slices, joined.batch.checksum) = (encoded.slices, encoded.checksum);
        joined.slices = encoded.data.into();
        joined
    }

    /// Counts what the capture lost during an earlier chunk that was joined to this one.
    pub fn add_losses_of(&mut self, earlier: &Self) {
        self.batch.kernel_drops += earlier.batch.kernel_drops;
        self.tap.missed += earlier.tap.missed;
        self.tap.card_drops += earlier.tap.card_drops;
        self.tap.blind_spans.splice(..0, earlier.tap.blind_spans.iter().copied());
    }

    pub fn add_gap(&mut self, gap: Option<BlindSpan>) {
        self.tap.missed += gap.and_then(|gap| gap.frames).unwrap_or(0);
        self.tap.blind_spans.splice(..0, gap);
    }

    /// One that was encoded before the cluster's secret was known has other groups.
    pub fn adopt_groups_of(&mut self, shape: &Shape) {
        if self.encoding.secret != shape.secret {
            self.batch.group_key = Some(Grouper::key_of(shape.secret));
            self.batch.blind_spots.iter_mut().for_each(|spot| spot.groups = Groups::ALL);
        }
    }

    pub fn forget_refusals(&mut self) {
        (self.offered, self.batch.refusals) = (self.outline.accepted, Vec::new());
        self.batch.blind_spots.clear();
    }

    /// Another capture has had the frames before this time, so a count that includes them is no count.
    pub fn forget_losses_before(&mut self, time: Time) {
        let Self { batch, tap: TapBatch { blind_spans, missed, card_drops, .. }, .. } = self;
        blind_spans.retain_mut(|span| {
            if span.from_ns >= time {
                return true;
            }
            let count = match span.cause {
                Blindness::KernelDrops => &mut batch.kernel_drops,
                Blindness::CardDrops => &mut *card_drops,
                Blindness::NoCapture => &mut *missed,
            };
            *count = count.saturating_sub(span.frames.take().unwrap_or(0));
            span.from_ns = time;
            span.until_ns > time
        });
    }

    pub fn refuse_all(self, reason: Refusal) -> Self {
        Self::join(&[self], std::iter::repeat(Fate::Refused(reason)))
    }

    /// The same frames, later by `shift`.
    pub fn shifted(&self, shift: i64) -> Result<Self, SliceError> {
        let mut chunk = self.restamped(|time| time.saturating_add_signed(shift))?;
        chunk.tap.mark.shift(shift);
        Ok(chunk)
    }

    /// The same frames at other times. The mark keeps those of its capture.
    pub fn restamped(&self, stamp: impl Fn(Time) -> Time) -> Result<Self, SliceError> {
        let chunks = std::slice::from_ref(self);
        let frames = Self::unshard(chunks, self.encoding.sharder())?;
        let fates: Vec<_> = frames.times().map(|time| Fate::Accepted(stamp(time))).collect();
        let mut chunk = Self::rewrite(chunks, frames, &fates);
        let Self { outline, batch, tap: TapBatch { blind_spans, .. }, .. } = &mut chunk;
        let spans = blind_spans.iter_mut().flat_map(|span| [&mut span.from_ns, &mut span.until_ns]);
        let times = [&mut outline.from, &mut outline.until];
        let spots = batch.blind_spots.iter_mut().flat_map(|s| [&mut s.from_ns, &mut s.until_ns]);
        times.into_iter().chain(spans).chain(spots).for_each(|time| *time = stamp(*time));
        Ok(chunk)
    }

    /// The last chunk's place in its capture, with all refusals and no accepted frame. A frame
    /// that was refused before the last duplicate is the other capture's to count.
    fn join(chunks: &[Self], mut fates: impl Iterator<Item = Fate>) -> Self {
        let last = chunks.last().expect("a join has a chunk");
        let mut outcomes = Vec::new();
        for chunk in chunks {
            let mut runs = chunk.batch.refusals.iter().peekable();
            for number in 1..=chunk.offered {
                runs.next_if(|run| run.first + run.frames <= number);
                // Which frames a share took is not recorded, so they are spread over its run.
                let among = |run: &RefusedRun, frames| frames * run.count() / run.frames;
                let is_refused = |run: &&&RefusedRun| {
                    let before = number.checked_sub(run.first);
                    before.is_some_and(|before| among(run, before + 1) > among(run, before))
                };
                match runs.peek().filter(is_refused) {
                    Some(run) => outcomes.push((Some(run.reason), false)),
                    None => match fates.next() {
                        Some(Fate::Accepted(_)) => outcomes.push((None, true)),
                        Some(Fate::Refused(reason)) => outcomes.push((Some(reason), true)),
                        Some(Fate::Duplicate) | None => {
                            while outcomes.pop_if(|(_, was_held)| !*was_held).is_some() {}
                        }
                    },
                }
            }
        }
        let mut refusals = VecDeque::new();
        for (first, (reason, _)) in (1..).zip(&outcomes) {
            reason.inspect(|&reason| RefusedRun::whole(first, 1, reason).join(&mut refusals));
        }
        let Batch { rules, kernel_drops, group_key, .. } = last.batch;
        let blind_spots = chunks.iter().flat_map(|c| c.batch.blind_spots.iter().copied()).collect();
        Self {
            batch: Batch {
                rules,
                kernel_drops,
                refusals: refusals.into(),
                blind_spots,
                group_key,
                ..Batch::default()
            },
            first: None,
            offered: outcomes.len() as u64,
            slices: Bytes::new(),
            hashes: Bytes::new(),
            ..last.clone()
        }
    }
}
