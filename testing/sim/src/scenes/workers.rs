//! Worker nodes that stutter, come and go.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_cluster::status::Status;
use seine_cluster::{MemoryLimit, PoolSize, Request};
use seine_model::SECOND;

use super::wires::{Wire, each, filler, honest_clients, scanners, udp_scan};
use super::{EAST, Scene, Stage, stage};
use crate::floods::datagram;
use crate::slow_shard::Overload;
use crate::world::ProcessId;

#[test]
fn a_node_that_stutters_for_100_seconds_costs_no_frame() {
    stage(3, 2, [scanners(1, 0.02, 0.0..102.0)]).play(|scene| {
        scene.writer(EAST);
        scene.at(2.0);
        while scene.now() < 100.0 {
            scene.pause(&scene.worker_nodes()[..1], 1.2);
            let runs_for = 0.002 + 0.028 * scene.run.site.world.rng.f64();
            scene.pass(1.2 + runs_for);
        }
        scene.assert_is_whole();
        assert!(scene.slowest_alert() < Duration::from_secs(8));
    });
}

#[test]
fn a_node_that_is_stopped_just_after_its_start_exits_soon() {
    let wire = [scanners(1, 0.25, 0.0..90.0), honest_clients(0.25, 0.0..90.0)].concat();
    stage(3, 2, [wire]).play(|scene| {
        scene.writer(EAST);
        let node = scene.worker_nodes()[1];
        scene.at(0.0);
        for _ in 0..=60 {
            scene.stop(node);
            scene.wait_for_exit(node, 8.0);
            scene.start(&[node]);
            let runs_for = 0.2 + 0.5 * scene.run.site.world.rng.f64();
            scene.pass(runs_for);
        }
    });
}

#[test]
fn the_pool_does_not_shrink_while_the_only_tap_is_cut_off() {
    let ranged = stage(3, 6, [filler(0.01, 80, 0.0..45.0)]).with(|charter| {
        charter.workers = Some(PoolSize { min: 1, max: 12 });
        charter.shape.tuning.worker_packets_per_s = 1_000;
    });
    ranged.play(|scene| {
        let writer = scene.writer(EAST);
        scene.at(15.0);
        let before = scene.run.status().workers_wanted;
        assert!(before >= 8, "{before}");
        scene.cut_off(writer, 25.0);
        scene.never(29.0, |status| 5 * status.workers_wanted < 4 * before);
    });
}

#[test]
fn a_pool_shrinks_onto_its_larger_nodes_whatever_their_names() {
    stage(1, 4, [scanners(1, 0.25, 0.0..6.0)]).play(|scene| {
        let nodes = scene.worker_nodes();
        for (&id, mib) in nodes.iter().zip([256, 2_048, 31_000, 32_000]) {
            let limit = MemoryLimit { bytes: mib << 20, shared: false };
            scene.run.site.other_memory.insert(id, limit);
        }
        scene.restart(&nodes, 0.0);
        scene.writer(EAST);
        scene.at(0.0);
        for (workers, each) in [(6, [0, 2, 2, 2]), (2, [0, 0, 2, 0]), (5, [0, 1, 2, 2])] {
            scene.request(Request::Scale(PoolSize { min: workers, max: workers }));
            scene.until(3.0, |status| {
                let nodes = status.worker_nodes.iter().map(|it| (&it.name, it.workers));
                status.settled && BTreeMap::from_iter(nodes).into_values().eq(each)
            });
        }
        scene.assert_is_whole();
    });
}

#[test]
fn a_lost_nodes_shards_are_evened_out_only_once_they_have_been_replayed() {
    // Fewer flows than these are not spread.
    let flows = each(0.1, 0.0..10.0, |nth| {
        let flow = |it| datagram([(0x0a00_0000 + it, 40_000), (0x0b00_0000 + it, 7)], b"");
        (4_500 * nth..4_500 * (nth + 1)).map(flow).collect()
    });
    let with_a_spare =
        stage(1, 3, [flows]).with(|it| it.workers = Some(PoolSize { min: 4, max: 4 }));
    let equip = |it: &mut crate::scenario::Scenario| {
        let (span, packet_cost) =
            (Duration::ZERO..Duration::from_secs(100), Duration::from_micros(25));
        it.overload = Some(Overload { span, packet_cost, flow_packets: 0, factor: 0.6 });
    };
    Stage { equip, ..with_a_spare }.play(|scene| {
        let shards = |status: &Status| {
            let mut counts = Vec::from_iter(status.worker_nodes.iter().map(|it| it.shards.len()));
            counts.sort_unstable();
            counts
        };
        scene.writer(EAST);
        scene.at(11.0);
        let status = scene.run.status();
        let lost = status.worker_nodes.iter().find(|it| it.workers > 0).unwrap();
        let (lost, lost_at) = (scene.run.site.world.find(&lost.name).unwrap(), scene.wall());
        scene.kill(&[lost]);
        scene.until(1.0, |status| shards(status) == [24, 40]);
        scene.until(15.0, |status| shards(status) != [24, 40]);
        assert!(scene.run.status().saved_ns > lost_at + 2 * SECOND);
        scene.until(10.0, |status| status.settled && shards(status)[0] > 24);
    });
}

/// Once the traffic has passed, the only node comes back with room for a sixth of its state.
fn go_into_shifts(scene: &mut Scene) -> ProcessId {
    let writer = scene.writer(EAST);
    scene.at(4.0);
    let (node, state_bytes) = (scene.worker_nodes()[0], scene.run.status().worker_state_bytes);
    // So small a node has 15% of its limit for a shift.
    let limit = MemoryLimit { bytes: state_bytes / 6 * 100 / 15, shared: false };
    scene.run.site.other_memory.insert(node, limit);
    scene.restart(&[node], 0.0);
    writer
}

fn assert_time_goes_on_in_shifts(wire: Wire) {
    stage(3, 1, [wire]).play(|scene| {
        go_into_shifts(scene);
        scene.at(25.0);
        let behind = scene.wall() - scene.run.status().saved_ns;
        assert!(behind < 3 * SECOND, "{behind} ns");
        scene.until(5.0, |status| status.problems.iter().any(|it| it.contains("in shifts")));
        scene.assert_is_whole_within(6.0);
    });
}

#[test]
fn a_node_that_needs_many_shifts_keeps_up() {
    assert_time_goes_on_in_shifts(
        [honest_clients(0.02, 0.0..1.0), scanners(1, 0.5, 0.0..1.0)].concat(),
    );
}

#[test]
fn a_shard_that_is_larger_than_a_shift_gets_its_turn_among_empty_ones() {
    assert_time_goes_on_in_shifts(vec![(0.0, udp_scan(0))]);
}

#[test]
fn a_silent_backlog_waits_for_no_memory() {
    stage(3, 1, [honest_clients(0.02, 0.0..1.0)]).play(|scene| {
        let writer = go_into_shifts(scene);
        scene.at(10.0);
        scene.cut_off(writer, 25.0);
        scene.at(35.0);
        let returned = scene.wall();
        scene.until(3.0, |status| status.horizon_ns >= returned);
    });
}
