//! This process's build, and the file from which it was started, which an upgrade replaces.

use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::{env, fs};

use parking_lot::Mutex;

use crate::Error;

/// The version, then a digest of the sources. Only processes of one build talk to each other.
pub fn build() -> &'static str {
    // Kept whole in the program's file, where tests change it to get a second build.
    std::hint::black_box(env!("SEINE_BUILD"))
}

/// The path that started this process, with its links unresolved: an upgrade may repoint one.
pub fn path() -> &'static Path {
    static PATH: LazyLock<PathBuf> = LazyLock::new(|| {
        let given = Path::new(rustix::param::linux_execfn().to_str().unwrap_or_default());
        std::path::absolute(given).or_else(|_| env::current_exe()).unwrap_or_default()
    });
    &PATH
}

/// The build that is at [`path`] now. Each file there is asked once.
pub fn installed_build() -> Option<String> {
    type Version = (u64, i64, i64);
    static KNOWN: Mutex<Option<(Version, String)>> = Mutex::new(None);
    let version =
        fs::metadata(path()).map(|file| (file.ino(), file.ctime(), file.ctime_nsec())).ok()?;
    let mut known = KNOWN.lock();
    if known.as_ref().is_none_or(|(asked, _)| *asked != version) {
        let output = Command::new(path()).arg("--version").stdin(Stdio::null()).output().ok()?;
        let words = String::from_utf8_lossy(&output.stdout);
        *known = Some((version, words.split_whitespace().nth(1).unwrap_or_default().into()));
    }
    known.as_ref().map(|(_, build)| build.clone())
}

/// Turns this process into the installed build. It returns only if that fails.
pub fn become_installed(arguments: impl IntoIterator<Item = OsString>) -> Error {
    Error::File { path: path().into(), error: Command::new(path()).args(arguments).exec() }
}
