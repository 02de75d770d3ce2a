//! What analysts decide.

use std::collections::BTreeMap;

use seine_model::{Hosts, Time};
use serde::{Deserialize, Serialize};

use crate::record::{Part, Record};
use crate::{Actor, Id, Side};

pub(crate) const MAX_SILENCES: usize = 1_000;
const MAX_TEXT_BYTES: usize = 500;
/// A name from a packet can take four bytes for each of its own.
const MAX_TARGET_BYTES: usize = 2_048;
/// So many look-ups take a millisecond or two, for which new alerts wait.
const STEP_WORK: usize = 16_384;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Decision {
    /// Formats up to 7 have no other.
    Handle(Id),
    Reopen(Id),
    Silence(Box<Silence>),
    Unsilence(Id),
    HandleWith(Id, Box<Note>),
}

/// Who has marked an incident as handled, when and why.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub by: String,
    /// The wall-clock time at which the log took it.
    pub at: Time,
    /// It may be empty.
    pub why: String,
}

impl Note {
    pub fn check(&self) -> Result<(), Refusal> {
        match [&self.why, &self.by].map(|text| text.len() > MAX_TEXT_BYTES) {
            [true, _] => Err(Refusal::NoReason),
            [_, true] => Err(Refusal::LongName),
            _ => Ok(()),
        }
    }
}

/// It covers the alerts that pass each part that is given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Silence {
    /// Its author draws it, so that a request which is repeated adds it once.
    pub id: Id,
    pub scope: Scope,
    pub client: Option<Hosts>,
    pub server: Option<Hosts>,
    pub why: String,
    /// The wall-clock time at which the log took it.
    pub added_at: Time,
    pub lasts: Time,
}

/// Format 6 stored an optional rule, whose bytes are those of the first two.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    #[default]
    AllRules,
    Rule(String),
    Crowd {
        rule: String,
        target: String,
    },
}

impl Scope {
    /// Its rule and its target.
    pub fn names(&self) -> [Option<&str>; 2] {
        match self {
            Self::AllRules => [None, None],
            Self::Rule(rule) => [Some(rule), None],
            Self::Crowd { rule, target } => [Some(rule), Some(target)],
        }
    }

    /// The names of each scope that holds this part.
    fn around<'a>(actor: &'a Actor, part: &'a Part) -> impl Iterator<Item = [Option<&'a str>; 2]> {
        let rule = Some(part.rule.as_str());
        let crowd = match actor {
            Actor::Crowd { subject, .. } => Some([rule, Some(subject.as_str())]),
            Actor::Hosts(_) => None,
        };
        [[None, None], [rule, None]].into_iter().chain(crowd)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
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
    #[error("a silence's target has at most {MAX_TARGET_BYTES} bytes, and needs a rule")]
    WrongTarget,
    #[error("a user's name has at most {MAX_TEXT_BYTES} bytes")]
    LongName,
}

impl Silence {
    pub fn expires_at(&self) -> Time {
        self.added_at.saturating_add(self.lasts)
    }

    pub fn check(&self) -> Result<(), Refusal> {
        let [rule, target] = self.scope.names().map(Option::unwrap_or_default);
        if target.len() > MAX_TARGET_BYTES {
            return Err(Refusal::WrongTarget);
        }
        let is_long = rule.len().max(self.why.len()) > MAX_TEXT_BYTES;
        if is_long || self.why.trim().is_empty() {
            return Err(Refusal::NoReason);
        }
        self.server.and_then(|server| server.ports).map_or(Ok(()), |_| Err(Refusal::ServerPort))
    }

    pub(crate) fn covers(&self, actor: &Actor, part: &Part) -> bool {
        self.covers_actor(actor, part.side)
            && self.covers_servers(part)
            && Scope::around(actor, part).any(|names| names == self.scope.names())
    }

    fn covers_actor(&self, actor: &Actor, side: Side) -> bool {
        self.client.as_ref().is_none_or(|client| match actor {
            // A prefix that was meant for an attacker may hold its victim too.
            Actor::Hosts(victim) if side == Side::Victim => {
                client.open() == 0 && client.finds(victim)
            }
            Actor::Hosts(all) => {
                client.holds(all.first) && client.holds(all.last) && client.finds(all)
            }
            Actor::Crowd { .. } => false,
        })
    }

    fn covers_servers(&self, part: &Part) -> bool {
        self.server.is_none_or(|server| part.servers.iter().all(|it| server.holds(*it)))
    }
}

/// Of a client's prefix, and of a server's.
type Bits = [u128; 2];

/// Silences, arranged so that a part meets only those that may cover it.
pub(crate) struct Silences {
    /// By their prefixes' open bits, then by those prefixes' first addresses, and sorted by scope.
    by_prefixes: BTreeMap<Bits, BTreeMap<Bits, Vec<Silence>>>,
}

impl Silences {
    pub fn new(mut all: Vec<&Silence>) -> Self {
        all.sort_by_key(|silence| silence.scope.names());
        let mut by_prefixes = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for silence in all {
            let ends = [silence.client, silence.server];
            let open = ends.map(|end| end.map_or(u128::MAX, |it| it.open()));
            let first = ends.map(|end| end.map_or(0, |it| it.first.0));
            by_prefixes.entry(open).or_default().entry(first).or_default().push(silence.clone());
        }
        Self { by_prefixes }
    }

    pub fn records_per_step(&self) -> usize {
        STEP_WORK / (4 + self.by_prefixes.len())
    }

    pub fn cover(&self, actor: &Actor, part: &Part) -> bool {
        let client = if let Actor::Hosts(hosts) = actor { hosts.first.0 } else { 0 };
        let mut likely = self.by_prefixes.iter().filter_map(|(open, by_first)| {
            by_first.get(&[client & !open[0], part.servers[0].0 & !open[1]])
        });
        likely.any(|sorted| {
            Scope::around(actor, part).any(|names| {
                let from = sorted.partition_point(|it| it.scope.names() < names);
                let mut alike = sorted[from..].iter().take_while(|it| it.scope.names() == names);
                alike.any(|silence| silence.covers(actor, part))
            })
        })
    }

    /// The record's parts that none of them covers.
    pub fn sift<'r>(&self, record: &'r Record) -> Vec<&'r Part> {
        record.parts.iter().filter(|part| !self.cover(&record.actor, part)).collect()
    }
}
