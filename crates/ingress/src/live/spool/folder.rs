//! What a spool folder is called. A stream takes its lock there before it joins, so one that names
//! this folder and holds no lock has ended. That outlasts its files, and a restore of the cluster.

use std::collections::BTreeSet;

use seine_encryption::Keyring;

use super::MAP_FILE;
use crate::live::segment::{self, SpoolDisk};
use crate::message::tap::CaptureId;

/// An empty file's name goes on with the folder's, in hexadecimal. So it needs no key.
const NAME_PREFIX: &str = "folder-";
/// Set in the name of a folder that a release without streams has used.
const INHERITED: u64 = 1;
/// The captures that 0.5.0 let write from this folder.
const WRITERS_FILE: &str = "writers";

pub(in crate::live) struct Folder {
    pub name: u64,
    /// Processes that start together in a new folder each give it one.
    other_names: BTreeSet<u64>,
    /// Those that a copy of it has too, so that they prove nothing.
    shared_names: BTreeSet<u64>,
    /// `None` if their list cannot be read.
    writers: Option<Vec<CaptureId>>,
}

fn names_among(files: &[String]) -> impl Iterator<Item = u64> {
    files.iter().filter_map(|it| u64::from_str_radix(it.strip_prefix(NAME_PREFIX)?, 16).ok())
}

fn file_of(name: u64) -> String {
    format!("{NAME_PREFIX}{name:016x}")
}

impl Folder {
    pub fn open(disk: &mut dyn SpoolDisk, keys: &Keyring, files: &[String], random: u64) -> Self {
        let has = |name: &str| files.iter().any(|file| file == name);
        let new_name = if has(MAP_FILE) { random | INHERITED } else { random & !INHERITED };
        let listed = segment::read_small(disk, keys, WRITERS_FILE);
        let listed = listed.or_else(|| (!has(WRITERS_FILE)).then(Default::default));
        let writers =
            listed.map(|it| it.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect());
        let name = names_among(files).min().unwrap_or(new_name);
        Self { name, other_names: BTreeSet::new(), shared_names: BTreeSet::new(), writers }
    }

    /// Takes each listing, since the folder may be emptied at any time.
    pub fn keep_name(&mut self, disk: &mut dyn SpoolDisk, files: &[String]) {
        self.other_names.extend(names_among(files));
        // The next process then gives it a name of its own.
        for name in names_among(files).filter(|name| self.shared_names.contains(name)) {
            let _ = disk.remove(&file_of(name));
        }
        if self.is_named(self.name) && !names_among(files).any(|name| name == self.name) {
            // The next listing tries again, and a dead process's lock is proof too.
            let _ = disk.replace(&file_of(self.name), &[]);
        }
    }

    pub fn is_named(&self, name: u64) -> bool {
        (name == self.name || self.other_names.contains(&name))
            && !self.shared_names.contains(&name)
    }

    pub fn note_copy(&mut self, name: u64) {
        self.shared_names.insert(name);
    }

    /// Whether the last writer of an earlier release worked here. Up to 0.4.0, nothing was noted
    /// but that one had, which must then do.
    pub fn had_writer(&self, capture: CaptureId, may_presume: bool) -> bool {
        self.name & INHERITED != 0
            && (may_presume || self.writers.as_ref().is_none_or(|it| it.contains(&capture)))
    }
}
