//! A trace as a live tap. A thread makes its frames ahead, and each can be read once the wall clock
//! has reached its stamp.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{io, mem, thread};

use seine_capture::{
    Borrower, Counters, Frame, Frames, HANDOVER_DELAY, Next, ReadError, link, offer,
};
use seine_model::{BURST, SECOND, Time};

use crate::scene::MILLISECOND;
use crate::{Spec, Tap};

const BLOCK_BYTES: usize = 1 << 19;
/// How long before their time frames are made, so that a dear second does not make them late.
const LEAD: Time = SECOND;
/// It warns once it is this late, and again whenever that has doubled.
const FIRST_WARNING: Time = 100 * MILLISECOND;

#[derive(Default)]
struct Block {
    bytes: Vec<u8>,
    frames: Vec<Entry>,
}

struct Entry {
    time: Time,
    start: u32,
    len: u16,
    wire_len: u16,
}

/// Stands for the kernel's ring: a reader that falls too far behind loses frames.
#[derive(Default)]
struct Ring {
    most_blocks: u64,
    blocks: AtomicU64,
    dropped: AtomicU64,
}

pub struct LiveTap {
    made: Receiver<Block>,
    spent: Sender<Block>,
    ring: Arc<Ring>,
    block: Block,
    /// The block's frames that are due and unread.
    unread: std::ops::Range<usize>,
    run_frames: usize,
    woke: Instant,
    has_said_idle: bool,
}

fn now() -> Time {
    UNIX_EPOCH.elapsed().map_or(0, |since| since.as_nanos() as Time)
}

impl Block {
    /// Gives the time of its last frame, unless the trace is over.
    fn fill(&mut self, tap: &mut Tap) -> Option<Time> {
        self.bytes.clear();
        self.frames.clear();
        let add = |&Frame { time, data, wire_len, .. }: &Frame| {
            let (start, len) = (self.bytes.len() as u32, data.len() as u16);
            self.frames.push(Entry { time, start, len, wire_len: wire_len as u16 });
            self.bytes.extend_from_slice(data);
            (self.bytes.len() >= BLOCK_BYTES).then_some(())
        };
        offer(tap, usize::MAX, add).ok()?;
        self.frames.last().map(|last| last.time)
    }

    fn frame(&self, place: usize) -> Frame<'_> {
        let Entry { time, start, len, wire_len } = self.frames[place];
        let data = &self.bytes[start as usize..][..len.into()];
        Frame { time, link: link::ETHERNET, data, wire_len: wire_len.into(), next_time: None }
    }
}

fn make(mut tap: Tap, ring: &Ring, made: &Sender<Block>, spent: &Receiver<Block>, warn: fn(&str)) {
    let is_full = || ring.blocks.load(Relaxed) >= ring.most_blocks;
    let mut warns_at = FIRST_WARNING;
    loop {
        let mut block = spent.try_recv().unwrap_or_default();
        let Some(last) = block.fill(&mut tap) else { return };
        let late = now().saturating_sub(last);
        if late >= warns_at {
            warn(&format!("the generator is {} ms behind the clock", late / MILLISECOND));
            warns_at = 2 * late;
        }
        while is_full() && now() < last {
            thread::sleep(Duration::from_millis(1));
        }
        if is_full() {
            ring.dropped.fetch_add(block.frames.len() as u64, Relaxed);
            continue;
        }
        ring.blocks.fetch_add(1, Relaxed);
        if made.send(block).is_err() {
            return;
        }
        thread::sleep(Duration::from_nanos(last.saturating_sub(now() + LEAD)));
    }
}

impl LiveTap {
    /// After the trace's end it stays idle, as a quiet interface does.
    pub fn open(spec: &Spec, ring_bytes: u64, warn: fn(&str)) -> io::Result<Self> {
        if spec.start_time() < now() {
            let advice = "give a live trace a start that is still ahead, in Unix seconds";
            return Err(io::Error::other(format!("start={} has passed; {advice}", spec.start)));
        }
        let most_blocks = ring_bytes.div_ceil(BLOCK_BYTES as u64);
        let ring = Arc::new(Ring { most_blocks, ..Ring::default() });
        let ((sender, made), (spent, returned)) = (channel(), channel());
        let (spec, its_ring) = (spec.clone(), ring.clone());
        thread::Builder::new()
            .name("generator".into())
            .spawn(move || make(spec.merged(), &its_ring, &sender, &returned, warn))?;
        let (block, unread, has_said_idle) = Default::default();
        let (run_frames, woke) = (BURST, Instant::now());
        Ok(Self { made, spent, ring, block, unread, run_frames, woke, has_said_idle })
    }

    fn find_due(&mut self) {
        // It waits for a late generator, since an idle tap lets time pass its frames.
        if self.unread.end == self.block.frames.len()
            && let Ok(next) = self.made.recv()
        {
            self.ring.blocks.fetch_sub(1, Relaxed);
            let _ = self.spent.send(mem::replace(&mut self.block, next));
            self.unread = 0..0;
        }
        // In whole milliseconds, or a busy tap would always have one frame more.
        let present = now() / MILLISECOND * MILLISECOND;
        let later = &self.block.frames[self.unread.end..];
        self.unread.end += later.partition_point(|frame| frame.time < present);
    }
}

impl Drop for LiveTap {
    /// The thread ends at its next block.
    fn drop(&mut self) {
        self.ring.blocks.store(0, Relaxed);
    }
}

impl Frames for LiveTap {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        if self.unread.is_empty() {
            if self.has_said_idle {
                thread::sleep(HANDOVER_DELAY.saturating_sub(self.woke.elapsed()));
                self.woke = Instant::now();
            }
            self.find_due();
            self.has_said_idle = self.unread.is_empty();
        }
        Ok(self.unread.next().map_or(Next::Idle, |place| Next::Frame(self.block.frame(place))))
    }

    fn lend(&mut self, most: usize, borrower: Borrower) -> usize {
        let places = self.unread.clone().take(most.min(self.run_frames));
        let mut frames = Vec::from_iter(places.map(|place| self.block.frame(place)));
        let read = if frames.is_empty() { 0 } else { borrower(&mut frames) };
        self.unread.start += read;
        read
    }

    fn set_run_frames(&mut self, frames: usize) {
        self.run_frames = frames;
    }

    fn counters(&mut self) -> Option<Counters> {
        let Ring { most_blocks, blocks, dropped } = &*self.ring;
        Some(Counters {
            kernel_drops: dropped.load(Relaxed),
            is_up: true,
            read_at: now(),
            ring_percent: (100 * blocks.load(Relaxed) / most_blocks) as u8,
            ..Counters::default()
        })
    }
}
