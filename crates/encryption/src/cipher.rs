//! The records of one file: AES-256-GCM, under a key that no other file has.

use crate::gcm::{Gcm, NONCE_BYTES, TAG_BYTES};
use crate::{Header, Key, random};

/// A record is its ciphertext, its tag and its nonce. The nonce is random, because a counter would
/// repeat after a crash, a truncation or a return to an old copy of the disk.
pub struct FileCipher {
    header: Header,
    key: Gcm,
}

impl FileCipher {
    /// How much longer a record is than its plaintext.
    pub const OVERHEAD: usize = TAG_BYTES + NONCE_BYTES;

    pub(crate) fn new(key: &Key, header: Header, name: &str) -> Self {
        Self { header, key: Gcm::new(&key.for_file(&header.salt, name)) }
    }

    /// To be written at the start of the file.
    pub fn header(&self) -> Header {
        self.header
    }

    /// Encrypts in place. `record` is the plaintext, then [`OVERHEAD`](Self::OVERHEAD) bytes of room.
    /// `position` is its offset or number in the file, and it decrypts at no other.
    pub fn encrypt(&self, position: u64, record: &mut [u8]) {
        let (text, room) = record.split_at_mut(record.len() - Self::OVERHEAD);
        let nonce = random();
        let tag = self.key.encrypt(nonce, &position.to_le_bytes(), text);
        room[..TAG_BYTES].copy_from_slice(&tag);
        room[TAG_BYTES..].copy_from_slice(&nonce);
    }

    /// Decrypts in place, and returns the plaintext, which is the start of `record`. `None` if the
    /// record is damaged in any way, so it needs no checksum.
    pub fn decrypt<'a>(&self, position: u64, record: &'a mut [u8]) -> Option<&'a mut [u8]> {
        let (tagged, nonce) = record.split_last_chunk_mut()?;
        self.key.decrypt(*nonce, &position.to_le_bytes(), tagged)
    }
}
