//! What the two ways to capture have in common.

use std::{io, slice};

use seine_model::{Time, prefetch};

use super::adoption::Held;
use seine_capture::Frame;

const PREFETCHED_LINES: usize = 2;
pub const LINE_BYTES: usize = 64;

/// Memory that the kernel will fill with frames.
pub struct Feed {
    pub inlet: Box<dyn Inlet>,
    pub ring: Box<dyn Ring>,
}

/// The kernel's end of a feed.
pub trait Inlet: Send {
    fn start(&mut self) -> io::Result<()>;

    /// It must be called before 4 billion more frames have come.
    fn totals(&mut self) -> Totals;

    /// What earlier processes have dealt with, which the totals leave out.
    fn skipped(&self) -> Totals {
        Totals::default()
    }

    fn held(&self) -> Option<&Held> {
        None
    }

    /// Gives its holder all that it has.
    fn announce(&self) {}

    /// It is called at each look. Frames for other hosts that are unwanted need go no further.
    fn tend(&mut self, _are_frames_unwanted: bool) {}

    /// Takes no more frames. Says whether a holder goes on keeping those that it has.
    fn stop(&mut self) -> bool {
        false
    }

    /// Says that the capture ends with no frame read, so what it has adopted is left to the next.
    fn spare(&mut self) {}
}

/// The reader's end of a feed.
pub trait Ring: Send {
    /// Gives the frames that it found before back to the kernel, and adds about `wanted` to `run`.
    fn find(&mut self, wanted: usize, run: &mut Vec<Found>) -> io::Result<()>;

    /// Whether [`Self::find_ahead`] would find any.
    fn has_more(&self) -> bool {
        false
    }

    /// As [`Self::find`], but it keeps the frames that it found last.
    fn find_ahead(&mut self, _wanted: usize, _run: &mut Vec<Found>) -> io::Result<()> {
        Ok(())
    }

    fn release(&mut self, safe: Safe);

    fn bytes(&self) -> u64;

    fn percent_full(&self) -> u8;
}

/// A ring's first so many frames and drops, which need not outlive this process.
#[derive(Clone, Copy, Default)]
pub struct Safe {
    pub frames: u64,
    pub drops: u64,
}

/// What the kernel has counted since a feed was started.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    /// With the dropped ones.
    pub frames: u64,
    /// Those that found the ring full.
    pub drops: u64,
}

impl std::ops::Add for Totals {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { frames: self.frames + other.frames, drops: self.drops + other.drops }
    }
}

impl std::ops::Sub for Totals {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { frames: self.frames - other.frames, drops: self.drops - other.drops }
    }
}

/// A frame in a ring.
#[derive(Clone, Copy)]
pub struct Found {
    pub time: Time,
    pub data: *const u8,
    pub len: u32,
    pub wire_len: u32,
    pub link: u16,
    /// Whether this machine sent it.
    pub is_sent: bool,
}

// SAFETY: it points into a mapping, which any thread may read.
unsafe impl Send for Found {}

impl Found {
    /// # Safety
    /// Its ring must last for `'a`, and must not give it back meanwhile.
    #[inline(always)]
    pub unsafe fn frame<'a>(&self) -> Frame<'a> {
        let Self { time, data, len, wire_len, link, .. } = *self;
        // SAFETY: a ring finds only what lies in its mapping, and the caller keeps the kernel off it.
        let data = unsafe { slice::from_raw_parts(data, len as usize) };
        Frame { time, link, data, wire_len, next_time: None }
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        (0..PREFETCHED_LINES).for_each(|line| prefetch(self.data.wrapping_add(line * LINE_BYTES)));
    }
}
