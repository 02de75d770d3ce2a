//! Zeros that a device on the way has counted into a short frame's IP length.
//!
//! They pass for data, and their sender's next bytes then take their numbers. But real data can be
//! zeros too. So they wait aside, with no timer, until numbers show that their receiver has them.
//!
//! Where other bytes take their place first, no number tells which the receiver took. The zeros give
//! way only if it could have made no use of them. Otherwise they are a first copy like any other.
//! If too few bytes have come to tell, they give way, and become a conflict once their use shows.

use seine_model::{Packet, tcp};
use seine_protocols::FILLER;
use serde::{Deserialize, Serialize};

use super::connection::{Connection, Reading};
use super::half::Close;
use super::recent::Sent;
use super::segment::{distance, first_seq};
use super::strays::Stray;

/// Beyond this, the oldest is read.
const MAX_WAITING: usize = 8;
/// No probe sees more of a stream's first bytes.
const RIVAL_BYTES: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub struct Padding {
    waiting: Vec<Stray>,
    /// Where the client's latest zeros gave way. A slower tap shows them again.
    overwritten: Option<u32>,
    /// The end and the acknowledgement of a whole line that took their place. A server that has the zeros
    /// instead says nothing yet.
    line: Option<(u32, u32)>,
    /// The client's first bytes as they are if the server took some zeros, while that may start a protocol.
    rivals: Vec<Vec<Option<u8>>>,
}

impl Padding {
    #[inline]
    pub fn is_settled(&self) -> bool {
        self.waiting.is_empty() && self.line.is_none() && !self.has_rival()
    }

    #[inline]
    pub fn has_rival(&self) -> bool {
        !self.rivals.is_empty()
    }

    pub fn heap_bytes(&self) -> usize {
        self.waiting.iter().map(Stray::memory_bytes).sum::<usize>()
            + self.rivals.len() * size_of::<[Option<u8>; RIVAL_BYTES]>()
    }

    pub fn is_sound(&self) -> bool {
        self.waiting.len().max(self.rivals.len()) <= MAX_WAITING
    }
}

/// That part of a segment's data. Its sum holds if it is zeros.
fn part<'a>(segment: &Packet<'a>, from: u32, to: u32) -> Packet<'a> {
    let (seq, flags) = (first_seq(segment).wrapping_add(from), segment.flags & !tcp::SYN);
    let payload = segment.payload.get(from as usize..to as usize).unwrap_or_default();
    let (len, mut tcp_header) = (to - from, segment.decoded_tcp_header());
    if let seine_model::TcpHeader::Decoded { sum, .. } = &mut tcp_header {
        // Ones' complement has two zeros, and the other stands for a sum that is not known.
        *sum = u16::MAX;
    }
    Packet { seq, flags, len, payload, tcp_header, ..*segment }
}

impl Connection {
    #[inline]
    pub(super) fn has_padding(&self) -> bool {
        self.oddities.as_ref().is_some_and(|odd| !odd.padding.is_settled())
    }

    /// Decides on the zeros that a segment bears out or overwrites, and takes its own off it.
    #[cold]
    pub(super) fn unpad(&mut self, from_client: bool, packet: &mut Packet, reading: &mut Reading) {
        self.read_padding_shown_by(from_client, packet, reading);
        let real = packet.len - packet.padding_len();
        if real > 0 {
            self.overwrite_padding(from_client, &part(packet, 0, real), reading);
        }
        if real < packet.len
            && self.put_aside(from_client, &part(packet, real, packet.len), reading)
        {
            // Zeros add nothing to its sum.
            (packet.birthmark, packet.tcp_header) =
                (packet.whole_birthmark(), packet.decoded_tcp_header());
            (packet.len, packet.payload) = (real, &packet.payload[..real as usize]);
        }
    }

    /// Reads the zeros that a segment acknowledges, or goes on from.
    #[cold]
    pub(super) fn read_padding_shown_by(
        &mut self,
        from_client: bool,
        packet: &Packet,
        reading: &mut Reading,
    ) {
        if let Some(ack) = packet.ack() {
            // A FIN takes one number.
            let has_finished = self.half(!from_client).close >= Close::Finished;
            self.read_padding_before(!from_client, ack.wrapping_sub(has_finished.into()), reading);
        }
        self.read_padding_before(from_client, first_seq(packet), reading);
    }

    /// Reads the zeros that lead up to `seq`. Any after it wait on.
    fn read_padding_before(&mut self, from_client: bool, seq: u32, reading: &mut Reading) {
        let leads_there =
            |zeros: &Packet| (1..=zeros.len.into()).contains(&distance(zeros.seq, seq));
        let Some(zeros) = self.take_padding(from_client, leads_there) else { return };
        let (zeros, real) = (zeros.packet(), seq.wrapping_sub(zeros.seq));
        // Its timers are those of the segment that has borne it out.
        self.data(from_client, &part(&zeros, 0, real), reading);
        if real < zeros.len {
            let rest = Stray::of(from_client, &part(&zeros, real, zeros.len));
            self.oddities().padding.waiting.push(rest);
        }
    }

    fn take_padding(&mut self, from_client: bool, test: impl Fn(&Packet) -> bool) -> Option<Stray> {
        let waiting = &mut self.oddities.as_mut()?.padding.waiting;
        let is_meant = |it: &Stray| it.from_client == from_client && test(&it.packet());
        let taken = waiting.remove(waiting.iter().position(is_meant)?);
        waiting.shrink_to(2 * waiting.len());
        Some(taken)
    }

    fn overwrite_padding(&mut self, from_client: bool, data: &Packet, reading: &mut Reading) {
        let end = data.seq.wrapping_add(data.len);
        if from_client
            && let Some(odd) = &mut self.oddities
            && let Some((_, ack)) = odd.padding.line.take_if(|line| distance(line.0, end) > 0)
        {
            if data.ack().is_none_or(|later| distance(ack, later) <= 0) {
                self.accuse_if_proven(reading);
            }
            // What it acknowledges may be an earlier command's reply.
            self.audience.conversation.doubt_commands();
        }
        let is_within = |zeros: &Packet| zeros.seq.wrapping_sub(data.seq) < data.len;
        while let Some(zeros) = self.take_padding(from_client, is_within) {
            let zeros = zeros.packet();
            let other = data.payload.get(zeros.seq.wrapping_sub(data.seq) as usize..);
            let other = other.unwrap_or_default();
            if other.iter().take(zeros.len as usize).all(|&byte| byte == 0) {
                if let Ok(from) = u32::try_from(other.len())
                    && (1..zeros.len).contains(&from)
                {
                    let rest = Stray::of(from_client, &part(&zeros, from, zeros.len));
                    return self.oddities().padding.waiting.push(rest);
                }
            } else if from_client && self.weighs_zeros(&zeros, other, reading) {
                self.data(true, &zeros, reading);
                // No copies are compared before a protocol shows, so nothing else would name this one.
                let readers = reading.config.readers();
                if !self.compares_copies(readers) && readers.may_know(other) {
                    self.accuse_if_proven(reading);
                }
            } else {
                self.search_with_zeros(from_client, &zeros, other, reading);
                if from_client {
                    let is_line = other.len() <= zeros.len as usize && other.ends_with(b"\n");
                    let padding = &mut self.oddities().padding;
                    padding.overwritten = Some(zeros.seq);
                    padding.line = data.ack().filter(|_| is_line).map(|ack| (end, ack));
                }
            }
        }
    }

    /// Says whether it has dealt with them. Otherwise they are data.
    fn put_aside(&mut self, from_client: bool, zeros: &Packet, reading: &mut Reading) -> bool {
        let at = |nth: u32| zeros.seq.wrapping_add(nth);
        let old = (0..zeros.len).take_while(|&nth| self.has_had(from_client, at(nth))).count();
        let other = Vec::from(self.recent.first_copy_from(from_client, zeros.seq));
        if old > 0 && from_client && self.may_conflict(zeros, &other, reading) {
            return false;
        }
        self.search_with_zeros(from_client, zeros, &other, reading);
        let new = part(zeros, old as u32, zeros.len);
        let twin = self.take_padding(from_client, |it| it.seq == new.seq);
        let longest = twin.filter(|it| it.packet().len >= new.len);
        let longest = longest.or_else(|| (new.len > 0).then(|| Stray::of(from_client, &new)));
        let waiting = &mut self.oddities().padding.waiting;
        waiting.extend(longest);
        if waiting.len() > MAX_WAITING {
            let oldest = waiting.remove(0);
            self.data(oldest.from_client, &oldest.packet(), reading);
        }
        // What bears them out may have overtaken them.
        let is_borne_out =
            |&seq: &u32| self.has_had(from_client, seq) || self.pads(from_client, seq);
        let later = (old as u32 + 1..=zeros.len).map(at).find(is_borne_out);
        let acknowledged =
            Some(at(zeros.len)).filter(|&end| self.half(!from_client).ack() == Some(end));
        let closed_at = self.unseen().and_then(|it| it.end(from_client));
        if let Some(seq) = later.or(acknowledged).or(closed_at) {
            self.read_padding_before(from_client, seq, reading);
        }
        true
    }

    fn pads(&self, from_client: bool, seq: u32) -> bool {
        let mut waiting = self.oddities.iter().flat_map(|odd| &odd.padding.waiting);
        waiting.any(|it| (it.from_client, it.seq) == (from_client, seq))
    }

    /// Whether a direction has shown the byte at `seq`, or has passed it.
    fn has_had(&self, from_client: bool, seq: u32) -> bool {
        self.next_seq(from_client).is_some() && self.stream(from_client).has_had(seq)
            || self.held.iter().any(|it| it.header.holds(from_client, seq))
    }

    /// Of a client's zeros that come after the `other` bytes at their place.
    fn may_conflict(&self, zeros: &Packet, other: &[u8], reading: &Reading) -> bool {
        let after_first = zeros.seq.wrapping_add(1);
        let is_keep_alive = self.shown_to(true) == Some(after_first);
        let overwritten = self.oddities.as_ref().and_then(|odd| odd.padding.overwritten);
        !is_keep_alive
            && overwritten != Some(zeros.seq)
            && !self.is_acknowledged(true, after_first)
            && other.iter().take(zeros.len as usize).any(|&byte| byte != 0)
            && self.may_have_taken(zeros, other, reading)
    }

    /// Whether the client's zeros stand against the `other` bytes. Leaves a rival where that is open.
    fn weighs_zeros(&mut self, zeros: &Packet, other: &[u8], reading: &Reading) -> bool {
        let so_far = self.audience.conversation.unclaimed_start().filter(|so_far| {
            let origin = self.half(true).origin();
            origin.is_some_and(|origin| distance(origin, zeros.seq) == so_far.len() as i64)
        });
        let Some(so_far) = so_far else { return self.may_have_taken(zeros, other, reading) };
        let rest = other.get(zeros.len as usize..).unwrap_or_default();
        let start = [so_far, zeros.payload, rest].concat();
        let rivals = &mut self.oddities().padding.rivals;
        match reading.config.readers().judge_start(&start) {
            None if rivals.len() < MAX_WAITING => {
                rivals.push(Vec::from_iter((0..RIVAL_BYTES).map(|at| start.get(at).copied())));
                false
            }
            Some(false) if start.len() > zeros.len as usize + rest.len() => false,
            _ => self.may_have_taken(zeros, other, reading),
        }
    }

    /// Takes the client's data, in any order.
    #[cold]
    pub(super) fn follow_rivals(&mut self, data: &Packet, reading: &mut Reading) {
        let (origin, mut is_of_use) = (self.half(true).first_seq, false);
        self.oddities().padding.rivals.retain_mut(|rival| {
            for (seq, byte) in (0..).map(|nth| origin.wrapping_add(nth)).zip(&mut *rival) {
                let at = seq.wrapping_sub(first_seq(data)) as usize;
                *byte = byte.or(data.payload.get(at).copied());
            }
            let mut start = Vec::from_iter(rival.iter().map_while(|byte| *byte));
            // What thinning has omitted could be anything.
            let omitted = start.windows(4).position(|bytes| bytes == [FILLER; 4]);
            let is_final = omitted.is_some() || start.len() == rival.len();
            start.truncate(omitted.unwrap_or(start.len()));
            let verdict = reading.config.readers().judge_start(&start).or(is_final.then_some(true));
            is_of_use |= verdict == Some(true);
            verdict.is_none()
        });
        if is_of_use {
            self.accuse_if_proven(reading);
        }
    }

    /// Whether the server could have made sense of the client's zeros, in the place of the `other` bytes.
    fn may_have_taken(&self, zeros: &Packet, other: &[u8], reading: &Reading) -> bool {
        let (client, readers) = (self.half(true), reading.config.readers());
        let (conversation, len) = (&self.audience.conversation, zeros.len as usize);
        match client.next_seq().map(|next| distance(next, zeros.seq)) {
            _ if client.origin() == Some(zeros.seq) => {
                readers.open(zeros.dst_port).could_take_zeros(readers, len, other, true)
            }
            ahead => conversation.could_take_zeros(readers, len, other, ahead.unwrap_or(0) == 0),
        }
    }

    /// Patterns are sought in both readings.
    fn search_with_zeros(
        &mut self,
        from_client: bool,
        zeros: &Packet,
        other: &[u8],
        reading: &mut Reading,
    ) {
        if self.audience.is_searched(reading.config.readers()) {
            let bytes =
                [zeros.payload, other.get(zeros.len as usize..).unwrap_or_default()].concat();
            let (seq, len) = (zeros.seq, bytes.len() as u32);
            let sent = Sent { from_client, seq, len, is_whole: true, ..Sent::default() };
            let [_, last] = self.recent.readings(&sent, &bytes);
            self.audience.search_aside(from_client, &last, reading);
        }
    }

    fn accuse_if_proven(&self, reading: &mut Reading) {
        if self.is_synchronised() && self.is_mutual {
            reading.accuse(true, super::anomaly::Anomaly::Conflict);
        }
    }
}
