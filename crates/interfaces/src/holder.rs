//! A small process that keeps a capture's descriptors open, so that the kernel goes on filling its
//! ring when the capture's own process is killed. The next capture takes them from it.
//!
//! It listens at an abstract address. One connection at a time is its *owner*. It answers a new one
//! with its *stock* if it has no owner, and else hangs up. Each message from the owner replaces the
//! stock, and one with no descriptors ends the holder.

use std::ffi::OsString;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::sockopt::socket_peercred;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use socket2::{Domain, SockAddr, Socket, Type};

use super::counters::name;

/// So many captures of one tap can have a holder at a time, as in an upgrade beside a standby.
const ADDRESSES: u8 = 4;
/// The kernel's limit for one message.
const MOST_DESCRIPTORS: usize = 253;
const MOST_LABEL_BYTES: usize = 64;
/// A holder that is frozen must not keep a capture from starting.
const ANSWERS_WITHIN: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// How a tap's rings are held.
#[derive(Clone)]
pub struct Custody {
    /// Runs [`hold_ring`], with `folder` as one more argument.
    pub command: Vec<OsString>,
    /// The tap's own. It names the holders, and one with no owner ends when this is deleted.
    pub folder: PathBuf,
}

#[derive(Default)]
pub struct Stock {
    /// What its owner needs to know of the descriptors.
    pub label: Vec<u8>,
    pub descriptors: Vec<OwnedFd>,
}

/// The owner's end of the connection.
pub struct Holder(Socket);

impl Custody {
    fn addresses(&self, interface: u32) -> impl Iterator<Item = SockAddr> + use<> {
        let tap = name(interface.into(), self.folder.as_os_str().as_bytes().iter().copied());
        (0..ADDRESSES)
            .filter_map(move |nth| SockAddr::unix(format!("\0seine-ring-{tap:x}-{nth}")).ok())
    }

    pub(super) fn start(&self, interface: u32) -> io::Result<Holder> {
        let listener = Socket::new(Domain::UNIX, Type::SEQPACKET, None)?;
        self.addresses(interface)
            .find(|it| listener.bind(it).is_ok())
            .ok_or(io::ErrorKind::AddrInUse)?;
        listener.listen(ADDRESSES.into())?;
        let (own, its) = Socket::pair(Domain::UNIX, Type::SEQPACKET, None)?;
        let mut holder = Command::new(&self.command[0])
            .args(&self.command[1..])
            .arg(&self.folder)
            .process_group(0)
            .stdin(OwnedFd::from(listener))
            .stdout(OwnedFd::from(its))
            .stderr(Stdio::null())
            .spawn()?;
        thread::Builder::new().name("holder".into()).spawn(move || holder.wait())?;
        own.set_read_timeout(Some(ANSWERS_WITHIN))?;
        Ok(Holder(own))
    }

    /// Becomes the owner of each holder that has none.
    pub(super) fn orphans(&self, interface: u32) -> impl Iterator<Item = (Holder, Stock)> + use<> {
        self.addresses(interface).filter_map(|address| {
            let socket = Socket::new(Domain::UNIX, Type::SEQPACKET, None).ok()?;
            socket.set_write_timeout(Some(ANSWERS_WITHIN)).ok()?;
            socket.set_read_timeout(Some(ANSWERS_WITHIN)).ok()?;
            socket.connect(&address).ok().filter(|()| is_own_user(&socket))?;
            let stock = receive(&socket).ok()??;
            Some((Holder(socket), stock))
        })
    }
}

impl Holder {
    /// One that has been killed costs only the ring's life beyond this process.
    pub fn keep(&self, label: &[u8], descriptors: &[BorrowedFd]) {
        let _ = send(&self.0, label, descriptors);
    }

    /// It says nothing unasked, so any event is its end.
    pub fn lives(&self) -> bool {
        poll(&mut [PollFd::new(&self.0, PollFlags::IN)], Some(&Default::default())) == Ok(0)
    }

    /// Returns once it has let go of its stock.
    pub fn dismiss(&self) {
        if send(&self.0, b"end", &[]).is_ok() {
            let _ = receive(&self.0);
        }
    }
}

/// The holder's whole life. Its standard input listens, and its standard output is the first owner.
pub fn hold_ring(folder: &Path) -> io::Result<()> {
    static IS_ORPHAN: AtomicBool = AtomicBool::new(false);

    // SAFETY: nothing has been opened yet. What is inherited may be a lock that must end with its owner.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) };
    let listener = Socket::from(io::stdin().as_fd().try_clone_to_owned()?);
    let mut owner = Some(Socket::from(io::stdout().as_fd().try_clone_to_owned()?));
    let folder = folder.to_owned();
    // A disk that hangs must not hold the answers up.
    thread::spawn(move || {
        while !IS_ORPHAN.load(Relaxed) || folder.try_exists().unwrap_or(true) {
            thread::sleep(LOOK_EVERY);
        }
        std::process::exit(0)
    });
    let mut stock = Stock::default();
    loop {
        IS_ORPHAN.store(owner.is_none(), Relaxed);
        let sockets = owner.iter().chain([&listener]);
        let mut ready = Vec::from_iter(sockets.map(|it| PollFd::new(it, PollFlags::IN)));
        rustix::io::retry_on_intr(|| poll(&mut ready, None))?;
        if let Some(speaker) = owner.as_ref().filter(|_| !ready[0].revents().is_empty()) {
            match receive(speaker) {
                Ok(Some(next)) => stock = next,
                _ => owner = None,
            }
            if stock.descriptors.is_empty() {
                return Ok(());
            }
        } else if let (newcomer, _) = listener.accept()?
            && owner.is_none()
            && is_own_user(&newcomer)
        {
            let descriptors = Vec::from_iter(stock.descriptors.iter().map(AsFd::as_fd));
            owner = send(&newcomer, &stock.label, &descriptors).is_ok().then_some(newcomer);
        }
    }
}

/// An abstract address has no permissions.
fn is_own_user(socket: &Socket) -> bool {
    socket_peercred(socket).is_ok_and(|peer| peer.uid == rustix::process::geteuid())
}

fn send(socket: &Socket, label: &[u8], descriptors: &[BorrowedFd]) -> io::Result<()> {
    let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_DESCRIPTORS))];
    let mut rights = SendAncillaryBuffer::new(&mut room);
    rights.push(SendAncillaryMessage::ScmRights(descriptors));
    let flags = SendFlags::NOSIGNAL | SendFlags::DONTWAIT;
    Ok(sendmsg(socket, &[IoSlice::new(label)], &mut rights, flags).map(drop)?)
}

/// `None` if the peer has hung up.
fn receive(socket: &Socket) -> io::Result<Option<Stock>> {
    let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_DESCRIPTORS))];
    let (mut rights, mut label) = (RecvAncillaryBuffer::new(&mut room), [0; MOST_LABEL_BYTES]);
    let got = rustix::io::retry_on_intr(|| {
        recvmsg(socket, &mut [IoSliceMut::new(&mut label)], &mut rights, RecvFlags::CMSG_CLOEXEC)
    })?;
    let mut stock = Stock { label: label[..got.bytes].into(), descriptors: Vec::new() };
    for message in rights.drain() {
        if let RecvAncillaryMessage::ScmRights(descriptors) = message {
            stock.descriptors.extend(descriptors);
        }
    }
    Ok((got.bytes > 0).then_some(stock))
}
