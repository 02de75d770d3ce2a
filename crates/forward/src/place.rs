//! The one rule for every target: a place counts only in the log that it came from.

use std::path::Path;

use seine_cluster::{LogMark, Page, Search};
use seine_node::{Access, Alerts, Error, Patience};

use crate::invalid;

/// Fails unless this log reaches `next`, and has had the alert that was sent `last`. The page has
/// the mark of the alert before `next`. An error blames `keeper`, which has kept the place, with `why`.
pub(crate) fn check(
    (next, last): (u64, Option<LogMark>),
    access: &Access,
    patience: impl Fn() -> Patience,
    (keeper, why): (&Path, &str),
) -> Result<Page, Error> {
    let ask = |next, seen| -> Result<Page, Error> {
        let search = Search { offsets: next..next, seen, ..Search::all_from(next) };
        Ok(Alerts::search(access, search, true, patience())?.next_step()?.unwrap_or_default())
    };
    match (ask(next, last), last) {
        (Err(Error::Denied(said)), Some(last)) if said.contains(LogMark::MISSING) => {
            let end = ask(0, None)?.restored_until.filter(|end| *end <= last.offset);
            let advice = end
                .map(|end| format!(". With --from {end} it goes on after the backup's last alert"));
            Err(invalid(keeper, &format!("{why}{}", advice.unwrap_or_default())))
        }
        // If retention has passed `next`, the reader is yet to be told what it lost.
        (page, _) => page.map(|page| {
            let before = |it| Some(LogMark { offset: next.checked_sub(1)?, ..it });
            Page { reached: page.reached.and_then(before), ..page }
        }),
    }
}
