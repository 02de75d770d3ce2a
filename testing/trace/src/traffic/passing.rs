//! The short flows: nearly all flows, and an eighth of the packets.

use seine_model::tcp::{ACK, RST};

use super::{Arrivals, Lane, Script, lookalikes, noise};
use crate::Spec;
use crate::calendar::NO_TAP;
use crate::chance::{Chance, hash};
use crate::flow::Flow;
use crate::flow::Side::{Client, Server};
use crate::hosts::{RESOLVERS, SERVERS, SUBSCRIBERS, fingerprint, zipf_rank};
use crate::scene::{MILLISECOND, Scene};
use crate::talk::dns::{self, Answer};
use crate::talk::login::Door;
use crate::talk::{domain, http, ssh, tls};
use crate::wire::corpus::WORDS;

const PACKETS_PER_FLOW: f64 = 79.6;

/// Flows in a thousand. The first five are one packet long.
const MIX: &[(u32, Script)] = &[
    (150, noise::silent_attempt),
    (170, noise::lone_datagram),
    (40, noise::lone_ping),
    (40, noise::backscatter),
    (83, noise::leftover),
    (50, noise::refused_attempt),
    (200, lookup),
    (30, clock_check),
    (11, ping),
    (170, web),
    (50, quic),
    (5, login),
    (1, shell),
];

/// Of the flows.
const LOOKUP_AND_WEB_SHARE: f64 = 0.37;

/// The shares of all packets that are on read ports whatever `read` is, and that `web` would
/// send if it were all HTTP.
const ALWAYS_READ_SHARE: f64 = 0.0075;
const WEB_SHARE: f64 = 0.071;

/// A client's misspelt and retired domains. Fewer than a rule's threshold, however busy it is.
const DEAD_DOMAINS: u64 = 32;
const RESOLVER_COUNT: u64 = 16;
const LABELS: &[&str] = &["www", "www", "api", "cdn", "img", "mail", "static", "login", "edge"];

pub(super) fn arrivals(spec: &Spec, lane: Lane) -> Arrivals {
    Arrivals::new(spec, lane, "passing", flows_per_second(spec), |scene, serial| {
        scene.rng.weighted(MIX)(scene, serial);
    })
}

pub fn flows_per_second(spec: &Spec) -> f64 {
    spec.rate as f64 / PACKETS_PER_FLOW * abundance(spec)
}

/// How many times the usual number of short flows there are.
pub fn abundance(spec: &Spec) -> f64 {
    if spec.carrier { 5.0 } else { 1.0 }
}

/// The share of web flows that are HTTP. Cleartext flows are shorter than most, so they are more
/// of the flows than of the packets.
fn cleartext_share(spec: &Spec) -> f64 {
    (3.7 * (spec.read / abundance(spec) - ALWAYS_READ_SHARE)).clamp(0.0, 1.0)
}

/// The share of all packets that short flows put on read ports.
pub fn read_share(spec: &Spec) -> f64 {
    (ALWAYS_READ_SHARE + WEB_SHARE * cleartext_share(spec)) * abundance(spec)
}

/// Whether a look-up or a web flow is left out, so that the lookalikes' flows do not change the mix.
fn gives_way(scene: &mut Scene) -> bool {
    let theirs = lookalikes::flows_per_second(scene.spec) as f64 / flows_per_second(scene.spec);
    theirs > 0.0 && scene.rng.chance((theirs / LOOKUP_AND_WEB_SHARE).min(0.5))
}

fn web(scene: &mut Scene, serial: u64) {
    if gives_way(scene) {
        return;
    }
    let pair = scene.popular_pair();
    let cleartext = scene.rng.chance(cleartext_share(scene.spec));
    let mut flow = if cleartext {
        let port = scene.rng.weighted(&[(18, 80), (1, 8_000), (1, 8_080)]);
        scene.tcp(pair, port)
    } else if scene.spec.quic.is_some_and(|share| scene.rng.chance(share)) {
        return quic(scene, serial);
    } else {
        scene.encrypted(pair, false)
    };
    let out = &mut *scene.out;
    // Some flows take a path without a tap in one direction.
    if flow.rng.chance(0.01) {
        flow.route[usize::from(flow.rng.bool())] = NO_TAP;
    }
    if cleartext {
        flow.connect(out)
    } else {
        tls::connect(&mut flow, out)
    }
    for _ in 0..flow.rng.weighted(&[(7, 1), (2, 2), (1, 4)]) {
        let bytes = response_bytes(&mut flow);
        if cleartext {
            http::exchange(&mut flow, out, bytes);
        } else {
            let request_bytes = flow.rng.heavy(100, 4) as usize;
            tls::send(&mut flow, out, Client, request_bytes);
            tls::send(&mut flow, out, Server, bytes);
        }
        flow.now += flow.rng.heavy(MILLISECOND, 10);
    }
    match flow.rng.u32(..10) {
        0 => {}
        1 => flow.signal(out, Client, RST | ACK),
        2..5 => _ = flow.close(out, Server),
        _ => _ = flow.close(out, Client),
    }
}

fn response_bytes(flow: &mut Flow) -> usize {
    flow.rng.heavy(165, 9) as usize
}

fn quic(scene: &mut Scene, _: u64) {
    let pair = scene.popular_pair();
    let mut flow = scene.encrypted(pair, true);
    tls::quic_connect(&mut flow, scene.out);
    for _ in 0..flow.rng.u32(1..4) {
        let (request_bytes, bytes) = (flow.rng.heavy(100, 4) as usize, response_bytes(&mut flow));
        tls::quic_send(&mut flow, scene.out, Client, request_bytes);
        tls::quic_send(&mut flow, scene.out, Server, bytes);
    }
}

/// A subscriber asks a resolver, or a resolver asks a domain's server.
fn lookup(scene: &mut Scene, _: u64) {
    if gives_way(scene) {
        return;
    }
    let v6 = scene.v6();
    let resolver = RESOLVERS.host(scene.rng.u64(..RESOLVER_COUNT), scene.spec.seed, v6);
    let from_subscriber = scene.rng.chance(0.6);
    let pair = if from_subscriber {
        (scene.subscriber(v6), resolver)
    } else {
        (resolver, scene.server(v6))
    };
    let mut flow = if scene.rng.chance(0.01) { scene.tcp(pair, 53) } else { scene.udp(pair, 53) };
    let rng = &mut flow.rng;
    let answer =
        rng.weighted(&[(89, Answer::Addresses), (10, Answer::NoSuchName), (1, Answer::Signed)]);
    let number = match answer {
        Answer::NoSuchName => hash(fingerprint(pair.0), rng.u64(..DEAD_DOMAINS)),
        _ => zipf_rank(rng),
    };
    let name = format!("{}.{}", rng.pick(LABELS), domain(number));
    dns::look_up(&mut flow, scene.out, &name, answer);
}

fn clock_check(scene: &mut Scene, _: u64) {
    let pair = scene.popular_pair();
    let mut flow = scene.udp(pair, 123);
    flow.packet(scene.out, Client, &[0x23], 47);
    flow.turn_to(Server);
    flow.packet(scene.out, Server, &[0x24], 47);
}

fn ping(scene: &mut Scene, _: u64) {
    let pair = scene.popular_pair();
    let mut flow = scene.icmp(pair);
    for side in [Client, Server] {
        flow.turn_to(side);
        flow.packet(scene.out, side, &[], 56);
    }
}

/// A flow between any subscriber and any server, whose typing errors do not add up to an attack.
fn private_flow(scene: &mut Scene, port: u16) -> Flow {
    let (v6, seed) = (scene.v6(), scene.spec.seed);
    let client = SUBSCRIBERS.host(scene.rng.u64(..), seed, v6);
    let server = SERVERS.host(scene.rng.u64(..1 << 20), seed, v6);
    scene.tcp((client, server), port)
}

fn login(scene: &mut Scene, _: u64) {
    use Door::*;
    let door =
        scene.rng.weighted(&[(5, Smtp), (5, Imap), (3, Pop3), (3, Http), (3, Ftp), (1, Telnet)]);
    let (mut flow, out) = (private_flow(scene, door.port()), &mut *scene.out);
    let user = format!("{}{}", flow.rng.pick(WORDS), fingerprint(flow.ends.client) % 100_000);
    door.knock(&mut flow, out);
    if flow.rng.chance(0.08) {
        door.try_once(&mut flow, out, &user, false);
    }
    door.try_once(&mut flow, out, &user, true);
    let bytes = flow.rng.heavy(400, 6) as usize;
    door.work(&mut flow, out, bytes);
    flow.close(out, Client);
}

fn shell(scene: &mut Scene, _: u64) {
    ssh::session(&mut private_flow(scene, 22), scene.out);
}
