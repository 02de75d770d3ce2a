//! Frames from beyond a gap, on their way from a spool to a scout. Only a leader's memory has them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use seine_detect::BlindSpot;
use seine_model::Time;

use super::batch_index::select;
use crate::message::journal::{Pull, PulledBatch, PulledSource};
use crate::message::map::SourceId;
use crate::message::scout::{PREVIEW, Preview};
use crate::message::size::packed_bytes;
use crate::message::tap::FAR;
use crate::message::tuning::{Tuning, ms};
use crate::message::wire::WireError;

const FORGOTTEN_AFTER: Duration = ms(15_000);

#[derive(Default)]
pub(super) struct Previews(BTreeMap<SourceId, Held>);

#[derive(Default)]
struct Held {
    batches: VecDeque<Preview>,
    added_at: Duration,
}

impl Previews {
    pub fn add(&mut self, new: Preview, tuning: &Tuning, now: Duration) -> Result<(), WireError> {
        (new.batch.bytes() == new.slices.len()).then_some(()).ok_or(WireError::Malformed)?;
        let Held { batches, added_at } = self.0.entry(new.source).or_default();
        // Another stream's copy of the mirror may be later, and its frames would then count twice.
        let follows = |last: &Preview| {
            last.span.end.saturating_add(if last.stream == new.stream { 0 } else { FAR })
                <= new.span.start
        };
        if new.span.is_empty() || !batches.back().is_none_or(follows) {
            return Ok(());
        }
        let mut bytes: u64 = batches.iter().map(|it| it.slices.len() as u64).sum();
        let most = tuning.file_credit_bytes;
        while let Some(oldest) =
            batches.pop_front_if(|it| it.span.end <= new.passed || bytes > most)
        {
            bytes -= oldest.slices.len() as u64;
        }
        batches.push_back(new);
        *added_at = now;
        Ok(())
    }

    pub fn forget_old(&mut self, now: Duration) {
        self.0.retain(|_, held| now - held.added_at < FORGOTTEN_AFTER);
    }

    /// What is not here, as after a failover, becomes a blind spot.
    pub fn serve(
        &self,
        (source, wanted): &(SourceId, Range<Time>),
        pull: &Pull,
        room: &mut usize,
        parts: &mut Vec<Bytes>,
    ) -> PulledSource {
        let (mut promised, mut batches, mut blind_spots) =
            (wanted.start.max(pull.base), Vec::new(), Vec::new());
        let held = self.0.get(&(source & !PREVIEW)).into_iter().flat_map(|held| &held.batches);
        let (first, mut sent) = (promised, 0);
        let mut due = held.filter(|it| it.span.end > first && it.span.start < wanted.end);
        while promised < wanted.end.min(pull.until) && sent < (*room).min(pull.bytes as usize) {
            let next = due.next();
            let lost = promised..next.map_or(wanted.end, |it| it.span.start);
            blind_spots.extend((!lost.is_empty()).then(|| BlindSpot::of_all(lost)));
            promised = next.map_or(wanted.end, |it| it.span.end);
            let Some(Preview { batch, blind_spots: its, slices: data, .. }) = next else { break };
            let mut slices = Vec::new();
            let runs = select((&batch.slices, promised), pull, &mut slices);
            parts.extend(runs.into_iter().map(|run| data.slice(run)));
            let listed = PulledBatch { key: batch.key, slices, times: batch.times.clone() };
            sent += listed.bytes() + packed_bytes(&listed) + size_of_val(&its[..]);
            blind_spots.extend(its);
            batches.push(listed);
        }
        *room = room.saturating_sub(sent);
        PulledSource { source: *source, next_batch: promised, promised, batches, blind_spots }
    }
}
