//! Incidents as they are asked for and shown.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Bound;

use seine_model::{Alert, Hosts, Time, Way};
use serde::{Deserialize, Serialize};

use crate::decision::Silences;
use crate::record::{Mark, Part, QUIET, Record, attempts, is_broken_into, is_ours, is_victim, way};
use crate::{Actor, Id, Incidents, Note, Plot, Side};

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
    /// It is, or is not, a host of the operator's.
    pub ours: Option<bool>,
    /// Hosts that were broken into count as heavier than all others.
    pub victims_first: bool,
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
    /// How many pass the selection, on all pages, and how many of those have severity 1. Only the
    /// first page tells.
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
    /// Of its mark, also once it has returned.
    pub note: Option<Box<Note>>,
    pub ours: bool,
    pub broken_into: bool,
    /// Its only break-ins are some that anybody could have made up.
    pub maybe_broken_into: bool,
    /// A handshake has shown that the client of one of its own alerts did that from its address.
    pub proved: bool,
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
        let mut lister = Lister::new(self, selection.clone(), now);
        provisional.into_iter().for_each(|alert| lister.amend(self, alert));
        while lister.step(self) {}
        lister.finish(self)
    }
}

/// The heaviest sorts first.
pub type Rank = (Reverse<(bool, u64)>, Id);

/// Makes a listing in short steps, between which the view may change.
pub struct Lister {
    selection: Selection,
    now: Clocks,
    silences: Silences,
    amended: BTreeMap<Id, Record>,
    passed: Option<Id>,
    /// Those that pass the selection, in the order of their ids.
    ranked: Vec<Rank>,
    severe: u64,
}

impl Lister {
    pub fn new(view: &Incidents, selection: Selection, now: Clocks) -> Self {
        let before_id = selection.id.and_then(|id| id.0.checked_sub(1)).map(Id);
        let passed = selection.after.filter(|_| selection.top.is_none()).max(before_id);
        let silences = Silences::new(view.silences(now.wall));
        let (amended, ranked, severe) = Default::default();
        Self { selection, now, silences, amended, passed, ranked, severe }
    }

    /// Takes a provisional alert, before the first step.
    pub fn amend(&mut self, view: &Incidents, alert: &Alert) {
        let zone = alert.endpoints.zone;
        for (side, actor) in Side::of(alert) {
            let id = actor.id(zone);
            let saved = || view.records.get(id).unwrap_or_else(|| Record::new(actor, zone));
            let record = self.amended.entry(id).or_insert_with(saved);
            record.add_alert((alert, side), 0, |actor, part| self.silences.cover(actor, part));
        }
    }

    /// Returns whether there is more to do.
    pub fn step(&mut self, view: &Incidents) -> bool {
        let Self { selection, silences, amended, passed, ranked, severe, .. } = self;
        let mut saved = view.records.after(*passed).peekable();
        let rest = (passed.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let mut amended = amended.range(rest).map(|(id, it)| (*id, it.clone())).peekable();
        let needs_all = selection.after.is_none() || selection.top.is_some();
        let enough = selection.page_entries.filter(|_| !needs_all);
        for _ in 0..silences.records_per_step() {
            let next = amended.next_if(|(id, _)| saved.peek().is_none_or(|(other, _)| id <= other));
            let Some((id, record)) = next.or_else(|| saved.next()) else { return false };
            if selection.id.is_some_and(|wanted| wanted < id) || Some(ranked.len()) == enough {
                return false;
            }
            saved.next_if(|(other, _)| *other == id);
            *passed = Some(id);
            let parts = silences.sift(&record);
            if selection.wants(&record, &parts) {
                *severe += u64::from(parts.iter().any(|part| part.severity == 1));
                let parts = parts.iter().copied();
                ranked.push(selection.rank_by(id, is_broken_into(parts.clone()), attempts(parts)));
            }
        }
        true
    }

    pub fn finish(self, view: &Incidents) -> Listing {
        let Self { selection, now, silences, amended, mut ranked, severe, .. } = self;
        let total = ranked.len() as u64;
        if let Some(top) = selection.top.filter(|&top| top < ranked.len()) {
            let first_left_out = *ranked.clone().select_nth_unstable(top).1;
            ranked.retain(|rank| *rank < first_left_out);
        }
        let show = |id| {
            let saved = view.records.get(id);
            let saved_alerts = saved.as_ref().map_or(0, |it| alerts(&silences.sift(it)));
            let record = amended.get(&id).or(saved.as_ref())?;
            let parts = silences.sift(record);
            let is_wanted = selection.wants(record, &parts);
            is_wanted.then(|| Incident::new(id, record, &parts, saved_alerts, now.packet))
        };
        let rest = ranked.into_iter().map(|(_, id)| id).filter(|id| Some(*id) > selection.after);
        let page = rest.filter_map(show).take(selection.page_entries.unwrap_or(usize::MAX));
        let since = selection.since.unwrap_or(0);
        let plot = view.timeline.plot(since, now.packet, selection.direction);
        Listing { incidents: page.collect(), total, severe, plot }
    }
}

fn alerts(parts: &[&Part]) -> u64 {
    parts.iter().map(|part| part.alerts).sum()
}

impl Selection {
    pub fn rank(&self, incident: &Incident) -> Rank {
        self.rank_by(incident.id, incident.broken_into, incident.attempts)
    }

    fn rank_by(&self, id: Id, is_broken_into: bool, attempts: u64) -> Rank {
        (Reverse((self.victims_first && is_broken_into, attempts)), id)
    }

    fn wants(&self, record: &Record, parts: &[&Part]) -> bool {
        let is_source =
            |source: Hosts| matches!(&record.actor, Actor::Hosts(it) if source.finds(it));
        self.source.is_none_or(is_source)
            && self.handled.is_none_or(|it| it == (record.mark(parts) == Mark::Handled))
            && parts.iter().any(|part| part.last_seen >= self.since.unwrap_or(0))
            && self.severity.is_none_or(|least| parts.iter().any(|part| part.severity <= least))
            && self.ours.is_none_or(|wanted| wanted == is_ours(&record.actor, parts))
            && self.direction.is_none_or(|wanted| way(parts) == Some(wanted))
    }
}

impl Incident {
    pub fn rank(&self) -> Rank {
        Selection::default().rank(self)
    }

    fn new(id: Id, record: &Record, parts: &[&Part], saved: u64, now: Time) -> Self {
        let last_seen = parts.iter().map(|part| part.last_seen).max().unwrap_or(0);
        let mut rules = Vec::from_iter(parts.iter().map(|part| part.rule.clone()));
        rules.sort();
        rules.dedup();
        let broken_into = is_broken_into(parts.iter().copied());
        Self {
            id,
            actor: record.actor.clone(),
            zone: record.zone,
            direction: way(parts),
            first_seen: parts.iter().map(|part| part.first_seen).min().unwrap_or(0),
            last_seen,
            active: now.max(record.restored_at).saturating_sub(last_seen) <= QUIET,
            handled: record.mark(parts) == Mark::Handled,
            returned: record.mark(parts) == Mark::Returned,
            note: record.note.clone(),
            ours: is_ours(&record.actor, parts),
            broken_into,
            proved: parts.iter().any(|it| it.side == Side::Attacker && it.proof.is_some()),
            maybe_broken_into: !broken_into && is_victim(parts.iter().copied()),
            severity: parts.iter().map(|part| part.severity).min().unwrap_or(0),
            rules,
            alerts: saved,
            provisional_alerts: alerts(parts).saturating_sub(saved),
            attempts: attempts(parts.iter().copied()),
        }
    }
}
