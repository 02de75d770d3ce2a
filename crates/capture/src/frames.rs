use crate::{Buffered, Counters, Frame, ReadError, Run};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next<'a> {
    Frame(Frame<'a>),
    /// The reader of a pipe or an interface has caught up with all that is at hand. It says so at
    /// once. Only the call after this may wait, for about 20 ms at most.
    Idle,
    End,
}

/// The frames of one tap, in the order of capture.
pub trait Frames: Send {
    /// After an error, a file or pipe gives [`Next::End`].
    fn next(&mut self) -> Result<Next<'_>, ReadError>;

    /// The next frames, as far as they are in memory and a hot loop can have them without a call
    /// for each. Those that it does not take stay unread.
    fn buffered(&mut self) -> Option<Buffered<'_>> {
        None
    }

    /// The same, for a live capture's ring.
    fn run(&mut self) -> Option<Run<'_>> {
        None
    }

    /// The bytes that frames from [`Self::buffered`] lie in. They stay until [`Self::next`] is called.
    fn buffer(&self) -> &[u8] {
        &[]
    }

    /// How many files of a directory follow the one that the next frame is from. It changes only
    /// when [`Self::next`] gives the last frame of a file.
    fn later_files(&self) -> usize {
        0
    }

    /// `None` unless it is a live capture. It takes a few system calls.
    fn counters(&mut self) -> Option<Counters> {
        None
    }

    /// How many frames the kernel has dropped since the capture began.
    fn kernel_drops(&mut self) -> u64 {
        self.counters().map_or(0, |counters| counters.kernel_drops)
    }
}

/// Why [`offer`] returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Offered<S> {
    Stopped(S),
    /// As many frames as were asked for, or all that were left of one file.
    Enough,
    Idle,
    End,
}

/// Gives at most `most` frames to `take`, until that returns something. It is the fast way to
/// read, if `take` is inlined.
#[inline(always)]
pub fn offer<S>(
    frames: &mut dyn Frames,
    mut most: usize,
    mut take: impl FnMut(&Frame) -> Option<S>,
) -> Result<Offered<S>, ReadError> {
    let later_files = frames.later_files();
    loop {
        if frames.later_files() != later_files {
            return Ok(Offered::Enough);
        }
        if let Some(mut buffered) = frames.buffered() {
            while most > 0
                && let Some(frame) = buffered.next()
            {
                if let Some(stop) = take(&frame) {
                    return Ok(Offered::Stopped(stop));
                }
                most -= 1;
            }
        }
        if let Some(mut run) = frames.run() {
            while most > 0
                && let Some(frame) = run.next()
            {
                if let Some(stop) = take(&frame) {
                    return Ok(Offered::Stopped(stop));
                }
                most -= 1;
            }
        }
        if most == 0 {
            return Ok(Offered::Enough);
        }
        match frames.next()? {
            Next::Frame(frame) => match take(&frame) {
                Some(stop) => return Ok(Offered::Stopped(stop)),
                None => most -= 1,
            },
            Next::Idle => return Ok(Offered::Idle),
            Next::End => return Ok(Offered::End),
        }
    }
}
