//! The kernel's structures, socket options and clocks.

use std::os::fd::AsRawFd;
use std::{io, mem, ptr};

use libc::c_int;
use seine_model::{SECOND, Time};
use socket2::Socket;

/// A type that the kernel may fill.
///
/// # Safety
/// Any bits must be a valid value of the type.
pub unsafe trait Plain: Copy {}

// SAFETY: each of these is made of integers only.
unsafe impl Plain for u32 {}
unsafe impl Plain for u64 {}
unsafe impl Plain for libc::nlattr {}
unsafe impl Plain for libc::nlmsghdr {}
unsafe impl Plain for libc::sockaddr_ll {}
unsafe impl Plain for libc::tpacket3_hdr {}
unsafe impl Plain for libc::tpacket_hdr_v1 {}
unsafe impl<T: Plain, const N: usize> Plain for [T; N] {}

#[inline(always)]
pub fn read<T: Plain>(bytes: &[u8], at: usize) -> Option<T> {
    let bytes = bytes.get(at..)?.get(..size_of::<T>())?;
    // SAFETY: the slice is as long as a `T`, for which any bits are valid.
    Some(unsafe { bytes.as_ptr().cast::<T>().read_unaligned() })
}

pub fn get_option<T: Plain>(socket: &Socket, level: c_int, option: c_int) -> io::Result<T> {
    let (fd, mut len) = (socket.as_raw_fd(), size_of::<T>() as libc::socklen_t);
    // SAFETY: any bits are a valid `T`, and the pointer and length are those of `value`.
    unsafe {
        let mut value: T = mem::zeroed();
        check(libc::getsockopt(fd, level, option, (&raw mut value).cast(), &mut len))?;
        Ok(value)
    }
}

pub fn set_option<T>(socket: &Socket, level: c_int, option: c_int, value: &T) -> io::Result<()> {
    let (fd, len) = (socket.as_raw_fd(), size_of::<T>() as libc::socklen_t);
    // SAFETY: the pointer and length are those of `value`.
    check(unsafe { libc::setsockopt(fd, level, option, ptr::from_ref(value).cast(), len) })
}

pub fn check(result: c_int) -> io::Result<()> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

pub fn clock(which: libc::clockid_t) -> Time {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a `timespec`. A preloaded library could shift one clock.
    unsafe { libc::syscall(libc::SYS_clock_gettime, which, &raw mut time) };
    time.tv_sec as Time * SECOND + time.tv_nsec as Time
}

/// The time of day, as the rest of this process reads it.
pub fn wall_clock() -> Time {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_nanos() as Time)
}
