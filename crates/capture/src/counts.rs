use serde::{Deserialize, Serialize};

use crate::Undecoded;

/// What a source found in the frames that it accepted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Frames with an IP header.
    pub ip_frames: u64,
    undecoded: [u64; Undecoded::ALL.len()],
    /// Fragmented datagrams of tunnels that were given up or opened before they were whole.
    pub incomplete_tunnel_datagrams: u64,
}

impl Counts {
    pub(crate) fn add(&mut self, reason: Undecoded) {
        self.undecoded[reason as usize] += 1;
    }

    /// Takes those of a source that has held no fragment.
    pub(crate) fn join(&mut self, other: &Self) {
        self.ip_frames += other.ip_frames;
        self.undecoded.iter_mut().zip(other.undecoded).for_each(|(own, more)| *own += more);
    }

    pub fn undecoded_frames(&self) -> u64 {
        self.undecoded.iter().sum()
    }

    /// What could not be decoded, by the name of each reason that occurred.
    pub fn undecoded(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
        let others = [("incomplete_tunnel_datagram", self.incomplete_tunnel_datagrams)];
        let frames = Undecoded::ALL.map(Undecoded::name).into_iter().zip(self.undecoded);
        frames.chain(others).filter(|&(_, count)| count > 0)
    }
}

/// The percentage of these frames that were not decoded, if that is most, and more than a quiet link's ARP.
pub fn mostly_undecoded(undecoded: u64, frames: u64) -> Option<u8> {
    const LEAST_FRAMES: u64 = 200;
    (undecoded >= LEAST_FRAMES && undecoded > frames / 2)
        .then(|| (100 * undecoded / frames.max(undecoded)) as u8)
}
