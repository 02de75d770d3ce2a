//! The operator's honest hosts that pass the thresholds of the rules for its own networks.

use seine_model::tcp::SYN;
use seine_model::{Addr, SECOND};

use super::Campaign;
use super::ours::{
    BEAT, FLOOD_PACKETS, LONGEST_FLOOD, MAIL_SERVERS, MIRAI_TARGETS, block_port, call_around,
    deliver, greet, keep_beat, stream,
};
use crate::calendar::NO_TAP;
use crate::flow::Flow;
use crate::flow::Side::{Client, Server};
use crate::talk::dns::{self, Answer};
use crate::talk::tls;

pub type Honest = (&'static str, fn(&mut Campaign));

pub const ALL: &[Honest] = &[
    ("mail server", mail_server),
    ("relay that only sends", relay),
    ("mail client", mail_client),
    ("NAT address with port blocks", nat_address),
    ("monitor of devices", monitor_of_devices),
    ("server of signed names", name_server),
    ("NTP server", ntp_server),
    ("agent that a poller walks through", snmp_agent),
    ("upload from memcached's port", upload_from_a_service_port),
    ("backup", backup),
    ("video call", video_call),
    ("speed test", speed_test),
    ("upload that is seen one way", one_way_upload),
    ("busy client of a resolver", resolver_client),
    ("updater that many use", updater),
    ("monitor of web sites", monitor_of_sites),
    ("mail client that polls", mail_poller),
    ("person at a rare site", visitor),
];

/// A flow that begins with the campaign.
fn open(campaign: &mut Campaign, pair: (Addr, Addr), port: u16, is_tcp: bool) -> Flow {
    campaign.flow(campaign.span.start, |scene| match is_tcp {
        true => scene.tcp(pair, port),
        false => scene.udp(pair, port),
    })
}

fn outbound(campaign: &Campaign) -> (Addr, Addr) {
    (campaign.home(0), campaign.far_peer(0))
}

fn inbound(campaign: &Campaign) -> (Addr, Addr) {
    (campaign.far_peer(0), campaign.home(0))
}

fn mail_server(campaign: &mut Campaign) {
    deliver(&mut open(campaign, inbound(campaign), 25, true), campaign);
    let sender = (campaign.home(0), 2 * MAIL_SERVERS);
    call_around(campaign, sender, |_| 25, |flow, campaign, _| deliver(flow, campaign));
    campaign.expect_at("spam_bot", sender.0, None);
}

fn relay(campaign: &mut Campaign) {
    let sender = (campaign.home(0), 2 * MAIL_SERVERS);
    let send = |flow: &mut Flow, campaign: &mut Campaign, _| {
        greet(flow, campaign);
        flow.say(campaign.out, Client, "STARTTLS\r\n");
        flow.say(campaign.out, Server, "220 2.0.0 Ready to start TLS\r\n");
        tls::handshake(flow, campaign.out);
        for (command, reply) in [(58, 120), (40, 150), (90, 80), (4_000, 60), (23, 32)] {
            tls::send(flow, campaign.out, Client, command);
            tls::send(flow, campaign.out, Server, reply);
        }
        flow.close(campaign.out, Client);
    };
    call_around(campaign, sender, |_| 25, send);
    campaign.expect_at("spam_bot", sender.0, None);
}

fn mail_client(campaign: &mut Campaign) {
    let (sender, provider) = ((campaign.home(0), 2 * MAIL_SERVERS), campaign.near_peers::<3>());
    let send = |flow: &mut Flow, campaign: &mut Campaign, nth: usize| {
        flow.ends.server = provider[nth % 3];
        deliver(flow, campaign)
    };
    call_around(campaign, sender, |_| 25, send);
    campaign.expect_at("spam_bot", sender.0, None);
}

/// Together its subscribers would be a spam bot and a Mirai.
fn nat_address(campaign: &mut Campaign) {
    let all = (campaign.nat_address(), 4 * MAIL_SERVERS);
    let act = |flow: &mut Flow, campaign: &mut Campaign, nth: usize| {
        flow.ends.client_port = block_port(nth / 10, nth);
        match flow.ends.server_port {
            25 => _ = deliver(flow, campaign),
            _ => flow.signal(campaign.out, Client, SYN),
        }
    };
    call_around(campaign, all, |nth| [25, 23, 25, 2_323, 25, 5_555, 25, 7_547][nth % 8], act);
    ["spam_bot", "mirai_scan"].into_iter().for_each(|rule| campaign.expect_at(rule, all.0, None));
}

/// One device in three is off.
fn monitor_of_devices(campaign: &mut Campaign) {
    let monitor = (campaign.home(0), 6 * MIRAI_TARGETS);
    let check = |flow: &mut Flow, campaign: &mut Campaign, nth: usize| {
        flow.signal(campaign.out, Client, SYN);
        if !nth.is_multiple_of(3) {
            flow.accept(campaign.out);
            flow.close(campaign.out, Client);
        }
    };
    call_around(campaign, monitor, |nth| [23, 7_547][nth % 2], check);
    campaign.expect_at("mirai_scan", monitor.0, None);
}

/// Calls `each` with so many flows of UDP between one pair.
fn ask_often(
    campaign: &mut Campaign,
    (pair, port): ((Addr, Addr), u16),
    count: usize,
    each: impl Fn(&mut Flow, &mut Campaign, usize),
) {
    for nth in 0..count {
        let now = campaign.moment(nth, count);
        each(&mut campaign.flow(now, |scene| scene.udp(pair, port)), campaign, nth);
    }
}

fn spare_service(campaign: &mut Campaign, port: u16) {
    campaign.expect_at("amplifier", format!("{} {port}", campaign.home(0)), None);
}

fn name_server(campaign: &mut Campaign) {
    ask_often(campaign, (inbound(campaign), 53), 400, |flow, campaign, nth| {
        dns::look_up(flow, campaign.out, &format!("shop{nth}.example"), Answer::Signed);
    });
    spare_service(campaign, 53);
}

/// With NTS, whose requests are as long as its answers.
fn ntp_server(campaign: &mut Campaign) {
    ask_often(campaign, (inbound(campaign), 123), 1_200, |flow, campaign, _| {
        for (side, mode) in [(Client, 0x23), (Server, 0x24)] {
            flow.datagram(campaign.out, side, &[&[mode][..], &[0; 227]].concat());
        }
    });
    spare_service(campaign, 123);
}

fn snmp_agent(campaign: &mut Campaign) {
    let mut flow = open(campaign, inbound(campaign), 161, false);
    stream((&mut flow, campaign), 400, |flow, campaign| {
        let index_bytes = flow.rng.usize(1..8);
        flow.packet(campaign.out, Client, &vec![0; 45 + index_bytes], 0);
        flow.packet(campaign.out, Server, &[0; 1_300], 0);
    });
    spare_service(campaign, 161);
}

fn upload_from_a_service_port(campaign: &mut Campaign) {
    let mut flow = open(campaign, outbound(campaign), 443, false);
    flow.ends.client_port = 11_211;
    for (side, len) in [(Client, 1_250), (Server, 1_250), (Server, 380)] {
        flow.datagram(campaign.out, side, &vec![0x40; len]);
    }
    stream((&mut flow, campaign), 200, |flow, campaign| {
        (0..2).for_each(|_| flow.packet(campaign.out, Client, &[0x40; 1_250], 0));
        flow.packet(campaign.out, Server, &[0x40; tls::QUIC_ACK_BYTES], 0);
    });
    spare_service(campaign, 11_211);
}

/// Sends a flood's worth of packets in one flow, of which the server answers every `answered`th.
fn upload(campaign: &mut Campaign, mut flow: Flow, answered: u32) {
    campaign.shorten(LONGEST_FLOOD);
    stream((&mut flow, campaign), 2 * FLOOD_PACKETS, |flow, campaign| {
        flow.packet(campaign.out, Client, &[], 64);
        if flow.packets.is_multiple_of(answered) {
            flow.packet(campaign.out, Server, &[], 16);
        }
    });
    spare_sender(campaign);
}

fn spare_sender(campaign: &mut Campaign) {
    let (sender, peer) = outbound(campaign);
    campaign.expect_at("flood_source", format!("{sender} {}", Campaign::subnet_of(peer)), None);
}

fn backup(campaign: &mut Campaign) {
    let mut flow = open(campaign, outbound(campaign), 443, true);
    tls::connect(&mut flow, campaign.out);
    upload(campaign, flow, 16);
}

fn video_call(campaign: &mut Campaign) {
    let flow = open(campaign, outbound(campaign), 8_801, false);
    upload(campaign, flow, 50);
}

/// Only its control connection is answered.
fn speed_test(campaign: &mut Campaign) {
    tls::connect(&mut open(campaign, outbound(campaign), 5_201, true), campaign.out);
    let mut flow = open(campaign, outbound(campaign), 5_201, false);
    flow.now += SECOND / 10;
    upload(campaign, flow, u32::MAX);
}

fn one_way_upload(campaign: &mut Campaign) {
    let mut visit = open(campaign, (campaign.home(0), campaign.far_peer(1)), 443, true);
    let mut flow = open(campaign, outbound(campaign), 8_801, false);
    (visit.route[Server as usize], flow.route[Server as usize]) = (NO_TAP, NO_TAP);
    tls::connect(&mut visit, campaign.out);
    upload(campaign, flow, 50);
}

fn resolver_client(campaign: &mut Campaign) {
    campaign.shorten(LONGEST_FLOOD);
    ask_often(campaign, (outbound(campaign), 53), 2_500, |flow, campaign, _| {
        dns::look_up(flow, campaign.out, "www.example.org", Answer::Addresses);
    });
    spare_sender(campaign);
}

fn poll(campaign: &mut Campaign, pair @ (host, peer): (Addr, Addr), port: u16) {
    keep_beat(campaign, pair, port, usize::MAX);
    campaign.expect_at("beacon", format!("{host} {peer}"), None);
}

/// One host polls it, and the others come once.
fn updater(campaign: &mut Campaign) {
    for nth in 1..8 {
        keep_beat(campaign, (campaign.home(nth), campaign.far_peer(0)), 443, 1);
    }
    poll(campaign, outbound(campaign), 443);
}

fn monitor_of_sites(campaign: &mut Campaign) {
    (0..6).for_each(|nth| poll(campaign, (campaign.home(0), campaign.far_peer(nth)), 443));
}

fn mail_poller(campaign: &mut Campaign) {
    poll(campaign, outbound(campaign), 993);
}

fn visitor(campaign: &mut Campaign) {
    let (pair @ (host, peer), mut now) = (outbound(campaign), campaign.span.start);
    for pause in [BEAT, BEAT / 2, BEAT * 3 / 2, BEAT / 2].into_iter().cycle() {
        if now >= campaign.span.end {
            break;
        }
        tls::connect(&mut campaign.flow(now, |scene| scene.tcp(pair, 443)), campaign.out);
        now += pause;
    }
    campaign.expect_at("beacon", format!("{host} {peer}"), None);
}
