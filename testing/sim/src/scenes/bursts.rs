//! Bursts that a half-busy cluster can work off within five seconds, which are late and lose nothing.

use std::time::Duration;

use super::floods::{Forgery, ON_ONE_HOST, PROBE, flood, half_busy, honest};
use super::wires::QUIET;
use super::{EAST, Scene, stage};

/// Frames a second and seconds. The workers take 2,200 a second, and the honest traffic has 1,050.
const SIZES: [(u32, f64); 4] = [(2_400, 4.0), (5_000, 2.0), (10_000, 1.0), (48_000, 0.2)];

fn assert_loses_nothing(forge: Forgery, taps: usize, fault: impl Fn(&mut Scene)) {
    for (per_s, seconds) in SIZES {
        println!("{per_s} a second");
        let mut wires = vec![QUIET; taps];
        wires[EAST] = honest(0.0..24.0);
        wires[taps - 1].extend(flood(forge, per_s, 6.0..6.0 + seconds));
        half_busy(wires).play(|scene| {
            scene.start_taps();
            fault(scene);
            scene.assert_is_whole_within(30.0);
            assert!(scene.slowest_alert().as_secs() >= 2, "{:?}", scene.slowest_alert());
        });
    }
}

fn crash_a_worker_node_at(second: f64) -> impl Fn(&mut Scene) {
    move |scene| {
        scene.at(second);
        scene.restart(&scene.worker_nodes()[..1], 0.3);
    }
}

#[test]
fn a_burst_on_the_only_tap_loses_nothing() {
    assert_loses_nothing(ON_ONE_HOST, 1, |_| {});
}

#[test]
fn nor_does_one_on_the_last_of_many() {
    assert_loses_nothing(PROBE, 32, |_| {});
}

#[test]
fn nor_does_one_that_begins_as_a_worker_node_crashes() {
    assert_loses_nothing(ON_ONE_HOST, 1, crash_a_worker_node_at(5.9));
}

#[test]
fn nor_does_one_amid_which_that_happens() {
    assert_loses_nothing(ON_ONE_HOST, 4, crash_a_worker_node_at(7.5));
}

/// A send is saved seconds later, however little it has, so a window would open too slowly.
#[test]
fn slow_disks_cost_a_new_load_that_fits_no_frame() {
    stage(3, 2, [[honest(0.0..30.0), flood(ON_ONE_HOST, 8_000, 8.0..30.0)].concat()]).play(
        |scene| {
            scene.writer(EAST);
            for id in scene.keepers() {
                scene.run.site.hardware(id).state().sync_time = Duration::from_millis(300);
            }
            scene.assert_is_whole_within(20.0);
        },
    );
}
