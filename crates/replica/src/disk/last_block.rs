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
//!
//! On a slow disk the copy is made beside the append's sync, and holds all of it, so that either
//! mends the other. A note that follows each sync tells a tear of both from later damage to both.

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
const CONFIRMED_NAME: &str = "last-sync";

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

    /// A damaged copy was torn, if nothing is known to be confirmed beyond the other.
    fn or_torn(self, other: Self, confirmed: Option<Position>) -> Self {
        match (self.block(), other.block().and_then(|it| it.end), confirmed) {
            (None, Some(end), Some(confirmed)) if confirmed <= end => Self::End(end),
            _ => self,
        }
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
    confirmed: Confirmed,
}

/// The log's end at the last sync. It exists only while copies are made beside syncs, and the kernel
/// writes it in its own time.
struct Confirmed {
    path: PathBuf,
    file: Option<File>,
}

impl Confirmed {
    fn open(directory: &Path) -> Self {
        let path = directory.join(CONFIRMED_NAME);
        Self { file: File::options().write(true).open(&path).ok(), path }
    }

    fn read(&self) -> Option<Position> {
        checked(&fs::read(&self.path).ok()?)
    }

    fn write(&mut self, end: Position) -> io::Result<()> {
        if let Some(file) = &self.file {
            return file.write_all_at(&checksummed(&end), 0);
        }
        let file = self.file.insert(File::create(&self.path)?);
        file.write_all_at(&checksummed(&end), 0)?;
        file.sync_data().and_then(|()| sync_parent(&self.path))
    }

    fn remove(&mut self) -> io::Result<()> {
        let Some(_) = self.file.take() else { return Ok(()) };
        fs::remove_file(&self.path).and_then(|()| sync_parent(&self.path))
    }
}

fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |directory| File::open(directory)?.sync_all())
}

impl LastBlock {
    /// Puts each copy back if its original differs.
    pub fn recover(directory: &Path) -> io::Result<Self> {
        Self::recover_with(directory, &is_unreadable)
    }

    fn recover_with(directory: &Path, is_unreadable: IsUnreadable) -> io::Result<Self> {
        let paths = NAMES.map(|name| directory.join(name));
        let stored = [BlockCopy::read(&paths[0])?, BlockCopy::read(&paths[1])?];
        let [one, other] = stored.each_ref().map(|stored| Found::in_file(stored));
        let confirmed = Confirmed::open(directory);
        let found = [(one, other), (other, one)].map(|(a, b)| a.or_torn(b, confirmed.read()));
        let recover = |nth: usize| -> io::Result<_> {
            let block = found[nth].block().filter(|block| !block.file.is_empty());
            block.iter().try_for_each(|it| it.mend(directory, found[1 - nth], is_unreadable))?;
            let of = block.map(|block| block.file.to_owned());
            Ok(BlockCopy { path: paths[nth].clone(), file: None, of, end: found[nth].end() })
        };
        let [first, second] = found.map(|it| it.block().map(|it| (it.end, it.reach())));
        let newer = usize::from(first < second);
        let copies = [recover(newer)?, recover(1 - newer)?];
        let recovered = Self { copies, saved_up_to: None, end: None, confirmed };
        Ok(Self { end: recovered.stored_end(), ..recovered })
    }

    /// Whether copies are made beside syncs, and not after them.
    pub fn is_beside(&self) -> bool {
        self.confirmed.file.is_some()
    }

    /// Ends a sync, and says how the next copy is made.
    pub fn confirm(&mut self, is_next_beside: bool) -> io::Result<()> {
        // A disk that has no room for the note does without.
        let is_noted = is_next_beside && self.confirmed.write(self.end.unwrap_or_default()).is_ok();
        if is_noted { Ok(()) } else { self.confirmed.remove() }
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
        if self.saved_up_to == up_to && self.copies[0].is_of(file) && self.copies[0].end == end {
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
                sync_parent(&self.path)?;
                none.insert(file)
            }
        };
        let mut stored = checksummed(block);
        let used = stored.len().next_multiple_of(MIN_BLOCK_BYTES);
        // With no bytes it takes no more room, and wipes all of the last copy.
        let spare = if block.bytes.is_empty() { 0 } else { MIN_BLOCK_BYTES };
        let held = (file.metadata()?.len() as usize).next_multiple_of(MIN_BLOCK_BYTES);
        let len = held.max(used + spare);
        stored.resize(if block.bytes.is_empty() { len } else { used }, 0);
        file.write_all_at(&stored, 0)?;
        if used < len {
            let mut last = block.end.as_ref().map_or(Vec::new(), checksummed);
            last.resize(MIN_BLOCK_BYTES, 0);
            file.write_all_at(&last, (len - MIN_BLOCK_BYTES) as u64)?;
        }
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{Disk, FileDisk};

    fn open(directory: &Path) -> FileDisk {
        FileDisk::open(directory, seine_encryption::Key::generate().into()).unwrap()
    }

    fn commit(disk: &mut FileDisk, index: u64, len: usize) {
        disk.append("1.log", &[&vec![7; len]]).unwrap();
        disk.note_end(Position { term: 1, index });
        disk.sync("1.log").unwrap();
    }

    /// How much of the log is left once this block of it is unreadable. None if it must wait.
    fn mended(directory: &Path, block: usize) -> Option<usize> {
        let (path, at) = (directory.join("1.log"), (block * MIN_BLOCK_BYTES) as u64);
        let file = File::options().write(true).open(&path).unwrap();
        file.write_all_at(&[0x5a; MIN_BLOCK_BYTES], at).unwrap();
        LastBlock::recover_with(directory, &|_, from| from <= at).unwrap();
        let log = fs::read(path).unwrap();
        (!log.contains(&0x5a)).then(|| log.iter().take_while(|byte| **byte == 7).count())
    }

    #[test]
    fn a_slow_disk_mends_any_tear_and_gives_up_nothing_that_was_confirmed() {
        const FIRST: usize = 1_000;
        let fates = ["old", "new", "torn", "all torn", "rotten"];
        let appends = [(10, 0), (12_000, 0), (12_000, 1), (12_000, 3)];
        for (fate, (len, block)) in fates.into_iter().flat_map(|it| appends.map(|at| (it, at))) {
            let directory = tempfile::tempdir().unwrap();
            let (directory, mut disk) = (directory.path(), open(directory.path()));
            disk.sync_time = Duration::from_secs(9);
            (1..=2).for_each(|index| commit(&mut disk, index, FIRST / 2));
            let read = |name| fs::read(directory.join(name)).unwrap_or_default();
            let (before, note) = (NAMES.map(|name| (name, read(name))), read(CONFIRMED_NAME));
            commit(&mut disk, 3, len);
            let (name, old) = before.into_iter().find(|(name, old)| read(name) != *old).unwrap();
            let mut left = read(name);
            match fate {
                "old" => left = old,
                "torn" => left[..MIN_BLOCK_BYTES].fill(0x5a),
                "all torn" | "rotten" => left.fill(0x5a),
                _ => {}
            }
            fs::write(directory.join(name), left).unwrap();
            if fate != "rotten" {
                fs::write(directory.join(CONFIRMED_NAME), note).unwrap();
            }
            let wanted = (fate != "rotten").then_some(FIRST + usize::from(fate == "new") * len);
            assert_eq!(mended(directory, block), wanted, "{fate}, block {block} of {len} bytes");
        }
    }

    #[test]
    fn a_vote_that_fills_its_block_outlives_a_tear_of_the_next() {
        let directory = tempfile::tempdir().unwrap();
        let mut disk = open(directory.path());
        [10, 10, MIN_BLOCK_BYTES - 20].into_iter().for_each(|len| commit(&mut disk, 1, len));
        assert_eq!(mended(directory.path(), 1), Some(MIN_BLOCK_BYTES));
    }
}
