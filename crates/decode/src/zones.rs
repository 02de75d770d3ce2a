use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Which ids are part of the flow key, for networks that reuse addresses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Zones {
    #[default]
    None,
    Vlan,
    Tunnel,
    Both,
}

#[derive(Debug, thiserror::Error)]
#[error("expected none, vlan, tunnel or both")]
pub struct UnknownZones;

impl Zones {
    fn name(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::Vlan => "vlan",
            Self::Tunnel => "tunnel",
            Self::Both => "both",
        }
    }

    /// The zone inside a VLAN tag. Id 0 only carries a priority.
    #[inline]
    pub(crate) fn within_vlan(self, zone: u32, tag: u16) -> u32 {
        let id = u32::from(tag & 0xfff);
        let is_zone = matches!(self, Self::Vlan | Self::Both) & (id > 0);
        std::hint::select_unpredictable(is_zone, nest(zone, id), zone)
    }

    pub(crate) fn within_tunnel(self, zone: u32, id: u32) -> u32 {
        match self {
            Self::None | Self::Vlan => zone,
            Self::Tunnel => nest(zone, id),
            // Keeps tunnel 5 apart from VLAN 5.
            Self::Both => nest(zone, id ^ 1 << 31),
        }
    }
}

/// A single id stays itself, and no two pairs of VLAN ids give the same zone.
#[inline]
fn nest(zone: u32, id: u32) -> u32 {
    zone.wrapping_mul(0x9e37_79b1).wrapping_add(id)
}

impl FromStr for Zones {
    type Err = UnknownZones;

    fn from_str(text: &str) -> Result<Self, UnknownZones> {
        let all = [Self::None, Self::Vlan, Self::Tunnel, Self::Both];
        all.into_iter().find(|zones| zones.name() == text).ok_or(UnknownZones)
    }
}

impl fmt::Display for Zones {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}
