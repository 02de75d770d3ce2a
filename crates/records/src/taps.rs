//! Numbers the sources by their names, since ranks change as they come and go.

use foldhash::HashMap;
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
            self.renumber(ranked, now);
        }
    }

    fn renumber(&mut self, ranked: &[String], now: Time) {
        let numbered = self.names.iter().zip(0..).skip(1);
        let known = HashMap::<_, u16>::from_iter(numbered.map(|(it, number)| (&*it.0, number)));
        self.by_rank = ranked.iter().map(|name| known.get(&**name).copied().unwrap_or(0)).collect();
        // These come first, since after a load nothing else says that their numbers are in use.
        let known = self.by_rank.iter().filter(|tap| **tap != 0);
        known.for_each(|&tap| self.names[usize::from(tap)].1 = now);
        let mut at = 0;
        for (tap, name) in self.by_rank.iter_mut().zip(ranked).filter(|(tap, _)| **tap == 0) {
            let is_in_use = |it: &&(_, Time)| now.saturating_sub(it.1) <= REUSED_AFTER;
            at += self.names[at..].iter().take_while(is_in_use).count();
            at = at.min(u16::MAX.into());
            self.names.resize(self.names.len().max(at + 1), Default::default());
            (self.names[at], *tap) = ((name.clone(), now), at as u16);
        }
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
