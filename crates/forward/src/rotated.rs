//! Looks for what log rotation has taken away. The record says what to look for, and any other
//! file, readable or not, is none of the forwarder's business.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use flate2::read::MultiGzDecoder;
use rustix::fs::{XattrFlags, getxattr, setxattr};
use rustix::io::Errno;

use crate::edges::{Edges, Held, Mark};
use crate::record::{FileId, Record};
use crate::recovery::FILE_MODE;
use crate::timers::COMPRESSED_WITHIN;

/// File times are coarser than the clock.
const SLACK_S: i64 = 2;

/// Hidden, so that a pattern such as `eve.json*` neither rotates nor ships it.
pub(crate) fn state_folder(path: &Path) -> PathBuf {
    path.with_file_name(format!(".{}.forwarder", path.file_name().unwrap_or_default().display()))
}

/// The folder, and the attribute of it that says that this file has had a forwarder.
fn trace(path: &Path) -> (PathBuf, String) {
    let name = path.file_name().unwrap_or_default().display();
    (path.with_file_name("."), format!("user.seine.forwarded.{name}"))
}

/// It outlives the state and the file, where the file system has such attributes.
pub(crate) fn leave_trace(path: &Path) {
    let (folder, attribute) = trace(path);
    _ = setxattr(folder, attribute, b"1", XattrFlags::empty());
}

pub(crate) struct Neighbour {
    path: PathBuf,
    pub metadata: Metadata,
    /// See [`suffix`].
    suffix: Option<String>,
}

impl Neighbour {
    /// Such as `eve.json.1`, `eve.json.2.gz`, `eve.json-20270104` and `eve.1.json`.
    fn is_numbered(&self) -> bool {
        self.suffix.as_ref().is_some_and(|suffix| starts_with_digit(suffix))
    }

    fn is_compressed(&self) -> bool {
        self.path.extension().is_some_and(|extension| extension == "gz")
    }

    /// Spares the reading of every earlier period's file to its end.
    fn is_older(&self, record: &Record) -> bool {
        let first = File::open(&self.path).ok().and_then(|file| match self.is_compressed() {
            true => Mark::of_first_line(MultiGzDecoder::new(file)),
            false => Mark::of_first_line(file),
        });
        first.is_some_and(|first| first.offset < record.first)
            || Some(self.metadata.mtime() + SLACK_S) < record.begun_unix_s
    }

    /// Fails only if the file has moved or shrunk meanwhile.
    pub fn edges(&self, record: &Record) -> io::Result<Option<Edges>> {
        let edges = File::open(&self.path).and_then(|file| match self.is_compressed() {
            // One that is still being written has its original beside it.
            true => Ok(Edges::of_stream(MultiGzDecoder::new(file)).unwrap_or(None)),
            false => Edges::on_disk(&file, record),
        });
        edges.or_else(|error| if has_raced(&error) { Err(error) } else { Ok(None) })
    }

    /// A write that comes after a compression has read the file's end is lost with the file.
    pub fn await_compression(&self) {
        let (mut packed, began) = (self.path.clone().into_os_string(), Instant::now());
        packed.push(".gz");
        while Path::new(&packed).exists()
            && self.path.exists()
            && began.elapsed() < COMPRESSED_WITHIN
        {
            std::thread::sleep(COMPRESSED_WITHIN / 500);
        }
    }

    pub fn cut_torn_end(&self, edges: &Edges) {
        if edges.whole_bytes < self.metadata.len() && !self.is_compressed() {
            let file = File::options().write(true).open(&self.path);
            let cut = file.and_then(|file| file.set_len(edges.whole_bytes).and(file.sync_data()));
            if let Err(error) = cut {
                tracing::warn!(file = %self.path.display(), %error, "cannot remove a torn line");
            }
        }
    }
}

pub(crate) fn has_raced(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof)
}

/// What rotation has added to `name` after a `.` or `-`, if `found` is named after that. With
/// logrotate's `extension`, a number comes before the extension.
fn suffix(name: &str, found: &str) -> Option<String> {
    let after = |start: &str| found.strip_prefix(start)?.strip_prefix(['.', '-']);
    let before_extension = || {
        let (stem, extension) = name.split_at(name.rfind('.')?);
        let rest = after(stem)?;
        let number = rest.strip_suffix(".gz").unwrap_or(rest).strip_suffix(extension)?;
        starts_with_digit(number).then_some(number)
    };
    after(name).or_else(before_extension).map(String::from)
}

fn starts_with_digit(text: &str) -> bool {
    text.starts_with(|first: char| first.is_ascii_digit())
}

/// The recorded file and those named after `path`: in its folder, in that folder's own folders,
/// and where rotation was last seen to move it.
pub(crate) fn neighbours(path: &Path, record: &Record) -> io::Result<Vec<Neighbour>> {
    let (Some(folder), Some(name)) = (path.parent(), path.file_name()) else {
        return Err(ErrorKind::InvalidFilename.into());
    };
    let list = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    let mut folders = Vec::from_iter(list(folder).map(|entry| entry.path()));
    folders.extend(record.rotated_to.iter().map(PathBuf::from));
    // Another forwarder's files have the same lines.
    folders.retain(|other| other.is_dir() && !state_folder(&other.join(name)).exists());
    folders.push(folder.into());

    // So do those of one whose name may pass for that of a rotated file.
    let forwarded = |entry: fs::DirEntry| {
        Some(entry.file_name().to_str()?.strip_prefix('.')?.strip_suffix(".forwarder")?.to_owned())
    };
    let name = name.to_string_lossy();
    let others_in = |folder: &Path| {
        Vec::from_iter(list(folder).filter_map(forwarded).filter(|it| it.len() > name.len()))
    };
    let others = Vec::from_iter(folders.iter().flat_map(|folder| others_in(folder)));

    let mut neighbours = Vec::new();
    for entry in folders.iter().flat_map(|folder| list(folder)) {
        let found = entry.file_name().to_string_lossy().into_owned();
        let is_theirs = |other: &String| *other == found || suffix(other, &found).is_some();
        let suffix = suffix(&name, &found).filter(|_| !others.iter().any(is_theirs));
        let metadata = match entry.metadata() {
            Ok(metadata) => metadata,
            Err(error) if suffix.is_some() && has_raced(&error) => return Err(error),
            Err(_) => continue,
        };
        if metadata.is_file() && (suffix.is_some() || record.file == Some(FileId::of(&metadata))) {
            neighbours.push(Neighbour { path: entry.path(), metadata, suffix });
        }
    }
    Ok(neighbours)
}

/// How far the copies of the recorded file reach, be they compressed or made by `copytruncate`.
/// Files that start at `before` or later are copies of the present file.
pub(crate) fn copied(
    neighbours: &[Neighbour],
    record: &Record,
    before: u64,
) -> io::Result<Option<Held>> {
    let mut files = Vec::new();
    for file in neighbours {
        let edges = if file.is_older(record) { None } else { file.edges(record)? };
        let Some(edges) = edges else { continue };
        match edges.held.clone() {
            Some(held)
                if held.first < before && (file.is_numbered() || held.end() == record.next) =>
            {
                files.push((held, file, edges))
            }
            // A copy of nothing but the start of the unfinished write.
            None if file.is_numbered() && record.writing.is_some() => file.cut_torn_end(&edges),
            _ => {}
        }
    }
    let (first, end) = match (&record.writing, record.begun_unix_s) {
        (Some(writing), _) => (record.first, writing.end),
        (None, None) => (record.first, record.next),
        // After retention had left a gap, that state's file began later than it says.
        (None, Some(_)) => {
            let latest = if record.is_empty() { u64::MAX } else { record.next - 1 };
            let starts = files.iter().map(|(held, ..)| held.first);
            let first = starts.filter(|start| (record.first..=latest).contains(start)).min();
            (first.unwrap_or(record.first), u64::MAX)
        }
    };
    let longest_from = |first| {
        let copies = files.iter().filter(|(held, ..)| held.first == first && held.end() <= end);
        let (held, file, edges) = copies.max_by_key(|(held, ..)| held.end())?;
        file.cut_torn_end(edges);
        Some(held.clone())
    };
    let copy = longest_from(first);
    // The last write may have followed a truncation, and then be in a file of its own.
    let reached = copy.as_ref().map(Held::end);
    let writing = record.writing.as_ref().filter(|writing| reached == Some(writing.start));
    Ok(writing.and_then(|writing| longest_from(writing.start)).or(copy))
}

/// The offset after the last alert in any file that is named as a rotated one.
pub(crate) fn furthest_end(path: &Path) -> io::Result<Option<u64>> {
    let record = Record::default();
    // People name their exports so too. Where the folder can keep no trace, the mode must tell:
    // rotation keeps a file's, and a shell mostly gives another.
    let (folder, attribute) = trace(path);
    let no_trace = getxattr(folder, attribute, &mut [0_u8; 1]).err();
    let dated = format!("{}-", path.file_stem().unwrap_or_default().display());
    let is_export = |file: &Neighbour| {
        file.path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(&dated))
            && path.extension().is_some()
            && no_trace.is_some_and(|why| {
                why == Errno::NODATA || file.metadata.mode() & 0o777 != FILE_MODE
            })
    };
    let files =
        neighbours(path, &record)?.into_iter().filter(|it| it.is_numbered() && !is_export(it));
    Ok(files.filter_map(|file| Some(file.edges(&record).ok()??.held?.end())).max())
}
