//! The memory of large frames, which is used again. The allocator would often give fresh pages,
//! and a page fault costs more than receiving and decrypting the page.

use std::collections::{TryReserveError, VecDeque};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;

const LARGE_BYTES: usize = 64 << 10;
const MAX_SPARES: usize = 32;
const MAX_SPARE_BYTES: usize = 64 << 20;
const SPARE_LIFETIME: Duration = Duration::from_secs(2);

/// Oldest first, each with the time when it came back.
type Spares = Mutex<VecDeque<(Instant, Vec<u8>)>>;

#[derive(Default)]
pub struct Buffers(Arc<Spares>);

impl Buffers {
    /// An empty buffer with room for `len` bytes, and for twice that at most.
    pub fn take(&self, len: usize) -> Result<Vec<u8>, TryReserveError> {
        let mut room = len;
        if len >= LARGE_BYTES {
            let mut spares = self.0.lock();
            let fits = |(_, spare): &(_, Vec<u8>)| (len..=2 * len).contains(&spare.capacity());
            if let Some((_, spare)) = spares.iter().rposition(fits).and_then(|at| spares.remove(at))
            {
                return Ok(spare);
            }
            // So that it also serves the next frame, which may be a little longer.
            room += len / 2;
        }
        // Address space only: pages are touched as the bytes arrive.
        let mut buffer = Vec::new();
        buffer.try_reserve_exact(room).map(|()| buffer)
    }

    /// The buffer comes back when the last part of the frame is dropped.
    pub fn lend(&self, buffer: Vec<u8>) -> Bytes {
        match buffer.len() {
            ..LARGE_BYTES => buffer.into(),
            _ => Bytes::from_owner(Loan { buffer, spares: Arc::downgrade(&self.0) }),
        }
    }

    pub fn free_unused(&self, now: Instant) {
        self.0.lock().retain(|(since, _)| now < *since + SPARE_LIFETIME);
    }
}

struct Loan {
    buffer: Vec<u8>,
    spares: Weak<Spares>,
}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        let Some(spares) = self.spares.upgrade() else { return };
        let mut spares = spares.lock();
        self.buffer.clear();
        spares.push_back((Instant::now(), std::mem::take(&mut self.buffer)));
        while spares.len() > MAX_SPARES
            || spares.iter().map(|(_, spare)| spare.capacity()).sum::<usize>() > MAX_SPARE_BYTES
        {
            spares.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(buffers: &Buffers, len: usize) -> Bytes {
        let mut buffer = buffers.take(len).unwrap();
        assert!(buffer.is_empty() && (len..=2 * len).contains(&buffer.capacity()));
        buffer.resize(len, 7);
        buffers.lend(buffer)
    }

    #[test]
    fn a_buffer_is_used_again_only_when_all_of_its_frame_is_gone() {
        let buffers = Buffers::default();
        let start = frame(&buffers, 1 << 20).slice(..1);
        let (address, second) = (start.as_ptr(), frame(&buffers, 1 << 20));
        assert_ne!(second.as_ptr(), address);
        drop(start);
        assert_ne!(frame(&buffers, LARGE_BYTES).as_ptr(), address, "it is far too large");
        assert_eq!(buffers.0.lock().len(), 2);
        let third = frame(&buffers, 5 << 18);
        assert_eq!((third.as_ptr(), buffers.0.lock().len()), (address, 1));
    }

    #[test]
    fn spares_are_limited_and_expire() {
        let buffers = Buffers::default();
        for (len, kept) in [(LARGE_BYTES, MAX_SPARES), (2 << 20, MAX_SPARE_BYTES / (3 << 20))] {
            drop(Vec::from_iter((0..40).map(|_| frame(&buffers, len))));
            assert_eq!(buffers.0.lock().len(), kept);
            buffers.free_unused(Instant::now() + SPARE_LIFETIME);
            assert!(buffers.0.lock().is_empty());
        }
    }
}
