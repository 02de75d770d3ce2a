use std::collections::BTreeSet;

use fastrand::Rng;
use seine_model::{EventKind, Packet, proto};
use seine_protocols::{FILLER, Thinner};

use crate::harness::*;

/// Several readers may ship parts of one datagram, and none may take the filler for a header.
#[test]
fn who_asks_reads_the_same_when_thinned() {
    const PORTS: [u16; 12] = [53, 67, 68, 123, 137, 546, 547, 1812, 2123, 2152, 5353, 8805];
    const BYTES: [u8; 14] = [0, 0, 0, 0, 1, 1, 2, 0x10, 0x21, 0x30, 0x48, 0x81, 0x83, 254];
    let (readers, mut rng, mut kinds) =
        (readers_of(EventKind::ALL), Rng::with_seed(1), BTreeSet::new());
    let mut thinner = Thinner::default();
    for _ in 0..100_000 {
        let payload = Vec::from_iter((0..rng.u8(4..40)).map(|_| BYTES[rng.usize(..BYTES.len())]));
        let [src_port, dst_port] = [(); 2].map(|()| PORTS[rng.usize(..PORTS.len())]);
        let whole = Packet { proto: proto::UDP, src_port, dst_port, ..segment(0, true, &payload) };
        let ranges = thinner.ship(&readers, &whole).map_or(&[][..], |shipment| shipment.ranges);
        let mut thinned = vec![FILLER; if ranges.is_empty() { 0 } else { payload.len() }];
        for range in ranges {
            let range = range.start as usize..range.end as usize;
            thinned[range.clone()].copy_from_slice(&payload[range]);
        }
        let [found, of_thinned] = [whole, Packet { payload: &thinned, ..whole }].map(|packet| {
            let mut found = Vec::new();
            readers.datagram(&packet, Default::default(), &mut |finding| {
                kinds.insert(finding.data.kind());
                found.push(format!("{finding:?}"));
            });
            found
        });
        assert_eq!(found, of_thinned, "{whole:?}");
    }
    use EventKind::{GroupAnswered, GroupAsked, NoticeSent, UdpMessage};
    assert!(kinds.is_superset(&[UdpMessage, GroupAsked, GroupAnswered, NoticeSent].into()));
}
