//! Incidents as they are asked for and shown.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use seine_model::{Alert, Hosts, Time, Way};
use serde::{Deserialize, Serialize};

use crate::decision::Silences;
use crate::record::{Mark, Part, QUIET, Record, attempts, way};
use crate::{Actor, Id, Incidents, Plot};

#[derive(Clone, Copy, Debug, Default)]
pub struct Clocks {
    /// How far the detector has come.
    pub packet: Time,
    pub wall: Time,
}

/// An incident must pass every part that is given.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Selection {
    pub id: Option<Id>,
    pub source: Option<Hosts>,
    /// It was last seen at or after this time.
    pub since: Option<Time>,
    pub direction: Option<Way>,
    /// This or worse; 1 is the worst.
    pub severity: Option<u8>,
    pub handled: Option<bool>,
    /// Only so many of the heaviest.
    pub top: Option<usize>,
    /// The last one of the page before. Pages go by id, since weights change between them.
    pub after: Option<Id>,
    pub page_entries: Option<usize>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Listing {
    /// In the order of their ids.
    pub incidents: Vec<Incident>,
    /// How many pass the selection, on all pages, and how many of those have severity 1.
    pub total: u64,
    pub severe: u64,
    /// All alerts of that time and direction, silenced or not.
    pub plot: Plot,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incident {
    pub id: Id,
    pub actor: Actor,
    pub zone: u32,
    pub direction: Option<Way>,
    pub first_seen: Time,
    pub last_seen: Time,
    pub active: bool,
    pub handled: bool,
    /// It was handled, and has got worse.
    pub returned: bool,
    pub severity: u8,
    pub rules: Vec<String>,
    /// The saved ones.
    pub alerts: u64,
    pub provisional_alerts: u64,
    pub attempts: u64,
}

impl Incidents {
    /// `provisional` alerts count for this answer only.
    pub fn list<'a>(
        &self,
        selection: &Selection,
        now: Clocks,
        provisional: impl IntoIterator<Item = &'a Alert>,
    ) -> Listing {
        let (amended, silences) =
            (self.amended_by(provisional), Silences::new(self.silences(now.wall)));
        let unamended = self.records.iter().filter(|(id, _)| !amended.contains_key(id));
        let (mut listing, mut ranked, mut parts) = (Listing::default(), Vec::new(), Vec::new());
        for (&id, record) in unamended.chain(&amended).filter(|(id, it)| selection.wants(**id, it))
        {
            silences.sift(record, &mut parts);
            if selection.wants_parts(&parts) {
                listing.total += 1;
                listing.severe += u64::from(parts.iter().any(|part| part.severity == 1));
                let rank = (Reverse(attempts(parts.iter().copied())), id);
                ranked.push((rank, record));
            }
        }
        if let Some(top) = selection.top.filter(|&top| top < ranked.len()) {
            ranked.select_nth_unstable_by_key(top, |(rank, _)| *rank);
            ranked.truncate(top);
        }
        ranked.retain(|((_, id), _)| Some(*id) > selection.after);
        ranked.sort_by_key(|((_, id), _)| *id);
        ranked.truncate(selection.page_entries.unwrap_or(usize::MAX));
        for ((_, id), record) in ranked {
            parts.clear();
            self.records.get(&id).into_iter().for_each(|it| silences.sift(it, &mut parts));
            let saved = alerts(&parts);
            silences.sift(record, &mut parts);
            listing.incidents.push(Incident::new(id, record, &parts, saved, now.packet));
        }
        let since = selection.since.unwrap_or(0);
        Listing { plot: self.timeline.plot(since, now.packet, selection.direction), ..listing }
    }

    fn amended_by<'a>(&self, alerts: impl IntoIterator<Item = &'a Alert>) -> BTreeMap<Id, Record> {
        let mut amended = BTreeMap::new();
        for alert in alerts {
            let (actor, zone) = (Actor::of(alert), alert.endpoints.zone);
            let id = actor.id(zone);
            let saved =
                || self.records.get(&id).cloned().unwrap_or_else(|| Record::new(actor, zone));
            amended.entry(id).or_insert_with(saved).add_alert(alert, 0);
        }
        amended
    }
}

fn alerts(parts: &[&Part]) -> u64 {
    parts.iter().map(|part| part.alerts).sum()
}

impl Selection {
    fn wants(&self, id: Id, record: &Record) -> bool {
        let is_source =
            |source: Hosts| matches!(&record.actor, Actor::Hosts(it) if source.finds(it));
        self.id.is_none_or(|wanted| wanted == id)
            && self.source.is_none_or(is_source)
            && self.handled.is_none_or(|it| it == matches!(record.mark, Mark::Handled { .. }))
    }

    fn wants_parts(&self, parts: &[&Part]) -> bool {
        parts.iter().any(|part| part.last_seen >= self.since.unwrap_or(0))
            && self.severity.is_none_or(|least| parts.iter().any(|part| part.severity <= least))
            && self.direction.is_none_or(|wanted| way(parts) == Some(wanted))
    }
}

impl Incident {
    /// The heaviest sorts first.
    pub fn rank(&self) -> impl Ord + use<> {
        (Reverse(self.attempts), self.id)
    }

    fn new(id: Id, record: &Record, parts: &[&Part], saved: u64, now: Time) -> Self {
        let last_seen = parts.iter().map(|part| part.last_seen).max().unwrap_or(0);
        let mut rules = Vec::from_iter(parts.iter().map(|part| part.rule.clone()));
        rules.sort();
        Self {
            id,
            actor: record.actor.clone(),
            zone: record.zone,
            direction: way(parts),
            first_seen: parts.iter().map(|part| part.first_seen).min().unwrap_or(0),
            last_seen,
            active: now.saturating_sub(last_seen) <= QUIET,
            handled: matches!(record.mark, Mark::Handled { .. }),
            returned: record.mark == Mark::Returned,
            severity: parts.iter().map(|part| part.severity).min().unwrap_or(0),
            rules,
            alerts: saved,
            provisional_alerts: alerts(parts).saturating_sub(saved),
            attempts: attempts(parts.iter().copied()),
        }
    }
}
