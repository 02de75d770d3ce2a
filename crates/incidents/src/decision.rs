//! What analysts decide.

use std::collections::BTreeMap;

use seine_model::{Hosts, Time};
use serde::{Deserialize, Serialize};

use crate::record::{Part, Record};
use crate::{Actor, Id};

pub(crate) const MAX_SILENCES: usize = 1_000;
const MAX_TEXT_BYTES: usize = 500;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Decision {
    Handle(Id),
    Reopen(Id),
    Silence(Box<Silence>),
    Unsilence(Id),
}

/// It covers the alerts that pass each part that is given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Silence {
    /// Its author draws it, so that a request which is repeated adds it once.
    pub id: Id,
    pub rule: Option<String>,
    pub client: Option<Hosts>,
    pub server: Option<Hosts>,
    pub why: String,
    /// The wall-clock time at which the log took it.
    pub added_at: Time,
    pub lasts: Time,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Refusal {
    #[error("there is no incident {0}")]
    NoIncident(Id),
    #[error("there is no silence {0}; it may have expired")]
    NoSilence(Id),
    #[error("{MAX_SILENCES} silences are in force; remove some, or use a rule's ignore_clients")]
    TooManySilences,
    #[error("say why, in at most {MAX_TEXT_BYTES} bytes")]
    NoReason,
    #[error("a silence's server is an address or a prefix, with no port")]
    ServerPort,
}

impl Silence {
    pub fn expires_at(&self) -> Time {
        self.added_at.saturating_add(self.lasts)
    }

    pub(crate) fn check(&self) -> Result<(), Refusal> {
        let is_long = self.rule.iter().chain([&self.why]).any(|text| text.len() > MAX_TEXT_BYTES);
        if is_long || self.why.trim().is_empty() {
            return Err(Refusal::NoReason);
        }
        self.server.and_then(|server| server.ports).map_or(Ok(()), |_| Err(Refusal::ServerPort))
    }

    fn covers_actor(&self, actor: &Actor) -> bool {
        self.client.as_ref().is_none_or(|client| match actor {
            Actor::Hosts(all) => {
                client.holds(all.first) && client.holds(all.last) && client.finds(all)
            }
            Actor::Crowd { .. } => false,
        })
    }

    fn covers_part(&self, part: &Part) -> bool {
        self.server.is_none_or(|server| part.servers.iter().all(|it| server.holds(*it)))
            && self.rule.as_ref().is_none_or(|rule| *rule == part.rule)
    }
}

/// Silences, arranged so that an actor meets only those that may be of it.
#[derive(Default)]
pub(crate) struct Silences<'a> {
    of_anyone: Vec<&'a Silence>,
    /// By the open bits of their client's prefix, and then by its first address.
    by_client: BTreeMap<u128, BTreeMap<u128, Vec<&'a Silence>>>,
}

impl<'a> Silences<'a> {
    pub fn new(all: Vec<&'a Silence>) -> Self {
        let mut arranged = Self::default();
        for silence in all {
            let place = silence.client.map_or(&mut arranged.of_anyone, |client| {
                arranged
                    .by_client
                    .entry(client.open())
                    .or_default()
                    .entry(client.first.0)
                    .or_default()
            });
            place.push(silence);
        }
        arranged
    }

    /// Fills `heard` with the record's parts that none of them covers.
    pub fn sift<'r>(&self, record: &'r Record, heard: &mut Vec<&'r Part>) {
        heard.clear();
        heard.extend(&record.parts);
        let of_its_prefixes =
            self.by_client.iter().filter_map(|(open, by_first)| match record.actor {
                Actor::Hosts(hosts) => by_first.get(&(hosts.first.0 & !open)),
                Actor::Crowd { .. } => None,
            });
        let likely = of_its_prefixes.flatten().chain(&self.of_anyone);
        for silence in likely.filter(|silence| silence.covers_actor(&record.actor)) {
            heard.retain(|part| !silence.covers_part(part));
        }
    }
}
