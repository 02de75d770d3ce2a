//! Brings the record up to date with the file, after a start or a rotation.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rustix::fs::{OFlags, fcntl_setfl};

use crate::claim::claim;
use crate::edges::{Edges, Held};
use crate::reads::Reads;
use crate::record::{FileId, Record};
use crate::rotated::{self, has_raced};

/// A rotation may rename or cut files while they are being read.
const RECOVERY_TRIES: usize = 20;
/// Alerts name users and addresses, so others may not read them.
pub(crate) const FILE_MODE: u32 = 0o640;

pub(crate) struct Present {
    pub file: File,
    pub len: u64,
    pub record: Record,
    /// An unconfirmed write that came just after a truncation, ahead of the lines that it dropped.
    pub early: Option<Held>,
    reads: Option<Reads>,
}

impl Present {
    pub fn mark_reads(&self) {
        self.reads.iter().for_each(|reads| reads.mark_on(&self.file));
    }
}

pub(crate) fn recover(path: &Path, was: &Record) -> io::Result<Present> {
    let mut tries = std::iter::repeat_with(|| try_recover(path, was)).take(RECOVERY_TRIES);
    let settled = tries.find(|tried| !tried.as_ref().is_err_and(has_raced));
    settled.unwrap_or_else(|| try_recover(path, was))
}

/// Every step can be repeated, so a crash in the middle changes nothing.
fn try_recover(path: &Path, was: &Record) -> io::Result<Present> {
    let file = File::options().read(true).append(true).create(true).mode(FILE_MODE).open(path)?;
    claim(&file)?;
    // Its own reads must not pass for a copy. Only the owner may ask for that.
    _ = fcntl_setfl(&file, OFlags::APPEND | OFlags::NOATIME);
    let foreign = || io::Error::other("it holds lines that no forwarder wrote; name another file");
    let Edges { held, whole_bytes: len } = Edges::on_disk(&file, was)?.ok_or_else(foreign)?;
    let found = file.metadata()?;
    if len < found.len() {
        file.set_len(len)?;
        file.sync_data()?;
    }
    // Otherwise the record could outlive a new file, which would pass for a rotation.
    seine_files::sync_name(path)?;

    let mut record = was.clone();
    let mut early = None;
    let may_be_early = |held: &Held| match &was.writing {
        Some(writing) => held.first == writing.start,
        None => was.begun_unix_s.is_some() && held.first <= was.next,
    };
    if held.as_ref().is_none_or(|held| held.first != was.first && may_be_early(held)) {
        let before = held.as_ref().map_or(u64::MAX, |held| held.first);
        follow_rotation(path, &found, before, &mut record)?;
        record.first = record.next;
        early = held.clone().filter(|held| record.next < held.first);
    }
    if let Some(held) = held.filter(|_| early.is_none()) {
        record.note_written(record.next..held.end());
        (record.first, record.next, record.last) = (held.first, held.end(), Some(held.last));
    }
    record.writing = early.as_ref().map(|early| early.first..early.end());
    (record.file, record.begun_unix_s) = (Some(FileId::of(&found)), None);
    Ok(Present { reads: Reads::watch(&file).ok(), file, len, record, early })
}

/// Moves the record's end to where its file really ended. That differs only after a write that was
/// not confirmed, or if `copytruncate` dropped what was written between its copy and its truncation.
fn follow_rotation(
    path: &Path,
    present: &Metadata,
    before: u64,
    record: &mut Record,
) -> io::Result<()> {
    let is_vague = record.begun_unix_s.is_some();
    let is_unsure = is_vague || record.writing.is_some();
    if record.is_empty() && !is_unsure {
        return Ok(());
    }
    let neighbours = rotated::neighbours(path, record)?;
    let is_recorded = |file: &Metadata| record.file == Some(FileId::of(file));
    let mut truncated = Some(present).filter(|file| is_recorded(file));
    let mut kept = None;
    if truncated.is_none()
        && let Some(moved) = neighbours.iter().find(|file| is_recorded(&file.metadata))
    {
        if is_unsure {
            moved.await_compression();
        }
        if let Some(edges) = moved.edges(record)? {
            moved.cut_torn_end(&edges);
            kept = edges.held.filter(|held| held.first == record.first);
            truncated = kept.is_none().then_some(&moved.metadata);
        }
    }
    let may_go_back = is_vague || truncated.is_some();
    if kept.is_none() && (is_unsure || may_go_back) {
        kept = rotated::copied(&neighbours, record, before)?;
        kept = kept.filter(|copy| may_go_back || record.next < copy.end());
    }
    match (kept, truncated) {
        (Some(kept), _) => (record.next, record.last) = (kept.end(), Some(kept.last)),
        (None, Some(file)) => record.doubt(file),
        (None, None) => {}
    }
    Ok(())
}
