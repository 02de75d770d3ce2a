//! Dates the chunks that a dead capture recorded before it knew the cluster's time.
//!
//! All processes of one boot share its uptime, so whoever knows when the boot began can date all
//! their chunks, whatever the machine's clock said. A boot for which neither the cluster nor the
//! kernel vouches is not dated: a clock that is 5 s slow leaves the same spool as a right one.

use std::collections::BTreeMap;

use seine_model::{SECOND, Time};

use super::chunk::Outline;
use super::spool::{BootNotes, Witness};
use crate::message::tap::Boot;

/// A correction under this is dropped.
pub const NEGLIGIBLE: i64 = 1_000_000;
/// The wall clock and the uptime are not read at one instant, so only more than this is a jump.
pub const JUMP: i64 = 20_000_000;
/// Frames that are dated further ahead of the cluster's time are not waited for.
pub const LONGEST_LEAD: Time = 30 * SECOND;

/// What a calibrated clock knows.
#[derive(Clone, Copy)]
pub struct Calibration {
    /// What its first good reading added to all times before it.
    pub shift: i64,
    pub boot: Boot,
    pub present: Time,
    /// How far the cluster's time is ahead of a synchronised clock, or 0 if this machine has none.
    pub lead: i64,
}

pub struct Dating {
    pub clock: Calibration,
    /// When each earlier boot began, if that can be told.
    boots: BTreeMap<u64, i64>,
    /// The frames of the others.
    pub undated_frames: u64,
}

/// A chunk's start and end on its machine's uptime, and its frames.
type Stretch = (i64, i64, u64);

impl Dating {
    pub fn new<'a>(
        clock: Calibration,
        notes: &BootNotes,
        chunks: impl Iterator<Item = &'a Outline>,
    ) -> Self {
        let (mut stretches, mut words) = (BTreeMap::<_, Vec<Stretch>>::new(), notes.0.clone());
        for (Boot { id, at }, chunk) in chunks.filter_map(|chunk| Some((chunk.boot?, chunk))) {
            let [from, until] = [chunk.from, chunk.until].map(|it| (it as i64).saturating_sub(at));
            stretches.entry(id).or_default().push((from, until, chunk.accepted));
            if chunk.is_calibrated {
                words.insert(id, (Witness::Cluster, at));
            } else if clock.shift.saturating_abs() < JUMP {
                // Up to spool format 6 there were no notes, and a clock that is right now was believed.
                words.entry(id).or_insert((Witness::Kernel, at));
            }
        }
        stretches.remove(&clock.boot.id);
        let mut dating = Self { clock, boots: BTreeMap::new(), undated_frames: 0 };
        for (id, stretches) in stretches {
            let lasted = stretches.iter().map(|(_, until, _)| *until).max().unwrap_or(0);
            let began = match words.get(&id) {
                Some(&(Witness::Cluster, at)) => Some(at),
                // The cluster's time may not be where it was then.
                Some((Witness::Kernel, at)) => Some(at.saturating_add(clock.lead))
                    .filter(|began| began.saturating_add(lasted) <= clock.boot.at),
                _ => None,
            };
            match began {
                Some(began) => _ = dating.boots.insert(id, began),
                None => dating.undated_frames += distinct_frames(stretches),
            }
        }
        dating
    }

    /// What must be added to a dead capture's times. `None` if it cannot be dated.
    pub fn shift_of(&self, chunk: &Outline) -> Option<i64> {
        let Calibration { shift, boot: own, present, .. } = self.clock;
        let shift = match chunk.boot {
            None if chunk.is_calibrated => 0,
            None => shift,
            Some(boot) => {
                let began = if boot.id == own.id { own.at } else { *self.boots.get(&boot.id)? };
                let error = began.saturating_sub(boot.at);
                let is_wrong = match chunk.is_calibrated {
                    // The keepers' clocks have been set back since.
                    true => error < -(LONGEST_LEAD as i64),
                    false => error.saturating_abs() >= NEGLIGIBLE,
                };
                if is_wrong { error } else { 0 }
            }
        };
        (chunk.until.saturating_add_signed(shift) <= present.saturating_add(LONGEST_LEAD))
            .then_some(shift)
    }
}

/// A successor's capture overlaps its predecessor's.
fn distinct_frames(mut stretches: Vec<Stretch>) -> u64 {
    stretches.sort_unstable();
    let mut reached = i64::MIN;
    let apart = stretches.into_iter().filter(|&(from, until, _)| {
        let is_apart = from >= reached.saturating_sub(NEGLIGIBLE);
        reached = if is_apart { until } else { reached };
        is_apart
    });
    apart.map(|(.., frames)| frames).sum()
}

#[cfg(test)]
mod tests {
    use super::Witness::{Cluster, Kernel, Nobody};
    use super::*;

    const S: i64 = SECOND as i64;
    const HOUR: i64 = 3_600 * S;
    /// Boot 1 truly began then, and lasted for 100 s. This one began 50 s later.
    const BEGAN: i64 = 10 * HOUR;

    fn chunk(error: i64, is_calibrated: bool) -> Outline {
        let (boot, until) = (Boot { id: 1, at: BEGAN + error }, (BEGAN + error + 100 * S) as Time);
        Outline {
            number: 0,
            from: until - SECOND,
            until,
            accepted: 7,
            is_calibrated,
            boot: Some(boot),
        }
    }

    /// The last chunk's shift, and the frames that cannot be dated.
    fn date(
        [shift, lead]: [i64; 2],
        note: Option<Witness>,
        chunks: &[Outline],
    ) -> (Option<i64>, u64) {
        let (boot, present) = (Boot { id: 0, at: BEGAN + 150 * S + lead }, 20 * HOUR as Time);
        let notes = BootNotes(note.map(|witness| (1, (witness, BEGAN))).into_iter().collect());
        let dating = Dating::new(Calibration { shift, boot, present, lead }, &notes, chunks.iter());
        (dating.shift_of(chunks.last().unwrap()), dating.undated_frames)
    }

    #[test]
    fn an_earlier_boot_is_dated_by_the_cluster_or_the_kernel_whatever_its_clock_said_at_first() {
        let wrong = chunk(20 * S, false);
        assert_eq!(date([0, 0], Some(Nobody), &[chunk(0, true), wrong]), (Some(-20 * S), 0));
        assert_eq!(date([HOUR, 0], Some(Cluster), &[wrong]), (Some(-20 * S), 0));
        assert_eq!(date([HOUR, 0], Some(Kernel), &[wrong]), (Some(-20 * S), 0));
        assert_eq!(date([0, -HOUR], Some(Kernel), &[wrong]), (Some(-20 * S - HOUR), 0));
    }

    #[test]
    fn a_boot_that_nobody_vouches_for_is_counted_once_though_its_clock_looks_right() {
        assert_eq!(date([0, 0], Some(Nobody), &[chunk(0, false)]), (None, 7));
        assert_eq!(date([0, 0], Some(Nobody), &[chunk(0, false), chunk(HOUR, false)]), (None, 7));
    }

    #[test]
    fn a_spool_with_no_notes_is_dated_by_a_clock_that_nothing_belies() {
        assert_eq!(date([0, 0], None, &[chunk(0, false)]), (Some(0), 0));
        assert_eq!(date([HOUR, 0], None, &[chunk(0, false)]), (None, 7));
        assert_eq!(date([0, 0], None, &[chunk(HOUR, false)]), (None, 7));
    }
}
