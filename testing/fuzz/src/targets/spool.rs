//! A segment file of a live tap's spool.
//!
//! No fuzzer can forge a record's authentication tag, so the input's parts are encrypted as
//! records here. The last part follows them as it is, like a torn write.

use std::io;

use seine_encryption::{FileCipher, Key, Keyring};
use seine_spool::{SpoolDisk, count_spooled_chunks};

use crate::parts;

const NAME: &str = "0000000000000001-0000000000000000.spool";

struct OneFile(Vec<u8>);

impl SpoolDisk for OneFile {
    fn read(&mut self, _: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let rest = self.0.get(offset as usize..).unwrap_or_default();
        Ok(rest[..len.min(rest.len())].to_vec())
    }

    fn list(&mut self) -> io::Result<Vec<String>> {
        Ok(vec![NAME.into()])
    }

    fn append(&mut self, _: &str, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn replace(&mut self, _: &str, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove(&mut self, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn try_lock(&mut self, _: &str) -> io::Result<bool> {
        Ok(true)
    }
}

pub fn run(input: &[u8]) -> bool {
    let keys = Keyring::from(Key::derive(b"fuzz", "spool"));
    let cipher = keys.create_file(NAME);
    let mut file = cipher.header().to_bytes().to_vec();
    let mut records = Vec::from_iter(parts::split(input));
    let torn = records.pop().unwrap_or_default();
    for record in records {
        let mut record = [record, &[0; FileCipher::OVERHEAD]].concat();
        file.extend((record.len() as u32).to_le_bytes());
        cipher.encrypt(file.len() as u64, &mut record);
        file.extend(record);
    }
    file.extend(torn);
    count_spooled_chunks(&mut OneFile(file), &keys, NAME).is_ok_and(|chunks| chunks > 0)
}

/// After the present format's number, zeros are an outline or a chunk with nothing in it.
pub fn seeds() -> Vec<Vec<u8>> {
    let seed = |format: u8| {
        let record = [&[format], &[0; 100][..]].concat();
        parts::join([record.clone(), record, vec![9, 0, 0, 0, 1]])
    };
    Vec::from_iter((1..=u8::MAX).map(seed).find(|seed| run(seed)))
}
