//! Which user of this machine is at the other end of a connection.

use std::net::SocketAddr;

use hyper::StatusCode;
use procfs::process::Process;
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

use super::Refusal;

const ROOT: u32 = 0;

pub(super) struct Peer {
    /// The client's, and the server's.
    ends: [SocketAddr; 2],
    user: OnceCell<Option<u32>>,
}

impl Peer {
    pub fn new(client: SocketAddr, server: SocketAddr) -> Self {
        Self { ends: [client, server], user: OnceCell::new() }
    }

    /// Only one that could read this process's credential anyway may go on.
    pub async fn vouch(&self) -> Result<(), Refusal> {
        let (ends, own) = (self.ends, rustix::process::geteuid().as_raw());
        // The kernel's table can be long, and health checks must not wait for it.
        let look_up = || async { spawn_blocking(move || client_user(ends)).await.ok().flatten() };
        let user = self.user.get_or_init(look_up).await;
        let why = "without --http-tokens, only the user that runs this process and root may read \
            this. Set tokens, or run `seine console` with a reader's credential";
        match user.is_some_and(|user| [own, ROOT].contains(&user)) {
            true => Ok(()),
            false => Err(Refusal(StatusCode::FORBIDDEN, why.into())),
        }
    }
}

fn client_user(ends: [SocketAddr; 2]) -> Option<u32> {
    let plain = |address: SocketAddr| (address.ip().to_canonical(), address.port());
    let ends = ends.map(plain);
    let process = Process::myself().ok()?;
    // An IPv6 socket can call an IPv4 address too.
    let tables = [Process::tcp, Process::tcp6].into_iter().flat_map(|table| table(&process));
    // A socket that its process has closed has no inode, and is listed as root's.
    let mut open = tables.flatten().filter(|socket| socket.inode != 0);
    Some(open.find(|it| [it.local_address, it.remote_address].map(plain) == ends)?.uid)
}

#[test]
fn a_socket_has_a_user_only_while_it_is_open() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let server = listener.local_addr().unwrap();
    let client = std::net::TcpStream::connect(server).unwrap();
    let (_accepted, address) = listener.accept().unwrap();
    assert_eq!(client_user([address, server]), Some(rustix::process::geteuid().as_raw()));
    drop(client);
    assert_eq!(client_user([address, server]), None);
}
