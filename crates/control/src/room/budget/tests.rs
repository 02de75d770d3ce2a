//! The budget against one queue, which gets a batch five times a second.

use super::*;

const OTHER: f64 = 10e6;
const BATCH_S: f64 = 0.2;

/// Keepers that do so much work a second, beside workers with time to spare.
struct Cluster {
    budget: Budget,
    capacity: f64,
    /// What a batch waits on throttled nodes, until they are nearly full.
    flat_wait: Option<f64>,
    batches: u64,
    free_at: f64,
    demand: Demand,
}

impl Cluster {
    fn new(capacity: f64) -> Self {
        let demand = Demand { other: OTHER, ..Demand::default() };
        let mut new = Self {
            budget: Budget::default(),
            capacity,
            flat_wait: None,
            batches: 0,
            free_at: 0.0,
            demand,
        };
        new.run(25, 0.0);
        new
    }

    fn grant(&mut self) -> f64 {
        self.budget.grant(1).map_or(0.0, |it| it.per_s)
    }

    /// Offers a flood of this work a second, as ingress would. Gives each batch's wait and grant.
    fn run(&mut self, batches: u32, offered: f64) -> Vec<(f64, f64)> {
        let step = |_| {
            self.batches += 1;
            let (sent, part) = (self.batches as f64 * BATCH_S, self.grant() * TAKEN_OF_GRANT);
            let is_new = !self.demand.is_rationed || self.budget.has_fitted();
            let is_rationed = offered > if is_new { self.grant() } else { part };
            let flood_taken = if is_rationed { part } else { offered };
            let newest = Demand { flood_taken, flood_offered: offered, is_rationed, ..self.demand };
            self.demand.follow(newest, BATCH_S);
            self.free_at = self.free_at.max(sent) + (OTHER + flood_taken) * BATCH_S / self.capacity;
            let saved_at = self.flat_wait.filter(|_| self.free_at < sent + 0.9 * BATCH_S);
            let saved_at = saved_at.map_or(self.free_at, |wait| sent + wait);
            let [now, wait] = [saved_at, saved_at - sent].map(Duration::from_secs_f64);
            let workers = Workers { busy: 0.05, is_saturated: false, is_disturbed: false };
            self.budget.hear(0, Some(self.demand), now);
            self.budget.review((self.batches * SECOND / 5, wait), workers, now);
            (wait.as_secs_f64(), self.grant())
        };
        (0..batches).map(step).collect()
    }
}

#[test]
fn a_flood_makes_no_backlog_on_half_busy_keepers() {
    for offered in [0.6, 1.0, 2.0, 30.0].map(|times| times * OTHER) {
        let steps = Cluster::new(2.0 * OTHER).run(300, offered);
        let is_sound = |(wait, grant): &(f64, f64)| *wait < 0.15 && *grant >= OTHER / 2.0;
        assert!(steps.iter().all(is_sound), "{steps:?}");
    }
}

#[test]
fn a_large_cluster_soon_grants_what_it_can_take() {
    let mut cluster = Cluster::new(20.0 * OTHER);
    cluster.run(25, 5.0 * OTHER);
    assert!(!cluster.demand.is_rationed && cluster.grant() > 5.0 * OTHER, "{}", cluster.grant());
}

#[test]
fn a_flood_that_cannot_fit_gets_little_though_there_is_room() {
    let mut cluster = Cluster::new(4.0 * OTHER);
    cluster.run(300, 30.0 * OTHER);
    assert!(cluster.demand.flood_taken < OTHER / 2.0, "{:?}", cluster.demand);
}

#[test]
fn a_wait_that_is_flat_until_it_is_too_late_lures_no_more_of_a_flood_in() {
    let mut cluster = Cluster::new(2.5 * OTHER);
    cluster.flat_wait = Some(0.045);
    cluster.run(50, 0.0);
    let steps = cluster.run(300, 2.0 * OTHER);
    assert!(steps.iter().all(|(wait, _)| *wait < 0.1), "{steps:?}");
}

#[test]
fn a_stall_lowers_no_grant() {
    let mut cluster = Cluster::new(2.0 * OTHER);
    let (_, before) = cluster.run(50, 3.0 * OTHER)[49];
    cluster.free_at += 4.0;
    let steps = cluster.run(100, 3.0 * OTHER);
    assert!(steps.iter().all(|(_, grant)| *grant >= before * 0.9), "{before}: {steps:?}");
}

#[test]
fn a_cluster_that_falls_behind_grants_less_than_it_was_sized_for_and_catches_up() {
    let mut cluster = Cluster::new(2.0 * OTHER);
    cluster.run(50, 3.0 * OTHER);
    cluster.capacity = 1.15 * OTHER;
    let steps = cluster.run(300, 3.0 * OTHER);
    assert!(steps.iter().all(|(wait, _)| *wait < 1.0), "{steps:?}");
    assert!(steps[200..].iter().all(|(wait, _)| *wait < 0.6), "{steps:?}");
}

#[test]
fn no_hiccup_or_stall_takes_back_what_has_fitted() {
    for pause in [0.3, 0.7, 1.5, 6.0] {
        let mut cluster = Cluster::new(4.0 * OTHER);
        cluster.run(50, OTHER);
        for _ in 0..3 {
            cluster.free_at += pause + BATCH_S;
            let steps = cluster.run(8, OTHER);
            assert!(steps.iter().all(|(_, grant)| *grant >= OTHER * 0.99), "{pause}: {steps:?}");
        }
    }
}

#[test]
fn a_cluster_that_keeps_losing_ground_does() {
    let mut cluster = Cluster::new(4.0 * OTHER);
    cluster.run(50, OTHER);
    cluster.capacity = 1.5 * OTHER;
    let steps = cluster.run(300, OTHER);
    assert!(steps.iter().all(|(wait, _)| *wait < 1.4), "{steps:?}");
    assert!(steps[100..].iter().all(|(wait, _)| *wait < 0.2), "{steps:?}");
}

#[test]
fn an_idle_cluster_takes_a_burst_of_150_000_flows_whole() {
    let mut budget = Budget { room: Some(LEAST_CAPACITY), ..Budget::default() };
    assert!(budget.grant(1).unwrap().burst > 150_000.0 * FLOW_WORK);
}

#[test]
fn a_contested_grant_is_shared_and_a_small_want_is_met() {
    let mut budget = Budget { room: Some(9e6), ..Budget::default() };
    for (source, flood_offered) in [(0, 1e6), (1, 50e6), (2, 70e6)] {
        budget.hear(source, Some(Demand { flood_offered, ..Demand::default() }), Duration::ZERO);
    }
    assert_eq!(budget.grant(4).map(|it| it.per_s), Some(4e6));
}
