//! An input's last frame after a long silence needs a next one to bear its stamp out. The journal
//! keeps it, since the next run may be given only the next file.

use seine_capture::{DOUBTED_FRAME_KEY, Digests, Frame};
use seine_model::Time;
use serde::{Deserialize, Serialize};

use super::Reading;
use crate::intake::Intake;
use crate::message::ledger::{FileMark, Ledger};

/// The longest snap length in use.
const LONGEST_KEPT: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) struct Doubted {
    time: Time,
    link: u16,
    wire_len: u32,
    data: Vec<u8>,
}

impl Doubted {
    pub(super) fn of(&Frame { time, link, wire_len, data, .. }: &Frame) -> Self {
        Self { time, link, wire_len, data: data.into() }
    }

    /// As a change to its source's saved state. It counts only while the source stands at `mark`.
    pub fn saved(&self, mark: FileMark) -> (Vec<u8>, Option<Vec<u8>>) {
        let value = postcard::to_extend(&((mark.frames, mark.digest), self), Vec::new())
            .ok()
            .filter(|_| self.data.len() <= LONGEST_KEPT);
        (vec![DOUBTED_FRAME_KEY], value)
    }
}

impl Reading {
    /// Accepts the last run's last frame, if this input's first new one bears it out. Returns the
    /// mark of that run's file with it.
    pub(crate) fn bear_out_last_run(
        &mut self,
        intake: &mut Intake,
        ledger: &Ledger,
    ) -> Option<FileMark> {
        let saved = ledger.carry.get(&[DOUBTED_FRAME_KEY][..])?;
        let (after, Doubted { time, link, wire_len, data }): ((u64, u64), _) =
            postcard::from_bytes(saved).ok()?;
        let mut mark = ledger.file.mark;
        (after == (mark.frames, mark.digest) && Some(time) > ledger.progress.last).then_some(())?;
        // An input that begins no later may hold that frame itself.
        let next_time = Some(self.held.as_ref()?.frame().time).filter(|next| *next > time)?;
        let frame = Frame { time, link, wire_len, data: &data, next_time: Some(next_time) };
        intake.accept(&[Frame { time: intake.admit(&frame).ok()?, ..frame }]);
        self.last_second.own.add(Digests::of(&frame));
        self.last_second.begin_file(intake.clock().latest());
        mark.add(&frame);
        Some(mark)
    }
}
