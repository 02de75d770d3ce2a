//! The built-in scan rules, from packets: every kind of scan is named, at several rates and in both
//! address families, and the carrier's own hosts are not.

use fastrand::Rng;
use seine_detect::Detector;
use seine_flow::{Config, Flows};
use seine_model::MS;
use seine_model::tcp::{ACK, FIN, RST, SYN};
use seine_model::{Addr, Event, Packet, SECOND, Stamp, Time, proto};
use seine_rules::{RuleSet, Whole};

const UP: bool = true;
const DOWN: bool = false;
/// Among a step's flags: the segment has data.
const DATA: u8 = 0x80;
const PING: u8 = 8;

/// A protocol, and for each packet its time in milliseconds, its direction and its flags.
type Script = (u8, &'static [(Time, bool, u8)]);

const GOOD: Script = (proto::TCP, &[(0, UP, SYN), (30, DOWN, SYN | ACK), (32, UP, ACK)]);
const SLOW: Script =
    (proto::TCP, &[(0, UP, SYN), (1020, UP, SYN), (2500, DOWN, SYN | ACK), (2502, UP, ACK)]);
const ONE_WAY: Script = (proto::TCP, &[(0, UP, SYN), (32, UP, ACK), (40, UP, ACK | DATA)]);
const LOST: Script = (proto::TCP, &[(0, UP, SYN), (1020, UP, SYN), (3020, UP, SYN)]);
const REFUSED: Script = (proto::TCP, &[(0, UP, SYN), (30, DOWN, RST | ACK)]);
const SILENT: Script = (proto::TCP, &[(0, UP, SYN)]);
const LONE_ACK: Script = (proto::TCP, &[(0, UP, ACK)]);
const DOWNLOAD: Script = (proto::TCP, &[(0, UP, ACK), (9, UP, ACK), (20, UP, ACK), (30, UP, ACK)]);
const DATAGRAM: Script = (proto::UDP, &[(0, UP, 0)]);
const ANSWERED: Script = (proto::UDP, &[(0, UP, 0), (30, DOWN, 0)]);
const REPLY: Script = (proto::UDP, &[(0, DOWN, 0)]);
const CALL: Script = (proto::UDP, &[(0, UP, 0), (400, UP, 0), (800, UP, 0), (1200, UP, 0)]);

const SCANS: [Script; 14] = [
    (proto::TCP, &[(0, UP, 0x3f)]),
    (proto::TCP, &[(0, UP, SYN), (30, DOWN, RST | ACK), (31, UP, SYN | ACK)]),
    SILENT,
    REFUSED,
    (proto::TCP, &[(0, UP, SYN), (30, DOWN, SYN | ACK), (32, UP, RST)]),
    (proto::TCP, &[(0, UP, SYN), (1, DOWN, SYN | ACK)]),
    (proto::TCP, &[(0, DOWN, SYN | ACK), (1, UP, SYN)]),
    (proto::TCP, &[(0, UP, SYN), (30, UP, ACK), (31, UP, ACK), (32, UP, ACK), (40, UP, RST)]),
    LONE_ACK,
    (proto::TCP, &[(0, UP, ACK), (30, DOWN, RST)]),
    (proto::TCP, &[(0, UP, FIN | ACK), (30, DOWN, RST)]),
    (proto::TCP, &[(0, UP, FIN)]),
    DATAGRAM,
    (proto::UDP, &[(0, UP, 0), (1, UP, 0), (2, UP, 0)]),
];

#[derive(Clone)]
struct Trace {
    rng: Rng,
    v6: bool,
    packets: Vec<Packet<'static>>,
}

/// A client, a server and the server's port.
type Ends = (Addr, Addr, u16);

impl Trace {
    /// In both families, with several seeds.
    fn several() -> impl Iterator<Item = Self> {
        (0..4).map(|seed| Self { rng: Rng::with_seed(seed), v6: seed % 2 == 1, packets: vec![] })
    }

    fn client(&self, nth: u32) -> Addr {
        if self.v6 {
            Addr(0x2001_0db8 << 96 | u128::from(nth))
        } else {
            Addr::v4(0xc000_0200 + nth)
        }
    }

    fn server(&self, nth: u32) -> Addr {
        if self.v6 { Addr(0x3fff << 112 | u128::from(nth)) } else { Addr::v4(0x0a00_0000 + nth) }
    }

    /// Plays `count` flows, spread over some seconds. A `client_port` of 0 is a new one each time.
    fn play(
        &mut self,
        (count, seconds): (u32, std::ops::Range<Time>),
        client_port: u16,
        flow: impl Fn(&mut Self, u32) -> (Ends, Script),
    ) -> &mut Self {
        for nth in 0..count {
            let ((client, server, port), (proto, steps)) = flow(self, nth);
            let gap = (seconds.end - seconds.start) * SECOND / Time::from(count);
            let start = seconds.start * SECOND + Time::from(nth) * gap;
            let client_port = if client_port == 0 { self.rng.u16(1024..) } else { client_port };
            let (client_port, port) =
                if proto == proto::ICMP { (0, 0) } else { (client_port, port) };
            for &(ms, up, flags) in steps {
                let mut ends = [(server, port), (client, client_port)];
                ends.rotate_left(up.into());
                let [(src, src_port), (dst, dst_port)] = ends;
                let stamp =
                    Stamp { time: start + ms * MS, source: 0, tie: self.packets.len() as u32 };
                let head =
                    Packet { stamp, src, dst, src_port, dst_port, proto, ..Packet::default() };
                self.packets.push(Packet {
                    flags: flags & !DATA,
                    len: (flags / DATA).into(),
                    ..head
                });
            }
        }
        self
    }

    /// Lets the server say of each datagram that passes `is_told` that its port is closed.
    fn close_ports(&mut self, ttl: u8, is_told: impl Fn(usize) -> bool) -> &mut Self {
        for nth in (0..self.packets.len()).filter(|&nth| is_told(nth)) {
            let Packet { stamp, src, dst, dst_port, .. } = self.packets[nth];
            let (target, mut quote) = (dst.0.to_be_bytes(), vec![0; if self.v6 { 44 } else { 24 }]);
            let (proto, flags) = if self.v6 { (proto::ICMPV6, 1) } else { (proto::ICMP, 3) };
            if self.v6 {
                quote.splice(24..40, target);
                (quote[6], quote[7]) = (proto::UDP, ttl);
            } else {
                quote.splice(16..20, target[12..].to_vec());
                (quote[0], quote[8], quote[9]) = (0x45, ttl, proto::UDP);
            }
            *quote.last_chunk_mut().unwrap() = dst_port.to_be_bytes();
            let stamp =
                Stamp { time: stamp.time + 20 * MS, tie: self.packets.len() as u32, ..stamp };
            let head = Packet { stamp, src: dst, dst: src, proto, flags, ..Packet::default() };
            self.packets.push(Packet { len: quote.len() as u32, payload: quote.leak(), ..head });
        }
        self
    }

    /// HTTPS for two minutes from some addresses to popular servers, with a share of dead ones.
    fn browse(
        &mut self,
        clients: u32,
        per_minute: u32,
        lost_percent: u8,
        good: Script,
    ) -> &mut Self {
        self.play((2 * per_minute, 0..120), 0, |trace, _| {
            let client = trace.rng.u32(..clients);
            let is_lost = trace.rng.u8(..100) < lost_percent;
            let server = trace.rng.u32(if is_lost { 50_000..90_000 } else { 0..per_minute / 3 });
            ((trace.client(client), trace.server(server), 443), if is_lost { LOST } else { good })
        })
    }

    /// Each rule that fires, with its subject.
    fn alerts(&mut self) -> Vec<String> {
        let detector = Detector::compile(&RuleSet::builtin()).unwrap();
        let config = Config::new(detector.needs()).unwrap();
        let (mut flows, mut rules) = (Flows::new(1), Whole::new(detector.program().clone()));
        let mut alerts = Vec::new();
        let emit = &mut |event: &Event| rules.event(event, &mut alerts);
        self.packets.sort_by_key(|packet| packet.stamp);
        for packet in &self.packets {
            flows.packet(&config, packet, emit);
        }
        flows.advance(&config, self.packets.last().unwrap().stamp.time + SECOND + 1, emit);
        let mut named = Vec::from_iter(alerts.iter().map(|a| format!("{} {}", a.rule, a.subject)));
        named.sort();
        named.dedup();
        named
    }

    #[track_caller]
    fn is_quiet(&mut self) {
        assert_eq!(self.alerts(), [""; 0]);
    }

    /// Something is named, and every subject starts with `who`.
    #[track_caller]
    fn names(&mut self, who: impl std::fmt::Display, case: impl std::fmt::Debug) {
        let (alerts, who) = (self.alerts(), who.to_string());
        let is_right = |alert: &String| alert.split(' ').nth(1) == Some(&who);
        assert!(!alerts.is_empty() && alerts.iter().all(is_right), "{case:?}: {alerts:?}");
    }
}

#[test]
fn every_kind_of_sweep_and_port_scan_is_named_from_any_port() {
    for (trace, (count, seconds, from)) in
        Trace::several().zip([(100, 1, 0), (500, 200, 53), (3000, 5, 80), (150, 50, 61_000)])
    {
        let client = trace.client(0);
        for script in SCANS {
            for port in [23, 161, 3389, 11_211] {
                let sweep = |trace: &mut Trace, nth| ((client, trace.server(nth), port), script);
                trace.clone().play((count, 0..seconds), from, sweep).names(client, (script, port));
            }
            let ports =
                |trace: &mut Trace, nth| ((client, trace.server(0), 1 + nth as u16), script);
            trace.clone().play((count, 0..seconds), from, ports).names(client, script);
        }
    }
}

#[test]
fn so_is_each_from_addresses_that_rotate() {
    let trace = Trace::several().nth(1).unwrap();
    for (shift, sources, who) in
        [(0, 1000, "2001:db8::/64"), (64, 1000, "2001:db8::/48"), (64, 20, "2001:db8::/48")]
    {
        let source = |nth: u32| Addr(trace.client(0).0 | u128::from(nth % sources) << shift);
        for script in SCANS.into_iter().chain([(proto::ICMP, &[(0, UP, PING)][..])]) {
            let sweep = |trace: &mut Trace, nth| ((source(nth), trace.server(nth), 161), script);
            trace.clone().play((300, 0..50), 0, sweep).names(who, script);
            let both = |trace: &mut Trace, nth| {
                ((source(nth), trace.server(nth / 20), 1 + nth as u16 % 20), script)
            };
            if script == SILENT {
                trace.clone().play((300, 0..800), 0, both).names(who, "slowly");
            }
            let ports =
                |trace: &mut Trace, nth| ((source(nth), trace.server(0), 1 + nth as u16), script);
            if script.0 != proto::ICMP {
                trace.clone().play((300, 0..50), 0, ports).names(who, script);
            }
        }
    }
}

#[test]
fn nat_addresses_and_pools_with_loss_are_quiet_in_one_direction_or_both() {
    for trace in Trace::several() {
        for (clients, per_minute, lost) in [(1, 600, 6), (1, 3000, 1), (1, 9000, 6), (32, 9000, 6)]
        {
            for good in [GOOD, ONE_WAY] {
                trace.clone().browse(clients, per_minute, lost, good).is_quiet();
            }
        }
    }
}

#[test]
fn a_sweep_from_inside_them_is_named_and_the_neighbours_are_not() {
    for mut trace in Trace::several() {
        let client = trace.client(0);
        trace.browse(8, 6000, 3, GOOD);
        for (port, count, seconds) in [(23, 30, 50), (8443, 30, 5), (443, 900, 30), (22, 250, 800)]
        {
            let sweep =
                |trace: &mut Trace, nth| ((client, trace.server(100_000 + nth), port), SILENT);
            trace.clone().play((count, 60..60 + seconds), 0, sweep).names(client, port);
        }
    }
}

#[test]
fn good_connections_to_a_few_servers_or_to_a_third_of_the_targets_hide_nothing() {
    for (trace, port) in Trace::several().zip([22, 443, 3389, 37_215]) {
        let client = trace.client(0);
        let sweep = |trace: &mut Trace, nth| ((client, trace.server(100 + nth), port), SILENT);
        let padding = |trace: &mut Trace, nth| ((client, trace.server(nth % 8), port), GOOD);
        trace
            .clone()
            .play((5000, 0..60), 0, padding)
            .play((100, 5..55), 0, sweep)
            .names(client, port);
        let connect = |trace: &mut Trace, nth| {
            ((client, trace.server(nth), 80), if nth % 3 == 0 { GOOD } else { REFUSED })
        };
        trace.clone().play((60, 0..10), 0, connect).names(client, "connect");
    }
}

#[test]
fn peers_are_quiet() {
    for (mut trace, (alive_percent, usual)) in
        Trace::several().zip([(30, 6881), (40, 51_413), (60, 8333), (30, 16_881)])
    {
        for (good, dead) in [(GOOD, LOST), (ANSWERED, DATAGRAM)] {
            trace.play((4000, 0..400), 0, |trace, nth| {
                let port = if trace.rng.bool() { usual } else { trace.rng.u16(10_000..) };
                let script = if trace.rng.u8(..100) < alive_percent { good } else { dead };
                ((trace.client(0), trace.server(nth), port), script)
            });
        }
        trace.is_quiet();
    }
}

#[test]
fn so_is_a_peer_whose_usual_port_is_dead_but_not_a_sweep_beside_it() {
    for mut trace in Trace::several() {
        for (good, dead) in [(GOOD, LOST), (ANSWERED, DATAGRAM)] {
            trace.play((150, 0..50), 0, |trace, nth| {
                let (port, script) =
                    if nth % 3 == 0 { (trace.rng.u16(10_000..), good) } else { (6346, dead) };
                ((trace.client(0), trace.server(nth), port), script)
            });
        }
        trace.is_quiet();
        let client = trace.client(0);
        trace
            .play((250, 0..50), 0, |trace, nth| ((client, trace.server(nth), 37_215), SILENT))
            .names(client, "");
    }
}

#[test]
fn slow_answers_and_a_long_outage_are_quiet() {
    for trace in Trace::several() {
        let to = |script, servers| {
            move |trace: &mut Trace, nth| {
                ((trace.client(0), trace.server(nth % servers), 443), script)
            }
        };
        trace.clone().play((1000, 0..100), 0, to(SLOW, 1000)).is_quiet();
        let mut outage = trace.clone();
        outage
            .play((300, 0..20), 0, to(GOOD, 300))
            .play((9000, 20..620), 0, to(LOST, 300))
            .is_quiet();
    }
}

#[test]
fn a_sweep_of_one_subnet_is_named_whatever_else_answers() {
    for mut trace in Trace::several() {
        let client = trace.client(0);
        trace.browse(1, 3000, 2, GOOD).play((300, 0..120), 0, |trace, nth| {
            ((client, trace.server(200_000 + 97 * nth), trace.rng.u16(10_000..)), GOOD)
        });
        trace.is_quiet();
        for (port, from, script, count) in [
            (443, 0, SILENT, 100),
            (37_215, 0, REFUSED, 40),
            (123, 0, DATAGRAM, 200),
            (47_808, 53, DATAGRAM, 200),
        ] {
            let sweep =
                |trace: &mut Trace, nth| ((client, trace.server(1 << 20 | nth), port), script);
            trace.clone().play((count, 60..90), from, sweep).names(client, port);
        }
    }
}

#[test]
fn an_outage_after_a_pause_is_quiet_but_a_scan_of_a_subnet_that_begins_well_is_not() {
    for trace in Trace::several() {
        let to = |script, first, servers| {
            move |trace: &mut Trace, nth| {
                ((trace.client(0), trace.server(first + nth % servers), 5222), script)
            }
        };
        let mut outage = trace.clone();
        outage.play((90, 0..60), 0, to(GOOD, 0, 30));
        outage.play((3000, 200..1000), 0, to(LOST, 0, 60)).is_quiet();
        let mut scan = trace.clone();
        scan.play((20, 0..10), 0, to(GOOD, 0, 20));
        scan.play((230, 10..125), 0, to(REFUSED, 20, 230)).names(trace.client(0), "");
    }
}

#[test]
fn a_slow_link_may_wait_for_many_answers_but_hides_no_scan() {
    for mut trace in Trace::several() {
        let to = |script, first| {
            move |trace: &mut Trace, nth| {
                ((trace.client(0), trace.server(first + nth), 443), script)
            }
        };
        let client = trace.client(0);
        trace.play((1, 0..1), 0, to(SLOW, 0));
        trace.clone().play((50, 10..11), 0, to(SLOW, 1)).is_quiet();
        trace.play((75, 10..30), 0, to(SILENT, 1)).names(client, "");
    }
}

#[test]
fn lone_reports_beside_calls_are_quiet() {
    for (trace, peers) in Trace::several().zip([1, 1, 200, 200]) {
        let mut trace = trace.clone();
        for (script, offset) in [(CALL, 0), (DATAGRAM, 1)] {
            trace.play((200, 0..50), 40_000 + offset, |trace, nth| {
                let port = 5004 + offset + 2 * (nth / peers) as u16;
                ((trace.client(0), trace.server(nth % peers), port), script)
            });
        }
        trace.is_quiet();
    }
}

#[test]
fn one_direction_of_ordinary_traffic_is_quiet() {
    for trace in Trace::several() {
        let many_servers =
            [(DOWNLOAD, 443), (DATAGRAM, 443), (DATAGRAM, 123), (CALL, 27_015), (ONE_WAY, 25)];
        for (script, port) in many_servers {
            let flow =
                |trace: &mut Trace, nth| ((trace.client(0), trace.server(nth * 9), port), script);
            trace.clone().play((1500, 0..50), 0, flow).is_quiet();
        }
        let keep_alive = (proto::TCP, &[(0, DOWN, ACK)][..]);
        for (script, port) in [(REPLY, 53), (REPLY, 51_820), (keep_alive, 443)] {
            for clients in [1, 250] {
                let flow = |trace: &mut Trace, nth| {
                    ((trace.client(nth % clients), trace.server(0), port), script)
                };
                trace.clone().play((5000, 0..50), 0, flow).is_quiet();
            }
        }
        let media = |trace: &mut Trace, nth| {
            ((trace.client(0), trace.server(0), 10_000 + 2 * nth as u16), CALL)
        };
        trace.clone().play((500, 0..50), 0, media).is_quiet();
        let ping = (proto::ICMP, &[(0, UP, PING)][..]);
        let pings = |trace: &mut Trace, nth| ((trace.client(0), trace.server(nth), 0), ping);
        let mut nat = trace.clone();
        nat.browse(1, 6000, 2, ONE_WAY).play((60, 60..110), 0, pings).is_quiet();
        nat.play((500, 60..110), 0, pings).names(trace.client(0), "pings");
        let tunnel = (50, &[(0, UP, 0), (500, UP, 0)][..]);
        let tunnels = |trace: &mut Trace, nth| ((trace.client(0), trace.server(nth), 0), tunnel);
        trace.clone().play((500, 0..50), 0, tunnels).is_quiet();
        let wake_up =
            |trace: &mut Trace, nth| ((trace.client(0), trace.server(nth), 443), LONE_ACK);
        trace.clone().play((60, 0..1), 0, wake_up).is_quiet();
    }
}

#[test]
fn a_burst_is_quiet_however_its_dead_servers_fail() {
    for (trace, dead) in Trace::several().zip([LOST, REFUSED, SILENT, REFUSED]) {
        for (count, port, dead_percent) in [(5000, 443, 10), (600, 993, 5), (90, 8333, 60)] {
            let mut trace = trace.clone();
            trace.play((count, 0..0), 0, |trace, nth| {
                let script = if trace.rng.u8(..100) < dead_percent { dead } else { GOOD };
                ((trace.client(0), trace.server(nth * 997), port), script)
            });
            trace.is_quiet();
        }
    }
}

#[test]
fn a_nat_address_may_reach_the_same_few_servers_and_miss_new_ones() {
    for (mut trace, lost_percent) in Trace::several().zip([2, 4, 5, 6]) {
        trace.play((6000, 0..200), 0, |trace, nth| {
            let is_lost = trace.rng.u8(..100) < lost_percent;
            let server = if is_lost { 1000 + nth * 97 } else { trace.rng.u32(..300) };
            ((trace.client(0), trace.server(server), 443), if is_lost { LOST } else { GOOD })
        });
        trace.is_quiet();
    }
}

#[test]
fn health_checks_and_traceroutes_are_quiet() {
    let check = (proto::TCP, &[(0, UP, SYN), (2, DOWN, SYN | ACK), (3, UP, RST | ACK)][..]);
    for (trace, (backends, first_port)) in
        Trace::several().zip([(26, 33_000), (40, 33_434), (200, 44_444), (900, 60_000)])
    {
        let checks =
            |trace: &mut Trace, nth| ((trace.client(0), trace.server(nth % backends), 80), check);
        trace.clone().play((5000, 0..200), 0, checks).is_quiet();
        let hops = |trace: &mut Trace, nth| {
            ((trace.client(0), trace.server(0), first_port + nth as u16), DATAGRAM)
        };
        trace.clone().play((2000, 0..100), 0, hops).is_quiet();
    }
}

#[test]
fn answers_before_a_scan_excuse_none_of_it() {
    for (trace, port) in Trace::several().zip([22, 443, 4444, 37_215]) {
        let to = |script, first| {
            move |trace: &mut Trace, nth| {
                ((trace.client(0), trace.server(first + 997 * nth), port), script)
            }
        };
        let mut trace = trace.clone();
        trace.play((5000, 0..5), 0, to(GOOD, 0)).play((25, 5..6), 0, to(REFUSED, 1));
        trace.names(trace.client(0), port);
    }
}

#[test]
fn closed_ports_show_a_udp_scan_of_any_ports_but_no_traceroute_and_no_late_replies() {
    for trace in Trace::several() {
        let probes = |from, first: u16| {
            let mut trace = trace.clone();
            trace.play((300, 0..30), from, |trace, nth| {
                ((trace.client(0), trace.server(0), first + 7 * nth as u16), DATAGRAM)
            });
            trace
        };
        for (from, first) in [(61_234, 33_434), (0, 50_000), (4444, 5000)] {
            let as_linux = |nth| nth < 6 || nth % 10 == 0;
            probes(from, first).close_ports(45, as_linux).names(trace.client(0), (from, first));
        }
        probes(0, 33_434).close_ports(1, |_| true).is_quiet();
        probes(0, 33_434).close_ports(45, |nth| nth < 2).is_quiet();
        probes(53, 40_000).close_ports(45, |_| true).is_quiet();
    }
}

#[test]
fn a_monitor_is_quiet_when_hosts_that_it_has_reached_go_dark() {
    let [up, down]: [Script; 2] =
        [(proto::ICMP, &[(0, UP, PING), (9, DOWN, 0)]), (proto::ICMP, &[(0, UP, PING)])];
    for (trace, period) in Trace::several().zip([90, 300, 600, 600]) {
        for (good, dead) in [(up, down), (GOOD, REFUSED)] {
            let mut trace = trace.clone();
            for round in 0..8 {
                trace.play((300, round * period..round * period + 4), 0, |trace, nth| {
                    ((trace.client(0), trace.server(nth), 22), if round == 0 { good } else { dead })
                });
            }
            trace.is_quiet();
        }
    }
}
