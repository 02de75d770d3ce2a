use std::collections::BTreeSet;

use crate::{EventKind, Limits, Packet, tcp};

/// Each event on the left needs all on the right. The history of a pair judges a group of events
/// together, and copies of bytes are compared only where a login could hide in them.
const NEEDED_WITH: [(&[EventKind], &[EventKind]); 5] = {
    use EventKind::*;
    let contacts = &[ContactMade, ContactMissed, ContactLost, PortAnnounced, PortClosed];
    [
        (contacts, contacts),
        (&[TryRepeated, StrayAnswer], contacts),
        (&[AnswerWithheld], &[AnswerDue]),
        (contacts, &[GroupAnswered, NoticeSent]),
        (
            &[LoginFailed, LoginSucceeded, OverlapConflict, StreamAnomaly],
            &[LoginFailed, LoginSucceeded],
        ),
    ]
};

/// What a rule set can read. Flows compute no more, and ingress ships no more.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Needs {
    pub events: BTreeSet<EventKind>,
    /// Whether some rule reads the length of a packet.
    pub lengths: bool,
    /// Whether the rules on [packets and starts](Self::reads_minor_flags) read only [`Self::MAJOR_FLAGS`].
    pub masks_flags: bool,
    /// Whether some rule keeps a score, and so needs contacts in the order of their tries.
    pub scores: bool,
    pub patterns: Vec<Pattern>,
    /// Whether the records of flows go to a history.
    pub history: bool,
    pub limits: Limits,
    /// Whether every payload byte is read and no rule becomes machine code, to show what those shortcuts change.
    pub is_oracle: bool,
}

impl Needs {
    /// Those of TCP that flows go by.
    pub const MAJOR_FLAGS: u8 = tcp::SYN | tcp::ACK | tcp::RST | tcp::FIN;
    const WITH_FLAGS: [EventKind; 2] = [EventKind::Packet, EventKind::FlowStarted];

    /// Whether some rule reads any other flag of a segment with ACK.
    pub fn reads_minor_flags(&self) -> bool {
        !self.masks_flags && Self::WITH_FLAGS.iter().any(|kind| self.events.contains(kind))
    }

    /// Adds an event, of whose field `flags` these bits are read.
    pub fn add_event(&mut self, kind: EventKind, flags: u8) {
        if Self::WITH_FLAGS.contains(&kind) {
            self.masks_flags = !self.reads_minor_flags() && flags & !Self::MAJOR_FLAGS == 0;
        }
        self.events.insert(kind);
    }

    /// Its events, and those that bear on them. Some may come twice.
    pub fn tracked_events(&self) -> impl Iterator<Item = EventKind> {
        let has_any = |kinds: &[EventKind]| kinds.iter().any(|kind| self.events.contains(kind));
        let groups = NEEDED_WITH.into_iter().filter(move |(kinds, _)| has_any(kinds));
        self.events.iter().chain(groups.flat_map(|(_, needed)| needed)).copied()
    }

    /// Whether flows get records, and so packets their [gauges](crate::Gauge).
    pub fn records(&self) -> bool {
        self.history || self.events.contains(&EventKind::FlowEnded)
    }

    /// Whether what is shipped for these needs holds all that the others' rules can read.
    pub fn covers(&self, other: &Self) -> bool {
        let mut both = self.clone();
        both.extend(other);
        both.patterns.truncate(self.patterns.len());
        both.history = self.history;
        both == *self && other.patterns.iter().all(|pattern| self.patterns.contains(pattern))
    }

    /// The patterns that the others add, unless they read more in some other way too.
    pub fn lacking_patterns(&self, other: &Self) -> Option<Vec<Pattern>> {
        let added = other.patterns.iter().filter(|pattern| !self.patterns.contains(pattern));
        let mut with_them = self.clone();
        with_them.events.extend(added.clone().map(Pattern::kind));
        with_them.patterns.extend(added.clone().cloned());
        with_them.covers(other).then(|| added.cloned().collect())
    }

    /// What ingress ships while one rule set gives way to another.
    pub fn extend(&mut self, other: &Self) {
        let flags = if other.masks_flags { Self::MAJOR_FLAGS } else { u8::MAX };
        other.events.iter().for_each(|&kind| self.add_event(kind, flags));
        self.lengths |= other.lengths;
        self.history |= other.history;
        self.patterns.extend_from_slice(&other.patterns);
    }
}

/// A regular expression over the bytes of reassembled TCP streams, or of UDP datagrams.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pattern {
    pub proto: u8,
    pub regex: String,
    pub server_ports: Vec<u16>,
    pub direction: Direction,
}

impl Pattern {
    /// Whether it may search a byte of this packet, which may have been thinned.
    pub fn may_read(&self, packet: &Packet) -> bool {
        let mut ports = [packet.src_port, packet.dst_port].into_iter();
        let has_port = ports.any(|it| self.server_ports.contains(&it));
        let is_empty = packet.proto == crate::proto::TCP && packet.len == 0;
        packet.fragment.is_some() || packet.proto == self.proto && has_port && !is_empty
    }

    /// The event that a match is.
    pub fn kind(&self) -> EventKind {
        if self.proto == crate::proto::UDP {
            EventKind::DatagramMatch
        } else {
            EventKind::StreamMatch
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    FromClient,
    FromServer,
    Either,
}
