//! Bounds the work that a flood of fragments makes a source do in a second.
//!
//! To hold a datagram and give it up costs twenty times as much as to pass a frame on. So once a source has given up
//! enough in a second, it begins no more of those kinds in that second, but for tunnels that it knows to complete theirs.

use std::collections::BTreeSet;

use seine_decode::Datagram;
use seine_model::{Addr, GOLDEN_RATIO, SECOND, Time, folded_multiply};
use serde::{Deserialize, Serialize};

use super::crowd::Kind;

const MOST_GIVEN_UP: u32 = 16_384;
/// They are saved with each batch.
const MOST_SPARED: usize = 256;

/// A source has one while it gives datagrams up for lack of room.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Siege {
    second: u64,
    /// In that second, by kind.
    given_up: [u32; 3],
    /// The directions of the tunnels that have completed a datagram meanwhile.
    spared: BTreeSet<u32>,
}

fn direction(ends: [Addr; 2]) -> u32 {
    let halves = ends.into_iter().flat_map(Addr::halves);
    halves.fold(0, |hash, half| folded_multiply(hash ^ half, GOLDEN_RATIO)) as u32
}

impl Siege {
    pub fn is_over(&self, now: Time) -> bool {
        now / SECOND > self.second + 1
    }

    pub fn note_given_up(&mut self, kind: Kind, now: Time) {
        if self.second != now / SECOND {
            (self.second, self.given_up) = (now / SECOND, [0; _]);
        }
        self.given_up[kind as usize] = self.given_up[kind as usize].saturating_add(1);
    }

    pub fn note_completed(&mut self, tunnel: &Datagram) {
        let new = direction([tunnel.sender(), tunnel.receiver()]);
        if !self.spared.contains(&new) && self.spared.len() >= MOST_SPARED {
            self.spared.pop_first();
        }
        self.spared.insert(new);
    }

    /// Whether a datagram between these ends is not to be begun.
    pub fn bars(&self, kind: Kind, ends: [Addr; 2], now: Time) -> bool {
        self.second == now / SECOND
            && self.given_up[kind as usize] >= MOST_GIVEN_UP
            && !self.spared.contains(&direction(ends))
    }
}
