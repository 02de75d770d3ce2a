//! An empty file in a keeper's folder that gets a new name at each start.
//!
//! A copy that is unpacked over a later folder leaves the later logs and snapshots in place, so some
//! groups would go back and others not. It leaves the later mark too.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use crate::driver::random;
use crate::error::{At, Error};

const PREFIX: &str = "start-";

fn marks(data: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(data).into_iter().flatten().flatten();
    let marks =
        files.filter(|file| file.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()));
    marks.map(|file| file.path()).collect()
}

/// A copy from a release that made no marks counts for one.
pub(crate) fn check(data: &Path, is_of_earlier_release: bool) -> Result<(), Error> {
    if marks(data).len() + usize::from(is_of_earlier_release) <= 1 {
        return Ok(());
    }
    Err(Error::Other(format!(
        "the data folder {} holds a copy that was put over later files; empty it, and put the copy \
         back again",
        data.display()
    )))
}

pub(crate) fn renew(data: &Path) -> Result<(), Error> {
    let path = data.join(format!("{PREFIX}{:016x}", random()));
    match marks(data).pop() {
        Some(earlier) => fs::rename(earlier, &path),
        None => File::create(&path).map(drop),
    }
    .and_then(|()| seine_files::sync_name(&path))
    .at(&path)
}
