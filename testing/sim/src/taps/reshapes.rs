//! Journals and partitions are replaced under live taps, by rules that would show any lost state.

use std::time::Duration;

use rayon::prelude::*;
use seine_cluster::status::{ReshapeStep, Status};
use seine_cluster::{GroupCount, GroupId, MemoryLimit, Request, Tier};

use super::scouts::{assert_provisional_alerts_are_on_time, count_flows, pause};
use super::waiting::{after, busy_taps, kill, stall};
use super::{FAULT_AT, cut_off, outcome};
use crate::check::{self, Promise};
use crate::run::Run;
use crate::scenario::{FaultLevel, Scenario};
use crate::site::Job;

fn three_taps(seconds: u64, adjust: impl FnOnce(&mut Scenario)) -> Run {
    busy_taps(3, seconds, 100, |it| {
        count_flows(it);
        (it.charter.shape.journals, it.charter.shape.partitions, it.spare_keepers) = (1, 2, 0);
        it.charter.shape.tuning.transfer_piece_bytes = 8_000;
        adjust(it)
    })
}

fn reshape(run: &mut Run, counts: [u16; 2]) {
    let counts = Tier::ALL.into_iter().zip(counts.map(|it| GroupCount(Some(it)))).collect();
    run.site.record.lock().requests.push_back(Request::Reshape(counts));
}

#[track_caller]
fn until(run: &mut Run, holds: impl Fn(Status) -> bool) {
    let deadline = run.site.world.now + Duration::from_secs(30);
    let has_come = run.wait_until(deadline, |run| holds(run.status()).then_some(()));
    assert!(has_come.unwrap(), "{:?}", run.status());
}

#[track_caller]
fn await_counts(run: &mut Run, counts: [u16; 2]) {
    until(run, |it| [it.journals, it.partitions] == counts && it.reshapes.is_empty());
}

#[track_caller]
fn assert_has(run: &Run, counts: [u16; 2]) {
    let status = run.status();
    assert_eq!(([status.journals, status.partitions], status.reshapes), (counts, Vec::new()));
}

/// The saved alerts are those of the wires, and no disk holds a group that has ended.
fn assert_ends_exact(mut run: Run, broken: Option<Promise>) {
    run.converge().unwrap();
    let groups = run.status().groups;
    for keeper in run.site.running(|job| matches!(job, Job::Keeper(_))) {
        for held in run.site.hardware(keeper).state().storage.disks.keys() {
            assert!(groups.iter().any(|group| group.name == held.to_string()), "{held}");
        }
    }
    let (scenario, record) = (run.site.scenario.clone(), run.site.record.clone());
    assert_eq!(outcome(run).0, broken);
    check::alerts_are_those_of_the_wires(&scenario, &record.lock()).unwrap();
}

#[test]
fn alerts_keep_their_second_through_growing_shrinking_and_new_rules_at_any_step() {
    (0..8).into_par_iter().for_each(|nth| {
        let mut run = three_taps(18, |it| it.fault_level = FaultLevel::Calm);
        let mut rules = run.site.scenario.charter.rules.clone();
        for (second, counts) in [(0.0, [3, 4]), (4.0, [2, 1]), (8.0, [1, 5])] {
            reshape(&mut run, counts);
            after(&mut run, second + 0.15 * f64::from(nth));
            rules.files.last_mut().unwrap().1.push('\n');
            run.site.record.lock().requests.push_back(Request::SetRules(rules.clone()));
            after(&mut run, second + 4.0);
            assert_has(&run, counts);
        }
        assert_ends_exact(run, None);
    });
}

/// Each set of machines loses power in a run of its own, which must still come to these counts.
fn assert_outlasts_power_losses(counts: [u16; 2], start: impl Fn() -> Run + Sync) {
    let victims: [fn(Job) -> bool; 3] = [
        |job| job == Job::Keeper(0),
        |job| job == Job::Worker(0),
        |job| matches!(job, Job::Keeper(_) | Job::Worker(_)),
    ];
    victims.into_par_iter().for_each(|is_victim| {
        let mut run = start();
        for id in run.site.running(is_victim) {
            run.site.world.cut_power(id);
            run.site.down_until[id] = run.site.world.now + Duration::from_secs(1);
        }
        await_counts(&mut run, counts);
        assert_ends_exact(run, None);
    });
}

#[test]
fn a_power_loss_at_the_start_or_the_end_costs_only_time() {
    let start = |second| {
        let mut run = three_taps(9, |it| it.sync_time = Duration::from_millis(20));
        reshape(&mut run, [2, 3]);
        after(&mut run, second);
        run
    };
    let mut unharmed = start(0.0);
    await_counts(&mut unharmed, [2, 3]);
    let took = (unharmed.site.world.now - FAULT_AT).as_secs_f64();
    // In between, there is only one cell after another.
    let seconds = (0..6).flat_map(|nth| [0.15 * f64::from(nth), took - 0.1 * f64::from(nth + 1)]);
    (Vec::from_iter(seconds).into_par_iter())
        .for_each(|second| assert_outlasts_power_losses([2, 3], || start(second)));
}

#[test]
fn a_power_loss_while_groups_are_founded_or_copied_costs_only_time() {
    for step in [ReshapeStep::Founding, ReshapeStep::Copying] {
        assert_outlasts_power_losses([2, 3], || {
            // Each step then outlasts the pause between two statuses.
            let mut run = three_taps(9, |it| it.sync_time = Duration::from_millis(40));
            reshape(&mut run, [2, 3]);
            until(&mut run, |status| status.reshapes.iter().any(|it| it.step == step));
            run
        });
    }
}

#[test]
fn batches_that_are_half_copied_outlast_a_power_loss() {
    assert_outlasts_power_losses([2, 2], || {
        // Nothing is trimmed, and the batches go one at a time.
        let mut run = three_taps(12, |it| {
            it.sync_time = Duration::from_millis(8);
            let tuning = &mut it.charter.shape.tuning;
            (tuning.checkpoint_after_ms, tuning.checkpoint_after_bytes) = (600_000, u64::MAX);
            tuning.transfer_piece_bytes = 300;
        });
        after(&mut run, 3.0);
        reshape(&mut run, [2, 2]);
        until(&mut run, |status| status.journals == 2);
        assert_eq!(steps(&run), [ReshapeStep::Retiring]);
        run
    });
}

/// The other taps' batches lie beyond the horizon, so no trimming would empty their journal.
#[test]
fn a_reshape_ends_while_a_tap_is_missing_and_provisional_alerts_go_on() {
    let mut run = three_taps(45, |_| {});
    cut_off(&mut run, |job| job == Job::Feeder(0), 30);
    for (second, counts) in [(14.0, [2, 4]), (21.0, [1, 1])] {
        after(&mut run, second);
        reshape(&mut run, counts);
        after(&mut run, second + 6.0);
        assert_has(&run, counts);
        assert!(stall(&run) > second as u64 && pause(&run) < Duration::from_secs(2));
    }
    assert_provisional_alerts_are_on_time(&run, 24);
    assert_ends_exact(run, Some(Promise::OnTime));
}

fn steps(run: &Run) -> Vec<ReshapeStep> {
    run.status().reshapes.iter().map(|it| it.step).collect()
}

#[test]
fn it_waits_for_a_keeper_that_is_down_and_alerts_do_not() {
    let mut run = three_taps(20, |_| {});
    kill(&mut run, Job::Keeper(2), FAULT_AT + Duration::from_secs(8));
    reshape(&mut run, [2, 3]);
    after(&mut run, 7.0);
    assert_eq!((steps(&run), stall(&run)), (vec![ReshapeStep::NeedsKeepers; 2], 0));
    after(&mut run, 14.0);
    assert_has(&run, [2, 3]);
    assert_ends_exact(run, None);
}

#[test]
fn cells_are_not_copied_to_keepers_that_have_no_room_for_them() {
    let mut run = three_taps(20, |it| it.charter.shape.partitions = 3);
    after(&mut run, 18.0);
    let bytes = run.status().store_state_bytes;
    let mut run = three_taps(20, |it| {
        (it.charter.shape.partitions, it.memory) = (3, Some(MemoryLimit { bytes, shared: false }));
    });
    after(&mut run, 8.0);
    reshape(&mut run, [1, 1]);
    after(&mut run, 10.0);
    assert_eq!(steps(&run), [ReshapeStep::NeedsMemory]);
    reshape(&mut run, [1, 3]);
    after(&mut run, 11.0);
    assert_has(&run, [1, 3]);
}

#[test]
fn journals_are_not_copied_to_disks_that_have_no_room_for_them() {
    let mut run = three_taps(20, |it| it.fault_level = FaultLevel::Storm);
    for id in run.site.running(|job| matches!(job, Job::Worker(_))) {
        run.site.world.processes[id].paused_until = FAULT_AT + Duration::from_secs(12);
    }
    after(&mut run, 8.0);
    let journal = run.status().groups.into_iter().find(|it| it.name == "journal-0").unwrap();
    let leave = |run: &Run, room_bytes| {
        for id in run.site.all(|job| matches!(job, Job::Keeper(_))) {
            run.site.hardware(id).state().room_bytes = room_bytes;
        }
    };
    leave(&run, Some((48 << 20) + journal.disk_bytes));
    after(&mut run, 9.0);
    reshape(&mut run, [2, 2]);
    after(&mut run, 11.0);
    assert_eq!(steps(&run), [ReshapeStep::NeedsDisk]);
    leave(&run, None);
    await_counts(&mut run, [2, 2]);
    assert_ends_exact(run, None);
}

#[test]
fn tiers_follow_new_keepers_unless_they_were_given_numbers() {
    [(&Tier::ALL[..], [3, 4]), (&[Tier::Journals], [3, 2])].into_par_iter().for_each(|case| {
        let mut run = three_taps(80, |it| {
            (it.charter.shape.follows, it.spare_keepers) = (case.0.into(), 3);
            it.fault_level = FaultLevel::Calm;
        });
        for id in run.site.all(|job| matches!(job, Job::Keeper(3..))) {
            run.site.down_until[id] = FAULT_AT;
        }
        after(&mut run, 29.0);
        assert_has(&run, [1, 2]);
        after(&mut run, 45.0);
        await_counts(&mut run, case.1);
        assert_ends_exact(run, None);
    });
}

#[test]
fn tiers_do_not_follow_a_keeper_that_is_only_down() {
    let mut run = three_taps(90, |it| {
        (it.charter.shape.follows, it.spare_keepers) = ([Tier::Partitions].into(), 1);
        (it.charter.shape.partitions, it.charter.shape.tuning.replace_keeper_after_ms) = (1, 3_000);
    });
    let spare = run.site.the(Job::Keeper(3));
    run.site.down_until[spare] = FAULT_AT;
    after(&mut run, 31.0);
    await_counts(&mut run, [1, 3]);
    kill(&mut run, Job::Keeper(3), Duration::MAX);
    after(&mut run, 88.0);
    assert_has(&run, [1, 3]);
}

#[test]
fn more_journals_than_the_keepers_can_hold_are_never_founded() {
    assert!(Tier::Journals.check_fit(1_024, 3, 3).is_err());
    assert!(Tier::Journals.check_fit(1_024, 3, 12).is_ok());
    let mut run =
        three_taps(9, |it| it.memory = Some(MemoryLimit { bytes: 128 << 20, shared: false }));
    reshape(&mut run, [200, 2]);
    after(&mut run, 3.0);
    assert_eq!(steps(&run), [ReshapeStep::NeedsMemory]);
    reshape(&mut run, [8, 2]);
    await_counts(&mut run, [8, 2]);
}

/// A follower reads its log only to build the state.
fn builders_of(run: &Run, partition: u16) -> usize {
    let group = GroupId::Partition(partition);
    let mut keepers = run.site.all(|job| matches!(job, Job::Keeper(_)));
    keepers.retain(|&id| id != run.leader_of(&group.to_string()));
    keepers
        .iter()
        .filter(|&&id| run.site.hardware(id).state().read_bytes.contains_key(&group))
        .count()
}

#[test]
fn only_its_leader_builds_a_new_partition() {
    let mut run = three_taps(20, |it| it.charter.shape.tuning.transfer_piece_bytes = 4_000);
    after(&mut run, 15.0);
    for id in run.site.all(|job| matches!(job, Job::Keeper(_))) {
        run.site.hardware(id).state().job_time = Duration::from_millis(300);
    }
    reshape(&mut run, [1, 1]);
    await_counts(&mut run, [1, 1]);
    assert_eq!(builders_of(&run, 2), 0);
}

#[test]
fn a_follower_that_is_cut_off_builds_the_state_only_with_memory_to_spare() {
    let builders = [1 << 30, 16 << 20].map(|bytes| {
        let mut run = three_taps(20, |it| {
            (it.memory, it.has_runners) = (Some(MemoryLimit { bytes, shared: false }), false);
        });
        after(&mut run, 8.0);
        let keepers = run.site.all(|job| matches!(job, Job::Keeper(_)));
        keepers.iter().for_each(|&id| run.site.hardware(id).state().read_bytes.clear());
        let follower = keepers.into_iter().find(|&id| id != run.leader_of("partition-0")).unwrap();
        let (side, links) = (crate::world::Side::from_iter([follower]), &mut run.site.world.links);
        links.add_fault(side.others(), side, crate::world::LinkFault::Cut, Duration::MAX);
        after(&mut run, 11.0);
        builders_of(&run, 0)
    });
    assert_eq!(builders, [1, 0]);
}

#[test]
fn a_reshape_does_without_a_keeper_whose_disk_is_tight() {
    let mut run =
        three_taps(9, |it| it.charter.founders = (0..5).map(crate::scenario::keeper).collect());
    run.site.hardware(run.site.the(Job::Keeper(4))).state().room_bytes = Some(45 << 20);
    after(&mut run, 1.0);
    reshape(&mut run, [3, 4]);
    await_counts(&mut run, [3, 4]);
}
