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

fn outage_that_sets_clocks(count: u32, error_s: i64) -> Run {
    let mut run = taps(count, SECONDS, |_| {});
    for id in run.site.all(|job| matches!(job, Job::Keeper(_))) {
        run.site.world.processes[id].wall_error_ns = error_s * SECOND as i64;
        let keeper = run.site.jobs[id];
        kill(&mut run, keeper, FAULT_AT + OUTAGE);
    }
    run
}

#[test]
fn keepers_that_return_with_slow_clocks_go_on_from_the_spool_of_a_restarted_ingress() {
    assert_keeps_its_spool(outage_that_sets_clocks(1, -8));
}

/// With the keepers' power it loses its own, and so has no spool. Later it has one.
#[test]
fn keepers_that_return_with_slow_clocks_go_on_from_a_rebooted_ingress() {
    for reboot_at in [0.0, 5.0] {
        let lost = [0, -8].map(|error_s| {
            let mut run = outage_that_sets_clocks(1, error_s);
            after(&mut run, reboot_at);
            run.site.world.cut_power(run.site.the(Job::Feeder(0)));
            run.site.scenario.sources[0].files[0].len() as u64 - receipts(run)[0].accepted
        });
        assert!(lost[1] <= lost[0] * 3 / 2, "{lost:?} after {reboot_at} s");
    }
}

#[test]
fn a_reboot_under_slow_clocks_lists_its_whole_gap() {
    for step in 0..20 {
        let mut run = outage_that_sets_clocks(1, -8);
        after(&mut run, 4.0 + f64::from(step) / 10.0);
        run.site.world.cut_power(run.site.the(Job::Feeder(0)));
        receipts(run);
    }
}

/// How often a tap was blind until it had ended, and how far their time has gained on the wire's.
/// After the traffic, a status that has yet to show that end can have an ingress started again.
fn leap_forward(error_s: i64) -> (usize, u64) {
    let mut run = outage_that_sets_clocks(2, error_s);
    after(&mut run, 13.5);
    let gained =
        (run.status().sources[0].promised_ns + SECOND).saturating_sub(run.site.world.wall());
    run.site.record.lock().keeper_clocks_were_set = true;
    run.site.record.lock().clocks_were_set = true;
    let (record, wire_end) = (run.site.record.clone(), run.site.scenario.traffic_end());
    let (wire_end, receipts) = (run.site.scenario.wall(wire_end), receipts(run));
    let record = record.lock();
    let blind = receipts.iter().zip(&record.sources).map(|(receipt, source)| {
        let ended = source.tap.stopped_at.unwrap().max(wire_end);
        receipt.blind_spots.iter().filter(|spot| spot.from_ns < ended).count()
    });
    (blind.sum(), gained / SECOND)
}

#[test]
fn taps_catch_up_with_clocks_that_have_leapt_and_are_never_blind() {
    for error_s in [1, 5, 55, 600, 31_536_000] {
        assert!(matches!(leap_forward(error_s), (0, 0 | 1)), "{error_s}");
    }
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
