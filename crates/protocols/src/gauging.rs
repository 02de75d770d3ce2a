//! Writes a packet's [`Gauge`], with the name that it shows. It reads one whole packet and keeps nothing,
//! so a name that two segments of TCP part is missed.

use std::hint::select_unpredictable;

use seine_decode::transport;
use seine_model::{Gauge, Note, Packet, proto};

use crate::thinning::is_upload;
use crate::{Excerpt, dns, http, quic, tls};

const DNS_PORT: u16 = 53;
/// The last segment of a long hello is shorter than this, and most of an upload's are not.
const FULL_BYTES: usize = 1200;

#[inline(always)]
pub fn put_gauge(packet: &Packet, out: &mut Vec<u8>) {
    let start = *packet.payload.first_chunk().unwrap_or(&[0; 3]);
    let is_text = start.iter().fold(true, |all, byte| all & byte.is_ascii_uppercase());
    let is_hello = (start[0] == 22) & (start[1] == 3);
    let may_go_on = (1..FULL_BYTES).contains(&packet.payload.len()) & (start[0] != 23);
    let is_tcp = packet.proto == proto::TCP;
    let is_dns = (packet.dst_port == DNS_PORT) | (packet.src_port == DNS_PORT);
    let may_be_initial = (packet.payload.len() >= FULL_BYTES) & quic::may_start(start[0]);
    let may_have_name =
        select_unpredictable(is_tcp, is_text | is_hello | may_go_on, may_be_initial);
    if is_dns | packet.fragment.is_some() | may_have_name {
        // A copy, or every packet would be built in memory for the sake of these few.
        put_noted(&{ *packet }, out)
    } else {
        Gauge::put(packet, None, out)
    }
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
    let (payload, ports) = (packet.payload, [packet.src_port, packet.dst_port]);
    let (mut room, answer, excerpt);
    let note = match (packet.fragment, packet.proto) {
        (Some(fragment), _) if fragment.offset_bytes > 0 => None,
        (Some(_), _) => transport::of_first_fragment(packet).map(|whole| {
            let Packet { proto, flags, src_port, dst_port, .. } = whole;
            Note::Head { proto, flags, ports: [src_port, dst_port] }
        }),
        _ if ports.contains(&DNS_PORT) => {
            let message = payload.get(if packet.proto == proto::TCP { 2 } else { 0 }..);
            let [from_port, to_port] = ports.map(|port| message.filter(|_| port == DNS_PORT));
            (room, answer) = (dns::Name::new(), from_port.and_then(dns::answer));
            let asked = to_port.and_then(|it| dns::name_asked(it, &mut room)).map(Note::DnsName);
            asked
                .or(answer.as_ref().map(|it| Note::DnsAnswer(it.bytes())))
                .or_else(|| of_segment(packet))
        }
        (None, proto::UDP) => {
            excerpt = quic::is_initial(ports, payload).then(|| quic::Opening::brief(payload));
            excerpt.as_ref().and_then(|it| of_excerpt(&it.excerpt))
        }
        _ => of_segment(packet),
    };
    Gauge::put(packet, note, out);
}

#[inline]
fn of_segment<'a>(packet: &Packet<'a>) -> Option<Note<'a>> {
    let payload = Some(packet.payload).filter(|_| packet.proto == proto::TCP)?;
    http::host_asked(payload, packet.dst_port).map(Note::HttpName).or_else(|| {
        let is_upload = || is_upload([packet.src_port, packet.dst_port]);
        let may_show = tls::starts_hello(payload).unwrap_or_else(is_upload);
        may_show.then(|| tls::first_name(payload)).flatten().map(Note::TlsName)
    })
}
