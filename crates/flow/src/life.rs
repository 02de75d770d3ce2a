//! The life of a flow: how it starts, how its attempt is decided, and how it ends.
//!
//! What a packet does is a function of the flow's state and a few bits of the packet. It touches
//! nothing but that state, and leaves the rest to its caller, so its results can be [kept](crate::steps).

use seine_model::{EventData, EventKind, Time, proto, sctp, tcp};

use crate::flow::{Flow, Segment, bit, of};
use crate::key::Side;
use crate::timers::Purpose;
use crate::{Config, contact};

const ECHO_REQUEST: u8 = 8;
const TIMESTAMP_REQUEST: u8 = 13;
const MASK_REQUEST: u8 = 17;
const ECHO_REQUEST_V6: u8 = 128;
/// A series of ICMP with a ping has one of these bits among its flags.
pub const PINGS: u8 = ECHO_REQUEST | ECHO_REQUEST_V6;

/// A packet only moves its flow's deadline, unless it is its side's first, is TCP with one of these flags,
/// or meets one of these bits.
pub const CONTROL: u8 = tcp::SYN | tcp::RST | tcp::FIN;
pub const UNSETTLED: u16 = bit::PENDING | bit::UNANSWERED | bit::CLOSED;

/// The history and the packet's turn fill it in.
const STRAY_ANSWER: EventData = EventData::StrayAnswer { explained: false, packets: 1 };

/// All that [`Life::packet`] knows of a packet.
#[derive(Clone, Copy, Debug)]
pub struct Input {
    pub proto: u8,
    pub flags: u8,
    pub has_data: bool,
    pub sender: Side,
    /// The client of a flow that it would start without a handshake.
    pub by_port: Side,
}

/// What is left to do after a packet or a timer.
pub mod effect {
    /// The flow's life from now, unless it keeps its deadline.
    pub const LIFE: u16 = 0b11;
    pub const LINGERS: u16 = 1;
    pub const IDLES: u16 = 2;
    pub const IDLES_AS_TCP: u16 = 3;
    /// A new flow, which needs a serial.
    pub const STARTS: u16 = 1 << 2;
    /// The first packet of the flow's other side.
    pub const REPLIES: u16 = 1 << 3;
    /// It needs the timer that waits for an answer.
    pub const WAITS: u16 = 1 << 4;
    /// The connection that it had must go.
    pub const RELEASES: u16 = 1 << 5;
    /// Its readers get the packet's body, and are told of a FIN or a RST.
    pub const READS: u16 = 1 << 6;
    pub const ENDS: u16 = 1 << 7;
    /// It counts towards a contact, unless it is a copy.
    pub const COUNTS: u16 = 1 << 8;
    /// It has raised an event.
    pub const SPEAKS: u16 = 1 << 9;
    /// It ends a flow that has a connection.
    pub const ENDS_CONNECTION: u16 = 1 << 10;
    /// A reply to half a handshake, which is the other half or goes on without it.
    pub const COMPLETES: u16 = 1 << 11;
    pub const SKIPS_HALF: u16 = 1 << 12;

    /// Without these and a body, a packet only changes a state and a deadline.
    pub const RARE: u16 =
        STARTS | WAITS | RELEASES | SPEAKS | ENDS_CONNECTION | COMPLETES | SKIPS_HALF;
}

/// One step in the life of a flow.
pub struct Life<'a, S> {
    pub config: &'a Config,
    /// Only its state has a meaning.
    pub flow: Flow,
    pub proto: u8,
    pub effects: u16,
    /// Takes each event with its client, and whether it is that of a flow which this step has started.
    say: S,
}

impl<'a, S: FnMut(Side, EventData<'static>, bool)> Life<'a, S> {
    #[inline(always)]
    pub fn new(config: &'a Config, state: u16, proto: u8, say: S) -> Self {
        Self { config, flow: Flow { state, ..Flow::default() }, proto, effects: 0, say }
    }

    #[inline(always)]
    pub fn event(&mut self, client: Side, data: EventData<'static>) {
        if self.config.wants(data.kind()) {
            self.effects |= effect::SPEAKS;
            (self.say)(client, data, self.effects & effect::STARTS != 0);
        }
    }

    #[inline(always)]
    pub fn packet(&mut self, packet: Input) {
        let counted = contact::counts_packets(self.flow.state);
        self.follow(packet);
        let counts = contact::counts_packets(self.flow.state)
            | counted & (self.effects & effect::REPLIES == 0);
        self.effects |= u16::from(counts) * effect::COUNTS;
    }

    #[inline(always)]
    fn follow(&mut self, packet: Input) {
        let segment = (packet.proto == proto::TCP).then(|| Segment::of(packet.flags));
        let Input { sender, flags, .. } = packet;
        // Of a flow that has been forgotten, only its connection is left.
        let is_forgotten = self.flow.state & !bit::HAS_CONNECTION == 0;
        if is_forgotten {
            self.release();
            self.flow.state = 0;
        }
        if !is_forgotten && !restarts(&self.flow, segment, sender) {
            if contact::is_awaited(&self.flow) {
                self.weigh(packet, segment);
            } else if contact::is_bare(self.flow.state) {
                self.follow_handshake(packet, segment);
            }
        } else if segment == Some(Segment::Reset) && flags & (tcp::SYN | tcp::FIN) == 0 {
            // No host sends a RST with a SYN or a FIN for a connection that it does not know.
            if is_forgotten {
                self.event(sender, STRAY_ANSWER);
            }
            return self.effects |= effect::ENDS;
        } else {
            self.start(packet, segment);
        }
        let is_first_reply = !self.flow.has(of(sender, bit::SENT));
        if is_first_reply {
            self.reply(sender, segment);
        } else if segment == Some(Segment::Syn)
            && self.config.wants_contacts()
            && contact::lacks_its_syn(&self.flow)
        {
            // A faster tap has shown the rest of the handshake.
            self.flow.state |= bit::DUE;
            self.effects |= effect::WAITS;
        }
        let client = self.flow.client();
        self.event(client, EventData::Packet { from_client: sender == client, flags, length: 0 });
        if self.effects & effect::STARTS == 0 && self.repeats_try(packet, segment) {
            self.event(sender, EventData::TryRepeated { explained: false, packets: 1 });
        }
        if is_answer(packet, segment) && !self.flow.has(of(!sender, bit::SENT)) {
            self.event(sender, STRAY_ANSWER);
        }
        if is_first_reply && segment.is_none() {
            self.event(sender, EventData::FlowJoined { flags });
        }
        if is_first_reply && segment.is_none() && self.flow.has(bit::PENDING) {
            self.decide(EventData::ProbeAnswered {}, !sender);
        }
        let was_closed = self.flow.has(bit::CLOSED);
        let idles = if segment.is_some() { effect::IDLES_AS_TCP } else { effect::IDLES };
        self.effects |= if was_closed { 0 } else { idles };

        if let Some(segment) = segment {
            if self.flow.has(bit::PENDING) {
                match (sender == client, segment) {
                    (true, Segment::Reset) => return,
                    (true, Segment::Ack) => self.flow.state |= bit::CLIENT_ACKED,
                    (true, _) => {}
                    (false, Segment::Reset) => {
                        self.decide(EventData::AttemptFailed {}, !sender);
                        self.fail();
                        return self.settle();
                    }
                    (false, _) => self.decide(EventData::AttemptAnswered {}, !sender),
                }
            }
            if flags & tcp::FIN != 0 {
                self.flow.state |= of(sender, bit::FINISHED);
            }
            let finished =
                [Side::Low, Side::High].map(|side| self.flow.has(of(side, bit::FINISHED)));
            if !was_closed && (segment == Segment::Reset || finished == [true; 2]) {
                self.flow.state |= bit::CLOSED;
                self.linger();
            }
            if flags & (tcp::FIN | tcp::RST) != 0 {
                let has_connection = self.flow.has(bit::HAS_CONNECTION);
                self.effects |=
                    effect::ENDS | if has_connection { effect::ENDS_CONNECTION } else { 0 };
            }
        }
        self.settle();
        // What a RST carries is a diagnostic, and no part of the stream.
        if segment != Some(Segment::Reset) {
            self.effects |= effect::READS;
        }
    }

    #[inline(always)]
    fn repeats_try(&self, packet: Input, segment: Option<Segment>) -> bool {
        match packet.proto {
            proto::TCP if segment == Some(Segment::Syn) => true,
            proto::TCP => {
                segment != Some(Segment::Reset)
                    && self.flow.has(bit::CLOSED)
                    && self.flow.has_no_handshake()
            }
            proto::ICMP => packet.flags == ECHO_REQUEST,
            proto::ICMPV6 => packet.flags == ECHO_REQUEST_V6,
            _ => !self.flow.has(of(!packet.sender, bit::SENT)),
        }
    }

    /// Takes the timer that waited for an answer to `sender`.
    #[inline(always)]
    pub fn timer(&mut self, purpose: Purpose, sender: Side) {
        let was_pending = self.flow.has(bit::PENDING);
        let fails = purpose == Purpose::Attempt && !self.flow.has(bit::CLIENT_ACKED);
        match purpose {
            _ if !was_pending => {}
            Purpose::Probe => self.decide(EventData::ProbeUnanswered {}, sender),
            _ if fails => self.decide(EventData::AttemptFailed {}, sender),
            _ => self.decide(EventData::AttemptUnconfirmed {}, sender),
        }
        self.report(sender, self.flow.has(bit::CLOSED));
        if was_pending && fails {
            self.fail();
        }
    }

    /// Starts a flow, in the place of any that it had.
    #[inline(always)]
    fn start(
        &mut self,
        Input { proto, flags, sender, by_port, .. }: Input,
        segment: Option<Segment>,
    ) {
        let replaced = self.flow;
        self.report_early();
        self.release();
        let is_probe = matches!(
            (proto, flags),
            (proto::UDP, _)
                | (proto::ICMP, ECHO_REQUEST | TIMESTAMP_REQUEST | MASK_REQUEST)
                | (proto::ICMPV6, ECHO_REQUEST_V6)
        );
        let wants_probes = [EventKind::ProbeAnswered, EventKind::ProbeUnanswered]
            .into_iter()
            .any(|kind| self.config.wants(kind));
        let (client, state) = match segment {
            Some(Segment::Syn) => (sender, bit::BEGAN_WITH_SYN | bit::PENDING),
            Some(Segment::SynAck) => (!sender, bit::BEGAN_WITH_SYN_ACK),
            None if is_probe && wants_probes => (by_port, bit::PENDING),
            None if (proto, flags) == (proto::SCTP, sctp::COOKIE_ECHO) => {
                (by_port, bit::BEGAN_WITH_COOKIE)
            }
            _ => (by_port, 0),
        };
        let client_bit = if client == Side::High { bit::CLIENT_IS_HIGH } else { 0 };
        self.flow.state = state | client_bit | of(sender, bit::SENT);
        self.effects |= effect::STARTS;

        self.event(client, EventData::FlowStarted { flags });
        match segment {
            Some(Segment::SynAck) => self.event(client, EventData::AttemptAnswered {}),
            Some(Segment::Stray) => self.event(sender, EventData::StraySegment { flags }),
            _ => {}
        }
        if self.config.wants_contacts() {
            let is_try = match proto {
                // Other ICMP expects no answer.
                proto::TCP | proto::ICMP | proto::ICMPV6 => is_probe,
                proto::SCTP => matches!(flags, sctp::INIT | sctp::COOKIE_ECHO),
                _ => true,
            };
            if segment.map_or(is_try, |first| first != Segment::SynAck) {
                contact::await_it(&mut self.flow);
            }
            if replaced.state != 0 {
                contact::inherit(&mut self.flow, &replaced);
            }
        }
        if self.flow.has(bit::PENDING | bit::DUE) {
            self.effects |= effect::WAITS;
        }
    }

    #[inline(always)]
    fn reply(&mut self, sender: Side, segment: Option<Segment>) {
        self.flow.state |= of(sender, bit::SENT);
        self.effects |= effect::REPLIES;
        if self.flow.has(bit::BEGAN_WITH_SYN | bit::BEGAN_WITH_SYN_ACK) {
            self.effects |= match segment {
                Some(Segment::Syn | Segment::SynAck) => effect::COMPLETES,
                Some(Segment::Ack) => effect::SKIPS_HALF,
                _ => 0,
            };
        }
        if matches!(segment, Some(Segment::Syn | Segment::SynAck)) {
            crate::tcp::await_start(&mut self.flow);
        }
        // A SYN-ACK that comes first, through a faster tap or by forgery, proves no more.
        if segment == Some(Segment::Syn)
            && sender == self.flow.client()
            && self.config.wants_contacts()
        {
            contact::await_it(&mut self.flow);
            self.effects |= effect::WAITS;
        }
    }

    /// Decides an attempt or a probe.
    #[inline(always)]
    fn decide(&mut self, verdict: EventData<'static>, client: Side) {
        self.flow.state &= !bit::PENDING;
        self.event(client, verdict);
    }

    /// Leaves only what the next flow with its key needs to know.
    #[inline(always)]
    fn fail(&mut self) {
        self.release();
        self.flow.state = self.flow.state & (bit::CLIENT_IS_HIGH | bit::DUE) | bit::CLOSED;
        self.linger();
    }

    #[inline(always)]
    fn linger(&mut self) {
        self.effects = self.effects & !effect::LIFE | effect::LINGERS;
    }

    #[inline(always)]
    fn release(&mut self) {
        if self.flow.has(bit::HAS_CONNECTION) {
            self.effects |= effect::RELEASES;
        }
    }

    /// Reports a closed flow now, unless its timer is to do that and will find it still there.
    #[inline(always)]
    fn settle(&mut self) {
        let Config { delays_contacts, limits, .. } = self.config;
        if self.flow.has(bit::CLOSED) && (!delays_contacts || limits.linger < limits.attempt) {
            self.report_early();
        }
    }
}

/// Undoes a FIN or a RST that its receiver ignores. One that helps to decide an attempt or a contact
/// stands, since a scanner is judged by what it sends.
#[cold]
pub fn take_back_close(flow: &mut Flow, before: u16, deadline: Time) {
    let closing = bit::CLOSED | of(Side::Low, bit::FINISHED) | of(Side::High, bit::FINISHED);
    if !contact::is_undecided(before) && before != bit::HAS_CONNECTION {
        let undone = closing | bit::UNANSWERED;
        (flow.state, flow.deadline) = (flow.state & !undone | before & undone, deadline);
    }
}

/// Whether a host sends such a packet only in answer to another.
#[inline(always)]
fn is_answer(packet: Input, segment: Option<Segment>) -> bool {
    match packet.proto {
        proto::ICMP => packet.flags != ECHO_REQUEST,
        proto::ICMPV6 => packet.flags != ECHO_REQUEST_V6,
        _ => matches!(segment, Some(Segment::SynAck | Segment::Reset)),
    }
}

/// Whether a segment starts a new flow in the place of this one.
#[inline]
fn restarts(flow: &Flow, segment: Option<Segment>, sender: Side) -> bool {
    match segment {
        _ if flow.has_failed() => true,
        Some(Segment::Syn | Segment::SynAck) if flow.has(bit::CLOSED) => true,
        Some(Segment::Syn) if flow.has(bit::BEGAN_WITH_SYN_ACK) => sender != flow.client(),
        Some(Segment::Syn) => !flow.has(bit::BEGAN_WITH_SYN),
        _ => false,
    }
}
