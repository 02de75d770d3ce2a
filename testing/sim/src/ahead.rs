//! A file whose frames lie ahead of another's, and so wait in the journal.

use std::time::Duration;

use seine_cluster::GroupId;
use seine_model::SECOND;

use crate::check::check;
use crate::run::Run;
use crate::scenario::{FaultLevel, Feed, Scenario, Source};
use crate::site::{Job, Site};
use crate::traffic::Captured;

/// A paced file, and beside it a short one that jumps an hour ahead after so many frames.
fn runs(frames_before_jump: usize, fault_level: FaultLevel) -> impl Iterator<Item = Run> {
    let suits = |scenario: &Scenario| {
        let is_file = |source: &Source| source.feed != Feed::Live;
        scenario.sources.len() == 2
            && scenario.sources.iter().all(is_file)
            && scenario.trace.rate > 150
    };
    Scenario::all_long_and_calm(suits).take(3).map(move |(mut scenario, rng)| {
        let jump = |nth| if nth < frames_before_jump { 0 } else { 3_600 * SECOND };
        let restamp = |(nth, frame): (usize, &Captured)| frame.at(frame.due() + jump(nth));
        let [long, short] = &mut scenario.sources[..] else { unreachable!() };
        (long.feed, long.files) = (Feed::Paced, vec![long.files.concat().into()]);
        let frames = short.files[0].iter().take(80).enumerate().map(restamp).collect();
        (short.feed, short.files) = (Feed::File, vec![frames]);
        scenario.fault_level = fault_level;
        let shape = &mut scenario.charter.shape;
        shape.journals = 1;
        let tuning = &mut shape.tuning;
        (tuning.checkpoint_after_bytes, tuning.checkpoint_after_ms) = (5_000, 500);
        (tuning.snapshot_after_bytes, tuning.log_file_bytes) = (2_000, 4_000);
        tuning.batch_bytes = 500;
        Run::new(Site::new(scenario, rng))
    })
}

/// The most that any keeper holds of the journal at this tenth of a second.
fn journal_bytes_at(run: &mut Run, tenth: u64) -> u64 {
    run.wait_until(Duration::from_millis(100 * tenth), |_| None).unwrap();
    let held = |keeper| {
        let hardware = run.site.hardware(keeper);
        let disks = &hardware.state().storage.disks;
        disks.get(&GroupId::Journal(0)).map_or(0, |disk| disk.used_bytes())
    };
    run.site.running(|job| matches!(job, Job::Keeper(_))).into_iter().map(held).max().unwrap()
}

#[test]
fn a_file_that_is_ahead_lets_the_journal_be_trimmed_and_outlasts_a_blackout() {
    for mut run in [0, 20].into_iter().flat_map(|before| runs(before, FaultLevel::OneFault)) {
        // It is trimmed in steps, so single readings would differ by their place between two.
        let [early, late] = [40..100, 140..200]
            .map(|tenths| Vec::from_iter(tenths.map(|it| journal_bytes_at(&mut run, it))));
        let [sums, peaks] = [|a, b| a + b, u64::max]
            .map(|join| [&early, &late].map(|all| all.iter().copied().fold(0, join)));
        let is_level = sums[1] < sums[0] * 4 / 3 && peaks[1] < peaks[0] * 3 / 2;
        assert!(is_level, "the journal grew from {early:?} to {late:?} bytes");
        // The log's start is gone, so the waiting frames must come from their copies.
        for node in run.site.running(|job| matches!(job, Job::Keeper(_) | Job::Worker(_))) {
            run.site.world.cut_power(node);
        }
        run.converge().and_then(|()| run.audit()).unwrap();
        assert_eq!(check(&run.site.scenario, &run.site.record.lock()).err(), None);
    }
}

#[test]
fn a_file_that_is_ahead_loses_nothing_in_a_storm() {
    for mut run in [0, 20].into_iter().flat_map(|before| runs(before, FaultLevel::Storm)) {
        run.play().unwrap();
        assert_eq!(check(&run.site.scenario, &run.site.record.lock()).err(), None);
    }
}
