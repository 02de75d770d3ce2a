//! The outer header of a try that came in a tunnel. Anybody can wrap any packet, as a search for open
//! tunnels does, so such a try counts for the hosts inside and may count for the tunnel's sender too.

use serde::{Deserialize, Serialize};

use crate::{Addr, Endpoints};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wrapper {
    pub sender: Addr,
    pub receiver: Addr,
    /// The receiver's, or 0.
    pub port: u16,
    pub proto: u8,
}

impl Wrapper {
    /// No tunnel has its protocol.
    pub const NONE: Self = Self { sender: Addr(0), receiver: Addr(0), port: 0, proto: 0 };

    #[inline(always)]
    pub fn is_some(&self) -> bool {
        self.proto != Self::NONE.proto
    }

    /// Whether its receiver would send a packet between these hosts back, or as its own.
    #[inline(always)]
    pub fn turns_round(&self, src: Addr, dst: Addr) -> bool {
        is_same_host(src, self.receiver) | is_same_host(dst, self.sender)
    }

    /// With its sender as client.
    pub fn ends(&self, zone: u32) -> Endpoints {
        let &Self { sender: client, receiver: server, port: server_port, proto } = self;
        Endpoints { client, server, client_port: 0, server_port, proto, zone }
    }
}

#[inline(always)]
fn is_same_host(one: Addr, other: Addr) -> bool {
    match (one.is_v4(), other.is_v4()) {
        (true, false) => holds(other, one.0 as u32),
        (false, true) => holds(one, other.0 as u32),
        _ => one == other,
    }
}

/// 6to4 has the IPv4 address after its prefix. Mapped, translated and ISATAP addresses end in it.
#[inline(always)]
fn holds(v6: Addr, v4: u32) -> bool {
    (v6.0 as u32 == v4) | (v6.0 >> 80 == 0x2002 << 32 | u128::from(v4))
}
