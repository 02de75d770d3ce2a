use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::PathBuf;

use seine_console::{Error, KeyFiles, Server};

use crate::exit::usage;

#[derive(Clone, Debug, clap::Args)]
#[command(about = None, long_about = None, next_help_heading = "HTTP")]
pub struct HttpArgs {
    /// Where to serve HTTP. Off loopback it needs the next two [default: 127.0.0.1:7480, on a worker node 7481, or a free port]
    #[arg(long, value_name = "IP:PORT")]
    pub http: Option<SocketAddr>,

    /// Serve HTTPS with this PEM file: a certificate chain and its key
    #[arg(long, value_name = "FILE")]
    pub http_tls: Option<PathBuf>,

    /// Ask for one of the tokens in this file, as a password or a bearer token
    #[arg(long, value_name = "FILE")]
    pub http_tokens: Option<PathBuf>,
}

impl HttpArgs {
    /// A node's work matters more than its port, which another node of the machine may have.
    pub fn bind_for_node(&self, preferred: Option<SocketAddr>) -> anyhow::Result<Server> {
        self.bind(preferred).or_else(|error| match error.downcast_ref() {
            Some(Error::Listen { address, error: why }) if why.kind() == ErrorKind::AddrInUse => {
                tracing::warn!("{error}; taking a free port instead");
                Self { http: Some(SocketAddr::new(address.ip(), 0)), ..self.clone() }.bind(None)
            }
            _ => Err(error),
        })
    }

    /// Without `--http` it takes `preferred` if that is free, or else any loopback port.
    pub fn bind(&self, preferred: Option<SocketAddr>) -> anyhow::Result<Server> {
        let keys = || KeyFiles { tls: self.http_tls.clone(), tokens: self.http_tokens.clone() };
        let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
        let bound = match Server::bind(self.http.or(preferred).unwrap_or(any_port), keys()) {
            Err(Error::Listen { .. }) if self.http.is_none() => Server::bind(any_port, keys()),
            bound => bound,
        };
        bound.map_err(|error| match error {
            Error::Exposed(_) => usage(error),
            error => error.into(),
        })
    }
}
