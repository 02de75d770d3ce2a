//! How far one receiver has confirmed the log.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use seine_cluster::{SavedAlert, Search};
use seine_node::{Access, At, Error, Patience, files};
use serde::{Deserialize, Serialize};

use crate::edges::Mark;
use crate::{find, invalid};

#[derive(Serialize, Deserialize)]
struct Confirmed {
    next: u64,
    last: Option<Mark>,
}

pub(super) struct Position {
    path: PathBuf,
    confirmed: Confirmed,
    _lock: File,
}

impl Position {
    pub fn open(folder: &Path, from: u64) -> Result<Self, Error> {
        let lock = lock_folder(folder)?;
        let path = folder.join("position.json");
        if !path.exists() {
            files::write_versioned(&path, &Confirmed { next: from, last: None })?;
        }
        Ok(Self { confirmed: files::read_versioned(&path)?, path, _lock: lock })
    }

    pub fn next(&self) -> u64 {
        self.confirmed.next
    }

    /// For the rest of the log, once that has proved to be the log that this position is in.
    pub fn search(
        &self,
        access: &Access,
        patience: impl Fn() -> Patience,
    ) -> Result<Search, Error> {
        let mut search = Search::all_from(self.next());
        if let Some(last) = &self.confirmed.last {
            let why = "it is a place in another cluster's log, or one that a restore has undone; \
                       delete it, and start again with --from";
            let missing = |advice: &str| invalid(&self.path, &format!("{why}{advice}"));
            search.seen = find(last, access, patience, missing)?;
        }
        Ok(search)
    }

    pub fn pass(&mut self, alert: &SavedAlert) -> Result<(), Error> {
        let last = Mark::of(alert.eve_line().as_bytes());
        self.confirmed = Confirmed { next: alert.offset + 1, last };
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
