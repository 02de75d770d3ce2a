//! Refuses frames as they leave the spool. The recorder's gate goes by the batches before, so it lets a
//! flood's first batch through, and a backlog was recorded before anybody knew what the cluster could take.
//! This one counts each chunk before it judges it.

use seine_batch::{Sharder, SliceError, Unsharded};
use seine_capture::Refusal;
use seine_detect::{
    FloodKind, FloodTest, Floods, GROUPS, Group, Grouper, Groups, Reassembly, Share, Traits,
};
use seine_intake::census::Census;
use seine_model::{Addr, BURST, Fragment, Packet, SECOND, Time};

use super::chunk::{Chunk, Fate, Outline};
use crate::flood::{Floodgate, Means, Screen};
use crate::message::demand::Demand;
use crate::message::ledger::RefusedRun;
use crate::message::map::{Shape, ShardId};
use crate::ration::{Quota, Ration};
use crate::refusals::{Refusals, Terms, Verdict};

/// A younger chunk was recorded under the present limits of memory and overload.
const BACKLOG_FROM: Time = SECOND;
/// An older one waited for a fault, and a passing overload must not cost its frames.
const SHED_UP_TO: Time = 30 * SECOND;

#[derive(Default)]
pub(super) struct Culler {
    census: Option<Census>,
    floodgate: Floodgate,
    ration: Option<Box<Ration>>,
}

/// What the cluster has left as a chunk leaves the spool.
pub(super) struct Allowance<'a> {
    pub quota: Option<&'a Quota>,
    pub means: Means,
    pub shape: &'a Shape,
    /// The end of the running capture's chunks.
    pub recorded_until: Option<Time>,
}

/// What the gate keeps of a frame. It is small, since a flood's first chunk is large, and fresh memory is slow.
struct Spooled {
    route: (Group, ShardId),
    /// Its place among the heads, if a flood may bear on it.
    head: Option<u32>,
}

struct Head {
    addresses: [Addr; 2],
    ports: [u16; 2],
    proto: u8,
    flags: u8,
    fragment: Option<Fragment>,
}

impl Head {
    fn of(&Packet { src, dst, src_port, dst_port, proto, flags, fragment, .. }: &Packet) -> Self {
        Self { addresses: [src, dst], ports: [src_port, dst_port], proto, flags, fragment }
    }

    #[inline]
    fn packet(&self) -> Packet<'static> {
        let Self { addresses: [src, dst], ports: [src_port, dst_port], proto, flags, fragment } =
            *self;
        Packet { src, dst, src_port, dst_port, proto, flags, fragment, ..Packet::default() }
    }
}

struct Frames {
    all: Unsharded<Spooled>,
    heads: Vec<Head>,
}

impl Frames {
    fn of(chunk: &Chunk, shape: &Shape, screen: &Screen) -> Result<Self, SliceError> {
        let grouper = Grouper::new(Grouper::key_of(shape.secret));
        let shares = chunk.batch.refusals.iter().filter_map(|run| run.share.as_deref());
        let mut earlier = Vec::from_iter(shares.flat_map(|share| share.floods.iter()));
        earlier.dedup();
        let earlier = Vec::from_iter(earlier.into_iter().map(FloodTest::of));
        let is_touched = |packet: &&Packet| {
            let traits = Traits::of(packet);
            screen.is_touched_by(&traits) || earlier.iter().any(|it| it.matches(&traits))
        };
        let (mut all, mut heads) =
            (Unsharded::new(Sharder::new(shape.secret, shape.shards)), Vec::new());
        all.reserve(chunk.hashes().len());
        all.add_noting(&chunk.batch.slices, &chunk.slices, |packet, shard| {
            let head = packet.filter(is_touched).map(|it| {
                heads.push(Head::of(it));
                heads.len() as u32 - 1
            });
            Spooled { route: (grouper.group(packet.map(|it| (it.src, it.dst))), shard), head }
        })?;
        Ok(Self { all, heads })
    }

    /// In the order of their numbers.
    fn iter(&self) -> impl Iterator<Item = (Time, Group, Option<&Head>)> {
        let frames = self.all.times().zip(self.all.notes());
        frames.map(|(time, it)| (time, it.route.0, it.head.map(|at| &self.heads[at as usize])))
    }
}

impl Culler {
    pub fn has_large_flood(&self) -> bool {
        self.floodgate.has_large_flood()
    }

    /// Whether it reads every frame of a chunk.
    pub fn is_at_work(&self) -> bool {
        !self.floodgate.screen.is_open() || self.ration.is_some()
    }

    pub fn demand(&self) -> Demand {
        self.floodgate.demand()
    }

    pub fn largest_payer(&self) -> Option<f64> {
        self.floodgate.largest_payer()
    }

    /// The work that is left in the last chunk, which began at this time.
    pub fn work_left(&self, from: Time) -> f64 {
        let last = self.census.as_ref().and_then(|it| it.work_since(from).last());
        last.map_or(0.0, |(_, work)| work * self.floodgate.share_left())
    }

    pub fn apply(&mut self, chunk: Chunk, allowance: Allowance) -> Result<Chunk, SliceError> {
        let Allowance { quota, mut means, shape, recorded_until } = allowance;
        if !chunk.encoding.is_sharded_for(shape) {
            return Ok(chunk);
        }
        let Outline { from, until, .. } = chunk.outline;
        let age = recorded_until.map(|end| end.saturating_sub(until));
        if age.is_some_and(|age| age < BACKLOG_FROM) {
            (means.room_bytes, means.spare_bytes) = (None, u64::MAX);
        }
        let census = self.census.get_or_insert_with(|| Census::new(shape.secret, shape.shards));
        census.add(&chunk.batch.slices, &chunk.slices, chunk.batch.accepted, from..until);
        self.floodgate.review_in_hindsight(census, means, &|it| groups_left(&chunk, it));
        let quota =
            quota.filter(|_| age.is_some_and(|it| (BACKLOG_FROM..=SHED_UP_TO).contains(&it)));
        self.ration.take_if(|_| quota.is_none());
        if quota.is_none() && self.floodgate.screen.is_open() || !can_be_culled(&chunk) {
            return Ok(chunk);
        }
        let frames = Frames::of(&chunk, shape, &self.floodgate.screen)?;
        let shed = quota.map_or(Groups::NONE, |quota| self.shed(&chunk, &frames, quota, shape));
        let reason = quota.map_or(self.floodgate.reason(), Quota::reason);
        self.sift(chunk, frames, shed, reason)
    }

    fn shed(&mut self, chunk: &Chunk, frames: &Frames, quota: &Quota, shape: &Shape) -> Groups {
        let span = chunk.outline.until.saturating_sub(chunk.outline.from);
        let batches = span as f64 / (shape.tuning.batch_ms * 1_000_000) as f64;
        let routes = frames.all.notes().map(|frame| frame.route);
        self.ration.get_or_insert_default().shed_of(routes, &quota.for_all(batches, chunk.offered))
    }

    fn sift(
        &mut self,
        chunk: Chunk,
        frames: Frames,
        shed: Groups,
        reason: Refusal,
    ) -> Result<Chunk, SliceError> {
        let screen = &mut self.floodgate.screen;
        for (time, group, head) in frames.iter() {
            head.inspect(|it| screen.foresee(&it.packet(), group, time));
        }
        let (mut refusals, mut are_refused) = (Refusals::default(), Vec::new());
        let (mut unjudged, unsifted) = (frames.iter().peekable(), Share::default());
        for (numbers, run) in stretches(&chunk) {
            let earlier = match run {
                Some(whole @ RefusedRun { share: None, .. }) => {
                    refusals.runs.push_back(whole.clone());
                    continue;
                }
                _ => run.and_then(|it| it.share.as_deref()).unwrap_or(&unsifted),
            };
            let floods: Floods = screen.floods().iter().chain(earlier.floods().iter()).collect();
            let (groups, earlier_floods) = (shed.with(&earlier.groups), earlier.floods());
            let reason = run.map_or(reason, |it| it.reason);
            let terms = Terms {
                reason,
                groups: &groups,
                floods: &floods,
                reassembly: Reassembly::BeforeAll,
            };
            for first in numbers.clone().step_by(BURST) {
                let burst = first..numbers.end.min(first + BURST as u64);
                // A frame that was refused earlier has left no time, and takes a neighbour's.
                let mut time = unjudged.peek().map_or(chunk.outline.from, |it| it.0);
                let (mut verdicts, mut times) = ([Verdict::Earlier; BURST], [time; BURST]);
                for (at, number) in burst.clone().enumerate() {
                    if run.is_none() || !chunk.has_refused(number) {
                        let (group, head);
                        (time, group, head) = unjudged.next().ok_or(SliceError::Malformed)?;
                        // What the recorder's gate could have refused, it has spared.
                        verdicts[at] = match &head.map(Head::packet) {
                            _ if groups.has(group) => Verdict::OfGroup(group),
                            Some(it) if earlier_floods.have(&Traits::of(it), group) => {
                                Verdict::Spared
                            }
                            Some(it) => screen.judge(it, group, time),
                            None => Verdict::Accepted,
                        };
                        are_refused.push(verdicts[at].is_refusal());
                    }
                    times[at] = time;
                }
                refusals.note_all(first, &verdicts[..burst.count()], |at| times[at], &terms);
            }
        }
        drop(unjudged);
        if !are_refused.contains(&true) {
            return Ok(chunk);
        }
        let (runs, spots) = refusals.finish(chunk.outline.from..chunk.outline.until);
        let fate = |(at, time): (usize, _)| {
            if are_refused[at] { Fate::Late } else { Fate::Accepted(time) }
        };
        let offered = chunk.offered;
        let mut chunk = Chunk::rewrite_from(vec![chunk], frames.all, fate);
        (chunk.offered, chunk.batch.refusals) = (offered, runs);
        chunk.batch.blind_spots.extend(spots);
        Ok(chunk)
    }
}

/// A receipt needs the number of each frame that is spared. And fragments that were refused before they
/// were put together cannot be listed with those that are refused afterwards.
fn can_be_culled(chunk: &Chunk) -> bool {
    let mut shares = chunk.batch.refusals.iter().filter_map(|run| run.share.as_deref());
    let listed: u64 = chunk.batch.refusals.iter().map(RefusedRun::count).sum();
    chunk.offered == chunk.batch.accepted + listed
        && shares.all(|share| {
            !chunk.refused.is_empty()
                && share.floods.iter().all(|it| it.kind != FloodKind::Fragment)
        })
}

/// The numbers of each of its runs, and of the frames between them.
fn stretches(chunk: &Chunk) -> Vec<(std::ops::Range<u64>, Option<&RefusedRun>)> {
    let (mut all, mut next) = (Vec::new(), 1);
    for run in &chunk.batch.refusals {
        all.extend([(next..run.first, None), (run.first..run.first + run.frames, Some(run))]);
        next = run.first + run.frames;
    }
    all.push((next..chunk.offered + 1, None));
    all
}

/// The share of the groups in which the recorder has taken such a packet, on average.
fn groups_left(chunk: &Chunk, packet: &Traits) -> f64 {
    let refused = chunk.batch.refusals.iter().filter_map(|run| {
        let floods = run.share.as_ref()?.floods();
        let first = floods.iter().filter(|(it, _)| it.matches(packet)).map(|it| it.1).min()?;
        Some(run.frames as f64 * (1.0 - f64::from(first) / GROUPS as f64))
    });
    1.0 - refused.sum::<f64>() / chunk.offered.max(1) as f64
}

#[test]
fn a_sifted_chunk_holds_what_its_remaining_frames_would_have_given() {
    use seine_capture::{Frame, Frames as _, Next};

    use crate::chunk::Encoding;
    use crate::message::{ledger::Ledger, map::Map};

    let spec = "seed=1,rate=100k,flood=20k,seconds=1,cut,ipv6=0,attacks=none";
    let (mut tap, mut captured) = (spec.parse::<seine_trace::Spec>().unwrap().merged(), Vec::new());
    while let Ok(Next::Frame(frame)) = tap.next() {
        // Many frames share a time, so their ties change as some are refused.
        captured.push((frame.time / 20_000 * 20_000, frame.data.to_vec(), frame.wire_len));
    }
    let frames = Vec::from_iter(captured.iter().map(|&(time, ref data, wire_len)| Frame {
        time,
        link: 1,
        data,
        wire_len,
        next_time: None,
    }));
    let shape = Map::guessed().shape;
    let (from, until) = (frames[0].time, frames[frames.len() - 1].time + 1);
    let chunk_of = |frames: &[Frame]| {
        let mut intake = crate::intake::Intake::new(&shape, &Ledger::default()).unwrap();
        frames.chunks(BURST).for_each(|burst| intake.accept(burst));
        let ((batch, slices), accepted) = (intake.cut(until), frames.len() as u64);
        Chunk {
            outline: Outline { number: 0, from, until, accepted, is_calibrated: true, boot: None },
            encoding: Encoding::of(&shape, Vec::new()),
            batch,
            tap: Default::default(),
            first: Some(from),
            offered: accepted,
            slices,
            hashes: frames
                .iter()
                .flat_map(|it| seine_capture::frame_hash(it).to_le_bytes())
                .collect(),
            refused: Default::default(),
            originals: Default::default(),
        }
    };
    let (chunk, shed, mut culler) =
        (chunk_of(&frames), Groups::starting_at(200), Culler::default());
    let spooled = Frames::of(&chunk, &shape, &culler.floodgate.screen).unwrap();
    let sifted = culler.sift(chunk, spooled, shed, Refusal::Overload).unwrap();

    let grouper = Grouper::new(Grouper::key_of(shape.secret));
    let end =
        |data: &[u8], at: usize| Addr::v4(u32::from_be_bytes(data[at..][..4].try_into().unwrap()));
    let is_kept = |it: &Frame| !shed.has(grouper.group(Some((end(it.data, 26), end(it.data, 30)))));
    let wanted = chunk_of(&Vec::from_iter(frames.iter().copied().filter(is_kept)));
    let refused: u64 = sifted.batch.refusals.iter().map(RefusedRun::count).sum();
    assert!(refused > 10_000 && refused == sifted.offered - wanted.offered);
    assert_eq!(sifted.batch.checksum, wanted.batch.checksum);
    assert!(sifted.hashes == wanted.hashes && sifted.times() == wanted.times());
}
