//! The loopback addresses of a local cluster: picking them, and seeing that they are still its own.

use std::fs::{self, File};
use std::net::{TcpListener, TcpStream};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::thread;
use std::time::{Duration, Instant};

use seine_net::Role;
use seine_net::timers::PORT_FREED_WITHIN;
use seine_node::{Error, random};

use crate::{Local, Node};

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// No other `seine` picks this address while the result lives. `None` if another holds it.
pub fn reserve(address: &str) -> Option<UnixListener> {
    UnixListener::bind_addr(&SocketAddr::from_abstract_name(format!("seine {address}")).ok()?).ok()
}

/// A loopback address that nothing listens on, below the ports that outgoing connections take.
/// It is reserved while this process lives, so clusters can start side by side.
pub fn free_address() -> String {
    let outgoing = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range");
    let first = outgoing.ok().and_then(|range| range.split_whitespace().next()?.parse().ok());
    let count = first.filter(|first| (11_000..32_000).contains(first)).unwrap_or(32_000) - 10_000;
    let candidates = std::iter::repeat_with(|| format!("127.0.0.1:{}", 10_000 + random() % count));
    candidates
        .take(10_000)
        .filter(|address| reserve(address).map(std::mem::forget).is_some())
        .find(|address| TcpListener::bind(address).is_ok())
        .expect("some port is free")
}

impl Local {
    /// Fails if this cluster is down and something else has a keeper's address. A copy of the
    /// folder has the same addresses and credentials, so a command would act on that cluster.
    pub fn check_addresses(&self) -> Result<(), Error> {
        let mut keepers = self.roster.nodes()?;
        keepers.retain(|node| node.role == Role::Keeper);
        let began = Instant::now();
        while keepers.iter().all(|keeper| self.has_stopped(keeper))
            && let Some(taken) = keepers.iter().find(|it| is_listening(&it.address))
            && !keepers.iter().any(is_data_in_use)
        {
            if began.elapsed() > PORT_FREED_WITHIN {
                let (dir, Node { name, address, .. }) = (self.access.dir.display(), taken);
                return Err(Error::Other(format!(
                    "{name} has stopped, but its address {address} is in use; if {dir} is a copy or \
                     has one, stop the other with `seine down`"
                )));
            }
            thread::sleep(LOOK_EVERY);
        }
        Ok(())
    }
}

/// A listener that takes no connections must not hold the command.
pub(crate) fn is_listening(address: &str) -> bool {
    address.parse().is_ok_and(|address| TcpStream::connect_timeout(&address, LOOK_EVERY).is_ok())
}

/// A keeper that was started by hand may not have entered the roster.
pub(crate) fn is_data_in_use(keeper: &Node) -> bool {
    File::open(keeper.data_dir.join("lock")).is_ok_and(|lock| lock.try_lock_shared().is_err())
}
