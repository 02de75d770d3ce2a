//! Whether whoever opened a flow came to talk with the other side.
//!
//! An attempt is decided by the first sign of an answer, which a scanner can forge or ignore. A
//! contact takes a whole handshake, a reply, or a conversation that goes on, and may come late.
//!
//! For rules that keep scores, the timer that finds a silence also reports an answer or a refusal.
//! They see contacts in the order of their tries, so the misses of a burst do not follow its answers.
//! By then it also shows whether a handshake was only a SYN proxy's, in front of a closed port.

use seine_model::{EventData, proto, sctp, tcp};

use crate::flow::{Flow, Segment, bit, of};
use crate::key::Side;
use crate::life::{Input, Life, UNSETTLED};

/// Without a handshake, this many packets with no answer are a conversation whose other half the
/// tap does not see. Scanners repeat a probe fewer times.
const CONVERSATION_PACKETS: u8 = 4;

const ONE_PACKET: u16 = 1 << bit::UNANSWERED.trailing_zeros();
const HANDSHAKE: u16 = bit::BEGAN_WITH_SYN | bit::BEGAN_WITH_SYN_ACK;
const _: () = assert!(bit::UNANSWERED / ONE_PACKET + 1 == CONVERSATION_PACKETS as u16);

/// Starts to wait for a contact.
#[inline]
pub fn await_it(flow: &mut Flow) {
    flow.state |= ONE_PACKET | bit::DUE;
}

#[inline]
pub fn is_awaited(flow: &Flow) -> bool {
    flow.has(bit::UNANSWERED) && !is_bare(flow.state)
}

/// Whether its contact is made but not reported, and no data has followed its handshake.
#[inline]
pub fn is_bare(state: u16) -> bool {
    (state & bit::UNANSWERED == bit::BARE) & (state & HANDSHAKE != 0)
}

/// Whether it has yet to be seen what comes of a try, or of a close.
#[inline]
pub fn is_undecided(state: u16) -> bool {
    state & UNSETTLED & !(u16::from(is_bare(state)) * bit::BARE) != 0
}

/// Whether it began with a SYN-ACK, and no try of its client is under way.
#[inline]
pub fn lacks_its_syn(flow: &Flow) -> bool {
    flow.has(bit::BEGAN_WITH_SYN_ACK) && !flow.has(bit::DUE | bit::UNANSWERED)
}

/// Whether it has no handshake and no answer, so that its contact goes by the count of its packets.
#[inline(always)]
pub fn counts_packets(state: u16) -> bool {
    let both = of(Side::Low, bit::SENT) | of(Side::High, bit::SENT);
    (state & bit::UNANSWERED != 0) & (state & HANDSHAKE == 0) & (state & both != both)
}

/// Lets a flow go on with the try of a failed attempt that it replaces, and make good its miss.
#[inline]
pub fn inherit(flow: &mut Flow, replaced: &Flow) {
    if replaced.has_failed() && replaced.client() == opener(flow) {
        flow.state = flow.state & !bit::DUE | ONE_PACKET;
    }
}

/// A flow that begins with the answer to another is no try.
pub fn take_for_answer(flow: &mut Flow, sender: Side) {
    if !flow.has(of(!sender, bit::SENT)) {
        flow.state &= !(bit::UNANSWERED | bit::DUE);
    }
}

/// Who awaits the contact.
#[inline]
fn opener(flow: &Flow) -> Side {
    if flow.has(HANDSHAKE) { flow.client() } else { Side::high_if(!flow.has(bit::SENT)) }
}

impl<S: FnMut(Side, EventData<'static>, bool)> Life<'_, S> {
    /// Takes a later packet of a flow that awaits its contact, before the flow has noted it.
    #[inline(always)]
    pub fn weigh(&mut self, packet: Input, segment: Option<Segment>) {
        let (opener, flow) = (opener(&self.flow), &mut self.flow);
        let (from_opener, has_handshake) = (packet.sender == opener, flow.has(HANDSHAKE));
        let answered = !from_opener || flow.has(of(!opener, bit::SENT));
        let is_made = match segment {
            Some(Segment::Reset) if answered && !has_handshake => {
                // Once both sides have sent, nothing says which of them began.
                self.report(opener, true);
                return self.flow.state &= !bit::UNANSWERED;
            }
            // A half-open scan gets no further than these.
            None if packet.proto == proto::SCTP => {
                let is_repeat =
                    packet.flags == sctp::COOKIE_ECHO && flow.has(bit::BEGAN_WITH_COOKIE);
                !is_repeat && !matches!(packet.flags, sctp::INIT | sctp::INIT_ACK | sctp::ABORT)
            }
            _ if has_handshake && flow.has(bit::CLOSED) => false,
            // A health check aborts a connection that it has made, which acknowledges the answer. The
            // RST of a half-open scan comes from a host that knows of no connection, and has no ACK.
            Some(Segment::Reset) => {
                from_opener && (answered || has_handshake) && packet.flags & tcp::ACK != 0
            }
            // Two taps may show the last two steps of a handshake in either order.
            _ if !from_opener => !has_handshake || flow.has(bit::CLIENT_ACKED),
            Some(Segment::Ack) if answered || packet.has_data => true,
            // Other health checks close it in good order.
            Some(Segment::Ack) if has_handshake => packet.flags & tcp::FIN != 0,
            // A dead host is no more alive for being pinged again.
            _ if has_handshake || !matches!(packet.proto, proto::TCP | proto::UDP) => false,
            _ if flow.state & bit::UNANSWERED == bit::UNANSWERED => true,
            _ => return flow.state += ONE_PACKET,
        };
        if !is_made {
            return;
        }
        flow.state &= !bit::UNANSWERED;
        let bare = has_handshake && !packet.has_data;
        if !flow.has(bit::DUE) {
            self.event(opener, self.made(answered, bare));
        } else if self.is_stray() {
            // A connection that is met in mid-stream says nothing of how its client fares.
            self.flow.state &= !bit::DUE;
        } else if !self.config.delays_contacts {
            self.flow.state &= !bit::DUE;
            self.event(opener, self.made(answered, bare));
        } else if bare {
            self.flow.state |= bit::BARE;
        }
    }

    /// Takes a later segment of a flow that [is bare](is_bare). A SYN proxy answers for any port, and
    /// passes on the refusal of a closed one.
    #[inline(always)]
    pub fn follow_handshake(&mut self, packet: Input, segment: Option<Segment>) {
        let flow = &mut self.flow;
        let (client, is_reset) = (flow.client(), segment == Some(Segment::Reset));
        // A server may answer a health check's FIN so.
        if is_reset && packet.sender != client && !flow.has(of(client, bit::FINISHED)) {
            flow.state = flow.state & !bit::BARE | ONE_PACKET;
        } else if packet.has_data && !is_reset {
            flow.state &= !bit::BARE;
        }
    }

    /// Says what has come of a try so far, unless that has been said.
    #[inline(always)]
    pub fn report(&mut self, opener: Side, refused: bool) {
        if !self.flow.has(bit::DUE) {
            return;
        }
        self.flow.state &= !bit::DUE;
        let answered = self.flow.has(of(!opener, bit::SENT));
        let bare = is_bare(self.flow.state);
        if bare {
            self.flow.state &= !bit::BARE;
        }
        let verdict = match is_awaited(&self.flow) | self.flow.has_failed() {
            false => self.made(answered, bare),
            true => EventData::ContactMissed {
                stray: self.is_stray(),
                refused,
                followed_up: self.flow.has(bit::CLIENT_ACKED) & !answered,
                repeated: false,
                explained: false,
            },
        };
        self.event(opener, verdict);
    }

    /// Reports a handshake that has ended, without waiting for its timer.
    #[inline(always)]
    pub fn report_early(&mut self) {
        if !self.is_stray() {
            self.report(self.flow.client(), self.flow.has(bit::CLOSED));
        }
    }

    #[inline(always)]
    fn is_stray(&self) -> bool {
        !self.flow.has(HANDSHAKE) & !self.flow.has_failed() & (self.proto == proto::TCP)
    }

    /// The history fills in the rest.
    #[inline(always)]
    fn made(&self, answered: bool, bare: bool) -> EventData<'static> {
        let closed = self
            .flow
            .has(bit::CLOSED | of(Side::Low, bit::FINISHED) | of(Side::High, bit::FINISHED));
        EventData::ContactMade { answered, late: false, stray: false, bare, closed }
    }
}
