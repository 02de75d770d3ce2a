//! Who is turned away, and that members are still served afterwards.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use crate::common::{Cluster, PATIENCE, Party, pattern};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use seine_net::{Incoming, Role};

/// A member's frame is the very next thing that the keeper delivers.
fn assert_unharmed(cluster: &Cluster, keeper: &Party) {
    let worker = cluster.client(Role::Worker);
    worker.send_to(keeper, "member");
    assert_eq!(keeper.frame().2, "member");
}

fn connect(keeper: &Party) -> TcpStream {
    let socket = TcpStream::connect(keeper.address()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

fn assert_closed(mut socket: TcpStream) {
    if let Err(error) = socket.read_to_end(&mut Vec::new()) {
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
}

#[test]
fn another_clusters_node_is_refused_in_both_directions() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let keeper = ours.keeper();
    let foreigner = theirs.client(Role::Worker);
    let dialed = foreigner.send_to(&keeper, "foreign");
    assert!(foreigner.closed(dialed).contains("UnknownIssuer"));

    // Even one that chooses to trust our authority.
    let read = |cluster: &Cluster, role| std::fs::read_to_string(cluster.credential(role)).unwrap();
    let our_file = read(&ours, Role::Reader);
    let our_authority = &our_file[our_file.rfind("-----BEGIN").unwrap()..];
    let trusting = read(&theirs, Role::Worker) + our_authority;
    std::fs::write(theirs.credential(Role::Worker), trusting).unwrap();
    foreigner.send_to(&keeper, "foreign");
    assert!(foreigner.closed(dialed).contains("UnknownCA"));
    assert_unharmed(&ours, &keeper);
}

#[test]
#[allow(deprecated, reason = "the ring provider, as in the crate itself")]
fn a_client_without_a_certificate_is_refused() {
    let cluster = Cluster::new();
    let keeper = cluster.keeper();
    let mut roots = rustls::RootCertStore::empty();
    let certificates = CertificateDer::pem_file_iter(cluster.credential(Role::Reader)).unwrap();
    roots.add(certificates.last().unwrap().unwrap()).unwrap();
    let config = rustls::ClientConfig::builder().with_root_certificates(roots);
    let name = "keeper.seine.invalid".try_into().unwrap();
    let tls = rustls::ClientConnection::new(Arc::new(config.with_no_client_auth()), name).unwrap();
    let mut stream = rustls::StreamOwned::new(tls, connect(&keeper));
    stream.conn.writer().write_all(b"\x02\0\0\0hi").unwrap();
    let refusal = stream.read(&mut [0]).unwrap_err();
    assert!(refusal.to_string().contains("CertificateRequired"), "{refusal}");
    assert_unharmed(&cluster, &keeper);
}

#[test]
fn only_a_keeper_can_be_dialed() {
    let cluster = Cluster::new();
    for role in Role::ALL.into_iter().filter(|&role| role != Role::Keeper) {
        // A client of its own, since a frame that is sent after the first failure causes another.
        let client = cluster.client(Role::Operator);
        let impostor = cluster.start(role, Some("127.0.0.1:0"));
        let dialed = client.send_to(&impostor, "secret");
        assert!(client.closed(dialed).contains("invalid peer certificate"));
        assert!(impostor.inbox.try_recv().is_err());
    }
}

#[test]
fn only_an_archiver_can_be_dialed_as_one() {
    let cluster = Cluster::new();
    for role in Role::ALL {
        let client = cluster.client(Role::Worker);
        let listener = cluster.start(role, Some("127.0.0.1:0"));
        let dialed = client.endpoint.dial_archiver(&listener.address());
        client.endpoint.send(dialed, vec!["records".into()]);
        if role == Role::Archiver {
            assert!(matches!(listener.next(), Incoming::Frame { .. }));
        } else {
            assert!(client.closed(dialed).contains("invalid peer certificate"));
            assert!(listener.inbox.try_recv().is_err());
        }
    }
}

#[test]
fn plain_text_and_noise_are_refused() {
    let cluster = Cluster::new();
    let keeper = cluster.keeper();
    let mut attempts = vec![b"GET / HTTP/1.1\r\n\r\n".to_vec(), b"\x02\0\0\0hi".to_vec()];
    for seed in 0..100 {
        attempts.push(pattern(seed, 20_000).into());
        // A handshake record that holds a ClientHello of noise.
        attempts.push([&b"\x16\x03\x01\x00\xcc\x01\0\0\xc8"[..], &pattern(seed, 200)].concat());
    }
    for attempt in attempts {
        let mut socket = connect(&keeper);
        let _ = socket.write_all(&attempt); // the keeper may have closed it already
        assert_closed(socket);
    }
    assert_unharmed(&cluster, &keeper);
}

#[test]
fn a_stalled_handshake_is_closed() {
    let cluster = Cluster::new();
    let keeper = cluster.keeper();
    let mut stalled = connect(&keeper);
    stalled.write_all(b"\x16\x03\x01").unwrap();
    assert_unharmed(&cluster, &keeper);
    assert_closed(stalled);
}

#[test]
fn a_flood_of_connections_shuts_no_member_out() {
    let cluster = Cluster::new();
    let (keeper, early) = (cluster.keeper(), cluster.client(Role::Ingress));
    early.send_to(&keeper, "before");
    let connection = keeper.frame().0;
    let flood: Vec<_> = (0..1500).map(|_| connect(&keeper)).collect();
    let late = cluster.client(Role::Worker);
    late.send_to(&keeper, "late");
    assert_eq!(keeper.frame().2, "late");
    early.send_to(&keeper, "after");
    assert_eq!(keeper.frame(), (connection, Role::Ingress, "after".into()));

    let is_open = |socket: &&TcpStream| {
        socket.set_nonblocking(true).unwrap();
        socket.peek(&mut [0]).is_err()
    };
    assert!(flood.iter().filter(is_open).count() <= 1024);
}

#[test]
fn a_frame_over_the_roles_limit_closes_the_connection() {
    let cluster = Cluster::new();
    let (keeper, reader) = (cluster.keeper(), cluster.client(Role::Reader));
    let limit = seine_net::max_frame_bytes(Role::Reader);
    let dialed = reader.send_to(&keeper, pattern(1, limit));
    let (connection, role, frame) = keeper.frame();
    assert_eq!((role, frame.len()), (Role::Reader, limit));
    reader.send_to(&keeper, pattern(1, limit + 1));
    assert_eq!(keeper.next(), Incoming::Closed { connection });
    reader.closed(dialed);
    assert_unharmed(&cluster, &keeper);
}
