//! A mobile core sends each of its many peers messages that get no answer.

use seine_model::proto;

use crate::scene::{NOBODY, Scene, addr, after, ip, udp};

const END_MARKER: (u16, &[u8]) = (2152, &[0x30, 254, 0, 0, 0, 0, 0, 9]);
const FAMILIES: [[&str; 2]; 2] = [["10.60.0.1", "10.50.0.1"], ["2001:db8::1", "3fff::1"]];

fn named([core, first]: [&str; 2], (port, message): (u16, &[u8]), is_refused: bool) -> Vec<String> {
    let mut scene = Scene::new();
    for nth in 0..600 {
        let (core, peer) = (addr(core), after(addr(first), nth));
        let sent = udp((core, port), (peer, port), message);
        if is_refused {
            let refusal = [&[3, 3, 0, 0, 0, 0, 0, 0], &sent[..]].concat();
            scene.at(nth * 100 + 20, ip(peer, core, proto::ICMP, &refusal));
        }
        scene.at(nth * 100, sent);
    }
    scene.named()
}

#[test]
fn notices_and_responses_are_no_probes() {
    let error = (2152, &[0x32, 26, 0, 4, 0, 0, 0, 0, 0, 1, 0, 0][..]);
    let responses: [(u16, &[u8]); 4] = [
        (2152, &[0x32, 2, 0, 4, 0, 0, 0, 0, 0, 1, 0, 0]),
        (2123, &[0x48, 33, 0, 8, 0, 0, 0, 9, 0, 0, 1, 0]),
        (8805, &[0x20, 2, 0, 4, 0, 0, 1, 0]),
        (8805, &[0x21, 57, 0, 12, 0, 0, 0, 0, 0, 0, 0, 9, 0, 0, 1, 0]),
    ];
    for message in [END_MARKER, error].into_iter().chain(responses) {
        for family in FAMILIES {
            assert_eq!(named(family, message, false), NOBODY, "{message:?}");
        }
    }
}

#[test]
fn requests_are_and_so_are_those_bytes_on_another_port() {
    let probes: [(u16, &[u8]); 5] = [
        (2152, &[0x32, 1, 0, 4, 0, 0, 0, 0, 0, 1, 0, 0]),
        (2152, &[0x30, 254, 0, 0, 0, 0, 0, 0]),
        (2123, &[0x40, 1, 0, 4, 0, 0, 1, 0]),
        (8805, &[0x20, 1, 0, 4, 0, 0, 1, 0]),
        (11_211, END_MARKER.1),
    ];
    for probe in probes {
        assert_eq!(named(FAMILIES[0], probe, false), ["udp_sweep 10.60.0.1"], "{probe:?}");
    }
}

#[test]
fn so_is_a_notice_that_finds_a_closed_port() {
    assert_eq!(named(FAMILIES[0], END_MARKER, true), ["udp_sweep 10.60.0.1"]);
}
