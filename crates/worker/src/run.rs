//! A node's shards on their way from the journals to the store. The exact run is one, and a scout
//! another.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use seine_detect::{Detector, Loss, ShardError};
use seine_model::{Order, Time};
use seine_rules::RuleSet;

use super::feed::Feed;
use super::lists::Lists;
use super::meter::Meter;
use super::reports::Reports;
use super::slot::{Round, Slot};
use super::{Slots, WorkerTag, executor};
use crate::actor::builder::Builder;
use crate::actor::calls::{Answer, Calls};
use crate::actor::{Executor, Now, Outbox};
use crate::group::state_machine::Rejection;
use crate::message::journal::Pulled;
use crate::message::layout::{Generation, Step};
use crate::message::map::{Map, RulesVersion, ShardId, View, in_force};
use crate::message::scout::ScoutId;
use crate::message::wire::WireError;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RunCall {
    Pull { journal: u16 },
    Report { partition: u16 },
}

/// The node's workers, which its runs share.
pub(super) struct Crew {
    /// The most that work at once.
    pub threads: u32,
    /// How much the exact run may fetch beyond the horizon.
    pub ahead_bytes: u64,
    pub meter: Meter,
    pub detectors: BTreeMap<u32, Arc<Detector>>,
    /// The last that was built ahead of its change, until the next change.
    built_ahead: Option<(Arc<RuleSet>, Arc<Detector>)>,
    pub lists: Lists,
    executor: Option<Box<dyn Executor>>,
}

impl Crew {
    pub fn new(executor: Option<Box<dyn Executor>>) -> Self {
        Self {
            threads: 0,
            ahead_bytes: 0,
            meter: Meter::new(),
            detectors: BTreeMap::new(),
            built_ahead: None,
            lists: Lists::default(),
            executor,
        }
    }

    pub fn detector(
        &mut self,
        view: &View,
        rules: &RulesVersion,
    ) -> Result<Arc<Detector>, Rejection> {
        if !self.detectors.contains_key(&rules.number) {
            self.detectors
                .retain(|number, _| view.map.rules.values().any(|kept| kept.number == *number));
            let detector = match self.built_ahead.take() {
                Some((built, detector)) if built == rules.rules => detector,
                _ => Arc::new(Detector::compile(&self.lists.fill(&rules.rules))?),
            };
            self.detectors.insert(rules.number, detector);
        }
        Ok(self.detectors[&rules.number].clone())
    }

    pub fn build_ahead(&mut self, builder: &mut Builder) {
        if let Some(rules) = builder.unstarted()
            && rules.lists.values().all(|list| self.lists.whole.contains_key(&list.hash))
        {
            let rules = self.lists.fill(&rules);
            builder.start(move || Detector::compile(&rules).ok().map(Arc::new));
        }
        self.built_ahead = builder.detector().or(self.built_ahead.take());
    }

    /// How many threads should share work that packets wait for.
    pub fn threads_if_busy(&self) -> usize {
        let is_shared = executor::is_worth_sharing(self.threads, 0, &self.meter);
        if is_shared && self.executor.is_some() { self.threads as usize } else { 1 }
    }

    pub fn each_at_once<T: Send>(
        &mut self,
        slots: Vec<&mut Slot>,
        work: impl Fn(&mut Slot) -> T + Sync,
    ) -> Vec<(ShardId, T)> {
        let executor = self.executor.as_mut().filter(|_| slots.len() > 1);
        executor::map_shards(executor, self.threads, slots, work, &self.meter)
    }

    /// Loads shards of so many bytes in all.
    pub fn load<L: FnOnce() -> Result<Slot, ShardError> + Send>(
        &mut self,
        loads: Vec<(ShardId, L)>,
        bytes: usize,
    ) -> Result<Slots, Rejection> {
        let is_shared = executor::is_worth_loading(self.threads, bytes);
        let executor = self.executor.as_mut().filter(|_| is_shared);
        let slots = executor::load_shards(executor, self.threads, loads, &self.meter);
        Ok(slots.map_err(Rejection)?.map(|slot| (slot.id, slot)).collect())
    }
}

#[derive(Default)]
pub(super) struct Run {
    pub scout: Option<ScoutId>,
    pub slots: Slots,
    pub feed: Feed,
    pub reports: Reports,
    /// Whether a replay reports what is saved already. After an error it does, in case a partition lacks that.
    pub repeats_saved: bool,
}

impl Run {
    /// The time that the slowest shard has reached.
    pub fn time(&self) -> Option<Time> {
        self.slots.values().map(|slot| slot.time).min()
    }

    pub fn take_answer(&mut self, call: RunCall, answer: Answer) -> Result<(), Rejection> {
        match call {
            RunCall::Pull { journal } => match answer.read().map_err(Rejection)? {
                (Pulled::Sources(sources), slices) => {
                    self.feed.take(journal, sources, slices, &mut self.slots)?
                }
                (Pulled::Trimmed, _) => {
                    let slowest = self.time();
                    self.slots.retain(|_, slot| Some(slot.time) != slowest);
                }
            },
            RunCall::Report { partition } => {
                match self.scout {
                    Some(_) => answer.value::<()>().map_err(Rejection)?,
                    None => _ = answer.value::<Order>().map_err(Rejection)?,
                }
                self.reports.acknowledge(partition);
            }
        }
        Ok(())
    }

    /// Sends the reports and pulls that are due. The next slices travel while these are worked on.
    pub fn exchange(
        &mut self,
        now: Now,
        view: &View,
        crew: &Crew,
        calls: &mut Calls<WorkerTag>,
        out: &mut dyn Outbox,
    ) {
        self.introduce_shards(&view.map);
        self.reports.send(self.scout, &view.map, calls);
        if let Some(from) = self.time() {
            self.feed.pull(now.uptime, view, from, crew, (self.scout, &self.slots), calls);
            calls.drive(now, out);
        } else {
            self.feed.deal(Time::MAX, &mut self.slots);
        }
    }

    /// In a reshape, tells the new partitions of each shard that has come to their start.
    pub fn introduce_shards(&mut self, map: &Map) {
        let (Step::Copying(next), None) = (map.partitions().step, self.scout) else { return };
        let due = self.slots.values_mut().filter(|slot| slot.time == next.fed_from);
        let new =
            due.filter_map(|it| (it.introduced_to.replace(next) != Some(next)).then_some(&*it));
        let new = Vec::from_iter(new);
        let Some(first) = new.first() else { return };
        // Rules that start at that very time may yet be replaced, and go with the first round.
        let before = next.fed_from.checked_sub(1).filter(|_| first.id == 0);
        let rules = before.and_then(|time| in_force(&map.rules, time));
        let rules = rules.map(|(from, version)| (from, version.rules.clone()));
        self.reports.add_empty(&new, (next.fed_from, &next), rules);
    }

    /// The partitions that it reports to, and when. A scout is renewed at each switch.
    fn fed(&self, map: &Map) -> Vec<(Generation, Range<Time>)> {
        match self.scout {
            Some(_) => vec![(map.partitions().serving, 0..Time::MAX)],
            None => map.partitions().fed().collect(),
        }
    }

    /// A round under the ranking and the rules of its start.
    pub fn plan_round(
        &self,
        view: &View,
        span: Range<Time>,
        crew: &mut Crew,
    ) -> Result<Round, Rejection> {
        let map = &view.map;
        let (_, rules) = in_force(&map.rules, span.start).ok_or(WireError::Malformed)?;
        let (_, ranking) = in_force(&map.rankings, span.start).ok_or(WireError::Malformed)?;
        let losses = map.absences.iter().filter_map(|absence| {
            let spot = absence.blind_spot().within(&span)?;
            Some(Loss { source: Some(map.source_named(&absence.source)?.0), spot })
        });
        let holes = view.clock.holes.losses(&view.clock.previews).filter(|_| self.scout.is_some());
        let fed = self.fed(map).into_iter().filter(|(_, times)| times.contains(&span.start));
        let detector = crew.detector(view, rules)?;
        let taps = detector.needs().records().then(|| map.sources_at(span.start));
        Ok(Round {
            taps: taps.into_iter().flatten().map(String::from).collect(),
            generations: fed.map(|(generation, _)| generation).collect(),
            away: map
                .away
                .iter()
                .filter(|it| it.until_ns > span.start && it.end_ns < span.end)
                .cloned()
                .collect(),
            file_ends: map.file_ends_in(&span),
            flushes: self.scout.is_none()
                && (view.clock.is_at_rest && view.clock.horizon == span.end
                    || past_file_ends(map).any(|at| at == span.end)),
            to: span.end,
            ranks: self.feed.ranks(ranking),
            rules: rules.number,
            detector,
            losses: losses.chain(holes).collect(),
            upgraded_at: map.upgraded_at,
            ranking: map.with_former(ranking).ok_or(WireError::Malformed)?,
        })
    }

    /// For a round from this time.
    pub fn lacks_credit(&mut self, from: Time, view: &View) -> bool {
        let scouted = view.clock.scout.filter(|_| self.scout.is_some()).map_or(0, |it| it.passed);
        let credit = view.clock.pressure.update_bytes_per_node.unwrap_or(u64::MAX);
        let credit = credit.max(view.map.shape.tuning.transfer_piece_bytes);
        self.reports.lacks_credit(from, view.clock.saved.max(scouted), credit)
    }

    /// Whether every partition would log a round that ends at this time only to pass over it. The round
    /// that reaches the saved alerts is reported, for its tallies.
    fn is_known_to_store(&self, to: Time, view: &View) -> bool {
        let is_steady = matches!(view.map.partitions().step, Step::Steady);
        to < view.clock.saved && is_steady && self.scout.is_none() && !self.repeats_saved
    }

    /// Runs every shard as far as the slices at hand allow, under one ranking and one rule set.
    /// Returns whether there was anything to do.
    pub fn run_round(
        &mut self,
        view: &View,
        crew: &mut Crew,
        calls: &mut Calls<WorkerTag>,
    ) -> Result<bool, Rejection> {
        let map = &view.map;
        let Some(from) = self.time().filter(|_| !self.reports.is_full(&map.shape.tuning)) else {
            return Ok(false);
        };
        if self.lacks_credit(from, view) {
            return Ok(false);
        }
        let after = from.saturating_add(1);
        let changes = map.rankings.range(after..).map(|(at, _)| *at).take(1);
        let changes = changes.chain(map.rules.range(after..).map(|(at, _)| *at).take(1));
        let reshapes = self.fed(map).into_iter().flat_map(|(_, times)| [times.start, times.end]);
        let changes = changes.chain(reshapes.chain(past_file_ends(map)).filter(|at| *at > from));
        let to = changes.fold(self.feed.covered(&view.clock), Time::min);
        let to = to.min(from.saturating_add(crew.meter.stride_from(from)));
        if to <= from {
            return Ok(false);
        }
        let round = self.plan_round(view, from..to, crew)?;
        let (rules_from, rules) = in_force(&map.rules, from).ok_or(WireError::Malformed)?;
        self.feed.deal(to, &mut self.slots);
        let is_known = self.is_known_to_store(to, view);
        let mut due: Vec<_> = self.slots.values_mut().filter(|slot| slot.time < to).collect();
        let (threads, bytes) = (crew.threads, self.feed.bytes_before(to));
        let is_shared = executor::is_worth_sharing(threads, bytes, &crew.meter);
        due.sort_by_key(|slot| slot.time);
        let packets =
            |due: &[&mut Slot]| due.iter().map(|it| it.tally.packets).fold(0, u64::wrapping_add);
        let (planned, before) = (due.len(), packets(&due));
        let executor = crew.executor.as_mut().filter(|_| is_shared);
        let spent = crew.meter.watchdog.spent();
        executor::run_shards(executor, threads, &mut due, &round, &crew.meter)
            .map_err(Rejection)?;
        crew.meter.count_work(crew.meter.watchdog.spent() - spent);
        let packets = packets(&due).wrapping_sub(before);
        due.retain(|slot| slot.time == to);
        crew.meter.count_round((to - from) / planned as u64 * due.len() as u64, packets);
        if is_known {
            due.iter_mut().flat_map(|slot| &mut slot.output.partitions).for_each(Vec::clear);
            return Ok(true);
        }
        let rules = (rules_from, &rules.rules);
        self.reports.add(&mut due, (to, &round.generations), rules, &map.shape.tuning);
        self.reports.send(self.scout, map, calls);
        Ok(true)
    }
}

/// Rounds end there, so that a file's tallies are whole with its alerts.
fn past_file_ends(map: &Map) -> impl Iterator<Item = Time> {
    map.file_ends.iter().map(|end| end.at_ns.saturating_add(1))
}
