//! The TCP options that connections set, and the kernel's view of how they fare.

use std::io;
use std::os::fd::AsRawFd;

use libc::c_int;
use mio::net::TcpStream;
use socket2::{SockRef, TcpKeepalive};

use crate::timers::PROBE_INTERVAL;

const MAX_UNANSWERED_PROBES: u32 = 10;
/// Caps the time between retransmissions. Linux has had it since 6.15.
const TCP_RTO_MAX_MS: c_int = 44;

pub fn configure(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    // An older kernel refuses; a lossy path then takes longer to recover.
    let _ = set_option(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, 1000);
    if socket.peer_addr().is_ok_and(|peer| peer.ip().to_canonical().is_loopback()) {
        // There is no congestion here, and other algorithms may pace by costly timers.
        let _ = SockRef::from(socket).set_tcp_congestion(b"reno");
    }
    let keepalive = TcpKeepalive::new()
        .with_time(PROBE_INTERVAL)
        .with_interval(PROBE_INTERVAL)
        .with_retries(MAX_UNANSWERED_PROBES);
    SockRef::from(socket).set_tcp_keepalive(&keepalive)
}

/// Asks for the next event only once this much can be read, or the connection ends.
pub fn wake_at(socket: &TcpStream, bytes: usize) -> io::Result<()> {
    set_option(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, bytes as c_int)
}

fn set_option(socket: &TcpStream, level: c_int, name: c_int, value: c_int) -> io::Result<()> {
    let (from, size) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the kernel reads one `c_int` from a pointer to one.
    succeeded(unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, from, size) })
}

/// The start of Linux's `struct tcp_info`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct TcpInfo {
    _states: [u8; 2],
    pub retransmits: u8,
    pub unanswered_probes: u8,
    pub timeouts_in_a_row: u8,
    _options: [u8; 3],
    _metrics: [u32; 23],
    pub total_retransmits: u32,
    _pacing: [u64; 2],
    pub bytes_acked: u64,
}

impl TcpInfo {
    pub fn of(socket: &TcpStream) -> io::Result<Self> {
        let mut info = Self::default();
        let mut size = size_of::<Self>() as libc::socklen_t;
        // SAFETY: the kernel writes at most `size` bytes, and any bytes are a valid `TcpInfo`.
        let status = unsafe {
            let into = (&raw mut info).cast();
            libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, into, &mut size)
        };
        succeeded(status).map(|()| info)
    }
}

fn succeeded(status: c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
