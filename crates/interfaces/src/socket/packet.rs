//! An `AF_PACKET` socket.

use std::os::fd::AsRawFd;
use std::{io, mem};

use libc::{SOL_PACKET, c_int};
use socket2::{Domain, SockFilter, Socket, Type};

use super::ledger::Answer;
use crate::sys::{check, set_option};

pub struct PacketSocket {
    pub socket: Socket,
}

impl PacketSocket {
    /// It receives nothing until it is bound and [started](Self::start).
    pub fn open() -> io::Result<Self> {
        let socket = Self { socket: Socket::new(Domain::PACKET, Type::RAW, None)? };
        socket.stop()?;
        // The kernel then stamps a frame once, on receipt, and every socket sees that stamp.
        set_option(&socket.socket, libc::SOL_SOCKET, libc::SO_TIMESTAMP, &(1 as c_int))?;
        Ok(socket)
    }

    /// Makes it only learn when its [interface](Self::interface) goes, at no cost to any frame.
    pub fn watch(&self, interface: u32) -> io::Result<()> {
        self.bind_protocol(interface, 0)
    }

    pub fn set<T>(&self, option: c_int, value: &T) -> io::Result<()> {
        set_option(&self.socket, SOL_PACKET, option, value)
    }

    /// Index 0 means every interface.
    pub fn bind(&self, interface: u32) -> io::Result<()> {
        self.bind_protocol(interface, libc::ETH_P_ALL as u16)
    }

    fn bind_protocol(&self, interface: u32, protocol: u16) -> io::Result<()> {
        let address = libc::sockaddr_ll {
            sll_family: libc::AF_PACKET as u16,
            sll_protocol: protocol.to_be(),
            sll_ifindex: interface as c_int,
            sll_hatype: 0,
            sll_pkttype: 0,
            sll_halen: 0,
            sll_addr: [0; 8],
        };
        let len = size_of_val(&address) as libc::socklen_t;
        // SAFETY: the pointer and length are those of `address`.
        check(unsafe { libc::bind(self.socket.as_raw_fd(), (&raw const address).cast(), len) })
    }

    /// For as long as the socket is open.
    pub fn make_promiscuous(&self, interface: u32) -> io::Result<()> {
        let promiscuous = libc::packet_mreq {
            mr_ifindex: interface as c_int,
            mr_type: libc::PACKET_MR_PROMISC as u16,
            mr_alen: 0,
            mr_address: [0; 8],
        };
        self.set(libc::PACKET_ADD_MEMBERSHIP, &promiscuous)
    }

    /// The index that it is bound to. `None` once that interface has been deleted or has left the namespace.
    pub fn interface(&self) -> Option<u32> {
        let mut len = size_of::<libc::sockaddr_ll>() as libc::socklen_t;
        // SAFETY: an address is plain data, and the pointer and length are those of `address`.
        unsafe {
            let mut address: libc::sockaddr_ll = mem::zeroed();
            libc::getsockname(self.socket.as_raw_fd(), (&raw mut address).cast(), &mut len);
            address.sll_ifindex.try_into().ok()
        }
    }

    pub fn start(&self) -> io::Result<()> {
        self.socket.attach_filter(&loopback_once())
    }

    pub fn stop(&self) -> io::Result<()> {
        self.socket.attach_filter(&[SockFilter::new(libc::BPF_RET as u16, 0, 0, 0)])
    }

    /// What it has counted since the last call, by any process.
    pub fn take_counts(&self, into: &Answer) {
        const { assert!(size_of::<Answer>() == size_of::<libc::tpacket_stats_v3>()) };
        let (fd, mut len) = (self.socket.as_raw_fd(), size_of_val(into) as libc::socklen_t);
        let into = into.as_ptr().cast_mut().cast();
        // SAFETY: the pointer and length are those of `into`, whose atomics take any bits.
        unsafe { libc::getsockopt(fd, SOL_PACKET, libc::PACKET_STATISTICS, into, &mut len) };
    }
}

/// Loopback shows each frame on its way out and again on its way in. This socket filter leaves
/// out the first, before it can fill the ring or count as a drop.
fn loopback_once() -> [SockFilter; 6] {
    let step = |code: u32, k: u32, jf: u8| SockFilter::new(code as u16, 0, jf, k);
    let load =
        |field: c_int| step(libc::BPF_LD | libc::BPF_ABS, (libc::SKF_AD_OFF + field) as u32, 0);
    let skip_unless = |value: u32, steps: u8| step(libc::BPF_JMP | libc::BPF_JEQ, value, steps);
    let keep_bytes = |bytes: u32| step(libc::BPF_RET, bytes, 0);
    [
        load(libc::SKF_AD_HATYPE),
        skip_unless(libc::ARPHRD_LOOPBACK.into(), 3),
        load(libc::SKF_AD_PKTTYPE),
        skip_unless(libc::PACKET_OUTGOING.into(), 1),
        keep_bytes(0),
        keep_bytes(u32::MAX),
    ]
}
