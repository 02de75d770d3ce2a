//! DNS queries and responses, over UDP and TCP.

mod addresses;
mod message;
mod name;
mod referrals;

use seine_model::{EventData, EventKind, EventSet, Packet};
use serde::{Deserialize, Serialize};

pub use self::addresses::Answer;
pub(crate) use self::message::HEADER_BYTES;
use self::message::{
    MAX_NAME_BYTES, Question, extended_code, number_at, walk_question, with_name_ended,
};
pub(crate) use self::name::Name;
pub use self::name::has_public_suffix;
use self::name::{last_two_labels, registered_domain};
use crate::protocol::{
    Context, Datagram, Emit, Finding, Protocol, Registration, Segment, Tcp, Udp, take,
};
use crate::replaced::Replaced;
use crate::thinning::Kept;
use crate::{FILLER, Probe};

const PORTS: &[u16] = &[53];
const INTERNET_CLASS: u16 = 1;
const ANSWER_COUNT: std::ops::Range<usize> = 6..8;
/// Of a message over TCP, only its length, header and first question are held. An NXDOMAIN is held
/// further, since its last record may extend the code, and so is an answer whose addresses are read.
const MAX_HELD_BYTES: usize = 2 + HEADER_BYTES + MAX_NAME_BYTES + 2;
const MAX_HELD_RESPONSE_BYTES: usize = 4096;

/// The event that a message is, by its header. Only a standard query is a look-up: to an UPDATE, code 3
/// says that a prerequisite failed (RFC 2136).
fn kind_by_header(message: &[u8]) -> Option<EventKind> {
    let header = message.first_chunk::<HEADER_BYTES>()?;
    match (header[2] >> 7, header[2] >> 3 & 0xf, header[3] & 0xf) {
        (0, 0, _) => Some(EventKind::DnsQuery),
        (1, 0, 0) => Some(EventKind::DnsAnswered),
        (1, 0, 3) => Some(EventKind::Nxdomain),
        _ => None,
    }
}

fn kind(message: &[u8]) -> Option<EventKind> {
    let is_extended = || extended_code(message).is_some_and(|upper_bits| upper_bits != 0);
    kind_by_header(message).filter(|&kind| kind != EventKind::Nxdomain || !is_extended())
}

/// Whether a response of the name's own server, or of a resolver, holds no answer. Any other refers.
fn is_empty(message: &[u8]) -> bool {
    const AUTHORITATIVE: u16 = 0x0400;
    const RECURSIVE: u16 = 0x0080;
    number_at(message, 2).is_some_and(|flags| flags & (AUTHORITATIVE | RECURSIVE) != 0)
        && number_at(message, ANSWER_COUNT.start) == Some(0)
}

/// Whether its query asked for recursion.
fn is_recursive(message: &[u8]) -> bool {
    message[2] & 1 != 0
}

/// Whether the header is a stub resolver's: recursion is desired, and there is one question.
#[inline]
fn has_usual_query_header(message: &[u8]) -> bool {
    matches!(message, [_, _, 1, 0 | 0x10 | 0x20 | 0x30, 0, 1, ..])
}

fn may_have(at: usize, byte: u8) -> bool {
    let mut header = [0, 0, 1, 0, 0, 1];
    header[at] = byte;
    has_usual_query_header(&header)
}

/// Off its port, DNS must differ from NetBIOS, whose names have one label.
fn has_usual_question(message: &[u8]) -> bool {
    walk_question(message, |_, _| {}).is_some_and(|Question { name_end, labels, .. }| {
        labels > 1 && number_at(message, name_end + 2) == Some(INTERNET_CLASS)
    })
}

#[inline]
fn probe(datagram @ Datagram { payload, ports, from_port, to_port, wanted }: Datagram) -> bool {
    if !(from_port | to_port | has_usual_query_header(payload)) {
        return false;
    }
    if wanted.has(EventKind::UdpMessage) && is_answer(ports, payload).is_some() {
        return true;
    }
    is_look_up(datagram)
}

/// For a message of any kind and code, that goes to the port or comes from it.
fn is_answer([from, to]: [u16; 2], message: &[u8]) -> Option<bool> {
    // A datagram that is shipped only for its length has filler there, and no message has that opcode.
    let flags = Some(message.first_chunk::<HEADER_BYTES>()?[2]).filter(|&it| it != FILLER)?;
    let is_answer = flags >> 7 == 1;
    PORTS.contains(if is_answer { &from } else { &to }).then_some(is_answer)
}

#[inline]
fn is_look_up(Datagram { payload, from_port, to_port, wanted, .. }: Datagram) -> bool {
    kind(payload).is_some_and(|kind| {
        (wanted.has(kind)
            || reads_addresses(Some(kind), wanted)
            || reads_referrals(Some(kind), wanted))
            && match kind {
                EventKind::DnsQuery if to_port => true,
                EventKind::DnsQuery => {
                    has_usual_query_header(payload) && has_usual_question(payload)
                }
                _ => from_port,
            }
    })
}

#[inline(always)]
fn reads_addresses(kind: Option<EventKind>, wanted: EventSet) -> bool {
    wanted.has(EventKind::DnsResolved) && kind == Some(EventKind::DnsAnswered)
}

#[inline(always)]
fn reads_referrals(kind: Option<EventKind>, wanted: EventSet) -> bool {
    wanted.has(EventKind::DnsReferred) && kind.is_some_and(|it| it != EventKind::DnsQuery)
}

/// A length, a usual header with no records but perhaps an OPT, and the length of a label.
fn probe_stream(Segment { bytes, from_client, is_start }: Segment) -> Probe {
    const USUAL: [u8; 15] = [0, 32, 0, 0, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0, 1];
    let start: [u8; 15] = std::array::from_fn(|at| *bytes.get(at).unwrap_or(&USUAL[at]));
    let fits = start[..2] != [0; 2] && matches!(start, [0 | 1, .., 0, 0, 0, 0, 0, 0 | 1, 1..64]);
    match is_start && from_client && fits && has_usual_query_header(&start[2..]) {
        false => Probe::No,
        true if bytes.len() < start.len() => Probe::More,
        true => Probe::YES,
    }
}

/// Reads a message that has a [`kind`]. A response counts even if its question cannot be read.
fn read(message: &[u8], wanted: EventSet, emit: Emit) {
    let kind = kind_by_header(message);
    let is_query = kind == Some(EventKind::DnsQuery);
    let mut name = Name::new();
    let (question, name) = name.read(message).unzip();
    let name = name.unwrap_or_default();
    if let Some(question) = question.as_ref().filter(|_| reads_referrals(kind, wanted)) {
        referrals::read(message, (question, name), emit);
    }
    if kind == Some(EventKind::DnsAnswered) {
        let empty = is_empty(message);
        let registered_domain =
            if empty { registered_domain(name, last_two_labels(name)) } else { b"" };
        let data = EventData::DnsAnswered { name, empty, registered_domain };
        emit(Finding { data, from_client: false });
        if let Some(question) = question.filter(|_| reads_addresses(kind, wanted)) {
            addresses::read(message, (&question, name), emit);
        }
        return;
    }
    let domain = last_two_labels(name);
    let registered_domain = registered_domain(name, domain);
    let data = match question {
        Some(question) if is_query => {
            let query_type = number_at(message, question.name_end).unwrap_or(0);
            let (cut_bytes, recursive) = (0, is_recursive(message));
            EventData::DnsQuery {
                query_type,
                domain,
                name,
                registered_domain,
                cut_bytes,
                recursive,
            }
        }
        None if is_query => return,
        _ => EventData::Nxdomain { domain, name, registered_domain },
    };
    emit(Finding { data, from_client: is_query });
}

pub(crate) fn has_one_question(message: &[u8]) -> bool {
    number_at(message, 4) == Some(1)
}

/// That of a query.
pub(crate) fn name_asked<'a>(message: &[u8], room: &'a mut Name) -> Option<&'a [u8]> {
    (kind_by_header(message)? == EventKind::DnsQuery).then_some(())?;
    room.read(message).map(|(_, name)| name)
}

/// That of a response with addresses.
pub(crate) fn answer(message: &[u8]) -> Option<Answer> {
    (kind_by_header(message)? == EventKind::DnsAnswered).then_some(())?;
    let mut room = Name::new();
    let (question, name) = room.read(message)?;
    Answer::of(message, (&question, name))
}

fn read_datagram(packet: &Packet, wanted: EventSet, emit: Emit) {
    if let Some(is_answer) = is_answer([packet.src_port, packet.dst_port], packet.payload) {
        emit(Finding::udp_message(is_answer));
    }
    if kind(packet.payload).is_none() {
        return;
    }
    let is_cut = packet.payload.len() < packet.len as usize;
    if is_cut
        && kind_by_header(packet.payload) == Some(EventKind::DnsQuery)
        && let Some(message) = with_name_ended(packet.payload)
        && let Some((_, name)) = Name::new().read(&message)
    {
        // A tunnel's long names are the first to be cut, and their starts hold its data.
        let cut_bytes = (packet.len as usize - packet.payload.len()) as u16;
        let data = EventData::DnsQuery {
            query_type: 0,
            domain: b"",
            name,
            registered_domain: b"",
            cut_bytes,
            recursive: is_recursive(packet.payload),
        };
        return emit(Finding { data, from_client: true });
    }
    read(packet.payload, wanted, emit);
}

/// Keeps what [`probe`] and [`read`] read: the flags, the number of questions and the first of them, and any addresses.
fn keep(message: &[u8], wanted: EventSet, kept: &mut Kept) {
    let kind = kind_by_header(message);
    match walk_question(message, |_, _| {}) {
        // Only its last record shows that it is no NXDOMAIN.
        _ if kind != self::kind(message) => kept.all(),
        Some(question @ Question { name_end, compressed: false, .. }) => {
            let type_and_class_bytes = if kind == Some(EventKind::DnsQuery) { 4 } else { 0 };
            kept.add(2..6);
            // Filler stands for any other count.
            let has_addresses = reads_addresses(kind, wanted);
            if has_addresses || kind == Some(EventKind::DnsAnswered) && is_empty(message) {
                kept.add(ANSWER_COUNT);
            }
            kept.add(HEADER_BYTES..name_end + type_and_class_bytes);
            if has_addresses {
                addresses::keep(message, &question, kept);
            }
            if reads_referrals(kind, wanted) {
                referrals::keep(message, &question, kept);
            }
        }
        _ => kept.all(),
    }
}

/// DNS over TCP: the server's direction, then the client's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Dns([Stream; 2]);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Stream {
    /// The start of the unfinished message, its two bytes of length included.
    held: Vec<u8>,
    left: u64,
    stopped: bool,
}

impl Dns {
    pub const REGISTRATION: Registration = Registration {
        name: "dns",
        events: &[
            EventKind::Nxdomain,
            EventKind::DnsQuery,
            EventKind::DnsAnswered,
            EventKind::DnsResolved,
            EventKind::DnsReferred,
            EventKind::UdpMessage,
        ],
        tcp: Some(Tcp { ports: PORTS, probe: probe_stream, ..Tcp::DEFAULT }),
        udp: Some(Udp {
            ports: PORTS,
            may_have,
            probe,
            keep,
            read: Some(|packet, (_, wanted), emit| read_datagram(packet, wanted, emit)),
        }),
    };
}

impl Stream {
    fn hold(&mut self, bytes: &mut &[u8], limit: usize) {
        self.held.extend(take(bytes, &mut (limit.saturating_sub(self.held.len()) as u64)));
    }
}

impl Protocol for Dns {
    fn data(&mut self, from_client: bool, mut bytes: &[u8], context: Context, emit: Emit) {
        let stream = &mut self.0[usize::from(from_client)];
        while !bytes.is_empty() && !stream.stopped {
            if stream.held.len() < 2 {
                stream.held.extend(take(&mut bytes, &mut 1));
                let [high, low] = stream.held[..] else { continue };
                stream.left = u16::from_be_bytes([high, low]).into();
            }
            let mut part = take(&mut bytes, &mut stream.left);
            stream.hold(&mut part, MAX_HELD_BYTES);
            let so_far = kind_by_header(&stream.held[2..]);
            if so_far == Some(EventKind::Nxdomain)
                || reads_addresses(so_far, context.wanted)
                || reads_referrals(so_far, context.wanted)
            {
                stream.hold(&mut part, MAX_HELD_RESPONSE_BYTES);
            }
            if stream.left == 0 {
                let message = &std::mem::take(&mut stream.held)[2..];
                if kind(message).is_some_and(|kind| (kind == EventKind::DnsQuery) == from_client) {
                    read(message, context.wanted, emit);
                }
            }
        }
    }

    fn could_take_zeros(&self, replaced: Replaced) -> Option<bool> {
        const ID_BYTES: usize = 2;
        const TO_QUESTION_COUNT_BYTES: usize = 6;
        Some(match self.0[1].held.len() {
            // The high byte of a short message's length.
            0 => replaced.len() == 1,
            // Fewer zeros are only the id, and more leave the message no question.
            2 => (ID_BYTES + 1..TO_QUESTION_COUNT_BYTES).contains(&replaced.len()),
            _ => replaced.after(self.content_bytes(true)).differs(),
        })
    }

    /// It stops at a gap, which honest queries never cause.
    fn has_stake(&self, from_client: bool) -> bool {
        from_client
    }

    fn content_bytes(&self, from_client: bool) -> u64 {
        let Stream { held, left, stopped } = &self.0[usize::from(from_client)];
        let has_question = || walk_question(held.get(2..)?, |_, _| {});
        if *stopped { u64::MAX } else { has_question().map_or(0, |_| *left) }
    }

    fn gap(&mut self, from_client: bool, _len: u32) {
        self.0[usize::from(from_client)] = Stream { stopped: true, ..Stream::default() };
    }

    fn is_done(&self) -> bool {
        self.0.iter().all(|stream| stream.stopped)
    }

    fn heap_bytes(&self) -> usize {
        self.0.iter().map(|stream| stream.held.len()).sum()
    }
}
