//! When the reader of a pipe waits, and for how long.

use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::thread;
use std::time::{Duration, Instant};

use seine_capture::HANDOVER_DELAY;

/// Input that keeps coming wakes its reader at most this often, if its buffer allows. Each waking
/// costs as much as a hundred frames.
const LONGEST_REST: Duration = Duration::from_millis(10);
/// A rest ends before input at this speed would fill the buffer.
const FASTEST_BYTES_PER_NS: u64 = 4;

/// Keeps the contract of [`Next::Idle`](seine_capture::Next::Idle): a reader that has caught up says so at
/// once, and only its next call waits.
pub struct Waiter {
    rest: Duration,
    woke: Instant,
    has_said_idle: bool,
}

impl Waiter {
    /// `buffer_bytes` is how much the kernel holds for the reader.
    pub fn new(buffer_bytes: u64) -> Self {
        let rest = Duration::from_nanos(buffer_bytes / FASTEST_BYTES_PER_NS).min(LONGEST_REST);
        Self { rest, woke: Instant::now(), has_said_idle: false }
    }

    /// Whether data, the end or an error has come. If not, the caller must say that it is idle.
    pub fn is_readable(&mut self, fd: BorrowedFd) -> io::Result<bool> {
        let is_readable = if self.has_said_idle {
            let rest = self.rest.saturating_sub(self.woke.elapsed());
            thread::sleep(rest);
            let is_readable = poll(fd, (HANDOVER_DELAY - rest).as_millis() as libc::c_int)?;
            if is_readable {
                self.woke = Instant::now();
            }
            is_readable
        } else {
            poll(fd, 0)?
        };
        self.has_said_idle = !is_readable;
        Ok(is_readable)
    }
}

fn poll(fd: BorrowedFd, timeout_ms: libc::c_int) -> io::Result<bool> {
    let mut request = libc::pollfd { fd: fd.as_raw_fd(), events: libc::POLLIN, revents: 0 };
    // SAFETY: the pointer is to exactly one `pollfd`.
    match unsafe { libc::poll(&mut request, 1, timeout_ms) } {
        -1 => match io::Error::last_os_error() {
            error if error.kind() == ErrorKind::Interrupted => poll(fd, 0),
            error => Err(error),
        },
        ready => Ok(ready > 0),
    }
}
