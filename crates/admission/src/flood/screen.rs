//! Judges each packet while floods are watched. It follows their flows, so that conversations are spared.

use std::hint::select_unpredictable;

use seine_capture::{Frame, Header};
use seine_detect::{Flood, FloodKind, FloodTest, Floods, GROUPS, Group, Traits};
use seine_intake::census::sightings::{self, Sighting, Sightings};
use seine_model::{Addr, BURST, Packet, Places, Time, places, with_wide_vectors};

use crate::refusals::Verdict;
use crate::router::{Route, Router};

/// A flow with this many packets is a conversation. A forged one has no more than its forger sends.
const CONVERSATION_PACKETS: u8 = 4;
const WATCHED_FLOWS: usize = 4 << 20;
/// The bearings of a flood that does not refuse a packet.
const TOUCHED: u64 = 1 << u8::BITS;
const UNTOUCHED: u64 = TOUCHED + 1;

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
struct Touch {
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

    /// If not, it accepts the packet and learns nothing from it.
    #[inline]
    pub fn is_touched_by(&self, packet: &Traits) -> bool {
        self.followed.iter().any(|it| bearing(&it.test, packet, true, 0) != UNTOUCHED)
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

    /// The same for a burst that the router has just routed. It looks at all frames first, so that their flows
    /// are at hand when it judges them.
    pub fn judge_burst(
        &mut self,
        burst: &[Frame],
        routes: &[Route; BURST],
        router: &Router,
    ) -> [Verdict; BURST] {
        let (mut verdicts, headers) = ([Verdict::Accepted; BURST], router.headers());
        if self.is_open() {
            return verdicts;
        }
        let mut bearings = [UNTOUCHED; BURST];
        let groups = routes.map(|it| u64::from(it.group));
        with_wide_vectors(
            #[inline(always)]
            || {
                for (nth, followed) in self.followed.iter().enumerate() {
                    let (test, first) = (followed.test, followed.first_group());
                    for place in places(burst.len()) {
                        let traits = traits_of(headers.header(place));
                        let bearing = bearing(&test, &traits, groups[place] >= first, nth);
                        bearings[place] = bearings[place].min(bearing);
                    }
                }
            },
        );
        let touched =
            Places::that(burst.len(), |place| bearings[place] != UNTOUCHED) & headers.plain;
        let (unusual, mut touches) = (Places::all(burst.len()) - headers.plain, [None; BURST]);
        let is_handshake = |place| is_handshake(traits_of(headers.header(place)).kind);
        let mut handshakes = Places::default();
        if !self.follows_handshakes {
            touched.for_each(|place| handshakes.add_if(place, is_handshake(place)));
        }
        for place in touched - handshakes {
            touches[place] = self.touch(&headers.packet(place, &burst[place]), bearings[place]);
        }
        for place in unusual {
            let packet = router.packet(&burst[place]);
            touches[place] = packet.and_then(|it| self.look(&it, routes[place].group));
        }
        for place in touched | unusual {
            let time = burst[place].time;
            if handshakes.has(place) {
                verdicts[place] = self.judge_handshake(headers.pair(place), bearings[place], time);
            } else if let Some(touch) = touches[place] {
                verdicts[place] = self.decide(touch, time);
            }
        }
        verdicts
    }

    /// While handshakes are not followed, only a pair of regulars is spared, and nothing is noted.
    #[inline(always)]
    fn judge_handshake(&mut self, pair: (Addr, Addr), bearing: u64, time: Time) -> Verdict {
        let Ok(refuser) = u8::try_from(bearing) else { return Verdict::Accepted };
        let sightings = self.sightings.as_ref().filter(|_| self.has_regulars);
        match sightings.is_some_and(|it| it.of(it.pair_of(pair), time).has_state) {
            true => Verdict::Spared,
            false => self.refuse(refuser),
        }
    }

    #[inline(always)]
    fn refuse(&mut self, refuser: u8) -> Verdict {
        let Followed { watch, listed, .. } = self.followed[usize::from(refuser)];
        watch.into_iter().for_each(|watch| self.refused[watch] += 1);
        Verdict::OfFlood(listed)
    }

    #[inline(always)]
    fn look(&self, packet: &Packet, group: Group) -> Option<Touch> {
        let traits = Traits::of(packet);
        let bearings =
            self.followed.iter().enumerate().map(|(nth, it)| {
                bearing(&it.test, &traits, u64::from(group) >= it.first_group(), nth)
            });
        self.touch(packet, bearings.min()?)
    }

    #[inline(always)]
    fn touch(&self, packet: &Packet, bearing: u64) -> Option<Touch> {
        let sightings = self.sightings.as_ref().filter(|_| bearing != UNTOUCHED)?;
        let (traits, refuser) = (Traits::of(packet), u8::try_from(bearing).ok());
        let is_plain = is_handshake(traits.kind) && !self.follows_handshakes;
        let flow = (!is_plain).then(|| sightings.flow_of(packet));
        let pair =
            (!is_plain || self.has_regulars).then(|| sightings.pair_of((packet.src, packet.dst)));
        [flow, pair].into_iter().flatten().for_each(|hash| sightings.prefetch(hash));
        let may_start_flow = sightings::may_start_flow(packet);
        Some(Touch { refuser, kind: traits.kind, may_start_flow, flow, pair })
    }

    #[inline(always)]
    fn decide(&mut self, touch: Touch, time: Time) -> Verdict {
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
        match touch.refuser {
            None => Verdict::Accepted,
            Some(_) if is_accepted => Verdict::Spared,
            Some(refuser) => self.refuse(refuser),
        }
    }
}

impl Followed {
    /// One past the last if none is refused.
    fn first_group(&self) -> u64 {
        self.order.first_group.map_or(GROUPS as u64, u64::from)
    }
}

/// How the `nth` flood bears on a packet: `nth` if it refuses that. Of all floods' bearings, the least counts.
#[inline(always)]
fn bearing(test: &FloodTest, packet: &Traits, is_of_refused_group: bool, nth: usize) -> u64 {
    let otherwise = select_unpredictable(test.touches(packet), TOUCHED, UNTOUCHED);
    select_unpredictable(test.matches(packet) & is_of_refused_group, nth as u64, otherwise)
}

#[inline(always)]
fn traits_of(Header { src, dst, ports, proto, flags, .. }: Header) -> Traits {
    Traits {
        kind: FloodKind::of_whole(proto, flags),
        addresses: [Addr::from_halves(src), Addr::from_halves(dst)],
        ports: [(ports >> 16) as u16, ports as u16],
    }
}

#[inline]
pub(super) fn is_handshake(kind: FloodKind) -> bool {
    matches!(kind, FloodKind::Syn | FloodKind::SynAck)
}

#[test]
fn a_burst_is_judged_and_noted_as_its_frames_are() {
    use seine_batch::Sharder;
    use seine_capture::{Frames, Refusal, Zones};
    use seine_detect::{Grouper, Groups, Reassembly};

    use crate::refusals::{Refusals, Terms};

    let order = |kind, to: &str, first_group| {
        let (from, to) = (if to.contains(':') { "::/0" } else { "0.0.0.0/0" }, to.parse().unwrap());
        let flood = Flood { kind, from: from.parse().unwrap(), to, from_port: None, to_port: None };
        Order { flood, replies: None, first_group, spared: Spared::Regulars, is_followed: true }
    };
    let orders = vec![
        order(FloodKind::Syn, "198.51.100.30/32", Some(40)),
        order(FloodKind::Udp, "0.0.0.0/1", None),
        order(FloodKind::Segment, "0.0.0.0/0", Some(128)),
        order(FloodKind::Syn, "128.0.0.0/1", Some(0)),
        order(FloodKind::Udp, "2000::/3", Some(9)),
    ];
    let of_syns = vec![orders[0], orders[3]];
    for (mix, orders) in [("carrier", &orders), ("encap=vxlan", &orders), ("carrier", &of_syns)] {
        let spec = format!("seed=1,rate=20k,flood=9k,pair=20%,seconds=2,{mix}");
        let tap: &mut dyn Frames = &mut spec.parse::<seine_trace::Spec>().unwrap().merged();
        let mut router = Router::new(Sharder::new(1, 7), Grouper::new(2), Zones::Both);
        let [mut at_once, mut each] = [(); 2].map(|()| (Screen::default(), Refusals::default()));
        at_once.0.set(1, orders.clone());
        each.0.set(1, orders.clone());
        let (floods, mut number) = (each.0.floods().clone(), 1);
        let (reason, reassembly) = (Refusal::Overload, Reassembly::BeforeGroups);
        let terms = Terms { reason, groups: &Groups::NONE, floods: &floods, reassembly };
        let check = |burst: &mut [Frame]| {
            let routes = router.route(burst);
            let verdicts = &at_once.0.judge_burst(burst, &routes, &router)[..burst.len()];
            at_once.1.note_all(number, verdicts, |at| burst[at].time, &terms);
            for (frame, verdict) in burst.iter().zip(verdicts) {
                let (route, packet) = router.peek(frame);
                let own = packet.map(|it| each.0.judge(&it, route.group, frame.time));
                assert_eq!(own.unwrap_or(Verdict::Accepted), *verdict);
                each.1.note(number, frame.time, &terms, *verdict);
                number += 1;
            }
            None::<(usize, ())>
        };
        seine_capture::offer_bursts(tap, usize::MAX, check).unwrap();
        let [(runs, wide), (own_runs, spots)] = [at_once.1, each.1].map(|mut it| it.finish(0..1));
        let share = runs[0].share.as_ref().unwrap();
        assert!(runs == own_runs && share.count > 9_000 && !share.spared.is_empty(), "{mix}");
        assert!(spots.iter().all(|spot| wide.iter().any(|it| {
            (it.flood, it.groups) == (spot.flood, spot.groups)
                && it.from_ns <= spot.from_ns
                && it.until_ns >= spot.until_ns
        })));
    }
}
