//! What earlier releases have stored.

pub mod first;
mod reread;
pub mod second;

pub(crate) use self::reread::Reread;
