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
/// The same with the folder's name and its machine's cards.
const CARDS_PREFIX: &str = "cards-";
/// A file's name has room for so many.
const MOST_CARDS: usize = 16;
/// Set in the name of a folder that a release without streams has used.
const INHERITED: u64 = 1;
/// The captures that 0.5.0 let write from this folder.
const WRITERS_FILE: &str = "writers";

/// Tells a machine from any other that a spool folder is copied to. It is the same after a reboot.
#[derive(Clone, Default)]
pub struct MachineName {
    pub id: u32,
    /// Digests of its cards' own addresses. A clone has the same id, but none of these.
    pub cards: Vec<u32>,
}

pub struct Folder {
    pub name: u64,
    machine: MachineName,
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

fn parse_cards(file: &str) -> Option<(u64, Vec<u32>)> {
    let mut parts = file.strip_prefix(CARDS_PREFIX)?.split('@');
    let name = u64::from_str_radix(parts.next()?, 16).ok()?;
    Some((name, parts.map(|it| u32::from_str_radix(it, 16).ok()).collect::<Option<_>>()?))
}

impl Folder {
    pub fn open(
        disk: &mut dyn SpoolDisk,
        keys: &Keyring,
        files: &[String],
        random: u64,
        machine: MachineName,
    ) -> Self {
        let has = |name: &str| files.iter().any(|file| file == name);
        let listed = segment::read_small(disk, keys, WRITERS_FILE);
        let listed = listed.or_else(|| (!has(WRITERS_FILE)).then(Default::default));
        let writers =
            listed.map(|it| it.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect());
        let (names, foreign_names) = Default::default();
        let mut folder = Self { name: 0, machine, names, foreign_names, writers };
        folder.note_names(files);
        let is_inherited = has(MAP_FILE) && folder.foreign_names.is_empty();
        let new_name = if is_inherited { random | INHERITED } else { random & !INHERITED };
        folder.name = folder.names.first().copied().unwrap_or(new_name);
        folder
    }

    fn note_names(&mut self, files: &[String]) {
        for (name, machine_id) in files.iter().filter_map(|file| parse(file)) {
            match machine_id.is_some_and(|it| it != self.machine.id) {
                true => self.foreign_names.insert(name),
                false => self.names.insert(name),
            };
        }
        let own = &self.machine.cards;
        let is_a_clones =
            |cards: &[u32]| !own.is_empty() && cards.iter().all(|card| !own.contains(card));
        let listed = files.iter().filter_map(|file| parse_cards(file));
        self.foreign_names.extend(listed.filter(|(_, cards)| is_a_clones(cards)).map(|it| it.0));
        self.names.retain(|name| !self.foreign_names.contains(name));
    }

    /// Takes each listing, since the folder may be emptied at any time.
    pub fn keep_name(&mut self, disk: &mut dyn SpoolDisk, files: &[String]) {
        self.note_names(files);
        let file = format!("{NAME_PREFIX}{:016x}@{:08x}", self.name, self.machine.id);
        if !files.contains(&file) {
            // The next listing tries again, and a dead process's lock is proof too.
            let _ = disk.replace(&file, &[]);
        }
        let start = format!("{CARDS_PREFIX}{:016x}", self.name);
        if !self.machine.cards.is_empty() && !files.iter().any(|file| file.starts_with(&start)) {
            let cards = self.machine.cards.iter().take(MOST_CARDS).map(|it| format!("@{it:08x}"));
            let _ = disk.replace(&(start + &String::from_iter(cards)), &[]);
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

#[test]
fn a_clone_with_the_same_id_does_not_pass_for_the_original() {
    let root = tempfile::tempdir().unwrap();
    let mut disk = crate::SpoolFolder::new(root.path(), "east");
    disk.append("lock", b"").unwrap();
    let keys = Keyring::from(seine_encryption::Key::derive(b"test", "ingress"));
    let mut open = |random, cards: &[u32]| {
        let (files, machine) = (disk.list().unwrap(), MachineName { id: 7, cards: cards.into() });
        let mut folder = Folder::open(&mut disk, &keys, &files, random, machine);
        folder.keep_name(&mut disk, &files);
        folder
    };
    let name = open(2, &[10, 11]).name;
    assert!(open(4, &[11, 12]).is_named(name), "one card was replaced");
    assert!(open(6, &[]).is_named(name), "it has no way to tell");
    let clone = open(8, &[20]);
    assert!(clone.is_foreign(name) && open(10, &[20]).name == clone.name);
}
