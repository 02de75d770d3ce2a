//! Where a replica keeps its files.

mod file;
mod memory;

use std::{io, time::Duration};

use bytes::Bytes;
pub use file::FileDisk;
pub use memory::MemoryDisk;

/// A flat set of append-only files. Every call blocks. After an error the state of the last change
/// is unknown, as after a power loss.
pub trait Disk: Send {
    fn list(&mut self) -> io::Result<Vec<String>>;

    /// Reads `len` bytes, or as many as there are. A file that was written before this disk was
    /// opened may have junk after its end.
    fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Bytes>;

    /// Adds the parts to the end of a file, which is created if need be. A file that was written
    /// before this disk was opened must be truncated first.
    fn append(&mut self, name: &str, parts: &[Bytes]) -> io::Result<()>;

    fn truncate(&mut self, name: &str, len: u64) -> io::Result<()>;

    fn remove(&mut self, name: &str) -> io::Result<()>;

    /// Makes durable this file's content, and which files exist. Returns how long that took.
    fn sync(&mut self, name: &str) -> io::Result<Duration>;
}
