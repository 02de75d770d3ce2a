//! Finds the slices that a worker node asks for in a source's stored batches.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use seine_detect::BlindSpot;
use seine_encryption::SealKey;
use seine_model::Time;

use crate::group::state_machine::{Context, Rejection};
use crate::message::journal::{Pull, Pulled, PulledBatch, PulledSource};
use crate::message::ledger::Ledger;
use crate::message::map::{ShardId, SourceId};
use crate::message::size::packed_bytes;

/// How much log one pull may walk for each source, so that appends do not wait behind a replay.
const WALK_BYTES: usize = 64 << 20;

/// How much one pull may read from the disk, for all its sources together.
pub(super) fn disk_bytes(context: &Context) -> u64 {
    8 * context.view.map.shape.tuning.transfer_piece_bytes
}

struct Stored {
    index: u64,
    promised: Time,
    /// See [`Ledger::reach`].
    last: Time,
    key: Option<SealKey>,
    slices: Box<[(ShardId, u32)]>,
    blind_spots: Vec<BlindSpot>,
    bytes: usize,
    /// Workers pull each slice once, unless they recover.
    pulled_bytes: usize,
}

#[derive(Default)]
pub(super) struct BatchIndex {
    /// The number of the first of `batches`.
    first: u64,
    batches: VecDeque<Stored>,
    /// The time of the last frame or blind spot that is no longer here.
    trimmed: Option<Time>,
    /// The number after the newest batch that has been pulled in full.
    pulled: u64,
}

impl BatchIndex {
    pub fn after(ledger: &Ledger) -> Self {
        Self {
            first: ledger.progress.stored,
            batches: VecDeque::new(),
            trimmed: ledger.reach(),
            pulled: 0,
        }
    }

    /// Adds the batch that the ledger has just recorded.
    pub fn add(
        &mut self,
        index: u64,
        ledger: &Ledger,
        (key, slices): (Option<SealKey>, Box<[(ShardId, u32)]>),
        blind_spots: Vec<BlindSpot>,
    ) {
        self.batches.push_back(Stored {
            index,
            promised: ledger.progress.promised,
            last: ledger.reach().unwrap_or(0),
            bytes: slices.iter().map(|(_, len)| *len as usize).sum(),
            key,
            slices,
            blind_spots,
            pulled_bytes: 0,
        });
    }

    pub fn trim(&mut self, before: Time) {
        while let Some(oldest) = self.batches.pop_front_if(|oldest| oldest.last < before) {
            (self.first, self.trimmed) = (self.first + 1, Some(oldest.last));
        }
    }

    pub fn oldest_index(&self) -> Option<u64> {
        self.batches.front().map(|oldest| oldest.index)
    }

    /// The number of the first wanted batch that tells of `base` or later.
    fn first_due(&self, wanted: &Range<u64>, base: Time) -> u64 {
        let passed = self.batches.partition_point(|batch| batch.last < base) as u64;
        wanted.start.max(self.first + passed)
    }

    /// What the source had promised before that batch, as far as is still known.
    fn promised_before(&self, number: u64) -> Option<Time> {
        Some(self.batches.get(number.checked_sub(self.first + 1)? as usize)?.promised)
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
    batch_indexes: &mut BTreeMap<SourceId, BatchIndex>,
    pull: &Pull,
    context: &mut Context,
) -> Result<(Pulled, Vec<Bytes>), Rejection> {
    let (mut sources, mut parts) = (Vec::new(), Vec::new());
    let mut room = context.view.map.shape.tuning.pulled_bytes();
    // A node waits for the source that is furthest behind, so that one gets the room first.
    let mut in_turn = Vec::from_iter(&pull.sources);
    in_turn.sort_by_cached_key(|(source, wanted)| {
        batch_indexes.get(source).and_then(|it| it.promised_before(it.first_due(wanted, pull.base)))
    });
    for (source, wanted) in in_turn {
        if room == 0 {
            break;
        }
        let Some(batch_index) = batch_indexes.get_mut(source) else { continue };
        if wanted.start < batch_index.first && batch_index.trimmed >= Some(pull.base) {
            return Ok((Pulled::Trimmed, Vec::new()));
        }
        let next_batch = batch_index.first_due(wanted, pull.base);
        let (batches, blind_spots) = Default::default();
        let mut pulled =
            PulledSource { source: *source, next_batch, promised: 0, batches, blind_spots };
        let (mut sent, mut walked, mut least) = (0, 0, None);
        let read_until =
            context.replica.reread_bytes() + disk_bytes(context) / pull.sources.len() as u64;
        while pulled.next_batch < wanted.end
            && pulled.promised < pull.until
            && (sent < pull.bytes as usize || Some(pulled.promised) < least)
            && sent < room
            && walked < WALK_BYTES
            && context.replica.reread_bytes() <= read_until
            && let Some(batch) =
                batch_index.batches.get((pulled.next_batch - batch_index.first) as usize)
        {
            least.get_or_insert(batch.promised.saturating_add(pull.least_span));
            pulled.promised = batch.promised;
            pulled.blind_spots.extend(&batch.blind_spots);
            sent += size_of_val(&batch.blind_spots[..]);
            let mut slices = Vec::new();
            let runs = select(batch, pull, &mut slices);
            if !runs.is_empty() {
                let listed = PulledBatch { key: batch.key, slices };
                sent += packed_bytes(&listed);
                pulled.batches.push(listed);
                let data = context.read_tail(batch.index, batch.bytes)?;
                let bytes = runs.iter().map(Range::len).sum::<usize>();
                parts.extend(runs.into_iter().map(|run| data.slice(run)));
                (sent, walked) = (sent + bytes, walked + batch.bytes);
                batch_index.count_pulled(pulled.next_batch, bytes);
            }
            pulled.next_batch += 1;
        }
        room = room.saturating_sub(sent);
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
        let mut batch_index = BatchIndex::default();
        for time in 0..4 {
            let mut ledger = Ledger::default();
            ledger.progress.last = Some(time);
            batch_index.add(10 + time, &ledger, (None, [(0, 3), (1, 4)].into()), Vec::new());
        }
        batch_index.trim(1);
        for (number, bytes, oldest) in
            [(1, 3, Some(11)), (2, 3, Some(11)), (2, 4, Some(13)), (1, 4, Some(13)), (3, 7, None)]
        {
            batch_index.count_pulled(number, bytes);
            assert_eq!(batch_index.oldest_unpulled_index(), oldest);
        }
    }
}
