//! Puts frames on the cables when they are due.

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::thread::JoinHandleExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};
use std::{io, mem};

use libc::c_int;

use super::network::Cable;
use super::traffic::{Departure, Due, Schedule};
use crate::{Error, unix_now};

const BATCH_FRAMES: usize = 64;
/// The least and the most that a thread sleeps, in nanoseconds.
const SLEEP_NS: [u64; 2] = [250_000, 20_000_000];

/// Dropping it stops it.
pub struct Sender {
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<io::Result<Log>>>,
    began_s: f64,
    /// For each thread that has finished.
    pub departures: Vec<Vec<Departure>>,
}

#[derive(Default)]
struct Log {
    /// How late its last frames were.
    behind: Duration,
    departures: Vec<Departure>,
}

/// Times are Unix seconds.
#[derive(Clone, Copy, Debug)]
pub struct Sent {
    pub began_s: f64,
    pub ended_s: f64,
    /// How far the slowest thread was behind its schedule at the end.
    pub behind: Duration,
}

impl Sender {
    /// Its threads stay in the caller's network namespace.
    pub fn start(schedules: Vec<Schedule>, cables: &[Arc<Cable>]) -> Self {
        let (stop, began) = (Arc::<AtomicBool>::default(), Instant::now());
        let spawn = |schedule| {
            let (cables, stop) = (cables.to_vec(), stop.clone());
            thread::spawn(move || send(schedule, &cables, began, &stop))
        };
        let threads = schedules.into_iter().map(spawn).collect();
        Self { threads, stop, began_s: unix_now(), departures: Vec::new() }
    }

    /// What its threads have used so far. They must all still be sending.
    pub fn cpu(&self) -> Result<Duration, Error> {
        let of_thread = |thread: &JoinHandle<_>| {
            let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
            // SAFETY: the thread has not been joined, and the pointers are to values of those types.
            let is_read = unsafe {
                libc::pthread_getcpuclockid(thread.as_pthread_t(), &mut clock) == 0
                    && libc::clock_gettime(clock, &mut time) == 0
            };
            is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
        };
        let used: Option<Duration> = self.threads.iter().map(of_thread).sum();
        used.ok_or_else(|| Error::Other("the source ended too early for one of the senders".into()))
    }

    pub fn stop(&mut self) -> Result<Sent, Error> {
        self.stop.store(true, Ordering::Relaxed);
        self.finish()
    }

    /// Waits until it has been stopped, or has sent all that its schedules hold.
    pub fn finish(&mut self) -> Result<Sent, Error> {
        let mut behind = Duration::ZERO;
        for thread in self.threads.drain(..) {
            let ended = thread.join().unwrap_or_else(|_| Err(io::Error::other("it panicked")));
            let log = ended.map_err(|why| Error::Other(format!("the sender: {why}")))?;
            behind = behind.max(log.behind);
            self.departures.push(log.departures);
        }
        Ok(Sent { began_s: self.began_s, ended_s: unix_now(), behind })
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        let _ = self.stop();
    }
}

fn send(
    mut schedule: Schedule,
    cables: &[Arc<Cable>],
    began: Instant,
    stop: &AtomicBool,
) -> io::Result<Log> {
    // A wire does not wait while the cluster is busy. Without the right, `Sent::behind` will tell.
    let _ = rustix::process::nice(-5);
    // A frame that is stamped here must not wait in a batch behind frames that the kernel stamps.
    let stamps = cables.iter().any(|cable| cable.clock_ahead_s().is_some());
    let batch_frames = if stamps { 1 } else { BATCH_FRAMES };
    let (mut socket, mut batch) = (Socket::open()?, vec![Due::default(); batch_frames]);
    let mut log = Log::default();
    while !stop.load(Ordering::Relaxed) {
        let now_ns = began.elapsed().as_nanos() as u64;
        let mut taken = 0;
        let next =
            batch.iter_mut().try_for_each(|due| schedule.take(now_ns, due).map(|()| taken += 1));
        if taken > 0 {
            log.behind = Duration::from_nanos(now_ns - batch[0].at_ns);
            log.departures
                .push(Departure { at_ns: began.elapsed().as_nanos() as u64, frames: taken });
            socket.send(&batch[..taken], cables)?;
        }
        if let Err(next_ns) = next {
            if next_ns == u64::MAX {
                break;
            }
            thread::sleep(Duration::from_nanos((next_ns - now_ns).clamp(SLEEP_NS[0], SLEEP_NS[1])));
        }
    }
    Ok(log)
}

/// A packet socket that sends on any interface.
struct Socket {
    fd: OwnedFd,
    messages: Vec<Message>,
    headers: Vec<libc::mmsghdr>,
}

struct Message {
    address: libc::sockaddr_ll,
    offload: Offload,
    /// The offload header and the frame.
    parts: [libc::iovec; 2],
    stamp: Option<Stamp>,
}

/// A `virtio_net_hdr`, which can have the kernel cut a frame into datagrams.
#[derive(Default)]
#[repr(C)]
struct Offload {
    flags: u8,
    kind: u8,
    header_bytes: u16,
    datagram_bytes: u16,
    checksum_from: u16,
    checksum_at: u16,
}

impl Offload {
    fn cut_every(datagram_bytes: u16) -> Self {
        const NEEDS_CHECKSUM: u8 = 1;
        const UDP_SEGMENTS: u8 = 5;
        let (flags, kind) = (NEEDS_CHECKSUM, UDP_SEGMENTS);
        // Ethernet and IPv4 take 34 bytes, and UDP 8.
        Self { flags, kind, header_bytes: 42, datagram_bytes, checksum_from: 34, checksum_at: 6 }
    }
}

/// A frame keeps its `SCM_TXTIME` across a veth pair within one namespace, and the kernel then
/// takes that for its time of arrival.
#[repr(C)]
struct Stamp {
    header: libc::cmsghdr,
    unix_ns: u64,
}

impl Stamp {
    fn ahead_by(seconds: i64) -> Self {
        // SAFETY: a header is plain data.
        let mut header: libc::cmsghdr = unsafe { mem::zeroed() };
        (header.cmsg_level, header.cmsg_type) = (libc::SOL_SOCKET, libc::SCM_TXTIME);
        header.cmsg_len = size_of::<Self>() as _;
        let now_ns = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64;
        Self { header, unix_ns: (now_ns + seconds * 1_000_000_000) as u64 }
    }
}

fn check(result: c_int) -> io::Result<c_int> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

fn set_option<T>(socket: &OwnedFd, level: c_int, name: c_int, value: &T) -> io::Result<c_int> {
    let (len, value) = (size_of::<T>() as _, std::ptr::from_ref(value).cast());
    // SAFETY: the pointer and length are those of `value`.
    check(unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, value, len) })
}

fn part<T: ?Sized>(value: &T) -> libc::iovec {
    libc::iovec {
        iov_base: std::ptr::from_ref(value).cast_mut().cast(),
        iov_len: size_of_val(value),
    }
}

impl Socket {
    fn open() -> io::Result<Self> {
        // SAFETY: the call takes no pointer, and the new descriptor has no other owner.
        let fd = unsafe {
            let kind = libc::SOCK_RAW | libc::SOCK_CLOEXEC;
            OwnedFd::from_raw_fd(check(libc::socket(libc::AF_PACKET, kind, 0))?)
        };
        let clock = libc::sock_txtime { clockid: libc::CLOCK_REALTIME, flags: 0 };
        set_option(&fd, libc::SOL_SOCKET, libc::SO_TXTIME, &clock)?;
        set_option(&fd, libc::SOL_PACKET, libc::PACKET_VNET_HDR, &1)?;
        Ok(Self { fd, messages: Vec::new(), headers: Vec::new() })
    }

    fn send(&mut self, frames: &[Due], cables: &[Arc<Cable>]) -> io::Result<()> {
        let clocks: Vec<_> = cables.iter().map(|cable| cable.clock_ahead_s()).collect();
        let lone = cables.len() == 1;
        self.messages.clear();
        for frame in frames {
            for (cable, clock) in cables.iter().zip(&clocks) {
                if (lone || cable.tap == frame.tap) && !cable.silent.load(Ordering::Relaxed) {
                    let stamp = clock.filter(|&ahead_s| ahead_s != 0).map(Stamp::ahead_by);
                    self.messages.push(Message::new(cable, frame, stamp));
                }
            }
        }
        self.headers.clear();
        self.headers.extend(self.messages.iter_mut().map(Message::header));
        let mut left = &mut self.headers[..];
        while !left.is_empty() {
            // SAFETY: the headers point into `messages` and `frames`, which stay as they are.
            let sent = unsafe {
                libc::sendmmsg(self.fd.as_raw_fd(), left.as_mut_ptr(), left.len() as _, 0)
            };
            let done = match check(sent) {
                Ok(sent) => sent as usize,
                // A link that is down loses the frame before any interface counts it.
                Err(why) if matches!(why.raw_os_error(), Some(libc::ENETDOWN | libc::ENOBUFS)) => 1,
                Err(why) => return Err(why),
            };
            left = &mut left[done..];
        }
        Ok(())
    }
}

impl Message {
    fn new(cable: &Cable, frame: &Due, stamp: Option<Stamp>) -> Self {
        // SAFETY: an address is plain data.
        let mut address: libc::sockaddr_ll = unsafe { mem::zeroed() };
        (address.sll_family, address.sll_ifindex) = (libc::AF_PACKET as _, cable.far_index as _);
        address.sll_protocol = (libc::ETH_P_IP as u16).to_be();
        let offload = frame.cut_every.map(Offload::cut_every).unwrap_or_default();
        Self { address, offload, parts: [part(&frame.bytes[..]); 2], stamp }
    }

    fn header(&mut self) -> libc::mmsghdr {
        // SAFETY: a header is plain data.
        let mut header: libc::msghdr = unsafe { mem::zeroed() };
        header.msg_name = (&raw mut self.address).cast();
        header.msg_namelen = size_of_val(&self.address) as _;
        self.parts[0] = part(&self.offload);
        (header.msg_iov, header.msg_iovlen) = (self.parts.as_mut_ptr(), 2);
        if let Some(stamp) = &mut self.stamp {
            header.msg_controllen = size_of_val(stamp) as _;
            header.msg_control = std::ptr::from_mut(stamp).cast();
        }
        libc::mmsghdr { msg_hdr: header, msg_len: 0 }
    }
}
