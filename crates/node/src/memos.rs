//! Where a keeper's replicas leave their memos: in memory that outlives the process but not the boot.

use std::fs;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;

const SHARED_MEMORY: &str = "/dev/shm";
/// A link to the data folder.
const DATA: &str = "data";
/// A data folder may also be out of sight, in another mount namespace.
const ORPHANS_KEPT_FOR: Duration = Duration::from_secs(600);

/// `None` if the machine has no such memory that is this user's alone.
pub(crate) fn folder(cluster: u64, data: &Path) -> Option<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let all = Path::new(SHARED_MEMORY).join(format!("seine-memos-{user}"));
    _ = fs::DirBuilder::new().mode(0o700).create(&all);
    let found = fs::symlink_metadata(&all).ok()?;
    (found.is_dir() && found.uid() == user && found.mode() & 0o777 == 0o700).then_some(())?;
    remove_orphans(&all);
    let place = fs::metadata(data).ok()?;
    let folder = all.join(format!("{cluster:016x}-{}-{}", place.dev(), place.ino()));
    fs::create_dir_all(&folder).ok()?;
    _ = fs::remove_file(folder.join(DATA));
    symlink(fs::canonicalize(data).ok()?, folder.join(DATA)).ok()?;
    Some(folder)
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
