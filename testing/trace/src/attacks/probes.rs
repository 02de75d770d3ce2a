//! Scans that make no TCP connection attempt.

use seine_model::Time;
use seine_model::tcp::{FIN, PSH, URG};

use super::Campaign;
use super::scans::{PATIENCE, ROTATING_SERVERS};
use crate::calendar::NO_TAP;
use crate::chance::Chance;
use crate::flow::Flow;
use crate::flow::Side::{Client, Server};
use crate::scene::Scene;
use crate::talk::dns::{self, Answer};

const PINGED_HOSTS: usize = 50;
const UDP_SWEEP_SERVERS: usize = 50;
const UDP_SCAN_PORTS: usize = 50;
const SCANNED_PROTOCOLS: usize = 25;
const STEALTH_TARGETS: usize = 25;
const TUNNEL_TARGETS: usize = 25;

/// Sends one packet on each of `count` flows, and says when each is found unanswered.
fn probe(
    campaign: &mut Campaign,
    count: usize,
    open: impl Fn(&mut Scene, usize) -> Flow,
) -> Vec<Time> {
    let send = |nth| {
        let now = campaign.moment(nth, count);
        let mut flow = campaign.flow(now, |scene| open(scene, nth));
        flow.packet(campaign.out, Client, &[], 32);
        flow.now + PATIENCE
    };
    (0..count).map(send).collect()
}

pub fn icmp_sweep(campaign: &mut Campaign, short: usize) {
    let client = campaign.attacker(0);
    let hosts: Vec<_> = (short..PINGED_HOSTS).map(|nth| campaign.target(nth)).collect();
    let times = probe(campaign, hosts.len(), |scene, nth| scene.icmp((client, hosts[nth])));
    campaign.expect("icmp_sweep", client, PINGED_HOSTS, &times);
}

pub fn udp_sweep(campaign: &mut Campaign, short: usize) {
    let (client, port) = (campaign.attacker(0), campaign.rng.pick(&[161, 1_900, 5_060, 11_211]));
    let hosts: Vec<_> = (short..UDP_SWEEP_SERVERS).map(|nth| campaign.target(nth)).collect();
    let times = probe(campaign, hosts.len(), |scene, nth| scene.udp((client, hosts[nth]), port));
    campaign.expect("udp_sweep", format!("{client} {port}"), UDP_SWEEP_SERVERS, &times);
}

/// A sweep for SNMP that passes firewalls as if it were DNS replies.
pub fn sweep_from_port_53(campaign: &mut Campaign, short: usize) {
    let (client, count) = (campaign.attacker(0), UDP_SWEEP_SERVERS - short);
    let send = |nth| {
        let (server, now) = (campaign.target(nth), campaign.moment(nth, count));
        let mut flow = campaign.flow(now, |scene| scene.udp((client, server), 161));
        flow.ends.client_port = 53;
        flow.packet(campaign.out, Client, &[], 40);
        flow.now + PATIENCE
    };
    let times: Vec<_> = (0..count).map(send).collect();
    campaign.expect("udp_sweep", format!("{client} 161"), UDP_SWEEP_SERVERS, &times);
}

/// A sweep with SSDP's answer, for which nobody has asked.
pub fn answer_sweep(campaign: &mut Campaign, short: usize) {
    let (client, count) = (campaign.attacker(0), UDP_SWEEP_SERVERS - short);
    let send = |nth| {
        let (server, now) = (campaign.target(nth), campaign.moment(nth, count));
        let mut flow = campaign.flow(now, |scene| scene.udp((client, server), 1_900));
        flow.ends.client_port = 1_900;
        flow.packet(campaign.out, Client, b"HTTP/1.1 200 OK\r\n\r\n", 0);
        flow.now + PATIENCE
    };
    let times: Vec<_> = (0..count).map(send).collect();
    campaign.expect("answer_sweep", format!("{client} 1900"), UDP_SWEEP_SERVERS, &times);
}

/// VXLAN, with a ping from each target to the scanner inside.
pub fn tunnel_sweep(campaign: &mut Campaign, short: usize) {
    const VXLAN_AND_ETHERNET: &[u8] = b"\x08\0\0\0\0\0\x01\0\x02\0\0\0\0\x01\x02\0\0\0\0\x02\x08\0";
    const HEADER: [u8; 12] = [0x45, 0, 0, 28, 0, 0, 0, 0, 64, 1, 0, 0];
    const PING: [u8; 8] = [8, 0, 0xf7, 0xff, 0, 0, 0, 0];
    campaign.v6 = false;
    let (client, count) = (campaign.attacker(0), TUNNEL_TARGETS - short);
    let send = |nth| {
        let (server, now) = (campaign.target(nth), campaign.moment(nth, count));
        let mut flow = campaign.flow(now, |scene| scene.udp((client, server), 4_789));
        let ends = [server, client].map(|end| (end.0 as u32).to_be_bytes());
        let probe = [VXLAN_AND_ETHERNET, &HEADER, ends.as_flattened(), &PING].concat();
        flow.packet(campaign.out, Client, &probe, 0);
        flow.now + PATIENCE
    };
    let times: Vec<_> = (0..count).map(send).collect();
    campaign.expect("tunnel_sweep", client, TUNNEL_TARGETS, &times);
}

/// One question to many hosts, of which none is a resolver.
pub fn open_resolvers(campaign: &mut Campaign, short: usize) {
    let (client, count) = (campaign.attacker(0), UDP_SWEEP_SERVERS - short);
    let ask = |nth| {
        let (server, now) = (campaign.target(nth), campaign.moment(nth, count));
        let mut flow = campaign.flow(now, |scene| scene.udp((client, server), 53));
        flow.route[Server as usize] = NO_TAP;
        dns::look_up(&mut flow, campaign.out, "example.com", Answer::Addresses).asked + PATIENCE
    };
    let times: Vec<_> = (0..count).map(ask).collect();
    campaign.expect("udp_sweep", format!("{client} 53"), UDP_SWEEP_SERVERS, &times);
}

/// Each ping comes from another address of one /64.
pub fn rotating_pings(campaign: &mut Campaign, short: usize) {
    campaign.v6 = true;
    let pair = |nth| (campaign.attacker(nth), campaign.target(nth));
    let pairs: Vec<_> = (short..ROTATING_SERVERS).map(pair).collect();
    let times = probe(campaign, pairs.len(), |scene, nth| scene.icmp(pairs[nth]));
    campaign.expect("rotating_sweep", format!("{} 0", campaign.subnet()), ROTATING_SERVERS, &times);
}

pub fn udp_port_scan(campaign: &mut Campaign, short: usize) {
    let (client, server) = (campaign.attacker(0), campaign.victim());
    let first = campaign.rng.u16(100..900);
    let times = probe(campaign, UDP_SCAN_PORTS - short, |scene, nth| {
        scene.udp((client, server), first + nth as u16)
    });
    campaign.expect("udp_port_scan", format!("{client} {server}"), UDP_SCAN_PORTS, &times);
}

pub fn protocol_scan(campaign: &mut Campaign, short: usize) {
    let (client, server) = (campaign.attacker(0), campaign.victim());
    let times = probe(campaign, SCANNED_PROTOCOLS - short, |scene, nth| {
        scene.flow(200 + nth as u8, (client, server), 0)
    });
    campaign.expect("protocol_scan", format!("{client} {server}"), SCANNED_PROTOCOLS, &times);
}

/// A NULL, FIN or Xmas scan of five ports on each of five hosts.
pub fn stealth_scan(campaign: &mut Campaign, short: usize) {
    let (client, flags) = (campaign.attacker(0), campaign.rng.pick(&[0, FIN, FIN | PSH | URG]));
    let count = STEALTH_TARGETS - short;
    let send = |nth| {
        let (server, now) = (campaign.target(nth / 5), campaign.moment(nth, count));
        let mut flow =
            campaign.flow(now, |scene| scene.tcp((client, server), 135 + nth as u16 % 5));
        flow.signal(campaign.out, Client, flags);
        flow.now
    };
    let times: Vec<_> = (0..count).map(send).collect();
    campaign.expect("stealth_scan", client, STEALTH_TARGETS, &times);
}
