//! The write-ahead log: a chain of segments.
//!
//! Nothing is overwritten. A segment replaces whatever older ones hold beyond the position that it
//! follows, so both a conflict with the leader and a snapshot from it just start a new segment.

use std::time::Duration;

use super::{
    file_name::FileName,
    metadata::LogMetadata,
    record::RecordFile,
    segment::{HardState, KIND, Record, Segment},
};
use crate::{
    Disk, Error,
    position::{Entry, Position},
};

/// Compaction closes the open segment once this fraction of a full one is dead, so that a group
/// with little data keeps little on disk.
const DEAD_FRACTION: u64 = 32;

#[derive(Default)]
pub struct Wal {
    segments: Vec<Segment>,
    pub segment_bytes: u64,
    last_number: u64,
    /// The end of the log on disk, and the state that was written last.
    pub last: Position,
    pub state: HardState,
    /// The highest commit index that recovery came across, also in what it dropped.
    pub commit_seen: u64,
}

impl Wal {
    /// Extends `metadata`, which is at the snapshot, with all that can be trusted.
    pub fn recover(
        disk: &mut dyn Disk,
        metadata: &mut LogMetadata,
        segment_bytes: u64,
    ) -> Result<Self, Error> {
        let names = FileName::list(disk, KIND)?;
        let last_number = names.last().map_or(0, |name| name.number);
        let mut wal = Self { segment_bytes, last_number, ..Self::default() };
        let mut opened = Vec::new();
        for name in &names {
            opened.extend(Segment::open(disk, name)?);
        }
        let base = metadata.base();
        let first = opened.iter().rposition(|(segment, _)| segment.previous.index <= base.index);
        let mut commit_seen = 0;
        let mut chain: Option<LogMetadata> = None;
        let mut broken = false;
        for (mut segment, state) in opened.into_iter().skip(first.unwrap_or(0)) {
            commit_seen = commit_seen.max(state.commit);
            let chain = chain.get_or_insert_with(|| LogMetadata::bare(segment.previous));
            broken |= first.is_none() || !chain.holds(segment.previous);
            if broken {
                commit_seen = commit_seen.max(segment.commit_beyond(disk)?);
                continue;
            }
            chain.cut(segment.previous);
            wal.state = state;
            segment.scan(disk, |record| match record {
                Record::Entry(entry) => chain.push(&entry),
                Record::State(state) => wal.state = state,
            })?;
            commit_seen = commit_seen.max(segment.commit_beyond(disk)?);
            wal.last = chain.last();
            wal.segments.push(segment);
        }
        if let Some(mut chain) = chain.filter(|_| first.is_some()) {
            chain.rebase(base, metadata.members_at(base.index).clone());
            *metadata = chain;
        }
        wal.commit_seen = commit_seen;
        Ok(wal)
    }

    /// Removes from the disk all that recovery left out.
    pub fn repair(&mut self, disk: &mut dyn Disk) -> Result<(), Error> {
        FileName::remove_others(disk, KIND, |number| {
            self.segments.binary_search_by_key(&number, |kept| kept.file.name.number).is_ok()
        })?;
        if let Some(open) = self.segments.last() {
            disk.truncate(&open.file.name.text, open.file.len)?;
        }
        self.sync(disk).map(drop)
    }

    /// Writes the entries that follow `previous`, then the state. They need a `sync`.
    pub fn write(
        &mut self,
        disk: &mut dyn Disk,
        mut previous: Position,
        entries: impl Iterator<Item = Entry>,
        state: HardState,
    ) -> Result<(), Error> {
        for entry in entries {
            let term = entry.term;
            self.segment_after(disk, previous)?.put(Record::Entry(entry));
            previous = Position { term, index: previous.index + 1 };
            self.last = previous;
        }
        if state != self.state {
            self.segment_after(disk, previous)?.put(Record::State(state));
            self.state = state;
        }
        self.append(disk)
    }

    pub fn sync(&mut self, disk: &mut dyn Disk) -> Result<Duration, Error> {
        disk.note_end(self.last);
        self.segments.last().map_or(Ok(Duration::ZERO), |open| Ok(disk.sync(&open.file.name.text)?))
    }

    /// Removes the segments that a snapshot at `base` makes useless. The log now ends at `last`.
    pub fn trim(&mut self, disk: &mut dyn Disk, base: u64, last: Position) -> Result<(), Error> {
        let dead_bytes = self.segments.last().map_or(0, |open| open.bytes_through(base));
        if last != self.last || dead_bytes >= self.segment_bytes / DEAD_FRACTION {
            self.start_segment(disk, last)?;
            self.append(disk)?;
            self.sync(disk)?;
        }
        let first = self.segments.iter().rposition(|segment| segment.previous.index <= base);
        for segment in self.segments.drain(..first.unwrap_or(0)) {
            disk.retire(&segment.file.name.text, segment.file.len)?;
        }
        Ok(())
    }

    /// Reads entry `first`, which is on disk, and some after it up to `last` that fit in `max_bytes`.
    pub fn read(
        &self,
        disk: &mut dyn Disk,
        first: u64,
        mut last: u64,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, Error> {
        for segment in self.segments.iter().rev() {
            if segment.previous.index < first {
                return segment.read(disk, first, last, max_bytes);
            }
            last = last.min(segment.previous.index);
        }
        Err(Error::NoEntry(first))
    }

    /// The same as [`Segment::bare_end`] for an entry that is on disk, with its file.
    pub fn bare_end(&self, index: u64, len: usize) -> Option<(&RecordFile, u64)> {
        let segment = self.segments.iter().rfind(|segment| segment.previous.index < index)?;
        Some((&segment.file, segment.bare_end(index, len)?))
    }

    pub fn files(&self) -> impl Iterator<Item = &RecordFile> {
        self.segments.iter().map(|segment| &segment.file)
    }

    fn segment_after(
        &mut self,
        disk: &mut dyn Disk,
        previous: Position,
    ) -> Result<&mut Segment, Error> {
        let has_room = self.segments.last().is_some_and(|open| open.file.len < self.segment_bytes);
        if !has_room || previous != self.last {
            self.start_segment(disk, previous)?;
        }
        Ok(self.segments.last_mut().expect("a segment is open"))
    }

    fn start_segment(&mut self, disk: &mut dyn Disk, previous: Position) -> Result<(), Error> {
        // Only the newest segment is ever unsynced.
        if self.segments.last().is_some_and(|open| open.file.has_unwritten()) {
            self.append(disk)?;
            self.sync(disk)?;
        }
        self.last_number += 1;
        self.segments.push(Segment::create(disk, self.last_number, previous, self.state));
        self.last = previous;
        Ok(())
    }

    fn append(&mut self, disk: &mut dyn Disk) -> Result<(), Error> {
        self.segments.last_mut().map_or(Ok(()), |open| open.file.write(disk))
    }
}
