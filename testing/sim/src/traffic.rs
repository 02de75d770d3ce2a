//! The frames of a run, as they are in files and on wires.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use fastrand::Rng;
use seine_capture::{Borrower, Frame, Frames, Next, Part, ReadError, lend};
use seine_model::{SECOND, Time, proto, tcp};

use crate::scenario::pick;

#[derive(Clone)]
pub struct Captured {
    head: Frame<'static>,
    data: Arc<[u8]>,
}

impl Captured {
    #[cfg(test)]
    pub fn ethernet(time: Time, data: Arc<[u8]>) -> Self {
        let wire_len = data.len() as u32;
        Self { head: Frame { time, link: 1, data: &[], wire_len, next_time: Some(time) }, data }
    }

    pub fn frame(&self) -> Frame<'_> {
        Frame { data: &self.data, ..self.head }
    }

    /// When it passes the tap, whatever its stamp.
    pub fn due(&self) -> Time {
        self.head.next_time.unwrap_or(self.head.time)
    }

    /// On a wire, whether [`add_repeats`] has put it there.
    pub fn is_looped(&self) -> bool {
        self.head.next_time.is_none()
    }

    #[cfg(test)]
    pub fn misstamped(&self, time: Time) -> Self {
        Self { head: Frame { time, ..self.head }, data: self.data.clone() }
    }

    pub fn at(&self, time: Time) -> Self {
        Self { head: Frame { time, next_time: None, ..self.head }, data: self.data.clone() }
    }
}

/// Reads a whole tap and stamps it afresh. A few stamps are too early, some by more than is
/// forgiven, and in a file a few are far in the future.
pub fn capture(
    mut tap: impl Frames,
    restamp: impl Fn(Time) -> Time,
    is_file: bool,
    rng: &mut Rng,
) -> Vec<Captured> {
    let mut frames = Vec::new();
    while let Ok(Next::Frame(frame)) = tap.next() {
        let due = restamp(frame.time);
        let time = match rng.u16(..2_000) {
            0..5 if frames.len() > 100 => due - rng.u64(..2 * SECOND),
            5 if is_file => due + 3_600 * SECOND,
            _ => due,
        };
        let head = Frame { time, data: &[], next_time: Some(due), ..frame };
        frames.push(Captured { head, data: frame.data.into() });
    }
    frames
}

/// Keeps only the SYNs of pairs that show one side. The rest of theirs make a tap count as one-way.
pub fn both_halves(frames: &[Captured]) -> Vec<Captured> {
    let mut source = seine_capture::Source::new(Default::default());
    let mut head = |it: &Captured| {
        let packet = source.accept(&it.frame(), it.due()).1?;
        Some((packet.src, packet.dst, packet.proto == proto::TCP && packet.flags == tcp::SYN))
    };
    let heads: Vec<_> = frames.iter().map(&mut head).collect();
    let pairs: BTreeSet<_> = heads.iter().flatten().map(|&(src, dst, _)| (src, dst)).collect();
    let stays = |(src, dst, is_syn)| is_syn || pairs.contains(&(dst, src));
    let kept = frames.iter().zip(heads).filter(|(_, head)| head.is_none_or(stays));
    kept.map(|(frame, _)| frame.clone()).collect()
}

/// The wire's first few frames come round again and again, as a keepalive or a test loop does.
pub struct Repeats {
    pub round: usize,
    pub apart: Time,
    /// One in this many of the other frames stays. With 0 none does.
    pub kept: usize,
}

impl Repeats {
    pub fn draw(rng: &mut Rng) -> Self {
        let (round, apart) = (pick(rng, &[1, 1, 3, 40]), pick(rng, &[4, 4, 300]) * SECOND / 1_000);
        Self { round, apart, kept: pick(rng, &[1, 1, 300, 0]) }
    }
}

pub fn add_repeats(frames: &mut Vec<Captured>, span: Range<Time>, repeats: Repeats) {
    let Repeats { round, apart, kept } = repeats;
    let round: Vec<_> = frames.iter().take(round).cloned().collect();
    let others = frames.drain(..).skip(round.len()).step_by(kept.max(1)).filter(|_| kept > 0);
    let times = span.step_by(apart as usize);
    *frames = times.zip(round.iter().cycle()).map(|(time, it)| it.at(time)).chain(others).collect();
    frames.sort_by_key(Captured::due);
}

/// How many frames a capture program writes to each of its rotated files.
pub const ROTATED_FRAMES: usize = 200;

/// A file, or a directory of rotated files.
#[derive(Clone)]
pub struct File {
    frames: Arc<[Captured]>,
    frames_per_file: usize,
    read: usize,
}

impl File {
    pub fn whole(frames: Arc<[Captured]>) -> Self {
        Self { frames, frames_per_file: usize::MAX, read: 0 }
    }

    /// The directory once it has gained `new` frames. It has lost some of the files that hold the
    /// `old` ones, but never the last, which has grown.
    pub fn rotated(old: &[Captured], new: &[Captured], rng: &mut Rng) -> Self {
        let lost_files = rng.usize(..=old.len().saturating_sub(1) / ROTATED_FRAMES);
        let frames = [&old[lost_files * ROTATED_FRAMES..], new].concat().into();
        Self { frames, frames_per_file: ROTATED_FRAMES, read: 0 }
    }
}

impl Frames for File {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        self.read += 1;
        Ok(self.frames.get(self.read - 1).map_or(Next::End, |next| Next::Frame(next.frame())))
    }

    /// Bursts of every length, which never hold a file's last frame.
    fn lend(&mut self, most: usize, borrower: Borrower) -> usize {
        let in_file = self.frames_per_file - 1 - self.read % self.frames_per_file;
        let unread = self.frames.iter().skip(self.read).take(most.min(in_file).min(self.read % 97));
        let read = lend(unread.map(Captured::frame), borrower);
        self.read += read;
        read
    }

    fn part(&self) -> Part {
        let last_file = self.frames.len().saturating_sub(1) / self.frames_per_file;
        Part {
            later_files: last_file.saturating_sub(self.read / self.frames_per_file),
            joined_after: 0,
        }
    }
}

/// A file whose frames come as tcpdump hands them over: at the end of the second in which they are due.
pub struct Pipe {
    pub file: File,
    pub wall: Arc<AtomicU64>,
}

impl Frames for Pipe {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        match self.file.frames.get(self.file.read) {
            Some(next)
                if next.due().next_multiple_of(1_000_000_000)
                    > self.wall.load(Ordering::Relaxed) =>
            {
                Ok(Next::Idle)
            }
            _ => self.file.next(),
        }
    }
}
