//! Puts a burst's datagrams together. That needs no flow, so it is done before any is looked up.

use seine_decode::{Datagram, Defragmenter};
use seine_model::{Bodies, Burst, Packet, Route, mark};

use crate::key::{Ends, Side};
use crate::{Config, Counts};

/// In an arrival's marks: its `detail` is its number among the datagrams.
pub const REASSEMBLED: u16 = 1 << 15;

/// A fragment that completes a datagram becomes that packet, and keeps its route. Any other is left with no sender.
#[cold]
pub fn reassemble(
    (fragments, config): (&mut Defragmenter, &Config),
    (burst, bodies): (&mut Burst, &dyn Bodies),
    counts: &mut Counts,
    scratch: &mut Vec<u8>,
) -> Vec<(Datagram, Route)> {
    let mut datagrams = Vec::new();
    let mut parts = std::mem::take(&mut burst.fragments);
    parts.sort_by_key(|&(at, _)| burst.arrivals[at as usize].time);
    for (at, fragment) in parts {
        let arrival = burst.arrivals[at as usize];
        let ends = Ends(&burst.ends(arrival.series))
            .endpoints(Side::high_if(arrival.has(mark::FROM_HIGH)));
        let mut packet = Packet { fragment: Some(fragment), ..arrival.sketch(&ends, bodies) };
        bodies.complete(&arrival, &mut packet, scratch);
        burst.arrivals[at as usize].marks = 0;
        burst.series[arrival.series as usize].marks = 0;
        let Some(datagram) = fragments.push_keeping(&packet, config.limits.fragments) else {
            continue;
        };
        let Ok(whole) = datagram.packet() else {
            counts.bad_datagrams += 1;
            continue;
        };
        burst.arrivals[at as usize] = burst.arrival_for(&whole, Some(datagrams.len() as u32), 0);
        burst.arrivals[at as usize].marks |= REASSEMBLED;
        // No source ships the route of an empty fragment.
        datagrams
            .push((datagram, if packet.len > 0 { packet.route.ended() } else { Route::UNKNOWN }));
    }
    datagrams
}
