use seine_cluster::{Claim, CopyMark, GroupId, Tuning};
use seine_replica::{Disk, MemoryDisk};

use super::*;
use crate::check::check;
use crate::scenario::{FaultLevel, Scenario, keeper};
use crate::site::Site;
use crate::world::Storage;

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Its founders have saved some alerts, and no spare has been added.
fn founded(replicas: u8, spares: usize) -> Run {
    founded_with(replicas, spares, |_| {})
}

fn founded_with(replicas: u8, spares: usize, tune: fn(&mut Tuning)) -> Run {
    let (mut scenario, rng) = Scenario::long_and_calm(|scenario| {
        scenario.charter.shape.retain_alerts.is_none() && scenario.trace.rate < 150
    });
    (scenario.fault_level, scenario.spare_keepers) = (FaultLevel::Storm, spares);
    scenario.charter.founders = (0..replicas.into()).map(keeper).collect();
    scenario.charter.shape.replicas = replicas;
    tune(&mut scenario.charter.shape.tuning);
    let mut run = Run::new(Site::new(scenario, rng));
    run.converge().unwrap();
    assert!(run.status().alerts > 0);
    run
}

/// Every group has left the founders, who are retired.
fn moved(replicas: u8) -> (Run, Vec<ProcessId>) {
    let mut run = founded(replicas, replicas.into());
    let founders = run.members("control");
    run.grow().unwrap();
    run.retire(&founders);
    run.wait_for_moves().unwrap();
    wait(&mut run, 2);
    assert!(founders.iter().all(|&id| copies(&run, id).is_empty()));
    (run, founders)
}

fn copies(run: &Run, keeper: ProcessId) -> Vec<GroupId> {
    run.site.hardware(keeper).state().storage.disks.keys().copied().collect()
}

fn wait(run: &mut Run, time: u64) {
    run.wait_until(run.site.world.now + seconds(time), |_| None).unwrap();
}

fn wipe(run: &mut Run, keepers: &[ProcessId]) {
    for &id in keepers {
        run.site.world.kill(id);
        run.site.hardware(id).state().storage = Storage::default();
    }
}

fn assert_nothing_lost(mut run: Run) {
    run.heal_now();
    run.converge().and_then(|()| run.audit()).unwrap();
    check(&run.site.scenario, &run.site.record.lock()).unwrap();
}

/// The alert log is on keepers that hold no replica of control.
fn apart_from_control(replicas: u8) -> (Run, Vec<ProcessId>) {
    let mut run = founded(replicas, 3 * usize::from(replicas));
    run.grow().unwrap();
    let holders = run.members("alert-log");
    assert!(holders.iter().all(|&id| id >= replicas.into()), "it has not left its founders");
    let shared = run.members("control").into_iter().filter(|id| holders.contains(id));
    assert!(shared.count() <= usize::from(replicas / 2));
    (run, holders)
}

#[test]
fn a_group_whose_keepers_are_all_away_for_minutes_stays_with_them() {
    for replicas in [1, 3] {
        let (mut run, holders) = apart_from_control(replicas);
        holders.iter().for_each(|&id| run.site.world.kill(id));
        holders.iter().for_each(|&id| run.site.down_until[id] = run.site.world.now + seconds(180));
        wait(&mut run, 179);
        assert_eq!(run.members("alert-log"), holders);
        wait(&mut run, 30);
        assert_nothing_lost(run);
    }
}

#[test]
fn a_group_that_has_lost_every_disk_has_no_leader_rather_than_an_empty_log() {
    let mut run = founded(1, 3);
    run.grow().unwrap();
    let founder = run.site.the(Job::Keeper(0));
    let group = copies(&run, founder).into_iter().find(|group| *group != GroupId::Control).unwrap();
    run.site.world.kill(founder);
    run.site.hardware(founder).state().storage.disks.remove(&group);
    wait(&mut run, 20);
    let mut groups = run.status().groups;
    groups.retain(|it| it.leader.is_none());
    assert_eq!(Vec::from_iter(groups.into_iter().map(|it| it.name)), [group.to_string()]);
}

#[test]
fn founders_that_all_return_empty_join_the_cluster_that_has_left_them() {
    for replicas in [1, 3] {
        let (mut run, founders) = moved(replicas);
        wipe(&mut run, &founders);
        let founds = |run: &Run| founders.iter().find(|&&id| !copies(run, id).is_empty()).map(drop);
        assert!(!run.wait_until(run.site.world.now + seconds(10), founds).unwrap());
        assert_nothing_lost(run);
    }
}

/// Returns whether they have founded anything by the end of the cut.
fn return_empty_and_cut_off(run: &mut Run, founders: &[ProcessId]) -> bool {
    let (side, until) =
        (Side::from_iter(founders.iter().copied()), run.site.world.now + seconds(10));
    run.site.world.links.add_fault(side, side.others(), LinkFault::Cut, until);
    run.site.world.links.add_fault(side.others(), side, LinkFault::Cut, until);
    wipe(run, founders);
    wait(run, 9);
    founders.iter().any(|&id| !copies(run, id).is_empty())
}

#[test]
fn empty_founders_that_hear_from_no_later_keeper_wait_for_them() {
    for replicas in [1, 3] {
        let (mut run, founders) = moved(replicas);
        assert!(!return_empty_and_cut_off(&mut run, &founders), "they founded a second cluster");
        wait(&mut run, 10);
        assert_nothing_lost(run);
    }
}

#[test]
fn a_founder_that_first_starts_at_another_address_gets_its_order() {
    let (scenario, rng) = Scenario::long_and_calm(|it| it.charter.founders.len() == 3);
    let mut run = Run::new(Site::new(scenario, rng));
    let moved = run.site.the(Job::Keeper(1));
    run.site.vacate(moved);
    let is_founded = |run: &Run| run.site.record.lock().is_founded.then_some(());
    assert!(run.wait_until(seconds(10), is_founded).unwrap());
}

/// The operator orders a founding, as `--again` does.
fn found_again(run: &mut Run) {
    run.site.world.kill(run.site.the(Job::Administrator));
    let mut record = run.site.record.lock();
    // Its status would say that the totals have stepped back.
    (record.is_founded, record.status) = (false, None);
}

#[test]
fn empty_founders_start_over_only_when_ordered_and_not_while_a_later_keeper_shows_data() {
    for is_ordered_first in [false, true] {
        let mut run = founded(3, 1);
        let (founders, later) = (run.members("control"), [run.site.the(Job::Keeper(3))]);
        run.grow().unwrap();
        // They would say that the log has stepped back.
        let users = run.site.all(|job| !matches!(job, Job::Keeper(_) | Job::Administrator));
        stop(&mut run, &[&founders[..], &users].concat());
        wait(&mut run, 2);
        run.site.record.lock().status = None;
        wipe(&mut run, &founders);
        resume(&mut run, &founders, 0);
        wait(&mut run, 3);
        stop(&mut run, &later);
        let founds = |run: &Run| (copies(run, founders[0]).len() > 1).then_some(());
        if is_ordered_first {
            found_again(&mut run);
        }
        assert!(!run.wait_until(run.site.world.now + seconds(20), founds).unwrap());
        wipe(&mut run, &later);
        resume(&mut run, &later, 0);
        if !is_ordered_first {
            assert!(!run.wait_until(run.site.world.now + seconds(20), founds).unwrap());
            found_again(&mut run);
        }
        assert!(run.wait_until(run.site.world.now + seconds(5), founds).unwrap());
    }
}

/// Two later keepers need one founder for their quorum. While they are down, the founders and the
/// operator's machine are rebuilt, and a source asks to join.
#[test]
fn rebuilt_founders_take_no_source_and_join_the_later_keepers_once_those_return() {
    let mut run = founded(3, 2);
    let (founders, later) =
        (run.members("control"), run.site.all(|job| matches!(job, Job::Keeper(3..))));
    run.grow().unwrap();
    run.retire(&founders[1..]);
    run.wait_for_moves().unwrap();
    later.iter().for_each(|&id| run.site.world.cut_power(id));
    stop(&mut run, &later);
    wipe(&mut run, &founders);
    let operator = run.site.the(Job::Administrator);
    run.site.world.kill(operator);
    wait(&mut run, 5);
    let sources = vec![Claim { name: "second".into(), live: false, after_session: None }];
    run.site.record.lock().requests.push_back(Request::Register { sources, writer: 2 });
    wait(&mut run, 20);
    assert!(run.site.record.lock().requests.pop_back().is_some(), "a second cluster took a source");
    assert!(founders.iter().all(|&id| copies(&run, id).is_empty()));
    run.site.world.kill(operator);
    resume(&mut run, &later, 0);
    wait(&mut run, 10);
    assert_nothing_lost(run);
}

/// They stay down until they are resumed.
fn stop(run: &mut Run, keepers: &[ProcessId]) {
    for &id in keepers {
        run.site.world.kill(id);
        run.site.down_until[id] = Duration::MAX;
    }
}

fn resume(run: &mut Run, keepers: &[ProcessId], after: u64) {
    keepers.iter().for_each(|&id| run.site.down_until[id] = run.site.world.now + seconds(after));
}

fn copy_disks(run: &Run, keepers: &[ProcessId]) -> Vec<Storage> {
    keepers.iter().map(|&id| run.site.hardware(id).state().storage.copy()).collect()
}

fn put_back(run: &Run, keepers: &[ProcessId], copied: Vec<Storage>) {
    keepers.iter().zip(copied).for_each(|(&id, copy)| run.site.hardware(id).state().storage = copy);
}

/// The map and all that its replicas hold.
fn contents(storage: &Storage) -> impl PartialEq + use<> {
    let files = |disk: &MemoryDisk| {
        let mut disk = disk.deep_copy();
        let names = disk.list().unwrap().into_iter();
        Vec::from_iter(names.map(|name| disk.read(&name, 0, u32::MAX as usize).unwrap()))
    };
    (storage.map.clone(), Vec::from_iter(storage.disks.values().map(files)))
}

/// Lets them run beside a cluster of another history, which they must leave as whole as it leaves them.
fn assert_kept_apart(run: &mut Run, strangers: &[ProcessId], after: u64) {
    let before = copy_disks(run, strangers);
    resume(run, strangers, after);
    wait(run, 40);
    let status = run.status();
    assert!(is_whole(&status), "{:?}", status.problems);
    assert_eq!((status.keepers.len(), status.problems.len()), (3, strangers.len()));
    for ((&id, before), after) in strangers.iter().zip(before).zip(copy_disks(run, strangers)) {
        let name = &run.site.world.processes[id].name;
        assert!(status.problems.iter().any(|text| text.contains(&format!("keeper {name} at"))));
        assert!(contents(&before) == contents(&after), "the data of {name} has changed");
    }
}

#[test]
fn a_second_cluster_on_keepers_that_the_first_still_needs_is_kept_apart_from_it() {
    let mut run = founded(3, 2);
    let founders = run.members("control");
    run.grow().unwrap();
    run.retire(&founders[1..]);
    run.wait_for_moves().unwrap();
    let later = [3, 4].map(|number| run.site.the(Job::Keeper(number)));
    // The follower would say that the log has stepped back.
    let follower = [run.site.the(Job::Follower)];
    stop(&mut run, &[&later[..], &follower].concat());
    // Their machines reboot, or the two would go on by themselves.
    put_back(&run, &later, copy_disks(&run, &later));
    wipe(&mut run, &founders);
    found_again(&mut run);
    wait(&mut run, 10);
    assert_kept_apart(&mut run, &later, 0);

    wipe(&mut run, &founders);
    resume(&mut run, &follower, 5);
    wait(&mut run, 10);
    assert_nothing_lost(run);
}

#[test]
fn two_histories_that_both_run_keep_their_data_and_name_each_other() {
    let mut run = founded(3, 3);
    let founders = run.members("control");
    let copied = copy_disks(&run, &founders);
    run.grow().unwrap();
    run.retire(&founders);
    run.wait_for_moves().unwrap();
    let later = run.members("control");
    stop(&mut run, &[&founders[..], &later].concat());
    put_back(&run, &founders, copied);
    resume(&mut run, &founders, 0);
    resume(&mut run, &later, 5);
    wait(&mut run, 40);
    assert!(founders.iter().chain(&later).all(|&id| !copies(&run, id).is_empty()));
    let problems = run.status().problems;
    assert!(problems.len() == 3 && problems.iter().all(|text| text.contains("kept apart")));
    assert_nothing_lost(run);
}

#[test]
fn a_keeper_that_joined_after_the_copy_is_kept_apart_from_the_restored_cluster() {
    // It starts after the others, with them, and before them.
    for (has_replaced_one, restored_after, later_after) in
        [(false, 0, 5), (true, 0, 5), (false, 0, 0), (true, 0, 0), (false, 5, 0)]
    {
        let mut run = founded(3, 1);
        let (founders, later) = (run.members("control"), [run.site.the(Job::Keeper(3))]);
        let copied = copy_disks(&run, &founders);
        run.grow().unwrap();
        run.retire(&founders[..usize::from(has_replaced_one)]);
        run.wait_for_moves().unwrap();
        stop(&mut run, &[&founders[..], &later].concat());
        put_back(&run, &founders, copied);
        resume(&mut run, &founders, restored_after);
        assert_kept_apart(&mut run, &later, later_after);

        wipe(&mut run, &later);
        wait(&mut run, 20);
        assert!(run.status().problems.is_empty() && !copies(&run, later[0]).is_empty());
        assert_nothing_lost(run);
    }
}

#[test]
fn a_restored_keeper_that_is_long_alone_with_a_later_one_keeps_its_map() {
    let mut run = founded(3, 1);
    let founders = run.members("control");
    let copied = copy_disks(&run, &founders);
    run.grow().unwrap();
    stop(&mut run, &founders);
    put_back(&run, &founders, copied);
    resume(&mut run, &founders[..1], 2);
    let map = |run: &Run| run.site.hardware(founders[0]).state().storage.map.clone();
    let restored = map(&run);
    wait(&mut run, 10);
    assert!(map(&run) == restored, "it did not wait for the other restored keepers");
    wait(&mut run, 10);
    assert!(map(&run) == restored, "it took the lost cluster's map");
}

/// The founders are back at a copy from before `removed` of them were replaced. All are down.
fn restored_beside_replacements(removed: usize) -> (Run, Vec<ProcessId>, Vec<ProcessId>) {
    let mut run = founded(3, removed);
    let founders = run.members("control");
    let copied = copy_disks(&run, &founders);
    run.grow().unwrap();
    run.retire(&founders[3 - removed..]);
    run.wait_for_moves().unwrap();
    let later = run.site.all(|job| matches!(job, Job::Keeper(3..)));
    stop(&mut run, &[&founders[..], &later].concat());
    put_back(&run, &founders, copied);
    (run, founders, later)
}

#[test]
fn later_keepers_that_have_a_quorum_and_start_first_leave_the_copies_alone() {
    for (removed, starts) in
        [(3, [5, 35, 65]), (2, [5, 10, 65]), (2, [65, 5, 35]), (1, [5, 35, 65])]
    {
        let (mut run, founders, later) = restored_beside_replacements(removed);
        let users = run.site.all(|job| !matches!(job, Job::Keeper(_)));
        stop(&mut run, &users);
        resume(&mut run, &later, 0);
        founders.iter().zip(starts).for_each(|(&id, after)| resume(&mut run, &[id], after));
        wait(&mut run, 70);
        stop(&mut run, &later);
        resume(&mut run, &users, 0);
        wait(&mut run, 10);
        let status = run.status();
        assert!(is_whole(&status) && status.keepers.len() == 3, "{removed}: {:?}", status.problems);
        assert_nothing_lost(run);
    }
}

#[test]
fn later_keepers_that_have_only_controls_quorum_leave_a_larger_copy_alone() {
    let mut run = founded(3, 4);
    let [early, later] = [[3, 4], [5, 6]].map(|some| some.map(|n| run.site.the(Job::Keeper(n))));
    let restored = [&run.members("control")[..], &early].concat();
    resume(&mut run, &early, 0);
    run.wait_for_moves().unwrap();
    let (control, copied) = (run.members("control"), copy_disks(&run, &restored));
    run.grow().unwrap();
    run.retire(&control[1..]);
    run.wait_for_moves().unwrap();
    let all = run.site.all(|_| true);
    stop(&mut run, &all);
    put_back(&run, &restored, copied);
    let map = |run: &Run| run.site.hardware(control[0]).state().storage.map.clone();
    let before = map(&run);
    resume(&mut run, &[&later[..], &control[..1]].concat(), 0);
    wait(&mut run, 30);
    assert!(map(&run) == before, "it took the lost cluster's map");
}

#[test]
fn an_old_disk_whose_peers_have_all_been_replaced_catches_up_by_itself() {
    let (mut run, founders, later) = restored_beside_replacements(2);
    resume(&mut run, &[&founders[..1], &later].concat(), 0);
    wait(&mut run, 30);
    let status = run.status();
    assert!(status.keepers.len() == 5 && status.groups.iter().all(|it| it.caught_up.len() == 3));
    assert_nothing_lost(run);
}

#[test]
fn an_empty_keeper_that_a_removed_founder_misleads_lets_the_others_resume() {
    let mut run = founded(3, 3);
    let founders = run.members("control");
    let later = run.site.all(|job| matches!(job, Job::Keeper(3..)));
    let (stale, emptied) = (&founders[2..], &later[..1]);
    resume(&mut run, emptied, 0);
    wait(&mut run, 5);
    run.wait_for_moves().unwrap();
    let at_its_death = copy_disks(&run, stale);
    run.grow().unwrap();
    run.retire(&founders);
    run.wait_for_moves().unwrap();
    wait(&mut run, 2);
    stop(&mut run, &[&founders[..], &later].concat());
    put_back(&run, stale, at_its_death);
    // A copy has no memos.
    put_back(&run, &later, copy_disks(&run, &later));
    wipe(&mut run, emptied);
    resume(&mut run, &[stale, emptied].concat(), 0);
    resume(&mut run, &later[1..], 3);
    // The administrator knows only the founders, so it gets no status. An election shows on a disk.
    let sizes = |run: &Run| {
        let hardware = run.site.hardware(later[1]);
        Vec::from_iter(hardware.state().storage.disks.values().map(MemoryDisk::used_bytes))
    };
    let before = sizes(&run);
    wait(&mut run, 13);
    assert!(sizes(&run).iter().zip(before).all(|(now, before)| *now != before), "a group waits");
    wipe(&mut run, &[stale, emptied].concat());
    assert_nothing_lost(run);
}

/// The first restored keeper has the files and hears the frames of the old disk above.
#[test]
#[should_panic(expected = "the restore is undone")]
fn known_issue_later_keepers_with_a_majority_of_every_group_undo_an_unmarked_restore() {
    restore_beside_a_later_majority(None);
}

#[test]
fn later_keepers_with_a_majority_of_every_group_undo_no_marked_restore() {
    restore_beside_a_later_majority(Some(CopyMark::New));
}

fn restore_beside_a_later_majority(mark: Option<CopyMark>) {
    let (mut run, founders, later) = restored_beside_replacements(2);
    founders.iter().for_each(|&id| run.site.hardware(id).state().storage.copy_mark = mark);
    resume(&mut run, &[&founders[..1], &later].concat(), 0);
    resume(&mut run, &founders[1..], 20);
    wait(&mut run, 40);
    stop(&mut run, &later);
    wait(&mut run, 10);
    let status = run.status();
    assert!(is_whole(&status) && status.keepers.len() == 3, "the restore is undone");
}

#[test]
fn a_rebuild_onto_a_keeper_that_nobody_can_reach_is_named_and_goes_to_another() {
    let mut run = founded(3, 2);
    let [dead, hidden, sound] = [2, 3, 4].map(|number| run.site.the(Job::Keeper(number)));
    let leader = run.leader_of("control");
    assert_ne!(leader, dead);
    // It reaches control's leader alone, so it is up and can never rejoin.
    let (side, others) = (Side::from_iter([hidden]), Side::from_iter([hidden, leader]).others());
    run.site.world.links.add_fault(others, side, LinkFault::Cut, Duration::MAX);
    run.site.world.kill(dead);
    (run.site.down_until[dead], run.site.down_until[hidden]) = (Duration::MAX, Duration::ZERO);
    wait(&mut run, 20);
    assert!(run.status().problems.iter().any(|text| text.contains("keeper3 is up, but")));
    run.site.down_until[sound] = Duration::ZERO;
    wait(&mut run, 30);
    let status = run.status();
    assert!(status.groups.iter().all(|group| group.caught_up.len() == 3), "{:?}", status.groups);
}

#[test]
fn a_rebuild_onto_a_disk_that_fills_goes_to_another_keeper() {
    let mut run = founded(3, 2);
    let [dead, filling, roomy] = [2, 3, 4].map(|number| run.site.the(Job::Keeper(number)));
    run.site.world.kill(dead);
    run.site.down_until[dead] = Duration::MAX;
    wait(&mut run, 10);
    run.site.down_until[filling] = Duration::ZERO;
    let is_chosen = |run: &Run| (!copies(run, filling).is_empty()).then_some(());
    // Its copies are so slow that none is done before the disk is full.
    run.site.hardware(filling).state().sync_time = seconds(1);
    assert!(run.wait_until(run.site.world.now + seconds(10), is_chosen).unwrap());
    run.site.hardware(filling).state().full_until = Duration::MAX;
    run.site.down_until[roomy] = Duration::ZERO;
    wait(&mut run, 30);
    assert!(is_whole(&run.status()));
    assert_eq!(copies(&run, roomy).len(), run.status().groups.len());
}

#[test]
fn a_rebuild_onto_a_keeper_that_is_cut_off_in_mid_copy_goes_to_another() {
    let mut run = founded(3, 2);
    let [dead, hidden, sound] = [2, 3, 4].map(|number| run.site.the(Job::Keeper(number)));
    stop(&mut run, &[dead]);
    wait(&mut run, 10);
    // It has answered by its first write, and is too slow to be done by then.
    run.site.hardware(hidden).state().sync_time = Duration::from_millis(200);
    resume(&mut run, &[hidden], 0);
    let is_copying = |run: &Run| {
        let disks = copy_disks(run, &[hidden]).remove(0).disks;
        disks.values().any(|disk| disk.used_bytes() > 1_000).then_some(())
    };
    assert!(run.wait_until(run.site.world.now + seconds(10), is_copying).unwrap());
    let leader = run.leader_of("control");
    let (side, others) = (Side::from_iter([hidden]), Side::from_iter([hidden, leader]).others());
    run.site.world.links.add_fault(others, side, LinkFault::Cut, Duration::MAX);
    wait(&mut run, 10);
    assert!(run.status().problems.iter().any(|text| text.contains("keeper3 is up, but")));
    resume(&mut run, &[sound], 0);
    wait(&mut run, 30);
    assert!(run.status().groups.iter().all(|group| !group.rebuilding));
}

#[test]
fn a_leader_leaves_to_keepers_whose_syncs_take_most_of_an_election() {
    // With tiny files, each turn would take many syncs.
    let mut run = founded_with(3, 1, |tuning| {
        (tuning.log_file_bytes, tuning.snapshot_after_bytes) = (32 << 20, 8 << 20)
    });
    run.grow().unwrap();
    let leaver = run.leader_of("control");
    for id in
        run.site.all(|job| matches!(job, Job::Keeper(_))).into_iter().filter(|&id| id != leaver)
    {
        run.site.hardware(id).state().sync_time = Duration::from_millis(600);
    }
    run.retire(&[leaver]);
    let has_left = |run: &Run| copies(run, leaver).is_empty().then_some(());
    assert!(run.wait_until(run.site.world.now + seconds(120), has_left).unwrap());
}
