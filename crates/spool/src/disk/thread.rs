//! Works a spool's disk from a thread of its own, so that a disk which hangs stalls no tap. To the
//! spool it is then a disk that fails: frames wait in memory, and the status names it.

use std::io;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, TryRecvError};

use crate::{DiskJob, HUNG_AFTER, SpoolDisk, hung};

/// A tap waits for it once each time that the disk hangs.
pub struct SpoolThread {
    /// A read that fails costs frames, so reads wait, but not behind a write.
    reader: Box<dyn SpoolDisk>,
    worker: Option<(Sender<DiskJob>, JoinHandle<()>)>,
    /// While the disk hangs. It closes when the last job is done.
    overdue: Option<Receiver<()>>,
    is_urgent: bool,
}

impl SpoolThread {
    /// Takes two ways to the same folder.
    pub fn new(reader: Box<dyn SpoolDisk>, mut writer: Box<dyn SpoolDisk>) -> Self {
        let (jobs, queue) = crossbeam_channel::unbounded::<DiskJob>();
        let thread = thread::spawn(move || queue.iter().for_each(|job| job(&mut *writer)));
        let worker = Some((jobs, thread));
        Self { reader, worker, overdue: None, is_urgent: false }
    }

    fn hangs(&mut self) -> bool {
        self.overdue.take_if(|last| last.try_recv() == Err(TryRecvError::Disconnected));
        self.is_urgent && self.overdue.is_some()
    }

    /// `None` if the job is still to be done.
    fn queue<T: Send + 'static>(
        &mut self,
        job: impl FnOnce(&mut dyn SpoolDisk) -> io::Result<T> + Send + 'static,
    ) -> Option<io::Result<T>> {
        let patience = match (self.hangs(), self.is_urgent) {
            (true, _) => Duration::ZERO,
            (false, true) => HUNG_AFTER,
            (false, false) => Duration::MAX,
        };
        let ((answer, answered), (running, done)) =
            (crossbeam_channel::bounded(1), crossbeam_channel::bounded::<()>(0));
        self.delegate(Box::new(move |disk| drop((answer.send(job(disk)), running))));
        answered.recv_timeout(patience).inspect_err(|_| self.overdue = Some(done)).ok()
    }

    fn ask<T: Send + 'static>(
        &mut self,
        job: impl FnOnce(&mut dyn SpoolDisk) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if self.hangs() { Err(hung()) } else { self.queue(job).unwrap_or_else(|| Err(hung())) }
    }
}

impl SpoolDisk for SpoolThread {
    fn list(&mut self) -> io::Result<Vec<String>> {
        self.ask(|disk| disk.list())
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.reader.read(name, offset, len)
    }

    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let (name, bytes) = (name.to_owned(), bytes.to_vec());
        self.ask(move |disk| disk.append(&name, &bytes))
    }

    fn replace(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let (name, bytes) = (name.to_owned(), bytes.to_vec());
        self.queue(move |disk| disk.replace(&name, &bytes)).unwrap_or(Ok(()))
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        let name = name.to_owned();
        self.queue(move |disk| disk.remove(&name)).unwrap_or(Ok(()))
    }

    fn try_lock(&mut self, name: &str) -> io::Result<bool> {
        let name = name.to_owned();
        self.ask(move |disk| disk.try_lock(&name))
    }

    fn free_locks(&mut self) {
        self.queue(|disk| {
            disk.free_locks();
            Ok(())
        });
    }

    fn set_urgent(&mut self, is_urgent: bool) {
        self.is_urgent = is_urgent;
    }

    fn delegate(&mut self, job: DiskJob) -> Option<DiskJob> {
        let (jobs, _) = self.worker.as_ref().expect("only the drop takes it");
        jobs.send(job).err().map(|unsent| unsent.0)
    }

    fn catch_up(&mut self) {
        let _ = self.ask(|_| Ok(()));
    }
}

impl Drop for SpoolThread {
    fn drop(&mut self) {
        if let Some((jobs, thread)) = self.worker.take() {
            drop(jobs);
            let _ = thread.join();
        }
    }
}

#[test]
fn a_disk_that_hangs_fails_until_it_is_back_and_then_catches_up() {
    let root = tempfile::tempdir().unwrap();
    let folder = || Box::new(crate::SpoolFolder::new(root.path(), "eth1"));
    let mut disk = SpoolThread::new(folder(), folder());
    disk.append("sent", b"frames").unwrap();
    // To open a pipe for writing waits for its reader.
    let pipe = root.path().join("eth1/pipe");
    // A child process would hold the locks of other tests, from its fork until its exec.
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    disk.set_urgent(true);
    assert_eq!(disk.append("pipe", b"").unwrap_err().kind(), io::ErrorKind::TimedOut);
    assert!(disk.append("next", b"frames").is_err());
    assert_eq!(disk.read("sent", 0, 9).unwrap(), b"frames");
    disk.remove("sent").unwrap();

    std::fs::read(&pipe).unwrap();
    disk.set_urgent(false);
    disk.remove("pipe").unwrap();
    disk.append("later", b"frames").unwrap();
    assert_eq!(disk.list().unwrap(), ["later"]);
}
