//! Finds the slots of a queue by the hash of what they hold.
//!
//! Each slot links to the one before it with the same bucket, as in DEFLATE's window. A chain
//! ends where it leaves the queue, so dropping the oldest slot costs nothing here.

use std::ops::Range;

/// Most look-ups then find their bucket empty.
const BUCKETS_PER_SLOT: usize = 4;

#[derive(Default)]
pub struct Chains {
    /// By bucket, the serial number of its newest slot.
    newest: Box<[u32]>,
    /// By the low bits of a serial number, that of the slot before it in its bucket.
    earlier: Box<[u32]>,
}

impl Chains {
    pub const SLOT_BYTES: usize = (BUCKETS_PER_SLOT + 1) * size_of::<u32>();

    /// For a queue whose serial numbers start at 0.
    pub fn with_room(slots: usize) -> Self {
        let none = |len| vec![u32::MAX; len].into();
        let slots = slots.next_power_of_two();
        Self { newest: none(BUCKETS_PER_SLOT * slots), earlier: none(slots) }
    }

    /// The longest queue that it can serve.
    #[inline]
    pub fn room(&self) -> usize {
        self.earlier.len()
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.newest) + size_of_val(&*self.earlier)
    }

    #[inline]
    pub fn push(&mut self, hash: u64, serial: u32) {
        let earlier = std::mem::replace(&mut self.newest[self.bucket(hash)], serial);
        self.earlier[serial as usize & (self.room() - 1)] = earlier;
    }

    /// The position that `is_it` picks, in a queue with these serial numbers. They wrap.
    #[inline]
    pub fn find(
        &self,
        hash: u64,
        queue: Range<u32>,
        is_it: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let (mut serial, mut end) = (self.newest[self.bucket(hash)], queue.end);
        while serial.wrapping_sub(queue.start) < end.wrapping_sub(queue.start) {
            let at = serial.wrapping_sub(queue.start) as usize;
            if is_it(at) {
                return Some(at);
            }
            (end, serial) = (serial, self.earlier[serial as usize & (self.room() - 1)]);
        }
        None
    }

    #[inline]
    fn bucket(&self, hash: u64) -> usize {
        hash as usize & (self.newest.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_holds_exactly_the_queue_while_serial_numbers_wrap() {
        let mut chains = Chains::with_room(4);
        for step in 0..20_u32 {
            let end = (u32::MAX - 10).wrapping_add(step + 1);
            chains.push(7, end.wrapping_sub(1));
            let len = (step + 1).min(4);
            for wanted in 0..6 {
                let found = chains.find(7, end.wrapping_sub(len)..end, |at| at == wanted);
                assert_eq!(found, Some(wanted).filter(|at| *at < len as usize));
            }
        }
    }
}
