//! An address, a prefix or a subscriber, as a person names it.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr};

use serde::{Deserialize, Serialize};

use crate::{Addr, PortBlock};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Hosts {
    pub first: Addr,
    pub last: Addr,
    /// `None` for all.
    pub ports: Option<PortBlock>,
}

impl Hosts {
    pub fn at(addr: Addr, ports: Option<PortBlock>) -> Self {
        Self { first: addr, last: addr, ports }
    }

    /// Reads what alerts print, and an address with one port.
    pub fn read(word: &str) -> Option<Self> {
        if let Ok(address) = word.parse::<IpAddr>() {
            return Some(Self::at(address.into(), None));
        }
        let Some((address, length)) = word.split_once('/') else {
            let (address, ports) = word.rsplit_once(':')?;
            let address: IpAddr = match address.strip_prefix('[') {
                Some(bracketed) => bracketed.strip_suffix(']')?.parse().ok()?,
                None => address.parse::<Ipv4Addr>().ok()?.into(),
            };
            return Some(Self::at(address.into(), Some(ports.parse().ok()?)));
        };
        let address: IpAddr = address.parse().ok()?;
        let bits: u32 = if address.is_ipv4() { 32 } else { 128 };
        let open = u128::MAX.unbounded_shr(128 - bits.checked_sub(length.parse().ok()?)?);
        let Addr(address) = address.into();
        Some(Self { first: Addr(address & !open), last: Addr(address | open), ports: None })
    }

    /// The bits in which its addresses differ.
    pub fn open(&self) -> u128 {
        self.first.0 ^ self.last.0
    }

    pub fn holds(&self, addr: Addr) -> bool {
        // `::/0` spans the numbers in which IPv4 is held.
        (self.first..=self.last).contains(&addr) && self.first.is_v4() == addr.is_v4()
    }

    /// Whether they have a host in common. With ports, it finds only what is known to be at one of
    /// them, since the rest of that address may be other subscribers.
    pub fn finds(&self, other: &Self) -> bool {
        (self.holds(other.first) || other.holds(self.first))
            && self.ports.is_none_or(|own| other.ports.is_some_and(|ports| ports.overlaps(own)))
    }
}

impl fmt::Display for Hosts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (first, bits) = (self.first, if self.first.is_v4() { 32_u32 } else { 128 });
        match (self.ports, self.open().count_ones()) {
            (Some(ports), _) if first.is_v4() => write!(f, "{first}:{ports}"),
            (Some(ports), _) => write!(f, "[{first}]:{ports}"),
            (None, 0) => write!(f, "{first}"),
            (None, open) => write!(f, "{first}/{}", bits.saturating_sub(open)),
        }
    }
}
