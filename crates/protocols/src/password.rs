//! Turns a password into a digest that says only whether two are the same.

use std::hash::Hasher;

use seine_model::Digest;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

/// The same on every shard of a cluster.
#[derive(Clone, Copy, Default)]
pub struct PasswordKey(pub [u64; 2]);

/// Takes a password in pieces. Its state is a keyed hash after every byte, so a saved one shows
/// neither the key nor any of the password.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PasswordHasher(u64);

impl PasswordHasher {
    pub fn update(&mut self, PasswordKey([k0, k1]): PasswordKey, bytes: &[u8]) {
        for &byte in bytes {
            let mut hasher = SipHasher13::new_with_keys(k0, k1);
            hasher.write_u64(self.0.to_le());
            hasher.write_u8(byte);
            self.0 = hasher.finish();
        }
    }

    /// Never [`Digest::UNKNOWN`], also for an empty password.
    pub fn finish(self) -> Digest {
        Digest(self.0 | 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Saved flows and rules hold digests.
    #[test]
    fn each_step_hashes_the_state_from_its_low_end_and_then_the_byte() {
        let mut hasher = PasswordHasher(0x0807_0605_0403_0201);
        hasher.update(PasswordKey([1, 2]), &[9]);
        assert_eq!(hasher.0, SipHasher13::new_with_keys(1, 2).hash(&[1, 2, 3, 4, 5, 6, 7, 8, 9]));
    }

    #[test]
    fn a_digest_depends_on_the_password_and_the_key_but_not_on_the_pieces() {
        let key = PasswordKey([1, 2]);
        let digest = |key, password: &[u8]| {
            let mut hasher = PasswordHasher::default();
            hasher.update(key, password);
            hasher.finish()
        };
        let mut hasher = PasswordHasher::default();
        [&b"se"[..], b"", b"cret"].iter().for_each(|piece| hasher.update(key, piece));
        assert_eq!(hasher.finish(), digest(key, b"secret"));
        assert_ne!(digest(key, b"secret"), digest(key, b"secreu"));
        assert_ne!(digest(key, b"secret"), digest(PasswordKey([1, 3]), b"secret"));
        assert_ne!(digest(key, b""), Digest::UNKNOWN);
    }
}
