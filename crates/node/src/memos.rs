//! Where a keeper's replicas leave their memos: in memory that outlives the process but not the boot.
//!
//! They hold only while the data folder has run nowhere else. So each run leaves its name there, as
//! that of an empty file, before it says anything.

use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::timers::ORPHANS_KEPT_FOR;
use crate::{Error, start_mark};

const RUN_PREFIX: &str = "run-";
const SHARED_MEMORY: &str = "/dev/shm";
/// A link to the data folder.
const DATA: &str = "data";
/// The marks that the data folder can have, unless it has run elsewhere since. It is a link, which
/// takes no room.
const STARTS: &str = "starts";

/// `None` if the machine has no such memory that is this user's alone. It must come before `start` is marked.
pub(crate) fn folder(cluster: u64, data: &Path, start: &str) -> Option<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let all = Path::new(SHARED_MEMORY).join(format!("seine-memos-{user}"));
    _ = fs::DirBuilder::new().mode(0o700).create(&all);
    let found = fs::symlink_metadata(&all).ok()?;
    (found.is_dir() && found.uid() == user && found.mode() & 0o777 == 0o700).then_some(())?;
    remove_orphans(&all);
    let place = fs::metadata(data).ok()?;
    let folder = all.join(format!("{cluster:016x}-{}-{}", place.dev(), place.ino()));
    take_up(&folder, data, start).ok()?;
    _ = fs::remove_file(folder.join(DATA));
    symlink(fs::canonicalize(data).ok()?, folder.join(DATA)).ok()?;
    Some(folder)
}

/// Unlike a start's mark it waits for no other file to be written, so even a full disk takes it.
pub(crate) fn mark_run(data: &Path, start: &str) -> Result<(), Error> {
    start_mark::replace(data, RUN_PREFIX, &run_mark(start))
}

fn run_mark(start: &str) -> String {
    format!("{RUN_PREFIX}{start}")
}

/// A run on another machine has heard peers that these memos have not, so they must vouch for nobody.
fn take_up(folder: &Path, data: &Path, start: &str) -> io::Result<()> {
    let mut marks = [start_mark::marks(data), start_mark::named(data, RUN_PREFIX)].concat();
    let is_outdone = |known: PathBuf| marks.iter().any(|mark| known.iter().all(|it| it != &**mark));
    if fs::read_link(folder.join(STARTS)).is_ok_and(is_outdone) {
        fs::remove_dir_all(folder)?;
    }
    fs::create_dir_all(folder)?;
    // This run may end before it has replaced the former marks.
    marks.extend([start.into(), run_mark(start)]);
    let next = folder.join("next-starts");
    _ = fs::remove_file(&next);
    symlink(marks.join("/"), &next)?;
    fs::rename(next, folder.join(STARTS))
}

fn remove_orphans(all: &Path) {
    for entry in fs::read_dir(all).into_iter().flatten().flatten() {
        let age =
            entry.metadata().and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
        if age > Some(ORPHANS_KEPT_FOR) && matches!(entry.path().join(DATA).try_exists(), Ok(false))
        {
            _ = fs::remove_dir_all(entry.path());
        }
    }
}

#[test]
fn memos_outlast_any_start_but_one_on_another_machine() {
    let [here, there, data] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let finds_memo = |machine: &Path, is_marked| {
        let (folder, start) = (machine.join("memos"), start_mark::new());
        take_up(&folder, data.path(), &start).unwrap();
        mark_run(data.path(), &start).unwrap();
        if is_marked {
            start_mark::renew(data.path(), &start).unwrap();
        }
        fs::File::create_new(folder.join("memo")).is_err()
    };
    let (here, there) = (here.path(), there.path());
    let found = [true, true, false, false, true, true].map(|is_marked| finds_memo(here, is_marked));
    assert_eq!(found, [false, true, true, true, true, true]);
    // An earlier release leaves memos, and no such file.
    fs::remove_file(here.join("memos").join(STARTS)).unwrap();
    start_mark::renew(data.path(), &start_mark::new()).unwrap();
    assert_eq!([here, there, here].map(|it| finds_memo(it, true)), [true, false, false]);
    // The disk is too full for the identity, and so keeps its start's mark.
    assert_eq!([here, there, here].map(|it| finds_memo(it, false)), [true, false, false]);
}
