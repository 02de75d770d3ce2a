//! Where a flow lies among the operator's own networks.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// What users know as an alert's direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Way {
    Transit,
    Inbound,
    Internal,
    Outbound,
}

impl Way {
    pub const ALL: [Self; 4] = [Self::Transit, Self::Inbound, Self::Internal, Self::Outbound];

    pub fn between(client_is_ours: bool, server_is_ours: bool) -> Self {
        match (client_is_ours, server_is_ours) {
            (false, false) => Self::Transit,
            (false, true) => Self::Inbound,
            (true, true) => Self::Internal,
            (true, false) => Self::Outbound,
        }
    }

    pub fn name(self) -> &'static str {
        ["transit", "inbound", "internal", "outbound"][self as usize]
    }
}

impl FromStr for Way {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let way = Self::ALL.into_iter().find(|way| way.name().eq_ignore_ascii_case(text));
        way.ok_or("give inbound, outbound, internal or transit")
    }
}

/// The ports of a NAT address that belong to one subscriber, as in RFC 7422.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PortBlock {
    pub first: u16,
    pub last: u16,
}

impl PortBlock {
    pub fn only(port: u16) -> Self {
        Self { first: port, last: port }
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }
}

impl fmt::Display for PortBlock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.first, self.last)
    }
}

impl FromStr for PortBlock {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        let ports = first.parse().ok().zip(last.parse().ok()).filter(|(first, last)| first <= last);
        let (first, last) = ports.ok_or("give a port, or a range such as 4096-4607")?;
        Ok(Self { first, last })
    }
}
