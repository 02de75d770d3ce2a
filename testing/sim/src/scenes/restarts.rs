//! A tap's only ingress starts or restarts.

use seine_cluster::status::Standing;
use seine_cluster::timing;
use seine_model::tcp;
use seine_rules::RuleSet;

use super::Mirror::First;
use super::wires::{busy, filler, scan};
use super::{EAST, source, stage};
use crate::floods::{datagram, segment};

#[test]
fn an_ingress_that_is_started_again_at_once_loses_none_of_its_first_second() {
    stage(3, 2, [busy(1, 0.1, 0.0..12.0)]).play(|scene| {
        let writer = scene.writer(EAST);
        scene.at(3.0);
        scene.stop(writer);
        scene.wait_for_exit(writer, 5.0);
        let started_at = scene.wall();
        scene.start(&[writer]);
        scene.catch_up(4.0);
        assert_eq!(source(&scene.run.status(), EAST).unwrap().refused, 0);
        assert!(scene.named_from(started_at + 150_000_000).len() > 30);
    });
}

#[test]
fn a_crash_in_an_outage_withholds_no_scan_that_was_watched_to_its_end() {
    stage(3, 2, [[vec![(2.0, scan(1, 0))], filler(1.0, 1, 6.01..7.0)].concat()]).play(|scene| {
        let writer = scene.writer(EAST);
        let nodes = [scene.keepers(), scene.worker_nodes()].concat();
        scene.at(0.0);
        scene.kill(&nodes);
        scene.at(6.0);
        scene.kill(&[writer]);
        scene.start(&nodes);
        scene.until(20.0, |status| status.settled);
        scene.start(&[writer]);
        scene.catch_up(30.0);
        assert_eq!(scene.named().len(), 1);
    });
}

#[test]
fn a_first_ingress_that_starts_in_an_outage_keeps_what_the_clusters_rule_reads() {
    let text = [&[b'.'; 600][..], b"needle"].concat();
    let needle = datagram([(0x0a01_0002, 40_000), (0x0a09_0001, 7)], &text);
    let stage = stage(3, 2, [vec![(6.0, vec![needle])]]).with(|charter| {
        let rule = r#"rule needle { on datagram r"needle" port 7 { alert client } }"#;
        charter.rules = RuleSet::from_files(vec![("needle.seine".into(), rule.into())]);
    });
    stage.play(|scene| {
        let writer = scene.ingress(EAST, First, false);
        scene.at(0.0);
        scene.pause(&scene.keepers(), 8.0);
        scene.start(&[writer]);
        scene.catch_up(30.0);
        scene.assert_is_whole();
    });
}

#[test]
fn bytes_that_wait_behind_a_hole_are_read_when_their_tap_stops() {
    let ends = [(0x0a01_0002, 40_000), (0x0a09_0001, 7)];
    let talk =
        vec![segment(ends, tcp::SYN, [1, 0], b""), segment(ends, tcp::ACK, [99, 5], b"needle")];
    for stops_at in [2.5, 5.0] {
        let stage = stage(3, 2, [vec![(2.0, talk.clone())]]).with(|charter| {
            let rule = r#"rule needle { on stream r"needle" port 7 { alert client } }"#;
            charter.rules = RuleSet::from_files(vec![("needle.seine".into(), rule.into())]);
        });
        stage.play(|scene| {
            let writer = scene.writer(EAST);
            scene.at(stops_at);
            scene.stop(writer);
            scene.wait_for_exit(writer, 5.0);
            scene.until(5.0, |status| status.settled);
            scene.pass(1.0);
            assert_eq!(scene.run.site.record.lock().alerts.len(), 1, "{stops_at}");
        });
    }
}

/// What waits in its flows is read at its end. If the seal is late, that end lies at the horizon itself.
#[test]
fn a_quiet_tap_that_stops_is_not_called_saved_before_its_end_is() {
    let was_at_horizon = std::cell::Cell::new(false);
    for cut_after_ms in [1, 2, 4, 8, 16, 32, 64] {
        stage(3, 1, [busy(1, 0.1, 0.0..0.5)]).play(|scene| {
            let writer = scene.writer(EAST);
            scene.at(3.0);
            scene.stop(writer);
            scene.pass((timing::VERDICT + cut_after_ms) as f64 / 1e3);
            scene.cut_off(writer, 0.5);
            scene.until(5.0, |status| {
                let tap = source(status, EAST).unwrap();
                tap.standing == Standing::Ended && status.saved_ns >= tap.end_ns
            });
            let status = scene.run.status();
            let at = status.file_ends[0].at_ns;
            assert!(status.saved_ns > at);
            was_at_horizon.set(was_at_horizon.get() || at == status.sources[0].promised_ns);
        });
    }
    assert!(was_at_horizon.get());
}
