//! All incidents, kept up to date as alerts, tallies and decisions come.

use std::collections::{BinaryHeap, VecDeque};

use seine_model::{Alert, Endpoints, SECOND, Time};
use serde::{Deserialize, Serialize};

use crate::decision::MAX_SILENCES;
use crate::ours::Ours;
use crate::record::{FROM_US, Record, attempts, is_proof};
use crate::records::Records;
use crate::saved_keys::SavedKeys;
use crate::timeline::Timeline;
use crate::{Attempts, Decision, Id, Note, Refusal, Side, Silence};

/// Forged sources can make actors without end.
pub(crate) const MAX_INCIDENTS: usize = 500_000;
/// So many of the actors that were proved last outstay all others, since the block list names them.
const MAX_PROVED: usize = 400_000;
/// A record, its address among ours, and their copies in snapshots.
const MOST_BYTES_EACH: u64 = 200;
const USUAL_KEYS: u64 = 2_000_000;
const DAY: Time = 24 * 3600 * SECOND;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Incidents {
    pub(crate) records: Records,
    pub(crate) ours: Ours,
    pub(crate) keys: SavedKeys,
    pub(crate) timeline: Timeline,
    /// Oldest first.
    pub(crate) silences: Vec<Silence>,
    /// The last ones, which a late copy of their request must not bring back.
    pub(crate) removed: VecDeque<Id>,
}

impl Incidents {
    /// About what the view takes after so many alerts, if each named another actor.
    pub fn most_memory_bytes(alerts: u64) -> u64 {
        alerts.min(MAX_INCIDENTS as u64) * MOST_BYTES_EACH + alerts.min(USUAL_KEYS) * 8
    }

    /// What its incidents take now, with their copies in snapshots.
    pub fn memory_bytes(&self) -> u64 {
        self.records.len() as u64 * MOST_BYTES_EACH
    }

    pub fn add_alert(&mut self, alert: &Alert, saved_at: Time) {
        let Endpoints { client, server, zone, .. } = alert.endpoints;
        for (side, actor) in Side::of(alert) {
            let id = actor.id(zone);
            self.records.prefetch(id);
            let ours = match side {
                Side::Attacker => alert.way().filter(|way| FROM_US.contains(way)).map(|_| client),
                Side::Victim => Some(server),
            };
            ours.into_iter().for_each(|it| self.ours.note(it, is_proof(alert), alert.time));
            if self.records.len() >= MAX_INCIDENTS {
                self.drop_least();
            }
            let mut record = self.records.get(id).unwrap_or_else(|| Record::new(actor, zone));
            record.add_alert((alert, side), saved_at, |actor, part| {
                self.silences.iter().any(|it| it.expires_at() > saved_at && it.covers(actor, part))
            });
            self.records.put(id, record);
        }
        self.keys.add(alert);
        self.timeline.add(alert);
    }

    /// Whether a backup that it came from had that alert's key, in a window that was still open.
    pub fn had_before_restore(&self, alert: &Alert) -> bool {
        self.keys.has_inherited(alert)
    }

    /// It must follow the alert that named its actor.
    pub fn add_attempts(&mut self, tally: &Attempts) {
        self.records.edit(tally.actor, |it| it.add_attempts(tally));
    }

    /// Drops a tenth: those of the earliest days, and the mildest and lightest of a day.
    fn drop_least(&mut self) {
        let rank = |(id, Record { parts, .. })| {
            let proofs = parts.iter().flat_map(|part| &part.proof);
            let proved_at = proofs.map(|it| it.saved_at.saturating_add(1)).max().unwrap_or(0);
            let day = parts.iter().map(|part| part.last_seen / DAY).max().unwrap_or(0) as u32;
            ((proved_at, day, parts.iter().map(|part| !part.severity).max(), attempts(&parts)), id)
        };
        let mut ranked = least(MAX_INCIDENTS - MAX_PROVED, self.records.after(None).map(rank));
        ranked.iter_mut().for_each(|((proved_at, ..), _)| *proved_at = 0);
        least_tenth(ranked).into_iter().for_each(|id| self.records.remove(id));
    }

    /// A decision that was taken passes again. `wall` is the wall-clock time.
    pub fn check(&self, decision: &Decision, wall: Time) -> Result<(), Refusal> {
        let is_known =
            |id| self.removed.contains(id) || self.silences.iter().any(|it| it.id == *id);
        match decision {
            Decision::Handle(id) | Decision::HandleWith(id, _) | Decision::Reopen(id)
                if self.records.get(*id).is_none() =>
            {
                Err(Refusal::NoIncident(*id))
            }
            Decision::HandleWith(_, note) => note.check(),
            Decision::Unsilence(id) if !is_known(id) => Err(Refusal::NoSilence(*id)),
            Decision::Silence(silence) if !is_known(&silence.id) => {
                let has_room = self.silences(wall).len() < MAX_SILENCES;
                silence.check().and(has_room.then_some(()).ok_or(Refusal::TooManySilences))
            }
            _ => Ok(()),
        }
    }

    pub fn decide(&mut self, decision: Decision, wall: Time) {
        let mut mark =
            |id, is_handled, note| self.records.edit(id, |it| it.set_handled(is_handled, note));
        match decision {
            Decision::Handle(id) => mark(id, true, None),
            Decision::HandleWith(id, note) => {
                mark(id, true, Some(Note { at: wall, ..*note }.into()))
            }
            Decision::Reopen(id) => mark(id, false, None),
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

pub(crate) fn least_tenth<W: Ord, K: Ord>(ranked: impl IntoIterator<Item = (W, K)>) -> Vec<K> {
    least(MAX_INCIDENTS / 10, ranked).into_iter().map(|(_, key)| key).collect()
}

/// It never holds more than so many.
fn least<T: Ord>(count: usize, all: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut least = BinaryHeap::with_capacity(count);
    for item in all {
        if least.len() < count {
            least.push(item);
        } else if let Some(mut greatest) = least.peek_mut().filter(|it| item < **it) {
            *greatest = item;
        }
    }
    least.into_vec()
}
