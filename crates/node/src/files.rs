//! Small files that are replaced in one step, and locks that last as long as their process.

use std::fs::{self, File, TryLockError};
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::{At, Error};

/// Files of an earlier format are read by name, so a field that is added needs a default.
pub const FORMAT: u32 = 9;

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format: u32,
    #[serde(flatten)]
    content: T,
}

/// The file is readable by its owner only.
pub fn replace(path: &Path, bytes: &[u8]) -> Result<(), Error> {
    seine_files::replace(path, bytes).at(path)
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), Error> {
    replace(path, json(path, value)?.as_bytes())
}

fn json(path: &Path, value: &impl Serialize) -> Result<String, Error> {
    Ok(serde_json::to_string_pretty(value).at(path)? + "\n")
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    let text = fs::read_to_string(path).at(path)?;
    serde_json::from_str(text.trim_start_matches('\u{feff}')).at(path)
}

pub fn write_versioned(path: &Path, content: &impl Serialize) -> Result<(), Error> {
    replace(path, versioned_json(path, content)?.as_bytes())
}

/// For content that every release reads rightly. A later format would only bar the way back.
pub fn write_in_first_format(path: &Path, content: &impl Serialize) -> Result<(), Error> {
    write_json(path, &Versioned { format: 1, content })
}

pub fn versioned_json(path: &Path, content: &impl Serialize) -> Result<String, Error> {
    json(path, &Versioned { format: FORMAT, content })
}

pub fn read_versioned<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    read_with_format(path).map(|(content, _)| content)
}

pub(crate) fn read_with_format<T: DeserializeOwned>(path: &Path) -> Result<(T, u32), Error> {
    unwrap_versioned(path, read_json(path)?)
}

pub(crate) fn unwrap_versioned<T: DeserializeOwned>(
    path: &Path,
    json: serde_json::Value,
) -> Result<(T, u32), Error> {
    let Versioned::<serde_json::Value> { format, content } =
        serde_json::from_value(json).at(path)?;
    if !(1..=FORMAT).contains(&format) {
        let path = path.display();
        return Err(Error::Other(format!(
            "{path} is in format {format}; this version reads formats 1 to {FORMAT}"
        )));
    }
    Ok((serde_json::from_value(content).at(path)?, format))
}

pub fn open_lock(path: &Path) -> Result<File, Error> {
    File::options().create(true).append(true).open(path).at(path)
}

/// `None` if another process holds it.
pub fn try_lock(path: &Path) -> Result<Option<File>, Error> {
    let file = open_lock(path)?;
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error).at(path),
    }
}
