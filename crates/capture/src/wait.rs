use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, BorrowedFd};

/// How long a pipe or an interface is silent before it is called idle.
const IDLE_MS: libc::c_int = 20;

/// Waits at most [`IDLE_MS`] for data, the end or an error, and says whether one came.
pub fn until_readable(fd: BorrowedFd) -> io::Result<bool> {
    let mut request = libc::pollfd { fd: fd.as_raw_fd(), events: libc::POLLIN, revents: 0 };
    // SAFETY: the pointer is to exactly one `pollfd`.
    match unsafe { libc::poll(&mut request, 1, IDLE_MS) } {
        -1 => match io::Error::last_os_error() {
            error if error.kind() == ErrorKind::Interrupted => Ok(false),
            error => Err(error),
        },
        ready => Ok(ready > 0),
    }
}
