//! Versioned JSON files that say who may use a keeper's folder. They start with a checksum of the
//! rest, by which a flipped bit is put right. To believe a damaged one would keep the right
//! keeper out. Each has a twin, which is read if it has worse damage.

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::{At, Error};
use crate::files;

const BEFORE_CHECKSUM: &str = "{\n  \"crc32\": \"";
const HEAD_BYTES: usize = BEFORE_CHECKSUM.len() + "00000000\",".len();
const CRC32_POLYNOMIAL: u32 = 0xedb8_8320;

fn head_of(rest: &[u8]) -> String {
    format!("{BEFORE_CHECKSUM}{:08x}\",", crc32fast::hash(rest))
}

/// Leaves alone a file that is already so, since the disk may be full.
pub(crate) fn write(path: &Path, content: &impl Serialize) -> Result<(), Error> {
    let rest = &files::versioned_json(path, content)?["{".len()..];
    let bytes = (head_of(rest.as_bytes()) + rest).into_bytes();
    let is_stale = |path: &PathBuf| !fs::read(path).is_ok_and(|old| old == bytes);
    [path.into(), twin(path)]
        .into_iter()
        .filter(is_stale)
        .try_for_each(|it| files::replace(&it, &bytes))
}

pub(crate) fn remove(path: &Path) -> Result<(), Error> {
    // Earlier releases wrote no twin.
    _ = fs::remove_file(twin(path));
    fs::remove_file(path).at(path)
}

fn twin(path: &Path) -> PathBuf {
    path.with_extension("twin")
}

pub(crate) fn read<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    match read_one(path) {
        Err(damage @ Error::File { .. }) if path.exists() => read_one(&twin(path)).or(Err(damage)),
        outcome => outcome,
    }
}

/// One with no checksum, as from before format 5, is taken at its word. One with more changes than
/// a bit says nothing, like one that does not parse.
fn read_one<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    let mut bytes = fs::read(path).at(path)?;
    if mend(&mut bytes).is_none() && bytes.starts_with(BEFORE_CHECKSUM.as_bytes()) {
        return Err(io::Error::other("it fails its checksum")).at(path);
    }
    Ok(files::unwrap_versioned(path, serde_json::from_slice(&bytes).at(path)?)?.0)
}

/// `None` unless the checksum holds afterwards.
fn mend(bytes: &mut [u8]) -> Option<()> {
    let (head, rest) = bytes.split_at_mut_checked(HEAD_BYTES)?;
    let due = head_of(rest);
    if head.iter().zip(due.bytes()).filter(|(is, due)| *is != due).count() <= 1 {
        head.copy_from_slice(due.as_bytes());
        return Some(());
    }
    let digits = head.strip_prefix(BEFORE_CHECKSUM.as_bytes())?.get(..8)?;
    let stored = u32::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?;
    // A CRC is linear, so what a bit does to it depends only on its distance from the end.
    let step = |effect: &u32| Some((effect >> 1) ^ ((effect & 1) * CRC32_POLYNOMIAL));
    let effects = std::iter::successors(Some(CRC32_POLYNOMIAL), step);
    let difference = stored ^ crc32fast::hash(rest);
    let (bit, _) = (0..8 * rest.len()).rev().zip(effects).find(|(_, it)| *it == difference)?;
    rest[bit / 8] ^= 1 << (bit % 8);
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
    struct Owner {
        keeper: String,
    }

    fn read_after(edit: impl Fn(&mut Vec<u8>)) -> Result<String, Error> {
        let file = tempfile::NamedTempFile::new().unwrap();
        let rest = &files::versioned_json(file.path(), &Owner { keeper: "keeper-2".into() })?[1..];
        let mut bytes = (head_of(rest.as_bytes()) + rest).into_bytes();
        edit(&mut bytes);
        fs::write(&file, bytes).unwrap();
        read::<Owner>(file.path()).map(|owner| owner.keeper)
    }

    fn replacing(from: &str, to: &str) -> impl Fn(&mut Vec<u8>) {
        move |bytes| *bytes = String::from_utf8_lossy(bytes).replace(from, to).into()
    }

    #[test]
    fn every_flipped_bit_is_put_right() {
        for bit in 0..8 * 100 {
            let flip = |bytes: &mut Vec<u8>| {
                bytes.get_mut(bit / 8).into_iter().for_each(|byte| *byte ^= 1 << (bit % 8))
            };
            assert_eq!(read_after(flip).unwrap(), "keeper-2", "{bit}");
        }
    }

    #[test]
    fn a_changed_byte_passes_neither_for_another_owner_nor_for_a_later_format() {
        for (from, to) in [("keeper-2", "keeper-1"), ("\"format\": ", "\"format\":9")] {
            assert!(matches!(read_after(replacing(from, to)), Err(Error::File { .. })), "{to}");
        }
    }

    #[test]
    fn a_file_of_junk_is_read_from_its_twin() {
        let folder = tempfile::tempdir().unwrap();
        let (path, owner) = (folder.path().join("owner.json"), Owner { keeper: "k".into() });
        write(&path, &owner).unwrap();
        fs::write(&path, "junk").unwrap();
        assert_eq!(read::<Owner>(&path).unwrap(), owner);
        remove(&path).unwrap();
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
    }

    #[test]
    fn a_later_format_does_not_pass_for_damage() {
        let later = read_after(|bytes| {
            replacing("\"format\": ", "\"format\": 9")(bytes);
            let head = head_of(&bytes[HEAD_BYTES..]);
            bytes[..HEAD_BYTES].copy_from_slice(head.as_bytes());
        });
        assert!(matches!(later, Err(Error::Other(why)) if why.contains("is in format 9")));
    }
}
