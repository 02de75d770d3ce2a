//! One request's worth of the log, from an offset.

use std::time::{Duration, Instant};

use seine_cluster::{Filter, LogMark, Search};
use seine_node::{Access, Patience};
use serde::Deserialize;

use super::{Results, SearchError, StillAsked};
use crate::cluster::ANSWER_WITHIN;

pub(super) const MAX_LIMIT: usize = 10_000;
pub(super) const MAX_WAIT_S: u64 = 60;

#[derive(Deserialize)]
#[serde(default)]
pub(crate) struct Read {
    from: u64,
    limit: usize,
    /// How many seconds to wait at the end of the log.
    wait: u64,
    /// That of the answer which gave `from`.
    mark: String,
}

impl Default for Read {
    fn default() -> Self {
        Self { from: 0, limit: 1_000, wait: 0, mark: String::new() }
    }
}

#[derive(Default)]
pub(crate) struct Lines {
    pub eve: String,
    /// The offset to go on from.
    pub next: u64,
    /// The oldest offset that retention has left.
    pub oldest: u64,
    pub mark: Option<LogMark>,
}

impl Read {
    pub const NAMES: [&str; 4] = ["from", "limit", "wait", "mark"];

    /// Gives fewer lines than the limit only if it has searched to the end of the log.
    pub fn run(
        &self,
        access: &Access,
        filter: Filter,
        asked: StillAsked,
    ) -> Result<Lines, SearchError> {
        let (limit, wait) = (self.limit, Duration::from_secs(self.wait.min(MAX_WAIT_S)));
        if !(1..=MAX_LIMIT).contains(&limit) {
            return Err(SearchError::WrongLimit(MAX_LIMIT));
        }
        let mark = Some(&self.mark).filter(|mark| !mark.is_empty());
        let seen = mark.map(|mark| mark.parse()).transpose().map_err(SearchError::WrongMark)?;
        let search = Search {
            filter: filter.clone(),
            seen: seen.or(LogMark::before(self.from)),
            ..Search::all_from(self.from)
        };
        let mut results = Results::open(access, search, true, Patience::silent(ANSWER_WITHIN))?;
        let (began, mut lines, mut found) = (Instant::now(), Lines::default(), 0);
        while let Some(page) = results.next_page()? {
            asked()?;
            // A search checks one mark, and this one has passed.
            if seen.is_some() && page.kept.end < self.from {
                return Self { mark: String::new(), ..*self }.run(access, filter, asked);
            }
            (lines.next, lines.oldest, lines.mark) =
                (page.rest.start, page.kept.start, page.newest);
            for saved in &page.alerts {
                lines.eve += &saved.eve_line();
                found += 1;
                if found == limit {
                    return Ok(Lines { next: saved.offset + 1, ..lines });
                }
            }
            if page.rest.is_empty() && (found > 0 || began.elapsed() >= wait) {
                break;
            }
        }
        Ok(lines)
    }
}
