//! Hot keys and floods, each at a rate of its own.

use seine_model::tcp::SYN;
use seine_model::{Addr, SECOND};

use super::{Arrivals, Lane, Script, passing};
use crate::attacks::QUIET_START;
use crate::chance::Chance;
use crate::flow::Side::{Client, Server};
use crate::hosts::{DARK, HOT, SPOOFED};
use crate::scene::{Actor, Scene};
use crate::talk::login::Door;
use crate::talk::tls;
use crate::{Expect, Planted, Spec};

const SCAN_PORT: u16 = 445;
const HAMMERED_USER: &str = "administrator";

fn scanner() -> Addr {
    HOT.nth(10, false)
}

fn victim() -> Addr {
    HOT.nth(20, false)
}

pub fn add(spec: &Spec, lane: Lane, actors: &mut Vec<Box<dyn Actor>>) {
    let pair_rate = passing::flows_per_second(spec) * spec.pair / (1.0 - spec.pair);
    if pair_rate > 0.0 {
        actors.push(Box::new(Arrivals::new(spec, lane, "pair", pair_rate, busy_pair)));
    }
    let flood_span = [spec.flood_from, spec.flood_until.unwrap_or(u64::MAX)];
    let attacks: [(_, _, _, Script); 3] = [
        ("scan", spec.scan, [0, u64::MAX], scan),
        ("hammer", spec.hammer, [0, u64::MAX], hammer),
        ("flood", spec.flood, flood_span, flood),
    ];
    for (purpose, rate, span, script) in attacks.into_iter().filter(|attack| attack.1 > 0) {
        let arrivals = Arrivals::new(spec, lane, purpose, rate as f64, script);
        let [from, until] = span.map(|seconds| seconds.saturating_mul(SECOND));
        let due = arrivals.due.saturating_add(from.max(QUIET_START));
        let until = until.min(arrivals.until);
        actors.push(Box::new(Arrivals { follows_load: false, due, until, ..arrivals }));
    }
}

/// Hot keys have no exact plan: they must fire where they are far over every threshold.
pub fn planted(spec: &Spec) -> Vec<Planted> {
    let seconds = (spec.duration().saturating_sub(QUIET_START + SECOND) / SECOND).min(60);
    let hot = [
        (spec.scan, "address_scan", format!("{} {SCAN_PORT}", scanner())),
        (spec.scan, "slow_scan", scanner().to_string()),
        (spec.hammer, "distributed_guessing", format!("{} {}", victim(), Door::Ftp.port())),
        (spec.hammer, "account_guessing", HAMMERED_USER.into()),
    ];
    let plant = |(rate, rule, subject): (u64, &str, String)| Planted {
        campaign: "hot key".into(),
        rule: rule.into(),
        subject,
        expect: if rate * seconds >= 1_000 { Expect::Sometime } else { Expect::Maybe },
    };
    hot.into_iter().filter(|hot| hot.0 > 0).map(plant).collect()
}

fn scan(scene: &mut Scene, serial: u64) {
    let mut flow = scene.tcp((scanner(), DARK.host(serial, scene.spec.seed, false)), SCAN_PORT);
    if flow.rng.chance(0.1) {
        flow.be_refused(scene.out)
    } else {
        flow.signal(scene.out, Client, SYN)
    }
}

fn hammer(scene: &mut Scene, serial: u64) {
    let client = SPOOFED.host(serial, !scene.spec.seed, false);
    let mut flow = scene.tcp((client, victim()), Door::Ftp.port());
    Door::Ftp.knock(&mut flow, scene.out);
    Door::Ftp.try_once(&mut flow, scene.out, HAMMERED_USER, false);
    flow.close(scene.out, Client);
}

fn flood(scene: &mut Scene, serial: u64) {
    let pair = (SPOOFED.host(serial, scene.spec.seed, false), HOT.nth(30, false));
    scene.tcp(pair, 443).signal(scene.out, Client, SYN);
}

/// A proxy and its origin. They count through their ports, so that no two open flows are alike.
fn busy_pair(scene: &mut Scene, serial: u64) {
    const CLIENT_PORTS: u64 = 28_000;
    let server_port = 9_000 + (serial / CLIENT_PORTS % 10_000) as u16;
    let mut flow = scene.tcp((HOT.nth(40, false), HOT.nth(41, false)), server_port);
    flow.ends.client_port = 32_768 + (serial % CLIENT_PORTS) as u16;
    flow.connect(scene.out);
    tls::send(&mut flow, scene.out, Client, 300);
    tls::send(&mut flow, scene.out, Server, 2_500);
    flow.close(scene.out, Client);
}
