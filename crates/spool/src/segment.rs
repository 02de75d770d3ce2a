//! The spool's files.
//!
//! A segment is an encryption header and then chunks. Each is two encrypted records, its outline and
//! its whole, and each record follows its length as a little-endian `u32`. A segment is named
//! `CAPTURE-CHUNK.spool`, in hexadecimal, after its first chunk. One that ends in `.whole` has the
//! chunks' originals in place of the chunks.
//!
//! A record is a format's number and a value. While an upgrade can be called off, it is first as the
//! [last release](crate::last_release) reads it, which ignores what follows, and then as it is now.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use seine_encryption::{FileCipher, Header, Keyring};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::chunk::{Chunk, Outline};
use crate::last_release::{self, Release};
use crate::message::tap::CaptureId;
use seine_stored::{self as stored, v2, v3, v4, v5, v7, v8};

/// The first byte of each record.
const FORMAT: u8 = 8;
const LENGTH_BYTES: usize = size_of::<u32>();
const MAX_RECORD_BYTES: usize = 1 << 30;
/// An outline is a few numbers, so its length tells it from other bytes.
const MAX_OUTLINE_BYTES: usize = 255;
/// Room comes back a segment at a time, so the spool has at least so many.
const LEAST_SEGMENTS: u64 = 16;
const SEGMENT_BYTES: u64 = 64 << 20;
/// How the names of the two kinds of segment end.
pub const CHUNKS: &str = ".spool";
pub const ORIGINALS: &str = ".whole";
const PROBE_FILE: &str = "probe";
const PROBE_BYTES: usize = 64 << 10;

/// A disk that has not answered for this long hangs. A busy one answers sooner.
pub const HUNG_AFTER: Duration = Duration::from_secs(1);

pub type DiskJob = Box<dyn FnOnce(&mut dyn SpoolDisk) + Send>;

/// One source's folder, which all its ingresses on a machine share.
pub trait SpoolDisk: Send {
    fn list(&mut self) -> io::Result<Vec<String>>;

    /// Reads `len` bytes, or as many as there are.
    fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>>;

    /// Creates the file if need be, and fails if it is not as the last append left it. It must not
    /// wait for a sync: the bytes outlive this process at once, and a loss of power soon.
    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()>;

    /// Writes a small file in one step.
    fn replace(&mut self, name: &str, bytes: &[u8]) -> io::Result<()>;

    fn remove(&mut self, name: &str) -> io::Result<()>;

    /// Whether the disk would take and keep more. An idle tap's chunks can still fit on one that is
    /// full, and are gone before they are synced.
    fn probe(&mut self) -> io::Result<()> {
        let written = self.append(PROBE_FILE, &[0; PROBE_BYTES]);
        let _ = self.remove(PROBE_FILE);
        written.and_then(|()| self.probe_syncs())
    }

    fn free_bytes(&mut self) -> Option<u64> {
        None
    }

    /// Has a few bytes synced soon. It fails if a sync has failed of late.
    fn probe_syncs(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// Creates and locks a file until it is removed or this process ends. False if another has it.
    fn try_lock(&mut self, name: &str) -> io::Result<bool>;

    /// Frees every lock and leaves its file, as the end of this process would.
    fn free_locks(&mut self) {}

    /// While a tap is being read, anything but a read fails rather than wait for a disk that hangs.
    fn set_urgent(&mut self, _is_urgent: bool) {}

    /// Has a thread of its own do the job, before anything later but a read. With none, it gives the job back.
    fn delegate(&mut self, job: DiskJob) -> Option<DiskJob> {
        Some(job)
    }

    /// Waits for those jobs, as it would for an append.
    fn catch_up(&mut self) {}
}

impl dyn SpoolDisk + '_ {
    pub fn soon(&mut self, job: impl FnOnce(&mut dyn SpoolDisk) + Send + 'static) {
        if let Some(job) = self.delegate(Box::new(job)) {
            job(self);
        }
    }
}

/// Whether the disk is at fault, and not the choice of the folder. A tap then goes on without it.
pub fn is_disk_fault(error: &io::Error) -> bool {
    use io::ErrorKind::*;
    /// It has no kind of its own.
    const EIO: i32 = 5;
    matches!(
        error.kind(),
        TimedOut | ReadOnlyFilesystem | StorageFull | QuotaExceeded | StaleNetworkFileHandle
    ) || error.raw_os_error() == Some(EIO)
}

pub fn hung() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "its disk does not answer")
}

/// A record, with its shapes in formats 1 to 7; 6 has that of 5. It is converted as [`stored`] says.
pub trait Spooled: Serialize + DeserializeOwned {
    type V1: Serialize + DeserializeOwned;
    type V2: Serialize + DeserializeOwned;
    type V3: Serialize + DeserializeOwned;
    type V4: Serialize + DeserializeOwned;
    type V5: Serialize + DeserializeOwned;
    type V7: Serialize + DeserializeOwned;
    /// If so, the last release's record is all that it needs.
    const IS_UNCHANGED: bool = false;

    fn for_0_6(&self) -> Result<Self::V5, String>;
    fn for_0_7(&self) -> Result<Self::V7, String>;
}

impl Spooled for Outline {
    type V1 = v2::Outline;
    type V2 = v3::Outline;
    type V3 = v3::Outline;
    type V4 = v3::Outline;
    type V5 = v3::Outline;
    type V7 = v3::Outline;

    fn for_0_6(&self) -> Result<Self::V5, String> {
        last_release::outline(self)
    }

    fn for_0_7(&self) -> Result<Self::V7, String> {
        last_release::outline(self)
    }
}

impl Spooled for Chunk {
    type V1 = v2::Chunk;
    type V2 = v3::Chunk;
    type V3 = v4::Chunk;
    type V4 = v5::Chunk;
    type V5 = v7::Chunk;
    type V7 = v8::Chunk;

    fn for_0_6(&self) -> Result<Self::V5, String> {
        last_release::chunk_for_0_6(self)
    }

    fn for_0_7(&self) -> Result<Self::V7, String> {
        last_release::chunk_for_0_7(self)
    }
}

/// The originals.
impl Spooled for Bytes {
    type V1 = Self;
    type V2 = Self;
    type V3 = Self;
    type V4 = Self;
    type V5 = Self;
    type V7 = Self;
    const IS_UNCHANGED: bool = true;

    fn for_0_6(&self) -> Result<Self, String> {
        Ok(self.clone())
    }

    fn for_0_7(&self) -> Result<Self, String> {
        Ok(self.clone())
    }
}

pub struct Segment {
    pub name: String,
    cipher: FileCipher,
    /// A part of it could not be read, so it is left for the operator.
    is_harmed: AtomicBool,
}

/// Where a chunk's whole is in its segment.
#[derive(Clone, Copy)]
pub struct Extent {
    pub offset: u64,
    pub len: usize,
}

pub type Contents = Vec<(Outline, Extent)>;

pub fn lock_name(capture: CaptureId) -> String {
    format!("{capture:016x}.lock")
}

/// The capture that a segment or a lock belongs to.
pub fn capture_of(name: &str) -> Option<CaptureId> {
    CaptureId::from_str_radix(name.get(..16)?, 16).ok()
}

pub fn is_segment(name: &str) -> bool {
    name.ends_with(CHUNKS) || name.ends_with(ORIGINALS)
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "it is damaged")
}

impl Segment {
    /// Returns it with the bytes that its file must start with.
    fn new(keys: &Keyring, name: String) -> (Self, Vec<u8>) {
        let cipher = keys.create_file(&name);
        let header = cipher.header().to_bytes().to_vec();
        (Self { name, cipher, is_harmed: false.into() }, header)
    }

    /// Lists the chunks whose outlines are sound. `None` if it is too short to have a header.
    pub fn open(
        disk: &mut dyn SpoolDisk,
        keys: &Keyring,
        name: String,
    ) -> io::Result<Option<(Self, Contents)>> {
        let header = disk.read(&name, 0, Header::BYTES)?;
        if header.len() < Header::BYTES {
            return Ok(None);
        }
        let header = Header::parse(&header).ok_or_else(damaged)?;
        let cipher = keys.open_file(&name, header).map_err(io::Error::other)?;
        let (segment, mut chunks) = (Self { name, cipher, is_harmed: false.into() }, Vec::new());
        // Nothing proves a whole's length but the next outline, so a search begins before it.
        let (mut next, mut proved) = (Some(Header::BYTES as u64), Header::BYTES as u64);
        while let Some(at) = next {
            let chunk = segment.chunk_at(disk, at)?;
            next = match chunk {
                Some((_, whole)) => {
                    proved = whole.offset;
                    Some(whole.offset + whole.len as u64)
                }
                None => segment.outline_after(disk, proved, at)?.inspect(|found| proved = *found),
            };
            chunks.extend(chunk);
        }
        if segment.is_harmed() {
            if chunks.is_empty() {
                return Err(damaged());
            }
            tracing::error!(segment.name, "a spool file is damaged; some frames count as missed");
        }
        Ok(Some((segment, chunks)))
    }

    /// `None` if it is torn or damaged.
    fn chunk_at(&self, disk: &mut dyn SpoolDisk, at: u64) -> io::Result<Option<(Outline, Extent)>> {
        let Some(head) = self.extent_at(disk, at)? else { return Ok(None) };
        let whole = self.extent_at(disk, head.offset + head.len as u64)?;
        match self.read(disk, head) {
            Ok(outline) => Ok(whole.map(|whole| (outline, whole))),
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Where the next sound outline after `at` is, other than that of the unsound chunk at `failed`.
    /// A record decrypts only in its own place, so no other bytes can pass for one.
    fn outline_after(
        &self,
        disk: &mut dyn SpoolDisk,
        at: u64,
        failed: u64,
    ) -> io::Result<Option<u64>> {
        let rest = disk.read(&self.name, at, MAX_RECORD_BYTES)?;
        let failed = ((failed - at) as usize).min(rest.len());
        let is_outline = |&start: &usize| {
            let Some((length, after)) = rest[start..].split_first_chunk() else { return false };
            let (offset, len) = (at + (start + LENGTH_BYTES) as u64, u32::from_le_bytes(*length));
            let len = len as usize;
            (1..=MAX_OUTLINE_BYTES.min(after.len())).contains(&len)
                && self.decode::<Outline>(Extent { offset, len }, after[..len].to_vec()).is_ok()
        };
        let found = (1..rest.len()).filter(|start| *start != failed).find(is_outline);
        // A crash only cuts the last chunk short.
        let is_torn =
            rest.len() - failed <= LENGTH_BYTES + MAX_OUTLINE_BYTES || is_outline(&failed);
        self.is_harmed.fetch_or(found.is_some() || !is_torn, Relaxed);
        Ok(found.map(|start| at + start as u64))
    }

    /// `None` unless the file holds the record to its last byte.
    fn extent_at(&self, disk: &mut dyn SpoolDisk, at: u64) -> io::Result<Option<Extent>> {
        let Ok(length) = disk.read(&self.name, at, LENGTH_BYTES)?.try_into() else {
            return Ok(None);
        };
        let (offset, len) = (at + LENGTH_BYTES as u64, u32::from_le_bytes(length) as usize);
        let is_whole = (1..=MAX_RECORD_BYTES).contains(&len)
            && !disk.read(&self.name, offset + len as u64 - 1, 1)?.is_empty();
        Ok(is_whole.then_some(Extent { offset, len }))
    }

    /// Adds a record to `bytes`, which go into the file at `at`.
    fn put<T: Spooled>(
        &self,
        value: &T,
        last_release: Option<Release>,
        at: u64,
        bytes: &mut Vec<u8>,
    ) -> Extent {
        let start = bytes.len() + LENGTH_BYTES;
        bytes.resize(start, 0);
        let earlier = last_release.map(|release| match release {
            Release::V0_6 => value.for_0_6().map(|it| add(release as u8, &it, bytes)),
            Release::V0_7 => value.for_0_7().map(|it| add(release as u8, &it, bytes)),
        });
        if let Some(Err(error)) = &earlier {
            tracing::error!(error, "the running release could not send a part of the spool");
        }
        if !(T::IS_UNCHANGED && earlier == Some(Ok(()))) {
            add(FORMAT, value, bytes);
        }
        bytes.resize(bytes.len() + FileCipher::OVERHEAD, 0);
        let extent = Extent { offset: at + start as u64, len: bytes.len() - start };
        bytes[start - LENGTH_BYTES..start].copy_from_slice(&(extent.len as u32).to_le_bytes());
        self.cipher.encrypt(extent.offset, &mut bytes[start..]);
        extent
    }

    pub fn is_harmed(&self) -> bool {
        self.is_harmed.load(Relaxed)
    }

    pub fn read<T: Spooled>(&self, disk: &mut dyn SpoolDisk, at: Extent) -> io::Result<T> {
        let record = disk.read(&self.name, at.offset, at.len);
        let value = record.and_then(|record| self.decode(at, record));
        value.inspect_err(|_| self.is_harmed.store(true, Relaxed))
    }

    fn decode<T: Spooled>(&self, at: Extent, mut record: Vec<u8>) -> io::Result<T> {
        decode(self.cipher.decrypt(at.offset, &mut record).ok_or_else(damaged)?)
    }
}

fn add(format: u8, value: &impl Serialize, bytes: &mut Vec<u8>) {
    // To grow would copy the slices again, into fresh pages.
    let len = postcard::experimental::serialized_size(&(format, value)).unwrap_or(0);
    bytes.reserve(len + FileCipher::OVERHEAD);
    postcard::to_io(&(format, value), bytes).expect("a Vec takes any length");
}

fn decode<T: Spooled>(record: &[u8]) -> io::Result<T> {
    match record {
        [FORMAT, packed @ ..] => postcard::from_bytes(packed).map_err(|_| damaged()),
        [1, packed @ ..] => convert::<T::V1, T>(packed),
        [2, packed @ ..] => convert::<T::V2, T>(packed),
        [3, packed @ ..] => convert::<T::V3, T>(packed),
        [4, packed @ ..] => convert::<T::V4, T>(packed),
        // They differ only in the version of their slices.
        [5 | 6, packed @ ..] => convert::<T::V5, T>(packed),
        [7, packed @ ..] => convert::<T::V7, T>(packed),
        _ => Err(io::Error::other("it is in a format that this version of Seine does not read")),
    }
}

/// Fills a capture's segments of one kind, and removes those that nothing refers to any more.
pub struct Appender {
    pub capture: CaptureId,
    kind: &'static str,
    segment_bytes: u64,
    last_release: Option<Release>,
    /// The segment that takes the next chunk, and its length.
    open: Option<(Arc<Segment>, u64)>,
}

impl Appender {
    pub fn new(capture: CaptureId, kind: &'static str, spool_bytes: u64) -> Self {
        let segment_bytes = SEGMENT_BYTES.min(spool_bytes / LEAST_SEGMENTS);
        Self { capture, kind, segment_bytes, last_release: None, open: None }
    }

    pub fn resize(&mut self, spool_bytes: u64) {
        self.segment_bytes = Self::new(self.capture, self.kind, spool_bytes).segment_bytes;
    }

    /// The one that it returns goes on with the open segment.
    pub fn lend(&mut self, last_release: Option<Release>) -> Self {
        Self { open: self.open.take(), last_release, ..*self }
    }

    pub fn append(
        &mut self,
        disk: &mut dyn SpoolDisk,
        keys: &Keyring,
        outline: &Outline,
        whole: &impl Spooled,
    ) -> io::Result<(Arc<Segment>, Extent)> {
        let mut bytes = Vec::new();
        let (segment, len) = self.open.take().unwrap_or_else(|| {
            let name = format!("{:016x}-{:016x}{}", self.capture, outline.number, self.kind);
            let (segment, header) = Segment::new(keys, name);
            bytes = header;
            (segment.into(), 0)
        });
        segment.put(outline, self.last_release, len, &mut bytes);
        let extent = segment.put(whole, self.last_release, len, &mut bytes);
        if let Err(error) = disk.append(&segment.name, &bytes) {
            // Its end is unknown now, so it stays closed.
            self.release(disk, segment);
            return Err(error);
        }
        let len = len + bytes.len() as u64;
        self.open = (len < self.segment_bytes).then(|| (segment.clone(), len));
        Ok((segment, extent))
    }

    /// The segment may be any capture's. It takes no more chunks, or a standby's would fill with spent ones.
    pub fn release(&mut self, disk: &mut dyn SpoolDisk, segment: Arc<Segment>) {
        self.open.take_if(|(open, _)| Arc::ptr_eq(open, &segment));
        if let Some(unused) = Arc::into_inner(segment).filter(|it| !it.is_harmed()) {
            remove(disk, &unused.name);
        }
    }
}

pub fn remove(disk: &mut dyn SpoolDisk, name: &str) {
    let name = name.to_owned();
    disk.soon(move |disk| match disk.remove(&name) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            tracing::warn!(%error, name, "cannot remove a file of the spool");
        }
        _ => {}
    });
}

fn convert<Old: Serialize + DeserializeOwned, T: Spooled>(packed: &[u8]) -> io::Result<T> {
    match postcard::take_from_bytes::<Old>(packed).map_err(|_| damaged())? {
        (old, []) => stored::by_name(&old).map_err(io::Error::other),
        // A later build has written both.
        (_, later) => decode(later),
    }
}

/// A small file that is written whole.
pub fn read_small(disk: &mut dyn SpoolDisk, keys: &Keyring, name: &str) -> Option<Bytes> {
    let file = disk.read(name, 0, MAX_RECORD_BYTES).ok()?;
    Some(keys.decrypt_file(name, &file).ok()??.into())
}
