//! Lasting cuts between some nodes and some keepers, which leave every group its quorum.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use seine_cluster::status::ProblemKind;
use seine_cluster::{GroupCount, Request, Tier};

use crate::run::Run;
use crate::scenario::{FaultLevel, Feed, Scenario, WARM_UP, keeper, pick};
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

const AFTER_TRAFFIC: Duration = WARM_UP.saturating_add(Duration::from_secs(21));

fn cut_from(run: &mut Run, callers: &[ProcessId], group: &str) {
    let mut away = members(run, group);
    away.retain(|keeper| !callers.contains(keeper));
    cut(run, callers, &away, AFTER_TRAFFIC);
}

fn assert_is_bridged(mut run: Run, callers: &[ProcessId], group: &str) {
    cut_from(&mut run, callers, group);
    assert_is_prompt(run, 8, group);
}

/// Seconds after a cut that outlasts the traffic, alerts are prompt again, and stay so.
fn assert_is_prompt(mut run: Run, from_second: u64, cut: &str) {
    for second in from_second..20 {
        run.wait_until(WARM_UP + Duration::from_secs(second), |_| None).unwrap();
        let behind = Duration::from_nanos(run.site.world.wall() - run.status().saved_ns);
        assert!(behind < Duration::from_secs(1), "{behind:?} at {second} s, cut from {cut}");
    }
    assert_eq!(outcome(run).0, None, "cut from {cut}");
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
fn two_leaders_that_are_each_cut_from_the_other_group_hold_no_alerts() {
    let names =
        Vec::from_iter(start(6, 3, Feed::Live).status().groups.into_iter().map(|it| it.name));
    let mut tried = 0;
    for (from, to) in names.iter().flat_map(|from| ["control", "central"].map(|to| (from, to))) {
        let mut run = start(6, 3, Feed::Live);
        if members(&run, from).iter().all(|keeper| !members(&run, to).contains(keeper)) {
            let [caller, called] = [from, to].map(|group| run.leader_of(group));
            cut_from(&mut run, &[caller], to);
            cut_from(&mut run, &[called], from);
            assert_is_prompt(run, 8, &format!("{to}, and that from {from}"));
            tried += 1;
        }
    }
    assert!(tried > 0);
}

/// Cuts links in a random order, but for those without which the keepers would fall apart, a group
/// would have no member that reaches a majority, or another node would reach no keeper.
fn cut_at_random(run: &mut Run, percent: usize, rng: &mut Rng) {
    let keepers = run.site.all(|job| matches!(job, Job::Keeper(_)));
    let others = run.site.all(|job| matches!(job, Job::Worker(_) | Job::Feeder(_)));
    let groups = Vec::from_iter(run.status().groups.iter().map(|group| members(run, &group.name)));
    let is_viable = |links: &[(ProcessId, ProcessId)]| {
        let joins = |a, b| a == b || links.contains(&(a, b)) || links.contains(&(b, a));
        let reached =
            |from, among: &[ProcessId]| among.iter().filter(|to| joins(from, **to)).count();
        let spread = |near: Vec<_>, _| {
            Vec::from_iter(keepers.iter().copied().filter(|id| reached(*id, &near) > 0))
        };
        keepers.iter().fold(vec![keepers[0]], spread) == keepers
            && groups.iter().all(|all| all.iter().any(|id| 2 * reached(*id, all) > all.len()))
            && others.iter().all(|id| reached(*id, &keepers) > 0)
    };
    let pairs = keepers.iter().chain(&others).flat_map(|&a| keepers.iter().map(move |&b| (a, b)));
    let mut links = Vec::from_iter(pairs.filter(|(a, b)| a > b));
    rng.shuffle(&mut links);
    for (a, b) in links.clone().into_iter().take(links.len() * percent / 100) {
        let rest = Vec::from_iter(links.iter().copied().filter(|link| *link != (a, b)));
        if is_viable(&rest) {
            links = rest;
            cut(run, &[a], &[b], AFTER_TRAFFIC);
        }
    }
}

#[test]
fn no_cuts_that_leave_each_group_a_majority_hold_alerts() {
    for seed in 0..12 {
        let rng = &mut Rng::with_seed(seed);
        let (keepers, replicas) = pick(rng, &[(3, 3), (5, 3), (6, 3), (9, 3), (5, 5), (10, 5)]);
        let mut run = start(keepers, replicas, pick(rng, &[Feed::Live, Feed::Paced]));
        let percent = pick(rng, &[30, 60, 100]);
        cut_at_random(&mut run, percent, rng);
        assert_eq!(outcome(run).0, None, "{percent}% among {keepers} keepers, seed {seed}");
    }
}

#[test]
fn the_lead_is_not_handed_to_a_member_that_reaches_no_majority() {
    let mut run = start(5, 5, Feed::Live);
    let (first, mut others) = (run.leader_of("central"), members(&run, "central"));
    others.retain(|keeper| *keeper != first);
    cut(&mut run, &[first], &others[1..], AFTER_TRAFFIC);
    // Only the one that it still reaches can then be elected.
    for (place, &keeper) in others.iter().enumerate().skip(1) {
        cut(&mut run, &[keeper], &others[place + 1..], AFTER_TRAFFIC);
    }
    assert_is_prompt(run, 10, "most members");
}

#[test]
fn a_spare_that_is_cut_off_is_the_only_keeper_named() {
    let (mut scenario, rng) = Scenario::long_and_calm(|it| it.sources[0].feed == Feed::Live);
    scenario.charter.founders = (0..3).map(keeper).collect();
    (scenario.charter.shape.replicas, scenario.spare_keepers) = (3, 1);
    let mut run = Run::new(Site::new(scenario, rng));
    let spare = run.site.the(Job::Keeper(3));
    let founders = Vec::from_iter((0..3).map(|number| run.site.the(Job::Keeper(number))));
    run.wait_until(WARM_UP, |_| None).unwrap();
    let followers =
        Vec::from_iter(founders.into_iter().filter(|id| *id != run.leader_of("control")));
    cut(&mut run, &[spare], &followers, AFTER_TRAFFIC);
    run.site.down_until[spare] = Duration::ZERO;
    let mut named = BTreeSet::new();
    for second in 1..20 {
        run.wait_until(WARM_UP + Duration::from_secs(second), |_| None).unwrap();
        let problems = run.status().named_problems.into_iter();
        named.extend(problems.filter(|it| it.kind == ProblemKind::KeeperDown).map(|it| it.subject));
    }
    assert_eq!(Vec::from_iter(named), [keeper(3).name]);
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

#[test]
fn a_reshape_does_without_a_link_that_no_group_has_needed() {
    let mut run = start(6, 3, Feed::Live);
    let groups = Vec::from_iter(run.status().groups.iter().map(|it| members(&run, &it.name)));
    let keepers = run.site.all(|job| matches!(job, Job::Keeper(_)));
    let pairs = keepers.iter().flat_map(|&a| keepers.iter().map(move |&b| [a, b]));
    let mut apart =
        pairs.filter(|pair| !groups.iter().any(|it| pair.iter().all(|id| it.contains(id))));
    let [one, other] = apart.find(|[a, b]| a != b).expect("two keepers share no group");
    cut(&mut run, &[one], &[other], Duration::MAX);
    for count in 6..10 {
        let counts = [(Tier::Partitions, GroupCount(Some(count)))].into();
        run.site.record.lock().requests.push_back(Request::Reshape(counts));
        let is_done = |run: &Run| {
            (run.status().partitions == count && run.status().reshapes.is_empty()).then_some(())
        };
        let deadline = run.site.world.now + Duration::from_secs(30);
        assert!(run.wait_until(deadline, is_done).unwrap(), "{:?}", run.status().reshapes);
    }
}
