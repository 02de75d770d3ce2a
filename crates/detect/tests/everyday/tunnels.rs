//! A search for open tunnels names the scanner, and none of the hosts that its packets claim to be.

use std::net::{IpAddr, Ipv6Addr};

use seine_model::tcp::SYN;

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
    let mut scene = Scene::listing(&format!("{SCANNER}/32"));
    for nth in 0..40 {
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
    let probes: [fn(IpAddr, IpAddr) -> Vec<u8>; 4] = [
        |scanner, target| ip(target, scanner, 1, &[8, 0, 0, 0, 0, 1, 0, 1]),
        |scanner, target| tcp((target, 45_000), (scanner, 80), (1, 0), SYN, b""),
        |scanner, target| datagram(after(target, 1), scanner),
        |scanner, target| datagram(target, after(scanner, 1)),
    ];
    for probe in probes {
        assert_eq!(swept([SCANNER, TARGETS], GRE, probe), ["tunnel_sweep 203.0.113.66"]);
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
    let by_tcp = [IN_IP, GRE, GRETAP, VXLAN, ERSPAN].map(|tunnel| (tunnel, stranger, true));
    let others = [(VXLAN, collector, true), (VXLAN, stranger, false), (ERSPAN, collector, false)];
    for (tunnel, scanner, is_tcp) in by_tcp.into_iter().chain(others) {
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
