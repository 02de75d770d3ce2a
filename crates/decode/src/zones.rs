use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// What only the operator can say of how frames are wrapped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Saved", into = "Saved")]
pub struct Zones {
    ids: Ids,
    /// A further UDP port to which mirrored frames are sent, or 0.
    pub mirror_port: u16,
}

/// Which ids are part of the flow key, for networks that reuse addresses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Ids {
    #[default]
    None,
    Vlan,
    Tunnel,
    Both,
}

/// Without a mirror's port, it is stored and shown as its ids alone.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Saved {
    None,
    Vlan,
    Tunnel,
    Both,
    Mirrored { ids: Ids, port: u16 },
}

impl From<Zones> for Saved {
    fn from(zones: Zones) -> Self {
        match (zones.ids, zones.mirror_port) {
            (ids, port @ 1..) => Self::Mirrored { ids, port },
            (Ids::None, 0) => Self::None,
            (Ids::Vlan, 0) => Self::Vlan,
            (Ids::Tunnel, 0) => Self::Tunnel,
            (Ids::Both, 0) => Self::Both,
        }
    }
}

impl From<Saved> for Zones {
    fn from(saved: Saved) -> Self {
        match saved {
            Saved::None => Self::None,
            Saved::Vlan => Self::Vlan,
            Saved::Tunnel => Self::Tunnel,
            Saved::Both => Self::Both,
            Saved::Mirrored { ids, port } => Self { ids, mirror_port: port },
        }
    }
}

#[expect(non_upper_case_globals, reason = "they are used as an enum's variants are")]
impl Zones {
    pub const None: Self = Self { ids: Ids::None, mirror_port: 0 };
    pub const Vlan: Self = Self { ids: Ids::Vlan, mirror_port: 0 };
    pub const Tunnel: Self = Self { ids: Ids::Tunnel, mirror_port: 0 };
    pub const Both: Self = Self { ids: Ids::Both, mirror_port: 0 };
}

#[derive(Debug, thiserror::Error)]
#[error("expected none, vlan, tunnel or both")]
pub struct UnknownZones;

impl Zones {
    /// The same, but for what is given.
    pub fn with(self, ids: Option<Self>, mirror_port: Option<u16>) -> Self {
        Self { ids: ids.unwrap_or(self).ids, mirror_port: mirror_port.unwrap_or(self.mirror_port) }
    }

    fn name(self) -> &'static str {
        match self.ids {
            Ids::None => "none",
            Ids::Vlan => "vlan",
            Ids::Tunnel => "tunnel",
            Ids::Both => "both",
        }
    }

    /// The zone inside a VLAN tag. Id 0 only carries a priority.
    #[inline]
    pub(crate) fn within_vlan(self, zone: u32, tag: u16) -> u32 {
        let id = u32::from(tag & 0xfff);
        let is_zone = matches!(self.ids, Ids::Vlan | Ids::Both) & (id > 0);
        std::hint::select_unpredictable(is_zone, nest(zone, id), zone)
    }

    pub(crate) fn within_tunnel(self, zone: u32, id: u32) -> u32 {
        match self.ids {
            Ids::None | Ids::Vlan => zone,
            Ids::Tunnel => nest(zone, id),
            // Keeps tunnel 5 apart from VLAN 5.
            Ids::Both => nest(zone, id ^ 1 << 31),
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
