mod common;

use std::collections::HashSet;

use common::{for_each_packet, frames, spec};
use seine_model::{Packet, proto, tcp};

const BUSY: &str =
    "rate=20k,seconds=2,taps=3,flows=2k,scan=500,hammer=50,flood=500,elephant=1k,pair=25%";

#[test]
fn a_seed_decides_the_trace() {
    let of =
        |seed| frames(&mut spec(&format!("seed={seed},rate=2k,seconds=2,attacks=light")).merged());
    assert!(of(1) == of(1));
    assert!(of(1) != of(2));
}

#[test]
fn taps_made_apart_add_up_to_the_merged_trace() {
    // The second is dense enough for equal times on different taps.
    for text in [BUSY, "rate=4M,seconds=0.02,taps=11,attacks=none,cut"] {
        let mut taps = spec(text).taps();
        assert!(taps.is_sorted_by_key(|tap| tap.0.clone()));
        let mut all: Vec<_> = taps.iter_mut().flat_map(|tap| frames(&mut *tap.1)).collect();
        all.sort_by_key(|frame| frame.0);
        assert!(all == frames(&mut spec(text).merged()), "{text}");
    }
    let mut only = spec(&format!("{BUSY},tap=1")).taps();
    assert_eq!((only.len(), &*only[0].0), (1, "tap1"));
    assert!(frames(&mut *only[0].1) == frames(&mut spec(BUSY).tap(1)));
}

#[test]
fn asymmetric_replies_pass_another_tap() {
    let answered_here = |asymmetric| {
        let text = format!("rate=100k,seconds=2,attacks=none,tap=0,asymmetric={asymmetric}");
        let (mut asked, mut answered) = (HashSet::new(), 0);
        for_each_packet(&spec(&text), |packet, _| {
            if packet.proto == proto::UDP && packet.dst_port == 53 {
                asked.insert((packet.src, packet.src_port));
            }
            answered +=
                u32::from(packet.src_port == 53 && asked.contains(&(packet.dst, packet.dst_port)));
        });
        f64::from(answered) / asked.len() as f64
    };
    assert!(answered_here(0.0) > 0.95);
    assert!((0.35..0.65).contains(&answered_here(0.5)));
    assert_eq!(answered_here(1.0), 0.0);
}

#[test]
fn a_pcap_reads_back_as_the_tap() {
    let (spec, file) =
        (spec("rate=5k,seconds=1,attacks=light,cut"), tempfile::NamedTempFile::new().unwrap());
    let count = seine_trace::write_pcap(&mut spec.tap(2), file.as_file()).unwrap();
    let read = frames(&mut *seine_pcap::open(file.path()).unwrap());
    assert_eq!(read.len() as u64, count);
    assert!(read == frames(&mut spec.tap(2)));
}

/// Each packet without its payload, and that payload.
fn packets(options: &str) -> Vec<(Packet<'static>, Vec<u8>)> {
    let mut packets = Vec::new();
    for_each_packet(&spec(&format!("rate=20k,seconds=1,attacks=light,{options}")), |packet, _| {
        let mut tcp_header = packet.decoded_tcp_header();
        // The sum belongs to the payload.
        if let seine_model::TcpHeader::Decoded { sum, .. } = &mut tcp_header {
            *sum = 0;
        }
        let (route, wrapper) = Default::default();
        packets.push((
            Packet { payload: &[], tcp_header, route, wrapper, ..*packet },
            packet.payload.to_vec(),
        ));
    });
    packets
}

#[test]
fn every_encapsulation_holds_the_same_packets() {
    let plain = packets("");
    assert!(plain.iter().any(|(packet, _)| packet.flags == tcp::SYN && !packet.src.is_v4()));
    for encap in "vlan qinq mpls pppoe ipip gre erspan vxlan geneve gtpu".split(' ') {
        assert!(packets(&format!("encap={encap}")) == plain, "{encap}");
        let first = |encap| {
            frames(&mut spec(&format!("rate=1k,seconds=1,attacks=none,encap={encap}")).tap(0))[0].2
        };
        assert!(first(encap) > first("none"), "{encap}");
    }
}

#[test]
fn cutting_leaves_lengths_and_cleartext_alone() {
    let (whole, cut) = (packets(""), packets("cut"));
    assert_eq!(whole.len(), cut.len());
    for ((packet, payload), (cut_packet, kept)) in whole.iter().zip(&cut) {
        // A datagram's fingerprint takes in its first bytes.
        let fingerprint = if kept == payload { cut_packet.fingerprint } else { packet.fingerprint };
        assert_eq!(*packet, Packet { fingerprint, ..*cut_packet });
        assert!(payload.starts_with(kept));
        let cleartext = [21, 22, 23, 53, 80, 110, 143, 587]
            .iter()
            .any(|port| [packet.src_port, packet.dst_port].contains(port));
        assert!(!cleartext || kept == payload);
    }
    let bytes =
        |packets: &[(Packet, Vec<u8>)]| packets.iter().map(|packet| packet.1.len()).sum::<usize>();
    assert!(bytes(&cut) * 4 < bytes(&whole));
}
