//! Members of one cluster who run different builds.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use seine_net::{Greeting, Role};

use crate::common::{Cluster, PATIENCE, Party};

fn refused(party: &Party) -> Vec<String> {
    let peers = party.endpoint.other_builds().into_iter();
    peers.map(|(peer, host)| format!("{peer} on {host}")).collect()
}

/// Also shows that the keeper has delivered nothing else, and is done with earlier connections.
fn assert_serves_its_own_build(cluster: &Cluster, keeper: &Party) {
    cluster.client(Role::Worker).send_to(keeper, "same");
    assert_eq!(keeper.frame().2, "same");
}

#[test]
fn both_sides_refuse_another_build_and_know_who_runs_it() {
    let cluster = Cluster::new();
    let keeper = cluster.keeper();
    let greeting = Greeting { build: "later".into(), name: "w7".into() };
    let worker = cluster.start_with(greeting, Role::Worker, None);
    let dialed = worker.send_to(&keeper, "update");
    assert_eq!(worker.closed(dialed), "the keeper test runs build test");
    assert_eq!(refused(&worker), ["the keeper test runs build test on 127.0.0.1"]);
    assert_serves_its_own_build(&cluster, &keeper);
    assert_eq!(refused(&keeper), ["the worker w7 runs build later on 127.0.0.1"]);
}

#[test]
#[allow(deprecated, reason = "the ring provider, as in the crate itself")]
fn a_peer_with_another_protocol_or_none_is_refused() {
    let cluster = Cluster::new();
    let (keeper, credential) = (cluster.keeper(), cluster.credential(Role::Ingress));
    let mut chain = Vec::from_iter(CertificateDer::pem_file_iter(&credential).unwrap().flatten());
    let mut roots = rustls::RootCertStore::empty();
    roots.add(chain.pop().unwrap()).unwrap();
    let key = PrivateKeyDer::from_pem_file(&credential).unwrap();
    let config = rustls::ClientConfig::builder().with_root_certificates(roots);
    let mut config = config.with_client_auth_cert(chain, key).unwrap();
    for protocols in [vec![b"seine/1".into()], vec![]] {
        config.alpn_protocols = protocols;
        let name = "keeper.seine.invalid".try_into().unwrap();
        let tls = rustls::ClientConnection::new(Arc::new(config.clone()), name).unwrap();
        let socket = TcpStream::connect(keeper.address()).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();

        let mut stream = rustls::StreamOwned::new(tls, socket);
        // Not even a frame that reads like the keeper's own greeting gets it in.
        let answer = stream.write_all(b"\x04\0\0\0test").and_then(|()| stream.read(&mut [0]));
        assert!(answer.is_err());
    }
    assert_serves_its_own_build(&cluster, &keeper);
}
