//! What the kernel knows of a reader at the other end.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;

/// The bytes that a UNIX socket's peer has not read, or a TCP peer has not acknowledged.
pub(super) fn queued_bytes(socket: impl AsFd) -> io::Result<usize> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the socket is open, and this request writes one `int`.
    let code = unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &mut bytes) };
    if code == 0 { Ok(bytes as usize) } else { Err(io::Error::last_os_error()) }
}

/// Whether the peer has gone, or one of `signs` has come, within that time.
pub(super) fn ends_within(end: impl AsFd, signs: PollFlags, time: Duration) -> io::Result<bool> {
    let time = Timespec::try_from(time).map_err(io::Error::other)?;
    Ok(retry_on_intr(|| poll(&mut [PollFd::new(&end, signs)], Some(&time)))? > 0)
}
