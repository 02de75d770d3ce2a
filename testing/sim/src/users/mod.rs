//! The cluster's users, and their record of what they sent and saw.

mod feeder;
mod incidents;
mod operator;
mod provisional;
mod reader;
mod tap;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seine_cluster::status::Status;
use seine_cluster::{Address, Now, Request, SavedAlert, Session};
use seine_detect::{ScheduledRules, SourceReceipt};
use seine_model::Time;

pub use self::feeder::{Feeder, Startup};
pub use self::operator::{Administrator, UnauthorizedClient};
pub use self::provisional::{ProvisionalPrinter, ProvisionalRecord};
pub use self::reader::AlertPrinter;
pub use self::tap::{TapFeeder, TapMachine, TapRecord};
use crate::Scenario;
use crate::check::{Promise, Violation};

#[derive(Default)]
pub struct Record {
    pub story: Vec<(Duration, String)>,
    pub violations: Vec<Violation>,
    /// What the administrator has yet to ask for.
    pub requests: VecDeque<Request>,
    /// The newest status, and when it was asked for.
    pub status: Option<(Duration, Status)>,
    /// A keeper that the administrator will presume lost, and when.
    pub lost: Option<(Duration, String)>,
    /// Until then, the administrator orders the founding.
    pub is_founded: bool,
    pub wants_rules: bool,
    pub clocks_were_set: bool,
    /// The packet time in which the workers could not keep up.
    pub overloaded: Range<Time>,
    /// When the status first showed frames that were refused as overload.
    pub shed_by: Option<Duration>,
    pub keeper_clocks_were_set: bool,
    pub rules: Option<Vec<ScheduledRules>>,
    /// Each that the cluster was given.
    pub lists: Vec<seine_lists::ListVersion>,
    /// Whether the sources that start together have their sessions.
    pub has_registered: bool,
    pub sources: Vec<Ingested>,
    /// Each alert by its offset, as it was first read, and when that was.
    pub alerts: BTreeMap<u64, (SavedAlert, Duration)>,
    /// The highest offset that a reader was not given, because the log had dropped it.
    pub skipped: Option<u64>,
    /// How many alerts the last reader of the whole log found.
    pub audited: Option<u64>,
    pub provisional: ProvisionalRecord,
    /// What it then found, and whether the tallies of live taps had had their time.
    pub incidents: Vec<seine_incidents::Incident>,
    pub has_rested: bool,
    pub archive: crate::history::Archive,
}

impl Record {
    /// The length that the log is known to have.
    pub fn saved(&self) -> u64 {
        self.alerts.last_key_value().map_or(0, |(offset, _)| offset + 1)
    }
}

#[derive(Default)]
pub struct Ingested {
    pub was_sealed: bool,
    /// Its pipe brings nothing for now.
    pub pipe_is_dry: bool,
    /// The bytes of frames that its latest run has read.
    pub read_bytes: u64,
    /// The session that all sources got together, until an ingress takes it.
    pub first_session: Option<Session>,
    /// The receipts of the files that are done.
    pub files: Vec<SourceReceipt>,
    pub tap: TapRecord,
    pub promised: Time,
    /// How far a file source is known to have been fed, by any run.
    pub fed_until: Time,
    /// Where it stood when it was first left without an ingress for long.
    pub idle_from: Option<Time>,
    pub confirmed_batches: u64,
    /// The true times at which a writer learnt of more of those, each with its nonce and their count.
    pub heard: Vec<(Time, u64, u64)>,
    /// When the last file or capture ended, unless it has been opened again.
    pub finished_at: Option<Duration>,
}

impl Ingested {
    fn note_fed(&mut self, until: Time) {
        self.fed_until = self.fed_until.max(until);
    }
}

/// What every user's process starts with.
#[derive(Clone)]
pub struct ClientEnv {
    pub scenario: Arc<Scenario>,
    pub record: Arc<Mutex<Record>>,
    pub name: Address,
    pub nonce: u64,
    pub started: Duration,
}

impl ClientEnv {
    pub fn seeds(&self) -> Vec<Address> {
        self.scenario.charter.founders.iter().map(|keeper| keeper.address.clone()).collect()
    }

    fn time(&self, now: Now) -> Duration {
        self.started + now.uptime
    }

    fn true_wall(&self, now: Now) -> Time {
        self.scenario.wall(self.time(now))
    }

    fn tell(&self, now: Now, news: String) {
        self.record.lock().story.push((self.time(now), format!("{}: {news}", self.name)));
    }

    /// The journal must have all batches that were confirmed `before` an ingress asked it.
    fn confirm_batches(&self, now: Now, source: usize, batches: Option<u64>, before: u64) {
        if let Some(batches) = batches.filter(|batches| *batches < before) {
            self.complain(
                now,
                Promise::AppliedOnce,
                format!("of {before} batches, {batches} are left"),
            );
        }
        let ingested = &mut self.record.lock().sources[source];
        if let Some(batches) = batches.filter(|batches| *batches > ingested.confirmed_batches) {
            ingested.confirmed_batches = batches;
            ingested.heard.push((self.true_wall(now), self.nonce, batches));
        }
    }

    fn complain(&self, now: Now, promise: Promise, detail: String) {
        let detail = format!("{} at {:.3?}: {detail}", self.name, self.time(now));
        self.record.lock().violations.push(Violation { promise, detail });
    }
}
