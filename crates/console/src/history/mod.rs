//! The flow history, for the command line, the API and the page.

mod api;
mod asked;
mod evidence;
mod overview;
mod scope;

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use seine_history::{Packed, Record, eve_timestamp};
use seine_inquiry::{Covered, Piece, explain};
use seine_model::{Addr, Time, proto};
use serde_json::{Value, json};

pub(crate) use self::api::Request;
pub use self::asked::{Asked, read_community_id, read_name};
pub use self::evidence::Evidence;
use crate::SearchError;

/// What has come of an answer.
#[derive(Default)]
pub struct Findings {
    pub covered: Covered,
    flows: Vec<Packed>,
    count: usize,
}

impl Findings {
    /// Keeps the flows and the coverage, and breaks once it holds more than `most` records.
    pub fn take(&mut self, piece: Option<Piece>, most: usize) -> ControlFlow<()> {
        match piece {
            Some(Piece::Covered(covered)) => self.covered = covered,
            Some(Piece::Unread(unread)) => self.covered.add_unread(unread),
            Some(Piece::Flows(flows)) => {
                self.count += flows.len();
                self.flows.push(flows);
            }
            Some(Piece::Contacts(_)) | None => {}
        }
        if self.count > most { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    /// By their starts.
    pub fn records(&self) -> Vec<Record<'_>> {
        let mut records = Vec::from_iter(self.flows.iter().flat_map(Packed::iter));
        records.sort_by_key(|record| record.start);
        records
    }

    /// The same address in two zones is two customers, whom no page or report may mix.
    pub fn only_zone(&self) -> Result<u32, SearchError> {
        let zones =
            BTreeSet::from_iter(self.flows.iter().flat_map(Packed::iter).map(|it| it.ends.zone));
        match Vec::from_iter(zones)[..] {
            [] => Ok(0),
            [zone] => Ok(zone),
            [first, second, ..] => Err(SearchError::SeveralZones([first, second])),
        }
    }

    pub fn forget_records(&mut self) {
        (self.flows, self.count) = Default::default();
    }
}

/// Its client and its server, each with its port if the protocol has any.
pub fn shown_ends(record: &Record) -> [String; 2] {
    let ends = &record.ends;
    let shown = |addr: Addr, port| match ends.proto {
        proto::TCP | proto::UDP | proto::SCTP => {
            std::net::SocketAddr::new(addr.into(), port).to_string()
        }
        _ => addr.to_string(),
    };
    [shown(ends.client, ends.client_port), shown(ends.server, ends.server_port)]
}

/// As `since` and `until` take it.
pub fn shown_exactly(time: Time) -> String {
    eve_timestamp(time).replace("+0000", "Z")
}

fn shown_coverage(covered: &Covered) -> Value {
    let gap = |gap: &seine_history::Gap| {
        let [since, until] = [gap.span.start, gap.span.end].map(eve_timestamp);
        json!({ "since": since, "until": until, "cause": gap.cause, "text": explain(gap) })
    };
    json!({
        "since": eve_timestamp(covered.asked.start),
        "until": eve_timestamp(covered.asked.end),
        "share": covered.share(),
        "gaps": Vec::from_iter(covered.gaps.iter().map(gap)),
        "unread": Vec::from_iter(covered.unread.iter().map(|it| &it.why)),
        "text": covered.to_string(),
    })
}
