//! Who asks and who answers, in the services over UDP of which only a header is read.

use std::net::IpAddr;

use seine_model::{Addr, EventData, EventKind, Packet};
use serde::{Deserialize, Serialize};

use crate::protocol::{Context, Emit, Finding, Protocol, Registration, Udp};

/// Up to the address that DHCP offers, and IKE's flags.
const HEAD_BYTES: usize = 20;

const DHCP: u16 = 67;
const NTP: u16 = 123;
const NETBIOS: u16 = 137;
const IKE: u16 = 500;
const DHCP_V6: u16 = 547;
const RADIUS: u16 = 1812;
const ACCOUNTING: u16 = 1813;
const SSDP: u16 = 1900;
const GTP_C: u16 = 2123;
const GTP_U: u16 = 2152;
const STUN: u16 = 3478;
const MDNS: u16 = 5353;
const LLMNR: u16 = 5355;
const PFCP: u16 = 8805;

/// It needs no state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Roles;

impl Roles {
    pub const REGISTRATION: Registration = Registration {
        name: "udp",
        events: &[
            EventKind::UdpMessage,
            EventKind::GroupAsked,
            EventKind::GroupAnswered,
            EventKind::NoticeSent,
            EventKind::ServiceDatagram,
        ],
        tcp: None,
        udp: Some(Udp {
            ports: &[
                DHCP, NTP, NETBIOS, IKE, DHCP_V6, RADIUS, ACCOUNTING, SSDP, GTP_C, GTP_U, STUN,
                MDNS, LLMNR, PFCP,
            ],
            may_have: crate::amplifiers::may_start_answer,
            probe: |datagram| {
                (datagram.from_port | datagram.to_port)
                    && kinds(datagram.ports, datagram.payload).any(|it| datagram.wanted.has(it.0))
            },
            keep: |_, _, kept| kept.add(0..HEAD_BYTES),
            read: Some(|packet, _, emit| read(packet, emit)),
        }),
    };
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Request,
    Answer,
    /// It is neither, and gets no answer.
    Notice,
}

/// What a datagram is to the service on this port. It takes no filler for the start of a header.
fn role(port: u16, head: &[u8]) -> Option<Role> {
    let by = |is_answer: bool| Some(if is_answer { Role::Answer } else { Role::Request });
    match (port, &head[..head.len().min(HEAD_BYTES)]) {
        (DHCP, [operation @ (1 | 2), ..]) => by(*operation == 2),
        (DHCP_V6, [kind @ (1..=9 | 11..=13), ..]) => by(matches!(kind, 2 | 7 | 13)),
        (NETBIOS | MDNS | LLMNR, [_, _, flags, _, 0, ..]) => by(flags & 0x80 != 0),
        (SSDP, head) if head.starts_with(b"M-SEARCH ") => by(false),
        (SSDP, head) if head.starts_with(b"HTTP/1.1 ") => by(true),
        (NTP, [first, second, ..]) if matches!(first >> 3 & 7, 1..=4) => match first & 7 {
            mode @ 1..=4 => by(mode % 2 == 0),
            6 => by(second & 0x80 != 0),
            7 => by(first & 0x80 != 0),
            _ => None,
        },
        (IKE, [.., 0x20, 34..=37, flags]) => by(flags & 0x20 != 0),
        (RADIUS | ACCOUNTING, [code @ (1..=5 | 11), ..]) => by(!matches!(code, 1 | 4)),
        (STUN, [class @ (0 | 1), _, _, _, 0x21, 0x12, 0xa4, 0x42, ..]) => by(*class == 1),
        // An error, a list of extensions, and a tunnel's status or end.
        (GTP_U, [0x30..=0x3f, 26 | 31, ..]) => Some(Role::Notice),
        (GTP_U, [0x30..=0x3f, 253 | 254, _, _, tunnel @ ..]) if !tunnel.starts_with(&[0; 4]) => {
            Some(Role::Notice)
        }
        (GTP_U | GTP_C, [0x30..=0x5f, echo @ (1 | 2), ..]) => by(*echo == 2),
        // Those on sessions and bearers.
        (GTP_C, [0x30..=0x3f, kind @ 16..=21, ..] | [0x40..=0x5f, kind @ 32..=39, ..]) => {
            by(kind % 2 == 1)
        }
        (GTP_C, [0x40..=0x5f, kind @ 95..=102, ..]) => by(kind % 2 == 0),
        (PFCP, [0x20..=0x27, kind @ 1..=10, ..]) => by(kind % 2 == 0),
        (PFCP, [0x20..=0x27, kind @ (12..=17 | 50..=57), ..]) => by(kind % 2 == 1),
        _ => None,
    }
}

/// The events that a datagram may be, each with whether its sender is the client.
fn kinds([from, to]: [u16; 2], head: &[u8]) -> impl Iterator<Item = (EventKind, bool)> {
    let to_service = role(to, head);
    let is_request = to_service == Some(Role::Request);
    let is_answer = role(from, head) == Some(Role::Answer);
    // Other askers have a new port each time, so their answers are no sweep of one.
    let is_to_fixed_port = |port| match port {
        DHCP => matches!(to, DHCP | 68),
        DHCP_V6 => matches!(to, 546 | DHCP_V6),
        _ => matches!(port, NETBIOS | SSDP | MDNS) && from == to,
    };
    // A mobile core's ends talk through their tunnels, where no flow between them shows it.
    let is_notice = matches!(to, GTP_C | GTP_U | PFCP) && to_service.is_some() && !is_request;
    let all = [
        (is_request || is_answer, EventKind::UdpMessage, is_request),
        (is_request && is_to_fixed_port(to), EventKind::GroupAsked, true),
        (is_answer && is_to_fixed_port(from), EventKind::GroupAnswered, true),
        (is_notice, EventKind::NoticeSent, true),
    ];
    all.into_iter().filter_map(|(is_so, kind, from_client)| is_so.then_some((kind, from_client)))
}

fn read(packet: &Packet, emit: Emit) {
    let &Packet { src, dst, src_port, dst_port, payload, .. } = packet;
    let word = |at: usize| payload.get(at..at + 4)?.try_into().ok().map(u32::from_be_bytes);
    // Whoever asks by DHCP has no address yet.
    let ticket = |port, asker: Addr| match port {
        DHCP => word(4).unwrap_or(0),
        _ => asker.halves().into_iter().fold(0, |all, half| all ^ half ^ half >> 32) as u32,
    };
    for (kind, from_client) in kinds([src_port, dst_port], payload) {
        let data = match kind {
            EventKind::UdpMessage => Finding::udp_message(!from_client).data,
            EventKind::GroupAsked if !asks_a_group(packet) => continue,
            EventKind::GroupAsked => EventData::GroupAsked { ticket: ticket(dst_port, src) },
            EventKind::GroupAnswered => {
                let offered = word(16).filter(|_| src_port == DHCP).unwrap_or(0).into();
                EventData::GroupAnswered { ticket: ticket(src_port, dst), offered }
            }
            _ => EventData::NoticeSent {},
        };
        emit(Finding { data, from_client });
    }
}

fn asks_a_group(request: &Packet) -> bool {
    const BROADCAST: u8 = 0x10;
    match request.dst_port {
        // A relay passes it on to a server, whose answer may go to another of its addresses.
        DHCP | DHCP_V6 => true,
        NETBIOS => request.payload.get(3).is_some_and(|flags| flags & BROADCAST != 0),
        _ => IpAddr::from(request.dst).is_multicast(),
    }
}

impl Protocol for Roles {
    fn data(&mut self, _: bool, _: &[u8], _: Context, _: Emit) {}

    fn gap(&mut self, _: bool, _: u32) {}

    fn heap_bytes(&self) -> usize {
        0
    }
}
