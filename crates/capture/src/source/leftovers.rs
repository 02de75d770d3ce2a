//! Tells the fragments whose rest was missed from those whose rest may yet come.
//!
//! A sender picks its IDs and its pauses, so neither proves anything. But Linux gives a datagram up after
//! 64 other fragments from its sender.

use std::collections::BTreeMap;

use seine_decode::{Defragmenter, Key};
use seine_model::Time;
use serde::{Deserialize, Serialize};

use super::saved::Changed;

const FRAGMENTS_IN_A_ROUND: u8 = 64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Round {
    fragments: u8,
    began: Time,
    last_began: Time,
}

/// Has a round for each direction of which a datagram is held.
#[derive(Debug, Default)]
pub struct Leftovers {
    pub rounds: BTreeMap<Key, Round>,
    pub changed: Changed<Key>,
}

impl Leftovers {
    /// Counts a fragment that is about to be held. Its direction's datagrams from before the returned time are leftovers.
    pub fn count(&mut self, key: Key, now: Time, held: &Defragmenter) -> Time {
        let direction = key.direction();
        if held.count_of_direction(direction, 1) == 0 {
            return 0;
        }
        self.changed.note(direction, self.rounds.contains_key(&direction));
        let first = Round { fragments: 0, began: now, last_began: 0 };
        let round = self.rounds.entry(direction).or_insert(first);
        round.fragments += 1;
        if round.fragments >= FRAGMENTS_IN_A_ROUND {
            *round = Round { fragments: 0, began: now, last_began: round.began };
        }
        round.last_began
    }

    /// Takes the key of a datagram that is held no more.
    pub fn release(&mut self, key: Key, held: &Defragmenter) {
        let direction = key.direction();
        if self.rounds.contains_key(&direction) && held.count_of_direction(direction, 1) == 0 {
            self.rounds.remove(&direction);
            self.changed.note(direction, true);
        }
    }
}
