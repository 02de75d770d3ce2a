//! A packet's two ends, in the same order for both directions.

use std::hint::select_unpredictable;

use seine_model::Packet;

use crate::Sharder;
use crate::format::kind;

/// `N` words hold the low address and the high one, as a slice does.
pub(crate) struct Tuple<const N: usize> {
    pub addresses: [u64; N],
    /// The low end's port is the low half.
    pub ports: u32,
    /// The bits that it adds to a record's kind.
    pub kind: u8,
    /// The address pair's.
    pub hash: u64,
}

impl Tuple<1> {
    /// For IPv4.
    #[inline(always)]
    pub fn narrow(packet: &Packet, sharder: &Sharder) -> Self {
        let (src, dst) = (packet.src.0 as u32, packet.dst.0 as u32);
        let (low, high) = (src.min(dst), src.max(dst));
        let addresses = [u64::from(low) | u64::from(high) << 32];
        Self::new(addresses, packet, src > dst, sharder.hash_v4(low, high))
    }
}

impl Tuple<4> {
    #[inline(always)]
    pub fn wide(packet: &Packet, sharder: &Sharder) -> Self {
        let (src, dst) = (packet.src, packet.dst);
        let (low, high) = select_unpredictable(src > dst, (dst, src), (src, dst));
        let addresses = [low.0 as u64, (low.0 >> 64) as u64, high.0 as u64, (high.0 >> 64) as u64];
        Self::new(addresses, packet, src > dst, sharder.hash(low, high))
    }
}

impl<const N: usize> Tuple<N> {
    const BYTES: usize = 8 * N + 4;

    /// The direction is a coin toss, so a branch on it would be mispredicted half the time.
    #[inline(always)]
    fn new(addresses: [u64; N], packet: &Packet, reversed: bool, hash: u64) -> Self {
        let ports = u32::from(packet.src_port) | u32::from(packet.dst_port) << 16;
        let ports = select_unpredictable(reversed, ports.rotate_left(16), ports);
        let kind = (u8::from(reversed) * kind::REVERSED) | (u8::from(N > 1) * kind::WIDE);
        Self { addresses, ports, kind, hash }
    }

    /// Whether `bytes` begin with it.
    #[inline(always)]
    pub fn is_in(&self, bytes: &[u8]) -> bool {
        let Some(bytes) = bytes.get(..Self::BYTES) else { return false };
        let (words, ports) = bytes.as_chunks();
        let mut difference = 0;
        for (word, address) in words.iter().zip(&self.addresses) {
            difference |= u64::from_le_bytes(*word) ^ address;
        }
        difference == 0 && ports == self.ports.to_le_bytes()
    }

    #[inline(always)]
    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.addresses.map(u64::to_le_bytes).as_flattened());
        out.extend_from_slice(&self.ports.to_le_bytes());
    }
}
