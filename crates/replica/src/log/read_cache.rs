//! The old entries that were last fetched from the disk for a reader. Readers come in crowds:
//! every node that inherits a lost shard replays the same part of a journal.

use std::collections::{BTreeMap, VecDeque};

use crate::position::Entry;

#[derive(Default)]
pub struct ReadCache {
    entries: BTreeMap<u64, Entry>,
    /// Their indexes, in the order in which they came.
    order: VecDeque<u64>,
    bytes: usize,
}

impl ReadCache {
    pub fn get(&self, index: u64) -> Option<&Entry> {
        self.entries.get(&index)
    }

    /// Adds an entry that is not here, and drops those that came first until `max_bytes` are left.
    pub fn put(&mut self, index: u64, entry: Entry, max_bytes: usize) {
        self.bytes += entry.weight_bytes();
        self.entries.insert(index, entry);
        self.order.push_back(index);
        self.shrink(max_bytes);
    }

    pub fn shrink(&mut self, max_bytes: usize) {
        while let Some(first) = self.order.pop_front_if(|_| self.bytes > max_bytes) {
            self.bytes -= self.entries.remove(&first).map_or(0, |entry| entry.weight_bytes());
        }
    }
}
