//! A capture's frames in order of time.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};

use memmap2::Mmap;
use seine_model::Time;

use seine_capture::micros;
use seine_capture::{Borrower, Doubted, Fault, Frame, Frames, Next, Part, ReadError, lend};
use seine_capture::{at_end, is_jump, is_leap, is_unconfirmed};

/// A frame's captured length, its length on the wire, and its link type.
const HEADER_BYTES: usize = 10;

/// Reads `frames` to their end, into a file without a name. Frames of one time keep their order.
/// A frame that several parts hold is taken from the first.
pub fn sorted(mut frames: Box<dyn Frames>) -> io::Result<Box<dyn Frames>> {
    let (mut copy, mut places, mut end) = (BufWriter::new(tempfile::tempfile()?), Vec::new(), 0);
    // The latest time that a frame and the one after it in the input have both reached.
    let (mut borne_out, mut previous) = (0, None);
    // Where each part but the first begins in the copy.
    let (mut part, mut starts) = (frames.part(), Vec::new());
    // What a leap within this part has borne out, unless the part comes back from it.
    let (mut part_earliest, mut leapt_to) = (Time::MAX, 0);
    let error = loop {
        if std::mem::replace(&mut part, frames.part()) != part {
            starts.push(end);
            borne_out = borne_out.max(leapt_to);
            (part_earliest, leapt_to) = (Time::MAX, 0);
        }
        match frames.next() {
            Ok(Next::Frame(Frame { time, link, data, wire_len, next_time })) => {
                // The input comes back from a leap. In two captures that were put together, it may.
                let is_stray = is_leap(part_earliest, time)
                    && next_time.is_some_and(|next| is_leap(next, time));
                part_earliest = part_earliest.min(time);
                if let Some((before, witness, was_stray)) =
                    previous.replace((time, next_time, is_stray))
                    && witness != Some(Frame::NO_NEXT)
                    && !is_jump(time, before)
                {
                    let reached = if was_stray { &mut leapt_to } else { &mut borne_out };
                    *reached = time.min(before).max(*reached);
                }
                if is_leap(time, leapt_to) {
                    leapt_to = 0;
                }
                let lengths = [data.len() as u32, wire_len].map(u32::to_le_bytes);
                for bytes in [lengths.as_flattened(), &link.to_le_bytes(), data] {
                    copy.write_all(bytes)?;
                }
                places.push((time, end));
                end += HEADER_BYTES + data.len();
            }
            Ok(Next::Idle) => {}
            Ok(Next::End) => break None,
            Err(error) => break Some(error),
        }
    };
    let borne_out = borne_out.max(leapt_to);
    places.sort_unstable();
    let copy: File = copy.into_inner()?;
    // SAFETY: the file has no name, and this was its only writer.
    let copy = unsafe { Mmap::map(&copy) }?;
    let part_of = |at: usize| starts.partition_point(|&start| start <= at);
    let mut borders = Vec::new();
    if !starts.is_empty() {
        drop_repeats(&mut places, &copy, part_of);
        let mut spans = vec![None; starts.len() + 1];
        for (nth, &(_, at)) in places.iter().enumerate() {
            spans[part_of(at)].get_or_insert([nth; 2])[1] = nth + 1;
        }
        borders.extend(spans.into_iter().flatten().flatten().filter(|&nth| nth < places.len()));
        borders.sort_unstable();
        borders.dedup();
    }
    let is_wild = |two: &[(Time, usize)]| two[1].0 > borne_out && is_jump(two[0].0, two[1].0);
    let wild_from = places.windows(2).position(is_wild).map_or(places.len(), |before| before + 1);
    Ok(Box::new(Sorted { copy, places, borders, wild_from, given: 0, error, stop: None }))
}

/// A part may hold a frame twice, as a mirror gave it. That is no repeat.
fn drop_repeats(places: &mut Vec<(Time, usize)>, copy: &[u8], part_of: impl Fn(usize) -> usize) {
    const DROPPED: usize = usize::MAX;
    for tied in places.chunk_by_mut(|a, b| micros(a.0) == micros(b.0)) {
        if tied[1..].iter().any(|&(_, at)| part_of(at) != part_of(tied[0].1)) {
            let mut first_parts = HashMap::new();
            for (time, at) in tied {
                let Some(Frame { link, data, wire_len, .. }) = copied_frame(copy, (0, *at)) else {
                    continue;
                };
                // A copy whose stamp was cut to microseconds sorts first.
                let [cut, exact] =
                    [*time - *time % 1_000, *time].map(|it| (it, link, wire_len, data));
                let key = if first_parts.contains_key(&cut) { cut } else { exact };
                if *first_parts.entry(key).or_insert(part_of(*at)) != part_of(*at) {
                    *at = DROPPED;
                }
            }
        }
    }
    places.retain(|&(_, at)| at != DROPPED);
}

fn copied_frame(copy: &[u8], (time, at): (Time, usize)) -> Option<Frame<'_>> {
    let (&[a, b, c, d, e, f, g, h, i, j], rest) = copy[at..].split_first_chunk::<HEADER_BYTES>()?;
    Some(Frame {
        time,
        link: u16::from_le_bytes([i, j]),
        data: &rest[..u32::from_le_bytes([a, b, c, d]) as usize],
        wire_len: u32::from_le_bytes([e, f, g, h]),
        next_time: None,
    })
}

struct Sorted {
    copy: Mmap,
    places: Vec<(Time, usize)>,
    /// Where each part's frames begin and end. What lies between overlaps thus stays as it was,
    /// whichever neighbours come or go.
    borders: Vec<usize>,
    /// Sorting gathers wild stamps at the end, where they must not bear each other out.
    wild_from: usize,
    given: usize,
    /// What ended the reading. It comes after the last frame.
    error: Option<ReadError>,
    /// The first frame after an unconfirmed jump, and what to say instead of giving it.
    stop: Option<(usize, ReadError)>,
}

impl Sorted {
    fn frame(&self, nth: usize) -> Option<Frame<'_>> {
        let frame @ Frame { time, .. } = copied_frame(&self.copy, *self.places.get(nth)?)?;
        let next_time = match self.places.get(nth + 1) {
            _ if nth >= self.wild_from => Frame::NO_NEXT,
            Some(next) => next.0,
            None => at_end(nth.checked_sub(1).map(|before| self.places[before].0), time),
        };
        Some(Frame { next_time: Some(next_time), ..frame })
    }

    fn later_borders(&self) -> &[usize] {
        &self.borders[self.borders.partition_point(|&border| border <= self.given)..]
    }
}

impl Frames for Sorted {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        if let Some((_, why)) = self.stop.take_if(|(nth, _)| *nth == self.given) {
            self.places.truncate(self.given);
            self.error.get_or_insert(why);
        }
        if self.given == self.places.len() {
            return self.error.take().map_or(Ok(Next::End), Err);
        }
        self.given += 1;
        Ok(self.frame(self.given - 1).map_or(Next::End, Next::Frame))
    }

    fn lend(&mut self, most: usize, borrower: Borrower) -> usize {
        let ends = self.later_borders().first().into_iter().chain(self.stop.iter().map(|it| &it.0));
        let most = ends.fold(most, |most, end| most.min(end - self.given));
        let read = lend((self.given..).take(most).map_while(|nth| self.frame(nth)), borrower);
        self.given += read;
        read
    }

    fn part(&self) -> Part {
        Part { later_files: self.later_borders().len(), joined_after: 0 }
    }

    fn go_on_from(&mut self, latest: Time) {
        self.stop.take_if(|(nth, _)| self.places[*nth].0 <= latest);
    }

    fn stop_before_unconfirmed_jump(&mut self, name: &str, present: Time) {
        let jump = |nth: usize| {
            let [from, to] = [nth - 1, nth].map(|it| self.places[it].0);
            let left = || (nth..).map_while(|it| Some(Doubted::of(&self.frame(it)?))).collect();
            (is_unconfirmed(from..to, [nth, self.wild_from - nth], present)
                && !self.borders.contains(&nth))
            .then(|| (nth, Fault::unconfirmed(left(), to - from).of(name)))
        };
        self.stop = (1..self.wild_from).find_map(jump);
    }

    fn sorted_frames(&self) -> Option<u64> {
        Some(self.places.len() as u64)
    }

    fn sort_in_runs(&mut self, earlier_runs: &[(u64, Time)]) -> bool {
        let places = &mut self.places[..self.wild_from];
        let mut as_written = places.to_vec();
        as_written.sort_unstable_by_key(|&(_, at)| at);
        let (mut ends, mut had, mut latest) = (Vec::new(), 0, 0);
        for &(frames, last) in earlier_runs {
            let added = as_written.get(had..frames as usize).unwrap_or_default();
            (had, latest) =
                (had + added.len(), added.iter().map(|it| it.0).fold(latest, Time::max));
            let Some(&(_, end)) = added.last().filter(|_| latest == last) else { return false };
            ends.push(end);
        }
        places.sort_by_key(|&(_, at)| ends.partition_point(|&end| end < at));
        true
    }

    fn buffer(&self) -> &[u8] {
        &self.copy
    }
}
