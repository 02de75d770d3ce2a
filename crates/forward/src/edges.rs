//! Which alerts a file holds, from its first and last whole lines.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::FileExt;

use rustix::fs::{Advice, fadvise};
use seine_cluster::{LogMark, Origin};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::record::{FileId, Record};

/// It holds a whole line and a torn one. The most evidence that a rule can give prints as 5 MB.
const EDGE_BYTES: u64 = 16 << 20;
/// More than one write holds.
const UNSYNCED_BYTES: u64 = 32 << 20;
pub(crate) const LINE_START: &[u8] = br#"{"timestamp":""#;

/// Tells one saved alert from any other, also from another cluster's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub offset: u64,
    saved_at: String,
}

impl Mark {
    pub fn of(line: &[u8]) -> Option<Self> {
        let record: Value = serde_json::from_slice(line).ok()?;
        let field = |name| record["alert"]["metadata"][name][0].as_str();
        let offset = field("log_offset")?.parse().ok().filter(|offset| *offset < u64::MAX)?;
        Some(Self { offset, saved_at: field("saved_at")?.into() })
    }

    pub fn in_log(&self, origin: Option<Origin>) -> LogMark {
        let time = self.saved_at.parse::<jiff::Timestamp>().ok();
        // No log has a line whose time is unreadable.
        let saved_at = time.and_then(|it| it.as_nanosecond().try_into().ok()).unwrap_or(u64::MAX);
        LogMark { offset: self.offset, saved_at, origin }
    }

    pub fn of_first_line(stream: impl Read) -> Option<Self> {
        Self::of(&BufReader::new(stream.take(EDGE_BYTES)).split(b'\n').next()?.ok()?)
    }
}

impl From<LogMark> for Mark {
    fn from(mark: LogMark) -> Self {
        Self { offset: mark.offset, saved_at: seine_detect::eve_timestamp(mark.saved_at) }
    }
}

#[derive(Clone)]
pub(crate) struct Held {
    pub first: u64,
    pub last: Mark,
}

impl Held {
    pub fn end(&self) -> u64 {
        self.last.offset + 1
    }
}

pub(crate) struct Edges {
    /// `None` if it has no whole line.
    pub held: Option<Held>,
    /// Its length without a torn end.
    pub whole_bytes: u64,
}

impl Edges {
    /// What a power cut would leave. `None` if somebody else wrote it.
    pub fn on_disk(file: &File, record: &Record) -> io::Result<Option<Self>> {
        file.sync_data()?;
        // After a failed sync, Linux keeps the unwritten pages and calls them clean.
        fadvise(file, 0, None, Advice::DontNeed)?;
        let metadata = file.metadata()?;
        let start = metadata.len().saturating_sub(UNSYNCED_BYTES);
        let mut tail = vec![0; (metadata.len() - start) as usize];
        file.read_exact_at(&mut tail, start)?;
        // A write that did not reach the disk whole can leave zeros before its later blocks.
        if let Some(hole) = tail.iter().position(|byte| *byte == 0)
            && let Some(before) = Self::of_file(file, start + hole as u64)?
        {
            let is_recorded = record.file == Some(FileId::of(&metadata));
            let keeps_all_confirmed = match &before.held {
                Some(held) => held.end() >= record.next,
                None => record.is_empty() && record.writing.is_some() && is_recorded,
            };
            if keeps_all_confirmed {
                return Ok(Some(before));
            }
        }
        Self::of_file(file, metadata.len())
    }

    fn of_file(file: &File, len: u64) -> io::Result<Option<Self>> {
        let mut head = vec![0; len.min(EDGE_BYTES) as usize];
        let mut tail = head.clone();
        file.read_exact_at(&mut head, 0)?;
        file.read_exact_at(&mut tail, len.saturating_sub(EDGE_BYTES))?;
        Ok(Self::of(&head, &tail, len))
    }

    pub fn of_stream(mut stream: impl Read) -> io::Result<Option<Self>> {
        let mut head = Vec::new();
        let mut len = stream.by_ref().take(EDGE_BYTES).read_to_end(&mut head)?;
        let mut tail = head.clone();
        while let more @ 1.. = stream.by_ref().take(EDGE_BYTES).read_to_end(&mut tail)? {
            tail.drain(..tail.len() - EDGE_BYTES as usize);
            len += more;
        }
        Ok(Self::of(&head, &tail, len as u64))
    }

    fn of(head: &[u8], tail: &[u8], len: u64) -> Option<Self> {
        let mut backwards = tail.rsplit(|byte| *byte == b'\n');
        let torn = backwards.next()?;
        // Some file systems fill what a power cut lost with zeros.
        torn.iter().zip(LINE_START).all(|(byte, ours)| byte == ours || *byte == 0).then_some(())?;
        let held = match backwards.next() {
            Some(last) => {
                let first = Mark::of(head.split(|byte| *byte == b'\n').next()?)?;
                Some(Held { first: first.offset, last: Mark::of(last)? })
            }
            None if tail.len() < EDGE_BYTES as usize => None,
            None => return None,
        };
        Some(Self { held, whole_bytes: len - torn.len() as u64 })
    }
}
