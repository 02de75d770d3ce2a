//! One screen of alerts for the page, newest first, and how many there are.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

use seine_cluster::{Filter, Search, Want};
use seine_node::timers::ELECTED_WITHIN;
use seine_node::{Access, Patience};
use serde::{Deserialize, Serialize};

use super::{Results, SearchError, StillAsked};
use crate::timers::COUNT_FOR;

const MAX_LIMIT: usize = 500;

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Browse {
    /// Lists only alerts below this offset.
    before: Option<u64>,
    limit: Option<usize>,
}

#[derive(Default, Serialize)]
pub(crate) struct Found {
    kept: Range<u64>,
    /// EVE lines. Fewer than the limit only if no older alert matches.
    alerts: Vec<String>,
    /// What each rule would match if no rule were chosen.
    by_rule: BTreeMap<String, u64>,
    /// Otherwise the counts are those of the newest alerts only.
    counted_all: bool,
}

impl Browse {
    pub const NAMES: [&str; 2] = ["before", "limit"];

    pub fn run(
        &self,
        access: &Access,
        filter: Filter,
        asked: StillAsked,
    ) -> Result<Found, SearchError> {
        let open = |search| Results::open(access, search, true, Patience::silent(ELECTED_WITHIN));
        let limit = self.limit.unwrap_or(100).clamp(1, MAX_LIMIT);
        let of_any_rule = Filter { rules: Vec::new(), ..filter.clone() };
        let mut found = Found::default();

        let offsets = 0..self.before.unwrap_or(u64::MAX);
        let mut listed = open(Search { filter, offsets, want: Want::NewestFirst, seen: None })?;
        let mut end = None;
        while found.alerts.len() < limit
            && let Some(page) = listed.next_page()?
        {
            asked()?;
            found.kept = page.kept.start..*end.get_or_insert(page.kept.end);
            let wanted = page.alerts.iter().take(limit - found.alerts.len());
            found.alerts.extend(wanted.map(|saved| saved.eve_line()));
        }
        drop(listed);

        let offsets = found.kept.clone();
        let mut counted =
            open(Search { filter: of_any_rule, offsets, want: Want::Counts, seen: None })?;
        let mut began = None;
        while let Some(page) = counted.next_page()? {
            found.counted_all = page.rest.is_empty();
            for (rule, count) in page.counts {
                *found.by_rule.entry(rule).or_default() += count;
            }
            if began.get_or_insert_with(Instant::now).elapsed() > COUNT_FOR {
                break;
            }
        }
        Ok(found)
    }
}
