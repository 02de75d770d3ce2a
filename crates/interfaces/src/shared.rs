//! Words that outlive their process, if a holder has their descriptor.

use std::fs::File;
use std::io;
use std::marker::PhantomData;
use std::ops::Deref;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::{MemfdFlags, memfd_create};

/// # Safety
/// It must be made of atomic integers only.
pub unsafe trait Atomics {}

pub struct Shared<T> {
    file: File,
    memory: MmapRaw,
    words: PhantomData<T>,
}

impl<T: Atomics> Shared<T> {
    /// All words are 0.
    pub fn new(name: &str) -> io::Result<Self> {
        Self::open(memfd_create(name, MemfdFlags::CLOEXEC)?)
    }

    pub fn open(descriptor: OwnedFd) -> io::Result<Self> {
        let file = File::from(descriptor);
        file.set_len(size_of::<T>() as u64)?;
        Ok(Self { memory: MmapOptions::new().map_raw(&file)?, file, words: PhantomData })
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl<T: Atomics> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        // SAFETY: the mapping is aligned and as long, and any bits are valid atomics.
        unsafe { &*self.memory.as_ptr().cast() }
    }
}
