//! Finds the slices that a worker node asks for in a source's stored batches.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use seine_detect::BlindSpot;
use seine_encryption::DataKey;
use seine_model::Time;

use super::previews::Previews;
use crate::group::state_machine::{Context, Excerpt, Rejection};
use crate::message::journal::{Pull, Pulled, PulledBatch, PulledSource, Requeued};
use crate::message::ledger::Ledger;
use crate::message::map::{ShardId, SourceId};
use crate::message::scout::PREVIEW;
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
    times: Range<Time>,
    key: Option<DataKey>,
    slices: Box<[(ShardId, u32)]>,
    blind_spots: Vec<BlindSpot>,
    bytes: usize,
    /// Workers pull each slice once, unless they recover.
    pulled_bytes: usize,
}

impl Stored {
    fn excerpt<'a>(&self, runs: &'a [Range<usize>]) -> Excerpt<'a> {
        Excerpt { index: self.index, end_bytes: self.bytes, runs }
    }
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
    /// Copies of batches from before the snapshot, each with the `last` of the batch before it. They
    /// wait here until all up to `first` have been replayed.
    early: BTreeMap<u64, (Stored, Option<Time>)>,
    /// The number of the batch in each entry that is needed. Copies put them out of order.
    entries: BTreeMap<u64, u64>,
    /// The newest entry whose batch has been trimmed.
    released: u64,
}

impl BatchIndex {
    pub fn after(ledger: &Ledger) -> Self {
        Self { first: ledger.progress.stored, trimmed: ledger.reach(), ..Self::default() }
    }

    /// Adds the batch that the ledger has just recorded.
    pub fn add(
        &mut self,
        index: u64,
        ledger: &Ledger,
        (key, slices): (Option<DataKey>, Box<[(ShardId, u32)]>),
        times: Range<Time>,
        blind_spots: Vec<BlindSpot>,
    ) {
        self.entries.insert(index, self.first + self.batches.len() as u64);
        self.batches.push_back(Stored {
            index,
            promised: ledger.progress.promised,
            last: ledger.reach().unwrap_or(0),
            bytes: slices.iter().map(|(_, len)| *len as usize).sum(),
            times,
            key,
            slices,
            blind_spots,
            pulled_bytes: 0,
        });
    }

    /// The batches in entries before `index` that reach `horizon`: each one's entry, number and size.
    pub fn ahead_of(&self, horizon: Time, index: u64) -> impl Iterator<Item = (u64, u64, usize)> {
        self.entries.range(..index).filter_map(move |(&index, &number)| {
            let batch = self.batches.get(number.checked_sub(self.first)? as usize)?;
            (batch.last >= horizon).then_some((index, number, batch.bytes))
        })
    }

    /// The same for the batches before this number, newest first.
    pub fn newest_before(&self, number: u64) -> impl Iterator<Item = (u64, u64, usize)> {
        let before = self.batches.iter().take(number.saturating_sub(self.first) as usize);
        before.enumerate().rev().map(|(nth, it)| (it.index, self.first + nth as u64, it.bytes))
    }

    pub fn describe(&self, source: SourceId, number: u64) -> Box<Requeued> {
        let place = (number - self.first) as usize;
        let Stored { promised, last, key, ref slices, ref blind_spots, .. } = self.batches[place];
        let last_before = place.checked_sub(1).map(|it| self.batches[it].last).or(self.trimmed);
        let (slices, blind_spots) = (slices.clone(), blind_spots.clone());
        let times = self.batches[place].times.clone();
        Box::new(Requeued {
            source,
            number,
            promised,
            last,
            last_before,
            times,
            key,
            slices,
            blind_spots,
        })
    }

    /// Notes that a batch has been copied to this entry.
    pub fn requeue(&mut self, index: u64, copy: Requeued, bytes: usize) {
        let Requeued {
            number, promised, last, last_before, times, key, slices, blind_spots, ..
        } = copy;
        let batch = Stored {
            index,
            promised,
            last,
            times,
            key,
            slices,
            blind_spots,
            bytes,
            pulled_bytes: 0,
        };
        let old_index = match number.checked_sub(self.first) {
            Some(place) => {
                let known = self.batches.get_mut(place as usize);
                known.map(|known| std::mem::replace(&mut known.index, index))
            }
            None => self.early.insert(number, (batch, last_before)).map(|(old, _)| old.index),
        };
        old_index.map(|old| self.entries.remove(&old));
        self.entries.insert(index, number);
        while let Some(next) = self.early.last_entry().filter(|it| it.key() + 1 == self.first) {
            let (batch, last_before) = next.remove();
            self.batches.push_front(batch);
            (self.first, self.trimmed) = (self.first - 1, last_before);
        }
    }

    pub fn trim(&mut self, before: Time) {
        while let Some(oldest) = self.early.first_entry().filter(|it| it.get().0.last < before) {
            self.entries.remove(&oldest.remove().0.index);
        }
        while let Some(oldest) = self.batches.pop_front_if(|oldest| oldest.last < before) {
            (self.first, self.trimmed) = (self.first + 1, Some(oldest.last));
            self.entries.remove(&oldest.index);
            self.released = self.released.max(oldest.index);
        }
    }

    pub fn oldest_index(&self) -> Option<u64> {
        self.entries.keys().next().copied()
    }

    pub fn released(&self) -> u64 {
        self.released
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

    /// Has the disk fetch so many bytes of the node's next pull, while the node works on this one.
    fn expect(&self, numbers: Range<u64>, mut bytes: usize, pull: &Pull, context: &mut Context) {
        let stored = |number: u64| self.batches.get((number - self.first) as usize);
        for batch in numbers.map_while(stored) {
            if bytes == 0 {
                break;
            }
            let runs = select((&batch.slices, batch.last), pull, &mut Vec::new());
            bytes = match context.replica.expect_excerpt(batch.excerpt(&runs)) {
                0 => 0,
                expected => bytes.saturating_sub(expected),
            };
        }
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
    previews: &Previews,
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
    for asked @ (source, wanted) in in_turn {
        if room == 0 {
            break;
        } else if source & PREVIEW != 0 {
            sources.push(previews.serve(asked, pull, &mut room, &mut parts));
            continue;
        }
        let Some(batch_index) = batch_indexes.get_mut(source) else { continue };
        if wanted.start < batch_index.first && batch_index.trimmed >= Some(pull.base) {
            return Ok((Pulled::Trimmed, Vec::new()));
        }
        let next_batch = batch_index.first_due(wanted, pull.base);
        let (batches, blind_spots) = Default::default();
        let mut pulled =
            PulledSource { source: *source, next_batch, promised: 0, batches, blind_spots };
        // The node's limit is for slices. Their lists take only the message's room.
        let (mut sent, mut lists, mut walked, mut least) = (0, 0, 0, None);
        let read_before = context.replica.reread_bytes();
        let read_until = read_before + disk_bytes(context) / pull.sources.len() as u64;
        while pulled.next_batch < wanted.end
            && pulled.promised < pull.until
            && (sent < pull.bytes as usize || Some(pulled.promised) < least)
            && sent + lists < room
            && walked < WALK_BYTES
            && context.replica.reread_bytes() <= read_until
            && let Some(batch) =
                batch_index.batches.get((pulled.next_batch - batch_index.first) as usize)
        {
            least.get_or_insert(batch.promised.saturating_add(pull.least_span));
            pulled.promised = batch.promised;
            pulled.blind_spots.extend(&batch.blind_spots);
            lists += size_of_val(&batch.blind_spots[..]);
            let mut slices = Vec::new();
            let runs = select((&batch.slices, batch.last), pull, &mut slices);
            if !runs.is_empty() {
                let listed = PulledBatch { key: batch.key, slices, times: batch.times.clone() };
                lists += packed_bytes(&listed);
                pulled.batches.push(listed);
                // A node that cannot open a slice asks again, and is then wary.
                parts.extend(context.read_excerpt(batch.excerpt(&runs), pull.is_wary)?);
                let bytes = runs.iter().map(Range::len).sum::<usize>();
                (sent, walked) = (sent + bytes, walked + batch.bytes);
                batch_index.count_pulled(pulled.next_batch, bytes);
            }
            pulled.next_batch += 1;
        }
        let read_bytes = (context.replica.reread_bytes() - read_before) as usize;
        batch_index.expect(pulled.next_batch..wanted.end, read_bytes, pull, context);
        room = room.saturating_sub(sent + lists);
        sources.push(pulled);
    }
    Ok((Pulled::Sources(sources), parts))
}

/// Lists the wanted slices of a batch, and returns the runs of bytes that hold them.
pub(super) fn select(
    (all, last): (&[(ShardId, u32)], Time),
    pull: &Pull,
    slices: &mut Vec<(ShardId, u32)>,
) -> Vec<Range<usize>> {
    let mut runs: Vec<Range<usize>> = Vec::new();
    let (mut wanted, mut end) = (pull.shards.iter().peekable(), 0);
    for &(shard, len) in all {
        let start = end;
        end += len as usize;
        while wanted.next_if(|(id, _)| *id < shard).is_some() {}
        let Some(&&(id, ahead)) = wanted.peek() else { break };
        if id == shard && last >= pull.base.saturating_add(ahead) {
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
    fn copies_in_any_order_bring_back_the_batches_from_before_a_snapshot() {
        let (mut whole, mut ledger) = (BatchIndex::default(), Ledger::default());
        for time in 0..4 {
            (ledger.progress.last, ledger.progress.stored) = (Some(time), time + 1);
            whole.add(10 + time, &ledger, (None, [(0, 3)].into()), 0..0, Vec::new());
        }
        for order in [&[1, 2, 3][..], &[3, 2, 1], &[2, 1, 3, 2], &[1, 1, 3, 2]] {
            let mut restored = BatchIndex::after(&ledger);
            for (index, &number) in (20..).zip(order) {
                restored.requeue(index, *whole.describe(0, number), 3);
            }
            let newest = |number| 20 + order.iter().rposition(|it| *it == number).unwrap() as u64;
            let found = Vec::from_iter(restored.batches.iter().map(|it| (it.last, it.index)));
            assert_eq!(found, [1, 2, 3].map(|number| (number, newest(number))));
            assert_eq!((restored.first, restored.trimmed), (1, Some(0)));
            assert_eq!(restored.oldest_index(), (1..=3).map(newest).min());
            restored.trim(4);
            assert_eq!(restored.oldest_index(), None);
        }
    }

    #[test]
    fn a_batch_is_expected_until_it_or_a_later_one_is_pulled_in_full() {
        let mut batch_index = BatchIndex::default();
        for time in 0..4 {
            let mut ledger = Ledger::default();
            ledger.progress.last = Some(time);
            batch_index.add(10 + time, &ledger, (None, [(0, 3), (1, 4)].into()), 0..0, Vec::new());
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
