//! An empty file in a keeper's folder whose name counts the keeper's starts, as its identity does.
//!
//! A copy that is unpacked over a later folder leaves the later logs and snapshots in place, so some
//! groups would go back and others not. It leaves the later mark too, but replaces the identity.
//! Files that are earlier than the copy do no harm, since a crash can leave those as well.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use crate::error::{At, Error};

const PREFIX: &str = "start-";

fn marks(data: &Path) -> Vec<u64> {
    let files = fs::read_dir(data).into_iter().flatten().flatten();
    Vec::from_iter(
        files.filter_map(|file| file.file_name().to_str()?.strip_prefix(PREFIX)?.parse().ok()),
    )
}

fn path(data: &Path, start: u64) -> PathBuf {
    data.join(format!("{PREFIX}{start}"))
}

/// `starts` is what the folder's identity says, unless that is damaged.
pub(crate) fn check(data: &Path, starts: Option<u64>) -> Result<(), Error> {
    let marks = marks(data);
    // A copy from a release that made no marks counts for one.
    let is_mixed = marks.len() + usize::from(starts == Some(0)) > 1;
    if !is_mixed || marks.iter().max() <= starts.as_ref() {
        return Ok(());
    }
    Err(Error::Other(format!(
        "the data folder {} holds a copy that was put over later files; empty it, and put the copy \
         back again",
        data.display()
    )))
}

pub(crate) fn next(data: &Path) -> u64 {
    marks(data).into_iter().max().unwrap_or(0).saturating_add(1)
}

/// Only once the identity says so too.
pub(crate) fn renew(data: &Path, start: u64) -> Result<(), Error> {
    let (mark, earlier) = (path(data, start), marks(data));
    match earlier[..] {
        [] => File::create(&mark).map(drop),
        _ => earlier.iter().try_for_each(|&earlier| fs::rename(path(data, earlier), &mark)),
    }
    .and_then(|()| seine_files::sync_name(&mark))
    .at(&mark)
}
