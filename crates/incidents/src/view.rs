//! All incidents, kept up to date as alerts, tallies and decisions come.

use std::collections::{BTreeMap, VecDeque};

use seine_model::{Alert, SECOND, Time};
use serde::{Deserialize, Serialize};

use crate::decision::MAX_SILENCES;
use crate::record::{Mark, Part, Record, attempts};
use crate::timeline::Timeline;
use crate::{Actor, Attempts, Decision, Id, Refusal, Silence};

/// Forged sources can make actors without end.
const MAX_INCIDENTS: usize = 500_000;
const DAY: Time = 24 * 3600 * SECOND;

#[derive(Default, Serialize, Deserialize)]
pub struct Incidents {
    pub(crate) records: BTreeMap<Id, Record>,
    pub(crate) timeline: Timeline,
    /// Oldest first.
    pub(crate) silences: Vec<Silence>,
    /// The last ones, which a late copy of their request must not bring back.
    pub(crate) removed: VecDeque<Id>,
}

impl Incidents {
    /// About what the view takes after so many alerts, if each named another actor.
    pub fn most_memory_bytes(alerts: u64) -> u64 {
        let each = 2 * size_of::<(Id, Record)>() + size_of::<Part>() + 32;
        alerts.min(MAX_INCIDENTS as u64) * each as u64
    }

    pub fn add_alert(&mut self, alert: &Alert, saved_at: Time) {
        if self.records.len() >= MAX_INCIDENTS {
            self.drop_least();
        }
        let (actor, zone) = (Actor::of(alert), alert.endpoints.zone);
        let record = self.records.entry(actor.id(zone)).or_insert_with(|| Record::new(actor, zone));
        record.add_alert(alert, saved_at);
        self.timeline.add(alert);
    }

    /// It must follow the alert that named its actor.
    pub fn add_attempts(&mut self, tally: &Attempts) {
        self.records.entry(tally.actor).and_modify(|record| record.add_attempts(tally));
    }

    /// Drops a tenth: those of the earliest days, and the mildest and lightest of a day.
    fn drop_least(&mut self) {
        let worth = |Record { parts, .. }: &Record| {
            let day = parts.iter().map(|part| part.last_seen / DAY).max();
            (day, parts.iter().map(|part| !part.severity).max(), attempts(parts))
        };
        let mut ranked = Vec::from_iter(self.records.iter().map(|(id, it)| (worth(it), *id)));
        for (_, id) in ranked.select_nth_unstable(MAX_INCIDENTS / 10).0 {
            self.records.remove(id);
        }
    }

    /// A decision that was taken passes again. `wall` is the wall-clock time.
    pub fn check(&self, decision: &Decision, wall: Time) -> Result<(), Refusal> {
        let is_known =
            |id| self.removed.contains(id) || self.silences.iter().any(|it| it.id == *id);
        match decision {
            Decision::Handle(id) | Decision::Reopen(id) if !self.records.contains_key(id) => {
                Err(Refusal::NoIncident(*id))
            }
            Decision::Unsilence(id) if !is_known(id) => Err(Refusal::NoSilence(*id)),
            Decision::Silence(silence) if !is_known(&silence.id) => {
                let has_room = self.silences(wall).len() < MAX_SILENCES;
                silence.check().and(has_room.then_some(()).ok_or(Refusal::TooManySilences))
            }
            _ => Ok(()),
        }
    }

    pub fn decide(&mut self, decision: Decision, wall: Time) {
        let mut mark = |id, mark: fn(&Record) -> Mark| {
            self.records.entry(id).and_modify(|record| record.mark = mark(record));
        };
        match decision {
            Decision::Handle(id) => mark(id, |it| Mark::Handled { attempts: attempts(&it.parts) }),
            Decision::Reopen(id) => mark(id, |_| Mark::Open),
            Decision::Silence(new) => {
                if !self.removed.contains(&new.id) && self.silences.iter().all(|it| it.id != new.id)
                {
                    self.silences.retain(|silence| silence.expires_at() > wall);
                    self.silences.push(Silence { added_at: wall, ..*new });
                }
            }
            Decision::Unsilence(id) => {
                self.removed.extend(self.silences.extract_if(.., |it| it.id == id).map(|_| id));
                self.removed.drain(..self.removed.len().saturating_sub(MAX_SILENCES));
            }
        }
    }

    /// Those in force at this wall-clock time.
    pub fn silences(&self, wall: Time) -> Vec<&Silence> {
        self.silences.iter().filter(|silence| silence.expires_at() > wall).collect()
    }
}
