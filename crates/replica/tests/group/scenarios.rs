//! One promise at a time.

use seine_replica::{Error, MemberId, MemoryDisk};

use crate::harness::{Group, ms};

/// A group that member 1 leads, with a few entries everywhere.
pub fn running(size: u64) -> Group {
    let mut group = Group::new(size, size);
    assert!(group.converges(ms(300)));
    group.run(ms(500));
    assert_eq!(group.leader(), Some(1));
    group
}

pub fn commit(group: &mut Group, len: usize) -> u64 {
    let leader = group.leader().unwrap();
    let index = group.propose(leader, len).unwrap();
    group.run(ms(5));
    assert_eq!(group.member(leader).machine.index, index);
    index
}

fn reboot(group: &mut Group, id: MemberId, downtime: std::time::Duration) {
    group.stop(id, downtime);
    group.member(id).disk.power_loss(id);
}

fn wipe(group: &mut Group, id: MemberId) {
    group.stop(id, ms(0));
    group.member(id).disk.roll_back(&MemoryDisk::new());
}

#[track_caller]
pub fn assert_recovers(mut group: Group) {
    group.network.heal();
    assert!(group.converges(ms(10_000)));
    assert_eq!(group.checker.violations, [""; 0]);
}

/// The messages and bytes sent while `action` runs.
fn traffic(group: &mut Group, action: impl FnOnce(&mut Group)) -> (usize, usize) {
    group.network.recording = Some(Vec::new());
    action(group);
    let sent = group.network.recording.take().unwrap();
    (sent.len(), sent.iter().map(|(_, _, message)| message.len()).sum())
}

#[test]
fn a_commit_costs_one_sync_each_and_one_message_each_way() {
    let mut group = running(3);
    let syncs =
        |group: &Group| group.members.values().map(|member| member.disk.syncs()).sum::<u64>();
    let before = syncs(&group);
    let (messages, _) = traffic(&mut group, |group| {
        for _ in 0..10 {
            (0..3).for_each(|_| _ = group.propose(1, 20).unwrap());
            group.run(ms(100));
        }
    });
    assert_eq!(messages, 10 * 4);
    let (idle_messages, _) = traffic(&mut group, |group| group.run(ms(2000)));
    assert_eq!(idle_messages, 10 * 4);
    assert_eq!(syncs(&group) - before, 10 * 3);
    assert_eq!(group.members[&3].machine.index, group.members[&1].machine.index);
}

#[test]
fn rejoining_takes_one_round_trip() {
    for size in [3, 5] {
        let mut group = running(size);
        group.stop(2, ms(0));
        group.run(ms(1));
        assert!(group.status(2).rejoining);
        group.run(ms(1));
        assert!(!group.status(2).rejoining);
    }
}

#[test]
fn a_wiped_voter_does_not_elect_a_leader_that_lacks_an_entry() {
    let mut group = running(3);
    group.network.cut_both_ways(3, &[1]);
    commit(&mut group, 10);
    group.network.cut_both_ways(1, &[2]);
    wipe(&mut group, 2);
    group.run(ms(10_000));
    assert_eq!((group.leader(), group.status(2).waiting_for), (None, vec![1]));
    assert_recovers(group);
}

#[test]
fn an_acknowledgement_from_before_a_restart_is_not_counted_after_it() {
    let mut group = running(5);
    group.network.cut_both_ways(1, &[3, 4, 5]);
    let index = group.propose(1, 10).unwrap();
    group.run(ms(5));
    // Member 2 has acknowledged. It loses the entry, and rejoins without the leader knowing.
    group.network.cut_both_ways(1, &[2]);
    wipe(&mut group, 2);
    group.run(ms(5));
    assert!(group.status(2).last_index < index, "it has lost the entry");
    assert!(group.status(2).rejoining && group.status(2).waiting_for.contains(&1));
    group.network.cut.retain(|&pair| pair != (1, 3) && pair != (3, 1));
    assert!(group.run_until(ms(600), |group| group.status(3).last_index == index));
    group.run(ms(10));
    assert!(group.status(1).commit_index < index, "only two of five disks have it");
    assert_recovers(group);
}

#[test]
fn five_go_on_with_one_dead_and_one_restarted() {
    let mut group = running(5);
    group.stop(1, ms(60_000));
    wipe(&mut group, 2);
    assert!(group.run_until(ms(3000), |group| group.leader().is_some()));
    commit(&mut group, 10);
    assert!(group.run_until(ms(500), |group| !group.status(2).rejoining));
}

#[derive(Clone, Copy, Debug)]
enum Damage {
    Old,
    Empty,
    Corrupt,
}

/// Five with an entry on 1, 2 and 3 alone. The disks of 2 and 3 then suffer, and both restart.
fn five_with_two_damaged(damage: [Damage; 2], seed: u64) -> Group {
    let mut group = running(5);
    let old = [2, 3].map(|id| group.member(id).disk.deep_copy());
    group.network.cut_both_ways(1, &[4, 5]);
    commit(&mut group, 10);
    for ((id, damage), old) in (2..).zip(damage).zip(old) {
        group.stop(id, ms(0));
        let disk = &group.member(id).disk;
        match damage {
            Damage::Old => disk.roll_back(&old),
            Damage::Empty => disk.roll_back(&MemoryDisk::new()),
            Damage::Corrupt => assert!(disk.corrupt(seed + id)),
        }
    }
    group
}

/// Whatever the four see of the damage, and even if a second restart hides it from them.
#[test]
fn four_of_five_wait_for_the_one_that_may_alone_have_an_entry() {
    let kinds = [Damage::Old, Damage::Empty, Damage::Corrupt];
    let pairs = kinds.into_iter().flat_map(|one| kinds.map(|other| [one, other]));
    for (seed, damage) in (0..36).zip(pairs.cycle()) {
        let mut group = five_with_two_damaged(damage, seed);
        let is_only_paused = seed % 2 == 0;
        if is_only_paused {
            group.member(1).asleep_until = group.now + ms(25_000);
        } else {
            group.stop(1, ms(25_000));
            [4, 5].into_iter().for_each(|id| group.stop(id, ms(0)));
        }
        for restarted in [2, 3] {
            group.run(ms(10_000));
            assert_eq!(group.status(restarted).waiting_for, [1], "{damage:?}");
            assert!((2..=5).all(|id| group.status(id).leader != Some(id)), "{damage:?}");
            group.stop(restarted, ms(0));
        }
        group.run(ms(5_000));
        assert_recovers(group);
    }
}

#[test]
fn four_of_five_with_one_damaged_disk_lose_nothing_once_the_fifth_is_presumed_lost() {
    let mut group = running(5);
    group.network.cut_both_ways(1, &[4, 5]);
    let committed = commit(&mut group, 10);
    wipe(&mut group, 2);
    (3..=5).for_each(|id| reboot(&mut group, id, ms(0)));
    group.stop(1, ms(600_000));
    assert!(!group.run_until(ms(30_000), |group| group.leader().is_some()));
    (2..=5).for_each(|id| group.replica(id).presume_lost(&[1]));
    assert!(group.run_until(ms(3_000), |group| group.leader().is_some()));
    assert!(commit(&mut group, 10) > committed);
    group.stop(1, ms(0));
    assert_recovers(group);
}

#[test]
fn four_of_five_founders_do_not_found_a_group() {
    let mut group = Group::new(1, 5);
    group.stop(5, ms(600_000));
    assert!(!group.run_until(ms(30_000), |group| group.leader().is_some()));
}

#[test]
fn three_wait_for_a_dead_member_until_it_is_presumed_lost() {
    let mut group = running(3);
    group.stop(3, ms(600_000));
    reboot(&mut group, 2, ms(0));
    group.run(ms(10_000));
    assert_eq!(group.leader(), None);
    group.replica(2).presume_lost(&[3]);
    group.want(&[1, 2, 4]);
    assert_recovers(group);
}

#[test]
fn a_member_that_dies_after_its_answer_set_the_floor_is_awaited_until_it_is_presumed_lost() {
    let mut group = running(3);
    let committed = commit(&mut group, 10);
    [2, 3].into_iter().for_each(|id| reboot(&mut group, id, ms(5000)));
    let tail = group.propose(1, 10).unwrap();
    group.run(ms(5020));
    let awaited = |group: &mut Group| [2, 3].map(|id| group.status(id).waiting_for);
    for id in [2, 3] {
        assert!(group.status(id).rejoining && group.status(id).last_index < tail);
    }
    assert_eq!(awaited(&mut group), [[0; 0]; 2], "a member that answers is not awaited");
    group.stop(1, ms(600_000));
    group.run(ms(10_000));
    assert_eq!((group.leader(), awaited(&mut group)), (None, [vec![1], vec![1]]));
    [2, 3].into_iter().for_each(|id| group.replica(id).presume_lost(&[1]));
    assert!(group.run_until(ms(3000), |group| group.leader().is_some()));
    assert!(commit(&mut group, 10) > committed);
    group.want(&[2, 3, 4]);
    assert_recovers(group);
}

#[test]
fn a_member_whose_answer_set_the_floor_is_not_awaited_while_it_answers() {
    let mut group = running(5);
    (2..=5).for_each(|id| reboot(&mut group, id, ms(5000)));
    let tail = group.propose(1, 10).unwrap();
    group.run(ms(5020));
    [1, 2].into_iter().for_each(|id| group.network.cut_both_ways(id, &[3, 4, 5]));
    assert!(!group.run_until(ms(10_000), |group| group.status(2).waiting_for.contains(&1)));
    assert!(group.status(2).rejoining && group.status(2).last_index < tail);
    group.network.cut_both_ways(1, &[2]);
    assert!(group.run_until(ms(1500), |group| group.status(2).waiting_for.contains(&1)));
    assert_recovers(group);
}

#[test]
fn a_wiped_founder_rejoins_though_the_other_founders_are_gone() {
    let mut group = running(3);
    group.want(&[4, 5, 1]);
    assert!(group.converges(ms(10_000)));
    group.members.retain(|id, _| ![2, 3].contains(id));
    wipe(&mut group, 1);
    assert_recovers(group);
}

/// A group has left its founders, who have deleted their copies. They are wanted again. Once they
/// have `copied` entries, its members go away for minutes and the founders restart.
fn return_to_founders(size: u64, copied: u64, is_recorded: bool) -> Group {
    let mut group = running(size);
    (0..30).for_each(|_| _ = commit(&mut group, 400));
    let (founders, later) = (Vec::from_iter(1..=size), Vec::from_iter(size + 1..=2 * size));
    group.want(&later);
    assert!(group.converges(ms(20_000)));
    let reached = group.finish_move().unwrap();
    if is_recorded {
        group.reached = reached;
    }
    group.want(&founders);
    while !founders.iter().all(|id| {
        group.members[id].replica.as_ref().map_or(0, |it| it.status().last_index) >= copied
    }) {
        group.run(ms(1));
    }
    later.iter().for_each(|&id| group.stop(id, ms(180_000)));
    founders.iter().for_each(|&id| group.stop(id, ms(0)));
    group.run(ms(170_000));
    group
}

#[test]
fn founders_with_none_or_only_the_start_of_the_log_wait_for_those_who_have_it() {
    for (size, copied) in [(1, 0), (1, 3), (3, 0), (3, 3)] {
        assert!(return_to_founders(size, copied, false).leader().is_some(), "the trap is not set");
        let mut group = return_to_founders(size, copied, true);
        assert_eq!(group.leader(), None);
        group.run(ms(10_000));
        assert_recovers(group);
    }
}

#[test]
fn a_group_that_has_lost_every_disk_is_not_founded_again() {
    for size in [1, 3] {
        let mut group = running(size);
        group.reached = group.finish_move().unwrap();
        (1..=size).for_each(|id| wipe(&mut group, id));
        assert!(!group.run_until(ms(30_000), |group| group.leader().is_some()));
    }
}

#[test]
fn the_preferred_leader_takes_over_and_a_closed_connection_speeds_an_election() {
    let mut group = running(3);
    group.want(&[3, 2, 1]);
    assert!(group.run_until(ms(2000), |group| group.leader() == Some(3)));
    group.stop(3, ms(1000));
    let now = group.now;
    [1, 2].into_iter().for_each(|id| group.replica(id).peer_down(now, 3));
    assert!(group.run_until(ms(30), |group| group.leader() == Some(2)));
    assert!(group.run_until(ms(4000), |group| group.leader() == Some(3)));
}

#[test]
fn a_leader_with_a_slow_disk_hands_over_until_it_is_fast_again() {
    let mut group = running(3);
    let mut work = |sync_time| {
        group.member(1).disk.set_sync_time(sync_time);
        for _ in 0..50 {
            group.leader().map(|leader| group.propose(leader, 10));
            group.run(ms(100));
        }
        (group.leader(), group.status(1).term)
    };
    assert_eq!(work(ms(450)), (Some(2), 2));
    assert_eq!(work(ms(0)), (Some(1), 3));
}

#[test]
fn a_leader_that_is_far_slower_than_a_follower_hands_over_once_until_it_is_nearly_as_fast() {
    let mut group = running(3);
    let mut work = |own_ms, others_ms, entries| {
        for (id, sync_ms) in [(1, own_ms), (2, others_ms), (3, others_ms)] {
            group.member(id).disk.set_sync_time(ms(sync_ms));
        }
        for turn in 0..50 {
            group.leader().filter(|_| turn < entries).map(|leader| group.propose(leader, 10));
            group.run(ms(200));
        }
        (group.leader(), group.status(1).term)
    };
    assert_eq!(work(40, 1, 50), (Some(1), 1), "it is fast enough");
    assert_eq!(work(100, 40, 50), (Some(1), 1), "little would be gained");
    assert_eq!(work(1, 1, 50), (Some(1), 1));
    assert_eq!(work(200, 1, 3), (Some(1), 1), "a few syncs are no proof");
    assert_eq!(work(100, 15, 50), (Some(2), 2));
    assert_eq!(work(50, 15, 50), (Some(2), 2));
    assert_eq!(work(20, 15, 50), (Some(1), 3));
}

#[test]
fn a_leader_whose_link_is_too_narrow_hands_over_and_the_lead_rests_if_all_are() {
    for (narrow, leader) in [(1, 2), (3, 3)] {
        let mut group = running(3);
        for id in 1..=narrow {
            group.network.narrow.insert(id, (ms(1) / 10, ms(0)));
        }
        for _ in 0..1_200 {
            if let Some(leader) = group.leader()
                && group.status(leader).last_index < group.status(leader).commit_index + 20
            {
                group.propose(leader, 500);
            }
            group.run(ms(50));
        }
        assert_eq!((group.leader(), group.status(1).term), (Some(leader), leader));
    }
}

#[test]
fn a_leader_that_must_leave_hands_over_to_a_slow_disk_only_if_there_is_no_other() {
    for (wanted, slow, heir) in [(&[2][..], &[2][..], 2), (&[2, 3], &[2], 3), (&[2, 3], &[2, 3], 2)]
    {
        let mut group = running(3);
        slow.iter().for_each(|&id| group.member(id).disk.set_sync_time(ms(450)));
        for _ in 0..50 {
            group.propose(1, 10);
            group.run(ms(100));
        }
        group.want(wanted);
        assert!(group.run_until(ms(10_000), |group| group.leader().is_some_and(|id| id != 1)));
        assert_eq!(group.leader(), Some(heir));
    }
}

#[test]
fn a_leader_with_a_full_disk_hands_over_at_once_and_returns_with_space() {
    let mut group = running(3);
    group.member(1).disk.set_limit(Some(0));
    group.propose(1, 100);
    assert!(group.run_until(ms(20), |group| group.leader().is_some_and(|id| id != 1)));
    let full = |error: &Error| matches!(error, Error::Disk(error) if error.kind() == std::io::ErrorKind::StorageFull);
    assert!(full(&group.member(1).errors[0]));
    for _ in 0..100 {
        commit(&mut group, 10);
        group.run(ms(50));
    }
    group.member(1).disk.set_limit(None);
    assert_recovers(group);
}

#[test]
fn a_silent_follower_is_sent_one_window() {
    let mut group = running(3);
    group.network.cut_both_ways(3, &[1]);
    let (_, bytes) = traffic(&mut group, |group| (0..100).for_each(|_| _ = commit(group, 1000)));
    assert!((104_000..120_000).contains(&bytes), "{bytes}");
    assert_recovers(group);
}

#[test]
fn a_large_snapshot_arrives_though_the_leader_keeps_compacting() {
    let mut group = running(3);
    group.network.loss = 0.01;
    wipe(&mut group, 3);
    group.stop(3, ms(2000));
    let caught_up = group.run_until(ms(60_000), |group| {
        if group.propose(1, 10).is_some_and(|index| index % 20 == 0) {
            group.compact(1, 200_000);
        }
        group.now > ms(4000) && group.member(3).machine.index + 10 > group.member(1).machine.index
    });
    assert!(caught_up && group.status(3).snapshot_index > 0);
    assert_recovers(group);
}

#[test]
fn an_old_entry_is_fetched_once_for_readers_that_come_together() {
    let mut group = running(3);
    let indexes: Vec<_> = (0..50).map(|_| commit(&mut group, 1000)).collect();
    let mut fetched_for = |indexes: &[u64]| {
        let before = group.replica(1).reread_bytes();
        indexes.iter().for_each(|&index| _ = group.replica(1).read(index).unwrap());
        group.replica(1).reread_bytes() - before
    };
    assert_eq!(fetched_for(&indexes[..1]), 1000);
    assert_eq!(fetched_for(&indexes[..1]), 0);
    fetched_for(&indexes);
    assert_eq!(fetched_for(&indexes[..1]), 1000, "the cache has a limit");
}

#[test]
fn a_reader_that_reads_ahead_finds_the_next_entries_in_memory() {
    let mut group = running(3);
    let indexes: Vec<_> = (0..50).map(|_| commit(&mut group, 1000)).collect();
    let replica = group.replica(1);
    let one_by_one = Vec::from_iter(indexes.iter().map(|&index| replica.read(index).unwrap()));
    replica.set_cache_bytes(1 << 20);
    let (first_bytes, mut fetches) = (replica.reread_bytes(), 0);
    for (&index, entry) in indexes.iter().zip(one_by_one).take(30) {
        let before = replica.reread_bytes();
        assert_eq!(replica.read_ahead(index, 10_000).unwrap(), entry);
        fetches += u64::from(replica.reread_bytes() > before);
    }
    // A fetch also ends with its file.
    assert!((3..=15).contains(&fetches), "{fetches}");
    assert!((30_000..40_000).contains(&(replica.reread_bytes() - first_bytes)));
}

#[test]
fn corruption_found_on_a_read_is_repaired_from_peers() {
    let mut group = running(3);
    let indexes: Vec<_> = (0..50).map(|_| commit(&mut group, 1000)).collect();
    assert!(group.member(1).disk.corrupt(7));
    let results: Vec<_> = indexes.iter().map(|&index| group.replica(1).read(index)).collect();
    assert!(results.iter().any(|result| matches!(result, Err(Error::Corrupt(_)))));
    group.stop(1, ms(0));
    assert!(group.converges(ms(5000)));
    for index in indexes {
        assert_eq!(group.replica(1).read(index).unwrap(), group.replica(2).read(index).unwrap());
    }
}

#[test]
fn a_lone_replica_reports_corruption_and_keeps_the_files() {
    let mut group = running(1);
    (0..50).for_each(|_| _ = commit(&mut group, 1000));
    let used = group.member(1).disk.used_bytes();
    assert!(group.member(1).disk.corrupt(7));
    group.stop(1, ms(0));
    group.run(ms(1000));
    assert!(matches!(group.member(1).errors[..], [Error::Lost, Error::Lost, ..]));
    assert_eq!(group.member(1).disk.used_bytes(), used);
}

#[test]
fn a_group_that_compacts_stays_small_on_disk() {
    let mut group = running(3);
    group.config.segment_bytes = 320_000;
    group.stop(1, ms(0));
    group.run(ms(5000));
    for _ in 0..1000 {
        commit(&mut group, 1000);
        group.compact(1, 100);
        assert!(group.member(1).disk.used_bytes() < 30_000);
    }
    group.run(ms(500));
    assert_eq!(group.status(1).disk_bytes, group.member(1).disk.used_bytes());
}

#[test]
fn the_only_member_that_can_win_tries_again_soon_if_it_stood_too_early() {
    let mut group = running(3);
    group.network.cut_both_ways(1, &[3]);
    commit(&mut group, 20);
    // Member 3 hears one more heartbeat than member 2, but never gets the entry.
    group.network.cut_both_ways(1, &[2]);
    group.network.cut.remove(&(1, 3));
    group.run(ms(210));
    group.network.cut_both_ways(1, &[3]);
    assert!(group.run_until(ms(1_200), |group| group.replica(2).leading().is_some()));
    assert_recovers(group);
}

#[test]
fn a_roll_call_writes_nothing_and_confirms_no_leader_that_is_cut_off() {
    let mut group = running(3);
    let syncs = |group: &Group| group.members.values().map(|it| it.disk.syncs()).sum::<u64>();
    let (before, first) = (syncs(&group), group.replica(1).call_roll().unwrap());
    assert!(!group.replica(1).is_confirmed(first));
    group.run(ms(2));
    assert!(group.replica(1).is_confirmed(first) && syncs(&group) == before);
    group.network.cut_both_ways(1, &[2, 3]);
    let second = group.replica(1).call_roll().unwrap();
    assert!(!group.run_until(ms(300), |group| group.replica(1).is_confirmed(second)));
    group.network.heal();
    assert!(group.run_until(ms(300), |group| group.replica(1).is_confirmed(second)));
}
