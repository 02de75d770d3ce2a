//! What the flow history lists as gaps when taps come and go.

use seine_history::{Cause, Gap};
use seine_model::SECOND;

use super::Mirror::First;
use super::wires::honest_clients;
use super::{EAST, Scene, Stage, stage};

fn with_history(taps: usize) -> Stage {
    let mut stage = stage(3, 2, vec![honest_clients(0.05, 0.0..16.0); taps]).with(|charter| {
        (charter.rules.history, charter.shape.tuning.archive_after_ms) = (true, 1_000);
    });
    stage.equip = |scenario| scenario.archivers = 1;
    stage
}

impl Scene {
    /// Once the records up to now are stored: each one's tap, and its first and last second.
    fn gaps(&mut self, cause: Cause) -> Vec<(String, f64, f64)> {
        let now = self.wall();
        self.until(20.0, |it| it.history.as_ref().is_some_and(|it| it.stored_ns > Some(now)));
        let zero = self.run.site.scenario.wall(self.zero);
        let second = |time: u64| time.wrapping_sub(zero) as i64 as f64 / SECOND as f64;
        let shown = |gap: &Gap| (gap.tap.clone(), second(gap.span.start), second(gap.span.end));
        let record = self.run.site.record.lock();
        record.archive.gaps().filter(|gap| gap.cause == cause).map(shown).collect()
    }
}

#[test]
fn frames_from_before_a_tap_first_hears_its_cluster_are_measured() {
    for (unheard_for, has_successor) in
        [0.5, 1.3, 2.2].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        with_history(1).play(|scene| {
            let first = scene.ingress(EAST, First, false);
            scene.at(1.0);
            scene.cut_off(first, unheard_for + 0.4);
            scene.start(&[first]);
            scene.pass(unheard_for);
            if has_successor {
                let second = scene.ingress(EAST, First, false);
                scene.cut_off(second, 0.4);
                scene.start(&[second]);
            }
            scene.at(12.0);
            assert_eq!(scene.gaps(Cause::Unmeasured), [], "{unheard_for} {has_successor}");
        });
    }
}
