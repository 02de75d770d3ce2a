//! A flow's ends in few bytes, and in the same order for both directions: by address, then port.

use std::hint::select_unpredictable;

use crate::{Addr, Endpoints};

pub trait Tuple: Copy + Eq + Default {
    /// The client of `ends` is the low side.
    fn of(ends: &Endpoints) -> Self;
    fn ends(&self) -> Endpoints;
}

/// That of an IPv4 flow outside any zone. The low side has the low half of each word.
#[derive(Clone, Copy, Debug, Default, Eq)]
#[repr(C, packed)]
pub struct Narrow {
    pub addresses: u64,
    pub ports: u32,
    pub proto: u8,
}

/// That of any other flow.
#[derive(Clone, Copy, Debug, Default, Eq)]
#[repr(C, packed)]
pub struct Wide {
    pub low: u128,
    pub high: u128,
    pub ports: u32,
    pub zone: u32,
    pub proto: u8,
}

impl Narrow {
    #[inline(always)]
    pub fn fits(ends: &Endpoints) -> bool {
        ends.client.is_v4() & ends.server.is_v4() & (ends.zone == 0)
    }

    /// Puts the ends in order, and says whether that has turned them.
    #[inline(always)]
    pub(crate) fn ordered(self) -> (Self, bool) {
        let Self { addresses, ports, proto } = self;
        let (other_addresses, other_ports) = (addresses.rotate_left(32), ports.rotate_left(16));
        let is_turned = (other_addresses << 32 | u64::from(other_ports as u16))
            < (addresses << 32 | u64::from(ports as u16));
        let addresses = select_unpredictable(is_turned, other_addresses, addresses);
        (
            Self { addresses, ports: select_unpredictable(is_turned, other_ports, ports), proto },
            is_turned,
        )
    }
}

impl PartialEq for Narrow {
    /// With one branch.
    #[inline(always)]
    fn eq(&self, other: &Self) -> bool {
        let small = (self.ports ^ other.ports) | u32::from(self.proto ^ other.proto);
        (self.addresses ^ other.addresses) | u64::from(small) == 0
    }
}

impl PartialEq for Wide {
    #[inline(always)]
    fn eq(&self, other: &Self) -> bool {
        let small = (self.ports ^ other.ports)
            | (self.zone ^ other.zone)
            | u32::from(self.proto ^ other.proto);
        (self.low ^ other.low) | (self.high ^ other.high) | u128::from(small) == 0
    }
}

#[inline(always)]
fn ports(ends: &Endpoints) -> u32 {
    u32::from(ends.server_port) << 16 | u32::from(ends.client_port)
}

impl Tuple for Narrow {
    #[inline(always)]
    fn of(ends: &Endpoints) -> Self {
        let addresses = (ends.server.0 as u64) << 32 | u64::from(ends.client.0 as u32);
        Self { addresses, ports: ports(ends), proto: ends.proto }
    }

    #[inline(always)]
    fn ends(&self) -> Endpoints {
        Endpoints {
            client: Addr::v4(self.addresses as u32),
            server: Addr::v4((self.addresses >> 32) as u32),
            client_port: self.ports as u16,
            server_port: (self.ports >> 16) as u16,
            proto: self.proto,
            zone: 0,
        }
    }
}

impl Tuple for Wide {
    #[inline(always)]
    fn of(ends: &Endpoints) -> Self {
        let &Endpoints { client, server, zone, proto, .. } = ends;
        Self { low: client.0, high: server.0, ports: ports(ends), zone, proto }
    }

    #[inline(always)]
    fn ends(&self) -> Endpoints {
        Endpoints {
            client: Addr(self.low),
            server: Addr(self.high),
            client_port: self.ports as u16,
            server_port: (self.ports >> 16) as u16,
            proto: self.proto,
            zone: self.zone,
        }
    }
}
