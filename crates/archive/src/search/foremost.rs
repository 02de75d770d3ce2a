//! The first or the newest records of an answer. A file is sorted by client, and has only some shards, so no
//! order of reading brings them first.

use std::sync::atomic::{AtomicU64, Ordering};

use seine_history::{Packed, Packer, Record};
use seine_inquiry::{Only, Question};
use seine_model::Time;

use super::scan::PIECE_BYTES;

/// The last place that a record can still take. It only spares work.
pub(super) struct Cutoff {
    only: Option<Only>,
    rank: AtomicU64,
}

impl Cutoff {
    pub fn new(question: &Question) -> Self {
        let only = if let Question::Flows { only, .. } = question { *only } else { None };
        Self { only, rank: u64::MAX.into() }
    }

    fn rank(&self, start: Time) -> u64 {
        if matches!(self.only, Some(Only::Newest(_))) { !start } else { start }
    }

    /// Whether one that starts from `first` through `last` can.
    pub fn admits(&self, first: Time, last: Time) -> bool {
        self.rank(first).min(self.rank(last)) <= self.rank.load(Ordering::Relaxed)
    }
}

pub(super) struct Foremost<'a> {
    cutoff: &'a Cutoff,
    most: usize,
    held: Vec<Packed>,
    count: usize,
}

impl<'a> Foremost<'a> {
    pub fn new(cutoff: &'a Cutoff) -> Option<Self> {
        let (Only::First(most) | Only::Newest(most)) = cutoff.only?;
        Some(Self { cutoff, most, held: Vec::new(), count: 0 })
    }

    pub fn take(&mut self, records: Packed) {
        self.count += records.len();
        self.held.push(records);
        if self.count > self.most.saturating_mul(2) {
            self.thin();
        }
    }

    fn thin(&mut self) {
        let mut records = Vec::<Record>::from_iter(self.held.iter().flat_map(Packed::iter));
        records.sort_by_key(|it| self.cutoff.rank(it.start));
        if let Some(dropped) = records.get(self.most) {
            self.cutoff.rank.store(self.cutoff.rank(dropped.start), Ordering::Relaxed);
        }
        records.truncate(self.most);
        let (mut packer, mut pieces) = (Packer::default(), Vec::new());
        for record in &records {
            packer.push(record);
            pieces.extend((packer.bytes() > PIECE_BYTES).then(|| packer.cut()));
        }
        pieces.extend((packer.bytes() > 0).then(|| packer.finish()));
        (self.count, self.held) = (records.len(), pieces);
    }

    pub fn finish(mut self) -> Vec<Packed> {
        self.thin();
        self.held
    }
}
