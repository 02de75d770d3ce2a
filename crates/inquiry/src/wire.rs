//! What passes between an archiver and whoever asks it. An answer is fetched in numbered pages, and
//! the last one can be fetched again, so any frame may be lost or repeated.

use bytes::Bytes;
use seine_history::Packed;
use seine_lists::List;
use serde::{Deserialize, Serialize};

use crate::{Contact, Covered, Filter, Unread};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// All in the order in which they were stored, or some.
    Flows { filter: Filter, only: Option<Only> },
    /// Who reached an entry of the list, in the flows that pass the filter.
    /// `by_port` keeps each client's ports apart, for an asker who knows the blocks behind NAT.
    Hunt { filter: Filter, list: List, by_port: bool },
}

/// So many records, by their starts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Only {
    First(usize),
    Newest(usize),
}

/// An answer begins with `Covered`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Piece {
    Covered(Covered),
    Unread(Unread),
    Flows(Packed),
    /// Those of one host and entry in several pieces add up.
    Contacts(Vec<Contact>),
}

/// In bytes of the files that the answer needs.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub done: u64,
    pub total: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Request {
    /// The asker draws it at random.
    pub inquiry: u64,
    pub step: Step,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Step {
    /// Also fetches page 0. The question stays encoded until it has a thread, since it may be large.
    Ask(Bytes),
    Fetch(u32),
    Close,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Reply {
    pub inquiry: u64,
    pub number: u32,
    pub page: Result<Page, Refusal>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// With as many searches as it runs at once.
    Busy,
    /// The archiver has restarted, or its asker was silent for long.
    Forgotten,
    Failed(String),
}

/// It has no pieces while none is ready.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    pub pieces: Vec<Piece>,
    pub progress: Progress,
    pub is_last: bool,
}

impl Question {
    pub fn filter(&self) -> &Filter {
        let (Self::Flows { filter, .. } | Self::Hunt { filter, .. }) = self;
        filter
    }
}

macro_rules! encoded {
    ($($name:ty),*) => {$(
        impl $name {
            pub fn encode(&self) -> Vec<u8> {
                postcard::to_allocvec(self).expect("a Vec grows")
            }

            pub fn decode(bytes: &[u8]) -> Option<Self> {
                postcard::from_bytes(bytes).ok()
            }
        }
    )*};
}

encoded!(Question, Request, Reply);
