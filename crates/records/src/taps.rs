//! Numbers the sources by their names, since ranks change as they come and go.

use seine_history::LONGEST_WAIT;
use seine_model::Time;

/// By then no flow has the number of a source that is no longer ranked.
const REUSED_AFTER: Time = 3 * LONGEST_WAIT;

pub struct Taps {
    /// By number, each with the time at which it was last known to be ranked. The first is nobody's.
    pub names: Vec<(String, Time)>,
    by_rank: Vec<u16>,
}

impl Default for Taps {
    fn default() -> Self {
        Self { names: vec![(String::new(), Time::MAX)], by_rank: Vec::new() }
    }
}

impl Taps {
    pub fn rank(&mut self, ranked: &[String], now: Time) {
        self.by_rank.iter().for_each(|&tap| self.names[usize::from(tap)].1 = now);
        if !self.by_rank.iter().map(|&tap| self.name(tap)).eq(ranked.iter().map(String::as_str)) {
            // After a load nothing says that these were ranked, and no newcomer may get their numbers.
            let known = self.names.iter_mut().skip(1).filter(|it| ranked.contains(&it.0));
            known.for_each(|it| it.1 = now);
            self.by_rank = ranked.iter().map(|name| self.number(name, now)).collect();
        }
    }

    fn number(&mut self, name: &str, now: Time) -> u16 {
        let known = || self.names.iter().skip(1).position(|it| it.0 == name).map(|at| at + 1);
        let unused = || self.names.iter().position(|it| now.saturating_sub(it.1) > REUSED_AFTER);
        let at = known().or_else(unused).unwrap_or(self.names.len()).min(u16::MAX.into());
        self.names.resize(self.names.len().max(at + 1), Default::default());
        self.names[at] = (name.into(), now);
        at as u16
    }

    #[inline(always)]
    pub fn of_rank(&self, rank: u16) -> u16 {
        self.by_rank.get(usize::from(rank)).copied().unwrap_or(0)
    }

    pub fn name(&self, tap: u16) -> &str {
        &self.names[usize::from(tap)].0
    }

    /// For each number, whether it has a rank that passes the test.
    pub fn among_ranked(&self, test: impl Fn(u16) -> bool) -> Vec<bool> {
        let mut passes = vec![false; self.names.len()];
        self.by_rank.iter().zip(0..).for_each(|(&tap, rank)| passes[usize::from(tap)] = test(rank));
        passes
    }
}
