//! Flows that come to nothing: probes, stale peers, backscatter.
//!
//! A sender only ever tries a few dead targets, and its subnet a few more. So at any rate the
//! noise fills the scan rules' tables and stays under their thresholds.

use seine_model::Addr;
use seine_model::tcp::{ACK, FIN, SYN};

use crate::chance::{Chance, hash};
use crate::flow::Flow;
use crate::flow::Side::{Client, Server};
use crate::hosts::{DARK, STRANGERS, fingerprint, site, subnet};
use crate::scene::Scene;

const TARGETS_OF_SENDER: u64 = 16;
const TARGETS_OF_SUBNET: u64 = 64;
const TCP_PORTS: &[u16] = &[443, 443, 443, 80, 23, 22, 445, 445, 3_389, 1_433, 5_555, 6_881, 8_443];
const UDP_PORTS: &[u16] = &[443, 123, 161, 1_900, 3_478, 5_060, 6_881, 6_881, 19_302];

/// A sender, and a target that will not answer it.
fn dead_end(scene: &mut Scene, ports: &[u16]) -> ((Addr, Addr), u16) {
    let v6 = scene.v6();
    // Strangers reach nothing that could excuse them, so all of one site keep to the same few targets.
    let (sender, group): (_, fn(Addr) -> Addr) = match scene.rng.bool() {
        true => (scene.subscriber(v6), subnet),
        false => (STRANGERS.host(scene.rng.heavy(1_024, 18), scene.spec.seed, v6), site),
    };
    let nth = fingerprint(sender) % TARGETS_OF_SUBNET + scene.rng.u64(..TARGETS_OF_SENDER);
    let target = hash(fingerprint(group(sender)), nth % TARGETS_OF_SUBNET);
    ((sender, DARK.nth(target, v6)), ports[(target >> 32) as usize % ports.len()])
}

fn doomed_attempt(scene: &mut Scene) -> Flow {
    let (pair, port) = dead_end(scene, TCP_PORTS);
    scene.tcp(pair, port)
}

pub fn silent_attempt(scene: &mut Scene, _: u64) {
    doomed_attempt(scene).signal(scene.out, Client, SYN);
}

pub fn refused_attempt(scene: &mut Scene, _: u64) {
    doomed_attempt(scene).be_refused(scene.out);
}

pub fn lone_datagram(scene: &mut Scene, _: u64) {
    let (pair, port) = dead_end(scene, UDP_PORTS);
    let bytes = scene.rng.heavy(20, 5) as usize;
    scene.udp(pair, port).packet(scene.out, Client, &[], bytes);
}

pub fn lone_ping(scene: &mut Scene, _: u64) {
    let (pair, _) = dead_end(scene, &[0]);
    scene.icmp(pair).packet(scene.out, Client, &[], 32);
}

/// A server's answer to a SYN that someone else sent in a dark address's name.
pub fn backscatter(scene: &mut Scene, _: u64) {
    let v6 = scene.v6();
    let pair = (DARK.nth(scene.rng.u64(..), v6), scene.server(v6));
    scene.tcp(pair, 443).signal(scene.out, Server, SYN | ACK);
}

/// A keep-alive or a late FIN of a connection that has long been silent.
pub fn leftover(scene: &mut Scene, _: u64) {
    let pair = scene.popular_pair();
    let (side, flags) = (scene.rng.pick(&[Client, Server]), scene.rng.pick(&[ACK, FIN | ACK]));
    scene.tcp(pair, 443).signal(scene.out, side, flags);
}
