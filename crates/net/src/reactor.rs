//! An endpoint's first task: it accepts, connects, reads, and finishes what senders could not.

use std::collections::{BTreeSet, HashMap};
use std::io::{self, ErrorKind};
use std::mem;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use mio::net::{TcpListener, TcpStream};
use parking_lot::Mutex;

use crate::connection::Connection;
use crate::dialer::{Dialer, Dialing};
use crate::endpoint::{LISTENER, Request, Shared, WAKER};
use crate::framing::Arrivals;
use crate::gate::Gate;
use crate::session::{Progress, Session};
use crate::timers::{CHECK_EARLY, CHECK_INTERVAL, FLUSH_TIMEOUT, HANDSHAKE_TIMEOUT};
use crate::tls::CredentialFile;
use crate::{ConnectionId, Incoming, Role};

/// Read from one connection before the next gets its turn.
const READ_BYTES: usize = 256 << 10;
const ACCEPTS_PER_TURN: usize = 32;

/// What only the reactor knows about a connection.
struct Link {
    connection: Arc<Mutex<Connection>>,
    origin: Origin,
    /// Set once the peer is authenticated and admitted.
    role: Option<Role>,
    handshake_deadline: Instant,
    /// The peer's end of file is waiting, and no further event will say so.
    hung_up: bool,
    /// Whether it is in the reactor's `ready` list.
    ready: bool,
}

enum Origin {
    /// `wanted` asks for a connection even with nothing to send.
    Dialed {
        dialer: Box<Dialer>,
        wanted: bool,
        /// The name that the other end's certificate must hold.
        listener: &'static str,
    },
    Accepted(SocketAddr),
}

impl Origin {
    fn host(&self) -> String {
        match self {
            Self::Dialed { dialer, .. } => dialer.host().into(),
            Self::Accepted(from) => from.ip().to_canonical().to_string(),
        }
    }
}

impl Link {
    fn new(connection: Arc<Mutex<Connection>>, origin: Origin, now: Instant) -> Self {
        let handshake_deadline = now + HANDSHAKE_TIMEOUT;
        Self { connection, origin, role: None, handshake_deadline, hung_up: false, ready: false }
    }
}

pub struct Reactor {
    shared: Arc<Shared>,
    credential: CredentialFile,
    listener: Option<TcpListener>,
    may_accept: bool,
    has_failed_to_accept: bool,
    gate: Gate,
    deliver: Box<dyn Fn(Incoming) + Send>,
    links: HashMap<ConnectionId, Link>,
    /// Links to serve in the next turn.
    ready: Vec<ConnectionId>,
    /// When dialers want to be polled.
    timers: BTreeSet<(Instant, ConnectionId)>,
    next_check: Instant,
    stop_by: Option<Instant>,
    buffer: Vec<u8>,
    arrivals: Arrivals,
}

impl Reactor {
    pub fn new(
        shared: Arc<Shared>,
        credential: CredentialFile,
        listener: Option<TcpListener>,
        deliver: Box<dyn Fn(Incoming) + Send>,
    ) -> Self {
        Self {
            shared,
            credential,
            listener,
            may_accept: false,
            has_failed_to_accept: false,
            gate: Gate::default(),
            deliver,
            links: HashMap::new(),
            ready: Vec::new(),
            timers: BTreeSet::new(),
            next_check: Instant::now(),
            stop_by: None,
            buffer: vec![0; READ_BYTES],
            arrivals: Arrivals::default(),
        }
    }

    /// Returns when the next turn is due, unless it has stopped.
    pub fn turn(&mut self) -> Option<Instant> {
        let now = Instant::now();
        for event in self.shared.pool.take_events(self.is_busy()) {
            match event.token {
                WAKER => self.take_requests(now),
                LISTENER => self.may_accept = true,
                token => self.schedule(token.0 as ConnectionId, event.is_read_closed),
            }
        }
        while let Some(&(_, id)) = self.timers.first().filter(|timer| timer.0 <= now) {
            self.timers.pop_first();
            self.schedule(id, false);
        }
        for id in mem::take(&mut self.ready) {
            if let Err(error) = self.serve(id, now) {
                self.close(id, &error, now);
            }
        }
        if now + CHECK_EARLY >= self.next_check {
            self.next_check = now + CHECK_INTERVAL;
            self.check_links(now);
            self.arrivals.buffers.free_unused(now);
        }
        self.accept(now);
        if self.stop_by.is_some_and(|deadline| now >= deadline || self.links.is_empty()) {
            self.links.values().for_each(|link| link.connection.lock().session = None);
            return None;
        }
        let timer = self.timers.first().map(|timer| timer.0);
        timer.into_iter().chain([if self.is_busy() { now } else { self.next_check }]).min()
    }

    fn is_busy(&self) -> bool {
        self.may_accept || !self.ready.is_empty()
    }

    fn take_requests(&mut self, now: Instant) {
        for request in self.shared.take_requests() {
            match request {
                Request::Dial { id, address, listener, connection } => {
                    let dialer = Box::new(Dialer::new(address, now));
                    let origin = Origin::Dialed { dialer, wanted: true, listener };
                    self.links.insert(id, Link::new(connection, origin, now));
                    self.schedule(id, false);
                }
                Request::Serve(id) => self.schedule(id, false),
                Request::Stop => {
                    self.stop_by = Some(now + FLUSH_TIMEOUT);
                    self.listener = None;
                    self.deliver = Box::new(drop);
                    let ids: Vec<_> = self.links.keys().copied().collect();
                    ids.into_iter().for_each(|id| self.schedule(id, false));
                }
            }
        }
    }

    fn schedule(&mut self, id: ConnectionId, hung_up: bool) {
        if let Some(link) = self.links.get_mut(&id) {
            link.hung_up |= hung_up;
            if !mem::replace(&mut link.ready, true) {
                self.ready.push(id);
            }
        }
    }

    /// One turn of one link: connect if need be, read, deliver, write.
    fn serve(&mut self, id: ConnectionId, now: Instant) -> io::Result<()> {
        let Some(link) = self.links.get_mut(&id) else { return Ok(()) };
        link.ready = false;
        let mut connection = link.connection.lock();
        let stopping = self.stop_by.is_some();
        if stopping && link.role.is_none() && connection.is_flushed() {
            return Err(io::Error::other("stopping"));
        }
        if let (None, Origin::Dialed { dialer, wanted, listener }) =
            (&connection.session, &mut link.origin)
            && (*wanted || !connection.is_flushed())
        {
            match dialer.poll(id, &self.shared, now)? {
                Dialing::Until(time) => drop(self.timers.insert((time, id))),
                Dialing::Connected(socket) => {
                    let (configs, greeting) =
                        (self.credential.configs(), self.shared.greeting.clone());
                    connection.session =
                        Some(Session::client((socket, listener), configs, greeting)?);
                    link.handshake_deadline = now + HANDSHAKE_TIMEOUT;
                    link.hung_up = false;
                }
            }
        }
        let Some(session) = &mut connection.session else { return Ok(()) };
        self.arrivals.frames.clear();
        let read = session.read(&mut self.buffer, &mut self.arrivals);
        if let (None, Some(role)) = (link.role, session.peer()) {
            if let Origin::Accepted(from) = link.origin
                && !self.gate.admit(id, from.ip(), role)
            {
                return Err(io::Error::other(format!("too many {role} connections")));
            }
            link.role = Some(role);
        }
        // What the peer sent before it went, such as a TLS alert, is read before giving up.
        let unread = matches!(read, Ok(Progress::More)) || link.hung_up;
        let failure = if unread { None } else { connection.take_failure() };
        let written = connection.write();
        if let Some(session) = connection.session.as_ref().filter(|_| stopping)
            && connection.is_flushed()
        {
            // The peer closes in turn. Closing first could reset the connection and lose frames.
            session.finish();
        }
        drop(connection); // `deliver` may send
        if let Some(role) = link.role {
            for frame in self.arrivals.frames.drain(..) {
                (self.deliver)(Incoming::Frame { connection: id, role, frame });
            }
        }
        read?;
        if unread || written == Progress::More {
            self.schedule(id, false);
        }
        failure.map_or(Ok(()), Err)
    }

    fn close(&mut self, id: ConnectionId, error: &io::Error, now: Instant) {
        let Some(link) = self.links.get_mut(&id) else { return };
        if let Some(peer) = error.get_ref().and_then(|cause| cause.downcast_ref()) {
            self.shared.note_refusal(peer, link.origin.host(), now);
        }
        link.connection.lock().reset(error);
        let role = link.role.take();
        let dialed = match &mut link.origin {
            Origin::Dialed { dialer, wanted, .. } => {
                *wanted = false;
                dialer.failed(now);
                true
            }
            Origin::Accepted(from) => {
                tracing::debug!("closed the connection from {from}: {error}");
                self.gate.leave(id, from.ip(), role);
                false
            }
        };
        if !dialed || self.stop_by.is_some() {
            self.links.remove(&id);
            self.shared.remove(id);
        }
        if dialed || role.is_some() {
            (self.deliver)(Incoming::Closed { connection: id });
        }
    }

    fn accept(&mut self, now: Instant) {
        for _ in 0..ACCEPTS_PER_TURN {
            let listener = self.listener.as_ref().filter(|_| self.may_accept);
            match listener.map(TcpListener::accept) {
                Some(Ok((socket, from))) => {
                    if let Err(error) = self.greet(socket, from, now) {
                        tracing::debug!("cannot take the connection from {from}: {error}");
                    }
                }
                Some(Err(error)) if error.kind() != ErrorKind::WouldBlock => {
                    // Most likely out of files. With no stranger to close, the next check retries.
                    let stranger = self.gate.most_expendable();
                    (self.may_accept, self.has_failed_to_accept) = (stranger.is_some(), true);
                    stranger.inspect(|&id| self.close(id, &error, now));
                }
                _ => return self.may_accept = false,
            }
        }
    }

    fn greet(&mut self, socket: TcpStream, from: SocketAddr, now: Instant) -> io::Result<()> {
        let id = self.shared.new_id();
        let (configs, greeting) = (self.credential.configs(), self.shared.greeting.clone());
        let session = Session::server(self.shared.watch(socket, id)?, configs, greeting)?;
        let connection = self.shared.add(id, Connection::default());
        connection.lock().session = Some(session);
        self.links.insert(id, Link::new(connection, Origin::Accepted(from), now));
        if let Some(stranger) = self.gate.arrive(id, from.ip()) {
            self.close(stranger, &io::Error::other("too many unfinished handshakes"), now);
        }
        Ok(())
    }

    fn check_links(&mut self, now: Instant) {
        self.may_accept |= mem::take(&mut self.has_failed_to_accept);
        let check = |link: &Link| match &mut link.connection.lock().session {
            None => Ok(()),
            Some(_) if link.role.is_none() && now >= link.handshake_deadline => {
                Err(io::Error::new(ErrorKind::TimedOut, "the TLS handshake stalled"))
            }
            Some(session) => session.check_health(),
        };
        let failed: Vec<_> =
            self.links.iter().filter_map(|(&id, link)| Some((id, check(link).err()?))).collect();
        for (id, error) in failed {
            self.close(id, &error, now);
        }
    }
}
