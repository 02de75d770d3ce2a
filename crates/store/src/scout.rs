//! A store leader's part of the scout: a copy of its cells, fed by reports that no log holds.

use std::time::Duration;

use seine_model::{Order, Time};
use seine_rules::Keyed;

use super::catalog::{Catalog, Schedule};
use super::cell::{Cell, Rules, Tier};
use super::central::Output;
use super::engine::{Engine, UPDATE_BYTES};
use super::pending::Pending;
use crate::group::Background;
use crate::group::background::{Loan, POLL_EVERY, share};
use crate::group::state_machine::{Context, LeaderTag, Notifier, Rejection};
use crate::message::alert_log::Query;
use crate::message::control::Note;
use crate::message::map::{GroupId, Map};
use crate::message::provisional::{Provisional, ProvisionalQuery};
use crate::message::scout::{LONGEST_REPLAY, REMIND_EVERY, ScoutId, ScoutReport, Scouted};
use crate::message::size::first_bytes;
use crate::message::store::{Command, Report, Span, Tally, read_update, write_update};
use crate::message::wire::{self, WireError, pack};

const MOST_THREADS: usize = 8;

pub struct Scout<T: Tier> {
    pub(super) id: ScoutId,
    rules: Rules,
    /// Those that have been copied, each with its fresh updates, and those that come next.
    cells: Vec<(Cell<T>, Pending)>,
    copying: Vec<Loan<Result<Cell<T>, Rejection>>>,
    cell_count: usize,
    /// How far each input has reported, and its totals there.
    inputs: Vec<(Order, Tally)>,
    output: Vec<T::Output>,
    /// How many updates take one turn.
    turn_updates: usize,
    /// The time that was last passed on, and when to do that again.
    sent: (Time, Duration),
    /// Earlier frames are replayed only for their counts.
    alerts_from: Option<Time>,
    notifier: Notifier,
}

impl<T: Tier> Scout<T> {
    pub(super) fn new(
        id: ScoutId,
        inputs: u16,
        catalog: &Catalog,
        map: &Map,
    ) -> Result<Self, Rejection> {
        let coming = map.rules.iter().map(|(from, version)| (*from, version.rules.clone()));
        let schedule: Schedule =
            catalog.inputs.schedule.clone().into_iter().chain(coming).collect();
        let mut rules = Rules::new(map.shape.secret);
        rules.follow(&schedule)?;
        Ok(Self {
            id,
            rules,
            cells: Vec::new(),
            copying: Vec::new(),
            cell_count: catalog.images.len(),
            inputs: vec![Default::default(); inputs.into()],
            output: Vec::new(),
            turn_updates: (map.shape.tuning.update_piece_bytes() as usize).div_ceil(UPDATE_BYTES),
            sent: Default::default(),
            alerts_from: None,
            notifier: Notifier::default(),
        })
    }

    fn is_copied(&self) -> bool {
        self.cells.len() == self.cell_count
    }

    fn reached(&self) -> Time {
        self.inputs.iter().map(|(frontier, _)| frontier.moment.time).min().unwrap_or(0)
    }

    fn applied(&self) -> Time {
        self.cells.iter().map(|(cell, _)| cell.time).fold(self.reached(), Time::min)
    }

    fn tally(&self) -> Tally {
        let store_bytes = self.cells.iter().map(|(cell, _)| cell.memory_bytes() as u64).sum();
        self.inputs.iter().map(|it| it.1).chain([Tally { store_bytes, ..Tally::default() }]).sum()
    }

    /// Says whether it was ready for the report. Unlike the exact run's, an input may skip time.
    pub(super) fn take(&mut self, report: &ScoutReport) -> Result<bool, WireError> {
        if report.id != self.id || !self.is_copied() {
            return Ok(false);
        }
        let (Command::Report(report), mut bulk) = wire::unpack(&report.command)? else {
            return Err(WireError::Malformed);
        };
        report.is_readable(&bulk).then_some(()).ok_or(WireError::Malformed)?;
        for span in report.spans {
            for &(input, len) in &span.inputs {
                let known = self.inputs.get_mut(usize::from(input)).ok_or(WireError::Malformed)?;
                let (first, run) = (known.0, wire::take(&mut bulk, len as usize)?);
                known.0 = first.max(span.end());
                let mut unread = &run[..];
                while let Some((nth, order, update)) = read_update(&mut unread, span.from) {
                    let (cell, fresh) = &mut self.cells[usize::from(nth) % self.cell_count];
                    if order >= first && order.moment.time >= cell.time {
                        fresh.push(nth, order, update);
                    }
                }
            }
            for (input, tally) in span.tallies {
                self.inputs.get_mut(usize::from(input)).ok_or(WireError::Malformed)?.1 = tally;
            }
        }
        Ok(true)
    }

    /// Returns how soon there is more to do.
    pub(super) fn work(
        &mut self,
        exact: &Engine<T>,
        background: &Background,
    ) -> Result<Option<Duration>, Rejection> {
        if !self.is_copied() {
            return self.copy(exact, background).map(Some);
        }
        let until = self.reached();
        if self.applied() < until {
            let waiting: usize = self.cells.iter().map(|it| it.0.waiting() + it.1.count()).sum();
            let threads = MOST_THREADS.min(self.cell_count);
            let helpers = if waiting > self.turn_updates { threads - 1 } else { 0 };
            let (rules, most) = (self.rules.clone(), self.turn_updates / threads);
            let cells = Vec::from_iter(self.cells.drain(..).enumerate());
            let mut done =
                share((background, helpers), cells, move |(nth, (mut cell, mut fresh))| {
                    let mut output = Vec::new();
                    let result = cell.advance(&rules, &mut fresh, (until, most), &mut output);
                    (nth, (cell, fresh), result.map(|()| output))
                });
            done.sort_by_key(|(nth, ..)| *nth);
            for (_, cell, output) in done {
                self.cells.push(cell);
                self.output.extend(output?);
            }
        }
        Ok((self.applied() < until).then_some(Duration::ZERO))
    }

    /// Saves one cell in each turn, and loads the copies on other threads.
    fn copy(&mut self, exact: &Engine<T>, background: &Background) -> Result<Duration, Rejection> {
        while let Some(copy) = self.copying.first().map(Loan::poll).transpose()?.flatten() {
            self.cells.push((copy?, Pending::default()));
            self.copying.remove(0);
        }
        let next = exact.cell(self.cells.len() + self.copying.len(), self.cell_count);
        let Some(cell) = next.filter(|_| self.copying.len() < MOST_THREADS) else {
            return Ok(POLL_EVERY);
        };
        let (rules, time, saved) = (self.rules.clone(), cell.time, cell.save());
        self.copying.push(Loan::start(background, move || Cell::load(&rules, time, 0, &saved)));
        Ok(Duration::ZERO)
    }
}

impl Scout<Keyed> {
    pub(super) fn report(&mut self, partition: u16, context: &mut Context) -> Duration {
        let (to, now) = (self.applied(), context.now.uptime);
        if context.is_running(LeaderTag::Scout) || to == 0 {
            return Duration::MAX;
        } else if to == self.sent.0 && now < self.sent.1 {
            return self.sent.1;
        }
        self.output.sort_by_key(|(order, _)| *order);
        let from = self.output.first().map_or(to, Keyed::time_of).min(to);
        let mut span =
            Span { from, to, tallies: vec![(partition, self.tally())], ..Span::default() };
        let (most, mut updates, mut count) =
            (context.view.map.shape.tuning.message_bytes(), Vec::new(), 0);
        for (order, update) in self.output.iter().take_while(|it| Keyed::time_of(it) < to) {
            if updates.len() >= most && *order > self.output[count - 1].0 {
                span = span.cut_at(*order);
                break;
            }
            write_update(&mut updates, from, (0, *order, update));
            count += 1;
        }
        self.output.drain(..count);
        span.inputs.push((partition, updates.len() as u32));
        self.sent = (span.to, now + REMIND_EVERY);
        let command = [pack(&Command::Report(Report::new(vec![span]))), updates.into()];
        context.calls.query(
            GroupId::Central,
            ScoutReport::pack(self.id, &command),
            LeaderTag::Scout,
        );
        Duration::MAX
    }
}

impl Scout<seine_rules::Central> {
    pub(super) fn offer(&mut self, context: &mut Context) -> Duration {
        let (map, holes) = (&context.view.map, &context.view.clock.holes);
        let horizon = context.view.clock.scout.map_or(0, |scout| scout.horizon);
        let from = *self.alerts_from.get_or_insert(horizon.saturating_sub(LONGEST_REPLAY));
        self.output.retain(|output| output.alert().is_some_and(|alert| alert.time >= from));
        // Until this keeper has heard of the hole, it could not name the tap.
        if !(self.output.is_empty() || holes.0.is_empty() || context.is_running(LeaderTag::Scout)) {
            let raised = self.output.iter().filter_map(Output::alert).map(|alert| Provisional {
                alert: alert.clone(),
                missing: holes.names_at(alert.time, map),
                withdrawn_at: None,
            });
            let mut raised = Vec::from_iter(first_bytes(raised, map.shape.tuning.message_bytes()));
            raised.iter_mut().for_each(|it| it.alert.name_tap(|cause| map.source_of(cause)));
            self.output.drain(..raised.len());
            let offer = pack(&Query::Provisional(ProvisionalQuery::Offer(raised)));
            context.calls.query(GroupId::AlertLog, offer, LeaderTag::Scout);
        }
        let passed = self.output.first().map_or(self.applied(), Output::time);
        if passed == 0 {
            return Duration::MAX;
        }
        let Tally { worker_bytes, store_bytes, .. } = self.tally();
        let scouted = Scouted { id: self.id, passed, worker_bytes, store_bytes };
        self.notifier.tell(context, Note::Scouted(scouted))
    }
}
