//! Whether whoever opened a flow came to talk with the other side.
//!
//! An attempt is decided by the first sign of an answer, which a scanner can forge or ignore. A
//! contact takes a whole handshake, a reply, or a conversation that goes on, and may come late.

use seine_model::{Event, EventData, Packet, proto};

use crate::flow::{Flow, Segment, bit, of};
use crate::key::{Key, Side};
use crate::output::Output;

/// Without a handshake, this many packets with no answer are a conversation whose other half the
/// tap does not see. Scanners repeat a probe fewer times.
pub const CONVERSATION_PACKETS: u8 = 4;

const ONE_PACKET: u16 = 1 << bit::UNANSWERED.trailing_zeros();
const HANDSHAKE: u16 = bit::BEGAN_WITH_SYN | bit::BEGAN_WITH_SYN_ACK;
const _: () = assert!(bit::UNANSWERED / ONE_PACKET + 1 == CONVERSATION_PACKETS as u16);

/// Starts to wait for a contact.
#[inline]
pub fn await_it(flow: &mut Flow) {
    flow.state |= ONE_PACKET;
}

#[inline]
pub fn is_awaited(flow: &Flow) -> bool {
    flow.has(bit::UNANSWERED)
}

/// Whether even a packet like the last one may make the contact.
#[inline]
pub fn counts_packets(flow: &Flow) -> bool {
    is_awaited(flow) && !flow.has(HANDSHAKE)
}

/// Lets a flow make good the miss of a failed attempt that it replaces.
#[inline]
pub fn inherit(flow: &mut Flow, replaced: &Flow) {
    if replaced.has_failed() && replaced.has(bit::MISSED) && replaced.client() == opener(flow) {
        flow.state |= bit::MISSED | ONE_PACKET;
    }
}

/// Who awaits the contact.
#[inline]
fn opener(flow: &Flow) -> Side {
    if flow.has(HANDSHAKE) { flow.client() } else { Side::high_if(!flow.has(bit::SENT)) }
}

/// Takes a later packet of a flow that awaits its contact, before the flow has noted it.
#[inline]
pub fn packet<K: Key>(
    flow: &mut Flow,
    (packet, segment): (&Packet, Option<Segment>),
    sender: Side,
    output: &mut Output<K, impl FnMut(&Event)>,
) {
    let opener = opener(flow);
    let (from_opener, has_handshake) = (sender == opener, flow.has(HANDSHAKE));
    let answered = !from_opener || flow.has(of(!opener, bit::SENT));
    let is_made = match segment {
        Some(Segment::Reset) if answered => {
            flow.state &= !bit::UNANSWERED;
            return miss(flow, opener, output);
        }
        Some(Segment::Reset) => false,
        // Two taps may show the last two steps of a handshake in either order.
        _ if !from_opener => !has_handshake || flow.has(bit::CLIENT_ACKED),
        Some(Segment::Ack) if answered || packet.len > 0 => true,
        // A dead host is no more alive for being pinged again.
        _ if has_handshake || !matches!(packet.proto, proto::TCP | proto::UDP) => false,
        _ if flow.state & bit::UNANSWERED == bit::UNANSWERED => true,
        _ => return flow.state += ONE_PACKET,
    };
    if is_made {
        let late = flow.has(bit::MISSED);
        flow.state &= !(bit::UNANSWERED | bit::MISSED);
        // A connection that is met in mid-stream says nothing of how its client fares.
        if late || !is_stray(flow, output) {
            output.event(flow, opener, EventData::ContactMade { answered, late, stray: false });
        }
    }
}

#[inline]
pub fn miss<K: Key>(flow: &mut Flow, opener: Side, output: &mut Output<K, impl FnMut(&Event)>) {
    flow.state |= bit::MISSED;
    // A RST ends the wait, and a timer does not.
    let (stray, refused) = (is_stray(flow, output), !is_awaited(flow));
    let followed_up = flow.has(bit::CLIENT_ACKED) && !flow.has(of(!opener, bit::SENT));
    let missed = EventData::ContactMissed { stray, refused, followed_up, repeated: false };
    output.event(flow, opener, missed);
}

#[inline]
fn is_stray<K: Key, E>(flow: &Flow, output: &Output<K, E>) -> bool {
    !flow.has(HANDSHAKE) && output.key.ends().proto == proto::TCP
}
