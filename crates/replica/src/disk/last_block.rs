//! A second copy of the synced bytes that an append is about to write over.
//!
//! An append rewrites the block that its file ends in, and a power loss may leave a sector that was
//! being written as neither old nor new. So those bytes are first synced here. That is done
//! while the append before is being synced, which still needs its own copy, so two files take turns.
//!
//! Each copy also says where the log ends, which a file with a bad sector may no longer show.
//!
//! A power loss can also leave unreadable any block of the append that it cut short, and that
//! append's copy. So each sync that has finished is noted, and one that is not may be given up.

use std::{
    fs::{self, File},
    io::{self, Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use super::{direct::MIN_BLOCK_BYTES, note::Note};
use crate::{Position, encoding::serialize};

const NAMES: [&str; 2] = ["last-block", "last-block-2"];
const FINISHED: &str = "last-sync";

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

    /// Whether nothing in its file was synced after it. A damaged copy may have been the newer.
    fn is_last_beside(&self, other: Option<&Self>) -> bool {
        let is_earlier = |other: &Self| {
            other.end <= self.end && (other.file != self.file || other.reach() < self.reach())
        };
        self.reach() > 0 && other.is_some_and(is_earlier)
    }

    /// The places at which its file may be ended if the rest cannot be read, the last one first.
    /// `finished` is where the log ended at the last sync that is known to have finished.
    fn possible_ends(self, other: Option<&Self>, finished: Option<Position>) -> Vec<Self> {
        let has_all_finished =
            |it: &Self| it.file.ends_with(".log") && finished.is_some() && finished <= it.end;
        let may_end = self.is_last_beside(other) || self.reach() > 0 && has_all_finished(&self);
        let is_begun_after = |other: &Self| {
            self.file.ends_with(".log") && other.file < self.file && other.end < self.end
        };
        let is_unfinished = other.is_some_and(|it| has_all_finished(it) && is_begun_after(it));
        let start = Self { offset: 0, bytes: &[], ..self };
        may_end.then_some(self).into_iter().chain(is_unfinished.then_some(start)).collect()
    }

    /// Makes this the end of the file, if a sector from here on cannot be read.
    fn replace_if_unreadable(&self, mut file: &File) -> io::Result<()> {
        file.seek(SeekFrom::Start(self.offset))?;
        let read = io::copy(&mut file, &mut io::sink());
        if read.is_err_and(|error| error.raw_os_error() == Some(libc::EIO)) {
            tracing::warn!(
                file = self.file,
                self.offset,
                "mending an unreadable end from its copy"
            );
            // Only a whole sector can be written without being read.
            let mut whole = self.bytes.to_vec();
            whole.resize(whole.len().next_multiple_of(MIN_BLOCK_BYTES), 0);
            file.write_all_at(&whole, self.offset)?;
            file.set_len(self.offset + whole.len() as u64)?;
            file.sync_data()?;
        }
        Ok(())
    }

    fn mend(&self, directory: &Path, ends: &[Self]) -> io::Result<()> {
        let file = match File::options().read(true).write(true).open(directory.join(self.file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            file => file?,
        };
        if let Err(error) = ends.iter().try_for_each(|end| end.replace_if_unreadable(&file)) {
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

pub struct LastBlock {
    /// The newer comes first.
    copies: [BlockCopy; 2],
    /// Where the bytes that this run has saved last end, in the newer one's file.
    saved_up_to: Option<u64>,
    /// The end of the log, for the next copy.
    pub end: Option<Position>,
    finished: Note,
}

impl LastBlock {
    /// Puts each copy back if its original differs.
    pub fn recover(directory: &Path) -> io::Result<Self> {
        let paths = NAMES.map(|name| directory.join(name));
        let stored = [BlockCopy::read(&paths[0])?, BlockCopy::read(&paths[1])?];
        let blocks = stored.each_ref().map(|stored| checked::<Block>(stored));
        let finished = Note::new(directory.join(FINISHED));
        let finished_at = checked(&finished.read());
        let recover = |nth: usize| -> io::Result<_> {
            let (block, other) = (blocks[nth].as_ref(), blocks[1 - nth].as_ref());
            let end = block.and_then(|block| block.end);
            let block = block.filter(|block| !block.file.is_empty());
            block.iter().try_for_each(|block| {
                block.mend(directory, &block.possible_ends(other, finished_at))
            })?;
            let of = block.map(|block| block.file.to_owned());
            Ok(BlockCopy { path: paths[nth].clone(), file: None, of, end })
        };
        let [first, second] = blocks.map(|block| block.map(|it| (it.end, it.reach())));
        let newer = usize::from(first < second);
        let copies = [recover(newer)?, recover(1 - newer)?];
        let recovered = Self { copies, saved_up_to: None, end: None, finished };
        Ok(Self { end: recovered.stored_end(), ..recovered })
    }

    /// Notes that a sync has finished. To sync this too would double the time of a commit.
    pub fn confirm(&mut self) -> io::Result<()> {
        self.end.map_or(Ok(()), |end| self.finished.write(&checksummed(&end)))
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
        self.copies[0].write(&Block { end, file, offset, bytes }, 0)?;
        self.saved_up_to = up_to;
        Ok(())
    }

    /// Must come before anything but an append changes that file.
    pub fn forget(&mut self, file: &str) -> io::Result<()> {
        for copy in self.copies.iter_mut().filter(|copy| copy.is_of(file)) {
            // On a full disk it may have stayed empty.
            if let len @ 1.. = fs::metadata(&copy.path)?.len() as usize {
                copy.write(&Block { end: copy.end, ..Block::default() }, len)?;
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
            Err(_) => fs::remove_file(path).map(|()| Vec::new()),
            stored => stored,
        }
    }

    fn is_of(&self, file: &str) -> bool {
        self.of.as_deref() == Some(file)
    }

    fn write(&mut self, block: &Block, least_bytes: usize) -> io::Result<()> {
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
        stored.resize(stored.len().max(least_bytes).next_multiple_of(MIN_BLOCK_BYTES), 0);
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
    assert!(earlier.iter().all(|other| own.is_last_beside(Some(other))));
    let later = [block(5, "1.log", b"own vote"), block(6, "1.log", b""), block(6, "2.log", b"n")];
    assert!(!later.iter().any(|other| own.is_last_beside(Some(other))));
    assert!(!own.is_last_beside(None), "the damaged one may have been the newer");
    assert!(!block(6, "2.log", b"").is_last_beside(Some(&own)), "it notes only the log's end");
}

#[test]
fn only_a_sync_that_is_not_known_to_have_finished_is_given_up() {
    let at = |index| Some(Position { term: 1, index });
    let block = |index, file, offset| Block { end: at(index), file, offset, bytes: b"tail" };
    let (older, newer) = (block(5, "1.log", 0), block(6, "1.log", 8192));
    for other in [None, Some(&newer)] {
        assert_eq!(older.possible_ends(other, at(5)), [older]);
        assert_eq!(older.possible_ends(other, at(6)), []);
        assert_eq!(older.possible_ends(other, None), []);
    }
    let begun = block(6, "2.log", 8192);
    let reaches =
        |finished| begun.possible_ends(Some(&older), finished).into_iter().map(|it| it.reach());
    assert!(reaches(at(5)).eq([8196, 0]) && reaches(at(6)).eq([8196]));
    assert_eq!(block(5, "5.snapshot", 0).possible_ends(None, at(5)), []);
}
