//! Where a replica keeps its files.

mod direct;
mod file;
mod last_block;
mod memory;
mod note;
mod reserve;

use std::{io, time::Duration};

use bytes::Bytes;
pub use file::FileDisk;
pub(crate) use file::read_file;
pub use memory::MemoryDisk;
pub use reserve::Reserve;
use seine_encryption::Keyring;

use crate::Position;

/// Bytes to append, which are made in the buffer that the disk writes from.
pub trait Part {
    fn size(&self) -> usize;

    /// `room` has exactly that size.
    fn fill(&self, room: &mut [u8]);

    /// Its bytes, if they need no making.
    fn ready(&self) -> Option<&[u8]> {
        None
    }
}

impl<T: AsRef<[u8]>> Part for T {
    fn size(&self) -> usize {
        self.as_ref().len()
    }

    fn fill(&self, room: &mut [u8]) {
        room.copy_from_slice(self.as_ref());
    }

    fn ready(&self) -> Option<&[u8]> {
        Some(self.as_ref())
    }
}

/// A flat set of append-only files. Every call blocks. After an error the state of the last change
/// is unknown, as after a power loss.
pub trait Disk: Send {
    /// The keys that its files are encrypted with.
    fn keys(&self) -> &Keyring;

    fn list(&mut self) -> io::Result<Vec<String>>;

    /// Reads `len` bytes, or as many as there are. A file may have junk after its end.
    fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Bytes>;

    /// Starts to fetch bytes that will soon be read, and does not wait for them.
    fn expect_read(&mut self, _name: &str, _offset: u64, _len: usize) {}

    /// Adds the parts to the end of a file, which is created if need be. Of the files with one
    /// extension, only the one that was last created or truncated takes appends.
    fn append(&mut self, name: &str, parts: &[&dyn Part]) -> io::Result<()>;

    /// False while its last room is kept for the writes that let a log shrink.
    fn has_room_for_entries(&mut self) -> bool {
        true
    }

    fn truncate(&mut self, name: &str, len: u64) -> io::Result<()>;

    /// Puts a synced file in the place of another. A power loss leaves one of the two there.
    fn rename(&mut self, from: &str, to: &str) -> io::Result<()>;

    fn remove(&mut self, name: &str) -> io::Result<()>;

    /// Removes a file of `len` bytes that would do no harm if it came back, whole after a power loss
    /// or as the junk of a later file with the same extension.
    fn retire(&mut self, name: &str, _len: u64) -> io::Result<()> {
        self.remove(name)
    }

    /// Where the log ends. The next sync stores that apart from its files, which can become unreadable.
    fn note_end(&mut self, end: Position);

    /// No less than what was noted before the last sync. None if that cannot be read.
    fn noted_end(&self) -> Option<Position>;

    /// What was last saved in this boot of the machine, if anything. Junk may follow it.
    fn load_memo(&mut self) -> Vec<u8> {
        Vec::new()
    }

    /// Keeps up to a page of bytes apart from the files, so that no copy of those carries them.
    fn save_memo(&mut self, _memo: &[u8]) -> io::Result<()> {
        Ok(())
    }

    /// Makes durable this file's content, and which files were created, renamed and removed. Returns how long
    /// that took, with the appends to it.
    fn sync(&mut self, name: &str) -> io::Result<Duration>;
}
