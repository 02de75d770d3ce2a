//! A flow that is being read. Its segments are read once, in the order in which its ends took them.
//!
//! Time stamps cannot order two taps, and a tap cannot tell whether a flawed segment will be accepted.
//! Acknowledgements settle both. So a segment of a dialogue is [held](crate::held) while it
//! acknowledges bytes that have not been seen, and a flawed one until its receiver speaks.

use seine_model::{Checksum, EventData, Packet, Time, tcp};
use seine_protocols::{Finding, Readers};
use serde::{Deserialize, Serialize};

use crate::Config;
use crate::copies::Copies;
use crate::credit::Credit;
use crate::duplex::{Duplex, Reading, first_seq};
use crate::held::{Header, Held, Reason, Segment};
use crate::stream::distance;
use crate::timers::Purpose;

/// Receivers drop a segment whose acknowledgement is older than a window, which is at least this.
const MAX_UNACKNOWLEDGED_BYTES: i64 = 1 << 14;
/// An acknowledgement that is further ahead of the other direction says nothing of order.
const MAX_UNSEEN_BYTES: i64 = 1 << 16;

#[derive(Serialize, Deserialize)]
pub struct Session {
    pub duplex: Duplex,
    /// Whether the first data has come, which opens the conversation.
    pub is_open: bool,
    /// Whether the flow began without a handshake, and its content shows the other end as client.
    pub is_reversed: bool,
    held: Held,
    /// Whether the server, and the client, has been waited for in vain since it last sent data.
    is_silent: [bool; 2],
    /// Whether a FIN or a RST has overtaken segments that are held.
    is_ending: bool,
    /// The least with which segments are known to arrive.
    trusted: Credit,
    /// The sequence number of the client's next urgent byte.
    urgent_seq: Option<u32>,
    latest: Option<Fingerprint>,
    /// Saved after the rest, from version 5 on.
    #[serde(skip)]
    pub copies: Copies,
    /// What the latest reply in the server's stream acknowledges. It is saved with `copies`.
    #[serde(skip)]
    pub answered_to: Option<u32>,
}

/// Enough of the client's latest segment to tell a copy that disagrees with it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Fingerprint {
    #[serde(with = "postcard::fixint::le")]
    seq: u32,
    len: u32,
    sum: u16,
    is_flawed: bool,
    /// Whether it shows that its sender hears the server, and so has not forged its address.
    is_proven: bool,
}

/// A timer that a session needs.
#[derive(Clone, Copy)]
pub struct Wait {
    pub purpose: Purpose,
    pub delay: Time,
}

impl From<Duplex> for Session {
    fn from(duplex: Duplex) -> Self {
        Self {
            duplex,
            is_open: false,
            is_reversed: false,
            held: Held::default(),
            is_silent: [false; 2],
            is_ending: false,
            trusted: Credit::AMPLE,
            urgent_seq: None,
            latest: None,
            copies: Copies::default(),
            answered_to: None,
        }
    }
}

impl Session {
    /// Takes a segment with data, and without SYN, by its length alone, if its bytes cannot matter.
    #[inline]
    pub fn pass_over(&mut self, config: &Config, from_client: bool, packet: &Packet) -> bool {
        self.duplex.conversation.skips(from_client) >= packet.len.into()
            && self.held.is_empty()
            && self.urgent_seq.is_none()
            && packet.urgent() == 0
            && self.duplex.pass_over(config, from_client, packet)
    }

    /// Takes a segment with data.
    pub fn segment(
        &mut self,
        from_client: bool,
        packet: &Packet,
        reading: &mut Reading,
    ) -> Option<Wait> {
        // What is held behind a hole could not be read once its stream had started anew.
        if !self.held.is_empty()
            && self.duplex.is_out_of_reach(reading.config.readers(), from_client, packet)
            && (self.has_hole(false) || self.has_hole(true))
        {
            // Nobody has been waited for in vain.
            let is_silent = self.is_silent;
            self.give_up(from_client, first_seq(packet), reading);
            self.is_silent = is_silent;
        }
        if !self.duplex.admit(from_client, packet, reading) {
            return None;
        }
        self.is_silent[usize::from(from_client)] = false;
        let limits = &reading.config.limits;
        let header = self.appraise(from_client, packet, reading);
        let outdone = self.replace_copies(&header, packet.payload)?;
        let wait = match self.reason_to_hold(&header, packet.payload, reading) {
            Some(reason) => {
                let is_brief = !from_client && self.waits_briefly(&header, reason, packet, reading);
                self.held.push(Segment { header, reason, captured: packet.payload.into() });
                let delay = if is_brief { limits.attempt.min(limits.hole) } else { limits.hole };
                Some(Wait { purpose: Purpose::Hole(header.seq), delay })
            }
            None => {
                let waiting = self.read((&header, false), packet.payload, reading);
                waiting.map(|seq| Wait { purpose: Purpose::Hole(seq), delay: limits.hole })
            }
        };
        for segment in outdone {
            if self.held.has_room(segment.header.len, limits.hole_bytes) {
                self.held.push(Segment { reason: Reason::Outdone, ..segment });
            }
        }
        self.catch_up(reading);
        wait
    }

    /// Of a server's segment that is held. Verdicts come from the server, so only its wait is worth
    /// keeping short.
    fn waits_briefly(
        &self,
        header: &Header,
        why: Reason,
        packet: &Packet,
        reading: &Reading,
    ) -> bool {
        if why == Reason::Early {
            return self.shown_to(false).is_some_and(|end| distance(end, header.seq) <= 0)
                || self.follows_early(header);
        }
        // Junk can hide a refusal that comes seconds later, but no guesser gains by forging one.
        let (readers, context) = (reading.config.readers(), reading.context);
        self.duplex.stream(false).ahead(header.seq) == 0
            && self.duplex.conversation.would_refuse(readers, packet.payload, context)
    }

    fn appraise(&mut self, from_client: bool, packet: &Packet, reading: &mut Reading) -> Header {
        // A journal of version 1 gives 0 for every acknowledgement.
        let ack = packet.ack().filter(|&ack| ack != 0);
        let (seq, len, time) = (first_seq(packet), packet.len, packet.stamp.time);
        let header =
            Header { from_client, seq, len, ack, urgent: None, credit: Credit::AMPLE, time };
        if !from_client {
            self.copies.acknowledge(ack);
            return Header { credit: Credit::of_reply(packet.checksum()), ..header };
        }
        let readers = reading.config.readers();
        let behind = ack.zip(self.shown_to(false)).map(|(ack, end)| distance(ack, end));
        let is_recent = behind.map(|bytes| (0..=MAX_UNACKNOWLEDGED_BYTES).contains(&bytes));
        let has_sound_ack = match packet.ack() {
            Some(_) => is_recent != Some(false) || !self.duplex.is_followed(readers, false),
            None => packet.flags & tcp::SYN != 0,
        };
        let (checksum, sum) = packet.checksum_and_sum();
        // A cut segment cannot be summed, and a pattern's match should not wait for a mere maybe.
        let is_excused = checksum == Checksum::Unknown
            && (packet.payload.len() < len as usize
                || self.duplex.conversation.is_searched(readers));
        let credit =
            Credit::of(packet, if is_excused { Checksum::Right } else { checksum }, has_sound_ack);
        let header = Header { credit, urgent: self.urgent_offset(packet, credit), ..header };

        let is_proven = self.duplex.synchronised[0] && is_recent == Some(true);
        let new = Fingerprint { seq, len, sum, is_flawed: credit.is_flawed(), is_proven };
        let differs_in_sum = self.latest.replace(new).is_some_and(|old| {
            header.overlaps(old.seq, old.len)
                && (old.is_proven || new.is_proven)
                && old.disagrees_with(new)
        });
        let ahead = self.duplex.stream(true).ahead(seq);
        let is_whole = ahead.max(0) + i64::from(len)
            <= self.duplex.conversation.whole_depth([packet.src_port, packet.dst_port]).into();
        let differs_in_bytes = is_proven && is_whole && self.copies.disagree(seq, packet.payload);
        // Old bytes may lie before the readers' stretch, where a source leaves some out.
        if is_proven && is_whole && ahead + i64::from(len) > 0 {
            self.copies.add(seq, packet.payload);
        }
        if (differs_in_sum || differs_in_bytes) && self.duplex.has_all_copies(readers) {
            (reading.found)(Finding { data: EventData::OverlapConflict {}, from_client });
        }
        header
    }

    /// Takes out the held copies of a segment that it outranks, and gives those that have more bytes,
    /// or `None` if it is junk itself. The server takes the first copy to arrive, and a decoy is the one
    /// without credentials.
    fn replace_copies(&mut self, new: &Header, bytes: &[u8]) -> Option<Vec<Segment>> {
        let is_outranked = |Segment { header: old, .. }: &Segment| {
            old.from_client == new.from_client
                && old.overlaps(new.seq, new.len)
                && new.credit.outranks(old.credit)
        };
        let holds_try = |bytes| self.duplex.conversation.holds_try(bytes);
        let is_decoy = self.held.iter().find(|old| is_outranked(old)).is_some_and(|old| {
            (old.header.seq, old.header.len) == (new.seq, new.len)
                && old.header.credit.is_acceptable()
                && holds_try(&old.captured)
                && !holds_try(bytes)
        });
        let mut outdone = (!is_decoy).then(|| self.held.take_all(is_outranked))?;
        outdone.retain(|Segment { header: old, reason, .. }| {
            *reason == Reason::Doubtful
                && old.credit.is_acceptable()
                && (distance(old.seq, new.seq) > 0 || distance(new.end(), old.end()) > 0)
        });
        Some(outdone)
    }

    /// An urgent pointer may lie beyond its segment, where only one that is beyond doubt is believed.
    fn urgent_offset(&mut self, packet: &Packet, credit: Credit) -> Option<u32> {
        let own = packet.urgent().checked_sub(1).map(|at| packet.seq.wrapping_add(at.into()));
        let urgent_seq = own.or(self.urgent_seq)?;
        let offset = distance(first_seq(packet), urgent_seq);
        if !credit.is_flawed() || !credit.falls_short_of(self.trusted) {
            self.urgent_seq = (offset >= packet.len.into()).then_some(urgent_seq);
        }
        u32::try_from(offset).ok().filter(|&offset| offset < packet.len)
    }

    fn reason_to_hold(
        &mut self,
        header: &Header,
        bytes: &[u8],
        reading: &mut Reading,
    ) -> Option<Reason> {
        let (readers, from_client) = (reading.config.readers(), header.from_client);
        let ahead = self.duplex.stream(from_client).ahead(header.seq);
        if header.urgent.is_some() && ahead == 0 {
            self.duplex.conversation.expect(readers, from_client, bytes);
        }
        let is_early = self.is_early(header, self.acknowledged_to(readers, !from_client));
        // What an early segment acknowledges is sound once the other direction has caught up.
        let credit = if is_early { header.credit.with_sound_ack() } else { header.credit };
        let reason = if ahead + i64::from(header.len) <= 0 {
            self.duplex.gap.filter(|gap| from_client && gap.holds(header.seq))?;
            Reason::InGap
        } else if !from_client && self.is_damaged(readers, credit) {
            Reason::Damaged
        } else if from_client
            && credit.falls_short_of(self.trusted)
            && self.is_awaited(readers, false)
        {
            let is_outdone_by = |Segment { header: other, .. }: &Segment| {
                other.from_client
                    && other.overlaps(header.seq, header.len)
                    && other.credit.outranks(header.credit)
            };
            let is_outdone = ahead < 0 || self.held.iter().any(is_outdone_by);
            if is_outdone { Reason::Outdone } else { Reason::Doubtful }
        } else if is_early {
            Reason::Early
        } else {
            return None;
        };
        let conversation = &mut self.duplex.conversation;
        let is_dialogue = conversation.is_dialogue(from_client)
            || ahead == 0 && conversation.expect(readers, from_client, bytes)
            || ahead > 0 && conversation.may_be_dialogue(from_client)
            || ahead > 0 && conversation.foretells_dialogue(readers, from_client, bytes);
        if is_dialogue && !self.held.has_room(header.len, reading.config.limits.hole_bytes) {
            self.stop_waiting(from_client, |_| true, reading);
            return None;
        }
        is_dialogue.then_some(reason)
    }

    /// Of a server's segment. Where the client's are flawed too, the mirror is at fault.
    fn is_damaged(&self, readers: &Readers, credit: Credit) -> bool {
        credit.falls_short_of(self.trusted)
            && !self.latest.is_some_and(|latest| latest.is_flawed)
            && self.is_awaited(readers, true)
    }

    /// Where the last bytes that a direction has shown end.
    #[inline]
    fn shown_to(&self, from_client: bool) -> Option<u32> {
        let next_seq = self.duplex.next_seq(from_client)?;
        let held = self.held.iter().filter(|each| each.header.from_client == from_client);
        let ahead = held.map(|each| distance(next_seq, each.header.end()));
        let ahead = ahead.fold(self.duplex.stream(from_client).waiting_to(), i64::max);
        Some(next_seq.wrapping_add(ahead as u32))
    }

    fn has_hole(&self, from_client: bool) -> bool {
        let whole_to =
            self.duplex.next_seq(from_client).map(|seq| self.held.whole_from(from_client, seq));
        whole_to != self.shown_to(from_client)
    }

    /// Whether a direction's next segment is worth waiting for.
    #[inline]
    fn is_awaited(&self, readers: &Readers, from_client: bool) -> bool {
        !self.is_silent[usize::from(from_client)] && self.duplex.is_followed(readers, from_client)
    }

    /// Whether the other direction, which is `shown` so far, has yet to show what a segment acknowledges,
    /// or waits for the hole before it.
    #[inline]
    fn is_early(&self, header: &Header, shown: Shown) -> bool {
        shown.is_exceeded_by(header.ack) || self.follows_early(header)
    }

    /// Whether a segment that cannot be read yet acknowledges one that is early.
    #[inline]
    fn follows_early(&self, header: &Header) -> bool {
        let comes_first = |Segment { header: held, reason, .. }: &Segment| {
            *reason == Reason::Early
                && held.from_client != header.from_client
                && header.acknowledges(held.seq)
                && !held.acknowledges(header.seq)
        };
        self.duplex.stream(header.from_client).ahead(header.seq) > 0
            && self.held.iter().any(comes_first)
    }

    /// How much of a direction a segment may acknowledge without being early.
    #[inline]
    fn acknowledged_to(&self, readers: &Readers, from_client: bool) -> Shown {
        match self.duplex.next_seq(from_client) {
            Some(seq) if self.is_awaited(readers, from_client) => {
                Shown::To(self.held.whole_from(from_client, seq))
            }
            // Half of a handshake promises the other half.
            None if self.duplex.synchronised[usize::from(!from_client)]
                && !self.is_silent[usize::from(from_client)] =>
            {
                Shown::Nothing
            }
            _ => Shown::All,
        }
    }

    /// Reads a segment, after the held ones that come before it.
    #[inline]
    fn read(
        &mut self,
        (header, was_held): (&Header, bool),
        bytes: &[u8],
        reading: &mut Reading,
    ) -> Option<u32> {
        if !self.held.is_empty()
            || self.duplex.gap.is_some()
            || self.duplex.stream(!header.from_client).has_hole()
        {
            self.make_way((header, was_held), None, reading);
        }
        let is_late = header.from_client && self.is_late(header);
        let replies = self.duplex.stream(false);
        // One that waits behind a hole will be read with this one.
        let is_outrun =
            replies.has_hole() && self.answered_to.is_some_and(|to| !header.acknowledges(to));
        if !header.from_client && !is_outrun && replies.ahead(header.end()) > 0 {
            self.answered_to = header.ack;
        }
        let now = std::mem::replace(&mut reading.context.now, header.time);
        let place = (header.from_client, header.seq);
        let waiting = self.duplex.segment(place, header.payload(bytes), reading);
        reading.context.now = now;
        if is_late {
            self.duplex.conversation.drop_commands();
        }
        waiting
    }

    /// Whether the client's next segment may have had its reply, which did not wait for it.
    #[inline]
    fn is_late(&self, header: &Header) -> bool {
        let is_before = |seq, to| (1..=MAX_UNSEEN_BYTES).contains(&distance(seq, to));
        let last = header.end().wrapping_sub(1);
        self.answered_to.is_some_and(|to| is_before(last, to))
            && header.ack.is_some_and(|ack| is_before(ack, self.duplex.stream(false).next_seq()))
            && (0..header.len.into()).contains(&-self.duplex.stream(true).ahead(header.seq))
    }

    /// What a segment of a dialogue acknowledges is read before it, even from behind a hole. The
    /// missing bytes have reached their receiver, and will not be sent again. But a gap would drop a
    /// login that awaits its verdict, so that comes first. The other direction may be about to read at `next`.
    #[cold]
    fn make_way(
        &mut self,
        (header, was_held): (&Header, bool),
        next: Option<u32>,
        reading: &mut Reading,
    ) {
        self.acknowledge(header, reading);
        let &Header { from_client, seq, ack, .. } = header;
        let conversation = &self.duplex.conversation;
        // Only segments of a dialogue are held, though its readers may be yet to come.
        let is_dialogue = |side| {
            conversation.may_be_dialogue(side)
                || was_held && (side == from_client || conversation.awaits_start(side))
        };
        if let Some(ack) = ack
            && self.duplex.next_seq(!from_client).is_some_and(|read| distance(read, ack) > 0)
            && next.or(self.shown_to(!from_client)).is_some_and(|shown| distance(ack, shown) >= 0)
            && [false, true].into_iter().all(is_dialogue)
            && (from_client || !conversation.has_try())
        {
            // Commands that wait behind a hole may have their replies in this one.
            if from_client && self.duplex.stream(true).has_hole() {
                self.duplex.skip_to(true, seq, reading);
            }
            self.duplex.skip_to(!from_client, ack, reading);
        }
    }

    /// Reads the other direction's held segments that this one acknowledges or decides.
    #[cold]
    fn acknowledge(&mut self, header: &Header, reading: &mut Reading) {
        let &Header { from_client, seq, ack, .. } = header;
        let is_acknowledged = |seq: u32| header.acknowledges(seq);
        if let Some(gap) = self.duplex.gap.filter(|gap| !from_client && is_acknowledged(gap.seq)) {
            let refills = self.held.iter().filter(|each| each.reason == Reason::InGap);
            let refills = refills.map(|each| each.header.seq);
            if !ack.is_some_and(|ack| gap.holds(ack)) {
                self.duplex.gap = None;
            } else if let Some(first) = refills.min_by_key(|seq| seq.wrapping_sub(gap.seq)) {
                self.duplex.go_back(first);
            }
        }
        let is_decided = |Segment { header: held, reason, .. }: &Segment| {
            // One that acknowledges this segment comes after it.
            matches!(reason, Reason::Doubtful | Reason::Outdone)
                && !Shown::To(seq).is_exceeded_by(held.ack)
        };
        let comes_first = |held: &Segment| {
            held.header.from_client != from_client
                && (is_acknowledged(held.header.seq) || is_decided(held))
        };
        for segment in self.held.take_all(comes_first) {
            let is_taken = ack.is_none() || is_acknowledged(segment.header.end().wrapping_sub(1));
            if is_taken && self.duplex.stream(!from_client).ahead(segment.header.end()) > 0 {
                self.trusted = self.trusted.least(segment.header.credit.with_sound_ack());
            }
            if segment.reason == Reason::Early {
                self.make_way((&segment.header, true), Some(seq), reading);
            }
            self.release(segment, is_taken, reading);
        }
    }

    fn release(&mut self, segment: Segment, is_taken: bool, reading: &mut Reading) {
        if is_taken || segment.reason != Reason::Outdone {
            self.read((&segment.header, true), &segment.captured, reading);
        }
    }

    /// Reads the segments that are early no more, and then ends the readers if that was put off.
    #[inline]
    pub fn catch_up(&mut self, reading: &mut Reading) {
        let readers = reading.config.readers();
        // One at a time, since each may come after some that are still held.
        while !self.held.is_empty()
            && let Some(nth) = self.first_due(readers)
        {
            let segment = self.held.take(nth);
            self.release(segment, false, reading);
        }
        if self.is_ending && self.held.iter().all(|each| each.reason == Reason::InGap) {
            self.is_ending = false;
            self.duplex.conversation.end(readers, reading.context, &mut reading.found);
        }
    }

    fn first_due(&self, readers: &Readers) -> Option<usize> {
        self.held.iter().find(|each| each.reason == Reason::Early)?;
        let shown = [true, false].map(|other| self.acknowledged_to(readers, other));
        self.held.iter().position(|Segment { header, reason, .. }| {
            *reason == Reason::Early
                && !self.is_early(header, shown[usize::from(header.from_client)])
        })
    }

    /// Reads those of a direction's held segments that pass `test`, as of now.
    fn stop_waiting(
        &mut self,
        from_client: bool,
        test: impl Fn(&Header) -> bool,
        reading: &mut Reading,
    ) {
        let is_meant =
            |Segment { header, .. }: &Segment| header.from_client == from_client && test(header);
        for segment in self.held.take_all(is_meant) {
            self.is_silent[usize::from(!from_client)] |= segment.reason == Reason::Early;
            self.release(segment, false, reading);
        }
    }

    /// Stops waiting for whatever the bytes at `seq` wait for.
    pub fn give_up(&mut self, from_client: bool, seq: u32, reading: &mut Reading) {
        // Those that are held before it are no hole.
        let next_seq = self.duplex.stream(from_client).next_seq();
        let is_before =
            |held: &Header| distance(next_seq, held.end()) > 0 && distance(held.seq, seq) > 0;
        self.stop_waiting(from_client, |held| held.seq == seq || is_before(held), reading);
        self.catch_up(reading);
        // The gap would drop a login whose verdict may be held.
        while from_client
            && (1..self.duplex.stream(true).waiting_to())
                .contains(&self.duplex.stream(true).ahead(seq))
            && self.duplex.conversation.has_try()
            && let Some(nth) = self.next_reply()
        {
            let reply = self.held.take(nth);
            self.release(reply, false, reading);
        }
        self.duplex.give_up(from_client, seq, reading);
        self.catch_up(reading);
    }

    /// The server's next segment, if that is early.
    fn next_reply(&self) -> Option<usize> {
        self.held.iter().position(|Segment { header, reason, .. }| {
            *reason == Reason::Early
                && !header.from_client
                && self.duplex.stream(false).ahead(header.seq) <= 0
        })
    }

    /// Takes a FIN or a RST, after which its sender is not waited for. A hole still is, since a slower
    /// tap may fill it, unless half a handshake may have forged it.
    pub fn end(&mut self, from_client: bool, reading: &mut Reading) {
        let [server, client] = self.duplex.synchronised;
        if server != client || !(self.has_hole(false) || self.has_hole(true)) {
            self.stop_waiting(!from_client, |_| true, reading);
            self.is_silent[usize::from(from_client)] = true;
        }
        self.is_ending = true;
        self.catch_up(reading);
    }

    #[inline]
    pub fn is_done(&self) -> bool {
        self.is_open && self.duplex.is_done()
    }

    /// The memory of the bytes that wait to be read.
    #[inline]
    pub fn buffered_bytes(&self) -> usize {
        self.duplex.buffered_bytes() + self.held.memory_bytes() + self.copies.memory_bytes()
    }

    pub fn is_sound(&self) -> bool {
        self.duplex.is_sound() && self.held.is_sound() && self.copies.is_sound()
    }
}

/// How much of a direction need not be waited for.
#[derive(Clone, Copy)]
enum Shown {
    Nothing,
    To(u32),
    All,
}

impl Shown {
    #[inline]
    fn is_exceeded_by(self, ack: Option<u32>) -> bool {
        ack.is_some_and(|ack| match self {
            Self::Nothing => true,
            Self::To(end) => (1..=MAX_UNSEEN_BYTES).contains(&distance(end, ack)),
            Self::All => false,
        })
    }
}

impl Fingerprint {
    /// Of two segments that overlap. Honest senders cut a retransmission anew, so copies with other
    /// bounds disagree only if one of them is flawed.
    fn disagrees_with(self, other: Self) -> bool {
        match (self.seq, self.len) == (other.seq, other.len) {
            true => self.sum != other.sum && self.sum != 0 && other.sum != 0,
            false => self.is_flawed != other.is_flawed,
        }
    }
}
