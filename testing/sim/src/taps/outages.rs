//! An ingress that starts in an outage dates its spool by the first time that control tells it.

use std::time::Duration;

use rayon::prelude::*;
use seine_model::SECOND;

use super::waiting::{after, kill, receipts, taps};
use super::{FAULT_AT, cut};
use crate::run::Run;
use crate::site::Job;
use crate::world::{LinkFault, Side};

const SECONDS: u64 = 16;
const OUTAGE: Duration = Duration::from_secs(8);

/// The ingress crashes in the outage. That costs less than a second's frames, which are counted.
fn assert_keeps_its_spool(mut run: Run) {
    after(&mut run, 5.0);
    kill(&mut run, Job::Feeder(0), Duration::ZERO);
    let frames = run.site.scenario.sources[0].files[0].len() as u64;
    let receipt = receipts(run).remove(0);
    let is_kept = receipt.accepted + receipt.missed == frames && receipt.missed < frames / SECONDS;
    assert!(is_kept, "frames are lost: {receipt:?}");
}

/// Their watches are as old as the outage, and the search for a new leader can send them twice.
#[test]
fn watches_that_reach_a_new_leader_twice_do_not_set_time_back() {
    (0..12).into_par_iter().for_each(|step| {
        let mut run = taps(1, SECONDS, |_| {});
        let keepers = run.site.all(|job| matches!(job, Job::Keeper(_)));
        let (side, back_at) = (Side::from_iter(keepers.clone()), FAULT_AT + OUTAGE);
        let echo = LinkFault::Echo { delay: Duration::from_millis(20 + step * 5) };
        run.site.world.links.add_fault(side, side, echo, back_at + Duration::from_secs(4));
        keepers.into_iter().for_each(|id| cut(&mut run, [id], back_at));
        assert_keeps_its_spool(run);
    });
}

fn outage_that_sets_clocks_back() -> Run {
    let mut run = taps(1, SECONDS, |_| {});
    for id in run.site.all(|job| matches!(job, Job::Keeper(_))) {
        run.site.world.processes[id].wall_error_ns = -8 * SECOND as i64;
        let keeper = run.site.jobs[id];
        kill(&mut run, keeper, FAULT_AT + OUTAGE);
    }
    run
}

#[test]
fn keepers_that_return_with_slow_clocks_go_on_from_the_spool_of_a_restarted_ingress() {
    assert_keeps_its_spool(outage_that_sets_clocks_back());
}

#[test]
#[should_panic(expected = "RefusalsCounted")]
fn known_issue_keepers_that_return_with_slow_clocks_misdate_a_rebooted_ingress() {
    let mut run = outage_that_sets_clocks_back();
    after(&mut run, 5.0);
    run.site.world.cut_power(run.site.the(Job::Feeder(0)));
    receipts(run);
}

/// So the lead over slow clocks cannot simply be kept for an ingress that is no witness.
#[test]
fn clocks_that_are_put_right_in_an_outage_throw_no_restarted_ingress_ahead() {
    let mut run = taps(1, SECONDS, |_| {});
    for (at, error_s) in [(0, -1_800), (6, 0)] {
        after(&mut run, at as f64);
        for id in run.site.all(|job| matches!(job, Job::Keeper(_))) {
            run.site.world.processes[id].wall_error_ns = error_s * SECOND as i64;
            let keeper = run.site.jobs[id];
            kill(&mut run, keeper, FAULT_AT + Duration::from_secs(at + 1));
        }
    }
    kill(&mut run, Job::Feeder(0), Duration::ZERO);
    after(&mut run, 13.0);
    let off_by = run.status().sources[0].end_ns.abs_diff(run.site.world.wall());
    assert!(off_by < 2 * SECOND, "{off_by} ns");
}
