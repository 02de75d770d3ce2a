//! Tells an archive from any other wherever it is mounted, and from the bare folder under a lost mount.

use std::hash::{BuildHasher, RandomState};

use crate::Error;
use crate::log::LOG;
use crate::names::{FLOWS, Name, PENDING, RETIRED};
use crate::note::{Note, WITNESSES};
use crate::objects::Objects;

const KEY: &str = "log/id";
const DIGITS: usize = 16;

pub(crate) struct Identity(pub String);

impl Identity {
    /// Only an archiver that starts founds an archive.
    pub fn found(objects: &Objects) -> Result<Self, Error> {
        match Self::read(objects)? {
            None if Name::list(objects, FLOWS, "")?.is_empty() => Self::write(objects, None),
            _ => Self::of(objects),
        }
    }

    /// Of what is in the place now.
    pub fn of(objects: &Objects) -> Result<Self, Error> {
        if let Some(id) = Self::read(objects)? {
            return guard(objects).map(|()| id);
        }
        let files = Name::list(objects, FLOWS, "")?;
        if files.is_empty() {
            return Err(no_archive(objects));
        }
        let mut notes = files.iter().rev().take(WITNESSES).map(|name| Note::of(objects, name));
        let known = notes.find_map(|note| note.map(|it| it?.archive).transpose()).transpose()?;
        Self::write(objects, known)
    }

    pub fn read(objects: &Objects) -> Result<Option<Self>, Error> {
        let bytes = match objects.get(KEY) {
            Err(Error::Missing(_)) => return Ok(None),
            bytes => bytes?,
        };
        let is_whole = bytes.len() == DIGITS && bytes.iter().all(u8::is_ascii_hexdigit);
        Ok(is_whole.then(|| Self(String::from_utf8_lossy(&bytes).into())))
    }

    fn write(objects: &Objects, known: Option<String>) -> Result<Self, Error> {
        guard(objects)?;
        let text = known.unwrap_or_else(|| format!("{:0DIGITS$x}", RandomState::new().hash_one(0)));
        if !objects.create(KEY, text.clone().into())? && Self::read(objects)?.is_none() {
            objects.put(KEY, text.into())?;
        }
        Self::read(objects)?.ok_or_else(|| Error::Missing(objects.shown(KEY)))
    }

    pub fn number(&self) -> u64 {
        let mix = |id: u64, byte| (id ^ u64::from(byte)).wrapping_mul(seine_model::GOLDEN_RATIO);
        self.0.bytes().fold(0, mix)
    }
}

pub(crate) fn no_archive(objects: &Objects) -> Error {
    let why = "it holds no archive any more; is its disk mounted?".into();
    Error::Storage { file: objects.place.to_string(), why }
}

/// The store would make a missing folder for all to read.
fn guard(objects: &Objects) -> Result<(), Error> {
    [FLOWS, LOG, PENDING, RETIRED].iter().try_for_each(|folder| objects.make_private(folder))
}
