//! One request's worth of the log, from an offset.

use std::time::{Duration, Instant};

use seine_cluster::{Filter, LogMark, Page, Search};
use seine_node::timers::ELECTED_WITHIN;
use seine_node::{Access, Error, Patience};
use serde::Deserialize;

use super::{Results, SearchError, StillAsked};

pub(super) const MAX_LIMIT: usize = 10_000;
const MAX_WAIT_S: u64 = 60;
/// In place of a mark: the reader knows that its offset is one of this log.
const TRUSTED: &str = "current";
/// After a restore an offset names another alert, and no server can tell which of the two is meant.
const UNMARKED: &str = "a `from` above 0 needs the Seine-Log-Mark of the answer that gave it. For \
                        an offset that you know to be this log's, give mark=current";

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
    /// Of the alert before `next`, and of the log's newest, for a reader that skips ahead.
    marks: [Option<LogMark>; 2],
}

impl Lines {
    pub fn mark(&self) -> String {
        let mut marks = Vec::from_iter(self.marks.iter().flatten().map(LogMark::to_string));
        marks.dedup();
        marks.join(".")
    }
}

pub(super) fn wait_of(seconds: u64) -> Result<Duration, SearchError> {
    (seconds <= MAX_WAIT_S)
        .then(|| Duration::from_secs(seconds))
        .ok_or(SearchError::WrongWait(MAX_WAIT_S))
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
        let (limit, wait) = (self.limit, wait_of(self.wait)?);
        if !(1..=MAX_LIMIT).contains(&limit) {
            return Err(SearchError::WrongLimit(MAX_LIMIT));
        } else if self.from > 0 && self.mark.is_empty() {
            return Err(SearchError::WrongMark(UNMARKED));
        }
        let mark = Some(&*self.mark).filter(|mark| !["", TRUSTED].contains(mark));
        let marks = mark.into_iter().flat_map(|mark| mark.split('.')).map(str::parse);
        let marks: Vec<LogMark> =
            marks.collect::<Result<_, _>>().map_err(SearchError::WrongMark)?;
        let seen = marks.iter().find(|it| it.offset >= self.from.saturating_sub(1));
        let seen = seen.or(marks.last()).copied();
        let search = Search { filter, seen, ..Search::all_from(self.from) };
        let mut results = Results::open(access, search, true, Patience::silent(ELECTED_WITHIN))?;
        let (began, mut lines, mut room) = (Instant::now(), Lines::default(), limit);
        while let Some(page) = results.next_page()? {
            asked()?;
            self.check_place(seen, &page)?;
            (lines.next, lines.oldest, lines.marks) =
                (page.rest.start, page.kept.start, [page.reached, page.newest]);
            for saved in page.alerts.iter().take(room) {
                lines.eve += &saved.eve_line();
                room -= 1;
                if room == 0 {
                    (lines.next, lines.marks[0]) =
                        (saved.offset + 1, Some(saved.mark(page.origin)));
                }
            }
            if room == 0 || page.rest.is_empty() && (room < limit || began.elapsed() >= wait) {
                break;
            }
        }
        Ok(lines)
    }

    /// An offset beyond a backup's end may be one of the log that was lost. The mark of an
    /// alert before that end does not show that it is not.
    fn check_place(&self, seen: Option<LogMark>, page: &Page) -> Result<(), Error> {
        let Some(end) = page.first_setback.filter(|end| *end < self.from) else { return Ok(()) };
        let cluster = page.origin.cluster;
        let is_own =
            |it: LogMark| it.offset >= end || it.origin.is_some_and(|it| it.cluster == cluster);
        if seen.is_some_and(is_own) || self.mark == TRUSTED {
            return Ok(());
        }
        Err(Error::Denied(format!(
            "it was restored from a backup or copy, so offsets from {end} on name other alerts than before. \
             Read it again from {end}, and pass each answer's mark on. If you know that {} is an \
             offset of the restored log, add mark={TRUSTED}",
            self.from
        )))
    }
}
