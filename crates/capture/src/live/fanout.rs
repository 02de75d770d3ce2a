//! The sockets of one capture form a fanout group, in which each frame goes to exactly one member.
//! Allocating a ring, steering the group and closing a socket all wait for the kernel, so a thread
//! does them.
//!
//! A capture starts on a small ring, and moves to the large one once that is allocated. The cores
//! that receive frames take turns at a ring, which lets through under 2 million a second. So a
//! busier capture adds *lanes*, and each core then writes to the ring that its number picks.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::{io, thread};

use libc::{PACKET_FANOUT, SOL_PACKET, sock_filter};
use socket2::Socket;

use super::device::Warn;
use super::ring::Ring;
use super::rings::{FIRST_RING_BYTES, spare_bytes};
use super::socket::PacketSocket;
use super::sys::{get_option, set_option};

const KIND: u32 = libc::PACKET_FANOUT_CBPF << 16;
const WARMED_AT_ONCE_BYTES: u64 = 64 << 20;
/// Fewer cores cannot fill one ring's turns.
const LEAST_CORES_FOR_LANES: u32 = 4;
const MOST_RINGS: u32 = 12;
const LANES_IN_RING: u64 = 8;
const LEAST_LANE_BYTES: u64 = 16 << 20;

pub enum Order {
    /// Whether frames are to go to all rings, or to the large one alone.
    Spread(bool),
    Close(Ring),
}

pub enum News {
    /// It has had no frame yet.
    Ring(Ring),
    /// The large ring has taken over from the first.
    Moved,
}

/// The thread ends when this is dropped.
pub struct Fanout {
    pub orders: Sender<Order>,
    pub news: Receiver<News>,
}

struct Group {
    interface: u32,
    id: u32,
    /// The large ring's socket, which is the first member once any smaller ring is closed.
    member: Socket,
    ring_bytes: u64,
    /// How many rings it has, and may have.
    rings: u32,
    most_rings: u32,
    news: Sender<News>,
    warn: Warn,
}

impl Fanout {
    /// Takes the first ring's socket before it is started. It says [`News::Moved`] only if `bytes`
    /// is more than [`FIRST_RING_BYTES`], and must not be told to spread until that ring is closed.
    pub fn start(first: &PacketSocket, interface: u32, bytes: u64, warn: Warn) -> io::Result<Self> {
        first.set(PACKET_FANOUT, &(KIND | libc::PACKET_FANOUT_FLAG_UNIQUEID << 16))?;
        let id = get_option::<u32>(&first.socket, SOL_PACKET, PACKET_FANOUT)? & 0xffff;
        steer(&first.socket, &to_member(0))?;
        let large = (bytes > FIRST_RING_BYTES).then(|| join(interface, id)).transpose()?;
        let member = large.as_ref().unwrap_or(first).socket.try_clone()?;
        // SAFETY: the call takes no pointer. Frames also arrive on cores that this process may not use.
        let cores = unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) }.try_into().unwrap_or(1);
        let most_rings = if cores < LEAST_CORES_FOR_LANES { 1 } else { cores.min(MOST_RINGS) };
        let ((orders, ordered), (news, heard)) = (channel(), channel());
        let group =
            Group { interface, id, member, ring_bytes: bytes, rings: 1, most_rings, news, warn };
        thread::Builder::new().name("ring".into()).spawn(move || group.serve(large, ordered))?;
        Ok(Self { orders, news: heard })
    }
}

impl Group {
    fn serve(mut self, large: Option<PacketSocket>, orders: Receiver<Order>) {
        if let Some(Err(error)) = large.map(|socket| self.move_to(socket)) {
            let [wanted, kept] = [self.ring_bytes, FIRST_RING_BYTES].map(|bytes| bytes >> 20);
            (self.warn)(&format!(
                "cannot have a ring of {wanted} MiB, only one of {kept}: {error}"
            ));
        }
        for order in orders {
            match order {
                Order::Close(ring) => drop(ring),
                Order::Spread(spreads) => {
                    if let Err(error) = self.spread(spreads) {
                        self.most_rings = self.rings;
                        (self.warn)(&format!("cannot add a ring for this rate: {error}"));
                    }
                }
            }
        }
    }

    fn move_to(&self, large: PacketSocket) -> io::Result<()> {
        self.add_ring(large, self.ring_bytes)?;
        steer(&self.member, &to_member(1))?;
        let _ = self.news.send(News::Moved);
        Ok(())
    }

    fn spread(&mut self, spreads: bool) -> io::Result<()> {
        steer(&self.member, &by_core(if spreads { self.rings } else { 1 }))?;
        let lane_bytes = (self.ring_bytes / LANES_IN_RING).max(LEAST_LANE_BYTES);
        while spreads && self.rings < self.most_rings {
            if spare_bytes() < lane_bytes {
                return Err(io::ErrorKind::OutOfMemory.into());
            }
            self.add_ring(join(self.interface, self.id)?, lane_bytes)?;
            self.rings += 1;
            steer(&self.member, &by_core(self.rings))?;
        }
        Ok(())
    }

    fn add_ring(&self, socket: PacketSocket, bytes: u64) -> io::Result<()> {
        if bytes > 2 * WARMED_AT_ONCE_BYTES {
            warm_kernel_memory(bytes);
        }
        let _ = self.news.send(News::Ring(Ring::new(socket, bytes)?));
        Ok(())
    }
}

/// The group's next member, to which no frame is steered yet.
fn join(interface: u32, group: u32) -> io::Result<PacketSocket> {
    let socket = PacketSocket::open()?;
    socket.bind(interface)?;
    socket.set(PACKET_FANOUT, &(KIND | group))?;
    socket.start()?;
    Ok(socket)
}

/// The kernel may hold its core until a whole ring is allocated, which stalls other processes for
/// seconds where a virtual machine has yet to touch that memory. So small rings touch it first, and
/// the large one gets their pages.
fn warm_kernel_memory(bytes: u64) {
    let piece = |_| Ring::new(PacketSocket::open().ok()?, WARMED_AT_ONCE_BYTES).ok();
    let pieces: Vec<_> = (0..bytes / WARMED_AT_ONCE_BYTES).map_while(piece).collect();
    // Each close waits for the kernel, and the host soon takes free pages back.
    thread::scope(|scope| {
        for piece in pieces {
            let _ = thread::Builder::new().name("ring".into()).spawn_scoped(scope, || drop(piece));
        }
    });
}

fn step(code: u32, k: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k }
}

fn to_member(member: u32) -> [sock_filter; 1] {
    [step(libc::BPF_RET, member)]
}

/// Among the first so many members.
fn by_core(members: u32) -> [sock_filter; 3] {
    [
        step(libc::BPF_LD | libc::BPF_ABS, (libc::SKF_AD_OFF + libc::SKF_AD_CPU) as u32),
        step(libc::BPF_ALU | libc::BPF_MOD, members),
        step(libc::BPF_RET | libc::BPF_A, 0),
    ]
}

/// When it returns, no frame is on its way to where the program before would have sent it.
fn steer(member: &Socket, program: &[sock_filter]) -> io::Result<()> {
    let program =
        libc::sock_fprog { len: program.len() as u16, filter: program.as_ptr().cast_mut() };
    set_option(member, SOL_PACKET, libc::PACKET_FANOUT_DATA, &program)
}
