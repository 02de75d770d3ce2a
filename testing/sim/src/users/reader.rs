//! Reads the alert log, and holds each alert against what any reader saw before.

use std::time::Duration;

use seine_cluster::{Actor, AlertReader, Input, Now, Outbox, SavedAlert, Search};

use super::ClientEnv;
use crate::check::Promise;
use crate::world::Program;

pub struct AlertPrinter {
    env: ClientEnv,
    log: AlertReader,
    next: u64,
    /// How many alerts were known to be saved when it began.
    saved_before: u64,
}

impl AlertPrinter {
    /// One that follows goes on from a little before the last alert read. Any other reads all.
    pub fn new(env: ClientEnv, follow: bool) -> Self {
        let saved_before = env.record.lock().saved();
        let next = if follow { saved_before.saturating_sub(5) } else { 0 };
        let log = AlertReader::new(env.seeds(), env.nonce, Search::all_from(next), follow);
        Self { env, log, next, saved_before }
    }

    fn see(&mut self, now: Now, saved: SavedAlert) -> Result<(), String> {
        let expected = std::mem::replace(&mut self.next, saved.offset + 1);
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
}

impl Actor for AlertPrinter {
    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        self.log.handle(now, input, out);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        let due = self.log.drive(now, out);
        while let Some(page) = self.log.poll() {
            let seen =
                page.and_then(|page| page.alerts.into_iter().try_for_each(|a| self.see(now, a)));
            if let Err(detail) = seen {
                self.env.complain(now, Promise::SavedOnce, detail);
            }
        }
        if self.log.is_done() {
            if self.next < self.saved_before {
                let detail = format!("the log of {} shrank to {}", self.saved_before, self.next);
                self.env.complain(now, Promise::SavedOnce, detail);
            }
            self.env.record.lock().audited = Some(self.next);
        }
        due
    }
}

impl Program for AlertPrinter {
    fn has_exited(&self) -> bool {
        self.log.is_done()
    }
}
