//! All incidents, kept up to date as alerts, tallies and decisions come.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use seine_model::{Addr, Alert, SECOND, Time, Way};
use serde::{Deserialize, Serialize};

use crate::decision::MAX_SILENCES;
use crate::record::{Part, Record, attempts, is_proof, key_of};
use crate::records::Records;
use crate::timeline::Timeline;
use crate::{Actor, Attempts, Decision, Id, Refusal, Silence};

/// Forged sources can make actors without end.
const MAX_INCIDENTS: usize = 500_000;
/// So many of the actors that were proved last outstay all others, since the block list names them.
const MAX_PROVED: usize = 400_000;
const DAY: Time = 24 * 3600 * SECOND;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Incidents {
    pub(crate) records: Records,
    /// The clients that an alert has called ours: whether one has proved them, and the last one's time.
    pub(crate) ours: Arc<BTreeMap<Addr, (bool, Time)>>,
    /// The backup that it came from had dropped the alerts before this.
    pub(crate) restored_alerts_since: Time,
    pub(crate) timeline: Timeline,
    /// Oldest first.
    pub(crate) silences: Vec<Silence>,
    /// The last ones, which a late copy of their request must not bring back.
    pub(crate) removed: VecDeque<Id>,
}

impl Incidents {
    /// About what the view takes after so many alerts, if each named another actor.
    pub fn most_memory_bytes(alerts: u64) -> u64 {
        let each = 2 * size_of::<(Id, Record)>() + size_of::<Part>() + 48;
        alerts.min(MAX_INCIDENTS as u64) * each as u64
    }

    pub fn add_alert(&mut self, alert: &Alert, saved_at: Time) {
        if self.records.len() >= MAX_INCIDENTS {
            self.drop_least();
        }
        let (actor, zone) = (Actor::of(alert), alert.endpoints.zone);
        let record = self.records.get_or_insert(actor.id(zone), || Record::new(actor, zone));
        let may_have_had = |part: &Part| {
            let has_forgotten = (part.keys.len() as u64) < part.alerts;
            part.rule == alert.rule && has_forgotten && part.tally.backup_spans(alert.time)
        };
        if alert.time < self.restored_alerts_since && record.parts.iter().any(may_have_had) {
            return;
        }
        record.add_alert(alert, saved_at, |actor, part| {
            self.silences.iter().any(|it| it.expires_at() > saved_at && it.covers(actor, part))
        });
        self.timeline.add(alert);
        if matches!(alert.way(), Some(Way::Outbound | Way::Internal)) {
            self.note_ours(alert.endpoints.client, (is_proof(alert), alert.time));
        }
    }

    /// Whether this key is known to have been saved before the backup that the view came from.
    pub fn had_before_restore(&self, alert: &Alert) -> bool {
        let record = self.records.get(Actor::of(alert).id(alert.endpoints.zone));
        record.iter().flat_map(|record| &record.parts).any(|part| {
            part.rule == alert.rule
                && part.tally.backup_spans(alert.time)
                && part.keys.contains(&key_of(alert))
        })
    }

    pub(crate) fn note_ours(&mut self, address: Addr, worth: (bool, Time)) {
        let ours = Arc::make_mut(&mut self.ours);
        if ours.len() >= MAX_INCIDENTS {
            let ranked = ours.iter().map(|(address, worth)| (*worth, *address)).collect();
            least_tenth(ranked).for_each(|address| _ = ours.remove(&address));
        }
        ours.entry(address).and_modify(|known| *known = worth.max(*known)).or_insert(worth);
    }

    /// It must follow the alert that named its actor.
    pub fn add_attempts(&mut self, tally: &Attempts) {
        self.records.get_mut(tally.actor).into_iter().for_each(|it| it.add_attempts(tally));
    }

    /// Drops a tenth: those of the earliest days, and the mildest and lightest of a day.
    fn drop_least(&mut self) {
        let rank = |(id, Record { parts, .. }): (Id, &Record)| {
            let proved_at = parts.iter().flat_map(|part| &part.proof).map(|it| it.saved_at).max();
            let day = parts.iter().map(|part| part.last_seen / DAY).max();
            ((proved_at, day, parts.iter().map(|part| !part.severity).max(), attempts(parts)), id)
        };
        let mut ranked = Vec::from_iter(self.records.after(None).map(rank));
        for ((proved_at, ..), _) in ranked.select_nth_unstable(MAX_INCIDENTS - MAX_PROVED).0 {
            *proved_at = None;
        }
        least_tenth(ranked).for_each(|id| self.records.remove(id));
    }

    /// A decision that was taken passes again. `wall` is the wall-clock time.
    pub fn check(&self, decision: &Decision, wall: Time) -> Result<(), Refusal> {
        let is_known =
            |id| self.removed.contains(id) || self.silences.iter().any(|it| it.id == *id);
        match decision {
            Decision::Handle(id) | Decision::Reopen(id) if self.records.get(*id).is_none() => {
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
        let mut mark = |id, is_handled| {
            self.records.get_mut(id).into_iter().for_each(|it| it.set_handled(is_handled))
        };
        match decision {
            Decision::Handle(id) => mark(id, true),
            Decision::Reopen(id) => mark(id, false),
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

fn least_tenth<W: Ord, K: Ord>(mut ranked: Vec<(W, K)>) -> impl Iterator<Item = K> {
    ranked.select_nth_unstable(MAX_INCIDENTS / 10);
    ranked.into_iter().take(MAX_INCIDENTS / 10).map(|(_, key)| key)
}
