//! Estimates how many frames are tunnels that are not opened. To search each would cost too much.

use seine_decode::tunnel;
use seine_model::{SECOND, Time};

use super::Source;
use crate::{Frame, Zones};

/// The gap between samples grows by one with so many frames, so a short capture is searched closely.
const FRAMES_PER_WIDENING: u64 = 64;
/// A prime, which falls into step with few patterns of traffic.
const WIDEST_GAP: u64 = 1021;
/// The gap starts anew after this long, so that a sample stands for few of the recent frames, however quiet the tap has become.
const ROUND: Time = 5 * SECOND;

/// It is not saved, since no packet depends on it.
#[derive(Debug, Default)]
pub struct Unopened {
    pub frames: u64,
    round_began: Time,
    /// In this round.
    seen: u64,
    /// The frames up to the last sample, which stands for those since the one before.
    judged: u64,
}

impl Unopened {
    #[inline]
    pub fn sample(&mut self, frames: &[Frame], zones: Zones) {
        if let Some(first) = frames.first().filter(|it| it.time.abs_diff(self.round_began) >= ROUND)
        {
            *self = Self { frames: self.frames, round_began: first.time, ..Self::default() };
        }
        loop {
            let gap = (1 + self.judged / FRAMES_PER_WIDENING).min(WIDEST_GAP);
            let Some(frame) = frames.get((self.judged + gap - 1 - self.seen) as usize) else {
                break;
            };
            self.judged += gap;
            if let Some(packet) = Source::peek(frame, zones).filter(tunnel::is_unopened) {
                // A first fragment also stands for the next, which shows nothing.
                self.frames += gap * (1 + u64::from(packet.fragment.is_some()));
            }
        }
        self.seen += frames.len() as u64;
    }
}
