//! One keeper takes seconds for each job of a takeover. The others must never wait for that.

use std::time::Duration;

use crate::check::{check, slowest_alert};
use crate::run::Run;
use crate::scenario::{FaultLevel, Scenario, WARM_UP};
use crate::site::{Job, Site};

/// Three keepers, and pieces so small that every state is soon large.
fn start(slow_keeper: usize) -> Run {
    let suits = |s: &Scenario| s.trace.rate > 200 && s.charter.shape.replicas == 3;
    let (mut scenario, rng) = Scenario::long_and_calm(suits);
    (scenario.fault_level, scenario.spare_keepers) = (FaultLevel::OneFault, 0);
    scenario.charter.founders.truncate(3);
    let tuning = &mut scenario.charter.shape.tuning;
    (tuning.transfer_piece_bytes, tuning.snapshot_after_bytes) = (30, 5_000);
    let run = Run::new(Site::new(scenario, rng));
    let slow = run.site.the(Job::Keeper(slow_keeper));
    run.site.hardware(slow).state().job_time = Duration::from_secs(6);
    run
}

/// Freezes a keeper for good, and returns the delay of the slowest alert.
fn freeze(mut run: Run, keeper: usize, at: Duration) -> Duration {
    run.wait_until(at, |_| None).unwrap();
    let frozen = run.site.the(Job::Keeper(keeper));
    run.site.world.processes[frozen].paused_until = Duration::MAX;
    run.converge().and_then(|()| run.audit()).unwrap();
    let record = run.site.record.lock();
    check(&run.site.scenario, &record).unwrap();
    slowest_alert(&run.site.scenario, &record)
}

#[test]
fn alerts_wait_only_for_the_election_when_another_keeper_freezes() {
    for (slow, frozen) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let slowest = freeze(start(slow), frozen, WARM_UP + Duration::from_secs(8));
        assert!(slowest < Duration::from_secs(3), "{slowest:?} with keeper{slow} slow");
    }
}

/// All keepers restart so far into the traffic, and read 140 kB a second. Gives the slowest alert's delay.
fn restart_all(seconds: u64) -> Duration {
    let mut run = start(0);
    let keepers = run.site.all(|job| matches!(job, Job::Keeper(_)));
    keepers.iter().for_each(|&id| run.site.hardware(id).state().job_time = Duration::ZERO);
    run.wait_until(WARM_UP + Duration::from_secs(seconds), |_| None).unwrap();
    for id in keepers {
        run.site.world.kill(id);
        run.site.hardware(id).state().read_time_per_byte = Duration::from_micros(7);
    }
    run.converge().unwrap();
    slowest_alert(&run.site.scenario, &run.site.record.lock())
}

/// A replica reads all that it has before it serves, however much that is.
#[test]
#[should_panic(expected = "a large state")]
fn known_issue_recovery_grows_with_the_state() {
    let [small, large] = [1, 18].map(restart_all);
    assert!(small < Duration::from_secs(15), "{small:?}");
    assert!(large < Duration::from_secs(15), "a large state took {large:?}");
}
