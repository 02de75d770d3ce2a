//! A question about flows, as people put it.

use seine_cluster::Search;
use seine_incidents::{Actor, Id, Incident, Selection, Side};
use seine_inquiry::Filter;
use seine_model::{Alert, SECOND, Time};
use seine_node::{Access, Alerts, Client, Desk, Patience};

use super::scope;
use crate::{Period, SearchError};

/// An incident is first seen when a threshold is passed, and what it led to comes after its last attempt.
const AROUND_AN_INCIDENT: Time = 600 * SECOND;

#[derive(Default)]
pub struct Asked {
    /// All but its span.
    pub filter: Filter,
    pub period: Period,
    pub incident: Option<Id>,
    /// It leaves the house, so of an incident's host it has only the flows that the alerts are about.
    pub is_evidence: bool,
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
        let is_told = filter.host.is_some() || filter.name.is_some();
        let own = match &incident.actor {
            Actor::Hosts(hosts) if self.is_evidence && filter.host.is_none() => {
                let mut among = Vec::new();
                each_alert(access, id, patience(), |alert| {
                    let new = Vec::from_iter(
                        scope::of_host(*hosts, alert).into_iter().filter(|it| !among.contains(it)),
                    );
                    among.extend(new);
                    true
                })?;
                (!among.is_empty()).then_some(()).ok_or(SearchError::HasNoAlert(id))?;
                Filter { host: Some(*hosts), among, ..Filter::default() }
            }
            Actor::Hosts(hosts) => Filter { host: Some(*hosts), ..Filter::default() },
            Actor::Crowd { .. } => {
                let mut target = Err(SearchError::HasNoAlert(id));
                each_alert(access, id, patience(), |alert| {
                    target = scope::of_target(alert).ok_or(SearchError::NamesNoHost(id));
                    false
                })?;
                let target =
                    target.or_else(|why| if is_told { Ok(Filter::default()) } else { Err(why) })?;
                Filter {
                    port: target.port.filter(|_| self.is_evidence && filter.host.is_none()),
                    ..target
                }
            }
        };
        Ok((checked(of_incident(&incident, own, filter))?, Some(incident)))
    }
}

/// For as long as `take` wants more.
fn each_alert(
    access: &Access,
    id: Id,
    patience: Patience,
    mut take: impl FnMut(&Alert) -> bool,
) -> Result<(), SearchError> {
    let subject = id.to_string().parse().expect("an id is a subject");
    let filter = seine_cluster::Filter { subject, ..Default::default() };
    let search = Search { filter, want: seine_cluster::Want::NewestFirst, ..Search::all_from(0) };
    // A user may be named like the id.
    let is_its = |it: &Alert| Side::of(it).any(|(_, actor)| actor.id(it.endpoints.zone) == id);
    let mut log = Alerts::search(access, search, true, patience)?;
    while let Some(page) = log.next_page()?
        && page.iter().map(|saved| &saved.alert).filter(|it| is_its(it)).all(&mut take)
    {}
    Ok(())
}

/// What was given beside it stays.
fn of_incident(incident: &Incident, own: Filter, given: Filter) -> Filter {
    Filter {
        host: given.host.or(own.host),
        name: given.name.or(own.name),
        port: given.port.or(own.port),
        among: own.among,
        zone: given.zone.or(Some(incident.zone)),
        since: given.since.or(Some(incident.first_seen.saturating_sub(AROUND_AN_INCIDENT))),
        until: given.until.or(Some(incident.last_seen.saturating_add(AROUND_AN_INCIDENT))),
        ..given
    }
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
