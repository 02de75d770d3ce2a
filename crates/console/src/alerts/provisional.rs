//! One request's worth of the provisional alerts.

use std::time::Instant;

use seine_cluster::{Filter, Provisional, ProvisionalCursor};
use seine_node::timers::ELECTED_WITHIN;
use seine_node::{Access, Error, Patience, ProvisionalAlerts};
use serde::Deserialize;

use super::read::{MAX_LIMIT, wait_of};
use super::results::check_rules;
use super::{SearchError, StillAsked};

/// An answer ends with the page that brings it to so many.
const ANSWER_RECORDS: usize = 1_000;

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct ReadProvisional {
    /// That of the last answer. Without one, it begins with the alerts that are open now.
    cursor: String,
    /// How many seconds to wait at the end of the stream.
    wait: u64,
    /// Only so many of the open alerts, the newest first.
    newest: Option<usize>,
}

pub(crate) struct Records {
    pub found: Vec<Provisional>,
    pub next: ProvisionalCursor,
    /// Retention has dropped some before them.
    pub has_skipped: bool,
    /// All that are neither saved nor withdrawn yet, whatever the filter.
    pub open: u64,
}

impl ReadProvisional {
    pub const NAMES: [&str; 3] = ["cursor", "wait", "newest"];

    pub fn run(
        &self,
        access: &Access,
        filter: &Filter,
        asked: StillAsked,
    ) -> Result<Records, SearchError> {
        let cursor = Some(&self.cursor).filter(|it| !it.is_empty()).map(|it| it.parse());
        let cursor = cursor.transpose().map_err(SearchError::WrongCursor)?;
        match self.newest {
            Some(_) if cursor.is_some() => Err(SearchError::WrongCursor("leave it or newest out")),
            Some(count @ 1..=MAX_LIMIT) => newest(count, access, filter, asked),
            Some(_) => Err(SearchError::WrongLimit(MAX_LIMIT)),
            None => self.read_on(cursor, access, filter, asked),
        }
    }

    fn read_on(
        &self,
        cursor: Option<ProvisionalCursor>,
        access: &Access,
        filter: &Filter,
        asked: StillAsked,
    ) -> Result<Records, SearchError> {
        if !filter.rules.is_empty() {
            check_rules(access, &filter.rules, Patience::silent(ELECTED_WITHIN))?;
        }
        let (began, wait) = (Instant::now(), wait_of(self.wait)?);
        let (mut stream, mut found) = (open(access, cursor)?, Vec::new());
        let mut has_skipped = false;
        loop {
            let page = stream.next_page()?;
            asked()?;
            if page.has_restarted || page.cursor.next > page.end {
                return Err(Error::Denied("this cluster has not given that cursor".into()).into());
            }
            found.extend(page.records.into_iter().filter(|it| filter.passes(&it.alert)));
            has_skipped |= page.has_skipped;
            let may_end = has_skipped || !found.is_empty() || began.elapsed() >= wait;
            if found.len() >= ANSWER_RECORDS || page.cursor.next == page.end && may_end {
                return Ok(Records { found, next: page.cursor, has_skipped, open: page.open });
            }
        }
    }
}

fn open(access: &Access, cursor: Option<ProvisionalCursor>) -> Result<ProvisionalAlerts, Error> {
    ProvisionalAlerts::open(access, cursor, Patience::silent(ELECTED_WITHIN))
}

/// Reads ever longer stretches, from the end backwards.
fn newest(
    count: usize,
    access: &Access,
    filter: &Filter,
    asked: StillAsked,
) -> Result<Records, SearchError> {
    let last = open(access, Some(ProvisionalCursor::END))?.next_page()?;
    let (mut cursor, began) = (last.cursor, last.end);
    (cursor.next, cursor.began) = (began, began);
    let (mut found, mut until) = (Vec::new(), began);
    while found.len() < count && until > 0 {
        let next = began.saturating_sub(4 * (began - until).max(count as u64));
        let mut stream = open(access, Some(ProvisionalCursor::at(next, u64::MAX)))?;
        found.clear();
        loop {
            let page = stream.next_page()?;
            asked()?;
            found.extend(page.records.into_iter().filter(|it| filter.passes(&it.alert)));
            if page.cursor.next >= began {
                until = if page.open == 0 { 0 } else { next };
                break;
            }
        }
    }
    let found = found.into_iter().rev().take(count).collect();
    Ok(Records { found, next: cursor, has_skipped: false, open: last.open })
}
