//! Keeps the file's access time true on a mount with `noatime`, for as long as the forwarder runs.

use std::fs::{File, FileTimes};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::time::SystemTime;

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

pub(crate) struct Reads(File);

impl Reads {
    pub fn watch(file: &File) -> io::Result<Self> {
        let events = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC)?;
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        inotify::add_watch(&events, path, WatchFlags::ACCESS)?;
        Ok(Self(events.into()))
    }

    /// A read that goes unmarked costs a repeat at most.
    pub fn mark_on(&self, file: &File) {
        if self.take_events() {
            _ = file.set_times(FileTimes::new().set_accessed(SystemTime::now()));
            // That passes for a read too.
            self.take_events();
        }
    }

    fn take_events(&self) -> bool {
        let mut events = Vec::new();
        _ = (&self.0).read_to_end(&mut events);
        !events.is_empty()
    }
}
