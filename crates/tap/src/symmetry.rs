//! Whether a tap carries halves of conversations. If it does, the other taps' silence means
//! nothing while it is missing.

use std::collections::BTreeMap;

use bytes::Bytes;
use seine_batch::{Cursor, Record};
use seine_model::{Addr, Packet, SECOND, Time, proto, tcp};

/// The sample is all pairs of the first shards, as many as give about this much of a batch.
const SAMPLE_BYTES: usize = 32 << 10;
const MAX_RECORDS: usize = 16_384;
const MAX_PAIRS: usize = 4_096;
const REMEMBERED_FOR: Time = 60 * SECOND;
/// One pair in this many may show one side only, for backscatter and dead peers.
const TOLERATED: usize = 50;
/// With fewer pairs than that, both sides count as seen only once a pair is this old.
const SETTLED_AFTER: Time = 2 * SECOND;
/// Where the privileged ports end, and where those that systems pick for their clients begin.
const CLIENT_PORTS_FROM: [u16; 2] = [1_024, 32_768];
const ECHO_REPLY: u8 = 0;
const ECHO_REPLY_V6: u8 = 129;

struct Pair {
    shard: u16,
    has_sent: [bool; 2],
    /// One of its packets shows that the other side has spoken.
    has_reply: bool,
    /// The ends of the first batch that had it, and of the last.
    first: Time,
    last: Time,
}

pub(super) struct Symmetry {
    shards: u32,
    pairs: BTreeMap<(Addr, Addr), Pair>,
    is_one_way: Option<bool>,
}

impl Symmetry {
    pub fn new() -> Self {
        Self { shards: 1 << u16::BITS, pairs: BTreeMap::new(), is_one_way: None }
    }

    /// A tap that falls quiet stays what it was.
    pub fn is_one_way(&self) -> Option<bool> {
        self.is_one_way
    }

    /// Takes the batch that ends at `until`.
    pub fn add(&mut self, slices: &[(u16, u32)], data: &Bytes, until: Time) {
        let sampled = |shards| slices.iter().take_while(move |s| u32::from(s.0) < shards);
        let bytes = |shards| sampled(shards).map(|slice| slice.1 as usize).sum::<usize>();
        while self.shards > 1 && bytes(self.shards) > SAMPLE_BYTES {
            self.shards /= 2;
        }
        if self.shards <= u16::MAX.into() && bytes(2 * self.shards) < SAMPLE_BYTES / 4 {
            self.shards *= 2;
        }
        let shards = self.shards;
        self.pairs.retain(|_, p| u32::from(p.shard) < shards && p.last + REMEMBERED_FOR > until);
        let (mut rest, mut record, mut records) = (data.clone(), Record::default(), 0);
        for &(shard, len) in sampled(shards) {
            let mut cursor = Cursor::new(rest.split_to(len as usize));
            while records < MAX_RECORDS && !cursor.is_empty() && cursor.read(&mut record).is_ok() {
                records += 1;
                if record.has_packet {
                    self.note(&record.packet, shard, until);
                }
            }
        }
        // A pair that has just appeared may have its other side in the next batch.
        let judged = || self.pairs.values().filter(|pair| pair.has_reply && pair.first < until);
        if let all @ 1.. = judged().count() {
            let halves = judged().filter(|pair| pair.has_sent != [true; 2]).count();
            let is_one_way = halves * TOLERATED > all;
            let is_settled =
                all >= TOLERATED || judged().any(|pair| pair.first + SETTLED_AFTER <= until);
            if is_one_way || is_settled {
                self.is_one_way = Some(is_one_way);
            }
        }
    }

    fn note(&mut self, packet: &Packet, shard: u16, until: Time) {
        let key = (packet.src.min(packet.dst), packet.src.max(packet.dst));
        if self.pairs.len() < MAX_PAIRS || self.pairs.contains_key(&key) {
            let new = Pair { shard, has_sent: [false; 2], has_reply: false, first: until, last: 0 };
            let pair = self.pairs.entry(key).or_insert(new);
            pair.has_sent[usize::from(packet.src < packet.dst)] = true;
            pair.has_sent[1] |= packet.src == packet.dst;
            pair.has_reply |= is_reply(packet);
            pair.last = until;
        }
    }
}

fn is_reply(packet: &Packet) -> bool {
    match packet.proto {
        _ if packet.fragment.is_some() => false,
        proto::TCP => packet.flags & (tcp::ACK | tcp::RST) == tcp::ACK,
        proto::UDP => {
            CLIENT_PORTS_FROM.iter().any(|&from| packet.src_port < from && packet.dst_port >= from)
        }
        proto::ICMP => packet.flags == ECHO_REPLY,
        proto::ICMPV6 => packet.flags == ECHO_REPLY_V6,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use seine_batch::{Encoder, Sharder};
    use seine_model::{Needs, Stamp};

    use super::*;

    /// A handshake for each pair in each batch, of which the tap `carries` some segments.
    fn is_one_way(pairs: u32, carries: impl Fn(u32, u8) -> bool) -> bool {
        let mut encoder = Encoder::new(Sharder::new(7, 256), &Needs::default());
        let (mut symmetry, mut time) = (Symmetry::new(), 0);
        for batch in 0..5 {
            assert!(batch > 2 || pairs > 20 || symmetry.is_one_way() != Some(false), "too soon");
            time += SECOND;
            let handshake = [tcp::SYN, tcp::SYN | tcp::ACK, tcp::ACK];
            let segments = (0..pairs).flat_map(|pair| handshake.map(|flags| (pair, flags)));
            for (pair, flags) in segments.filter(|&(pair, flags)| carries(pair, flags)) {
                let ends = [Addr(1), Addr((2 + batch * pairs + pair).into())];
                let from = usize::from(flags == handshake[1]);
                let (src, dst) = (ends[from], ends[1 - from]);
                time += 1;
                let packet = Packet { src, dst, proto: proto::TCP, flags, ..Packet::default() };
                encoder.push(Stamp { time, source: 0, tie: 0 }, Some(&packet));
            }
            let batch = encoder.finish();
            symmetry.add(&batch.slices, &batch.data.into(), time + 1);
        }
        symmetry.is_one_way().unwrap()
    }

    #[test]
    fn a_datagram_from_a_servers_port_to_a_clients_is_a_reply() {
        let replies = [(53, 2_000), (5_060, 42_000), (42_000, 5_060), (5_060, 5_060)].map(
            |(src_port, dst_port)| {
                is_reply(&Packet { proto: proto::UDP, src_port, dst_port, ..Packet::default() })
            },
        );
        assert_eq!(replies, [true, true, false, false]);
    }

    #[test]
    fn a_tap_is_one_way_if_some_conversations_show_one_side() {
        for pairs in [20, 50_000] {
            assert!(!is_one_way(pairs, |_, _| true));
            assert!(is_one_way(pairs, |_, flags| flags == tcp::SYN | tcp::ACK));
            assert!(is_one_way(pairs, |_, flags| flags != tcp::SYN | tcp::ACK));
            assert!(is_one_way(pairs, |pair, flags| pair % 10 != 0 || flags == tcp::ACK));
            // Scans get no answer anywhere.
            assert!(!is_one_way(pairs, |pair, flags| pair % 2 == 0 || flags == tcp::SYN));
        }
    }
}
