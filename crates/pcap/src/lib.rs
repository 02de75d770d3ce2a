//! Frames from files, directories and pipes.

mod compression;
mod directory;
mod file;
mod input;
mod jumps;
mod listing;
mod lz4;
mod members;
mod pcap;
mod pcapng;
mod raw;
mod record;
mod sorted;
mod stamps;
mod wait;
mod zeroed;

use std::path::Path;

use seine_model::BURST;

use directory::Directory;
use file::{CaptureFile, Step};
use jumps::Jumps;
use record::Record;
use seine_capture::at_end;
use seine_capture::{Borrower, Frames, Next, Part, ReadError, lend};
pub use sorted::sorted;

/// Opens a capture file, a pipe, a directory of rotated files, or standard input for `-`.
///
/// It never waits, so what is wrong with a pipe's content shows only when that is read.
pub fn open(path: &Path) -> Result<Box<dyn Frames>, ReadError> {
    let (file, directory) = if path != Path::new("-") && path.is_dir() {
        let mut directory = Directory::list(path)?;
        (directory.open_next()?, directory)
    } else {
        (Some(CaptureFile::open(path)?), Directory::default())
    };
    Ok(Box::new(Jumps::new(FileFrames {
        file,
        directory,
        ahead: Vec::new(),
        given: None,
        held: None,
        held_data: Vec::new(),
        owes_idle: false,
        error: None,
    })))
}

/// Reads at least one record ahead, to give each frame the stamp of the next, if that has come.
struct FileFrames {
    /// `None` once all input has ended.
    file: Option<CaptureFile>,
    directory: Directory,
    /// The next frames to give, while they are in the file's buffer.
    ahead: Vec<Record>,
    /// The last frame that was given.
    given: Option<Record>,
    /// The next frame to give, once it was copied to `held_data` so that the buffer could refill.
    held: Option<Record>,
    held_data: Vec<u8>,
    /// The pipe ran dry with a frame still to give, so the next call must not wait.
    owes_idle: bool,
    /// Given after the last frame.
    error: Option<ReadError>,
}

impl Frames for FileFrames {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        self.look_ahead(1);
        let [record, following, ..] = self.ahead[..] else { return self.next_after_refill() };
        self.pass(1);
        Ok(Next::Frame(record.frame(record.data(self.buffer()), Some(record.witness(&following)))))
    }

    fn lend(&mut self, most: usize, borrower: Borrower) -> usize {
        if let Some(read) = self.lend_usual(most, borrower) {
            return read;
        }
        self.look_ahead(most.min(BURST));
        let (buffer, pairs) = (self.buffer(), self.ahead.windows(2).take(most));
        let pairs = pairs.take_while(|two| two[0].joined_after == self.ahead[0].joined_after);
        let frame =
            |two: &[Record]| two[0].frame(two[0].data(buffer), Some(two[0].witness(&two[1])));
        let read = lend(pairs.map(frame), borrower);
        self.pass(read);
        read
    }

    fn buffer(&self) -> &[u8] {
        self.file.as_ref().map_or(&[], CaptureFile::buffer)
    }

    fn may_overlap_itself(&self) -> bool {
        true
    }

    fn part(&self) -> Part {
        let next = self.held.or(self.ahead.first().copied()).or(self.given);
        let joined_after = next.map_or(0, |next| next.joined_after);
        Part { later_files: self.directory.unread_files(), joined_after }
    }
}

impl FileFrames {
    /// A short cut, from a usual file's buffer straight to frames. It finds what the rest of `lend` would, or nothing.
    fn lend_usual(&mut self, most: usize, borrower: Borrower) -> Option<usize> {
        let ([next], Some(file)) = (&mut self.ahead[..], &mut self.file) else { return None };
        let (read, last) = file.lend_usual(next, most, borrower)?;
        self.given = last.or(self.given);
        Some(read)
    }

    /// Finds so many frames and the one after them, as far as they are in the buffer.
    fn look_ahead(&mut self, frames: usize) {
        if let Some(file) = self.file.as_mut().filter(|_| !self.ahead.is_empty()) {
            file.buffered_records(frames + 1, &mut self.ahead);
        }
    }

    fn pass(&mut self, frames: usize) {
        let last = self.ahead.drain(..frames).next_back();
        self.given = last.or(self.given);
    }

    #[cold]
    fn next_after_refill(&mut self) -> Result<Next<'_>, ReadError> {
        if std::mem::take(&mut self.owes_idle) {
            return Ok(Next::Idle);
        }
        loop {
            if let (Some(record), Some(file)) = (self.ahead.pop(), &self.file) {
                record.data(file.buffer()).clone_into(&mut self.held_data);
                self.held = Some(record);
            }
            match (self.step(), self.held) {
                // A pipe's last frame was given before its capture was known to have ended.
                (Step::Record(first), None) if first.joined_after != self.part().joined_after => {
                    self.ahead.push(first);
                    return Ok(Next::Idle);
                }
                (Step::Record(following), _) => self.ahead.push(following),
                (Step::Idle, Some(_)) => self.owes_idle = true,
                (Step::Idle, None) => return Ok(Next::Idle),
                (Step::End, Some(_)) => {}
                (Step::End, None) => return self.error.take().map_or(Ok(Next::End), Err),
            }
            if let Some(record) = self.held.take() {
                let next_time = match self.ahead.first() {
                    Some(next) => Some(record.witness(next)),
                    None => self
                        .file
                        .is_none()
                        .then(|| at_end(self.given.map(|it| it.time), record.time)),
                };
                self.given = Some(record);
                return Ok(Next::Frame(record.frame(&self.held_data, next_time)));
            }
        }
    }

    /// Goes on past a cut file: a capture that was killed and restarted leaves one behind.
    fn step(&mut self) -> Step {
        while let Some(file) = &mut self.file {
            match file.step() {
                Ok(Step::End) => {}
                Ok(step) => {
                    self.error.iter_mut().for_each(|error| error.is_passed = true);
                    return step;
                }
                Err(error) => self.note(error),
            }
            self.file = self.directory.open_next().map_err(|error| self.note(error)).ok().flatten();
        }
        Step::End
    }

    fn note(&mut self, error: ReadError) {
        if error.is_cut() {
            self.error.get_or_insert(error).is_passed = false;
        } else {
            self.directory = Directory::default();
            self.error = Some(error);
        }
    }
}
