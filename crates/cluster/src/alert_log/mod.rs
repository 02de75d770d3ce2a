//! The saved alerts. The central partition numbers them, the same on every replica, so the log
//! takes each offset once and a repeat cannot get in.

mod entry;
mod index;
mod postings;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use seine_model::Role;

use self::entry::Entry;
use self::index::{Index, Slot};
use crate::group::state_machine::{Caller, Context, Rejection, StateMachine};
use crate::message::alert_log::{Append, Page, SavedAlert};
use crate::message::map::Shape;
use crate::message::search::{Search, Want};
use crate::message::stored;
use crate::message::watch::POLL_FOR;
use crate::message::wire::pack;

/// One step of a search reads about this many alerts, blocks and keys of the index. That takes a
/// few milliseconds, for which new alerts wait.
const STEP_WORK: usize = 4_096;
/// To fetch this much of an entry costs about as much as to decode an alert.
const BYTES_PER_WORK: usize = 1_024;

/// Where an entry's new alerts start.
struct Run {
    offset: u64,
    index: u64,
}

pub(crate) struct AlertLog {
    retain: Option<u64>,
    len: u64,
    runs: VecDeque<Run>,
    index: Index,
}

/// Readers at the end of the log, with what they want and when to tell them "nothing yet".
#[derive(Default)]
pub(crate) struct WaitingReaders(Vec<(Caller, Search, Duration)>);

impl AlertLog {
    pub fn new(shape: &Shape) -> Self {
        Self { retain: shape.retain_alerts, len: 0, runs: VecDeque::new(), index: Index::default() }
    }

    fn kept(&self) -> Range<u64> {
        self.runs.front().map_or(self.len, |run| run.offset)..self.len
    }

    /// A page that settles nothing.
    fn blank_page(&self, Search { filter, offsets, .. }: &Search) -> Page {
        let kept = self.kept();
        let unseen_rules = filter.rules.iter().filter(|rule| !self.index.has_rule(rule));
        let (rest, unseen_rules) = (overlap(offsets, &kept), unseen_rules.cloned().collect());
        Page { rest, kept, unseen_rules, ..Page::default() }
    }

    /// `entry` reads the entry with that index.
    fn step(
        &self,
        search: &Search,
        entry: &mut dyn FnMut(u64) -> Result<Bytes, Rejection>,
    ) -> Result<Page, Rejection> {
        let (Search { filter, want, .. }, mut page, mut work) =
            (search, self.blank_page(search), 0);
        let forwards = *want == Want::OldestFirst;
        while !page.rest.is_empty() && work < STEP_WORK {
            let next = if forwards { page.rest.start } else { page.rest.end - 1 };
            let block = self.index.block_of(next).expect("each kept alert is in a block");
            let span = overlap(&block.offsets, &page.rest);
            page.rest =
                if forwards { span.end..page.rest.end } else { page.rest.start..span.start };
            work += 1;
            let mut count = |(rule, alerts): (&str, u64)| match page.counts.get_mut(rule) {
                Some(count) => *count += alerts,
                None => drop(page.counts.insert(rule.into(), alerts)),
            };
            if *want == Want::Counts
                && span == block.offsets
                && let Some(counts) = self.index.counts(block, filter)
            {
                counts.for_each(count);
                continue;
            }
            let slots = self.index.candidates(block, filter, &mut work);
            let read = self.read(&slots, &span, entry, &mut work)?;
            let found = read.into_iter().filter(|saved| filter.passes(&saved.alert));
            match want {
                Want::OldestFirst => page.alerts.extend(found),
                Want::NewestFirst => page.alerts.extend(found.rev()),
                Want::Counts => found.for_each(|saved| count((&saved.alert.rule, 1))),
            }
        }
        Ok(page)
    }

    /// The alerts of these slots that are `within` those offsets.
    fn read(
        &self,
        slots: &[Slot],
        within: &Range<u64>,
        fetch: &mut dyn FnMut(u64) -> Result<Bytes, Rejection>,
        work: &mut usize,
    ) -> Result<Vec<SavedAlert>, Rejection> {
        let (mut read, mut open) = (Vec::new(), None);
        for slot in slots {
            let mut wanted = overlap(&slot.offsets, within);
            while !wanted.is_empty() {
                let nth = self.runs.partition_point(|run| run.offset <= wanted.start) - 1;
                let (run, next) = (&self.runs[nth], self.runs.get(nth + 1));
                let entry = match &mut open {
                    Some((index, entry)) if *index == run.index => entry,
                    _ => {
                        let bytes = fetch(run.index)?;
                        *work += bytes.len() / BYTES_PER_WORK;
                        &mut open.insert((run.index, Entry::open(&bytes)?)).1
                    }
                };
                let end = wanted.end.min(next.map_or(self.len, |next| next.offset));
                let begins_here = run.offset <= slot.offsets.start;
                entry.read(wanted.start..end, begins_here.then_some(slot), &mut read)?;
                wanted.start = end;
            }
        }
        *work += read.len();
        Ok(read)
    }
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}

fn may_read(role: Role) -> bool {
    matches!(role, Role::Reader | Role::Operator | Role::Keeper)
}

impl StateMachine for AlertLog {
    type Command = Append;
    type Query = Search;
    type Leader = WaitingReaders;

    const TAKES_BULK: bool = false;

    fn permits_command(role: Role, append: &Append) -> bool {
        role == Role::Keeper || append.alerts.is_empty() && may_read(role)
    }

    fn permits_query(role: Role, _: &Search) -> bool {
        may_read(role)
    }

    fn apply(&mut self, index: u64, append: Append, _: Bytes) -> Result<Bytes, Rejection> {
        let end = append.offset.saturating_add(append.alerts.len() as u64);
        if append.offset <= self.len && self.len < end {
            self.runs.push_back(Run { offset: self.len, index });
            self.index.extend(self.len, &append.alerts[(self.len - append.offset) as usize..]);
            self.len = end;
            let keep_from = self.retain.map_or(0, |retain| self.len.saturating_sub(retain));
            while self.runs.get(1).is_some_and(|second| second.offset <= keep_from) {
                self.runs.pop_front();
            }
            self.index.forget_before(self.kept().start);
        }
        Ok(pack(&self.len))
    }

    fn query(
        &mut self,
        readers: &mut WaitingReaders,
        context: &mut Context,
        caller: Caller,
        search: Search,
    ) -> Result<(), Rejection> {
        readers.0.push((caller, search, context.now.uptime + POLL_FOR));
        Ok(())
    }

    fn lead(&mut self, readers: &mut WaitingReaders, context: &mut Context) -> Duration {
        let now = context.now.uptime;
        let is_due = |(_, search, until): &mut (Caller, Search, Duration)| {
            let waits = search.want == Want::OldestFirst && !search.offsets.is_empty();
            !waits || search.offsets.start < self.len || *until <= now
        };
        for (caller, search, _) in readers.0.extract_if(.., is_due) {
            let page = self.step(&search, &mut |index| Ok(context.replica.read(index)?));
            let page = page.unwrap_or_else(|Rejection(error)| {
                tracing::error!(error, "saved alerts are unreadable here until they are repaired");
                self.blank_page(&search)
            });
            context.answer(caller, &page, Vec::new());
        }
        readers.0.iter().map(|(_, _, until)| *until).min().unwrap_or(Duration::MAX)
    }

    fn snapshot(&self) -> Bytes {
        pack(&self.len)
    }

    fn restore(&mut self, snapshot: Bytes) -> Result<(), Rejection> {
        (self.len, self.runs) = (stored::load(&snapshot)?.0, VecDeque::new());
        self.index = Index::default();
        Ok(())
    }

    fn oldest_needed(&self) -> Option<u64> {
        self.runs.front().map(|run| run.index)
    }
}
