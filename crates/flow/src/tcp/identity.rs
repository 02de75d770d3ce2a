//! What a connection has in common with its copy beyond a NAT, which may change its addresses, ports
//! and numbers: the birthmark of its server's first data.

use seine_model::{Birthmark, Packet, split_mix};
use serde::{Deserialize, Serialize};

use super::connection::Connection;
use super::segment::{Packed, first_seq};

/// A sender that counts anew for each connection gives all of them a lower one.
const LEAST_TELLING_ID: u16 = 16;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Identity {
    /// With the IPv4 ID of the SYN-ACK.
    Awaited(Packed<u16>),
    Known {
        ip_id: Packed<u16>,
        clocks: Packed<u16>,
    },
}

impl Default for Identity {
    fn default() -> Self {
        Self::Awaited(Packed(0))
    }
}

impl Connection {
    /// Takes a SYN-ACK or data of the server.
    #[inline]
    pub(super) fn identify(&mut self, packet: &Packet) {
        if let Identity::Awaited(Packed(before)) = self.identity
            && self.half(false).origin() == Some(first_seq(packet))
        {
            let Birthmark { ip_id, clocks } = packet.whole_birthmark();
            // Some hosts give all segments one ID.
            let tells = ip_id >= LEAST_TELLING_ID && ip_id != before;
            self.identity = match packet.len {
                0 => Identity::Awaited(Packed(ip_id)),
                _ => Identity::Known {
                    ip_id: Packed(if tells { ip_id } else { 0 }),
                    clocks: Packed(clocks),
                },
            };
        }
    }

    /// That field of the verdicts in the server's next bytes.
    #[inline]
    pub(super) fn reply_mark(&self) -> impl Fn() -> u32 + use<> {
        let (identity, server) = (self.identity, self.half(false));
        let offset = server.stream.next_seq().wrapping_sub(server.first_seq);
        move || match identity {
            Identity::Known { ip_id, clocks } if ip_id.0 | clocks.0 != 0 => {
                let said = u64::from(ip_id.0) << 48 | u64::from(clocks.0) << 32 | u64::from(offset);
                (split_mix::<1>(said)[0] as u32).max(1)
            }
            _ => 0,
        }
    }
}
