//! Files that a user names for output, and tables and JSON on standard output.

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

pub fn print_json(value: &impl serde::Serialize) -> io::Result<()> {
    io::stdout().write_all((serde_json::to_string_pretty(value)? + "\n").as_bytes())
}

/// Control characters are escaped, so that nobody's text can command the terminal.
pub fn print_table<const N: usize>(
    heading: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> io::Result<()> {
    let escaped =
        |c: char| if c.is_control() { c.escape_default().collect() } else { c.to_string() };
    let rows = rows.map(|row| row.map(|cell| cell.chars().map(escaped).collect::<String>()));
    let rows = Vec::from_iter([heading.map(String::from)].into_iter().chain(rows));
    let widths: [_; N] =
        std::array::from_fn(|at| rows.iter().fold(0, |most, row| row[at].len().max(most)));
    let mut out = io::BufWriter::new(io::stdout().lock());
    for row in &rows {
        let line: String =
            row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        writeln!(out, "{}", line.trim_end())?;
    }
    out.flush()
}
