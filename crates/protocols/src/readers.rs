use std::ops::Range;

use seine_model::{EventKind, Needs, Packet, proto};

use crate::{Conversation, Finding};

/// What a worker reads in place of a payload byte that was not shipped.
pub const FILLER: u8 = 0;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use the pattern {regex:?}: {reason}")]
    Pattern { regex: String, reason: String },
}

/// Which ports have which readers, for one rule set.
#[derive(Debug)]
pub struct Readers {
    logins: bool,
}

impl Readers {
    pub fn new(needs: &Needs) -> Result<Self, Error> {
        let wants = |kind| needs.events.contains(&kind);
        Ok(Self { logins: wants(EventKind::LoginFailed) || wants(EventKind::LoginSucceeded) })
    }

    /// Whether this packet's sequence number, length or payload could matter.
    #[inline]
    pub fn reads(&self, packet: &Packet) -> bool {
        self.logins
            && packet.proto == proto::TCP
            && (packet.src_port == 21 || packet.dst_port == 21)
    }

    /// Replaces `out` with the payload ranges to ship: ascending, apart and not empty.
    pub fn kept(&self, packet: &Packet, out: &mut Vec<Range<u32>>) {
        out.clear();
        if self.reads(packet) && !packet.payload.is_empty() {
            out.push(0..packet.payload.len() as u32);
        }
    }

    /// A TCP segment's payload as a worker gets it. Thinning it again changes nothing.
    pub fn thin<'a>(&self, packet: &Packet<'a>, _scratch: &'a mut Vec<u8>) -> &'a [u8] {
        packet.payload
    }

    /// Starts reading a TCP flow, if its port has a reader or it has shown an SSH banner.
    pub fn open(&self, server_port: u16, _ssh: bool) -> Option<Conversation> {
        (self.logins && server_port == 21).then(Conversation::default)
    }

    /// Reads a UDP datagram.
    pub fn datagram(&self, _packet: &Packet, _emit: &mut impl FnMut(Finding)) {}
}
