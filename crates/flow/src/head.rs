//! What the flow table needs of a packet. It is less than half the size of a [`Packet`], and its
//! key and hash are worked out once.

use seine_model::{Packet, Stamp};

use crate::key::{Key, Narrow, Seed, Side, Wide};

/// From [`Flows::head`](crate::Flows::head). It holds for that packet in that table.
#[derive(Clone, Copy)]
pub struct Head {
    pub stamp: Stamp,
    pub(crate) hash: u64,
    pub(crate) key: AnyKey,
    pub(crate) sender: Side,
    pub proto: u8,
    pub(crate) flags: u8,
    pub(crate) len: u32,
    pub(crate) is_header_only: bool,
    pub is_fragment: bool,
}

#[derive(Clone, Copy)]
pub enum AnyKey {
    Narrow(Narrow),
    Wide(Wide),
}

impl Default for Head {
    fn default() -> Self {
        Self::of(&Packet::default(), &Seed::new(0))
    }
}

impl Head {
    #[inline(always)]
    pub(crate) fn of(packet: &Packet, seed: &Seed) -> Self {
        let &Packet { stamp, proto, flags, len, is_header_only, .. } = packet;
        let (key, sender, hash) = if Narrow::fits(packet) {
            let (key, sender) = Narrow::of(packet);
            (AnyKey::Narrow(key), sender, key.hash(seed))
        } else {
            let (key, sender) = Wide::of(packet);
            (AnyKey::Wide(key), sender, key.hash(seed))
        };
        let is_fragment = packet.fragment.is_some();
        Self { stamp, hash, key, sender, proto, flags, len, is_header_only, is_fragment }
    }

    /// Equal for all packets of one flow, and evenly spread.
    #[inline]
    pub fn hash(&self) -> u64 {
        self.hash
    }

    /// Its packet, without the fields that only readers and reassembly need.
    #[inline(always)]
    pub fn packet(&self) -> Packet<'static> {
        let ends = match self.key {
            AnyKey::Narrow(key) => key.endpoints(self.sender),
            AnyKey::Wide(key) => key.endpoints(self.sender),
        };
        let &Self { stamp, proto, flags, len, is_header_only, .. } = self;
        Packet {
            stamp,
            src: ends.client,
            dst: ends.server,
            zone: ends.zone,
            proto,
            src_port: ends.client_port,
            dst_port: ends.server_port,
            flags,
            len,
            is_header_only,
            ..Packet::default()
        }
    }
}

/// The rest of a packet, which is asked for only if it may matter. The first function gives the
/// packet with a stand-in for its payload, no longer than the real one, which the second gives.
pub trait Rest<'a>: Sized {
    fn parts(self) -> (impl Fn() -> Packet<'a>, impl FnOnce() -> &'a [u8]);

    #[inline(always)]
    fn packet(self) -> Packet<'a> {
        let (sketch, payload) = self.parts();
        Packet { payload: payload(), ..sketch() }
    }
}

impl<'a, S: Fn() -> Packet<'a>, P: FnOnce() -> &'a [u8]> Rest<'a> for (S, P) {
    #[inline(always)]
    fn parts(self) -> (impl Fn() -> Packet<'a>, impl FnOnce() -> &'a [u8]) {
        self
    }
}
