//! A small process that keeps a capture's descriptors open, so that the kernel goes on filling its
//! ring when the capture's own process is killed. The next capture takes them from it.
//!
//! It listens at two abstract addresses: one is named after the tap's folder itself, however that is
//! reached, and one after its path, which needs no disk. One connection at a time is its *owner*. It
//! answers a new one with its *stock* if it has no owner, and else hangs up. Each message from the owner
//! replaces the stock, and one with no descriptors ends the holder.

use std::ffi::OsString;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::channel;
use std::time::Duration;
use std::{fs, thread};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt::socket_peercred;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use socket2::{Domain, SockAddr, Socket, Type};

use super::counters::name;

/// Two for each stream that a source can have.
const ADDRESSES: u8 = 128;
/// Those of 0.7.0, which are also named after the interface's index.
const FORMER_ADDRESSES: u8 = 4;
/// The kernel's limit for one message.
const MOST_DESCRIPTORS: usize = 253;
const MOST_LABEL_BYTES: usize = 64;
/// A holder that is frozen must not keep a capture from starting.
const ANSWERS_WITHIN: Duration = Duration::from_secs(2);
/// A killed process unmaps its ring before it hangs up.
const OWNER_ENDS_WITHIN: Timespec = Timespec { tv_sec: 1, tv_nsec: 500_000_000 };
const DISK_ANSWERS_WITHIN: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// How a tap's rings are held.
#[derive(Clone)]
pub struct Custody {
    /// Runs [`hold_ring`], with `folder` as one more argument.
    pub command: Vec<OsString>,
    /// The tap's own. It names the holders, and one with no owner ends when this is deleted.
    pub folder: PathBuf,
}

/// Where one tap's holders are found.
pub struct Holders {
    custody: Custody,
    /// Its folder, with no links and no `..`.
    real_folder: PathBuf,
    names: [u64; 2],
}

#[derive(Default)]
pub struct Stock {
    /// What its owner needs to know of the descriptors.
    pub label: Vec<u8>,
    pub descriptors: Vec<OwnedFd>,
}

/// The owner's end of the connection.
pub struct Holder(Socket);

/// `None` if the disk does not answer.
pub fn ask_disk<T: Send + 'static>(ask: impl FnOnce() -> Option<T> + Send + 'static) -> Option<T> {
    let (tell, answer) = channel();
    thread::Builder::new().name("holder".into()).spawn(move || drop(tell.send(ask()))).ok()?;
    answer.recv_timeout(DISK_ANSWERS_WITHIN).ok()?
}

fn name_of(seed: u64, path: &Path) -> u64 {
    name(seed, path.as_os_str().as_bytes().iter().copied())
}

fn addresses(tap: u64, count: u8) -> impl Iterator<Item = SockAddr> {
    (0..count).filter_map(move |nth| SockAddr::unix(format!("\0seine-ring-{tap:x}-{nth}")).ok())
}

fn listen(tap: u64) -> io::Result<OwnedFd> {
    let listener = Socket::new(Domain::UNIX, Type::SEQPACKET, None)?;
    addresses(tap, ADDRESSES)
        .find(|it| listener.bind(it).is_ok())
        .ok_or(io::ErrorKind::AddrInUse)?;
    listener.listen(ADDRESSES.into()).map(|()| listener.into())
}

impl Holders {
    pub fn new(custody: Custody) -> Self {
        let (folder, by_path) = (custody.folder.clone(), name_of(u64::MAX, &custody.folder));
        let found = ask_disk(move || {
            let (real, file) = (folder.canonicalize().ok()?, folder.metadata().ok()?);
            // A deleted folder's inode may go to another tap's.
            let inode = name(0, [file.dev(), file.ino()].into_iter());
            Some((name_of(inode, real.file_name()?.as_ref()), real))
        });
        let (by_inode, real_folder) = found.unwrap_or((!by_path, custody.folder.clone()));
        Self { custody, real_folder, names: [by_inode, by_path] }
    }

    pub fn start(&self) -> io::Result<Holder> {
        let (own, its) = Socket::pair(Domain::UNIX, Type::SEQPACKET, None)?;
        let mut holder = Command::new(&self.custody.command[0])
            .args(&self.custody.command[1..])
            .arg(&self.real_folder)
            .process_group(0)
            .stdin(listen(self.names[0])?)
            .stdout(OwnedFd::from(its))
            .stderr(listen(self.names[1])?)
            .spawn()?;
        thread::Builder::new().name("holder".into()).spawn(move || holder.wait())?;
        own.set_read_timeout(Some(ANSWERS_WITHIN))?;
        Ok(Holder(own))
    }

    /// Becomes the owner of each holder that has none. One that is dropped has none again.
    pub fn orphans(&self, interface: u32) -> Vec<(Holder, Stock)> {
        let former = [&self.custody.folder, &self.real_folder]
            .map(|folder| addresses(name_of(interface.into(), folder), FORMER_ADDRESSES));
        let all = self.names.map(|tap| addresses(tap, ADDRESSES)).into_iter().chain(former);
        let claim = |address| {
            let socket = Socket::new(Domain::UNIX, Type::SEQPACKET, None).ok()?;
            socket.set_write_timeout(Some(ANSWERS_WITHIN)).ok()?;
            socket.set_read_timeout(Some(ANSWERS_WITHIN)).ok()?;
            socket.connect(&address).ok().filter(|()| is_own_user(&socket))?;
            let stock = receive(&socket).ok()??;
            Some((Holder(socket), stock))
        };
        all.flatten().filter_map(claim).collect()
    }
}

impl Holder {
    pub fn keep(&self, label: &[u8], descriptors: &[BorrowedFd]) -> io::Result<()> {
        send(&self.0, label, descriptors)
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

/// The holder's whole life. Its standard input and error listen, and its standard output is the first owner.
pub fn hold_ring(folder: &Path) -> io::Result<()> {
    static IS_ORPHAN: AtomicBool = AtomicBool::new(false);

    // SAFETY: nothing has been opened yet. What is inherited may be a lock that must end with its owner.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) };
    let socket = |standard: BorrowedFd| standard.try_clone_to_owned().map(Socket::from);
    let listeners = [socket(io::stdin().as_fd())?, socket(io::stderr().as_fd())?];
    let mut owner = Some(socket(io::stdout().as_fd())?);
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
        let sockets = listeners.iter().chain(&owner);
        let mut ready = Vec::from_iter(sockets.map(|it| PollFd::new(it, PollFlags::IN)));
        rustix::io::retry_on_intr(|| poll(&mut ready, None))?;
        let last = ready.iter().rposition(|it| !it.revents().is_empty());
        let caller = last.and_then(|nth| listeners.get(nth));
        if let Some(speaker) = owner.as_ref().filter(|it| caller.is_none() || is_about_to_end(it)) {
            match receive(speaker) {
                Ok(Some(next)) => stock = next,
                _ => owner = None,
            }
            if stock.descriptors.is_empty() {
                return Ok(());
            }
        } else if let Some((newcomer, _)) = caller.map(Socket::accept).transpose()?
            && owner.is_none()
            && is_own_user(&newcomer)
        {
            let descriptors = Vec::from_iter(stock.descriptors.iter().map(AsFd::as_fd));
            owner = send(&newcomer, &stock.label, &descriptors).is_ok().then_some(newcomer);
        }
    }
}

/// If its process is dying, this waits for its last words.
fn is_about_to_end(owner: &Socket) -> bool {
    const EXITING_OR_SIGNALLED: u64 = 0x404;
    const KILL: u64 = 1 << (libc::SIGKILL - 1);

    let is_dying = || {
        let id = socket_peercred(owner).ok()?.pid.as_raw_nonzero();
        let state = fs::read_to_string(format!("/proc/{id}/stat")).ok()?;
        // The fields are numbered as in proc(5), and the second is a name.
        let field = |nth: usize| state.rsplit(") ").next()?.split(' ').nth(nth - 3)?.parse().ok();
        let (flags, pending): (u64, u64) = (field(9)?, field(31)?);
        Some(flags & EXITING_OR_SIGNALLED != 0 || pending & KILL != 0)
    };
    let wait = if is_dying() == Some(true) { OWNER_ENDS_WITHIN } else { Timespec::default() };
    poll(&mut [PollFd::new(owner, PollFlags::IN)], Some(&wait)) == Ok(1)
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
