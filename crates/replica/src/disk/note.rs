//! A few bytes that are overwritten in place and never synced.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::PathBuf,
};

pub struct Note {
    path: PathBuf,
    file: Option<File>,
}

impl Note {
    pub fn new(path: PathBuf) -> Self {
        Self { path, file: None }
    }

    /// Empty if there is none. The end of a longer one may follow it.
    pub fn read(&self) -> Vec<u8> {
        fs::read(&self.path).unwrap_or_default()
    }

    /// A missing note misleads nobody, so it fails only if an outdated one stays.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let open = || File::options().write(true).create(true).truncate(false).open(&self.path);
        let file = self.file.take().or_else(|| open().ok());
        self.file = file.filter(|file| file.write_all_at(bytes, 0).is_ok());
        if self.file.is_none() && self.path.exists() { fs::remove_file(&self.path) } else { Ok(()) }
    }
}
