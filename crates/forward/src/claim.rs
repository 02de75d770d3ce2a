//! Keeps a second forwarder from a file, by whichever of its names that one comes.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

/// Holds until the file is released or closed. It locks a byte that no file has, so no reader is
/// held up, and a reader's own lock is no obstacle.
pub(crate) fn claim(file: &File) -> io::Result<()> {
    let is_taken = control(file, libc::F_OFD_SETLK, libc::F_WRLCK).is_none()
        && control(file, libc::F_OFD_GETLK, libc::F_WRLCK) == Some(libc::F_WRLCK);
    if is_taken { Err(io::Error::other("another forwarder writes it")) } else { Ok(()) }
}

pub(crate) fn release(file: &File) {
    control(file, libc::F_OFD_SETLK, libc::F_UNLCK);
}

/// Returns the kind of lock that the kernel answers with.
fn control(file: &File, command: i32, kind: i32) -> Option<i32> {
    let (l_type, l_start) = (kind as _, i64::MAX - 1);
    let mut lock = libc::flock { l_type, l_whence: 0, l_start, l_len: 1, l_pid: 0 };
    // SAFETY: the file is open, and these commands take a `flock` that outlives the call.
    let code = unsafe { libc::fcntl(file.as_raw_fd(), command, &mut lock) };
    (code == 0).then_some(lock.l_type.into())
}
