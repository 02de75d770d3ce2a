//! Traffic that several taps show raises what it raises when it is seen once, in `detect` and on a cluster.

use std::collections::BTreeSet;
use std::net::IpAddr;

use crate::fixture::Lab;
use crate::offline::traffic::{ACK, ICMP, Packet, TCP, Traffic, pcap};
use crate::offline::{Dir, SYN, metadata};

const CLIENT: &str = "100.64.0.7";
const SERVER: &str = "198.51.100.80";

/// The rules that fire when each of these passes a tap.
fn raised(taps: &[Vec<Packet>], rules: &str) -> String {
    let (mut dir, mut sources) = (Dir::new().with("r.seine", rules), String::new());
    for (nth, packets) in taps.iter().enumerate() {
        dir = dir.with(&format!("{nth}.pcap"), pcap(packets.clone()));
        sources += &format!("-r {nth}.pcap ");
    }
    let lab = Lab::up(dir, "--keepers 1 --workers 2 --shards 16 --rules r.seine");
    lab.seine(&format!("ingest {sources}--wait")).exits(0);
    lab.equals_reference(&format!("{sources}--rules r.seine"));
    let alerts = lab.seine("alerts").records();
    Vec::from_iter(BTreeSet::from_iter(alerts.iter().map(|it| metadata(it, "rule")))).join(" ")
}

fn builtin(taps: &[Vec<Packet>]) -> String {
    raised(taps, "use builtin")
}

fn numbered(traffic: Traffic) -> Vec<Packet> {
    Vec::from_iter((1..).zip(traffic.packets).map(|(id, it)| Packet { fragment: [id, 0], ..it }))
}

/// As four taps show them, each so many routers and milliseconds after the last.
fn four_times(packets: &[Packet], hops: u8, late_ms: u64) -> [Vec<Packet>; 4] {
    [0, 1, 2, 3].map(|nth| {
        let after = |it: &Packet| it.after_ms + u64::from(nth) * late_ms;
        packets
            .iter()
            .map(|it| Packet { hops: nth * hops, after_ms: after(it), ..it.clone() })
            .collect()
    })
}

/// Each of 60 hosts gets these datagrams, and none answers.
fn to_many(is_v6: bool, step_ms: u64, datagrams: &[&str]) -> Vec<Packet> {
    let mut traffic = Traffic::every(step_ms);
    for host in 1..=60 {
        match is_v6 {
            true => traffic.between("2001:db8::7", &format!("2001:db8:1::{host}"), 10_001),
            false => traffic.between(CLIENT, &format!("198.51.100.{host}"), 10_001),
        };
        datagrams.iter().for_each(|data| _ = traffic.datagram(true, data.as_bytes()));
    }
    numbered(traffic)
}

#[test]
fn copies_of_a_probe_are_no_conversation() {
    for (is_v6, hops, late_ms) in [(false, 0, 50), (true, 1, 50), (true, 0, 1), (true, 0, 50)] {
        let taps = four_times(&to_many(is_v6, 10, &["probe"]), hops, late_ms);
        assert_eq!(builtin(&taps), "udp_sweep", "{is_v6} {hops} {late_ms}");
    }
    let mut acks = Traffic::every(10);
    (1..=40).for_each(|port| _ = acks.between(CLIENT, SERVER, port).segment(true, ACK, 0, ""));
    assert_eq!(builtin(&four_times(&acks.packets, 1, 0)), "port_scan");
    assert_eq!(builtin(&four_times(&acks.packets, 0, 50)), "port_scan");
}

#[test]
fn a_burst_of_acknowledgements_is_no_probe() {
    let mut acks = Traffic::every(0);
    for port in 1..=40 {
        acks.between(CLIENT, SERVER, port);
        (0..4).for_each(|nth| {
            acks.segment(true, ACK, 0, "").packets.last_mut().unwrap().body[10] = nth
        });
    }
    assert_eq!(builtin(&four_times(&acks.packets, 1, 0)), "");
}

#[test]
fn real_repeats_and_bursts_are_a_conversation() {
    let (alike, varied) = (["same"; 4], ["a", "b", "c", "d"]);
    for (is_v6, step_ms, datagrams) in [(false, 0, alike), (true, 20, alike), (true, 0, varied)] {
        let taps = four_times(&to_many(is_v6, step_ms, &datagrams), 1, 1);
        assert_eq!(builtin(&taps), "", "{is_v6} {step_ms}");
    }
}

#[test]
fn a_datagram_is_read_once_and_hides_no_other() {
    let rules = r#"
        template counting { table seen[addr]: counter within 60s }
        rule three { use counting  on datagram "get" port 7000 { seen[client].add()  if seen[client].count >= 3 { alert client } } }
        rule four { use counting  on datagram "get" port 7000 { seen[client].add()  if seen[client].count >= 4 { alert client } } }"#;
    // They have one length, checksum, ID and start.
    let mut traffic = Traffic::every(0);
    traffic.between(CLIENT, SERVER, 7000);
    (0..3).for_each(|nth| _ = traffic.datagram(true, format!("please get {nth}").as_bytes()));
    assert_eq!(raised(&four_times(&traffic.packets, 1, 10), rules), "three");
}

/// Each try has a connection of its own: its client, server and password, of which only "right" is.
fn logins(step_ms: u64, tries: impl IntoIterator<Item = (String, String, String)>) -> Vec<Packet> {
    let mut traffic = Traffic::every(step_ms);
    for (client, server, password) in tries {
        let verdict = if password == "right" { "230 In" } else { "530 No" };
        let first = traffic.packets.len();
        traffic.between(&client, &server, 21).connect().reply("220 Ready");
        traffic.ask("USER ann", "331 Password").ask(&format!("PASS {password}"), verdict);
        traffic.packets[first..].iter_mut().for_each(|it| shift(it, first as u32 * 1_000_003));
    }
    traffic.packets
}

fn shift(segment: &mut Packet, by: u32) {
    assert_eq!(segment.proto, TCP);
    for number in segment.body[4..12].as_chunks_mut().0 {
        *number = u32::from_be_bytes(*number).wrapping_add(by).to_be_bytes();
    }
}

/// Both sides of a NAT that gives the clients, or else the servers, other addresses.
fn around_a_nat(inside: Vec<Packet>, of_clients: bool, also: fn(&mut Packet)) -> [Vec<Packet>; 2] {
    let mut outside = inside.clone();
    for packet in &mut outside {
        let end = if packet.from_client == of_clients { &mut packet.src } else { &mut packet.dst };
        let IpAddr::V4(address) = end else { unreachable!() };
        *address = (address.to_bits() ^ 0x0f00_0000).into();
        also(packet);
    }
    [inside, outside]
}

const NATS: [fn(&mut Packet); 2] = [
    |packet| packet.body[if packet.from_client { 0 } else { 2 }] ^= 0x40,
    |packet| shift(packet, 77_000_000),
];

fn change_both(packet: &mut Packet) {
    NATS.iter().for_each(|nat| nat(packet));
}

fn tries_of_one(refused: u32) -> Vec<Packet> {
    let passwords = (0..refused).map(|nth| format!("wrong{nth}")).chain(["right".into()]);
    logins(100, passwords.map(|password| (CLIENT.into(), SERVER.into(), password)))
}

#[test]
fn typos_on_both_sides_of_a_nat_are_no_break_in() {
    for nat in [NATS[0], NATS[1], change_both] {
        assert_eq!(builtin(&around_a_nat(tries_of_one(9), true, nat)), "");
        assert_eq!(builtin(&around_a_nat(tries_of_one(10), true, nat)), "guess_succeeded");
    }
}

#[test]
fn guesses_on_both_sides_of_a_load_balancer_count_once() {
    let found =
        [19, 20].map(|refused| builtin(&around_a_nat(tries_of_one(refused), false, |_| {})));
    assert_eq!(found, ["guess_succeeded", "guess_succeeded password_guessing"]);
}

#[test]
fn so_do_those_of_a_subnet() {
    let of_subnet = |refused: u32| {
        let each = |nth| (format!("100.64.0.{}", nth % 8), SERVER.into(), format!("wrong{nth}"));
        builtin(&around_a_nat(logins(1, (0..refused).map(each)), false, |_| {}))
    };
    assert_eq!([39, 40].map(of_subnet), ["", "subnet_guessing"]);
}

#[test]
fn clients_on_both_sides_of_a_nat_count_once_though_they_share_passwords() {
    let of_clients = |clients: u32| {
        let each = |nth| (format!("100.64.{nth}.1"), SERVER.into(), format!("wrong{}", nth / 5));
        builtin(&around_a_nat(logins(1, (0..clients).map(each)), true, NATS[0]))
    };
    let found = [14, 19, 20].map(of_clients);
    assert_eq!(found, ["", "account_guessing", "account_guessing distributed_guessing"]);
}

/// Gives the nth packet of a capture an IPv4 ID, or TCP's timestamps.
type Stack = fn(u16, &mut Packet);

const PACKETS_OF_A_LOGIN: u16 = 8;

fn stamp(segment: &mut Packet, [own, echoed]: [u16; 2]) {
    let option = [0x0101_080a, own.into(), echoed.into()].map(u32::to_be_bytes);
    segment.body.splice(20..20, option.concat());
    segment.body[12] += 3 << 4;
}

/// Each five share a password, and come within 40 ms.
fn bots(count: u32, stack: Stack) -> Vec<Packet> {
    let each = |nth| (format!("100.64.{nth}.1"), SERVER.into(), format!("wrong{}", nth / 5));
    let mut packets = logins(1, (0..count).map(each));
    (0..).zip(&mut packets).for_each(|(nth, packet)| stack(nth, packet));
    packets
}

#[test]
fn a_nat_that_changes_ports_and_numbers_keeps_the_servers_ids_or_timestamps() {
    let stacks: [Stack; 3] = [
        |nth, packet| packet.fragment[0] = 1000 + nth,
        |nth, packet| stamp(packet, [nth, 7]),
        // The server's clock is slow.
        |nth, packet| stamp(packet, [7, nth]),
    ];
    for stack in stacks {
        let of_bots = |count| builtin(&around_a_nat(bots(count, stack), true, change_both));
        assert_eq!([14, 20].map(of_bots), ["", "account_guessing distributed_guessing"]);
    }
}

#[test]
fn bots_count_at_a_server_whose_ids_tell_nothing() {
    let stacks: [Stack; 3] = [
        |_, packet| packet.fragment[0] = 0,
        |_, packet| packet.fragment[0] = 777,
        |nth, packet| packet.fragment[0] = nth % PACKETS_OF_A_LOGIN,
    ];
    for stack in stacks {
        assert_eq!(builtin(&[bots(15, stack)]), "account_guessing");
    }
    assert_eq!(builtin(&[bots(25, |_, packet| stamp(packet, [7, 7]))]), "account_guessing");
}

#[test]
#[should_panic(expected = "they pass for twice as many")]
fn known_issue_such_a_nat_doubles_the_clients_of_a_server_with_neither() {
    let taps = around_a_nat(bots(14, |_, _| {}), true, change_both);
    assert_eq!(builtin(&taps), "", "they pass for twice as many");
}

#[test]
#[should_panic(expected = "they pass for twice as many")]
fn known_issue_a_balancer_doubles_the_misses_behind_it() {
    let mut tries = Traffic::every(10);
    for host in 1..=13 {
        tries.between(CLIENT, &format!("198.51.100.{host}"), 22).segment(true, SYN, 0, "");
    }
    let taps = around_a_nat(tries.packets, false, |_| {});
    assert_eq!(builtin(&taps), "", "they pass for twice as many");
}

#[test]
#[should_panic(expected = "they pass for a conversation")]
fn known_issue_late_copies_in_one_source_hide_a_sweep_over_ipv6() {
    let merged = four_times(&to_many(true, 10, &["probe"]), 0, 50).concat();
    assert_eq!(builtin(&[merged]), "udp_sweep", "they pass for a conversation");
}

#[test]
fn refused_quic_is_no_sweep_if_its_servers_are_reached_by_tcp_before_or_after() {
    let with_tcp = |subnet: &str, tcp_at_ms: u64| {
        let mut traffic = Traffic::every(0);
        for host in 1..=200 {
            traffic.now_ms = host * 50 + 5000;
            traffic.between(CLIENT, &format!("198.51.100.{host}"), 443).datagram(true, b"hello");
            let headers = [
                [3, 3, 0, 0],
                [0; 4],
                [0x45, 0, 0, 33],
                [0; 4],
                [60, 17, 0, 0],
                [100, 64, 0, 7],
                [198, 51, 100, host as u8],
            ];
            let refusal = [headers.as_flattened(), &traffic.packets.last().unwrap().body].concat();
            traffic.send(false, ICMP, refusal).now_ms = host * 50 + tcp_at_ms;
            traffic.between(CLIENT, &format!("{subnet}.{host}"), 443).connect();
        }
        builtin(&four_times(&traffic.packets, 1, 0))
    };
    assert_eq!([0, 4990, 5010].map(|ms| with_tcp("198.51.100", ms)), [""; 3]);
    assert_eq!(with_tcp("198.51.101", 5010), "udp_sweep");
}
