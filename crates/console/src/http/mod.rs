//! An HTTP server on one thread, which sleeps until somebody connects.

mod gate;
mod peer;
mod reply;

use std::convert::Infallible;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, OnceLock};

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

pub use self::gate::KeyFiles;
use self::gate::{Admitted, Gate};
pub(crate) use self::gate::{HISTORY_PATH, user_of};
use self::peer::Peer;
pub(crate) use self::reply::{Refusal, Reply, TEXT, json, reply};
use crate::timers::{ACCEPT_AGAIN_AFTER, SPEAK_WITHIN};
use crate::{Error, Site};

pub const DEFAULT_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7480);
/// A worker node often shares a keeper's machine.
pub const DEFAULT_WORKER_ADDRESS: SocketAddr = SocketAddr::new(DEFAULT_ADDRESS.ip(), 7481);

/// A further one takes the place of the oldest that has asked for nothing, or else of the oldest.
const MAX_CONNECTIONS: usize = 128;
const MAX_HEAD_BYTES: usize = 32 << 10;

/// Set once a connection has had a request admitted.
type HasAsked = Arc<OnceLock<()>>;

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
        let listen = || {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            let runtime = builder.enable_all().thread_name("http-cluster").build()?;
            let listener = runtime.block_on(TcpListener::bind(address))?;
            Ok((runtime, listener.local_addr()?, listener))
        };
        let (runtime, address, listener) =
            listen().map_err(|error| Error::Listen { address, error })?;
        // The keys come last: a pipe can be read only once, and the caller may try another port.
        Ok(Self { runtime, address, listener, gate: Gate::open(files)? })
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
        let mut visits: Vec<(JoinHandle<()>, HasAsked)> = Vec::new();
        runtime.block_on(async {
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => {
                        visits.retain(|(visit, _)| !visit.is_finished());
                        if visits.len() == MAX_CONNECTIONS {
                            let silent =
                                visits.iter().position(|(_, has_asked)| has_asked.get().is_none());
                            visits.remove(silent.unwrap_or(0)).0.abort();
                        }
                        let has_asked = HasAsked::default();
                        let visit = visit(stream, gate.clone(), site.clone(), has_asked.clone());
                        visits.push((tokio::spawn(visit), has_asked));
                        // It gets its turn before a crowd behind it can push it out.
                        tokio::task::yield_now().await;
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

async fn visit(stream: TcpStream, gate: Arc<Gate>, site: Arc<Site>, has_asked: HasAsked) {
    let _ = stream.set_nodelay(true);
    let (Ok(client), Ok(server)) = (stream.peer_addr(), stream.local_addr()) else { return };
    let peer = Peer::new(client, server);
    match &gate.keys().tls {
        None => converse(stream, &peer, &gate, &site, &has_asked).await,
        Some(tls) => {
            if let Ok(Ok(stream)) = timeout(SPEAK_WITHIN, tls.accept(stream)).await {
                converse(stream, &peer, &gate, &site, &has_asked).await;
            }
        }
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    peer: &Peer,
    gate: &Gate,
    site: &Arc<Site>,
    has_asked: &HasAsked,
) {
    let service = service_fn(|request| async move {
        let (head, _) = request.into_parts();
        let reply = async {
            if let Admitted::OwnUserAndRoot = gate.keys().admit(&head)? {
                peer.vouch().await?;
            }
            has_asked.get_or_init(|| ());
            let answer = site.answer(&head.method, head.uri.clone(), &head.headers).await;
            // A token may be revoked while its request waits for alerts.
            gate.keys().admit(&head).and(answer)
        };
        Ok::<_, Infallible>(reply.await.unwrap_or_else(Refusal::into_reply))
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(SPEAK_WITHIN).max_buf_size(MAX_HEAD_BYTES);
    if let Err(error) = http.serve_connection(TokioIo::new(stream), service).await {
        tracing::debug!(%error, "an HTTP connection ended");
    }
}
