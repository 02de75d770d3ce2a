//! Which alerts a reader wants. The command line, the API and the console all search with this.

mod mark;
mod term;

use std::ops::Range;

use seine_model::{Alert, Hosts, PortBlock, Time, Way};
use serde::{Deserialize, Serialize};

pub use self::mark::{LogMark, Origin};
pub use self::term::{Subject, read_hosts};
pub use self::term::{Term, Word, ends, for_each_term};

/// An alert must pass every part that is given.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Filter {
    /// Any one of these.
    pub rules: Vec<String>,
    pub subject: Subject,
    pub client: Option<Hosts>,
    pub server: Option<Hosts>,
    /// At either end. A client behind a port block is at each port of its block.
    pub port: Option<PortBlock>,
    pub direction: Option<Way>,
    /// This or worse; 1 is the worst.
    pub severity: Option<u8>,
    pub since: Option<Time>,
    /// Exclusive.
    pub until: Option<Time>,
}

impl Filter {
    pub fn passes(&self, alert: &Alert) -> bool {
        let ends = ends(alert);
        let is_at = |port| ends.iter().flat_map(|end| end.ports).any(|it| it.overlaps(port));
        let mut wanted = [self.client, self.server].into_iter().zip(&ends);
        self.passes_kind(&alert.rule, alert.severity, alert.way())
            && wanted.all(|(hosts, end)| hosts.is_none_or(|hosts| hosts.finds(end)))
            && self.port.is_none_or(is_at)
            && self.passes_time(alert.time)
            && self.subject.is_in(alert)
    }

    /// Whether it asks for more than an alert's kind and time.
    pub fn looks_inside(&self) -> bool {
        self.subject.words().next().is_some()
            || self.client.or(self.server).is_some()
            || self.port.is_some()
    }

    pub fn passes_kind(&self, rule: &str, severity: u8, way: Option<Way>) -> bool {
        (self.rules.is_empty() || self.rules.iter().any(|wanted| wanted == rule))
            && self.severity.is_none_or(|least| severity <= least)
            && self.direction.is_none_or(|wanted| way == Some(wanted))
    }

    pub fn passes_time(&self, time: Time) -> bool {
        self.since.is_none_or(|since| since <= time) && self.until.is_none_or(|until| time < until)
    }
}

/// What is wanted of the alerts that pass.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Want {
    /// In log order. The log holds this search back while it has nothing at these offsets.
    OldestFirst,
    NewestFirst,
    /// Only how many each rule has, from the newest back.
    Counts,
}

/// A question to the alert log. Each answer settles some of its offsets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Search {
    pub filter: Filter,
    pub offsets: Range<u64>,
    pub want: Want,
    /// An alert that the log is known to have held. A log without it is not searched.
    pub seen: Option<LogMark>,
}

impl Search {
    /// Every alert from this offset on.
    pub fn all_from(offset: u64) -> Self {
        let (filter, seen) = Default::default();
        Self { filter, offsets: offset..u64::MAX, want: Want::OldestFirst, seen }
    }
}
