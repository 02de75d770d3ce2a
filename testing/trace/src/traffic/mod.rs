//! Everything but the planted campaigns, as one set of actors for each route.

mod bulk;
pub mod held;
pub mod hot;
mod lookalikes;
mod noise;
mod passing;
pub mod scanners;

use fastrand::Rng;
use seine_model::{SECOND, Time};

use crate::Spec;
use crate::calendar::{Calendar, Sight};
use crate::chance::hash;
use crate::load::swing;
use crate::scene::{Actor, MILLISECOND, Route, Scene, Slice};

/// No flow opens this close to the end, where its answer would be cut off and it would seem to
/// have failed.
const LAST_CALL: Time = 70 * MILLISECOND;

/// One route and its part of the traffic.
#[derive(Clone, Copy)]
pub struct Lane {
    index: u64,
    count: u64,
    route: Route,
    share: f64,
}

impl Lane {
    /// Each tap has flows of its own, and flows whose replies pass the next tap.
    fn all(spec: &Spec) -> Vec<Self> {
        let weight = |tap: u16| 1.0 + spec.uneven * swing(hash(!spec.seed, tap.into()));
        let total: f64 = (0..spec.taps).map(weight).sum();
        let routes = (0..spec.taps).flat_map(|tap| {
            let (share, next) = (weight(tap) / total, (tap + 1) % spec.taps);
            [([tap, tap], share * (1.0 - spec.asymmetric)), ([tap, next], share * spec.asymmetric)]
        });
        let count = 2 * u64::from(spec.taps);
        routes.zip(0..).map(|((route, share), index)| Self { index, count, route, share }).collect()
    }

    /// A stream of draws for one purpose on this lane.
    fn rng(&self, spec: &Spec, purpose: &str) -> Rng {
        Rng::with_seed(purpose.bytes().map(u64::from).fold(hash(spec.seed, self.index), hash))
    }

    /// Numbers a lane's `nth` flow apart from those of all other lanes.
    fn serial(&self, nth: u64) -> u64 {
        nth * self.count + self.index
    }
}

/// The actors that have packets in sight.
pub fn actors(spec: &Spec, sight: Sight) -> Vec<Box<dyn Actor>> {
    let mut actors: Vec<Box<dyn Actor>> = Vec::new();
    let lanes = Lane::all(spec).into_iter().filter(|lane| lane.share > 0.0).enumerate();
    for (place, lane) in lanes.filter(|(_, lane)| lane.route.iter().any(|&tap| sight.sees(tap))) {
        actors.push(Box::new(bulk::Transfers::mix(spec, lane)));
        actors.push(Box::new(passing::arrivals(spec, lane)));
        hot::add(spec, lane, &mut actors);
        if lookalikes::flows_per_second(spec) > 0 {
            actors.push(Box::new(lookalikes::Lookalikes::new(spec, lane)));
        }
        if spec.scanners > 0 {
            actors.push(Box::new(scanners::arrivals(spec, lane)));
        }
        if spec.flows > 0 {
            actors.push(Box::new(held::HeldFlows::new(spec, lane)));
        }
        if spec.elephant > 0 && place == 0 {
            actors.push(Box::new(bulk::Transfers::elephant(spec, lane)));
        }
    }
    actors
}

/// Plays one flow. It is given a number that no other flow of its kind has.
type Script = fn(&mut Scene, u64);

/// Runs a script at random moments.
struct Arrivals {
    lane: Lane,
    rng: Rng,
    script: Script,
    mean_gap_ns: f64,
    follows_load: bool,
    due: Time,
    until: Time,
    count: u64,
}

impl Arrivals {
    /// `per_second` is over all lanes.
    fn new(spec: &Spec, lane: Lane, purpose: &str, per_second: f64, script: Script) -> Self {
        let mut rng = lane.rng(spec, purpose);
        let mean_gap_ns = SECOND as f64 / (per_second * lane.share);
        let due = (rng.f64() * mean_gap_ns) as Time;
        let until = spec.duration().saturating_sub(LAST_CALL);
        Self { lane, rng, script, mean_gap_ns, follows_load: true, due, until, count: 0 }
    }
}

impl Actor for Arrivals {
    fn play(&mut self, slice: &Slice, out: &mut Calendar) {
        let until = slice.until.min(self.until);
        let gap_ns = self.mean_gap_ns / if self.follows_load { slice.load } else { 1.0 };
        while self.due < until {
            let (spec, route, now) = (slice.spec, self.lane.route, self.due);
            let serial = self.lane.serial(self.count);
            (self.script)(&mut Scene { spec, out, rng: &mut self.rng, route, now }, serial);
            self.count += 1;
            self.due = self.due.saturating_add(random_gap(&mut self.rng, gap_ns));
        }
    }
}

/// The product of two uniform draws is about as bursty as an exponential one.
#[inline]
fn random_gap(rng: &mut Rng, mean_ns: f64) -> Time {
    (4.0 * rng.f64() * rng.f64() * mean_ns + 0.5) as Time
}
