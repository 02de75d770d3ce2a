//! The forwarded file, and the record of it that is kept beside it.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use seine_cluster::{LogMark, Origin, Page, SavedAlert};
use seine_node::{At, Error, files};

use crate::claim::{Content, release, reserve};
use crate::edges::Mark;
use crate::invalid;
use crate::record::Record;
use crate::recovery::{Present, recover};
use crate::rotated::{self, state_folder};

#[derive(Debug, PartialEq)]
pub enum Written {
    All,
    /// Read on from [`EveFile::next`], which may have gone back.
    Rotated,
}

pub struct EveFile {
    path: PathBuf,
    state_path: PathBuf,
    present: Present,
    _locks: Vec<File>,
}

impl EveFile {
    /// `from` is where a new file starts.
    pub fn open(path: &Path, from: Option<u64>) -> Result<Self, Error> {
        let path = std::path::absolute(path).at(path)?;
        path.file_name().ok_or_else(|| invalid(&path, "it names no file"))?;
        let folder = state_folder(&path);
        fs::create_dir_all(&folder).at(&folder)?;
        let locks = reserve(&path, Content::Alerts)?;
        let state_path = folder.join("state.json");
        seine_files::remove_unfinished(&folder).at(&folder)?;
        let saved = state_path.exists().then(|| files::read_versioned::<Record>(&state_path));
        let is_replaced =
            |it: &Record| from.is_some() && it.is_unproven() && it.begun_unix_s.is_none();
        let record = match saved.transpose()?.filter(|it| !is_replaced(it)) {
            Some(record) => record,
            None => Record::starting_at(from.map_or_else(|| first_start(&path), Ok)?),
        };
        let present = recover(&path, &record).at(&path)?;
        rotated::leave_trace(&path);
        let file = Self { path, state_path, present, _locks: locks };
        if file.state_path.exists() || !file.present.record.is_unproven() {
            file.save()?;
        }
        Ok(file)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The first offset that is not yet forwarded.
    pub fn next(&self) -> u64 {
        self.present.record.next
    }

    pub(crate) fn last(&self) -> Option<LogMark> {
        let Record { last, origin, .. } = &self.present.record;
        last.as_ref().map(|last| last.in_log(*origin))
    }

    /// Takes what its place lacks from the log's page there: the alert before, and the origin.
    pub(crate) fn belongs_to(&mut self, page: &Page) -> Result<(), Error> {
        let record = &mut self.present.record;
        if record.last.is_some() && record.origin.is_some() {
            return Ok(());
        }
        record.last = record.last.take().or(page.reached.map(Mark::from));
        self.reads(page.origin);
        self.save()
    }

    /// The next write saves it.
    pub(crate) fn reads(&mut self, origin: Origin) {
        self.present.record.origin = Some(origin);
    }

    /// `page` follows on from [`Self::next`]. An empty one only looks for a rotation.
    pub fn append(&mut self, page: &[SavedAlert]) -> Result<Written, Error> {
        if self.is_untouched() && self.write(page)? && self.is_untouched() {
            return Ok(Written::All);
        }
        if let Some(folder) = self.moved_to() {
            self.present.record.rotated_to = Some(folder);
        }
        self.present.mark_reads();
        release(&self.present.file);
        self.present = recover(&self.path, &self.present.record).at(&self.path)?;
        self.save()?;
        Ok(Written::Rotated)
    }

    /// Returns whether the page is surely in the file, and ends it.
    fn write(&mut self, page: &[SavedAlert]) -> Result<bool, Error> {
        let (Some(first), Some(last)) = (page.first(), page.last()) else { return Ok(true) };
        if first.offset > self.next() {
            let lost = first.offset - self.next();
            tracing::warn!(lost, "retention dropped alerts before they were forwarded");
        }
        // Early lines make way for those before them only while the log can give them again.
        if let Some(early) = self.present.early.take() {
            if early.first < first.offset {
                self.present.record.first = early.first;
                return Ok(false);
            }
            self.present.file.set_len(0).at(&self.path)?;
            self.present.file.sync_data().at(&self.path)?;
            self.present.len = 0;
        }
        let offsets = first.offset..last.offset + 1;
        let lines: String = page.iter().map(SavedAlert::eve_line).collect();
        self.present.record.intend(offsets.clone());
        self.save()?;
        if !self.is_untouched() {
            self.present.record.writing = None;
            self.present.record.first = self.present.record.first.min(self.next());
            return Ok(false);
        }
        self.present.file.write_all(lines.as_bytes()).at(&self.path)?;
        self.present.len += lines.len() as u64;
        let is_in_place = self.is_untouched();
        self.present.mark_reads();
        let written = self.present.file.metadata().at(&self.path)?;
        self.present.file.sync_data().at(&self.path)?;
        if is_in_place {
            self.present.record.note_reads(&written);
            self.present.record.confirm(offsets, Mark::of(last.eve_line().as_bytes()));
            self.save()?;
        }
        Ok(is_in_place)
    }

    fn save(&self) -> Result<(), Error> {
        files::write_in_first_format(&self.state_path, &self.present.record)
    }

    fn is_untouched(&self) -> bool {
        let identity = |file: fs::Metadata| (file.dev(), file.ino(), file.len());
        let named = fs::metadata(&self.path).map(identity).ok();
        let open = self.present.file.metadata().map(identity).ok();
        named == open && open.is_some_and(|(.., len)| len == self.present.len)
    }

    /// The other folder that the open file is in now, or was in when it was deleted.
    fn moved_to(&self) -> Option<String> {
        let now = fs::read_link(format!("/proc/self/fd/{}", self.present.file.as_raw_fd())).ok()?;
        let folder = now.parent().filter(|folder| Some(*folder) != self.path.parent())?;
        folder.to_str().map(String::from)
    }
}

/// Where a forwarder with no record begins. Only its operator knows whether rotated files are its own.
fn first_start(path: &Path) -> Result<u64, Error> {
    let has_lines = File::open(path).ok().and_then(Mark::of_first_line).is_some();
    match if has_lines { None } else { rotated::furthest_end(path).at(path)? } {
        None => Ok(0),
        Some(end) => Err(invalid(
            path,
            &format!(
                "its state is gone, but rotated files beside it hold alerts; give --from {end} to \
                 go on after them, or --from 0 to write them again"
            ),
        )),
    }
}
