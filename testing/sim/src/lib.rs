//! Runs the real cluster logic on a fake network, disks and clock, and checks its promises.
//!
//! A seed decides everything: the cluster's shape, the traffic, the faults and every delay. So
//! [`simulate`] gives the same [`Outcome`] for it every time. `testing/sim/README.md` has the rest.

#[cfg(test)]
mod ahead;
#[cfg(test)]
mod backups;
#[cfg(test)]
mod bursts;
mod check;
#[cfg(test)]
mod cuts;
#[cfg(test)]
mod elections;
mod faults;
#[cfg(test)]
mod floods;
#[cfg(test)]
mod garbled;
mod history;
#[cfg(test)]
mod idle;
#[cfg(test)]
mod infections;
mod interface;
#[cfg(test)]
mod large_state;
mod lists;
#[cfg(test)]
mod namesakes;
#[cfg(test)]
mod pipes;
#[cfg(test)]
mod recovery;
#[cfg(test)]
mod restores;
mod rules;
mod run;
#[cfg(test)]
mod sample;
mod scenario;
#[cfg(test)]
mod scenes;
#[cfg(test)]
mod shedding;
mod site;
mod slow_shard;
#[cfg(test)]
mod spools;
#[cfg(test)]
mod taps;
mod traffic;
mod users;
mod world;

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use seine_cluster::status::Status;

pub use self::check::{Promise, Violation};
pub use self::run::RESHAPING_SEEDS;
use self::run::Run;
pub use self::scenario::FaultLevel;
use self::scenario::{Feed, Scenario};
use self::site::Site;
pub use self::world::TURN_LABEL;
use self::world::whose_turn;

pub struct Outcome {
    pub seed: u64,
    pub fault_level: FaultLevel,
    pub violation: Option<Violation>,
    /// The scenario, and what happened when.
    pub story: Vec<String>,
    /// The last that control gave.
    pub status: Option<Status>,
    pub slowest_alert: Duration,
    pub virtual_time: Duration,
    /// How often an actor ran.
    pub turns: u64,
    /// Differs if any frame came at another time or with another length.
    pub fingerprint: u32,
}

pub fn simulate(seed: u64) -> Outcome {
    judge(seed, Run::of_seed(seed))
}

/// With `only_taps`, it skips a seed that has no live tap, or an overload.
pub fn simulate_if(seed: u64, only_taps: bool) -> Option<Outcome> {
    let run = Run::of_seed(seed);
    let Scenario { sources, overload, .. } = &*run.site.scenario;
    let has_taps = overload.is_none() && sources.iter().any(|it| it.feed == Feed::Live);
    (has_taps || !only_taps).then(|| judge(seed, run))
}

fn judge(seed: u64, mut run: Run) -> Outcome {
    let verdict = catch_unwind(AssertUnwindSafe(|| {
        let (played, difference) = seine_cluster::comparing_replicas(|| run.play());
        Promise::Alike.holds(difference.is_none(), || format!("they differ at {difference:?}"))?;
        played?;
        if seed.is_multiple_of(4) {
            run.audit_after_a_rest()?;
        }
        check::dates::are_true(&run.site.scenario, &run.site.record.lock())?;
        check::check(&run.site.scenario, &run.site.record.lock())
    }));
    let Site { world, scenario, record, .. } = &run.site;
    let mut record = record.lock();
    let events = record.story.iter().map(|(at, news)| format!("{:7.3} {news}", at.as_secs_f64()));
    Outcome {
        seed,
        fault_level: scenario.fault_level,
        violation: match verdict {
            Ok(verdict) => verdict.err(),
            Err(_) => Some(Promise::NoPanic.broken(format!("in the turn {:?}", whose_turn()))),
        },
        story: std::iter::once(scenario.to_string()).chain(events).collect(),
        slowest_alert: check::slowest_alert(scenario, &record),
        status: record.status.take().map(|(_, status)| status),
        virtual_time: world.now,
        turns: world.turns,
        fingerprint: world.fingerprint(),
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "seed {}: {}", self.seed, self.story.join("\n"))?;
        match &self.violation {
            Some(Violation { promise, detail }) => {
                write!(f, "seed {} BROKE {promise:?}: {detail}", self.seed)
            }
            None => write!(f, "seed {} kept every promise", self.seed),
        }
    }
}
