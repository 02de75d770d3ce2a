//! A directory of real files.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, IoSlice, Read, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use bytes::Bytes;

use super::Disk;

/// A log segment and a snapshot are written at a time.
const MAX_OPEN_FILES: usize = 3;

pub struct FileDisk {
    path: PathBuf,
    directory: File,
    directory_changed: bool,
    writing: BTreeMap<String, File>,
}

impl FileDisk {
    /// Creates the directory if need be.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let path = std::path::absolute(directory)?;
        let missing = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::create_dir_all(&path)?;
        for parent in path.ancestors().skip(1).take(missing) {
            File::open(parent)?.sync_all()?;
        }
        Ok(Self {
            directory: File::open(&path)?,
            path,
            directory_changed: true,
            writing: BTreeMap::new(),
        })
    }

    fn writer(&mut self, name: &str) -> io::Result<&mut File> {
        if !self.writing.contains_key(name) {
            if self.writing.len() == MAX_OPEN_FILES {
                self.writing.pop_first();
            }
            let file = File::options().append(true).create(true).open(self.path.join(name))?;
            self.directory_changed = true;
            self.writing.insert(name.to_owned(), file);
        }
        Ok(self.writing.get_mut(name).expect("just opened"))
    }
}

impl Disk for FileDisk {
    fn list(&mut self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?
            .map(|file| Ok(file?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Bytes> {
        let mut file = File::open(self.path.join(name))?;
        let len = file.metadata()?.len().saturating_sub(offset).min(len as u64);
        let mut bytes = Vec::with_capacity(len as usize);
        file.seek(SeekFrom::Start(offset))?;
        file.take(len).read_to_end(&mut bytes)?;
        Ok(bytes.into())
    }

    fn append(&mut self, name: &str, parts: &[Bytes]) -> io::Result<()> {
        let file = self.writer(name)?;
        let mut slices: Vec<_> = parts.iter().map(|part| IoSlice::new(part)).collect();
        let mut left = &mut slices[..];
        while !left.is_empty() {
            match file.write_vectored(left)? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => IoSlice::advance_slices(&mut left, written),
            }
        }
        Ok(())
    }

    fn truncate(&mut self, name: &str, len: u64) -> io::Result<()> {
        self.writer(name)?.set_len(len)
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.writing.remove(name);
        self.directory_changed = true;
        fs::remove_file(self.path.join(name))
    }

    fn sync(&mut self, name: &str) -> io::Result<Duration> {
        let start = Instant::now();
        self.writer(name)?.sync_data()?;
        if std::mem::take(&mut self.directory_changed) {
            self.directory.sync_all()?;
        }
        Ok(start.elapsed())
    }
}
