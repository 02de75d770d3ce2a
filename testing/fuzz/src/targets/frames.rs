//! Frames of any link type, through tunnels, fragments, flows and reassembly.
//!
//! Each part of the input is a link type, the bytes cut off the frame, a pause, and the frame.

use seine_capture::{Frame, Headers, Source, Zones};
use seine_model::Packet;

use crate::pipeline::Pipeline;
use crate::{parts, traffic};

const ETHERNET_HEAD: [u8; 4] = [0, 1, 0, 0];
const ENCAPS: &str = "none vlan qinq mpls pppoe ipip gre erspan vxlan geneve gtpu";

pub fn run(input: &[u8]) -> bool {
    let (mut source, mut pipeline) = (Source::new(Zones::Both), Pipeline::new());
    let (mut time, mut has_packet) = (traffic::START, false);
    let mut headers = Headers::new();
    for part in parts::split(input) {
        let &[high, low, cut, pause, ref data @ ..] = part else { continue };
        time += 1 << (pause % 42);
        let (link, wire_len) =
            (u16::from_be_bytes([high, low]), data.len() as u32 + u32::from(cut));
        let frame = Frame { time, link, data, wire_len, next_time: None };
        let (stamp, packet) = source.accept(&frame, time);
        headers.decode(&[frame], Zones::Both);
        if headers.plain.has(0) {
            assert_eq!(Some(Packet { stamp, ..headers.packet(0, &frame) }), packet);
        }
        has_packet |= packet.is_some();
        pipeline.push(stamp, packet.as_ref());
    }
    pipeline.finish();
    has_packet
}

pub fn seeds() -> Vec<Vec<u8>> {
    let input = |frames: &[Vec<u8>]| {
        parts::join(frames.iter().map(|frame| [&ETHERNET_HEAD[..], frame].concat()))
    };
    let mut seeds = Vec::new();
    for encap in ENCAPS.split(' ') {
        let frames = traffic::frames(&format!(",encap={encap}"), 40);
        seeds.extend(frames.chunks(5).map(input));
        seeds.extend(frames.iter().filter_map(|frame| fragments(frame)).take(3).map(|f| input(&f)));
    }
    seeds
}

/// An untagged IPv4 frame in two fragments.
fn fragments(frame: &[u8]) -> Option<[Vec<u8>; 2]> {
    let (headers, payload) = frame.split_at_checked(34)?;
    let (first, second) =
        payload.split_at_checked(24).filter(|_| headers[12..15] == [8, 0, 0x45])?;
    Some([(first, [0x20, 0]), (second, [0, 3])].map(|(piece, flags_and_offset)| {
        let len = (20 + piece.len() as u16).to_be_bytes();
        [&headers[..16], &len, &headers[18..20], &flags_and_offset, &headers[22..], piece].concat()
    }))
}
