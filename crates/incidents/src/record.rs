//! What is kept of one actor. Its size does not grow with its alerts.

use std::cmp::Ordering;

use seine_model::{Addr, Alert, SECOND, Time, Way};
use serde::{Deserialize, Serialize};

use crate::actor::digest;
use crate::{Actor, Attempts};

/// An actor that has been quiet for this long has stopped.
pub const QUIET: Time = 15 * 60 * SECOND;

#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    pub actor: Actor,
    pub zone: u32,
    pub parts: Vec<Part>,
    pub mark: Mark,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Mark {
    Open,
    Handled {
        attempts: u64,
    },
    /// It was handled, and has got worse.
    Returned,
}

/// What one rule says of the actor. A silence covers a part whole, or not at all.
#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    pub rule: String,
    /// Rules of one category and IP protocol count the same attempts.
    family: u16,
    pub severity: u8,
    pub alerts: u64,
    /// The alerts in each of [`Way::ALL`].
    pub ways: [u32; 4],
    pub first_seen: Time,
    pub last_seen: Time,
    /// The lowest and the highest of its alerts' servers.
    pub servers: [Addr; 2],
    /// The packet time of the last alert that proved its client's address, and when that was saved.
    pub proof: Option<(Time, Time)>,
    window_since: Time,
    in_window: u64,
    before_window: u64,
}

impl Record {
    pub fn new(actor: Actor, zone: u32) -> Self {
        Self { actor, zone, parts: Vec::new(), mark: Mark::Open }
    }

    pub fn add_alert(&mut self, alert: &Alert, saved_at: Time) {
        let known = self.parts.iter().position(|part| part.rule == alert.rule);
        let had_stopped =
            self.parts.iter().all(|it| alert.time.saturating_sub(it.last_seen) > QUIET);
        if had_stopped || known.is_none_or(|at| alert.severity < self.parts[at].severity) {
            self.worsen();
        }
        let at = known.unwrap_or_else(|| {
            let part = Part::new(alert);
            let at = self.parts.partition_point(|other| other.family <= part.family);
            self.parts.reserve_exact(1);
            self.parts.insert(at, part);
            at
        });
        self.parts[at].add(alert, saved_at);
    }

    pub fn add_attempts(&mut self, tally: &Attempts) {
        let Some(part) = self.parts.iter_mut().find(|part| part.rule == tally.rule) else { return };
        match tally.since.cmp(&part.window_since) {
            Ordering::Less => {}
            Ordering::Equal => part.in_window = part.in_window.max(tally.count),
            Ordering::Greater => {
                part.before_window = part.before_window.saturating_add(part.in_window);
                (part.window_since, part.in_window) = (tally.since, tally.count);
            }
        }
        part.last_seen = part.last_seen.max(tally.latest);
        if let Mark::Handled { attempts: then } = self.mark
            && attempts(&self.parts) > then.saturating_add(then / 2)
        {
            self.worsen();
        }
    }

    fn worsen(&mut self) {
        if self.mark != Mark::Open {
            self.mark = Mark::Returned;
        }
    }
}

/// The most that a rule has counted, summed over families. Those of one family must come together.
pub fn attempts<'a>(parts: impl IntoIterator<Item = &'a Part>) -> u64 {
    let (mut others, mut most, mut family) = (0_u64, 0, None);
    for part in parts {
        if family.replace(part.family) != family {
            others = others.saturating_add(std::mem::take(&mut most));
        }
        most = part.before_window.saturating_add(part.in_window).max(part.alerts).max(most);
    }
    others.saturating_add(most)
}

/// That of most alerts.
pub fn way(parts: &[&Part]) -> Option<Way> {
    let alerts = |way: &Way| parts.iter().map(|it| u64::from(it.ways[*way as usize])).sum::<u64>();
    Way::ALL.into_iter().max_by_key(alerts).filter(|way| alerts(way) > 0)
}

impl Part {
    fn new(alert: &Alert) -> Self {
        let began = alert.shows("first_seen").and_then(|time| time.parse::<jiff::Timestamp>().ok());
        let began = began.and_then(|time| Time::try_from(time.as_nanosecond()).ok());
        Self {
            rule: alert.rule.clone(),
            family: digest(&(&alert.category, alert.endpoints.proto)) as u16,
            severity: alert.severity,
            alerts: 0,
            ways: [0; 4],
            first_seen: began.filter(|&time| time > 0).unwrap_or(alert.time),
            last_seen: alert.time,
            servers: [alert.endpoints.server; 2],
            proof: None,
            window_since: 0,
            in_window: 0,
            before_window: 0,
        }
    }

    fn add(&mut self, alert: &Alert, saved_at: Time) {
        let ([lowest, highest], server) = (self.servers, alert.endpoints.server);
        self.alerts += 1;
        self.severity = self.severity.min(alert.severity);
        self.first_seen = self.first_seen.min(alert.time);
        self.last_seen = self.last_seen.max(alert.time);
        self.servers = [lowest.min(server), highest.max(server)];
        if let Some(way) = alert.way() {
            self.ways[way as usize] = self.ways[way as usize].saturating_add(1);
        }
        if alert.shows("spoofable") == Some("false") {
            self.proof = self.proof.max(Some((alert.time, saved_at)));
        }
    }
}
