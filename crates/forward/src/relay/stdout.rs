//! Lines on standard output. A pipe or a socket confirms them when its reader has taken them.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;

use rustix::event::PollFlags;
use rustix::fs::{FileType, fdatasync, fstat};
use rustix::io::ioctl_fionread;
use rustix::net::sockopt::socket_error;

use super::appended::missing_line_end;
use super::socket::{ends_within, queued_bytes};
use super::{Message, Sink};
use crate::timers::SOCKET_LOOK_EVERY;

pub(super) struct Stdout;

impl Sink for Stdout {
    fn send(&mut self, messages: &[Message]) -> io::Result<()> {
        // A pipe takes a short write whole, so a kill tears no line.
        let mut out = io::stdout().lock();
        // The shell has opened it only for writing, and may have had more rights.
        if FileType::from_raw_mode(fstat(&out)?.st_mode) == FileType::RegularFile
            && let Ok(file) = File::open("/proc/self/fd/1")
        {
            out.write_all(missing_line_end(&file)?.as_bytes())?;
        }
        messages.iter().try_for_each(|message| out.write_all(message.line.as_bytes()))
    }

    fn can_return(&self) -> bool {
        false
    }

    fn confirm(&mut self) -> io::Result<()> {
        confirm(io::stdout())
    }
}

fn confirm(out: impl AsFd) -> io::Result<()> {
    match FileType::from_raw_mode(fstat(&out)?.st_mode) {
        FileType::RegularFile => Ok(fdatasync(&out)?),
        FileType::Fifo => await_reader(&out, || Ok(ioctl_fionread(&out)? == 0)),
        FileType::Socket => {
            await_reader(&out, || Ok(queued_bytes(&out)? == 0))?;
            // A reader that goes takes its unread bytes with it, and leaves this error.
            socket_error(&out)?.map_err(|_| io::ErrorKind::BrokenPipe.into())
        }
        _ => Ok(()),
    }
}

fn await_reader(out: impl AsFd, is_empty: impl Fn() -> io::Result<bool>) -> io::Result<()> {
    let mut has_gone = false;
    while !is_empty()? {
        if has_gone {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        has_gone = ends_within(&out, PollFlags::empty(), SOCKET_LOOK_EVERY)?;
    }
    Ok(())
}

#[test]
fn a_socket_confirms_only_if_its_reader_took_every_byte() {
    for (taken, is_confirmed) in [(0, false), (4, false), (5, true)] {
        let (mut out, mut reader) = std::os::unix::net::UnixStream::pair().unwrap();
        out.write_all(
            b"line
",
        )
        .unwrap();
        let waiting = std::thread::spawn(|| confirm(out));
        io::Read::read_exact(&mut reader, &mut vec![0; taken]).unwrap();
        drop(reader);
        assert_eq!(waiting.join().unwrap().is_ok(), is_confirmed);
    }
}
