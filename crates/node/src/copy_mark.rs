//! An empty file in a data folder, by which the operator says that it was put back from a copy.
//! To its keeper, such a folder looks like any old disk.

use std::fs;
use std::path::Path;

use seine_cluster::CopyMark;

use crate::error::{At, Error};
use crate::{files, start_mark};

/// The name of the folder's last start follows, since an earlier release would run past the mark.
const UNSEEN: &str = "restored-after-";
const NEW: &str = "restored";
const SETTLED: &str = "once-restored";

pub(crate) fn set(data: &Path) -> Result<(), Error> {
    files::replace(&data.join(unseen(data)), b"")
}

fn unseen(data: &Path) -> String {
    format!("{UNSEEN}{}", start_mark::marks(data).into_iter().min().unwrap_or_default())
}

/// Before this start is noted.
pub(crate) fn take_up(data: &Path) -> Result<(), Error> {
    for file in fs::read_dir(data).at(data)?.flatten() {
        match file.file_name().to_string_lossy() {
            name if !name.starts_with(UNSEEN) => {}
            name if name == unseen(data) => fs::rename(file.path(), data.join(NEW)).at(data)?,
            _ => fs::remove_file(file.path()).at(data)?,
        }
    }
    Ok(())
}

pub(crate) fn read(data: &Path) -> Option<CopyMark> {
    let mut marks = [(NEW, CopyMark::New), (SETTLED, CopyMark::Settled)].into_iter();
    marks.find_map(|(name, mark)| data.join(name).exists().then_some(mark))
}

pub(crate) fn settle(data: &Path) -> Result<(), Error> {
    fs::rename(data.join(NEW), data.join(SETTLED)).at(data)
}

#[test]
fn a_mark_that_an_earlier_release_has_run_past_counts_for_nothing() {
    let is_marked = |has_run| {
        let data = tempfile::tempdir().unwrap();
        set(data.path()).unwrap();
        if has_run {
            start_mark::renew(data.path(), &start_mark::new()).unwrap();
        }
        take_up(data.path()).unwrap();
        read(data.path()).is_some()
    };
    assert_eq!([false, true].map(is_marked), [true, false]);
}
