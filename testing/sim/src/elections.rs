//! Changes of leader that take longer to show than a seed's storm lasts.

use std::time::Duration;

use seine_cluster::status::Status;

use crate::run::Run;
use crate::scenario::{Feed, Scenario, WARM_UP, keeper};
use crate::site::Site;

#[test]
fn checkpoints_are_taken_though_no_leader_lasts_from_one_to_the_next() {
    let (by_time, _) = through_elections(6_000, u64::MAX);
    let replay = Duration::from_nanos(by_time.horizon_ns - by_time.trimmed_ns);
    assert!(replay < Duration::from_secs(10), "a lost worker would replay {replay:?}");

    // Shards take their turns evenly over a period, whose bytes are thrice those of all checkpoints
    // at its start. So the trim stands where the shard whose turn is next had its first.
    let first_bytes = by_time.journal_bytes / 3;
    let (last, seen) = through_elections(u64::MAX / 1_000_000, first_bytes);
    let at = |bytes| seen.iter().find(|status| status.journal_bytes >= bytes).unwrap();
    let second_bytes = first_bytes.max(3 * at(first_bytes).checkpoint_bytes);
    let share = (last.journal_bytes - first_bytes) as f64 / second_bytes as f64;
    let turns = (0..last.shards).map(|shard| (f64::from(shard) * GOLDEN_RATIO).fract());
    let next_turn = turns.filter(|turn| *turn > share).fold(1.0, f64::min);
    let due = at((next_turn * first_bytes as f64) as u64).horizon_ns;
    let off = Duration::from_nanos(last.trimmed_ns.abs_diff(due));
    assert!(share > 0.5 && off <= ELECTION, "at {share} of the period, the trim is {off:?} off");
    let replay = Duration::from_nanos(last.horizon_ns - last.trimmed_ns);
    assert!(replay < Duration::from_secs(11), "a lost worker would replay {replay:?}");
}

/// So long may a call for checkpoints go unheard.
const ELECTION: Duration = Duration::from_secs(1);
/// Its multiples are the shards' turns in a period.
const GOLDEN_RATIO: f64 = 0.618_033_988_749_895;

/// A live tap may be silent, and then no bytes call for a checkpoint.
fn is_steady(scenario: &Scenario) -> bool {
    scenario.sources[0].feed != Feed::Live
}

/// The last status, and one for each tenth of a second before it.
fn through_elections(after_ms: u64, after_bytes: u64) -> (Status, Vec<Status>) {
    let (mut scenario, rng) = Scenario::long_and_calm(is_steady);
    let tuning = &mut scenario.charter.shape.tuning;
    (tuning.checkpoint_after_ms, tuning.checkpoint_after_bytes) = (after_ms, after_bytes);
    let mut run = Run::new(Site::new(scenario, rng));

    let (mut trimmed, mut seen) = (Vec::new(), Vec::new());
    for tenth in 0..=150 {
        run.wait_until(WARM_UP + Duration::from_millis(100 * tenth), |_| None).unwrap();
        seen.push(run.status());
        if tenth % 30 == 0 {
            trimmed.push(run.status().trimmed_ns);
            run.site.world.kill(run.leader_of("control"));
        }
    }
    // The first period has ended by then.
    assert!(trimmed[2..].is_sorted_by(|a, b| a < b), "a leader trimmed nothing: {trimmed:?}");

    let status = run.status();
    assert!(status.horizon_ns > 0);
    (status, seen)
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
    let totals = |it: &Status| [it.alerts, it.packets.accepted, it.packets.applied];
    let has_less = |run: &Run| {
        std::iter::zip(totals(&run.status()), totals(&before))
            .find(|(now, was)| now < was)
            .map(drop)
    };
    assert!(!run.wait_until(WARM_UP + Duration::from_secs(18), has_less).unwrap());
    let after = run.status();
    assert!(after.named_problems.iter().any(|it| it.kind.name() == "totals_unknown"));
    assert!(after.delay_ms > 5_000 && before.packets.applied > 0);
}

#[test]
fn a_new_leader_does_not_call_the_keepers_down_that_have_elected_it() {
    let has_three = |it: &Scenario| {
        is_steady(it) && it.charter.founders.len() == 3 && it.charter.shape.replicas == 3
    };
    for (nth, (scenario, rng)) in (0..12).zip(Scenario::all_long_and_calm(has_three)) {
        let mut run = Run::new(Site::new(scenario, rng));
        run.wait_until(WARM_UP + Duration::from_millis(1_000 + 83 * nth), |_| None).unwrap();
        let leader = run.leader_of("control");
        run.site.world.processes[leader].paused_until = Duration::from_secs(60);
        let has_no_majority =
            |run: &Run| (run.status().keepers.iter().filter(|it| it.up).count() < 2).then_some(());
        assert!(
            !run.wait_until(run.site.world.now + Duration::from_secs(5), has_no_majority).unwrap(),
            "run {nth}"
        );
    }
}
