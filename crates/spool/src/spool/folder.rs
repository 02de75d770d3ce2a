//! What a spool folder is called. A stream takes its lock there before it joins, so one that names
//! this folder and holds no lock has ended. That outlasts its files, and a restore of the cluster.
//! A name holds only on the machine that gave it, so a copy on another proves nobody's end.

use std::collections::BTreeSet;

use seine_encryption::Keyring;

use super::MAP_FILE;
use crate::message::tap::CaptureId;
use crate::segment::{self, SpoolDisk};

/// An empty file's name goes on with the folder's and its machine's, in hexadecimal. So it needs no key.
const NAME_PREFIX: &str = "folder-";
/// Set in the name of a folder that a release without streams has used.
const INHERITED: u64 = 1;
/// The captures that 0.5.0 let write from this folder.
const WRITERS_FILE: &str = "writers";

pub struct Folder {
    pub name: u64,
    machine_id: u32,
    /// Processes that start together in a new folder each give it one.
    names: BTreeSet<u64>,
    /// Those that it has had on other machines.
    foreign_names: BTreeSet<u64>,
    /// `None` if their list cannot be read.
    writers: Option<Vec<CaptureId>>,
}

/// Up to 0.6.0 a name had no machine. The first that finds it takes it for its own.
fn parse(file: &str) -> Option<(u64, Option<u32>)> {
    let mut parts = file.strip_prefix(NAME_PREFIX)?.split('@');
    let name = u64::from_str_radix(parts.next()?, 16).ok()?;
    Some((name, parts.next().map(|it| u32::from_str_radix(it, 16)).transpose().ok()?))
}

impl Folder {
    pub fn open(
        disk: &mut dyn SpoolDisk,
        keys: &Keyring,
        files: &[String],
        random: u64,
        machine_id: u32,
    ) -> Self {
        let has = |name: &str| files.iter().any(|file| file == name);
        let listed = segment::read_small(disk, keys, WRITERS_FILE);
        let listed = listed.or_else(|| (!has(WRITERS_FILE)).then(Default::default));
        let writers =
            listed.map(|it| it.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect());
        let (names, foreign_names) = Default::default();
        let mut folder = Self { name: 0, machine_id, names, foreign_names, writers };
        folder.note_names(files);
        let is_inherited = has(MAP_FILE) && folder.foreign_names.is_empty();
        let new_name = if is_inherited { random | INHERITED } else { random & !INHERITED };
        folder.name = folder.names.first().copied().unwrap_or(new_name);
        folder
    }

    fn note_names(&mut self, files: &[String]) {
        for (name, machine_id) in files.iter().filter_map(|file| parse(file)) {
            match machine_id.is_some_and(|it| it != self.machine_id) {
                true => self.foreign_names.insert(name),
                false => self.names.insert(name),
            };
        }
        self.names.retain(|name| !self.foreign_names.contains(name));
    }

    /// Takes each listing, since the folder may be emptied at any time.
    pub fn keep_name(&mut self, disk: &mut dyn SpoolDisk, files: &[String]) {
        self.note_names(files);
        let file = format!("{NAME_PREFIX}{:016x}@{:08x}", self.name, self.machine_id);
        if !files.contains(&file) {
            // The next listing tries again, and a dead process's lock is proof too.
            let _ = disk.replace(&file, &[]);
        }
    }

    pub fn is_named(&self, name: u64) -> bool {
        name == self.name || self.names.contains(&name)
    }

    /// Whether this folder is a copy of the one of that name.
    pub fn is_foreign(&self, name: u64) -> bool {
        self.foreign_names.contains(&name) && !self.is_named(name)
    }

    /// Whether the last writer of an earlier release worked here. Up to 0.4.0, nothing was noted
    /// but that one had, which must then do.
    pub fn had_writer(&self, capture: CaptureId, may_presume: bool) -> bool {
        self.name & INHERITED != 0
            && (may_presume || self.writers.as_ref().is_none_or(|it| it.contains(&capture)))
    }
}
