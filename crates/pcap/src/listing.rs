//! Finds a directory's captures while they are being rotated and compressed. A name can vanish or
//! pass to another file at any time, so a file is known by its first frame.

use std::collections::HashMap;
use std::fs::{self, DirEntry};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};

use super::compression::SUFFIXES;
use super::file::CaptureFile;
use super::input::Input;
use super::stamps::Stamps;
use seine_capture::{Fault, ReadError};

const MOST_PASSES: usize = 100;

#[derive(Clone)]
pub struct Listed {
    pub path: PathBuf,
    /// The digest of its first frame.
    pub first: Option<u64>,
    pub stamps: Stamps,
}

impl Listed {
    /// `None` if it no longer has this name, nor that of a compressed copy.
    pub fn open(&self) -> Result<Option<CaptureFile>, ReadError> {
        let compressed = SUFFIXES.map(|suffix| self.path.with_added_extension(suffix));
        for path in [&self.path].into_iter().chain(&compressed) {
            match CaptureFile::open(path) {
                Ok(mut file) => {
                    if file.next_digest() == self.first {
                        return Ok(Some(file));
                    }
                }
                Err(error) if is_gone(&error) || matches!(error.fault, Fault::NotCapture) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}

/// Reads the directory until a pass finds no new capture, and no name vanishes in it.
pub fn list(directory: &Path) -> Result<Vec<Listed>, ReadError> {
    let blame = |error: io::Error| Fault::Io(error).of(directory.display());
    let real = directory.canonicalize().map_err(blame)?;
    let (mut examined, mut found) = (HashMap::<_, Listed>::new(), HashMap::new());
    for _ in 0..MOST_PASSES {
        let (mut seen, mut has_vanished) = (HashMap::<_, Vec<_>>::new(), false);
        let entries = fs::read_dir(directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        for entry in entries.map_err(blame)? {
            let key = (entry.file_name(), entry.ino());
            let known = examined.get(&key).filter(|file| file.first.is_some()).cloned();
            match known.map_or_else(|| examine(&entry, &real), |file| Ok(Some(file))) {
                Ok(Some(file)) => {
                    examined.insert(key, file.clone());
                    seen.entry(file.first).or_default().push(file);
                }
                Ok(None) => {}
                Err(error) if is_gone(&error) => has_vanished = true,
                Err(error) => return Err(error),
            }
        }
        let has_news = seen.keys().flatten().any(|first| !found.contains_key(&Some(*first)));
        found.remove(&None);
        found.extend(seen);
        if !has_news && !has_vanished {
            return Ok(found.into_values().flatten().collect());
        }
    }
    Err(blame(io::Error::other("its files change faster than they can be listed")))
}

fn is_gone(error: &ReadError) -> bool {
    matches!(&error.fault, Fault::Io(error) if error.kind() == ErrorKind::NotFound)
}

fn examine(entry: &DirEntry, real_directory: &Path) -> Result<Option<Listed>, ReadError> {
    let path = entry.path();
    let blame = |error| Fault::Io(error).of(path.display());
    if !is_visible(entry, real_directory).map_err(blame)? {
        return Ok(None);
    }
    match CaptureFile::open(&path) {
        Ok(mut file) => {
            Ok(Some(Listed { path, first: file.next_digest(), stamps: Stamps::of(file) }))
        }
        Err(ReadError { fault: Fault::NotCapture, .. })
            if !is_named_as_capture(&path) || unpacks_to_nothing(&path).map_err(blame)? =>
        {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

fn unpacks_to_nothing(path: &Path) -> io::Result<bool> {
    let mut input = Input::new(fs::File::open(path)?);
    Ok(input.refill()? && input.decompress()? && !input.refill()?)
}

/// Leaves out empty files: a capture program creates its next file before it writes to it. Also
/// links to nothing, and to its other files, which may point elsewhere by the time that they are read.
fn is_visible(entry: &DirEntry, real_directory: &Path) -> io::Result<bool> {
    let is_hidden =
        |path: &Path| path.file_name().is_some_and(|name| name.as_bytes().starts_with(b"."));
    let (path, is_link) = (entry.path(), entry.file_type()?.is_symlink());
    let is_second_name = is_link
        && path
            .canonicalize()
            .is_ok_and(|to| to.parent() == Some(real_directory) && !is_hidden(&to));
    if is_hidden(&path) || is_second_name {
        return Ok(false);
    }
    match fs::metadata(path) {
        Err(error) if is_link && leads_nowhere(&error) => Ok(false),
        metadata => metadata.map(|it| it.is_file() && it.len() > 0),
    }
}

fn leads_nowhere(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ENOTDIR | libc::ELOOP))
}

/// Notes and checksums may lie beside the captures, but a damaged capture is never passed over.
pub fn is_named_as_capture(path: &Path) -> bool {
    let extension = path.extension().and_then(|extension| extension.to_str()).unwrap_or("");
    match extension.trim_end_matches(|letter: char| letter.is_ascii_digit()) {
        "pcap" | "pcapng" | "cap" => true,
        "gz" | "zst" | "xz" | "bz" | "lz" | "" if !extension.is_empty() => {
            is_named_as_capture(&path.with_extension(""))
        }
        _ => false,
    }
}
