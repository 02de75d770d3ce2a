//! A search for open tunnels names the scanner, and none of the hosts that its packets claim to be.

use std::net::{IpAddr, Ipv6Addr};

use seine_model::tcp::{ACK, SYN};
use seine_rules::Tier;

use crate::scene::{NOBODY, Scene, addr, after, ip, tcp, udp};

/// Wraps an IP packet between two ends.
type Tunnel = fn(IpAddr, IpAddr, &[u8]) -> Vec<u8>;

fn ether_type(packet: &[u8]) -> &'static [u8] {
    if packet[0] >> 4 == 4 { b"\x08\0" } else { b"\x86\xdd" }
}

fn framed(packet: &[u8]) -> Vec<u8> {
    [&[2; 12], ether_type(packet), packet].concat()
}

const IN_IP: Tunnel =
    |from, to, inner| ip(from, to, if inner[0] >> 4 == 4 { 4 } else { 41 }, inner);
const GRE: Tunnel =
    |from, to, inner| ip(from, to, 47, &[&[0, 0], ether_type(inner), inner].concat());
const GTP: Tunnel = |from, to, inner| {
    udp(
        (from, 2152),
        (to, 2152),
        &[&[0x30, 0xff, 0, inner.len() as u8, 0, 0, 0, 1], inner].concat(),
    )
};
const GRETAP: Tunnel =
    |from, to, inner| ip(from, to, 47, &[b"\0\0\x65\x58", &*framed(inner)].concat());
const VXLAN: Tunnel = |from, to, inner| {
    udp((from, 50_000), (to, 4789), &[&[8, 0, 0, 0, 0, 0, 1, 0], &*framed(inner)].concat())
};
const ERSPAN: Tunnel =
    |from, to, inner| ip(from, to, 47, &[b"\0\0\x88\xbe", &*framed(inner)].concat());

const SCANNER: &str = "203.0.113.66";
const TARGETS: &str = "198.18.0.1";

/// Who is named for a listed scanner's 40 probes. `inner` takes the scanner and a target.
fn swept(
    [scanner, first]: [&str; 2],
    tunnel: Tunnel,
    inner: impl Fn(IpAddr, IpAddr) -> Vec<u8>,
) -> Vec<String> {
    swept_wide(40, [scanner, first], tunnel, inner)
}

fn swept_wide(
    targets: u32,
    [scanner, first]: [&str; 2],
    tunnel: Tunnel,
    inner: impl Fn(IpAddr, IpAddr) -> Vec<u8>,
) -> Vec<String> {
    let mut scene = Scene::listing(&format!("{SCANNER}/32"));
    for nth in 0..targets {
        let (scanner, target) = (addr(scanner), after(addr(first), nth * 300));
        scene.at(nth * 10, tunnel(scanner, target, &inner(scanner, target)));
    }
    scene.named()
}

fn datagram(from: IpAddr, to: IpAddr) -> Vec<u8> {
    udp((from, 45_000), (to, 53), b"probe")
}

#[test]
fn in_any_tunnel_and_family() {
    for hosts in [[SCANNER, TARGETS], ["2001:db8::66", "3fff::1"]] {
        for tunnel in [IN_IP, GRE, GTP, GRETAP, VXLAN] {
            let named = swept(hosts, tunnel, |scanner, target| datagram(target, scanner));
            assert_eq!(named, [format!("tunnel_sweep {}", hosts[0])]);
        }
    }
}

#[test]
fn with_any_probe_and_forged_source() {
    let probes: [fn(IpAddr, IpAddr) -> Vec<u8>; 5] = [
        |scanner, _| datagram(addr("192.0.2.99"), scanner),
        |scanner, target| ip(target, scanner, 1, &[8, 0, 0, 0, 0, 1, 0, 1]),
        |scanner, target| tcp((target, 45_000), (scanner, 80), (1, 0), SYN, b""),
        |scanner, target| datagram(after(target, 1), scanner),
        |scanner, target| datagram(target, after(scanner, 1)),
    ];
    for (probe, tunnel) in probes.into_iter().flat_map(|it| [(it, GRE), (it, VXLAN)]) {
        assert_eq!(swept([SCANNER, TARGETS], tunnel, probe), ["tunnel_sweep 203.0.113.66"]);
    }
}

#[test]
fn from_one_family_into_the_other() {
    let bits = |host: IpAddr| match host {
        IpAddr::V4(host) => u128::from(host.to_bits()),
        IpAddr::V6(host) => host.to_bits(),
    };
    let forms: [fn(u128) -> u128; 2] = [|v4| 0x2002 << 112 | v4 << 80 | 1, |v4| 0xffff << 32 | v4];
    for form in forms {
        let six_in_four = |_, target| {
            datagram(Ipv6Addr::from_bits(form(bits(target))).into(), addr("2001:db8::66"))
        };
        assert_eq!(swept([SCANNER, TARGETS], IN_IP, six_in_four), ["tunnel_sweep 203.0.113.66"]);
    }
    let four_in_six =
        |_, target| datagram(after(addr("0.0.0.0"), bits(target) as u32), addr(SCANNER));
    let named = swept(["2001:db8::66", "3fff::198.18.0.1"], IN_IP, four_in_six);
    assert_eq!(named, ["tunnel_sweep 2001:db8::66"]);
}

#[test]
fn a_hubs_keep_alives_and_traffic_are_no_search() {
    let hub = ["192.0.2.1", TARGETS];
    assert_eq!(swept(hub, GRE, |hub, spoke| ip(spoke, hub, 47, &[0; 4])), NOBODY);
    assert_eq!(swept(hub, GRE, |hub, _| datagram(hub, hub)), NOBODY);
    assert_eq!(swept(hub, IN_IP, |hub, _| datagram(hub, addr("192.0.2.80"))), NOBODY);
}

#[test]
fn a_host_may_mirror_the_scan_that_it_gets() {
    let (host, collector, stranger) = (addr("10.0.0.5"), addr("10.0.0.9"), addr(SCANNER));
    let ways = [(stranger, true), (stranger, false), (collector, true), (collector, false)];
    let tunnels = [IN_IP, GRE, GRETAP, VXLAN, ERSPAN];
    for (tunnel, (scanner, is_tcp)) in tunnels.into_iter().flat_map(|it| ways.map(|way| (it, way)))
    {
        let mut scene = Scene::new();
        for port in 1..100 {
            let (from, to) = ((scanner, 45_000), (host, port));
            let probe = if is_tcp { tcp(from, to, (1, 0), SYN, b"") } else { udp(from, to, b"") };
            scene.at(port.into(), tunnel(host, collector, &probe));
        }
        let rule = if is_tcp { "port_scan" } else { "udp_port_scan" };
        assert_eq!(scene.named(), [format!("{rule} {scanner}")]);
    }
}

#[test]
fn tunnels_within_one_host_are_opened() {
    let (mut scene, host) = (Scene::listing(&format!("{SCANNER}/32")), addr("127.0.0.1"));
    let inner = VXLAN(host, host, &datagram(addr("10.0.0.5"), addr(SCANNER)));
    assert_eq!(scene.at(0, GRE(host, host, &inner)).named(), ["listed_contact 10.0.0.5"]);
}

#[test]
fn a_host_that_mirrors_itself_is_seen_to_get_its_answers() {
    let (host, collector) = (addr("10.0.0.5"), addr("10.0.0.9"));
    for tunnel in [IN_IP, GRE, GRETAP, VXLAN] {
        let mut scene = Scene::new();
        for nth in 0..200 {
            let (peer, ms) = (after(addr(TARGETS), nth), nth * 10);
            let ping = |from, to, kind| ip(from, to, 1, &[kind, 0, 0, 0, 0, 1, 0, 1]);
            let (own, other) = ((host, 45_000), (peer, 161));
            let asked = [ping(host, peer, 8), udp(own, other, b"ask")];
            let answered = [ping(peer, host, 0), udp(other, own, b"say")];
            for (ms, packet) in [ms, ms, ms + 5, ms + 5].into_iter().zip([asked, answered].concat())
            {
                scene.at(ms, tunnel(host, collector, &packet));
            }
        }
        assert_eq!(scene.named(), NOBODY);
    }
}

/// An inner source that says nothing of the target.
fn forged(target: IpAddr) -> IpAddr {
    after(
        addr("100.200.0.1"),
        target.to_string().bytes().fold(0, |sum, it| (sum * 31 + u32::from(it)) % 60_013),
    )
}

#[test]
fn with_inner_addresses_that_are_unrelated() {
    let probes: [fn(IpAddr, IpAddr) -> Vec<u8>; 2] = [
        |_, target| datagram(forged(target), addr(SCANNER)),
        |_, target| ip(forged(target), addr(SCANNER), 1, &[8, 0, 0, 0, 0, 1, 0, 1]),
    ];
    for hosts in [["192.0.2.66", TARGETS], ["2001:db8::66", "3fff::1"]] {
        let sweep = format!("tunnel_sweep {}", hosts[0]);
        for (probe, tunnel) in
            probes.into_iter().flat_map(|it| [IN_IP, GRE, GTP, VXLAN].map(|by| (it, by)))
        {
            assert_eq!(swept_wide(200, hosts, tunnel, probe), [&*sweep]);
        }
        // A SYN is reported at once, so the first two are forged packets like any other.
        let syn = |_, target| tcp((forged(target), 45_000), (addr(SCANNER), 80), (1, 0), SYN, b"");
        let named = swept_wide(200, hosts, VXLAN, syn);
        assert!(named.len() == 3 && named.contains(&sweep), "{named:?}");
    }
}

#[test]
fn with_one_unrelated_inner_flow_for_all_targets() {
    let probes: [fn(IpAddr, IpAddr) -> Vec<u8>; 3] = [
        |_, _| datagram(addr("100.200.0.1"), addr("192.0.2.80")),
        |_, _| ip(addr("100.200.0.1"), addr("192.0.2.80"), 1, &[8, 0, 0, 0, 0, 1, 0, 1]),
        |_, _| tcp((addr("100.200.0.1"), 45_000), (addr("192.0.2.80"), 80), (1, 0), SYN, b""),
    ];
    for (probe, tunnel) in probes.into_iter().flat_map(|it| [(it, GRE), (it, VXLAN)]) {
        assert_eq!(
            swept_wide(200, [SCANNER, TARGETS], tunnel, probe),
            ["tunnel_sweep 203.0.113.66"]
        );
    }
}

#[test]
fn an_overlay_that_floods_a_broadcast_to_all_its_ends_is_no_search() {
    for (from, to) in
        [("10.1.0.7", "10.1.0.255"), ("10.1.0.7", "224.0.0.251"), ("fe80::7", "ff02::fb")]
    {
        let announcement = |_, _| udp((addr(from), 5353), (addr(to), 5353), b"here");
        assert_eq!(swept_wide(500, ["192.0.2.1", TARGETS], VXLAN, announcement), NOBODY, "{to}");
    }
}

#[test]
fn a_balancer_or_a_hub_whose_tries_get_no_answer_is_no_search() {
    let (sender, rng) = (addr("192.0.2.1"), &mut fastrand::Rng::with_seed(1));
    for (is_hub, tunnels) in [(false, 100), (false, 1000), (true, 3000)] {
        let mut scene = Scene::new();
        for nth in 0..3000 {
            let at = if tunnels == 1000 { rng.u32(..tunnels) } else { nth % tunnels };
            let to = after(addr("10.128.0.1"), if is_hub { at } else { 0 });
            let inner = udp((after(addr(TARGETS), nth * 300), 45_000), (to, 514), b"log");
            scene.at(nth * 10, IN_IP(sender, after(addr("10.9.0.1"), at), &inner));
        }
        assert_eq!(scene.named(), NOBODY, "{tunnels}");
    }
}

#[test]
fn clients_that_reach_a_listed_address_behind_a_balancer_are_named() {
    let (mut scene, listed) = (Scene::listing(&format!("{SCANNER}/32")), (addr(SCANNER), 4444));
    for nth in 0..6 {
        let (client, backend) = ((after(addr(TARGETS), nth), 45_000), after(addr("10.9.0.1"), nth));
        let wrap = |packet: Vec<u8>| IN_IP(addr("192.0.2.1"), backend, &packet);
        if nth % 2 == 0 {
            scene.at(nth * 20, wrap(tcp(client, listed, (1, 0), SYN, b"")));
            scene.at(nth * 20 + 5, tcp(listed, client, (7, 2), SYN | ACK, b""));
            scene.at(nth * 20 + 9, wrap(tcp(client, listed, (2, 8), ACK, b"hello")));
        } else {
            scene.at(nth * 20, wrap(udp(client, listed, b"ask")));
            scene.at(nth * 20 + 5, udp(listed, client, b"say"));
        }
    }
    assert_eq!(scene.named(), [1, 2, 3, 4, 5, 6].map(|it| format!("listed_contact 198.18.0.{it}")));
}

/// They are reported by the shard of the inner hosts.
#[test]
fn a_tunnels_ends_are_no_pair_for_the_compiler() {
    let mut rules = Scene::new().rules;
    let own = "rule own { table seen[addr, addr]: counter within 1m
        on tunnel_probed { seen[client, server].add() if seen[client, server].count >= 2 { alert client saying \"again\" } } }";
    rules.files.push(("own.seine".into(), own.into()));
    let mut tables = seine_rules::Program::compile(&rules).unwrap().explain();
    tables.retain(|it| it.state != "fired");
    let tiers = |rule| Vec::from_iter(tables.iter().filter(|it| it.rule == rule).map(|it| it.tier));
    assert_eq!([tiers("tunnel_sweep"), tiers("own")].concat(), [Tier::Keyed; 5]);
}
