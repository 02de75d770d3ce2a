//! Data outside its receiver's window. It is junk, unless the taps have missed much or a whole
//! handshake. So it waits aside, where it disturbs no stream, until the receiver shows which.

use seine_model::{Checksum, Packet, Stamp, TcpHeader, Time, Window, proto};
use seine_protocols::Readers;
use serde::{Deserialize, Serialize};

use super::connection::{Connection, Reading, Wait};
use super::half::Start;
use super::queue::MAX_SEGMENTS;
use super::segment::{MAX_LAG_BYTES, NEAR_BYTES, distance, first_seq};

/// All that a connection reads of a packet.
#[derive(Serialize, Deserialize)]
pub struct Stray {
    pub from_client: bool,
    time: Time,
    ports: [u16; 2],
    flags: u8,
    ttl: u8,
    pub seq: u32,
    len: u32,
    ack: u32,
    window: Window,
    urgent: u16,
    checksum: (Checksum, u16),
    #[serde(with = "serde_bytes")]
    pub captured: Box<[u8]>,
}

impl Stray {
    pub fn of(from_client: bool, packet: &Packet) -> Self {
        let &Packet { stamp, src_port, dst_port, flags, ttl, seq, len, payload, .. } = packet;
        Self {
            from_client,
            time: stamp.time,
            ports: [src_port, dst_port],
            flags,
            ttl,
            seq,
            len,
            ack: packet.ack().unwrap_or(0),
            window: packet.window(),
            urgent: packet.urgent(),
            checksum: packet.checksum_and_sum(),
            captured: payload.into(),
        }
    }

    pub fn packet(&self) -> Packet<'_> {
        let &Self { time, ports: [src_port, dst_port], flags, ttl, seq, len, .. } = self;
        let &Self { ack, window, urgent, checksum: (checksum, sum), .. } = self;
        Packet {
            stamp: Stamp { time, ..Stamp::default() },
            proto: proto::TCP,
            src_port,
            dst_port,
            flags,
            ttl,
            seq,
            len,
            tcp_header: TcpHeader::Decoded { ack, window, urgent, checksum, sum },
            payload: &self.captured,
            ..Packet::default()
        }
    }

    /// Whether a receiver that acknowledges this goes by its numbers.
    fn is_near(&self, ack: u32) -> bool {
        distance(self.seq, ack).abs() <= NEAR_BYTES
    }

    pub fn server_port(&self) -> u16 {
        self.ports[usize::from(self.from_client)]
    }

    pub fn turned_if(self, is_turned: bool) -> Self {
        Self { from_client: self.from_client != is_turned, ..self }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.captured.len()
    }
}

impl Connection {
    /// Whether a segment is outside the window of a stream that would otherwise have a use for it.
    #[inline]
    pub(super) fn is_stray(&self, readers: &Readers, from_client: bool, packet: &Packet) -> bool {
        let half = self.half(from_client);
        let ahead = half.stream.ahead(first_seq(packet));
        let is_known = || {
            self.is_followed(readers, from_client) && self.is_woken_by(readers, from_client, packet)
        };
        if ahead.abs() <= NEAR_BYTES || half.start == Start::Unknown || packet.ack().is_none() {
            return false;
        } else if ahead > 0 {
            return ahead > self.half(!from_client).window_bytes()
                && (self.follows(readers, from_client, packet) || is_known());
        }
        let is_repeat = match (half.start, half.origin()) {
            (Start::AtSyn | Start::AtData, Some(origin)) => {
                let read = i64::from(half.stream.next_seq().wrapping_sub(origin));
                -ahead <= read + NEAR_BYTES
            }
            (Start::Announced, _) => !self.is_synchronised(),
            _ => -ahead <= MAX_LAG_BYTES.into(),
        };
        let is_read_on =
            self.audience.depth(readers, from_client) == u32::MAX || self.awaits_start(from_client);
        !is_repeat
            && (is_read_on || is_known())
            && !self.audience.gap(from_client).is_some_and(|gap| gap.holds(packet.seq))
    }

    /// Keeps a stray, unless its stream goes on there at once.
    #[cold]
    pub(super) fn set_aside(
        &mut self,
        from_client: bool,
        packet: &Packet,
        reading: &mut Reading,
    ) -> bool {
        let (stray, hole_bytes) =
            (Stray::of(from_client, packet), reading.config.limits.hole_bytes);
        let is_expected = self.is_expected(&stray);
        let strays = &mut self.oddities().strays;
        strays.push(stray);
        let bytes: u64 = strays.iter().map(|stray| u64::from(stray.len)).sum();
        let is_full = strays.len() > MAX_SEGMENTS || bytes >= hole_bytes.into();
        if !is_expected && !is_full {
            return true;
        }
        strays.pop();
        self.follow_strays(from_client, first_seq(packet), reading);
        false
    }

    /// Whether its receiver has acknowledged more than the taps have shown, and has room for it.
    fn is_expected(&self, stray: &Stray) -> bool {
        let (peer, stream) = (self.half(!stray.from_client), self.stream(stray.from_client));
        peer.ack().is_some_and(|ack| {
            stream.ahead(ack) > 0
                && (-NEAR_BYTES..=peer.window_bytes()).contains(&distance(ack, stray.seq))
        })
    }

    /// Follows or drops a direction's strays, by the acknowledgement that has just come.
    pub(super) fn judge_strays(&mut self, from_client: bool, reading: &mut Reading) {
        let mut own = self.strays().filter(|stray| stray.from_client == from_client);
        let expected = own.find(|stray| self.is_expected(stray)).map(|stray| stray.seq);
        if let Some(seq) = expected {
            self.follow_strays(from_client, seq, reading);
        } else if self
            .half(!from_client)
            .ack()
            .is_some_and(|ack| self.stream(from_client).ahead(ack).abs() <= NEAR_BYTES)
        {
            self.take_strays(|stray| stray.from_client == from_client);
        }
    }

    /// Decides on the stray at `seq`, if that still waits. It waits on where the receiver's next
    /// words will come in time, since only a reply makes a login.
    pub(super) fn give_up_on_stray(&mut self, from_client: bool, seq: u32, reading: &mut Reading) {
        let is_meant = |stray: &&Stray| (stray.from_client, stray.seq) == (from_client, seq);
        let Some(stray) = self.strays().find(is_meant) else { return };
        let is_answer = |other: &Stray| {
            other.from_client != from_client && other.is_near(stray.ack) && stray.is_near(other.ack)
        };
        let (readers, peer) = (reading.config.readers(), self.half(!from_client));
        if self.strays().any(is_answer) {
            // Both ends go by the numbers of a handshake that no tap has shown.
            let (port, ack) = (stray.server_port(), stray.ack);
            let strays = self.take_strays(|it| {
                it.is_near(if it.from_client == from_client { seq } else { ack })
            });
            self.start_anew(reading);
            (self.audience.conversation, self.is_open) = (readers.open(port), true);
            self.replay(strays, reading);
        } else if peer.ack().is_some_and(|ack| stray.is_near(ack))
            || !self.is_awaited(readers, !from_client)
            || peer.next_seq().is_none()
            || !self.audience.conversation.has_dialogue()
        {
            self.follow_strays(from_client, seq, reading);
        } else {
            let bytes = stray.captured.clone();
            self.audience.search_aside(from_client, &bytes, reading);
        }
    }

    /// Moves a stream to `seq`, or to the strays just before that, and drops its other strays.
    fn follow_strays(&mut self, from_client: bool, seq: u32, reading: &mut Reading) {
        let mut strays = self.take_strays(|stray| stray.from_client == from_client);
        let reach = NEAR_BYTES + i64::from(reading.config.limits.hole_bytes);
        strays.retain(|stray| distance(seq, stray.seq).abs() <= reach);
        let first = strays.iter().map(|stray| distance(seq, stray.seq)).fold(0, i64::min);
        let seq = seq.wrapping_add(first as u32);
        self.flush_direction(from_client, reading);
        if self.half(from_client).start == Start::Announced {
            self.half_mut(from_client).start = Start::AtSyn;
        }
        if self.stream(from_client).ahead(seq) >= -NEAR_BYTES {
            self.skip_to(from_client, seq, reading);
        } else {
            let half = self.half_mut(from_client);
            half.restart(Start::AtData, seq);
            half.first_seq = seq;
            self.audience.lose_place(from_client);
        }
        self.replay(strays, reading);
    }

    /// Takes those that are strays no more. Their timers are set already, or have fired.
    pub(super) fn replay(&mut self, strays: Vec<Stray>, reading: &mut Reading) {
        let patience = Wait::brief(0, &reading.config.limits).delay;
        for stray in &strays {
            if !self.is_stray(reading.config.readers(), stray.from_client, &stray.packet()) {
                self.data(stray.from_client, &stray.packet(), reading);
            }
        }
        for stray in &strays {
            if stray.time.saturating_add(patience) <= reading.context.now {
                self.give_up(stray.from_client, stray.seq, reading);
            }
        }
    }

    fn strays(&self) -> std::slice::Iter<'_, Stray> {
        self.oddities.as_ref().map_or(&[][..], |odd| &odd.strays).iter()
    }

    fn take_strays(&mut self, test: impl Fn(&Stray) -> bool) -> Vec<Stray> {
        let strays = &mut self.oddities().strays;
        let taken = Vec::from_iter(strays.extract_if(.., |stray| test(stray)));
        strays.shrink_to(2 * strays.len());
        taken
    }
}
