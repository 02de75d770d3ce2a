//! All keepers go back to a copy of their disks, under nodes and a reader that keep running. That
//! loses what was confirmed since, so no seed does it.

use std::time::Duration;

use fastrand::Rng;

use crate::check::check;
use crate::run::Run;
use crate::scenario::{FaultLevel, Feed, Scenario, WARM_UP};
use crate::site::{Job, Site};

/// Those for whom `sleeps` holds miss the restore, and the new log then grows past what they knew.
fn restore((mut scenario, rng): (Scenario, Rng), sleeps: fn(Job) -> bool) {
    scenario.fault_level = FaultLevel::Storm;
    let mut run = Run::new(Site::new(scenario, rng));
    let at = |seconds| WARM_UP + Duration::from_secs(seconds);
    let keepers = run.site.all(|job| matches!(job, Job::Keeper(_)));

    run.wait_until(at(2), |_| None).unwrap();
    let copies =
        Vec::from_iter(keepers.iter().map(|&id| run.site.hardware(id).state().storage.copy()));
    run.wait_until(at(3), |_| None).unwrap();
    let alerts = run.site.record.lock().saved();
    let has_more = |run: &Run| (run.site.record.lock().saved() > alerts).then_some(());
    assert!(run.wait_until(at(12), has_more).unwrap());

    let now = run.site.world.now;
    for id in run.site.running(|job| matches!(job, Job::Keeper(_))) {
        run.site.world.kill(id);
        run.site.down_until[id] = now + Duration::from_secs(2);
    }
    for (&id, copy) in keepers.iter().zip(copies) {
        run.site.hardware(id).state().storage = copy;
    }
    for id in run.site.running(sleeps) {
        run.site.world.processes[id].paused_until = at(24);
    }

    let mut unaware = vec!["start this ingress again", "has stepped back"];
    while !unaware.is_empty() {
        let said = run.wait_until(at(30), |_| None).expect_err("each gives its reason").detail;
        let known = unaware.iter().position(|reason| said.contains(reason)).expect(&said);
        if said.starts_with("follower") {
            run.site.world.kill(run.site.the(Job::Follower));
            let mut record = run.site.record.lock();
            record.violations.retain(|violation| !violation.detail.starts_with("follower"));
            record.alerts.clear();
        } else {
            run.site.record.lock().sources[0].confirmed_batches = 0;
        }
        unaware.remove(known);
    }
    run.converge().unwrap();
    run.audit().unwrap();
    check(&run.site.scenario, &run.site.record.lock()).unwrap();
}

#[test]
fn after_a_restore_the_ingress_and_the_reader_say_so_and_the_workers_go_back() {
    let suits = |scenario: &Scenario| {
        matches!(&scenario.sources[..], [source] if source.feed == Feed::Paced && source.files.len() == 1)
            && scenario.charter.shape.retain_alerts.is_none()
    };
    let sleepers: [fn(Job) -> bool; 3] =
        [|_| false, |job| job == Job::Follower, |job| matches!(job, Job::Worker(1..))];
    for (scenario, sleeps) in Scenario::all_long_and_calm(suits).zip(sleepers.repeat(2)) {
        restore(scenario, sleeps);
    }
}
