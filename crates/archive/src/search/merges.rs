//! Lets a search go on in a merged file once the parts are gone, as they are at once at the size limit.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};

use seine_history::{Packed, Packer};

use super::plan::File;
use crate::names::{FLOWS, Name};
use crate::objects::Objects;
use crate::upkeep::{MERGED_RECORDS, SMALL_BYTES};

/// The records that have been found in the last files, as far back as one merge can reach.
#[derive(Default)]
pub(super) struct Found {
    hasher: RandomState,
    files: VecDeque<(Name, Vec<u64>)>,
    records: u64,
    /// The merged file that it has last turned to, and how often each record of that has been found already.
    merged: Option<Name>,
    known: HashMap<u64, u32>,
}

impl Found {
    pub fn is_replaced(&self, name: &Name) -> bool {
        self.merged.as_ref().is_some_and(|merged| name.is_part_of(merged))
    }

    /// Gives those that are new.
    pub fn take(&mut self, name: &Name, records: Packed) -> Packed {
        if self.merged.as_ref() == Some(name) {
            let mut new = Packer::default();
            for record in records.iter() {
                match self.known.get_mut(&self.hasher.hash_one(record)) {
                    Some(count @ 1..) => *count -= 1,
                    _ => new.push(&record),
                }
            }
            return new.finish();
        }
        if name.first == name.last && name.bytes < SMALL_BYTES {
            if self.files.back().is_none_or(|(last, _)| last != name) {
                self.records += name.records;
                self.files.push_back((name.clone(), Vec::new()));
            }
            let hashes = records.iter().map(|record| self.hasher.hash_one(record));
            self.files.back_mut().expect("it was just seen to").1.extend(hashes);
            while self.records > MERGED_RECORDS
                && let Some((old, _)) = self.files.pop_front()
            {
                self.records -= old.records;
            }
        }
        records
    }

    /// The file that has taken in one which cannot be read.
    pub fn turn_from(&mut self, objects: &Objects, part: &Name) -> Option<File> {
        let files =
            (part.first == part.last).then(|| Name::list_from(objects, FLOWS, &part.day, 0))?;
        let name = files.ok()?.into_iter().find(|it| part.is_part_of(it))?;
        self.known.clear();
        for (_, hashes) in self.files.iter().filter(|(it, _)| it.is_part_of(&name)) {
            hashes.iter().for_each(|hash| *self.known.entry(*hash).or_default() += 1);
        }
        self.merged = Some(name.clone());
        Some(File { keys: vec![name.key()], name })
    }
}
