//! The address plan. Each part has ranges of its own, so benign traffic cannot touch a campaign.

use fastrand::Rng;
use seine_model::Addr;

use crate::chance::{Chance, hash, scramble};

/// An IPv4 prefix and an IPv6 /32.
#[derive(Clone, Copy)]
pub struct Region {
    v4: [u8; 4],
    host_bits: u32,
    v6: u32,
}

pub const SUBSCRIBERS: Region = Region { v4: [100, 64, 0, 0], host_bits: 22, v6: 0x2001_0db8 };
pub const RESOLVERS: Region = Region { v4: [172, 16, 0, 0], host_bits: 16, v6: 0x3fff_0001 };
pub const SERVERS: Region = Region { v4: [32, 0, 0, 0], host_bits: 29, v6: 0x3fff_0002 };
/// The sources of background noise.
pub const STRANGERS: Region = Region { v4: [64, 0, 0, 0], host_bits: 29, v6: 0x3fff_0003 };
/// Where that noise and all scans go.
pub const DARK: Region = Region { v4: [16, 0, 0, 0], host_bits: 28, v6: 0x3fff_0004 };
pub const SPOOFED: Region = Region { v4: [128, 0, 0, 0], host_bits: 29, v6: 0x3fff_0005 };
pub const ATTACKERS: Region = Region { v4: [176, 0, 0, 0], host_bits: 28, v6: 0x3fff_0006 };
pub const VICTIMS: Region = Region { v4: [10, 0, 0, 0], host_bits: 24, v6: 0x3fff_0007 };
/// Honest hosts that look like attackers, each in a subnet of its own.
pub const LOOKALIKES: Region = Region { v4: [208, 0, 0, 0], host_bits: 28, v6: 0x3fff_0009 };
/// Other networks' subscribers, with whom those talk.
pub const PEERS: Region = Region { v4: [104, 0, 0, 0], host_bits: 27, v6: 0x3fff_000a };
pub const SCANNERS: Region = Region { v4: [112, 0, 0, 0], host_bits: 27, v6: 0x3fff_000b };
/// The operator's infected hosts, and the honest ones that look like them.
pub const HOMES: Region = Region { v4: [160, 0, 0, 0], host_bits: 16, v6: 0x3fff_000c };
/// Its NAT addresses whose subscribers have blocks of ports.
pub const SHARED: Region = Region { v4: [161, 0, 0, 0], host_bits: 8, v6: 0 };
pub const FIRST_BLOCK_PORT: u16 = 1_024;
pub const BLOCK_PORTS: u16 = 512;
/// With whom those talk.
pub const FOREIGN: Region = Region { v4: [162, 0, 0, 0], host_bits: 24, v6: 0x3fff_000d };
/// As `--network` takes them: [`HOMES`], [`SUBSCRIBERS`] and [`RESOLVERS`].
pub const OUR_NETWORK: &str =
    "ours=160.0.0.0/16,3fff:c::/32,100.64.0.0/10,2001:db8::/32,172.16.0.0/16,3fff:1::/32";
/// As `--port-block` takes [`SHARED`].
pub const OUR_PORT_BLOCKS: &str = "161.0.0.0/24=512";
/// The ends of the hot keys.
pub const HOT: Region = Region { v4: [198, 51, 100, 0], host_bits: 8, v6: 0x3fff_0008 };

/// The busiest subscribers are NAT addresses, which share the head of the Zipf curve evenly.
const NAT_ADDRESSES: u64 = 64;

impl Region {
    /// The address at `index`. Each run of 256 shares a /24 or a /64, and the next run is in another /48.
    #[inline]
    pub fn nth(self, index: u64, v6: bool) -> Addr {
        let index = index & ((1 << self.host_bits) - 1);
        if v6 {
            let network =
                u64::from(self.v6) << 32 | u64::from(((index >> 8) as u32).rotate_left(16));
            Addr(u128::from(network) << 64 | u128::from(hash(network, index)))
        } else {
            Addr::v4(u32::from_be_bytes(self.v4) | index as u32)
        }
    }

    /// One of 254 hosts at a site, which has a /24 or a /48 to itself. There are a million sites.
    pub fn at_site(self, site: u64, nth: u64, v6: bool) -> Addr {
        // A /32 has too few /48s, so the rest are in the /32s whose last digit is the same.
        let region = Self { v6: self.v6 + ((site >> 16) as u32 % 16) * 16, ..self };
        region.nth((site << 8) + 1 + nth, v6)
    }

    /// The address of the `rank`th host, somewhere in the region.
    #[inline]
    pub fn host(self, rank: u64, seed: u64, v6: bool) -> Addr {
        self.nth(scramble(rank, self.host_bits, seed), v6)
    }
}

/// One of 2 million ranks, by Zipf's law.
#[inline]
pub fn zipf_rank(rng: &mut Rng) -> u64 {
    rng.heavy(NAT_ADDRESSES, 15) - NAT_ADDRESSES
}

/// The first address of an address's /24 or /64.
pub fn subnet(addr: Addr) -> Addr {
    let host_bits = if addr.is_v4() { 8 } else { 64 };
    Addr(addr.0 >> host_bits << host_bits)
}

/// The first address of an address's /24 or /48.
pub fn site(addr: Addr) -> Addr {
    if addr.is_v4() { subnet(addr) } else { Addr(addr.0 >> 80 << 80) }
}

#[inline]
pub fn fingerprint(addr: Addr) -> u64 {
    hash((addr.0 >> 64) as u64, addr.0 as u64)
}
