//! Keeps a file of EVE lines equal to the alert log, or relays the log to a receiver.

mod claim;
mod edges;
mod eve_file;
mod provisional;
mod reads;
mod record;
mod recovery;
mod relay;
mod rotated;

use std::path::Path;

use seine_cluster::{LogMark, Page, Search};
use seine_node::{Access, Alerts, Error, Patience};

use self::edges::Mark;
pub use self::eve_file::{EveFile, Written};
pub use self::provisional::ProvisionalFile;
pub use self::relay::{Credentials, IncidentRelay, Receiver, Relay, RelayError, Target};

/// Unless it follows, it returns once the file holds the whole log.
pub fn forward(
    access: &Access,
    file: &mut EveFile,
    follow: bool,
    patience: impl Fn() -> Patience,
) -> Result<(), Error> {
    // Without a line to compare, a later start could not tell that the log has changed.
    if let (None, Some(before)) = (file.last(), file.next().checked_sub(1))
        && let Some(page) = first_page(&mut Alerts::open(access, before, false, patience())?)?
        && page.alerts[0].offset == before
    {
        file.follows(&page.alerts[0])?;
    }
    let mut seen = None;
    if let Some(last) = file.last() {
        let why = "it holds another cluster's alerts, or some that a restore has undone; move it \
                   away, with its rotated files and its state";
        seen = find(last, access, &patience, |advice| {
            invalid(file.path(), &format!("{why}{advice}"))
        })?;
    }
    loop {
        tracing::info!(file = %file.path().display(), offset = file.next(), "forwarding");
        let search = Search { seen, ..Search::all_from(file.next()) };
        let mut log = Alerts::search(access, search, follow, patience())?;
        loop {
            let page = log.next_step()?;
            seen = seen.max(page.as_ref().and_then(|page| page.newest));
            if file.append(page.as_ref().map_or(&[], |page| &page.alerts))? == Written::Rotated {
                break;
            } else if page.is_none() {
                return Ok(());
            }
        }
    }
}

/// Fails unless the log has that alert, or retention has dropped it. Returns the log's newest.
fn find(
    mark: &Mark,
    access: &Access,
    patience: impl Fn() -> Patience,
    missing: impl Fn(&str) -> Error,
) -> Result<Option<LogMark>, Error> {
    let log = || Alerts::open(access, mark.offset, false, patience());
    let found = first_page(&mut log()?)?.filter(|page| {
        let saved = &page.alerts[0];
        saved.offset > mark.offset || Mark::of(saved.eve_line().as_bytes()).as_ref() == Some(mark)
    });
    if let Some(page) = found {
        return Ok(page.newest);
    }
    let restored = log()?.next_step()?.and_then(|page| page.restored_until);
    let advice = |end| format!(". With --from {end} it goes on after the backup's last alert");
    Err(missing(&restored.filter(|end| *end <= mark.offset).map(advice).unwrap_or_default()))
}

/// It has at least one alert.
fn first_page(log: &mut Alerts) -> Result<Option<Page>, Error> {
    while let Some(page) = log.next_step()? {
        if !page.alerts.is_empty() {
            return Ok(Some(page));
        }
    }
    Ok(None)
}

fn invalid(path: &Path, reason: &str) -> Error {
    Error::Other(format!("{}: {reason}", path.display()))
}
