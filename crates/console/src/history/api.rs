//! The paths under `/api/history/`.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use hyper::header::{CONTENT_DISPOSITION, HeaderValue};
use seine_cluster::read_hosts;
use seine_inquiry::Question;
use seine_node::timers::ELECTED_WITHIN;
use seine_node::{Access, Historian, Patience};
use serde_json::{Value, json};

use super::overview::overview;
use super::{Asked, Evidence, Findings, read_community_id, read_name, shown_coverage};
use crate::SearchError;
use crate::alerts::StillAsked;
use crate::http::{HISTORY_PATH, Reply, TEXT, json, reply};

const DEFAULT_LIMIT: usize = 1_000;
const MAX_LIMIT: usize = 10_000;
/// A host's page rests on so many of its newest records.
const OVERVIEW_RECORDS: usize = 200_000;

#[derive(Clone, Copy, PartialEq)]
enum Want {
    Flows,
    Host,
    Evidence,
}

pub(crate) struct Request {
    want: Want,
    asked: Asked,
    limit: usize,
}

impl Request {
    /// `None` for another path. A misspelt name must not widen an answer.
    pub fn read(path: &str, query: &str) -> Result<Option<Self>, String> {
        let want = match path.strip_prefix(HISTORY_PATH) {
            Some("flows") => Want::Flows,
            Some("host") => Want::Host,
            Some("evidence") => Want::Evidence,
            _ => return Ok(None),
        };
        let mut request = Self { want, asked: Asked::default(), limit: DEFAULT_LIMIT };
        let pairs: Vec<(String, String)> = serde_urlencoded::from_str(query).unwrap_or_default();
        let mut given = BTreeSet::new();
        for (name, value) in &pairs {
            let set = if given.insert(name) {
                request.set(name, value)
            } else {
                Err("give it once".into())
            };
            set.map_err(|why| format!("{name}: {why}"))?;
        }
        if want == Want::Host && request.asked.filter.host.is_none() {
            return Err("host: give an address or a prefix".into());
        }
        Ok(Some(request))
    }

    fn set(&mut self, name: &str, value: &str) -> Result<(), String> {
        let Asked { filter, period, incident } = &mut self.asked;
        match name {
            "host" => filter.host = Some(read_hosts(value)?),
            "peer" => filter.peer = Some(read_hosts(value)?),
            "port" => filter.port = Some(value.parse().or(Err("give a port"))?),
            "name" => filter.name = Some(read_name(value)?),
            "community_id" => filter.community_id = Some(read_community_id(value)?),
            "zone" => filter.zone = Some(value.parse().or(Err("give a zone's number"))?),
            "answered" => filter.answered = value.parse().or(Err("give true or false"))?,
            "since" => period.since = Some(value.parse()?),
            "until" => period.until = Some(value.parse()?),
            "incident" => *incident = Some(value.parse()?),
            "limit" if self.want != Want::Evidence => {
                let limit = value.parse().ok().filter(|limit| (1..=MAX_LIMIT).contains(limit));
                self.limit = limit.ok_or(format!("give 1 to {MAX_LIMIT}"))?;
            }
            _ => Err("no such parameter")?,
        }
        Ok(())
    }

    pub fn answer(self, access: &Access, still_asked: StillAsked) -> Result<Reply, SearchError> {
        let patience = || Patience::silent(ELECTED_WITHIN);
        let mut historian = Historian::connect(access, patience())?;
        let (filter, incident) = self.asked.in_cluster(access, patience)?;
        let most = match self.want {
            Want::Flows => self.limit,
            Want::Host => OVERVIEW_RECORDS,
            Want::Evidence => Evidence::MOST_RECORDS,
        };
        let newest_first = self.want != Want::Evidence;
        let (mut findings, mut is_whole) = (Findings::default(), true);
        historian.ask(
            &Question::Flows { filter: filter.clone(), newest_first },
            &mut |piece, _| {
                is_whole = findings.take(piece, most).is_continue() && still_asked().is_ok();
                if is_whole { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            },
        )?;
        if self.want == Want::Evidence {
            let (incident, findings) = (incident.as_ref(), &findings);
            let mut reply =
                reply(TEXT, Evidence { filter: &filter, incident, findings, is_whole }.to_string());
            let download = HeaderValue::from_static("attachment; filename=evidence.txt");
            reply.headers_mut().insert(CONTENT_DISPOSITION, download);
            return Ok(reply);
        }
        let records = findings.records();
        let mut answer = match filter.host.filter(|_| self.want == Want::Host) {
            Some(host) => overview(&host, &records, &findings.covered, is_whole),
            None => json!({}),
        };
        let newest = records.iter().rev().take(self.limit);
        answer["flows"] = newest.filter_map(|it| it.eve_json().parse::<Value>().ok()).collect();
        answer["whole"] = is_whole.into();
        answer["coverage"] = shown_coverage(&findings.covered);
        Ok(json(&answer))
    }
}
