use serde::{Deserialize, Serialize};

/// Why a frame or a reassembled datagram gave no packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Undecoded {
    UnknownLink,
    /// ARP, spanning tree and the like.
    NotIp,
    /// The captured bytes end inside a header.
    Truncated,
    BadIpHeader,
    BadTransportHeader,
    TunnelsTooDeep,
    /// A tunnel's datagram whose fragments came over different taps.
    SplitTunnel,
}

impl Undecoded {
    const ALL: [Self; 7] = [
        Self::UnknownLink,
        Self::NotIp,
        Self::Truncated,
        Self::BadIpHeader,
        Self::BadTransportHeader,
        Self::TunnelsTooDeep,
        Self::SplitTunnel,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::UnknownLink => "unknown_link",
            Self::NotIp => "not_ip",
            Self::Truncated => "truncated",
            Self::BadIpHeader => "bad_ip_header",
            Self::BadTransportHeader => "bad_transport_header",
            Self::TunnelsTooDeep => "tunnels_too_deep",
            Self::SplitTunnel => "split_tunnel",
        }
    }
}

/// What a source found in the frames that it accepted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Frames with an IP header.
    pub ip_frames: u64,
    undecoded: [u64; Undecoded::ALL.len()],
    /// Fragmented datagrams of tunnels that were given up before they were whole.
    pub incomplete_tunnel_datagrams: u64,
    /// SSH banners that were passed over because the source tracked too many.
    pub unmarked_ssh_banners: u64,
}

impl Counts {
    pub(crate) fn add(&mut self, reason: Undecoded) {
        self.undecoded[reason as usize] += 1;
    }

    /// What could not be decoded, by the name of each reason that occurred.
    pub fn undecoded(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
        let others = [
            ("incomplete_tunnel_datagram", self.incomplete_tunnel_datagrams),
            ("unmarked_ssh_banner", self.unmarked_ssh_banners),
        ];
        let frames = Undecoded::ALL.map(Undecoded::name).into_iter().zip(self.undecoded);
        frames.chain(others).filter(|&(_, count)| count > 0)
    }
}
