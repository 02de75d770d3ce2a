//! Writes a packet's [`Gauge`], with the name that it shows. It reads one whole packet and keeps nothing,
//! so a name that two segments part is missed.

use seine_decode::transport;
use seine_model::{Gauge, Note, Packet, proto};

use crate::thinning::is_upload;
use crate::{dns, http, tls};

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
    let is_to_dns = packet.dst_port == DNS_PORT;
    if is_to_dns | packet.fragment.is_some() | is_tcp & (is_text | is_hello | may_go_on) {
        // A copy, or every packet would be built in memory for the sake of these few.
        put_noted(&{ *packet }, out)
    } else {
        Gauge::put(packet, None, out)
    }
}

#[inline(never)]
fn put_noted(packet: &Packet, out: &mut Vec<u8>) {
    let (payload, ports) = (packet.payload, [packet.src_port, packet.dst_port]);
    let mut room;
    let note = match (packet.fragment, packet.proto, packet.dst_port) {
        (Some(fragment), ..) if fragment.offset_bytes > 0 => None,
        (Some(_), ..) => transport::of_first_fragment(packet).map(|whole| {
            let Packet { proto, flags, src_port, dst_port, .. } = whole;
            Note::Head { proto, flags, ports: [src_port, dst_port] }
        }),
        (None, _, DNS_PORT) => {
            room = dns::Name::new();
            let message = payload.get(if packet.proto == proto::TCP { 2 } else { 0 }..);
            message.and_then(|it| dns::name_asked(it, &mut room)).map(Note::DnsName)
        }
        _ => http::host_asked(payload).map(Note::HttpName).or_else(|| {
            let may_show = tls::starts_hello(payload).unwrap_or_else(|| is_upload(ports));
            may_show.then(|| tls::first_name(payload)).flatten().map(Note::TlsName)
        }),
    };
    Gauge::put(packet, note, out);
}
