//! Refuses frames as they leave the spool. The recorder's gate goes by the batches before, so it lets a
//! flood's first batch through, and a backlog was recorded before anybody knew what the cluster could take.
//! This one counts each chunk before it judges it.

use seine_batch::{Cursor, Record, Sharder, SliceError};
use seine_capture::Refusal;
use seine_detect::{FloodKind, Floods, GROUPS, Group, Grouper, Groups, Reassembly, Share, Traits};
use seine_intake::census::Census;
use seine_model::{Addr, Fragment, Packet, SECOND, Stamp, Time};

use super::chunk::{Chunk, Fate, Outline};
use crate::flood::{Floodgate, Means};
use crate::message::demand::Demand;
use crate::message::ledger::RefusedRun;
use crate::message::map::{Shape, ShardId};
use crate::message::wire;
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

/// What the gate looks at in a frame. It is small, since a flood's first chunk is large, and fresh memory is slow.
struct Spooled {
    stamp: Stamp,
    has_packet: bool,
    addresses: [Addr; 2],
    ports: [u16; 2],
    proto: u8,
    flags: u8,
    fragment: Option<Fragment>,
    route: (Group, ShardId),
}

impl Spooled {
    fn of(&Record { ref packet, has_packet, .. }: &Record, route: (Group, ShardId)) -> Self {
        let &Packet { stamp, src, dst, src_port, dst_port, proto, flags, fragment, .. } = packet;
        let (addresses, ports) = ([src, dst], [src_port, dst_port]);
        Self { stamp, has_packet, addresses, ports, proto, flags, fragment, route }
    }

    #[inline]
    fn packet(&self) -> Option<Packet<'static>> {
        let Self {
            addresses: [src, dst], ports: [src_port, dst_port], proto, flags, fragment, ..
        } = *self;
        let packet =
            Packet { src, dst, src_port, dst_port, proto, flags, fragment, ..Packet::default() };
        self.has_packet.then_some(packet)
    }
}

impl Culler {
    pub fn has_large_flood(&self) -> bool {
        self.floodgate.has_large_flood()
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
        let frames = frames_of(&chunk, shape)?;
        let shed = quota.map_or(Groups::NONE, |quota| self.shed(&chunk, &frames, quota, shape));
        let reason = quota.map_or(self.floodgate.reason(), Quota::reason);
        self.sift(chunk, frames, shed, reason)
    }

    fn shed(&mut self, chunk: &Chunk, frames: &[Spooled], quota: &Quota, shape: &Shape) -> Groups {
        let span = chunk.outline.until.saturating_sub(chunk.outline.from);
        let batches = span as f64 / (shape.tuning.batch_ms * 1_000_000) as f64;
        let routes = frames.iter().map(|frame| frame.route);
        self.ration.get_or_insert_default().shed_of(routes, &quota.for_all(batches, chunk.offered))
    }

    fn sift(
        &mut self,
        chunk: Chunk,
        frames: Vec<Spooled>,
        shed: Groups,
        reason: Refusal,
    ) -> Result<Chunk, SliceError> {
        let screen = &mut self.floodgate.screen;
        for frame in &frames {
            frame.packet().inspect(|it| screen.foresee(it, frame.route.0, frame.stamp.time));
        }
        let (mut refusals, mut are_refused) = (Refusals::default(), Vec::new());
        let (mut frames, unsifted) = (frames.into_iter(), Share::default());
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
            for number in numbers.clone() {
                if run.is_some() && chunk.has_refused(number) {
                    refusals.note(number, 0, &terms, Verdict::Earlier);
                    continue;
                }
                let frame = frames.next().ok_or(SliceError::Malformed)?;
                let Spooled { stamp, route: (group, _), .. } = &frame;
                // What the recorder's gate could have refused, it has spared.
                let verdict = match &frame.packet() {
                    _ if groups.has(*group) => Verdict::OfGroup(*group),
                    Some(it) if earlier_floods.have(&Traits::of(it), *group) => Verdict::Spared,
                    Some(it) => screen.judge(it, *group, stamp.time),
                    None => Verdict::Accepted,
                };
                are_refused.push(verdict.is_refusal());
                refusals.note(number, stamp.time, &terms, verdict);
            }
        }
        drop(frames);
        if !are_refused.contains(&true) {
            return Ok(chunk);
        }
        let (runs, spots) = refusals.finish(chunk.outline.from..chunk.outline.until);
        let fate = |(at, time): (usize, _)| {
            if are_refused[at] { Fate::Late } else { Fate::Accepted(time) }
        };
        let (offered, sharder) =
            (chunk.offered, Sharder::new(chunk.encoding.secret, chunk.encoding.shards));
        let mut chunk = Chunk::rewrite(vec![chunk], sharder, fate)?;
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

/// In the order of their numbers.
fn frames_of(chunk: &Chunk, shape: &Shape) -> Result<Vec<Spooled>, SliceError> {
    let grouper = Grouper::new(Grouper::key_of(shape.secret));
    let (mut rest, mut record) = (chunk.slices.clone(), Record::default());
    let mut frames = Vec::with_capacity(chunk.hashes().len());
    for &(shard, len) in &chunk.batch.slices {
        let mut cursor =
            Cursor::new(wire::take(&mut rest, len as usize).or(Err(SliceError::Malformed))?);
        while !cursor.is_empty() {
            cursor.read(&mut record)?;
            let pair = record.has_packet.then_some((record.packet.src, record.packet.dst));
            frames.push(Spooled::of(&record, (grouper.group(pair), shard)));
        }
    }
    frames.sort_unstable_by_key(|frame| frame.stamp);
    Ok(frames)
}
