//! Keeps a second forwarder from a file, by whichever of its names that one comes.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use seine_node::{Error, files};

use crate::edges::{LINE_START, Mark};
use crate::invalid;
use crate::rotated::state_folder;

/// Linux follows no more.
const MOST_LINKS: usize = 40;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Content {
    Alerts,
    Provisional,
    Incidents,
}

impl Content {
    /// What its first line is, or with none, what its state is for.
    fn of(path: &Path) -> Option<Self> {
        let mut start = Vec::new();
        _ = File::open(path)
            .and_then(|it| it.take(LINE_START.len() as u64).read_to_end(&mut start));
        let has_state =
            |name| start.is_empty() && path.exists() && state_folder(path).join(name).exists();
        if has_state("state.json") || File::open(path).ok().and_then(Mark::of_first_line).is_some()
        {
            Some(Self::Alerts)
        } else if has_state("provisional.json") || start == LINE_START {
            Some(Self::Provisional)
        } else {
            start.starts_with(br#"{"id":""#).then_some(Self::Incidents)
        }
    }
}

/// Locks the file's name, and the one that a link leads to. That outlasts a rotation.
pub(crate) fn reserve(path: &Path, content: Content) -> Result<Vec<File>, Error> {
    let follow = |link: &PathBuf| Some(link.with_file_name(fs::read_link(link).ok()?));
    let linked = std::iter::successors(follow(&path.into()), follow).take(MOST_LINKS).last();
    let folders = [path].into_iter().chain(linked.as_deref()).map(state_folder);
    let lock = |folder: PathBuf| {
        let lock = files::try_lock(&folder.join("lock"))?;
        lock.ok_or_else(|| invalid(path, "another forwarder writes it"))
    };
    let locks =
        folders.filter(|it| fs::create_dir_all(it).is_ok()).map(lock).collect::<Result<_, _>>()?;
    // A file of alerts has a stricter check of its own, and a read here would pass for a copy.
    if content != Content::Alerts
        && Content::of(linked.as_deref().unwrap_or(path)).is_some_and(|it| it != content)
    {
        return Err(invalid(
            path,
            "it is another forwarder's, with other records; name another file",
        ));
    }
    Ok(locks)
}

/// Holds until the file is released or closed. It locks a byte that no file has, so no reader is
/// held up, and a reader's own lock is no obstacle.
pub(crate) fn claim(file: &File) -> io::Result<()> {
    let is_taken = control(file, libc::F_OFD_SETLK, libc::F_WRLCK).is_none()
        && control(file, libc::F_OFD_GETLK, libc::F_WRLCK) == Some(libc::F_WRLCK);
    if is_taken { Err(io::Error::other("another forwarder writes it")) } else { Ok(()) }
}

pub(crate) fn release(file: &File) {
    control(file, libc::F_OFD_SETLK, libc::F_UNLCK);
}

/// Returns the kind of lock that the kernel answers with.
fn control(file: &File, command: i32, kind: i32) -> Option<i32> {
    let (l_type, l_start) = (kind as _, i64::MAX - 1);
    let mut lock = libc::flock { l_type, l_whence: 0, l_start, l_len: 1, l_pid: 0 };
    // SAFETY: the file is open, and these commands take a `flock` that outlives the call.
    let code = unsafe { libc::fcntl(file.as_raw_fd(), command, &mut lock) };
    (code == 0).then_some(lock.l_type.into())
}

#[test]
fn incidents_and_provisional_alerts_stay_out_of_a_file_of_alerts() {
    let folder = tempfile::tempdir().unwrap();
    let [path, link, copy] = ["eve.json", "link", "copy"].map(|name| folder.path().join(name));
    std::os::unix::fs::symlink(&path, &link).unwrap();
    let line = r#"{"timestamp":"","alert":{"metadata":{"log_offset":["0"],"saved_at":[""]}}}"#;
    fs::write(&copy, line).unwrap();
    let is_refused = |path: &PathBuf| {
        let none = crate::Credentials::default();
        let target = crate::Target::File(path.clone());
        crate::IncidentRelay::open(target, &none, folder.path(), None).is_err()
            && crate::ProvisionalFile::open(path).is_err()
    };
    let running = crate::EveFile::open(&path, None).unwrap();
    assert!([&path, &link].into_iter().all(is_refused));
    drop(running);
    assert!([&path, &link, &copy].into_iter().all(is_refused));
}
