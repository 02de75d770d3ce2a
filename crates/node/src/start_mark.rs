//! An empty file in a keeper's folder that gets a new name at each start. The folder's identity
//! lists the names that it has had.
//!
//! A copy that is unpacked over a later folder leaves the later logs and snapshots in place, so some
//! groups would go back and others not. It leaves the later mark too, which its identity lacks.
//! Files that are earlier than the copy do no harm, since a crash can leave those as well.

use std::fs::{self, File};
use std::path::Path;

use crate::driver::random;
use crate::error::{At, Error};

const PREFIX: &str = "start-";
/// A backup that is refreshed in place can be restored if it began within so many starts.
const REMEMBERED: usize = 1_000;

pub(crate) fn marks(data: &Path) -> Vec<String> {
    named(data, PREFIX)
}

pub(crate) fn named(data: &Path, prefix: &str) -> Vec<String> {
    let files = fs::read_dir(data).into_iter().flatten().flatten();
    let names = files.filter_map(|file| file.file_name().into_string().ok());
    names.filter(|name| name.starts_with(prefix)).collect()
}

/// `starts` is what the folder's identity lists, unless that is damaged.
pub(crate) fn check(data: &Path, starts: Option<&[String]>) -> Result<(), Error> {
    let marks = marks(data);
    // A copy from a release that made no marks counts for one.
    let is_mixed = marks.len() + usize::from(starts == Some(&[])) > 1;
    if !is_mixed || starts.is_some_and(|starts| marks.iter().all(|mark| starts.contains(mark))) {
        return Ok(());
    }
    Err(Error::Other(format!(
        "the data folder {} holds a copy that was put over later files; empty it, and put the copy \
         back again",
        data.display()
    )))
}

pub(crate) fn new() -> String {
    format!("{PREFIX}{:016x}", random())
}

/// Lists this start's mark once, however often a full disk makes it try.
pub(crate) fn add(starts: &mut Vec<String>, mark: &str) {
    starts.retain(|listed| listed != mark);
    starts.push(mark.into());
    starts.drain(..starts.len().saturating_sub(REMEMBERED));
}

/// Only once the identity lists it.
pub(crate) fn renew(data: &Path, mark: &str) -> Result<(), Error> {
    replace(data, PREFIX, mark)
}

/// Leaves `mark` as the only file with that prefix, and syncs that. It takes no block of the disk.
pub(crate) fn replace(data: &Path, prefix: &str, mark: &str) -> Result<(), Error> {
    let (path, earlier) = (data.join(mark), named(data, prefix));
    match earlier[..] {
        [] => File::create(&path).map(drop),
        _ => earlier.iter().try_for_each(|earlier| fs::rename(data.join(earlier), &path)),
    }
    .and_then(|()| seine_files::sync_name(&path))
    .at(&path)
}

#[test]
fn a_start_that_is_noted_again_and_again_pushes_no_other_out() {
    let (earlier, this) = (new(), new());
    let mut starts = vec![earlier.clone()];
    (0..=REMEMBERED).for_each(|_| add(&mut starts, &this));
    assert_eq!(starts, [earlier, this]);
}
