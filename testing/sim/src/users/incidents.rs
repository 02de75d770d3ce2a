//! Reads all incidents, a page at a time.

use std::time::Duration;

use seine_cluster::{Actor, Analyst, Answer, Now, Outbox, Question};
use seine_incidents::{Incident, Selection};

use super::ClientEnv;
use crate::check::Promise;

pub struct IncidentReader {
    pub analyst: Analyst,
    pub read: Vec<Incident>,
    pub is_done: bool,
}

impl IncidentReader {
    pub fn new(env: &ClientEnv) -> Self {
        let analyst = Analyst::new(env.seeds(), env.nonce.swap_bytes());
        let mut reader = Self { analyst, read: Vec::new(), is_done: false };
        reader.ask();
        reader
    }

    fn ask(&mut self) {
        let after = self.read.last().map(|last| last.id);
        let selection = Selection { after, ..Selection::default() }.into();
        self.analyst.ask(Question::Incidents { selection, now: 0 });
    }

    pub fn drive(&mut self, env: &ClientEnv, now: Now, out: &mut dyn Outbox) -> Duration {
        let due = self.analyst.drive(now, out);
        match self.analyst.poll() {
            None => {}
            Some(Ok(Answer::Incidents(page))) if page.incidents.is_empty() => self.is_done = true,
            Some(Ok(Answer::Incidents(page))) => {
                self.read.extend(page.incidents);
                self.ask();
                return self.analyst.drive(now, out);
            }
            Some(other) => env.complain(now, Promise::SavedOnce, format!("incidents: {other:?}")),
        }
        due
    }
}
