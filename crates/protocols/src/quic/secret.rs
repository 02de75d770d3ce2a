//! HKDF with SHA-256, for the short inputs and outputs of QUIC's keys.
//!
//! An Initial takes 14 blocks. Where the processor has instructions for those, a library's buffers cost as much again.

use ring::hmac;
use sha2::block_api::compress256;

const BLOCK_BYTES: usize = 64;
const DIGEST_BYTES: usize = 32;
/// The last block also has a byte that ends the message, and its length.
const MAX_MESSAGE_BYTES: usize = BLOCK_BYTES - 9;
const FIRST_STATE: State = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

type State = [u32; 8];
type Digest = [u8; DIGEST_BYTES];

/// A key of HMAC.
pub(super) enum Secret {
    /// The inner hash and the outer one, after their first blocks.
    States([State; 2]),
    Ring(Box<hmac::Key>),
}

impl Secret {
    /// The key has a block at most.
    pub fn new(key: &[u8]) -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("sha") {
            return Self::of_states(key);
        }
        Self::of_ring(key)
    }

    #[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
    fn of_states(key: &[u8]) -> Self {
        let (mut block, mut states) = ([0; BLOCK_BYTES], [FIRST_STATE; 2]);
        block[..key.len()].copy_from_slice(key);
        for (state, pad) in states.iter_mut().zip([0x36, 0x5c]) {
            compress256(state, &[block.map(|byte| byte ^ pad)]);
        }
        Self::States(states)
    }

    fn of_ring(key: &[u8]) -> Self {
        Self::Ring(Box::new(hmac::Key::new(hmac::HMAC_SHA256, key)))
    }

    /// HKDF-Extract, with this as the salt. The input has 55 bytes at most.
    pub fn extract(&self, input: &[u8]) -> Self {
        Self::new(&self.sign([Message::of(&[input])])[0])
    }

    /// HKDF-Expand-Label, of RFC 8446, for each label and length. Only so many bytes of an output count.
    #[inline(always)]
    pub fn expand<const N: usize>(
        &self,
        prefix: &[u8],
        wanted: [(&[u8], usize); N],
    ) -> [Digest; N] {
        const TLS: &[u8] = b"tls13 ";
        let mut messages = [Message::of(&[]); N];
        for (message, (label, bytes)) in messages.iter_mut().zip(wanted) {
            let lengths = [0, bytes as u8, (TLS.len() + prefix.len() + label.len()) as u8];
            // No context, and the number of the output's only block.
            *message = Message::of(&[&lengths, TLS, prefix, label, &[0, 1]]);
        }
        self.sign(messages)
    }

    /// The processor works on several at once.
    #[inline(always)]
    fn sign<const N: usize>(&self, messages: [Message; N]) -> [Digest; N] {
        match self {
            Self::States([inner, outer]) => {
                let hashes = messages.map(|message| message.finish(*inner));
                hashes.map(|hash| Message::of(&[&hash]).finish(*outer))
            }
            Self::Ring(key) => messages.map(|Message { block, len }| {
                let tag = hmac::sign(key, &block[..len]);
                tag.as_ref().try_into().expect("it is SHA-256's")
            }),
        }
    }
}

#[derive(Clone, Copy)]
struct Message {
    block: [u8; BLOCK_BYTES],
    len: usize,
}

impl Message {
    #[inline(always)]
    fn of(parts: &[&[u8]]) -> Self {
        let (mut block, mut len) = ([0; BLOCK_BYTES], 0);
        for part in parts {
            block[..MAX_MESSAGE_BYTES][len..len + part.len()].copy_from_slice(part);
            len += part.len();
        }
        Self { block, len }
    }

    /// Gives the digest of it after the block that has led to this state.
    #[inline(always)]
    fn finish(mut self, mut state: State) -> Digest {
        let bits = 8 * (BLOCK_BYTES + self.len) as u64;
        self.block[self.len] = 0x80;
        self.block[BLOCK_BYTES - 8..].copy_from_slice(&bits.to_be_bytes());
        compress256(&mut state, &[self.block]);
        let mut digest = [0; DIGEST_BYTES];
        digest.copy_from_slice(state.map(u32::to_be_bytes).as_flattened());
        digest
    }
}

#[test]
fn both_ways_sign_alike() {
    let bytes = Vec::from_iter((0..BLOCK_BYTES as u8).map(|nth| nth.wrapping_mul(167)));
    for key in (0..=BLOCK_BYTES).map(|len| &bytes[..len]) {
        for len in 0..=MAX_MESSAGE_BYTES {
            let [own, ring] = [Secret::of_states(key), Secret::of_ring(key)].map(|it| {
                it.sign([Message::of(&[&bytes[..len]]), Message::of(&[&bytes[9..][..len]])])
            });
            assert_eq!(own, ring);
        }
    }
}
