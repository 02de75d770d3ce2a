//! What is measured of the services over UDP whose answers can be many times their requests.

use std::ops::Range;

use seine_model::Packet;

use crate::protocol::short_hash;
use crate::thinning::Kept;

/// QOTD, chargen, DNS, the port mapper, NTP, NetBIOS, SNMP, CLDAP, SLP, RIP, SQL Server's browser, SSDP, Apple's
/// remote desktop, WS-Discovery, mDNS, Ubiquiti's discovery, memcached and Dahua's discovery.
pub(crate) const PORTS: [u16; 18] = [
    17, 19, 53, 111, 123, 137, 161, 389, 427, 520, 1434, 1900, 3283, 3702, 5353, 10001, 11211,
    37810,
];

/// Many devices answer SSDP and WS-Discovery from another port. Those answers start so.
const ROAMING: [(u16, &[u8; 4]); 2] = [(1900, b"HTTP"), (3702, b"<?xm")];

/// So many bytes are judged. They end here or with the datagram, which is past the header of any VPN.
const SAMPLE_BYTES: usize = 24;
const SAMPLE_END: usize = 48;

pub(crate) fn may_start_answer(at: usize, byte: u8) -> bool {
    ROAMING.iter().any(|(_, start)| start[at] == byte)
}

/// The port of the service whose answer this is, from whatever port it comes.
#[inline(always)]
pub(crate) fn answering(payload: &[u8]) -> Option<u16> {
    ROAMING.into_iter().find(|(_, start)| payload.first_chunk() == Some(start)).map(|it| it.0)
}

/// A forger chooses the name in an answer of DNS, so such a message has none.
fn sample(payload: &[u8]) -> Option<Range<usize>> {
    let end = payload.len().min(SAMPLE_END);
    let is_dns = matches!(payload, [_, _, flags, _, 0, 1, ..] if flags & 0x78 == 0);
    Some(end.checked_sub(SAMPLE_BYTES).filter(|_| !is_dns)?..end)
}

/// Whether a datagram looks like ciphertext. Text has no high bits, and tables of numbers repeat some bytes.
pub fn is_sealed(payload: &[u8]) -> bool {
    sample(payload).map(|range| &payload[range]).is_some_and(|bytes| {
        let distinct = (0..bytes.len()).filter(|&at| !bytes[..at].contains(&bytes[at])).count();
        distinct >= SAMPLE_BYTES * 3 / 4 && bytes.iter().filter(|it| !it.is_ascii()).count() >= 4
    })
}

/// A walk through a table of SNMP asks for another object each time, and a request ends with its object.
fn last_object(packet: &Packet) -> Option<Range<usize>> {
    const SNMP: u16 = 161;
    const BYTES: usize = 12;
    let len = packet.payload.len();
    (packet.dst_port == SNMP).then_some(len.saturating_sub(BYTES)..len)
}

pub fn ending(packet: &Packet) -> u32 {
    last_object(packet).map_or(0, |range| short_hash(&packet.payload[range]).into())
}

/// Keeps what the others here read. Filler is no answer, and not sealed.
pub(crate) fn keep(packet @ &Packet { payload, .. }: &Packet, kept: &mut Kept) {
    if answering(payload).is_some() {
        kept.add(0..4);
    }
    if is_sealed(payload) {
        kept.add(sample(payload).unwrap_or_default());
    }
    kept.add(last_object(packet).unwrap_or_default());
}
