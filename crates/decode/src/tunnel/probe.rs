//! Which packets keep their [`Wrapper`]: those that a search for open tunnels could have sent. Whether it
//! has is for the rules to say, which know what else the tunnel's sender has done.

use seine_model::{Packet, Wrapper, proto, tcp};

use super::{ECHO_REQUEST, ERM_PORT, GRE, JMIRROR_PORT, TZSP_PORT, gre};
use crate::Zones;

const ECHO_REQUEST_V6: u8 = 128;
/// Most of a tunnel's datagrams are a service's answers, or as long as this.
const FULL_BYTES: u32 = 1200;
const FIRST_CLIENT_PORT: u16 = 1024;

/// No receiver sends on what a mirror's own encapsulation holds.
#[inline(always)]
pub fn wrapper(outer: &Packet, zones: Zones) -> Wrapper {
    let is_mirror = match outer.proto {
        GRE => gre::is_erspan(outer.payload),
        proto::UDP => {
            [ERM_PORT, JMIRROR_PORT, TZSP_PORT, zones.mirror_port].contains(&outer.dst_port)
        }
        _ => false,
    };
    let &Packet { src: sender, dst: receiver, dst_port: port, proto, .. } = outer;
    if is_mirror { Wrapper::NONE } else { Wrapper { sender, receiver, port, proto } }
}

#[inline(always)]
pub fn may_be_one(inner: &Packet, wrapper: &Wrapper) -> bool {
    let turns_round = || wrapper.turns_round(inner.src, inner.dst);
    let is_answer = inner.src_port < FIRST_CLIENT_PORT && inner.dst_port >= FIRST_CLIENT_PORT;
    match inner.proto {
        // Its sender speaks for itself, as in BFD's echoes or between two tunnels of one host.
        _ if inner.src == wrapper.sender || inner.fragment.is_some() => false,
        proto::TCP => inner.flags & (tcp::SYN | tcp::ACK) == tcp::SYN,
        proto::UDP => !is_answer && inner.len < FULL_BYTES || turns_round(),
        proto::ICMP => inner.flags == ECHO_REQUEST || turns_round(),
        proto::ICMPV6 => inner.flags == ECHO_REQUEST_V6 || turns_round(),
        // GRE's keep-alives turn round too.
        _ => false,
    }
}
