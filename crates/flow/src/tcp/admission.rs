//! Which segments a stream takes, and where it starts.

use seine_model::Packet;
use seine_protocols::Readers;

use super::audience::Gap;
use super::connection::{Connection, Reading};
use super::half::Start;
use super::segment::{MAX_LAG_BYTES, NEAR_BYTES, distance, first_seq, is_copy};

impl Connection {
    /// Whether a direction's first bytes are still to come.
    #[inline]
    pub(super) fn awaits_start(&self, from_client: bool) -> bool {
        let seq = self.stream(from_client).next_seq();
        self.has_unread_start(from_client) && self.held.whole_from(from_client, seq) == seq
    }

    /// Whether the probes have yet to see them.
    #[inline]
    pub(super) fn has_unread_start(&self, from_client: bool) -> bool {
        self.half(from_client).start != Start::Unknown
            && self.audience.conversation.awaits_start(from_client)
    }

    /// Whether a direction's next segment will be read.
    #[inline]
    pub(super) fn is_followed(&self, readers: &Readers, from_client: bool) -> bool {
        self.audience.depth(readers, from_client) > 0 || self.awaits_start(from_client)
    }

    /// Whether a segment joins its stream. Any other must be known to a probe.
    #[inline]
    pub(super) fn follows(&self, readers: &Readers, from_client: bool, packet: &Packet) -> bool {
        let half = self.half(from_client);
        let ahead = half.next_seq().map_or(0, |_| half.stream.ahead(first_seq(packet)));
        ahead.max(0) < self.audience.depth(readers, from_client).into()
            || self.awaits_start(from_client)
    }

    /// Whether a direction's receiver has lately taken the bytes before `end`.
    pub(super) fn is_acknowledged(&self, from_client: bool, end: u32) -> bool {
        let ack = self.half(!from_client).ack();
        ack.is_some_and(|ack| (0..=NEAR_BYTES).contains(&distance(end, ack)))
    }

    /// Whether a segment that it does not follow takes its direction up.
    pub(super) fn is_woken_by(
        &self,
        readers: &Readers,
        from_client: bool,
        packet: &Packet,
    ) -> bool {
        // A client may follow junk with the real bytes, until they are acknowledged. A server only repeats itself.
        let is_past = || self.is_acknowledged(true, first_seq(packet).wrapping_add(packet.len));
        let next_seq =
            self.next_seq(from_client).filter(|_| !from_client || self.awaits_copies && is_past());
        !next_seq.is_some_and(|next_seq| is_copy(packet, next_seq))
            && self.audience.conversation.would_recognise(readers, from_client, packet.payload)
    }

    /// Reads what waits before `seq`, which would be lost if its stream started anew, and may lead up to it.
    #[cold]
    fn read_before(&mut self, from_client: bool, seq: u32, reading: &mut Reading) {
        if !self.held.is_empty() && (self.has_hole(false) || self.has_hole(true)) {
            // Nobody has been waited for in vain.
            let [server, client] = self.halves.each_ref().map(|half| half.is_silent);
            self.give_up(from_client, seq, reading);
            (self.halves[0].is_silent, self.halves[1].is_silent) = (server, client);
        }
    }

    /// Says whether a segment with data belongs in its stream, which may start with it.
    #[inline]
    pub(super) fn admit(
        &mut self,
        from_client: bool,
        packet: &Packet,
        reading: &mut Reading,
    ) -> bool {
        let (readers, seq) = (reading.config.readers(), first_seq(packet));
        let mut follows = self.follows(readers, from_client, packet);
        if !follows {
            if !self.is_woken_by(readers, from_client, packet) {
                return false;
            }
            self.read_before(from_client, seq, reading);
            if !self.follows(readers, from_client, packet) {
                let (stream, mut reader) = self.reassembly(from_client, reading);
                stream.read_before(seq, &mut reader);
            }
            follows = self.follows(readers, from_client, packet);
        }
        self.is_settled |= packet.ack().is_some();
        let expected_at = self.expected_at(from_client);
        let (confirmed, has_other_syn) = (self.is_synchronised(), self.half(!from_client).has_syn);
        let (half, audience) = (&mut self.halves[usize::from(from_client)], &mut self.audience);
        let (ahead, origin) = (half.stream.ahead(seq), half.origin().unwrap_or(seq));
        match half.start {
            Start::Unknown => {
                // What the other end has acknowledged shows how far back a slower tap may bring it.
                let acks = self
                    .held
                    .iter()
                    .filter(|it| it.header.from_client != from_client)
                    .filter_map(|it| it.header.ack);
                let expected = acks.clone().next().and(expected_at);
                let behind = acks
                    .chain(expected)
                    .map(|ack| distance(ack, seq))
                    .filter(|it| (0..=NEAR_BYTES).contains(it))
                    .max();
                let seq = seq.wrapping_sub(behind.unwrap_or(0) as u32);
                half.restart(Start::AtData, seq);
                audience.conversation.miss_start(from_client, has_other_syn);
                // Without readers, its next segment would end the wait for those bytes.
                if behind > Some(0) {
                    audience.conversation.expect(readers, from_client, packet.payload);
                }
                // If this is junk, the real bytes lie before it. Those further back are strays.
                let gap = Gap { seq: seq.wrapping_sub(MAX_LAG_BYTES), len: MAX_LAG_BYTES };
                let may_matter = audience.is_searched(readers)
                    || from_client && audience.depth(readers, from_client) == u32::MAX;
                audience.set_gap(from_client, packet.ack().and(may_matter.then_some(gap)));
                return true;
            }
            _ if !follows => {
                // If this is junk, the bytes that its readers still await will come.
                let len = audience.depth(readers, from_client);
                let gap =
                    (from_client && len > 0).then(|| Gap { seq: half.stream.next_seq(), len });
                half.restart(Start::AtData, seq);
                if reading.context.omits_segments && ahead > 0 {
                    let emit = &mut |it: seine_protocols::Finding| (reading.found)(it, false);
                    audience.conversation.hole(readers, (from_client, len), reading.context, emit);
                    if from_client && len == 0 {
                        audience.conversation.skip_bulk(readers, emit);
                    }
                }
                audience.conversation.leave(from_client);
                audience.set_gap(from_client, audience.gap(from_client).or(gap));
                return true;
            }
            Start::Announced if ahead + i64::from(packet.len) > 0 => half.start = Start::AtSyn,
            // Anyone can forge a SYN. Trusting it would make the rest of a connection that goes on
            // look like old data. The byte just before it is a keep-alive's.
            Start::Announced if !confirmed && ahead < -1 => {
                half.restart(Start::BeforeSyn, seq);
                audience.conversation.miss_start(from_client, false);
                reading.counts.false_starts += u64::from(audience.depth(readers, from_client) > 0);
            }
            Start::Announced => {}
            // The SYN was real after all, and that data a leftover of an earlier connection.
            Start::BeforeSyn if confirmed && half.stream.ahead(origin) > 0 => {
                audience.conversation.gap(from_client, half.stream.ahead(origin) as u32);
                half.restart(Start::AtSyn, origin);
            }
            Start::AtSyn | Start::AtData | Start::BeforeSyn => {
                return ahead + i64::from(packet.len) > -NEAR_BYTES
                    || audience.gap(from_client).is_some_and(|gap| gap.holds(seq));
            }
        }
        audience.set_gap(from_client, None);
        true
    }
}
