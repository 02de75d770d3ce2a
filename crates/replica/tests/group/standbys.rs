//! Followers that only log.

use seine_replica::MemberId;

use crate::harness::{Group, ms};
use crate::scenarios::{assert_recovers, commit, running};

fn with_standbys(standbys: usize) -> Group {
    let mut group = running(3);
    group.standbys = standbys;
    group.run(ms(500));
    group
}

fn applied(group: &mut Group) -> [u64; 3] {
    [1, 2, 3].map(|id| group.member(id).machine.index)
}

fn freeze(group: &mut Group, id: MemberId) {
    group.member(id).asleep_until = group.now + ms(4_000);
}

#[test]
fn followers_apply_only_what_is_beyond_a_quick_backlog() {
    let mut group = with_standbys(0);
    let [before, ..] = applied(&mut group);
    let small = commit(&mut group, 1_000);
    group.run(ms(2_000));
    assert_eq!(applied(&mut group), [small, before, before]);
    assert_eq!(group.status(1).caught_up, [1, 2, 3]);
    let large = commit(&mut group, 10_000);
    group.run(ms(1_000));
    assert_eq!(applied(&mut group), [large; 3]);
}

#[test]
fn followers_have_applied_all_before_they_elect_another() {
    let mut group = with_standbys(0);
    let index = commit(&mut group, 1_000);
    group.run(ms(200));
    freeze(&mut group, 1);
    group.run(ms(400));
    assert_eq!(applied(&mut group), [index; 3]);
    assert_recovers(group);
}

#[test]
fn a_follower_that_only_logs_is_sent_snapshots_and_drops_its_log() {
    let mut group = with_standbys(1);
    let [before, ..] = applied(&mut group);
    let index = commit(&mut group, 50_000);
    group.compact(1, 9_000);
    group.run(ms(500));
    assert_eq!(applied(&mut group), [index, index, before]);
    assert_eq!([1, 2, 3].map(|id| group.status(id).snapshot_index), [index, 0, index]);
    assert!(group.status(3).disk_bytes < 20_000);
    assert_recovers(group);
}

#[test]
fn another_applies_while_the_standby_is_away() {
    let mut group = with_standbys(1);
    let index = commit(&mut group, 50_000);
    freeze(&mut group, 2);
    group.run(ms(1_500));
    assert_eq!(group.member(3).machine.index, index);
    group.run(ms(4_000));
    let later = commit(&mut group, 10);
    group.run(ms(500));
    assert_eq!(applied(&mut group), [later, later, index]);
}

#[test]
fn a_busy_member_is_not_caught_up_and_is_not_handed_the_lead() {
    let mut group = running(3);
    group.replica(2).set_busy(1 << 30);
    group.run(ms(500));
    group.want(&[2, 1, 3]);
    group.run(ms(5_000));
    assert!(group.status(2).is_behind);
    assert_eq!((group.leader(), group.status(1).caught_up), (Some(1), vec![1, 3]));
    group.replica(2).set_busy(0);
    group.run(ms(500));
    assert_eq!(group.leader(), Some(2));
}

#[test]
fn a_busy_member_that_is_elected_hands_over_at_once() {
    let mut group = running(3);
    group.replica(2).set_busy(1 << 30);
    group.stop(1, ms(60_000));
    let now = group.now;
    [2, 3].into_iter().for_each(|id| group.replica(id).peer_down(now, 1));
    let term = group.status(2).term;
    group.run(ms(150));
    assert_eq!((group.leader(), group.status(3).term), (Some(3), term + 2));
}
