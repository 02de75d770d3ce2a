//! How far one receiver has confirmed the log.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use seine_cluster::{LogMark, Origin, Search};
use seine_node::{Access, At, Error, Patience, files};
use serde::{Deserialize, Serialize};

use crate::edges::Mark;
use crate::{invalid, place};

#[derive(Default, Serialize, Deserialize)]
struct Confirmed {
    next: u64,
    last: Option<Mark>,
    #[serde(default)]
    origin: Option<Origin>,
}

pub(super) struct Position {
    path: PathBuf,
    confirmed: Confirmed,
    _lock: File,
}

impl Position {
    /// `from` counts until a log has borne a place out.
    pub fn open(folder: &Path, from: Option<u64>) -> Result<Self, Error> {
        let lock = lock_folder(folder)?;
        let path = folder.join("position.json");
        let saved = path.exists().then(|| files::read_versioned(&path)).transpose()?;
        let mut confirmed: Confirmed = saved.unwrap_or_default();
        confirmed.next = from.filter(|_| confirmed.last.is_none()).unwrap_or(confirmed.next);
        Ok(Self { confirmed, path, _lock: lock })
    }

    pub fn next(&self) -> u64 {
        self.confirmed.next
    }

    fn last(&self) -> Option<LogMark> {
        self.confirmed.last.as_ref().map(|last| last.in_log(self.confirmed.origin))
    }

    /// Fails unless it is a place in this cluster's log. A new one is saved only then.
    pub fn check(&mut self, access: &Access, patience: impl Fn() -> Patience) -> Result<(), Error> {
        let why = "it is a place in another cluster's log, or one that a restore has undone; \
                   delete it, and start again with --from";
        let page = place::check((self.next(), self.last()), access, patience, (&self.path, why))?;
        let Some(reached) = page.reached.filter(|_| self.confirmed.origin.is_none()) else {
            return Ok(());
        };
        self.pass(LogMark { origin: reached.origin, ..self.last().unwrap_or(reached) })
    }

    /// For the rest of the log.
    pub fn search(&self) -> Search {
        Search { seen: self.last(), ..Search::all_from(self.next()) }
    }

    pub fn pass(&mut self, last: LogMark) -> Result<(), Error> {
        let (next, origin) = (last.offset + 1, last.origin);
        self.confirmed = Confirmed { next, last: Some(last.into()), origin };
        files::write_versioned(&self.path, &self.confirmed)
    }
}

pub(super) fn lock_folder(folder: &Path) -> Result<File, Error> {
    fs::create_dir_all(folder).map_err(|error| {
        invalid(folder, &format!("{error}; name a folder that it may write with --state"))
    })?;
    let lock = files::try_lock(&folder.join("lock"))?;
    let lock = lock.ok_or_else(|| invalid(folder, "another forwarder uses it"))?;
    seine_files::remove_unfinished(folder).at(folder)?;
    Ok(lock)
}
