//! Encodes frames again: without some, at other times, or for other shards.
//!
//! A record's bytes after its tuple are copied as they are, so nothing is thinned twice.

use bytes::Bytes;
use seine_model::{Packet, Stamp, Time};

use crate::draft::{self, Draft};
use crate::format::Ends;
use crate::slices::Slices;
use crate::spill::Spill;
use crate::{Batch, Cursor, Record, Sharder, SliceError};

/// The frames of some batches of one source, back in the order of their capture.
pub struct Unsharded {
    sharder: Sharder,
    /// Each with whether it was picked.
    frames: Vec<(Draft, Ends, bool)>,
    spill: Spill,
}

impl Unsharded {
    /// `sharder` is that of the new batch.
    pub fn new(sharder: Sharder) -> Self {
        Self { sharder, frames: Vec::new(), spill: Spill::default() }
    }

    /// Makes room for so many more. Growing by steps would touch twice the memory.
    pub fn reserve(&mut self, frames: usize) {
        self.frames.reserve(frames);
    }

    /// Adds the frames of the source's next batch.
    pub fn add(&mut self, slices: &[(u16, u32)], data: &Bytes) -> Result<(), SliceError> {
        self.add_picking(slices, data, |_| false)
    }

    /// The same, and notes those that `pick` chooses.
    pub fn add_picking(
        &mut self,
        slices: &[(u16, u32)],
        data: &Bytes,
        pick: impl Fn(&Packet) -> bool,
    ) -> Result<(), SliceError> {
        let (start, mut rest, mut record) = (self.frames.len(), data.clone(), Record::default());
        for &(_, len) in slices {
            if len as usize > rest.len() {
                return Err(SliceError::Malformed);
            }
            let mut cursor = Cursor::new(rest.split_to(len as usize));
            while !cursor.is_empty() {
                let (kind, tail) = cursor.read_with_tail(&mut record)?;
                let packet = record.has_packet.then_some(&record.packet);
                let mut draft = match packet {
                    Some(it) => draft::copy(&self.sharder, it, (kind, tail), &mut self.spill),
                    None => Draft::empty(record.packet.stamp),
                };
                if let Some(gauges) = cursor.gauges.as_ref().filter(|_| record.has_packet) {
                    draft.set_gauge(&mut self.spill, |out| out.extend_from_slice(gauges.last()));
                }
                self.frames.push((draft, Ends::of(packet), packet.is_some_and(&pick)));
            }
        }
        self.frames[start..].sort_unstable_by_key(|(draft, ..)| draft.stamp());
        Ok(())
    }

    pub fn times(&self) -> impl Iterator<Item = Time> {
        self.frames.iter().map(|(draft, ..)| draft.time)
    }

    pub fn picked(&self) -> impl Iterator<Item = bool> {
        self.frames.iter().map(|(.., is_picked)| *is_picked)
    }

    /// Gives each frame its time, or leaves it out. The times must not descend.
    pub fn encode(self, times: impl Iterator<Item = Option<Time>>) -> Batch {
        let (mut batch, mut drafts) = (Batch::default(), Vec::<Draft>::new());
        for ((draft, ends, _), time) in self.frames.into_iter().zip(times) {
            let Some(time) = time else { continue };
            let tie = drafts.last().filter(|last| last.time == time).map_or(0, |last| last.tie + 1);
            let checksum = ends.checksum(Stamp { time, source: 0, tie });
            batch.checksum = batch.checksum.wrapping_add(checksum);
            drafts.push(Draft { time, tie, ..draft });
        }
        let mut slices = Slices::new(self.sharder.shards().into());
        slices.keep_gauges(!self.spill.gauges.is_empty());
        slices.put(&drafts, &self.spill, &[]);
        batch.data.reserve_exact(slices.bytes());
        slices.finish(&mut batch);
        batch
    }
}
