//! What the forwarder has written, and where. It is saved before each write and after it.

use std::fs::Metadata;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::time::SystemTime;

use seine_cluster::Origin;
use serde::{Deserialize, Serialize};

use crate::edges::Mark;

/// What was written so long before a truncation is in doubt even if the file has been read since.
const COPY_TO_TRUNCATION_S: i64 = 5;

/// Follows a file through renames. An inode's number alone is soon given out again.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct FileId {
    inode: u64,
    born: Option<SystemTime>,
}

impl FileId {
    pub fn of(file: &Metadata) -> Self {
        let born = file.created().ok().filter(|born| *born > SystemTime::UNIX_EPOCH);
        Self { inode: file.ino(), born }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub file: Option<FileId>,
    /// The offset that the file starts with.
    pub first: u64,
    /// All before it is written and synced.
    pub next: u64,
    pub last: Option<Mark>,
    /// Of the log that gave that alert.
    #[serde(default)]
    pub origin: Option<Origin>,
    /// A write that may have been made in whole, in part or not at all.
    pub writing: Option<Range<u64>>,
    /// The folder that a rotation was last seen to move the file to.
    pub rotated_to: Option<String>,
    /// The first offset that was written in each of the last Unix seconds.
    #[serde(default)]
    recent: Vec<(i64, u64)>,
    /// When the file was last read, and the first offset that may have been written after that.
    #[serde(default)]
    last_read: Option<(SystemTime, u64)>,
    /// Alerts before it have been written twice as a precaution, which is not taken again.
    #[serde(default)]
    doubted_until: u64,
    /// Only in a state of 0.4.0 or earlier, which names neither its file nor its last write.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub begun_unix_s: Option<i64>,
}

impl Record {
    pub fn starting_at(offset: u64) -> Self {
        Self { first: offset, next: offset, ..Self::default() }
    }

    /// Whether its place is only what somebody typed, and no log has borne it out.
    pub fn is_unproven(&self) -> bool {
        self.last.is_none() && self.writing.is_none() && self.is_empty() && self.next > 0
    }

    /// Whether the file has no confirmed line.
    pub fn is_empty(&self) -> bool {
        self.next <= self.first
    }

    pub fn intend(&mut self, offsets: Range<u64>) {
        if self.is_empty() {
            self.first = offsets.start;
        }
        self.writing = Some(offsets);
    }

    pub fn confirm(&mut self, offsets: Range<u64>, last: Option<Mark>) {
        self.note_written(offsets.clone());
        (self.next, self.last, self.writing) = (offsets.end, last, None);
    }

    pub fn note_written(&mut self, offsets: Range<u64>) {
        let now = jiff::Timestamp::now().as_second();
        let fresh = offsets.start.max(self.doubted_until);
        self.recent.retain(|(at, _)| *at >= now - COPY_TO_TRUNCATION_S);
        let is_noted = self.recent.iter().any(|&(at, from)| at == now && from <= fresh);
        if fresh < offsets.end && !is_noted {
            self.recent.push((now, fresh));
        }
    }

    /// No copy has what was written after the last read. Even with `relatime`, the first read
    /// after each write shows.
    pub fn note_reads(&mut self, file: &Metadata) {
        let read_at = file.accessed().ok().filter(|at| *at >= SystemTime::UNIX_EPOCH);
        if read_at != self.last_read.map(|(at, _)| at) {
            self.last_read = read_at.map(|at| (at, self.next));
        }
    }

    /// Goes back to the first alert that a truncation may have dropped after its copy was made.
    pub fn doubt(&mut self, truncated: &Metadata) {
        self.note_reads(truncated);
        let recent =
            self.recent.iter().filter(|(at, _)| *at >= truncated.mtime() - COPY_TO_TRUNCATION_S);
        let unread = self.last_read.map(|(_, from)| from.max(self.doubted_until));
        let at_risk = recent.map(|(_, from)| *from).chain(unread);
        let Some(from) = at_risk.map(|from| self.first.max(from)).min() else { return };
        if from < self.next {
            let alerts = self.next - from;
            tracing::warn!(alerts, "the file was emptied and no copy is in sight; writing again");
            (self.doubted_until, self.next) = (self.doubted_until.max(self.next), from);
        }
    }
}
