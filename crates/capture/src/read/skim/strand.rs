//! Runs of consecutive records, of which many are followed at once.

use std::ops::Range;

use seine_model::{prefetch, prefetch_once, prefetch_to_write};

use super::Skim;
use super::plan::{Job, Mapped, WIDE_MARGIN_BYTES};
use crate::read::pcap::Pcap;

/// So many loads from memory are under way at once.
const STRANDS_AT_ONCE: usize = 32;
const FRAMES_FETCHED_AHEAD: usize = 3;
const LINE_BYTES: usize = 64;
/// From the last bytes of one frame to the first payload byte of the next.
const LINES_AROUND_HEADER: [isize; 3] = [-16, 48, 104];
/// A record usually starts within this much of any place.
const GUESS_BYTES: usize = 1_600;

/// A frame's note, and its record's place in the piece.
pub struct Noted<N> {
    pub note: N,
    pub(super) at: u32,
}

pub struct Strand<N> {
    pub frames: Vec<Noted<N>>,
    pub spill: Vec<u8>,
    /// The place of the record after them.
    end: usize,
    /// It takes the records that start before this.
    limit: usize,
}

/// A file's format, and a piece of it.
type Records<'a> = (Pcap, &'a [u8]);

impl<N> Strand<N> {
    pub fn clear(&mut self) {
        self.frames.clear();
        self.spill.clear();
    }

    /// Starts loading its notes, which another core may have.
    pub fn fetch_notes(&self) {
        each_line(&self.frames, prefetch);
        each_line(&self.spill, prefetch);
    }

    pub fn place_of(&self, frame: usize) -> usize {
        self.frames.get(frame).map_or(self.end, |frame| frame.at as usize)
    }

    pub fn bytes(&self) -> usize {
        self.end - self.place_of(0)
    }

    /// Glances at one frame, and says whether that was enough. `None` ends the strand.
    #[inline(always)]
    fn step(&mut self, (pcap, bytes): Records, skim: &impl Skim<Note = N>) -> Option<bool> {
        (self.end < self.limit).then_some(())?;
        let record = pcap.record_at(bytes, self.end)?;
        // One ahead, since a frame's last bytes lie with the next header.
        fetch_header_after(bytes, record.end());
        // The thread that read the last notes here may still have their lines.
        prefetch_to_write(self.frames.as_ptr_range().end.wrapping_add(2));
        prefetch_to_write(self.spill.as_ptr_range().end.wrapping_add(LINE_BYTES));
        let at = std::mem::replace(&mut self.end, record.end()) as u32;
        let frame = record.frame(record.data(bytes), None, None);
        self.frames.push(Noted { note: skim.start(&frame), at });
        Some(skim.glance(&frame, &mut self.frames.last_mut()?.note, &mut self.spill))
    }

    /// A frame comes with the next one's stamp, so it must be followed by a whole record. Nor may it
    /// reach far past the limit: payloads that imitate records could make each strand spill 16 MiB.
    fn close(&mut self, (pcap, bytes): Records) {
        let is_too_long = self.end > self.limit + WIDE_MARGIN_BYTES as usize;
        if is_too_long || pcap.record_at(bytes, self.end).is_none() {
            self.end = self.frames.pop().map_or(self.end, |last| last.at as usize);
        }
    }
}

/// Shares `range` among as many strands as the job asks for, and guesses where each starts.
pub fn lay_out<'a, N>(
    strands: &'a mut Vec<Strand<N>>,
    (pcap, bytes): Records,
    range: Range<usize>,
    job: &Job,
) -> &'a mut [Strand<N>] {
    let count = job.mapped.as_ref().map_or(1, |Mapped { strand_bytes, .. }| {
        let groups = (range.len() as f32 / (strand_bytes * STRANDS_AT_ONCE) as f32).round();
        (groups as usize).max(1) * STRANDS_AT_ONCE
    });
    let new = || Strand { frames: Vec::new(), spill: Vec::new(), end: 0, limit: 0 };
    strands.resize_with(strands.len().max(count), new);
    let border = |strand: usize| range.start + range.len() * strand / count;
    for from in (1..count).map(border) {
        each_line(&bytes[from..bytes.len().min(from + GUESS_BYTES)], prefetch);
    }
    for (index, strand) in strands[..count].iter_mut().enumerate() {
        let (from, limit) = (border(index), border(index + 1));
        let start = match index == 0 && job.is_at_record {
            true => Some(from),
            false => pcap.guess_record(bytes, from..limit, job.near),
        };
        (strand.end, strand.limit) = (start.unwrap_or(limit), limit);
        fetch_header_after(bytes, strand.end);
    }
    &mut strands[..count]
}

/// Notes the frames of all strands.
pub fn follow<N>(
    strands: &mut [Strand<N>],
    records @ (pcap, bytes): Records,
    skim: &impl Skim<Note = N>,
) {
    let mut unfinished = Vec::new();
    for group in strands.chunks_mut(STRANDS_AT_ONCE) {
        glance_at_all(group, records, skim, &mut unfinished);
        group.iter_mut().for_each(|strand| strand.close(records));
        unfinished.retain(|&(strand, frame, _)| frame < group[strand].frames.len());
        for (index, &(strand, frame, ref place)) in unfinished.iter().enumerate() {
            if let Some((.., later)) = unfinished.get(index + FRAMES_FETCHED_AHEAD) {
                each_line(&bytes[later.clone()], prefetch_once);
            }
            if let Some(record) = pcap.record_at(bytes, place.start) {
                let Strand { frames, spill, .. } = &mut group[strand];
                let note = &mut frames[frame].note;
                skim.study(&record.frame(record.data(bytes), None, None), note, spill);
            }
        }
        unfinished.clear();
    }
}

/// Takes a step of each strand in turn, so that what it asks for has come by its next. Lists the
/// strand, number and place of each frame that needs more than a glance.
#[inline(never)]
fn glance_at_all<N>(
    strands: &mut [Strand<N>],
    records: Records,
    skim: &impl Skim<Note = N>,
    unfinished: &mut Vec<(usize, usize, Range<usize>)>,
) {
    let mut is_going = true;
    while std::mem::take(&mut is_going) {
        for (index, strand) in strands.iter_mut().enumerate() {
            let Some(is_done) = strand.step(records, skim) else { continue };
            is_going = true;
            if !is_done {
                let frame = strand.frames.len() - 1;
                unfinished.push((index, frame, strand.place_of(frame)..strand.end));
            }
        }
    }
}

#[inline(always)]
fn fetch_header_after(bytes: &[u8], record: usize) {
    let header = bytes.as_ptr().wrapping_add(Pcap::claimed_end(bytes, record));
    LINES_AROUND_HEADER.into_iter().for_each(|line| prefetch_once(header.wrapping_offset(line)));
}

#[inline]
fn each_line<T>(items: &[T], fetch: impl Fn(*const u8)) {
    let start = items.as_ptr().cast::<u8>();
    (0..size_of_val(items)).step_by(LINE_BYTES).for_each(|at| fetch(start.wrapping_add(at)));
}
