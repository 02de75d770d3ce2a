//! Segments that their receiver may not take. A tap cannot tell whether a flawed one will arrive and be
//! accepted, so it is held until its receiver speaks, and a better copy takes its place.

use seine_model::{Checksum, Packet, tcp};
use seine_protocols::Readers;
use serde::{Deserialize, Serialize};

use super::connection::{Connection, Reading};
use super::queue::{Held, Reason};
use super::segment::{Header, distance, first_seq};

/// Receivers drop a segment whose acknowledgement is older than a window, which is at least this.
pub(super) const MAX_UNACKNOWLEDGED_BYTES: i64 = 1 << 14;

/// What else a look at a segment shows. See [`Sent`](super::recent::Sent).
#[derive(Clone, Copy)]
pub struct Appraisal {
    pub sum: u16,
    pub is_proven: bool,
}

/// How likely a segment is to reach its receiver, and to be accepted there.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    ttl: u8,
    checksum: Checksum,
    /// Whether it acknowledges bytes that its receiver has sent, and lately.
    has_sound_ack: bool,
}

impl Credit {
    pub const AMPLE: Self =
        Self { ttl: Packet::AMPLE_TTL, checksum: Checksum::Right, has_sound_ack: true };

    #[inline]
    pub fn of(packet: &Packet, checksum: Checksum, has_sound_ack: bool) -> Self {
        let ttl = if packet.has_short_ttl() { packet.ttl } else { Packet::AMPLE_TTL };
        Self { ttl, checksum, has_sound_ack }
    }

    /// A server has no reason to send junk, and a capture on it shows its checksums unfinished.
    pub fn of_reply(checksum: Checksum) -> Self {
        if checksum == Checksum::Wrong { Self { checksum, ..Self::AMPLE } } else { Self::AMPLE }
    }

    /// Whether its receiver takes it, if it gets that far.
    pub fn is_acceptable(self) -> bool {
        self.has_sound_ack && self.checksum != Checksum::Wrong
    }

    /// Whether it is worse than `other` in some way. Junk needs only one flaw.
    #[inline]
    pub fn falls_short_of(self, other: Self) -> bool {
        self.least(other) != other
    }

    /// Whether it is the likelier of two copies. The surest flaws weigh most.
    pub fn outranks(self, other: Self) -> bool {
        let rank = |Self { ttl, checksum, has_sound_ack }| {
            (has_sound_ack, checksum != Checksum::Wrong, ttl, checksum)
        };
        rank(self) > rank(other)
    }

    /// Whether it has a flaw that neither offloading nor a tap's clock explains.
    pub fn is_flawed(self) -> bool {
        self.ttl < Packet::AMPLE_TTL || self.checksum == Checksum::Wrong
    }

    pub fn with_sound_ack(self) -> Self {
        Self { has_sound_ack: true, ..self }
    }

    /// The worse of the two in each way.
    #[inline]
    pub fn least(self, other: Self) -> Self {
        Self {
            ttl: self.ttl.min(other.ttl),
            checksum: self.checksum.min(other.checksum),
            has_sound_ack: self.has_sound_ack & other.has_sound_ack,
        }
    }
}

impl Connection {
    #[inline]
    pub(super) fn appraise(
        &mut self,
        from_client: bool,
        packet: &Packet,
        readers: &Readers,
    ) -> (Header, Appraisal) {
        let header = Header::of(from_client, packet);
        let (checksum, sum) = packet.checksum_and_sum();
        if !from_client {
            let appraisal = Appraisal { sum, is_proven: self.is_answered };
            return (Header { credit: Credit::of_reply(checksum), ..header }, appraisal);
        }
        let behind = header.ack.zip(self.shown_to(false)).map(|(ack, end)| distance(ack, end));
        let is_recent = behind.map(|bytes| (0..=MAX_UNACKNOWLEDGED_BYTES).contains(&bytes));
        let has_sound_ack = match packet.flags & tcp::ACK != 0 {
            true => is_recent != Some(false) || !self.is_followed(readers, false),
            false => packet.flags & tcp::SYN != 0,
        };
        // A cut segment cannot be summed, and a pattern's match should not wait for a mere maybe.
        let is_excused = checksum == Checksum::Unknown
            && (packet.payload.len() < packet.len as usize || self.audience.is_searched(readers));
        let credit =
            Credit::of(packet, if is_excused { Checksum::Right } else { checksum }, has_sound_ack);
        self.was_flawed = credit.is_flawed();
        // A number from before the server's SYN is a blind guess.
        let is_guessed =
            (header.ack.zip(self.half(false).origin())).is_some_and(|(ack, origin)| {
                (1..=MAX_UNACKNOWLEDGED_BYTES).contains(&distance(ack, origin))
            });
        self.is_mutual |= is_recent == Some(true);
        let is_proven = self.half(false).has_syn && is_recent == Some(true) && !is_guessed;
        (
            Header { credit, urgent: self.urgent_offset(packet, credit), ..header },
            Appraisal { sum, is_proven },
        )
    }

    /// Takes note that its receiver has taken a held segment, and no better copy.
    pub(super) fn trust(&mut self, header: &Header) {
        if self.stream(header.from_client).ahead(header.end()) > 0 {
            self.trusted = self.trusted.least(header.credit.with_sound_ack());
        }
    }

    /// Whether a checksum is wrong, and no such segment has been taken.
    pub(super) fn is_surely_junk(&self, credit: Credit) -> bool {
        credit.checksum == Checksum::Wrong && self.trusted.checksum > Checksum::Wrong
    }

    /// Takes out the held copies of a segment that it outranks, and gives those that have more bytes,
    /// or `None` if it is junk itself. The server takes the first copy to arrive, and a decoy is the one
    /// without credentials.
    pub(super) fn replace_copies(&mut self, new: &Header, bytes: &[u8]) -> Option<Vec<Held>> {
        let is_outranked =
            |Held { header: old, .. }: &Held| old.overlaps(new) && new.credit.outranks(old.credit);
        let holds_try = |bytes: &[u8]| self.audience.conversation.holds_try(bytes);
        let is_decoy = self.held.iter().find(|old| is_outranked(old)).is_some_and(|old| {
            (old.header.seq, old.header.len) == (new.seq, new.len)
                && old.header.credit.is_acceptable()
                && old.with_bytes(holds_try)
                && !holds_try(bytes)
        });
        let mut outdone = (!is_decoy).then(|| self.held.take_all(is_outranked))?;
        outdone.retain(|Held { header: old, reason, .. }| {
            *reason == Reason::Doubtful
                && old.credit.is_acceptable()
                && (distance(old.seq, new.seq) > 0 || distance(new.end(), old.end()) > 0)
        });
        Some(outdone)
    }

    /// An urgent pointer may lie beyond its segment, where only one that is beyond doubt is believed.
    fn urgent_offset(&mut self, packet: &Packet, credit: Credit) -> Option<u32> {
        let own = packet.urgent().checked_sub(1).map(|at| packet.seq.wrapping_add(at.into()));
        let urgent_seq = own.or(self.oddities.as_ref().and_then(|odd| odd.urgent_seq))?;
        let offset = distance(first_seq(packet), urgent_seq);
        if !credit.is_flawed() || !credit.falls_short_of(self.trusted) {
            self.oddities().urgent_seq = (offset >= packet.len.into()).then_some(urgent_seq);
        }
        u32::try_from(offset).ok().filter(|&offset| offset < packet.len)
    }

    pub(super) fn reason_to_hold(
        &mut self,
        header: &Header,
        bytes: &[u8],
        reading: &mut Reading,
    ) -> Option<Reason> {
        let (readers, from_client) = (reading.config.readers(), header.from_client);
        let ahead = self.stream(from_client).ahead(header.seq);
        if header.urgent.is_some() && ahead == 0 {
            self.audience.conversation.expect(readers, from_client, bytes);
        }
        let is_early = self.is_early(readers, header);
        // What an early segment acknowledges is sound once the other direction has caught up.
        let credit = if is_early { header.credit.with_sound_ack() } else { header.credit };
        let reason = if ahead + i64::from(header.len) <= 0 {
            self.audience.gap(true).filter(|gap| from_client && gap.holds(header.seq))?;
            Reason::InGap
        } else if let Some(doubt) = self.doubt_about(readers, from_client, credit) {
            let is_outdone_by = |Held { header: other, .. }: &Held| {
                other.overlaps(header) && other.credit.outranks(header.credit)
            };
            let is_outdone = ahead < 0 || self.held.iter().any(is_outdone_by);
            if is_outdone && from_client { Reason::Outdone } else { doubt }
        } else if bytes.len() < header.len as usize && self.needs_whole(readers, header) {
            Reason::Cut
        } else if is_early {
            Reason::Early
        } else {
            return None;
        };
        let conversation = &mut self.audience.conversation;
        let is_dialogue = conversation.is_dialogue(from_client)
            || ahead == 0 && conversation.expect(readers, from_client, bytes)
            || (ahead > 0 || reason == Reason::Cut) && conversation.may_be_dialogue(from_client)
            || ahead > 0 && conversation.foretells_dialogue(readers, from_client, bytes);
        // Bare ACKs soon decide on a searched stream, if a tap shows its receiver.
        let is_held = is_dialogue
            || reason == Reason::Cut
            // What it has overtaken may show a dialogue.
            || reason == Reason::Early && ahead > 0 && conversation.awaits_start(from_client)
            || is_early && self.held.iter().any(|it| it.reason == Reason::Cut)
            || matches!(reason, Reason::Doubtful | Reason::Damaged)
                && self.is_answered
                && self.audience.is_searched(readers);
        if is_held && !self.held.has_room(header.len, reading.config.limits.hole_bytes) {
            self.stop_waiting(from_client, |_| true, reading);
            return None;
        }
        // In a dialogue it waits for its turn first, and then for its receiver. Behind a cut that would
        // only make a verdict late, on a tap that cuts all frames.
        let awaits_turn = is_early
            && is_dialogue
            && matches!(reason, Reason::Doubtful | Reason::Damaged)
            && self.held.iter().all(|it| it.reason != Reason::Cut);
        is_held.then_some(if awaits_turn { Reason::Early } else { reason })
    }

    /// Whether a reader could use what was cut off a segment. Only acknowledgements keep
    /// the order meanwhile.
    fn needs_whole(&self, readers: &Readers, header: &Header) -> bool {
        let conversation = &self.audience.conversation;
        // Off its ports, no reader hears the server before its start.
        let may_be_verdict = || {
            conversation.has_try()
                || conversation.awaits_start(false)
                || !self.held.is_empty()
                || !conversation.reads_requests()
        };
        header.ack.is_some()
            && (self.audience.is_searched(readers)
                || conversation.skips(header.from_client) < header.len.into()
                    && conversation.needs_bytes(header.from_client)
                    && (header.from_client || may_be_verdict()))
    }

    /// Why a segment should wait for its receiver, if it should.
    pub(super) fn doubt_about(
        &self,
        readers: &Readers,
        from_client: bool,
        credit: Credit,
    ) -> Option<Reason> {
        (credit.falls_short_of(self.trusted) && self.is_awaited(readers, !from_client))
            .then_some(())?;
        match from_client {
            true => Some(Reason::Doubtful),
            // Where the client's are flawed too, the mirror is at fault.
            false => (!self.was_flawed).then_some(Reason::Damaged),
        }
    }

    /// Of a segment that is held. Verdicts come from the server, so in a dialogue only its wait is worth
    /// keeping short.
    pub(super) fn waits_briefly(
        &self,
        header: &Header,
        why: Reason,
        bytes: &[u8],
        reading: &Reading,
    ) -> bool {
        if !self.audience.conversation.has_dialogue()
            && self.audience.is_searched(reading.config.readers())
        {
            return true;
        } else if header.from_client {
            return false;
        } else if why == Reason::Early
            && self.doubt_about(reading.config.readers(), false, header.credit).is_none()
        {
            return self.shown_to(false).is_some_and(|end| distance(end, header.seq) <= 0)
                || self.follows_early(header);
        }
        // Junk can hide a refusal that comes seconds later, but no guesser gains by forging one.
        let (readers, context) = (reading.config.readers(), reading.context);
        self.stream(false).ahead(header.seq) == 0
            && self.audience.conversation.would_refuse(readers, bytes, context)
    }
}
