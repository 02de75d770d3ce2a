//! Gets a TCP connection to one `host:port`, as often as it is needed.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{mem, thread};

use mio::net::TcpStream;

use crate::ConnectionId;
use crate::endpoint::Shared;
use crate::timers::{ATTEMPT_INTERVAL, CONNECT_TIMEOUT, MAX_PAUSE, MIN_PAUSE, STEADY_AFTER};

type Lookup = mpsc::Receiver<io::Result<Vec<SocketAddr>>>;

pub struct Dialer {
    address: String,
    /// The latest answer, which serves while a name server is slow or out of reach.
    resolved: Vec<SocketAddr>,
    lookup: Option<Lookup>,
    round: Option<Round>,
    pause: Duration,
    paused_until: Instant,
    connected_at: Option<Instant>,
}

/// The attempts that end in one connection or one reported failure.
struct Round {
    sockets: Vec<TcpStream>,
    attempts: usize,
    next_attempt: Instant,
    deadline: Instant,
    error: Option<io::Error>,
}

pub enum Dialing {
    Connected(TcpStream),
    /// Poll again at the next event, or at this time.
    Until(Instant),
}

impl Dialer {
    pub fn new(address: String, now: Instant) -> Self {
        Self {
            resolved: address.parse().into_iter().collect(),
            address,
            lookup: None,
            round: None,
            pause: MIN_PAUSE,
            paused_until: now,
            connected_at: None,
        }
    }

    pub fn host(&self) -> &str {
        let host = self.address.rsplit_once(':').map_or(&*self.address, |(host, _port)| host);
        host.trim_matches(['[', ']'])
    }

    /// Notes that the connection, or the attempt to make one, has ended.
    pub fn failed(&mut self, now: Instant) {
        if self.connected_at.take().is_some_and(|since| now - since > STEADY_AFTER) {
            self.pause = MIN_PAUSE;
        }
        self.round = None;
        self.paused_until = now + self.pause;
        self.pause = MAX_PAUSE.min(self.pause * 2);
    }

    pub fn poll(
        &mut self,
        id: ConnectionId,
        shared: &Arc<Shared>,
        now: Instant,
    ) -> io::Result<Dialing> {
        if now < self.paused_until {
            return Ok(Dialing::Until(self.paused_until));
        }
        let mut round = match self.round.take() {
            Some(round) => round,
            None => self.begin_round(id, shared, now)?,
        };
        if let Some(answer) = self.lookup.as_ref().and_then(|lookup| lookup.try_recv().ok()) {
            self.lookup = None;
            match answer {
                Ok(resolved) => self.resolved = resolved,
                Err(error) if self.resolved.is_empty() => return Err(error),
                Err(error) => tracing::debug!("cannot resolve {}: {error}", self.address),
            }
            round.next_attempt = now;
        }
        if let Some(socket) = round.take_connected(now) {
            self.connected_at = Some(now);
            return Ok(Dialing::Connected(socket));
        }
        while now >= round.next_attempt {
            let all_tried = round.attempts >= self.resolved.len();
            if let Some(error) = round.error.take().filter(|_| all_tried) {
                if round.sockets.is_empty() {
                    return Err(error);
                }
                round.next_attempt = now + ATTEMPT_INTERVAL;
                break;
            }
            round.attempt(&self.resolved, id, shared, now);
        }
        if now >= round.deadline {
            return Err(io::Error::new(ErrorKind::TimedOut, "no answer to connection attempts"));
        }
        Ok(Dialing::Until(self.round.insert(round).next_attempt))
    }

    fn begin_round(
        &mut self,
        id: ConnectionId,
        shared: &Arc<Shared>,
        now: Instant,
    ) -> io::Result<Round> {
        if self.lookup.is_none() && self.address.parse::<SocketAddr>().is_err() {
            let (answer, lookup) = mpsc::sync_channel(1);
            let (address, shared) = (self.address.clone(), Arc::downgrade(shared));
            thread::Builder::new().name("seine-resolve".into()).spawn(move || {
                let _ = answer.send(address.to_socket_addrs().map(Iterator::collect));
                if let Some(shared) = shared.upgrade() {
                    shared.ask_for_service(id);
                }
            })?;
            self.lookup = Some(lookup);
        }
        Ok(Round {
            sockets: Vec::new(),
            attempts: 0,
            next_attempt: if self.lookup.is_some() { now + ATTEMPT_INTERVAL } else { now },
            deadline: now + CONNECT_TIMEOUT,
            error: None,
        })
    }
}

impl Round {
    fn attempt(
        &mut self,
        resolved: &[SocketAddr],
        id: ConnectionId,
        shared: &Shared,
        now: Instant,
    ) {
        self.next_attempt = now + ATTEMPT_INTERVAL;
        if resolved.is_empty() {
            return;
        }
        let address = resolved[self.attempts % resolved.len()];
        self.attempts += 1;
        match TcpStream::connect(address).and_then(|socket| shared.watch(socket, id)) {
            Ok(socket) => self.sockets.push(socket),
            Err(error) => self.attempt_failed(error, now),
        }
    }

    fn take_connected(&mut self, now: Instant) -> Option<TcpStream> {
        for socket in mem::take(&mut self.sockets) {
            match socket.take_error() {
                Ok(Some(error)) | Err(error) => self.attempt_failed(error, now),
                Ok(None) if socket.peer_addr().is_ok() => return Some(socket),
                Ok(None) => self.sockets.push(socket),
            }
        }
        None
    }

    /// The name's next address, if it has one, is tried at once.
    fn attempt_failed(&mut self, error: io::Error, now: Instant) {
        self.error = Some(error);
        self.next_attempt = now;
    }
}
