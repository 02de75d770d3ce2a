//! Some nodes cannot reach some keepers, and every group keeps its quorum.

use std::time::Duration;

use seine_cluster::status::Status;
use seine_cluster::{PoolSize, Request};

use super::wires::{busy, scanners};
use super::{EAST, Scene, Stage, WEST, stage};
use crate::scenario::Scenario;
use crate::world::ProcessId;

impl Scene {
    fn partitions(&self) -> Vec<String> {
        let count = self.run.site.scenario.charter.shape.partitions;
        (0..count).map(|number| format!("partition-{number}")).collect()
    }

    /// The first group that calls another, and that one, if `suits` takes the caller's leader and
    /// the keepers that hold both.
    fn call(&self, suits: fn(ProcessId, &[ProcessId]) -> bool) -> (String, &'static str) {
        let mut calls = vec![("central".to_owned(), "alert-log")];
        calls.extend(self.partitions().into_iter().map(|it| (it, "central")));
        calls.push(("journal-0".into(), "control"));
        let found = calls.into_iter().find(|(from, to)| {
            let mut shared = self.members(from);
            shared.retain(|id| self.members(to).contains(id));
            suits(self.leader(from), &shared)
        });
        found.expect("the placement has such groups")
    }

    fn are_apart(&self, group: &str, other: &str) -> bool {
        self.members(group).iter().any(|id| !self.members(other).contains(id))
    }

    /// The keepers of a tap's journal.
    fn journal(&self, tap: usize) -> Vec<ProcessId> {
        let name = format!("journal-{tap}");
        assert!(self.are_apart(&name, "control"));
        self.members(&name)
    }

    fn only_working_node(&self) -> ProcessId {
        let [name] = &working_nodes(&self.run.status())[..] else { panic!("several work") };
        self.run.site.world.find(name).unwrap()
    }
}

fn working_nodes(status: &Status) -> Vec<String> {
    let working = status.worker_nodes.iter().filter(|it| !it.shards.is_empty());
    working.map(|it| it.name.clone()).collect()
}

const ONE_NODE: Request = Request::Scale(PoolSize { min: 2, max: 2 });

#[test]
fn two_leaders_are_cut_from_each_others_group() {
    stage(6, 1, [scanners(1, 0.2, 0.0..38.0)]).play(|scene| {
        scene.writer(EAST);
        scene.at(6.0);
        let (from, to) = scene.call(|_, shared| shared.is_empty());
        scene.cut(&[scene.leader(&from)], &scene.members(to), 30.0);
        scene.cut(&[scene.leader(to)], &scene.members(&from), 30.0);
        scene.assert_is_whole_and_on_time();
    });
}

#[test]
fn a_leader_is_cut_from_a_group_of_which_it_holds_a_replica() {
    stage(5, 1, [scanners(1, 0.2, 0.0..38.0)]).play(|scene| {
        scene.writer(EAST);
        scene.at(6.0);
        let (from, to) = scene.call(|leader, shared| shared == [leader]);
        scene.cut(&[scene.leader(&from)], &scene.members(to), 30.0);
        scene.assert_is_whole_and_on_time();
    });
}

#[test]
fn a_leader_is_cut_from_a_group_soon_after_all_its_members_were() {
    stage(6, 1, [scanners(1, 0.2, 0.0..65.0)]).play(|scene| {
        scene.writer(EAST);
        scene.at(4.0);
        let (from, to) = scene.call(|_, shared| shared.is_empty());
        scene.cut(&scene.members(&from), &scene.members(to), 14.0);
        scene.at(33.0);
        scene.until(1.0, |status| status.problems.is_empty());
        scene.cut(&[scene.leader(&from)], &scene.members(to), 30.0);
        scene.assert_is_whole();
        assert!(scene.named().iter().all(|it| it.scanned < 31.0 || it.read - it.scanned < 15.0));
    });
}

#[test]
fn the_only_working_node_is_cut_from_the_journal() {
    stage(6, 3, [scanners(1, 0.1, 0.0..41.0)]).play(|scene| {
        scene.request(ONE_NODE);
        scene.writer(EAST);
        scene.at(6.0);
        scene.cut(&[scene.only_working_node()], &scene.journal(EAST), 30.0);
        scene.assert_is_whole_and_on_time();
    });
}

#[test]
fn the_only_working_node_dies_and_its_heir_is_cut_from_the_journal() {
    // Either idle node may be the heir.
    for nth in 0..2 {
        stage(6, 3, [scanners(1, 0.3, 0.0..40.0)]).play(|scene| {
            scene.request(ONE_NODE);
            scene.writer(EAST);
            scene.at(6.0);
            let (first, mut idle) = (scene.only_working_node(), scene.worker_nodes());
            idle.retain(|id| *id != first);
            scene.cut(&[idle[nth]], &scene.journal(EAST), 100.0);
            scene.kill(&[first]);
            scene.assert_is_whole_and_on_time();
        });
    }
}

#[test]
fn a_worker_node_that_was_cut_from_the_journal_is_the_last_one_left() {
    stage(6, 2, [scanners(1, 0.1, 0.0..35.0)]).play(|scene| {
        scene.writer(EAST);
        let nodes = scene.worker_nodes();
        scene.at(8.0);
        scene.cut(&nodes[..1], &scene.journal(EAST), 6.0);
        scene.at(17.0);
        scene.kill(&nodes[1..]);
        scene.assert_is_whole_and_on_time();
    });
}

#[test]
fn two_of_four_worker_nodes_are_cut_from_the_journal() {
    stage(6, 4, [scanners(1, 0.2, 0.0..53.0)]).play(|scene| {
        scene.writer(EAST);
        scene.at(6.0);
        scene.cut(&scene.worker_nodes()[..2], &scene.journal(EAST), 45.0);
        scene.assert_is_whole_and_on_time();
    });
}

#[test]
fn all_but_two_worker_nodes_are_cut_from_a_partition() {
    for (nodes, seconds) in [(3, 45.0), (4, 40.0)] {
        stage(6, nodes, [scanners(1, 0.1, 0.0..seconds + 14.0)]).play(|scene| {
            scene.writer(EAST);
            scene.at(8.0);
            let is_apart =
                |it: &String| ["control", "journal-0"].iter().all(|of| scene.are_apart(it, of));
            let partition = scene.partitions().into_iter().find(is_apart).unwrap();
            scene.cut(&scene.worker_nodes()[..nodes - 2], &scene.members(&partition), seconds);
            scene.assert_is_whole_and_on_time();
        });
    }
}

#[test]
fn a_writer_with_a_standby_is_cut_from_its_journal() {
    stage(6, 2, [1, 2].map(|net| scanners(net, 0.5, 0.0..47.0))).play(|scene| {
        let [_, writer] = [EAST, WEST].map(|tap| scene.writer(tap));
        let standby = scene.ingress_beside(writer, true);
        scene.start(&[standby]);
        scene.at(6.0);
        scene.cut(&[writer], &scene.journal(WEST), 35.0);
        scene.assert_is_whole_and_on_time();
    });
}

#[test]
fn a_replica_that_falls_behind_for_a_cut_from_the_leader_is_a_problem() {
    stage(3, 2, [scanners(1, 0.5, 0.0..40.0)]).play(|scene| {
        scene.writer(EAST);
        scene.at(4.0);
        let leader = scene.leader("control");
        scene.cut(&[leader], &[if leader == 2 { 1 } else { 2 }], 100.0);
        scene.at(34.0);
        scene.until(1.0, |_| true);
        scene.never(5.0, |status| !crate::faults::is_whole(status) && status.problems.is_empty());
    });
}

#[test]
fn taps_with_credit_for_one_short_batch_catch_up() {
    const FAST: Duration = Duration::from_micros(100);
    let wires = [busy(1, 0.1, 0.0..12.0), busy(2, 0.07, 0.01..12.0)];
    let short_of_credit = stage(3, 2, wires).with(|charter| {
        (charter.shape.tuning.file_credit_bytes, charter.shape.tuning.batch_bytes) = (1, 1_000);
    });
    let equip = |it: &mut Scenario| (it.latency, it.sync_time) = (FAST, FAST);
    Stage { equip, ..short_of_credit }.play(|scene| {
        let writers = [EAST, WEST].map(|tap| scene.writer(tap));
        scene.at(0.0);
        writers.into_iter().for_each(|it| scene.cut_off(it, 8.0));
        scene.assert_is_whole_within(15.0);
    });
}

/// A SYN with no follow-up is a miss whatever became of its answer, and a cut loses no follow-up.
#[test]
fn a_tap_that_is_cut_off_while_another_loses_its_answers_names_just_the_scanners() {
    let [requests, answers] = super::wires::honest_halves(0.5, 0.0..20.0);
    stage(3, 1, [[requests, scanners(1, 0.5, 0.25..20.0)].concat(), answers]).play(|scene| {
        let [east, west] = [EAST, WEST].map(|tap| scene.writer(tap));
        scene.at(2.0);
        scene.cut_off(east, 15.0);
        scene.at(5.0);
        scene.restart(&[west], 6.0);
        scene.catch_up(10.0);
        assert!(super::source(&scene.run.status(), WEST).unwrap().missed > 0);
        assert_eq!((scene.named().len(), scene.run.status().alerts), (40, 40));
    });
}
