//! What one source knows of one direction of a TCP flow, and so what it must ship of it.
//!
//! A reader gets a direction from a segment that its probe knows, so such a segment is all that a
//! source needs in order to ship more. To ship less, it must have seen the direction start.

use super::STRANGER_BYTES;
use crate::registry::Sides;
use crate::signature::Signature;
use crate::{Probe, Service};

/// A segment further than this from the one before may belong to another connection.
const WINDOW_BYTES: u32 = 1 << 22;
/// After this many bytes in a row that no probe knows, every reader that needs all bytes has left.
const DOUBT_BYTES: u32 = Probe::DIALOGUE_BYTES;
/// How much is shipped whole while a direction's first segment is missing: more than waits behind
/// a hole.
const AWAITED_BYTES: u32 = 1 << 17;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Start {
    /// Its SYN has come, and `next_seq` is that of its first byte.
    Awaited,
    Seen,
    Missed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Extent {
    Nothing,
    /// Up to `until`.
    Limited,
    Endless,
    /// Something happened that readers may take in more ways than one. All of it is shipped.
    Irregular,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Direction {
    start: Start,
    /// Whether its SYN came while it was in doubt. The flow may have ignored that SYN.
    keeps_doubt: bool,
    next_seq: u32,
    /// The bytes since `start` last changed. Where it was missed: those in a row.
    run_bytes: u32,
    /// How many of the bytes before `next_seq` have not come.
    missing_bytes: u32,
    /// Where the latest hole ends.
    hole_end: u32,
    /// The readers that may have it, beyond those of its ports, and how far.
    known: Sides,
    extent: Extent,
    until: u32,
}

/// A segment with data, as far as it decides what is shipped.
#[derive(Clone, Copy)]
pub(super) struct Seen {
    pub seq: u32,
    pub len: u32,
    pub signature: Signature,
    /// The readers that its ports give it.
    pub on_ports: Sides,
    pub look: Look,
    /// Whether its source port, and its destination port, is one that nearly only carries TLS.
    pub encrypted_ports: [bool; 2],
    pub is_urgent: bool,
    /// Whether it may not be accepted. This is only worked out while the start is awaited.
    pub is_suspect: bool,
}

impl Seen {
    /// Whether it could bring no reader, by its ports, by its bytes or as a start that is cut short.
    pub fn shows_nothing(&self) -> bool {
        (self.on_ports | self.signature.known).is_empty()
            && (self.signature.wants_more.is_empty() || self.len as usize > STRANGER_BYTES)
    }
}

/// How a segment starts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Look {
    Text,
    /// The header of a TLS record of application data.
    TlsRecord,
    Binary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shipped {
    Nothing,
    /// Its place and length, and what these readers need.
    For(Sides),
    All,
}

impl Direction {
    pub fn missed(seq: u32) -> Self {
        let (known, extent) = (Sides::NONE, Extent::Nothing);
        Self {
            start: Start::Missed,
            keeps_doubt: false,
            next_seq: seq,
            run_bytes: 0,
            missing_bytes: 0,
            hole_end: seq,
            known,
            extent,
            until: 0,
        }
    }

    pub fn awaited(first_seq: u32) -> Self {
        Self { start: Start::Awaited, ..Self::missed(first_seq) }
    }

    /// Whether forgetting it would lose a reader that its ports do not show.
    pub fn is_known(&self) -> bool {
        match self.extent {
            Extent::Nothing => false,
            Extent::Limited => self.is_within_extent(self.next_seq),
            Extent::Endless | Extent::Irregular => true,
        }
    }

    /// Whether only a segment that a probe knows can bring it a reader.
    pub fn is_unread(&self) -> bool {
        self.start != Start::Awaited && self.extent == Extent::Nothing
    }

    pub fn is_awaited(&self) -> bool {
        self.start == Start::Awaited
    }

    pub fn is_in_doubt(&self) -> bool {
        self.start == Start::Missed
    }

    fn become_irregular(&mut self) {
        self.extent = Extent::Irregular;
    }

    /// Notes a SYN. Of two that disagree, the flow may believe either.
    pub fn synchronise(&mut self, first_seq: u32) {
        if self.start == Start::Awaited && self.next_seq != first_seq {
            self.become_irregular();
        }
        self.keeps_doubt |= self.is_in_doubt();
        (self.start, self.next_seq, self.run_bytes) = (Start::Awaited, first_seq, 0);
    }

    /// The short cut for a transfer that nothing reads: passes a segment that no probe can know,
    /// if [`Self::take`] would give nothing for it and only count it.
    #[inline(always)]
    pub fn pass(&mut self, seq: u32, len: u32, may_be_text: impl FnOnce() -> bool) -> bool {
        let passes = (seq == self.next_seq)
            & (self.start == Start::Seen)
            & (self.missing_bytes == 0 || !may_be_text())
            & (self.extent <= Extent::Limited)
            & ((self.extent == Extent::Nothing) | (seq.wrapping_sub(self.until) < WINDOW_BYTES));
        if passes {
            (self.next_seq, self.run_bytes) =
                (seq.wrapping_add(len), self.run_bytes.saturating_add(len));
        }
        passes
    }

    pub fn take(&mut self, seen: &Seen) -> Shipped {
        let by_start = self.follow(seen);
        self.recognise(seen);
        let mut sides = seen.on_ports | seen.signature.known;
        if self.is_within_extent(seen.seq) {
            sides |= self.known;
        }
        // Taking out an urgent byte joins its neighbours, in this segment or in a later one.
        if seen.is_urgent && (by_start != Shipped::Nothing || !sides.is_empty()) {
            self.become_irregular();
        }
        match by_start {
            _ if self.extent == Extent::Irregular => Shipped::All,
            Shipped::All => Shipped::All,
            Shipped::For(more) => Shipped::For(sides | more),
            Shipped::Nothing if sides.is_empty() => Shipped::Nothing,
            Shipped::Nothing => Shipped::For(sides),
        }
    }

    /// Moves on past a segment, and gives what must be shipped for want of knowing more.
    fn follow(&mut self, seen: &Seen) -> Shipped {
        let ahead = seen.seq.wrapping_sub(self.next_seq) as i32;
        if self.start == Start::Awaited {
            return self.await_start(ahead, seen);
        }
        let is_far = ahead.unsigned_abs() > WINDOW_BYTES;
        if is_far || i64::from(ahead) + i64::from(seen.len) > 0 {
            self.next_seq = seen.seq.wrapping_add(seen.len);
        }
        let is_unknown = self.known.is_empty() && seen.on_ports.is_empty();
        // If another tap has some of the first bytes, it may have had another copy of the start too.
        let is_split =
            self.start == Start::Seen && is_unknown && ahead > 0 && self.run_bytes < DOUBT_BYTES;
        // The flow may have believed another SYN.
        let is_early = self.start == Start::Seen && i64::from(ahead) < -i64::from(self.run_bytes);
        self.missing_bytes = match ahead {
            ..0 => self.missing_bytes.saturating_sub(seen.len),
            _ => self.missing_bytes.saturating_add(ahead as u32),
        };
        self.hole_end = if ahead > 0 { seen.seq } else { self.hole_end };
        if is_far || is_split || is_early {
            (self.start, self.run_bytes) = (Start::Missed, 0);
        } else if self.start == Start::Seen {
            self.run_bytes = self.run_bytes.saturating_add(seen.len);
        }
        match self.start {
            Start::Missed => self.doubt(ahead, seen),
            // Another tap may have seen the segment that a probe knew.
            _ if is_unknown && (self.missing_bytes > 0 || ahead < 0) && seen.look == Look::Text => {
                let is_near_hole = ahead < 0 || seen.seq.wrapping_sub(self.hole_end) < DOUBT_BYTES;
                if is_near_hole { Shipped::All } else { Shipped::For(Sides::PICKED) }
            }
            _ => Shipped::Nothing,
        }
    }

    fn await_start(&mut self, ahead: i32, seen: &Seen) -> Shipped {
        let holds_start = ahead <= 0 && ahead.unsigned_abs() < seen.len;
        self.run_bytes = self.run_bytes.saturating_add(seen.len);
        if holds_start || self.run_bytes > AWAITED_BYTES {
            // The real start may go by another tap.
            self.start = if holds_start && !seen.is_suspect { Start::Seen } else { Start::Missed };
            (self.next_seq, self.run_bytes) = (
                seen.seq.wrapping_add(seen.len),
                if self.start == Start::Seen { seen.len } else { 0 },
            );
            self.missing_bytes = 0;
        }
        // The flow probes bytes here that were never the start of one segment.
        let wants_more = seen.signature.wants_more;
        if holds_start && (ahead < 0 || !wants_more.is_empty()) {
            (self.start, self.run_bytes) = (Start::Missed, 0);
            // Doubt would not cover these.
            if ahead < 0 || wants_more.has(Service::Tls) || seen.encrypted_ports != [false; 2] {
                self.become_irregular();
            }
            return Shipped::All;
        }
        if holds_start && self.keeps_doubt {
            (self.start, self.run_bytes) = (Start::Missed, 0);
            return Shipped::All;
        }
        // Even a start that no probe knows is shipped, so that the flow stops waiting for it.
        if holds_start { Shipped::For(Sides::NONE) } else { Shipped::All }
    }

    /// Any reader may have a direction whose start this source has not seen.
    fn doubt(&mut self, ahead: i32, seen: &Seen) -> Shipped {
        let [from_encrypted, to_encrypted] = seen.encrypted_ports;
        let is_encrypted = from_encrypted | to_encrypted;
        self.run_bytes = match seen.look {
            Look::Text if is_encrypted => 0,
            Look::TlsRecord if is_encrypted => DOUBT_BYTES,
            _ if ahead > 0 && !is_encrypted => 0,
            _ => self.run_bytes,
        };
        match seen.look {
            Look::Text if is_encrypted => Shipped::All,
            // Only a client's hello is read of TLS.
            _ if from_encrypted && !to_encrypted => Shipped::Nothing,
            // It may belong before the ciphertext.
            _ if ahead < 0 => Shipped::All,
            _ if self.run_bytes < DOUBT_BYTES => {
                self.run_bytes += seen.len.min(DOUBT_BYTES);
                Shipped::All
            }
            _ if is_encrypted => Shipped::Nothing,
            // A body can be of any length, and the next message can start anywhere after it.
            _ => Shipped::For(Sides::PICKED),
        }
    }

    fn recognise(&mut self, seen: &Seen) {
        let Signature { known, depth, .. } = seen.signature;
        let known = known.without(seen.on_ports);
        let past = seen.seq.wrapping_sub(self.until);
        if self.extent == Extent::Limited
            && self.run_bytes > WINDOW_BYTES
            && (WINDOW_BYTES..2 * WINDOW_BYTES).contains(&past)
        {
            self.extent = Extent::Nothing;
        }
        if known.is_empty() {
            return;
        }
        self.known |= known;
        let until = seen.seq.wrapping_add(depth);
        match self.extent {
            Extent::Endless | Extent::Irregular => {}
            _ if depth > WINDOW_BYTES => self.extent = Extent::Endless,
            Extent::Limited if self.is_within_extent(until) => {}
            // One extent cannot cover both this segment and an earlier one's rest, if either is junk.
            Extent::Limited
                if until.wrapping_sub(self.until) > WINDOW_BYTES && self.start != Start::Seen =>
            {
                self.extent = Extent::Endless;
            }
            _ => (self.extent, self.until) = (Extent::Limited, until),
        }
    }

    fn is_within_extent(&self, seq: u32) -> bool {
        match self.extent {
            Extent::Nothing => false,
            Extent::Limited => (1..=2 * WINDOW_BYTES).contains(&self.until.wrapping_sub(seq)),
            Extent::Endless | Extent::Irregular => true,
        }
    }
}
