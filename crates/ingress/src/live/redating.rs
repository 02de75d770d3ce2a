//! Finds a mark that only its own machine's clock has dated among another capture's frames. If that
//! clock was slow, they hold the mark later than it says, and those in between would count twice.

use std::collections::{BTreeSet, VecDeque};

use seine_batch::SliceError;
use seine_model::Time;

use super::chunk::Chunk;
use super::spool::Spool;
use crate::message::tap::{CaptureId, FAR, TapMark};

/// So many frames bear a place out.
const COMPARED: usize = 16;
/// The tap is read in between.
const CHUNKS_AT_ONCE: usize = 16;

pub(super) struct Search {
    pub capture: CaptureId,
    /// Where the chunks that it has seen end, and their last frames.
    until: Time,
    recent: VecDeque<u32>,
}

impl Search {
    pub fn new(capture: CaptureId) -> Self {
        Self { capture, until: 0, recent: VecDeque::new() }
    }

    /// By how much the mark is too early, or 0 if nothing shows that. `None` until it can tell.
    pub fn go_on(&mut self, spool: &mut Spool, mark: &TapMark) -> Result<Option<Time>, SliceError> {
        let Some(latest) = mark.latest else { return Ok(Some(0)) };
        let runs = spool.runs().iter();
        let runs = runs.filter(|run| run.capture == self.capture && run.span().start < latest);
        let unseen = runs.flat_map(|run| run.outlines()).filter(|it| it.until > self.until);
        let boot = mark.boot.map(|it| it.id);
        let possible = unseen
            .filter(|it| it.from < latest.saturating_add(FAR) && it.boot.map(|it| it.id) != boot);
        let next = Vec::from_iter(possible.take(CHUNKS_AT_ONCE).copied());
        for outline in &next {
            self.until = outline.until;
            let Some(chunk) = spool.load(self.capture, outline.number) else { continue };
            if let Some(time) = self.last_frame_in(&chunk, mark)? {
                self.until = Time::MAX;
                // A seam allows for as much as two mirrors differ.
                let error = time.saturating_sub(mark.tail_time);
                return Ok(Some(if error > FAR { error } else { 0 }));
            }
        }
        Ok(next.is_empty().then_some(0))
    }

    /// When this capture saw the mark's last frame.
    fn last_frame_in(&mut self, chunk: &Chunk, mark: &TapMark) -> Result<Option<Time>, SliceError> {
        let tail = BTreeSet::from_iter(&mark.tail);
        for (place, hash) in chunk.hashes().enumerate() {
            self.recent.truncate(COMPARED - 1);
            self.recent.push_front(hash);
            if mark.tail.last() == Some(&hash) && bears_out(&self.recent, &tail) {
                let time = chunk.times()?.get(place).copied();
                if time >= Some(mark.tail_time.saturating_sub(FAR)) {
                    return Ok(time);
                }
            }
        }
        Ok(None)
    }
}

/// A mirror may give each frame several times, but a loop of a few says little.
fn bears_out(recent: &VecDeque<u32>, tail: &BTreeSet<&u32>) -> bool {
    let shared = recent.iter().filter(|it| tail.contains(it));
    shared.clone().count() * 4 >= recent.len() * 3
        && BTreeSet::from_iter(shared).len() * 4 >= recent.len()
}

#[test]
fn frames_that_a_mirror_gives_twice_bear_a_place_out_but_a_loop_does_not() {
    let verdicts = [16, 8, 2].map(|distinct| {
        let recent = VecDeque::from_iter((0..COMPARED as u32).map(|nth| nth % distinct));
        bears_out(&recent, &BTreeSet::from_iter(&recent))
    });
    assert_eq!(verdicts, [true, true, false]);
    assert!(!bears_out(&(0..16).collect(), &[0, 1, 2, 3, 4, 5].iter().collect()));
}
