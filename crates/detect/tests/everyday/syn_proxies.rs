//! A proxy completes every handshake, and then passes on the refusal of a closed port.

use seine_model::tcp::{ACK, FIN, RST};

use crate::scene::{DOWN, HANDSHAKE, NOBODY, Scene, Step, TALK, UP, addr, after};

const REFUSAL: Step = (DOWN, RST | ACK, b"");
const ABORT: Step = (UP, RST | ACK, b"");

/// Who is named for 100 such connections: to the ports of one server, and to one port of many.
fn named([client, server]: [&str; 2], rest: &[Step]) -> [Vec<String>; 2] {
    [(0, 1), (1, 0)].map(|(servers_apart, ports_apart)| {
        let mut scene = Scene::new();
        for nth in 0..100 {
            let server = (after(addr(server), nth * servers_apart), 700 + nth as u16 * ports_apart);
            scene.connect(
                nth * 50,
                (addr(client), 40_000 + nth as u16),
                server,
                &[&HANDSHAKE, rest],
            );
        }
        scene.named()
    })
}

const FAMILIES: [[&str; 2]; 2] = [["192.0.2.9", "198.18.0.1"], ["2001:db8::9", "3fff::1"]];

#[test]
fn a_connect_scan_is_named_whichever_end_resets_first() {
    for hosts in FAMILIES {
        for rest in [&[REFUSAL][..], &[(DOWN, RST, b"")], &[ABORT, REFUSAL], &[REFUSAL, ABORT]] {
            let expected = ["port_scan", "address_scan"].map(|it| [format!("{it} {}", hosts[0])]);
            assert_eq!(named(hosts, rest), expected, "{rest:?}");
        }
    }
}

#[test]
fn health_checks_and_sessions_that_end_in_a_reset_are_not() {
    let (ask, greeting, close) = (TALK[0], TALK[1], (UP, FIN | ACK, &b""[..]));
    for rest in [&TALK[..], &[], &[ABORT], &[close, REFUSAL], &[ask, REFUSAL], &[greeting, REFUSAL]]
    {
        assert_eq!(named(FAMILIES[0], rest), [NOBODY; 2], "{rest:?}");
    }
}
