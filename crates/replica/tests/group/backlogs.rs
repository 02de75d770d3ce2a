//! Who must be ready to lead.

use crate::harness::{Group, ms};
use crate::scenarios::{assert_recovers, running};

fn may_lead_soon(group: &mut Group) -> [bool; 3] {
    [1, 2, 3].map(|id| group.replica(id).may_lead_soon())
}

#[test]
fn followers_rest_and_count_as_caught_up_whatever_their_backlog() {
    let mut group = running(3);
    [2, 3].into_iter().for_each(|id| group.replica(id).set_backlog(1 << 30));
    group.run(ms(2_000));
    assert_eq!(may_lead_soon(&mut group), [true, false, false]);
    assert_eq!(group.status(1).caught_up, [1, 2, 3]);
}

#[test]
fn followers_get_ready_before_they_elect_another() {
    let mut group = running(3);
    group.run(ms(500));
    group.member(1).asleep_until = group.now + ms(4_000);
    let term = group.status(2).term;
    group.run(ms(400));
    assert_eq!((may_lead_soon(&mut group), group.status(2).term), ([true; 3], term));
    assert_recovers(group);
}

#[test]
fn followers_get_ready_while_their_leader_is_not() {
    let mut group = running(3);
    [1, 2, 3].into_iter().for_each(|id| group.replica(id).set_backlog(1 << 30));
    group.run(ms(500));
    assert_eq!(may_lead_soon(&mut group), [true; 3]);
}

#[test]
fn a_busy_member_is_not_caught_up_and_is_not_handed_the_lead() {
    let mut group = running(3);
    group.replica(2).set_backlog(1 << 30);
    group.run(ms(500));
    group.want(&[2, 1, 3]);
    group.run(ms(5_000));
    assert!(group.status(2).is_behind);
    assert_eq!((group.leader(), group.status(1).caught_up), (Some(1), vec![1, 3]));
    group.replica(2).set_backlog(0);
    group.run(ms(500));
    assert_eq!(group.leader(), Some(2));
}

#[test]
fn a_busy_member_that_is_elected_hands_over_at_once() {
    let mut group = running(3);
    group.replica(2).set_backlog(1 << 30);
    group.stop(1, ms(60_000));
    let now = group.now;
    [2, 3].into_iter().for_each(|id| group.replica(id).peer_down(now, 1));
    let term = group.status(2).term;
    group.run(ms(150));
    assert_eq!((group.leader(), group.status(3).term), (Some(3), term + 2));
}

#[test]
fn one_follower_stands_by_and_another_stands_in_until_it_is_ready() {
    let mut group = running(3);
    group.want(&[1, 2, 3]);
    group.replica(1).want_standby(true);
    for (backlog, expected) in [(1 << 30, [true; 3]), (0, [true, true, false])] {
        group.replica(2).set_backlog(backlog);
        group.run(ms(1_000));
        assert_eq!(may_lead_soon(&mut group), expected);
    }
    group.member(2).asleep_until = group.now + ms(4_000);
    group.run(ms(1_500));
    assert!(group.replica(3).may_lead_soon());
}
