//! The bytes of some records, from their tuples on, until each has its place in a slice.
//!
//! To store too much and write over it costs less than a branch on a length. So all that is short is
//! copied at a fixed size, and there is always room beyond the end.

/// So much is copied of each record, whatever its length.
pub(crate) const SHORT_BYTES: usize = 64;
/// A pen's place is one byte, so no store within this needs a check.
const WINDOW_BYTES: usize = (1 << u8::BITS) + SHORT_BYTES;
const KEPT_BYTES: usize = 256 << 10;

pub(crate) struct Spill {
    room: Vec<u8>,
    len: usize,
    /// Those of its records' packets, while they are wanted.
    pub gauges: Vec<u8>,
}

/// Writes fields that take at most 255 bytes together.
pub(crate) struct Pen<'a> {
    window: &'a mut [u8; WINDOW_BYTES],
    at: u8,
}

impl Default for Spill {
    fn default() -> Self {
        Self { room: vec![0; WINDOW_BYTES], len: 0, gauges: Vec::new() }
    }
}

impl Spill {
    /// At least [`SHORT_BYTES`] follow the start of each record, and its end.
    #[inline(always)]
    pub fn padded(&self) -> &[u8] {
        &self.room
    }

    #[inline(always)]
    pub fn len(&self) -> u32 {
        u32::try_from(self.len).expect("a spill holds a few batches at most")
    }

    /// A busy tap has hundreds, and a transfer in clear can swell each in turn. So one that is mostly unused shrinks.
    pub fn clear(&mut self) {
        if self.room.len() > KEPT_BYTES.max(4 * self.len) {
            *self = Self::default();
        }
        self.len = 0;
        self.gauges.clear();
    }

    /// Adds so many bytes, for the caller to fill.
    #[inline(always)]
    pub fn extend_by(&mut self, bytes: usize) -> &mut [u8] {
        let start = self.len;
        self.room_for(bytes + SHORT_BYTES);
        self.len += bytes;
        &mut self.room[start..start + bytes]
    }

    #[inline(always)]
    pub fn extend(&mut self, bytes: &[u8]) {
        self.extend_by(bytes.len()).copy_from_slice(bytes);
    }

    #[inline(always)]
    pub fn write<R>(&mut self, write: impl FnOnce(&mut Pen) -> R) -> R {
        let room = self.room_for(WINDOW_BYTES);
        let mut pen = Pen { window: room.first_chunk_mut().expect("it has grown"), at: 0 };
        let result = write(&mut pen);
        self.len += usize::from(pen.at);
        result
    }

    /// Adds the first so many of these bytes. It is fastest if more follow.
    #[inline(always)]
    pub fn copy(&mut self, padded: &[u8], bytes: usize) {
        self.copy_after(|_| {}, padded, bytes);
    }

    /// The same after a few fields.
    #[inline(always)]
    pub fn copy_after(&mut self, write: impl FnOnce(&mut Pen), padded: &[u8], bytes: usize) {
        let short = padded.first_chunk::<SHORT_BYTES>().filter(|_| bytes <= SHORT_BYTES);
        self.write(
            #[inline(always)]
            |pen| {
                write(pen);
                if let Some(short) = short {
                    pen.put_first(*short, bytes as u8);
                }
            },
        );
        if short.is_none() {
            self.extend(&padded[..bytes]);
        }
    }

    #[inline(always)]
    fn room_for(&mut self, bytes: usize) -> &mut [u8] {
        if self.room.len() < self.len + bytes {
            self.grow(bytes);
        }
        &mut self.room[self.len..]
    }

    #[cold]
    fn grow(&mut self, bytes: usize) {
        self.room.resize((self.len + bytes).max(2 * self.room.len()), 0);
    }
}

impl Pen<'_> {
    #[inline(always)]
    pub fn put_first<const N: usize>(&mut self, bytes: [u8; N], used: u8) {
        self.window[self.at.into()..][..N].copy_from_slice(&bytes);
        self.at += used;
    }

    #[inline(always)]
    pub fn put<const N: usize>(&mut self, bytes: [u8; N]) {
        self.put_first(bytes, N as u8);
    }

    /// It takes no branch.
    #[inline(always)]
    pub fn put_if<const N: usize>(&mut self, is_put: bool, bytes: [u8; N]) {
        self.put_first(bytes, N as u8 * u8::from(is_put));
    }

    /// LEB128. One of up to two bytes takes no branch on its width.
    #[inline(always)]
    pub fn put_varint(&mut self, number: impl Into<u64>) {
        let mut number = number.into();
        while number >= 1 << 14 {
            self.put([number as u8 | 0x80]);
            number >>= 7;
        }
        // Adding the high bits to themselves moves them up by one.
        let is_long = u8::from(number >= 0x80);
        let both = (number + (number & !0x7f)) as u16 | u16::from(is_long) << 7;
        self.put_first(both.to_le_bytes(), 1 + is_long);
    }
}

#[test]
fn a_pens_varints_are_the_models() {
    for number in (0..64).flat_map(|bits| [(1_u64 << bits) - 1, 1 << bits, u64::MAX >> bits]) {
        let (mut spill, mut expected) = (Spill::default(), Vec::new());
        spill.write(|pen| pen.put_varint(number));
        seine_model::put_varint(&mut expected, number);
        assert_eq!(spill.padded()[..spill.len], expected);
    }
}
