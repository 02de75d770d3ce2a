//! Encodes frames again: without some, at other times, or for other shards.
//!
//! A record's bytes after its tuple are copied as they are, so nothing is thinned twice.

use std::ops::Range;

use bytes::Bytes;
use seine_model::{Needs, Packet, Stamp, Time};

use crate::draft::Draft;
use crate::gauges::Gauging;
use crate::writer::SHORT_TAIL_BYTES;
use crate::{Batch, Cursor, Encoder, Record, Sharder, SliceError};

/// The frames of some batches of one source, back in the order of their capture.
pub struct Unsharded {
    encoder: Encoder,
    /// Each with the place of its packet's gauge, and whether it was picked.
    frames: Vec<(Stamp, Draft, Option<Range<usize>>, bool)>,
    gauges: Vec<u8>,
    spill: Vec<u8>,
}

impl Unsharded {
    /// `sharder` is that of the new batch.
    pub fn new(sharder: Sharder) -> Self {
        let encoder = Encoder::new(sharder, &Needs::default());
        Self { encoder, frames: Vec::new(), gauges: Vec::new(), spill: Vec::new() }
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
                let (drafter, packet) = (self.encoder.drafter(), &record.packet);
                let draft = match record.has_packet {
                    true => drafter.copy(packet, kind, tail, &mut self.spill),
                    false => Draft::EMPTY,
                };
                let gauge = record.has_packet.then(|| {
                    let start = self.gauges.len();
                    self.gauges.extend(cursor.gauges.iter().flat_map(|it| it.last()));
                    start..self.gauges.len()
                });
                self.frames.push((packet.stamp, draft, gauge, record.has_packet && pick(packet)));
            }
        }
        self.frames[start..].sort_unstable_by_key(|(stamp, ..)| *stamp);
        Ok(())
    }

    pub fn times(&self) -> impl Iterator<Item = Time> {
        self.frames.iter().map(|(stamp, ..)| stamp.time)
    }

    pub fn picked(&self) -> impl Iterator<Item = bool> {
        self.frames.iter().map(|(.., is_picked)| *is_picked)
    }

    /// Gives each frame its time, or leaves it out. The times must not descend.
    pub fn encode(mut self, times: impl Iterator<Item = Option<Time>>) -> Batch {
        self.spill.extend([0; SHORT_TAIL_BYTES]);
        let mut last: Option<Stamp> = None;
        let shards = self.encoder.drafter().sharder.shards();
        let mut gauging = (!self.gauges.is_empty()).then(|| Gauging::new(shards, false));
        for ((_, draft, gauge, _), time) in self.frames.iter().zip(times) {
            let Some(time) = time else { continue };
            let tie = last.filter(|last| last.time == time).map_or(0, |last| last.tie + 1);
            let stamp = *last.insert(Stamp { time, source: 0, tie });
            self.encoder.push_draft(stamp, draft, &self.spill);
            if let Some((gauging, gauge)) = gauging.as_mut().zip(gauge.clone()) {
                gauging.copy(draft.shard, &self.gauges[gauge]);
            }
        }
        let mut batch = self.encoder.finish();
        gauging.into_iter().for_each(|mut it| it.attach_to(&mut batch));
        batch
    }
}
