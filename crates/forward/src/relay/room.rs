//! How much a receiver is sent before it must confirm.

/// The forwarder holds that much in memory.
const MOST_BYTES: usize = 64 << 20;
/// Fewer failures in a row are taken for an outage.
const FAILURES_BEFORE_HALVING: u32 = 3;
const LONGEST_HOLD: u32 = 256;

pub(super) struct Room {
    bytes: usize,
    failures: u32,
    /// So many more batches stay small. Then the whole room is tried again.
    held_for: u32,
    last_hold: u32,
    /// During that try, what to go back to.
    proven: Option<usize>,
}

impl Default for Room {
    fn default() -> Self {
        Self { bytes: MOST_BYTES, failures: 0, held_for: 0, last_hold: 1, proven: None }
    }
}

impl Room {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_whole(&self) -> bool {
        self.bytes == MOST_BYTES
    }

    pub fn took(&mut self) {
        self.failures = 0;
        self.held_for = self.held_for.saturating_sub(1);
        if self.is_whole() {
            *self = Self::default();
        } else if self.held_for == 0 {
            self.proven = Some(std::mem::replace(&mut self.bytes, MOST_BYTES));
        }
    }

    /// With `is_for_size`, the failure itself says that less would do better.
    pub fn refused(&mut self, bytes: usize, is_for_size: bool) {
        self.failures += 1;
        if let Some(proven) = self.proven.take().filter(|proven| *proven < bytes) {
            self.last_hold = LONGEST_HOLD.min(4 * self.last_hold);
            // An outage may have left it far smaller than it need be.
            (self.bytes, self.held_for) =
                ((proven * bytes / 2).isqrt().max(proven), self.last_hold);
            self.failures = FAILURES_BEFORE_HALVING;
        } else if is_for_size {
            (self.bytes, self.held_for) = (bytes / 2, self.held_for.max(16));
        } else if self.failures >= FAILURES_BEFORE_HALVING {
            self.bytes = bytes / 2;
        }
    }
}
