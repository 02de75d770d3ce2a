//! Keeps a file of EVE lines equal to the alert log, or relays the log to a receiver.

mod claim;
mod edges;
mod eve_file;
mod place;
mod provisional;
mod reads;
mod record;
mod recovery;
mod relay;
mod rotated;
mod timers;
mod unsettled;

use std::path::Path;

use seine_cluster::Search;
use seine_node::{Access, Alerts, Error, Patience};

pub use self::eve_file::{EveFile, Written};
pub use self::provisional::ProvisionalFile;
pub use self::relay::{Credentials, IncidentRelay, Receiver, Relay, RelayError, Target};

/// Fails unless the file's place is one of this cluster's log. Nothing of a new file is saved before.
pub fn check_place(
    access: &Access,
    file: &mut EveFile,
    patience: impl Fn() -> Patience,
) -> Result<(), Error> {
    let why = "it holds another cluster's alerts, or some that a restore has undone; move it away, \
               with its rotated files and its state";
    let page = place::check((file.next(), file.last()), access, patience, (file.path(), why))?;
    file.belongs_to(&page)
}

/// Follows [`check_place`]. Unless it follows the log, it returns once the file holds all of it.
pub fn forward(
    access: &Access,
    file: &mut EveFile,
    follow: bool,
    patience: impl Fn() -> Patience,
) -> Result<(), Error> {
    loop {
        tracing::info!(file = %file.path().display(), offset = file.next(), "forwarding");
        let search = Search { seen: file.last(), ..Search::all_from(file.next()) };
        let mut log = Alerts::search(access, search, follow, patience())?;
        loop {
            let page = log.next_step()?;
            page.iter().filter(|it| !it.alerts.is_empty()).for_each(|it| file.reads(it.origin));
            if file.append(page.as_ref().map_or(&[], |page| &page.alerts))? == Written::Rotated {
                break;
            } else if page.is_none() {
                return Ok(());
            }
        }
    }
}

fn invalid(path: &Path, reason: &str) -> Error {
    Error::Other(format!("{}: {reason}", path.display()))
}
