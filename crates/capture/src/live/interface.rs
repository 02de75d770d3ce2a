//! Looks up a network interface.

use std::os::fd::AsRawFd;
use std::os::unix::net::UnixDatagram;
use std::{io, mem};

use libc::c_int;

use super::ring::Framing;
use crate::Fault;

/// An interface's index, and what to capture of its frames. `any` is every interface.
pub fn look_up(name: &str) -> Result<(c_int, Framing), Fault> {
    if name == "any" {
        return Ok((0, Framing::Network));
    }
    if name.len() >= libc::IFNAMSIZ {
        return Err(Fault::NoInterface);
    }
    // Any socket will do, and unlike /sys it answers for this thread's network namespace.
    let socket = UnixDatagram::unbound()?;
    let ask = |question| {
        // SAFETY: an `ifreq` is plain data.
        let mut request: libc::ifreq = unsafe { mem::zeroed() };
        for (slot, byte) in request.ifr_name.iter_mut().zip(name.bytes()) {
            *slot = byte as libc::c_char;
        }
        // SAFETY: both questions take a pointer to an `ifreq` whose name ends in a zero.
        if unsafe { libc::ioctl(socket.as_raw_fd(), question as libc::Ioctl, &mut request) } == 0 {
            return Ok(request.ifr_ifru);
        }
        Err(match io::Error::last_os_error() {
            error if error.raw_os_error() == Some(libc::ENODEV) => Fault::NoInterface,
            error => error.into(),
        })
    };
    // SAFETY: each field is the one that its question fills.
    let (index, hardware) = unsafe {
        (ask(libc::SIOCGIFINDEX)?.ifru_ifindex, ask(libc::SIOCGIFHWADDR)?.ifru_hwaddr.sa_family)
    };
    match hardware {
        libc::ARPHRD_ETHER | libc::ARPHRD_LOOPBACK => Ok((index, Framing::Ethernet)),
        _ => Ok((index, Framing::Network)),
    }
}
