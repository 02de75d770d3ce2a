//! Holds a built-in rule to its line on what an attacker must spend to stay unnamed.

use super::Run;

/// Plays the nth failure or success of an attack. Each must be new to the rule.
pub type Step<'a> = &'a dyn Fn(&mut Run, u32);

/// "Keep under `limit` failures a window, or pay `successes` for every `failures` more."
pub struct Price<'a> {
    pub rule: &'a str,
    pub limit: u32,
    /// Zero if nothing excuses a failure.
    pub successes: u32,
    pub failures: u32,
}

/// When an attacker pays. It gives the share of the successes that come before a share of the failures.
type Plan = fn(f64) -> f64;
const EVENLY: Plan = |done| done;
const PLANS: [Plan; 4] = [EVENLY, |_| 1.0, |done| (done * 7.0).floor() / 7.0, |done| done * done];

impl Price<'_> {
    /// Attacks of 1, 100 and 10,000 times the limit are named if they pay too little, whenever they
    /// pay it. Those that stay under the limit or pay in full are not, so the line is also tight.
    #[track_caller]
    pub fn holds(&self, fail: Step, succeed: Step) {
        let (rule, limit) = (self.rule, self.limit);
        let cost = |failures: u32| failures * self.successes / self.failures;
        let is_named = |sizes, plan| self.is_named(sizes, plan, fail, succeed);
        assert!(!is_named((limit - 1, 0), EVENLY), "{rule} names what is under its limit");
        for size in [1, 100, 10_000].map(|times| times * limit) {
            for (nth, plan) in PLANS.into_iter().enumerate() {
                let is_named = is_named((size, cost(size - limit)), plan);
                assert!(is_named, "{rule} misses {size} failures that follow plan {nth}");
            }
        }
        let paid = (100 * limit, cost(100 * limit));
        assert!(paid.1 == 0 || !is_named(paid, EVENLY), "{rule} asks more than its price");
    }

    /// Each step takes a microsecond, so an attack lies within one window.
    fn is_named(&self, sizes: (u32, u32), plan: Plan, fail: Step, succeed: Step) -> bool {
        let mut run = Run::new("", &["all.enabled=false", &format!("{}.enabled=true", self.rule)]);
        run.is_sliced = false;
        let (failures, successes, mut paid) = (sizes.0, f64::from(sizes.1), 0);
        (0..failures).any(|nth| {
            let due = (successes * plan(f64::from(nth + 1) / f64::from(failures))) as u32;
            (paid..due).for_each(|nth| succeed(&mut run, nth));
            paid = due;
            run.now += 1_000;
            fail(&mut run, nth);
            !run.alerts.is_empty()
        })
    }
}
