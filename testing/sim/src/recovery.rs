//! Recoveries must not cause more of their own. These take work and reads that cost time.

use std::collections::BTreeSet;
use std::time::Duration;

use seine_cluster::status::ProblemKind;
use seine_cluster::{Bug, GroupId, MemoryLimit, PoolSize};
use seine_model::SECOND;

use crate::run::Run;
use crate::scenario::{FaultLevel, Feed, Scenario, WARM_UP};
use crate::site::{Job, Site};
use crate::slow_shard::SlowShard;
use crate::world::{Hardware, LinkFault, Side, slow_clock};

/// Four worker nodes share 32 shards, which get no routine checkpoint.
fn start(adjust: impl Fn(&mut Scenario)) -> Run {
    let (mut scenario, rng) = Scenario::long_and_calm(|scenario| scenario.trace.rate > 200);
    (scenario.worker_nodes, scenario.charter.workers) = (vec![1; 4], None);
    let shape = &mut scenario.charter.shape;
    (shape.shards, shape.journals) = (32, 1);
    let tuning = &mut shape.tuning;
    (tuning.checkpoint_after_ms, tuning.checkpoint_after_bytes) = (60_000, u64::MAX);
    (tuning.pull_bytes, tuning.journal_cache_bytes) = (1 << 20, 1 << 20);
    tuning.transfer_piece_bytes = 2_000;
    adjust(&mut scenario);
    Run::new(Site::new(scenario, rng))
}

fn owners(run: &Run) -> BTreeSet<(String, u16)> {
    let nodes = run.status().worker_nodes;
    let owned = nodes.iter().flat_map(|node| node.shards.iter().map(|s| (node.name.clone(), *s)));
    owned.collect()
}

/// Waits until so far into the traffic, and requires `holds` all the while.
fn hold_until(run: &mut Run, seconds: u64, holds: impl Fn(&Run) -> bool) {
    let until = WARM_UP + Duration::from_secs(seconds);
    let broke = run.wait_until(until, |run| (!holds(run)).then_some(())).unwrap();
    assert!(!broke, "at {:?}", run.site.world.now);
}

fn lose_a_worker_node(run: &mut Run) {
    let lost = run.site.the(Job::Worker(0));
    run.site.down_until[lost] = Duration::MAX;
    run.site.world.kill(lost);
}

#[test]
fn a_loss_moves_only_the_lost_shards() {
    let mut run = start(|_| {});
    hold_until(&mut run, 10, |_| true);
    let mut kept = owners(&run);
    kept.retain(|(node, _)| node != "worker0");
    lose_a_worker_node(&mut run);
    hold_until(&mut run, 20, |run| owners(run).is_superset(&kept));
    assert_eq!(owners(&run).len(), 32);
}

#[test]
fn a_replay_does_not_report_again_what_is_saved() {
    let mut run = start(|it| {
        (it.worker_nodes, it.fault_level) = (vec![1], FaultLevel::Storm);
        let tuning = &mut it.charter.shape.tuning;
        (tuning.snapshot_after_bytes, tuning.pull_bytes) = (1 << 30, 1_000);
    });
    let logged_bytes = |run: &Run| {
        let hardware = run.site.hardware(run.leader_of("partition-0"));
        hardware.state().storage.disks[&GroupId::Partition(0)].used_bytes()
    };
    hold_until(&mut run, 18, |_| true);
    let (before, saved) = (logged_bytes(&run), run.status().saved_ns);
    run.site.world.kill(run.site.the(Job::Worker(0)));
    let goes_on = |run: &Run| (run.status().saved_ns > saved + SECOND).then_some(());
    assert!(run.wait_until(run.site.world.now + Duration::from_secs(15), goes_on).unwrap());
    let added = logged_bytes(&run) - before;
    assert!(added < before / 4, "{added} bytes after {before}");
    run.play().unwrap();
    crate::check::check(&run.site.scenario, &run.site.record.lock()).unwrap();
}

#[test]
fn a_fixed_pool_uses_all_machines_so_a_loss_leaves_less_to_replay() {
    let mut run = start(|it| {
        it.worker_nodes = vec![4; 4];
        it.charter.workers = Some(PoolSize { min: 8, max: 8 });
        it.memory = Some(MemoryLimit { bytes: 1 << 30, shared: false });
    });
    let shards = |run: &Run| {
        let mut counts = Vec::from_iter(run.status().worker_nodes.iter().map(|it| it.shards.len()));
        counts.sort_unstable();
        counts
    };
    hold_until(&mut run, 2, |_| true);
    assert_eq!(shards(&run), [8; 4]);
    lose_a_worker_node(&mut run);
    hold_until(&mut run, 8, |_| true);
    assert_eq!(shards(&run), [8, 12, 12]);
}

#[test]
fn no_alert_waits_while_the_new_owner_of_a_shard_fetches_it() {
    let mut run = start(|it| {
        it.sources[0].feed = Feed::Paced;
        it.worker_nodes = vec![1; 2];
        it.charter.workers = Some(PoolSize { min: 1, max: 1 });
        it.charter.shape.tuning.transfer_piece_bytes = 100;
    });
    hold_until(&mut run, 8, |_| true);
    assert!(owners(&run).iter().all(|(node, _)| node == "worker1"));
    let [heir, leaving] = [0, 1].map(|nth| run.site.the(Job::Worker(nth)));
    // Its checkpoints then take seconds to come, in as many turns as they have pieces.
    run.site.world.processes[heir].starved =
        (Duration::from_millis(30), WARM_UP + Duration::from_secs(60));
    run.site.down_until[leaving] = Duration::MAX;
    run.site.world.stop(leaving);
    hold_until(&mut run, 19, |run| run.status().horizon_ns - run.status().saved_ns < SECOND);
    assert!(owners(&run).iter().all(|(node, _)| node == "worker0"));
}

#[test]
fn a_machine_that_often_stalls_for_a_moment_is_swapped_for_a_spare() {
    let mut run = start(|it| {
        it.sources[0].feed = Feed::Paced;
        it.worker_nodes = vec![1; 5];
        it.charter.workers = Some(PoolSize { min: 4, max: 4 });
        it.memory = Some(MemoryLimit { bytes: 1 << 30, shared: false });
    });
    hold_until(&mut run, 2, |_| true);
    let (name, _) = owners(&run).pop_first().unwrap();
    let slow = run.site.world.find(&name).unwrap();
    for second in 3..18 {
        // Its link stalls, so its own turns are neither late nor busy.
        let (until, others) =
            (run.site.world.now + Duration::from_millis(850), Side::from_iter([slow]).others());
        run.site.world.links.add_fault(others, others.others(), LinkFault::Stall, until);
        hold_until(&mut run, second, |_| true);
    }
    assert_eq!(owners(&run).len(), 32);
    assert!(owners(&run).iter().all(|(node, _)| *node != name));
}

/// Four machines with no spare, whose checkpoints take many round trips.
fn machines_without_a_spare() -> (Run, String) {
    let mut run = start(|it| {
        it.sources[0].feed = Feed::Paced;
        it.memory = Some(MemoryLimit { bytes: 1 << 30, shared: false });
        it.charter.shape.tuning.transfer_piece_bytes = 500;
    });
    hold_until(&mut run, 2, |_| true);
    let (name, _) = owners(&run).pop_first().unwrap();
    (run, name)
}

#[test]
fn a_robbed_machine_with_a_slow_link_loses_its_shards_though_there_is_no_spare() {
    let (mut run, name) = machines_without_a_spare();
    let slow = run.site.world.find(&name).unwrap();
    run.site.world.processes[slow].stolen = run.site.world.now..Duration::MAX;
    for second in 3..19 {
        let (until, others) =
            (run.site.world.now + Duration::from_millis(970), Side::from_iter([slow]).others());
        run.site.world.links.add_fault(others, others.others(), LinkFault::Stall, until);
        hold_until(&mut run, second, |run| {
            second < 12 || run.status().horizon_ns - run.status().saved_ns < SECOND / 2
        });
    }
    assert_eq!(owners(&run).len(), 32);
    assert!(owners(&run).iter().all(|(node, _)| *node != name));
}

#[test]
fn a_robbed_machine_that_keeps_up_keeps_its_shards() {
    let (mut run, name) = machines_without_a_spare();
    let (robbed, before) = (run.site.world.find(&name).unwrap(), owners(&run));
    run.site.world.processes[robbed].stolen = run.site.world.now..Duration::MAX;
    hold_until(&mut run, 15, |run| owners(run) == before);
}

/// A fault that lasts is no licence for late alerts: only its start is.
#[test]
fn alerts_are_prompt_again_while_a_node_is_still_dead_or_frozen() {
    for job in [Job::Keeper(0), Job::Keeper(1), Job::Keeper(2), Job::Worker(0)] {
        for is_frozen in [false, true] {
            let mut run = start(|it| it.sources[0].feed = Feed::Paced);
            hold_until(&mut run, 3, |_| true);
            let id = run.site.the(job);
            run.site.down_until[id] = Duration::MAX;
            match is_frozen {
                true => run.site.world.processes[id].paused_until = Duration::from_secs(60),
                false => run.site.world.kill(id),
            }
            hold_until(&mut run, 8, |_| true);
            hold_until(&mut run, 19, |run| run.site.world.wall() - run.status().saved_ns < SECOND);
        }
    }
}

#[test]
fn a_replay_from_a_slow_disk_does_not_depose_the_journals_leader() {
    let mut run = start(|_| {});
    hold_until(&mut run, 19, |_| true);
    let leader = run.leader_of("journal-0");
    let whole_journal = Duration::from_secs(3);
    run.site.hardware(leader).state().read_time_per_byte =
        whole_journal / run.status().journal_bytes as u32;
    lose_a_worker_node(&mut run);
    hold_until(&mut run, 30, |run| run.leader_of("journal-0") == leader);
    assert_eq!(run.status().packets.applied, run.status().packets.accepted);
}

/// Its slices are large enough for envelopes, and the journal's leader has them only on its disk.
fn before_a_replay_from_the_disk() -> (Run, Hardware) {
    let mut run = start(|scenario| {
        scenario.fault_level = FaultLevel::Storm;
        let shape = &mut scenario.charter.shape;
        let tuning = &mut shape.tuning;
        (tuning.batch_ms, tuning.batch_bytes, tuning.journal_cache_bytes) = (1_000, 50_000, 0);
        shape.shards = 12;
    });
    hold_until(&mut run, 10, |_| true);
    let hardware = run.site.hardware(run.leader_of("journal-0")).clone();
    hardware.state().read_bytes.clear();
    (run, hardware)
}

#[test]
fn the_heirs_of_a_node_read_only_its_share_of_the_journal() {
    let (mut run, hardware) = before_a_replay_from_the_disk();
    let before = run.status().journal_bytes as usize;
    lose_a_worker_node(&mut run);
    hold_until(&mut run, 15, |_| true);
    let (status, read) = (run.status(), hardware.state().read_bytes[&GroupId::Journal(0)]);
    assert!(status.lag_ms < 2_000 && owners(&run).len() == 12, "{status:?}");
    let since = status.journal_bytes as usize - before;
    assert!((before / 8..since + before / 2).contains(&read), "{read} of {before} and {since}");
}

#[test]
fn slices_that_rot_on_the_leaders_disk_are_replayed_from_another() {
    let (mut run, hardware) = before_a_replay_from_the_disk();
    for seed in 0..100 {
        hardware.state().storage.disks[&GroupId::Journal(0)].corrupt(seed);
    }
    lose_a_worker_node(&mut run);
    run.converge().and_then(|()| run.audit()).unwrap();
    crate::check::check(&run.site.scenario, &run.site.record.lock()).unwrap();
}

#[test]
fn a_keeper_that_restarts_trims_its_logs_with_the_others() {
    let mut run = start(|scenario| {
        let tuning = &mut scenario.charter.shape.tuning;
        (tuning.checkpoint_after_ms, tuning.snapshot_after_bytes) = (6_000, 2_000);
        tuning.log_file_bytes = 4_000;
    });
    hold_until(&mut run, 12, |_| true);
    let leader = run.leader_of("journal-0");
    let keepers = (0..3).map(|nth| run.site.the(Job::Keeper(nth)));
    let restarted = keepers.into_iter().find(|id| *id != leader).unwrap();
    run.site.world.kill(restarted);
    hold_until(&mut run, 16, |_| true);
    let [own, others] = [restarted, leader]
        .map(|id| run.site.hardware(id).state().storage.disks[&GroupId::Journal(0)].used_bytes());
    assert!((others * 3 / 4..others * 5 / 4).contains(&own), "{own} beside {others}");
}

#[test]
fn a_node_whose_round_would_take_seconds_keeps_its_shards_through_elections() {
    let mut run = start(|scenario| {
        (scenario.worker_nodes, scenario.worker_clock) = (vec![1], slow_clock);
        scenario.fault_level = FaultLevel::Storm;
    });
    hold_until(&mut run, 0, |_| true);
    for seconds in [5, 10, 15] {
        hold_until(&mut run, seconds, |run| owners(run).len() == 32);
        run.site.world.kill(run.leader_of("control"));
    }
    run.play().unwrap();
    crate::check::check(&run.site.scenario, &run.site.record.lock()).unwrap();
}

#[test]
fn a_round_of_checkpoints_ends_though_each_new_leader_calls_another() {
    let mut run = start(|scenario| {
        let tuning = &mut scenario.charter.shape.tuning;
        (tuning.checkpoint_after_ms, tuning.transfer_piece_bytes) = (10_000, 500);
    });
    for seconds in (2..20).step_by(3) {
        hold_until(&mut run, seconds, |_| true);
        run.site.world.kill(run.leader_of("control"));
    }
    hold_until(&mut run, 19, |_| true);
    let status = run.status();
    let replay = Duration::from_nanos(status.horizon_ns - status.trimmed_ns);
    assert!(replay < Duration::from_secs(15), "a lost worker would replay {replay:?}");
}

#[test]
fn a_slow_shard_is_named_and_stays_where_it_is_even_through_an_election() {
    // A turn of 8 s counts as spinning, which the tests below follow.
    for turn in [200, 3_000, 7_000, 7_900].map(Duration::from_millis) {
        let mut run = start(|scenario| scenario.fault_level = FaultLevel::Storm);
        hold_until(&mut run, 2, |_| true);
        let owner = owners(&run).into_iter().find(|(_, shard)| *shard == 7).unwrap();
        let stays = |run: &Run| owners(run).contains(&owner);
        let until = WARM_UP + Duration::from_secs(18);
        *run.site.slow_shard.lock() = SlowShard { shard: 7, turn, until };
        hold_until(&mut run, 9, stays);
        run.site.world.kill(run.leader_of("control"));
        hold_until(&mut run, 17, stays);
        let problems = run.status().named_problems;
        let named = problems.iter().find(|problem| problem.kind == ProblemKind::ShardSlow);
        let is_late = problems.iter().any(|problem| problem.kind == ProblemKind::AlertsLate);
        assert!(is_late || turn < Duration::from_secs(1), "{problems:?}");
        assert_eq!(named.map(|problem| &*problem.subject), is_late.then_some("7"));
        run.play().unwrap();
        crate::check::check(&run.site.scenario, &run.site.record.lock()).unwrap();
    }
}

#[test]
fn a_starved_node_gets_no_shards_in_return_for_a_hot_one() {
    let suits = |it: &Scenario| it.worker_nodes.len() == 2 && it.charter.workers.is_none();
    for (mut scenario, rng) in Scenario::all_long_and_calm(suits).take(8) {
        scenario.fault_level = FaultLevel::Storm;
        let mut run = Run::new(Site::new(scenario, rng));
        hold_until(&mut run, 2, |_| true);
        let id = run.site.the(Job::Worker(0));
        run.site.world.processes[id].starved = (Duration::from_millis(600), Duration::MAX);
        let own = |run: &Run| owners(run).iter().filter(|(node, _)| node == "worker0").count();
        let before = own(&run);
        hold_until(&mut run, 12, |run| own(run) <= before);
    }
}

/// Lets shard 7 hold up its owner until so far into the traffic, from 2 s on. Gives that owner.
fn spin_until(run: &mut Run, seconds: u64) -> String {
    hold_until(run, 2, |_| true);
    let until = WARM_UP + Duration::from_secs(seconds);
    *run.site.slow_shard.lock() = SlowShard { shard: 7, turn: until, until };
    owner_of_7(run).unwrap()
}

fn owner_of_7(run: &Run) -> Option<String> {
    owners(run).into_iter().find(|(_, shard)| *shard == 7).map(|(node, _)| node)
}

fn subjects(run: &Run, kind: ProblemKind) -> Vec<String> {
    let problems = run.status().named_problems.into_iter();
    problems.filter(|problem| problem.kind == kind).map(|problem| problem.subject).collect()
}

#[test]
fn a_node_that_spins_is_replaced_and_stays_out_through_an_election() {
    let mut run = start(|scenario| scenario.fault_level = FaultLevel::Storm);
    let first = spin_until(&mut run, 40);
    hold_until(&mut run, 3, |_| true);
    *run.site.slow_shard.lock() = SlowShard::default();
    hold_until(&mut run, 14, |_| true);
    assert!(run.status().lag_ms < 1_000, "{:?}", run.status().problems);
    run.site.world.kill(run.leader_of("control"));
    hold_until(&mut run, 19, |run| owners(run).iter().all(|(node, _)| *node != first));
    assert_eq!(subjects(&run, ProblemKind::WorkerNodeStuck), [first]);
    hold_until(&mut run, 41, |_| true);
    run.play().unwrap();
    crate::check::check(&run.site.scenario, &run.site.record.lock()).unwrap();
}

#[test]
fn a_shard_that_spins_anywhere_moves_once_and_is_named_even_through_an_election() {
    let mut run = start(|scenario| scenario.fault_level = FaultLevel::Storm);
    let first = spin_until(&mut run, 40);
    hold_until(&mut run, 12, |_| true);
    let second = owner_of_7(&run).filter(|second| *second != first).unwrap();
    let stays = |run: &Run| owner_of_7(run).as_ref() == Some(&second);
    hold_until(&mut run, 25, stays);
    run.site.world.kill(run.leader_of("control"));
    hold_until(&mut run, 39, stays);
    assert_eq!(subjects(&run, ProblemKind::ShardSlow), ["7"]);
    run.play().unwrap();
    crate::check::check(&run.site.scenario, &run.site.record.lock()).unwrap();
}

#[test]
fn checkpoints_and_images_that_do_not_load_never_replace_good_ones() {
    let mut run = start(|scenario| {
        let tuning = &mut scenario.charter.shape.tuning;
        (tuning.checkpoint_after_ms, tuning.snapshot_after_bytes) = (1_000, 1_000);
        scenario.fault_level = FaultLevel::Storm;
    });
    hold_until(&mut run, 3, |_| true);
    Bug::SaveWrongly.during(|| {
        hold_until(&mut run, 12, |_| true);
        let status = run.status();
        assert!(status.lag_ms < 1_000, "{:?}", status.problems);
        for kind in [ProblemKind::WorkerNodeFailing, ProblemKind::ReplicaStopped] {
            assert!(!subjects(&run, kind).is_empty(), "{:?}", status.problems);
        }
        lose_a_worker_node(&mut run);
        run.site.world.kill(run.leader_of("partition-0"));
        hold_until(&mut run, 15, |_| true);
    });
    let trimmed = run.status().trimmed_ns;
    run.play().unwrap();
    assert!(run.status().trimmed_ns > trimmed);
    crate::check::check(&run.site.scenario, &run.site.record.lock()).unwrap();
}

#[test]
fn checkpoints_of_many_pieces_are_saved_and_loaded() {
    let mut run = start(|scenario| {
        let shape = &mut scenario.charter.shape;
        shape.shards = 4;
        (shape.tuning.checkpoint_after_ms, shape.tuning.transfer_piece_bytes) = (2_000, 100);
        scenario.fault_level = FaultLevel::Storm;
    });
    hold_until(&mut run, 10, |_| true);
    let status = run.status();
    assert!(status.trimmed_ns > 0 && status.checkpoint_bytes > 4 * 5 * 800, "{status:?}");
    lose_a_worker_node(&mut run);
    run.site.world.kill(run.leader_of("vault-0"));
    run.play().unwrap();
    // A shard that the storm has moved replays first, so its period counts from when all have caught up.
    let period = Duration::from_millis(run.site.scenario.charter.shape.tuning.checkpoint_after_ms);
    let caught_up = run.site.world.now;
    let is_trimmed_to = |time| move |run: &Run| (run.status().trimmed_ns >= time).then_some(());
    assert!(run.wait_until(caught_up + period, is_trimmed_to(status.horizon_ns + 1)).unwrap());
    assert!(
        run.wait_until(caught_up + 3 * period, is_trimmed_to(run.status().horizon_ns)).unwrap()
    );
    crate::check::check(&run.site.scenario, &run.site.record.lock()).unwrap();
}

#[test]
fn a_node_that_stops_just_after_it_has_joined_hands_over_every_shard() {
    let mut run = start(|scenario| {
        (scenario.worker_nodes, scenario.fault_level) = (vec![1; 2], FaultLevel::Storm);
        scenario.charter.shape.tuning.transfer_piece_bytes = 100;
    });
    hold_until(&mut run, 3, |_| true);
    let id = run.site.the(Job::Worker(1));
    for runs_for_ms in (200..1_000).step_by(40) {
        run.site.down_until[id] = Duration::MAX;
        run.site.world.stop(id);
        let has_ended = |run: &Run| (!run.site.world.is_up(id)).then_some(());
        assert!(run.wait_until(run.site.world.now + Duration::from_secs(5), has_ended).unwrap());
        run.site.down_until[id] = Duration::ZERO;
        run.wait_until(run.site.world.now + Duration::from_millis(runs_for_ms), |_| None).unwrap();
    }
}

#[test]
fn a_node_with_slow_turns_is_not_taken_for_dead_by_a_new_leader() {
    for (turn_ms, nth) in (0..12).flat_map(|nth| [(700, nth), (1_100, nth)]) {
        let mut run = start(|scenario| {
            (scenario.worker_nodes, scenario.fault_level) = (vec![1], FaultLevel::Storm);
        });
        hold_until(&mut run, 2, |_| true);
        let id = run.site.the(Job::Worker(0));
        run.site.world.processes[id].starved = (Duration::from_millis(turn_ms), Duration::MAX);
        run.wait_until(WARM_UP + Duration::from_millis(5_000 + 97 * nth), |_| None).unwrap();
        let (leader, world) = (run.leader_of("control"), &mut run.site.world);
        match nth % 2 {
            0 => world.kill(leader),
            _ => world.processes[leader].paused_until = world.now + Duration::from_millis(1_500),
        }
        hold_until(&mut run, 12, |run| owners(run).len() == 32);
    }
}
