//! The spool's whole frames. They lie in files of their own and take only room that
//! no chunk needs, so they cost a right guess nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use crate::live::segment::{Appender, Extent, ORIGINALS, Segment, SpoolDisk};
use crate::message::tap::CaptureId;

/// A capture, and the number of its chunk.
type Key = (CaptureId, u64);

enum Place {
    Memory(Bytes),
    Disk(Arc<Segment>, Extent),
}

pub(super) struct Reserve {
    held: BTreeMap<Key, Place>,
    pub file: Appender,
    pub bytes: u64,
    pub memory_bytes: u64,
    pub has_given_way: bool,
}

impl Reserve {
    pub fn new(own: CaptureId, limit_bytes: u64) -> Self {
        let file = Appender::new(own, ORIGINALS, limit_bytes);
        Self { held: BTreeMap::new(), file, bytes: 0, memory_bytes: 0, has_given_way: false }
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
        rest.into_iter().chain([last]).for_each(|key| self.release(disk, key));
        self.has_given_way = true;
        true
    }

    pub fn shrink_to(&mut self, disk: &mut dyn SpoolDisk, bytes: u64) {
        while self.bytes > bytes
            && let Some((&key, place)) = self.held.last_key_value()
        {
            self.has_given_way = true;
            match place {
                Place::Memory(_) => self.release(disk, key),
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
            None => {}
        }
    }
}
