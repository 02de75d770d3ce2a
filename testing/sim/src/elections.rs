//! Changes of leader that take longer to show than a seed's storm lasts.

use std::time::Duration;

use crate::run::Run;
use crate::scenario::{Feed, Scenario, WARM_UP};
use crate::site::Site;

#[test]
fn checkpoints_are_taken_though_no_leader_lasts_from_one_to_the_next() {
    let (_, journal_bytes) = replay_after_elections(6_000, u64::MAX);
    for (after_ms, after_bytes) in [(6_000, u64::MAX), (u64::MAX / 1_000_000, journal_bytes / 3)] {
        let (replay, _) = replay_after_elections(after_ms, after_bytes);
        assert!(replay < Duration::from_secs(10), "a lost worker would replay {replay:?}");
    }
}

/// A live tap may be silent, and then no bytes call for a checkpoint.
fn is_steady(scenario: &Scenario) -> bool {
    scenario.sources[0].feed != Feed::Live
}

/// The age of the oldest checkpoint, and the size of all that the journals took.
fn replay_after_elections(after_ms: u64, after_bytes: u64) -> (Duration, u64) {
    let (mut scenario, rng) = Scenario::long_and_calm(is_steady);
    let tuning = &mut scenario.charter.shape.tuning;
    (tuning.checkpoint_after_ms, tuning.checkpoint_after_bytes) = (after_ms, after_bytes);
    let mut run = Run::new(Site::new(scenario, rng));

    for round in 0..6 {
        run.wait_until(WARM_UP + Duration::from_secs(3 * round), |_| None).unwrap();
        run.site.world.kill(run.leader_of("control"));
    }

    let status = run.status();
    assert!(status.horizon_ns > 0);
    (Duration::from_nanos(status.horizon_ns - status.trimmed_ns), status.journal_bytes)
}

#[test]
fn a_store_logs_large_images_with_no_change_of_leader() {
    let (mut scenario, rng) = Scenario::long_and_calm(|scenario| scenario.trace.rate > 200);
    let tuning = &mut scenario.charter.shape.tuning;
    (tuning.transfer_piece_bytes, tuning.snapshot_after_bytes) = (200, 1_000);
    let mut run = Run::new(Site::new(scenario, rng));
    run.wait_until(WARM_UP + Duration::from_secs(5), |_| None).unwrap();
    let first = run.leader_of("partition-0");
    let another_leads = |run: &Run| (run.leader_of("partition-0") != first).then_some(());
    assert!(!run.wait_until(WARM_UP + Duration::from_secs(20), another_leads).unwrap());
}
