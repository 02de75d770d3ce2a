//! The disk as recovery sees it: a sector that cannot be read is zeros, and so damage like any other.

use std::{collections::BTreeSet, io, time::Duration};

use bytes::Bytes;
use seine_encryption::Keyring;

use crate::{Disk, Part, Position};

/// The kernel fails whole pages.
const PAGE_BYTES: u64 = 4 << 10;
/// A disk can take seconds over each, so after so many the file is taken to end.
const MOST_BAD_PAGES: usize = 16;

pub struct Salvage<'a> {
    disk: &'a mut dyn Disk,
    /// The files that have such sectors.
    pub unreadable: BTreeSet<String>,
}

impl<'a> Salvage<'a> {
    pub fn new(disk: &'a mut dyn Disk) -> Self {
        Self { disk, unreadable: BTreeSet::new() }
    }

    fn try_read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Option<Bytes>> {
        match self.disk.read(name, offset, len) {
            Err(error) if error.raw_os_error() == Some(libc::EIO) => Ok(None),
            read => read.map(Some),
        }
    }
}

impl Disk for Salvage<'_> {
    fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Bytes> {
        if let Some(whole) = self.try_read(name, offset, len)? {
            return Ok(whole);
        }
        let (mut bytes, mut bad_pages) = (Vec::new(), 0);
        while bytes.len() < len && bad_pages < MOST_BAD_PAGES {
            let at = offset + bytes.len() as u64;
            let wanted = (len - bytes.len()).min((PAGE_BYTES - at % PAGE_BYTES) as usize);
            match self.try_read(name, at, wanted)? {
                Some(page) if page.is_empty() => break,
                Some(page) => bytes.extend_from_slice(&page),
                None => {
                    self.unreadable.insert(name.to_owned());
                    bytes.resize(bytes.len() + wanted, 0);
                    bad_pages += 1;
                }
            }
        }
        Ok(bytes.into())
    }

    fn keys(&self) -> &Keyring {
        self.disk.keys()
    }

    fn list(&mut self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn append(&mut self, name: &str, parts: &[&dyn Part]) -> io::Result<()> {
        self.disk.append(name, parts)
    }

    fn truncate(&mut self, name: &str, len: u64) -> io::Result<()> {
        self.disk.truncate(name, len)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn note_end(&mut self, end: Position) {
        self.disk.note_end(end);
    }

    fn noted_end(&self) -> Option<Position> {
        self.disk.noted_end()
    }

    fn sync(&mut self, name: &str) -> io::Result<Duration> {
        self.disk.sync(name)
    }
}
