//! Finds the narrowest descriptions of a sample's packets.
//!
//! A prefix stands out by how much more of the sample it holds than its size explains. So a flood
//! that is spread evenly over a /16 is described by that, and two victims by one address each.

use std::collections::BTreeMap;
use std::net::IpAddr;

use ipnet::IpNet;
use seine_detect::{Flood, Traits};
use seine_model::{Addr, Time};

use super::BYTES_PER_WORK;

/// Fewer say nothing of a rate or a prefix.
pub const LEAST_SAMPLES: usize = 16;
/// A suspect waits while another is this many times as heavy, since refusing that may be enough.
const OVERSHADOWED_FROM: f64 = 4.0;
/// A description is narrowed further if it keeps this share. The rest can be a suspect of its own.
const MOST: f64 = 0.875;
/// So many pairs may be all there are of their kind, so they stand for no others.
const LONE_PAIRS: usize = 4;

#[derive(Clone, Copy)]
pub struct Sample {
    pub traits: Traits,
    pub time: Time,
    /// The state that it may start.
    pub bytes: f64,
    /// Less what is freed at once, since its datagram is complete.
    pub lasting_bytes: f64,
    /// Its part of a flow. A flow that is under way adds up to about one in each second.
    pub flows: f64,
    /// What its flow had by the end of the batch.
    pub flow_packets: u8,
    /// It stands for so many packets of its pair, and that for so many pairs.
    pub packets: f64,
    pub pairs: f64,
}

impl Sample {
    pub fn weight(&self) -> f64 {
        self.bytes * self.packets * self.pairs
    }

    /// Beside that of its frames.
    pub fn state_work(&self) -> f64 {
        self.weight() / BYTES_PER_WORK
    }
}

#[derive(Debug)]
pub struct Suspect {
    pub flood: Flood,
    pub bytes_per_s: f64,
    /// How much of that needs room. Above 0.
    pub lasting_share: f64,
    pub packets_per_s: f64,
    pub flows_per_s: f64,
    pub packets_per_flow: f64,
    /// It has so many pairs that each sampled one stands for others.
    pub is_scattered: bool,
    pub example: Traits,
}

/// The samples must stand for one second.
pub fn among(mut samples: Vec<Sample>, least_bytes_per_s: f64) -> Vec<Suspect> {
    let class = |it: &Sample| (it.traits.kind, it.traits.addresses.map(Addr::is_v4));
    samples.sort_by_key(class);
    let mut suspects = Vec::new();
    for alike in samples.chunk_by(|a, b| class(a) == class(b)) {
        let mut rest = alike.to_vec();
        while rest.len() >= LEAST_SAMPLES && weight(&rest) >= least_bytes_per_s {
            let flood = describe(&mut rest);
            let own = rest.extract_if(.., |it| flood.matches(&it.traits));
            suspects.extend(Suspect::of(flood, own.collect()));
        }
    }
    suspects.sort_by(|a, b| b.bytes_per_s.total_cmp(&a.bytes_per_s));
    let heaviest = suspects.first().map_or(0.0, |it| it.bytes_per_s);
    suspects.retain(|it| it.bytes_per_s >= least_bytes_per_s.max(heaviest / OVERSHADOWED_FROM));
    suspects
}

impl Suspect {
    pub fn work_per_s(&self) -> f64 {
        self.packets_per_s + self.bytes_per_s / BYTES_PER_WORK
    }

    /// `None` without samples.
    pub fn of(flood: Flood, mut samples: Vec<Sample>) -> Option<Self> {
        samples.sort_by_key(|it| it.traits.addresses);
        let mut pairs =
            Vec::from_iter(samples.chunk_by_mut(|a, b| a.traits.addresses == b.traits.addresses));
        pairs.sort_by(|a, b| weight(b).total_cmp(&weight(a)));
        let is_scattered = pairs.len() >= LEAST_SAMPLES;
        pairs.into_iter().take(LONE_PAIRS).flatten().for_each(|it| it.pairs = 1.0);
        let lasting = samples.iter().map(|it| Sample { bytes: it.lasting_bytes, ..*it }.weight());
        let flow_packets = samples.iter().map(|it| f64::from(it.flow_packets)).sum::<f64>();
        Some(Self {
            flood,
            is_scattered,
            packets_per_flow: flow_packets / samples.len() as f64,
            lasting_share: lasting.sum::<f64>().max(1.0) / weight(&samples),
            bytes_per_s: weight(&samples),
            packets_per_s: samples.iter().map(|it| it.packets * it.pairs).sum(),
            flows_per_s: samples.iter().map(|it| it.flows * it.packets * it.pairs).sum(),
            example: samples.get(samples.len() / 2)?.traits,
        })
    }
}

fn weight(samples: &[Sample]) -> f64 {
    samples.iter().map(Sample::weight).sum()
}

/// The part of these samples that stands out most. They are of one kind and family, and it matches some.
fn describe(samples: &mut [Sample]) -> Flood {
    let [from, to] = [0, 1].map(|side| {
        samples.sort_by_key(|it| it.traits.addresses[side]);
        let all = weight(samples);
        let salience = |cluster: &[Sample]| {
            let share = weight(cluster) / all;
            share * (narrowness(prefix_of(cluster, side)) + share.log2()).max(0.0).powi(2)
        };
        // Of equals, the whole is taken.
        let scored = clusters(samples, side).into_iter().rev().map(|it| (salience(it), it));
        let (score, cluster) = scored.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or((0.0, samples));
        (score, side, cluster.to_vec())
    });
    let (_, side, mut own) = if from.0 > to.0 { from } else { to };
    let (mut prefixes, other) = ([prefix_of(&own, side); 2], 1 - side);
    own.sort_by_key(|it| it.traits.addresses[other]);
    let most = MOST * weight(&own);
    let own = clusters(&own, other).into_iter().rfind(|it| weight(it) >= most).unwrap_or(&own);
    prefixes[other] = prefix_of(own, other);
    let [from_port, to_port] = [0, 1].map(|side| usual_port(own, side));
    Flood { kind: own[0].traits.kind, from: prefixes[0], to: prefixes[1], from_port, to_port }
}

/// The samples of each prefix that has enough, outer ones first. They must be sorted by that side.
fn clusters(samples: &[Sample], side: usize) -> Vec<&[Sample]> {
    let (mut found, mut next) = (vec![samples], 0);
    while let Some(&cluster) = found.get(next) {
        next += 1;
        if let Some(bit) = differing_bits(cluster, side).checked_sub(1) {
            let is_low = |it: &Sample| it.traits.addresses[side].0 >> bit & 1 == 0;
            let halves: [_; 2] = cluster.split_at(cluster.partition_point(is_low)).into();
            found.extend(halves.into_iter().filter(|half| half.len() >= LEAST_SAMPLES));
        }
    }
    found
}

fn differing_bits(sorted: &[Sample], side: usize) -> u8 {
    let [first, last] = [0, sorted.len() - 1].map(|at| sorted[at].traits.addresses[side].0);
    (u128::BITS - (first ^ last).leading_zeros()) as u8
}

fn prefix_of(sorted: &[Sample], side: usize) -> IpNet {
    let host = IpNet::from(IpAddr::from(sorted[0].traits.addresses[side]));
    IpNet::new_assert(host.addr(), host.prefix_len() - differing_bits(sorted, side)).trunc()
}

/// Its length, on a scale on which a /64 is like a /24, and all single addresses are alike.
fn narrowness(prefix: IpNet) -> f64 {
    let bits = f64::from(prefix.prefix_len());
    if prefix.addr().is_ipv4() { bits } else { (bits + 2.0 * bits.min(64.0)) / 8.0 }
}

fn usual_port(samples: &[Sample], side: usize) -> Option<u16> {
    let mut weights = BTreeMap::<u16, f64>::new();
    for sample in samples.iter().filter(|it| it.traits.ports != [0, 0]) {
        *weights.entry(sample.traits.ports[side]).or_default() += sample.weight();
    }
    let most = MOST * weight(samples);
    weights.into_iter().find_map(|(port, weight)| (weight >= most).then_some(port))
}
