//! An incident's attempts are the misses that were sent, at any pace and through changes of `window`.

mod common;

use common::{Run, host};
use fastrand::Rng;
use seine_incidents::{Attempts, Incidents};
use seine_model::{Alert, SECOND};

fn weight(alerts: &[Alert], tallies: impl Iterator<Item = Attempts>) -> u64 {
    let mut view = Incidents::default();
    alerts.iter().for_each(|alert| view.add_alert(alert, 0));
    tallies.for_each(|tally| view.add_attempts(&tally));
    view.list(&Default::default(), Default::default(), []).incidents[0].attempts
}

/// Those of the reference, and those of the cluster.
#[derive(Default)]
struct Tallies([Vec<Attempts>; 2]);

impl Tallies {
    fn miss(&mut self, run: &mut Run, server: u32) {
        run.whole.tally_attempts();
        run.fail(host(1), host(server), 22);
        self.0[0].extend(run.whole.take_attempts());
        self.0[1].extend(run.central.take_attempts());
    }

    fn weights(self, run: &Run) -> [u64; 2] {
        self.0.map(|tallies| weight(&run.alerts, tallies.into_iter()))
    }
}

fn rule(within: &str, then: &str) -> String {
    format!(
        "rule r {{
            table tries[addr]: counter within {within}
            table ever[addr]: counter within 2d
            on attempt_failed {{
                tries[client].add()
                ever[client].add()
                if tries[client].count >= 5 and ever[client].count >= 2 {{
                    alert client with {{ count: tries[client].count }}
                    {then}
                }}
            }}
        }}"
    )
}

#[test]
fn each_miss_counts_once_at_any_pace_and_with_any_windows() {
    let rule = rule("1d", "");
    for seed in 0..100 {
        let (mut run, rng) = (Run::new(&rule, &[]), &mut Rng::with_seed(seed));
        let mut tallies = Tallies::default();
        for _ in 0..60 {
            run.wait(rng.choice([1, 1, 7, 30, 90, 400]).unwrap() * SECOND);
            tallies.miss(&mut run, rng.u32(2..9));
            if seed % 2 == 1 && rng.u8(..8) == 0 {
                let window = rng.choice(["10s", "45s", "60s", "2m", "1h"]).unwrap();
                run.set_program(&rule, &[&format!("r.window={window}")]);
            }
        }
        assert_eq!(tallies.weights(&run), [60; 2], "seed {seed}");
    }
}

fn counted_by_pair() -> String {
    let rule = rule("1h", "").replace("tries[addr]", "tries[addr, addr]");
    rule.replace("tries[client]", "tries[client, server]")
}

#[test]
fn a_count_that_slides_adds_what_came_since_its_last_alert() {
    let on_shard = counted_by_pair().replace(" and ever[client].count >= 2", "");
    let central = rule("1h", "").replace("tries[addr]", "tries").replace("tries[client]", "tries");
    for rule in [rule("1h", ""), on_shard, central, counted_by_pair()] {
        miss_in_bursts(&rule, |weights, counted| assert_eq!(weights, [counted; 2], "{rule}"));
    }
}

/// `judge` gets the weights, and the misses that were in the count at some firing.
fn miss_in_bursts(rule: &str, judge: impl Fn([u64; 2], u64)) {
    for seed in 0..30 {
        let (mut run, rng) = (Run::new(rule, &[]), &mut Rng::with_seed(seed));
        let (mut tallies, mut minute, mut misses) = (Tallies::default(), 0, Vec::new());
        for burst in 0..20 {
            for _ in 0..if burst == 0 { 5 } else { rng.u8(1..8) } {
                run.wait(rng.u64(..2));
                tallies.miss(&mut run, 2);
                misses.push((minute, false));
                let first = misses.partition_point(|(then, _)| then + 60 <= minute);
                if misses.len() - first >= 5 {
                    misses[first..].iter_mut().for_each(|(_, is_counted)| *is_counted = true);
                }
            }
            let pause = 7 * rng.u64(1..10);
            minute += pause;
            run.wait(pause * 60 * SECOND);
        }
        let counted = misses.iter().filter(|(_, is_counted)| *is_counted).count() as u64;
        judge(tallies.weights(&run), counted);
    }
}

#[test]
fn a_count_that_has_begun_afresh_is_added_whole() {
    for rule in [rule("60s", ""), rule("1d", "tries[client].clear()")] {
        let mut run = Run::new(&rule, &[]);
        let mut tallies = Tallies::default();
        for _ in 0..4 {
            (0..5).for_each(|_| tallies.miss(&mut run, 2));
            run.wait(600 * SECOND);
        }
        assert_eq!(tallies.weights(&run), [20; 2], "{rule}");
    }
}

/// As when an upgrade replays the updates of a release that reported no firings.
#[test]
fn a_tally_starts_at_the_alerts_count_before_any_firing_is_reported() {
    let mut run = Run::new(&rule("60s", ""), &[]);
    (0..5).for_each(|_| run.fail(host(1), host(2), 22));
    assert_eq!(weight(&run.alerts, run.central.take_attempts().take(1)), 5);
}
