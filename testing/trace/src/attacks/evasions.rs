//! Scans that try not to look like one: among good connections, or without a plain refusal.

use seine_model::tcp::{ACK, FIN, RST, SYN};
use seine_model::{Addr, Time};

use super::Campaign;
use super::scans::{ADDRESS_SCAN_SERVERS, PATIENCE, PORT_SCAN_PORTS, PORTS, sweep_port};
use crate::calendar::Calendar;
use crate::chance::Chance;
use crate::flow::Flow;
use crate::flow::Side::{Client, Server};

const STRAY_SWEEP_SERVERS: usize = 75;
const GOOD_CONNECTIONS: usize = 100;
/// Far from the targets of any scan.
const FIRST_GOOD_SERVER: usize = 1 << 16;

/// Plays a probe, and says when it is known to have come to nothing.
type Probe = fn(&mut Flow, &mut Calendar) -> Time;

fn half_open(flow: &mut Flow, out: &mut Calendar) -> Time {
    let missed = forged_answer(flow, out);
    flow.signal(out, Client, RST);
    missed
}

fn syn_and_bare_ack(flow: &mut Flow, out: &mut Calendar) -> Time {
    flow.signal(out, Client, SYN);
    let missed = flow.now + PATIENCE;
    flow.signal(out, Client, ACK);
    missed
}

fn forged_answer(flow: &mut Flow, out: &mut Calendar) -> Time {
    flow.signal(out, Client, SYN);
    let missed = flow.now + PATIENCE;
    flow.signal(out, Server, SYN | ACK);
    missed
}

/// An ACK, window or FIN-ACK scan's probe, which a host without a firewall resets.
fn stray(flow: &mut Flow, out: &mut Calendar) -> Time {
    let flags = flow.rng.pick(&[ACK, ACK, FIN | ACK]);
    flow.signal(out, Client, flags);
    if flow.rng.bool() {
        return flow.now + PATIENCE;
    }
    flow.signal(out, Server, RST);
    flow.now
}

fn play(
    campaign: &mut Campaign,
    count: usize,
    probe: Probe,
    target: impl Fn(&Campaign, usize) -> (Addr, u16),
) -> Vec<Time> {
    let send = |nth| {
        let (client, (server, port)) = (campaign.attacker(0), target(campaign, nth));
        let now = campaign.moment(nth, count);
        probe(&mut campaign.flow(now, |scene| scene.tcp((client, server), port)), campaign.out)
    };
    (0..count).map(send).collect()
}

fn sweep(campaign: &mut Campaign, threshold: usize, short: usize, probe: Probe) {
    let port = campaign.rng.pick(PORTS);
    let times =
        play(campaign, threshold - short, probe, |campaign, nth| (campaign.target(nth), port));
    campaign.expect("address_scan", format!("{} {port}", campaign.attacker(0)), threshold, &times);
}

pub fn half_open_sweep(campaign: &mut Campaign, short: usize) {
    sweep(campaign, ADDRESS_SCAN_SERVERS, short, half_open);
}

pub fn forged_sweep(campaign: &mut Campaign, short: usize) {
    let probe = campaign.rng.pick(&[syn_and_bare_ack as Probe, forged_answer]);
    sweep(campaign, ADDRESS_SCAN_SERVERS, short, probe);
}

pub fn ack_sweep(campaign: &mut Campaign, short: usize) {
    sweep(campaign, STRAY_SWEEP_SERVERS, short, stray);
}

pub fn ack_port_scan(campaign: &mut Campaign, short: usize) {
    let (server, first) = (campaign.victim(), campaign.rng.u16(1..900));
    let times =
        play(campaign, PORT_SCAN_PORTS - short, stray, |_, nth| (server, first + nth as u16));
    let subject = format!("{} {server}", campaign.attacker(0));
    campaign.expect("port_scan", subject, PORT_SCAN_PORTS, &times);
}

fn connect_well(campaign: &mut Campaign, servers: usize, port: u16) {
    let connection: Probe = |flow, out| {
        flow.connect(out);
        flow.packet(out, Client, &[], 200);
        flow.close(out, Server);
        flow.now
    };
    play(campaign, GOOD_CONNECTIONS, connection, |campaign, nth| {
        (campaign.target(FIRST_GOOD_SERVER + nth % servers), port)
    });
}

/// One of the people behind a NAT address scans, while the others browse.
pub fn from_nat(campaign: &mut Campaign, short: usize) {
    campaign.v6 = false;
    connect_well(campaign, GOOD_CONNECTIONS, 443);
    let port = campaign.rng.pick(&[22, 23, 445, 3_389]);
    sweep_port(campaign, ADDRESS_SCAN_SERVERS - short, port);
}

/// The scanner also makes good connections on the same port, to three servers of its own.
pub fn padded(campaign: &mut Campaign, short: usize) {
    let port = campaign.rng.pick(&[443, 3_389, 8_443]);
    connect_well(campaign, 3, port);
    // By then it has reached each of them, and reaching one again excuses nothing.
    campaign.span.start += (campaign.span.end - campaign.span.start) / 10;
    sweep_port(campaign, ADDRESS_SCAN_SERVERS - short, port);
}
