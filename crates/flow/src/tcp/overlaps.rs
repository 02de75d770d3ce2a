//! Second copies of bytes. No tap can tell which of two sound ones the receiver took. So the first is
//! read, patterns are sought in both, and their sender is named.

use std::cell::LazyCell;

use seine_model::{Packet, SECOND, Time};
use seine_protocols::{FILLER, Readers};
use serde::{Deserialize, Serialize};

use super::anomaly::Anomaly;
use super::connection::{Connection, Oddities, Reading};
use super::doubt::{Appraisal, MAX_UNACKNOWLEDGED_BYTES};
use super::half::Start;
use super::recent::{MAX_BYTES, Role, Sent};
use super::segment::{Header, distance};

/// No stack sends a keep-alive sooner after its data.
const KEEP_ALIVE_AFTER: Time = SECOND / 2;

const MAX_CHARGES: usize = 32;

/// A conflict whose sender has yet to be proved.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Charge {
    ack: u32,
    end: u32,
}

/// What the segments that a new one overlaps say of it.
#[derive(Clone, Copy, Default)]
struct Overlap {
    /// One has all its bytes.
    is_covered: bool,
    /// One may lack some of its own.
    is_thinned: bool,
    /// One is like it, and has been part of an anomaly.
    is_repeat: bool,
    is_proven: bool,
    /// It falls in a gap.
    is_late: bool,
}

impl Overlap {
    fn with(mut self, old: &Sent, new: &Sent) -> Self {
        self.is_covered |=
            (distance(old.seq, new.seq) >= 0) & (distance(new.end(), old.end()) >= 0);
        self.is_thinned |= !old.is_whole | (old.bytes.len() != old.len as usize);
        self.is_repeat |=
            old.is_named & (old.seq == new.seq) & (old.len == new.len) & (old.sum == new.sum);
        self.is_proven |= old.is_proven;
        self
    }
}

impl Connection {
    /// Holds a segment against the recent ones. Gives what to [remember](Self::remember) of it.
    #[inline]
    pub(super) fn compare(
        &mut self,
        header: &Header,
        Appraisal { sum, is_proven }: Appraisal,
        packet: &Packet,
        reading: &mut Reading,
    ) -> Option<Sent> {
        let &Header { from_client, seq, len, time, credit, .. } = header;
        let is_searched = self.audience.is_searched(reading.config.readers());
        (from_client || is_searched).then_some(())?;
        let is_whole =
            is_searched || !reading.config.readers().thins() || !packet.payload.contains(&FILLER);
        let is_flawed = credit.is_flawed();
        let mut new = Sent {
            from_client,
            seq,
            len,
            time,
            sum,
            is_flawed,
            is_proven,
            is_whole,
            ..Sent::default()
        };
        let is_late = self.audience.gap(from_client).is_some_and(|gap| gap.overlaps(header));
        let overlap =
            self.recent.iter().filter(|old| old.overlaps(&new)).fold(None, |so_far, old| {
                Some(Overlap::with(so_far.unwrap_or_default(), old, &new))
            });
        if is_late || overlap.is_some() {
            (!self.is_keep_alive(&new, packet.payload)).then_some(())?;
            let overlap = Overlap { is_late, ..overlap.unwrap_or_default() };
            new.is_named = self.dispute((&new, header), overlap, packet.payload, reading);
            new.role = if overlap.is_covered { Role::Copy } else { Role::Plain };
        }
        Some(new)
    }

    /// Call it once the segment has been read, since that may bring its readers. Until its receiver has
    /// spoken, only a pattern could gain by it, and anyone can forge such segments.
    #[inline]
    pub(super) fn remember(&mut self, sent: Option<Sent>, captured: &[u8], readers: &Readers) {
        if let Some(sent) = sent.filter(|_| self.compares_copies(readers))
            && (self.next_seq(!sent.from_client).is_some()
                || !self.held.is_empty()
                || self.audience.is_searched(readers))
        {
            let is_request = self.is_request(&sent, captured) && captured.len() <= MAX_BYTES;
            let role =
                if is_request && sent.role == Role::Plain { Role::Request } else { sent.role };
            self.recent.add(Sent { role, ..sent }, captured);
        }
    }

    fn is_request(&self, sent: &Sent, captured: &[u8]) -> bool {
        sent.from_client
            && captured.len() == sent.len as usize
            && self.audience.conversation.reads_requests()
    }

    /// A keep-alive repeats the last byte, with any value.
    fn is_keep_alive(&self, new: &Sent, captured: &[u8]) -> bool {
        let is_idle = |old: &Sent| new.time.saturating_sub(old.time) >= KEEP_ALIVE_AFTER;
        new.len == 1
            && (self.shown_to(new.from_client) == Some(new.end())
                || self.is_acknowledged(new.from_client, new.end()))
            && (captured == [0]
                || self.is_acknowledged(new.from_client, new.end())
                || self.recent.iter().filter(|old| old.overlaps(new)).all(is_idle))
    }

    /// Says whether it has raised an anomaly.
    #[cold]
    fn dispute(
        &mut self,
        (new, header): (&Sent, &Header),
        overlap: Overlap,
        captured: &[u8],
        reading: &mut Reading,
    ) -> bool {
        let (readers, bytes) = (reading.config.readers(), new.comparable(captured));
        let mut differs = self.recent.differs_in_bytes(new, bytes)
            || self.is_request(new, captured) && self.recent.differs_as_request(new, bytes);
        let (is_comparable, is_late) = (new.is_whole && !overlap.is_thinned, overlap.is_late);
        if !self.compares_copies(readers) || is_comparable && !differs && !is_late {
            return false;
        }
        let readings = LazyCell::new(|| self.recent.readings(new, bytes));
        let (first, last) = (|| &readings[0][..], || &readings[1][..]);
        let holds_try = |bytes| new.from_client && self.audience.conversation.holds_try(bytes);
        // Honest senders cut a retransmission anew, but not with another quality.
        let is_recut_junk = |old: &Sent| {
            old.overlaps(new)
                && (old.seq, old.len) != (new.seq, new.len)
                && old.is_flawed != new.is_flawed
        };
        // Readers pass over filler before a verb, though not over the noise that it stands for.
        let owes_it_to_filler = || {
            let known = |(&old, &new)| if new == FILLER { old } else { new };
            let conversation = &self.audience.conversation;
            !new.is_whole
                && !conversation.reads_requests()
                && !conversation.holds_try(&Vec::from_iter(first().iter().zip(last()).map(known)))
        };
        differs = differs
            || !is_comparable
                && (self.recent.differs_in_sum(new)
                    || self.recent.iter().next_back().is_some_and(is_recut_junk)
                    || self.audience.conversation.reads_credentials()
                        && first() != last()
                        && holds_try(last())
                        && !holds_try(first())
                        && !owes_it_to_filler());
        let is_late_login = is_late && holds_try(last());
        if (differs || is_late)
            && self.audience.is_searched(readers)
            && header.ack.is_some()
            && !self.is_surely_junk(header.credit)
        {
            self.audience.search_aside(new.from_client, last(), reading);
        }
        let is_anomaly = (differs || is_late_login) && (new.is_proven || overlap.is_proven);
        if is_anomaly && !overlap.is_repeat && !self.is_settled_dispute(new) {
            self.oddities().accused_to[usize::from(new.from_client)] = Some(new.end());
            self.recent.name(new);
            reading.accuse(
                new.from_client,
                if differs { Anomaly::Conflict } else { Anomaly::LateLogin },
            );
        }
        if is_anomaly {
            self.oddities().charges.retain(|charge| charge.end != new.end());
        } else if differs && new.from_client {
            self.charge(header, readers);
        }
        is_anomaly
    }

    /// Keeps a client's conflict whose proof may lie in what a slower tap has of the server.
    fn charge(&mut self, header: &Header, readers: &Readers) {
        let Some(ack) = header.ack.filter(|_| self.is_early(readers, header)) else { return };
        let (charges, end) = (&mut self.oddities().charges, header.end());
        if charges.iter().all(|charge| charge.end != end) {
            charges.drain(..usize::from(charges.len() >= MAX_CHARGES));
            charges.push(Charge { ack, end });
        }
    }

    /// Call it after each segment of the server's.
    #[inline]
    pub(super) fn press_charges(&mut self, reading: &mut Reading) {
        if self.oddities.as_ref().is_some_and(|odd| !odd.charges.is_empty())
            && let Some((origin, shown)) = self.half(false).origin().zip(self.shown_to(false))
        {
            let Oddities { charges, accused_to, .. } = self.oddities();
            let is_proven = |it: &mut Charge| {
                distance(origin, it.ack) >= 0
                    && (0..=MAX_UNACKNOWLEDGED_BYTES).contains(&distance(it.ack, shown))
            };
            for charge in charges.extract_if(.., is_proven) {
                accused_to[1] = Some(charge.end);
                reading.accuse(true, Anomaly::Conflict);
            }
        }
    }

    fn accused_to(&self) -> [Option<u32>; 2] {
        self.oddities.as_ref().map_or([None; 2], |odd| odd.accused_to)
    }

    /// Whether a segment's bytes are acknowledged, and no later than the last anomaly's. A slower tap shows both again.
    fn is_settled_dispute(&self, new: &Sent) -> bool {
        let accused_to = self.accused_to()[usize::from(new.from_client)];
        accused_to.is_some_and(|end| distance(new.seq, end) > 0)
            && self.is_acknowledged(new.from_client, new.end())
    }

    /// Whether the client's copies are compared. Junk alone can make a transfer look like a dialogue.
    #[inline]
    pub(super) fn compares_copies(&self, readers: &Readers) -> bool {
        let conversation = &self.audience.conversation;
        self.audience.is_searched(readers)
            || conversation.is_dialogue(true)
                && (self.half(true).start == Start::AtSyn || conversation.is_dialogue(false))
    }
}
