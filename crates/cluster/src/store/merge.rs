//! Takes each span of each input once, and applies the updates in order.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use seine_model::{Order, Time};
use seine_rules::{Program, RuleSet};
use serde::{Deserialize, Serialize};

use super::backlog::{Backlog, Run};
use crate::group::state_machine::Rejection;
use crate::message::map::in_force;
use crate::message::store::{Report, Skipped, Span, Tally};
use crate::message::stored::{self, Stored, stored};
use crate::message::tuning::Tuning;
use crate::message::wire::{self, WireError};

/// The rule state that a merge feeds.
pub(super) trait Tier: Sized {
    type Output;

    fn new(program: Arc<Program>) -> Self;
    fn load(program: Arc<Program>, saved: &[u8]) -> Result<Self, Rejection>;
    fn save(&self, out: &mut Vec<u8>);
    fn set_program(&mut self, program: Arc<Program>);
    fn apply(
        &mut self,
        updates: &[(Order, &[u8])],
        out: &mut Self::Output,
    ) -> Result<(), Rejection>;
    fn expire(&mut self, now: Time);
    fn memory_bytes(&self) -> usize;
}

/// The part of a merge that serde can save.
#[derive(Serialize, Deserialize)]
struct Inbox {
    /// Each input has reported all before its frontier.
    frontiers: Vec<Time>,
    tallies: Vec<Tally>,
    pending: Backlog,
    schedule: BTreeMap<Time, Arc<RuleSet>>,
    /// Everything before this is applied.
    applied: Time,
    updates: u64,
    /// Here or by any input. A shard forgets it when it moves, so it is kept here.
    #[serde(default)]
    skipped: Skipped,
}

stored!(Inbox => Inbox);

pub(super) struct Merge<T> {
    inbox: Inbox,
    /// `None` until the first rules have started.
    tier: Option<T>,
    piece_bytes: usize,
}

impl<T: Tier> Merge<T> {
    pub fn new(inputs: u16, tuning: &Tuning) -> Self {
        let inbox = Inbox {
            frontiers: vec![0; inputs.into()],
            tallies: vec![Tally::default(); inputs.into()],
            pending: Backlog::new(inputs),
            schedule: BTreeMap::new(),
            applied: 0,
            updates: 0,
            skipped: Skipped::default(),
        };
        Self { inbox, tier: None, piece_bytes: tuning.transfer_piece_bytes as usize }
    }

    pub fn applied(&self) -> Time {
        self.inbox.applied
    }

    pub fn schedule(&self) -> &BTreeMap<Time, Arc<RuleSet>> {
        &self.inbox.schedule
    }

    pub fn forget_rules_before(&mut self, time: Time) {
        if let Some((from, _)) = in_force(&self.inbox.schedule, time.saturating_sub(1)) {
            self.inbox.schedule = self.inbox.schedule.split_off(&from);
        }
    }

    pub fn tally(&self) -> Tally {
        let store_bytes = self.tier.as_ref().map_or(0, T::memory_bytes) as u64;
        let Inbox { updates, skipped, .. } = self.inbox;
        let own = Tally { store_bytes, updates, skipped, ..Tally::default() };
        self.inbox.tallies.iter().copied().chain([own]).sum()
    }

    pub fn store_bytes_by_input(&self) -> Vec<u64> {
        self.inbox.tallies.iter().map(|tally| tally.store_bytes).collect()
    }

    /// Returns the time that the report's last input has reached. After an error, the spans
    /// before the faulty one are taken.
    pub fn take(&mut self, report: Report, mut bulk: Bytes) -> Result<Time, Rejection> {
        let mut reached = 0;
        for span in report.spans {
            let runs = self.screen(&span, &mut bulk)?;
            let inbox = &mut self.inbox;
            for (input, tally) in span.tallies {
                inbox.skipped = inbox.skipped.latest(tally.skipped);
                if inbox.frontiers.get(usize::from(input)).is_some_and(|&at| at <= span.to) {
                    inbox.tallies[usize::from(input)] = tally;
                }
            }
            let unseen = span.rules.into_iter().filter(|(from, _)| *from >= inbox.frontiers[0]);
            inbox.schedule.extend(unseen);
            for ((input, _), mut run) in span.inputs.into_iter().zip(runs) {
                let frontier = &mut inbox.frontiers[usize::from(input)];
                // Two owners of a shard may report overlapping spans. Their output is the same.
                let new_from = *frontier;
                #[cfg(feature = "planted-bugs")]
                let new_from = if crate::planted::Bug::KeepOverlappingUpdates.is_planted() {
                    0
                } else {
                    new_from
                };
                if run.skip_to(new_from) {
                    inbox.pending.push(input, run);
                }
                *frontier = span.to.max(*frontier);
                reached = *frontier;
            }
        }
        Ok(reached)
    }

    /// Returns each input's updates, unless taking the span would stop the merge for good.
    fn screen(&self, span: &Span, bulk: &mut Bytes) -> Result<Vec<Run>, Rejection> {
        let Inbox { frontiers, schedule, .. } = &self.inbox;
        for (_, rules) in span.rules.iter().filter(|(from, _)| *from >= frontiers[0]) {
            compile(rules)?;
        }
        let has_rules = schedule.contains_key(&0) || span.rules.iter().any(|(from, _)| *from == 0);
        let runs = span.inputs.iter().map(|&(input, len)| {
            let frontier = *frontiers.get(usize::from(input)).ok_or(WireError::Malformed)?;
            if span.from > frontier {
                let from = span.from;
                return Err(Rejection(format!("input {input} skips from {frontier} to {from}")));
            }
            let run = Run::new(span.from, wire::take(bulk, len as usize)?)?;
            let is_sound = run.ends_before(span.to) && (has_rules || (input, frontier) != (0, 0));
            Ok(is_sound.then_some(run).ok_or(WireError::Malformed)?)
        });
        runs.collect()
    }

    /// Applies what all inputs have passed, or one piece of it. Returns whether more is left.
    pub fn work(&mut self, out: &mut T::Output) -> bool {
        self.advance(out).unwrap_or_else(|Rejection(error)| {
            tracing::error!(error, "the store cannot go on");
            false
        })
    }

    fn advance(&mut self, out: &mut T::Output) -> Result<bool, Rejection> {
        let inbox = &mut self.inbox;
        let until = inbox.frontiers.iter().copied().min().unwrap_or(0);
        while inbox.applied < until {
            if let Some(rules) = inbox.schedule.get(&inbox.applied) {
                let program = compile(rules)?;
                match &mut self.tier {
                    Some(tier) => tier.set_program(program),
                    None => self.tier = Some(T::new(program)),
                }
            }
            let tier = self.tier.as_mut().ok_or(WireError::Malformed)?;
            let next_rules = inbox.schedule.range(inbox.applied + 1..until).next();
            let end = next_rules.map_or(until, |(from, _)| *from);
            inbox.applied = inbox.pending.drain(end, self.piece_bytes, |updates| {
                inbox.updates += updates.len() as u64;
                if let Err(Rejection(error)) = tier.apply(updates, out) {
                    tracing::error!(error, "a worker sent an update that the rules do not know");
                    let time = updates.last().map(|(order, _)| order.moment.time);
                    inbox.skipped.update_ns = inbox.skipped.update_ns.max(time);
                }
            });
            tier.expire(inbox.applied - 1);
            if inbox.applied < end {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn snapshot(&self, held: &impl Serialize) -> Bytes {
        let mut snapshot = wire::pack_to_vec(&(&self.inbox, held));
        if let Some(tier) = &self.tier {
            // Room that is not used costs nothing, and growing would copy it all to fresh pages.
            snapshot.reserve(tier.memory_bytes());
            tier.save(&mut snapshot);
        }
        snapshot.into()
    }

    /// The built-in rules' tables save to between a quarter and a third of their memory.
    pub fn snapshot_bytes_hint(&self) -> u64 {
        self.tier.as_ref().map_or(0, T::memory_bytes) as u64 / 4
    }

    /// Returns what was `held` with the snapshot.
    pub fn restore<H: Stored>(&mut self, snapshot: &Bytes) -> Result<H, Rejection> {
        let ((inbox, held), saved): ((Inbox, H), _) = stored::load(snapshot)?;
        let inputs = self.inbox.frontiers.len();
        if (inbox.frontiers.len(), inbox.tallies.len()) != (inputs, inputs)
            || !inbox.pending.is_behind(&inbox.frontiers)
        {
            return Err(WireError::Malformed.into());
        }
        let rules = inbox.applied.checked_sub(1).and_then(|last| in_force(&inbox.schedule, last));
        self.tier = rules.map(|(_, rules)| T::load(compile(rules)?, &saved)).transpose()?;
        self.inbox = inbox;
        Ok(held)
    }
}

fn compile(rules: &RuleSet) -> Result<Arc<Program>, Rejection> {
    Program::shared(rules).map_err(|errors| Rejection(errors.to_string()))
}

/// Implements [`Tier`] for one of the rule runtime's tiers, which share these methods.
macro_rules! tier {
    ($tier:ty => $output:ty) => {
        impl $crate::store::merge::Tier for $tier {
            type Output = $output;

            fn new(program: std::sync::Arc<seine_rules::Program>) -> Self {
                Self::new(program)
            }

            fn load(
                program: std::sync::Arc<seine_rules::Program>,
                saved: &[u8],
            ) -> Result<Self, Rejection> {
                Ok(Self::load(program, saved)?)
            }

            fn save(&self, out: &mut Vec<u8>) {
                self.save(out)
            }

            fn set_program(&mut self, program: std::sync::Arc<seine_rules::Program>) {
                self.set_program(program)
            }

            fn apply(
                &mut self,
                updates: &[(seine_model::Order, &[u8])],
                out: &mut $output,
            ) -> Result<(), Rejection> {
                Ok(self.apply(updates, out)?)
            }

            fn expire(&mut self, now: seine_model::Time) {
                self.expire(now)
            }

            fn memory_bytes(&self) -> usize {
                self.memory_bytes()
            }
        }
    };
}
pub(super) use tier;

#[test]
fn every_snapshot_of_an_earlier_format_converts() {
    stored::assert_converts::<(Inbox, super::partition::Unforwarded)>();
}

#[test]
fn a_skip_outlasts_a_shard_that_forgets_it_and_a_snapshot() {
    let new = || Merge::<seine_rules::Keyed>::new(1, &Tuning::default());
    let (mut merge, skipped) = (new(), Skipped { slice_ns: Some(7), update_ns: None });
    for skipped in [skipped, Skipped::default()] {
        let tallies = vec![(0, Tally { skipped, ..Tally::default() })];
        let span = Span { from: 0, to: 0, inputs: Vec::new(), tallies, rules: Vec::new() };
        merge.take(Report { spans: vec![span] }, Bytes::new()).unwrap();
    }
    let mut restored = new();
    restored.restore::<u64>(&merge.snapshot(&0u64)).unwrap();
    assert_eq!(restored.tally().skipped, skipped);
}
