//! What a credential's holder is, and how much memory it may tie up.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Error;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Keeper,
    Worker,
    Ingress,
    Operator,
    Reader,
}

impl Role {
    pub const ALL: [Role; 5] =
        [Self::Keeper, Self::Worker, Self::Ingress, Self::Operator, Self::Reader];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Keeper => "keeper",
            Self::Worker => "worker",
            Self::Ingress => "ingress",
            Self::Operator => "operator",
            Self::Reader => "reader",
        }
    }

    /// The largest frame accepted from this role. A larger one closes the connection.
    pub const fn max_frame_bytes(self) -> usize {
        match self {
            Self::Keeper | Self::Worker => 256 << 20,
            Self::Ingress | Self::Operator => 64 << 20,
            Self::Reader => 64 << 10,
        }
    }

    /// Once this much is waiting to go to a peer of this role, further frames are dropped.
    pub const fn max_queue_bytes(self) -> usize {
        match self {
            // The largest frame must not crowd out the small ones behind it.
            Self::Keeper | Self::Worker => 320 << 20,
            Self::Ingress | Self::Operator => 64 << 20,
            Self::Reader => 8 << 20,
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl FromStr for Role {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let role = Self::ALL.into_iter().find(|role| role.as_str() == text);
        role.ok_or_else(|| Error::Role(text.into()))
    }
}
