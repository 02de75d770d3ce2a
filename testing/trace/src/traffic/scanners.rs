//! The scanners that any real link has: many addresses, of which a few send most probes.

use seine_model::Addr;
use seine_model::tcp::{ACK, RST, SYN};

use super::{Arrivals, Lane, passing};
use crate::attacks::QUIET_START;
use crate::chance::{Chance, hash, scramble};
use crate::flow::Side::{Client, Server};
use crate::hosts::{DARK, SCANNERS};
use crate::scene::Scene;
use crate::{Expect, Planted, Spec};

const SITE_BITS: u32 = 19;
/// Each has a /24 to itself.
pub const MOST: u64 = 1 << SITE_BITS;
const PROBES_PER_PASSING_FLOW: f64 = 0.5;
/// What the busiest hundredth of them sends.
const BUSY_SHARE: f64 = 0.81;
const TCP_PORTS: &[u16] = &[23, 23, 22, 22, 80, 443, 445, 1_433, 3_389, 5_555, 6_379, 8_080, 8_728];
const UDP_PORTS: &[u16] = &[161, 1_900, 5_060, 11_211];

#[derive(Clone, Copy)]
enum Probe {
    Syn(u16),
    Datagram(u16),
    Ping,
}

fn scanner(spec: &Spec, rank: u64) -> (Addr, Probe) {
    let mixed = hash(spec.seed, rank);
    let port = |ports: &[u16]| ports[(mixed >> 32) as usize % ports.len()];
    let probe = match mixed % 20 {
        0 => Probe::Ping,
        1 | 2 => Probe::Datagram(port(UDP_PORTS)),
        _ => Probe::Syn(port(TCP_PORTS)),
    };
    (SCANNERS.at_site(scramble(rank, SITE_BITS, spec.seed), (mixed >> 8) % 254, false), probe)
}

fn busy_count(spec: &Spec) -> u64 {
    spec.scanners.div_ceil(100)
}

fn probes_per_second(spec: &Spec) -> f64 {
    passing::flows_per_second(spec) * PROBES_PER_PASSING_FLOW
}

pub(super) fn arrivals(spec: &Spec, lane: Lane) -> Arrivals {
    let arrivals = Arrivals::new(spec, lane, "scanners", probes_per_second(spec), probe);
    Arrivals { follows_load: false, due: arrivals.due.saturating_add(QUIET_START), ..arrivals }
}

fn probe(scene: &mut Scene, _: u64) {
    let rank = match scene.rng.chance(BUSY_SHARE) {
        // The least of them still gets half of an even share.
        true => {
            let draw = scene.rng.f64();
            (draw * draw * busy_count(scene.spec) as f64) as u64
        }
        false => scene.rng.u64(..scene.spec.scanners),
    };
    let (sender, probe) = scanner(scene.spec, rank);
    let pair = (sender, DARK.nth(scene.rng.u64(..), false));
    match probe {
        Probe::Ping => scene.icmp(pair).packet(scene.out, Client, &[], 8),
        Probe::Datagram(port) => scene.udp(pair, port).packet(scene.out, Client, &[], 60),
        Probe::Syn(port) => {
            let mut flow = scene.tcp(pair, port);
            match flow.rng.u32(..100) {
                0 => {
                    flow.signal(scene.out, Client, SYN);
                    flow.signal(scene.out, Server, SYN | ACK);
                    flow.signal(scene.out, Client, RST);
                }
                1..10 => flow.be_refused(scene.out),
                _ => flow.signal(scene.out, Client, SYN),
            }
        }
    }
}

/// They have no exact plan: a busy one must be named once it is far over its threshold.
pub fn plant(spec: &Spec, planted: &mut Vec<Planted>) {
    if spec.scanners == 0 {
        return;
    }
    // They add to an outbreak, so its time is no longer the campaigns'.
    planted.retain(|it| it.rule != "scan_outbreak");
    let mut plant = |rule: &str, subject, expect| {
        planted.push(Planted { campaign: "scanners".into(), rule: rule.into(), subject, expect });
    };
    plant("scan_outbreak", "all".into(), Expect::Maybe);
    let seconds = (spec.seconds - 2.0).min(60.0);
    let least = probes_per_second(spec) * seconds * BUSY_SHARE / (2 * busy_count(spec)) as f64;
    for rank in 0..spec.scanners {
        let is_sure = rank < busy_count(spec) && least >= 300.0;
        let expect = if is_sure { Expect::Sometime } else { Expect::Maybe };
        match scanner(spec, rank) {
            (sender, Probe::Ping) => plant("icmp_sweep", sender.to_string(), expect),
            (sender, Probe::Datagram(port)) => {
                plant("udp_sweep", format!("{sender} {port}"), expect);
            }
            (sender, Probe::Syn(port)) => {
                plant("address_scan", format!("{sender} {port}"), expect);
                plant("slow_scan", sender.to_string(), expect);
            }
        }
    }
}
