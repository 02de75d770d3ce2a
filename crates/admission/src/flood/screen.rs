//! Judges each packet while floods are watched. It follows their flows, so that conversations are spared.

use seine_detect::{Flood, FloodKind, FloodTest, Floods, Group, Traits};
use seine_intake::census::sightings::{self, Sighting, Sightings};
use seine_model::{Packet, Time};

use crate::refusals::Verdict;

/// A flow with this many packets is a conversation. A forged one has no more than its forger sends.
const CONVERSATION_PACKETS: u8 = 4;
const WATCHED_FLOWS: usize = 4 << 20;

/// Which of a flood's packets are accepted in any group. It gets stricter for as long as the flood gets through.
#[derive(Clone, Copy)]
pub(super) enum Spared {
    /// Also those of a flow that keeps sending, and of two hosts that have had a conversation.
    Regulars,
    /// Those of flows that have state.
    UnderWay,
    None,
}

impl Spared {
    pub fn stricter(self) -> Self {
        if matches!(self, Self::Regulars) { Self::UnderWay } else { Self::None }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Order {
    pub flood: Flood,
    pub replies: Option<Flood>,
    /// It is refused from this group on.
    pub first_group: Option<Group>,
    pub spared: Spared,
    pub is_followed: bool,
}

struct Followed {
    test: FloodTest,
    order: Order,
    /// Its place among the orders, unless it is one's replies, and among the floods that are refused.
    watch: Option<usize>,
    listed: u8,
}

#[derive(Default)]
pub struct Screen {
    followed: Vec<Followed>,
    floods: Floods,
    /// For each order.
    refused: Vec<u64>,
    sightings: Option<Sightings>,
    /// Without these, a forged SYN costs no look at the sightings.
    follows_handshakes: bool,
    has_regulars: bool,
}

/// A packet of a flow that a flood touches. What its verdict needs is being loaded.
#[derive(Clone, Copy)]
pub struct Touch {
    /// The place of the followed flood that refuses it, unless it is spared.
    refuser: Option<u8>,
    kind: FloodKind,
    may_start_flow: bool,
    /// `None` where it cannot matter.
    flow: Option<u64>,
    pair: Option<u64>,
}

impl Screen {
    /// Whether it need see no packet.
    pub fn is_open(&self) -> bool {
        self.followed.is_empty()
    }

    /// Those that are refused.
    pub fn floods(&self) -> &Floods {
        &self.floods
    }

    pub(super) fn set(&mut self, key: u64, orders: Vec<Order>) {
        self.refused = vec![0; orders.len()];
        self.sightings.take_if(|_| orders.is_empty());
        self.followed.clear();
        let mut refused = Vec::new();
        for (watch, order) in orders.into_iter().enumerate().filter(|(_, it)| it.is_followed) {
            let replies = order.replies.map(|flood| (flood, None));
            for (flood, watch) in [(order.flood, Some(watch))].into_iter().chain(replies) {
                let (test, listed) = (FloodTest::of(&flood), refused.len() as u8);
                self.followed.push(Followed { test, order, watch, listed });
                refused.extend(order.first_group.map(|first| (flood, first)));
            }
        }
        self.follows_handshakes = self.followed.iter().any(|Followed { order, .. }| {
            !(is_handshake(order.flood.kind) && matches!(order.spared, Spared::Regulars))
        });
        self.has_regulars &= self.sightings.is_some();
        if !self.floods.iter().eq(refused.iter().copied()) {
            self.floods = refused.into_iter().collect();
        }
        if !self.is_open() {
            self.sightings.get_or_insert_with(|| Sightings::new(key, WATCHED_FLOWS));
        }
    }

    pub(super) fn take_refused(&mut self) -> Vec<u64> {
        self.refused.iter_mut().map(std::mem::take).collect()
    }

    /// Is shown a batch's packets before any is judged. A flow with a segment that is not refused is real.
    pub fn foresee(&mut self, packet: &Packet, group: Group, time: Time) {
        if let Some(Touch {
            refuser: None,
            kind: FloodKind::Segment,
            may_start_flow: true,
            flow: Some(flow),
            ..
        }) = self.look(packet, group)
            && let Some(sightings) = &mut self.sightings
            && !sightings.of(flow, time).has_state
        {
            sightings.note(flow, time, true);
        }
    }

    #[inline]
    pub fn judge(&mut self, packet: &Packet, group: Group, time: Time) -> Verdict {
        self.look(packet, group).map_or(Verdict::Accepted, |touch| self.decide(touch, time))
    }

    #[inline(always)]
    pub fn look(&self, packet: &Packet, group: Group) -> Option<Touch> {
        let traits = Traits::of(packet);
        let (mut is_touched, mut refuser) = (false, None);
        for (Followed { test, order, .. }, place) in self.followed.iter().zip(0..) {
            let matches = test.matches(&traits);
            is_touched |= matches || test.touches(&traits);
            if matches && order.first_group.is_some_and(|first| group >= first) {
                refuser = Some(place);
                break;
            }
        }
        let sightings = self.sightings.as_ref().filter(|_| is_touched)?;
        let is_plain = is_handshake(traits.kind) && !self.follows_handshakes;
        let flow = (!is_plain).then(|| sightings.flow_of(packet));
        let pair = (!is_plain || self.has_regulars).then(|| sightings.pair_of(packet));
        [flow, pair].into_iter().flatten().for_each(|hash| sightings.prefetch(hash));
        let may_start_flow = sightings::may_start_flow(packet);
        Some(Touch { refuser, kind: traits.kind, may_start_flow, flow, pair })
    }

    #[inline(always)]
    pub fn decide(&mut self, touch: Touch, time: Time) -> Verdict {
        let Touch { refuser, kind, may_start_flow, flow, pair } = touch;
        let Some(sightings) = &mut self.sightings else { return Verdict::Accepted };
        let refuser = refuser.map(|place| &self.followed[usize::from(place)]);
        let seen = |hash: Option<u64>| {
            hash.map(|it| sightings.of(it, time))
                .unwrap_or(Sighting { packets: 0, has_state: false })
        };
        let before = seen(flow);
        let may_converse = matches!(kind, FloodKind::Segment | FloodKind::Udp);
        let converses = may_converse && before.packets + 1 >= CONVERSATION_PACKETS;
        let is_accepted = refuser.is_none_or(|it| match it.order.spared {
            Spared::Regulars => before.has_state || converses || seen(pair).has_state,
            Spared::UnderWay => before.has_state,
            Spared::None => false,
        });
        if let Some(flow) = flow.filter(|_| may_start_flow && (is_accepted || may_converse)) {
            sightings.note(flow, time, is_accepted);
        }
        if let Some(pair) = pair.filter(|_| is_accepted && converses && kind == FloodKind::Segment)
        {
            self.has_regulars = true;
            sightings.note(pair, time, true);
        }
        match refuser {
            None => Verdict::Accepted,
            Some(_) if is_accepted => Verdict::Spared,
            Some(&Followed { watch, listed, .. }) => {
                watch.into_iter().for_each(|watch| self.refused[watch] += 1);
                Verdict::OfFlood(listed)
            }
        }
    }
}

#[inline]
pub(super) fn is_handshake(kind: FloodKind) -> bool {
    matches!(kind, FloodKind::Syn | FloodKind::SynAck)
}
