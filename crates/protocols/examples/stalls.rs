//! Times the thinner's slowest burst while its table grows, and while directions come and expire.
//!
//! `cargo run --release -p seine-protocols --example stalls -- [DIRECTIONS]`

use std::error::Error;
use std::time::Instant;

use seine_model::{Addr, BURST, EventKind, Needs, Packet, SECOND, proto, tcp};
use seine_protocols::Thinner;

/// A SYN is remembered for about this long.
const LIFE_SECONDS: u64 = 32;

fn main() -> Result<(), Box<dyn Error>> {
    let directions: u64 = std::env::args().nth(1).map_or(Ok(4_000_000), |text| text.parse())?;
    let needs = Needs { events: [EventKind::LoginFailed].into(), ..Needs::default() };
    let mut thinner = Thinner::new(&needs, 1);
    let mut times = Vec::new();
    for first in (0..4 * directions).step_by(BURST) {
        let began = Instant::now();
        for nth in first..first + BURST as u64 {
            let (src, dst) = (Addr::v4(nth as u32), Addr::v4(1));
            let mut syn =
                Packet { src, dst, proto: proto::TCP, flags: tcp::SYN, ..Packet::default() };
            syn.stamp.time = nth * LIFE_SECONDS * SECOND / directions;
            thinner.thin(&syn);
        }
        times.push(began.elapsed());
    }
    times.sort();
    let slowest = |one_in: usize| times[times.len() - 1 - times.len() / one_in];
    let [median, rare, worst] = [2, 10_000, usize::MAX].map(slowest);
    println!("a burst takes {median:?}; one in 10,000 takes {rare:?}, and the slowest {worst:?}");
    Ok(())
}
