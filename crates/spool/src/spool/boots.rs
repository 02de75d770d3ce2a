//! Notes when each boot of the machine began, and on whose word. Its uptime then dates all its chunks.

use std::collections::BTreeMap;

use crate::dating::JUMP;
use crate::message::tap::Boot;
use crate::segment::{self, SpoolDisk};

/// An empty file's name goes on with the note, so it needs no key and cannot be torn.
const PREFIX: &str = "boot-";

/// Who vouches for a clock. The later is the better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Witness {
    Nobody,
    /// It calls the clock synchronised.
    Kernel,
    Cluster,
}

/// The best witness of each boot, and when that says it began.
#[derive(Default)]
pub struct BootNotes(pub BTreeMap<u64, (Witness, i64)>);

fn file_of(id: u64, (witness, at): (Witness, i64)) -> String {
    format!("{PREFIX}{id:016x}-{}-{at:016x}", witness as u8)
}

fn note_in(file: &str) -> Option<(u64, (Witness, i64))> {
    let mut numbers = file.strip_prefix(PREFIX)?.split('-').map(|it| u64::from_str_radix(it, 16));
    let mut next = || numbers.next()?.ok();
    let (id, witness, at) = (next()?, next()?, next()?);
    let witness = [Witness::Nobody, Witness::Kernel, Witness::Cluster].get(witness as usize)?;
    Some((id, (*witness, at as i64)))
}

impl BootNotes {
    /// Takes each listing, so a note that the disk did not take is written again.
    pub fn list(&mut self, disk: &mut dyn SpoolDisk, files: &[String]) {
        self.0.clear();
        for (id, note) in files.iter().filter_map(|file| note_in(file)) {
            let known = self.0.entry(id).or_insert(note);
            if *known != note {
                segment::remove(disk, &file_of(id, note.min(*known)));
                *known = note.max(*known);
            }
        }
    }

    pub fn note(&mut self, disk: &mut dyn SpoolDisk, Boot { id, at }: Boot, witness: Witness) {
        let is_news = |&(known, known_at): &(Witness, i64)| {
            known < witness
                || known == witness
                    && known != Witness::Nobody
                    && known_at.abs_diff(at) > JUMP as u64
        };
        if self.0.get(&id).is_none_or(is_news)
            && disk.replace(&file_of(id, (witness, at)), &[]).is_ok()
            && let Some(earlier) = self.0.insert(id, (witness, at))
        {
            segment::remove(disk, &file_of(id, earlier));
        }
    }

    pub fn retain(&mut self, disk: &mut dyn SpoolDisk, is_needed: impl Fn(u64) -> bool) {
        for (id, note) in self.0.extract_if(.., |id, _| !is_needed(*id)) {
            segment::remove(disk, &file_of(id, note));
        }
    }
}

#[test]
fn a_note_is_read_back_from_its_name_and_is_no_captures_file() {
    for note in [(Witness::Nobody, -5), (Witness::Kernel, 0), (Witness::Cluster, i64::MAX)] {
        let file = file_of(u64::MAX, note);
        assert_eq!((note_in(&file), segment::capture_of(&file)), (Some((u64::MAX, note)), None));
    }
    assert_eq!(note_in("boot-1-3-1"), None);
}
