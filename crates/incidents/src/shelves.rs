//! Values by id, packed end to end. A copy shares them until they change, so it takes no time to set
//! one aside.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use seine_model::{prefetch, put_varint, take_varint};
use serde::{Deserialize, Serialize};

use crate::Id;

/// With the most incidents, a shelf has about 30.
const SHELF_BITS: u32 = 14;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Shelves {
    /// Each value follows its id and its length, in the order of their ids.
    shelves: BTreeMap<u16, Bytes>,
    len: usize,
}

fn shelf_of(id: Id) -> u16 {
    (id.0 >> (u64::BITS - SHELF_BITS)) as u16
}

fn take_value<'a>(unread: &mut &'a [u8]) -> Option<(Id, &'a [u8])> {
    let id = u64::from_le_bytes(unread.split_off(..size_of::<u64>())?.try_into().ok()?);
    let len = take_varint(unread)?;
    Some((Id(id), unread.split_off(..len as usize)?))
}

/// Where that value is, or would be.
fn place(shelf: &[u8], id: Id) -> Range<usize> {
    let mut unread = shelf;
    loop {
        let start = shelf.len() - unread.len();
        match take_value(&mut unread) {
            Some((other, _)) if other < id => {}
            Some((other, _)) if other == id => return start..shelf.len() - unread.len(),
            _ => return start..start,
        }
    }
}

impl Shelves {
    pub fn len(&self) -> usize {
        self.len
    }

    /// A search walks its shelf, and would wait for one cache line after another.
    pub fn prefetch(&self, id: Id) {
        let shelf = self.shelves.get(&shelf_of(id)).map_or(&[][..], |shelf| shelf);
        shelf.iter().step_by(64).for_each(|byte| prefetch(byte));
    }

    pub fn get(&self, id: Id) -> Option<&[u8]> {
        let shelf = self.shelves.get(&shelf_of(id))?;
        take_value(&mut &shelf[place(shelf, id)]).map(|(_, value)| value)
    }

    pub fn put(&mut self, id: Id, value: &impl Serialize) {
        let size = postcard::experimental::serialized_size(value).expect("it can be packed");
        let mut new = Vec::with_capacity(2 * size_of::<u64>() + size);
        new.extend(id.0.to_le_bytes());
        put_varint(&mut new, size as u64);
        self.replace(id, &postcard::to_extend(value, new).expect("a Vec grows"));
    }

    pub fn remove(&mut self, id: Id) {
        self.replace(id, &[]);
    }

    fn replace(&mut self, id: Id, new: &[u8]) {
        let shelf = self.shelves.entry(shelf_of(id)).or_default();
        let old = place(shelf, id);
        self.len = self.len + usize::from(!new.is_empty()) - usize::from(!old.is_empty());
        *shelf = if old.len() == new.len() {
            // This copies it only if it is shared.
            let mut own = BytesMut::from(std::mem::take(shelf));
            own[old].copy_from_slice(new);
            own.freeze()
        } else {
            [&shelf[..old.start], new, &shelf[old.end..]].concat().into()
        };
    }

    /// In the order of their ids.
    pub fn after(&self, id: Option<Id>) -> impl Iterator<Item = (Id, &[u8])> {
        let all = self.shelves.range(id.map_or(0, shelf_of)..).flat_map(|(_, shelf)| {
            let mut unread = &shelf[..];
            std::iter::from_fn(move || take_value(&mut unread))
        });
        all.skip_while(move |(other, _)| Some(*other) <= id)
    }
}
