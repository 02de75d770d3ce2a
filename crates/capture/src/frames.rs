use std::time::Duration;

use arrayvec::ArrayVec;
use seine_model::{BURST, Time};

use crate::{Counters, Frame, ReadError};

/// An interface's stamped frame is readable after this long, and a reader with nothing to read rests as long.
pub const HANDOVER_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next<'a> {
    Frame(Frame<'a>),
    /// The reader of a pipe or an interface has caught up with all that is at hand. It says so at
    /// once. Only the call after this may wait, for about 20 ms at most.
    Idle,
    End,
}

/// Takes a burst of frames, which it may change, and says how many of the first it has read.
pub type Borrower<'a> = &'a mut dyn FnMut(&mut [Frame]) -> usize;

/// One capture of an input that may hold several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Part {
    /// How many files of a directory follow its own.
    pub later_files: usize,
    /// How many captures come before it in its file, as `cat` joins them.
    pub joined_after: u32,
}

/// Where a ring stood when its process was killed.
#[derive(Clone, Copy, Debug)]
pub struct Adoption {
    /// It has all frames after this stamp.
    pub since: Time,
    /// How far the clock has been put forward since it made that stamp.
    pub clock_step: i64,
}

/// The frames of one tap, in the order of capture.
pub trait Frames: Send {
    /// After an error, a file or pipe gives [`Next::End`].
    fn next(&mut self) -> Result<Next<'_>, ReadError>;

    /// Shows the next frames, as far as they are in memory, and returns how many were read. The
    /// rest stay unread. There are at most `most`, and all are of one part.
    fn lend(&mut self, _most: usize, _borrower: Borrower) -> usize {
        0
    }

    /// Allows this many frames in each loan, where the caller can take more than a burst.
    fn set_run_frames(&mut self, _frames: usize) {}

    /// The bytes that frames from [`Self::lend`] lie in. They stay until [`Self::next`] is called.
    fn buffer(&self) -> &[u8] {
        &[]
    }

    /// The part that the next frame is from. It changes with the call that gives a part's last
    /// frame, or with one that gives none.
    fn part(&self) -> Part {
        Part::default()
    }

    /// Tells it the time that its source had reached before this input.
    fn go_on_from(&mut self, _latest: Time) {}

    /// Makes it end with [`Fault::Unconfirmed`](crate::Fault) before a long jump within a capture,
    /// if only a few frames follow and they would move its source's time. It is called `name` there.
    fn stop_before_unconfirmed_jump(&mut self, _name: &str, _present: Time) {}

    /// Whether one part may repeat frames of another.
    fn may_overlap_itself(&self) -> bool {
        false
    }

    /// How many frames it has, if it has been sorted and thus holds none twice.
    fn sorted_frames(&self) -> Option<u64> {
        None
    }

    /// Orders a sorted input as if it had been sorted and read as it grew. Each earlier run had
    /// taken so many frames, up to this time. Says whether all of those fit.
    fn sort_in_runs(&mut self, _earlier_runs: &[(u64, Time)]) -> bool {
        false
    }

    /// `None` unless it goes on in the ring of a process that was killed.
    fn adoption(&self) -> Option<Adoption> {
        None
    }

    /// The other rings that this tap's ended processes have left. It begins to look for them at one
    /// call, and gives `None` until it has finished. One that is dropped stays for the next process.
    fn claim_leftovers(&mut self) -> Option<Vec<Box<dyn Frames>>> {
        Some(Vec::new())
    }

    /// Says of such a ring that no process needs it any more.
    fn dismiss(&mut self) {}

    /// Its first so many frames and drops are safe from a crash, so its ring need keep them no more.
    fn release(&mut self, _frames: u64, _drops: u64) {}

    /// `None` unless it is a live capture. It takes a few system calls.
    fn counters(&mut self) -> Option<Counters> {
        None
    }

    /// How many frames the kernel has dropped since the capture began.
    fn kernel_drops(&mut self) -> u64 {
        self.counters().map_or(0, |counters| counters.kernel_drops)
    }
}

/// A source that could not be opened, which gives only that error.
pub fn failed(error: ReadError) -> Box<dyn Frames> {
    struct Failed(Option<ReadError>);
    impl Frames for Failed {
        fn next(&mut self) -> Result<Next<'_>, ReadError> {
            self.0.take().map_or(Ok(Next::End), Err)
        }
    }
    Box::new(Failed(Some(error)))
}

/// Why [`offer`] returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Offered<S> {
    Stopped(S),
    /// As many frames as were asked for, or all that were left of one part.
    Enough,
    Idle,
    End,
}

/// For [`Frames::lend`]: shows a burst of these frames, unless there are none.
#[inline(always)]
pub fn lend<'a>(frames: impl Iterator<Item = Frame<'a>>, borrower: Borrower) -> usize {
    let mut burst = ArrayVec::<_, BURST>::new();
    frames.take(BURST).for_each(|frame| burst.push(frame));
    if burst.is_empty() { 0 } else { borrower(&mut burst) }
}

/// Gives at most `most` frames to `take` in bursts, until that returns the place of the last frame
/// to be read, and a reason.
pub fn offer_bursts<S>(
    frames: &mut dyn Frames,
    mut most: usize,
    mut take: impl FnMut(&mut [Frame]) -> Option<(usize, S)>,
) -> Result<Offered<S>, ReadError> {
    let part = frames.part();
    while most > 0 && frames.part() == part {
        let mut stop = None;
        let mut read = frames.lend(most, &mut |burst| {
            stop = take(burst);
            stop.as_ref().map_or(burst.len(), |(last, _)| last + 1)
        });
        if read == 0 {
            (stop, read) = match frames.next()? {
                Next::Frame(frame) => (take(&mut [frame]), 1),
                Next::Idle => return Ok(Offered::Idle),
                Next::End => return Ok(Offered::End),
            };
        }
        if let Some((_, stop)) = stop {
            return Ok(Offered::Stopped(stop));
        }
        most -= read;
    }
    Ok(Offered::Enough)
}

/// The same, one frame at a time.
#[inline(always)]
pub fn offer<S>(
    frames: &mut dyn Frames,
    most: usize,
    mut take: impl FnMut(&Frame) -> Option<S>,
) -> Result<Offered<S>, ReadError> {
    offer_bursts(frames, most, |burst| {
        burst.iter().enumerate().find_map(|(place, frame)| Some((place, take(frame)?)))
    })
}
