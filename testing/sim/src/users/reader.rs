//! Reads the alert log, and holds each alert against what any reader saw before. One that has read
//! it all then searches it, and holds the results against what it read.

use std::time::Duration;

use seine_cluster::{
    Actor, AlertReader, Filter, Input, Now, Outbox, Page, SavedAlert, Search, Want,
};

use super::ClientEnv;
use super::incidents::IncidentReader;
use crate::check::Promise;
use crate::world::Program;

pub struct AlertPrinter {
    env: ClientEnv,
    log: AlertReader,
    next: u64,
    /// How many alerts were known to be saved when it began.
    saved_before: u64,
    /// What it searches for, once it has read all. The offsets are those that are left.
    search: Option<Search>,
    /// Once it has searched.
    incidents: Option<IncidentReader>,
}

impl AlertPrinter {
    /// One that follows goes on from a little before the last alert read. Any other reads all.
    pub fn new(env: ClientEnv, follow: bool) -> Self {
        let saved_before = env.record.lock().saved();
        let next = if follow { saved_before.saturating_sub(5) } else { 0 };
        let log = AlertReader::new(env.seeds(), env.nonce, Search::all_from(next), follow);
        Self { env, log, next, saved_before, search: None, incidents: None }
    }

    fn see(&mut self, now: Now, saved: SavedAlert) -> Result<(), String> {
        let expected = std::mem::replace(&mut self.next, saved.offset.saturating_add(1));
        let mut record = self.env.record.lock();
        if saved.offset < expected {
            return Err(format!("{} came again, in place of {expected}", saved.offset));
        } else if saved.offset > expected {
            record.skipped = record.skipped.max(Some(saved.offset - 1));
        }
        let read_at = self.env.time(now);
        let (first, _) = record.alerts.entry(saved.offset).or_insert((saved.clone(), read_at));
        if *first == saved { Ok(()) } else { Err(format!("{first:?} became {saved:?}")) }
    }

    /// Looks for the alerts that name the client of one of them.
    fn begin_search(&mut self) {
        let record = self.env.record.lock();
        let nth = self.env.nonce as usize % record.alerts.len().max(1);
        let client = record.alerts.values().nth(nth).map(|(saved, _)| saved.alert.endpoints.client);
        let subject = client.unwrap_or_default().to_string().parse().expect("it is an address");
        let filter = Filter { subject, ..Filter::default() };
        let search = Search { filter, offsets: 0..self.next, want: Want::NewestFirst, seen: None };
        self.log = AlertReader::new(self.env.seeds(), !self.env.nonce, search.clone(), false);
        self.search = Some(search);
    }

    fn take(&mut self, now: Now, page: Page) -> Result<(), String> {
        let Some(Search { filter, offsets, .. }) = &mut self.search else {
            page.alerts.into_iter().try_for_each(|saved| self.see(now, saved))?;
            // Retention may have dropped all that was left to read. The final check holds it to that.
            if self.next < page.kept.start {
                self.next = page.kept.start;
                let mut record = self.env.record.lock();
                record.skipped = record.skipped.max(Some(self.next - 1));
            }
            return Ok(());
        };
        let settled = page.rest.end.max(page.kept.start)..offsets.end;
        offsets.end = page.rest.end;
        let record = self.env.record.lock();
        let read = record.alerts.values().rev().map(|(saved, _)| saved);
        let wanted = read.filter(|it| settled.contains(&it.offset) && filter.passes(&it.alert));
        // Retention may have dropped some before any reader saw them, on another replica.
        let found = page.alerts.iter().filter(|saved| record.alerts.contains_key(&saved.offset));
        match wanted.eq(found) {
            true => Ok(()),
            false => Err(format!("a search of {settled:?} for {filter:?} found {:?}", page.alerts)),
        }
    }
}

impl Actor for AlertPrinter {
    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        match &mut self.incidents {
            Some(incidents) => incidents.analyst.handle(now, input, out),
            None => self.log.handle(now, input, out),
        }
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        if let Some(incidents) = &mut self.incidents {
            let due = incidents.drive(&self.env, now, out);
            if incidents.is_done {
                let mut record = self.env.record.lock();
                (record.audited, record.incidents) = (Some(self.next), incidents.read.clone());
            }
            return due;
        }
        let due = self.log.drive(now, out);
        while let Some(page) = self.log.poll() {
            if let Err(detail) = page.and_then(|page| self.take(now, page)) {
                self.env.complain(now, Promise::SavedOnce, detail);
            }
        }
        if self.log.is_done() && self.search.is_none() {
            self.begin_search();
            return self.log.drive(now, out);
        } else if self.log.is_done() {
            if self.next < self.saved_before {
                let detail = format!("the log of {} shrank to {}", self.saved_before, self.next);
                self.env.complain(now, Promise::SavedOnce, detail);
            }
            self.incidents = Some(IncidentReader::new(&self.env));
            return self.drive(now, out);
        }
        due
    }
}

impl Program for AlertPrinter {
    fn has_exited(&self) -> bool {
        self.incidents.as_ref().is_some_and(|incidents| incidents.is_done)
    }
}
