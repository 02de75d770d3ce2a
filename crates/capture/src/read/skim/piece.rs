//! A stretch of the file in memory, with its strands.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use super::plan::{Job, Survey};
use super::strand::{self, Strand};
use super::{Extent, Notes, Skim};
use crate::Frame;
use crate::read::mapped::{self, PAGE_BYTES, Window};
use crate::read::pcap::{Pcap, RECORD_HEADER_BYTES};

pub struct Piece<N> {
    bytes: Bytes,
    pcap: Pcap,
    /// The file's offset at the start of `bytes`, and at the end of the job's range.
    base: u64,
    until: u64,
    /// Those after the job's are empty, and kept for their buffers.
    strands: Vec<Strand<N>>,
    survey: Survey,
    /// The strands before this one are passed.
    strand: usize,
    /// The next frame of that strand, once it is known to be real.
    frame: Option<usize>,
}

#[derive(Default)]
struct Bytes {
    /// Takes the place of `copy` while it is set.
    window: Option<Arc<Window>>,
    copy: Vec<u8>,
    copied: std::ops::Range<usize>,
}

#[derive(PartialEq)]
pub enum Found {
    Frame,
    /// No strand starts here, or anywhere before `until`.
    Gap {
        until: u64,
    },
    Spent,
}

impl<N> Default for Piece<N> {
    fn default() -> Self {
        let (bytes, pcap, base, until, strands, survey, strand, frame) = Default::default();
        Self { bytes, pcap, base, until, strands, survey, strand, frame }
    }
}

impl<N> Piece<N> {
    /// What cannot be read is left as a gap, where the file's own reader will meet the error.
    pub fn skim(&mut self, extent: &Extent, job: &Job, skim: &impl Skim<Note = N>) {
        (self.pcap, self.until, self.strand, self.frame) = (extent.pcap, job.range.end, 0, None);
        self.strands.iter_mut().for_each(Strand::clear);
        self.survey = Survey::default();
        if self.load(extent, job).is_err() {
            return;
        }
        let bytes = self.bytes.get();
        let [start, end] = [job.range.start, job.range.end].map(|at| (at - self.base) as usize);
        let range = start.min(bytes.len())..end.min(bytes.len());
        let strands = strand::lay_out(&mut self.strands, (self.pcap, bytes), range, job);
        strand::follow(strands, (self.pcap, bytes), skim);

        self.survey.frames = strands.iter().map(|strand| strand.frames.len() as u64).sum();
        self.survey.bytes = strands.iter().map(|strand| strand.bytes() as u64).sum();
        let first = self.pcap.record_at(bytes, start).filter(|_| job.is_at_record);
        self.survey.time = first.map(|record| record.time);
    }

    fn load(&mut self, extent: &Extent, job: &Job) -> io::Result<()> {
        let end = (job.range.end + job.margin_bytes).min(extent.len);
        self.bytes.window = job.mapped.as_ref().map(|mapped| mapped.window.clone());
        if let Some(window) = &self.bytes.window {
            self.base = window.offset;
            let wanted = (job.range.start - self.base) as usize..(end - self.base) as usize;
            let wanted = window.map.get(wanted).ok_or(io::ErrorKind::UnexpectedEof)?;
            self.survey.maps_cheaply = Some(mapped::touch_all(wanted));
            return Ok(());
        }
        self.base = job.range.start - job.range.start % PAGE_BYTES as u64;
        // Pages of the file land on pages of the buffer, which keeps the kernel's copies aligned.
        let (Bytes { copy, copied, .. }, len) = (&mut self.bytes, (end - self.base) as usize);
        copy.resize(copy.len().max(len + PAGE_BYTES), 0);
        let start = copy.as_ptr().align_offset(PAGE_BYTES);
        *copied = start..start + len;
        extent.file.read_exact_at(&mut copy[copied.clone()], self.base)
    }

    pub fn survey(&self) -> Survey {
        self.survey
    }

    /// Goes to the strand that starts at `offset`, which is a record's.
    pub fn find(&mut self, offset: u64) -> Found {
        self.frame = None;
        while let Some(strand) = self.strands.get(self.strand) {
            match strand.frames.first().map(|first| self.base + u64::from(first.at)) {
                Some(start) if start == offset => {
                    self.frame = Some(0);
                    self.strands.get(self.strand + 1).inspect(|next| next.fetch_notes());
                    return Found::Frame;
                }
                Some(start) if start > offset => return Found::Gap { until: start },
                _ => self.strand += 1,
            }
        }
        if offset < self.until { Found::Gap { until: self.until } } else { Found::Spent }
    }

    #[inline]
    pub fn has_frame(&self) -> bool {
        self.frame.is_some_and(|frame| frame < self.strands[self.strand].frames.len())
    }

    /// The next record's place in the bytes, while a strand is being read.
    fn place(&self) -> Option<usize> {
        self.frame.map(|frame| self.strands[self.strand].place_of(frame))
    }

    pub fn offset(&self) -> Option<u64> {
        Some(self.base + self.place()? as u64)
    }

    pub fn notes(&mut self) -> Notes<'_, N> {
        let Strand { frames, spill, .. } = &self.strands[self.strand];
        Notes { frames: &frames[self.frame.unwrap_or(0)..], spill }
    }

    /// Returns their captured bytes.
    pub fn pass(&mut self, frames: usize) -> u64 {
        let from = self.place().unwrap_or(0);
        self.frame = self.frame.map(|next| next + frames);
        (self.place().unwrap_or(0) - from).saturating_sub(frames * RECORD_HEADER_BYTES) as u64
    }

    /// There must be one. Should the file have been overwritten since the skim, it may be empty.
    pub fn take_frame(&mut self) -> Frame<'_> {
        let at = self.place().unwrap_or(0);
        self.pass(1);
        let bytes = self.bytes.get();
        let record = self.pcap.record_at(bytes, at).unwrap_or_default();
        record.frame(record.data(bytes), self.pcap.record_at(bytes, record.end()), None)
    }
}

impl Bytes {
    fn get(&self) -> &[u8] {
        self.window.as_ref().map_or(&self.copy[self.copied.clone()], |window| &window.map)
    }
}
