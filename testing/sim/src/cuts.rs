//! Lasting cuts between some nodes and some keepers, which leave every group its quorum.

use std::time::Duration;

use seine_cluster::status::ProblemKind;

use crate::run::Run;
use crate::scenario::{FaultLevel, Feed, Scenario, WARM_UP, keeper};
use crate::site::{Job, Site};
use crate::taps::outcome;
use crate::world::{LinkFault, ProcessId, Side};

/// With 20 s of traffic from one source, at the cut's start.
fn start(keepers: usize, replicas: u8, feed: Feed) -> Run {
    let (mut scenario, rng) = Scenario::long_and_calm(|it| it.sources[0].feed == feed);
    scenario.fault_level = FaultLevel::OneFault;
    scenario.charter.founders = (0..keepers).map(keeper).collect();
    (scenario.charter.shape.replicas, scenario.spare_keepers) = (replicas, 0);
    let mut run = Run::new(Site::new(scenario, rng));
    run.wait_until(WARM_UP + Duration::from_secs(2), |_| None).unwrap();
    run
}

fn members(run: &Run, name: &str) -> Vec<ProcessId> {
    let group = run.status().groups.into_iter().find(|group| group.name == name).unwrap();
    group.members.iter().map(|name| run.site.world.find(name).unwrap()).collect()
}

fn cut(run: &mut Run, one: &[ProcessId], other: &[ProcessId], until: Duration) {
    let [one, other] = [one, other].map(|side| Side::from_iter(side.iter().copied()));
    run.site.world.links.add_fault(one, other, LinkFault::Cut, until);
    run.site.world.links.add_fault(other, one, LinkFault::Cut, until);
}

/// Seconds after a cut that outlasts the traffic, alerts are prompt again, and stay so.
fn assert_is_bridged(mut run: Run, callers: &[ProcessId], group: &str) {
    let mut away = members(&run, group);
    away.retain(|keeper| !callers.contains(keeper));
    cut(&mut run, callers, &away, WARM_UP + Duration::from_secs(21));
    for second in 8..20 {
        run.wait_until(WARM_UP + Duration::from_secs(second), |_| None).unwrap();
        let behind = Duration::from_nanos(run.site.world.wall() - run.status().saved_ns);
        assert!(behind < Duration::from_secs(1), "{behind:?} at {second} s, cut from {group}");
    }
    assert_eq!(outcome(run).0, None, "cut from {group}");
}

const CALLS: [(&str, &str); 3] =
    [("journal-0", "control"), ("partition-0", "central"), ("central", "alert-log")];

#[test]
fn a_leader_that_is_cut_from_the_next_group_holds_no_alerts() {
    for (keepers, (from, to)) in [5, 6].into_iter().flat_map(|n| CALLS.map(|call| (n, call))) {
        let run = start(keepers, 3, Feed::Live);
        let leader = run.leader_of(from);
        assert_is_bridged(run, &[leader], to);
    }
}

#[test]
fn four_of_five_members_that_are_cut_from_the_next_group_hold_no_alerts() {
    for (from, to) in CALLS {
        let run = start(10, 5, Feed::Live);
        let (mut callers, called) = (members(&run, from), members(&run, to));
        callers.retain(|keeper| !called.contains(keeper));
        callers.truncate(4);
        assert_is_bridged(run, &callers, to);
    }
}

#[test]
fn all_worker_nodes_and_ingresses_that_are_cut_from_one_group_hold_no_alerts() {
    for group in ["control", "journal-0", "partition-0"] {
        for feed in [Feed::Live, Feed::Paced] {
            let run = start(6, 3, feed);
            let callers = run.site.all(|job| matches!(job, Job::Worker(_) | Job::Feeder(_)));
            assert_is_bridged(run, &callers, group);
        }
    }
}

#[test]
fn a_cut_between_two_followers_is_named_while_it_lasts() {
    let mut run = start(3, 3, Feed::Live);
    let is_named =
        |run: &Run| run.status().named_problems.iter().any(|it| it.kind == ProblemKind::KeeperDown);
    let leaders =
        Vec::from_iter(run.status().groups.iter().map(|group| run.leader_of(&group.name)));
    let mut followers = members(&run, "control");
    followers.retain(|keeper| !leaders.contains(keeper));
    cut(&mut run, &followers[..1], &[followers[1]], WARM_UP + Duration::from_secs(10));
    for (second, is_cut) in [(3, false), (9, true), (12, false)] {
        run.wait_until(WARM_UP + Duration::from_secs(second), |_| None).unwrap();
        assert_eq!(is_named(&run), is_cut, "at {second} s");
    }
}
