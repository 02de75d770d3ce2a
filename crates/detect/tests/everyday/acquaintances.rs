//! A host may try a further service of one that it has just talked with.

use std::net::IpAddr;

use seine_model::proto;
use seine_model::tcp::{ACK, RST, SYN};

use crate::scene::{DOWN, HANDSHAKE, NOBODY, Scene, Step, TALK, UP, addr, after, ip, udp};

/// What a host does with a peer, from a millisecond on.
type Dealing = fn(&mut Scene, u32, IpAddr, IpAddr);

const ASKS: Dealing = |scene, ms, host, peer| {
    let (host, peer) = ((host, 40_000), (peer, 53));
    scene.at(ms, udp(host, peer, b"?")).at(ms + 20, udp(peer, host, b"!"));
};
const CALLS: Dealing =
    |scene, ms, host, peer| _ = scene.connect(ms, (host, 40_000), (peer, 25), &[&HANDSHAKE, &TALK]);
const IS_CALLED: Dealing = |scene, ms, host, peer| CALLS(scene, ms, peer, host);

const SILENT: &[Step] = &[(UP, SYN, b"")];
const REFUSED: &[Step] = &[(UP, SYN, b""), (DOWN, RST | ACK, b"")];
const FAMILIES: [[&str; 2]; 2] = [["192.0.2.1", "198.18.0.1"], ["2001:db8::1", "3fff::1"]];

/// Some neighbours deal with 600 peers in a minute, and each tries these ports so much later.
fn named(hosts: ([&str; 2], u32), dealing: Dealing, (ports, ms): (&[u16], u32)) -> Vec<String> {
    let (([first_host, first_peer], neighbours), mut scene) = (hosts, Scene::new());
    for nth in 0..600 {
        let host = after(addr(first_host), nth % neighbours);
        let peer = after(addr(first_peer), nth * 7);
        dealing(&mut scene, nth * 100, host, peer);
        for &port in ports {
            let steps = if nth % 2 == 0 { SILENT } else { REFUSED };
            scene.connect(nth * 100 + ms, (host, 41_000), (peer, port), &[steps]);
        }
    }
    scene.named()
}

#[test]
fn whoever_began_the_talk_and_by_whatever_protocol() {
    for family in FAMILIES {
        for (dealing, tried) in
            [(ASKS, (&[853][..], 50)), (CALLS, (&[465, 587], 30_000)), (IS_CALLED, (&[113], 15))]
        {
            for neighbours in [1, 30] {
                assert_eq!(named((family, neighbours), dealing, tried), NOBODY, "{tried:?}");
            }
        }
    }
}

#[test]
fn but_not_a_third_service_nor_long_after() {
    for tried in [(&[21, 22, 23][..], 50), (&[853], 70_000)] {
        let named = named((FAMILIES[0], 1), ASKS, tried);
        assert!(named.contains(&"address_scan 192.0.2.1".into()), "{tried:?}");
    }
}

#[test]
fn to_find_a_host_is_no_talk() {
    let searches: [Dealing; 3] = [
        |scene, ms, host, peer| {
            scene.at(ms, ip(host, peer, proto::ICMP, &[8, 0, 0, 0, 0, 1, 0, 1]));
            scene.at(ms + 20, ip(peer, host, proto::ICMP, &[0, 0, 0, 0, 0, 1, 0, 1]));
        },
        |scene, ms, host, peer| {
            scene.connect(ms, (host, 40_000), (peer, 80), &[&HANDSHAKE, &[(UP, RST | ACK, b"")]]);
        },
        |scene, ms, host, peer| {
            scene.connect(ms, (host, 40_000), (peer, 80), &[SILENT, &[TALK[0]]]);
        },
    ];
    for search in searches {
        let named = named((FAMILIES[0], 1), search, (&[22], 50));
        assert!(named.contains(&"address_scan 192.0.2.1".into()));
    }
}
