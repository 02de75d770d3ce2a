//! Hands a table's short records over to the [`Shelves`], where many of them are alike.

use seine_model::Time;
use seine_rows::{Entry, PUTS_AHEAD, Packing, SAMPLED};

use super::record::{BRIEF_ITEM_BYTES, HEAD_BYTES, Record};
use super::shelves::{Shelves, Stems, row_key};
use super::{Spec, Table};

/// Few in tests, so that they meet it.
const LEAST_KEYS: usize = if cfg!(test) { 2 } else { Packing::LEAST_KEYS };
/// One sweep reads so many records, and so many more for each that is new since the last. So its pause
/// is in proportion to the updates before it, and packing still overtakes any flood.
const STEP_RECORDS: usize = if cfg!(test) { 8 } else { 8_192 };
const READ_PER_NEW_RECORD: usize = 3;

impl Table {
    /// Returns false if it has more to pack than one sweep may.
    pub(super) fn pack(&mut self, rows: &mut Shelves, spec: &Spec, now: Time) -> bool {
        if self.to_pack == 0 && self.packing.is_due(self.log.records, LEAST_KEYS, !rows.is_empty())
        {
            (self.to_pack, self.packing.kept) = (self.log.chunks.len(), self.log.records);
        }
        if self.to_pack > 0 && (self.log.records == 0 || !self.is_alike(rows, spec, now)) {
            self.to_pack = 0;
        }
        let new = self.log.records.saturating_sub(self.packing.kept);
        let mut to_read = STEP_RECORDS + READ_PER_NEW_RECORD * new;
        while self.to_pack > 0 && to_read > 0 {
            self.to_pack -= 1;
            let Some(chunk) = self.pop_if(|_| true) else { continue };
            to_read = to_read.saturating_sub(chunk.records);
            let stems = |ahead| chunk.records().skip(ahead).map(|it| Stems::of(it.1.key().bytes()));
            let (mut far, mut near) = (stems(2 * PUTS_AHEAD), stems(PUTS_AHEAD));
            self.keep_living(&chunk, spec, now, |record| {
                rows.prefetch(far.next().flatten(), near.next().flatten());
                entries(record, chunk.start, spec, now).is_some_and(|all| rows.put(all))
            });
            self.packing.kept = self.log.records;
        }
        if self.to_pack == 0 {
            self.fit_index();
        }
        self.has_rows = rows.memory_bytes_of(spec.identity) > 0;
        self.to_pack == 0
    }

    fn is_alike(&self, rows: &mut Shelves, spec: &Spec, now: Time) -> bool {
        let chunks = self.log.chunks.iter().step_by(self.log.chunks.len().div_ceil(SAMPLED));
        let step = chunks.clone().map(|chunk| chunk.records).sum::<usize>().div_ceil(SAMPLED);
        let records = chunks.flat_map(|chunk| chunk.records().map(|it| (it.1, chunk.start)));
        let first = |(record, start)| entries(record, start, spec, now)?.next();
        let sampled = Vec::from_iter(records.step_by(step.max(1)).map(first));
        rows.learn(spec.identity, Vec::from_iter(sampled.iter().flatten().copied()), sampled.len())
    }
}

/// What a record holds, unless it is long or has no stem.
#[inline]
fn entries<'a>(
    record: Record<'a>,
    chunk_start: Time,
    spec: &Spec,
    now: Time,
) -> Option<impl Iterator<Item = Entry<'a>> + Clone + use<'a>> {
    let head = record.head;
    let key = row_key(spec.identity, record.key().bytes()).filter(|_| !head.is_long())?;
    let (held, sum) = match head.is_brief() {
        true => {
            record.brief_held(chunk_start, spec, now).map(|_| (0..1, head.brief_item().into()))?
        }
        false => {
            let first = record.expired(spec, now);
            (first..head.count(), record.sum(first))
        }
    };
    // Several amounts are forgotten together, which their record sees when it is back.
    let is_forgettable = held.len() == 1 && (1..=spec.forget.amount.into()).contains(&sum);
    let lifetime =
        spec.lifetime_ns.min(if is_forgettable { spec.forget.after_ns } else { u64::MAX });
    Some(held.map(move |nth| {
        let (item, time) = match head.is_brief() {
            true => (
                &record.bytes[HEAD_BYTES - BRIEF_ITEM_BYTES..HEAD_BYTES],
                record.brief_time(chunk_start),
            ),
            false => (record.item(nth).bytes(), record.time(nth)),
        };
        Entry { key, item, time, lifetime }
    }))
}
