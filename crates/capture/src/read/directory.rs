//! Puts a directory of rotated files in order.

use std::collections::HashMap;
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use seine_model::Time;

use super::file::{CaptureFile, Step};
use crate::clock::is_jump;
use crate::{Fault, ReadError};

/// What compression after rotation adds to a name.
const SUFFIXES: [&str; 2] = ["gz", "zst"];

/// The directory's captures by the time at which they start, since a ring of files reuses its
/// names. Files that start together are in the order of their names.
pub fn captures(directory: &Path) -> Result<Vec<PathBuf>, ReadError> {
    let blame = |fault: Fault| fault.of(directory.display());
    let mut captures = Vec::new();
    for path in visible_files(directory).map_err(|error| blame(error.into()))? {
        match open_listed(&path) {
            Ok(file) => captures.push((start_time(file), path)),
            Err(ReadError { fault: Fault::NotCapture, .. }) if !is_named_as_capture(&path) => {}
            Err(error) => return Err(error),
        }
    }
    if captures.is_empty() {
        return Err(blame(Fault::EmptyDirectory));
    }
    // While a file is being compressed, it is there twice. Its copy may not show a first frame yet.
    let starts: HashMap<_, _> =
        captures.iter().map(|(start, path)| (path.clone(), *start)).collect();
    captures.retain(|(start, path)| {
        let plain = uncompressed_name(path).and_then(|plain| starts.get(&plain));
        plain.is_none_or(|plain| ![*plain, Time::MAX].contains(start))
    });
    captures.sort_by_key(|&(start, _)| start);
    Ok(without_copies(captures.into_iter().map(|(_, path)| path)))
}

/// Of files that begin with all the frames of another, keeps the longest in the place of the first.
fn without_copies(paths: impl Iterator<Item = PathBuf>) -> Vec<PathBuf> {
    let (mut kept, mut by_first_frame) = (Vec::<PathBuf>::new(), HashMap::<_, Vec<usize>>::new());
    'paths: for path in paths {
        if let Some(first) = frames(&path).next() {
            let alike = by_first_frame.entry(first).or_default();
            for &place in alike.iter() {
                let (mut theirs, mut ours) = (frames(&kept[place]), frames(&path));
                loop {
                    match (theirs.next(), ours.next()) {
                        (_, None) => continue 'paths,
                        (None, _) => {
                            kept[place] = path;
                            continue 'paths;
                        }
                        (theirs, ours) if theirs != ours => break,
                        _ => {}
                    }
                }
            }
            alike.push(kept.len());
        }
        kept.push(path);
    }
    kept
}

/// Up to the file's end or its first fault.
fn frames(path: &Path) -> impl Iterator<Item = (Time, u16, u32, Vec<u8>)> + use<> {
    let mut file = open_listed(path).ok();
    std::iter::from_fn(move || {
        let file = file.as_mut()?;
        let Ok(Step::Record(record)) = file.step() else { return None };
        Some((record.time, record.link, record.wire_len, record.data(file.buffer()).to_vec()))
    })
}

/// Opens a file of a directory, which may have been compressed since it was listed.
pub fn open_listed(path: &Path) -> Result<CaptureFile, ReadError> {
    let compressed = SUFFIXES.map(|suffix| path.with_added_extension(suffix));
    CaptureFile::open(path).or_else(|error| match compressed.iter().find(|path| path.exists()) {
        Some(compressed) if !path.exists() => CaptureFile::open(compressed),
        _ => Err(error),
    })
}

fn uncompressed_name(path: &Path) -> Option<PathBuf> {
    SUFFIXES.contains(&path.extension()?.to_str()?).then(|| path.with_extension(""))
}

/// Leaves out empty files: a capture program creates its next file before it writes to it. Also
/// links to nothing, and to its other files, which may point elsewhere by the time that they are read.
fn visible_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let (mut paths, real) = (Vec::new(), directory.canonicalize()?);
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let is_hidden =
            |path: &Path| path.file_name().is_some_and(|name| name.as_bytes().starts_with(b"."));
        let is_second_name = entry.file_type()?.is_symlink()
            && entry
                .path()
                .canonicalize()
                .is_ok_and(|to| to.parent() == Some(&real) && !is_hidden(&to));
        if !is_hidden(&entry.path()) && !is_second_name {
            let metadata = match fs::metadata(entry.path()) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                metadata => metadata?,
            };
            paths.extend((metadata.is_file() && metadata.len() > 0).then(|| entry.path()));
        }
    }
    paths.sort_by_cached_key(|path| (natural_key(path), path.clone()));
    Ok(paths)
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

/// The median of the first three stamps, which one bad stamp cannot move far, after any wild ones.
/// A file with none goes last. What is wrong with a file is reported when its turn comes.
fn start_time(mut file: CaptureFile) -> Time {
    const SAMPLED_FRAMES: usize = 64;
    let next_time = || match file.step() {
        Ok(Step::Record(record)) => Some(record.time),
        _ => None,
    };
    let times = Vec::from_iter(std::iter::from_fn(next_time).take(SAMPLED_FRAMES));
    let usual = median(times.clone());
    median(times.into_iter().skip_while(|&time| is_jump(usual, time)).take(3).collect())
}

fn median(mut times: Vec<Time>) -> Time {
    times.sort_unstable();
    times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or(Time::MAX)
}

/// Notes and checksums may lie beside the captures, but a damaged capture is never passed over.
fn is_named_as_capture(path: &Path) -> bool {
    let extension = path.extension().and_then(|extension| extension.to_str()).unwrap_or("");
    match extension.trim_end_matches(|letter: char| letter.is_ascii_digit()) {
        "pcap" | "pcapng" | "cap" => true,
        "gz" | "zst" | "xz" | "bz" | "lz" | "" if !extension.is_empty() => {
            is_named_as_capture(&path.with_extension(""))
        }
        _ => false,
    }
}
