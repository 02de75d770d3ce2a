//! One file of the write-ahead log.
//!
//! It opens with the position that it follows. What comes after is consecutive entries, and a
//! record of Raft's hard state wherever that has changed.

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use super::{file_name::FileName, record::RecordFile};
use crate::{
    Disk, Error,
    encoding::serialize,
    position::{Entry, Position},
};

pub const KIND: &str = "log";
/// A tag and three varints.
const MAX_STATE_BYTES: usize = 31;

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

impl Record {
    fn decode(mut body: Bytes) -> Option<Self> {
        let (mut record, data) = postcard::take_from_bytes(&body).ok()?;
        if let Self::Entry(entry) = &mut record {
            body.advance(body.len() - data.len());
            entry.data = body;
        }
        Some(record)
    }
}

pub struct Segment {
    pub file: RecordFile,
    pub previous: Position,
    /// Where the opening record ends, and then each entry: four bytes of memory for an entry.
    ends: Vec<u32>,
    /// The enveloped ends of entries, in order: where each ends, and its length.
    bare: Vec<(u32, u32)>,
}

impl Segment {
    pub fn create(disk: &dyn Disk, number: u64, previous: Position, state: HardState) -> Self {
        let file = RecordFile::create(disk, FileName::new(KIND, number), &(previous, state));
        Self::in_file(file, previous)
    }

    fn in_file(file: RecordFile, previous: Position) -> Self {
        Self { ends: vec![file.start as u32], bare: Vec::new(), file, previous }
    }

    /// Reads only the opening record. None if that is damaged.
    pub fn open(disk: &mut dyn Disk, name: &FileName) -> Result<Option<(Self, HardState)>, Error> {
        let opened = RecordFile::open(disk, name)?;
        Ok(opened.map(|(file, (previous, state))| (Self::in_file(file, previous), state)))
    }

    /// Reads the records of a segment just opened, up to the first that is damaged.
    pub fn scan(&mut self, disk: &mut dyn Disk, mut each: impl FnMut(Record)) -> Result<(), Error> {
        let mut len = self.file.start;
        let mut records = self.file.read(disk, len, u32::MAX as usize - len as usize)?;
        while let bare_bytes = records.bare_bytes()
            && let Some(record) = records.next().flatten().and_then(Record::decode)
        {
            len = records.offset();
            if matches!(record, Record::Entry(_)) {
                self.ends.push(len as u32);
                self.bare.extend((bare_bytes > 0).then_some((len as u32, bare_bytes as u32)));
            }
            each(record);
        }
        self.file.len = len;
        Ok(())
    }

    /// The highest commit index that can be found beyond what has been scanned.
    pub fn commit_beyond(&self, disk: &mut dyn Disk) -> Result<u64, Error> {
        let bodies = self.file.short_records(disk, self.file.len, MAX_STATE_BYTES)?;
        let commits = bodies.into_iter().filter_map(|body| match Record::decode(body)? {
            Record::State(state) => Some(state.commit),
            Record::Entry(_) => None,
        });
        Ok(commits.max().unwrap_or(0))
    }

    pub fn put(&mut self, record: Record) {
        let head = serialize(&record);
        match record {
            Record::Entry(entry) => {
                let bare_bytes = self.file.put_enveloped(head, entry.data, entry.envelope);
                self.ends.push(self.file.len as u32);
                self.bare
                    .extend((bare_bytes > 0).then_some((self.file.len as u32, bare_bytes as u32)));
            }
            Record::State(_) => self.file.put(head, Bytes::new()),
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
        let mut records = self.file.read(disk, ends[0].into(), (ends[count] - ends[0]) as usize)?;
        let mut entries = Vec::with_capacity(count);
        while entries.len() < count {
            let record = records.next().flatten().and_then(Record::decode);
            if let Record::Entry(entry) = record.ok_or_else(|| self.file.corrupt())? {
                entries.push(entry);
            }
        }
        Ok(entries)
    }

    /// Where the last `len` bytes of one of its entries begin, if they are its enveloped end.
    pub fn bare_end(&self, index: u64, len: usize) -> Option<u64> {
        let end = self.ends[self.slot(index)];
        self.bare.binary_search(&(end, len.try_into().ok()?)).ok()?;
        Some(u64::from(end) - len as u64)
    }

    /// How much of the file is taken by entries up to `index`.
    pub fn bytes_through(&self, index: u64) -> u64 {
        self.ends[self.slot(index)].into()
    }

    fn slot(&self, index: u64) -> usize {
        (index.saturating_sub(self.previous.index) as usize).min(self.ends.len() - 1)
    }
}
