//! The frames of a client's Initial packets. They are sealed here, since no fuzzer could get past a tag.
//!
//! Each part of the input is a byte of the bits below, and the frames of one packet.

use fastrand::Rng;
use seine_trace::quic::{Initial, VERSION_1, VERSION_2, hello, shuffled_frames};

use super::protocols::{AFTER_A_RELOAD, FROM_CLIENT};
use crate::parts;

const CONNECTION: u8 = 7;
const IN_VERSION_2: u8 = 8;
const RELOADS: u8 = 16;
/// The next packet goes into the same datagram.
const IS_COALESCED: u8 = 32;

pub fn run(input: &[u8]) -> bool {
    let (mut datagrams, mut packets) = (vec![vec![1, 1, 187]], Vec::new());
    for (&bits, frames) in parts::split(input).filter_map(<[u8]>::split_first) {
        let version = if bits & IN_VERSION_2 != 0 { VERSION_2 } else { VERSION_1 };
        let initial = Initial { version, ..Initial::new((bits & CONNECTION).into()) };
        if bits & IS_COALESCED != 0 {
            packets.extend(initial.packet(&[frames, &[0; 2]].concat()));
        } else {
            let bits = FROM_CLIENT | if bits & RELOADS != 0 { AFTER_A_RELOAD } else { 0 };
            datagrams.push(
                [vec![bits], std::mem::take(&mut packets), initial.datagram(frames)].concat(),
            );
        }
    }
    super::protocols::run(&parts::join(datagrams))
}

pub fn seeds() -> Vec<Vec<u8>> {
    let seed = |number: u8| {
        let rng = &mut Rng::with_seed(number.into());
        let (hello, name) = hello("www.example.org", [20; 2], rng);
        let cut = name.end - usize::from(number);
        let runs = [(number % 4 / 3 * IS_COALESCED, cut..hello.len()), (0, 0..cut)];
        parts::join(
            runs.map(|(bits, run)| [vec![bits], shuffled_frames(&hello, &[run], rng)].concat()),
        )
    };
    (0..26).map(seed).collect()
}
