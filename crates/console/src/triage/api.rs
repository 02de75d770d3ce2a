//! The API's paths for incidents, silences and the block list.

use std::collections::BTreeMap;
use std::fmt::Display;

use hyper::Method;
use seine_cluster::read_hosts;
use seine_incidents::{Decision, Id, Listing, Selection};
use seine_model::Time;
use seine_node::timers::ELECTED_WITHIN;
use seine_node::{Access, Client, Desk, Patience};
use serde_json::json;

use super::{
    BlockFormat, DEFAULT_BLOCK_FOR, NewSilence, ShownIncident, ShownSilence, as_actor, decide,
    handling, read_duration,
};
use crate::http::{Reply, TEXT, json, reply};
use crate::{Period, SearchError, read_severity};

const DEFAULT_TOP: usize = 1_000;

pub(crate) enum Request {
    Incidents(Selection, Period),
    BlockList(BlockFormat, (Time, u32)),
    Silences,
    AddSilence(NewSilence),
    /// With its reason.
    Handle(Id, String),
    Decide(Decision),
}

/// Those that are still to be read.
struct Parameters(BTreeMap<String, String>);

impl Parameters {
    fn parse(query: &str) -> Result<Self, String> {
        let mut all = BTreeMap::new();
        for (name, value) in
            serde_urlencoded::from_str::<Vec<(String, _)>>(query).unwrap_or_default()
        {
            if all.insert(name.clone(), value).is_some() {
                return Err(format!("{name}: give it once"));
            }
        }
        Ok(Self(all))
    }

    fn take<T, E: Display>(
        &mut self,
        name: &str,
        read: fn(&str) -> Result<T, E>,
    ) -> Result<Option<T>, String> {
        self.0
            .remove(name)
            .map(|value| read(&value).map_err(|why| format!("{name}: {why}")))
            .transpose()
    }

    fn need<T, E: Display>(
        &mut self,
        name: &str,
        read: fn(&str) -> Result<T, E>,
    ) -> Result<T, String> {
        self.take(name, read)?.ok_or(format!("{name}: it must be given"))
    }
}

impl Request {
    /// `None` if it is none of these. A misspelt parameter must not widen a silence, so it is an error.
    pub fn read(method: &Method, path: &str, query: &str) -> Result<Option<Self>, String> {
        let method = if method == Method::HEAD { "GET" } else { method.as_str() };
        let read: fn(&mut Parameters) -> Result<Self, String> = match (method, path) {
            ("GET", "/api/incidents") => |given| {
                let period = Period { since: given.take("since", str::parse)?, until: None };
                Ok(Self::Incidents(selection(given)?, period))
            },
            ("GET", "/api/silences") => |_| Ok(Self::Silences),
            ("GET", "/api/blocklist") => |given| {
                let lasts =
                    given.take("for", read_duration)?.unwrap_or(read_duration(DEFAULT_BLOCK_FOR)?);
                let zone = given.take("zone", str::parse)?.unwrap_or(0);
                Ok(Self::BlockList(
                    given.take("format", str::parse)?.unwrap_or_default(),
                    (lasts, zone),
                ))
            },
            ("POST", "/api/incidents/handle") => |given| {
                let why = given.take("why", str::parse)?.unwrap_or_default();
                Ok(Self::Handle(given.need("id", str::parse)?, why))
            },
            ("POST", "/api/incidents/reopen") => {
                |given| Ok(Self::Decide(Decision::Reopen(given.need("id", str::parse)?)))
            }
            ("POST", "/api/silences/remove") => {
                |given| Ok(Self::Decide(Decision::Unsilence(given.need("id", str::parse)?)))
            }
            ("POST", "/api/silences/add") => |given| new_silence(given).map(Self::AddSilence),
            _ => return Ok(None),
        };
        let mut given = Parameters::parse(query)?;
        let request = read(&mut given)?;
        given
            .0
            .keys()
            .next()
            .map_or(Ok(Some(request)), |name| Err(format!("{name}: no such parameter")))
    }

    /// `now` is the packet time that the detector has reached.
    pub fn answer(
        self,
        access: &Access,
        user: Option<String>,
        now: Time,
    ) -> Result<Reply, SearchError> {
        let desk = &mut Desk::connect(access, Patience::silent(ELECTED_WITHIN))?;
        Ok(match self {
            Self::Incidents(mut selection, period) => {
                selection.since = period.ends(now).0;
                selection.source =
                    as_actor(selection.source, access, Patience::silent(ELECTED_WITHIN))?;
                let Listing { incidents, total, severe, plot } = desk.incidents(selection, now)?;
                let incidents = Vec::from_iter(incidents.into_iter().map(ShownIncident::from));
                json(
                    &json!({ "incidents": incidents, "total": total, "severe": severe, "plot": plot }),
                )
            }
            Self::BlockList(format, wanted) => {
                let (_, rules) =
                    Client::connect(access, Patience::silent(ELECTED_WITHIN))?.newest_rules()?;
                reply(TEXT, format.print(&desk.block_list(&rules, wanted, now)?))
            }
            Self::Silences => {
                json(&Vec::from_iter(desk.silences()?.into_iter().map(ShownSilence::from)))
            }
            Self::AddSilence(new) => json(
                &json!({ "id": new.add(access, desk, || Patience::silent(ELECTED_WITHIN))?.to_string() }),
            ),
            Self::Handle(id, why) => {
                decide(desk, handling(access, user, id, &why)?).map(|()| json(&json!({})))?
            }
            Self::Decide(decision) => decide(desk, decision).map(|()| json(&json!({})))?,
        })
    }
}

fn selection(given: &mut Parameters) -> Result<Selection, String> {
    Ok(Selection {
        id: given.take("id", str::parse)?,
        source: given.take("source", read_hosts)?,
        direction: given.take("direction", str::parse)?,
        severity: given.take("severity", read_severity)?,
        handled: given.take("handled", str::parse)?,
        ours: given.take("ours", str::parse)?,
        victims_first: given.take("victims_first", str::parse)?.unwrap_or(false),
        top: given.take("top", str::parse)?.or(Some(DEFAULT_TOP)),
        ..Selection::default()
    })
}

fn new_silence(given: &mut Parameters) -> Result<NewSilence, String> {
    Ok(NewSilence {
        rule: given.take("rule", str::parse)?,
        target: given.take("target", str::parse)?,
        client: given.take("client", read_hosts)?,
        server: given.take("server", read_hosts)?,
        lasts: given.need("for", read_duration)?,
        why: given.need("why", str::parse)?,
    })
}
