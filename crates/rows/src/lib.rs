//! Holds the keys that a flood leaves in a table, exactly and in a few bytes each.
//!
//! Those keys are alike, and are seldom asked for again. So a table shows [`Rows`] a sample of its
//! entries, from which it learns a *type*: the bytes that they share. The table then hands over each
//! key that has a type, and takes it back before any use. No answer depends on where a key lies.
//!
//! A *row* has a time, the bytes that its types leave open, and one bit for each type. The entries
//! that one event has made in several tables thus share a row. Rows are found by a key's [`Stem`],
//! of which a page's number holds a third.

mod packing;
mod page;
mod pages;
mod row_type;
mod rows;
#[cfg(test)]
mod tests;

pub use self::packing::{Onset, Packing};
pub use self::rows::Rows;

/// The most that a key and one of its items may have together.
pub const MOST_ENTRY_BYTES: usize = 63;
/// A key with more is in use, and would soon be taken back.
pub const MOST_ITEMS: usize = 4;
/// About how many of its keys a table should show.
pub const SAMPLED: usize = 64;
/// A step of [`Rows::prefetch`] takes about as long as so many keys take to be put.
pub const PUTS_AHEAD: usize = 6;

/// Three bytes that follow from a key. They should be among its own, vary in a flood, and be equal
/// in the keys of one event, as a client's /24 is.
pub type Stem = [u8; 3];

#[derive(Clone, Copy)]
pub struct Key<'a> {
    pub table: u64,
    pub stem: Stem,
    pub bytes: &'a [u8],
}

/// A key with one of its items.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub key: Key<'a>,
    pub item: &'a [u8],
    /// In any unit. It may be dropped from `time + lifetime` on.
    pub time: u64,
    pub lifetime: u64,
}
