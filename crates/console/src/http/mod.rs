//! An HTTP server on one thread, which sleeps until somebody connects.

mod gate;
mod reply;

use std::convert::Infallible;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use self::gate::Gate;
pub use self::gate::KeyFiles;
pub(crate) use self::reply::{Refusal, Reply, json, reply};
use crate::{Error, Site};

pub const DEFAULT_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7480);

/// Further connections wait in the kernel's queue.
const MAX_CONNECTIONS: usize = 128;
const MAX_HEAD_BYTES: usize = 32 << 10;
/// For a handshake, and for each request's head.
const SPEAK_WITHIN: Duration = Duration::from_secs(10);
/// Frees the place of a client that has stopped reading.
const CONNECTION_LIFE: Duration = Duration::from_secs(600);
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(100);

pub struct Server {
    runtime: Runtime,
    listener: TcpListener,
    address: SocketAddr,
    gate: Gate,
}

impl Server {
    pub fn bind(address: SocketAddr, files: KeyFiles) -> Result<Self, Error> {
        if !address.ip().is_loopback() && (files.tls.is_none() || files.tokens.is_none()) {
            return Err(Error::Exposed(address));
        }
        let gate = Gate::open(files)?;
        let listen = || {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            let runtime = builder.enable_all().thread_name("http-cluster").build()?;
            let listener = runtime.block_on(TcpListener::bind(address))?;
            Ok(Self { runtime, address: listener.local_addr()?, listener, gate })
        };
        listen().map_err(|error| Error::Listen { address, error })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn url(&self) -> String {
        format!("{}://{}/", self.gate.scheme(), self.address)
    }

    /// Serves on the calling thread, for as long as the process lives.
    pub fn serve(self, site: Site) -> ! {
        let Self { runtime, listener, gate, .. } = self;
        let (site, gate) = (Arc::new(site), Arc::new(gate));
        let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        runtime.block_on(async {
            loop {
                let place = places.clone().acquire_owned().await;
                match listener.accept().await {
                    Ok((stream, _)) => {
                        let visit = visit(stream, gate.clone(), site.clone());
                        tokio::spawn(async move { (timeout(CONNECTION_LIFE, visit).await, place) });
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept an HTTP connection");
                        sleep(ACCEPT_AGAIN_AFTER).await;
                    }
                }
            }
        })
    }
}

async fn visit(stream: TcpStream, gate: Arc<Gate>, site: Arc<Site>) {
    let _ = stream.set_nodelay(true);
    match &gate.keys().tls {
        None => converse(stream, &gate, &site).await,
        Some(tls) => {
            if let Ok(Ok(stream)) = timeout(SPEAK_WITHIN, tls.accept(stream)).await {
                converse(stream, &gate, &site).await;
            }
        }
    }
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin, gate: &Gate, site: &Arc<Site>) {
    let service = service_fn(|request| async move {
        let (head, _) = request.into_parts();
        let reply = match gate.keys().admit(&head) {
            Ok(()) => site.answer(head.uri).await,
            Err(refusal) => Err(refusal),
        };
        Ok::<_, Infallible>(reply.unwrap_or_else(Refusal::into_reply))
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(SPEAK_WITHIN).max_buf_size(MAX_HEAD_BYTES);
    if let Err(error) = http.serve_connection(TokioIo::new(stream), service).await {
        tracing::debug!(%error, "an HTTP connection ended");
    }
}
