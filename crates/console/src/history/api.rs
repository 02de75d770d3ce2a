//! The paths under `/api/history/`.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use hyper::header::{CONTENT_DISPOSITION, HeaderValue};
use seine_cluster::read_hosts;
use seine_inquiry::{Only, Question};
use seine_node::timers::ELECTED_WITHIN;
use seine_node::{Access, Historian, Patience};
use serde_json::{Value, json};

use super::overview::overview;
use super::{
    Asked, Evidence, Findings, read_community_id, read_name, shown_coverage, shown_exactly,
};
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
        let asked = Asked { is_evidence: want == Want::Evidence, ..Asked::default() };
        let mut request = Self { want, asked, limit: DEFAULT_LIMIT };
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
        let Asked { filter, period, incident, .. } = &mut self.asked;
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
        let most = if self.want == Want::Host { OVERVIEW_RECORDS } else { self.limit };
        let question = match self.want {
            Want::Evidence => Evidence::question(&filter),
            _ => Question::Flows { filter: filter.clone(), only: Some(Only::Newest(most + 1)) },
        };
        let mut findings = Findings::default();
        historian.ask(&question, &mut |piece, _| {
            _ = findings.take(piece, usize::MAX);
            still_asked().map_or(ControlFlow::Break(()), ControlFlow::Continue)
        })?;
        still_asked()?;
        if self.want == Want::Evidence {
            let mut reply =
                reply(TEXT, Evidence::new(&filter, incident.as_ref(), &findings)?.to_string());
            let download = HeaderValue::from_static("attachment; filename=evidence.txt");
            reply.headers_mut().insert(CONTENT_DISPOSITION, download);
            return Ok(reply);
        }
        let records = findings.records();
        let (rest, records) = records.split_at(records.len().saturating_sub(most));
        let is_whole = rest.is_empty();
        let mut answer = json!({});
        if let Some(host) = filter.host.filter(|_| self.want == Want::Host) {
            answer = overview(&host, records, &findings.covered, is_whole);
            answer["zone"] = findings.only_zone()?.into();
        }
        // Stored times have whole microseconds.
        answer["rest_until"] = rest.last().map(|it| shown_exactly(it.start + 1000)).into();
        let newest = records.iter().rev().take(self.limit);
        answer["flows"] = newest.filter_map(|it| it.eve_json().parse::<Value>().ok()).collect();
        answer["whole"] = is_whole.into();
        answer["coverage"] = shown_coverage(&findings.covered);
        Ok(json(&answer))
    }
}
