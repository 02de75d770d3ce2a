//! Files and pipes that have nothing to offer, beside a live tap.

use std::time::Duration;

use seine_cluster::status::Problem;
use seine_cluster::status::ProblemKind::SourceBehind;
use seine_model::SECOND;

use crate::check::Promise;
use crate::run::Run;
use crate::scenario::{FaultLevel, Feed, Scenario, Source, WARM_UP};
use crate::site::{Job, Site};
use crate::taps::outcome;
use crate::traffic::Captured;

/// Calm runs in which the second tap is fed in another way, from the files that `split` makes of it.
fn beside_a_tap(
    feed: Feed,
    split: fn(&[Captured]) -> Vec<&[Captured]>,
) -> impl Iterator<Item = Run> {
    let suits = |scenario: &Scenario| {
        let is_busy_tap =
            |source: &Source| source.feed == Feed::Live && source.files[0].len() > 1_500;
        scenario.sources.len() == 2 && scenario.sources.iter().all(is_busy_tap)
    };
    Scenario::all_long_and_calm(suits).take(2).map(move |(mut scenario, rng)| {
        let source = &mut scenario.sources[1];
        let frames: Vec<_> = source.files[0].iter().map(|frame| frame.at(frame.due())).collect();
        (source.feed, source.has_standby) = (feed, false);
        source.files = split(&frames).into_iter().map(Into::into).collect();
        scenario.fault_level = FaultLevel::OneFault;
        Run::new(Site::new(scenario, rng))
    })
}

/// Runs to this second, and says how far the saved alerts are then behind.
fn behind_ms_at(run: &mut Run, second: u64) -> u64 {
    run.wait_until(Duration::from_secs(second), |_| None).unwrap();
    run.site.world.wall().saturating_sub(run.status().saved_ns) / 1_000_000
}

#[test]
fn a_source_that_waits_for_its_next_file_holds_no_tap_back() {
    for mut run in beside_a_tap(Feed::Paced, |all| vec![&all[..50], &all[50..]]) {
        run.wait_until(WARM_UP, |_| None).unwrap();
        let feeder = run.site.the(Job::Feeder(1));
        run.site.down_until[feeder] = Duration::from_secs(12);
        assert!((6..12).all(|second| behind_ms_at(&mut run, second) < 1_000));
        assert_eq!(outcome(run), (None, 0));
    }
}

#[test]
fn a_pipe_that_is_quiet_at_first_is_waited_for_and_named_and_loses_no_frame() {
    for mut run in beside_a_tap(Feed::Pipe, |all| vec![&all[all.len() * 3 / 4..]]) {
        let name = run.site.scenario.sources[1].name.clone();
        for second in 5..12 {
            run.wait_until(Duration::from_secs(second), |_| None).unwrap();
            let problems = run.status().named_problems;
            let is_named = |it: &Problem| it.kind == SourceBehind && it.text.contains(&name);
            assert!(problems.iter().any(is_named), "{problems:?}");
        }
        // Its alerts are the reference's, and only late.
        let record = run.site.record.clone();
        assert!(matches!(outcome(run).0, None | Some(Promise::OnTime)));
        assert_eq!(record.lock().sources[1].files[0].refused, 0);
    }
}

/// Its next ingress would have to date its frames late.
#[test]
fn a_file_from_the_future_does_not_draw_time_ahead_while_a_tap_is_stopped() {
    for mut run in beside_a_tap(Feed::File, |all| vec![&all[..1], &all[all.len() * 3 / 4..]]) {
        let [tap, file] = [0, 1].map(|source| run.site.the(Job::Feeder(source)));
        run.wait_until(WARM_UP, |_| None).unwrap();
        run.site.down_until[file] = Duration::from_secs(7);
        run.wait_until(Duration::from_secs(3), |_| None).unwrap();
        for id in run.site.all(|job| job == Job::Feeder(0)) {
            run.site.down_until[id] = Duration::MAX;
        }
        run.site
            .running(|job| job == Job::Feeder(0))
            .into_iter()
            .for_each(|id| run.site.world.stop(id));
        run.wait_until(Duration::from_secs(13), |_| None).unwrap();
        let (status, wall) = (run.status(), run.site.world.wall());
        assert!(status.sources.iter().all(|it| it.standing.is_sealed()), "{status:?}");
        assert!(status.sources.iter().any(|it| it.end_ns > wall + 5 * SECOND));
        assert!(status.horizon_ns <= wall, "{} ns ahead", status.horizon_ns - wall);
        run.site.down_until[tap] = Duration::ZERO;
        run.wait_until(Duration::from_secs(16), |_| None).unwrap();
        let tap = run.status().sources.into_iter().find(|it| it.live).unwrap();
        assert!(tap.is_open_tap() && tap.clock_offset_ns == 0 && tap.refused == 0, "{tap:?}");
    }
}
