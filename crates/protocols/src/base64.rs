//! Base64 in credentials.

use serde::{Deserialize, Serialize};

/// Decodes a symbol at a time. Like the most lenient servers, it passes over any other byte.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Decoder {
    /// Those that make no whole byte yet.
    bits: u8,
    count: u8,
}

impl Decoder {
    pub fn push(&mut self, symbol: u8) -> Option<u8> {
        if symbol == b'=' {
            *self = Self::default();
        }
        let (bits, count) =
            (u16::from(self.bits) << 6 | u16::from(sextet(symbol)?), self.count % 8 + 6);
        self.count = count % 8;
        self.bits = (bits & ((1 << self.count) - 1)) as u8;
        (count >= 8).then_some((bits >> self.count) as u8)
    }
}

/// By a table, since the kinds of symbol come at random.
#[inline]
fn sextet(symbol: u8) -> Option<u8> {
    const SYMBOLS: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    static SEXTETS: [Option<u8>; 256] = {
        let (mut sextets, mut value) = ([None; 256], 0);
        while value < SYMBOLS.len() {
            sextets[SYMBOLS[value] as usize] = Some(value as u8);
            value += 1;
        }
        sextets
    };
    SEXTETS[usize::from(symbol)]
}
