use std::fmt;
use std::net::{IpAddr, Ipv6Addr};

use serde::{Deserialize, Serialize};

/// An IP address. IPv4 is held as `::ffff:a.b.c.d`, so both families compare as one integer.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "IpAddr", into = "IpAddr")]
pub struct Addr(pub u128);

impl Addr {
    #[inline]
    pub const fn v4(bits: u32) -> Self {
        Self(0xffff << 32 | bits as u128)
    }

    /// One from an IPv6 header. There `::ffff:a.b.c.d` is forged or misused, and must not pass for
    /// the IPv4 host. It becomes `::ffff:0:a.b.c.d`, which adds the same to a checksum.
    #[inline]
    pub const fn v6(octets: [u8; 16]) -> Self {
        let address = Self(u128::from_be_bytes(octets));
        if address.is_v4() { Self(address.0 ^ 0xffff_ffff << 32) } else { address }
    }

    #[inline]
    pub const fn is_v4(self) -> bool {
        Self::are_v4(self.halves())
    }

    /// The high one first. Vector instructions take no wider numbers.
    #[inline(always)]
    pub const fn halves(self) -> [u64; 2] {
        [(self.0 >> 64) as u64, self.0 as u64]
    }

    #[inline(always)]
    pub const fn from_halves([high, low]: [u64; 2]) -> Self {
        Self((high as u128) << 64 | low as u128)
    }

    #[inline(always)]
    pub const fn are_v4([high, low]: [u64; 2]) -> bool {
        high | (low >> 32 ^ 0xffff) == 0
    }
}

impl From<IpAddr> for Addr {
    fn from(ip: IpAddr) -> Self {
        match ip {
            IpAddr::V4(ip) => Self::v4(ip.to_bits()),
            IpAddr::V6(ip) => Self(ip.to_bits()),
        }
    }
}

impl From<Addr> for IpAddr {
    fn from(addr: Addr) -> Self {
        Ipv6Addr::from_bits(addr.0).to_canonical()
    }
}

impl fmt::Display for Addr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        IpAddr::from(*self).fmt(f)
    }
}

impl fmt::Debug for Addr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
