//! Finds the slices that a worker node asks for in a source's stored batches.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use seine_model::Time;
use serde::{Deserialize, Serialize};

use super::{Batch, Ledger};
use crate::machine::{Context, Denial};
use crate::map::{ShardId, SourceId};

/// How much log one pull may walk for each source, so that appends do not wait behind a replay.
const WALK_BYTES: usize = 64 << 20;

/// How much one pull may read from the disk, for all its sources together.
pub(super) fn disk_bytes(context: &Context) -> u64 {
    8 * context.view.map.shape.tuning.transfer_piece_bytes
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Pull {
    /// Ascending, each with the time that it has reached less `base`.
    pub shards: Vec<(ShardId, Time)>,
    pub base: Time,
    /// Which stored batches of each source may be sent.
    pub sources: Vec<(SourceId, Range<u64>)>,
    /// A source's batches stop after the first that promises this time, or passes `bytes`.
    pub until: Time,
    pub bytes: u64,
    /// They go on beyond `bytes` until they span this much time.
    pub least_span: Time,
}

/// Followed by the slices that it lists, end to end.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Pulled {
    Sources(Vec<PulledSource>),
    /// Some shard is behind the journal's start, and must load a later checkpoint.
    Trimmed,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PulledSource {
    pub source: SourceId,
    pub next_batch: u64,
    /// Every frame before this has now been sent.
    pub promised: Time,
    pub slices: Vec<(ShardId, u32)>,
}

struct Stored {
    index: u64,
    promised: Time,
    last: Time,
    slices: Box<[(ShardId, u32)]>,
    bytes: usize,
    /// Workers pull each slice once, unless they recover.
    pulled_bytes: usize,
}

#[derive(Default)]
pub(super) struct Shelf {
    /// The number of the first of `batches`.
    first: u64,
    batches: VecDeque<Stored>,
    /// The time of the last frame that is no longer here.
    trimmed: Option<Time>,
    /// The number after the newest batch that has been pulled in full.
    pulled: u64,
}

impl Shelf {
    pub fn after(ledger: &Ledger) -> Self {
        Self {
            first: ledger.progress.stored,
            batches: VecDeque::new(),
            trimmed: ledger.progress.last,
            pulled: 0,
        }
    }

    pub fn add(&mut self, index: u64, batch: &Batch) {
        if let Some(last) = batch.last {
            let bytes = batch.slices.iter().map(|(_, len)| *len as usize).sum();
            let slices = batch.slices.as_slice().into();
            let promised = batch.promised;
            self.batches.push_back(Stored {
                index,
                promised,
                last,
                slices,
                bytes,
                pulled_bytes: 0,
            });
        }
    }

    pub fn trim(&mut self, before: Time) {
        while let Some(oldest) = self.batches.pop_front_if(|oldest| oldest.last < before) {
            (self.first, self.trimmed) = (self.first + 1, Some(oldest.last));
        }
    }

    pub fn oldest_index(&self) -> Option<u64> {
        self.batches.front().map(|oldest| oldest.index)
    }

    fn count_pulled(&mut self, number: u64, bytes: usize) {
        let batch = &mut self.batches[(number - self.first) as usize];
        batch.pulled_bytes += bytes;
        if batch.pulled_bytes >= batch.bytes {
            self.pulled = self.pulled.max(number + 1);
        }
    }

    pub fn oldest_unpulled_index(&self) -> Option<u64> {
        self.batches.get(self.pulled.saturating_sub(self.first) as usize).map(|batch| batch.index)
    }
}

pub(super) fn serve(
    shelves: &mut BTreeMap<SourceId, Shelf>,
    pull: &Pull,
    context: &mut Context,
) -> Result<(Pulled, Vec<Bytes>), Denial> {
    let (mut sources, mut parts) = (Vec::new(), Vec::new());
    for (source, wanted) in &pull.sources {
        let Some(shelf) = shelves.get_mut(source) else { continue };
        if wanted.start < shelf.first && shelf.trimmed >= Some(pull.base) {
            return Ok((Pulled::Trimmed, Vec::new()));
        }
        let passed = shelf.batches.partition_point(|batch| batch.last < pull.base) as u64;
        let next_batch = wanted.start.max(shelf.first + passed);
        let mut pulled =
            PulledSource { source: *source, next_batch, promised: 0, slices: Vec::new() };
        let (mut sent, mut walked, mut least) = (0, 0, None);
        let read_until =
            context.replica.reread_bytes() + disk_bytes(context) / pull.sources.len() as u64;
        while pulled.next_batch < wanted.end
            && pulled.promised < pull.until
            && (sent < pull.bytes as usize || Some(pulled.promised) < least)
            && walked < WALK_BYTES
            && context.replica.reread_bytes() <= read_until
            && let Some(batch) = shelf.batches.get((pulled.next_batch - shelf.first) as usize)
        {
            least.get_or_insert(batch.promised.saturating_add(pull.least_span));
            pulled.promised = batch.promised;
            let runs = select(batch, pull, &mut pulled.slices);
            if !runs.is_empty() {
                let data = context.read_tail(batch.index, batch.bytes)?;
                let bytes = runs.iter().map(Range::len).sum::<usize>();
                parts.extend(runs.into_iter().map(|run| data.slice(run)));
                (sent, walked) = (sent + bytes, walked + batch.bytes);
                shelf.count_pulled(pulled.next_batch, bytes);
            }
            pulled.next_batch += 1;
        }
        sources.push(pulled);
    }
    Ok((Pulled::Sources(sources), parts))
}

/// Lists the wanted slices of a batch, and returns the runs of bytes that hold them.
fn select(batch: &Stored, pull: &Pull, slices: &mut Vec<(ShardId, u32)>) -> Vec<Range<usize>> {
    let mut runs: Vec<Range<usize>> = Vec::new();
    let (mut wanted, mut end) = (pull.shards.iter().peekable(), 0);
    for &(shard, len) in &batch.slices {
        let start = end;
        end += len as usize;
        while wanted.next_if(|(id, _)| *id < shard).is_some() {}
        let Some(&&(id, ahead)) = wanted.peek() else { break };
        if id == shard && batch.last >= pull.base.saturating_add(ahead) {
            slices.push((shard, len));
            match runs.last_mut() {
                Some(run) if run.end == start => run.end = end,
                _ => runs.push(start..end),
            }
        }
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_expected_until_it_or_a_later_one_is_pulled_in_full() {
        let mut shelf = Shelf::default();
        for time in 0..4 {
            let slices = vec![(0, 3), (1, 4)];
            shelf.add(10 + time, &Batch { last: Some(time), slices, ..Batch::default() });
        }
        shelf.trim(1);
        for (number, bytes, oldest) in
            [(1, 3, Some(11)), (2, 3, Some(11)), (2, 4, Some(13)), (1, 4, Some(13)), (3, 7, None)]
        {
            shelf.count_pulled(number, bytes);
            assert_eq!(shelf.oldest_unpulled_index(), oldest);
        }
    }
}
