//! Storage keys, and the authenticated encryption of what a node writes to its disk.
//!
//! A [`Keyring`] is the keys in a node's access folder, which is kept apart from its data. Each file
//! starts with a [`Header`] that names one of them, and goes on with records that its
//! [`FileCipher`] encrypts one by one. Bulk bytes have an [`Envelope`] instead.
//! `docs/security.md` says what this protects.

mod cipher;
mod envelope;
mod error;
mod gcm;
mod header;
mod key;
mod keyring;
mod transit;

pub use cipher::FileCipher;
pub use envelope::{DataKey, Envelope, Opener};
pub use error::Error;
pub use header::Header;
pub use key::{Key, KeyId};
pub use keyring::Keyring;
pub use transit::Transit;

fn random<const N: usize>() -> [u8; N] {
    use ring::rand::{SecureRandom, SystemRandom};
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).expect("the kernel gives random numbers");
    bytes
}
