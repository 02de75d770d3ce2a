//! Ethernet, and the tags and tunnels between it and a packet.

use seine_model::proto;

use super::Shot;
use super::headers::{Draft, IPV4, halves};
use crate::Encap;
use crate::chance::hash;
use crate::hosts::fingerprint;

const VLAN: u16 = 0x8100;
const GRE: u8 = 47;
const BRIDGED_ETHERNET: u16 = 0x6558;
/// The one VLAN, label, session or tunnel, so that a flow's two directions always share it.
const ID: u16 = 100;
/// 192.0.2.1 and 192.0.2.2.
const TUNNEL_ENDS: [u32; 2] = [0xc000_0201, 0xc000_0202];

impl Draft<'_> {
    /// Completes the frame of an IP packet.
    #[inline(always)]
    pub fn link(&mut self, encap: Encap, ether_type: u16, shot: &Shot) {
        let outer =
            if encap == Encap::None { ether_type } else { self.wrap(encap, ether_type, shot) };
        self.ethernet(outer, shot.tap);
    }

    #[inline(always)]
    fn ethernet(&mut self, ether_type: u16, tap: u16) {
        let ([high, low], [tap_high, tap_low]) = (ether_type.to_be_bytes(), tap.to_be_bytes());
        self.prepend(&[2, 0, 0, 0, 0, 1, 2, 0, 0, 1, tap_high, tap_low, high, low]);
    }

    /// Gives the outer EtherType.
    #[inline(never)]
    fn wrap(&mut self, encap: Encap, inner: u16, shot: &Shot) -> u16 {
        let (id, v4) = (u32::from(ID), inner == IPV4);
        let outer_proto = match encap {
            Encap::None => return inner,
            Encap::Mixed => {
                let pair = hash(fingerprint(shot.src) ^ fingerprint(shot.dst), 0);
                let choices = [Encap::None, Encap::None, Encap::Qinq, Encap::Mpls];
                return self.wrap(choices[pair as usize % choices.len()], inner, shot);
            }
            Encap::Vlan => return self.tag([halves(ID, inner)], VLAN),
            Encap::Qinq => return self.tag([halves(ID, VLAN), halves(ID, inner)], 0x88a8),
            Encap::Mpls => return self.tag([id << 12 | 0x040, id << 12 | 0x140], 0x8847),
            Encap::Pppoe => {
                let ppp = halves(self.len() + 2, if v4 { 0x21 } else { 0x57 });
                return self.tag([halves(0x1100, ID), ppp], 0x8864);
            }
            Encap::Ipip if v4 => 4,
            Encap::Ipip => 41,
            Encap::Gre => self.tag([halves(0, inner)], GRE),
            Encap::Erspan => {
                self.ethernet(inner, shot.tap);
                self.tag([halves(0x1000, 0x88be), 0, halves(0x1000, ID), 0], GRE)
            }
            Encap::Vxlan => {
                self.ethernet(inner, shot.tap);
                self.over_udp([0x0800_0000, id << 8], 4_789, shot)
            }
            Encap::Geneve => {
                self.ethernet(inner, shot.tap);
                self.over_udp([halves(0, BRIDGED_ETHERNET), id << 8], 6_081, shot)
            }
            Encap::Gtpu => self.over_udp([halves(0x30ff, self.len()), id], 2_152, shot),
        };
        self.ipv4(outer_proto, 0, TUNNEL_ENDS[0], TUNNEL_ENDS[1]);
        IPV4
    }

    /// Adds a header, and gives the number by which the next one names it.
    #[inline(always)]
    fn tag<const N: usize, T>(&mut self, header: [u32; N], number: T) -> T {
        self.words(header);
        number
    }

    #[inline(always)]
    fn over_udp(&mut self, header: [u32; 2], port: u16, shot: &Shot) -> u8 {
        self.words(header);
        self.udp(0xc000 | (shot.src_port ^ shot.dst_port), port);
        proto::UDP
    }
}
