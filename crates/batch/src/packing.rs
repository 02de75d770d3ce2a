//! Packs a slice's gauges, and reads them back. Most have the length and the TTL of one shortly before.
//!
//! ```text
//! packed = varint count, code:u16 for each, rest*
//! code   = hash << 4 | slot
//! rest   = [length | hop << 12 | has_note << 15 : u16 if the slot is NEW] [length:u16 if that is LONG] [note]
//! ```
//!
//! All of a word but its hash is its *shape*. Each shape has one slot, which holds the last that came.

use std::hint::select_unpredictable as select;

use seine_model::{GOLDEN_RATIO, Gauge, put_varint, take_varint};

/// In the place of a slot, which has four bits.
const NEW: u32 = 15;
/// In the place of a length.
const LONG: u32 = 0xfff;

/// The shape in each slot.
type Slots = [u32; NEW as usize + 1];

#[inline(always)]
fn slot_of(shape: u32) -> u32 {
    ((shape.wrapping_mul((GOLDEN_RATIO >> 32) as u32) >> 16) * NEW) >> 16
}

/// Room to pack in.
#[derive(Default)]
pub(crate) struct Packer {
    count: Vec<u8>,
    codes: Vec<[u8; 2]>,
    rests: Vec<u8>,
}

impl Packer {
    /// Takes gauges as [`Gauge::put`] writes them, and gives the parts of their packed form.
    pub fn pack(&mut self, mut gauges: &[u8]) -> [&[u8]; 3] {
        let most = gauges.len() / Gauge::LEAST_BYTES;
        self.codes.resize(self.codes.len().max(most), [0; 2]);
        self.rests.resize(self.rests.len().max(gauges.len()), 0);
        let (rests, mut slots, mut count, mut at) = (&mut self.rests[..], Slots::default(), 0, 0);
        for code in &mut self.codes[..most] {
            let Some((word, note)) = Gauge::take(&mut gauges).split_first_chunk() else { break };
            let (shape, hash) = Gauge::split(u32::from_le_bytes(*word));
            let slot = slot_of(shape);
            let is_new = std::mem::replace(&mut slots[slot as usize % 16], shape) != shape;
            *code = ((hash << 4 | select(is_new, NEW, slot)) as u16).to_le_bytes();
            let len = shape & 0xffff;
            let rest = len << 16 | shape >> 16 << 12 | len.min(LONG);
            rests[at..][..4].copy_from_slice(&rest.to_le_bytes());
            at += select(is_new, select(len >= LONG, 4, 2), 0);
            if !note.is_empty() {
                rests[at..][..note.len()].copy_from_slice(note);
                at += note.len();
            }
            count += 1;
        }
        self.count.clear();
        put_varint(&mut self.count, count as u64);
        [&self.count, self.codes[..count].as_flattened(), &rests[..at]]
    }
}

/// How far packed gauges have been read.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Unpacker {
    code_at: usize,
    codes_end: usize,
    rest_at: usize,
    slots: Slots,
}

impl Unpacker {
    /// Malformed ones count as none.
    pub fn new(packed: &[u8]) -> Self {
        let mut codes = packed;
        let count = take_varint(&mut codes).filter(|&count| count <= codes.len() as u64 / 2);
        let code_at = packed.len() - codes.len();
        let codes_end = code_at + 2 * count.unwrap_or(0) as usize;
        Self { code_at, codes_end, rest_at: codes_end, slots: Slots::default() }
    }

    /// The places that it will read next.
    pub fn places(&self) -> [usize; 2] {
        [self.code_at, self.rest_at]
    }

    /// A gauge's word and its note. Whether its shape is new takes no branch.
    #[inline(always)]
    pub fn next<'a>(&mut self, packed: &'a [u8]) -> Option<(u32, &'a [u8])> {
        let number = |at: usize| {
            let bytes = packed.get(at..at + 2).and_then(<[u8]>::first_chunk);
            u32::from(bytes.map_or(0, |it| u16::from_le_bytes(*it)))
        };
        (self.code_at < self.codes_end).then_some(())?;
        let (code, rest) = (number(self.code_at), number(self.rest_at));
        let (is_new, mut len) = (code & NEW == NEW, rest & LONG);
        self.code_at += 2;
        self.rest_at += 2 * usize::from(is_new);
        if select(is_new, len, 0) == LONG {
            len = number(self.rest_at);
            self.rest_at += 2;
        }
        let shape = select(is_new, rest >> 12 << 16 | len, self.slots[(code & NEW) as usize]);
        self.slots[select(is_new, slot_of(rest >> 12 << 16 | len), NEW) as usize % 16] = shape;
        let word = Gauge::join(shape, code >> 4);
        let note = Gauge::note_after(word, packed.get(self.rest_at..).unwrap_or_default())?;
        self.rest_at += note.len();
        Some((word, note))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packed(gauges: &[u8]) -> Vec<u8> {
        Packer::default().pack(gauges).concat()
    }

    fn unpacked(packed: &[u8]) -> Vec<u8> {
        let mut unpacker = Unpacker::new(packed);
        let each = std::iter::from_fn(|| unpacker.next(packed));
        each.flat_map(|(word, note)| [&word.to_le_bytes(), note].concat()).collect()
    }

    #[test]
    fn any_gauges_come_back() {
        let rng = &mut fastrand::Rng::with_seed(1);
        for count in 0..500 {
            let mut gauges = Vec::new();
            for _ in 0..count {
                let lengths =
                    [0, 1, 52, 1500, LONG - 1, LONG, LONG + 1, 0xffff, rng.u32(..1 << 16)];
                let word = rng.u32(..1 << 12) << 19 | rng.u32(..2) << 18 | lengths[rng.usize(..9)];
                let note = (rng.u8(..20) == 0).then(|| rng.u8(..));
                gauges.extend((word | u32::from(note.is_some()) << 31).to_le_bytes());
                gauges.extend(
                    note.into_iter().flat_map(|len| {
                        [1].into_iter().chain([len; 256]).take(2 + usize::from(len))
                    }),
                );
            }
            let packed = packed(&gauges);
            assert_eq!(unpacked(&packed), gauges);
            // Whatever is cut or changed, it reads on.
            let mut harmed = packed[..rng.usize(1..=packed.len())].to_vec();
            *harmed.get_mut(rng.usize(..packed.len())).unwrap_or(&mut 0) = rng.u8(..);
            assert!(unpacked(&harmed).len() <= 2 * harmed.len());
        }
    }

    /// They are stored.
    #[test]
    fn the_bytes_are_as_they_were() {
        let gauges = b"\xdc\x05\x0b\x00\x34\x00\x10\x7f\xdc\x05\x1b\x00\x28\x23\x00\x80\x02\x01a";
        let codes = b"\x04\x1f\x00\x2f\xfe\x37\x00\x0f\x00";
        let rests = b"\xdc\x35\x34\x00\xff\x8f\x28\x23\x02\x01a";
        assert_eq!(packed(gauges), [&codes[..], rests].concat());
    }
}
