//! A sample of a source's accepted packets that start state. It reads a few slices of each finished
//! batch, so it adds nothing to the path of a frame.

pub mod sightings;
pub mod suspects;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use seine_batch::{Cursor, Record};
use seine_detect::{FloodKind, Traits};
use seine_model::{Fragment, SECOND, Time};

use self::sightings::{Sightings, may_start_flow};
use self::suspects::{Sample, Suspect};
use crate::message::demand::FLOW_WORK;
use crate::message::map::ShardId;

/// Fewer are no flood, however little is left.
pub const LEAST_FLOWS_PER_S: f64 = 500.0;
/// The most state that the first packet of a flow causes under the built-in rules, less its payload.
pub const FLOW_BYTES: f64 = 200.0;
/// A flow that begins with data gets a reader for that too.
const STREAM_BYTES: f64 = 650.0;
const BYTES_PER_WORK: f64 = FLOW_BYTES / (FLOW_WORK - 1.0);
/// One shard in this many is followed.
const SHARDS_PER_FOLLOWED: u16 = 64;
const FOLLOWED_FLOWS: usize = 256 << 10;
const MOST_RECORDS: usize = 16_384;
/// A flood between few hosts can miss those shards, but then it swells its own. So the slices at so
/// many even steps through a batch's bytes are searched, at their starts, for pairs with many new flows.
const SEARCHED_SLICES: usize = 16;
const FIRST_RECORDS: usize = 128;
const BUSY_PAIR_FLOWS: usize = 16;
/// It keeps this many samples if the longest span has them, and all of the shortest.
const SAMPLES: usize = 512;
const SHORTEST_SPAN: Time = SECOND / 4;
const LONGEST_SPAN: Time = 4 * SECOND;

pub struct Census {
    pub key: u64,
    shards: u16,
    sightings: Sightings,
    rounds: VecDeque<Round>,
}

/// What one batch gave.
struct Round {
    until: Time,
    span: Time,
    frames: u64,
    bytes: usize,
    samples: Vec<Sample>,
    /// What they stand for.
    state_bytes: f64,
}

/// Some batches in a row. The samples stand for one second.
#[derive(Clone)]
pub struct Excerpt {
    pub seconds: f64,
    pub frames_per_s: f64,
    pub samples: Vec<Sample>,
}

impl Excerpt {
    fn of<'a>(rounds: impl Iterator<Item = &'a Round> + Clone, least_span: Time) -> Self {
        let span = rounds.clone().map(|it| it.span.min(LONGEST_SPAN)).sum::<Time>().max(least_span);
        let seconds = span as f64 / SECOND as f64;
        let samples = rounds.clone().flat_map(|it| &it.samples);
        Self {
            seconds,
            frames_per_s: rounds.map(|it| it.frames as f64).sum::<f64>() / seconds,
            samples: samples.map(|&it| Sample { packets: it.packets / seconds, ..it }).collect(),
        }
    }

    pub fn state_bytes_per_s(&self) -> f64 {
        self.samples.iter().map(Sample::weight).sum()
    }

    /// The heaviest, of those that start at least this much state.
    pub fn suspects(self, least_bytes_per_s: f64) -> Vec<Suspect> {
        suspects::among(self.samples, least_bytes_per_s)
    }
}

/// A fragment, with the place of its sample and the bytes that it holds.
struct Part {
    flow: u64,
    start: u32,
    end: u32,
    more: bool,
    sample: usize,
    kept: usize,
}

fn is_complete(sorted: &[Part]) -> bool {
    let follows = |(end, more), it: &Part| (more && it.start == end).then_some((it.end, it.more));
    matches!(sorted.iter().try_fold((0, true), follows), Some((_, false)))
}

/// Takes the flow of each of these samples, its place, and whether it is the flow's first. Each stands for
/// so many `packets`, but the more flows repeat among them, the fewer others there are (Chao's estimate).
fn share_flows(
    samples: &mut [Sample],
    mut read: Vec<(u64, usize, bool)>,
    packets: f64,
    seconds: f64,
) {
    read.sort_unstable();
    let flows = || read.chunk_by(|a, b| a.0 == b.0);
    let [once, twice] = [1, 2].map(|len| flows().filter(|own| own.len() == len).count() as f64);
    let like_a_lone_one = (1.0 + (once - 1.0) / (2.0 * twice + 2.0)).min(packets);
    for own in flows() {
        let like_it = if own.len() == 1 { like_a_lone_one } else { 1.0 };
        let counted = if own[0].2 { like_it } else { like_it * seconds };
        own.iter().for_each(|it| samples[it.1].flows = counted / packets / own.len() as f64);
    }
}

impl Census {
    pub fn new(key: u64, shards: u16) -> Self {
        Self {
            key,
            shards,
            sightings: Sightings::new(key, FOLLOWED_FLOWS),
            rounds: VecDeque::new(),
        }
    }

    /// Takes a batch of so many frames.
    pub fn add(
        &mut self,
        slices: &[(ShardId, u32)],
        data: &Bytes,
        frames: u64,
        times: Range<Time>,
    ) {
        let (followed, mut start) = (self.shards.div_ceil(SHARDS_PER_FOLLOWED), 0);
        let (mut samples, stride) = (Vec::new(), data.len() / SEARCHED_SLICES + 1);
        let seconds = times.end.saturating_sub(times.start).min(SECOND) as f64 / SECOND as f64;
        for &(shard, len) in slices {
            let place = start..start + len as usize;
            start = place.end;
            if shard < followed {
                let (busy, rest) =
                    self.read(data.slice(place), MOST_RECORDS / usize::from(followed), seconds);
                let pairs = f64::from(self.shards) / f64::from(followed);
                samples.extend(rest.into_iter().map(|it| Sample { pairs, ..it }).chain(busy));
            } else if place.start / stride < place.end / stride {
                let (busy, _) = self.read(data.slice(place), FIRST_RECORDS, seconds);
                let pairs = (stride as f64 / f64::from(len)).max(1.0);
                samples.extend(busy.into_iter().map(|it| Sample { pairs, ..it }));
            }
        }
        let step = (samples.len() / SAMPLES).max(1);
        let kept = samples.into_iter().step_by(step);
        let samples: Vec<_> =
            kept.map(|it| Sample { packets: it.packets * step as f64, ..it }).collect();
        // A file's first batch begins long before its first frame.
        let first = samples.iter().map(|it| it.time.saturating_sub(SHORTEST_SPAN)).min();
        let span = times.end.saturating_sub(times.start.max(first.unwrap_or(0)));
        let state_bytes = samples.iter().map(Sample::weight).sum();
        self.rounds.push_back(Round {
            until: times.end,
            span,
            frames,
            bytes: data.len(),
            samples,
            state_bytes,
        });

        let (mut span, mut count) = (0, 0);
        let oldest = self.rounds.iter().rposition(|round| {
            (span, count) = (round.span.saturating_add(span), count + round.samples.len().max(1));
            span >= LONGEST_SPAN
                || span >= SHORTEST_SPAN && count >= SAMPLES
                || count >= 8 * SAMPLES
        });
        self.rounds.drain(..oldest.unwrap_or(0));
    }

    /// The first records stand for all of a slice of so many seconds. Gives the samples of busy pairs, and the rest.
    fn read(
        &mut self,
        slice: Bytes,
        most_records: usize,
        seconds: f64,
    ) -> (Vec<Sample>, Vec<Sample>) {
        let (mut cursor, mut record) = (Cursor::new(slice), Record::default());
        let (mut samples, mut scratch) = (Vec::new(), Vec::new());
        let (all_bytes, packets, pairs) = (cursor.unread_bytes(), 1.0, 1.0);
        let mut first_flows = BTreeMap::<_, usize>::new();
        let (mut fragments, mut datagrams_read, mut flows) = (Vec::new(), Vec::new(), Vec::new());
        for nth in 0..most_records {
            if cursor.is_empty() || cursor.read(&mut record).is_err() {
                break;
            }
            let (packet, time) = (&record.packet, record.packet.stamp.time);
            if !record.has_packet || !may_start_flow(packet) {
                continue;
            }
            let traits = Traits::of(packet);
            let flow = self.sightings.flow_of(packet);
            let is_new = self.sightings.note(flow, time, true);
            // A running stream's bytes are read and gone, but those of a datagram can stay as they are.
            let is_stream = !matches!(traits.kind, FloodKind::Udp | FloodKind::Fragment);
            let stays = is_new || !is_stream;
            let kept = if stays { cursor.payload(&record, &mut scratch).len() } else { 0 };
            let is_read = kept > 0 && traits.kind == FloodKind::Segment;
            let first_bytes = FLOW_BYTES + if is_read { STREAM_BYTES } else { 0.0 };
            let bytes = kept as f64 + if is_new { first_bytes } else { 0.0 };
            if bytes > 0.0 && nth < FIRST_RECORDS {
                *first_flows.entry(traits.addresses).or_default() += 1;
            }
            if let Some(Fragment { offset_bytes, more, .. }) = packet.fragment {
                let (start, sample) = (u32::from(offset_bytes), samples.len());
                let end = start.saturating_add(packet.len);
                fragments.push(Part { flow, start, end, more, sample, kept });
            }
            datagrams_read.extend((kept > 0 && !is_stream).then_some((
                flow,
                samples.len(),
                is_new,
            )));
            let sample = Sample {
                traits,
                time,
                bytes,
                lasting_bytes: bytes,
                flows: 1.0,
                flow_packets: 1,
                packets,
                pairs,
            };
            samples.extend((bytes > 0.0).then_some(sample));
            flows.extend((bytes > 0.0).then_some(flow));
        }
        for (sample, flow) in samples.iter_mut().zip(flows) {
            if sample.traits.kind != FloodKind::Fragment {
                sample.flow_packets = self.sightings.of(flow, sample.time).packets;
            }
        }
        fragments.sort_unstable_by_key(|it| (it.flow, it.start, it.sample));
        let datagrams = fragments.chunk_by(|a, b| a.flow == b.flow);
        for part in datagrams.filter(|it| is_complete(it)).flatten().filter(|it| it.kept > 0) {
            samples[part.sample].lasting_bytes -= part.kept as f64;
        }
        let packets = all_bytes as f64 / (all_bytes - cursor.unread_bytes()).max(1) as f64;
        share_flows(&mut samples, datagrams_read, packets, seconds);
        samples
            .into_iter()
            .map(|it| Sample { packets, ..it })
            .partition(|it| first_flows.get(&it.traits.addresses) >= Some(&BUSY_PAIR_FLOWS))
    }

    fn seconds(&self) -> f64 {
        let span: f64 = self.rounds.iter().map(|round| round.span as f64).sum();
        span.max(SHORTEST_SPAN as f64) / SECOND as f64
    }

    pub fn frames_per_s(&self) -> f64 {
        self.rounds.iter().map(|round| round.frames as f64).sum::<f64>() / self.seconds()
    }

    pub fn state_bytes_per_s(&self) -> f64 {
        self.rounds.iter().map(|round| round.state_bytes).sum::<f64>() / self.seconds()
    }

    pub fn work_per_s(&self) -> f64 {
        self.frames_per_s() + self.state_bytes_per_s() / BYTES_PER_WORK
    }

    /// The times and the work of each batch that has ended after this time.
    pub fn work_since(&self, time: Time) -> impl Iterator<Item = (Range<Time>, f64)> {
        let from = self.rounds.iter().rposition(|it| it.until <= time).map_or(0, |at| at + 1);
        let work = |it: &Round| it.frames as f64 + it.state_bytes / BYTES_PER_WORK;
        self.rounds.range(from..).map(move |it| (it.until - it.span..it.until, work(it)))
    }

    /// The end of the last batch.
    pub fn until(&self) -> Time {
        self.rounds.back().map_or(0, |it| it.until)
    }

    /// The batches that have ended after this time, if any have.
    pub fn since(&self, time: Time) -> Option<Excerpt> {
        let rounds = self.rounds.iter().filter(move |it| it.until > time);
        (self.until() > time).then(|| Excerpt::of(rounds, 1))
    }

    /// The fewest last batches that have so many samples.
    pub fn newest(&self, samples: usize) -> Excerpt {
        let mut count = 0;
        let oldest = self.rounds.iter().rposition(|round| {
            count += round.samples.len();
            count >= samples
        });
        Excerpt::of(self.rounds.range(oldest.unwrap_or(0)..), SHORTEST_SPAN / 8)
    }

    pub fn journal_bytes_per_s(&self) -> f64 {
        self.rounds.iter().map(|round| round.bytes as f64).sum::<f64>() / self.seconds()
    }

    /// The heaviest, of those that start at least this much state. Some samples may be `left_out`.
    pub fn suspects(
        &self,
        least_bytes_per_s: f64,
        left_out: impl Fn(&Traits, Time) -> bool,
    ) -> Vec<Suspect> {
        let samples = self.rounds.iter().flat_map(|round| &round.samples);
        if self.state_bytes_per_s() < least_bytes_per_s {
            return Vec::new();
        }
        let samples = samples.filter(|it| !left_out(&it.traits, it.time));
        let seconds = self.seconds();
        let in_a_second = samples.map(|&it| Sample { packets: it.packets / seconds, ..it });
        suspects::among(in_a_second.collect(), least_bytes_per_s)
    }
}
