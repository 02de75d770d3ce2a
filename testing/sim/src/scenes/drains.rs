//! Time is held for an upgrade or a stop, while taps go on.

use seine_cluster::status::{ProblemKind, Status};
use seine_cluster::{DrainUntil, GroupCount, Request, Tier};

use super::wires::{busy, scanners};
use super::{EAST, Scene, WEST, has_problem, stage};

fn is_drained(status: &Status) -> bool {
    status.drain.is_some_and(|it| it.is_done)
}

impl Scene {
    /// Returns the horizon.
    #[track_caller]
    fn await_drain(&mut self, seconds: f64) -> u64 {
        self.until(seconds, is_drained);
        let status = self.run.status();
        assert_eq!([status.trimmed_ns, status.saved_ns], [status.horizon_ns; 2]);
        status.horizon_ns
    }

    fn restart_as(&mut self, build: &str) {
        for keeper in self.keepers() {
            self.run.site.hardware(keeper).state().build = build.into();
        }
        self.restart(&[self.keepers(), self.worker_nodes()].concat(), 0.5);
    }
}

#[test]
fn a_drain_and_a_switch_lose_nothing_and_keep_the_delay_of_a_recovery() {
    for (until, build) in
        [(DrainUntil::Upgrade, "next"), (DrainUntil::Lapse, "next"), (DrainUntil::Lapse, "")]
    {
        stage(3, 2, [busy(1, 0.1, 0.0..16.0), busy(2, 0.1, 0.0..16.0)]).play(|scene| {
            scene.writer(EAST);
            scene.writer(WEST);
            scene.at(4.0);
            scene.request(Request::Drain(Some(until)));
            scene.await_drain(3.0);
            scene.restart_as(build);
            scene.assert_is_whole_and_on_time();
            assert_eq!(scene.run.status().problems, [""; 0]);
        });
    }
}

#[test]
fn a_drain_outlasts_deaths_a_reshape_and_a_restart_of_its_own_build_until_it_is_called_off() {
    stage(5, 2, [busy(1, 0.1, 0.0..45.0)]).play(|scene| {
        scene.writer(EAST);
        scene.at(4.0);
        scene.request(Request::Reshape([(Tier::Partitions, GroupCount(Some(2)))].into()));
        scene.request(Request::Drain(Some(DrainUntil::Upgrade)));
        scene.until(2.0, |status| status.drain.is_some());
        scene.restart(&[scene.leader("central"), scene.worker_nodes()[0]], 1.0);
        let horizon = scene.await_drain(15.0);
        scene.restart_as("");
        scene.at(35.0);
        assert_eq!(scene.await_drain(1.0), horizon);
        assert!(has_problem(&scene.run.status(), ProblemKind::Draining));
        scene.request(Request::Drain(None));
        scene.assert_is_whole();
    });
}

#[test]
fn a_drain_lasts_while_it_is_renewed_whoever_leads_and_then_lapses() {
    stage(3, 2, [busy(1, 0.1, 0.0..50.0)]).play(|scene| {
        scene.writer(EAST);
        scene.at(3.0);
        scene.request(Request::Drain(Some(DrainUntil::Lapse)));
        let horizon = scene.await_drain(3.0);
        for second in 0..21 {
            scene.request(Request::KeepDrain(DrainUntil::Lapse));
            if second % 7 == 1 {
                scene.pause(&[scene.leader("control")], 3.0);
            }
            scene.pass(1.0);
        }
        assert_eq!(scene.await_drain(1.0), horizon);
        scene.until(10.0, |status| status.drain.is_none());
        scene.request(Request::KeepDrain(DrainUntil::Upgrade));
        scene.never(2.0, |status| status.drain.is_some());
        scene.assert_is_whole();
    });
}

/// Nothing but the drain itself then changes in what control tells the keepers.
#[test]
fn a_drain_ends_though_every_shard_was_already_saved_at_the_horizon() {
    stage(3, 2, [busy(1, 0.1, 0.0..3.0)]).play(|scene| {
        let writer = scene.writer(EAST);
        scene.at(4.0);
        scene.stop(writer);
        scene.wait_for_exit(writer, 5.0);
        scene.until(70.0, |status| status.trimmed_ns == status.horizon_ns);
        scene.pass(2.0);
        scene.request(Request::Drain(Some(DrainUntil::Upgrade)));
        scene.await_drain(3.0);
    });
}

#[test]
fn a_drain_ends_at_any_moment_after_a_restart_or_a_move_of_runners() {
    let stage = stage(3, 2, [busy(1, 0.1, 0.0..3.0), busy(2, 0.1, 0.0..3.0)]);
    stage.play(|scene| {
        scene.writer(EAST);
        scene.writer(WEST);
        scene.at(2.0);
        for (turn, wait) in [0.0, 0.3, 0.9, 1.4, 2.0, 3.1].repeat(2).into_iter().enumerate() {
            scene.request(Request::Drain(Some(DrainUntil::Lapse)));
            scene.pass(0.5);
            scene.until(15.0, is_drained);
            if turn < 6 {
                scene.restart_as("");
            } else {
                scene.request(Request::Drain(None));
                scene.restart(&[scene.worker_nodes()[turn % 2]], 0.1);
            }
            scene.until(15.0, |status| status.drain.is_none());
            scene.pass(wait);
        }
        scene.assert_is_whole_within(15.0);
    });
}

#[test]
fn a_drain_ends_before_a_spool_is_full() {
    let mut small = stage(3, 1, [scanners(1, 0.02, 0.0..40.0)]);
    small.spool_bytes = 256 << 10;
    small.with(|it| it.shape.tuning.live_credit_bytes = 64 << 10).play(|scene| {
        scene.writer(EAST);
        scene.at(2.0);
        scene.request(Request::Drain(Some(DrainUntil::Upgrade)));
        scene.await_drain(3.0);
        scene.until(30.0, |status| status.drain.is_none());
        scene.assert_is_whole();
    });
}

#[test]
fn a_switch_with_no_drain_is_named_until_it_is_acknowledged() {
    stage(3, 1, [scanners(1, 0.25, 0.0..5.0)]).play(|scene| {
        let is_named = |status: &Status| has_problem(status, ProblemKind::UpgradeUndrained);
        scene.writer(EAST);
        scene.at(3.0);
        scene.restart_as("");
        scene.never(8.0, is_named);
        scene.restart_as("next");
        scene.until(8.0, is_named);
        scene.request(Request::Acknowledge(Default::default()));
        scene.until(2.0, |status| !is_named(status));
    });
}
