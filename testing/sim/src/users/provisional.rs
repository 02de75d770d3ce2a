//! Follows the provisional alerts, from when the status first shows a wait.

use std::time::Duration;

use seine_cluster::{Actor, Input, Now, Outbox, Provisional, ProvisionalCursor, ProvisionalReader};

use super::ClientEnv;
use crate::check::Promise;
use crate::world::Program;

#[derive(Default)]
pub struct ProvisionalRecord {
    /// Each with when it was read.
    pub records: Vec<(Provisional, Duration)>,
    pub cursor: Option<ProvisionalCursor>,
    pub has_skipped: bool,
    /// Whether the last page left alerts open, or records unread.
    pub is_unsettled: bool,
}

pub struct ProvisionalPrinter {
    env: ClientEnv,
    stream: ProvisionalReader,
}

impl ProvisionalPrinter {
    pub fn new(env: ClientEnv) -> Self {
        let cursor = env.record.lock().provisional.cursor;
        Self { stream: ProvisionalReader::new(env.seeds(), env.nonce, cursor), env }
    }
}

impl Actor for ProvisionalPrinter {
    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        self.stream.handle(now, input, out);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        self.stream.drive(now, out);
        match self.stream.poll() {
            Some(Ok(page)) => {
                let seen = &mut self.env.record.lock().provisional;
                seen.records.extend(page.records.into_iter().map(|it| (it, self.env.time(now))));
                seen.cursor = Some(page.cursor);
                seen.has_skipped |= page.has_skipped;
                seen.is_unsettled = page.open > 0 || page.cursor.next < page.end;
            }
            Some(Err(detail)) => self.env.complain(now, Promise::Settled, detail),
            None => {}
        }
        self.stream.drive(now, out)
    }
}

impl Program for ProvisionalPrinter {
    fn has_exited(&self) -> bool {
        false
    }
}
