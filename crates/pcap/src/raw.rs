//! The raw bytes of a file or a pipe.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use super::compression::{Compression, is_skippable};
use crate::wait::Waiter;

/// The most that Linux lets anyone ask for by default.
const PIPE_BYTES: libc::c_int = 1 << 20;

/// Reading it fails with [`ErrorKind::WouldBlock`] when a pipe has nothing at hand.
pub struct RawInput {
    file: File,
    /// A regular file's length when it was opened.
    len: Option<u64>,
    waiter: Waiter,
}

impl RawInput {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = if path == Path::new("-") {
            File::from(io::stdin().as_fd().try_clone_to_owned()?)
        } else {
            // Without the flag, opening a named pipe waits for its writer.
            File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)?
        };
        let metadata = file.metadata()?;
        let len = metadata.is_file().then_some(metadata.len());
        // SAFETY: neither call takes a pointer. Both are hints, so a failure is harmless.
        let pipe_bytes = match len {
            Some(_) => unsafe {
                libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_SEQUENTIAL);
                0
            },
            None => unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETPIPE_SZ, PIPE_BYTES) },
        };
        Ok(Self { file, len, waiter: Waiter::new(pipe_bytes.try_into().unwrap_or(0)) })
    }

    /// If it is a packed file that ends in zeros, where those begin.
    pub fn packed_zeros_from(&self) -> Option<u64> {
        let (mut page, len) = ([0; 4096], self.len?);
        self.file.read_exact_at(&mut page[..4], 0).ok()?;
        (is_skippable(&page) || Compression::of(&page).is_some()).then_some(())?;
        for start in (0..len.div_ceil(4096)).rev().map(|nth| nth * 4096) {
            let bytes = &mut page[..(len - start).min(4096) as usize];
            self.file.read_exact_at(bytes, start).ok()?;
            if let Some(last) = bytes.iter().rposition(|byte| *byte != 0) {
                return Some(start + last as u64 + 1).filter(|end| *end < len);
            }
        }
        None
    }

    pub fn is_pipe(&self) -> bool {
        self.len.is_none()
    }
}

impl Read for RawInput {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.is_pipe() && !self.waiter.is_readable(self.file.as_fd())? {
            return Err(ErrorKind::WouldBlock.into());
        }
        match (self.file.read(buffer)?, self.len) {
            (0, Some(len)) if self.file.metadata()?.len() < len => {
                Err(io::Error::other("the file shrank while it was being read"))
            }
            (bytes, _) => Ok(bytes),
        }
    }
}
