//! Cuts a file into pieces, and says which are mapped and which are copied.

use std::ops::Range;
use std::sync::Arc;

use seine_model::Time;

use super::Extent;
use crate::read::mapped::{HUGE_PAGE_BYTES, Window};

/// A mapped piece's notes should stay in a core's cache, and a copied piece's bytes too.
const OWN_SIZES: Sizes = Sizes { mapped_frames: 8_000, copied_bytes: 512 << 10 };
/// Another thread's piece must also be worth waking it for.
const CREW_SIZES: Sizes = Sizes { mapped_frames: 16_000, copied_bytes: 2 << 20 };
/// Bounds the memory for notes where frames suddenly get small.
const MAX_MAPPED_BYTES: u64 = 16 << 20;
const WINDOW_BYTES: u64 = 4 * MAX_MAPPED_BYTES;
/// Each strand's start costs about as much as ten frames.
const STRAND_FRAMES: u64 = 256;
/// How much is copied before mapping is tried again. It doubles with each try that fails.
const PAUSE_BYTES: Range<u64> = 4 << 20..512 << 20;
/// Room for a strand's last frame and the one after it, when both are offloaded segments.
pub const WIDE_MARGIN_BYTES: u64 = 160 << 10;

#[derive(Clone, Copy)]
struct Sizes {
    mapped_frames: u64,
    copied_bytes: u64,
}

pub struct Job {
    /// The piece is the records that start in here.
    pub range: Range<u64>,
    /// Whether a record is known to start where the range does.
    pub is_at_record: bool,
    /// How much more of the file to have at hand.
    pub margin_bytes: u64,
    /// `None` copies the bytes. They are then in the cache, and one strand will do.
    pub mapped: Option<Mapped>,
    /// A stamp close to those of its records.
    pub near: Time,
}

pub struct Mapped {
    pub window: Arc<Window>,
    pub strand_bytes: usize,
}

/// What a piece has shown of the file.
#[derive(Clone, Copy, Default)]
pub struct Survey {
    pub frames: u64,
    pub bytes: u64,
    /// The stamp of its first record, if that was no guess.
    pub time: Option<Time>,
    /// For a mapped piece: whether that cost less than a copy.
    pub maps_cheaply: Option<bool>,
}

pub struct Planner {
    extent: Arc<Extent>,
    window: Option<Arc<Window>>,
    sizes: Sizes,
    /// Where the crew's next piece starts.
    ahead: u64,
    frame_bytes: u64,
    near: Time,
    /// `None` while mapping is known to be cheap.
    copy_until: Option<u64>,
    pause_bytes: u64,
}

impl Planner {
    pub fn new(extent: &Arc<Extent>, threads: usize) -> Self {
        Self {
            extent: extent.clone(),
            window: None,
            sizes: if threads == 0 { OWN_SIZES } else { CREW_SIZES },
            ahead: extent.offset,
            frame_bytes: 1_000,
            near: extent.time,
            copy_until: Some(0),
            pause_bytes: PAUSE_BYTES.start,
        }
    }

    /// The crew's next piece.
    pub fn ahead(&mut self) -> Option<Job> {
        let job = (self.ahead < self.extent.len).then(|| self.at(self.ahead))?;
        self.ahead = job.range.end;
        Some(Job { is_at_record: false, ..job })
    }

    /// The piece that starts with the record at `offset`.
    pub fn at(&mut self, offset: u64) -> Job {
        let bytes = match self.copy_until {
            None => (self.sizes.mapped_frames * self.frame_bytes).min(MAX_MAPPED_BYTES),
            Some(until) if offset < until => {
                let margin_bytes = (16 * self.frame_bytes).min(WIDE_MARGIN_BYTES);
                return Job { margin_bytes, ..self.patch(offset..self.extent.len) };
            }
            Some(_) => {
                self.copy_until = Some(offset + self.pause_bytes);
                self.pause_bytes = (2 * self.pause_bytes).min(PAUSE_BYTES.end);
                HUGE_PAGE_BYTES
            }
        };
        let copied = self.patch(offset..self.extent.len);
        let range = offset..(offset + bytes).min(self.extent.len);
        let Some(window) = self.window_over(offset..range.end + copied.margin_bytes) else {
            return copied;
        };
        let strand_bytes = (STRAND_FRAMES * self.frame_bytes) as usize;
        Job { range, mapped: Some(Mapped { window, strand_bytes }), ..copied }
    }

    /// Pieces share a window, since unmapping one interrupts every thread of the process.
    fn window_over(&mut self, range: Range<u64>) -> Option<Arc<Window>> {
        let covers = |window: &Arc<Window>| {
            window.offset <= range.start && range.end <= window.offset + WINDOW_BYTES
        };
        if !self.window.as_ref().is_some_and(covers) {
            self.window = Window::map(&self.extent.file, range.start, WINDOW_BYTES).map(Arc::new);
        }
        self.window.clone()
    }

    /// The start of a gap that begins at a record.
    pub fn patch(&self, gap: Range<u64>) -> Job {
        Job {
            range: gap.start..gap.end.min(gap.start + self.sizes.copied_bytes),
            is_at_record: true,
            margin_bytes: WIDE_MARGIN_BYTES,
            mapped: None,
            near: self.near,
        }
    }

    pub fn learn(&mut self, Survey { frames, bytes, time, maps_cheaply }: Survey) {
        self.frame_bytes = bytes.checked_div(frames).unwrap_or(self.frame_bytes);
        self.near = time.unwrap_or(self.near);
        match maps_cheaply {
            Some(true) => (self.copy_until, self.pause_bytes) = (None, PAUSE_BYTES.start),
            Some(false) => _ = self.copy_until.get_or_insert(0),
            None => {}
        }
    }
}
