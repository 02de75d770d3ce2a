//! Writes a packet's [`Gauge`], with the name that it shows. It reads one whole packet and keeps nothing,
//! so a name that two segments of TCP part is missed.

use std::hint::select_unpredictable;

use seine_decode::{Frame, Headers, transport};
use seine_model::{Column, Gauge, Note, Opening, Packet, Places, places, proto};

use crate::{Excerpt, dns, http, is_download, quic, tls};

const DNS_PORT: u16 = 53;
const HTTPS_PORT: u16 = 443;
/// An Initial of QUIC is no shorter.
const FULL_BYTES: usize = 1200;

#[inline(always)]
pub fn put_gauge(packet: &Packet, out: &mut Vec<u8>) {
    if packet.fragment.is_some() | may_show_name(packet) {
        // A copy, or every packet would be built in memory for the sake of these few.
        put_noted(&{ *packet }, out)
    } else {
        Gauge::put(packet, None, out)
    }
}

/// Gives each plain frame of a burst its gauge's word, and says for which [`put_gauge`] may write more.
#[inline(always)]
pub fn gauge_burst(headers: &Headers, frames: &[Frame], words: &mut Column) -> Places {
    for place in places(frames.len()) {
        words[place] = Gauge::word_of(&headers.packet_without_bytes(place)).into();
    }
    macro_rules! those {
        ($packet:ident, $test:expr) => {
            headers.plain
                & Places::that(
                    frames.len(),
                    #[inline(always)]
                    |place| {
                        let $packet = headers.packet_without_bytes(place);
                        $test
                    },
                )
        };
    }
    let is_full = |packet: &Packet| packet.len >= FULL_BYTES as u32;
    let mut noted = those!(it, is_dns(&it) | (it.ip_len > u16::MAX.into()));
    let segments = those!(it, (it.proto == proto::TCP) & (it.len > 0));
    let datagrams = those!(it, (it.proto == proto::UDP) & is_full(&it));
    let packet = |place: usize, proto| {
        let payload = headers.payload(place, &frames[place]);
        Packet { proto, payload, ..headers.packet_without_bytes(place) }
    };
    for place in segments {
        noted.add_if(place, may_show_name(&packet(place, proto::TCP)));
    }
    for place in datagrams {
        noted.add_if(place, may_show_name(&packet(place, proto::UDP)));
    }
    noted
}

#[inline(always)]
fn is_dns(packet: &Packet) -> bool {
    (packet.dst_port == DNS_PORT) | (packet.src_port == DNS_PORT)
}

#[inline(always)]
fn may_show_name(packet: &Packet) -> bool {
    let start = *packet.payload.first_chunk().unwrap_or(&[0; 3]);
    let is_text = start.iter().fold(true, |all, byte| all & byte.is_ascii_uppercase());
    let is_hello = (start[0] == 22) & (start[1] == 3);
    let may_go_on =
        !packet.payload.is_empty() & (start != [23, 3, 3]) & (packet.src_port != HTTPS_PORT);
    let may_be_initial = (packet.payload.len() >= FULL_BYTES) & quic::may_start(start[0]);
    let is_tcp = packet.proto == proto::TCP;
    is_dns(packet) | select_unpredictable(is_tcp, is_text | is_hello | may_go_on, may_be_initial)
}

/// The same for an Initial that thinning has opened.
#[inline(never)]
pub fn put_gauge_of_initial(packet: &Packet, excerpt: &[u8], out: &mut Vec<u8>) {
    Gauge::put(packet, of_excerpt(excerpt), out)
}

fn of_excerpt(bytes: &[u8]) -> Option<Note<'_>> {
    match Excerpt::read(bytes)? {
        it if it.is_part() => Some(Note::QuicPart(bytes)),
        it => Some(Note::TlsName(it.name)),
    }
}

#[inline(never)]
fn put_noted(packet: &Packet, out: &mut Vec<u8>) {
    let start = out.len();
    // Nearly all packets have one note at most, which needs no copy.
    let mut several = Vec::new();
    let mut take = |note: Note| {
        if out.len() == start {
            return Gauge::put(packet, Some(note), out);
        } else if several.is_empty() {
            several.extend_from_slice(&out[start + Gauge::LEAST_BYTES..]);
        }
        note.join(&mut several);
    };
    match packet.fragment {
        None => find_notes(packet, &mut take),
        Some(fragment) if fragment.offset_bytes > 0 => {}
        Some(_) => {
            if let Some(whole) = transport::of_first_fragment(packet) {
                let Packet { proto, flags, src_port, dst_port, .. } = whole;
                take(Note::Head { proto, flags, ports: [src_port, dst_port] });
                find_notes(&whole, &mut take);
            }
        }
    }
    if out.len() == start {
        Gauge::put(packet, None, out);
    } else if (1..=u8::MAX.into()).contains(&several.len()) {
        out.truncate(start);
        Gauge::put(packet, Some(Note::Several(&several)), out);
    }
}

#[inline]
fn find_notes(packet: &Packet, take: &mut impl FnMut(Note)) {
    let (payload, ports) = (packet.payload, [packet.src_port, packet.dst_port]);
    let mut take_message = |message: &[u8]| {
        let [from_port, to_port] = ports.map(|port| Some(message).filter(|_| port == DNS_PORT));
        let (mut room, answer) = (dns::Name::new(), from_port.and_then(dns::answer));
        let asked = to_port.and_then(|it| dns::name_asked(it, &mut room)).map(Note::DnsName);
        asked.or(answer.as_ref().map(|it| Note::DnsAnswer(it.bytes()))).map(&mut *take)
    };
    match (packet.proto, ports.contains(&DNS_PORT)) {
        (proto::TCP, false) => of_segment(packet).into_iter().for_each(take),
        (proto::TCP, true) => {
            let (mut rest, mut has_any) = (payload, false);
            while let Some((len, messages)) = rest.split_first_chunk() {
                let len = usize::from(u16::from_be_bytes(*len)).min(messages.len());
                has_any |= take_message(&messages[..len]).is_some();
                rest = if len < dns::HEADER_BYTES { &[] } else { &messages[len..] };
            }
            // Its length, or half of that, may have had a segment of its own.
            let bare = [0, 1].into_iter().filter_map(|at| payload.get(at..));
            if !has_any
                && bare.filter(|it| dns::has_one_question(it)).find_map(take_message).is_none()
            {
                of_segment(packet).into_iter().for_each(take);
            }
        }
        (proto::UDP, true) => _ = take_message(payload),
        (proto::UDP, false) if quic::is_initial(ports, payload) => {
            of_excerpt(&quic::Opening::brief(payload).excerpt).into_iter().for_each(take);
        }
        _ => {}
    }
}

#[inline]
fn of_segment<'a>(&Packet { payload, src_port, dst_port, .. }: &Packet<'a>) -> Option<Note<'a>> {
    if tls::may_start_hello(payload) {
        let unfinished = || tls::is_unfinished(payload).then_some(Note::Unfinished(Opening::Hello));
        return tls::first_name(payload).map(Note::TlsName).or_else(unfinished);
    }
    http::note(payload, dst_port).or_else(|| {
        let name = (!is_download([src_port, dst_port])).then(|| tls::first_name(payload))?;
        name.map(|it| Note::LateName(Opening::Hello, it))
    })
}
