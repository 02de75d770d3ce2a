//! Finds the tunnels of which a source sees only the first fragments.
//!
//! A balancer sends a first fragment by its ports, and the others, which have none, by their addresses. So
//! all later fragments of a direction take one link, and the taps of the other links need not wait for any.

use std::collections::BTreeMap;

use seine_model::{Addr, Packet, SECOND, Time};
use serde::{Deserialize, Serialize};

use super::saved::Changed;

/// Longer than one of a card's queues runs ahead of another.
pub const PATIENCE: Time = SECOND / 10;
const MAX_DIRECTIONS: usize = 1 << 15;

/// The outer source, destination and zone.
pub type Direction = (Addr, Addr, u32);

/// The first fragments of a direction since its last other fragment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Wait {
    since: Time,
    /// One may only have lost its rest.
    has_several: bool,
}

#[derive(Debug, Default)]
pub struct SplitTunnels {
    pub waits: BTreeMap<Direction, Wait>,
    pub changed: Changed<Direction>,
}

impl SplitTunnels {
    /// Takes the first fragment of a tunnel's datagram, and says whether the rest goes elsewhere.
    pub fn take_first(&mut self, fragment: &Packet) -> bool {
        let (direction, now) = (direction_of(fragment), fragment.stamp.time);
        match self.waits.get_mut(&direction) {
            Some(wait) if wait.has_several => return self.is_split(fragment),
            Some(wait) => {
                wait.has_several = true;
                self.changed.note(direction, true);
            }
            None => {
                self.make_room();
                self.waits.insert(direction, Wait { since: now, has_several: false });
                self.changed.note(direction, false);
            }
        }
        false
    }

    pub fn is_split(&self, fragment: &Packet) -> bool {
        let has_waited = |wait: &Wait| fragment.stamp.time.saturating_sub(wait.since) >= PATIENCE;
        self.waits.get(&direction_of(fragment)).is_some_and(|it| it.has_several && has_waited(it))
    }

    pub fn take_later(&mut self, fragment: &Packet) {
        let direction = direction_of(fragment);
        if self.waits.remove(&direction).is_some() {
            self.changed.note(direction, true);
        }
    }

    /// Takes the start of a datagram that is given up.
    pub fn forget_if_single(&mut self, start: &Packet) {
        if self.waits.get(&direction_of(start)).is_some_and(|wait| !wait.has_several) {
            self.take_later(start);
        }
    }

    /// The newer half goes, so that a forged flood pushes out its own.
    fn make_room(&mut self) {
        if self.waits.len() < MAX_DIRECTIONS {
            return;
        }
        let mut by_age = Vec::from_iter(self.waits.iter().map(|(key, wait)| (wait.since, *key)));
        by_age.sort_unstable();
        for (_, direction) in by_age.drain(MAX_DIRECTIONS / 2..) {
            self.waits.remove(&direction);
            self.changed.note(direction, true);
        }
    }
}

fn direction_of(fragment: &Packet) -> Direction {
    (fragment.src, fragment.dst, fragment.zone)
}
