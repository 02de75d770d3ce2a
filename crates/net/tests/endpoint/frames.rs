//! Frames between members of one cluster.

use std::sync::{Arc, OnceLock, mpsc};
use std::thread;

use crate::common::{Cluster, PATIENCE, pattern};
use bytes::Bytes;
use seine_net::{Endpoint, Frame, Greeting, Incoming, Role};

#[test]
fn frames_of_every_size_go_both_ways_in_order() {
    let cluster = Cluster::new();
    let (keeper, worker) = (cluster.keeper(), cluster.client(Role::Worker));
    let sizes = [0, 1, 3, 16_379, 16_380, 16_381, 0, 262_144, 40 << 20, 5, 1 << 20];
    let dialed = worker.endpoint.dial(&keeper.address());
    let sent =
        sizes.iter().flat_map(|&size| [0, 1, size / 2, size].map(|enveloped| (size, enveloped)));
    for (size, enveloped_bytes) in sent.clone() {
        let frame = pattern(size as u64, size);
        let parts = vec![frame.slice(..size / 3), Bytes::new(), frame.slice(size / 3..)];
        worker.endpoint.send(dialed, Frame { parts, enveloped_bytes });
    }
    for (size, enveloped_bytes) in sent {
        let (connection, role, frame) = keeper.frame();
        assert_eq!(role, Role::Worker);
        keeper.endpoint.send(connection, Frame { parts: vec![frame], enveloped_bytes });
        assert!(worker.frame() == (dialed, Role::Keeper, pattern(size as u64, size)), "{size}");
    }
}

#[test]
fn the_largest_frame_passes_and_a_larger_one_is_dropped() {
    let cluster = Cluster::new();
    let (keeper, worker) = (cluster.keeper(), cluster.client(Role::Worker));
    let dialed = worker.endpoint.dial(&keeper.address());
    let largest_of = |role| vec![pattern(1, 1 << 20); seine_net::max_frame_bytes(role) >> 20];
    let largest = largest_of(Role::Worker);
    worker.endpoint.send(dialed, [largest_of(Role::Keeper), vec![Bytes::from("!")]].concat());
    assert!(worker.endpoint.last_error(dialed).unwrap().contains("too large"));
    worker.endpoint.send(dialed, largest.clone());
    worker.send_to(&keeper, "behind it");
    assert!(keeper.frame().2.chunks(1 << 20).eq(largest.iter().map(|part| &part[..])));
    assert_eq!(keeper.frame().2, "behind it");
}

#[test]
fn a_keepers_largest_frame_passes_and_a_workers_larger_one_never_arrives() {
    let cluster = Cluster::new();
    let (receiver, keeper, worker) =
        (cluster.keeper(), cluster.keeper(), cluster.client(Role::Worker));
    let largest_of = |role| vec![pattern(1, 1 << 20); seine_net::max_frame_bytes(role) >> 20];
    let dialed = worker.endpoint.dial(&receiver.address());
    worker.endpoint.send(dialed, [largest_of(Role::Worker), vec![Bytes::from("!")]].concat());
    assert!(matches!(receiver.next(), seine_net::Incoming::Closed { .. }));
    let largest = largest_of(Role::Keeper);
    keeper.endpoint.send(keeper.endpoint.dial(&receiver.address()), largest.clone());
    assert!(receiver.frame().2.chunks(1 << 20).eq(largest.iter().map(|part| &part[..])));
}

#[test]
fn concurrent_senders_keep_their_own_order() {
    let cluster = Cluster::new();
    let (keeper, worker) = (cluster.keeper(), cluster.client(Role::Worker));
    let dialed = worker.endpoint.dial(&keeper.address());
    let body = |number: usize| pattern(number as u64, number * number % 70_001);
    for sender in 0..4 {
        let endpoint = worker.endpoint.clone();
        thread::spawn(move || {
            (0..500).for_each(|n| endpoint.send(dialed, vec![vec![sender].into(), body(n)]));
        });
    }
    let mut received = [0; 4];
    for _ in 0..2000 {
        let frame = keeper.frame().2;
        let count = &mut received[frame[0] as usize];
        assert!(frame[1..] == body(*count));
        *count += 1;
    }
}

#[test]
fn a_dialed_id_outlives_a_restart_of_the_keeper() {
    let cluster = Cluster::new();
    // Its own loopback address, so that no other test can take the port meanwhile.
    let keeper = cluster.start(Role::Keeper, Some("127.0.0.77:0"));
    let (worker, address) = (cluster.client(Role::Worker), keeper.address());
    let dialed = worker.send_to(&keeper, "before");
    assert_eq!(keeper.frame().2, "before");
    drop(keeper);
    worker.closed(dialed);
    worker.endpoint.send(dialed, vec!["lost".into()]);
    assert!(worker.closed(dialed).contains("refused"));
    let keeper = cluster.start(Role::Keeper, Some(&address));
    assert_eq!(worker.send_to(&keeper, "after"), dialed);
    assert_eq!(keeper.frame().2, "after");
}

#[test]
fn names_are_resolved_and_bad_addresses_reported() {
    let cluster = Cluster::new();
    let (keeper, worker) = (cluster.keeper(), cluster.client(Role::Worker));
    assert!(worker.closed(worker.endpoint.dial("no port")).contains("invalid"));
    let port = keeper.endpoint.local_address().unwrap().port();
    worker.endpoint.send(worker.endpoint.dial(&format!("localhost:{port}")), vec!["named".into()]);
    assert_eq!(keeper.frame().2, "named");
}

#[test]
fn dropping_the_last_clone_flushes_and_closes() {
    let cluster = Cluster::new();
    let (keeper, worker) = (cluster.keeper(), cluster.client(Role::Worker));
    let clone = worker.endpoint.clone();
    drop(worker);
    clone.send(clone.dial(&keeper.address()), vec!["last words".into()]);
    drop(clone);
    let (connection, _, frame) = keeper.frame();
    assert_eq!(frame, "last words");
    assert_eq!(keeper.next(), Incoming::Closed { connection });
}

#[test]
fn deliver_may_send() {
    let cluster = Cluster::new();
    let slot = Arc::new(OnceLock::<Endpoint>::new());
    let weak = Arc::downgrade(&slot);
    let echo = move |incoming| {
        if let (Incoming::Frame { connection, frame, .. }, Some(slot)) = (incoming, weak.upgrade())
        {
            slot.wait().send(connection, vec![frame]);
        }
    };
    let keeper = Endpoint::start(
        &cluster.credential(Role::Keeper),
        Greeting::of("test"),
        Some("127.0.0.1:0"),
        echo,
    );
    let address = slot.get_or_init(|| keeper.unwrap()).local_address().unwrap().to_string();
    let worker = cluster.client(Role::Worker);
    worker.endpoint.send(worker.endpoint.dial(&address), vec![pattern(1, 8 << 20)]);
    assert!(worker.frame().2 == pattern(1, 8 << 20));
}

#[test]
fn a_reader_that_does_not_read_has_a_bounded_queue() {
    let cluster = Cluster::new();
    let keeper = cluster.keeper();
    let (deliver, inbox) = mpsc::sync_channel(0);
    let deliver = move |incoming| drop(deliver.send(incoming));
    let reader =
        Endpoint::start(&cluster.credential(Role::Reader), Greeting::of("test"), None, deliver)
            .unwrap();
    reader.send(reader.dial(&keeper.address()), vec![]);
    let connection = keeper.frame().0;
    let megabyte = pattern(1, 1 << 20);
    (0..500).for_each(|_| keeper.endpoint.send(connection, vec![megabyte.clone()]));
    assert!(keeper.endpoint.last_error(connection).unwrap().contains("not keeping up"));

    let mut received = 0;
    while let Incoming::Frame { frame, .. } = inbox.recv_timeout(PATIENCE).unwrap() {
        if frame == "end" {
            break;
        }
        assert!(frame == megabyte);
        received += 1;
        keeper.endpoint.send(connection, vec!["end".into()]);
    }
    assert!((8..100).contains(&received), "{received}");
    drop(inbox);
}

#[test]
fn a_keeper_holds_two_thousand_connections() {
    let cluster = Cluster::new();
    let keeper = cluster.keeper();
    let port = keeper.endpoint.local_address().unwrap().port() as usize;
    let workers: Vec<_> = (0..100).map(|_| cluster.client(Role::Worker)).collect();
    for worker in &workers {
        // Each spelling of the port is its own connection.
        for width in 5..25 {
            let dialed = worker.endpoint.dial(&format!("127.0.0.1:{port:0width$}"));
            worker.endpoint.send(dialed, vec![dialed.to_string().into()]);
        }
    }
    let hellos: Vec<_> = (0..2000).map(|_| keeper.frame()).collect();
    for (connection, _, frame) in hellos {
        keeper.endpoint.send(connection, vec![frame]);
    }
    for worker in &workers {
        for (dialed, _, frame) in (0..20).map(|_| worker.frame()) {
            assert_eq!(frame, dialed.to_string());
        }
    }
}
