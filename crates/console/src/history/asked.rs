//! A question about flows, as people put it.

use seine_incidents::{Actor, Id, Incident, Selection};
use seine_inquiry::Filter;
use seine_model::{Hosts, SECOND, Time};
use seine_node::{Access, Client, Desk, Patience};

use crate::{Period, SearchError};

/// An incident is first seen when a threshold is passed, and what it led to comes after its last attempt.
const AROUND_AN_INCIDENT: Time = 600 * SECOND;

#[derive(Default)]
pub struct Asked {
    /// All but its span.
    pub filter: Filter,
    pub period: Period,
    pub incident: Option<Id>,
}

impl Asked {
    /// With no cluster to ask, spans count back from the wall clock.
    pub fn alone(self) -> Result<Filter, SearchError> {
        let (since, until) = self.period.ends(0);
        checked(Filter { since, until, ..self.filter })
    }

    pub fn in_cluster(
        self,
        access: &Access,
        patience: impl Fn() -> Patience,
    ) -> Result<(Filter, Option<Incident>), SearchError> {
        let present = match self.period.needs_present() {
            true => Client::connect(access, patience())?.status()?.saved_ns,
            false => 0,
        };
        let (since, until) = self.period.ends(present);
        let filter = Filter { since, until, ..self.filter };
        let Some(id) = self.incident else { return Ok((checked(filter)?, None)) };
        let selection = Selection { id: Some(id), ..Selection::default() };
        let listing = Desk::connect(access, patience())?.incidents(selection, present)?;
        let incident = listing.incidents.into_iter().next().ok_or(SearchError::NoIncident(id))?;
        Ok((checked(of_incident(&incident, filter)?)?, Some(incident)))
    }
}

/// What was given beside it stays.
fn of_incident(incident: &Incident, given: Filter) -> Result<Filter, SearchError> {
    let (host, name) = match &incident.actor {
        Actor::Hosts(hosts) => (Some(*hosts), None),
        Actor::Crowd { subject, .. } => match subject.split(' ').find_map(Hosts::read) {
            None => {
                let name = read_name(subject).ok().filter(|name| name.contains('.'));
                (None, Some(name.ok_or(SearchError::NamesNoHost(incident.id))?))
            }
            victim => (victim, None),
        },
    };
    Ok(Filter {
        host: given.host.or(host),
        name: given.name.or(name),
        zone: given.zone.or(Some(incident.zone)),
        since: given.since.or(Some(incident.first_seen.saturating_sub(AROUND_AN_INCIDENT))),
        until: given.until.or(Some(incident.last_seen.saturating_add(AROUND_AN_INCIDENT))),
        ..given
    })
}

fn checked(filter: Filter) -> Result<Filter, SearchError> {
    let is_empty = filter.since.zip(filter.until).is_some_and(|(since, until)| until <= since);
    if is_empty { Err(SearchError::EmptyTimeRange) } else { Ok(filter) }
}

/// As records spell it. A name that none can have is refused, lest "nothing" read as an all-clear.
pub fn read_name(text: &str) -> Result<String, &'static str> {
    let name = text.trim().to_ascii_lowercase().replace("[.]", ".");
    let name = name.strip_prefix("*.").unwrap_or(&name).trim_matches('.');
    if !name.is_ascii() {
        Err("write a Unicode name in its xn-- form")
    } else if name.is_empty() || name.contains("://") || name.contains([' ', '*']) {
        Err("give a domain such as example.org, which also finds the names under it")
    } else {
        Ok(name.into())
    }
}

pub fn read_community_id(text: &str) -> Result<String, &'static str> {
    use base64::prelude::{BASE64_STANDARD, Engine};
    // In an address, a plus that was not escaped arrives as a blank.
    let id = text.trim().trim_matches('"').replace(' ', "+");
    let hash = id.strip_prefix("1:").and_then(|hash| BASE64_STANDARD.decode(hash).ok());
    let advice = "give a Community ID such as 1:LQU9qZlK+B5F3KDmev6m5PMibrg=";
    hash.filter(|hash| hash.len() == 20).map(|_| id).ok_or(advice)
}

#[test]
fn names_and_ids_are_read_as_they_are_pasted() {
    for text in ["Example.ORG.", " *.example.org", "example[.]org"] {
        assert_eq!(read_name(text).unwrap(), "example.org");
    }
    assert!(
        ["", ".", "http://example.org/", "bücher.de", "a*.org"]
            .iter()
            .all(|it| read_name(it).is_err())
    );
    let id = "1:LQU9qZlK+B5F3KDmev6m5PMibrg=";
    assert_eq!(read_community_id(&format!("\"{}\"", id.replace('+', " "))).unwrap(), id);
    assert!([&id[2..], &id[..20], ""].iter().all(|it| read_community_id(it).is_err()));
}
