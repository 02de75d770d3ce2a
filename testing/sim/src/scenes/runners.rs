//! The runners of the store's bands, on worker nodes that come and go.

use std::time::Duration;

use seine_cluster::status::Status;
use seine_cluster::{GroupCount, PoolSize, Request, Tier};

use super::wires::{each, scan_of, scanners};
use super::{EAST, Scene, stage};
use crate::world::ProcessId;

fn bands(status: &Status) -> Vec<u32> {
    status.worker_nodes.iter().map(|node| node.bands).collect()
}

fn runners(scene: &Scene, nodes: &[ProcessId]) -> usize {
    nodes.iter().map(|node| scene.run.site.runners[node].loads.get().len()).sum()
}

#[test]
fn bands_follow_the_pool_up_and_down_and_no_alert_waits() {
    let pooled = stage(3, 4, [scanners(1, 0.25, 0.0..20.0)]).with(|charter| {
        (charter.workers, charter.shape.partitions) = (Some(PoolSize { min: 1, max: 1 }), 2);
    });
    pooled.play(|scene| {
        scene.writer(EAST);
        for (at, workers) in [(4.0, 99), (9.0, 1), (14.0, 99)] {
            scene.at(at);
            scene.request(Request::Scale(PoolSize { min: workers, max: workers }));
            let expected = if workers == 1 { [8, 0, 0, 0] } else { [2; 4] };
            scene.until(4.0, |status| bands(status) == expected);
        }
        scene.assert_is_whole_and_on_time();
        assert!(scene.slowest_alert() < Duration::from_secs(1));
    });
}

#[test]
fn runners_that_are_doubled_paused_and_killed_change_no_alert() {
    let two = stage(3, 3, [scanners(1, 0.1, 0.0..24.0)]).with(|it| it.shape.partitions = 2);
    two.play(|scene| {
        scene.writer(EAST);
        let nodes = scene.worker_nodes();
        scene.at(3.0);
        assert_eq!(runners(scene, &nodes), 8);
        let (panel, own) = (scene.run.site.runners[&nodes[0]].clone(), runners(scene, &nodes[..1]));
        *panel.alone_until.lock() = scene.after(5.0);
        scene.pass(4.0);
        assert_eq!((runners(scene, &nodes[..1]), runners(scene, &nodes[1..])), (own, 8));
        scene.at(11.0);
        *panel.paused_until.lock() = scene.after(2.0);
        scene.restart(&[scene.leader("partition-0")], 1.0);
        scene.at(17.0);
        scene.restart(&nodes[1..2], 2.0);
        scene.assert_is_whole_and_on_time();
        assert_eq!(runners(scene, &nodes), 8);
    });
}

#[test]
fn a_node_that_stops_hands_its_bands_over_first() {
    stage(3, 2, [scanners(1, 0.25, 0.0..9.0)]).play(|scene| {
        scene.writer(EAST);
        let nodes = scene.worker_nodes();
        scene.at(4.0);
        let (all, heir) = (runners(scene, &nodes), scene.run.site.runners[&nodes[1]].clone());
        assert!(runners(scene, &nodes[..1]) > 0);
        *heir.paused_until.lock() = scene.after(2.0);
        scene.stop(nodes[0]);
        scene.pass(1.9);
        assert!(scene.run.site.world.is_up(nodes[0]));
        scene.wait_for_exit(nodes[0], 2.0);
        assert_eq!(runners(scene, &nodes[1..]), all);
        scene.assert_is_whole_and_on_time();
    });
}

/// The reference has all keys in one table.
#[test]
fn one_cell_to_a_band_gives_the_alerts_of_eight() {
    let one = stage(3, 2, [scanners(1, 0.1, 0.0..14.0)]).with(|it| it.shape.partitions = 1);
    one.play(|scene| {
        scene.writer(EAST);
        scene.at(3.0);
        assert_eq!(bands(&scene.run.status()).iter().sum::<u32>(), 4);
        scene.request(Request::Reshape([(Tier::Partitions, GroupCount(Some(8)))].into()));
        scene.until(9.0, |status| bands(status).iter().sum::<u32>() == 32);
        scene.assert_is_whole_and_on_time();
    });
}

/// Its time has passed the second of its last frame, so the seal itself moves no horizon.
#[test]
fn the_last_attempts_are_tallied_when_a_quiet_tap_is_sealed() {
    let scans = stage(3, 2, [each(0.05, 0.0..0.99, |nth| scan_of(40, 1, nth))]);
    // With such pieces no cell reports in every round.
    scans.with(|it| it.shape.tuning.transfer_piece_bytes = 32 << 10).play(|scene| {
        let writer = scene.writer(EAST);
        scene.at(4.0);
        scene.kill(&[writer]);
        scene.pass(1.0);
        scene.request(Request::Seal { source: "tap0".into(), session: None });
        scene.pass(15.0);
        scene.audit();
        let record = scene.run.site.record.lock();
        assert_eq!(Vec::from_iter(record.incidents.iter().map(|it| it.attempts)), [40; 20]);
    });
}
