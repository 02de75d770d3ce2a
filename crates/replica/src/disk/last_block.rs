//! A second copy of the synced bytes that an append is about to write over.
//!
//! An append rewrites the block that its file ends in, and a power loss may leave a sector that was
//! being written as neither old nor new. So those bytes are first synced here. That is part
//! of the sync of the append before, which may still need its own copy, so two files take turns.
//!
//! Each copy also says where the log ends, which a file with a bad sector may no longer show.
//!
//! Bytes that cannot be read are given up only on proof that no confirmed entry is among them. A
//! power loss can tear a copy together with its append, so a copy repeats the log's end in a block
//! of its own. That is synced with it, and so never says less than what was confirmed.

use std::{
    fs::{self, File},
    io::{self, Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use super::direct::MIN_BLOCK_BYTES;
use crate::{Position, encoding::serialize};

const NAMES: [&str; 2] = ["last-block", "last-block-2"];

/// Whether a sector of the file, from this offset on, cannot be read.
type IsUnreadable<'a> = &'a dyn Fn(&File, u64) -> bool;

fn is_unreadable(mut file: &File, from: u64) -> bool {
    let read = file.seek(SeekFrom::Start(from)).and_then(|_| io::copy(&mut file, &mut io::sink()));
    read.is_err_and(|error| error.raw_os_error() == Some(libc::EIO))
}

fn checksummed(value: &impl Serialize) -> Vec<u8> {
    let body = serialize(value);
    [&crc32fast::hash(&body).to_le_bytes()[..], &body].concat()
}

/// None if it is torn.
fn checked<'a, T: Deserialize<'a>>(stored: &'a [u8]) -> Option<T> {
    let (checksum, body) = stored.split_first_chunk()?;
    let (value, junk) = postcard::take_from_bytes(body).ok()?;
    let body = &body[..body.len() - junk.len()];
    (crc32fast::hash(body).to_le_bytes() == *checksum).then_some(value)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Block<'a> {
    end: Option<Position>,
    /// Empty once the copy is forgotten.
    file: &'a str,
    offset: u64,
    bytes: &'a [u8],
}

impl Block<'_> {
    fn reach(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }

    /// Whether no entry of its file was synced after it.
    fn is_last_beside(&self, other: Found) -> bool {
        let is_earlier = match other {
            Found::Whole(other) => {
                other.end <= self.end && (other.file != self.file || other.reach() < self.reach())
            }
            Found::End(end) => self.file.ends_with(".log") && Some(end) <= self.end,
            Found::Nothing => false,
        };
        self.reach() > 0 && is_earlier
    }

    fn become_end_of(&self, file: &File) -> io::Result<()> {
        tracing::warn!(file = self.file, self.offset, "mending an unreadable end from its copy");
        // Only a whole sector can be written without being read.
        let mut whole = self.bytes.to_vec();
        whole.resize(whole.len().next_multiple_of(MIN_BLOCK_BYTES), 0);
        file.write_all_at(&whole, self.offset)?;
        file.set_len(self.offset + whole.len() as u64)?;
        file.sync_data()
    }

    fn mend(&self, directory: &Path, other: Found, is_unreadable: IsUnreadable) -> io::Result<()> {
        let file = match File::options().read(true).write(true).open(directory.join(self.file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            file => file?,
        };
        if self.is_last_beside(other)
            && is_unreadable(&file, self.offset)
            && let Err(error) = self.become_end_of(&file)
        {
            tracing::warn!(file = self.file, %error, "cannot mend it, so a peer must");
        }
        let mut found = vec![0; self.bytes.len()];
        // A file that is too short is an older one. A block that still cannot be read may hold later
        // entries, and is left to the log's recovery.
        if file.read_exact_at(&mut found, self.offset).is_ok() && found != self.bytes {
            tracing::warn!(file = self.file, self.offset, "mending a torn block from its copy");
            file.write_all_at(self.bytes, self.offset)?;
            file.sync_data()?;
        }
        Ok(())
    }
}

/// What is left of a copy.
#[derive(Clone, Copy)]
enum Found<'a> {
    Whole(Block<'a>),
    End(Position),
    Nothing,
}

impl<'a> Found<'a> {
    fn in_file(stored: &'a [u8]) -> Self {
        let end = || checked(stored.chunks(MIN_BLOCK_BYTES).next_back()?).map(Self::End);
        checked(stored).map(Self::Whole).or_else(end).unwrap_or(Self::Nothing)
    }

    fn block(self) -> Option<Block<'a>> {
        if let Self::Whole(block) = self { Some(block) } else { None }
    }

    fn end(self) -> Option<Position> {
        if let Self::End(end) = self { Some(end) } else { self.block()?.end }
    }
}

pub struct LastBlock {
    /// The newer comes first.
    copies: [BlockCopy; 2],
    /// Where the bytes that this run has saved last end, in the newer one's file.
    saved_up_to: Option<u64>,
    /// The end of the log, for the next copy.
    pub end: Option<Position>,
}

impl LastBlock {
    /// Puts each copy back if its original differs.
    pub fn recover(directory: &Path) -> io::Result<Self> {
        Self::recover_with(directory, &is_unreadable)
    }

    fn recover_with(directory: &Path, is_unreadable: IsUnreadable) -> io::Result<Self> {
        let paths = NAMES.map(|name| directory.join(name));
        let stored = [BlockCopy::read(&paths[0])?, BlockCopy::read(&paths[1])?];
        let found = stored.each_ref().map(|stored| Found::in_file(stored));
        let recover = |nth: usize| -> io::Result<_> {
            let block = found[nth].block().filter(|block| !block.file.is_empty());
            block.iter().try_for_each(|it| it.mend(directory, found[1 - nth], is_unreadable))?;
            let of = block.map(|block| block.file.to_owned());
            Ok(BlockCopy { path: paths[nth].clone(), file: None, of, end: found[nth].end() })
        };
        let [first, second] = found.map(|it| it.block().map(|it| (it.end, it.reach())));
        let newer = usize::from(first < second);
        let copies = [recover(newer)?, recover(1 - newer)?];
        let recovered = Self { copies, saved_up_to: None, end: None };
        Ok(Self { end: recovered.stored_end(), ..recovered })
    }

    /// It takes both copies, since a damaged one may have been the newer.
    pub fn stored_end(&self) -> Option<Position> {
        Some(self.copies[0].end?.max(self.copies[1].end?))
    }

    /// Saves if the stored end falls short. One that is unknown misleads nobody. With no bytes, it
    /// needs no room on the disk.
    pub fn catch_up(&mut self, file: &str) -> io::Result<()> {
        let is_short = self.stored_end().is_some_and(|stored| Some(stored) < self.end);
        if is_short { self.save(file, (0, &[])) } else { Ok(()) }
    }

    /// Does nothing if those bytes and that end are the last that were saved.
    pub fn save(&mut self, file: &str, (offset, bytes): (u64, &[u8])) -> io::Result<()> {
        let (up_to, end) = (Some(offset + bytes.len() as u64), self.end);
        let has_bytes = bytes.is_empty() || self.saved_up_to == up_to && self.copies[0].is_of(file);
        if has_bytes && self.copies[0].end == end {
            return Ok(());
        }
        self.copies.swap(0, 1);
        (self.copies[0].of, self.saved_up_to) = (Some(file.to_owned()), None);
        self.copies[0].write(&Block { end, file, offset, bytes })?;
        self.saved_up_to = up_to;
        Ok(())
    }

    /// Must come before anything but an append changes that file.
    pub fn forget(&mut self, file: &str) -> io::Result<()> {
        for copy in self.copies.iter_mut().filter(|copy| copy.is_of(file)) {
            // On a full disk it may have stayed empty.
            if fs::metadata(&copy.path)?.len() > 0 {
                copy.write(&Block { end: copy.end, ..Block::default() })?;
            }
            copy.of = None;
        }
        Ok(())
    }
}

struct BlockCopy {
    path: PathBuf,
    file: Option<File>,
    /// The file that the copy is of.
    of: Option<String>,
    end: Option<Position>,
}

impl BlockCopy {
    fn read(path: &Path) -> io::Result<Vec<u8>> {
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            // A torn sector may also be unreadable. The original is then whole.
            Err(_) => {
                let (file, mut last) = (File::open(path)?, vec![0; MIN_BLOCK_BYTES]);
                let at = file.metadata()?.len().saturating_sub(MIN_BLOCK_BYTES as u64);
                _ = file.read_exact_at(&mut last, at);
                fs::remove_file(path).map(|()| last)
            }
            stored => stored,
        }
    }

    fn is_of(&self, file: &str) -> bool {
        self.of.as_deref() == Some(file)
    }

    fn write(&mut self, block: &Block) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => {
                let file =
                    File::options().write(true).create(true).truncate(false).open(&self.path)?;
                self.path.parent().map_or(Ok(()), |directory| File::open(directory)?.sync_all())?;
                none.insert(file)
            }
        };
        let mut stored = checksummed(block);
        let used = stored.len().next_multiple_of(MIN_BLOCK_BYTES);
        // It covers all of the last copy, and with no bytes it takes no more room.
        let spare = if block.bytes.is_empty() { 0 } else { MIN_BLOCK_BYTES };
        let held = (file.metadata()?.len() as usize).next_multiple_of(MIN_BLOCK_BYTES);
        let len = held.max(used + spare);
        if let Some(end) = block.end.filter(|_| used < len) {
            stored.resize(len - MIN_BLOCK_BYTES, 0);
            stored.extend(checksummed(&end));
        }
        stored.resize(len, 0);
        file.write_all_at(&stored, 0)?;
        file.sync_data()?;
        self.end = block.end;
        Ok(())
    }
}

#[test]
fn only_the_newer_of_two_sound_copies_may_end_its_file() {
    let block = |index, file, bytes| Block {
        end: Some(Position { term: 1, index }),
        file,
        offset: 0,
        bytes,
    };
    let own = block(5, "1.log", b"own");
    let earlier = [block(4, "1.log", b"o"), block(5, "1.log", b"ow"), block(5, "", b"")];
    assert!(earlier.iter().all(|other| own.is_last_beside(Found::Whole(*other))));
    let later = [block(5, "1.log", b"own vote"), block(6, "1.log", b""), block(6, "2.log", b"n")];
    assert!(!later.iter().any(|other| own.is_last_beside(Found::Whole(*other))));
    assert!(!own.is_last_beside(Found::Nothing), "the damaged one may have been the newer");
    assert!(
        !block(6, "2.log", b"").is_last_beside(Found::Whole(own)),
        "it notes only the log's end"
    );
}

#[test]
fn a_bad_sector_costs_the_last_append_only_if_that_was_never_confirmed() {
    use super::{Disk, FileDisk};

    const FIRST: usize = 1_000;
    // Whether the last sync has finished, and which blocks of its copy are junk.
    let fates =
        [(true, 0..0), (true, 0..1), (true, 1..2), (true, 0..2), (false, 0..0), (false, 0..1)];
    for (is_confirmed, junk) in fates {
        let directory = tempfile::tempdir().unwrap();
        let (directory, keys) = (directory.path(), seine_encryption::Key::generate().into());
        let mut disk = FileDisk::open(directory, keys).unwrap();
        let mut commit = |index, len| {
            disk.append("1.log", &[&vec![7; len]]).unwrap();
            disk.note_end(Position { term: 1, index });
            disk.sync("1.log").unwrap();
            let files = fs::read_dir(directory).unwrap().map(|file| file.unwrap().path());
            Vec::from_iter(files.map(|path| (fs::read(&path).unwrap(), path)))
        };
        let [_, before, _] = [commit(1, FIRST - 1), commit(2, 1), commit(3, 3 * MIN_BLOCK_BYTES)];
        for (old, path) in before.into_iter().filter(|(_, path)| !path.ends_with("1.log")) {
            let new = fs::read(&path).unwrap();
            // A power loss takes whatever else was written, since that is not synced.
            let is_last_copy = new != old && NAMES.iter().any(|name| path.ends_with(name));
            let mut left = if is_last_copy && is_confirmed { new } else { old };
            if is_last_copy {
                left.chunks_mut(MIN_BLOCK_BYTES)
                    .take(junk.end)
                    .skip(junk.start)
                    .for_each(|it| it.fill(0x5a));
            }
            fs::write(path, left).unwrap();
        }
        LastBlock::recover_with(directory, &|_, from| from <= MIN_BLOCK_BYTES as u64).unwrap();
        let log = fs::read(directory.join("1.log")).unwrap();
        let kept = log.iter().take_while(|byte| **byte == 7).count();
        assert_eq!(kept, FIRST + usize::from(is_confirmed) * 3 * MIN_BLOCK_BYTES, "{junk:?}");
    }
}
