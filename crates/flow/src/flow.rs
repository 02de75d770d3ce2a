//! What is remembered of every flow.

use std::hint::select_unpredictable;

use seine_model::{SECOND, SKEW, Time};

use crate::key::Side;
use crate::memories::MS;

/// The bits of [`Flow::state`].
pub mod bit {
    /// This side has sent a packet. One bit for each side.
    pub const SENT: u16 = 1;
    /// This side has sent a FIN. One bit for each side.
    pub const FINISHED: u16 = 1 << 2;
    /// An SCTP flow, which has no use for `FINISHED`, began with a COOKIE ECHO.
    pub const BEGAN_WITH_COOKIE: u16 = FINISHED;
    pub const CLIENT_IS_HIGH: u16 = 1 << 4;
    pub const BEGAN_WITH_SYN: u16 = 1 << 5;
    pub const BEGAN_WITH_SYN_ACK: u16 = 1 << 6;
    /// An attempt or a probe that is not decided yet.
    pub const PENDING: u16 = 1 << 7;
    /// The client of a pending attempt has sent an ACK.
    pub const CLIENT_ACKED: u16 = 1 << 8;
    pub const CLOSED: u16 = 1 << 9;
    /// `reading` is the sequence number of the SYN or SYN-ACK that began the flow.
    pub const HAS_SEQ: u16 = 1 << 10;
    /// `reading` is the index of its connection.
    pub const HAS_CONNECTION: u16 = 1 << 11;
    /// Its first bytes have passed, and it has no readers, though a later segment may bring some.
    /// With `HAS_SEQ`, its port had none of its own. `reading` is how far the server had got, or else the client.
    pub const READ_OUT: u16 = 1 << 12;
    /// While a contact is awaited: a count of the opener's packets, which starts at one.
    pub const UNANSWERED: u16 = 0b11 << 13;
    /// In the place of that count, which a handshake has no use for: it is whole, and no data has followed.
    pub const BARE: u16 = 0b10 << 13;
    /// Its timer has yet to report its contact.
    pub const DUE: u16 = 1 << 15;
}

/// A UDP flow is reported whenever its age passes a multiple of 2 to this power, 4.3 s.
pub const REPEAT_BITS: u32 = 32;

/// The bits of [`Flow::heeded`].
pub mod heed {
    use seine_model::mark;

    /// All of them, since the flow is stirred.
    pub const ALL: u8 = (mark::SENDERS >> 8) as u8;
    pub const BODIES: u8 = (mark::BODY >> 8) as u8;
}

/// A flow in 19 bytes. The default is blank: it has no state, and was forgotten long ago.
#[derive(Clone, Copy, Default)]
#[repr(C, packed)]
pub struct Flow {
    /// When it is forgotten. From then on it counts as absent, though its record may linger.
    pub deadline: Time,
    /// Tells it from other flows with its key. See [`serial`].
    pub serial: u32,
    /// See [`bit::HAS_SEQ`] and [`bit::HAS_CONNECTION`].
    pub reading: u32,
    pub state: u16,
    /// In this burst: which of its packets must be taken one by one. See [`heed`].
    pub heeded: u8,
}

impl Flow {
    #[inline]
    pub fn has(&self, bits: u16) -> bool {
        self.state & bits != 0
    }

    /// Of a flow that has been forgotten by then, only its connection is left.
    #[inline(always)]
    pub fn state_at(&self, now: Time) -> u16 {
        self.state & select_unpredictable(self.deadline > now, u16::MAX, bit::HAS_CONNECTION)
    }

    #[inline]
    pub fn client(&self) -> Side {
        Side::high_if(self.has(bit::CLIENT_IS_HIGH))
    }

    /// Whether it is only what a failed attempt left behind, for the next flow with its key.
    #[inline]
    pub fn has_failed(&self) -> bool {
        !self.has(of(Side::Low, bit::SENT) | of(Side::High, bit::SENT))
    }

    /// Whether a flow that takes its place with this state may be a slower tap's sight of it.
    #[inline(always)]
    pub fn may_be_copied_by(&self, state: u16, now: Time, linger: Time) -> bool {
        let began_alike = self.has(bit::BEGAN_WITH_SYN | bit::BEGAN_WITH_SYN_ACK)
            || self.has_failed() && state & bit::BEGAN_WITH_SYN != 0;
        // An answer's copy comes a round trip after the SYN's, which has renewed the linger.
        let is_answer = self.has(bit::BEGAN_WITH_SYN) && state & bit::BEGAN_WITH_SYN_ACK != 0;
        began_alike
            && self.has(bit::CLOSED)
            && self.deadline > now
            && (self.state ^ state) & bit::CLIENT_IS_HIGH == 0
            && (is_within_skew(self.serial, now)
                || is_answer && linger.saturating_sub(self.deadline - now) < SKEW)
    }

    /// Whether it was met in mid-stream.
    #[inline(always)]
    pub fn has_no_handshake(&self) -> bool {
        !self.has(bit::BEGAN_WITH_SYN | bit::BEGAN_WITH_SYN_ACK) & !self.has_failed()
    }

    /// Whether any body may matter to it, and not only a telling one.
    #[inline]
    pub fn is_read(&self) -> bool {
        self.has(bit::HAS_CONNECTION)
            | (self.state & (bit::HAS_SEQ | bit::READ_OUT) == bit::HAS_SEQ)
    }

    /// The bits of its age that change if its deadline moves there.
    #[inline(always)]
    pub fn ageing(&self, deadline: Time, idle: Time) -> Time {
        let start = (Time::from(self.serial) * (SECOND / 1000)).wrapping_add(idle);
        self.deadline.wrapping_sub(start) ^ deadline.wrapping_sub(start)
    }

    #[inline]
    pub fn connection(&self) -> Option<u32> {
        self.has(bit::HAS_CONNECTION).then_some(self.reading)
    }
}

/// The serial of a flow that starts `now`: the time in milliseconds, or the number after that of
/// the flow which it replaces, if that is later. It depends on the packets of this key alone, so it
/// is the same in every table, however that was saved and loaded.
#[inline(always)]
pub fn serial(now: Time, replaced: Option<u32>) -> u32 {
    let clock = (now / (SECOND / 1000)) as u32;
    let lead = replaced.unwrap_or(clock.wrapping_sub(1)).wrapping_sub(clock) as i32;
    clock.wrapping_add((lead.max(-1) as u32).wrapping_add(1))
}

/// How long ago the flow with this serial began, or up to a millisecond more.
#[inline]
pub fn age_of_flow(began: u32, now: Time) -> Time {
    (serial(now, None).wrapping_sub(began) as i32).max(0) as Time * MS + MS
}

/// Whether a slower tap may yet bring what came just before the start of a flow with this serial.
#[inline(always)]
pub fn is_within_skew(began: u32, now: Time) -> bool {
    (serial(now, None).wrapping_sub(began) as i32) < (SKEW / MS) as i32
}

/// One side's copy of a bit that each side has.
#[inline]
pub fn of(side: Side, bit: u16) -> u16 {
    bit << side as u16
}

/// What a TCP segment means to a flow.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Segment {
    Syn,
    SynAck,
    Reset,
    Ack,
    /// None of SYN, ACK and RST.
    Stray,
}

impl Segment {
    #[inline]
    pub fn of(flags: u8) -> Self {
        use seine_model::tcp::{ACK, RST, SYN};
        match (flags & RST != 0, flags & SYN != 0, flags & ACK != 0) {
            (true, _, _) => Self::Reset,
            (_, true, false) => Self::Syn,
            (_, true, true) => Self::SynAck,
            (_, false, true) => Self::Ack,
            (_, false, false) => Self::Stray,
        }
    }
}
