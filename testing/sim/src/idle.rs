//! Files and pipes that have nothing to offer, beside a live tap.

use std::time::Duration;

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
fn a_pipe_that_is_quiet_at_first_holds_no_tap_back_and_loses_no_frame() {
    for mut run in beside_a_tap(Feed::Pipe, |all| vec![&all[all.len() * 3 / 4..]]) {
        // Time waits 1.25 s for what tcpdump may hold back, which leaves 0.75 s for all the rest.
        let behind = Vec::from_iter((5..12).map(|second| behind_ms_at(&mut run, second)));
        assert!(behind.iter().all(|ms| (1_250..1_250 + 750).contains(ms)), "{behind:?}");
        let record = run.site.record.clone();
        assert_eq!(outcome(run).0, None);
        assert_eq!(record.lock().sources[1].files[0].refused, 0);
    }
}
