//! Which packets have started state in the last minutes. A set is a *surge* if it starts far more, in flows
//! that are no conversations.

use std::collections::VecDeque;

use seine_detect::Traits;
use seine_intake::census::suspects::Suspect;
use seine_intake::census::{Excerpt, LEAST_FLOWS_PER_S};
use seine_model::split_mix;

use super::{LEAST_BYTES_PER_S, discount, is_wide, widen};
use crate::timers::{FITS_OVER_S, PERIOD_S};

const PERIODS: usize = 10;
const SAMPLES_IN_PERIOD: usize = 1_024;
pub(super) const SURGE: f64 = 4.0;
/// A smaller rise of all new state is not searched for one.
const LEAST_RISE: f64 = 1.25;
/// A surge's flows have fewer packets in their first batch. With no past, they must even be unanswered.
const PACKETS_OF_A_FLOW: [f64; 2] = [1.5, 2.75];

pub(super) fn converses(suspect: &Suspect) -> bool {
    suspect.packets_per_flow >= PACKETS_OF_A_FLOW[1]
}

#[derive(Default)]
pub(super) struct Usual {
    periods: VecDeque<Period>,
}

#[derive(Default)]
struct Period {
    seconds: f64,
    bytes: f64,
    /// Each with the bytes that it stands for, and how many halvings it outlasts.
    samples: Vec<(Traits, f64, u32)>,
    /// One sample in two to this power is kept.
    halvings: u32,
    offered: u64,
}

impl Usual {
    pub fn add(&mut self, news: &Excerpt) {
        if self.periods.back().is_none_or(|it| it.seconds >= PERIOD_S) {
            self.periods.drain(..self.periods.len().saturating_sub(PERIODS - 1));
            self.periods.push_back(Period::default());
        }
        let Some(period) = self.periods.back_mut() else { return };
        period.seconds += news.seconds;
        for sample in &news.samples {
            period.add(sample.traits, sample.weight() * news.seconds);
        }
    }

    pub fn surges(&self, newest: Excerpt) -> Vec<Suspect> {
        let (all, usual) =
            (newest.state_bytes_per_s(), self.per_s(self.periods.iter().map(|it| it.bytes).sum()));
        if all < (usual * LEAST_RISE).max(LEAST_BYTES_PER_S) {
            return Vec::new();
        }
        let mut suspects = newest.suspects(LEAST_BYTES_PER_S);
        suspects.retain(|it| self.has_surged(it));
        // All flows look new as a capture begins, or as routes change. Then all else has surged too.
        let narrow: f64 = suspects.iter().filter(|it| !is_wide(it)).map(|it| it.bytes_per_s).sum();
        suspects.retain(|it| {
            let rest = all - narrow - if is_wide(it) { it.bytes_per_s } else { 0.0 };
            rest <= (SURGE * usual).max(all / SURGE) && (self.has_past() || !is_wide(it))
        });
        suspects
    }

    /// Whether it had half of its present size while all was well.
    pub fn has(&self, suspect: &Suspect) -> bool {
        self.seconds() >= FITS_OVER_S && suspect.bytes_per_s < 2.0 * self.bytes_per_s_of(suspect)
    }

    fn has_surged(&self, suspect: &Suspect) -> bool {
        let discount = discount(suspect);
        suspect.flows_per_s >= LEAST_FLOWS_PER_S * discount
            && suspect.packets_per_flow < PACKETS_OF_A_FLOW[usize::from(self.has_past())]
            && suspect.bytes_per_s >= SURGE * discount * self.bytes_per_s_of(suspect)
    }

    fn bytes_per_s_of(&self, suspect: &Suspect) -> f64 {
        let samples = self.periods.iter().flat_map(|it| &it.samples);
        // A few samples can share a prefix by chance, so only the end that names the set counts.
        let named = widen(suspect.flood, |it| it.prefix_len() == 0);
        self.per_s(samples.filter(|(traits, ..)| named.matches(traits)).map(|it| it.1).sum())
    }

    fn seconds(&self) -> f64 {
        self.periods.iter().map(|it| it.seconds).sum()
    }

    fn has_past(&self) -> bool {
        self.periods.len() > 1
    }

    fn per_s(&self, bytes: f64) -> f64 {
        bytes / self.seconds().max(1.0)
    }
}

impl Period {
    fn add(&mut self, traits: Traits, bytes: f64) {
        (self.bytes, self.offered) = (self.bytes + bytes, self.offered + 1);
        // By lot, since questions and answers take turns.
        let [lot] = split_mix(self.offered).map(u64::trailing_zeros);
        if lot >= self.halvings {
            self.samples.push((traits, bytes * f64::from(self.halvings).exp2(), lot));
        }
        if self.samples.len() >= SAMPLES_IN_PERIOD {
            self.halvings += 1;
            self.samples.retain(|(.., lot)| *lot >= self.halvings);
            self.samples.iter_mut().for_each(|(_, bytes, _)| *bytes *= 2.0);
        }
    }
}
