//! Reads the two directions in the order in which their ends took them.
//!
//! Time stamps cannot order two taps, but acknowledgements can. So a segment of a dialogue is held
//! while it acknowledges bytes that have not been seen.

use seine_model::Packet;
use seine_protocols::Readers;

use super::connection::{Connection, Reading};
use super::half::Close;
use super::queue::{Held, Reason};
use super::reassembly::Stream;
use super::segment::{Header, NEAR_BYTES, Packed, distance};

impl Connection {
    /// Where the last bytes that a direction has shown end.
    #[inline]
    pub(super) fn shown_to(&self, from_client: bool) -> Option<u32> {
        let next_seq = self.next_seq(from_client)?;
        let held = self.held.iter().filter(|each| each.header.from_client == from_client);
        let ahead = held.map(|each| distance(next_seq, each.header.end()));
        let ahead = ahead.fold(self.stream(from_client).waiting_to(), i64::max);
        Some(next_seq.wrapping_add(ahead as u32))
    }

    pub(super) fn has_hole(&self, from_client: bool) -> bool {
        let whole_to = self.next_seq(from_client).map(|seq| self.held.whole_from(from_client, seq));
        whole_to != self.shown_to(from_client)
    }

    /// Whether a direction's next segment is worth waiting for.
    #[inline]
    pub(super) fn is_awaited(&self, readers: &Readers, from_client: bool) -> bool {
        !self.half(from_client).is_silent && self.is_followed(readers, from_client)
    }

    /// Whether the other direction has yet to show what a segment acknowledges, or waits for the hole before it.
    #[inline]
    pub(super) fn is_early(&self, readers: &Readers, header: &Header) -> bool {
        let shown = self.acknowledged_to(readers, !header.from_client);
        shown.is_exceeded_by(header.ack) || self.follows_early(header)
    }

    /// Whether a segment that cannot be read yet acknowledges one that is early.
    #[inline]
    pub(super) fn follows_early(&self, header: &Header) -> bool {
        self.early_before(header, None).is_some()
    }

    /// Gives that one. Segments in a row mostly wait for the same, which is the `likely` one.
    #[inline]
    fn early_before<'a>(&'a self, header: &Header, likely: Option<&'a Held>) -> Option<&'a Held> {
        let comes_first = |Held { header: held, reason, .. }: &&Held| {
            (*reason == Reason::Early)
                & (held.from_client != header.from_client)
                & header.acknowledges(held.seq)
                & !held.acknowledges(header.seq)
        };
        (self.stream(header.from_client).ahead(header.seq) > 0).then_some(())?;
        likely.filter(comes_first).or_else(|| self.held.iter().find(comes_first))
    }

    /// How much of a direction a segment may acknowledge without being early.
    #[inline]
    fn acknowledged_to(&self, readers: &Readers, from_client: bool) -> Shown {
        match self.next_seq(from_client) {
            Some(seq) if self.is_awaited(readers, from_client) => {
                Shown::To(self.held.whole_from(from_client, seq))
            }
            // Half of a handshake promises the other half.
            None if self.half(!from_client).has_syn && !self.half(from_client).is_silent => {
                Shown::Nothing
            }
            // An acknowledgement that moves on tells of bytes that a slower tap may have.
            None if self.is_followed(readers, from_client)
                || self.audience.conversation.has_dialogue() =>
            {
                self.expected_at(from_client).map_or(Shown::All, Shown::To)
            }
            _ => Shown::All,
        }
    }

    /// Reads a segment, after the held ones that come before it.
    #[inline]
    pub(super) fn read(
        &mut self,
        (header, was_held): (&Header, bool),
        bytes: &[u8],
        reading: &mut Reading,
    ) -> Option<u32> {
        let answers_unread = reading.context.omits_segments
            && !header.from_client
            && self.acknowledges_unread(header);
        if !self.held.is_empty()
            || self.audience.gap(!header.from_client).is_some()
            || self.audience.gap(true).is_some()
            || self.stream(!header.from_client).has_hole()
            || reading.context.omits_segments
        {
            self.make_way((header, was_held), None, reading);
        }
        let is_late = header.from_client && self.is_late(header);
        self.note_unread(header);
        let replies = self.stream(false);
        // One that waits behind a hole will be read with this one.
        let is_outrun =
            replies.has_hole() && self.answered_to().is_some_and(|to| !header.acknowledges(to));
        if !header.from_client && !is_outrun && replies.ahead(header.end()) > 0 {
            self.answered_to = header.ack.map(Packed);
        }
        let now = std::mem::replace(&mut reading.context.now, header.time);
        let hole_bytes = reading.config.limits.hole_bytes;
        let waiting = {
            let (stream, mut reader) = self.reassembly(header.from_client, reading);
            stream.segment(header.seq, header.payload(bytes), hole_bytes, &mut reader)
        };
        reading.context.now = now;
        if is_late {
            self.audience.conversation.drop_commands();
        }
        if answers_unread {
            let (readers, found) = (reading.config.readers(), &mut reading.found);
            self.audience.conversation.skip_bulk(readers, &mut |it| found(it, false));
        }
        waiting
    }

    /// Lets a segment that was held for a longer copy take its turn, and says whether there was one.
    pub(super) fn accept_cut(
        &mut self,
        from_client: bool,
        seq: u32,
        reading: &mut Reading,
    ) -> bool {
        let is_meant = |it: &Held| {
            (it.reason, it.header.from_client, it.header.seq) == (Reason::Cut, from_client, seq)
        };
        let Some(nth) = self.held.iter().position(is_meant) else { return false };
        if self.audience.conversation.may_be_dialogue(from_client) {
            self.held.set_reason(nth, Reason::Early);
        } else {
            let segment = self.held.take(nth);
            self.release(segment, false, reading);
        }
        self.catch_up(reading);
        true
    }

    /// Whether the client's next segment may have had its reply, which did not wait for it.
    #[inline]
    fn is_late(&self, header: &Header) -> bool {
        let is_before = |seq, to| (1..=NEAR_BYTES).contains(&distance(seq, to));
        let last = header.end().wrapping_sub(1);
        self.answered_to().is_some_and(|to| is_before(last, to))
            && header.ack.is_some_and(|ack| is_before(ack, self.stream(false).next_seq()))
            && (0..header.len.into()).contains(&-self.stream(true).ahead(header.seq))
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
        if self.may_lack_bulk(reading)
            && let Some(ack) = ack
        {
            let mut ends = [ack; 2];
            ends[usize::from(from_client)] = seq;
            return self.pass_bulk(ends, from_client, reading);
        }
        let conversation = &self.audience.conversation;
        // Only segments of a dialogue are held, though its readers may be yet to come.
        let is_dialogue = |side| {
            conversation.may_be_dialogue(side)
                || was_held && (side == from_client || conversation.awaits_start(side))
        };
        if let Some(ack) = ack
            && self.next_seq(!from_client).is_some_and(|read| distance(read, ack) > 0)
            && next.or(self.shown_to(!from_client)).is_some_and(|shown| distance(ack, shown) >= 0)
            && [false, true].into_iter().all(is_dialogue)
            && (from_client || !conversation.has_try())
        {
            // Commands that wait behind a hole may have their replies in this one.
            if from_client && self.stream(true).has_hole() {
                self.skip_to(true, seq, reading);
            }
            self.skip_to(!from_client, ack, reading);
        }
    }

    /// Whether a reader may miss segments that no tap will ever bring.
    pub(super) fn may_lack_bulk(&self, Reading { config, context, .. }: &Reading) -> bool {
        let conversation = &self.audience.conversation;
        context.is_client_on_tls_port && conversation.depth(config.readers(), true) > 0
            || context.omits_segments && conversation.has_dialogue()
    }

    /// Bulk shows only by the numbers of other segments, such as one that its sender began at `ends`.
    pub(super) fn pass_bulk(&mut self, ends: [u32; 2], from_client: bool, reading: &mut Reading) {
        let lacks = |side: bool| {
            let is_finished = self.half(side).close > Close::Ignored;
            let lacking =
                self.next_seq(side).map_or(0, |read| distance(read, ends[usize::from(side)]));
            // Only a dialogue's segments have waited for a slower tap, and until then only the client can hide a start.
            lacking > i64::from(is_finished)
                && self.is_followed(reading.config.readers(), side)
                && (side || self.audience.conversation.has_dialogue())
        };
        // A hole of its own sender's may yet be filled, unless the other end has answered it.
        if !lacks(!from_client) {
            return;
        }
        // The two ends take turns.
        let has_server_spoken_last = self.answered_to() == self.next_seq(true);
        for side in
            [has_server_spoken_last, !has_server_spoken_last].map(|it| lacks(it).then_some(it))
        {
            side.into_iter().for_each(|side| self.skip_to(side, ends[usize::from(side)], reading));
        }
    }

    /// Reads the other direction's held segments that this one acknowledges or decides.
    #[cold]
    fn acknowledge(&mut self, header: &Header, reading: &mut Reading) {
        let &Header { from_client, seq, ack, .. } = header;
        let is_acknowledged = |seq: u32| header.acknowledges(seq);
        if let Some(gap) = self.audience.gap(!from_client).filter(|gap| is_acknowledged(gap.seq)) {
            let refills = self.held.iter().filter(|each| each.reason == Reason::InGap);
            let refills = refills.map(|each| each.header.seq);
            if !ack.is_some_and(|ack| gap.holds(ack)) {
                self.audience.set_gap(!from_client, None);
            } else if !from_client
                && let Some(first) = refills.min_by_key(|seq| seq.wrapping_sub(gap.seq))
            {
                // The bytes beyond the gap were junk.
                self.half_mut(true).stream = Stream::starting_at(first);
                self.audience.lose_place(true);
            }
        }
        let is_decided = |Held { header: held, reason, .. }: &Held| {
            // One that acknowledges this segment comes after it.
            matches!(reason, Reason::Doubtful | Reason::Outdone)
                && !Shown::To(seq).is_exceeded_by(held.ack)
        };
        let comes_first = |held: &Held| {
            held.header.from_client != from_client
                && (is_acknowledged(held.header.seq) || is_decided(held))
        };
        let (mut segments, next_seq) =
            (self.held.take_all(comes_first), self.stream(!from_client).next_seq());
        // A slower tap may have filled a hole among them.
        segments.sort_by_key(|each| distance(next_seq, each.header.seq));
        for segment in segments {
            let is_taken = ack.is_none() || is_acknowledged(segment.header.end().wrapping_sub(1));
            if is_taken {
                self.trust(&segment.header);
            }
            if segment.reason == Reason::Early {
                self.make_way((&segment.header, true), Some(seq), reading);
            }
            self.release(segment, is_taken, reading);
        }
    }

    /// Takes a segment without data or SYN. Only a searched stream shows many, and it decides only what
    /// it acknowledges: a receiver answers junk with one too.
    pub(super) fn bare_acknowledgement(
        &mut self,
        from_client: bool,
        packet: &Packet,
        reading: &mut Reading,
    ) {
        let header = Header::of(from_client, packet);
        let is_elsewhere =
            |place| distance(place, header.seq).abs() > self.half(!from_client).window_bytes();
        if self.next_seq(from_client).is_some_and(is_elsewhere) {
            return;
        }
        if self.has_padding() {
            self.read_padding_shown_by(from_client, packet, reading);
        }
        self.hear(from_client, packet, reading);
        let is_taken = |held: &Held| {
            held.header.from_client != from_client
                && matches!(held.reason, Reason::Doubtful | Reason::Damaged)
                && header.acknowledges(held.header.end().wrapping_sub(1))
        };
        for segment in self.held.take_all(is_taken) {
            self.trust(&segment.header);
            self.release(segment, true, reading);
        }
        self.catch_up(reading);
    }

    fn release(&mut self, segment: Held, is_taken: bool, reading: &mut Reading) {
        if is_taken || segment.reason != Reason::Outdone {
            segment.with_bytes(|bytes| self.read((&segment.header, true), bytes, reading));
        }
    }

    /// Reads the segments that are early no more, and then ends the readers if that was put off.
    #[inline]
    pub(super) fn catch_up(&mut self, reading: &mut Reading) {
        let readers = reading.config.readers();
        // One at a time, since each may come after some that are still held.
        while !self.held.is_empty()
            && let Some(nth) = self.first_due(readers)
        {
            let doubt_about = |Held { header, .. }: &Held| {
                self.doubt_about(readers, header.from_client, header.credit.with_sound_ack())
            };
            if let Some(doubt) = self.held.iter().nth(nth).and_then(doubt_about) {
                self.held.set_reason(nth, doubt);
                continue;
            }
            let segment = self.held.take(nth);
            self.release(segment, false, reading);
        }
        if self.is_ending
            && self.held.iter().all(|each| each.reason == Reason::InGap)
            && !self.awaits_unseen(readers)
        {
            self.is_ending = false;
            self.audience.end(reading);
            self.rest_at_close(reading);
        }
    }

    fn first_due(&self, readers: &Readers) -> Option<usize> {
        let (mut shown, mut awaited) = ([None; 2], None);
        self.held.iter().position(|Held { header, reason, .. }| {
            *reason == Reason::Early
                && !shown[usize::from(header.from_client)]
                    .get_or_insert_with(|| self.acknowledged_to(readers, !header.from_client))
                    .is_exceeded_by(header.ack)
                && self.early_before(header, awaited).inspect(|&it| awaited = Some(it)).is_none()
        })
    }

    /// Reads those of a direction's held segments that pass `test`, as of now.
    pub(super) fn stop_waiting(
        &mut self,
        from_client: bool,
        test: impl Fn(&Header) -> bool,
        reading: &mut Reading,
    ) {
        let is_meant =
            |Held { header, .. }: &Held| header.from_client == from_client && test(header);
        for segment in self.held.take_all(is_meant) {
            self.half_mut(!from_client).is_silent |= segment.reason == Reason::Early;
            self.release(segment, false, reading);
        }
    }

    /// Reads the held segment at `seq`, as far as no hole lies before it.
    pub(super) fn release_at(&mut self, from_client: bool, seq: u32, reading: &mut Reading) {
        // Those that are held before it are no hole.
        let next_seq = self.stream(from_client).next_seq();
        let is_before =
            |held: &Header| distance(next_seq, held.end()) > 0 && distance(held.seq, seq) > 0;
        self.stop_waiting(from_client, |held| held.seq == seq || is_before(held), reading);
        self.catch_up(reading);
    }

    /// Stops waiting for whatever the bytes at `seq` wait for.
    pub(super) fn give_up(&mut self, from_client: bool, seq: u32, reading: &mut Reading) {
        self.release_at(from_client, seq, reading);
        // The gap would drop a login whose verdict may be held.
        while from_client
            && (1..self.stream(true).waiting_to()).contains(&self.stream(true).ahead(seq))
            && self.audience.conversation.has_try()
            && let Some(nth) = self.next_reply()
        {
            let reply = self.held.take(nth);
            self.release(reply, false, reading);
        }
        {
            let (stream, mut reader) = self.reassembly(from_client, reading);
            stream.give_up(seq, &mut reader);
        }
        self.catch_up(reading);
    }

    /// The server's next segment, if that is early.
    fn next_reply(&self) -> Option<usize> {
        self.held.iter().position(|Held { header, reason, .. }| {
            *reason == Reason::Early
                && !header.from_client
                && self.stream(false).ahead(header.seq) <= 0
        })
    }

    /// Reads all that waits.
    pub(super) fn flush(&mut self, reading: &mut Reading) {
        self.flush_before([None; 2], reading);
    }

    /// The same, but for a direction that has shown bytes beyond its end.
    pub(super) fn flush_before(&mut self, ends: [Option<u32>; 2], reading: &mut Reading) {
        let is_meant = [false, true].map(|side| {
            let both = ends[usize::from(side)].zip(self.shown_to(side));
            both.is_none_or(|(end, shown)| distance(end, shown) <= 0)
        });
        let is_meant = |side: bool| is_meant[usize::from(side)];
        let first_of =
            |it: &Self| it.held.iter().map(|held| held.header).find(|it| is_meant(it.from_client));
        while let Some(first) = first_of(self) {
            self.give_up(first.from_client, first.seq, reading);
        }
        for from_client in [true, false].into_iter().filter(|&side| is_meant(side)) {
            self.flush_direction(from_client, reading);
        }
    }

    pub(super) fn flush_direction(&mut self, from_client: bool, reading: &mut Reading) {
        self.stop_waiting(from_client, |_| true, reading);
        if let Some(end) = self.shown_to(from_client) {
            self.skip_to(from_client, end, reading);
        }
    }

    /// Turns whatever is missing before `seq` into gaps.
    pub(super) fn skip_to(&mut self, from_client: bool, seq: u32, reading: &mut Reading) {
        let (stream, mut reader) = self.reassembly(from_client, reading);
        stream.skip_to(seq, &mut reader);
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
            Self::To(end) => (1..=NEAR_BYTES).contains(&distance(end, ack)),
            Self::All => false,
        })
    }
}
