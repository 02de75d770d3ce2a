//! How much ground a cluster has lost on a source, and the rates at which it saves its frames.

use std::collections::VecDeque;
use std::time::Duration;

use seine_model::Time;

use crate::message::watch::{Arrears, Rates};
use crate::timers::{A_WHILE, LONGEST_FAULT, MEASURED_OVER, ON_TIME};

/// A source's counts at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub at: Duration,
    pub saved: Time,
    pub saved_frames: u64,
    /// How far the source has been read, refused frames included.
    pub read: Time,
    pub read_frames: u64,
}

#[derive(Default)]
pub struct Backlog {
    /// The part of the lag that has built up while the cluster worked. A fault is one stall, which
    /// adds no more than [`MEASURED_OVER`], however long it is.
    pub ground_lost: Duration,
    /// The save up to which that is counted.
    counted: Option<Sample>,
    /// The newest saves, of which only the first is older than [`MEASURED_OVER`].
    saves: VecDeque<Sample>,
    /// Since the cluster was last on time.
    has_stalled: bool,
    on_time_at: Duration,
    /// A file that is held back has read nothing, but its frames still fall due at this rate.
    offered: Option<f64>,
    /// Those of the ingress before, until there are others.
    inherited: Option<Rates>,
}

impl Backlog {
    /// The takeover was one more stall.
    pub fn after(arrears: Arrears) -> Self {
        let ground_lost = arrears.ground_lost.saturating_add(MEASURED_OVER);
        Self { ground_lost, inherited: arrears.rates, ..Self::default() }
    }

    /// Control's new leader says 0 until it has heard the store.
    pub fn saved(&self) -> Time {
        self.saves.back().map_or(0, |last| last.saved)
    }

    pub fn stalled_for(&self, now: Duration) -> Duration {
        self.saves.back().map_or(Duration::ZERO, |last| now - last.at)
    }

    pub fn follows_fault(&self, now: Duration) -> bool {
        self.has_stalled || self.stalled_for(now) >= MEASURED_OVER
    }

    pub fn is_in_outage(&self, now: Duration) -> bool {
        self.stalled_for(now) >= LONGEST_FAULT
    }

    pub fn add(&mut self, sample: Sample, lag: Duration) {
        if lag < ON_TIME {
            (self.on_time_at, self.inherited) = (sample.at, None);
        }
        if self.saves.back().is_some_and(|last| sample.saved <= last.saved) {
            return;
        }
        self.has_stalled = lag >= ON_TIME && self.follows_fault(sample.at);
        let from = *self.counted.get_or_insert(sample);
        let took = sample.at - from.at;
        let saved = Duration::from_nanos(sample.saved - from.saved);
        if took >= A_WHILE || took > saved && self.ground_lost > MEASURED_OVER {
            let lost = (self.ground_lost + took).saturating_sub(saved);
            self.ground_lost = lost.min(self.ground_lost + MEASURED_OVER);
            self.counted = Some(sample);
        }
        self.ground_lost = self.ground_lost.min(lag);
        self.saves.push_back(sample);
        while self.saves.get(1).is_some_and(|next| sample.at - next.at >= MEASURED_OVER) {
            self.saves.pop_front();
        }
        self.offered = self.rates_over(MEASURED_OVER).map(|rates| rates.offered);
        self.inherited.take_if(|_| self.offered.is_some());
    }

    /// The saves of late and since the cluster fell behind, each with the one before it.
    fn recent_saves(&self, now: Duration) -> impl Iterator<Item = (&Sample, &Sample)> {
        let since = now.saturating_sub(MEASURED_OVER).max(self.on_time_at);
        let saves = self.saves.iter().rev().zip(self.saves.iter().rev().skip(1));
        saves.take_while(move |(save, _)| save.at > since)
    }

    /// Their frames a second.
    pub fn proven_rate(&self, now: Duration) -> f64 {
        let ends = self.saves.back().zip(self.recent_saves(now).last());
        ends.map_or(0.0, |(last, (second, first))| {
            let frames = last.saved_frames.saturating_sub(first.saved_frames);
            frames as f64
                / (now - first.at).min(now - second.at + MEASURED_OVER).max(A_WHILE).as_secs_f64()
        })
    }

    pub fn longest_pause(&self, now: Duration) -> Duration {
        self.recent_saves(now).map(|(save, before)| save.at - before.at).max().unwrap_or_default()
    }

    /// A rise is believed sooner than a fall.
    pub fn rates(&self, now: Duration) -> Option<Rates> {
        let newest = self.rates_over(A_WHILE).filter(|_| self.stalled_for(now) < ON_TIME);
        let rising = newest.filter(|it| it.saved >= it.offered);
        rising.or_else(|| self.rates_over(MEASURED_OVER)).or(self.inherited)
    }

    fn rates_over(&self, span: Duration) -> Option<Rates> {
        let to = self.saves.back()?;
        // Until a frame of this session is saved, the cluster works on those of the one before.
        let from = self.saves.iter().rfind(|it| to.at - it.at >= span && it.saved_frames > 0)?;
        // A takeover passes over frames that were counted as read.
        let read_frames = to.read_frames.saturating_sub(from.read_frames);
        let offered = match Duration::from_nanos(to.read.saturating_sub(from.read)) {
            Duration::ZERO => self.offered?,
            read => (read_frames > 0).then(|| read_frames as f64 / read.as_secs_f64())?,
        };
        let saved_frames = to.saved_frames.saturating_sub(from.saved_frames);
        Some(Rates { saved: saved_frames as f64 / (to.at - from.at).as_secs_f64(), offered })
    }
}
