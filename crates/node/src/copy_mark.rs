//! An empty file in a data folder, by which the operator says that it was put back from a copy.
//! To its keeper, such a folder looks like any old disk.

use std::fs;
use std::path::Path;

use seine_cluster::CopyMark;

use crate::error::{At, Error};
use crate::files;

const NEW: &str = "restored";
const SETTLED: &str = "once-restored";

pub(crate) fn set(data: &Path) -> Result<(), Error> {
    files::replace(&data.join(NEW), b"")
}

pub(crate) fn read(data: &Path) -> Option<CopyMark> {
    let mut marks = [(NEW, CopyMark::New), (SETTLED, CopyMark::Settled)].into_iter();
    marks.find_map(|(name, mark)| data.join(name).exists().then_some(mark))
}

pub(crate) fn settle(data: &Path) -> Result<(), Error> {
    fs::rename(data.join(NEW), data.join(SETTLED)).at(data)
}
