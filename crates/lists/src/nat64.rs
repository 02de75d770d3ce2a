//! Behind NAT64 an IPv4 host shows as an IPv6 address that holds its own (RFC 6052).

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::{IpNet, Ipv6Net};
use seine_model::Addr;

const WELL_KNOWN: Ipv6Net = Ipv6Net::new_assert(Ipv6Addr::new(0x64, 0xff9b, 0, 0, 0, 0, 0, 0), 96);
/// Operators take prefixes of any length from this one (RFC 8215).
const LOCAL_USE: Ipv6Net = Ipv6Net::new_assert(Ipv6Addr::new(0x64, 0xff9b, 1, 0, 0, 0, 0, 0), 48);

/// The prefixes of translators: those that are reserved for them, and an operator's own.
#[derive(Clone, Debug, Default)]
pub struct Nat64 {
    longest_first: Vec<Ipv6Net>,
}

impl Nat64 {
    pub const PREFIX_LENGTHS: [u8; 6] = [32, 40, 48, 56, 64, 96];

    /// It leaves out those that no translator can have.
    pub fn with_own(prefixes: impl Iterator<Item = IpNet>) -> Self {
        let mut longest_first = Vec::from_iter(prefixes.filter_map(Self::as_prefix));
        longest_first.sort_by_key(|prefix| std::cmp::Reverse(prefix.prefix_len()));
        Self { longest_first }
    }

    pub fn as_prefix(prefix: IpNet) -> Option<Ipv6Net> {
        let IpNet::V6(prefix) = prefix else { return None };
        Self::PREFIX_LENGTHS.contains(&prefix.prefix_len()).then_some(prefix)
    }

    /// False for nearly all addresses that stand for no host.
    #[inline]
    pub fn may_translate(&self, addr: Addr) -> bool {
        let starts_as = |prefix: &Ipv6Net| addr.0 >> 96 == prefix.addr().to_bits() >> 96;
        // Both reserved prefixes start alike.
        starts_as(&WELL_KNOWN) || self.longest_first.iter().any(starts_as)
    }

    /// The IPv4 host that an address stands for.
    #[inline]
    pub fn host_behind(&self, addr: IpAddr) -> Option<Ipv4Addr> {
        let IpAddr::V6(addr) = addr else { return None };
        let after = |bits| embedded(addr, bits);
        match self.longest_first.iter().chain([&WELL_KNOWN]).find(|it| it.contains(&addr)) {
            Some(prefix) => Some(after(prefix.prefix_len()).0),
            // Only the zeros after the host tell how long the prefix is.
            None if LOCAL_USE.contains(&addr) => {
                [48, 56, 64, 96].map(after).into_iter().find(|it| it.1 == 0).map(|it| it.0)
            }
            None => None,
        }
    }
}

/// The host after a prefix of this length, and the bits that follow it. The ninth byte is no part of either.
fn embedded(addr: Ipv6Addr, prefix_bits: u8) -> (Ipv4Addr, u128) {
    let bits = addr.to_bits();
    let rest = match prefix_bits {
        ..=64 => (bits >> 64 << 64 | u128::from((bits as u64) << 8)) << prefix_bits,
        _ => bits << prefix_bits,
    };
    (Ipv4Addr::from_bits((rest >> 96) as u32), rest << 32)
}
