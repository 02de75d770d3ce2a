//! Whom an alert blames.

use std::fmt;
use std::str::FromStr;

use seine_model::{Alert, Hosts, Label, SECOND, Time};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Actor {
    /// A client, a subscriber or a subnet.
    Hosts(Hosts),
    /// Whoever took part. The subject is their victim, and an alert's client only the last of them.
    Crowd { rule: String, subject: String },
}

impl Actor {
    /// The first word of its subject that holds its client.
    pub fn of(alert: &Alert) -> Self {
        let mut named =
            alert.label(Label::Actor).unwrap_or(&alert.subject).split(' ').filter_map(Hosts::read);
        let crowd = || Self::Crowd { rule: alert.rule.clone(), subject: alert.subject.clone() };
        named.find(|hosts| hosts.holds(alert.endpoints.client)).map_or_else(crowd, Self::Hosts)
    }

    /// That of its incident, in every cluster and in the reference.
    pub fn id(&self, zone: u32) -> Id {
        Id(digest(&(self, zone)))
    }
}

/// What an incident's actor is to an alert.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Side {
    #[default]
    Attacker,
    /// A host of ours that was broken into.
    Victim,
}

impl Side {
    /// Each actor whose incident the alert joins.
    pub fn of(alert: &Alert) -> impl Iterator<Item = (Self, Actor)> + use<> {
        let victim = alert.victim().map(|hosts| (Self::Victim, Actor::Hosts(hosts)));
        [(Self::Attacker, Actor::of(alert))].into_iter().chain(victim)
    }
}

pub(crate) fn digest(value: &impl Serialize) -> u64 {
    SipHasher13::new()
        .hash(&postcard::to_extend(value, Vec::with_capacity(128)).expect("a Vec grows"))
}

/// Of an incident or a silence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Id(pub u64);

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for Id {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let digits = text.trim().trim_matches('"');
        u64::from_str_radix(digits, 16).map(Self).or(Err("give an id as it is listed"))
    }
}

/// How many attempts a rule has counted of an actor in one of its windows. It replaces all earlier
/// tallies of that window, so any but the last may be lost or repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempts {
    pub actor: Id,
    pub rule: String,
    /// The first firing in that window. Unlike the window's start, a change of rules cannot move it back.
    pub since: Time,
    pub count: u64,
    pub latest: Time,
}

impl Attempts {
    /// However many attempts are read at once, each minute that has any gets a tally. So tallies show
    /// when their actor was quiet.
    pub fn minute_of(time: Time) -> u64 {
        time / (60 * SECOND)
    }

    pub fn end_of_minute(time: Time) -> Time {
        (Self::minute_of(time) + 1).saturating_mul(60 * SECOND)
    }
}
