//! The tallies of attempts on their way to the alert log, which needs only the newest of each.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use hashbrown::hash_table::{Entry, HashTable};
use seine_incidents::{Attempts, Id};
use seine_model::Time;

use crate::message::size::first_bytes;

/// The log keeps every entry, so a cluster with live taps rests between rounds of tallies.
const LEAST_REST: Duration = Duration::from_millis(500);
const REST_PER_TALLY: Duration = Duration::from_millis(1);
const MOST_REST: Duration = Duration::from_secs(20);
/// The log applies so many in some milliseconds, for which alerts wait.
const OFFER_TALLIES: usize = 2_048;

#[derive(Default)]
pub struct Outgoing {
    /// In the order of their first coming, since the log wants an actor's tallies in order.
    waiting: Vec<Attempts>,
    /// The place of each there, after its hash.
    places: HashTable<(u64, usize)>,
    hasher: foldhash::fast::RandomState,
    /// The round that is under way, and how many of its first are on offer.
    round: VecDeque<Attempts>,
    offered: usize,
    /// The time of the oldest tally that each of the two has, or has replaced.
    waiting_since: Option<Time>,
    round_since: Option<Time>,
    rests_until: Duration,
}

/// A tally replaces an earlier one with the same.
fn key_of(tally: &Attempts) -> (u64, Time, Id, &str) {
    (Attempts::minute_of(tally.latest), tally.since, tally.actor, &tally.rule)
}

impl Outgoing {
    /// It was made at this time.
    pub fn add(&mut self, time: Time, tally: &Attempts) {
        self.waiting_since.get_or_insert(time);
        let (key, Self { waiting, places, hasher, .. }) = (key_of(tally), self);
        let hash = hasher.hash_one(key);
        match places.entry(hash, |it| it.0 == hash && key_of(&waiting[it.1]) == key, |it| it.0) {
            Entry::Occupied(place) => {
                let known = &mut waiting[place.get().1];
                (known.count, known.latest) = (tally.count, tally.latest);
            }
            Entry::Vacant(place) => {
                place.insert((hash, waiting.len()));
                waiting.push(tally.clone());
            }
        }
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
            // The log keeps incidents in this order.
            self.waiting.sort_by_cached_key(|tally| tally.actor);
            (self.round, self.places) =
                (std::mem::take(&mut self.waiting).into(), HashTable::new());
            self.round_since = self.waiting_since.take();
            let rest = REST_PER_TALLY * self.round.len() as u32;
            self.rests_until = now + rest.clamp(LEAST_REST, MOST_REST);
        }
        let offer = Vec::from_iter(first_bytes(&self.round, most).take(OFFER_TALLIES).cloned());
        self.offered = offer.len();
        offer
    }

    /// The log has the last offer.
    pub fn confirm(&mut self) {
        self.round.drain(..std::mem::take(&mut self.offered));
        self.round_since.take_if(|_| self.round.is_empty());
    }
}
