//! Restarts within one boot, beside a member that is dead.

use seine_replica::MemoryDisk;

use crate::harness::{Group, ms};
use crate::scenarios::{assert_recovers, commit, running};

fn gets_a_leader(group: &mut Group) -> bool {
    group.run(ms(5_000));
    group.leader().is_some()
}

#[test]
fn a_majority_goes_on_however_many_of_it_restart() {
    for size in [3, 5] {
        let mut group = running(size);
        (size / 2 + 2..=size).for_each(|id| group.stop(id, ms(25_000)));
        for restarted in [2..=2, 1..=1, 1..=2, 1..=size / 2 + 1] {
            restarted.for_each(|id| group.stop(id, ms(0)));
            assert!(gets_a_leader(&mut group));
            commit(&mut group, 10);
        }
        assert_recovers(group);
    }
}

/// Only members 1 and 2 have the last entry, and both stop.
fn commit_without_the_third(group: &mut Group) {
    group.network.cut_both_ways(3, &[1]);
    commit(group, 10);
    group.stop(1, ms(12_000));
    group.stop(2, ms(0));
}

fn assert_waits_for_the_first(mut group: Group) {
    for _ in 0..2 {
        assert!(!gets_a_leader(&mut group));
        [2, 3].into_iter().for_each(|id| group.stop(id, ms(0)));
    }
    assert_recovers(group);
}

#[test]
fn a_disk_that_lacks_one_entry_of_its_memo_is_not_trusted() {
    let mut group = running(3);
    let old = group.member(2).disk.deep_copy();
    commit_without_the_third(&mut group);
    group.member(2).disk.roll_back(&old);
    assert_waits_for_the_first(group);
}

#[test]
fn a_memo_is_void_once_its_member_has_run_on_another_machine() {
    for witness_restarts in [false, true] {
        let mut group = running(3);
        group.stop(2, ms(0));
        let first_machine = std::mem::replace(&mut group.member(2).disk, MemoryDisk::new());
        assert!(group.converges(ms(5_000)));
        commit_without_the_third(&mut group);
        if witness_restarts {
            group.stop(3, ms(0));
        }
        group.member(2).disk = first_machine;
        assert_waits_for_the_first(group);
    }
}

/// With its memo, member 1 would settle on the first answer of each run, and fail at its next write.
#[test]
fn a_member_with_a_full_disk_stays_to_answer_one_that_has_rebooted() {
    let mut group = running(3);
    group.stop(3, ms(10_000));
    group.member(3).disk.power_loss(0);
    let disk = group.member(1).disk.clone();
    disk.set_limit(Some(disk.used_bytes()));
    [1, 2].into_iter().for_each(|id| group.stop(id, ms(0)));
    group.run(ms(9_000));
    assert_eq!(group.member(1).errors.len(), 1, "it does not wait for the third");
    assert!(gets_a_leader(&mut group));
    disk.set_limit(None);
    assert_recovers(group);
}

#[test]
fn a_majority_goes_on_once_a_full_disk_has_room_again() {
    for full in [1, 2] {
        let mut group = running(3);
        group.stop(3, ms(15_000));
        let disk = group.member(full).disk.clone();
        disk.set_limit(Some(disk.used_bytes()));
        group.propose(1, 100);
        group.run(ms(4_000));
        assert_eq!(group.member(full).errors.len(), 1);
        disk.set_limit(None);
        assert!(gets_a_leader(&mut group));
        commit(&mut group, 10);
        assert_recovers(group);
    }
}

#[test]
fn a_member_that_missed_some_runs_of_another_is_still_its_witness() {
    let mut group = running(3);
    group.network.cut_both_ways(3, &[1, 2]);
    for _ in 0..3 {
        group.stop(1, ms(0));
        assert!(gets_a_leader(&mut group));
        commit(&mut group, 10);
    }
    group.stop(2, ms(12_000));
    group.stop(1, ms(0));
    group.network.heal();
    assert!(gets_a_leader(&mut group));
    assert_recovers(group);
}

/// Member 3 hears each of these runs of member 2, which hears nothing.
fn restart_unsettled(group: &mut Group) {
    group.network.cut.insert((3, 2));
    for _ in 0..3 {
        group.stop(2, ms(0));
        group.run(ms(100));
    }
    group.stop(2, ms(0));
    group.network.cut.remove(&(3, 2));
}

#[test]
fn runs_that_end_before_they_settle_neither_void_a_memo_nor_revive_one() {
    let mut group = running(3);
    group.stop(1, ms(8_000));
    restart_unsettled(&mut group);
    assert!(gets_a_leader(&mut group));

    let mut group = running(3);
    group.stop(2, ms(0));
    let first_machine = std::mem::replace(&mut group.member(2).disk, MemoryDisk::new());
    assert!(group.converges(ms(5_000)));
    commit_without_the_third(&mut group);
    group.member(2).disk = first_machine;
    restart_unsettled(&mut group);
    assert_waits_for_the_first(group);
}

#[test]
fn a_member_that_was_away_at_a_reboot_is_still_a_witness_later() {
    let mut group = running(5);
    group.network.cut_both_ways(5, &[1, 2, 3, 4]);
    group.stop(2, ms(0));
    group.member(2).disk.power_loss(0);
    group.run(ms(3_000));
    group.network.heal();
    group.run(ms(1_000));
    [3, 4].into_iter().for_each(|id| group.stop(id, ms(10_000)));
    group.stop(2, ms(0));
    assert!(gets_a_leader(&mut group));
    commit(&mut group, 10);
    assert_recovers(group);
}

fn replace_the_first(group: &mut Group, size: u64) {
    group.want(&Vec::from_iter(2..=size + 1));
    assert!(group.run_until(ms(5_000), |group| group.finish_move().is_some()));
    group.run(ms(500));
    group.stop(1, ms(600_000));
}

#[test]
fn a_newcomer_is_a_witness_for_a_member_that_was_down_when_it_joined() {
    for size in [3, 5] {
        let mut group = running(size);
        group.stop(2, ms(6_000));
        replace_the_first(&mut group, size);
        (3..3 + size / 2).for_each(|id| group.stop(id, ms(20_000)));
        group.run(ms(6_000));
        assert!(gets_a_leader(&mut group), "{size} members");
        commit(&mut group, 10);
        assert_recovers(group);
    }
}

#[test]
fn a_newcomer_is_no_witness_for_a_memo_that_another_machine_has_outdone() {
    let mut group = running(3);
    group.stop(2, ms(0));
    let first_machine = std::mem::replace(&mut group.member(2).disk, MemoryDisk::new());
    assert!(group.converges(ms(5_000)));
    group.stop(2, ms(6_000));
    group.member(2).disk = first_machine;
    replace_the_first(&mut group, 3);
    group.stop(3, ms(20_000));
    group.run(ms(6_000));
    assert!(!gets_a_leader(&mut group));
    assert_recovers(group);
}

#[test]
fn members_that_reach_only_one_of_them_go_on_after_a_power_loss() {
    for (size, first_rebooted) in [(3, 1), (3, 2), (5, 1), (5, 2)] {
        let mut group = running(size);
        commit(&mut group, 10);
        (3..=size).for_each(|id| group.network.cut_both_ways(id, &Vec::from_iter(2..id)));
        for id in first_rebooted..=size {
            group.stop(id, ms(500 * id));
            group.member(id).disk.power_loss(0);
        }
        assert!(gets_a_leader(&mut group), "{size} members, from {first_rebooted} on");
        commit(&mut group, 10);
        assert_recovers(group);
    }
}

/// Those that have not rebooted still note the others' former lines.
#[test]
fn a_star_goes_on_whichever_of_it_reboot() {
    for (size, rebooted) in [3, 5].into_iter().flat_map(|it| (0..1 << it).map(move |n| (it, n))) {
        let mut group = running(size);
        commit(&mut group, 10);
        (3..=size).for_each(|id| group.network.cut_both_ways(id, &Vec::from_iter(2..id)));
        for id in 1..=size {
            group.stop(id, ms(100 * id));
            if rebooted >> (id - 1) & 1 == 1 {
                group.member(id).disk.power_loss(0);
            }
        }
        assert!(gets_a_leader(&mut group), "{size} members, {rebooted:b}");
        commit(&mut group, 10);
        assert_recovers(group);
    }
}

/// Member 2 starts on a second machine, and knows of member 3 only through member 1.
fn move_beside_a_cut(does_the_third_reboot: bool) -> (Group, MemoryDisk) {
    let mut group = running(3);
    group.network.cut_both_ways(2, &[3]);
    [1, 2].into_iter().for_each(|id| group.stop(id, ms(0)));
    if does_the_third_reboot {
        group.stop(3, ms(0));
        group.member(3).disk.power_loss(0);
    }
    let first_machine = std::mem::replace(&mut group.member(2).disk, MemoryDisk::new());
    assert!(gets_a_leader(&mut group) && !group.status(2).rejoining);
    (group, first_machine)
}

#[test]
fn a_memo_is_void_once_another_machine_has_settled_by_hearsay() {
    for does_the_third_reboot in [false, true] {
        let (mut group, first_machine) = move_beside_a_cut(does_the_third_reboot);
        commit_without_the_third(&mut group);
        group.member(2).disk = first_machine;
        group.network.heal();
        assert_waits_for_the_first(group);
    }
}

#[test]
fn a_newcomer_is_no_witness_for_a_memo_that_hearsay_has_outdone() {
    for does_the_third_reboot in [false, true] {
        let (mut group, first_machine) = move_beside_a_cut(does_the_third_reboot);
        commit(&mut group, 10);
        group.stop(2, ms(6_000));
        group.member(2).disk = first_machine;
        replace_the_first(&mut group, 3);
        group.stop(3, ms(20_000));
        group.run(ms(6_000));
        assert!(!gets_a_leader(&mut group), "the old disk voted");
        assert_recovers(group);
    }
}

/// The first backs only the second, whose former line the third has noted.
#[test]
fn a_star_goes_on_though_a_rebooted_spoke_has_the_longest_log() {
    let mut group = running(3);
    group.want(&[2, 1, 3]);
    assert!(group.run_until(ms(5_000), |group| group.leader() == Some(2)));
    group.network.cut_both_ways(2, &[1, 3]);
    group.propose(2, 10);
    group.run(ms(50));
    for id in [1, 2, 3] {
        group.stop(id, ms(100));
    }
    [1, 2].into_iter().for_each(|id| group.member(id).disk.power_loss(0));
    group.network.heal();
    group.network.cut_both_ways(2, &[3]);
    assert!(gets_a_leader(&mut group));
    assert_recovers(group);
}

/// The others have no memos, and so cannot tell that they never had those entries.
#[test]
fn entries_that_only_a_full_disk_has_are_passed_on() {
    for (size, count) in [(3, 1), (3, 20), (5, 1)] {
        let mut group = running(size);
        group.network.cut_both_ways(1, &Vec::from_iter(2..=size));
        let last = (0..count).filter_map(|_| group.propose(1, 1_000)).last().unwrap();
        group.run(ms(5));
        reboot_with_a_full_disk(&mut group, 1, size);
        assert!(gets_a_leader(&mut group), "{size} {count}");
        assert!(commit(&mut group, 10) > last);
        group.member(1).disk.set_limit(None);
        assert_recovers(group);
    }
}

#[test]
fn also_to_members_whose_own_last_entries_are_of_an_earlier_leader() {
    let mut group = running(3);
    // So the empty member can be given nothing.
    group.compact(2, 4);
    group.network.cut_both_ways(1, &[2, 3]);
    (0..5).for_each(|_| _ = group.propose(1, 10));
    assert!(group.run_until(ms(5_000), |group| group.leader() == Some(2)));
    group.network.cut_both_ways(2, &[1, 3]);
    group.propose(2, 10).unwrap();
    group.run(ms(5));
    group.member(3).disk.roll_back(&MemoryDisk::new());
    reboot_with_a_full_disk(&mut group, 2, 3);
    assert!(gets_a_leader(&mut group));
    commit(&mut group, 10);
    group.member(2).disk.set_limit(None);
    assert_recovers(group);
}

fn reboot_with_a_full_disk(group: &mut Group, full: u64, size: u64) {
    for id in 1..=size {
        group.stop(id, ms(0));
        group.member(id).disk.power_loss(0);
    }
    let disk = &group.member(full).disk;
    disk.set_limit(Some(disk.used_bytes()));
    group.network.heal();
}
