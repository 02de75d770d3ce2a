use std::ops::RangeInclusive;

use seine_model::{
    Addr, Endpoints, EventKind, EventSet, Limits, Needs, Packet, SKEW, Time, Tunnel, proto, tcp,
};
use seine_protocols::{Error, Readers};

use crate::flow::REPEAT_BITS;
use crate::steps::Steps;
use crate::tcp::is_telling;

/// Well within the shortest fixed wait.
const LONGEST_BURST: Time = SKEW * 2 / 5;
const _: () = assert!(LONGEST_BURST <= u32::MAX as Time);

/// Tells apart the clients that share a NAT address.
pub trait Subscribers: std::fmt::Debug + Send + Sync {
    /// An address that is the client's alone.
    fn client_of(&self, ends: &Endpoints) -> Addr;
}

/// What one rule set asks of flows.
#[derive(Debug)]
pub struct Config {
    /// Those that rules handle, and those that are tracked.
    pub(crate) handled: EventSet,
    events: EventSet,
    needs: Needs,
    readers: Readers,
    pub(crate) lengths: bool,
    /// Whether an answer or a refusal waits for its timer.
    pub(crate) delays_contacts: bool,
    /// A lasting flow renews its service whenever its age passes a multiple of 2 to this power.
    pub(crate) renewal_bits: u32,
    /// The bits of a flow's age at which it renews its service, or may be reported.
    pub(crate) ages: Time,
    pub(crate) limits: Limits,
    /// By [`LIFE`](crate::life::effect::LIFE).
    pub(crate) lives: [Time; 4],
    pub(crate) steps: Steps,
    /// Whether connections may stay [unopened](crate::tcp::Unopened). Tests turn it off, to compare.
    pub takes_short_paths: bool,
    pub subscribers: Option<Box<dyn Subscribers>>,
    /// The senders whose tunnels hold copies of real traffic.
    pub mirrors: Vec<RangeInclusive<Addr>>,
    /// The hosts whose tunnels with each other carry only what they were sent.
    pub tunnel_ends: Vec<RangeInclusive<Addr>>,
}

impl Config {
    pub fn new(needs: &Needs) -> Result<Self, Error> {
        let readers = Readers::new(needs)?;
        let renewal_bits = needs.limits.contact.max(1).ilog2() + 1;
        let repeats = needs.tracked_events().any(|kind| kind == EventKind::FlowRepeated);
        Ok(Self {
            ages: !0 << if repeats { renewal_bits.min(REPEAT_BITS) } else { renewal_bits },
            takes_short_paths: readers.reads_tcp() && !readers.has_patterns(0),
            handled: needs.events.iter().copied().collect(),
            events: needs.tracked_events().collect(),
            needs: needs.clone(),
            readers,
            lengths: needs.lengths,
            delays_contacts: needs.scores,
            renewal_bits,
            limits: needs.limits,
            lives: [0, needs.limits.linger, needs.limits.other_idle, needs.limits.tcp_idle],
            steps: Steps::default(),
            subscribers: None,
            mirrors: Vec::new(),
            tunnel_ends: Vec::new(),
        })
    }

    /// The ends by which the history knows a flow.
    #[inline(always)]
    pub(crate) fn remembered(&self, ends: &Endpoints) -> Endpoints {
        self.subscribers
            .as_ref()
            .map_or(*ends, |it| Endpoints { client: it.client_of(ends), ..*ends })
    }

    /// The outermost one in which a packet travelled, before any mirror copied it. The ends of a tunnel choose the
    /// addresses inside, so it is [`Tunnel::UNNAMED`] unless the operator has named the ends of each.
    #[inline]
    pub(crate) fn tunnel_of(&self, packet: &Packet) -> Tunnel {
        let has = |hosts: &[RangeInclusive<Addr>], site| {
            hosts
                .iter()
                .any(|it| (Tunnel::site(*it.start())..=Tunnel::site(*it.end())).contains(&site))
        };
        let is_mirror = |tunnel: Tunnel| tunnel.is_known() && has(&self.mirrors, tunnel.0);
        let mirrors = match packet.route.0 {
            [Tunnel::NONE, ..] => return Tunnel::NONE,
            [outer, ..] if !is_mirror(outer) => 0,
            // A mirror's address may also be an end of a two-way tunnel, which leads elsewhere.
            [outer, inner, _] if is_mirror(inner) && inner.receiver() == outer.receiver() => 2,
            _ => 1,
        };
        let is_named = |site| has(&self.tunnel_ends, site) || has(&self.mirrors, site);
        let travelled = &packet.route.0[mirrors..];
        let are_named = (travelled.iter().filter(|it| **it != Tunnel::NONE))
            .all(|it| it.is_known() && is_named(it.0) && is_named(it.receiver()));
        if are_named { travelled[0] } else { Tunnel::UNNAMED }
    }

    pub fn needs(&self) -> &Needs {
        &self.needs
    }

    #[inline]
    pub fn readers(&self) -> &Readers {
        &self.readers
    }

    /// Whether a whole packet needs [`mark::TELLING`](seine_model::mark::TELLING), if it has a body.
    #[inline(always)]
    pub fn is_telling(&self, packet: &Packet) -> bool {
        let (ports, is_syn) = ([packet.src_port, packet.dst_port], packet.flags & tcp::SYN != 0);
        match packet.proto {
            proto::TCP => is_telling(&self.readers, ports, is_syn, packet.payload),
            _ => self.readers.may_read(packet),
        }
    }

    #[inline]
    pub fn wants(&self, kind: EventKind) -> bool {
        self.events.has(kind)
    }

    #[inline]
    pub(crate) fn wants_contacts(&self) -> bool {
        self.wants(EventKind::ContactMade)
    }

    /// Within this time no timer that a packet sets falls due, and no flow that has had one falls idle.
    pub fn longest_burst(&self) -> Time {
        let Limits { attempt, hole, linger, tcp_idle, other_idle, .. } = self.limits;
        [attempt, hole, linger, tcp_idle, other_idle].into_iter().fold(LONGEST_BURST, Time::min)
    }
}
