//! Segments that a faster tap has brought ahead of their handshake.
//!
//! Where a stream starts decides how all of it is read, and what has been read cannot be taken back. So while
//! a slower tap may still bring the handshake, a young connection's segments wait unread. That dates their
//! events after those of other flows, so the wait is short, and needs a reason to think that a start was missed.

use seine_model::{Birthmark, Packet, Route, SECOND, Time, Tunnel};
use seine_protocols::Readers;
use serde::{Deserialize, Serialize};

use super::connection::Connection;
use super::half::{Half, Start};
use super::queue::MAX_SEGMENTS;
use super::segment::{NEAR_BYTES, distance, first_seq, known_ack};
use super::strays::Stray;
use crate::Config;
use crate::flow::serial;

/// Taps' clocks differ by no more. A verdict that is this late is still known for the copy of one beyond a NAT.
pub const LATEST_HANDSHAKE: Time = SECOND / 10;

#[derive(Serialize, Deserialize)]
pub struct Overtaker {
    segment: Stray,
    route: Vec<Tunnel>,
    birthmark: [u16; 2],
    /// It stands for a FIN or a RST, whose data came as the one before.
    pub is_close: bool,
}

impl Overtaker {
    fn of(from_client: bool, packet: &Packet, is_close: bool) -> Self {
        let Birthmark { ip_id, clocks } = packet.whole_birthmark();
        let route = Vec::from_iter(packet.route.0.into_iter().filter(|it| *it != Tunnel::NONE));
        let mut segment = Stray::of(from_client, packet);
        if is_close {
            let len = packet.len - packet.padding_len();
            segment = Stray::of(from_client, &Packet { len, payload: &[], ..*packet });
        }
        Self { segment, route, birthmark: [ip_id, clocks], is_close }
    }

    pub fn is_from_client(&self) -> bool {
        self.segment.from_client
    }

    pub fn packet(&self) -> Packet<'_> {
        let (mut route, [ip_id, clocks]) = (Route::DIRECT, self.birthmark);
        route.0.iter_mut().zip(&self.route).for_each(|(place, tunnel)| *place = *tunnel);
        Packet { route, birthmark: Birthmark { ip_id, clocks }, ..self.segment.packet() }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Overtakers {
    segments: Vec<Overtaker>,
    /// The number and bytes of those that a source need not ship, and of the others.
    loads: [(usize, u32); 2],
    /// Of each direction that has some: the start and length of the stretch that their readers would get.
    stretches: [Option<(u32, u32)>; 2],
    /// As from [`Readers::appetite`]. A source has shipped no more of them than those could use.
    appetite: u64,
}

impl Overtakers {
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.segments[..]) + self.loads.iter().map(|it| it.1 as usize).sum::<usize>()
    }
}

impl Connection {
    #[inline]
    pub(super) fn overtakers(&self) -> Option<&Overtakers> {
        self.oddities.as_ref()?.overtakers.as_ref()
    }

    /// Gives them in the order in which their ends sent them, if some of the handshake has come.
    pub(super) fn take_overtakers(&mut self) -> Vec<Overtaker> {
        let waiting = self.oddities.as_mut().and_then(|odd| odd.overtakers.take());
        let mut segments = waiting.map_or_else(Vec::new, |it| it.segments);
        self.forget_lone_syn(&segments);
        if self.halves.iter().all(|half| !half.has_syn) {
            // The first would start its stream, and junk can have any number.
            return segments;
        }
        // Each segment adds to the bytes that its sender has sent and heard.
        let progress = |each: &Overtaker| {
            let packet = each.packet();
            known_ack(&packet).map(|ack| ack.wrapping_add(packet.seq).wrapping_add(packet.len))
        };
        if let Some(first) = segments.first().and_then(progress) {
            let mut place = 0;
            let mut placed = Vec::from_iter(segments.drain(..).map(|each| {
                let own = progress(&each).map(|sum| distance(first, sum));
                // One with other numbers, or none, stays behind the one that it followed.
                place = own.filter(|it| it.abs() <= 4 * NEAR_BYTES).unwrap_or(place);
                (place, each)
            }));
            placed.sort_by_key(|(place, _)| *place);
            segments.extend(placed.into_iter().map(|(_, each)| each));
        }
        segments
    }

    /// A client can send a SYN that its server ignores, to start its stream with a gap. So one that came in the wait
    /// stands only if it was answered, or leads to the waiting bytes without a hole.
    fn forget_lone_syn(&mut self, segments: &[Overtaker]) {
        let (Some(first), Some(origin)) = (segments.first(), self.half(true).origin()) else {
            return;
        };
        if !self.is_inherited
            || self.half(false).has_syn
            || self.half(true).start != Start::Announced
        {
            return;
        }
        let own = segments.iter().filter(|each| each.is_from_client()).map(Overtaker::packet);
        let mut spans = Vec::from_iter(own.map(|it| (distance(origin, it.seq), i64::from(it.len))));
        spans.sort_unstable();
        let join = |end: i64, (start, len): (i64, i64)| {
            if start <= end { end.max(start + len) } else { end }
        };
        let whole_to = spans.into_iter().fold(0, join);
        let place =
            if first.is_from_client() { Some(first.segment.seq) } else { first.packet().ack() };
        if place.is_some_and(|place| distance(origin, place) > whole_to) {
            *self.half_mut(true) = Half::default();
        }
    }

    /// Begins the wait at a segment with data, if that would start a stream without its SYN. Says whether it waits.
    #[inline]
    pub(super) fn await_handshake(
        &mut self,
        (config, now): (&Config, Time),
        from_client: bool,
        packet: &Packet,
    ) -> bool {
        let (readers, limits) = (config.readers(), &config.limits);
        let is_due = self.half(from_client).start == Start::Unknown
            && self.halves.iter().all(|half| half.has_syn || half.start == Start::Unknown)
            && distance(self.began, serial(now.saturating_sub(LATEST_HANDSHAKE), None)) <= 0
            // Its flow must outlast the wait.
            && limits.linger.min(limits.tcp_idle) > LATEST_HANDSHAKE
            && self.ack_of(from_client, packet).is_some()
            && packet.len < limits.hole_bytes
            && !self.has_offers()
            && !self.audience.conversation.has_started(from_client)
            && (self.audience.conversation.is_dialogue(from_client)
                || readers.depth_from(from_client, packet.payload) > 0)
            // A pool's old connection has no handshake either, and its refusal must precede the retry on another.
            && (self.half(!from_client).has_syn || !readers.may_be_pooled(from_client, packet));
        if is_due {
            let appetite = readers.appetite([packet.src_port, packet.dst_port]);
            let (segments, loads, stretches) = (Vec::with_capacity(1), [(0, 0); 2], [None; 2]);
            self.oddities().overtakers = Some(Overtakers { segments, loads, stretches, appetite });
            self.queue_up(config, from_client, packet, false);
        }
        is_due
    }

    /// Puts a segment or its close behind those that wait, or says that the wait is over for want of room.
    #[cold]
    pub(super) fn queue_up(
        &mut self,
        config: &Config,
        from_client: bool,
        packet: &Packet,
        is_close: bool,
    ) -> bool {
        let (readers, seq) = (config.readers(), first_seq(packet));
        let ahead = self.next_seq(from_client).map_or(0, |next| distance(next, seq).max(0));
        let is_followed = ahead < self.audience.depth(readers, from_client).into();
        let Some(waiting) = &mut self.oddities().overtakers else { return false };
        let stretch = &mut waiting.stretches[usize::from(from_client)];
        let depth = if is_close { 0 } else { readers.depth_from(from_client, packet.payload) };
        if depth > 0 {
            let (start, len) = stretch.unwrap_or((seq, 0));
            let end = distance(start, seq) + i64::from(depth);
            *stretch = Some((start, end.clamp(len.into(), NEAR_BYTES) as u32));
        }
        let is_surely_shipped = is_close
            || packet.len == 0
            || depth > 0
            || is_followed
            || stretch.is_some_and(|(start, len)| seq.wrapping_sub(start) < len)
            || readers.has_port(if from_client { packet.dst_port } else { packet.src_port });
        let (count, bytes) = &mut waiting.loads[usize::from(is_surely_shipped)];
        let new_bytes = bytes.saturating_add(if is_close { 0 } else { packet.len });
        if *count >= MAX_SEGMENTS || new_bytes >= config.limits.hole_bytes || packet.is_header_only
        {
            // One that a worker may lack must not end the wait. It is as good as missed.
            return !is_surely_shipped;
        }
        (*count, *bytes) = (*count + 1, new_bytes);
        waiting.segments.push(Overtaker::of(from_client, packet, is_close));
        true
    }

    /// Whether a SYN or SYN-ACK may be the one that the waiting segments have overtaken.
    pub(super) fn is_overtaken(&self, from_client: bool, half: &Packet) -> bool {
        let Some(first) = self.overtakers().and_then(|it| it.segments.first()) else {
            return false;
        };
        let mut numbers = [Some(first.segment.seq), known_ack(&first.packet())];
        numbers.rotate_left(usize::from(first.is_from_client() != from_client));
        let leads_there = |(origin, number): (Option<u32>, Option<u32>)| {
            origin
                .zip(number)
                .is_none_or(|(from, to)| (0..=NEAR_BYTES).contains(&distance(from, to)))
        };
        self.agrees_with(from_client, half)
            && [Some(first_seq(half)), known_ack(half)].into_iter().zip(numbers).all(leads_there)
    }

    /// Drops what waits if new readers could use other bytes of it. Says whether it did.
    pub(super) fn drop_overtakers(&mut self, readers: &Readers, ports: [u16; 2]) -> bool {
        let is_stale = self.overtakers().is_some_and(|it| it.appetite != readers.appetite(ports));
        is_stale && !self.take_overtakers().is_empty()
    }
}
