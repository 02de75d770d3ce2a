//! The steps of `testing/day` in small, with its generated traffic over several taps.

use std::time::Duration;

use seine_capture::{Frames, Next};
use seine_model::SECOND;

use super::wires::Wire;
use super::{Stage, stage};
use crate::slow_shard::{Overload, billed};
use crate::world::{LinkFault, Side};

fn wires(spec: &str) -> Vec<Wire> {
    const START: u64 = 1_800_000_000;
    let spec: seine_trace::Spec = format!("start={START},cut,{spec}").parse().unwrap();
    let wire = |(_, mut tap): (_, Box<dyn Frames>)| {
        let next = || match tap.next() {
            Ok(Next::Frame(it)) => {
                Some(((it.time - START * SECOND) as f64 / 1e9, vec![it.data.to_vec()]))
            }
            _ => None,
        };
        std::iter::from_fn(next).collect()
    };
    spec.taps().into_iter().map(wire).collect()
}

/// Four workers, each of which takes so long for a packet, and that of so many more for a flow.
fn carrier<const MICROS: u64, const FLOW_PACKETS: u32>(spec: &str) -> Stage {
    Stage {
        equip: |scenario| {
            let (span, packet_cost) =
                (Duration::ZERO..Duration::from_secs(999), Duration::from_micros(MICROS));
            scenario.overload =
                Some(Overload { span, packet_cost, flow_packets: FLOW_PACKETS, factor: 0.4 });
            (scenario.worker_nodes, scenario.worker_clock) = (vec![1; 4], billed);
        },
        ..stage(3, 4, wires(&format!("taps=4,rate=80k,attacks=light,{spec}")))
    }
    .with(|charter| (charter.shape.shards, charter.shape.tuning.batch_bytes) = (16, 50_000))
}

/// The cluster is 8 s behind, and is seen to manage no more work than the plain traffic that follows has.
#[test]
fn the_opening_loses_nothing_though_it_is_dearer_than_its_work_says() {
    carrier::<5, 190>("seconds=10,flows=30k").play(|scene| {
        scene.start_taps();
        scene.assert_is_whole_within(15.0);
        assert!(scene.slowest_alert().as_secs() >= 6, "{:?}", scene.slowest_alert());
    });
}

/// The workers would be 13 s behind, and then catch up. With half as many open flows nothing is lost.
#[test]
#[should_panic(expected = "the opening cost")]
fn known_issue_an_opening_that_leaves_the_cluster_over_10_s_behind_costs_honest_frames() {
    carrier::<10, 200>("seconds=20,rate=20k,flows=30k").play(|scene| {
        scene.start_taps();
        scene.catch_up(30.0);
        let packets = scene.run.status().packets;
        let (refused, offered) = (packets.refused, packets.offered);
        assert!(refused == 0, "the opening cost {refused} of {offered} frames");
    });
}

/// As on many machines, the first large batches take over 2 s to be saved, though nothing is busy.
#[test]
fn nor_is_it_held_back_from_an_idle_cluster_that_is_suddenly_slow_to_answer() {
    carrier::<3, 24>("seconds=10,flows=52k").play(|scene| {
        scene.start_taps();
        scene.at(0.0);
        let [workers, keepers] = [scene.worker_nodes(), scene.keepers()].map(Side::from_iter);
        let (fault, until) =
            (LinkFault::Echo { delay: Duration::from_millis(250) }, scene.after(10.0));
        for (from, to) in [(workers, keepers), (keepers, workers)] {
            scene.run.site.world.links.add_fault(from, to, fault, until);
        }
        scene.assert_is_whole_within(5.0);
        assert!(scene.slowest_alert().as_secs() < 5, "{:?}", scene.slowest_alert());
    });
}
