//! Runs of refused frames, and a ledger's list of the newest ones.

use std::collections::VecDeque;

use seine_capture::Refusal;
use seine_detect::{Share, Spared};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// What a source's ingress lists for its receipt. Older refusals are only counted.
const MOST_LISTED_BYTES: usize = 128 << 20;
/// A larger run is not joined by the next, since the list is trimmed by whole runs.
const MOST_RUN_BYTES: usize = 32 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefusedRun {
    pub first: u64,
    pub frames: u64,
    pub reason: Refusal,
    /// Without one, all its frames were refused.
    #[serde(default)]
    pub share: Option<Box<Share>>,
}

impl RefusedRun {
    pub fn whole(first: u64, frames: u64, reason: Refusal) -> Self {
        Self { first, frames, reason, share: None }
    }

    /// The frames that were refused.
    pub fn count(&self) -> u64 {
        self.share.as_ref().map_or(self.frames, |share| share.count)
    }

    fn bytes(&self) -> usize {
        let of_share = |it: &Share| {
            size_of::<Share>()
                + size_of_val(&*it.floods)
                + it.first_groups.len()
                + it.spared.bytes()
        };
        size_of::<Self>() + self.share.as_deref().map_or(0, of_share)
    }

    pub fn join(self, runs: &mut VecDeque<Self>) {
        let kind = |run: &Self| {
            (run.reason, run.share.as_ref().map(|it| (it.groups, it.floods(), it.reassembly)))
        };
        match runs.back_mut() {
            Some(last)
                if last.first.checked_add(last.frames) == Some(self.first)
                    && kind(last) == kind(&self)
                    && last.bytes() < MOST_RUN_BYTES =>
            {
                if let Some((share, more)) = last.share.as_mut().zip(self.share) {
                    share.count = share.count.saturating_add(more.count);
                    share
                        .spared
                        .extend(more.spared.iter().map(|it| it.saturating_add(last.frames)));
                    share.spared.shrink_to_fit();
                }
                last.frames = last.frames.saturating_add(self.frames);
            }
            _ => runs.push_back(self),
        }
    }
}

/// It knows its size, so that it can be held to a bound.
#[derive(Clone, Debug, Default)]
pub struct RefusalList {
    runs: VecDeque<RefusedRun>,
    bytes: usize,
}

impl RefusalList {
    pub fn runs(&self) -> &VecDeque<RefusedRun> {
        &self.runs
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, run: RefusedRun) {
        let last = self.runs.len().saturating_sub(1);
        let bytes_from_last =
            |runs: &VecDeque<_>| runs.range(last..).map(RefusedRun::bytes).sum::<usize>();
        self.bytes -= bytes_from_last(&self.runs);
        run.join(&mut self.runs);
        self.bytes += bytes_from_last(&self.runs);
        self.trim_to(MOST_LISTED_BYTES);
    }

    /// Drops the oldest. The newest stays, since the next file may take a frame of it back.
    pub fn trim_to(&mut self, bytes: usize) {
        while self.bytes > bytes && self.runs.len() > 1 {
            self.bytes -= self.runs.pop_front().map_or(0, |run| run.bytes());
        }
        if self.runs.len() < self.runs.capacity() / 4 {
            self.runs.shrink_to(2 * self.runs.len());
        }
    }

    pub(crate) fn take_back_last(&mut self, frames: u64) {
        self.runs.back_mut().into_iter().for_each(|run| run.frames -= frames);
        self.bytes -= self.runs.pop_back_if(|run| run.frames == 0).map_or(0, |run| run.bytes());
    }
}

/// A run as a ledger is stored. Up to format 8, its share lists the spared frames one by one.
#[derive(Serialize, Deserialize)]
struct StoredRun {
    first: u64,
    frames: u64,
    reason: Refusal,
    #[serde(default)]
    share: Option<Box<Share>>,
    #[serde(default)]
    spared_words: Vec<u64>,
}

impl Serialize for RefusalList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.runs.iter().map(|run| {
            let RefusedRun { first, frames, reason, mut share } = run.clone();
            let spared =
                share.as_mut().map(|it| std::mem::take(&mut it.spared)).unwrap_or_default();
            StoredRun { first, frames, reason, share, spared_words: spared.words().into() }
        }))
    }
}

impl<'de> Deserialize<'de> for RefusalList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let load = |StoredRun { first, frames, reason, mut share, spared_words }| {
            if let Some(share) = share.as_mut().filter(|_| !Vec::is_empty(&spared_words)) {
                share.spared = Spared::from_words(spared_words);
            }
            RefusedRun { first, frames, reason, share }
        };
        let runs = VecDeque::from_iter(Vec::deserialize(deserializer)?.into_iter().map(load));
        Ok(Self { bytes: runs.iter().map(RefusedRun::bytes).sum(), runs })
    }
}

#[test]
fn spared_frames_take_bits_in_memory_and_in_a_snapshot() {
    use crate::wire::{pack, unpack};

    let mut list = RefusalList::default();
    for first in (0..20).map(|batch| 1 + batch * 100_000) {
        let mut share = Share { count: 25_000, ..Share::default() };
        share.spared.extend((0..100_000).filter(|offset| offset % 4 != 0));
        list.add(RefusedRun {
            share: Some(share.into()),
            ..RefusedRun::whole(first, 100_000, Refusal::Overload)
        });
    }
    let packed = pack(&list);
    assert!(list.bytes().max(packed.len()) < 1_000_000, "{} and {}", list.bytes(), packed.len());
    let (read, _): (RefusalList, _) = unpack(&packed).unwrap();
    assert!(read.runs == list.runs && read.bytes == list.bytes);
    list.trim_to(100_000);
    assert!(list.bytes() <= 100_000 && list.runs.back() == read.runs.back());
}
