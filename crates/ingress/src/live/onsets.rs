//! Finds the frames with which traffic began after a silence. They give a place where no frame is
//! unique, since two copies of a wire cannot show two different ones at nearly the same time.

use seine_capture::Frame;
use seine_model::Time;

use crate::message::tap::{Landmark, NEAR, OVERLAP};

/// A young capture has watched only a short silence.
const SILENCES: [Time; 3] = [2 * NEAR, 16 * NEAR, 2 * OVERLAP];

#[derive(Clone, Copy)]
struct Onset {
    hash: u32,
    time: Time,
    /// The frames that the capture had read with it.
    place: u64,
}

pub(super) struct Onsets {
    silent_since: Time,
    /// The last for each of [`SILENCES`], unless one of half that length followed within [`OVERLAP`].
    last: [Option<Onset>; SILENCES.len()],
}

impl Onsets {
    pub fn new(watched_from: Time) -> Self {
        Self { silent_since: watched_from, last: Default::default() }
    }

    /// The capture had read `before` frames before these.
    pub fn note(&mut self, frames: &[Frame], hashes: &[u32], before: u64) {
        let Some(end) = frames.last().map(|frame| frame.time) else { return };
        if end.saturating_sub(self.silent_since) >= SILENCES[0] / 2 {
            for ((frame, &hash), place) in frames.iter().zip(hashes).zip(before + 1..) {
                self.end_silence(Onset { hash, time: frame.time, place });
            }
        }
        self.silent_since = self.silent_since.max(end);
    }

    fn end_silence(&mut self, onset: Onset) {
        let (began, lasted) = (self.silent_since, onset.time.saturating_sub(self.silent_since));
        for (last, least) in self.last.iter_mut().zip(SILENCES) {
            last.take_if(|it| lasted >= least / 2 && began < it.time + OVERLAP);
            *last = (lasted >= least).then_some(onset).or(*last);
        }
        self.silent_since = began.max(onset.time);
    }

    pub fn shift(&mut self, shift: i64) {
        let times = self.last.iter_mut().flatten().map(|it| &mut it.time);
        times.chain([&mut self.silent_since]).for_each(|it| *it = it.saturating_add_signed(shift));
    }

    /// Those that have stood the test. Each has a name of its own, so that it matches only its like.
    pub fn list(&self, place: u64) -> impl Iterator<Item = Landmark> {
        self.last.iter().zip(0..).filter_map(move |(last, kind)| {
            let it = last.filter(|it| it.time + OVERLAP <= self.silent_since)?;
            Some(Landmark { hash: !it.hash ^ kind, time: it.time, frames_after: place - it.place })
        })
    }
}
