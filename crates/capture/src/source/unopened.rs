//! Estimates how many frames are tunnels that are not opened. To search each would cost too much.

use seine_decode::tunnel;

use super::Source;
use crate::{Frame, Zones};

/// The gap between samples grows by one with so many frames, so a short capture is searched closely.
const FRAMES_PER_WIDENING: u64 = 64;
/// A prime, which falls into step with few patterns of traffic.
const WIDEST_GAP: u64 = 1021;

/// It is not saved, since no packet depends on it.
#[derive(Debug, Default)]
pub struct Unopened {
    pub frames: u64,
    seen: u64,
    /// The frames up to the last sample, which stands for those since the one before.
    judged: u64,
}

impl Unopened {
    #[inline]
    pub fn sample(&mut self, frames: &[Frame], zones: Zones) {
        loop {
            let gap = (1 + self.judged / FRAMES_PER_WIDENING).min(WIDEST_GAP);
            let Some(frame) = frames.get((self.judged + gap - 1 - self.seen) as usize) else {
                break;
            };
            self.judged += gap;
            if Source::peek(frame, zones).is_some_and(|packet| tunnel::is_unopened(&packet)) {
                self.frames += gap;
            }
        }
        self.seen += frames.len() as u64;
    }
}
