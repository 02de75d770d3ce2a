//! What a mix's packets demand of any detector with the built-in rules, counted from the packets.

use std::fmt;

use hashbrown::HashMap;
use seine_capture::{Frames, Next, Source};
use seine_model::{Packet, SECOND, Time, proto, tcp};

/// A flow's packets within one round can share a visit to its state.
const ROUND: Time = SECOND / 5;
/// Flows that were open before the traffic began have all shown themselves by then.
const LEAD_IN: Time = 20 * SECOND;
const COUNTED_FOR: Time = 5 * SECOND;
/// Where whole payloads must be read: FTP, Telnet, SMTP, DNS, HTTP, POP3, IMAP and SIP.
const CLEARTEXT_PORTS: [u16; 9] = [21, 23, 25, 53, 80, 110, 143, 5060, 8080];
const ENCRYPTED_PORT: u16 = 443;
/// Of other packets, the headers and the start of the payload.
const HEADER_BYTES: usize = 72;

/// Each is a mean over the frames.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Work {
    pub bytes: f64,
    pub bytes_looked_at: f64,
    /// TCP segments that open or close a direction, or whose data is not an encrypted download.
    pub stateful_segments: f64,
    /// Packets that are their flow's first in a round.
    pub flow_visits: f64,
    pub new_flows: f64,
}

impl Work {
    /// Counts a few seconds after a lead-in, or the second half of shorter traffic.
    pub fn of(frames: &mut dyn Frames, seconds: f64) -> anyhow::Result<Self> {
        let from = LEAD_IN.min((seconds * SECOND as f64) as Time / 2);
        let (mut source, mut rounds) = (Source::default(), HashMap::new());
        let (mut sums, mut count) = (Self::default(), 0.0);
        while let Next::Frame(frame) = frames.next()?
            && frame.time < from + COUNTED_FOR
        {
            let (_, Some(packet)) = source.accept(&frame, frame.time) else { continue };
            let mut ends = [(packet.src, packet.src_port), (packet.dst, packet.dst_port)];
            ends.sort();
            let last_round = rounds.insert(ends, frame.time / ROUND);
            if frame.time >= from {
                count += 1.0;
                sums.bytes += frame.data.len() as f64;
                sums.bytes_looked_at += looked_at(&packet).min(frame.data.len()) as f64;
                sums.stateful_segments += f64::from(is_stateful(&packet));
                sums.flow_visits += f64::from(last_round != Some(frame.time / ROUND));
                sums.new_flows += f64::from(last_round.is_none());
            }
        }
        anyhow::ensure!(count > 0.0, "the traffic has no packets to count");
        Ok(Self {
            bytes: sums.bytes / count,
            bytes_looked_at: sums.bytes_looked_at / count,
            stateful_segments: sums.stateful_segments / count,
            flow_visits: sums.flow_visits / count,
            new_flows: sums.new_flows / count,
        })
    }
}

fn looked_at(packet: &Packet) -> usize {
    let is_read = [packet.src_port, packet.dst_port].iter().any(|it| CLEARTEXT_PORTS.contains(it));
    HEADER_BYTES + if is_read { packet.payload.len() } else { 0 }
}

fn is_stateful(packet: &Packet) -> bool {
    let has_control = packet.flags & (tcp::SYN | tcp::FIN | tcp::RST) != 0;
    let has_data = packet.len > 0 && packet.src_port != ENCRYPTED_PORT;
    packet.proto == proto::TCP && (has_control || has_data)
}

impl fmt::Display for Work {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { bytes, bytes_looked_at, stateful_segments, flow_visits, new_flows } = self;
        write!(
            f,
            "a packet has {bytes:.0} bytes, {bytes_looked_at:.0} to look at, {stateful_segments:.3} \
             stateful segments, {flow_visits:.3} visits to flows and {new_flows:.3} new flows"
        )
    }
}

#[cfg(test)]
mod tests {
    use seine_drill::taps::cost::Recording;

    use super::*;

    fn work(spec: &str) -> Work {
        let recording = Recording::generated(spec.parse().unwrap());
        Work::of(&mut *recording.play(0), recording.seconds).unwrap()
    }

    #[test]
    fn the_carriers_mix_opens_more_flows_and_a_flood_is_all_new_ones() {
        let [default, carrier, flood] = ["", ",carrier", ",flood=900k"]
            .map(|mix| work(&format!("rate=20k,seconds=1,ipv6=0,attacks=none{mix}")));
        assert!(carrier.new_flows > 2.0 * default.new_flows, "{carrier}; {default}");
        assert!(flood.flow_visits > 0.4 && flood.stateful_segments > 0.9, "{flood}");
        assert!(flood.bytes < 100.0 && default.bytes > 5.0 * default.bytes_looked_at);
    }
}
