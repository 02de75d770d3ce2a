//! What a table is asked. Keys and items are a few bytes, so a call to copy or compare them would
//! cost more than the work.

use super::hash;

/// A key, and the item that follows it.
#[derive(Clone, Copy)]
pub struct Query<'a> {
    pub joined: Padded<'a>,
    pub key_len: usize,
    /// Of the key.
    pub hash: u64,
}

impl<'a> Query<'a> {
    #[inline]
    pub fn new(joined: Padded<'a>, key_len: usize) -> Self {
        Self { joined, key_len, hash: hash(&joined.room[..key_len]) }
    }

    #[inline]
    pub fn key(&self) -> &'a [u8] {
        &self.joined.room[..self.key_len]
    }

    #[inline]
    pub fn item(&self) -> Padded<'a> {
        self.joined.skip(self.key_len)
    }
}

/// The first `len` bytes of `room`. What follows them allows a copy of a fixed size.
#[derive(Clone, Copy)]
pub struct Padded<'a> {
    pub room: &'a [u8],
    pub len: usize,
}

impl<'a> Padded<'a> {
    #[inline]
    pub fn bytes(self) -> &'a [u8] {
        &self.room[..self.len]
    }

    #[inline]
    pub fn skip(self, len: usize) -> Self {
        Self { room: &self.room[len..], len: self.len - len }
    }

    /// Its bytes, which must fit, and then any.
    #[inline]
    pub fn array<const N: usize>(self) -> [u8; N] {
        self.room.first_chunk().copied().unwrap_or_else(|| {
            let mut array = [0; N];
            array[..self.room.len()].copy_from_slice(self.room);
            array
        })
    }
}

impl<'a> From<&'a [u8]> for Padded<'a> {
    #[inline]
    fn from(room: &'a [u8]) -> Self {
        Self { room, len: room.len() }
    }
}

#[inline]
pub fn equal(a: &[u8], b: &[u8]) -> bool {
    #[inline]
    fn ends<const N: usize>(a: &[u8], b: &[u8]) -> bool {
        (a.first_chunk::<N>() == b.first_chunk()) & (a.last_chunk::<N>() == b.last_chunk())
    }
    a.len() == b.len()
        && match a.len() {
            4..=8 => ends::<4>(a, b),
            9..=16 => ends::<8>(a, b),
            17..=32 => ends::<16>(a, b),
            _ => a == b,
        }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_counts_at_every_length() {
        for len in 0..40 {
            let bytes = vec![7; len];
            assert!(equal(&bytes, &bytes.clone()) && !equal(&bytes, &vec![7; len + 1]));
            for at in 0..len {
                let mut other = bytes.clone();
                other[at] = 8;
                assert!(!equal(&bytes, &other), "byte {at} of {len}");
            }
        }
    }
}
