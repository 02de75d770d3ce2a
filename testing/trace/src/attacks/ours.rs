//! What the operator's infected hosts do. Only the rules for its own networks name them.

use seine_model::tcp::{ACK, RST, SYN};
use seine_model::{Addr, SECOND, Time};

use super::Campaign;
use super::scans::PATIENCE;
use crate::flow::Flow;
use crate::flow::Side::{Client, Server};
use crate::hosts::{BLOCK_PORTS, FIRST_BLOCK_PORT};
use crate::scene::MILLISECOND;
use crate::talk::dns::{self, Answer};

pub const MAIL_SERVERS: usize = 50;
pub const MIRAI_TARGETS: usize = 25;
pub const FLOOD_PACKETS: usize = 10_000;
const PACKETS_PER_TRY: usize = 5;
const BEACON_CALLS: usize = 12;
/// With its jitter it is over the rule's shortest.
pub const BEAT: Time = 6 * SECOND;
/// Within the window of `flood_source`.
pub const LONGEST_FLOOD: Time = 8 * SECOND;
/// An attack has so many victims in one subnet, which lie on as many shards.
const VICTIMS: usize = 4;

/// SMTP up to the server's answer to EHLO. Says when the contact is reported.
pub fn greet(flow: &mut Flow, campaign: &mut Campaign) -> Time {
    flow.signal(campaign.out, Client, SYN);
    let reported = flow.now + PATIENCE;
    flow.accept(campaign.out);
    flow.say(campaign.out, Server, "220 mx.example.net ESMTP\r\n");
    flow.say(campaign.out, Client, "EHLO host.example.org\r\n");
    flow.say(campaign.out, Server, "250-mx.example.net\r\n250 STARTTLS\r\n");
    reported
}

/// One mail in the clear, which some servers turn away.
pub fn deliver(flow: &mut Flow, campaign: &mut Campaign) -> Time {
    let reported = greet(flow, campaign);
    flow.say(campaign.out, Client, "MAIL FROM:<a@example.org>\r\nRCPT TO:<b@example.net>\r\n");
    let verdict = if flow.rng.bool() { "250 2.1.5 Ok" } else { "554 5.7.1 Blocked" };
    flow.say(campaign.out, Server, format!("250 2.1.0 Ok\r\n{verdict}\r\n"));
    flow.close(campaign.out, Client);
    reported
}

/// Calls `each` with flows of TCP from `client` to scattered servers, one after another.
pub fn call_around<T>(
    campaign: &mut Campaign,
    (client, count): (Addr, usize),
    port: impl Fn(usize) -> u16,
    mut each: impl FnMut(&mut Flow, &mut Campaign, usize) -> T,
) -> Vec<T> {
    let call = |nth| {
        let (server, now) = (campaign.far_peer(nth), campaign.moment(nth, count));
        let mut flow = campaign.flow(now, |scene| scene.tcp((client, server), port(nth)));
        each(&mut flow, campaign, nth)
    };
    (0..count).map(call).collect()
}

pub fn spam(campaign: &mut Campaign, short: usize) {
    let bot = (campaign.home(0), MAIL_SERVERS - short);
    let times = call_around(campaign, bot, |_| 25, |flow, campaign, _| deliver(flow, campaign));
    campaign.expect("spam_bot", bot.0, MAIL_SERVERS, &times);
}

/// The port of one of a NAT address's subscribers.
pub fn block_port(subscriber: usize, nth: usize) -> u16 {
    FIRST_BLOCK_PORT + subscriber as u16 * BLOCK_PORTS + nth as u16 % BLOCK_PORTS
}

pub fn spam_behind_nat(campaign: &mut Campaign, short: usize) {
    let bot = (campaign.nat_address(), MAIL_SERVERS - short);
    let send = |flow: &mut Flow, campaign: &mut Campaign, nth| {
        flow.ends.client_port = block_port(3, nth);
        deliver(flow, campaign)
    };
    let times = call_around(campaign, bot, |_| 25, send);
    let subject = format!("{}:{}-{}", bot.0, block_port(3, 0), block_port(4, 0) - 1);
    campaign.expect("spam_bot", subject, MAIL_SERVERS, &times);
}

/// It takes turns on its ports, so that no sweep of one is named.
fn search(campaign: &mut Campaign, short: usize, ports: [u16; 2], is_marked: bool) {
    let bot = (campaign.home(0), MIRAI_TARGETS - short);
    let probe = |flow: &mut Flow, campaign: &mut Campaign, _| {
        if is_marked {
            flow.number_from(Client, flow.ends.server.0 as u32);
        }
        flow.signal(campaign.out, Client, SYN);
        flow.now + if is_marked { 0 } else { PATIENCE }
    };
    let times = call_around(campaign, bot, |nth| ports[nth % 2], probe);
    campaign.expect("mirai_scan", bot.0, MIRAI_TARGETS, &times);
}

pub fn mirai_by_numbers(campaign: &mut Campaign, short: usize) {
    search(campaign, short, [81, 8_080], true);
}

pub fn mirai_by_ports(campaign: &mut Campaign, short: usize) {
    search(campaign, short, [23, 2_323], false);
}

/// Forged requests, all from one port. `exchange` sends one and its answers.
fn amplify(
    campaign: &mut Campaign,
    (port, requests, is_over): (u16, usize, bool),
    exchange: impl Fn(&mut Flow, &mut Campaign),
) {
    campaign.shorten(super::LONGEST_CAMPAIGN);
    let (service, victims) = (campaign.home(0), campaign.near_peers::<VICTIMS>());
    for nth in 0..requests {
        let (pair, now) = ((victims[nth % VICTIMS], service), campaign.moment(nth, requests));
        let mut flow = campaign.flow(now, |scene| scene.udp(pair, port));
        flow.ends.client_port = 80;
        exchange(&mut flow, campaign);
    }
    campaign.expect_sometime("amplifier", format!("{service} {port}"), is_over);
}

/// The attack draws 270 kB, and the decoy 198.
pub fn ntp_amplifier(campaign: &mut Campaign, short: usize) {
    const MONLIST: [u8; 8] = [0x17, 0, 3, 0x2a, 0, 0, 0, 0];
    let answer = [&[0xd7, 0, 3, 0x2a][..], &[0; 436]].concat();
    amplify(campaign, (123, [61, 45][short], short == 0), |flow, campaign| {
        flow.datagram(campaign.out, Client, &MONLIST);
        (0..10).for_each(|_| flow.datagram(campaign.out, Server, &answer));
    });
}

/// Its answers come in fragments, of 1.7 to 3.1 kB together.
pub fn dns_amplifier(campaign: &mut Campaign, short: usize) {
    amplify(campaign, (53, [300, 60][short], short == 0), |flow, campaign| {
        dns::look_up(flow, campaign.out, "example.org", Answer::Signed);
    });
}

pub fn memcached_amplifier(campaign: &mut Campaign, short: usize) {
    let answer = [&b"\0\x01\0\0\0\x04\0\0VALUE a 0 5500\r\n"[..], &[b'x'; 1_376]].concat();
    amplify(campaign, (11_211, [50, 35][short], short == 0), |flow, campaign| {
        flow.datagram(campaign.out, Client, b"\0\x01\0\0\0\x01\0\0get a\r\n");
        (0..4).for_each(|_| flow.datagram(campaign.out, Server, &answer));
    });
}

/// The victims answer, and the bot's kernel knows of no such connection.
pub fn syn_flood(campaign: &mut Campaign, short: usize) {
    campaign.shorten(LONGEST_FLOOD);
    let (bot, victims) = (campaign.home(0), campaign.near_peers::<VICTIMS>());
    let (tries, mut times) = (FLOOD_PACKETS / PACKETS_PER_TRY, Vec::new());
    // The first at each victim is no repeat.
    for nth in 0..VICTIMS + tries - short {
        let now = campaign.moment(nth, VICTIMS + tries);
        let mut flow = campaign.flow(now, |scene| scene.tcp((bot, victims[nth % VICTIMS]), 443));
        flow.signal(campaign.out, Client, SYN);
        times.extend((nth >= VICTIMS).then_some(flow.now + PATIENCE));
        flow.signal(campaign.out, Server, SYN | ACK);
        flow.signal(campaign.out, Client, RST);
    }
    let subject = format!("{bot} {}", Campaign::subnet_of(victims[0]));
    campaign.expect("flood_source", subject, tries, &times);
}

/// Calls `each` for so many packets of a flow, at a steady pace until the campaign ends.
pub fn stream(
    (flow, campaign): (&mut Flow, &mut Campaign),
    packets: usize,
    each: impl Fn(&mut Flow, &mut Campaign),
) {
    let (start, step_ns) = (flow.now, (campaign.span.end - flow.now) / packets as Time);
    flow.spacing_ns = 1_000;
    for nth in 0..packets as Time {
        flow.now = start + nth * step_ns;
        each(flow, campaign);
    }
}

/// One flow to each victim. The last moments of such a stream go unreported, so the attack has twice the threshold.
fn flood_with_streams(campaign: &mut Campaign, short: usize, is_ping: bool) {
    campaign.shorten(LONGEST_FLOOD);
    let (bot, victims) = (campaign.home(0), campaign.near_peers::<VICTIMS>());
    let packets = [2 * FLOOD_PACKETS, FLOOD_PACKETS - 100][short];
    for pair in victims.map(|victim| (bot, victim)) {
        let mut flow = campaign.flow(campaign.span.start, |scene| match is_ping {
            true => scene.icmp(pair),
            false => scene.udp(pair, 27_015),
        });
        stream((&mut flow, campaign), packets / VICTIMS, |flow, campaign| {
            flow.packet(campaign.out, Client, &[], 64);
            if is_ping && flow.packets % 16 == 1 {
                flow.packet(campaign.out, Server, &[], 64);
            }
        });
    }
    let subject = format!("{bot} {}", Campaign::subnet_of(victims[0]));
    campaign.expect_sometime("flood_source", subject, short == 0);
}

pub fn udp_flood(campaign: &mut Campaign, short: usize) {
    flood_with_streams(campaign, short, false);
}

pub fn ping_flood(campaign: &mut Campaign, short: usize) {
    flood_with_streams(campaign, short, true);
}

/// As many calls at a beat as the campaign has time for, up to `calls`. Says when each is answered.
pub fn keep_beat(
    campaign: &mut Campaign,
    pair: (Addr, Addr),
    port: u16,
    calls: usize,
) -> Vec<Time> {
    let mut times = Vec::new();
    for beat in (campaign.span.start..campaign.span.end).step_by(BEAT as usize).take(calls) {
        let now = beat + campaign.rng.u64(..300 * MILLISECOND);
        let mut flow = campaign.flow(now, |scene| scene.tcp(pair, port));
        flow.signal(campaign.out, Client, SYN);
        flow.signal(campaign.out, Server, SYN | ACK);
        times.push(flow.now);
        flow.signal(campaign.out, Client, ACK);
        flow.close(campaign.out, Client);
    }
    times
}

/// A trace of under 70 s has too few of its calls.
pub fn beacon(campaign: &mut Campaign, short: usize) {
    let pair @ (bot, peer) = (campaign.home(0), campaign.far_peer(0));
    let times = keep_beat(campaign, pair, 8_443, BEACON_CALLS - short);
    campaign.expect("beacon", format!("{bot} {peer}"), BEACON_CALLS, &times);
}
