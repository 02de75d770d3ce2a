//! The handle through which a node or client sends and receives frames.

use std::cell::Cell;
use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use bytes::Bytes;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Poll, Token, Waker};
use parking_lot::{Mutex, RwLock};
use socket2::{Domain, Socket, Type};

use crate::connection::Connection;
use crate::greeting::{Greeting, OtherBuild, Refusals};
use crate::pool::{Pool, REACTOR, TaskId};
use crate::reactor::Reactor;
use crate::timers::{CHECK_EARLY, FLUSH_TIMEOUT, NEVER, PORT_FREED_WITHIN};
use crate::tls::CredentialFile;
use crate::{ConnectionId, Error, Frame, Role};

pub const WAKER: Token = Token(0);
pub const LISTENER: Token = Token(usize::MAX);
const LISTEN_BACKLOG: i32 = 4096;
/// The task that writes the frames of [`Endpoint::send_soon`].
const RELEASER: TaskId = TaskId::MAX;

thread_local!(static IS_IN_REACTOR: Cell<bool> = const { Cell::new(false) });

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Incoming {
    Frame {
        connection: ConnectionId,
        role: Role,
        frame: Bytes,
    },
    /// The connection was lost or could not be made, and frames sent on it may be lost too. A
    /// dialed id stays usable; an accepted one is gone for good.
    Closed {
        connection: ConnectionId,
    },
}

/// One party's connections, and the threads that serve them and its tasks. Dropping the last clone
/// flushes them for up to half a second and closes them.
#[derive(Clone)]
pub struct Endpoint(Arc<Owner>);

struct Owner {
    shared: Arc<Shared>,
    role: Role,
    local_address: Option<SocketAddr>,
    dialed: Mutex<HashMap<(String, &'static str), ConnectionId>>,
    /// Disconnects when the reactor ends.
    stopped: Mutex<mpsc::Receiver<()>>,
}

impl Endpoint {
    /// `deliver` runs on one of the endpoint's threads and may call [`send`](Self::send). Nothing is read
    /// while it runs, so it should be quick. If it owns a clone, the endpoint never stops.
    pub fn start(
        credential: &Path,
        greeting: Greeting,
        listen: Option<&str>,
        deliver: impl Fn(Incoming) + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let credential = CredentialFile::open(credential)?;
        if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
            tracing::warn!("cannot raise the limit on open files: {error}");
        }
        let listener = listen
            .map(|at| bind(at).map_err(|cause| Error::Listen { address: at.into(), cause }))
            .transpose()?;
        Self::spawn(credential, greeting, listener, Box::new(deliver)).map_err(Error::Start)
    }

    fn spawn(
        mut credential: CredentialFile,
        greeting: Greeting,
        mut listener: Option<TcpListener>,
        deliver: Box<dyn Fn(Incoming) + Send>,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        if let Some(listener) = &mut listener {
            poll.registry().register(listener, LISTENER, Interest::READABLE)?;
        }
        let local_address = listener.as_ref().map(TcpListener::local_addr).transpose()?;
        let shared = Arc::new(Shared {
            greeting: Arc::new(greeting),
            refusals: Mutex::default(),
            connections: RwLock::default(),
            requests: Mutex::default(),
            next_id: AtomicU64::new(1),
            waker: Waker::new(poll.registry(), WAKER)?,
            held: Mutex::default(),
            pool: Arc::new(Pool::new(poll.registry().try_clone()?)?),
        });
        let role = credential.configs().role;
        let mut reactor = Reactor::new(shared.clone(), credential, listener, deliver);
        let (running, stopped) = mpsc::channel();
        let react = move || {
            let _running = &running;
            IS_IN_REACTOR.set(true);
            // The last turn leaves it set, since `deliver` is dropped after that.
            reactor.turn().inspect(|_| IS_IN_REACTOR.set(false))
        };
        shared.pool.add(REACTOR, CHECK_EARLY, Box::new(react));
        let releasing = Arc::downgrade(&shared);
        let release = move || releasing.upgrade().map(|shared| shared.release_held());
        let release = move || release().map(|()| Instant::now() + NEVER);
        shared.pool.add(RELEASER, Duration::ZERO, Box::new(release));
        shared.pool.provide(1)?;
        let stopped = Mutex::new(stopped);
        Ok(Self(Arc::new(Owner { shared, role, local_address, dialed: Mutex::default(), stopped })))
    }

    /// That of its credential, which no renewal changes.
    pub fn role(&self) -> Role {
        self.0.role
    }

    /// The lasting id of the connection to the keeper at `host:port`. It connects now, and again
    /// whenever it is down and there is something to send.
    pub fn dial(&self, address: &str) -> ConnectionId {
        self.dial_listener(address, crate::tls::KEEPER_NAME)
    }

    /// The same for an archiver.
    pub fn dial_archiver(&self, address: &str) -> ConnectionId {
        self.dial_listener(address, crate::tls::ARCHIVER_NAME)
    }

    fn dial_listener(&self, address: &str, listener: &'static str) -> ConnectionId {
        let (mut dialed, key) = (self.0.dialed.lock(), (address.into(), listener));
        if let Some(&id) = dialed.get(&key) {
            return id;
        }
        let shared = &self.0.shared;
        let id = shared.new_id();
        let connection = shared.add(id, Connection::default());
        shared.ask(Request::Dial { id, address: address.into(), listener, connection });
        dialed.insert(key, id);
        id
    }

    /// It never waits for the network: the frame is dropped if the connection is gone or its queue
    /// is over [`crate::max_queue_bytes`].
    pub fn send(&self, connection: ConnectionId, frame: impl Into<Frame>) {
        let shared = &self.0.shared;
        if shared.find(connection).is_some_and(|found| found.lock().send(frame.into())) {
            shared.ask_for_service(connection);
        }
    }

    /// The same, but the frame waits until the tasks that are ready have had their turns, or
    /// for a few milliseconds, and then leaves in one write with all the others for its peer.
    pub fn send_soon(&self, connection: ConnectionId, frame: impl Into<Frame>) {
        let shared = &self.0.shared;
        if shared.find(connection).is_some_and(|found| found.lock().hold(frame.into())) {
            let mut held = shared.held.lock();
            held.push(connection);
            if held.len() == 1 {
                shared.pool.wake(RELEASER);
            }
        }
    }

    /// A task that does nothing until it is started.
    pub fn task(&self) -> Task {
        Task { pool: self.0.shared.pool.clone(), id: self.0.shared.new_id() }
    }

    pub fn local_address(&self) -> Option<SocketAddr> {
        self.0.local_address
    }

    /// The peers that were refused for their build in the last seconds, each with its host.
    pub fn other_builds(&self) -> Vec<(OtherBuild, String)> {
        self.0.shared.refusals.lock().recent(Instant::now())
    }

    /// Why the connection last failed or dropped a frame. It may have recovered since.
    pub fn last_error(&self, connection: ConnectionId) -> Option<String> {
        self.0.shared.find(connection)?.lock().last_error()
    }
}

/// Work that the endpoint's threads do in turns. A turn may block: each task brings a thread, so
/// it holds up the others for a few milliseconds at most.
#[derive(Clone)]
pub struct Task {
    pool: Arc<Pool>,
    id: TaskId,
}

impl Task {
    /// `turn` returns when it is next due, or `None` to end the task. If a thread is awake anyway,
    /// it is also called once within `early` before that.
    pub fn start(
        &self,
        early: Duration,
        turn: impl FnMut() -> Option<Instant> + Send + 'static,
    ) -> io::Result<()> {
        self.pool.add(self.id, early, Box::new(turn));
        // The releaser never blocks.
        self.pool.provide(self.pool.task_count() - 1)
    }

    /// Makes a turn due now, or after the one that is running.
    pub fn wake(&self) {
        self.pool.wake(self.id);
    }

    /// Returns once its last turn is over, and what it owned is dropped.
    pub fn end(&self) {
        self.pool.remove(self.id);
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.shared.ask(Request::Stop);
        if !IS_IN_REACTOR.get() {
            // Not a join: `deliver` may be waiting for the very thread that drops us.
            let _ = self.stopped.get_mut().recv_timeout(FLUSH_TIMEOUT * 4);
        }
    }
}

fn bind(address: &str) -> io::Result<TcpListener> {
    let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    let began = Instant::now();
    while let Err(error) = socket.bind(&address.into()) {
        if error.kind() != io::ErrorKind::AddrInUse || began.elapsed() > PORT_FREED_WITHIN {
            return Err(error);
        }
        thread::sleep(PORT_FREED_WITHIN / 100);
    }
    socket.listen(LISTEN_BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}

pub enum Request {
    Dial {
        id: ConnectionId,
        address: String,
        listener: &'static str,
        connection: Arc<Mutex<Connection>>,
    },
    Serve(ConnectionId),
    Stop,
}

/// What callers share with the reactor.
pub struct Shared {
    pub greeting: Arc<Greeting>,
    refusals: Mutex<Refusals>,
    connections: RwLock<HashMap<ConnectionId, Arc<Mutex<Connection>>>>,
    /// Short: a connection asks for service only when its queue stops being empty.
    requests: Mutex<Vec<Request>>,
    next_id: AtomicU64,
    waker: Waker,
    /// The connections with frames that wait for the [`RELEASER`].
    held: Mutex<Vec<ConnectionId>>,
    pub pool: Arc<Pool>,
}

impl Shared {
    pub fn new_id(&self) -> ConnectionId {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    pub fn add(&self, id: ConnectionId, connection: Connection) -> Arc<Mutex<Connection>> {
        let connection = Arc::new(Mutex::new(connection));
        self.connections.write().insert(id, connection.clone());
        connection
    }

    fn find(&self, id: ConnectionId) -> Option<Arc<Mutex<Connection>>> {
        self.connections.read().get(&id).cloned()
    }

    pub fn note_refusal(&self, peer: &OtherBuild, host: String, now: Instant) {
        if self.refusals.lock().add(peer.clone(), host.clone(), now) {
            let ours = &self.greeting.build;
            tracing::warn!(host, "refused a peer: {peer}, and this process runs build {ours}");
        }
    }

    pub fn remove(&self, id: ConnectionId) {
        self.connections.write().remove(&id);
    }

    /// Has the socket's events reported under `id`.
    pub fn watch(&self, mut socket: TcpStream, id: ConnectionId) -> io::Result<TcpStream> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.pool.registry.register(&mut socket, Token(id as usize), interest)?;
        Ok(socket)
    }

    pub fn ask_for_service(&self, id: ConnectionId) {
        self.ask(Request::Serve(id));
    }

    fn release_held(&self) {
        let held = mem::take(&mut *self.held.lock());
        for id in held {
            if self.find(id).is_some_and(|found| found.lock().release()) {
                self.ask_for_service(id);
            }
        }
    }

    fn ask(&self, request: Request) {
        self.requests.lock().push(request);
        if let Err(error) = self.waker.wake() {
            tracing::error!("cannot wake the reactor: {error}");
        }
    }

    pub fn take_requests(&self) -> Vec<Request> {
        mem::take(&mut self.requests.lock())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_is_waited_for_but_not_for_ever() {
        let holder = bind("127.0.0.1:0").unwrap();
        let address = holder.local_addr().unwrap().to_string();
        assert_eq!(bind(&address).unwrap_err().kind(), io::ErrorKind::AddrInUse);

        let successor = thread::spawn(move || bind(&address));
        thread::sleep(PORT_FREED_WITHIN / 20);
        drop(holder);
        successor.join().unwrap().unwrap();
    }
}
