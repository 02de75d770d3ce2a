//! A stretch of one capture, encoded as a batch but not yet placed in its source. Each frame that
//! the interface saw in it is accepted, in one of its refused runs, or in one of its blind spans.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use seine_batch::{Sharder, SliceError, Unsharded};
pub use seine_capture::frame_hash;
use seine_capture::{Refusal, Zones};
use seine_detect::{BlindSpan, BlindSpot, Blindness, Grouper, Groups, Reach};
use seine_model::{Pattern, Time};
use serde::{Deserialize, Serialize};

use crate::message::ledger::{Batch, RefusedRun};
use crate::message::map::Shape;
use crate::message::streams::Gap;
use crate::message::tap::{Boot, InterfaceCount, Pace, TapBatch, TapMark};

/// What the spool keeps in memory of a chunk that is on disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Outline {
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

impl Outline {
    pub fn shift(&mut self, shift: i64) {
        [self.from, self.until] = [self.from, self.until].map(|it| it.saturating_add_signed(shift));
        self.boot.iter_mut().for_each(|boot| boot.at = boot.at.saturating_add(shift));
    }

    /// Its times by the clock of a mark, whose own may have been set since.
    pub fn span_for(&self, mark: &TapMark) -> Range<Time> {
        let back = Boot::step_from(mark.boot, self.boot);
        self.from.saturating_add_signed(back)..self.until.saturating_add_signed(back)
    }
}

/// The settings that a chunk was encoded with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Encoding {
    pub secret: u64,
    pub shards: u16,
    pub zones: Zones,
    /// The versions of the rules whose needs it covers.
    pub rules: Vec<u32>,
}

impl Encoding {
    pub fn of(&Shape { secret, shards, zones, .. }: &Shape, rules: Vec<u32>) -> Self {
        Self { secret, shards, zones, rules }
    }

    pub fn is_sharded_for(&self, shape: &Shape) -> bool {
        (self.secret, self.shards) == (shape.secret, shape.shards)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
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
    /// If it has refused a share of its frames: a bit for each that was offered, which is set if that was refused.
    #[serde(default)]
    pub refused: Bytes,
    /// The accepted frames as they were captured, on their way to the spool's reserve.
    #[serde(skip)]
    pub originals: Bytes,
}

/// What becomes of a frame that a chunk holds.
#[derive(Clone, Copy)]
pub enum Fate {
    Accepted(Time),
    Late,
    /// The journal has it from another capture.
    Duplicate,
}

/// A sign that a chunk lacks frames which another capture may have. Unlike a [`Gap`], it waits only
/// for one that is heard to have them.
#[derive(Clone, Copy, Debug)]
pub struct Flaw {
    pub until: Time,
    /// The pace that a silence has broken. With none, it has dropped frames.
    pub silence: Option<Pace>,
}

impl Chunk {
    pub fn bytes(&self) -> u64 {
        (self.slices.len() + self.hashes.len() + self.refused.len() + size_of::<Self>()) as u64
    }

    pub fn hashes(&self) -> impl ExactSizeIterator<Item = u32> {
        self.hashes.as_chunks().0.iter().copied().map(u32::from_le_bytes)
    }

    /// As [`Self::refused`], from the places of the frames that were refused.
    pub fn bits_of(batch: &Batch, refused: &[usize]) -> Bytes {
        let last = refused.last().filter(|_| batch.refusals.iter().any(|run| run.share.is_some()));
        let Some(last) = last else { return Bytes::new() };
        let mut bits = vec![0; last / 8 + 1];
        refused.iter().for_each(|place| bits[place / 8] |= 1 << (place % 8));
        bits.into()
    }

    /// By [`Self::refused`]. Its first frame has the number 1.
    pub fn has_refused(&self, number: u64) -> bool {
        let place = number.saturating_sub(1) as usize;
        self.refused.get(place / 8).is_some_and(|bits| bits >> (place % 8) & 1 != 0)
    }

    pub fn reaches_into(&self, span: Range<Time>) -> bool {
        self.outline.from.max(span.start) < self.outline.until.min(span.end)
    }

    /// Whether the wire may have had frames that it does not hold.
    pub fn has_lost_frames(&self) -> bool {
        let TapBatch { mark, blind_spans, .. } = &self.tap;
        self.offered > self.batch.accepted
            || !blind_spans.is_empty()
            || mark.unlisted_from.is_some()
            || mark.link_down
    }

    /// Another capture may have what this one lacks, if its link was down or its spool full.
    pub fn gap(&self) -> Option<Gap> {
        let TapMark { until, link_down, port, .. } = self.tap.mark;
        let mut refusals = self.batch.refusals.iter();
        let was_full = refusals.any(|run| run.reason == Refusal::Overload && run.share.is_none());
        (link_down || was_full).then_some(Gap { until, dead_port: port.filter(|_| !was_full) })
    }

    pub fn flaw(&self) -> Option<Flaw> {
        let TapMark { until, unlisted_from, silence, .. } = self.tap.mark;
        let has_drops = unlisted_from.is_some() || self.tap.lost(Blindness::KernelDrops) > 0;
        (has_drops || silence.is_some())
            .then_some(Flaw { until, silence: silence.filter(|_| !has_drops) })
    }

    /// How many frames of the interface's count it accounts for.
    pub fn counted(&self) -> u64 {
        self.offered + self.tap.lost(Blindness::KernelDrops) + self.tap.lost(Blindness::NoCapture)
    }

    pub fn unshard(chunks: &[Self], sharder: Sharder) -> Result<Unsharded, SliceError> {
        let mut frames = Unsharded::new(sharder);
        frames.reserve(chunks.iter().map(|chunk| chunk.hashes().len()).sum());
        chunks.iter().try_for_each(|chunk| frames.add(&chunk.batch.slices, &chunk.slices))?;
        Ok(frames)
    }

    pub fn times(&self) -> Result<Vec<Time>, SliceError> {
        Ok(Self::unshard(std::slice::from_ref(self), Sharder::new(0, 1))?.times().collect())
    }

    /// For each accepted frame, whether one of these may search it.
    pub fn read_by(&self, patterns: &[Pattern]) -> Result<Vec<bool>, SliceError> {
        let mut frames = Unsharded::new(Sharder::new(0, 1));
        frames.add_noting(&self.batch.slices, &self.slices, |packet, _| {
            packet.is_some_and(|it| patterns.iter().any(|pattern| pattern.may_read(it)))
        })?;
        Ok(frames.notes().copied().collect())
    }

    /// Lists just these frames as refused. No handshake is among them, so SYNs can still be judged.
    pub fn list_thinned(&mut self, thinned: &[bool]) {
        let mut runs = VecDeque::new();
        for (number, _) in (1..).zip(thinned).filter(|(_, is_thinned)| **is_thinned) {
            RefusedRun::whole(number, 1, Refusal::Late).join(&mut runs);
        }
        let spot = BlindSpot::of_all(self.outline.from..self.outline.until);
        self.batch.blind_spots.push(spot.reaching(Reach::Answers));
        self.batch.refusals = runs.into();
    }

    /// Joins neighbouring chunks, and gives each accepted frame the fate of its place and time.
    pub fn rewrite(
        chunks: Vec<Self>,
        sharder: Sharder,
        fate: impl Fn((usize, Time)) -> Fate,
    ) -> Result<Self, SliceError> {
        let frames = Self::unshard(&chunks, sharder)?;
        Ok(Self::rewrite_from(chunks, frames, fate))
    }

    /// The same, for one who has read their frames already.
    pub fn rewrite_from<Note>(
        chunks: Vec<Self>,
        frames: Unsharded<Note>,
        fate: impl Fn((usize, Time)) -> Fate,
    ) -> Self {
        let fates: Vec<_> = frames.times().enumerate().map(fate).collect();
        let times = fates.iter().map(|fate| match fate {
            Fate::Accepted(time) => Some(*time),
            _ => None,
        });
        let kept = chunks.iter().flat_map(Self::hashes).zip(times.clone());
        let hashes = kept.filter_map(|(hash, time)| time.map(|_| hash.to_le_bytes()));
        let hashes = hashes.flatten().collect();
        let mut chunk = chunks.into_iter().reduce(Self::followed_by).expect("there is a chunk");
        let late = fates.iter().filter(|fate| matches!(fate, Fate::Late)).count();
        chunk.keep(times.clone().flatten().count() as u64, (late as u64, Refusal::Late));
        chunk.batch.last = times.clone().flatten().next_back();
        let encoded = frames.encode(times.clone());
        (chunk.batch.slices, chunk.batch.checksum) = (encoded.slices, encoded.checksum);
        Self { first: times.flatten().next(), slices: encoded.data.into(), hashes, ..chunk }
    }

    pub fn refuse_all_as_late(self) -> Self {
        self.refuse_all(Refusal::Late)
    }

    pub fn refuse_all_for_memory(mut self) -> Self {
        let Some((first, last)) = self.first.zip(self.batch.last) else { return self };
        self.batch.blind_spots.push(BlindSpot::of_all(first..last + 1));
        self.refuse_all(Refusal::NoMemory)
    }

    fn refuse_all(mut self, reason: Refusal) -> Self {
        self.keep(0, (self.batch.accepted, reason));
        let batch = Batch { last: None, checksum: 0, slices: Vec::new(), ..self.batch };
        Self { batch, first: None, slices: Bytes::new(), hashes: Bytes::new(), ..self }
    }

    /// The books of both. The frames are only the later one's.
    fn followed_by(self, mut later: Self) -> Self {
        later.batch.refusals.iter_mut().for_each(|run| run.first += self.offered);
        later.batch.refusals.splice(..0, self.batch.refusals);
        later.batch.blind_spots.splice(..0, self.batch.blind_spots);
        later.tap.blind_spans.splice(..0, self.tap.blind_spans);
        later.batch.accepted += self.batch.accepted;
        Self { offered: self.offered + later.offered, refused: Bytes::new(), ..later }
    }

    /// Says how many frames stay accepted. Which ones a share refused is not recorded, so all
    /// refusals are then numbered first.
    fn keep(&mut self, kept: u64, refused: (u64, Refusal)) {
        if kept < std::mem::replace(&mut self.batch.accepted, kept) {
            let own = self.batch.refusals.iter().map(|run| (run.count(), run.reason));
            let all = (refused.0 > 0).then_some(refused).into_iter().chain(own);
            let (mut runs, mut refused) = (VecDeque::new(), 0);
            for (frames, reason) in all {
                RefusedRun::whole(refused + 1, frames, reason).join(&mut runs);
                refused += frames;
            }
            (self.batch.refusals, self.offered) = (runs.into(), refused + kept);
        }
    }

    /// Drops the losses that another capture has accounted for. One that reaches across the seam
    /// is partly that capture's, so its count is no count.
    pub fn begin_at(&mut self, seam: Time) {
        let Self { outline, batch, tap: TapBatch { blind_spans, mark, .. }, offered, .. } = self;
        if outline.from < seam && !batch.refusals.is_empty() {
            (*offered, batch.refusals) = (batch.accepted, Vec::new());
            // Its spots show when it refused frames.
            if batch.blind_spots.iter().map(|spot| spot.until_ns).max().is_none_or(|end| end > seam)
            {
                blind_spans.push(uncounted(outline.from..outline.until, Blindness::NoCapture));
            }
        }
        blind_spans.retain(|span| span.from_ns >= seam || span.until_ns > seam);
        for span in blind_spans.iter_mut().filter(|span| span.from_ns < seam) {
            (span.from_ns, span.frames) = (seam, None);
        }
        batch.blind_spots.retain(|spot| spot.from_ns >= seam || spot.until_ns > seam);
        mark.seam = seam;
    }

    /// Counts the losses that have no count, by how far the interface's has moved since `before`.
    /// The mark's count is then the place up to which the source has accounted for every frame.
    pub fn balance(&mut self, before: InterfaceCount) {
        let (mut counted, seen) = (self.counted(), self.tap.mark.frames_since(before));
        let TapBatch { mark, blind_spans, .. } = &mut self.tap;
        // A later chunk will list drops that reach across the seam.
        let is_open = mark.unlisted_from.is_some_and(|from| from < mark.seam);
        let is_countable = |span: &mut BlindSpan| {
            seen.is_some() && span.frames.is_none() && span.cause != Blindness::CardDrops
        };
        let join = |a: BlindSpan, b: BlindSpan| {
            uncounted(a.from_ns.min(b.from_ns)..a.until_ns.max(b.until_ns), b.cause)
        };
        if let Some(span) = blind_spans.extract_if(.., is_countable).reduce(join) {
            let lost = seen.unwrap_or(0).saturating_sub(counted);
            counted += lost;
            if lost > 0 {
                blind_spans.insert(0, BlindSpan { frames: Some(lost), at_most: None, ..span });
            } else if is_open {
                self.batch.blind_spots.push(BlindSpot::of_all(span.from_ns..span.until_ns));
            }
        }
        if is_open {
            let frames = before.frames.saturating_add_unsigned(counted);
            mark.count = seen.map(|_| InterfaceCount { frames, ..before }).unwrap_or_default();
        }
    }

    /// One that was encoded before the cluster's secret was known has other groups.
    pub fn adopt_groups_of(&mut self, shape: &Shape) {
        if self.encoding.secret != shape.secret {
            self.batch.group_key = Some(Grouper::key_of(shape.secret));
            self.batch.blind_spots.iter_mut().for_each(|spot| spot.groups = Groups::ALL);
        }
    }

    /// Dates all but its slices and its mark later by `shift`.
    pub fn shift_books(&mut self, shift: i64) {
        let Self { outline, batch, tap: TapBatch { blind_spans, redated, .. }, first, .. } = self;
        let spans = blind_spans.iter_mut().flat_map(|span| [&mut span.from_ns, &mut span.until_ns]);
        let spots = batch.blind_spots.iter_mut().flat_map(|s| [&mut s.from_ns, &mut s.until_ns]);
        let moves =
            redated.iter_mut().flat_map(|it| [&mut it.from_ns, &mut it.until_ns, &mut it.at_ns]);
        outline.shift(shift);
        for time in spans.chain(spots).chain(moves).chain(first).chain(&mut batch.last) {
            *time = time.saturating_add_signed(shift);
        }
    }

    /// The same, as its capture would have recorded it by a clock that is later by `shift`.
    pub fn shifted(mut self, shift: i64) -> Result<Self, SliceError> {
        self.shift_books(shift);
        self.tap.mark.shift(shift);
        let sharder = Sharder::new(self.encoding.secret, self.encoding.shards);
        let later = |(_, time): (_, Time)| Fate::Accepted(time.saturating_add_signed(shift));
        Self::rewrite(vec![self], sharder, later)
    }
}

pub fn uncounted(Range { start, end }: Range<Time>, cause: Blindness) -> BlindSpan {
    BlindSpan { from_ns: start, until_ns: end.max(start), frames: None, cause, at_most: None }
}
