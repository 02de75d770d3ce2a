//! Bulk bytes that are encrypted once, by their maker, under a key that serves nothing else.
//!
//! The small [`Envelope`] holds that key, so it travels in TLS and is stored under a storage key, as the
//! bytes themselves otherwise would be. The enveloped bytes pass sockets and disks as they are.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::gcm::{Gcm, NONCE_BYTES, TAG_BYTES, Tag};
use crate::random;

/// No piece has this nonce.
const WHOLE: [u8; NONCE_BYTES] = [0xff; NONCE_BYTES];

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataKey([u8; 32]);

impl fmt::Debug for DataKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("DataKey")
    }
}

/// Vouches for the bytes at the end of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    pub key: DataKey,
    tag: Tag,
    bytes: u32,
}

impl Envelope {
    /// How much longer an enveloped piece is.
    pub const PIECE_OVERHEAD: usize = TAG_BYTES;

    /// Short pieces are not worth a tag each, and are better encrypted at every step.
    pub fn is_worth(bytes: usize, pieces: usize) -> bool {
        bytes > 16 * Self::PIECE_OVERHEAD * pieces
    }

    /// Gives the enveloped pieces end to end. Each opens by itself, under its number.
    ///
    /// # Panics
    /// Unless the numbers ascend, and all is under 4 GiB.
    pub fn over<'a>(pieces: impl Iterator<Item = (u32, &'a [u8])> + Clone) -> (Self, Vec<u8>) {
        let key = DataKey(random());
        let gcm = Gcm::new(&key.0);
        let len = pieces.clone().map(|(_, piece)| piece.len() + TAG_BYTES).sum();
        let (mut enveloped, mut last) = (Vec::with_capacity(len), None);
        for (number, piece) in pieces {
            assert!(last.replace(number) < Some(number), "a nonce must not repeat");
            let start = enveloped.len();
            enveloped.extend_from_slice(piece);
            let tag = gcm.encrypt(nonce(number), &[], &mut enveloped[start..]);
            enveloped.extend(tag);
        }
        let bytes = len.try_into().expect("it is under 4 GiB");
        (Self { key, tag: gcm.encrypt(WHOLE, &enveloped, &mut []), bytes }, enveloped)
    }

    pub fn bytes(&self) -> usize {
        self.bytes as usize
    }

    /// Whether `message` ends in the bytes that were enveloped. It decrypts nothing.
    pub fn is_intact(&self, message: &[u8]) -> bool {
        message.len().checked_sub(self.bytes()).is_some_and(|start| {
            Gcm::new(&self.key.0).decrypt(WHOLE, &message[start..], &mut { self.tag }).is_some()
        })
    }
}

pub struct Opener(Gcm);

impl Opener {
    pub fn new(key: &DataKey) -> Self {
        Self(Gcm::new(&key.0))
    }

    /// Appends a piece's plaintext. Returns false, with `out` as it was, if the piece is not that one.
    pub fn open(&self, number: u32, piece: &[u8], out: &mut Vec<u8>) -> bool {
        let start = out.len();
        out.extend_from_slice(piece);
        let len = self.0.decrypt(nonce(number), &[], &mut out[start..]).map(|text| text.len());
        out.truncate(start + len.unwrap_or(0));
        len.is_some()
    }
}

fn nonce(number: u32) -> [u8; NONCE_BYTES] {
    let mut nonce = [0; NONCE_BYTES];
    nonce[..4].copy_from_slice(&number.to_le_bytes());
    nonce
}

#[test]
fn any_change_breaks_the_envelope_and_the_piece_that_it_is_in() {
    let pieces = [(2, &b"user=alice"[..]), (5, b""), (9, b"pass=secret")];
    let (envelope, enveloped) = Envelope::over(pieces.into_iter());
    let (opener, last) = (Opener::new(&envelope.key), 10 + 2 * TAG_BYTES);
    let open = |number, piece: &[u8]| {
        let mut out = Vec::new();
        opener.open(number, piece, &mut out).then_some(out)
    };
    assert!(!enveloped.windows(5).any(|bytes| bytes == b"alice"));
    assert!(
        envelope.is_intact(&[b"head", &enveloped[..]].concat())
            && !envelope.is_intact(&enveloped[1..])
    );
    assert_eq!(open(9, &enveloped[last..]).unwrap(), b"pass=secret");
    assert_eq!(open(2, &enveloped[last..]), None);
    for at in 0..enveloped.len() {
        let mut changed = enveloped.clone();
        changed[at] ^= 1;
        assert!(!envelope.is_intact(&changed));
        assert_eq!(open(9, &changed[last..]).is_some(), at < last);
    }
    assert_ne!(Envelope::over(pieces.into_iter()).1, enveloped);
}
