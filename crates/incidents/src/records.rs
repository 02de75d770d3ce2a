//! The records by id. Every keeper of the alert log holds them all, so each is packed into about 60 bytes.

use std::sync::Arc;

use postcard::experimental::serialized_size;
use seine_model::Addr;
use serde::{Deserialize, Serialize};

use crate::record::Record;
use crate::shelves::Shelves;
use crate::{Actor, Id, Note, Side};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Records {
    packed: Shelves,
    /// A packed part names its rule by a place in these.
    rules: Arc<Vec<String>>,
}

/// What few records have. It follows only those, so all others are as format 7 packed them.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Rarities {
    /// The places of those parts.
    break_ins: Vec<usize>,
    note: Option<Box<Note>>,
}

impl Rarities {
    fn of(record: &Record) -> Self {
        let places = (0..record.parts.len()).filter(|&at| record.parts[at].side == Side::Victim);
        Self { break_ins: places.collect(), note: record.note.clone() }
    }
}

/// The most that a record adds to a copy that has yet to name its rules.
pub(crate) fn packed_bytes(id: Id, record: &Record) -> usize {
    serialized_size(&(id, record, Rarities::of(record))).expect("it is stored")
}

impl Records {
    pub fn len(&self) -> usize {
        self.packed.len()
    }

    pub fn prefetch(&self, id: Id) {
        self.packed.prefetch(id);
    }

    pub fn get(&self, id: Id) -> Option<Record> {
        self.unpack(self.packed.get(id)?)
    }

    pub fn put(&mut self, id: Id, mut record: Record) {
        let rules = record.parts.iter_mut().map(|part| {
            let rule = std::mem::take(&mut part.rule);
            self.rules.iter().position(|known| *known == rule).unwrap_or_else(|| {
                Arc::make_mut(&mut self.rules).push(rule);
                self.rules.len() - 1
            })
        });
        let rules = Vec::from_iter(rules);
        toggle_shared_bits(&mut record);
        match Rarities::of(&record) {
            none if none == Rarities::default() => self.packed.put(id, &(record, rules)),
            rarities => self.packed.put(id, &(record, rules, rarities)),
        }
    }

    fn unpack(&self, bytes: &[u8]) -> Option<Record> {
        let ((mut record, rules), rest): ((Record, Vec<usize>), _) =
            postcard::take_from_bytes(bytes).ok()?;
        if !rest.is_empty() {
            let Rarities { break_ins, note } = postcard::from_bytes(rest).ok()?;
            for at in break_ins {
                record.parts.get_mut(at)?.side = Side::Victim;
            }
            record.note = note;
        }
        toggle_shared_bits(&mut record);
        for (part, rule) in record.parts.iter_mut().zip(rules) {
            part.rule.clone_from(self.rules.get(rule)?);
        }
        Some(record)
    }

    pub fn edit(&mut self, id: Id, change: impl FnOnce(&mut Record)) {
        if let Some(mut record) = self.get(id) {
            change(&mut record);
            self.put(id, record);
        }
    }

    pub fn edit_all(&mut self, change: impl Fn(&mut Record)) {
        let ids = Vec::from_iter(self.packed.after(None).map(|(id, _)| id));
        ids.into_iter().for_each(|id| self.edit(id, &change));
    }

    pub fn remove(&mut self, id: Id) {
        self.packed.remove(id);
    }

    /// In the order of their ids.
    pub fn after(&self, id: Option<Id>) -> impl Iterator<Item = (Id, Record)> {
        self.packed.after(id).filter_map(|(id, bytes)| Some((id, self.unpack(bytes)?)))
    }

    pub fn extend(&mut self, records: impl IntoIterator<Item = (Id, Record)>) {
        records.into_iter().for_each(|(id, record)| self.put(id, record));
    }
}

/// Takes from addresses and times the high bits that they share with others, or gives those back.
/// Small numbers pack into few bytes.
fn toggle_shared_bits(record: &mut Record) {
    let toggle = |first: &Addr, last: &mut Addr| last.0 ^= first.0;
    if let Actor::Hosts(hosts) = &mut record.actor {
        toggle(&hosts.first, &mut hosts.last);
    }
    for part in &mut record.parts {
        let [lowest, highest] = &mut part.servers;
        toggle(lowest, highest);
        let proof = part.proof.iter_mut().flat_map(|it| [&mut it.time, &mut it.saved_at]);
        for time in proof.chain([&mut part.last_seen, &mut part.tally.window_since]) {
            *time ^= part.first_seen;
        }
    }
}
