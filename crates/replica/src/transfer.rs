//! Moves a snapshot from the leader to a follower, block by block.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;

use crate::log::SnapshotHead;

/// The most blocks that are sent beyond the last acknowledged, and so held out of order.
const MAX_BLOCKS_AHEAD: u64 = 64;

pub struct SnapshotSender {
    pub index: u64,
    blocks: u64,
    block_bytes: u64,
    acknowledged: u64,
    next: u64,
    moved_at: Duration,
}

impl SnapshotSender {
    pub fn new(head: &SnapshotHead, now: Duration) -> Self {
        Self {
            index: head.last.index,
            blocks: head.blocks(),
            block_bytes: head.block_bytes.into(),
            acknowledged: 0,
            next: 0,
            moved_at: now,
        }
    }

    /// True once the follower has every block. The count falls if it had to start again.
    pub fn acknowledge(&mut self, now: Duration, blocks: u64) -> bool {
        if blocks > self.acknowledged {
            self.moved_at = now;
        }
        self.acknowledged = blocks.min(self.blocks);
        self.next = self.next.max(self.acknowledged);
        self.acknowledged == self.blocks
    }

    /// The block to send now, if any. After `patience` with no progress it goes back to the first
    /// that is missing, or to the last, to learn whether the follower still has them all.
    pub fn next_block(
        &mut self,
        now: Duration,
        patience: Duration,
        window_bytes: usize,
    ) -> Option<u64> {
        let window_blocks = (window_bytes as u64 / self.block_bytes).clamp(1, MAX_BLOCKS_AHEAD);
        if now >= self.moved_at + patience {
            (self.next, self.moved_at) = (self.acknowledged.min(self.blocks - 1), now);
        }
        let block = self.next;
        (block < self.blocks.min(self.acknowledged + window_blocks)).then(|| {
            self.next += 1;
            block
        })
    }
}

pub struct SnapshotReceiver {
    /// Two leaders' snapshots of one index need not be the same bytes.
    pub term: u64,
    pub head: SnapshotHead,
    pub blocks: u64,
    pub data: Vec<u8>,
    early: BTreeMap<u64, Bytes>,
}

impl SnapshotReceiver {
    pub fn new(term: u64, head: SnapshotHead) -> Self {
        Self { term, head, blocks: 0, data: Vec::new(), early: BTreeMap::new() }
    }

    pub fn add(&mut self, number: u64, block: Bytes) {
        if (self.blocks..self.blocks + MAX_BLOCKS_AHEAD).contains(&number) {
            self.early.insert(number, block);
        }
        while let Some(block) = self.early.remove(&self.blocks) {
            self.data.extend_from_slice(&block);
            self.blocks += 1;
        }
    }

    pub fn is_whole(&self) -> bool {
        self.blocks == self.head.blocks()
    }
}
