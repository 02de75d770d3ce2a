//! Measures how much payload is shipped for each port, and what choosing it costs.
//!
//! `cargo run --release -p seine-protocols --example thinning -- gen:rate=500000,seconds=4`
//! or the same with the path of a capture.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Instant;

use seine_capture::{Frames, Next, Source, Zones};
use seine_model::EventKind::{DnsQuery, LoginFailed, Nxdomain};
use seine_model::{Needs, Packet};
use seine_protocols::Readers;

/// Packets are timed in groups, freshly copied so that they are in the cache as after a read.
const GROUP_PACKETS: usize = 64;

#[derive(Default)]
struct Row {
    group: Vec<(Packet<'static>, Vec<u8>)>,
    packets: usize,
    payload_bytes: usize,
    kept_bytes: usize,
    ranges: usize,
    ns: u128,
}

impl Row {
    fn measure_group(&mut self, readers: &Readers) {
        let mut ranges = Vec::with_capacity(64);
        let group = self.group.clone();
        let started = Instant::now();
        for (header, payload) in &group {
            readers.kept(&Packet { payload, ..*header }, &mut ranges);
            self.payload_bytes += payload.len();
            self.kept_bytes += ranges.iter().map(|range| range.len()).sum::<usize>();
            self.ranges += ranges.len();
        }
        self.ns += started.elapsed().as_nanos();
        self.packets += self.group.drain(..).count();
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let input = std::env::args().nth(1).ok_or("give gen:SPEC or a capture")?;
    let mut frames: Box<dyn Frames> = match input.strip_prefix("gen:") {
        Some(spec) => Box::new(spec.parse::<seine_trace::Spec>()?.merged()),
        None => seine_capture::open(input.as_ref())?,
    };
    let events = [LoginFailed, Nxdomain, DnsQuery].into();
    let readers = Readers::new(&Needs { events, ..Needs::default() })?;
    let mut source = Source::new(Zones::default());
    let (mut rows, mut all_packets) = (BTreeMap::<_, Row>::new(), 0);
    while let Next::Frame(frame) = frames.next()? {
        all_packets += 1;
        let Ok(time) = source.admit(&frame, 0) else { continue };
        let Some(packet) = source.accept(&frame, time).1 else { continue };
        if readers.reads(&packet) && !packet.payload.is_empty() {
            let way = if packet.src_port < packet.dst_port { "from" } else { "to" };
            let row = rows.entry((packet.src_port.min(packet.dst_port), way)).or_default();
            row.group.push((Packet { payload: &[], ..packet }, packet.payload.to_vec()));
            if row.group.len() == GROUP_PACKETS {
                row.measure_group(&readers);
            }
        }
    }

    println!("            packets  payload B     kept B     ranges         ns  (each packet)");
    let (mut kept_bytes, mut payload_bytes, mut ns) = (0, 0, 0);
    for ((port, way), mut row) in rows {
        row.measure_group(&readers);
        print!("{way:>4} {port:<5} {:>8}", row.packets);
        for total in [row.payload_bytes, row.kept_bytes, row.ranges, row.ns as usize] {
            print!(" {:>10.1}", total as f64 / row.packets as f64);
        }
        println!();
        (kept_bytes, payload_bytes) =
            (kept_bytes + row.kept_bytes, payload_bytes + row.payload_bytes);
        ns += row.ns as usize;
    }
    let [kept, payload, ns] =
        [kept_bytes, payload_bytes, ns].map(|sum| sum as f64 / all_packets as f64);
    println!("over all {all_packets} packets: {kept:.2} B kept of {payload:.2} B, in {ns:.2} ns");
    Ok(())
}
