use seine_model::{Time, prefetch};

use crate::{Zones, link_layer};

/// The link types that can be decoded, by their numbers in capture files.
pub mod link {
    pub const NULL: u16 = 0;
    pub const ETHERNET: u16 = 1;
    pub const PPP: u16 = 9;
    pub const RAW_LEGACY: u16 = 12;
    pub const RAW_OPENBSD: u16 = 14;
    pub const PPP_HDLC: u16 = 50;
    pub const PPPOE: u16 = 51;
    pub const RAW: u16 = 101;
    pub const CISCO_HDLC: u16 = 104;
    pub const LOOP: u16 = 108;
    pub const SLL: u16 = 113;
    pub const JUNIPER_ETHERNET: u16 = 178;
    pub const JUNIPER_PPP: u16 = 179;
    pub const ERF: u16 = 197;
    pub const MPLS: u16 = 219;
    pub const IPV4: u16 = 228;
    pub const IPV6: u16 = 229;
    pub const NFLOG: u16 = 239;
    pub const SLL2: u16 = 276;
}

/// One captured frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    pub time: Time,
    pub link: u16,
    pub data: &'a [u8],
    pub wire_len: u32,
    /// The stamp that this one is checked against: as a rule the next frame's, or else
    /// [`Self::NO_NEXT`]. A reader need only fill it when this frame is the first or jumps over 60 s.
    pub next_time: Option<Time>,
}

impl Frame<'_> {
    /// As `next_time`: the input has nothing that could bear this frame's stamp out.
    pub const NO_NEXT: Time = Time::MAX;

    /// Starts loading its headers, its payload's first bytes, and all that its hash covers.
    #[inline(always)]
    pub fn prefetch(&self) {
        for at in [0, 64, 128] {
            prefetch(self.data.as_ptr().wrapping_add(at));
        }
    }

    /// Whether it has an IP header, sound or not.
    pub fn has_ip(&self) -> bool {
        link_layer::find_ip(self, Zones::None).is_ok()
    }
}
