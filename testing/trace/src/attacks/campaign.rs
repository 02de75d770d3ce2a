//! One campaign's addresses, timing and expectations.

use std::fmt::Display;
use std::ops::Range;

use fastrand::Rng;
use seine_model::{Addr, Time};

use crate::calendar::Calendar;
use crate::chance::{Chance, hash, scramble};
use crate::flow::Flow;
use crate::hosts::{ATTACKERS, DARK, FOREIGN, HOMES, SHARED, VICTIMS, subnet};
use crate::scene::{MILLISECOND, Scene};
use crate::{Expect, Planted, Spec};

const ID_BITS: u32 = 20;
pub const MAX_CAMPAIGNS: u64 = 1 << ID_BITS;

pub struct Campaign<'a> {
    pub out: &'a mut Calendar,
    pub rng: Rng,
    pub planted: Vec<Planted>,
    /// No other campaign of the trace has it.
    pub id: u64,
    pub span: Range<Time>,
    pub v6: bool,
    /// Among those of the operator's hosts, of which there are under 256.
    pub place: u64,
    spec: &'a Spec,
    name: &'static str,
    next_port: u16,
}

impl<'a> Campaign<'a> {
    pub fn new(
        spec: &'a Spec,
        out: &'a mut Calendar,
        number: u64,
        name: &'static str,
        span: Range<Time>,
    ) -> Self {
        let id = scramble(number, ID_BITS, hash(spec.seed, 0));
        let mut rng = Rng::with_seed(hash(id, spec.seed));
        let (v6, next_port) = (rng.chance(spec.ipv6), rng.u16(20_000..30_000));
        Self { out, rng, planted: Vec::new(), id, span, spec, name, v6, place: 0, next_port }
    }

    /// One of up to 254 clients in the campaign's own subnet.
    pub fn attacker(&self, nth: usize) -> Addr {
        ATTACKERS.at_site(self.id, nth as u64, self.v6)
    }

    /// The attackers' /24 or /64, as a subject names it.
    pub fn subnet(&self) -> String {
        Self::subnet_of(self.attacker(0))
    }

    pub fn subnet_of(host: Addr) -> String {
        format!("{}/{}", subnet(host), if host.is_v4() { 24 } else { 64 })
    }

    /// One of up to 254 of the operator's hosts.
    pub fn home(&self, nth: usize) -> Addr {
        HOMES.nth((self.place << 8) + 1 + nth as u64, self.v6)
    }

    /// It makes the campaign one of IPv4.
    pub fn nat_address(&mut self) -> Addr {
        self.v6 = false;
        SHARED.nth(self.place, false)
    }

    /// One of up to 256 hosts, each in a subnet of its own, that no other campaign uses.
    pub fn far_peer(&self, nth: usize) -> Addr {
        FOREIGN.nth(self.place << 16 | (nth as u64) << 8 | 1, self.v6)
    }

    /// Neighbours of the first of those.
    pub fn near_peers<const COUNT: usize>(&self) -> [Addr; COUNT] {
        std::array::from_fn(|nth| FOREIGN.nth((self.place << 16) + 2 + nth as u64, self.v6))
    }

    pub fn shorten(&mut self, longest: Time) {
        self.span.end = self.span.end.min(self.span.start + longest);
    }

    /// A client in one of many /64s of the attackers' /48.
    pub fn attacker_in_site(&self, nth: usize) -> Addr {
        Addr(self.attacker(0).0 | (nth as u128 + 1) << 68)
    }

    /// That /48, as a subject names it.
    pub fn site(&self) -> String {
        format!("{}/48", Addr(self.attacker(0).0 >> 80 << 80))
    }

    /// The campaign's own server.
    pub fn victim(&self) -> Addr {
        VICTIMS.nth(self.id << 4 | 1, self.v6)
    }

    /// One of a run of addresses that no rule's subject names alone.
    pub fn target(&self, nth: usize) -> Addr {
        DARK.nth((hash(self.id, 1) >> 8) + nth as u64, self.v6)
    }

    /// A moment for step `nth` of `steps`. Steps are in order, and spread over the span.
    pub fn moment(&mut self, nth: usize, steps: usize) -> Time {
        let step_ns = (self.span.end - self.span.start) / steps as Time;
        self.span.start + nth as Time * step_ns + self.rng.u64(..=step_ns / 2)
    }

    /// Opens a flow through any tap, on a port of its own and a short path.
    pub fn flow(&mut self, now: Time, open: impl FnOnce(&mut Scene) -> Flow) -> Flow {
        let (spec, tap) = (self.spec, self.rng.u16(..self.spec.taps));
        let route = [tap, (tap + u16::from(self.rng.chance(spec.asymmetric))) % spec.taps];
        let mut flow = open(&mut Scene { spec, out: self.out, rng: &mut self.rng, route, now });
        flow.delay_ns = flow.rng.u64(MILLISECOND..3 * MILLISECOND);
        flow.ends.client_port = self.next_port;
        self.next_port += 1;
        flow
    }

    /// Notes what a rule must do, given the times of the events that each add one to its count.
    pub fn expect(&mut self, rule: &str, subject: impl Display, threshold: usize, times: &[Time]) {
        let mut times = times.to_vec();
        times.sort_unstable();
        let expect = match times.get(threshold - 1).map(|time| self.spec.start_time() + time) {
            None => Expect::Never,
            Some(time_ns) if times.len() == threshold => Expect::Once { time_ns },
            Some(time_ns) => Expect::From { time_ns },
        };
        let (campaign, subject) = (self.name.into(), subject.to_string());
        self.planted.push(Planted { campaign, rule: rule.into(), subject, expect });
    }

    /// Notes that a rule must fire at a time that the plan leaves open, or never.
    pub fn expect_sometime(&mut self, rule: &str, subject: impl Display, fires: bool) {
        let (campaign, subject) = (self.name.into(), subject.to_string());
        let expect = if fires { Expect::Sometime } else { Expect::Never };
        self.planted.push(Planted { campaign, rule: rule.into(), subject, expect });
    }

    /// Notes that a rule must fire at a time, or never.
    pub fn expect_at(&mut self, rule: &str, subject: impl Display, time: Option<Time>) {
        self.expect(rule, subject, 1, time.as_slice());
    }
}
