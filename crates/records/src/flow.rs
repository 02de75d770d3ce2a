//! What is kept of one flow, what a packet does to that, and when its record is due.

use std::hint::select_unpredictable;

use seine_history::{Ending, LONGEST_WAIT, NameKind, Outcome};
use seine_model::{
    Endpoints, MS, Note, Opening, SECOND, SKEW, Stamp, Time, Tuple, Wide, proto, tcp,
};
use seine_protocols::Answer;

use crate::text::{Text, Texts};
use crate::wheel::{tick_at_or_before, tick_from};

/// The silence after which a flow is written that is closed, or a bare try of TCP, or an answered look-up.
const LINGER: Time = 5 * SECOND;
/// The same for any other, so that it can be found within a minute. One that goes on after such a silence
/// waits for its end, or a keep-alive would cost a record each time.
const SILENCE: Time = 30 * SECOND;
/// The silences that end a flow in which both sides take part.
const TCP_IDLE: Time = 300 * SECOND;
const OTHER_IDLE: Time = 60 * SECOND;

/// A longer text ends its record at the next answer.
const FULL_TEXT_BYTES: usize = 1024;

const FIRST_UNPRIVILEGED_PORT: u16 = 1024;
/// ICMP's and ICMPv6's answers to a ping, each with the request.
const ECHOES: [(u8, u8, u8); 2] = [(proto::ICMP, 0, 8), (proto::ICMPV6, 129, 128)];

/// The bits of [`Flow::state`].
pub mod bit {
    /// One bit for each side: it has sent anything but a RST, a RST, and a FIN.
    pub const SPOKE: u32 = 1;
    pub const RESET: u32 = 1 << 2;
    pub const FINISHED: u32 = 1 << 4;
    /// One for each side too: an ordinary packet of it changes no bit.
    pub const QUIET: u32 = 1 << 6;
    /// Without it the flow is blank.
    pub const KNOWN: u32 = 1 << 8;
    pub const CLIENT_IS_HIGH: u32 = 1 << 9;
    pub const SYN: u32 = 1 << 10;
    pub const SYN_ACK: u32 = 1 << 11;
    /// It has had an ACK without SYN or RST.
    pub const ACKED: u32 = 1 << 12;
    /// It has had such an ACK after a handshake or after another, as a scanner's has not.
    pub const WENT_ON: u32 = 1 << 13;
    pub const CLOSED: u32 = 1 << 14;
    /// It has had a record, and one because it had fallen silent.
    pub const CONTINUED: u32 = 1 << 15;
    pub const PAUSED: u32 = 1 << 16;
    /// It is a record that waits for its tick, and no packet finds it.
    pub const APART: u32 = 1 << 17;
    /// Its latest packets came from several places.
    pub const SHARED: u32 = 1 << 18;
    pub const NAME_KIND: u32 = 0b11 << 19;
    pub const ALL: u32 = (1 << 21) - 1;

    pub const fn both(bit: u32) -> u32 {
        bit | bit << 1
    }
}

/// One sight of a packet. Sides are 0 for the low end of its key and 1 for the high.
#[derive(Clone, Copy)]
pub struct Sight {
    pub stamp: Stamp,
    pub side: usize,
    pub flags: u8,
    pub tap: u16,
    /// Its tap, and its hop.
    pub place: u16,
    pub ip_len: u32,
    pub content: u32,
}

/// Two cache lines. The counts, `start`, `tap`, `rank` and `tie` are of its next record.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub struct Flow {
    pub last: Time,
    /// The wheel visits it then, and nothing is due earlier. It is 0 while it is on no wheel.
    pub armed: Time,
    pub start: Time,
    pub bytes: [u64; 2],
    pub text: Text,
    pub packets: [u32; 2],
    /// Of each side's latest packet.
    pub places: [u16; 2],
    /// The number of its latest packet among the [copies](crate::copies)' log.
    pub logged: u32,
    pub tie: u32,
    /// That of the connection, which all its records share.
    pub serial: u32,
    pub state: [u8; 3],
    /// In this burst.
    pub is_stirred: bool,
    pub tap: u16,
    pub last_tap: u16,
    pub rank: u16,
    pub icmp_type: u8,
    pub key: Wide,
}

const _: () = assert!(size_of::<Flow>() == 128);

impl Flow {
    pub fn blank(key: Wide) -> Self {
        Self { key, ..Self::default() }
    }

    #[inline(always)]
    pub fn state(&self) -> u32 {
        let [low, middle, high] = self.state;
        u32::from_le_bytes([low, middle, high, 0])
    }

    #[inline(always)]
    pub fn set_state(&mut self, state: u32) {
        let [bytes @ .., _] = state.to_le_bytes();
        self.state = bytes;
    }

    #[inline(always)]
    pub fn has(&self, bits: u32) -> bool {
        self.state() & bits != 0
    }

    #[inline(always)]
    pub fn set(&mut self, bits: u32, is_set: bool) {
        self.set_state(self.state() & !bits | (u32::from(is_set) * bits));
    }

    /// Whether it has a record to write. One that is [`Self::beside`] another has no packets.
    #[inline(always)]
    pub fn has_counts(&self) -> bool {
        const BESIDE: u32 = bit::APART | bit::KNOWN;
        (self.packets != [0; 2]) | (self.state() & BESIDE == BESIDE)
    }

    #[inline(always)]
    fn is_tcp(&self) -> bool {
        self.key.proto == proto::TCP
    }

    pub fn client(&self) -> usize {
        self.has(bit::CLIENT_IS_HIGH).into()
    }

    pub fn ends(&self) -> Endpoints {
        let ends = self.key.ends();
        if self.has(bit::CLIENT_IS_HIGH) { turned(ends) } else { ends }
    }

    pub fn name_kind(&self) -> NameKind {
        NameKind::of_bits((self.state() >> bit::NAME_KIND.trailing_zeros()) as u8, self.key.proto)
    }

    #[inline(always)]
    pub fn outcome(&self) -> Outcome {
        let spoke = self.state() & bit::both(bit::SPOKE);
        let reset = (self.state() / bit::RESET) & bit::both(bit::SPOKE);
        if spoke == bit::both(bit::SPOKE) || self.has(bit::SYN_ACK) {
            Outcome::Answered
        } else if spoke != 0 && reset & !spoke != 0 {
            Outcome::Refused
        } else if self.has(bit::WENT_ON) {
            Outcome::OneWay
        } else {
            Outcome::Unanswered
        }
    }

    /// When its record is next due, and why. With no counts, when it is forgotten. 0 is the next tick.
    #[inline(always)]
    pub fn due(&self) -> (Time, Ending) {
        let is_closed = self.has(bit::CLOSED);
        let ending = if is_closed { Ending::Closed } else { Ending::Idle };
        if self.has(bit::APART) || !self.has(bit::KNOWN) {
            return (0, if is_closed { ending } else { Ending::Lasting });
        }
        let is_answered = self.state() & bit::both(bit::SPOKE) == bit::both(bit::SPOKE);
        let life = match self.is_tcp() {
            true if self.has(bit::WENT_ON) && !is_closed => TCP_IDLE,
            true => LINGER,
            false if !is_answered => SILENCE,
            false if self.name_kind() == NameKind::Dns => LINGER,
            false => OTHER_IDLE,
        };
        if !self.has_counts() {
            return (tick_from(self.last.saturating_add(life)), ending);
        }
        let wait = if self.has(bit::PAUSED) { life } else { life.min(SILENCE) };
        let silent = tick_from(self.last.saturating_add(wait));
        let long = tick_at_or_before(self.start.saturating_add(LONGEST_WAIT));
        if silent <= long { (silent, ending) } else { (long, Ending::Lasting) }
    }

    /// Whether the wheel's visit has come. A blank one awaits none.
    #[inline(always)]
    pub fn is_due(&self, now: Time) -> bool {
        (self.armed <= now) & (self.has(bit::KNOWN) | (self.armed != 0))
    }

    /// Whether all that the packet does is to add to the counts.
    #[inline(always)]
    pub fn is_quiet(&self, sight: &Sight) -> bool {
        let controls = select_unpredictable(self.is_tcp(), sight.flags, tcp::ACK);
        self.has(bit::QUIET << sight.side)
            & (controls & (tcp::SYN | tcp::FIN | tcp::RST | tcp::ACK) == tcp::ACK)
            & (self.places[sight.side] == sight.place)
            & (sight.stamp.time < self.armed)
    }

    #[inline(always)]
    pub fn judge_quiet(&mut self) {
        let is_steady =
            self.has_counts() & !self.has(bit::SHARED) & (!self.is_tcp() | self.has(bit::WENT_ON));
        let quiet = (self.state() & bit::both(bit::SPOKE)) * bit::QUIET * u32::from(is_steady);
        self.set_state(self.state() & !bit::both(bit::QUIET) | quiet);
    }

    /// Counts a packet that is no copy. Gives the record that it ends, if it is a new connection's or has
    /// another name.
    #[inline(always)]
    pub fn take(&mut self, sight: &Sight, note: Option<Note>, texts: &mut Texts) -> Option<Self> {
        let mut ended = None;
        if self.is_replaced_by(sight) {
            self.set(bit::CLOSED, true);
            ended = self.set_apart();
            self.forget();
        }
        if !self.has(bit::KNOWN) {
            self.begin(sight);
        }
        if let Some(note) = note {
            ended = ended.or(self.take_note(note, texts));
        }
        self.go_on_with(sight);
        ended
    }

    /// The same for a packet that has no note, and does not replace it.
    #[inline(always)]
    pub fn take_plainly(&mut self, sight: &Sight) {
        if !self.has(bit::KNOWN) {
            self.begin(sight);
        }
        self.go_on_with(sight);
    }

    #[inline(always)]
    fn go_on_with(&mut self, sight: &Sight) {
        match self.is_tcp() {
            true => self.follow(sight),
            false => self.set(bit::SPOKE << sight.side, true),
        }
        self.add(sight, (1, sight.ip_len.into()));
    }

    #[inline(never)]
    fn take_note(&mut self, note: Note, texts: &mut Texts) -> Option<Self> {
        if let Note::Unfinished(opening) = note {
            // A request may be for another host than the last. A hello is for the same.
            let is_known = opening == Opening::Hello && self.name_kind() == NameKind::Tls;
            return if is_known { None } else { self.rename(kind_of(opening), Text::default()) };
        } else if matches!(note, Note::LateName(opening, _) if !self.awaits_name(opening)) {
            return None;
        }
        let Note::DnsAnswer(answer) = note else {
            let (kind, name) = name_in(note)?;
            return self.rename(kind, texts.add_name(name, self.text)?);
        };
        let (name, is_of_dns) = (texts.parts(self.text).0, self.name_kind() == NameKind::Dns);
        let mut ended = None;
        // Its query has not shown, or another has followed that.
        if !name.is_empty() && !Answer::is_for(answer, name) || self.text.is_empty() || !is_of_dns {
            ended = self.rename(NameKind::Dns, Text::default());
        } else if self.text.len() > FULL_TEXT_BYTES {
            ended = self.set_apart();
        }
        self.text = texts.add_answers(self.text, Answer::addresses(answer));
        ended
    }

    /// Whether a hello or a request is unfinished, or its first segment has been overtaken or lost.
    fn awaits_name(&self, opening: Opening) -> bool {
        let has_only_handshake =
            self.has(bit::SYN) && !self.has(bit::CONTINUED) && self.packets[self.client()] <= 2;
        self.text.is_empty() && (self.name_kind() == kind_of(opening) || has_only_handshake)
    }

    /// The record of a further message in the packet that it has just taken.
    #[cold]
    pub fn beside(&self, sight: &Sight, note: Note, texts: &mut Texts) -> Option<Self> {
        let mut other =
            Self { armed: 0, packets: [0; 2], bytes: [0; 2], text: Text::default(), ..*self };
        other.take_note(note, texts);
        other.add(sight, (0, 0));
        other.set(bit::APART | bit::CONTINUED, true);
        (!other.text.is_empty() && texts.whole(other.text) != texts.whole(self.text))
            .then_some(other)
    }

    /// Gives the record of what it has had under another name.
    fn rename(&mut self, kind: NameKind, name: Text) -> Option<Self> {
        let ended = if self.text.is_empty() { None } else { self.set_apart() };
        self.text = name;
        self.set(bit::NAME_KIND, false);
        self.set(u32::from(kind.bits()) << bit::NAME_KIND.trailing_zeros(), true);
        ended
    }

    /// Adds packets and their bytes, and no more.
    #[inline(always)]
    pub fn add(&mut self, sight: &Sight, (packets, bytes): (u32, u64)) {
        if !self.has_counts() {
            let Stamp { time, source, tie } = sight.stamp;
            (self.start, self.rank, self.tie, self.tap) = (time, source, tie, sight.tap);
        }
        (self.last, self.last_tap) = (sight.stamp.time, sight.tap);
        self.packets[sight.side] = self.packets[sight.side].saturating_add(packets);
        self.bytes[sight.side] = self.bytes[sight.side].saturating_add(bytes);
    }

    /// A slower tap may bring a connection's own SYN after the rest of it.
    #[inline(always)]
    pub fn is_replaced_by(&self, sight: &Sight) -> bool {
        let is_syn = sight.flags & (tcp::SYN | tcp::ACK | tcp::RST) == tcp::SYN;
        let is_young =
            sight.stamp.time <= self.start.saturating_add(SKEW) && !self.has(bit::CONTINUED);
        is_syn & self.is_tcp() & self.has(bit::KNOWN)
            && match is_young {
                true => self.has(bit::CLOSED) && self.has(bit::SYN),
                false => self.has(bit::CLOSED | bit::WENT_ON),
            }
    }

    /// The first sender is the client, unless it looks like one that answers.
    #[inline(always)]
    pub fn begin(&mut self, sight: &Sight) {
        let ports = [self.key.ports as u16, (self.key.ports >> 16) as u16];
        let (own, other) = (ports[sight.side], ports[1 - sight.side]);
        let acknowledges = self.is_tcp() && sight.flags & tcp::ACK != 0;
        let mut answers = own < other && (own < FIRST_UNPRIVILEGED_PORT || acknowledges);
        (self.icmp_type, self.serial) = (0, serial_at(sight.stamp.time));
        if let Some(&(_, answer, request)) = ECHOES.iter().find(|it| it.0 == self.key.proto) {
            answers = sight.flags == answer;
            self.icmp_type = if answers { request } else { sight.flags };
        }
        self.set(bit::CLIENT_IS_HIGH, (sight.side == 1) != answers);
        self.set(bit::KNOWN, true);
    }

    #[inline(always)]
    fn follow(&mut self, &Sight { side, flags, .. }: &Sight) {
        let mut state = self.state();
        let has_ack = flags & tcp::ACK != 0;
        if flags & tcp::RST != 0 {
            return self.set_state(state | bit::RESET << side | bit::CLOSED);
        } else if flags & tcp::SYN != 0 {
            if state & (bit::SYN | bit::SYN_ACK | bit::CONTINUED) == 0 {
                let is_client_high = (side == 1) != has_ack;
                state &= !bit::CLIENT_IS_HIGH;
                state |= u32::from(is_client_high) * bit::CLIENT_IS_HIGH;
            }
            state |= if has_ack { bit::SYN_ACK } else { bit::SYN };
        } else if has_ack {
            let goes_on = state & (bit::SYN | bit::SYN_ACK | bit::ACKED) != 0;
            state |= bit::ACKED | (u32::from(goes_on) * bit::WENT_ON);
        }
        state |= (bit::SPOKE | (u32::from(flags & tcp::FIN != 0) * bit::FINISHED)) << side;
        let is_closed = state & bit::both(bit::FINISHED) == bit::both(bit::FINISHED);
        self.set_state(state | (u32::from(is_closed) * bit::CLOSED));
    }

    #[cold]
    fn set_apart(&mut self) -> Option<Self> {
        let mut apart = self.has_counts().then_some(Self { armed: 0, ..*self })?;
        apart.set(bit::APART, true);
        self.go_on(Ending::Lasting);
        Some(apart)
    }

    /// After its record.
    pub fn go_on(&mut self, ending: Ending) {
        (self.packets, self.bytes) = Default::default();
        if self.has(bit::APART) {
            return self.forget();
        }
        self.text = self.text.without_answers();
        let paused = u32::from(ending == Ending::Idle) * bit::PAUSED;
        self.set_state(self.state() & !bit::both(bit::QUIET) | bit::CONTINUED | paused);
    }

    /// Keeps only what tells the copies of its last packets.
    pub fn forget(&mut self) {
        self.set_state(self.state() & (bit::SHARED | bit::APART));
        self.text = Text::default();
    }
}

/// As detection numbers a flow that begins then.
#[inline(always)]
pub fn serial_at(time: Time) -> u32 {
    (time / MS) as u32
}

pub fn turned(ends: Endpoints) -> Endpoints {
    let Endpoints { client, server, client_port, server_port, .. } = ends;
    Endpoints {
        client: server,
        server: client,
        client_port: server_port,
        server_port: client_port,
        ..ends
    }
}

fn kind_of(opening: Opening) -> NameKind {
    match opening {
        Opening::Hello => NameKind::Tls,
        Opening::Request => NameKind::Http,
    }
}

fn name_in(note: Note<'_>) -> Option<(NameKind, &[u8])> {
    match note {
        Note::DnsName(name) => Some((NameKind::Dns, name)),
        Note::TlsName(name) => Some((NameKind::Tls, name)),
        Note::HttpName(name) => Some((NameKind::Http, name)),
        Note::LateName(opening, name) => Some((kind_of(opening), name)),
        _ => None,
    }
}
