//! An `AF_PACKET` socket with a `TPACKET_V3` receive ring.

use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::sync::atomic::{AtomicU32, Ordering};
use std::{mem, ptr, slice};

use libc::{c_int, c_uint};

use crate::wait;

/// Well above the 64 KiB that offload makes of a frame by default.
const BLOCK_BYTES: usize = 256 << 10;
/// The kernel hands over a block that is not full after this long.
const BLOCK_TIMEOUT_MS: c_uint = 8;
/// 128 MiB. Under light traffic, blocks last for 4 s without a reader.
const BLOCKS: usize = 512;
/// Room before each frame, to put back the VLAN tag that the kernel took out.
pub const HEADROOM_BYTES: usize = 4;

/// What the ring holds of each frame.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Framing {
    Ethernet,
    /// All that follows the link header.
    Network,
}

pub struct Ring {
    socket: OwnedFd,
    blocks: *mut u8,
    current: usize,
}

// SAFETY: the ring owns its mapping, and nothing about it belongs to a thread.
unsafe impl Send for Ring {}

impl Ring {
    /// Index 0 means every interface.
    pub fn open(interface: c_int, framing: Framing) -> io::Result<Self> {
        let kind = if framing == Framing::Ethernet { libc::SOCK_RAW } else { libc::SOCK_DGRAM };
        // Protocol 0 receives nothing, so no other interface's frame comes before the bind.
        // SAFETY: the call takes no pointer, and the new descriptor has no other owner.
        let socket = unsafe {
            OwnedFd::from_raw_fd(check(libc::socket(
                libc::AF_PACKET,
                kind | libc::SOCK_CLOEXEC,
                0,
            ))?)
        };
        set(
            &socket,
            libc::SOL_PACKET,
            libc::PACKET_VERSION,
            &(libc::tpacket_versions::TPACKET_V3 as c_int),
        )?;
        set(&socket, libc::SOL_PACKET, libc::PACKET_RESERVE, &(HEADROOM_BYTES as c_uint))?;
        let mut program = loopback_once();
        let filter = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
        set(&socket, libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, &filter)?;
        let layout = libc::tpacket_req3 {
            tp_block_size: BLOCK_BYTES as c_uint,
            tp_block_nr: BLOCKS as c_uint,
            tp_frame_size: BLOCK_BYTES as c_uint,
            tp_frame_nr: BLOCKS as c_uint,
            tp_retire_blk_tov: BLOCK_TIMEOUT_MS,
            tp_sizeof_priv: 0,
            tp_feature_req_word: 0,
        };
        set(&socket, libc::SOL_PACKET, libc::PACKET_RX_RING, &layout)?;
        let (access, fd) = (libc::PROT_READ | libc::PROT_WRITE, socket.as_raw_fd());
        // SAFETY: the kernel chooses the address, so no existing memory is touched.
        let blocks = unsafe {
            libc::mmap(ptr::null_mut(), BLOCKS * BLOCK_BYTES, access, libc::MAP_SHARED, fd, 0)
        };
        if blocks == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let ring = Self { socket, blocks: blocks.cast(), current: 0 };
        ring.bind(interface, framing)?;
        Ok(ring)
    }

    fn bind(&self, interface: c_int, framing: Framing) -> io::Result<()> {
        if framing == Framing::Ethernet {
            let promiscuous = libc::packet_mreq {
                mr_ifindex: interface,
                mr_type: libc::PACKET_MR_PROMISC as u16,
                mr_alen: 0,
                mr_address: [0; 8],
            };
            set(&self.socket, libc::SOL_PACKET, libc::PACKET_ADD_MEMBERSHIP, &promiscuous)?;
        }
        let address = libc::sockaddr_ll {
            sll_family: libc::AF_PACKET as u16,
            sll_protocol: (libc::ETH_P_ALL as u16).to_be(),
            sll_ifindex: interface,
            sll_hatype: 0,
            sll_pkttype: 0,
            sll_halen: 0,
            sll_addr: [0; 8],
        };
        let len = size_of_val(&address) as libc::socklen_t;
        // SAFETY: the pointer and length are those of `address`.
        check(unsafe { libc::bind(self.socket.as_raw_fd(), (&raw const address).cast(), len) })?;
        Ok(())
    }

    /// The current block, if the kernel has handed it over.
    pub fn block(&mut self) -> Option<&mut [u8]> {
        // SAFETY: the kernel leaves the block alone until `release`, which needs `&mut self`.
        self.is_ours().then(|| unsafe { slice::from_raw_parts_mut(self.start(), BLOCK_BYTES) })
    }

    /// Gives the current block back and moves on.
    pub fn release(&mut self) {
        self.status().store(libc::TP_STATUS_KERNEL, Ordering::Release);
        self.current = (self.current + 1) % BLOCKS;
    }

    /// Waits briefly for the current block, and says whether it has come.
    pub fn wait(&self) -> io::Result<bool> {
        if !self.is_ours() && wait::until_readable(self.socket.as_fd())? && !self.is_ours() {
            // A link that went down may come up again, and the capture then goes on by itself.
            match self.get::<c_int>(libc::SOL_SOCKET, libc::SO_ERROR)? {
                0 | libc::ENETDOWN => {}
                code => return Err(io::Error::from_raw_os_error(code)),
            }
        }
        Ok(self.is_ours())
    }

    /// Whether the interface has been deleted.
    pub fn is_orphan(&self) -> bool {
        let mut len = size_of::<libc::sockaddr_ll>() as libc::socklen_t;
        // SAFETY: an address is plain data, and the pointer and length are those of `address`.
        unsafe {
            let mut address: libc::sockaddr_ll = mem::zeroed();
            libc::getsockname(self.socket.as_raw_fd(), (&raw mut address).cast(), &mut len);
            address.sll_ifindex == -1
        }
    }

    /// How many frames found the ring full since the last call.
    pub fn take_drops(&self) -> io::Result<u32> {
        let counts: libc::tpacket_stats_v3 = self.get(libc::SOL_PACKET, libc::PACKET_STATISTICS)?;
        Ok(counts.tp_drops)
    }

    fn start(&self) -> *mut u8 {
        self.blocks.wrapping_add(self.current * BLOCK_BYTES)
    }

    fn is_ours(&self) -> bool {
        self.status().load(Ordering::Acquire) & libc::TP_STATUS_USER != 0
    }

    fn status(&self) -> &AtomicU32 {
        let at = mem::offset_of!(libc::tpacket_block_desc, hdr);
        // SAFETY: the status is the aligned first word of the block's header, inside the mapping.
        unsafe { AtomicU32::from_ptr(self.start().add(at).cast()) }
    }

    /// `T` must be made of integers only.
    fn get<T: Copy>(&self, level: c_int, option: c_int) -> io::Result<T> {
        let mut len = size_of::<T>() as libc::socklen_t;
        // SAFETY: any bits are a valid `T`, and the pointer and length are those of `value`.
        unsafe {
            let mut value: T = mem::zeroed();
            let fd = self.socket.as_raw_fd();
            check(libc::getsockopt(fd, level, option, (&raw mut value).cast(), &mut len))?;
            Ok(value)
        }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        // SAFETY: this is the mapping made in `open`, and no borrow of it outlives the ring.
        unsafe { libc::munmap(self.blocks.cast(), BLOCKS * BLOCK_BYTES) };
    }
}

/// Loopback shows each frame on its way out and again on its way in. This socket filter leaves
/// out the first, before it can fill the ring or count as a drop.
fn loopback_once() -> [libc::sock_filter; 6] {
    let step = |code: u32, k: u32, jf: u8| libc::sock_filter { code: code as u16, jt: 0, jf, k };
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

fn set<T>(socket: &OwnedFd, level: c_int, option: c_int, value: &T) -> io::Result<c_int> {
    let (fd, len) = (socket.as_raw_fd(), size_of::<T>() as libc::socklen_t);
    // SAFETY: the pointer and length are those of `value`.
    check(unsafe { libc::setsockopt(fd, level, option, ptr::from_ref(value).cast(), len) })
}

fn check(result: c_int) -> io::Result<c_int> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}
