//! The rule state of one share of a store's keys. It needs nothing from any other, so it can be
//! saved, loaded and caught up alone, on any thread.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use seine_model::{Order, Time};
use seine_rules::{FLUSH, Hoard, Program, RuleSet, StateError};

use super::pending::Pending;
use crate::group::state_machine::Rejection;
use crate::message::compressed::expand;
use crate::message::map::in_force;
use crate::message::wire::WireError;
use crate::stored::Reader;

/// Updates that are applied between two chances to free expired state.
const STEP_UPDATES: usize = 4_096;

/// One of the rule runtime's tiers.
pub trait Tier: Send + Sized + 'static {
    type Output: Send;
    /// The output that a snapshot of an earlier format held.
    type EarlierOutput: serde::de::DeserializeOwned;
    const READ_EARLIER: Reader;

    /// A cell stops advancing once it has made so much output, and a leader's once so much is unsaved.
    const MOST_OUTPUT: usize = usize::MAX;

    fn time_of(output: &Self::Output) -> Time;
    /// Whether it is safe downstream once the alerts before this time are saved.
    fn is_saved(_: &Self::Output, _saved: Time) -> bool {
        false
    }
    /// Also gives the time before which all output was safe.
    fn convert(earlier: Self::EarlierOutput) -> (Time, Vec<Self::Output>);

    fn new(program: Arc<Program>, secret: u64) -> Self;
    fn load(program: Arc<Program>, secret: u64, saved: &[u8]) -> Result<Self, StateError>;
    fn check(program: Arc<Program>, saved: &[u8]) -> Result<(), StateError>;
    fn save(&self, out: &mut Vec<u8>);
    fn set_program(&mut self, program: Arc<Program>, from: Time);
    /// As [`seine_rules::Keyed::apply_until`].
    fn apply(
        &mut self,
        updates: &[(Order, &[u8])],
        until: (Time, usize),
        out: &mut Vec<Self::Output>,
    ) -> Result<(), StateError>;
    /// Before other rules start at this time.
    fn close(&mut self, _: Time, _out: &mut Vec<Self::Output>) {}
    fn expire(&mut self, now: Time);
    fn memory_bytes(&self) -> usize;
    fn hoard(&self) -> Hoard;
    /// Gives each cell its keys.
    fn divide(self, secret: u64) -> Vec<Self>;
}

/// The schedule of rules, compiled once for all cells.
#[derive(Clone, Default)]
pub struct Rules {
    programs: Arc<BTreeMap<Time, Arc<Program>>>,
    pub secret: u64,
    /// A cell in which no more keys fire reports their attempts in every round.
    pub prompt_keys: usize,
}

impl Rules {
    pub fn new(secret: u64, prompt_keys: usize) -> Self {
        Self { secret, prompt_keys, ..Self::default() }
    }

    pub fn add(&mut self, from: Time, rules: &RuleSet) -> Result<(), Rejection> {
        if !self.programs.contains_key(&from) {
            Arc::make_mut(&mut self.programs).insert(from, compile(rules)?);
        }
        Ok(())
    }

    /// The start of the newest.
    pub fn last(&self) -> Option<Time> {
        self.programs.keys().next_back().copied()
    }

    /// Drops those that no state at this time or later needs.
    pub fn forget(&mut self, time: Time) {
        while self.programs.keys().nth(1).is_some_and(|next| *next < time) {
            Arc::make_mut(&mut self.programs).pop_first();
        }
    }

    /// The program that a state has once all before this time is applied.
    fn before(&self, time: Time) -> Result<Option<Arc<Program>>, Rejection> {
        let Some(last) = time.checked_sub(1) else { return Ok(None) };
        Ok(Some(in_force(&self.programs, last).ok_or(WireError::Malformed)?.1.clone()))
    }
}

pub struct Cell<T> {
    /// `None` until the first rules have started.
    pub tier: Option<T>,
    /// Everything before this is applied.
    pub time: Time,
    pub updates: u64,
    /// The last time of an update that the rules did not know.
    pub skipped: Option<Time>,
    pending: Pending,
}

impl<T: Tier> Cell<T> {
    pub fn load(rules: &Rules, time: Time, updates: u64, saved: &[u8]) -> Result<Self, Rejection> {
        let saved = expand(saved).ok_or(WireError::Malformed)?;
        let tier = rules.before(time)?.map(|it| T::load(it, rules.secret, &saved)).transpose()?;
        Ok(Self { tier, time, updates, skipped: None, pending: Pending::default() })
    }

    /// Fails where [`Self::load`] would. It is not yet compressed.
    pub fn check(rules: &Rules, time: Time, saved: &[u8]) -> Result<(), Rejection> {
        Ok(rules.before(time)?.map_or(Ok(()), |program| T::check(program, saved))?)
    }

    pub fn waiting(&self) -> usize {
        self.pending.count()
    }

    pub fn memory_bytes(&self) -> usize {
        self.tier.as_ref().map_or(0, T::memory_bytes)
    }

    pub fn hoard(&self) -> Hoard {
        self.tier.as_ref().map(T::hoard).unwrap_or_default()
    }

    pub fn save(&self) -> Bytes {
        // Room that is not used costs nothing, and growing would copy it all to fresh pages.
        let mut saved = Vec::with_capacity(self.memory_bytes());
        self.tier.iter().for_each(|tier| tier.save(&mut saved));
        saved.into()
    }

    /// Applies the updates before `until`, or stops at the first new time after `most` of them.
    pub fn advance(
        &mut self,
        rules: &Rules,
        fresh: &mut Pending,
        (until, most): (Time, usize),
        out: &mut Vec<T::Output>,
    ) -> Result<(), Rejection> {
        self.pending.sort_in(fresh);
        let until = self.pending.stop(until, most);
        while self.time < until && out.len() < T::MOST_OUTPUT {
            if let Some(program) = rules.programs.get(&self.time).cloned() {
                let closing = self.pending.put_closing_first(self.time);
                self.apply(closing, (self.time, rules), out);
                match &mut self.tier {
                    Some(tier) => {
                        tier.close(self.time, out);
                        tier.set_program(program, self.time)
                    }
                    None => self.tier = Some(T::new(program, rules.secret)),
                }
            }
            let next_rules = rules.programs.range(self.time + 1..until).next();
            let end = self.pending.stop(next_rules.map_or(until, |(from, _)| *from), STEP_UPDATES);
            self.apply(self.pending.count_before(end), (end, rules), out);
            self.tier.as_mut().ok_or(WireError::Malformed)?.expire(end - 1);
            self.time = end;
        }
        Ok(())
    }

    /// The first so many updates, which leave none before `until`.
    fn apply(&mut self, count: usize, (until, rules): (Time, &Rules), out: &mut Vec<T::Output>) {
        let Some(tier) = &mut self.tier else { return };
        self.pending.drain(count, |updates| {
            let of_rules = updates.iter().filter(|(_, update)| *update != FLUSH).count();
            self.updates = self.updates.saturating_add(of_rules as u64);
            if let Err(error) = tier.apply(updates, (until, rules.prompt_keys), out) {
                tracing::error!(%error, "a worker sent an update that the rules do not know");
                self.skipped = updates.last().map(|(order, _)| order.moment.time);
            }
        });
    }

    /// The cells that take the place of this one, which has had all keys.
    pub fn divide(self, rules: &Rules) -> Result<Vec<Self>, Rejection> {
        let Self { tier, time, mut updates, skipped, pending } = self;
        let tier = tier.ok_or(WireError::Malformed)?;
        let part = |tier| {
            let (updates, pending) = (std::mem::take(&mut updates), Pending::default());
            Self { tier: Some(tier), time, updates, skipped, pending }
        };
        let mut cells = Vec::from_iter(tier.divide(rules.secret).into_iter().map(part));
        for (cell, order, update) in pending.iter() {
            cells[usize::from(cell)].pending.push(cell, order, update);
        }
        Ok(cells)
    }
}

pub(super) fn compile(rules: &RuleSet) -> Result<Arc<Program>, Rejection> {
    Program::shared(rules).map_err(|errors| Rejection(errors.to_string()))
}

/// The methods of [`Tier`] that the rule runtime's tiers have alike.
macro_rules! upkeep {
    () => {
        fn new(program: Arc<Program>, secret: u64) -> Self {
            Self::new(program, secret)
        }

        fn load(program: Arc<Program>, secret: u64, saved: &[u8]) -> Result<Self, StateError> {
            Self::load(program, secret, saved)
        }

        fn check(program: Arc<Program>, saved: &[u8]) -> Result<(), StateError> {
            Self::check(program, saved)
        }

        fn save(&self, out: &mut Vec<u8>) {
            self.save(out)
        }

        fn set_program(&mut self, program: Arc<Program>, from: Time) {
            self.set_program(program, from)
        }

        fn expire(&mut self, now: Time) {
            self.expire(now)
        }

        fn memory_bytes(&self) -> usize {
            self.memory_bytes()
        }

        fn hoard(&self) -> seine_rules::Hoard {
            self.hoard()
        }
    };
}
pub(super) use upkeep;
