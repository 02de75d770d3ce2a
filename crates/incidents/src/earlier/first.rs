//! The view and its pieces as their first format stored them. No field here may ever change.

use std::collections::BTreeMap;

use seine_model::{Addr, Time};
use serde::Deserialize;

use crate::pieces::Content;
use crate::record::{self, FROM_US, Proof, attempts};
use crate::tally::Tally;
use crate::timeline::Timeline;
use crate::{Actor, Id, Side, Silence};

#[derive(Deserialize)]
pub struct Incidents {
    records: BTreeMap<Id, Record>,
    timeline: Timeline,
    silences: Vec<Silence>,
    removed: Vec<Id>,
}

#[derive(Deserialize)]
pub enum Piece {
    Head(Incidents),
    Records(Incidents),
}

#[derive(Deserialize)]
struct Record {
    actor: Actor,
    zone: u32,
    parts: Vec<Part>,
    mark: Mark,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
enum Mark {
    Open,
    Handled { attempts: u64 },
    Returned,
}

#[derive(Deserialize)]
struct Part {
    rule: String,
    family: u16,
    severity: u8,
    alerts: u64,
    ways: [u32; 4],
    first_seen: Time,
    last_seen: Time,
    servers: [Addr; 2],
    proof: Option<(Time, Time)>,
    window_since: Time,
    in_window: u64,
    before_window: u64,
}

impl From<Incidents> for crate::Incidents {
    fn from(Incidents { records, timeline, silences, removed }: Incidents) -> Self {
        let mut view = Self { timeline, silences, removed: removed.into(), ..Self::default() };
        for (id, record) in records {
            for part in &record.parts {
                if let Actor::Hosts(hosts) = record.actor
                    && hosts.first == hosts.last
                    && FROM_US.iter().any(|it| part.ways[*it as usize] > 0)
                {
                    view.ours.note(hosts.first, part.proof.is_some(), part.last_seen);
                }
            }
            view.records.put(id, record.into());
        }
        view
    }
}

impl From<Piece> for crate::Piece {
    fn from(piece: Piece) -> Self {
        Self(match piece {
            Piece::Head(head) => Content::Head(head.into()),
            Piece::Records(some) => Content::More(some.into()),
        })
    }
}

impl From<Record> for record::Record {
    fn from(Record { actor, zone, parts, mark }: Record) -> Self {
        let convert = |it: Part| record::Part {
            rule: it.rule,
            side: Side::Attacker,
            family: it.family,
            severity: it.severity,
            alerts: it.alerts,
            ways: it.ways,
            first_seen: it.first_seen,
            last_seen: it.last_seen,
            servers: it.servers,
            proof: it.proof.map(|(time, saved_at)| Proof { time, saved_at, restored_at: 0 }),
            tally: Tally::of(it.window_since, it.in_window, it.before_window),
            attempts_when_handled: 0,
            is_worse: mark == Mark::Returned,
            pauses: Vec::new(),
            comebacks: Vec::new(),
        };
        let mut parts = Vec::from_iter(parts.into_iter().map(convert));
        // Only the sum was stored, so each part gets its present share of that.
        if let Mark::Handled { attempts: then } = mark {
            let now = u128::from(attempts(&parts).max(1));
            for part in &mut parts {
                let share = (u128::from(part.attempts()) * u128::from(then)).div_ceil(now);
                part.attempts_when_handled = share as u64;
            }
        }
        Self { parts, was_handled: mark != Mark::Open, ..Self::new(actor, zone) }
    }
}
