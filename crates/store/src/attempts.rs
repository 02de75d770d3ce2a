//! The tallies of attempts on their way to the alert log, which needs only the newest of each.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_incidents::{Attempts, Id};
use seine_model::Time;

use crate::message::size::first_bytes;

/// The log keeps every entry, so a cluster with live taps rests between rounds of tallies.
const LEAST_REST: Duration = Duration::from_millis(500);
const REST_PER_TALLY: Duration = Duration::from_millis(1);
const MOST_REST: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Outgoing {
    /// By minute and window first, since the log wants an actor's tallies in order.
    waiting: BTreeMap<(u64, Time, Id, String), Attempts>,
    /// The round that is under way, and how many of its first are on offer.
    round: Vec<Attempts>,
    offered: usize,
    /// The time of the oldest tally that each of the two has, or has replaced.
    waiting_since: Option<Time>,
    round_since: Option<Time>,
    rests_until: Duration,
}

impl Outgoing {
    pub fn add(&mut self, tally: Attempts) {
        self.waiting_since.get_or_insert(tally.latest);
        let minute = Attempts::minute_of(tally.latest);
        self.waiting.insert((minute, tally.since, tally.actor, tally.rule.clone()), tally);
    }

    /// A new leader must make the tallies from this time on again.
    pub fn unsaved_since(&self) -> Option<Time> {
        self.round_since.or(self.waiting_since)
    }

    pub fn due_at(&self, may_rest: bool) -> Duration {
        match (self.round.is_empty(), self.waiting.is_empty()) {
            (true, true) => Duration::MAX,
            (true, false) if may_rest => self.rests_until,
            _ => Duration::ZERO,
        }
    }

    /// Up to about `most` bytes.
    pub fn offer(&mut self, now: Duration, most: usize) -> Vec<Attempts> {
        if self.round.is_empty() {
            self.round = std::mem::take(&mut self.waiting).into_values().collect();
            self.round_since = self.waiting_since.take();
            let rest = REST_PER_TALLY * self.round.len() as u32;
            self.rests_until = now + rest.clamp(LEAST_REST, MOST_REST);
        }
        self.offered = first_bytes(&self.round, most).count();
        self.round[..self.offered].to_vec()
    }

    /// The log has the last offer.
    pub fn confirm(&mut self) {
        self.round.drain(..std::mem::take(&mut self.offered));
        self.round_since.take_if(|_| self.round.is_empty());
    }
}
