//! A large frame on one connection, under a key that serves nothing else and travels in TLS.
//!
//! TLS would copy each byte four times and take memory for each 16 KiB. These pieces are copied once by
//! their sender, and are opened where they arrive.

use crate::gcm::{Gcm, NONCE_BYTES, TAG_BYTES};
use crate::random;

/// One end's cipher. Each piece opens only in its turn.
pub struct Transit {
    gcm: Gcm,
    pieces: u64,
}

impl Transit {
    pub const KEY_BYTES: usize = 32;
    pub const PIECE_OVERHEAD: usize = TAG_BYTES;

    /// The sender's, and the key for the receiver.
    pub fn begin() -> (Self, [u8; Self::KEY_BYTES]) {
        let key = random();
        (Self::of(&key), key)
    }

    pub fn of(key: &[u8; Self::KEY_BYTES]) -> Self {
        Self { gcm: Gcm::new(key), pieces: 0 }
    }

    pub fn encrypt(&mut self, piece: &mut Vec<u8>) {
        let nonce = self.next_nonce();
        let tag = self.gcm.encrypt(nonce, &[], piece);
        piece.extend(tag);
    }

    /// Says whether it is the next piece, unchanged. Its plaintext is then all but the overhead.
    pub fn decrypt(&mut self, piece: &mut [u8]) -> bool {
        let nonce = self.next_nonce();
        self.gcm.decrypt(nonce, &[], piece).is_some()
    }

    fn next_nonce(&mut self) -> [u8; NONCE_BYTES] {
        let mut nonce = [0; NONCE_BYTES];
        nonce[..8].copy_from_slice(&self.pieces.to_le_bytes());
        self.pieces += 1;
        nonce
    }
}
