//! How many workers a pool with a range should run. It grows at once and shrinks late, and
//! between the two lies a band in which it stays as it is.

use std::collections::VecDeque;
use std::time::Duration;

use crate::message::map::PoolSize;
use crate::message::tuning::{Tuning, ms};
use crate::pool::timers::LASTING;

/// The share of a core that a worker should use, and of its memory for state.
const PLANNED_CPU: f64 = 0.5;
const PLANNED_MEMORY: f64 = 0.6;
/// A change overshoots by this much, so that the next is not due at once.
const HEADROOM: f64 = 1.15;
/// The pool shrinks once this share of it would have done for a while.
const SHRINK_BELOW: f64 = 0.8;
const BACKLOG_GROWTH: f64 = 1.5;

/// The load on the pool at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    pub at: Duration,
    pub workers: u32,
    /// Those of the largest node: what the pool would lose with one machine.
    pub largest_node: u32,
    /// Offered, so refused ones count.
    pub packets_per_s: f64,
    /// Processor seconds a second, over all worker nodes.
    pub cores: f64,
    /// How many workers' memory the state would fill.
    pub memory_workers: f64,
    /// Alerts are late, and more workers would help.
    pub backlog: bool,
    /// Shards are moving or replaying, which costs processor time that traffic does not.
    pub moving: bool,
    /// Traffic may be waiting somewhere, so little of it is no reason to shrink.
    pub troubled: bool,
}

#[derive(Default)]
pub(crate) struct Sizer {
    /// Each with the workers that it needed.
    history: VecDeque<(Demand, f64)>,
}

impl Sizer {
    pub fn target(&mut self, demand: Demand, target: u32, size: PoolSize, tuning: &Tuning) -> u32 {
        let needed = self.needed(demand, tuning);
        self.history.push_back((demand, needed));
        let shrink_after = ms(tuning.shrink_after_ms);
        let kept = self.within(demand.at, shrink_after.max(LASTING)).map(|recent| recent.len());
        self.history.drain(..self.history.len() - kept.unwrap_or(self.history.len()));

        let with_slack = |workers: f64| workers + workers.min(demand.largest_node.into());
        let peak = self.within(demand.at, shrink_after).and_then(|recent| {
            let calm = recent.iter().all(|(demand, _)| !demand.troubled);
            calm.then(|| recent.iter().map(|(_, needed)| *needed).fold(0.0, f64::max))
        });
        let wanted = match peak.map(|peak| with_slack(peak * HEADROOM)) {
            _ if with_slack(needed) > target.into() => with_slack(needed * HEADROOM),
            Some(enough) if enough < SHRINK_BELOW * f64::from(target) => enough,
            _ => target.into(),
        };
        (wanted.ceil() as u32).clamp(size.min, size.max)
    }

    /// The history that covers `span`, if there is that much.
    fn within(&self, now: Duration, span: Duration) -> Option<Vec<(Demand, f64)>> {
        let first = self.history.iter().rposition(|(demand, _)| now - demand.at >= span)?;
        Some(self.history.range(first..).copied().collect())
    }

    fn needed(&self, demand: Demand, tuning: &Tuning) -> f64 {
        let lasting = |of: fn(&Demand) -> f64| {
            let earlier = self.within(demand.at, LASTING).unwrap_or(vec![Default::default()]);
            let all = earlier.iter().map(|(demand, _)| demand).chain([&demand]);
            all.map(|demand| if demand.moving { 0.0 } else { of(demand) }).fold(f64::MAX, f64::min)
        };
        let needs = [
            demand.packets_per_s / tuning.worker_packets_per_s as f64,
            demand.memory_workers / PLANNED_MEMORY,
            lasting(|demand| demand.cores) / PLANNED_CPU,
            lasting(|demand| f64::from(demand.workers * u32::from(demand.backlog)))
                * BACKLOG_GROWTH,
        ];
        needs.into_iter().fold(0.0, f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: PoolSize = PoolSize { min: 20, max: 200 };

    /// The target at each half second, in a pool of nodes of 8 that gets what it asks for.
    fn follow(seconds: u64, demand: impl Fn(f64) -> Demand) -> Vec<u32> {
        let tuning = Tuning { worker_packets_per_s: 100_000, ..Tuning::default() };
        let (mut sizer, mut workers) = (Sizer::default(), SIZE.min);
        let step = |half| {
            let at = ms(500 * half);
            let demand = Demand { at, workers, largest_node: 8, ..demand(at.as_secs_f64()) };
            workers = sizer.target(demand, workers, SIZE, &tuning);
            workers
        };
        (0..2 * seconds).map(step).collect()
    }

    fn packets(packets_per_s: f64) -> Demand {
        Demand { packets_per_s, ..Demand::default() }
    }

    fn changes(mut targets: Vec<u32>) -> Vec<u32> {
        targets.dedup();
        targets
    }

    #[test]
    fn a_noisy_day_is_one_rise_and_one_fall_with_a_node_to_spare() {
        let rate = |t: f64| {
            let day = 0.55 - 0.45 * (t / 600.0 * std::f64::consts::TAU).cos();
            1.4e7 * day * (1.0 + 0.05 * (t * 1.7).sin())
        };
        let targets = follow(620, |t| packets(rate(t)));
        for (half, &workers) in targets.iter().enumerate() {
            assert!(f64::from(workers - 8) * 1e5 >= rate(half as f64 / 2.0));
        }
        let steps = changes(targets);
        let (rise, fall) = steps.split_at(steps.windows(2).position(|w| w[1] < w[0]).unwrap());
        assert!(rise.is_sorted() && fall.iter().rev().is_sorted(), "{steps:?}");
        assert!(steps.len() < 30 && steps.last() < Some(&35), "{steps:?}");
    }

    #[test]
    fn a_doubling_is_met_at_once_and_a_short_lull_changes_nothing() {
        let rate = |t| if t < 20.0 || (30.0..38.0).contains(&t) { 4e6 } else { 8e6 };
        let targets = follow(60, |t| packets(rate(t)));
        assert_eq!(targets[39..41], [54, 100]);
        assert_eq!(changes(targets), [54, 100]);
    }

    #[test]
    fn processor_time_counts_once_it_lasts_and_not_during_moves() {
        let busy = |until: f64, moving| {
            let cores = |t| if (5.0..until).contains(&t) { 20.0 } else { 1.0 };
            changes(follow(10, |t| Demand { cores: cores(t), moving, ..Demand::default() }))
        };
        assert_eq!(busy(10.0, false), [20, 54]);
        assert_eq!((busy(6.0, false), busy(10.0, true)), (vec![20], vec![20]));
    }

    #[test]
    fn backlog_and_memory_grow_the_pool_within_its_range() {
        assert_eq!(follow(20, |_| Demand { backlog: true, ..Demand::default() })[39], SIZE.max);
        assert_eq!(follow(1, |_| Demand { memory_workers: 24.0, ..Demand::default() })[0], 54);
    }

    #[test]
    fn it_shrinks_to_its_least_but_not_in_an_outage() {
        let quiet = |troubled| {
            changes(follow(60, |t| Demand { troubled, ..packets(if t < 5.0 { 4e6 } else { 0.0 }) }))
        };
        assert_eq!((quiet(false), quiet(true)), (vec![54, 20], vec![54]));
    }
}
