//! What actors and their scripts are given to work with.

use fastrand::Rng;
use seine_model::{Addr, Endpoints, Time, proto};

use crate::Spec;
use crate::calendar::Calendar;
use crate::chance::Chance;
use crate::flow::Flow;
use crate::hosts::{SERVERS, SUBSCRIBERS, zipf_rank};

pub const MILLISECOND: Time = 1_000_000;

/// A source of conversations that lasts for the whole trace.
pub trait Actor: Send {
    /// Plans whatever begins before the slice's end.
    fn play(&mut self, slice: &Slice, out: &mut Calendar);
}

pub struct Slice<'a> {
    pub spec: &'a Spec,
    pub until: Time,
    /// The rate of passing traffic, as a multiple of the spec's rate.
    pub load: f64,
}

/// The taps that see a flow's client and its server.
pub type Route = [u16; 2];

/// Where and when a script opens its flow.
pub struct Scene<'a> {
    pub spec: &'a Spec,
    pub out: &'a mut Calendar,
    pub rng: &'a mut Rng,
    pub route: Route,
    pub now: Time,
}

impl Scene<'_> {
    pub fn v6(&mut self) -> bool {
        self.rng.chance(self.spec.ipv6)
    }

    pub fn subscriber(&mut self, v6: bool) -> Addr {
        SUBSCRIBERS.host(zipf_rank(self.rng), self.spec.seed, v6)
    }

    pub fn server(&mut self, v6: bool) -> Addr {
        SERVERS.host(zipf_rank(self.rng), self.spec.seed, v6)
    }

    /// A subscriber and a server, both chosen by popularity.
    pub fn popular_pair(&mut self) -> (Addr, Addr) {
        let v6 = self.v6();
        (self.subscriber(v6), self.server(v6))
    }

    /// A flow to port 443 that has yet to shake hands.
    pub fn encrypted(&mut self, pair: (Addr, Addr), is_quic: bool) -> Flow {
        let mut flow = if is_quic { self.udp(pair, 443) } else { self.tcp(pair, 443) };
        flow.is_postquantum = self.spec.postquantum > 0.0 && self.rng.chance(self.spec.postquantum);
        flow.is_sealed = self.spec.sealed;
        flow
    }

    pub fn tcp(&mut self, pair: (Addr, Addr), server_port: u16) -> Flow {
        self.flow(proto::TCP, pair, server_port)
    }

    pub fn udp(&mut self, pair: (Addr, Addr), server_port: u16) -> Flow {
        self.flow(proto::UDP, pair, server_port)
    }

    pub fn icmp(&mut self, pair: (Addr, Addr)) -> Flow {
        self.flow(if pair.0.is_v4() { proto::ICMP } else { proto::ICMPV6 }, pair, 0)
    }

    pub fn flow(&mut self, proto: u8, (client, server): (Addr, Addr), server_port: u16) -> Flow {
        let client_port = self.rng.u16(20_000..);
        let ends = Endpoints { client, server, client_port, server_port, proto, zone: 0 };
        Flow::new(ends, self.route, self.now, self.rng.fork(), self.spec.tiny)
    }
}
