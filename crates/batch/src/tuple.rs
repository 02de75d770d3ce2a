//! A packet's two ends, in the same order for both directions.

use std::hint::select_unpredictable as select;

use seine_model::Addr;

use crate::format::{Ends, NARROW_TUPLE_BYTES, WIDE_TUPLE_BYTES};
use crate::spill::Pen;

/// The low address and the high one, as a slice holds them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tuple {
    /// Only the first word has a meaning in a narrow tuple, which is one of IPv4.
    pub addresses: [u64; 4],
    /// The low end's port is the low half.
    pub ports: u32,
    pub is_wide: bool,
}

impl Tuple {
    /// Takes the parts of a header. Also says whether the sender is the high end.
    #[inline(always)]
    pub fn new(src: [u64; 2], dst: [u64; 2], ports: u32) -> (Self, bool) {
        let is_reversed = (src[0] > dst[0]) | (src[0] == dst[0]) & (src[1] > dst[1]);
        let is_wide = !(Addr::are_v4(src) & Addr::are_v4(dst));
        let low = |half: usize| select(is_reversed, dst[half], src[half]);
        let high = |half: usize| select(is_reversed, src[half], dst[half]);
        let first = select(is_wide, low(1), high(1) << 32 | u64::from(low(1) as u32));
        let ports = select(is_reversed, ports, ports.rotate_left(16));
        (Self { addresses: [first, low(0), high(1), high(0)], ports, is_wide }, is_reversed)
    }

    #[inline(always)]
    pub fn bytes(&self) -> u8 {
        select(self.is_wide, WIDE_TUPLE_BYTES, NARROW_TUPLE_BYTES) as u8
    }

    /// It takes no branch.
    #[inline(always)]
    pub fn put(&self, pen: &mut Pen) {
        let mut addresses = [0; 32];
        addresses.copy_from_slice(self.addresses.map(u64::to_le_bytes).as_flattened());
        pen.put_first(addresses, self.bytes() - size_of_val(&self.ports) as u8);
        pen.put(self.ports.to_le_bytes());
    }

    /// The low half of each address, or all of one of IPv4.
    #[inline(always)]
    pub fn hosts(&self) -> [u64; 2] {
        let [first, _, third, _] = self.addresses;
        [
            select(self.is_wide, first, u64::from(first as u32)),
            select(self.is_wide, third, first >> 32),
        ]
    }

    #[inline(always)]
    pub fn ends(&self) -> Ends {
        let [low, high] = self.hosts();
        Ends::new(low ^ high, self.ports as u16 ^ (self.ports >> 16) as u16)
    }
}
