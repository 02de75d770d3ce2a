//! Link layers, IP and tunnels.

use seine_capture::{Frame, Headers, Source, Zones, link};
use seine_model::{Addr, Packet, Route, SECOND, Stamp, Time, Tunnel, proto, tcp::ACK};

use crate::build::*;

fn inner() -> Vec<u8> {
    ipv4(6, &tcp(80, 7, b"hello"))
}

/// [`inner`] under every link layer and in every tunnel.
pub fn wrappings() -> Vec<(&'static str, u16, Vec<u8>)> {
    let ip = inner();
    let eth = ethernet(0x0800, &ip);
    let on_ethernet = |kind, head: &[u8], body: &[u8]| ethernet(kind, &join![head, body]);
    let in_ip = |proto, head: &[u8], body: &[u8]| outer_ipv4(proto, &join![head, body]);
    let in_udp =
        |port, head: &[u8], body: &[u8]| in_ip(17, &udp(50_000, port, &join![head, body]), &[]);
    let label = [0, 1, 1, 64];
    let with_mac = |mac: [u8; 6], frame: &[u8]| join![mac, frame[6..]];
    let pseudowire = |frame: &[u8]| on_ethernet(0x8847, &label, frame);
    let tagged = on_ethernet(0x8100, &[0, 5, 8, 0], &ip);
    let pppoe = on_ethernet(0x8864, &[0x11, 0, 0, 1, 0, 47, 0, 0x21], &ip);
    let nsh = |protocol| join![[0x0f, 0xc6, 1, protocol, 0, 0, 9, 255], [7; 16]];
    let ppp = join![[0xff, 3, 0, 0x21], ip];
    let ethernet_frames = [
        ("FabricPath", on_ethernet(0x8903, &[0, 0x60], &join![tagged, [9; 4]])),
        ("TRILL", on_ethernet(0x22f3, &[0, 0x49, 0, 1, 0, 2, 0, 0, 0, 0], &tagged)),
        ("Cisco metadata", on_ethernet(0x8909, &[1, 1, 0, 1, 0, 9, 8, 0], &ip)),
        ("Cisco timestamp", on_ethernet(0x8988, &[1, 2, 3, 4, 5, 6, 8, 0], &ip)),
        (
            "ISL",
            with_mac(
                [1, 0, 0x0c, 0, 0, 0],
                &on_ethernet(
                    75,
                    &[0xaa, 0xaa, 3, 0, 0, 0x0c, 0, 10, 0, 0, 0, 0],
                    &join![eth, [0; 4]],
                ),
            ),
        ),
        (
            "MACsec, signed only",
            on_ethernet(0x88e5, &join![[0x20, 0, 0, 0, 0, 1], [3; 8], [8, 0]], &join![ip, [9; 16]]),
        ),
        ("NSH", on_ethernet(0x894f, &nsh(1), &ip)),
        ("NSH, no metadata", on_ethernet(0x894f, &[0x0f, 0xc2, 2, 3, 0, 0, 9, 255], &eth)),
        ("bare pseudowire, like IPv4", pseudowire(&with_mac([0x45, 0, 0, 50, 0, 0], &eth))),
        ("bare pseudowire, like IPv6", pseudowire(&with_mac([0x64, 1, 2, 3, 4, 5], &tagged))),
        ("bare pseudowire, like a control word", pseudowire(&with_mac([0; 6], &pppoe))),
        (
            "bare pseudowire with labels",
            pseudowire(&with_mac([0x4c; 6], &on_ethernet(0x8847, &label, &ip))),
        ),
        ("pseudowire with PPPoE", pseudowire(&join![[0; 4], pppoe])),
        ("padding", join![eth, [0; 9]]),
        ("VLAN", on_ethernet(0x8100, &[0, 5, 8, 0], &ip)),
        ("QinQ", on_ethernet(0x88a8, &[0, 5, 0x81, 0, 0, 6, 8, 0], &ip)),
        ("QinQ, 0x8200", on_ethernet(0x8200, &[0, 5, 0x81, 0, 0, 6, 8, 0], &ip)),
        ("Arista, 64 bits", on_ethernet(0xd28b, &join![[0, 1, 0, 0x10], [9; 8], [8, 0]], &ip)),
        ("Arista's R3", on_ethernet(0xd28b, &join![[0, 1, 0, 0x11], [9; 8], [8, 0]], &ip)),
        ("Arista, 48 bits", on_ethernet(0xd28b, &join![[0, 1, 1, 0x20], [9; 6], [8, 0]], &ip)),
        ("802.1ah", on_ethernet(0x88e7, &[0, 0, 0, 9], &eth)),
        ("VN-Tag", on_ethernet(0x8926, &[0, 0, 0, 9, 8, 0], &ip)),
        ("E-Tag", on_ethernet(0x893f, &[0, 0, 0, 9, 0, 0, 8, 0], &ip)),
        ("SNAP", on_ethernet(53, &[0xaa, 0xaa, 3, 0, 0, 0, 8, 0], &ip)),
        ("MPLS", on_ethernet(0x8847, &join![[0, 1, 0, 64], label], &ip)),
        ("pseudowire", on_ethernet(0x8847, &join![label, [0; 4]], &eth)),
        ("bare pseudowire", on_ethernet(0x8847, &label, &eth)),
        ("PPPoE", on_ethernet(0x8864, &[0x11, 0, 0, 1, 0, 47, 0, 0x21], &ip)),
        ("PPPoE, compressed", on_ethernet(0x8864, &[0x11, 0, 0, 1, 0, 46, 0x21], &ip)),
    ];
    let tunnels = [
        ("L2TPv2", in_udp(1701, &[0, 2, 0, 7, 0, 9], &ppp)),
        (
            "L2TPv2, all options",
            in_udp(1701, &[0x4b, 2, 0, 62, 0, 7, 0, 9, 0, 1, 0, 0, 0, 2, 0, 0, 0x21], &ip),
        ),
        ("L2TPv2, an answer", in_ip(17, &udp(1701, 37_008, &join![[0, 2, 0, 7, 0, 9], ppp]), &[])),
        ("L2TPv2, multilink", in_udp(1701, &[0, 2, 0, 7, 0, 9, 0, 0x3d, 0xc0, 0, 0, 1, 0x21], &ip)),
        ("L2TPv2, bridged", in_udp(1701, &[0, 2, 0, 7, 0, 9, 0, 0x31, 0, 1], &eth)),
        ("L2TPv3", in_ip(115, &[0, 0, 0, 9], &eth)),
        (
            "L2TPv3, cookie and sublayer",
            in_ip(115, &join![[0, 0, 0, 9], [0xc7; 8], [0x40, 0, 0, 1]], &tagged),
        ),
        ("L2TPv3 in UDP", in_udp(1701, &[0, 3, 0, 0, 0, 0, 0, 9, 0, 0, 0, 0], &eth)),
        ("L2TPv3, PPP", in_ip(115, &[0, 0, 0, 9, 1, 2, 3, 4], &ppp)),
        ("L2TPv3, HDLC", in_ip(115, &[0, 0, 0, 9, 0x0f, 0, 0x86, 0xdd], &ipv6(4, &ip))),
        ("TZSP", in_udp(37_008, &[1, 0, 0, 1, 1], &eth)),
        (
            "TZSP, tags",
            in_udp(37_008, &[1, 0, 0, 1, 0, 40, 4, 0, 0, 1, 1, 41, 2, 0, 59, 0, 1], &eth),
        ),
        ("Jmirror", in_udp(30_030, &[0, 0, 1, 1, 0, 0, 0, 7], &ip)),
        ("Jmirror, PPP", in_udp(30_030, &[0, 0, 1, 1, 0, 0, 0, 7, 0xff, 3, 0, 0x21], &ip)),
        ("HP ERM", in_udp(7932, &[0, 0, 0, 0, 0, 0, 0, 0, 0x45, 0, 0x0a, 0x80], &eth)),
        ("EtherIP", in_ip(97, &[0x30, 0], &eth)),
        ("NSH in GRE", in_ip(47, &join![[0, 0, 0x89, 0x4f], nsh(3)], &eth)),
        ("NSH in GPE", in_udp(4790, &join![[0x0c, 0, 0, 4, 0, 0, 1, 0], nsh(1)], &ip)),
        ("NSH in Geneve", in_udp(6081, &join![[0, 0, 0x89, 0x4f, 0, 0, 1, 0], nsh(1)], &ip)),
        ("NSH in UDP", in_udp(6633, &nsh(1), &ip)),
        ("NSH in IP", ipv6(145, &join![nsh(1), ip])),
        ("MPLS in GPE", in_udp(4790, &join![[0x0c, 0, 0, 5, 0, 0, 1, 0], label], &ip)),
        ("GPE on VXLAN's port", in_udp(4789, &[0x0c, 0, 0, 1, 0, 0, 1, 0], &ip)),
        ("VXLAN, reserved bits", in_udp(4789, &[0xff, 0xff, 0xff, 1, 0, 0, 1, 0xff], &eth)),
        ("GTP-U, Ethernet", in_udp(2152, &[0x30, 0xff, 0, 59, 0, 0, 0, 1], &eth)),
        ("SRv6", ipv6(43, &join![[4, 2, 4, 0, 0, 0, 0, 0], [9; 16], ip])),
        ("SRv6, early Ethernet", ipv6(43, &join![[59, 2, 4, 0, 0, 0, 0, 0], [9; 16], eth])),
        ("4in4", in_ip(4, &[], &ip)),
        ("4in6", ipv6(4, &ip)),
        ("4in6in4", in_ip(41, &[], &ipv6(60, &join![[4, 0, 4, 1, 4, 1, 1, 0], ip]))),
        ("Ethernet in IP", ipv6(143, &eth)),
        ("MPLS in IP", in_ip(137, &label, &ip)),
        ("GRE", in_ip(47, &[0, 0, 8, 0], &ip)),
        ("GRE, all options", in_ip(47, &join![[0xb0, 0, 8, 0], [1; 12]], &ip)),
        (
            "GRE, routed",
            in_ip(47, &join![[0x40, 0, 8, 0], [0; 4], [8, 0, 0, 4], [1; 4], [0; 4]], &ip),
        ),
        ("NVGRE", in_ip(47, &[0x20, 0, 0x65, 0x58, 0, 0, 9, 1], &eth)),
        (
            "PPTP",
            in_ip(47, &join![[0x30, 0x81, 0x88, 0x0b, 0, 49], [0; 10], [0xff, 3, 0, 0x21]], &ip),
        ),
        ("ERSPAN I", in_ip(47, &[0, 0, 0x88, 0xbe], &eth)),
        ("ERSPAN II", in_ip(47, &join![[0x10, 0, 0x88, 0xbe], [0; 4], [0x10], [0; 7]], &eth)),
        ("ERSPAN III", in_ip(47, &join![[0, 0, 0x22, 0xeb, 0x20], [0; 10], [1], [0; 8]], &eth)),
        ("GRE in UDP", in_udp(4754, &[0, 0, 8, 0], &ip)),
        ("MPLS in UDP", in_udp(6635, &label, &ip)),
        ("VXLAN", vxlan(1, &ip)),
        ("VXLAN in VXLAN", vxlan(2, &vxlan(1, &ip))),
        ("VXLAN-GPE", in_udp(4790, &[0x0c, 0, 0, 1, 0, 0, 1, 0], &ip)),
        ("Geneve", in_udp(6081, &[1, 0, 0x65, 0x58, 0, 0, 1, 0, 1, 2, 3, 0], &eth)),
        ("GTP-U", in_udp(2152, &[0x30, 0xff, 0, 45, 0, 0, 0, 1], &ip)),
        ("GTP-U, sequence", in_udp(2152, &[0x32, 0xff, 0, 49, 0, 0, 0, 1, 0, 1, 0, 0x85], &ip)),
        (
            "GTP-U, 5G",
            in_udp(2152, &[0x34, 0xff, 0, 53, 0, 0, 0, 1, 0, 0, 0, 0x85, 1, 0, 9, 0], &ip),
        ),
    ];
    let mut all = vec![
        (
            "NFLOG",
            link::NFLOG,
            join![
                [2, 0, 0, 1, 8, 0, 1, 0, 0, 0, 3, 0, 5, 0, 10, 0, 0, 0, 0, 0, 49, 0, 9, 0],
                ip,
                [0; 3]
            ],
        ),
        (
            "NFLOG, big-endian bridge",
            link::NFLOG,
            join![[7, 0, 0, 1, 0, 8, 0, 1, 8, 0, 2, 0, 0, 49, 0, 9], ip, [0; 3]],
        ),
        ("raw", link::RAW, ip.clone()),
        ("null", link::NULL, join![[2, 0, 0, 0], ip]),
        ("loop", link::LOOP, join![[0, 0, 0, 2], ip]),
        ("SLL", link::SLL, join![[0; 14], [8, 0], ip]),
        ("SLL2", link::SLL2, join![[8, 0], [0; 18], ip]),
        ("PPP", link::PPP, join![[0xff, 3, 0, 0x21], ip]),
        ("Junos", link::JUNIPER_ETHERNET, join![b"MGC", [0x81, 0, 3, 3, 1, 1], eth]),
        ("Junos, no link header", link::JUNIPER_ETHERNET, join![b"MGC", [3, 2, 0, 0, 0], ip]),
        ("Junos, PPP", link::JUNIPER_PPP, join![b"MGC", [0], ppp]),
        ("ERF", link::ERF, join![[0; 8], [2, 4, 0, 80, 0, 0, 0, 63], [0; 2], eth, [9; 4]]),
        (
            "ERF, extended",
            link::ERF,
            join![[0; 8], [0x96, 4, 0, 80, 0, 0, 0, 45], [0x90; 8], [1; 8], ip],
        ),
        ("ERF, SONET", link::ERF, join![[0; 8], [1, 4, 0, 80, 0, 0, 0, 49], ppp]),
        ("Cisco HDLC", link::CISCO_HDLC, join![[0x0f, 0, 8, 0], ip]),
    ];
    all.extend(ethernet_frames.map(|(name, data)| (name, link::ETHERNET, data)));
    all.extend(tunnels.map(|(name, ip)| {
        (name, link::ETHERNET, ethernet(if ip[0] >> 4 == 4 { 0x0800 } else { 0x86dd }, &ip))
    }));
    all
}

#[test]
fn every_wrapping_gives_the_same_packet() {
    let expected = Packet {
        stamp: Stamp { time: SECOND, source: 0, tie: 0 },
        src: CLIENT,
        dst: SERVER,
        proto: proto::TCP,
        src_port: 40_000,
        dst_port: 80,
        flags: ACK,
        seq: 7,
        len: 5,
        ip_len: 45,
        payload: b"hello",
        ..Packet::default()
    };
    let mut first = None;
    for (name, link, data) in wrappings() {
        let (mut source, frame) = (Source::default(), frame(link, &data));
        assert_eq!(source.peek_pair(&frame), Some((CLIENT, SERVER)), "{name}");
        let packet = source.accept(&frame, SECOND).1.unwrap();
        assert_eq!((packet.ttl, packet.ack()), (64, Some(0)), "{name}");
        let (tcp_header, route) = Default::default();
        let expected = Packet { fingerprint: *first.get_or_insert(packet.fingerprint), ..expected };
        assert_eq!(Packet { ttl: 0, tcp_header, route, ..packet }, expected, "{name}");
        assert_eq!((source.counts().ip_frames, frame.has_ip()), (1, true), "{name}");
    }
}

#[test]
fn columns_find_what_the_general_path_does_with_any_bit_flipped_and_at_any_length() {
    let (mut headers, mut plain) = (Headers::new(), 0);
    let shims: [(u16, &[u8]); 5] = [
        (0, &[]),
        (0x8100, &[0, 5]),
        (0x88a8, &[0, 5, 0x81, 0, 0, 6]),
        (0x8847, &[0, 1, 0, 64, 0, 1, 1, 64]),
        (0x8100, &[0, 5, 0x88, 0x47, 0, 1, 0, 64, 0, 1, 0, 64, 0, 1, 1, 64]),
    ];
    let transports = [(6, tcp(80, 7, b"hello")), (17, udp(50_000, 4788, b"hello, world"))];
    let packets = transports.iter().flat_map(|(proto, segment)| {
        [(0x0800_u16, ipv4(*proto, segment)), (0x86dd, ipv6(*proto, segment))]
    });
    for (kind, ip) in packets {
        for (first, shim) in shims {
            let whole = match (first, shim.len() % 4) {
                (0, _) => ethernet(kind, &ip),
                (_, 0) => ethernet(first, &join![shim, ip]),
                _ => ethernet(first, &join![shim, kind.to_be_bytes(), ip]),
            };
            let mut captured =
                Vec::from_iter((0..=whole.len()).rev().map(|len| whole[..len].to_vec()));
            for bit in 0..8 * whole.len() {
                captured.push(whole.clone());
                captured.last_mut().unwrap()[bit / 8] ^= 1 << (bit % 8);
            }
            let wire_len = whole.len() as u32;
            let frames = Vec::from_iter(captured.iter().map(|data| Frame {
                time: SECOND,
                link: link::ETHERNET,
                data,
                wire_len,
                next_time: None,
            }));
            for (number, burst) in frames.chunks(64).enumerate() {
                let mut source = Source::new(Zones::Vlan);
                source.accept_burst(burst, &mut headers);
                assert!(number > 0 || headers.plain.has(0), "{whole:x?} is plain");
                for place in headers.plain {
                    let (frame, stamp) = (&burst[place], headers.stamp(place));
                    assert_eq!(Some(headers.packet(place, frame)), source.decode(frame, stamp));
                    plain += 1;
                }
            }
        }
    }
    assert!(plain > 10_000, "{plain}");
}

#[test]
fn ipv6_extension_headers_are_skipped() {
    let hop_by_hop = [43, 0, 1, 4, 0, 0, 0, 0];
    let routing = join![[44, 2], [0; 22]];
    let atomic_fragment = [51, 0, 0, 0, 0, 0, 0, 9];
    let authentication = join![[17, 4], [0; 22]];
    let ip =
        ipv6(0, &join![hop_by_hop, routing, atomic_fragment, authentication, udp(1, 53, b"x")]);
    let mut source = Source::default();
    let packet = accept(&mut source, 1, &ip).unwrap();
    assert_eq!((packet.src, packet.dst_port, packet.payload), (CLIENT_V6, 53, &b"x"[..]));
    assert_eq!(packet.fragment, None);
}

#[test]
fn a_routing_header_names_no_tunnels_receiver() {
    let routed =
        |next, left, body: &[u8]| ipv6(43, &join![[next, 2, 4, left, 0, 0, 0, 0], [9; 16], body]);
    let route = |ip: &[u8]| accept(&mut Source::default(), 1, ip).unwrap().route;
    let last = Addr::v6([9; 16]);
    let back = |from| Route::DIRECT.through(from, CLIENT_V6).0[0];
    assert!(route(&routed(4, 0, &inner())).0[0].is_opposite_to(back(SERVER_V6)));
    let redirected = route(&routed(4, 1, &inner())).0;
    assert!([last, SERVER_V6].iter().all(|it| !redirected[0].is_opposite_to(back(*it))));
    assert_eq!((redirected[0].0, redirected[1]), (Tunnel::site(CLIENT_V6), Tunnel::NONE));
    assert_eq!(route(&outer_ipv4(41, &routed(4, 1, &inner()))).0[1], redirected[0]);
    assert_eq!(route(&routed(6, 1, &tcp(80, 7, b"hello"))), Route::DIRECT);

    let (whole, mut source) = (udp(50_000, 4789, &vxlan(1, &inner())[28..]), Source::default());
    let [first, second] = [([0, 1], &whole[..72]), ([0, 72], &whole[72..])]
        .map(|(offset, part)| routed(44, 1, &join![[17, 0], offset, [0, 0, 0, 7], part]));
    accept(&mut source, 1, &first);
    assert_eq!(accept(&mut source, 2, &second).unwrap().route.0, redirected);
}

#[test]
fn a_snapped_packet_keeps_its_length() {
    let mut ip = ipv4(6, &tcp(80, 7, &[1; 112]));
    ip[32] = 0x80;
    for (snap, captured) in [(60, 8), (44, 0), (34, 0)] {
        let mut source = Source::default();
        let packet = accept(&mut source, 1, &ip[..snap]).unwrap();
        assert_eq!((packet.len, packet.payload.len(), packet.flags), (100, captured, ACK));
    }
}

#[test]
fn an_offloaded_packet_takes_the_frames_length() {
    for (mut ip, length_at) in [(inner(), 2), (ipv6(6, &tcp(80, 7, b"hello")), 4)] {
        ip[length_at..][..2].fill(0);
        let frame = Frame { wire_len: ip.len() as u32 + 70_000, ..frame(link::RAW, &ip) };
        let mut source = Source::default();
        let packet = source.accept(&frame, 1).1.unwrap();
        assert_eq!((packet.len, packet.payload), (70_005, &b"hello"[..]));
    }
}

#[test]
fn icmp_gives_its_type_and_not_the_packet_that_it_quotes() {
    let ip = outer_ipv4(1, &join![[3, 3], [0; 6], inner()]);
    let mut source = Source::default();
    let packet = accept(&mut source, 1, &ip).unwrap();
    assert_eq!((packet.src, packet.flags, packet.dst_port), (OUTER_SRC, 3, 0));
}

#[test]
fn a_dns_reply_to_a_tunnels_port_stays_udp() {
    for port in [1701, 2152, 4754, 4789, 4790, 6081, 6633, 6635, 8472, 37_008] {
        for id in (0..=u16::MAX).step_by(5) {
            let header = join![id.to_be_bytes(), [0x81, 0x83, 0, 1, 0, 0, 0, 0, 0, 0]];
            let reply = join![header, b"\x07abcdefg\x08examples\x03com\0\0\x01\0\x01"];
            let ip = ipv4(17, &udp(53, port, &reply));
            let mut source = Source::default();
            let packet = accept(&mut source, 1, &ip).unwrap();
            assert_eq!((packet.dst_port, packet.payload), (port, &reply[..]));
        }
    }
}

#[test]
fn tunnels_nest_eight_deep() {
    let nested = |depth| (0..depth).fold(inner(), |ip, _| outer_ipv4(4, &ip));
    let mut source = Source::default();
    assert_eq!(accept(&mut source, 1, &nested(8)).unwrap().src, CLIENT);
    assert_eq!(accept(&mut source, 1, &nested(9)), None);
    assert_eq!(undecoded(&source), [("tunnels_too_deep", 1)]);
}

#[test]
fn what_cannot_be_decoded_is_counted_by_reason() {
    let with = |at: usize, byte| join![inner()[..at], [byte], inner()[at + 1..]];
    let arp = ethernet(0x0806, &[0; 28]);
    let arp_in_vxlan = outer_ipv4(17, &udp(9, 4789, &join![[8, 0, 0, 0, 0, 0, 1, 0], arp]));
    for (link, data, reason, ip_frames) in [
        (105, inner(), "unknown_link", 0),
        (link::ETHERNET, arp, "not_ip", 0),
        (link::RAW, arp_in_vxlan, "not_ip", 1),
        (link::RAW, inner()[..30].to_vec(), "truncated", 1),
        (link::RAW, with(0, 0x44), "bad_ip_header", 1),
        (link::RAW, with(3, 19), "bad_ip_header", 1),
        (link::RAW, with(32, 0x40), "bad_transport_header", 1),
        (link::RAW, with(32, 0xf0), "bad_transport_header", 1),
    ] {
        let mut source = Source::default();
        assert_eq!(source.accept(&frame(link, &data), 1).1, None);
        assert_eq!((undecoded(&source), source.counts().ip_frames), (vec![(reason, 1)], ip_frames));
    }
}

#[test]
fn zones_hold_the_chosen_ids() {
    let zone = |zones: &str, tag: [u8; 2], ip: &[u8]| {
        let data = ethernet(0x8100, &join![tag, [8, 0], ip]);
        let mut source = Source::new(zones.parse().unwrap());
        source.accept(&frame(link::ETHERNET, &data), 1).1.unwrap().zone
    };
    let tunnel = vxlan(9, &inner());
    assert_eq!(["none", "vlan", "tunnel"].map(|zones| zone(zones, [0xe0, 5], &tunnel)), [0, 5, 9]);
    assert_eq!(zone("vlan", [0xe0, 5], &inner()), 5);
    assert_ne!(zone("both", [0, 0], &tunnel), zone("both", [0, 9], &inner()));
    assert!("vni".parse::<Zones>().is_err());
}

#[test]
fn a_tag_that_erspan_has_taken_off_is_a_zone_as_one_that_it_keeps() {
    let zone = |encapsulation: u8, frame: &[u8]| {
        let head = join![[0x10, 0, 0x88, 0xbe], [0; 4], [0x10, 7, encapsulation << 3, 1], [0; 4]];
        let tunnel = outer_ipv4(47, &join![head, frame]);
        accept(&mut Source::new(Zones::Vlan), 1, &tunnel).unwrap().zone
    };
    let bare = ethernet(0x0800, &inner());
    assert_eq!([0, 1, 2].map(|encapsulation| zone(encapsulation, &bare)), [0, 7, 7]);
    assert_eq!(zone(3, &ethernet(0x8100, &join![[0, 7, 8, 0], inner()])), 7);
}

#[test]
fn no_ipv6_address_passes_for_an_ipv4_one() {
    let (mut headers, translated) = (Headers::new(), Addr(0xffff << 48 | CLIENT.0 & 0xffff_ffff));
    for (at, ends) in [(8, (translated, SERVER_V6)), (24, (CLIENT_V6, translated))] {
        let mut ip = ipv6(6, &tcp(80, 7, b"hello"));
        ip[at..][..16].copy_from_slice(&CLIENT.0.to_be_bytes());
        let (data, mut source) = (ethernet(0x86dd, &ip), Source::default());
        source.accept_burst(&[frame(link::ETHERNET, &data)], &mut headers);
        assert!(!headers.plain.has(0));
        assert_eq!(accept(&mut source, SECOND, &ip).map(|it| (it.src, it.dst)), Some(ends));
    }
}

#[test]
fn a_host_in_a_segment_routed_vpn_is_no_ds_lite_home() {
    let mut ip = inner();
    ip[12..20].copy_from_slice(&[10, 1, 2, 3, 198, 51, 100, 1]);
    let tunnel = ipv6(43, &join![[4, 2, 4, 0, 0, 0, 0, 0], SERVER_V6.0.to_be_bytes(), ip]);
    assert_eq!(accept(&mut Source::default(), 1, &tunnel).unwrap().src, Addr::v4(0x0a01_0203));
}

#[test]
fn a_logged_vlan_tag_is_found_before_or_after_its_ether_type() {
    let (tag, kind) = ([6, 0, 2, 0, 0, 10, 0, 0], [6, 0, 1, 0, 0x81, 0, 0, 0]);
    for vlan in [join![tag, kind], join![kind, tag]] {
        let data = join![[2, 0, 0, 1, 20, 0, 20, 0x80], vlan, [49, 0, 9, 0], inner(), [0; 3]];
        let mut source = Source::new(Zones::Vlan);
        assert_eq!(source.accept(&frame(link::NFLOG, &data), 1).1.unwrap().zone, 10);
    }
}

#[test]
fn a_ds_lite_home_is_known_by_its_end_of_the_tunnel() {
    let ends = |address_at: usize, last: u8| {
        let mut ip = inner();
        ip[address_at..][..4].copy_from_slice(&[192, 0, 0, last]);
        let (tunnel, mut source) = (ipv6(4, &ip), Source::new(Zones::None));
        accept(&mut source, 1, &tunnel).map(|packet| (packet.src, packet.dst)).unwrap()
    };
    assert_eq!([ends(12, 2), ends(16, 6)], [(CLIENT_V6, SERVER), (CLIENT, SERVER_V6)]);
    assert_eq!(ends(12, 8), (Addr::v4(0xc000_0008), SERVER));
}

#[test]
fn a_private_client_of_a_public_server_is_a_home_and_its_checksum_is_that_of_the_wire() {
    let (public, home, office) = ([198, 51, 100, 1], [192, 168, 1, 2], [10, 0, 0, 5]);
    for (src, dst, homes) in
        [(home, public, [true, false]), (public, office, [false; 2]), (home, office, [false; 2])]
    {
        let mut ip = inner();
        ip[12..20].copy_from_slice(&[src, dst].concat());
        let checksums = Vec::from_iter((0..=u16::MAX).map(|field| {
            ip[36..38].copy_from_slice(&field.to_be_bytes());
            let (tunnel, mut source) = (ipv6(4, &ip), Source::new(Zones::None));
            let plain = accept(&mut source, 1, &ip).unwrap().checksum();
            let packet = accept(&mut source, 1, &tunnel).unwrap();
            assert_eq!([packet.src == CLIENT_V6, packet.dst == SERVER_V6], homes);
            assert_eq!(packet.checksum(), plain);
            plain
        }));
        assert!(checksums.contains(&seine_model::Checksum::Right));
    }
}

#[test]
fn all_of_a_gre_key_is_a_zone_unless_it_can_be_nvgres() {
    let zone = |key: u32| {
        let ip = outer_ipv4(
            47,
            &join![[0x20, 0, 0x65, 0x58], key.to_be_bytes(), ethernet(0x0800, &inner())],
        );
        accept(&mut Source::new(Zones::Tunnel), 1, &ip).unwrap().zone
    };
    assert_eq!([1, 2, 1001, 5000 << 8, 5000 << 8 | 77].map(zone), [1, 2, 1001, 5000, 5000]);
}

#[test]
fn a_pseudowire_keeps_its_vlan_with_or_without_a_control_word() {
    let tagged = join![[0; 12], [0x81, 0, 0, 5, 8, 0], inner()];
    for head in [&[0, 1, 1, 64][..], &[0, 1, 1, 64, 0, 0, 0, 0]] {
        let (data, mut source) = (ethernet(0x8847, &join![head, tagged]), Source::new(Zones::Vlan));
        assert_eq!(source.accept(&frame(link::ETHERNET, &data), 1).1.unwrap().zone, 5);
    }
}

#[test]
fn a_sender_cannot_make_its_labelled_packet_read_as_ethernet() {
    // From its source address on, it reads as an EtherType and another IPv4 header.
    let mut ip = ipv4(6, &tcp(80, 7, &[0; 40]));
    ip[12..20].copy_from_slice(&[8, 0, 0x45, 0, 0, 40, 0, 1]);
    let sum: u32 =
        ip[..20].chunks(2).map(|word| u32::from(word[0]) << 8 | u32::from(word[1])).sum();
    ip[10..12].copy_from_slice(&(!(sum % 0xffff) as u16).to_be_bytes());
    let (data, mut source) = (ethernet(0x8847, &join![[0, 1, 1, 64], ip]), Source::default());
    let packet = source.accept(&frame(link::ETHERNET, &data), 1).1.unwrap();
    assert_eq!((packet.src, packet.dst_port), (Addr::v4(0x0800_4500), 80));
}

#[test]
fn a_routed_packet_is_for_its_last_segment() {
    let [last, other] = [7, 8].map(|host| Addr(0x2001_0db8 << 96 | host));
    let list = |addresses: [Addr; 2]| addresses.map(|address| address.0.to_be_bytes()).concat();
    for (kind, left, addresses, expected) in [
        (4, 1, [last, SERVER_V6], last),
        (4, 2, [last, other], last),
        (4, 0, [last, other], SERVER_V6),
        (0, 2, [other, last], last),
        (253, 1, [last, other], SERVER_V6),
    ] {
        let ip = ipv6(43, &join![[6, 4, kind, left, 1, 0, 0, 0], list(addresses), tcp(22, 1, b"")]);
        assert_eq!(accept(&mut Source::default(), 1, &ip).unwrap().dst, expected);
    }
}

#[test]
fn the_vlan_of_erspan_3_is_one_zone_whether_or_not_the_frame_keeps_its_tag() {
    let zone = |frame_type: u8, frame: &[u8]| {
        let head = join![[0, 0, 0x22, 0xeb], [0x20, 7], [0; 8], [frame_type << 2, 0]];
        let tunnel = outer_ipv4(47, &join![head, frame]);
        accept(&mut Source::new(Zones::Vlan), 1, &tunnel).unwrap().zone
    };
    let tagged = ethernet(0x8100, &join![[0, 7, 8, 0], inner()]);
    assert_eq!([zone(0, &ethernet(0x0800, &inner())), zone(0, &tagged), zone(2, &inner())], [7; 3]);
}

/// How many of these packets, which come `gap` apart from `start` on, pass for tunnels that are not opened.
fn unopened<'a>(
    source: &mut Source,
    [start, gap]: [Time; 2],
    packets: impl Iterator<Item = &'a Vec<u8>>,
) -> u64 {
    let before = source.unopened_frames();
    for (nth, ip) in (0..).zip(packets) {
        source.sample(&[Frame {
            time: start + nth * gap,
            ..frame(link::ETHERNET, &ethernet(0x0800, ip))
        }]);
    }
    source.unopened_frames() - before
}

fn on_unknown_port(payload: &[u8]) -> Vec<u8> {
    outer_ipv4(17, &udp(50_000, 7000, payload))
}

#[test]
fn a_tunnel_that_is_not_opened_shows_in_its_fragments() {
    let body = udp(1, 2, &[0; 1400]);
    for (payload, is_tunnel) in [(ipv4(17, &body), true), (ipv6(17, &body), true), (body, false)] {
        for bytes in [800, 400, 240, 96] {
            let parts = fragments(&on_unknown_port(&payload), 1, bytes);
            let found = unopened(&mut Source::default(), [0, 1], parts.iter().cycle().take(1000));
            assert_eq!(found > 500, is_tunnel, "{found} in {} fragments", parts.len());
        }
    }
}

#[test]
fn an_extension_header_in_a_first_fragment_changes_no_warning() {
    let inside = ipv4(17, &udp(1, 2, &[0; 1400]));
    for (proto, header, is_unopened) in [
        (47, vec![0, 0, 8, 0], false),
        (17, join![[0xc3, 0x50, 0x12, 0x92, 5, 0xa0, 0, 0], [0, 0, 8, 0]], false),
        (1, vec![3, 0, 0, 0, 0, 0, 0, 0], false),
        (17, vec![0xc3, 0x50, 0x1b, 0x58, 5, 0x9c, 0, 0], true),
    ] {
        let authenticated = outer_ipv4(51, &join![[proto, 4], [1; 22], header, inside]);
        let parts = fragments(&authenticated, 1, 800);
        let found = unopened(&mut Source::default(), [0, 1], parts.iter().cycle().take(1000));
        assert_eq!(found > 0, is_unopened, "{proto} {header:?}");
    }
}

#[test]
fn a_tunnel_in_esp_or_tcp_is_found_and_an_uploaded_capture_is_none() {
    let in_esp = outer_ipv4(50, &join![[0, 0, 1, 0, 0, 0, 0, 1], [0xa7; 96]]);
    let tcp_header = join![[0xc3, 0x50, 0x1b, 0x58], [0; 8], [0x50, 0x18, 0xff, 0xff], [0; 4]];
    let in_tcp = outer_ipv4(6, &join![tcp_header, inner()]);
    let is_found = |it| unopened(&mut Source::default(), [0, 1], std::iter::repeat_n(it, 100)) > 50;
    assert!([&in_esp, &in_tcp].into_iter().all(is_found), "one passes in silence");
    let (behind_nat, capture) =
        (outer_ipv4(17, &udp(4500, 4500, &[0xa7; 96])), pcap(&vec![(SECOND, inner()); 3000]));
    assert!(unopened(&mut Source::default(), [0, 1], std::iter::once(&behind_nat)) > 0);
    let upload =
        Vec::from_iter(capture.chunks(1400).map(|part| outer_ipv4(6, &join![tcp_header, part])));
    assert_eq!(unopened(&mut Source::default(), [0, 1], upload.iter()), 0);
}

#[test]
fn a_sample_stands_for_few_frames_once_the_tap_is_quiet() {
    let (mut source, plain) = (Source::default(), on_unknown_port(b"plain"));
    let tunnel = on_unknown_port(&inner());
    unopened(&mut source, [0, 1], std::iter::repeat_n(&plain, 70_000));
    let found =
        unopened(&mut source, [30 * SECOND, SECOND / 50], std::iter::repeat_n(&tunnel, 200));
    assert!((195..=200).contains(&found), "{found}");
}

#[test]
fn a_homes_port_may_be_lower_than_its_servers() {
    let mut ip = inner();
    ip[12..24].copy_from_slice(&[192, 168, 1, 2, 198, 51, 100, 1, 0x07, 0xd0, 0x1f, 0x90]);
    assert_eq!(accept(&mut Source::default(), 1, &ipv6(4, &ip)).unwrap().src, CLIENT_V6);
}
