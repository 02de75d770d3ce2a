//! Changes of leader that take longer to show than a seed's storm lasts.

use std::time::Duration;

use crate::run::Run;
use crate::scenario::{Feed, Scenario, WARM_UP, keeper};
use crate::site::Site;

#[test]
fn checkpoints_are_taken_though_no_leader_lasts_from_one_to_the_next() {
    let (replay, journal_bytes) = replay_after_elections(6_000, u64::MAX);
    assert!(replay < Duration::from_secs(10), "a lost worker would replay {replay:?}");
    // A period in bytes grows with the checkpoints, and the second takes this long.
    let (replay, _) = replay_after_elections(u64::MAX / 1_000_000, journal_bytes / 3);
    assert!(replay < Duration::from_secs(12), "a lost worker would replay {replay:?}");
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

    let mut trimmed = Vec::new();
    for round in 0..6 {
        run.wait_until(WARM_UP + Duration::from_secs(3 * round), |_| None).unwrap();
        trimmed.push(run.status().trimmed_ns);
        run.site.world.kill(run.leader_of("control"));
    }
    // The first period has ended by then.
    assert!(trimmed[2..].is_sorted_by(|a, b| a < b), "a leader trimmed nothing: {trimmed:?}");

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

#[test]
fn a_new_leader_shows_no_delay_that_alerts_did_not_have() {
    let (scenario, rng) = Scenario::long_and_calm(|it| it.sources[0].feed == Feed::Paced);
    let mut run = Run::new(Site::new(scenario, rng));
    run.wait_until(WARM_UP + Duration::from_secs(12), |_| None).unwrap();
    run.site.world.kill(run.leader_of("control"));
    let is_late = |run: &Run| (run.status().delay_ms > 3_000).then_some(());
    assert!(!run.wait_until(WARM_UP + Duration::from_secs(18), is_late).unwrap());
}

#[test]
fn a_new_leader_has_the_totals_though_the_store_is_away() {
    let (mut scenario, rng) = Scenario::long_and_calm(|it| it.sources[0].feed == Feed::Live);
    (scenario.charter.founders, scenario.charter.shape.replicas) =
        ((0..7).map(keeper).collect(), 3);
    let mut run = Run::new(Site::new(scenario, rng));
    run.wait_until(WARM_UP + Duration::from_secs(8), |_| None).unwrap();
    let before = run.status();
    run.wait_until(WARM_UP + Duration::from_secs(9), |_| None).unwrap();
    let members = |name| &before.groups.iter().find(|group| group.name == name).unwrap().members;
    let mut away = members("central").clone();
    away.sort_by_key(|name| members("control").contains(name));
    for (names, until_s) in [(&members("control")[..], 12), (&away[..2], 60)] {
        for name in names {
            let id = run.site.world.find(name).unwrap();
            run.site.world.processes[id].paused_until = WARM_UP + Duration::from_secs(until_s);
        }
    }
    run.wait_until(WARM_UP + Duration::from_secs(18), |_| None).unwrap();
    let after = run.status();
    assert!(after.named_problems.iter().any(|it| it.kind.name() == "totals_unknown"));
    assert!(after.alerts >= before.alerts && after.packets.applied >= before.packets.applied);
    assert!(after.delay_ms > 5_000 && before.packets.applied > 0);
}
