//! The [gauges](Gauge) of a slice's packets, which go before it while records of flows are wanted.
//!
//! ```text
//! gauged slice = PACKED varint length, the packed gauges of its first packets, slice
//!              | PLAIN varint length, those gauges, slice
//! ```

use bytes::Bytes;
use seine_model::{Gauge, Gauges, prefetch, put_varint, take_varint};

use crate::packing::{Packer, Unpacker};
use crate::{Cursor, Record, SliceError};

/// In the place of a version. 0.7.0 knows only the first.
const PLAIN: u8 = 0x80;
const PACKED: u8 = 0x81;

/// Those of the batch that is being written.
pub(crate) struct Gauging {
    packer: Packer,
    /// The batch had packets before the first was gauged.
    began_late: bool,
}

impl Gauging {
    pub fn new(began_late: bool) -> Box<Self> {
        Box::new(Self { packer: Packer::default(), began_late })
    }

    /// Writes a slice's gauges where that is about to follow.
    pub fn put_before(&mut self, slice: &[u8], gauges: &[u8], data: &mut Vec<u8>) {
        if gauges.is_empty() {
            return;
        }
        let all = self
            .began_late
            .then(|| [&vec![0; lacking(slice, gauges) * Gauge::LEAST_BYTES], gauges].concat());
        let gauges = all.as_deref().unwrap_or(gauges);
        match self.packer.pack(gauges) {
            packed if bytes_of(&packed) < gauges.len() => put_all(PACKED, &packed, data),
            _ => put_all(PLAIN, &[gauges], data),
        }
    }

    pub fn begin_batch(&mut self) {
        self.began_late = false;
    }
}

/// How many more packets a slice has than gauges.
#[cold]
fn lacking(slice: &[u8], mut gauges: &[u8]) -> usize {
    let (mut cursor, mut record) = (Cursor::new(Bytes::copy_from_slice(slice)), Record::default());
    let mut lacking = 0;
    while !cursor.is_empty() && cursor.read(&mut record).is_ok() {
        lacking += usize::from(record.has_packet && Gauge::take(&mut gauges).is_empty());
    }
    lacking
}

fn bytes_of(parts: &[&[u8]]) -> usize {
    parts.iter().map(|part| part.len()).sum()
}

fn put_all(form: u8, parts: &[&[u8]], data: &mut Vec<u8>) {
    data.push(form);
    put_varint(data, bytes_of(parts) as u64);
    parts.iter().for_each(|part| data.extend_from_slice(part));
}

/// The same slices as 0.7.0 reads them. Takes and gives each shard's length, and all their bytes.
pub fn with_plain_gauges(
    slices: &[(u16, u32)],
    data: &Bytes,
) -> Result<(Vec<(u16, u32)>, Bytes), SliceError> {
    let (mut rest, mut lengths, mut out) = (data.clone(), Vec::new(), Vec::new());
    for &(shard, len) in slices {
        if len as usize > rest.len() {
            return Err(SliceError::Malformed);
        }
        let (mut slice, start) = (rest.split_to(len as usize), out.len());
        if let Some(mut gauges) = GaugeCursor::split_off(&mut slice) {
            let mut plain = Vec::new();
            while gauges.put_next(&mut plain) {}
            put_all(PLAIN, &[&plain], &mut out);
        }
        out.extend_from_slice(&slice);
        lengths.push((shard, (out.len() - start) as u32));
    }
    Ok((lengths, out.into()))
}

#[derive(Clone, Debug)]
pub(crate) struct GaugeCursor {
    packed: Bytes,
    place: Unpacker,
}

impl GaugeCursor {
    /// Takes them off a slice that has any.
    #[inline]
    pub fn split_off(slice: &mut Bytes) -> Option<Box<Self>> {
        let [form @ (PLAIN | PACKED), ref rest @ ..] = **slice else { return None };
        let mut rest = rest;
        let len = usize::try_from(take_varint(&mut rest)?).ok().filter(|len| *len < rest.len())?;
        let start = slice.len() - rest.len();
        let mut packed = slice.split_to(start + len).split_off(start);
        if form == PLAIN {
            packed = Packer::default().pack(&packed).concat().into();
        }
        Some(Box::new(Self { place: Unpacker::new(&packed), packed }))
    }

    pub fn rewind(&mut self) {
        self.place = Unpacker::new(&self.packed);
    }

    /// Starts loading the next ones, and says where they begin.
    pub fn prefetch(&self) -> Unpacker {
        for ahead in self.place.places().into_iter().filter_map(|at| self.packed.get(at..)) {
            ahead.chunks(64).take(4).for_each(|line| prefetch(line.as_ptr()));
        }
        self.place
    }

    pub fn skip_one(&mut self) {
        self.place.next(&self.packed);
    }

    /// Writes the next as [`Gauge::put`] did, and says whether there was one.
    pub fn put_next(&mut self, out: &mut Vec<u8>) -> bool {
        let Some((word, note)) = self.place.next(&self.packed) else { return false };
        out.extend_from_slice(&word.to_le_bytes());
        out.extend_from_slice(note);
        true
    }

    /// Goes back to a place, and reads from there those of some arrivals.
    pub fn read(
        &mut self,
        mut place: Unpacker,
        arrivals: std::ops::Range<usize>,
        into: &mut Gauges,
    ) {
        let packed = &self.packed[..];
        into.read_by(
            arrivals.start,
            arrivals.len(),
            #[inline(always)]
            || place.next(packed),
        );
        self.place = place;
    }
}
