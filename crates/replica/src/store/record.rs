//! The framing of every file: records of a length, a CRC-32 and a body.
//!
//! The checksum starts from the file's number, so a record is valid only in its own file. The first
//! record of a file begins with the format's version.

use bytes::{Buf, Bytes};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Disk, Error,
    parts::{Parts, serialize},
};

pub const FRAME_BYTES: usize = 8;
const VERSION: u8 = 1;
/// The first record of a file is never longer, in this version or a later one.
const MAX_FIRST_BYTES: usize = 1024;

#[derive(Clone, Debug)]
pub struct File {
    pub number: u64,
    pub name: String,
}

impl File {
    pub fn new(kind: &str, number: u64) -> Self {
        Self { number, name: format!("{number:020}.{kind}") }
    }

    /// The files of one kind, by rising number.
    pub fn list(disk: &mut dyn Disk, kind: &str) -> Result<Vec<Self>, Error> {
        let parse = |name: &String| {
            Some(Self::new(kind, name.split_once('.')?.0.parse().ok()?))
                .filter(|file| file.name == *name)
        };
        let mut files: Vec<Self> = disk.list()?.iter().filter_map(parse).collect();
        files.sort_by_key(|file| file.number);
        Ok(files)
    }

    pub fn remove_others(
        disk: &mut dyn Disk,
        kind: &str,
        keep: impl Fn(u64) -> bool,
    ) -> Result<(), Error> {
        let files = Self::list(disk, kind)?;
        files
            .iter()
            .filter(|file| !keep(file.number))
            .try_for_each(|file| Ok(disk.remove(&file.name)?))
    }

    /// Adds a record whose body is `head` and then `data`.
    pub fn put(&self, out: &mut Parts, head: &[u8], data: &Bytes) {
        let len = (head.len() + data.len()) as u32;
        out.copy(&len.to_le_bytes());
        out.copy(&self.checksum(len, &[head, data]).to_le_bytes());
        out.copy(head);
        out.share(data);
    }

    pub fn put_first(&self, out: &mut Parts, value: &impl Serialize) {
        self.put(out, &serialize(&(VERSION, value)), &Bytes::new());
    }

    /// Takes the body of the record that `bytes` starts with. None if it is damaged, and then it
    /// has been skipped as well as its length allows.
    pub fn take(&self, bytes: &mut Bytes) -> Option<Bytes> {
        let (len, checksum) = (bytes.try_get_u32_le().unwrap_or(0), bytes.try_get_u32_le());
        if len == 0 || len as usize > bytes.len() {
            bytes.clear();
            return None;
        }
        let body = bytes.split_to(len as usize);
        (checksum.ok()? == self.checksum(len, &[&body])).then_some(body)
    }

    /// The file's first record and where it ends, unless it is damaged.
    pub fn read_first<T: DeserializeOwned>(
        &self,
        disk: &mut dyn Disk,
    ) -> Result<Option<(T, usize)>, Error> {
        let body = self.take(&mut disk.read(&self.name, 0, MAX_FIRST_BYTES)?).unwrap_or_default();
        match body.split_first() {
            None => Ok(None),
            Some((&VERSION, rest)) => {
                Ok(postcard::from_bytes(rest).ok().map(|value| (value, FRAME_BYTES + body.len())))
            }
            Some((&version, _)) => Err(Error::Version { file: self.name.clone(), version }),
        }
    }

    pub fn corrupt(&self) -> Error {
        Error::Corrupt(self.name.clone())
    }

    fn checksum(&self, len: u32, pieces: &[&[u8]]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.number as u32);
        hasher.update(&len.to_le_bytes());
        pieces.iter().for_each(|piece| hasher.update(piece));
        hasher.finalize()
    }
}
