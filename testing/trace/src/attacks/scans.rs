//! TCP scans. Each is shaped to stay under the thresholds of the rules that it is not for.

use seine_model::tcp::{ACK, RST, SYN};
use seine_model::{Addr, SECOND, Time};

use super::Campaign;
use crate::calendar::{Calendar, NO_TAP};
use crate::chance::Chance;
use crate::flow::Flow;
use crate::flow::Side::{Client, Server};

pub const ADDRESS_SCAN_SERVERS: usize = 25;
pub const PORT_SCAN_PORTS: usize = 25;
const SLOW_SCAN_TARGETS: usize = 200;
const SUBNET_SCAN_SERVERS: usize = 100;
const SUBNET_SCAN_CLIENTS: usize = 8;
const UNCONFIRMED_SERVERS: usize = 1_000;
pub const ROTATING_SERVERS: usize = 100;
const ROTATING_PORTS: usize = 50;
const OUTBREAK_CLIENTS: usize = 50;
const WIDE_SCAN_SERVERS: usize = 30_000;

/// A contact is reported this long after its first packet.
pub const PATIENCE: Time = SECOND;
pub const PORTS: &[u16] = &[22, 23, 80, 443, 445, 1_433, 3_306, 3_389, 5_900, 8_080];

/// Sends a SYN, and says when its miss is reported.
fn knock(flow: &mut Flow, out: &mut Calendar, is_refused: bool) -> Time {
    flow.signal(out, Client, SYN);
    let missed = flow.now + PATIENCE;
    if is_refused {
        flow.signal(out, Server, RST | ACK);
    }
    missed
}

/// Makes attempts that are refused or ignored, and says when each fails.
fn fail(
    campaign: &mut Campaign,
    count: usize,
    probe: impl Fn(&Campaign, usize) -> (Addr, Addr, u16),
) -> Vec<Time> {
    let attempt = |nth| {
        let ((client, server, port), now) = (probe(campaign, nth), campaign.moment(nth, count));
        let mut flow = campaign.flow(now, |scene| scene.tcp((client, server), port));
        let is_refused = flow.rng.chance(0.3);
        knock(&mut flow, campaign.out, is_refused)
    };
    (0..count).map(attempt).collect()
}

fn sweep(campaign: &mut Campaign, servers: usize) -> Vec<Time> {
    let port = campaign.rng.pick(PORTS);
    sweep_port(campaign, servers, port)
}

pub fn sweep_port(campaign: &mut Campaign, servers: usize, port: u16) -> Vec<Time> {
    let client = campaign.attacker(0);
    let times = fail(campaign, servers, |campaign, nth| (client, campaign.target(nth), port));
    campaign.expect("address_scan", format!("{client} {port}"), ADDRESS_SCAN_SERVERS, &times);
    times
}

pub fn address_scan(campaign: &mut Campaign, short: usize) {
    sweep(campaign, ADDRESS_SCAN_SERVERS - short);
}

pub fn wide_scan(campaign: &mut Campaign, _: usize) {
    let times = sweep(campaign, WIDE_SCAN_SERVERS);
    campaign.expect("slow_scan", campaign.attacker(0), SLOW_SCAN_TARGETS, &times);
}

pub fn port_scan(campaign: &mut Campaign, short: usize) {
    let (client, server) = (campaign.attacker(0), campaign.victim());
    let first = campaign.rng.u16(1..1_000);
    let times =
        fail(campaign, PORT_SCAN_PORTS - short, |_, nth| (client, server, first + nth as u16));
    campaign.expect("port_scan", format!("{client} {server}"), PORT_SCAN_PORTS, &times);
}

/// Ten ports on each of twenty servers.
pub fn slow_scan(campaign: &mut Campaign, short: usize) {
    let client = campaign.attacker(0);
    let times = fail(campaign, SLOW_SCAN_TARGETS - short, |campaign, nth| {
        (client, campaign.target(nth / PORTS.len()), PORTS[nth % PORTS.len()])
    });
    campaign.expect("slow_scan", client, SLOW_SCAN_TARGETS, &times);
}

pub fn subnet_scan_by_servers(campaign: &mut Campaign, short: usize) {
    subnet_scan(campaign, SUBNET_SCAN_SERVERS - short, SUBNET_SCAN_CLIENTS);
}

pub fn subnet_scan_by_clients(campaign: &mut Campaign, short: usize) {
    subnet_scan(campaign, SUBNET_SCAN_SERVERS, SUBNET_SCAN_CLIENTS - short);
}

fn subnet_scan(campaign: &mut Campaign, servers: usize, clients: usize) {
    let port = campaign.rng.pick(PORTS);
    let times = fail(campaign, servers, |campaign, nth| {
        (campaign.attacker(nth % clients), campaign.target(nth), port)
    });
    let counted = if clients < SUBNET_SCAN_CLIENTS { &[] } else { &times[..] };
    campaign.expect(
        "subnet_scan",
        format!("{} {port}", campaign.subnet()),
        SUBNET_SCAN_SERVERS,
        counted,
    );
}

/// Each probe comes from another /64 of one /48.
pub fn rotating_sweep(campaign: &mut Campaign, short: usize) {
    campaign.v6 = true;
    let port = campaign.rng.pick(PORTS);
    let times = fail(campaign, ROTATING_SERVERS - short, |campaign, nth| {
        (campaign.attacker_in_site(nth), campaign.target(nth), port)
    });
    let subject = format!("{} {port}", campaign.site());
    campaign.expect("rotating_sweep", subject, ROTATING_SERVERS, &times);
}

/// Each probe comes from another address of one /64.
pub fn rotating_port_scan(campaign: &mut Campaign, short: usize) {
    campaign.v6 = true;
    let server = campaign.victim();
    let times = fail(campaign, ROTATING_PORTS - short, |campaign, nth| {
        (campaign.attacker(nth), server, 500 + nth as u16)
    });
    let subject = format!("{} {server}", campaign.subnet());
    campaign.expect("rotating_port_scan", subject, ROTATING_PORTS, &times);
}

/// Ten ports on each of twenty servers, each probe from another /64 of one /48.
pub fn rotating_slow_scan(campaign: &mut Campaign, short: usize) {
    campaign.v6 = true;
    let times = fail(campaign, SLOW_SCAN_TARGETS - short, |campaign, nth| {
        let server = campaign.target(nth / PORTS.len());
        (campaign.attacker_in_site(nth), server, PORTS[nth % PORTS.len()])
    });
    campaign.expect("rotating_slow_scan", campaign.site(), SLOW_SCAN_TARGETS, &times);
}

/// A sweep that sends data, and whose answers pass no tap.
pub fn unconfirmed_scan(campaign: &mut Campaign, short: usize) {
    let (client, port) = (campaign.attacker(0), campaign.rng.pick(&[22, 23, 445, 3_389]));
    let count = UNCONFIRMED_SERVERS - short;
    let attempt = |nth| {
        let (server, now) = (campaign.target(nth), campaign.moment(nth, count));
        let mut flow = campaign.flow(now, |scene| scene.tcp((client, server), port));
        flow.route[Server as usize] = NO_TAP;
        let reported = knock(&mut flow, campaign.out, false);
        flow.now += flow.delay_ns;
        flow.signal(campaign.out, Client, ACK);
        flow.say(campaign.out, Client, "\r\n");
        reported
    };
    let times: Vec<_> = (0..count).map(attempt).collect();
    campaign.expect("unconfirmed_scan", format!("{client} {port}"), UNCONFIRMED_SERVERS, &times);
}

/// Fifty clients sweep the same servers, which refuse at once. The rule has one subject, so its
/// decoy is the time before the last of them.
pub fn outbreak(campaign: &mut Campaign, _: usize) {
    let port = campaign.rng.pick(PORTS);
    let mut alerts = Vec::new();
    for scanner in 0..OUTBREAK_CLIENTS {
        let client = campaign.attacker(scanner);
        let attempt = |nth| {
            let step = scanner * ADDRESS_SCAN_SERVERS + nth;
            let now = campaign.moment(step, OUTBREAK_CLIENTS * ADDRESS_SCAN_SERVERS);
            let server = campaign.target(nth);
            let mut flow = campaign.flow(now, |scene| scene.tcp((client, server), port));
            knock(&mut flow, campaign.out, true)
        };
        let times: Vec<_> = (0..ADDRESS_SCAN_SERVERS).map(attempt).collect();
        campaign.expect("address_scan", format!("{client} {port}"), ADDRESS_SCAN_SERVERS, &times);
        alerts.extend(times.iter().max());
    }
    // Later scans find the outbreak still in their window.
    alerts.push(Time::MAX);
    campaign.expect("scan_outbreak", "all", OUTBREAK_CLIENTS, &alerts);
}
