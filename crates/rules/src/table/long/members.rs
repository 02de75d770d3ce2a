//! A set that knows when it last saw each member, with every operation in constant time.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hasher};
use std::sync::LazyLock;

use seine_model::Time;

use super::blob::Blob;
use super::chains::Chains;
use crate::table::Window;

/// A log up to this long is searched from end to end, and has no index.
const MAX_UNINDEXED: usize = 8;
const SLOT_BYTES: usize = size_of::<(Time, Option<Blob>)>();
/// The log and the index double at once, which could take a node from room to far past its limit. So a
/// long one is always charged as if it had just done so, and its growth shows while it can be refused.
const DOUBLED_BYTES: usize = 2 * (SLOT_BYTES + Chains::SLOT_BYTES);
const LEAST_CHARGED_AHEAD: usize = 1 << 16;

#[derive(Default)]
pub struct Members {
    /// Oldest first. A member that is seen again moves to the back and leaves a hole, which is
    /// never at the front.
    log: VecDeque<(Time, Option<Blob>)>,
    /// The serial number of the log's first slot. It wraps.
    first: u32,
    len: u32,
    /// Without room while the log is short.
    index: Chains,
    blob_bytes: usize,
}

impl Members {
    #[inline]
    pub fn len(&self) -> usize {
        self.len as usize
    }

    /// Oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (Time, &[u8])> {
        self.log.iter().filter_map(|(time, member)| Some((*time, member.as_deref()?)))
    }

    pub fn contains(&self, member: &[u8]) -> bool {
        self.position(member, self.hash(member)).is_some()
    }

    /// Keeps the newest `keep` members, and returns how many there are.
    #[inline]
    pub fn add(&mut self, now: Time, member: &[u8], keep: u64) -> usize {
        let hash = self.hash(member);
        match self.position(member, hash) {
            Some(at) if at + 1 == self.log.len() => self.log[at].0 = now,
            found => {
                if let Some(at) = found {
                    self.take(at);
                }
                while u64::from(self.len) >= keep {
                    self.take(0);
                }
                self.push(now, member, hash);
            }
        }
        self.len()
    }

    /// Returns how many members are left.
    pub fn remove(&mut self, member: &[u8]) -> usize {
        if let Some(at) = self.position(member, self.hash(member)) {
            self.take(at);
        }
        self.len()
    }

    #[inline]
    pub(in crate::table) fn trim(&mut self, window: Window) {
        if self.log.back().is_some_and(|(time, _)| !window.holds(*time)) {
            *self = Self::default();
        }
        while self.log.front().is_some_and(|(time, _)| !window.holds(*time)) {
            self.take(0);
        }
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        let held = self.log.capacity() * SLOT_BYTES + self.index.heap_bytes();
        let is_large = self.log.len() >= LEAST_CHARGED_AHEAD;
        held.max(usize::from(is_large) * self.log.len() * DOUBLED_BYTES) + self.blob_bytes
    }

    /// Only the index needs it.
    #[inline]
    fn hash(&self, member: &[u8]) -> u64 {
        if self.index.room() == 0 { 0 } else { hash(member) }
    }

    #[inline]
    fn position(&self, member: &[u8], hash: u64) -> Option<usize> {
        let is_at = |at: usize| self.log[at].1.as_deref().is_some_and(|own| own == member);
        if self.index.room() == 0 {
            return (0..self.log.len()).find(|&at| is_at(at));
        }
        self.index.find(hash, self.first..self.first.wrapping_add(self.log.len() as u32), is_at)
    }

    #[inline]
    fn take(&mut self, at: usize) {
        let Some(member) = self.log[at].1.take() else { return };
        self.len -= 1;
        self.blob_bytes -= member.heap_bytes();
        while self.log.front().is_some_and(|(_, member)| member.is_none()) {
            self.log.pop_front();
            self.first = self.first.wrapping_add(1);
        }
    }

    #[inline]
    fn push(&mut self, time: Time, member: &[u8], hash: u64) {
        let serial = self.first.wrapping_add(self.log.len() as u32);
        let member = Blob::new(member);
        self.len += 1;
        self.blob_bytes += member.heap_bytes();
        self.log.push_back((time, Some(member)));
        let outgrown = self.log.len() > self.index.room().max(MAX_UNINDEXED);
        if outgrown || self.log.len() > 2 * self.len() + 1 {
            self.rebuild();
        } else if self.index.room() > 0 {
            self.index.push(hash, serial);
        }
    }

    /// Closes the holes. Its cost is less than that of the operations which made them.
    #[cold]
    fn rebuild(&mut self) {
        self.log.retain(|(_, member)| member.is_some());
        self.log.shrink_to(4 * self.log.len());
        self.first = 0;
        self.index = Chains::default();
        if self.log.len() <= MAX_UNINDEXED {
            return;
        }
        let mut index = Chains::with_room(self.log.len() * 5 / 4);
        for (serial, (_, member)) in (0..).zip(self.iter()) {
            index.push(hash(member), serial);
        }
        self.index = index;
    }
}

/// Seeded afresh in each process, since attackers choose the members. It never reaches an output.
#[inline]
fn hash(bytes: &[u8]) -> u64 {
    static SEEDED: LazyLock<foldhash::quality::SeedableRandomState> = LazyLock::new(|| {
        let seed = std::hash::RandomState::new().hash_one(0);
        foldhash::quality::SeedableRandomState::with_seed(
            seed,
            foldhash::SharedSeed::global_random(),
        )
    });
    let mut hasher = SEEDED.build_hasher();
    hasher.write(bytes);
    hasher.finish()
}
