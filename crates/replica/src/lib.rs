//! One replica of a Raft group, with its log on disk.
#![allow(unused_variables)]

mod config;

use bytes::Bytes;
pub use config::{Config, MemberId};
use serde::{Deserialize, Serialize};
use std::{io, path::Path, time::Duration};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the disk failed: {0}")]
    Disk(#[from] io::Error),
    #[error("entry {0} is not committed, or is compacted")]
    NoEntry(u64),
}

pub trait Disk: Send {}
pub struct FileDisk;
impl Disk for FileDisk {}
impl FileDisk {
    pub fn open(directory: &Path) -> io::Result<Self> {
        todo!()
    }
}
#[derive(Clone, Default)]
pub struct MemoryDisk;
impl Disk for MemoryDisk {}
impl MemoryDisk {
    pub fn new() -> Self {
        Self
    }
    /// Loses or tears what was not synced. Drop the replica first.
    pub fn power_loss(&self, seed: u64) {
        todo!()
    }
    /// Flips a bit in some file. False if there is none.
    pub fn corrupt(&self, seed: u64) -> bool {
        todo!()
    }
    /// Writes that would pass the limit fail as on a full disk.
    pub fn set_limit(&self, bytes: Option<u64>) {
        todo!()
    }
    /// What each sync claims to have taken.
    pub fn set_sync_time(&self, time: Duration) {
        todo!()
    }
    /// Makes one operation fail, after this many more have worked.
    pub fn fail_after(&self, operations: u64) {
        todo!()
    }
    pub fn deep_copy(&self) -> Self {
        todo!()
    }
    /// Takes the files of `copy`. A new disk as the copy wipes this one.
    pub fn roll_back(&self, copy: &Self) {
        todo!()
    }
    pub fn used_bytes(&self) -> u64 {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Committed {
    Snapshot {
        index: u64,
        data: Bytes,
    },
    /// Indexes have gaps: the group's own entries are not handed out.
    Entry {
        index: u64,
        data: Bytes,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub term: u64,
    pub leader: Option<MemberId>,
    pub voters: Vec<MemberId>,
    pub learners: Vec<MemberId>,
    /// The members that answer and hold nearly all of the log. Only the leader knows.
    pub caught_up: Vec<MemberId>,
    /// Has not yet got back all that it may have held before it started.
    pub rejoining: bool,
    pub commit_index: u64,
    pub last_index: u64,
    pub snapshot_index: u64,
    pub disk_bytes: u64,
}

pub struct Replica;
impl Replica {
    pub fn open(config: Config, disk: Box<dyn Disk>, now: Duration) -> Result<Self, Error> {
        todo!()
    }
    pub fn handle(&mut self, now: Duration, from: MemberId, message: Bytes) {
        todo!()
    }
    pub fn peer_down(&mut self, now: Duration, peer: MemberId) {
        todo!()
    }
    /// `data` must not be empty.
    pub fn propose(&mut self, data: Bytes) -> Option<u64> {
        todo!()
    }
    /// A message is its parts end to end, so that entries are never copied.
    pub fn drive(
        &mut self,
        now: Duration,
        send: &mut dyn FnMut(MemberId, Vec<Bytes>),
    ) -> Result<(), Error> {
        todo!()
    }
    pub fn deadline(&self) -> Duration {
        todo!()
    }
    pub fn poll_committed(&mut self) -> Result<Option<Committed>, Error> {
        todo!()
    }
    pub fn read(&mut self, index: u64) -> Result<Bytes, Error> {
        todo!()
    }
    pub fn compact(&mut self, index: u64, snapshot: Bytes) -> Result<(), Error> {
        todo!()
    }
    pub fn leading(&self) -> Option<u64> {
        todo!()
    }
    pub fn leader(&self) -> Option<MemberId> {
        todo!()
    }
    pub fn want_members(&mut self, wanted: &[MemberId]) {
        todo!()
    }
    pub fn status(&self) -> Status {
        todo!()
    }
}
