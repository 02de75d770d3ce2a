//! One file of the write-ahead log.
//!
//! It opens with the position that it follows. What comes after is consecutive entries, with a
//! record of Raft's hard state wherever that changed.

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use super::record::File;
use crate::{
    Disk, Error,
    parts::{Parts, serialize},
    position::{Entry, Position},
};

pub const KIND: &str = "log";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Record {
    Entry(Entry),
    State(HardState),
}

pub struct Segment {
    pub file: File,
    pub previous: Position,
    /// Where the opening record ends, and then each entry: four bytes of memory for an entry.
    ends: Vec<u32>,
    pub len: u64,
}

impl Segment {
    pub fn create(number: u64, previous: Position, state: HardState, out: &mut Parts) -> Self {
        let file = File::new(KIND, number);
        file.put_first(out, &(previous, state));
        Self { file, previous, ends: vec![out.len() as u32], len: out.len() as u64 }
    }

    /// Reads only the opening record. None if that is damaged.
    pub fn open(disk: &mut dyn Disk, file: &File) -> Result<Option<(Self, HardState)>, Error> {
        Ok(file.read_first(disk)?.map(|((previous, state), end)| {
            (Self { file: file.clone(), previous, ends: vec![end as u32], len: end as u64 }, state)
        }))
    }

    /// Reads the records of a segment just opened, up to the first that is damaged. Returns the
    /// highest commit index that can be found beyond that.
    pub fn scan(
        &mut self,
        disk: &mut dyn Disk,
        mut each: impl FnMut(Record),
    ) -> Result<u64, Error> {
        let mut rest =
            disk.read(&self.file.name, self.len, u32::MAX as usize - self.len as usize)?;
        let file_len = self.len + rest.len() as u64;
        while let Some(record) = self.take(&mut rest) {
            self.len = file_len - rest.len() as u64;
            if matches!(record, Record::Entry(_)) {
                self.ends.push(self.len as u32);
            }
            each(record);
        }
        let mut commit = 0;
        while !rest.is_empty() {
            if let Some(Record::State(state)) = self.take(&mut rest) {
                commit = state.commit;
            }
        }
        Ok(commit)
    }

    pub fn put(&mut self, out: &mut Parts, record: Record) {
        let (before, head) = (out.len(), serialize(&record));
        match &record {
            Record::Entry(entry) => self.file.put(out, &head, &entry.data),
            Record::State(_) => self.file.put(out, &head, &Bytes::new()),
        }
        self.len += (out.len() - before) as u64;
        if matches!(record, Record::Entry(_)) {
            self.ends.push(self.len as u32);
        }
    }

    /// Reads entry `first`, and those after it up to `last` that fit in `max_bytes`.
    pub fn read(
        &self,
        disk: &mut dyn Disk,
        first: u64,
        last: u64,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, Error> {
        let ends = &self.ends[self.slot(first - 1)..=self.slot(last)];
        let fitting = ends[1..].partition_point(|&end| (end - ends[0]) as usize <= max_bytes);
        let count = fitting.max(1);
        let mut rest =
            disk.read(&self.file.name, ends[0].into(), (ends[count] - ends[0]) as usize)?;
        let mut entries = Vec::with_capacity(count);
        while entries.len() < count {
            if let Record::Entry(entry) = self.take(&mut rest).ok_or_else(|| self.file.corrupt())? {
                entries.push(entry);
            }
        }
        Ok(entries)
    }

    /// How much of the file is taken by entries up to `index`.
    pub fn bytes_through(&self, index: u64) -> u64 {
        self.ends[self.slot(index)].into()
    }

    fn slot(&self, index: u64) -> usize {
        (index.saturating_sub(self.previous.index) as usize).min(self.ends.len() - 1)
    }

    fn take(&self, bytes: &mut Bytes) -> Option<Record> {
        let mut body = self.file.take(bytes)?;
        let (mut record, data) = postcard::take_from_bytes(&body).ok()?;
        if let Record::Entry(entry) = &mut record {
            body.advance(body.len() - data.len());
            entry.data = body;
        }
        Some(record)
    }
}
