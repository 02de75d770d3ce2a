//! Lists of addresses, prefixes and domains. They are data, which rules only name.
//!
//! `feed` reads a published file, and `entry` each of its values. The result is a [`List`]: one
//! image of bytes that is stored, sent and searched as it is.

mod damage;
mod entry;
mod feed;
mod image;
mod nat64;
mod rows;
mod sieve;

use serde::{Deserialize, Serialize};

pub use entry::{Entries, is_plain_name};
pub use feed::{Feed, FeedError};
pub use image::{List, ListHash};
pub use nat64::Nat64;

/// Of all the lists that are in force together. Control's snapshot holds them.
pub const MAX_BYTES: usize = 64 << 20;
pub const MAX_LISTS: usize = 64;
const MAX_NAME_BYTES: usize = 64;

/// What a rule set knows of a list. It is all that the compiler needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListVersion {
    pub hash: ListHash,
    pub bytes: u32,
    pub prefixes: u32,
    pub domains: u32,
    /// Between a cluster's nodes, rules go without them.
    #[serde(default)]
    pub entries: Option<List>,
}

/// Whether a user may give a list this name.
pub fn is_name(name: &str) -> bool {
    name.len() <= MAX_NAME_BYTES
        && name.starts_with(|c: char| c.is_ascii_alphabetic())
        && name.chars().all(is_in_name)
}

pub fn is_in_name(c: char) -> bool {
    c.is_ascii_alphanumeric() || c == '_' || c == '-'
}
