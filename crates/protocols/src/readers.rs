//! Which ports have which readers, and so which payload bytes matter.

use std::cell::RefCell;
use std::ops::Range;

use seine_model::{EventKind, Needs, Packet, Service, proto};

use crate::patterns::{Error, Patterns};
use crate::thinning::{FILLER, Kept};
use crate::{Conversation, Finding, dns, http, ssh};

const DNS_PORT: u16 = 53;
const LOGINS: &[EventKind] = &[EventKind::LoginFailed, EventKind::LoginSucceeded];

/// Each service, its TCP server ports, and the events that it can find.
const SERVICES: &[(Service, &[u16], &[EventKind])] = &[
    (Service::Ftp, &[21], LOGINS),
    (Service::Ssh, &[22], LOGINS),
    (Service::Telnet, &[23, 2323], LOGINS),
    (Service::Smtp, &[25, 587], LOGINS),
    (Service::Http, &[80, 8000, 8080], LOGINS),
    (Service::Pop3, &[110], LOGINS),
    (Service::Imap, &[143], LOGINS),
    (Service::Dns, &[DNS_PORT], &[EventKind::Nxdomain, EventKind::DnsQuery]),
    (Service::Tls, &[443, 465, 636, 853, 990, 992, 993, 995, 5061, 8443], &[EventKind::TlsHello]),
];

/// The readers that one rule set needs.
#[derive(Debug)]
pub struct Readers {
    /// A bit for each [`EventKind`] that some rule handles.
    wanted: u32,
    read_ports: PortSet,
    pattern_ports: PortSet,
    services: Vec<(u16, Service)>,
    patterns: Patterns,
}

/// A bit for each port, so that it stays in the processor's nearest cache.
#[derive(Debug)]
struct PortSet(Box<[u64; 1024]>);

impl PortSet {
    fn new(ports: impl Iterator<Item = u16>) -> Self {
        let mut words = Box::new([0; 1024]);
        ports.for_each(|port| words[usize::from(port / 64)] |= 1 << (port % 64));
        Self(words)
    }

    #[inline]
    fn has(&self, port: u16) -> bool {
        self.0[usize::from(port / 64)] >> (port % 64) & 1 != 0
    }
}

impl Readers {
    pub fn new(needs: &Needs) -> Result<Self, Error> {
        let mut wanted = needs.events.iter().fold(0, |bits, &kind| bits | 1 << kind as u32);
        wanted |= u32::from(!needs.patterns.is_empty()) << EventKind::StreamMatch as u32;
        let services: Vec<_> = SERVICES
            .iter()
            .filter(|(_, _, kinds)| kinds.iter().any(|kind| needs.events.contains(kind)))
            .flat_map(|&(service, ports, _)| ports.iter().map(move |&port| (port, service)))
            .collect();
        let pattern_ports =
            needs.patterns.iter().flat_map(|pattern| &pattern.server_ports).copied();
        let read_ports = services.iter().map(|&(port, _)| port).chain(pattern_ports.clone());
        Ok(Self {
            wanted,
            read_ports: PortSet::new(read_ports),
            pattern_ports: PortSet::new(pattern_ports),
            services,
            patterns: Patterns::new(&needs.patterns)?,
        })
    }

    /// Whether this packet's sequence number, length or payload could matter.
    #[inline(always)]
    pub fn reads(&self, packet: &Packet) -> bool {
        match packet.proto {
            proto::TCP => {
                self.read_ports.has(packet.src_port)
                    | self.read_ports.has(packet.dst_port)
                    | (packet.ssh & self.reads_logins())
            }
            proto::UDP => {
                self.reads_dns(packet, EventKind::Nxdomain)
                    | self.reads_dns(packet, EventKind::DnsQuery)
            }
            _ => false,
        }
    }

    /// Whether [`Self::reads`] can hold for a packet with this port and no mark of SSH.
    #[inline(always)]
    pub fn has_port(&self, port: u16) -> bool {
        self.read_ports.has(port)
    }

    /// Replaces `out` with the payload ranges to ship: ascending, apart and not empty.
    pub fn kept(&self, packet: &Packet, out: &mut Vec<Range<u32>>) {
        let mut kept = Kept::new(out, packet.payload.len());
        if packet.payload.is_empty() || !self.reads(packet) {
            return;
        }
        if packet.proto == proto::TCP {
            self.keep_of_segment(packet, &mut kept);
        } else if let Some(kind) = self.dns_event(packet) {
            dns::keep(kind, packet.payload, &mut kept);
        }
        kept.finish();
    }

    /// A segment is thinned only when a single reader could get it, from a known side.
    fn keep_of_segment(&self, packet: &Packet, kept: &mut Kept) {
        if self.has_patterns(packet.src_port) || self.has_patterns(packet.dst_port) {
            return kept.all();
        }
        let shows_ssh = packet.ssh && self.reads_logins();
        match (self.service(packet.src_port), self.service(packet.dst_port)) {
            (Service::Ssh | Service::None, Service::Ssh | Service::None) => {
                ssh::keep(packet.payload, kept);
            }
            _ if shows_ssh => kept.all(),
            (Service::Http, Service::None) => {
                http::thinning::keep_of_response(packet.payload, kept)
            }
            (Service::None, Service::Http) => http::thinning::keep_of_request(packet.payload, kept),
            (Service::Tls, Service::None) => {}
            _ => kept.all(),
        }
    }

    /// A TCP segment's payload as a worker gets it. Thinning it again changes nothing.
    pub fn thin<'a>(&self, packet: &Packet<'a>, scratch: &'a mut Vec<u8>) -> &'a [u8] {
        thread_local!(static RANGES: RefCell<Vec<Range<u32>>> = const { RefCell::new(Vec::new()) });
        let payload = packet.payload;
        RANGES.with_borrow_mut(|ranges| {
            self.kept(packet, ranges);
            if ranges.first().map_or(0, |range| range.len()) == payload.len() {
                return payload;
            }
            scratch.clear();
            scratch.resize(payload.len(), FILLER);
            for range in ranges.iter().map(|range| range.start as usize..range.end as usize) {
                scratch[range.clone()].copy_from_slice(&payload[range]);
            }
            scratch
        })
    }

    /// Starts reading a TCP flow, if its port has a reader or it has shown an SSH banner.
    pub fn open(&self, server_port: u16, ssh: bool) -> Option<Conversation> {
        let service = match self.service(server_port) {
            Service::None if ssh && self.reads_logins() => Service::Ssh,
            service => service,
        };
        let has_patterns = self.has_patterns(server_port);
        (service != Service::None || has_patterns)
            .then(|| Conversation::new(server_port, service, has_patterns))
    }

    /// Reads a UDP datagram.
    pub fn datagram(&self, packet: &Packet, emit: &mut impl FnMut(Finding)) {
        if let Some(kind) = self.dns_event(packet) {
            dns::read(kind, packet.payload, emit);
        }
    }

    fn dns_event(&self, packet: &Packet) -> Option<EventKind> {
        dns::kind(packet.payload).filter(|&kind| self.reads_dns(packet, kind))
    }

    #[inline]
    fn reads_dns(&self, packet: &Packet, kind: EventKind) -> bool {
        let port = if kind == EventKind::Nxdomain { packet.src_port } else { packet.dst_port };
        (port == DNS_PORT) & self.wants(kind)
    }

    fn service(&self, port: u16) -> Service {
        if !self.read_ports.has(port) {
            return Service::None;
        }
        let found = self.services.iter().find(|&&(known, _)| known == port);
        found.map_or(Service::None, |&(_, service)| service)
    }

    #[inline]
    fn wants(&self, kind: EventKind) -> bool {
        self.wanted >> kind as u32 & 1 != 0
    }

    #[inline]
    pub(crate) fn reads_logins(&self) -> bool {
        self.wants(EventKind::LoginFailed) | self.wants(EventKind::LoginSucceeded)
    }

    #[inline]
    pub(crate) fn has_patterns(&self, port: u16) -> bool {
        self.pattern_ports.has(port)
    }

    pub(crate) fn patterns(&self) -> &Patterns {
        &self.patterns
    }

    pub(crate) fn only_wanted(&self, emit: &mut impl FnMut(Finding)) -> impl FnMut(Finding) {
        move |finding| {
            if self.wants(finding.kind) {
                emit(finding);
            }
        }
    }
}
