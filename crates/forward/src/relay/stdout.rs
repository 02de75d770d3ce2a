//! Lines on standard output. A pipe confirms them when its reader has taken them.

use std::io::{self, Write};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, fdatasync, fstat};
use rustix::io::{ioctl_fionread, retry_on_intr};

use super::{Message, Sink};

const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 5_000_000 };

pub(super) struct Stdout;

impl Sink for Stdout {
    fn send(&mut self, messages: &[Message]) -> io::Result<()> {
        // A pipe takes a short write whole, so a kill tears no line.
        let mut out = io::stdout().lock();
        messages.iter().try_for_each(|message| out.write_all(message.line.as_bytes()))
    }

    fn can_return(&self) -> bool {
        false
    }

    fn confirm(&mut self) -> io::Result<()> {
        let out = io::stdout();
        match FileType::from_raw_mode(fstat(&out)?.st_mode) {
            FileType::RegularFile => Ok(fdatasync(&out)?),
            FileType::Fifo => await_reader(&out),
            _ => Ok(()),
        }
    }
}

fn await_reader(pipe: &io::Stdout) -> io::Result<()> {
    let mut has_gone = false;
    while ioctl_fionread(pipe)? > 0 {
        if has_gone {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        let mut errors = [PollFd::new(pipe, PollFlags::empty())];
        has_gone = retry_on_intr(|| poll(&mut errors, Some(&LOOK_EVERY)))? > 0;
    }
    Ok(())
}
