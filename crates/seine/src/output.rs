//! Files that a user names for output.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{BorrowedFd, RawFd};
use std::path::Path;

/// A new or emptied file, unless the path stands for an open one.
pub fn create(path: &Path) -> io::Result<File> {
    inherited(path)?.map_or_else(|| File::create(path), Ok)
}

/// The open file that a path such as `/dev/stdout` stands for. To open it anew would erase what the
/// shell has appended to, and write over what else goes there.
pub fn inherited(path: &Path) -> io::Result<Option<File>> {
    const MOST_LINKS: usize = 40;
    let own_folder = fs::canonicalize("/proc/self/fd").ok();
    let number = |link: &Path| {
        let is_own = link.parent()?.canonicalize().ok()? == *own_folder.as_ref()?;
        link.file_name()?.to_str()?.parse::<RawFd>().ok().filter(|_| is_own)
    };
    let follow = |link: &Path| Some(link.parent()?.join(fs::read_link(link).ok()?));
    let links = std::iter::successors(Some(std::path::absolute(path)?), |link| follow(link));
    let Some(number) = links.take(MOST_LINKS).find_map(|link| number(&link)) else {
        return Ok(None);
    };
    fs::metadata(path)?;
    // SAFETY: its entry in /proc shows that it is open, and it is only copied.
    let mut file = File::from(unsafe { BorrowedFd::borrow_raw(number) }.try_clone_to_owned()?);
    // This fails if it is open only for reading.
    file.write(&[]).map(|_| Some(file))
}
