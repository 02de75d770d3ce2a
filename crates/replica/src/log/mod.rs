//! A replica's log and snapshot, in memory and on disk.

mod entry_cache;
mod excerpts;
mod file_name;
mod metadata;
mod perusal;
mod read_cache;
mod record;
mod salvage;
mod segment;
mod snapshot;
mod v1;
mod wal;

use std::ops::RangeInclusive;
use std::{collections::BTreeSet, io, time::Duration};

use bytes::Bytes;
use entry_cache::EntryCache;
pub use excerpts::Excerpt;
use file_name::FileName;
use metadata::LogMetadata;
pub use perusal::peruse;
use read_cache::ReadCache;
use record::{REWRITE_KIND, RecordFile};
use salvage::Salvage;
pub use segment::HardState;
pub use snapshot::SnapshotHead;
use snapshot::{SnapshotFile, SnapshotWriter};
use wal::Wal;

use crate::{
    Config, Disk, Error,
    membership::Membership,
    position::{Entry, Position},
};

/// How much is read from disk for one old entry, in the hope that the next is wanted too.
const READ_AHEAD_BYTES: usize = 64 << 10;
/// A read of the disk takes about as long for this part of a chunk as for any less.
const SHORT_READS_IN_CHUNK: usize = 16;
const TRIAL_BYTES: usize = 4 << 10;

pub struct LogStore {
    disk: Box<dyn Disk>,
    metadata: LogMetadata,
    wal: Wal,
    /// The entries after this index are only in `newest`.
    written: u64,
    newest: EntryCache,
    read_ahead: EntryCache,
    read_cache: ReadCache,
    pub reread_bytes: u64,
    short_read_bytes: usize,
    pub cache_bytes: usize,
    snapshot: Option<SnapshotFile>,
    saving: Option<SnapshotWriter>,
    /// Files in which the disk could not read all. While there are any, nothing may be written.
    unreadable: BTreeSet<String>,
    /// Where the log ended when they were whole, if that is known.
    pub former_end: Option<Position>,
    /// The disk was too full to rewrite its outdated files. It takes no entry, but the others need to
    /// hear how long its log is.
    awaits_room: bool,
    /// A moving average.
    sync_time: Duration,
    #[cfg(feature = "planted-bugs")]
    sync_late: bool,
}

impl LogStore {
    /// Checks every file, drops what is damaged, and encrypts with the newest key what is not.
    /// If any is [`unreadable`](Self::unreadable), it changes nothing. Also returns the snapshot's data.
    pub fn open(config: &Config, disk: Box<dyn Disk>) -> Result<(Self, Option<Bytes>), Error> {
        let (store, data) = Self::recover(config, disk)?;
        if store.unreadable().is_some() || !store.files().any(|it| it.is_outdated(&*store.disk)) {
            return Ok((store, data));
        }
        drop(data);
        tracing::info!(
            bytes = store.disk_bytes(),
            "encrypting a replica's files with the newest key"
        );
        let Self { mut disk, wal, snapshot, .. } = store;
        let mut files = wal.files().chain(snapshot.iter().map(|snapshot| &snapshot.file));
        let rewrite = |file: &RecordFile| {
            if file.is_outdated(&*disk) { file.rewrite(&mut *disk) } else { Ok(()) }
        };
        let awaits_room = match files.try_for_each(rewrite) {
            Err(Error::Disk(error)) if error.kind() == io::ErrorKind::StorageFull => true,
            rewritten => rewritten.map(|()| false)?,
        };
        let (store, data) = Self::recover(config, disk)?;
        Ok((Self { awaits_room, ..store }, data))
    }

    fn recover(config: &Config, mut disk: Box<dyn Disk>) -> Result<(Self, Option<Bytes>), Error> {
        let mut salvage = Salvage::new(&mut *disk);
        let (snapshot, data) = SnapshotFile::recover(&mut salvage)?.unzip();
        let mut metadata = match &snapshot {
            Some(SnapshotFile { head, .. }) => LogMetadata::new(head.last, head.members.clone()),
            None => LogMetadata::new(Position::default(), Membership::founding(&config.founders)),
        };
        let mut wal = Wal::recover(&mut salvage, &mut metadata, config.segment_bytes)?;
        let unreadable = salvage.unreadable;
        let former_end = disk.noted_end().map(|end| end.max(metadata.last()));
        if unreadable.is_empty() && wal.commit_seen > metadata.last().index {
            if metadata.members_at(metadata.last().index).voters.iter().eq([&config.id]) {
                return Err(Error::Lost);
            }
            tracing::warn!(
                kept = metadata.last().index,
                "the log is damaged; peers will repair it"
            );
        }
        FileName::remove_others(&mut *disk, REWRITE_KIND, |_| false)?;
        if unreadable.is_empty() {
            SnapshotFile::repair(&mut *disk, snapshot.as_ref())?;
            wal.repair(&mut *disk)?;
        }
        let store = Self {
            disk,
            written: metadata.last().index,
            metadata,
            wal,
            newest: EntryCache::default(),
            read_ahead: EntryCache::default(),
            read_cache: ReadCache::default(),
            reread_bytes: 0,
            short_read_bytes: config.chunk_bytes / SHORT_READS_IN_CHUNK,
            cache_bytes: config.cache_bytes,
            snapshot,
            saving: None,
            unreadable,
            former_end,
            awaits_room: false,
            sync_time: Duration::ZERO,
            #[cfg(feature = "planted-bugs")]
            sync_late: config.acknowledge_before_sync,
        };
        Ok((store, data))
    }

    /// The first such file.
    pub fn unreadable(&self) -> Option<&String> {
        self.unreadable.first()
    }

    /// An index that the files showed to be committed when they were opened.
    pub fn commit_seen(&self) -> u64 {
        self.wal.commit_seen.max(self.wal.state.commit).max(self.metadata.base().index)
    }

    /// Copies what is kept of the unreadable files to new ones, and removes the others. The store
    /// must then be opened again.
    pub fn give_up_unreadable(&mut self) -> Result<(), Error> {
        let Self { disk, wal, snapshot, unreadable, .. } = self;
        for name in unreadable.iter() {
            let mut kept = wal.files().chain(snapshot.iter().map(|snapshot| &snapshot.file));
            match kept.find(|file| file.name.text == *name) {
                Some(file) => file.rewrite(&mut Salvage::new(&mut **disk))?,
                None => disk.remove(name)?,
            }
        }
        Ok(())
    }

    pub fn disk(&mut self) -> &mut dyn Disk {
        &mut *self.disk
    }

    pub fn set_segment_bytes(&mut self, bytes: u64) {
        self.wal.segment_bytes = bytes;
    }

    pub fn metadata(&self) -> &LogMetadata {
        &self.metadata
    }

    pub fn state(&self) -> HardState {
        self.wal.state
    }

    /// The end of the log on disk.
    pub fn durable(&self) -> Position {
        self.wal.last.max(self.metadata.base())
    }

    pub fn is_written(&self) -> bool {
        self.written == self.metadata.last().index
    }

    pub fn sync_time(&self) -> Duration {
        self.sync_time
    }

    pub fn disk_bytes(&self) -> u64 {
        self.files().map(|file| file.len).sum()
    }

    fn files(&self) -> impl Iterator<Item = &RecordFile> {
        self.wal.files().chain(self.snapshot.iter().map(|snapshot| &snapshot.file))
    }

    /// Adds an entry in memory, in place of any at or after its index.
    pub fn put(&mut self, index: u64, entry: Entry) {
        if index <= self.metadata.last().index {
            self.metadata.cut(self.position(index - 1));
            self.written = self.written.min(index - 1);
        }
        self.metadata.push(&entry);
        self.newest.put(index, entry);
    }

    /// The position of an entry that the log is known to hold.
    pub fn position(&self, index: u64) -> Position {
        self.metadata.position(index).expect("the index is in the log")
    }

    /// Makes all entries and `state` durable, with one sync.
    pub fn flush(&mut self, state: HardState) -> Result<(), Error> {
        #[cfg(feature = "planted-bugs")]
        if self.sync_late {
            self.wal.sync(&mut *self.disk)?;
            return self.write(state);
        }
        self.write(state)?;
        self.sync_time = (self.sync_time * 3 + self.wal.sync(&mut *self.disk)?) / 4;
        Ok(())
    }

    /// Tries one, to a file that the next opening would remove too.
    pub fn takes_a_write(&mut self) -> bool {
        let trial = FileName::new(REWRITE_KIND, 0).text;
        let written = self.disk.append(&trial, &[&[0; TRIAL_BYTES]]);
        self.disk.remove(&trial).and(written).is_ok()
    }

    fn check_room(&self) -> io::Result<()> {
        if self.awaits_room { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn write(&mut self, state: HardState) -> Result<(), Error> {
        self.check_room()?;
        if !self.is_written() && !self.disk.has_room_for_entries() {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        let previous = self.position(self.written);
        let entries = self.newest.from(self.written + 1).cloned();
        self.wal.write(&mut *self.disk, previous, entries, state)?;
        self.written = self.metadata.last().index;
        Ok(())
    }

    /// Frees the entries before `wanted` and those beyond the cache's size, but none after `through`.
    pub fn shrink_cache(&mut self, through: u64, wanted: u64) {
        let through = through.min(self.written);
        self.newest.shrink(0, through.min(wanted.saturating_sub(1)));
        self.newest.shrink(self.cache_bytes, through);
        self.read_cache.shrink(self.cache_bytes);
    }

    /// Entry `first`, which the log holds, and some after it that fit in `max_bytes`.
    pub fn entries(&mut self, first: u64, max_bytes: usize) -> Result<Vec<Entry>, Error> {
        let mut cached = self.newest.from(first);
        let Some(entry) = cached.next() else {
            return self.wal.read(&mut *self.disk, first, self.written, max_bytes);
        };
        let mut bytes = entry.weight_bytes();
        let fitting = cached.take_while(|entry| {
            bytes += entry.weight_bytes();
            bytes <= max_bytes
        });
        Ok([entry].into_iter().chain(fitting).cloned().collect())
    }

    /// An entry after the snapshot, and at or before `committed`.
    pub fn committed_entry(&mut self, index: u64, committed: u64) -> Result<Entry, Error> {
        if let Some(entry) = self.newest.from(index).chain(self.read_ahead.from(index)).next() {
            return Ok(entry.clone());
        }
        let last = committed.min(self.written);
        let mut entries =
            self.wal.read(&mut *self.disk, index, last, READ_AHEAD_BYTES)?.into_iter();
        let wanted = entries.next().ok_or(Error::NoEntry(index))?;
        self.read_ahead = EntryCache::default();
        entries.zip(index + 1..).for_each(|(entry, index)| self.read_ahead.put(index, entry));
        Ok(wanted)
    }

    /// The same for an entry that has been handed out, and that others may want next. It is the first of
    /// these committed ones, and those that fit in `max_bytes` with it are cached too.
    pub fn reread_entry(
        &mut self,
        committed: RangeInclusive<u64>,
        max_bytes: usize,
    ) -> Result<Entry, Error> {
        let index = *committed.start();
        if let Some(entry) = self.newest.from(index).next().or(self.read_cache.get(index)) {
            return Ok(entry.clone());
        }
        let entries = self.entries(index, max_bytes.min(self.cache_bytes / 4))?;
        let wanted = entries.first().cloned().ok_or(Error::NoEntry(index))?;
        for (index, entry) in committed.zip(entries) {
            self.reread_bytes += entry.data.len() as u64;
            if self.read_cache.get(index).is_none() {
                self.read_cache.put(index, entry, self.cache_bytes);
            }
        }
        Ok(wanted)
    }

    pub fn snapshot_head(&self) -> Option<&SnapshotHead> {
        self.snapshot.as_ref().map(|snapshot| &snapshot.head)
    }

    pub fn snapshot_block(&mut self, number: u64) -> Result<Bytes, Error> {
        self.snapshot.as_ref().ok_or(Error::NoEntry(0))?.read_block(&mut *self.disk, number)
    }

    /// The index of the snapshot that is being written.
    pub fn saving(&self) -> Option<u64> {
        self.saving.as_ref().map(|saving| saving.snapshot.head.last.index)
    }

    /// Starts to write a snapshot, if it is the newest. No other may be on its way.
    pub fn start_saving(&mut self, head: SnapshotHead, data: Bytes) {
        if head.last.index > self.metadata.base().index {
            self.saving = Some(SnapshotWriter::new(&*self.disk, head, data));
        }
    }

    /// Writes more of the snapshot. After the last step it takes the place of the log up to it, and
    /// its data is returned. All entries must have been flushed.
    pub fn save_some(&mut self, step_bytes: usize) -> Result<Option<Bytes>, Error> {
        let Some(mut saving) = self.saving.take() else { return Ok(None) };
        self.check_room()?;
        let is_whole = saving.step(&mut *self.disk, step_bytes).inspect_err(|_| {
            // Another group's snapshot may fit where this one does not.
            _ = self.disk.remove(&saving.snapshot.file.name.text);
        })?;
        if !is_whole {
            self.saving = Some(saving);
            return Ok(None);
        }
        let SnapshotHead { last: base, members, .. } = saving.snapshot.head.clone();
        if !self.metadata.holds(base) {
            self.newest = EntryCache::default();
        }
        self.newest.shrink(0, base.index);
        self.read_cache = ReadCache::default();
        self.metadata.rebase(base, members);
        self.written = self.metadata.last().index;
        self.wal.trim(&mut *self.disk, base.index, self.metadata.last())?;
        if let Some(old) = self.snapshot.replace(saving.snapshot) {
            old.remove(&mut *self.disk)?;
        }
        Ok(Some(saving.data))
    }
}

#[test]
fn an_outdated_log_opens_on_a_full_disk_and_takes_entries_once_there_is_room() {
    let (mut disk, config) = (crate::MemoryDisk::new(), Config::new(1, vec![1, 2, 3], 0));
    let state = HardState { term: 3, vote: 0, commit: 0 };
    let opening = [vec![1], crate::encoding::serialize(&(Position::default(), state))].concat();
    disk.append(&FileName::new(segment::KIND, 1).text, &[&v1::record(1, &opening)]).unwrap();
    for limit in [Some(disk.used_bytes()), None] {
        disk.set_limit(limit);
        let (mut store, _) = LogStore::open(&config, Box::new(disk.clone())).unwrap();
        assert_eq!(store.state(), state);
        assert_eq!(store.flush(HardState { term: 4, ..state }).is_ok(), limit.is_none());
    }
}
