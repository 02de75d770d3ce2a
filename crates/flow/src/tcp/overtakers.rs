//! Segments that a faster tap has brought ahead of their handshake.
//!
//! Where a stream starts decides how all of it is read, and what has been read cannot be taken back. So while
//! a slower tap may still bring the handshake, a young flow's segments wait unread for one [`SKEW`](seine_model::SKEW).

use seine_model::{Birthmark, Packet, Route, Time, Tunnel, tcp};
use serde::{Deserialize, Serialize};

use super::connection::Connection;
use super::half::{Half, Start};
use super::queue::MAX_SEGMENTS;
use super::segment::{NEAR_BYTES, distance, first_seq};
use super::strays::Stray;
use crate::flow::is_within_skew;
use crate::key::Side;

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

#[derive(Default, Serialize, Deserialize)]
pub struct Overtakers {
    segments: Vec<Overtaker>,
    bytes: u32,
}

impl Overtakers {
    pub fn of(segments: Vec<Overtaker>) -> Self {
        let bytes = segments.iter().map(|it| it.segment.captured.len() as u32).sum();
        Self { segments, bytes }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.segments[..]) + self.bytes as usize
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
            packet.ack().map(|ack| ack.wrapping_add(packet.seq).wrapping_add(packet.len))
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

    /// Whether a direction's next segment would start its stream without a SYN that may yet come.
    #[inline]
    pub(super) fn may_lack_handshake(&self, from_client: bool, now: Time) -> bool {
        self.half(from_client).start == Start::Unknown
            && self.halves.iter().all(|half| half.has_syn || half.start == Start::Unknown)
            && is_within_skew(self.began, now)
            && !self.has_offers()
            && !self.audience.conversation.has_started(from_client)
    }

    /// Whether it holds nothing but segments that wait, so that its roles are a guess.
    pub(super) fn is_blank(&self) -> bool {
        !self.is_open && self.halves.iter().all(|half| half.start == Start::Unknown)
    }

    /// Takes its roles from a SYN or a SYN-ACK, if it has none yet.
    pub(super) fn take_roles(&mut self, sender: Side, half: &Packet) {
        let client = if half.flags & tcp::ACK == 0 { sender } else { !sender };
        if self.is_blank() && std::mem::replace(&mut self.client, client) != client {
            let waiting = self.oddities().overtakers.iter_mut().flat_map(|it| &mut it.segments);
            waiting.for_each(|each| each.segment.from_client ^= true);
        }
    }

    /// Puts a segment or its close behind those that wait, unless there is no room.
    #[cold]
    pub(super) fn queue_up(
        &mut self,
        from_client: bool,
        (packet, is_close): (&Packet, bool),
        max_bytes: u32,
    ) -> bool {
        let waiting = self.oddities().overtakers.get_or_insert_default();
        let bytes = waiting.bytes.saturating_add(if is_close { 0 } else { packet.len });
        let has_room =
            waiting.segments.len() < MAX_SEGMENTS && bytes < max_bytes && !packet.is_header_only;
        if has_room {
            // Most that wait are alone.
            waiting.segments.reserve_exact(usize::from(waiting.segments.is_empty()));
            waiting.segments.push(Overtaker::of(from_client, packet, is_close));
            waiting.bytes = bytes;
        }
        has_room
    }

    /// Whether a SYN or SYN-ACK may be the one that the waiting segments have overtaken.
    pub(super) fn is_overtaken(&self, from_client: bool, half: &Packet) -> bool {
        let Some(first) = self.overtakers().and_then(|it| it.segments.first()) else {
            return false;
        };
        let mut numbers = [Some(first.segment.seq), first.packet().ack()];
        numbers.rotate_left(usize::from(first.is_from_client() != from_client));
        let leads_there = |(origin, number): (Option<u32>, Option<u32>)| {
            origin
                .zip(number)
                .is_none_or(|(from, to)| (0..=NEAR_BYTES).contains(&distance(from, to)))
        };
        self.agrees_with(from_client, half)
            && [Some(first_seq(half)), half.ack()].into_iter().zip(numbers).all(leads_there)
    }
}
