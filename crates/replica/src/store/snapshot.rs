//! A snapshot's file: a head, then blocks of equal length, each in a record of its own.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::record::{FRAME_BYTES, File};
use crate::{Disk, Error, membership::Membership, parts::Parts, position::Position};

const KIND: &str = "snapshot";
const MAX_SNAPSHOT_BYTES: u64 = 64 << 30;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotHead {
    pub last: Position,
    pub members: Membership,
    pub data_bytes: u64,
    pub block_bytes: u32,
}

impl SnapshotHead {
    pub fn is_valid(&self) -> bool {
        self.block_bytes > 0
            && self.data_bytes <= MAX_SNAPSHOT_BYTES
            && self.members.is_valid()
            && self.members.index <= self.last.index
    }

    /// An empty snapshot has one empty block, so that there is something to send.
    pub fn blocks(&self) -> u64 {
        self.data_bytes.div_ceil(self.block_bytes.into()).max(1)
    }

    pub fn block_len(&self, number: u64) -> Option<usize> {
        (number < self.blocks()).then(|| self.block_range(number).len())
    }

    fn block_range(&self, number: u64) -> Range<usize> {
        let start = number * u64::from(self.block_bytes);
        start as usize..self.data_bytes.min(start + u64::from(self.block_bytes)) as usize
    }
}

pub struct SnapshotFile {
    pub head: SnapshotHead,
    file: File,
    head_bytes: usize,
}

impl SnapshotFile {
    /// Finds the newest whole snapshot.
    pub fn recover(disk: &mut dyn Disk) -> Result<Option<(Self, Bytes)>, Error> {
        let files = File::list(disk, KIND)?;
        files.iter().rev().find_map(|file| Self::load(disk, file).transpose()).transpose()
    }

    /// Removes every snapshot but the one that was recovered.
    pub fn repair(disk: &mut dyn Disk, kept: Option<&Self>) -> Result<(), Error> {
        if let Some(kept) = kept {
            // The run that wrote it may have ended before the sync.
            disk.sync(&kept.file.name)?;
        }
        File::remove_others(disk, KIND, |number| {
            kept.is_some_and(|kept| kept.file.number == number)
        })
    }

    fn load(disk: &mut dyn Disk, file: &File) -> Result<Option<(Self, Bytes)>, Error> {
        let first = file.read_first::<SnapshotHead>(disk)?.filter(|(head, _)| head.is_valid());
        let Some((head, head_bytes)) = first else { return Ok(None) };
        let snapshot = Self { head, file: file.clone(), head_bytes };
        let mut data = Vec::new();
        for number in 0..snapshot.head.blocks() {
            match snapshot.read_block(disk, number) {
                Err(Error::Corrupt(_)) => return Ok(None),
                block => data.extend_from_slice(&block?),
            }
        }
        Ok(Some((snapshot, data.into())))
    }

    pub fn read_block(&self, disk: &mut dyn Disk, number: u64) -> Result<Bytes, Error> {
        let range = self.head.block_range(number);
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let offset = self.head_bytes + range.start + number as usize * FRAME_BYTES;
        let mut record = disk.read(&self.file.name, offset as u64, FRAME_BYTES + range.len())?;
        self.file.take(&mut record).ok_or_else(|| self.file.corrupt())
    }

    pub fn disk_bytes(&self) -> u64 {
        self.head_bytes as u64 + self.head.data_bytes + self.head.blocks() * FRAME_BYTES as u64
    }

    pub fn remove(self, disk: &mut dyn Disk) -> Result<(), Error> {
        Ok(disk.remove(&self.file.name)?)
    }
}

/// A snapshot on its way to the disk. It goes in steps, so that a large one does not stop the group.
pub struct Saving {
    pub snapshot: SnapshotFile,
    pub data: Bytes,
    next_block: u64,
}

impl Saving {
    pub fn new(head: SnapshotHead, data: Bytes) -> Self {
        let file = File::new(KIND, head.last.index);
        Self { snapshot: SnapshotFile { head, file, head_bytes: 0 }, data, next_block: 0 }
    }

    /// Writes and syncs about `step_bytes`. True once all is on disk.
    pub fn step(&mut self, disk: &mut dyn Disk, step_bytes: usize) -> Result<bool, Error> {
        let SnapshotFile { head, file, head_bytes } = &mut self.snapshot;
        let mut out = Parts::default();
        if self.next_block == 0 {
            file.put_first(&mut out, head);
            *head_bytes = out.len();
        }
        while self.next_block < head.blocks() {
            file.put(&mut out, &[], &self.data.slice(head.block_range(self.next_block)));
            self.next_block += 1;
            if out.len() >= step_bytes {
                break;
            }
        }
        disk.append(&file.name, &out.finish())?;
        disk.sync(&file.name)?;
        Ok(self.next_block == head.blocks())
    }
}
