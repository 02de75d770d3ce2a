//! Refuses frames as they leave the spool. A backlog was recorded before anybody knew that the cluster
//! would lack the room or the time for it.
//!
//! What is culled once stays culled to the backlog's end, so that its flows have one hole and not many.

use std::collections::VecDeque;
use std::ops::Range;

use seine_batch::{Cursor, Record, Sharder, SliceError};
use seine_capture::Refusal;
use seine_detect::{Group, Grouper, Groups, Reassembly};
use seine_model::{Packet, SECOND, Stamp, Time};

use super::chunk::{Chunk, Fate, Outline};
use super::recorder::Recorder;
use crate::flood::{Floodgate, Means};
use crate::message::map::{Shape, ShardId};
use crate::message::tap::CaptureId;
use crate::message::wire;
use crate::ration::{Quota, Ration};
use crate::refusals::{Refusals, Terms, Verdict};
use seine_intake::census::Census;

/// A shorter backlog is not worth culling.
const CULLED_FROM: Time = SECOND;
/// In a longer one, a passing lack would cost a group too much.
const GROUPS_CULLED_UP_TO: Time = 30 * SECOND;

#[derive(Default)]
pub(super) struct Culler {
    /// Floods are culled only where the recorder has not sifted, since a receipt needs the numbers of
    /// the frames that are spared. These are such stretches of the running capture's chunks, and
    /// then the start of the one that is being recorded, with its time.
    ended: VecDeque<Range<u64>>,
    open: Option<(u64, Time)>,
    floods: Option<CulledFloods>,
    groups: Option<CulledGroups>,
}

/// What the cluster has left as a chunk leaves the spool.
pub(super) struct Allowance<'a> {
    pub quota: Option<&'a Quota>,
    pub means: Means,
    pub shape: &'a Shape,
    /// The capture that is running here, and the end of its chunks.
    pub running: Option<(CaptureId, Time)>,
}

struct CulledFloods {
    capture: CaptureId,
    /// The first chunk of the stretch, if it is of the running capture.
    first: Option<u64>,
    census: Census,
    floodgate: Floodgate,
}

struct CulledGroups {
    capture: CaptureId,
    /// The first chunk after the backlog, once that is known.
    until: Option<u64>,
    groups: Groups,
    reason: Refusal,
    /// The frames by which the other groups have passed their quota.
    excess: u64,
}

struct Spooled {
    stamp: Stamp,
    /// Without its payload.
    packet: Option<Packet<'static>>,
    route: (Group, ShardId),
}

impl Culler {
    /// Comes before each spell of reading.
    pub fn follow(&mut self, recorder: &mut Recorder, will_sift: bool, sent_until: Time) {
        let refusing = self.floods.as_ref().filter(|it| !it.floodgate.refused.is_empty());
        let stretch_ends = self.open.is_some_and(|(first, since)| {
            let has_backlog =
                since.max(sent_until).saturating_add(CULLED_FROM) <= recorder.cut_until();
            will_sift && has_backlog || refusing.is_some_and(|it| it.first == Some(first))
        });
        let unbounded = self.groups.as_mut().filter(|it| it.until.is_none());
        if stretch_ends || unbounded.is_some() {
            recorder.end_chunk();
            unbounded.into_iter().for_each(|it| it.until = Some(recorder.next_chunk()));
            self.ended.extend(self.open.take().map(|(first, _)| first..recorder.next_chunk()));
        }
        // The chunk that has begun may be sifted.
        let next = recorder.next_chunk() + u64::from(recorder.refused() > 0);
        self.open = self.open.or(Some((next, recorder.passed()))).filter(|_| !will_sift);
    }

    pub fn suspects_flood(&self) -> bool {
        self.floods.as_ref().is_some_and(|it| it.census.may_have_flood())
    }

    pub fn apply(&mut self, mut chunk: Chunk, allowance: Allowance) -> Result<Chunk, SliceError> {
        let Allowance { quota, means, shape, running } = allowance;
        if !chunk.encoding.is_sharded_for(shape) {
            return Ok(chunk);
        }
        let (capture, Outline { number, from, until, .. }) =
            (chunk.tap.mark.capture, chunk.outline);
        let backlog =
            running.filter(|it| it.0 == capture).map(|(_, end)| end.saturating_sub(until));
        self.enter_stretch(&chunk, backlog, shape);
        self.floods.iter_mut().for_each(|it| it.floodgate.review(&it.census, means, from));
        self.groups
            .take_if(|it| it.capture != capture || it.until.is_some_and(|end| end <= number));
        let age = running.map_or(0, |(_, end)| end.saturating_sub(until));
        let quota = quota.filter(|_| (CULLED_FROM..=GROUPS_CULLED_UP_TO).contains(&age));
        let is_watched = self.floods.as_ref().is_some_and(|it| !it.floodgate.is_open());
        if quota.is_some() || self.groups.is_some() || is_watched {
            let frames = frames_of(&chunk, shape)?;
            quota.into_iter().for_each(|quota| self.widen(&chunk, &frames, quota, shape));
            let ended = self.groups.as_mut().filter(|_| backlog.is_none());
            ended.into_iter().for_each(|it| it.until = Some(u64::MAX));
            chunk = self.sift(chunk, &frames)?;
        }
        if let Some(CulledFloods { census, .. }) = &mut self.floods {
            census.add(&chunk.batch.slices, &chunk.slices, chunk.batch.accepted, from..until);
        }
        Ok(chunk)
    }

    /// Only a chunk of the running capture has a known `backlog`.
    fn enter_stretch(&mut self, chunk: &Chunk, backlog: Option<Time>, shape: &Shape) {
        let (capture, number) = (chunk.tap.mark.capture, chunk.outline.number);
        let first = backlog.and_then(|_| {
            self.ended.retain(|stretch| stretch.end > number);
            let next = self.ended.front().map(|it| it.start).or(self.open.map(|(first, _)| first));
            next.filter(|&first| first <= number)
        });
        let is_sifted = backlog.is_some() && first.is_none()
            || chunk.batch.refusals.iter().any(|run| run.share.is_some());
        self.floods.take_if(|it| {
            is_sifted || it.capture != capture || first.is_some() && first != it.first
        });
        if self.floods.is_none() && !is_sifted && backlog.is_none_or(|it| it >= CULLED_FROM) {
            let (census, floodgate) =
                (Census::new(shape.secret, shape.shards), Floodgate::after_thinning());
            self.floods = Some(CulledFloods { capture, first, census, floodgate });
        }
    }

    /// No group comes back, so one chunk's chance excess culls no more.
    fn widen(&mut self, chunk: &Chunk, frames: &[Spooled], quota: &Quota, shape: &Shape) {
        let span = chunk.outline.until.saturating_sub(chunk.outline.from);
        let budget =
            quota.for_all(span as f64 / (shape.tuning.batch_ms * 1_000_000) as f64, chunk.offered);
        let routes = frames.iter().map(|frame| frame.route);
        let shed = || Ration::shed_of(routes.clone(), &budget);
        let Some(CulledGroups { groups, excess, .. }) = &mut self.groups else {
            let (capture, groups, reason) = (chunk.tap.mark.capture, shed(), quota.reason());
            let new = CulledGroups { capture, until: None, groups, reason, excess: 0 };
            return self.groups = (groups != Groups::NONE).then_some(new);
        };
        let kept = routes.clone().filter(|(group, _)| !groups.has(*group)).count() as u64;
        *excess = (*excess + kept).saturating_sub(budget.frames);
        if *excess > budget.frames {
            (*groups, *excess) = (groups.with(&shed()), 0);
        }
    }

    fn sift(&mut self, chunk: Chunk, frames: &[Spooled]) -> Result<Chunk, SliceError> {
        let (mut refusals, mut are_refused, open) =
            (Refusals::default(), Vec::new(), &mut Floodgate::default());
        let floodgate = self.floods.as_mut().map_or(open, |it| &mut it.floodgate);
        let (groups, reason) = self
            .groups
            .as_ref()
            .map_or((Groups::NONE, floodgate.reason()), |it| (it.groups, it.reason));
        let terms = Terms {
            reason,
            groups: &groups,
            floods: &floodgate.refused.clone(),
            reassembly: Reassembly::BeforeAll,
        };
        for Spooled { stamp, packet, .. } in frames.iter().filter(|_| !terms.floods.is_empty()) {
            packet.iter().for_each(|packet| floodgate.foresee(packet, stamp.time));
        }
        let mut verdicts = frames.iter().map(|Spooled { stamp, packet, route }| {
            let verdict = match (*route, packet) {
                ((group, _), _) if groups.has(group) => Verdict::OfGroup(group),
                (_, Some(packet)) => floodgate.judge(packet, stamp.time),
                _ => Verdict::Accepted,
            };
            are_refused.push(verdict.is_refusal());
            (stamp.time, verdict)
        });
        let mut next = 1;
        for earlier in chunk.batch.refusals.iter().cloned().map(Some).chain([None]) {
            let before = next..earlier.as_ref().map_or(u64::MAX, |run| run.first);
            for (number, (time, verdict)) in before.zip(verdicts.by_ref()) {
                refusals.note(number, time, &terms, verdict);
            }
            if let Some(run) = earlier {
                next = run.first + run.frames;
                refusals.widen(run, &groups, verdicts.by_ref());
            }
        }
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

/// In the order of their numbers.
fn frames_of(chunk: &Chunk, shape: &Shape) -> Result<Vec<Spooled>, SliceError> {
    let grouper = Grouper::new(Grouper::key_of(shape.secret));
    let (mut frames, mut rest, mut record) = (Vec::new(), chunk.slices.clone(), Record::default());
    for &(shard, len) in &chunk.batch.slices {
        let mut cursor =
            Cursor::new(wire::take(&mut rest, len as usize).or(Err(SliceError::Malformed))?);
        while !cursor.is_empty() {
            cursor.read(&mut record)?;
            let packet = record.has_packet.then_some(record.packet);
            let route = (grouper.group(packet.map(|it| (it.src, it.dst))), shard);
            frames.push(Spooled { stamp: record.packet.stamp, packet, route });
        }
    }
    frames.sort_by_key(|frame| frame.stamp);
    Ok(frames)
}
