//! Notices a dead path early, so that a new connection replaces TCP's exponential back-off.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::net::TcpStream;
use socket2::{SockRef, TcpKeepalive};

/// How often each connection is checked.
pub const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Timeouts in a row that condemn a clean path. On a LAN they fall at 0.2, 0.6 and 1.4 s; the
/// kernel stretches them for a slow path.
const CLEAN_PATH_TIMEOUTS: u8 = 3;
/// The most further timeouts that a path earns by losing packets and still delivering.
const MAX_EXTRA_TIMEOUTS: u8 = 4;
/// An idle connection is probed this often, which reveals a peer that has restarted.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_UNANSWERED_PROBES: u32 = 10;

pub fn configure(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new()
        .with_time(PROBE_INTERVAL)
        .with_interval(PROBE_INTERVAL)
        .with_retries(MAX_UNANSWERED_PROBES);
    SockRef::from(socket).set_tcp_keepalive(&keepalive)
}

/// The start of Linux's `struct tcp_info`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct TcpInfo {
    _states: [u8; 2],
    retransmits: u8,
    unanswered_probes: u8,
    timeouts_in_a_row: u8,
    _options: [u8; 3],
    _metrics: [u32; 23],
    total_retransmits: u32,
    _pacing: [u64; 2],
    bytes_acked: u64,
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
        if status == 0 { Ok(info) } else { Err(io::Error::last_os_error()) }
    }
}

#[derive(Default)]
pub struct Health {
    /// As of the last check that saw progress.
    last: TcpInfo,
    extra_timeouts: u8,
    suspect: bool,
}

impl Health {
    pub fn is_dead(&mut self, now: TcpInfo) -> bool {
        if now.bytes_acked != self.last.bytes_acked {
            self.extra_timeouts = if now.total_retransmits == self.last.total_retransmits {
                self.extra_timeouts.saturating_sub(1)
            } else {
                MAX_EXTRA_TIMEOUTS.min(self.extra_timeouts + 1)
            };
            self.last = now;
            self.suspect = false;
            return false;
        }
        // A paused or busy peer's kernel still answers probes of its full window.
        let unanswered = now.retransmits > 0 || now.unanswered_probes > 0;
        let overdue = now.timeouts_in_a_row >= CLEAN_PATH_TIMEOUTS + self.extra_timeouts;
        // The last retransmission has until the next check to be answered.
        let was_suspect = std::mem::replace(&mut self.suspect, unanswered && overdue);
        was_suspect && self.suspect
    }
}
