//! A runner's part of the scout: a copy of its cells, fed by reports that no log holds.

use bytes::Bytes;
use seine_model::{Order, Time};

use super::cell::{Rules, Tier};
use super::cells::{Cells, Saved};
use crate::group::Background;
use crate::group::background::JobKind;
use crate::group::state_machine::Rejection;
use crate::message::map::Map;
use crate::message::scout::ScoutId;
use crate::message::store::{Command, Report, Tally, read_update};
use crate::message::wire::{self, WireError};

/// Each takes memory for its image until it has loaded.
const COPIED_AT_ONCE: usize = 2;

pub(super) struct Scout<T: Tier> {
    pub id: ScoutId,
    rules: Rules,
    cells: Cells<T>,
    /// How many of the exact run's have been given to be saved.
    asked: usize,
    /// How far each input has reported, and its totals there.
    inputs: Vec<(Order, Tally)>,
    pub output: Vec<T::Output>,
}

impl<T: Tier> Scout<T> {
    /// `rules` are the exact run's, which may lack the newest.
    pub fn new(
        (id, inputs): (ScoutId, u16),
        cells: Cells<T>,
        mut rules: Rules,
        map: &Map,
    ) -> Result<Self, Rejection> {
        for (from, version) in &map.rules {
            rules.add(*from, &version.rules)?;
        }
        let inputs = vec![Default::default(); inputs.into()];
        Ok(Self { id, rules, cells, asked: 0, inputs, output: Vec::new() })
    }

    pub fn is_copied(&self) -> bool {
        self.cells.is_loaded()
    }

    fn reached(&self) -> Time {
        self.inputs.iter().map(|(frontier, _)| frontier.moment.time).min().unwrap_or(0)
    }

    pub fn applied(&self) -> Time {
        self.cells.applied().min(self.reached())
    }

    /// Otherwise they wait where they are, so that it holds few.
    pub fn takes_reports(&self) -> bool {
        self.is_copied() && self.cells.is_idle()
    }

    pub fn tally(&self) -> Tally {
        let own = Tally { store_bytes: self.cells.tally().store_bytes, ..Tally::default() };
        self.inputs.iter().map(|it| it.1).chain([own]).sum()
    }

    pub fn take_copy(&mut self, Saved { head, bytes, .. }: Saved, background: &Background) {
        if let Some(nth) = self.cells.slot_of(head.cell) {
            self.cells.load(nth, (head, vec![bytes]), &self.rules, background);
        }
    }

    /// Unlike the exact run's, an input may skip time.
    pub fn take(&mut self, command: &Bytes) -> Result<(), WireError> {
        let (report, mut bulk) = read_report(command)?;
        for span in report.spans {
            for &(input, len) in &span.inputs {
                let known = self.inputs.get_mut(usize::from(input)).ok_or(WireError::Malformed)?;
                let (first, run) = (known.0, wire::take(&mut bulk, len as usize)?);
                known.0 = first.max(span.end());
                let mut unread = &run[..];
                while let Some((cell, order, update)) = read_update(&mut unread, span.from) {
                    if order >= first {
                        self.cells.push(cell, order, update);
                    }
                }
            }
            for (input, tally) in span.tallies {
                self.inputs.get_mut(usize::from(input)).ok_or(WireError::Malformed)?.1 = tally;
            }
        }
        Ok(())
    }

    pub fn work(&mut self, exact: &mut Cells<T>, background: &Background) -> Result<(), Rejection> {
        self.cells.collect(&mut self.output)?;
        while self.asked < self.cells.count().min(self.cells.loaded() + COPIED_AT_ONCE)
            && exact.save(self.asked, Some(self.id), background)
        {
            self.asked += 1;
        }
        self.cells.advance(&self.rules, self.reached(), (background, JobKind::Step));
        Ok(())
    }

    pub fn discard(self, background: &Background) {
        self.cells.discard(background);
    }
}

pub(super) fn read_report(command: &Bytes) -> Result<(Report, Bytes), WireError> {
    match wire::unpack(command)? {
        (Command::Report(report), bulk) if report.is_readable(&bulk) => Ok((report, bulk)),
        _ => Err(WireError::Malformed),
    }
}
