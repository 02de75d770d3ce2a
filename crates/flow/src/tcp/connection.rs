//! The state of one connection, and a segment's way through it.

use seine_model::{Limits, Packet, SKEW, Time};
use seine_protocols::{Context, FILLER, Finding};
use serde::{Deserialize, Serialize};

use super::audience::Audience;
use super::closing::Unseen;
use super::doubt::Credit;
use super::half::{Half, Start};
use super::handshake::Offer;
use super::identity::Identity;
use super::overlaps::Charge;
use super::overtakers::Overtakers;
use super::padding::Padding;
use super::queue::{Held, Queue, Reason};
use super::reassembly::{Read, Stream};
use super::recent::Recent;
use super::routes::Routes;
use super::segment::{Header, Packed};
use super::strays::Stray;
use super::successor::{Opening, Successor};
use crate::key::Side;
use crate::timers::Purpose;
use crate::{Config, Counts};

#[derive(Serialize, Deserialize)]
pub struct Connection {
    /// The end that its readers take for the client, which its flow may not.
    pub(super) client: Side,
    /// When it began or last repeated its handshake, as a flow's serial counts time.
    #[serde(with = "postcard::fixint::le")]
    pub(super) began: u32,
    /// The server's direction, then the client's, as in all such arrays.
    pub(super) halves: [Half; 2],
    pub audience: Audience,
    /// Whether the first data has come, which opens the conversation.
    pub is_open: bool,
    /// Whether a SYN-ACK has acknowledged its SYN.
    pub(super) is_answered: bool,
    /// Whether data with an acknowledgement has chosen among its handshakes.
    pub(super) is_settled: bool,
    /// Whether the client's data has acknowledged what the server had just sent.
    pub(super) is_mutual: bool,
    /// Whether it has outlived the flow in which it began.
    pub(super) is_inherited: bool,
    /// Whether a FIN or a RST has overtaken segments that are held.
    pub(super) is_ending: bool,
    /// Whether the server's FIN came just after the last bytes that it had shown.
    pub(super) has_shown_all: bool,
    /// Whether a timer for [`Purpose::Rest`] is set.
    pub(super) awaits_rest: bool,
    /// Whether the client's latest segment was flawed.
    pub(super) was_flawed: bool,
    /// Whether it has raised an event, which a slower tap's copies must not raise again.
    pub(super) awaits_copies: bool,
    /// The least with which segments are known to arrive.
    pub(super) trusted: Credit,
    pub(super) held: Queue,
    pub(super) recent: Recent,
    /// What the latest reply in the server's stream acknowledges.
    pub(super) answered_to: Option<Packed<u32>>,
    pub(super) opening: Opening,
    pub(super) identity: Identity,
    pub(super) oddities: Option<Box<Oddities>>,
}

/// What few connections have.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Oddities {
    pub offers: Vec<Offer>,
    pub strays: Vec<Stray>,
    pub successor: Option<Successor>,
    /// The sequence number of the client's next urgent byte.
    pub urgent_seq: Option<u32>,
    /// Where the data of the client's SYN ends.
    pub early_end: Option<u32>,
    /// Where a direction stood when it was reset.
    pub reset_at: [Option<u32>; 2],
    pub routes: Option<Routes>,
    /// Where the last segment of a direction ends that was part of an anomaly.
    pub accused_to: [Option<u32>; 2],
    pub unseen: Option<Unseen>,
    pub charges: Vec<Charge>,
    pub overtakers: Option<Overtakers>,
    pub padding: Padding,
}

/// What reading needs beside the connection.
pub struct Reading<'a> {
    pub config: &'a Config,
    pub context: Context,
    pub counts: &'a mut Counts,
    /// It is also told whether the finding takes the server for the client.
    pub found: &'a mut dyn FnMut(Finding, bool),
}

/// A timer that a connection needs.
#[derive(Clone, Copy)]
pub struct Wait {
    pub purpose: Purpose,
    pub delay: Time,
}

impl Wait {
    pub(super) const FOR_HANDSHAKE: Self = Self { purpose: Purpose::Handshake, delay: SKEW };

    /// For a retransmission.
    pub(super) fn long(seq: u32, limits: &Limits) -> Self {
        Self { purpose: Purpose::Hole(seq), delay: limits.hole }
    }

    /// For any sign of the server. No verdict can come from one that no tap shows, but a name needs none.
    pub(super) fn for_server(seq: u32, limits: &Limits) -> Self {
        Self { purpose: Purpose::Unheard(seq), ..Self::brief(seq, limits) }
    }

    /// For an answer, or a slower tap.
    pub(super) fn brief(seq: u32, limits: &Limits) -> Self {
        Self { purpose: Purpose::Hole(seq), delay: limits.attempt.min(limits.hole) }
    }
}

impl Connection {
    pub fn new(client: Side, began: u32) -> Self {
        Self {
            client,
            began,
            halves: Default::default(),
            audience: Audience::default(),
            is_open: false,
            is_answered: false,
            is_settled: false,
            is_mutual: false,
            is_inherited: false,
            is_ending: false,
            has_shown_all: false,
            awaits_rest: false,
            was_flawed: false,
            awaits_copies: false,
            trusted: Credit::AMPLE,
            held: Queue::default(),
            recent: Recent::default(),
            answered_to: None,
            opening: Opening::EMPTY,
            identity: Identity::default(),
            oddities: None,
        }
    }

    #[inline]
    pub(super) fn half(&self, from_client: bool) -> &Half {
        &self.halves[usize::from(from_client)]
    }

    #[inline]
    pub(super) fn half_mut(&mut self, from_client: bool) -> &mut Half {
        &mut self.halves[usize::from(from_client)]
    }

    #[inline]
    pub(super) fn stream(&self, from_client: bool) -> &Stream {
        &self.half(from_client).stream
    }

    #[inline]
    pub(super) fn next_seq(&self, from_client: bool) -> Option<u32> {
        self.half(from_client).next_seq()
    }

    /// What a direction's peer acknowledged first, while it has shown nothing and is worth waiting for.
    #[inline]
    pub(super) fn expected_at(&self, from_client: bool) -> Option<u32> {
        let &Half { start, is_silent, first_seq, .. } = self.half(from_client);
        (start == Start::Unknown && !is_silent && self.half(!from_client).has_ack)
            .then_some(first_seq)
    }

    #[inline]
    pub(super) fn answered_to(&self) -> Option<u32> {
        self.answered_to.map(|Packed(ack)| ack)
    }

    pub(super) fn oddities(&mut self) -> &mut Oddities {
        self.oddities.get_or_insert_default()
    }

    /// Lends a stream, with the reader of whatever comes out of it.
    #[inline(always)]
    pub(super) fn reassembly<'a>(
        &'a mut self,
        from_client: bool,
        reading: &'a mut Reading,
    ) -> (&'a mut Stream, impl FnMut(Read)) {
        let Self { halves, audience, .. } = self;
        let reader = move |read: Read| audience.read(from_client, read, reading);
        (&mut halves[usize::from(from_client)].stream, reader)
    }

    /// Takes a segment with data, and without SYN, by its length alone, if its bytes cannot matter.
    #[inline]
    pub(super) fn pass_over(&mut self, config: &Config, sender: Side, packet: &Packet) -> bool {
        let (from_client, readers) = (sender == self.client, config.readers());
        let Half { start, stream, .. } = &mut self.halves[usize::from(from_client)];
        self.audience.conversation.skips(from_client) >= packet.len.into()
            && self.held.is_empty()
            && self
                .oddities
                .as_ref()
                .is_none_or(|odd| odd.urgent_seq.is_none() && odd.padding.is_settled())
            && packet.urgent() == 0
            && matches!(start, Start::AtSyn | Start::AtData)
            && packet.payload.len() >= packet.len as usize
            && !self.audience.is_searched(readers)
            && stream.pass_over(packet.seq, packet.len, || {
                self.audience.conversation.pass_over(readers, from_client, packet)
            })
    }

    /// Takes a segment with data.
    pub(super) fn data(
        &mut self,
        from_client: bool,
        packet: &Packet,
        reading: &mut Reading,
    ) -> Option<Wait> {
        let limits = &reading.config.limits;
        if self.is_stray(reading.config.readers(), from_client, packet)
            && self.set_aside(from_client, packet, reading)
        {
            return Some(Wait::brief(Header::of(from_client, packet).seq, limits));
        }
        if from_client && self.oddities.is_some() {
            self.follow_rivals(packet, reading);
            self.drop_early_data(packet);
        }
        self.admit(from_client, packet, reading).then_some(())?;
        self.half_mut(from_client).is_silent = false;
        let (header, appraisal) = self.appraise(from_client, packet, reading.config.readers());
        if self.stream(from_client).ahead(header.end()) > 0 {
            self.hear(from_client, packet, reading);
            // Only a segment with URG is sure to be kept whole, and honest senders set it up to that byte.
            if header.urgent.is_some()
                && appraisal.is_proven
                && packet.urgent() == 0
                && reading.config.readers().thins()
                && packet.payload.contains(&FILLER)
            {
                (reading.found)(Finding::hidden_login(), false);
            }
        }
        if from_client && let Some(origin) = self.half(true).origin() {
            let before = self.opening;
            self.opening.add(header.seq.wrapping_sub(origin), header.len, || appraisal.sum);
            // A connection that goes on has no successor.
            if self.opening != before
                && let Some(odd) = &mut self.oddities
            {
                odd.successor = None;
            }
        }
        let sent = self.compare(&header, appraisal, packet, reading);
        let wait = self.read_or_hold(header, packet.payload, reading);
        self.remember(sent, packet.payload, reading.config.readers());
        if !from_client {
            self.press_charges(reading);
        }
        wait
    }

    #[inline]
    fn read_or_hold(
        &mut self,
        header: Header,
        bytes: &[u8],
        reading: &mut Reading,
    ) -> Option<Wait> {
        let limits = &reading.config.limits;
        let outdone = self.replace_copies(&header, bytes)?;
        self.held.take_all(|held @ Held { header: old, reason, .. }| {
            (*reason, old.from_client, old.seq, old.len)
                == (Reason::Cut, header.from_client, header.seq, header.len)
                && held.captured_len() < bytes.len()
        });
        let wait = match self.reason_to_hold(&header, bytes, reading) {
            Some(reason @ Reason::Cut) => {
                self.held.push(Held::new(header, reason, bytes));
                Some(Wait { purpose: Purpose::Hole(header.seq), delay: SKEW })
            }
            Some(reason) => {
                let is_brief = self.waits_briefly(&header, reason, bytes, reading);
                self.held.push(Held::new(header, reason, bytes));
                let is_unheard = header.from_client && self.next_seq(false).is_none();
                Some(match (is_brief, is_unheard) {
                    (true, _) => Wait::brief(header.seq, limits),
                    (false, true) => Wait::for_server(header.seq, limits),
                    (false, false) => Wait::long(header.seq, limits),
                })
            }
            None => self.read((&header, false), bytes, reading).map(|seq| Wait::long(seq, limits)),
        };
        for mut segment in outdone {
            if self.held.has_room(segment.header.len, limits.hole_bytes) {
                segment.reason = Reason::Outdone;
                self.held.push(segment);
            }
        }
        self.catch_up(reading);
        wait
    }

    /// Takes what a segment says of the other direction.
    #[inline]
    pub(super) fn hear(&mut self, from_client: bool, packet: &Packet, reading: &mut Reading) {
        let Some(ack) = packet.ack() else { return };
        if !self.half(from_client).has_ack && self.half(!from_client).start == Start::Unknown {
            self.half_mut(!from_client).first_seq = ack;
        }
        let half = self.half_mut(from_client);
        (half.has_ack, half.latest_ack) = (true, ack);
        half.window.unscaled = half.window.unscaled.max(packet.window().unscaled);
        let is_searched = self.audience.is_searched(reading.config.readers());
        if is_searched && !self.is_synchronised() {
            self.audience.hear_in_mid_stream(from_client, reading);
        }
        self.recent.acknowledge(!from_client, ack, is_searched);
        if self.oddities.is_some() {
            self.judge_reset(!from_client, ack, reading);
            self.judge_strays(!from_client, reading);
        }
    }

    #[inline]
    pub(super) fn is_done(&self) -> bool {
        !self.awaits_copies && self.is_read_out()
    }

    #[inline]
    pub(super) fn is_read_out(&self) -> bool {
        self.is_open
            && self.audience.is_done()
            && !self.has_unread_start(false)
            && !self.has_unread_start(true)
            && self
                .oddities
                .as_ref()
                .is_none_or(|odd| odd.overtakers.is_none() && !odd.padding.has_rival())
    }

    /// Not while it waits for its handshake, which is brief, nor if other flows' timers ask for it.
    pub(super) fn may_be_packed(&self) -> bool {
        self.overtakers().is_none() && !self.is_inherited
    }

    /// The memory that it holds, beside its audience's.
    #[inline]
    pub(super) fn buffered_bytes(&self) -> usize {
        let of_oddities = |odd: &Oddities| {
            let kept = odd.successor.iter().flat_map(|it| &it.segments);
            let strays = odd.strays.iter().chain(kept).map(Stray::memory_bytes);
            size_of::<Oddities>()
                + size_of_val(&odd.offers[..])
                + strays.sum::<usize>()
                + odd.padding.heap_bytes()
        };
        self.halves.iter().map(|half| half.stream.memory_bytes()).sum::<usize>()
            + self.held.memory_bytes()
            + self.recent.memory_bytes()
            + self.overtakers().map_or(0, Overtakers::memory_bytes)
            + self.routes().map_or(0, Routes::heap_bytes)
            + self.oddities.as_deref().map_or(0, of_oddities)
    }

    /// Whether a loaded one keeps the bounds that reading relies on.
    pub fn is_sound(&self) -> bool {
        self.halves.iter().all(|half| half.stream.is_sound())
            && self.held.is_sound()
            && self.recent.is_sound()
            && self.oddities.as_ref().is_none_or(|odd| odd.padding.is_sound())
    }
}
