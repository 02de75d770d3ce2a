//! The variant in which a store partition keeps the flows, and a shard only passes packets on.

use std::ops::Range;
use std::sync::Arc;

use seine_flow::Flows;
use seine_model::{Addr, Event, Fragment, Moment, Order, Packet, Time};
use seine_rules::{Local, Program, Updates};

use crate::Detector;

/// An address in 4 bytes where it can be.
type Short = Result<[u8; 4], [u8; 16]>;
/// What few packets have: zone, seq, len, the SSH mark, a fragment and the captured length.
type Rare = (u32, u32, u32, bool, Option<(u32, u16, bool)>, usize);
/// The ranges of the payload that readers need follow, each as its offset and bytes.
type Head = ([Short; 2], [u16; 2], u8, u8, Option<Rare>);

#[derive(Default)]
pub(crate) struct Sender {
    bytes: Vec<u8>,
    kept: Vec<Range<u32>>,
}

impl Sender {
    pub fn send(&mut self, detector: &Detector, packet: &Packet, out: &mut impl Updates) {
        let Packet {
            src, dst, zone, proto, src_port, dst_port, flags, seq, ssh, len, payload, ..
        } = *packet;
        let short = |addr: Addr| {
            if addr.is_v4() { Ok((addr.0 as u32).to_le_bytes()) } else { Err(addr.0.to_le_bytes()) }
        };
        let fragment = packet.fragment.map(|f| (f.id, f.offset_bytes, f.more));
        let rare = Some((zone, seq, len, ssh, fragment, payload.len()))
            .filter(|rare| *rare != Rare::default());
        let head: Head = ([src, dst].map(short), [src_port, dst_port], proto, flags, rare);
        self.bytes.clear();
        postcard::to_io(&head, &mut self.bytes).unwrap();
        detector.config.readers().kept(packet, &mut self.kept);
        if fragment.is_some() {
            self.kept.splice(.., std::iter::once(0..payload.len() as u32));
        }
        for range in &self.kept {
            let kept = &payload[range.start as usize..range.end as usize];
            postcard::to_io(&(range.start, kept), &mut self.bytes).unwrap();
        }
        let route = ((src.0 ^ dst.0) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        out.push(route, Order { moment: Moment::of_packet(packet.stamp), step: 0 }, &self.bytes);
    }
}

pub struct SharedFlows {
    detector: Detector,
    flows: Flows,
    rules: Local,
    payload: Vec<u8>,
}

impl SharedFlows {
    pub fn new(program: Arc<Program>) -> Self {
        let (detector, rules) = (Detector::new(program.clone()).unwrap(), Local::new(program, 0));
        Self { detector, flows: Flows::new(0x5eed), rules, payload: Vec::new() }
    }

    pub fn apply(&mut self, order: Order, update: &[u8], out: &mut impl Updates) {
        let ((ends, [src_port, dst_port], proto, flags, rare), mut rest): (Head, _) =
            postcard::take_from_bytes(update).unwrap();
        let [src, dst] = ends.map(|short| {
            short.map_or_else(
                |v6| Addr(u128::from_le_bytes(v6)),
                |v4| Addr::v4(u32::from_le_bytes(v4)),
            )
        });
        let (zone, seq, len, ssh, fragment, captured) = rare.unwrap_or_default();
        self.payload.clear();
        self.payload.resize(captured, seine_protocols::FILLER);
        while let Ok(((start, kept), after)) = postcard::take_from_bytes::<(usize, &[u8])>(rest) {
            self.payload[start..][..kept.len()].copy_from_slice(kept);
            rest = after;
        }
        let fragment = fragment.map(|(id, offset_bytes, more)| Fragment { id, offset_bytes, more });
        let (stamp, payload) = (order.moment.cause, &self.payload[..]);
        let packet = Packet {
            stamp,
            src,
            dst,
            zone,
            proto,
            src_port,
            dst_port,
            flags,
            seq,
            ssh,
            len,
            payload,
            fragment,
        };
        let (hint, emit) =
            (self.flows.prefetch(&packet), &mut |event: &Event| self.rules.event(event, out));
        self.flows.packet(&self.detector.config, &packet, hint, emit);
    }

    pub fn advance(&mut self, until: Time, out: &mut impl Updates) {
        self.flows.advance(&self.detector.config, until, &mut |event: &Event| {
            self.rules.event(event, out)
        });
        self.rules.expire(until);
    }

    pub fn save(&self, out: &mut Vec<u8>) {
        self.flows.save(out);
        self.rules.save(out);
    }
}
