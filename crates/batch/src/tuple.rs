//! A packet's two ends, in the same order for both directions.

use std::hint::select_unpredictable;

use seine_model::Addr;

use crate::format::Ends;

/// `N` words hold the low address and the high one, as a slice does.
#[derive(Clone, Copy)]
pub(crate) struct Tuple<const N: usize> {
    pub addresses: [u64; N],
    /// The low end's port is the low half.
    pub ports: u32,
}

impl Tuple<1> {
    /// For IPv4. Also says whether the sender is the high end. The sender's are the high halves.
    #[inline(always)]
    pub fn narrow(addresses: u64, ports: u32) -> (Self, bool) {
        let turned = addresses.rotate_left(32);
        Self::new([addresses.max(turned)], ports, addresses > turned)
    }
}

impl Tuple<4> {
    #[inline(always)]
    pub fn wide(src: Addr, dst: Addr, ports: u32) -> (Self, bool) {
        let (low, high) = select_unpredictable(src > dst, (dst, src), (src, dst));
        Self::new(words(low, high), ports, src > dst)
    }
}

#[inline(always)]
pub(crate) fn words(low: Addr, high: Addr) -> [u64; 4] {
    [low.0 as u64, (low.0 >> 64) as u64, high.0 as u64, (high.0 >> 64) as u64]
}

impl<const N: usize> Tuple<N> {
    /// The direction is a coin toss, so a branch on it would be mispredicted half the time.
    #[inline(always)]
    fn new(addresses: [u64; N], ports: u32, reversed: bool) -> (Self, bool) {
        let ports = select_unpredictable(reversed, ports, ports.rotate_left(16));
        (Self { addresses, ports }, reversed)
    }

    /// With one branch, and no wide load of what was just stored in parts.
    #[inline(always)]
    pub fn is(&self, other: &Self) -> bool {
        let words = self.addresses.iter().zip(&other.addresses);
        words.fold(u64::from(self.ports ^ other.ports), |differ, (a, b)| differ | a ^ b) == 0
    }

    #[inline(always)]
    pub fn ends(&self) -> Ends {
        let first = self.addresses[0];
        let addresses = match N {
            1 => u64::from(first as u32) ^ first >> 32,
            _ => first ^ self.addresses[N / 2],
        };
        Ends::new(addresses, self.ports as u16 ^ (self.ports >> 16) as u16)
    }
}
