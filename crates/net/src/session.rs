//! One TLS connection over one non-blocking socket.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::mem;
use std::net::Shutdown;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use mio::net::TcpStream;
use rustls::{ClientConnection, ServerConnection};
use socket2::SockRef;

use crate::Role;
use crate::credential::Identity;
use crate::framing::{Arrivals, Assembler, Outbox, Way};
use crate::greeting::{Greeting, OtherBuild};
use crate::health::Health;
use crate::record_ends::RecordEnds;
use crate::socket::{self, TcpInfo};
use crate::tls::{Configs, PROTOCOL};

/// Encrypted and written at a time: enough to spread the system call, little enough to stay in the
/// processor's cache.
const WRITE_BYTES: usize = 256 << 10;
/// Within a large frame, the reader sleeps until this much has arrived.
const MAX_WAKE_BYTES: usize = 8 << 20;
/// Enveloped bytes that come with their frame's header are copied twice.
const FIRST_READ_BYTES: usize = 32 << 10;
/// More than rustls can hold of an unfinished record.
const RECORD_BYTES: usize = 19 << 10;
const MAX_PIECES_PER_WRITE: usize = 1024;

/// Whether a socket has more work to do without waiting for another event.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    Waiting,
    More,
}

pub struct Session {
    socket: TcpStream,
    tls: rustls::Connection,
    greeting: Arc<Greeting>,
    cluster: Arc<OnceLock<String>>,
    /// Known once the handshake has proved it.
    identity: Option<Identity>,
    /// Known once the peer has also shown that it runs this build.
    peer: Option<Role>,
    assembler: Assembler,
    record_ends: RecordEnds,
    health: Health,
    wake_bytes: usize,
}

fn pieces(outbox: &Outbox) -> Vec<IoSlice<'_>> {
    outbox.pieces().take(MAX_PIECES_PER_WRITE).map(IoSlice::new).collect()
}

impl Session {
    pub fn client(
        (socket, listener): (TcpStream, &'static str),
        configs: &Configs,
        greeting: Arc<Greeting>,
    ) -> io::Result<Self> {
        let name = listener.try_into().map_err(io::Error::other)?;
        let tls = ClientConnection::new(configs.client.clone(), name).map_err(io::Error::other)?;
        Self::new(socket, tls.into(), configs, greeting)
    }

    pub fn server(
        socket: TcpStream,
        configs: &Configs,
        greeting: Arc<Greeting>,
    ) -> io::Result<Self> {
        let tls = ServerConnection::new(configs.server.clone()).map_err(io::Error::other)?;
        Self::new(socket, tls.into(), configs, greeting)
    }

    fn new(
        socket: TcpStream,
        mut tls: rustls::Connection,
        configs: &Configs,
        greeting: Arc<Greeting>,
    ) -> io::Result<Self> {
        socket::configure(&socket)?;
        tls.set_buffer_limit(Some(WRITE_BYTES));
        let (assembler, health) = Default::default();
        Ok(Self {
            socket,
            tls,
            greeting,
            cluster: configs.cluster.clone(),
            identity: None,
            peer: None,
            assembler,
            record_ends: RecordEnds::default(),
            health,
            wake_bytes: 1,
        })
    }

    pub fn peer(&self) -> Option<Role> {
        self.peer
    }

    /// Reads once, and appends the frames that this completes, also when it then fails.
    pub fn read(&mut self, buffer: &mut [u8], arrivals: &mut Arrivals) -> io::Result<Progress> {
        let most = if self.assembler.missing_bytes() == 0 { FIRST_READ_BYTES } else { usize::MAX };
        let most = most.min(buffer.len());
        let (read, room) = match self.assembler.bare_room() {
            Some(room) => (self.socket.read(room), room.len()),
            None => (self.socket.read(&mut buffer[..most]), most),
        };
        let count = match read {
            Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the peer")),
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => return self.wait(),
            Err(error) => return Err(error),
        };
        match self.assembler.bare_room() {
            Some(_) => self.assembler.note_filled(count, arrivals)?,
            None => self.take(&buffer[..count], arrivals)?,
        }
        // A short read has emptied the socket, which saves asking again.
        if count < room { self.wait() } else { Ok(Progress::More) }
    }

    /// Asks for the next event only once the unfinished frame can be whole.
    fn wait(&mut self) -> io::Result<Progress> {
        let unsure = if self.assembler.bare_room().is_some() { 0 } else { RECORD_BYTES };
        let certain_to_come = self.assembler.missing_bytes().saturating_sub(unsure);
        let wake_bytes = certain_to_come.clamp(1, MAX_WAKE_BYTES);
        if mem::replace(&mut self.wake_bytes, wake_bytes) != wake_bytes {
            socket::wake_at(&self.socket, wake_bytes)?;
        }
        Ok(Progress::Waiting)
    }

    fn take(&mut self, mut unread: &[u8], arrivals: &mut Arrivals) -> io::Result<()> {
        while !unread.is_empty() {
            if let Some(room) = self.assembler.bare_room() {
                let count = unread.read(room)?;
                self.assembler.note_filled(count, arrivals)?;
                continue;
            }
            let mut piece = self.record_ends.take(&mut unread);
            while !piece.is_empty() && self.tls.read_tls(&mut piece)? > 0 {
                self.decrypt(arrivals)?;
            }
        }
        Ok(())
    }

    fn decrypt(&mut self, arrivals: &mut Arrivals) -> io::Result<()> {
        let state = self.tls.process_new_packets().map_err(|error| {
            let _ = self.tls.write_tls(&mut self.socket); // the alert that tells the peer why
            io::Error::other(error)
        })?;
        if self.identity.is_none() && !self.tls.is_handshaking() {
            self.identity = Some(self.identify_and_greet()?);
        }
        let Some(Identity { role, name, .. }) = &self.identity else { return Ok(()) };
        let mut left = state.plaintext_bytes_to_read();
        let mut reader = self.tls.reader();
        while left > 0 {
            let plaintext = reader.fill_buf()?;
            let count = plaintext.len();
            self.assembler.feed(plaintext, crate::max_frame_bytes(*role), arrivals)?;
            reader.consume(count);
            left -= count;
        }
        if self.peer.is_none() && !arrivals.frames.is_empty() {
            let (theirs, cluster) = Greeting::decode(&arrivals.frames.remove(0));
            if theirs.build != self.greeting.build {
                let _ = self.tls.write_tls(&mut self.socket); // our greeting tells the peer why
                let name = if theirs.name.is_empty() { name } else { &theirs.name };
                return Err(io::Error::other(OtherBuild::new(*role, name, &theirs.build)));
            }
            if *role == Role::Keeper && !cluster.is_empty() {
                _ = self.cluster.set(cluster);
            }
            self.peer = Some(*role);
        }
        Ok(())
    }

    fn identify_and_greet(&mut self) -> io::Result<Identity> {
        let certificate = self.tls.peer_certificates().and_then(|chain| chain.first());
        let certificate = certificate.ok_or_else(|| io::Error::other("no certificate"))?;
        let peer = Identity::of(certificate).map_err(io::Error::other)?;
        if self.tls.alpn_protocol() != Some(PROTOCOL) {
            return Err(io::Error::other("the peer names no protocol"));
        }
        let greeting = self.greeting.encode(self.cluster.get().map_or("", String::as_str));
        self.tls.writer().write_all(&(greeting.len() as u32).to_le_bytes())?;
        self.tls.writer().write_all(&greeting)?;
        Ok(peer)
    }

    /// Writes once. Frames stay in `outbox` until the peer is known and the socket has room.
    pub fn write(&mut self, outbox: &mut Outbox) -> io::Result<Progress> {
        let is_open = |way, outbox: &Outbox| self.peer.is_some() && outbox.next_way() == Some(way);
        if !self.tls.wants_write() && is_open(Way::Tls, outbox) {
            let count = self.tls.writer().write_vectored(&pieces(outbox))?;
            outbox.advance(count);
            if outbox.next_way() == Some(Way::Bare) {
                // They leave in one write with the bare bytes, and nothing can come between.
                let mut records = Vec::new();
                while self.tls.write_tls(&mut records)? > 0 {}
                outbox.put_back(records);
            }
        }
        if is_open(Way::Bare, outbox) {
            match self.socket.write_vectored(&pieces(outbox)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    return Ok(Progress::Waiting);
                }
                Err(error) => return Err(error),
                Ok(count) => outbox.advance(count),
            }
            return Ok(if outbox.is_empty() && !self.tls.wants_write() {
                Progress::Waiting
            } else {
                Progress::More
            });
        }
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    return Ok(Progress::Waiting);
                }
                Err(error) => return Err(error),
            }
        }
        let more = self.peer.is_some() && !outbox.is_empty();
        Ok(if more { Progress::More } else { Progress::Waiting })
    }

    /// Whether encrypted bytes are waiting for room in the socket.
    pub fn is_blocked(&self) -> bool {
        self.tls.wants_write()
    }

    pub fn check_health(&mut self) -> io::Result<()> {
        if self.health.is_dead(TcpInfo::of(&self.socket)?) {
            // Otherwise the kernel would go on trying, and deliver stale frames much later.
            SockRef::from(&self.socket).set_linger(Some(Duration::ZERO))?;
            return Err(io::Error::new(ErrorKind::TimedOut, "the peer stopped answering"));
        }
        Ok(())
    }

    /// Tells the peer that nothing more will come. Frames carry their length, so a cut one is
    /// never mistaken for a whole one.
    pub fn finish(&self) {
        let _ = self.socket.shutdown(Shutdown::Write); // fails only if it is closed already
    }
}
