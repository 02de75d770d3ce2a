//! Keeps a file of EVE lines equal to the alert log.

mod edges;
mod eve_file;
mod record;
mod recovery;
mod rotated;

use std::path::Path;

use seine_node::{Access, Alerts, Error, Patience};

use self::edges::Mark;
pub use self::eve_file::{EveFile, Written};

/// Unless it follows, it returns once the file holds the whole log.
pub fn forward(
    access: &Access,
    file: &mut EveFile,
    follow: bool,
    patience: impl Fn() -> Patience,
) -> Result<(), Error> {
    if let Some(last) = file.last()
        && !is_in_log(last, &mut Alerts::open(access, last.offset, false, patience())?)?
    {
        return Err(invalid(file.path(), "it holds another cluster's alerts"));
    }
    loop {
        tracing::info!(file = %file.path().display(), offset = file.next(), "forwarding");
        let mut log = Alerts::open(access, file.next(), follow, patience())?;
        loop {
            let page = log.next_page()?;
            if file.append(page.as_deref().unwrap_or_default())? == Written::Rotated {
                break;
            } else if page.is_none() {
                return Ok(());
            }
        }
    }
}

/// Also true if retention has dropped it, since nothing can then be compared.
fn is_in_log(mark: &Mark, log: &mut Alerts) -> Result<bool, Error> {
    while let Some(page) = log.next_page()? {
        if let Some(saved) = page.first() {
            let same = Mark::of(saved.eve_line().as_bytes()).as_ref() == Some(mark);
            return Ok(same || saved.offset > mark.offset);
        }
    }
    Ok(false)
}

fn invalid(path: &Path, reason: &str) -> Error {
    Error::Other(format!("{}: {reason}", path.display()))
}
