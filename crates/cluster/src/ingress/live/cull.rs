//! Refuses groups of address pairs at the spool's head, so that the backlog with which an overload
//! begins costs no more time than what follows it.
//!
//! **Why the alerts stay exact.** A spooled frame was thinned on the strength of its pair's earlier
//! frames. So a group that is culled once stays culled to the backlog's end, and there the recorder's
//! thinner starts afresh. To a worker, that is an ingress which was away and has been restarted.

use std::ops::Range;

use seine_batch::{Cursor, Record, Sharder, SliceError};
use seine_capture::Refusal;
use seine_detect::{Grouper, Groups};
use seine_model::{Stamp, Time};

use super::chunk::{Chunk, Fate};
use crate::ingress::ration::{Quota, Ration};
use crate::ingress::refusals::{Refusals, Terms, Verdict};
use crate::message::map::{Shape, ShardId};

/// More groups are culled once the others bring this many times the quota.
const TOLERATED: u64 = 2;

pub(super) struct Cull {
    /// The times of the backlog's chunks, none of which has refused a frame.
    pub span: Range<Time>,
    groups: Groups,
    reason: Refusal,
    /// If not, a receipt must list each frame, since one that completes a tunnel's datagram does
    /// not show its packet's group.
    frames_show_groups: bool,
}

struct Spooled {
    stamp: Stamp,
    shard: ShardId,
    /// `None` for one that is never culled.
    group: Option<seine_detect::Group>,
}

impl Cull {
    pub fn new(span: Range<Time>, reason: Refusal, frames_show_groups: bool) -> Self {
        Self { span, groups: Groups::NONE, reason, frames_show_groups }
    }

    /// `quota` is what a batch may have just now, if there is a limit.
    pub fn apply(
        &mut self,
        chunk: Chunk,
        quota: Option<&Quota>,
        shape: &Shape,
    ) -> Result<Chunk, SliceError> {
        let is_whole =
            chunk.offered == chunk.batch.accepted && chunk.encoding.is_sharded_for(shape);
        if !is_whole || !chunk.reaches_into(self.span.clone()) {
            return Ok(chunk);
        }
        let frames = self.frames_of(&chunk, Grouper::new(Grouper::key_of(shape.secret)))?;
        if let Some(quota) = quota {
            let span = chunk.outline.until.saturating_sub(chunk.outline.from);
            let batches = span as f64 / (shape.tuning.batch_ms * 1_000_000) as f64;
            self.widen(&frames, quota.of_batches(batches));
        }
        let is_culled = |frame: &Spooled| frame.group.filter(|&group| self.groups.has(group));
        let mut refusals = Refusals::default();
        let terms =
            Terms { reason: self.reason, groups: &self.groups, floods: &Default::default() };
        for (number, frame) in (1..).zip(&frames) {
            match (is_culled(frame), frame.stamp.time) {
                (group, time) if self.frames_show_groups => {
                    refusals.note(
                        number,
                        time,
                        &terms,
                        group.map_or(Verdict::Accepted, Verdict::OfGroup),
                    );
                }
                (Some(_), time) => refusals.take_whole(number, time, self.reason, &self.groups),
                (None, _) => {}
            }
        }
        let (offered, (runs, spots)) = (chunk.offered, refusals.finish(0..0));
        let fate =
            |(place, time)| is_culled(&frames[place]).map_or(Fate::Accepted(time), |_| Fate::Late);
        let mut chunk =
            Chunk::rewrite(vec![chunk], Sharder::new(shape.secret, shape.shards), fate)?;
        (chunk.offered, chunk.batch.refusals) = (offered, runs);
        chunk.batch.blind_spots.extend(spots);
        Ok(chunk)
    }

    fn widen(&mut self, frames: &[Spooled], quota: Quota) {
        let routes = frames.iter().filter_map(|frame| Some((frame.group?, frame.shard)));
        let kept = routes.clone().filter(|(group, _)| !self.groups.has(*group)).count() as u64;
        let allowed = quota.budget.frames.min((frames.len() as f64 * quota.affordable) as u64);
        if self.groups == Groups::NONE || kept > allowed.saturating_mul(TOLERATED) {
            self.groups = self.groups.with(&Ration::shed_of(routes, &quota));
        }
    }

    /// In the order of their numbers.
    fn frames_of(&self, chunk: &Chunk, grouper: Grouper) -> Result<Vec<Spooled>, SliceError> {
        let (mut frames, mut rest, mut record) =
            (Vec::new(), chunk.slices.clone(), Record::default());
        for &(shard, len) in &chunk.batch.slices {
            let slice = crate::message::wire::take(&mut rest, len as usize)
                .or(Err(SliceError::Malformed))?;
            let mut cursor = Cursor::new(slice);
            while !cursor.is_empty() {
                cursor.read(&mut record)?;
                let Record { packet, has_packet, .. } = &record;
                let may_go = self.frames_show_groups || *has_packet && packet.fragment.is_none();
                let group = grouper.group(has_packet.then_some((packet.src, packet.dst)));
                frames.push(Spooled { stamp: packet.stamp, shard, group: may_go.then_some(group) });
            }
        }
        frames.sort_unstable_by_key(|frame| frame.stamp);
        Ok(frames)
    }
}
