//! The spool's whole frames. They lie in files of their own and take only room that
//! no chunk needs, so they cost a right guess nothing. Those that find no room there stay in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::SpoolSize;
use crate::chunk::Outline;
use crate::message::tap::CaptureId;
use crate::segment::{Appender, Extent, ORIGINALS, Segment, SpoolDisk};

/// A capture, and the number of its chunk.
type Key = (CaptureId, u64);

enum Place {
    Memory(Bytes),
    Disk(Arc<Segment>, Extent),
}

pub(super) struct Reserve {
    held: BTreeMap<Key, Place>,
    /// Those that take no room of the spool's. One with an outline has yet to ask for any.
    spare: BTreeMap<Key, (Bytes, Option<Outline>)>,
    spare_room: u64,
    pub file: Appender,
    pub bytes: u64,
    pub memory_bytes: u64,
    pub has_given_way: bool,
}

impl Reserve {
    pub fn new(own: CaptureId, size: SpoolSize) -> Self {
        let (file, spare_room) = (Appender::new(own, ORIGINALS, size.bytes), size.spare_bytes);
        let (held, spare) = Default::default();
        Self { held, spare, spare_room, file, bytes: 0, memory_bytes: 0, has_given_way: false }
    }

    /// Says whether there was room.
    fn keep_spare(&mut self, key: Key, originals: Bytes, outline: Option<Outline>) -> bool {
        let Some(rest) = self.spare_room.checked_sub(originals.len() as u64) else { return false };
        self.spare_room = rest;
        self.spare.insert(key, (originals, outline));
        true
    }

    /// Keeps them off the disk until [`Self::push_deferred`].
    pub fn defer(&mut self, capture: CaptureId, outline: Outline, originals: Bytes) {
        if !originals.is_empty() {
            self.keep_spare((capture, outline.number), originals, Some(outline));
        }
    }

    /// Only the newest, up to so many bytes.
    pub fn push_deferred(&mut self, mut bytes: u64) -> Vec<Outline> {
        let newest = self.spare.iter().rev().map_while(|(key, (originals, _))| {
            bytes = bytes.checked_sub(originals.len() as u64)?;
            Some(*key)
        });
        let Some(first) = newest.last() else { return Vec::new() };
        let deferred = Vec::from_iter(self.spare.extract_if(first.., |_, it| it.1.is_some()));
        let push = |(key, (originals, outline)): (Key, (Bytes, _))| {
            self.spare_room += originals.len() as u64;
            self.push(key, originals);
            outline
        };
        deferred.into_iter().filter_map(push).collect()
    }

    fn give_way(&mut self, disk: &mut dyn SpoolDisk, key: Key) {
        let fits = match &self.held[&key] {
            Place::Memory(_) => true,
            Place::Disk(_, extent) => extent.len as u64 <= self.spare_room,
        };
        let originals = fits.then(|| self.load(disk, key)).flatten();
        self.release(disk, key);
        self.has_given_way |= !originals.is_some_and(|it| self.keep_spare(key, it, None));
    }

    pub fn push(&mut self, key: Key, originals: Bytes) {
        if !originals.is_empty() {
            self.bytes += originals.len() as u64;
            self.memory_bytes += originals.len() as u64;
            self.held.insert(key, Place::Memory(originals));
        }
    }

    pub fn add(&mut self, key: Key, segment: Arc<Segment>, extent: Extent) {
        self.bytes += extent.len as u64;
        self.held.insert(key, Place::Disk(segment, extent));
    }

    pub fn unwritten(&self, key: Key) -> Option<Bytes> {
        let Place::Memory(originals) = self.held.get(&key)? else { return None };
        Some(originals.clone())
    }

    /// They may have been released meanwhile.
    pub fn note_written(
        &mut self,
        disk: &mut dyn SpoolDisk,
        key: Key,
        segment: Arc<Segment>,
        extent: Extent,
    ) {
        if self.held.contains_key(&key) {
            self.release(disk, key);
            self.add(key, segment, extent);
        } else {
            self.file.release(disk, segment);
        }
    }

    pub fn load(&self, disk: &mut dyn SpoolDisk, key: Key) -> Option<Bytes> {
        if let Some((originals, _)) = self.spare.get(&key) {
            return Some(originals.clone());
        }
        match self.held.get(&key)? {
            Place::Memory(originals) => Some(originals.clone()),
            Place::Disk(segment, extent) => (segment.read(disk, *extent))
                .inspect_err(|error| tracing::error!(%error, "cannot read a part of the spool"))
                .ok(),
        }
    }

    /// Gives up the last file, since room comes back in no less. False if there is none.
    pub fn free_a_file(&mut self, disk: &mut dyn SpoolDisk) -> bool {
        let mut written = self.held.iter().rev().filter_map(|(key, place)| match place {
            Place::Disk(segment, _) => Some((*key, &segment.name)),
            Place::Memory(_) => None,
        });
        let Some((last, file)) = written.next() else { return false };
        let rest = Vec::from_iter(written.take_while(|it| it.1 == file).map(|(key, _)| key));
        rest.into_iter().rev().chain([last]).for_each(|key| self.give_way(disk, key));
        true
    }

    pub fn shrink_to(&mut self, disk: &mut dyn SpoolDisk, bytes: u64) {
        while self.bytes > bytes
            && let Some((&key, place)) = self.held.last_key_value()
        {
            match place {
                Place::Memory(_) => self.give_way(disk, key),
                Place::Disk(..) => _ = self.free_a_file(disk),
            }
        }
    }

    pub fn release(&mut self, disk: &mut dyn SpoolDisk, key: Key) {
        match self.held.remove(&key) {
            Some(Place::Memory(originals)) => {
                self.bytes -= originals.len() as u64;
                self.memory_bytes -= originals.len() as u64;
            }
            Some(Place::Disk(segment, extent)) => {
                self.bytes -= extent.len as u64;
                self.file.release(disk, segment);
            }
            None => self.spare_room += self.spare.remove(&key).map_or(0, |it| it.0.len() as u64),
        }
    }
}
