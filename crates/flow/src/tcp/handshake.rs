//! Which handshake a connection follows.
//!
//! One pair of ports can show many: a SYN that the server ignores, two answers with SYN cookies, a
//! firewall's renumbered copy, or the next connection. Each that differs from the first is an [`Offer`],
//! which changes nothing until the other end bears it out.

use seine_model::{Packet, SKEW, TcpHeader, Time, Window, tcp};
use serde::{Deserialize, Serialize};

use super::connection::{Connection, Reading};
use super::half::{Close, Half, Start};
use super::queue::Held;
use super::routes::Routes;
use super::segment::{NEAR_BYTES, Packed, distance, first_seq};
use super::strays::Stray;
use super::successor::Opening;
use crate::flow::{is_within_skew, serial};

/// The oldest that has no answer makes room. A connection that then goes by it is found among the strays.
const MAX_OFFERS: usize = 4;
/// How long a connection knows a slower tap's copy of itself. Each may have waited for its handshake, and then at a cut.
pub const LATEST_TWIN: Time = 4 * SKEW;

/// Its arrays go by the present connection's roles.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Offer {
    /// Where each direction would start.
    origins: [Option<u32>; 2],
    /// Those of its SYN and SYN-ACK, as far as they were seen.
    windows: [Option<Window>; 2],
    /// The data in its SYN, which the answer may acknowledge too.
    early_bytes: u32,
    /// Whether the present server is its client.
    is_turned: bool,
    /// Whether it came with the connection's own, and so numbers the same bytes.
    is_twin: bool,
}

impl Offer {
    fn of(from_client: bool, packet: &Packet) -> Self {
        let (mut origins, mut windows) = ([packet.ack(); 2], [None; 2]);
        origins[usize::from(from_client)] = Some(first_seq(packet));
        windows[usize::from(from_client)] = Some(packet.window());
        let is_answer = packet.flags & tcp::ACK != 0;
        let early_bytes = if is_answer { 0 } else { packet.len };
        Self { origins, windows, early_bytes, is_turned: is_answer == from_client, is_twin: false }
    }

    fn is_whole(&self) -> bool {
        self.windows.iter().all(Option::is_some)
    }

    fn agrees_with(&self, other: &Self) -> bool {
        let is_same = |at: usize| {
            let Some((own, others)) = self.origins[at].zip(other.origins[at]) else { return true };
            let answers = |answer: &Self, syn: &Self, ahead| {
                answer.windows[at].is_none() && syn.early_bytes == ahead
            };
            own == others
                || answers(self, other, own.wrapping_sub(others))
                || answers(other, self, others.wrapping_sub(own))
        };
        self.is_turned == other.is_turned && is_same(0) && is_same(1)
    }

    fn join(&mut self, other: &Self) {
        for at in [0, 1].into_iter().filter(|&at| other.windows[at].is_some()) {
            (self.origins[at], self.windows[at]) = (other.origins[at], other.windows[at]);
        }
        self.early_bytes = self.early_bytes.max(other.early_bytes);
        self.is_twin &= other.is_twin;
    }
}

/// What the offers make of a segment without SYN.
pub enum Belonging {
    Own,
    /// It has a twin's numbers. These are the connection's own for it.
    Renumbered(u32, TcpHeader<'static>),
    /// A new connection has taken over, and these earlier segments may be of that one.
    New(Vec<Stray>),
}

/// Whether a copy of a handshake from that time may still come, through a slower tap.
fn is_young(began: u32, now: Time) -> bool {
    distance(began, serial(now.saturating_sub(LATEST_TWIN), None)) <= 0
}

impl Connection {
    /// Notes a direction's first SYN or SYN-ACK. One that comes after data has been read cannot move the stream.
    pub(super) fn announce(&mut self, from_client: bool, origin: u32, window: Option<Window>) {
        let has_started = self.audience.conversation.has_started(from_client);
        let half = self.half_mut(from_client);
        (half.has_syn, half.first_seq, half.window) = (true, origin, window.unwrap_or(half.window));
        if half.start == Start::Unknown {
            half.restart(Start::Announced, origin);
        } else if !has_started
            && half.start == Start::AtData
            && !half.stream.has_hole()
            && (-NEAR_BYTES..0).contains(&half.stream.ahead(origin))
        {
            // A faster tap has brought later data, which is still held.
            half.restart(Start::AtSyn, origin);
        }
    }

    /// Takes a SYN or a SYN-ACK, and says whether its data starts a stream.
    pub(super) fn synchronise(
        &mut self,
        mut from_client: bool,
        packet: &Packet,
        reading: &mut Reading,
    ) -> bool {
        let (offer, origin) = (Offer::of(from_client, packet), first_seq(packet));
        // The handshake of a third connection ends the second.
        if self.oddities.as_ref().is_some_and(|odd| {
            !odd.offers.iter().chain([&self.own_offer()]).any(|known| known.agrees_with(&offer))
        }) {
            self.give_way_to_successor(None, reading);
        }
        if self.repeats_its_handshake(&offer) {
            self.began = serial(reading.context.now, None);
        }
        let is_young = is_young(self.began, reading.context.now);
        let has_closed = self.halves.iter().any(|half| half.close > Close::None);
        // In mid-stream there is no handshake that it could belong to, unless a faster tap has just missed it.
        let leads_there = |shown| (0..=NEAR_BYTES).contains(&distance(origin, shown));
        let may_be_own = !self.is_inherited
            || self.half(from_client).has_syn
            || is_young && self.shown_to(from_client).is_none_or(leads_there);
        // A client may open its next connection with the same number.
        let is_next = has_closed && !is_young && self.is_inherited && packet.flags & tcp::ACK == 0;
        let is_own = may_be_own && !is_next && self.own_offer().agrees_with(&offer);
        if may_be_own && self.half(from_client).origin().is_none() {
            self.announce(from_client, origin, Some(packet.window()));
        }
        self.is_answered |=
            is_own && !from_client && self.is_synchronised() && offer.origins[1].is_some();
        if self.is_answered && is_own && !from_client && packet.window().scale == 0 {
            // Neither end scales its windows unless both do.
            self.half_mut(true).window.scale = 0;
        }
        // Both ends may open it at once.
        let is_own = is_own
            || offer.is_turned && !is_next && self.half(from_client).origin() == Some(origin);
        // Earlier journals do not say what a SYN-ACK answers.
        let is_known = packet.ack().is_some() || packet.flags & tcp::ACK == 0;
        // After a close it is more likely the next connection, unless its client's bytes can show otherwise, or were missed.
        let may_be_copy = !has_closed
            || self.opening.is_telling()
            || is_within_skew(self.began, reading.context.now) && self.lacks_clients_bytes();
        let is_twin = is_young && !offer.is_turned && may_be_copy;
        if !is_own && !is_twin && self.is_inherited && self.is_over() {
            self.give_way_to(offer, reading);
            from_client ^= offer.is_turned;
        } else if is_known && (!is_own || self.oddities.is_some()) {
            from_client ^= self.consider(Offer { is_twin, ..offer }, is_own, reading);
        }
        packet.ack().into_iter().for_each(|ack| self.judge_early_data(from_client, ack));
        let half = self.half(from_client);
        let starts =
            half.start == Start::Announced && half.origin() == Some(origin) && packet.len > 0;
        if starts && from_client {
            self.oddities().early_end = Some(origin.wrapping_add(packet.len));
        }
        starts
    }

    /// Most servers drop the data of a SYN, and its client then starts again, with any bytes. Those go to
    /// readers that have had only the server's.
    #[inline]
    pub(super) fn drop_early_data(&mut self, packet: &Packet) {
        let half = &mut self.halves[1];
        let Some(early_end @ Some(_)) = self.oddities.as_mut().map(|odd| &mut odd.early_end) else {
            return;
        };
        if packet.flags & tcp::SYN != 0 {
            return self.audience.set_spare(Some(self.audience.conversation.without_searches()));
        }
        if packet.ack().is_none() || half.origin() != Some(packet.seq) {
            return;
        }
        let mut again = Opening::EMPTY;
        again.add(0, packet.len, || packet.checksum_and_sum().1);
        let may_differ = match again == Opening::UNKNOWN {
            true => *early_end != Some(packet.seq.wrapping_add(packet.len)),
            false => again != self.opening,
        };
        if early_end.take() == half.next_seq()
            && (may_differ || self.audience.has_any_dialogue())
            && self.answered_to.is_none_or(|Packed(to)| to == packet.seq)
        {
            half.restart(Start::AtSyn, packet.seq);
            self.audience.restart_client();
            self.opening = Opening::EMPTY;
        }
        self.audience.set_spare(None);
    }

    /// Takes what a SYN-ACK acknowledges. A server that has taken the SYN's data takes no other in its place.
    fn judge_early_data(&mut self, from_client: bool, ack: u32) {
        if let Some(odd) = self.oddities.as_mut().filter(|_| !from_client)
            && odd
                .early_end
                .take_if(|end| (0..=NEAR_BYTES).contains(&distance(*end, ack)))
                .is_some()
        {
            self.audience.set_spare(None);
        }
    }

    /// Whether an end sends its half again, for want of an answer. A slower tap's copies then come as much later.
    fn repeats_its_handshake(&self, half: &Offer) -> bool {
        let mut twins = self.oddities.iter().flat_map(|odd| &odd.offers).filter(|it| it.is_twin);
        self.half(false).start == Start::Announced
            && self.halves.iter().all(|half| half.close == Close::None)
            && (self.own_offer().agrees_with(half) || twins.any(|twin| twin.agrees_with(half)))
    }

    /// Whether the taps have missed some of what the client has said, so that its sum cannot tell a copy.
    fn lacks_clients_bytes(&self) -> bool {
        let answered = self.answered_to().zip(self.shown_to(true));
        let is_ahead = |Held { header, .. }: &Held| {
            !header.from_client && self.shown_to(true).is_some_and(|end| header.acknowledges(end))
        };
        self.has_hole(true)
            || self.audience.gap(true).is_some()
            || answered.is_some_and(|(ack, end)| distance(end, ack) > 1)
            || self.held.iter().any(is_ahead)
    }

    /// Whether it has had data, and a slower tap may yet bring the handshake that a faster one has missed.
    pub(super) fn may_get_its_handshake(&self, now: Time) -> bool {
        is_young(self.began, now) && self.halves.iter().any(|half| half.has_ack)
            || self.overtakers().is_some()
    }

    #[inline]
    pub(super) fn has_offers(&self) -> bool {
        self.oddities.as_ref().is_some_and(|odd| !odd.offers.is_empty())
    }

    /// Whether a SYN or SYN-ACK fits what it has had of its handshake.
    pub(super) fn agrees_with(&self, from_client: bool, half: &Packet) -> bool {
        self.own_offer().agrees_with(&Offer::of(from_client, half))
    }

    /// Whether both ends have sent their half of a handshake.
    #[inline]
    pub(super) fn is_synchronised(&self) -> bool {
        self.halves.iter().all(|half| half.has_syn)
    }

    /// Whether a segment has the first data after its SYN, and the other direction's has been read.
    #[inline]
    pub(super) fn is_second_start(&self, from_client: bool, packet: &Packet) -> bool {
        let [own, other] = [from_client, !from_client].map(|side| self.half(side));
        (own.start, other.start) == (Start::Announced, Start::AtSyn)
            && own.origin() == Some(first_seq(packet))
            && other.origin() != other.next_seq()
    }

    pub(super) fn own_offer(&self) -> Offer {
        let sent = self.half(true).origin().zip(self.shown_to(true));
        let sent = sent.map_or(0, |(origin, end)| distance(origin, end).clamp(0, NEAR_BYTES));
        Offer {
            origins: self.halves.each_ref().map(|half| half.origin()),
            windows: self.halves.each_ref().map(|half| half.origin().and(Some(half.window))),
            early_bytes: sent as u32,
            is_turned: false,
            is_twin: true,
        }
    }

    /// Adds a half to the offer that it agrees with, or as a new one. Says whether the roles have turned.
    #[cold]
    fn consider(&mut self, new: Offer, is_own: bool, reading: &mut Reading) -> bool {
        let offers = &mut self.oddities.get_or_insert_default().offers;
        let Some(nth) = offers.iter().position(|offer| offer.agrees_with(&new)) else {
            if !is_own && offers.len() >= MAX_OFFERS {
                offers.remove(offers.iter().position(|offer| !offer.is_whole()).unwrap_or(0));
            }
            if !is_own {
                offers.push(new);
                self.expect_successor(new.is_twin);
            }
            return false;
        };
        offers[nth].join(&new);
        let is_chosen = offers[nth].is_whole() && !self.is_answered && !self.is_settled;
        if is_chosen {
            let offer = offers.remove(nth);
            self.give_way_to(offer, reading);
        }
        is_chosen && new.is_turned
    }

    /// Finds the handshake whose numbers a segment without SYN has.
    #[inline]
    pub(super) fn attribute(
        &mut self,
        from_client: bool,
        packet: &Packet,
        reading: &mut Reading,
    ) -> Belonging {
        match (&self.oddities, packet.ack()) {
            (Some(odd), Some(ack)) if !odd.offers.is_empty() => {
                let numbers = if from_client { [ack, packet.seq] } else { [packet.seq, ack] };
                self.choose((from_client, packet), numbers, reading)
            }
            _ => Belonging::Own,
        }
    }

    #[cold]
    fn choose(
        &mut self,
        (from_client, packet): (bool, &Packet),
        numbers: [u32; 2],
        reading: &mut Reading,
    ) -> Belonging {
        let places = self.halves.each_ref().map(Half::next_seq);
        let off = |at: usize, place: Option<u32>| {
            place.or(places[at]).map_or(0, |place| distance(place, numbers[at]).abs())
        };
        let misfit = |expected: [Option<u32>; 2]| -> i64 {
            (0..2).filter(|&at| places[at].is_some()).map(|at| off(at, expected[at])).sum()
        };
        let offers = self.oddities.iter().flat_map(|odd| &odd.offers);
        let fits = offers.enumerate().filter_map(|(nth, offer)| {
            let shifts = self.shifts(offer);
            let expected = match shifts {
                Some(by) => [0, 1].map(|at| places[at].map(|place| place.wrapping_add(by[at]))),
                None => offer.origins,
            };
            let is_near =
                |at: usize| offer.origins[at].is_none() || off(at, expected[at]) <= NEAR_BYTES;
            let is_far = misfit(places) > NEAR_BYTES;
            let may_follow = packet.len > 0
                && is_near(0)
                && is_near(1)
                && self.is_borne_out(offer, from_client, is_far);
            (shifts.is_some() || may_follow).then(|| (misfit(expected), nth, shifts))
        });
        match fits.min().filter(|best| best.0 < misfit(places)) {
            None => Belonging::Own,
            Some((_, nth, Some(shifts))) => {
                if let [Offer { origins: [_, Some(origin)], .. }] = self.oddities().offers[nth..]
                    && packet.len > 0
                    && self.is_succeeded_by((from_client, packet), origin, reading)
                {
                    return Belonging::Own;
                }
                let own = |from_client| {
                    numbers[usize::from(from_client)].wrapping_sub(shifts[usize::from(from_client)])
                };
                let mut header = packet.decoded_tcp_header();
                if let TcpHeader::Decoded { ack, .. } = &mut header {
                    *ack = own(!from_client);
                }
                Belonging::Renumbered(own(from_client), header)
            }
            Some((_, nth, None)) => {
                let offer = self.oddities().offers.remove(nth);
                Belonging::New(self.give_way_to(offer, reading))
            }
        }
    }

    /// By how much a twin's numbers are higher, if they can be told from the connection's own.
    fn shifts(&self, offer: &Offer) -> Option<[u32; 2]> {
        let shifts = [0, 1].map(|at| {
            let origins = self.halves[at].origin().zip(offer.origins[at]);
            origins.map_or(0, |(own, twin)| twin.wrapping_sub(own))
        });
        let is_apart = shifts.iter().any(|&shift| distance(0, shift).abs() > NEAR_BYTES);
        let is_ignored = self.is_answered && offer.windows[0].is_none();
        (self.is_settled && offer.is_twin && is_apart && !is_ignored).then_some(shifts)
    }

    /// Whether both ends go by an offer, as far as taps can show, if data follows it. That data may
    /// be far from the present numbers.
    fn is_borne_out(&self, offer: &Offer, from_client: bool, is_far: bool) -> bool {
        let is_peers = offer.windows[usize::from(!from_client)].is_some();
        let has_consent = is_peers || self.next_seq(!from_client).is_none();
        match self.is_settled {
            _ if offer.is_whole() => true,
            true => has_consent && is_far,
            false => has_consent || !offer.is_turned && (!from_client || !self.is_answered),
        }
    }

    /// Reads what it still holds, and becomes the offer's connection. Gives its strays, in the new roles.
    pub(super) fn give_way_to(&mut self, offer: Offer, reading: &mut Reading) -> Vec<Stray> {
        let (own, odd) = (self.own_offer(), self.oddities.take().unwrap_or_default());
        let is_same = offer.is_twin && !self.is_settled;
        let began = self.began;
        self.set_routes(odd.routes);
        self.start_anew(reading);
        self.client = if offer.is_turned { !self.client } else { self.client };
        for at in [0, 1] {
            if let Some(origin) =
                offer.origins[at].filter(|_| offer.windows[at].or(own.windows[at]).is_some())
            {
                self.announce((at == 1) != offer.is_turned, origin, offer.windows[at]);
            }
        }
        self.is_answered = self.is_synchronised();
        if is_same {
            (self.began, self.oddities().offers) = (began, [odd.offers, vec![own]].concat());
        }
        Vec::from_iter(odd.strays.into_iter().map(|stray| stray.turned_if(offer.is_turned)))
    }

    /// Reads what it still holds, and forgets all but its roles.
    pub(super) fn start_anew(&mut self, reading: &mut Reading) {
        self.flush(reading);
        self.audience.end(reading);
        let began = serial(reading.context.now, None);
        let routes = self.routes().cloned().map(Routes::unanchored);
        *self = Self::new(self.client, began);
        self.set_routes(routes);
    }
}
