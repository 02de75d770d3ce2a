//! An input's last frames after a long silence need later ones to bear their stamps out. They are refused
//! for now, and the journal keeps them, since the next run may be given only the next file.

use std::iter;

use seine_capture::{DOUBTED_FRAME_KEY, Digests, Doubted, Frame};

use super::Reading;
use crate::intake::Intake;
use crate::message::ledger::{FileMark, Ledger};

/// Room for as many full-sized frames as a reader holds back. Beyond it, only their own file can bring them again.
const MOST_KEPT_BYTES: usize = 8 << 20;

impl Reading {
    /// The change to its source's saved state, if it has ended in doubt. That counts only while the
    /// source stands at its mark.
    pub(crate) fn save_doubted(&mut self) -> Option<(Vec<u8>, Option<Vec<u8>>)> {
        let frames = Some(std::mem::take(&mut self.doubted)).filter(|it| !it.is_empty())?;
        let after = postcard::to_extend(&(self.mark.frames, self.mark.digest), Vec::new()).ok()?;
        let saved = frames.iter().try_fold(after, |saved, frame| postcard::to_extend(frame, saved));
        Some((vec![DOUBTED_FRAME_KEY], saved.ok().filter(|it| it.len() <= MOST_KEPT_BYTES)))
    }

    /// Accepts the last run's last frames, if this input's first new one bears them out. Returns the
    /// mark of that run's file with them.
    pub(crate) fn bear_out_last_run(
        &mut self,
        intake: &mut Intake,
        ledger: &Ledger,
    ) -> Option<FileMark> {
        let saved = ledger.carry.get(&[DOUBTED_FRAME_KEY][..])?;
        let (after, mut rest): ((u64, u64), _) = postcard::take_from_bytes(saved).ok()?;
        let doubted = Vec::<Doubted>::from_iter(iter::from_fn(|| {
            postcard::take_from_bytes(rest).ok().map(|(frame, later)| (rest = later, frame).1)
        }));
        let (mut mark, first) = (ledger.file.mark, doubted.first()?);
        (after == (mark.frames, mark.digest) && Some(first.time) > ledger.progress.last)
            .then_some(())?;
        // An input that begins no later may hold those frames itself.
        let next_time = Some(self.held.as_ref()?.frame().time).filter(|next| *next > first.time)?;
        intake.admit(&first.followed_at(next_time)).ok()?;
        for frame in doubted.iter().map(|it| it.followed_at(next_time)) {
            match intake.admit(&frame) {
                Ok(time) => {
                    intake.accept(&[Frame { time, ..frame }]);
                    self.last_second.own.add(Digests::of(&frame));
                }
                Err(reason) => intake.refuse(mark.frames + 1, 1, reason),
            }
            mark.add(&frame);
        }
        self.last_second.begin_file(intake.clock().latest());
        Some(mark)
    }
}
