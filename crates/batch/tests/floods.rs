//! What a frame of a forged flood adds to the journal.

use fastrand::Rng;
use seine_batch::{Encoder, Sharder};
use seine_model::{Addr, EventKind, Fragment, Needs, Packet, Stamp, proto, tcp};

const MAX_FRAME_BYTES: usize = 100;
const FRAMES: usize = 6000;

/// Noise that differs in each frame, and the fillings of common tools.
const FILLINGS: [&[u8]; 5] = [b"", b"\0", b"a", b"\xff", b"some\nlines\n"];

fn filled(rng: &mut Rng, filling: &[u8], len: usize) -> Vec<u8> {
    let noise = std::iter::repeat_with(|| rng.u8(..));
    filling.iter().copied().cycle().chain(noise).take(len).collect()
}

/// `frame` gives each in turn, unless it is lost.
fn bytes_a_frame(mut frame: impl FnMut(usize) -> Option<(Packet<'static>, Vec<u8>)>) -> usize {
    let is_built_in =
        |kind: &EventKind| !matches!(kind, EventKind::Packet | EventKind::DatagramMatch);
    let events = EventKind::ALL.iter().copied().filter(is_built_in).collect();
    let mut encoder = Encoder::new(Sharder::new(7, 4), &Needs { events, ..Needs::default() });
    for nth in 0..FRAMES {
        let Some((header, payload)) = frame(nth) else { continue };
        let stamp = Stamp { time: nth as u64 * 1000, source: 0, tie: 0 };
        let packet = Packet { stamp, len: payload.len() as u32, payload: &payload, ..header };
        encoder.push(stamp, Some(&packet));
    }
    encoder.bytes() / encoder.frames() as usize
}

#[test]
fn a_flood_with_no_start_in_view_ships_few_bytes_whatever_it_holds() {
    let rng = &mut Rng::with_seed(1);
    let ports = [(40_000, 5000), (40_000, 443), (443, 40_000), (40_000, 80), (40_000, 22)];
    for ((src_port, dst_port), filling) in ports.iter().flat_map(|&it| FILLINGS.map(|f| (it, f))) {
        for (len, in_a_flow) in [(1400, 1), (1400, 10), (512, 1), (200, 50)] {
            let bytes = bytes_a_frame(|nth| {
                let (src, dst) = (Addr::v4((nth / in_a_flow) as u32 + 9), Addr::v4(1));
                let (proto, flags, seq) = (proto::TCP, tcp::ACK, (nth * len) as u32);
                let ends = Packet { src, dst, src_port, dst_port, ..Packet::default() };
                Some((Packet { proto, flags, seq, ..ends }, filled(rng, filling, len)))
            });
            assert!(
                bytes <= MAX_FRAME_BYTES,
                "{src_port} {dst_port} {filling:?} {len} {in_a_flow}: {bytes}"
            );
        }
    }
}

#[test]
fn so_does_a_flood_of_reflected_fragments() {
    let rng = &mut Rng::with_seed(1);
    let (v4, v6) = (Addr::v4 as fn(u32) -> Addr, |host| Addr(0x2001 << 112 | u128::from(host)));
    let ways = [(v4, [0, 1, 2], 0), (v4, [2, 1, 0], 10), (v4, [1, 1, 2], 0), (v6, [0, 1, 2], 0)];
    for ((addr, order, lost_percent), filling) in
        ways.iter().flat_map(|&it| FILLINGS.map(|f| (it, f)))
    {
        for port in [53, 123] {
            let bytes = bytes_a_frame(|nth| {
                let (id, part) = (nth as u32 / 3, order[nth % 3]);
                let mut payload = filled(rng, filling, 1400);
                if part == 0 {
                    let rest =
                        b"\x9c\x40\x10\x68\0\0id\x81\x80\0\x01\0\x09\0\0\0\0\x03big\x03org\0";
                    payload.splice(..2 + rest.len(), [&[0, port], &rest[..]].concat());
                }
                let fragment = Some(Fragment { id, offset_bytes: part * 1400, more: part < 2 });
                let (src, dst, proto) = (addr(9 + id), addr(1), proto::UDP);
                let header = Packet { src, dst, proto, fragment, ..Packet::default() };
                (rng.u8(..100) >= lost_percent).then_some((header, payload))
            });
            assert!(bytes <= MAX_FRAME_BYTES, "{} {order:?} {filling:?} {port}: {bytes}", addr(1));
        }
    }
}
