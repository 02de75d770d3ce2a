//! Puts a directory of rotated files in order, and opens each in its turn.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use seine_model::Time;

use super::compression::SUFFIXES;
use super::file::{CaptureFile, Step};
use super::jumps::{AHEAD_FRAMES, first_to_return};
use super::listing::{Listed, list};
use seine_capture::{Fault, ReadError};
use seine_capture::{MAX_STEP_BACK, is_jump, is_leap};

const GONE: &str = "it was removed or overwritten before its turn came; run the command again \
    for the files that are left";

#[derive(Default)]
pub struct Directory {
    path: PathBuf,
    /// The next is last.
    unread: Vec<Listed>,
}

impl Directory {
    pub fn list(path: &Path) -> Result<Self, ReadError> {
        let unread = Vec::from_iter(in_order(list(path)?).into_iter().rev());
        match unread.is_empty() {
            true => Err(Fault::EmptyDirectory.of(path.display())),
            false => Ok(Self { path: path.into(), unread }),
        }
    }

    pub fn unread_files(&self) -> usize {
        self.unread.len()
    }

    pub fn open_next(&mut self) -> Result<Option<CaptureFile>, ReadError> {
        while let Some(next) = self.unread.last() {
            let mut file = next.open()?;
            let (is_expected, name) = (next.first.is_some(), next.path.clone());
            if file.is_none() && is_expected {
                self.follow_renames()?;
                file = self.unread[self.unread.len() - 1].open()?;
            }
            self.unread.pop();
            match file {
                None if is_expected => {
                    return Err(Fault::Io(io::Error::other(GONE)).of(name.display()));
                }
                // It had no frames. Those under its name by now may follow a file that is not listed.
                None => {}
                file => return Ok(file),
            }
        }
        Ok(None)
    }

    fn follow_renames(&mut self) -> Result<(), ReadError> {
        let mut paths = HashMap::<_, Vec<_>>::new();
        for Listed { first, path, .. } in in_order(list(&self.path)?) {
            paths.entry(first).or_default().push(path);
        }
        for file in &mut self.unread {
            if let Some(path) = paths.get_mut(&file.first).and_then(Vec::pop) {
                file.path = path;
            }
        }
        Ok(())
    }
}

/// By the time at which they start, since a ring of files reuses its names. Files that start
/// together are in the order of their names.
fn in_order(mut files: Vec<Listed>) -> Vec<Listed> {
    // While a file is being compressed or unpacked, its copy may not show a first frame yet.
    let plain_name = |file: &Listed| uncompressed_name(&file.path).unwrap_or(file.path.clone());
    let whole: HashSet<_> = files.iter().filter(|it| it.first.is_some()).map(plain_name).collect();
    files.retain(|file| file.first.is_some() || !whole.contains(&plain_name(file)));
    let usual = Vec::from_iter(files.iter().map(|it| (it.first, it.stamps.usual)));
    let start = |file: &Listed| {
        let others = usual.iter().filter(|(first, _)| *first != file.first);
        file.stamps.start_among(others.map(|&(_, start)| start))
    };
    files.sort_by_cached_key(|it| (start(it), natural_key(&it.path), it.path.clone()));
    let mut files = without_copies(files);
    for later in 1..files.len() {
        let [long, short] = [&files[later - 1], &files[later]];
        if short.stamps.is_short && outlasts(long, start(long), short) {
            files.swap(later - 1, later);
        }
    }
    files
}

/// Whether a file that starts then would have the other one refused, and could as well follow it.
fn outlasts(file: &Listed, start: Time, other: &Listed) -> bool {
    let times = |of| frames(of).map(|(time, ..)| time);
    let is_over = |from: Time, time: Time| time.saturating_sub(from) > MAX_STEP_BACK;
    let end = times(other).try_fold(0, |end, time| (!is_over(start, time)).then(|| end.max(time)));
    let Some(end) = end else { return false };
    let goes_on = |time| is_over(end, time) && !is_leap(end, time);
    let mut times = times(file).fuse();
    let mut ahead = VecDeque::from_iter(times.by_ref().take(AHEAD_FRAMES + 1));
    // A jump counts if the reader would take it.
    let is_borne_out = |time, ahead: &VecDeque<Time>| {
        ahead.front().is_some_and(|&next| goes_on(next) && !is_jump(next, time))
            && first_to_return(time, ahead.iter().copied()).is_none()
    };
    while let Some(time) = ahead.pop_front() {
        if goes_on(time) && (!is_jump(end, time) || is_borne_out(time, &ahead)) {
            return true;
        }
        ahead.extend(times.next());
    }
    false
}

/// Of files that begin with all the frames of another, keeps the longest in the place of the first.
fn without_copies(files: Vec<Listed>) -> Vec<Listed> {
    let (mut kept, mut by_first_frame) = (Vec::new(), HashMap::<_, Vec<usize>>::new());
    'files: for file in files {
        if let Some(first) = file.first {
            let alike = by_first_frame.entry(first).or_default();
            for &place in alike.iter() {
                let (mut theirs, mut ours) = (frames(&kept[place]), frames(&file));
                loop {
                    match (theirs.next(), ours.next()) {
                        (_, None) => continue 'files,
                        (None, _) => {
                            kept[place] = file;
                            continue 'files;
                        }
                        (theirs, ours) if theirs != ours => break,
                        _ => {}
                    }
                }
            }
            alike.push(kept.len());
        }
        kept.push(file);
    }
    kept
}

/// Up to the file's end or its first fault.
fn frames(listed: &Listed) -> impl Iterator<Item = (Time, u16, u32, Vec<u8>)> + use<> {
    let mut file = listed.open().ok().flatten();
    std::iter::from_fn(move || {
        let file = file.as_mut()?;
        let Ok(Step::Record(record)) = file.step() else { return None };
        Some((record.time, record.link, record.wire_len, record.data(file.buffer()).to_vec()))
    })
}

fn uncompressed_name(path: &Path) -> Option<PathBuf> {
    SUFFIXES.contains(&path.extension()?.to_str()?).then(|| path.with_extension(""))
}

/// Compares runs of digits by their length first, so that `x.pcap2` is before `x.pcap10`, and
/// ignores a compression suffix.
fn natural_key(path: &Path) -> Vec<(usize, Vec<u8>)> {
    let name = uncompressed_name(path).unwrap_or_else(|| path.into());
    let name = name.as_os_str().as_bytes();
    name.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit())
        .map(|run| (if run[0].is_ascii_digit() { run.len() } else { 0 }, run.to_vec()))
        .collect()
}
