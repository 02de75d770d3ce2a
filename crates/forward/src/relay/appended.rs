//! Lines at the end of a file. It is opened for each batch, so any rotation works.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use seine_node::Error;

use super::{Message, Sink};
use crate::claim::{Content, claim, reserve};
use crate::recovery::FILE_MODE;

pub(super) struct Appended {
    path: PathBuf,
    _locks: Vec<File>,
}

impl Appended {
    pub fn open(path: PathBuf) -> Result<Self, Error> {
        Ok(Self { _locks: reserve(&path, Content::Incidents)?, path })
    }
}

impl Sink for Appended {
    fn send(&mut self, messages: &[Message]) -> io::Result<()> {
        let mut file = File::options()
            .read(true)
            .append(true)
            .create(true)
            .mode(FILE_MODE)
            .open(&self.path)?;
        claim(&file)?;
        let mut text = String::from(missing_line_end(&file)?);
        text.extend(messages.iter().map(|message| &*message.line));
        file.write_all(text.as_bytes())?;
        file.sync_data()?;
        seine_files::sync_name(&self.path)
    }
}

/// A line that a kill or a full disk has torn must not spoil the next.
pub(super) fn missing_line_end(file: &File) -> io::Result<&'static str> {
    let mut last = [b'\n'];
    file.read_at(&mut last, file.metadata()?.len().saturating_sub(1))?;
    Ok(if last == [b'\n'] { "" } else { "\n" })
}
