//! Frames that cannot be read again wait here until the journal has them: a tap's in a [`spool`] of
//! [chunks](chunk), and a pipe's in a [`PipeSpool`]. Only `disk` does I/O.

pub mod chunk;
pub mod dating;
mod disk;
#[cfg(feature = "fuzzing")]
mod fuzzing;
mod last_release;
mod pipe_spool;
pub mod segment;
pub mod spool;

use seine_message as message;

pub use self::disk::folder::{SpoolFolder, folder_name};
pub use self::disk::thread::SpoolThread;
#[cfg(feature = "fuzzing")]
pub use self::fuzzing::count_spooled_chunks;
pub use self::pipe_spool::PipeSpool;
pub use self::segment::{DiskJob, HUNG_AFTER, SpoolDisk, hung};
pub use self::spool::SpoolSize;
pub use last_release::Release;
