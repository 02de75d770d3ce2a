//! The records by id. A copy shares them until they change, so it takes no time to set one aside.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Id;
use crate::record::Record;

const SHELF_BITS: u32 = 12;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Records {
    shelves: BTreeMap<u16, Arc<BTreeMap<Id, Record>>>,
    len: usize,
}

fn shelf_of(id: Id) -> u16 {
    (id.0 >> (u64::BITS - SHELF_BITS)) as u16
}

impl Records {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, id: Id) -> Option<&Record> {
        self.shelves.get(&shelf_of(id))?.get(&id)
    }

    pub fn get_mut(&mut self, id: Id) -> Option<&mut Record> {
        Arc::make_mut(self.shelves.get_mut(&shelf_of(id))?).get_mut(&id)
    }

    pub fn get_or_insert(&mut self, id: Id, new: impl FnOnce() -> Record) -> &mut Record {
        Arc::make_mut(self.shelves.entry(shelf_of(id)).or_default()).entry(id).or_insert_with(
            || {
                self.len += 1;
                new()
            },
        )
    }

    pub fn remove(&mut self, id: Id) {
        let shelf = self.shelves.get_mut(&shelf_of(id));
        self.len -= usize::from(shelf.and_then(|it| Arc::make_mut(it).remove(&id)).is_some());
    }

    /// In the order of their ids.
    pub fn after(&self, id: Option<Id>) -> impl Iterator<Item = (Id, &Record)> {
        let shelves = self.shelves.range(id.map_or(0, shelf_of)..);
        shelves.flat_map(move |(_, shelf)| shelf.range(beyond(id))).map(|(id, it)| (*id, it))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Record> {
        self.shelves.values_mut().flat_map(|shelf| Arc::make_mut(shelf).values_mut())
    }

    pub fn extend(&mut self, records: impl IntoIterator<Item = (Id, Record)>) {
        records.into_iter().for_each(|(id, record)| _ = self.get_or_insert(id, || record));
    }
}

pub(crate) fn beyond<K>(key: Option<K>) -> (Bound<K>, Bound<K>) {
    (key.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)
}
