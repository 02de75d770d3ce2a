//! The long transfers: half a percent of the flows, and seven eighths of the packets.
//!
//! A lane has a fixed number of slots, each with its own pace, and a slot begins its next
//! transfer when one ends. So the rate is right from the first millisecond, however short the
//! trace, and every transfer has its handshake.

use std::hint::black_box;

use fastrand::Rng;
use seine_model::tcp::ACK;
use seine_model::{SECOND, Time, proto};

use super::{LAST_CALL, Lane, passing};
use crate::Spec;
use crate::calendar::Calendar;
use crate::chance::Chance;
use crate::flow::Side::{Client, Server};
use crate::flow::{Flow, Side};
use crate::hosts::HOT;
use crate::scene::{Actor, MILLISECOND, Scene, Slice};
use crate::talk::http::Download;
use crate::talk::tls;

/// What the short flows leave to these, at their usual number.
const SHARE_OF_PACKETS: f64 = 0.875;
const MEAN_PACKETS_PER_SECOND: f64 = 800.0;
/// The same in a carrier's mix, where a transfer sends one packet at a time.
const TRICKLE_PACKETS_PER_SECOND: f64 = 4.0;
/// A transfer has from this many bytes to 64 times as many.
const LEAST_BYTES: u64 = 900_000;
/// Of this many TLS bursts, one is sent segment by segment and has the mishaps of all. The rest
/// are trains, which cost far less to make.
const ROUGH_EVERY: u32 = 16;

#[derive(Clone, Copy)]
enum Kind {
    Tls(Side),
    Http(Download),
    Quic,
    /// A call or a game: datagrams of one size, both ways.
    Call(usize),
    /// TLS or QUIC that sends one packet at a time.
    Trickle {
        shows_records: bool,
    },
}

struct Transfer {
    flow: Flow,
    kind: Kind,
    left_bytes: usize,
}

struct Slot {
    packet_ns: f64,
    cleartext: bool,
    transfer: Option<Transfer>,
    first: bool,
}

pub struct Transfers {
    lane: Lane,
    rng: Rng,
    /// When each slot's next burst is. Apart from the slots, because every slice scans it.
    due: Vec<Time>,
    slots: Vec<Slot>,
    /// The slots that are due in this slice.
    ready: Vec<usize>,
    elephant: bool,
}

impl Transfers {
    pub fn mix(spec: &Spec, lane: Lane) -> Self {
        let mut rng = lane.rng(spec, "bulk");
        let all = 1.0 - (1.0 - SHARE_OF_PACKETS) * passing::abundance(spec);
        let cleartext = (spec.read - passing::read_share(spec)).clamp(0.0, all);
        let mut slots = Vec::new();
        for (share, cleartext) in [(cleartext, true), (all - cleartext, false)] {
            let rate = spec.rate as f64 * share * lane.share;
            let trickles = spec.carrier && !cleartext;
            let pace = if trickles { TRICKLE_PACKETS_PER_SECOND } else { MEAN_PACKETS_PER_SECOND };
            let count = (rate / pace).ceil() as usize;
            let paces: Vec<_> = (0..count).map(|_| rng.heavy(100, 5) as f64).collect();
            let total: f64 = paces.iter().sum();
            slots.extend(paces.iter().map(|pace| {
                let packet_ns = SECOND as f64 * total / (rate * pace);
                Slot { packet_ns, cleartext, transfer: None, first: true }
            }));
        }
        let step_packets = |slot: &Slot| if spec.midstream && !slot.cleartext { 1.0 } else { 12.0 };
        let due = slots.iter().map(|slot| rng.f64() * step_packets(slot) * slot.packet_ns);
        let due = due.map(|ns| ns as Time).collect();
        Self { lane, rng, due, slots, ready: Vec::new(), elephant: false }
    }

    /// One download at the spec's `elephant` rate, which never ends.
    pub fn elephant(spec: &Spec, lane: Lane) -> Self {
        let packet_ns = SECOND as f64 / spec.elephant as f64;
        let slots = vec![Slot { packet_ns, cleartext: false, transfer: None, first: true }];
        Self {
            lane,
            rng: lane.rng(spec, "elephant"),
            due: vec![0],
            slots,
            ready: Vec::new(),
            elephant: true,
        }
    }

    /// Plans a slot's next burst, and says when the one after it is.
    fn step(&mut self, index: usize, slice: &Slice, out: &mut Calendar) -> Time {
        let (slot, now) = (&mut self.slots[index], self.due[index]);
        let packet_ns = slot.packet_ns / if self.elephant { 1.0 } else { slice.load };
        let packets = if let Some(transfer) = &mut slot.transfer {
            let flow = &mut transfer.flow;
            flow.now = flow.now.max(now);
            // A burst must not take longer than its share of time, or the flow would fall behind.
            flow.spacing_ns = flow.spacing_ns.min(packet_ns as Time / 3 + 1);
            transfer.burst(out);
            let packets = std::mem::take(&mut transfer.flow.packets);
            slot.transfer.take_if(|transfer| transfer.left_bytes == 0);
            packets
        } else if now < slice.spec.duration().saturating_sub(LAST_CALL) {
            let (spec, route) = (slice.spec, self.lane.route);
            let scene = &mut Scene { spec, out, rng: &mut self.rng, route, now };
            let transfer = if self.elephant { Transfer::endless(scene) } else { slot.open(scene) };
            std::mem::take(&mut slot.transfer.insert(transfer).flow.packets)
        } else {
            return Time::MAX;
        };
        now.saturating_add((f64::from(packets) * packet_ns).max(1.0) as Time)
    }
}

impl Actor for Transfers {
    fn play(&mut self, slice: &Slice, out: &mut Calendar) {
        self.ready.clear();
        self.ready.extend((0..self.due.len()).filter(|&index| self.due[index] < slice.until));
        // Touching them all first lets their cache misses overlap.
        let touch = |slot: &Slot| slot.transfer.as_ref().map(|transfer| transfer.flow.ends.client);
        for &index in &self.ready {
            black_box((self.slots[index].packet_ns, touch(&self.slots[index])));
        }
        for place in 0..self.ready.len() {
            let index = self.ready[place];
            while self.due[index] < slice.until {
                self.due[index] = self.step(index, slice, out);
            }
        }
    }
}

impl Slot {
    fn open(&mut self, scene: &mut Scene) -> Transfer {
        let mut left_bytes = scene.rng.heavy(LEAST_BYTES, 6) as usize;
        if std::mem::take(&mut self.first) {
            // As if part of it had passed before the trace began.
            left_bytes = scene.rng.usize(left_bytes / 8..left_bytes);
        }
        let pair = scene.popular_pair();
        if self.cleartext {
            let mut flow = scene.tcp(pair, 80);
            flow.connect(scene.out);
            let download = Download::begin(&mut flow, scene.out, left_bytes + 1_000, 1_000);
            return Transfer { flow, kind: Kind::Http(download), left_bytes };
        }
        if scene.spec.carrier {
            let is_quic = scene.rng.chance(scene.spec.quic.unwrap_or(0.3));
            let (mut flow, is_new) = (scene.encrypted(pair, is_quic), !scene.spec.midstream);
            if is_new {
                let connect = if is_quic { tls::quic_connect } else { tls::connect };
                connect(&mut flow, scene.out);
            }
            let kind = Kind::Trickle { shows_records: is_new && !is_quic };
            return Transfer { flow, kind, left_bytes: usize::MAX };
        }
        let call = Kind::Call(scene.rng.usize(160..1_100));
        let kinds = [(56, Kind::Tls(Server)), (8, Kind::Tls(Client)), (26, Kind::Quic), (10, call)];
        let kind = scene.rng.weighted(&kinds);
        let mut flow;
        match kind {
            Kind::Quic => {
                flow = scene.encrypted(pair, true);
                flow.segments_per_ack = 2;
                tls::quic_connect(&mut flow, scene.out);
            }
            Kind::Call(bytes) => {
                flow = scene.udp(pair, 3_478);
                flow.segments_per_ack = 1;
                flow.packet(scene.out, Client, &[], bytes);
                flow.turn_to(Server);
                flow.packet(scene.out, Server, &[], bytes);
            }
            _ => {
                flow = scene.encrypted(pair, false);
                tls::connect(&mut flow, scene.out);
                flow.mishaps_among /= ROUGH_EVERY;
            }
        }
        Transfer { flow, kind, left_bytes }
    }
}

impl Transfer {
    fn endless(scene: &mut Scene) -> Self {
        let mut flow = scene.tcp((HOT.nth(1, false), HOT.nth(2, false)), 443);
        flow.delay_ns = MILLISECOND;
        tls::connect(&mut flow, scene.out);
        Self { flow, kind: Kind::Tls(Server), left_bytes: usize::MAX }
    }

    fn burst(&mut self, out: &mut Calendar) {
        let flow = &mut self.flow;
        let segments = 2 * flow.rng.u32(1..6);
        let bytes = self.left_bytes.min(segments as usize * flow.segment_bytes);
        self.left_bytes -= bytes;
        match self.kind {
            Kind::Tls(side) if flow.rng.u32(..ROUGH_EVERY) > 0 => {
                tls::train(flow, out, side, segments)
            }
            Kind::Tls(side) => {
                tls::send(flow, out, side, bytes.saturating_sub(tls::RECORD_HEADER_BYTES));
            }
            Kind::Trickle { shows_records: true } if segments > 4 => {
                tls::segment(flow, out, Server)
            }
            Kind::Trickle { .. } if segments > 4 => {
                flow.packet(out, Server, &[], flow.segment_bytes)
            }
            Kind::Trickle { .. } if flow.ends.proto == proto::TCP => flow.signal(out, Client, ACK),
            Kind::Trickle { .. } => flow.packet(out, Client, &[], tls::QUIC_ACK_BYTES),
            Kind::Http(download) => download.more(flow, out, bytes),
            Kind::Quic => flow.train(
                out,
                Server,
                &[],
                [tls::QUIC_PACKET_BYTES, tls::QUIC_ACK_BYTES],
                segments,
            ),
            Kind::Call(bytes) => flow.train(out, Client, &[], [bytes; 2], segments / 2),
        }
        match self.kind {
            _ if self.left_bytes > 0 => {}
            Kind::Http(download) => {
                download.finish(flow, out);
                flow.close(out, Server);
            }
            Kind::Tls(side) => _ = flow.close(out, side),
            Kind::Quic | Kind::Call(_) | Kind::Trickle { .. } => {}
        }
    }
}
