//! The framing of every file: a preamble in clear, then encrypted records.
//!
//! The preamble holds the format's version and names the key. Its checksum tells a file whose key
//! is missing, which must be left alone, from a damaged one. A record is a length and a body that
//! decrypts only at its own offset of its own file, so it needs no checksum.
//!
//! A record with an enveloped end has a second length. Its body starts with the envelope, and the enveloped bytes
//! follow as they are. Many of them start on a page, so that the disk can take them with no copy.

use bytes::{Buf, Bytes, BytesMut};
use seine_encryption::{Envelope, FileCipher, Header};
use serde::{Serialize, de::DeserializeOwned};

use super::{file_name::FileName, v1};
use crate::{Disk, Error, Part, encoding::serialize};

/// Version 2 has no enveloped records.
const VERSION: u8 = 3;
/// Set in the first length.
const HAS_ENVELOPED_END: u32 = 1 << 31;
/// Set in the position that such a record is encrypted for, so that it passes for no other kind.
const ENVELOPED_POSITION: u64 = 1 << 63;
const PAGE_BYTES: usize = 4 << 10;
const ALIGNED_FROM_BYTES: usize = 64 << 10;
const PREAMBLE_BYTES: u64 = (v1::FRAME_BYTES + 1 + Header::BYTES) as u64;
const LENGTH_BYTES: usize = 4;
const FRAME_BYTES: usize = LENGTH_BYTES + FileCipher::OVERHEAD;
/// The preamble and the first record are never longer, in this version or a later one.
const MAX_OPENING_BYTES: usize = 1024;
/// The extension of a file's replacement, until that is whole.
pub const REWRITE_KIND: &str = "rewrite";

pub struct RecordFile {
    pub name: FileName,
    /// None in a file of version 1, which is only read.
    cipher: Option<FileCipher>,
    version: u8,
    /// The body of the first record, which says what the file holds.
    first: Bytes,
    /// Where the first record ends.
    pub start: u64,
    /// Where the records end, with those that are not yet written.
    pub len: u64,
    unwritten: Vec<Unwritten>,
}

/// A record whose body is `head` and then `data`.
struct Unwritten {
    offset: u64,
    head: Vec<u8>,
    data: Bytes,
    /// Empty in a record with no enveloped end.
    enveloped: Bytes,
}

impl RecordFile {
    /// It reaches the disk with the first [`write`](Self::write).
    pub fn create(disk: &dyn Disk, name: FileName, first: &impl Serialize) -> Self {
        Self::starting_with(disk, name, serialize(first).into())
    }

    fn starting_with(disk: &dyn Disk, name: FileName, first: Bytes) -> Self {
        let cipher = Some(disk.keys().create_file(&name.text));
        let (len, unwritten) = (PREAMBLE_BYTES, Vec::new());
        let mut file =
            Self { name, cipher, version: VERSION, first: first.clone(), start: 0, len, unwritten };
        file.put(Vec::new(), first);
        Self { start: file.len, ..file }
    }

    /// Reads the first record only. None if the file is damaged up to there.
    pub fn open<T: DeserializeOwned>(
        disk: &mut dyn Disk,
        name: &FileName,
    ) -> Result<Option<(Self, T)>, Error> {
        let mut rest = BytesMut::from(disk.read(&name.text, 0, MAX_OPENING_BYTES)?);
        let mut preamble = v1::take(name.number, &mut rest).unwrap_or_default().freeze();
        let mut start = (v1::FRAME_BYTES + preamble.len()) as u64;
        let Ok(version) = preamble.try_get_u8() else { return Ok(None) };
        let (cipher, first) = match version {
            1 => (None, preamble),
            2..=VERSION => {
                let Some(header) = Header::parse(&preamble) else { return Ok(None) };
                let missing = |error| Error::Key { file: name.text.clone(), error };
                let cipher = disk.keys().open_file(&name.text, header).map_err(missing)?;
                let Some(first) = decrypt(&cipher, start, &mut rest) else { return Ok(None) };
                start += (FRAME_BYTES + first.len()) as u64;
                (Some(cipher), first.freeze())
            }
            _ => return Err(Error::Version { file: name.text.clone(), version }),
        };
        let (name, value) = (name.clone(), postcard::from_bytes(&first).ok());
        Ok(Some(Self { name, cipher, version, first, start, len: start, unwritten: Vec::new() })
            .zip(value))
    }

    /// How much longer a record is than its body.
    pub fn frame_bytes(&self) -> usize {
        if self.cipher.is_some() { FRAME_BYTES } else { v1::FRAME_BYTES }
    }

    /// Adds a record whose body is `head` and then `data`.
    pub fn put(&mut self, head: Vec<u8>, data: Bytes) {
        self.put_enveloped(head, data, None);
    }

    /// Returns how many bytes at its end lie in the file as they are.
    pub fn put_enveloped(
        &mut self,
        head: Vec<u8>,
        mut data: Bytes,
        envelope: Option<Envelope>,
    ) -> usize {
        let envelope = envelope.filter(|envelope| self.version == VERSION && envelope.bytes() > 0);
        let enveloped =
            data.split_off(data.len() - envelope.map_or(0, |envelope| envelope.bytes()));
        let head = [envelope.as_ref().map_or(Vec::new(), serialize), head].concat();
        let bare_bytes = enveloped.len();
        let record = Unwritten { offset: self.len, head, data, enveloped };
        self.len += record.len() as u64;
        self.unwritten.push(record);
        bare_bytes
    }

    pub fn has_unwritten(&self) -> bool {
        !self.unwritten.is_empty()
    }

    /// Appends what has been put. It needs a sync.
    pub fn write(&mut self, disk: &mut dyn Disk) -> Result<(), Error> {
        let unwritten = std::mem::take(&mut self.unwritten);
        self.append(disk, &self.name.text, &unwritten)
    }

    fn append(&self, disk: &mut dyn Disk, to: &str, records: &[Unwritten]) -> Result<(), Error> {
        let Some(first) = records.first() else { return Ok(()) };
        let cipher = self.cipher.as_ref().expect("opening a store rewrites files of version 1");
        let preamble = (first.offset == PREAMBLE_BYTES).then(|| {
            v1::record(self.name.number, &[&[VERSION][..], &cipher.header().to_bytes()].concat())
        });
        let records: Vec<_> = records.iter().map(|record| Encrypting { cipher, record }).collect();
        let parts = records.iter().flat_map(|part| [part as &dyn Part, &part.record.enveloped]);
        let parts = preamble.iter().map(|part| part as _).chain(parts);
        Ok(disk.append(to, &parts.collect::<Vec<&dyn Part>>())?)
    }

    /// The records in `len` bytes, of which one starts at `offset`.
    pub fn read(&self, disk: &mut dyn Disk, offset: u64, len: usize) -> Result<Records<'_>, Error> {
        let rest = BytesMut::from(disk.read(&self.name.text, offset, len)?);
        Ok(Records { file: self, end: offset + rest.len() as u64, rest })
    }

    /// The bodies of at most `most_bytes` from `offset` on, whatever damage lies between them.
    /// Every place is tried, since a body is valid only in its own file.
    pub fn short_records(
        &self,
        disk: &mut dyn Disk,
        offset: u64,
        most_bytes: usize,
    ) -> Result<Vec<Bytes>, Error> {
        let bytes = disk.read(&self.name.text, offset, u32::MAX as usize - offset as usize)?;
        let longest = self.frame_bytes() + most_bytes;
        let lengths = bytes.windows(LENGTH_BYTES).map(|mut length| length.get_u32_le() as usize);
        let starts = lengths.enumerate().filter(|(_, length)| (1..=longest).contains(length));
        let bodies = starts.filter_map(|(at, _)| {
            let rest = BytesMut::from(&bytes[at..bytes.len().min(at + longest)]);
            let mut records = Records { file: self, end: offset + (at + rest.len()) as u64, rest };
            records.next()?
        });
        Ok(bodies.collect())
    }

    /// Whether it is in clear, or under a key that a newer one has replaced.
    pub fn is_outdated(&self, disk: &dyn Disk) -> bool {
        self.cipher.as_ref().is_none_or(|cipher| !disk.keys().is_newest(cipher.header()))
    }

    /// Replaces the file in one step with its records under the newest key. It must then be opened
    /// again.
    pub fn rewrite(&self, disk: &mut dyn Disk) -> Result<(), Error> {
        let mut new = Self::starting_with(disk, self.name.clone(), self.first.clone());
        for body in self.read(disk, self.start, (self.len - self.start) as usize)? {
            new.put(Vec::new(), body.ok_or_else(|| self.corrupt())?);
        }
        let temporary = FileName::new(REWRITE_KIND, self.name.number).text;
        new.append(disk, &temporary, &new.unwritten)?;
        disk.sync(&temporary)?;
        Ok(disk.rename(&temporary, &self.name.text)?)
    }

    pub fn corrupt(&self) -> Error {
        Error::Corrupt(self.name.text.clone())
    }
}

impl Unwritten {
    fn lengths_bytes(&self) -> usize {
        if self.enveloped.is_empty() { LENGTH_BYTES } else { 2 * LENGTH_BYTES }
    }

    fn body_bytes(&self) -> usize {
        self.head.len() + self.data.len() + FileCipher::OVERHEAD
    }

    fn len(&self) -> usize {
        let body_end = self.lengths_bytes() + self.body_bytes();
        enveloped_start(self.offset, body_end, self.enveloped.len()) + self.enveloped.len()
    }
}

/// Within the record at `offset`.
fn enveloped_start(offset: u64, body_end: usize, enveloped_bytes: usize) -> usize {
    let padding = (offset as usize + body_end).wrapping_neg() % PAGE_BYTES;
    body_end + if enveloped_bytes >= ALIGNED_FROM_BYTES { padding } else { 0 }
}

/// A record that is encrypted in the disk's own buffer, so that its bytes are copied only once.
/// Its enveloped end is a part of its own.
struct Encrypting<'a> {
    cipher: &'a FileCipher,
    record: &'a Unwritten,
}

impl Part for Encrypting<'_> {
    fn size(&self) -> usize {
        self.record.len() - self.record.enveloped.len()
    }

    fn fill(&self, room: &mut [u8]) {
        let Unwritten { offset, head, data, enveloped } = self.record;
        let (lengths, rest) = room.split_at_mut(self.record.lengths_bytes());
        let (body, padding) = rest.split_at_mut(self.record.body_bytes());
        let (flag, kind) =
            if enveloped.is_empty() { (0, 0) } else { (HAS_ENVELOPED_END, ENVELOPED_POSITION) };
        let first = body.len() as u32 | flag;
        let both = [first, enveloped.len() as u32].map(u32::to_le_bytes);
        lengths.copy_from_slice(&both.as_flattened()[..lengths.len()]);
        body[..head.len()].copy_from_slice(head);
        body[head.len()..][..data.len()].copy_from_slice(data);
        padding.fill(0);
        self.cipher.encrypt(offset | kind, body);
    }
}

/// The bodies of consecutive records. A damaged one is None, and what follows it is not to be trusted.
pub struct Records<'a> {
    file: &'a RecordFile,
    rest: BytesMut,
    end: u64,
}

impl Records<'_> {
    /// Where the next record starts.
    pub fn offset(&self) -> u64 {
        self.end - self.rest.len() as u64
    }

    /// How many bytes at the end of the next record lie in the file as they are, if it is sound.
    pub fn bare_bytes(&self) -> usize {
        let mut lengths = &self.rest[..];
        let first = lengths.try_get_u32_le().unwrap_or(0);
        let has_any = self.file.cipher.is_some() && first > HAS_ENVELOPED_END;
        if has_any { lengths.try_get_u32_le().unwrap_or(0) as usize } else { 0 }
    }
}

impl Iterator for Records<'_> {
    type Item = Option<Bytes>;

    fn next(&mut self) -> Option<Self::Item> {
        let offset = Some(self.offset()).filter(|&offset| offset < self.end)?;
        let body = match &self.file.cipher {
            Some(cipher) => decrypt(cipher, offset, &mut self.rest),
            None => v1::take(self.file.name.number, &mut self.rest),
        };
        Some(body.map(BytesMut::freeze))
    }
}

fn decrypt(cipher: &FileCipher, offset: u64, bytes: &mut BytesMut) -> Option<BytesMut> {
    let len = bytes.try_get_u32_le().unwrap_or(0);
    if len > HAS_ENVELOPED_END {
        return take_enveloped(cipher, offset, (len - HAS_ENVELOPED_END) as usize, bytes);
    }
    let mut body = v1::take_body(bytes, len)?;
    let plaintext_len = cipher.decrypt(offset, &mut body)?.len();
    body.truncate(plaintext_len);
    Some(body)
}

/// Gives the plaintext less the envelope, and then the enveloped bytes. The first length has been taken.
fn take_enveloped(
    cipher: &FileCipher,
    offset: u64,
    body_bytes: usize,
    bytes: &mut BytesMut,
) -> Option<BytesMut> {
    let enveloped_bytes = bytes.try_get_u32_le().unwrap_or(0) as usize;
    let start = enveloped_start(offset + 2 * LENGTH_BYTES as u64, body_bytes, enveloped_bytes);
    let mut record = v1::take_body(bytes, (start + enveloped_bytes).try_into().unwrap_or(0))?;
    let body = cipher.decrypt(offset | ENVELOPED_POSITION, &mut record[..body_bytes])?;
    let (envelope, rest): (Envelope, _) = postcard::take_from_bytes(body).ok()?;
    let (kept, end) = (rest.len(), body.len());
    record.copy_within(end - kept..end, start - kept);
    record.advance(start - kept);
    (envelope.bytes() == enveloped_bytes && envelope.is_intact(&record)).then_some(record)
}
