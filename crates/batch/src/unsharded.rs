//! Encodes frames again: without some, at other times, or for other shards.
//!
//! A record's bytes after its tuple are copied as they are, so nothing is thinned twice.

use bytes::Bytes;
use seine_model::{Packet, Stamp, Time, sort_by_time};

use crate::draft::{self, Draft};
use crate::format::Ends;
use crate::slices::Slices;
use crate::spill::Spill;
use crate::{Batch, Cursor, Record, Sharder, SliceError};

/// So many drafts are gathered and then written, while they are in the cache.
const DRAFTS_AT_ONCE: usize = 2_048;

/// The frames of some batches of one source, back in the order of their capture. Each has its reader's note.
pub struct Unsharded<Note = ()> {
    sharder: Sharder,
    /// As they were read, slice by slice.
    drafts: Vec<Draft>,
    notes: Vec<(Ends, Note)>,
    order: Vec<Place>,
    spill: Spill,
}

#[derive(Clone, Copy, Default)]
struct Place {
    time: Time,
    tie: u32,
    at: u32,
}

impl Unsharded {
    /// Adds the frames of the source's next batch.
    pub fn add(&mut self, slices: &[(u16, u32)], data: &Bytes) -> Result<(), SliceError> {
        self.add_noting(slices, data, |_, _| ())
    }
}

impl<Note> Unsharded<Note> {
    /// `sharder` is that of the new batch.
    pub fn new(sharder: Sharder) -> Self {
        let (drafts, notes, order) = Default::default();
        Self { sharder, drafts, notes, order, spill: Spill::default() }
    }

    /// Makes room for so many more. Growing by steps would touch twice the memory.
    pub fn reserve(&mut self, frames: usize) {
        self.drafts.reserve(frames);
        self.notes.reserve(frames);
    }

    /// Adds the next batch, with a note on each frame by its packet and the shard that it had. They come in no order.
    pub fn add_noting(
        &mut self,
        slices: &[(u16, u32)],
        data: &Bytes,
        mut note: impl FnMut(Option<&Packet>, u16) -> Note,
    ) -> Result<(), SliceError> {
        let (start, mut rest, mut record) = (self.drafts.len(), data.clone(), Record::default());
        for &(shard, len) in slices {
            if len as usize > rest.len() {
                return Err(SliceError::Malformed);
            }
            let mut cursor = Cursor::new(rest.split_to(len as usize));
            let mut gauges = cursor.gauges.take();
            while !cursor.is_empty() {
                let (kind, tail) = cursor.read_with_tail(&mut record)?;
                let packet = record.has_packet.then_some(&record.packet);
                let mut draft = match packet {
                    Some(it) => draft::copy(&self.sharder, it, (kind, tail), &mut self.spill),
                    None => Draft::empty(record.packet.stamp),
                };
                if let Some(gauges) = gauges.as_mut().filter(|_| record.has_packet) {
                    draft.set_gauge(&mut self.spill, |out| _ = gauges.put_next(out));
                }
                self.drafts.push(draft);
                self.notes.push((record.ends, note(packet, shard)));
            }
        }
        let place = |(at, &Draft { time, tie, .. })| Place { time, tie, at };
        let places = Vec::from_iter((start as u32..).zip(&self.drafts[start..]).map(place));
        let sorted = self.order.len();
        self.order.resize(sorted + places.len(), Place::default());
        sort_by_time(&places, &mut self.order[sorted..], |it| it.time, |it| (it.time, it.tie));
        Ok(())
    }

    pub fn times(&self) -> impl Iterator<Item = Time> {
        self.order.iter().map(|it| it.time)
    }

    pub fn notes(&self) -> impl Iterator<Item = &Note> {
        self.order.iter().map(|it| &self.notes[it.at as usize].1)
    }

    /// Gives each frame its time, or leaves it out. The times must not descend.
    pub fn encode(self, times: impl Iterator<Item = Option<Time>>) -> Batch {
        let (mut batch, mut slices) = (Batch::default(), Slices::new(self.sharder.shards().into()));
        slices.keep_gauges(!self.spill.gauges.is_empty());
        let (mut drafts, mut last) = (Vec::with_capacity(DRAFTS_AT_ONCE), None::<Stamp>);
        for (place, time) in self.order.iter().zip(times) {
            let (Some(time), at) = (time, place.at as usize) else { continue };
            let tie = last.filter(|last| last.time == time).map_or(0, |last| last.tie + 1);
            let stamp = *last.insert(Stamp { time, source: 0, tie });
            batch.checksum = batch.checksum.wrapping_add(self.notes[at].0.checksum(stamp));
            drafts.push(Draft { time, tie, ..self.drafts[at] });
            if drafts.len() == DRAFTS_AT_ONCE {
                slices.put(&drafts, &self.spill, &[]);
                drafts.clear();
            }
        }
        slices.put(&drafts, &self.spill, &[]);
        batch.data.reserve_exact(slices.bytes());
        slices.finish(&mut batch);
        batch
    }
}
