//! Estimates how many frames are tunnels that are not opened. To search each would cost too much.

use std::collections::BTreeSet;

use seine_decode::tunnel;
use seine_model::{Addr, Fragment, Packet, SECOND, Time};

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
    /// The ends of the tunnels whose first fragments were among its samples.
    fragmenting: BTreeSet<(Addr, Addr)>,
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
            self.frames += gap * Source::peek(frame, zones).map_or(0, |it| self.weigh(&it, zones));
        }
        self.seen += frames.len() as u64;
    }

    /// Only a first fragment shows a tunnel. It also stands for the last, and those between go by their addresses.
    fn weigh(&mut self, packet: &Packet, zones: Zones) -> u64 {
        let ends = (packet.src, packet.dst);
        match packet.fragment {
            Some(Fragment { offset_bytes: 1.., more, .. }) => {
                u64::from(more && self.fragmenting.contains(&ends))
            }
            _ if !tunnel::is_unopened(packet) => 0,
            Some(_) if tunnel::opens_once_whole(packet, zones) => 0,
            Some(_) => {
                self.fragmenting.insert(ends);
                2
            }
            None => 1,
        }
    }
}
