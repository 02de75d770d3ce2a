//! Who is at the other end of a connection.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Never zero, and never reused by one endpoint.
pub type ConnectionId = u64;

#[derive(Debug, thiserror::Error)]
#[error(
    "unknown role {0:?}: use keeper, worker, ingress, operator, analyst, reader, archiver or historian"
)]
pub struct UnknownRole(String);

/// What a credential's holder is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Keeper,
    Worker,
    Ingress,
    Operator,
    Reader,
    /// A reader who may also silence alerts and mark incidents.
    Analyst,
    /// Stores the flow history.
    Archiver,
    /// A reader who may also read the flow history.
    Historian,
}

impl Role {
    pub const ALL: [Role; 8] = [
        Self::Keeper,
        Self::Worker,
        Self::Ingress,
        Self::Operator,
        Self::Reader,
        Self::Analyst,
        Self::Archiver,
        Self::Historian,
    ];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Keeper => "keeper",
            Self::Worker => "worker",
            Self::Ingress => "ingress",
            Self::Operator => "operator",
            Self::Reader => "reader",
            Self::Analyst => "analyst",
            Self::Archiver => "archiver",
            Self::Historian => "historian",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl FromStr for Role {
    type Err = UnknownRole;

    fn from_str(text: &str) -> Result<Self, UnknownRole> {
        let role = Self::ALL.into_iter().find(|role| role.as_str() == text);
        role.ok_or_else(|| UnknownRole(text.into()))
    }
}
