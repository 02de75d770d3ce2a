//! Which user of this machine is at the other end of a connection.

use std::net::SocketAddr;
use std::sync::OnceLock;

use procfs::process::Process;

const ROOT: u32 = 0;

pub(super) struct Peer {
    client: SocketAddr,
    server: SocketAddr,
    is_trusted: OnceLock<bool>,
}

impl Peer {
    pub fn new(client: SocketAddr, server: SocketAddr) -> Self {
        Self { client, server, is_trusted: OnceLock::new() }
    }

    /// Whether it could read this process's credential anyway.
    pub fn is_trusted(&self) -> bool {
        let own = rustix::process::geteuid().as_raw();
        *self.is_trusted.get_or_init(|| self.user().is_some_and(|user| [own, ROOT].contains(&user)))
    }

    fn user(&self) -> Option<u32> {
        let plain = |address: SocketAddr| (address.ip().to_canonical(), address.port());
        let ends = [self.client, self.server].map(plain);
        let process = Process::myself().ok()?;
        // An IPv6 socket can call an IPv4 address too.
        let tables = [Process::tcp, Process::tcp6].into_iter().flat_map(|table| table(&process));
        // A socket that its process has closed has no inode, and is listed as root's.
        let mut open = tables.flatten().filter(|socket| socket.inode != 0);
        Some(open.find(|it| [it.local_address, it.remote_address].map(plain) == ends)?.uid)
    }
}

#[test]
fn a_socket_has_a_user_only_while_it_is_open() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let server = listener.local_addr().unwrap();
    let client = std::net::TcpStream::connect(server).unwrap();
    let (_accepted, address) = listener.accept().unwrap();
    assert_eq!(Peer::new(address, server).user(), Some(rustix::process::geteuid().as_raw()));
    drop(client);
    assert!(!Peer::new(address, server).is_trusted());
}
