//! Dates the chunks that a dead capture recorded before it knew the cluster's time.
//!
//! All processes of one boot share its uptime, so one that knows when the boot began can date
//! all their chunks, whatever the machine's clock said.

use std::collections::{BTreeMap, BTreeSet};

use seine_model::{SECOND, Time};

use super::chunk::Outline;
use super::clock::{JUMP, NEGLIGIBLE};
use crate::message::tap::Boot;

/// Frames that are dated further ahead of the cluster's time are not waited for.
pub(super) const LONGEST_LEAD: Time = 30 * SECOND;

/// What a calibrated clock knows.
#[derive(Clone, Copy)]
pub(super) struct Calibration {
    /// What its first good reading added to all times before it.
    pub shift: i64,
    pub boot: Boot,
    pub present: Time,
}

pub(super) struct Dating {
    pub clock: Calibration,
    /// When each earlier boot began, if that can be told.
    boots: BTreeMap<u64, i64>,
    /// The boots that some calibrated clock has dated.
    known: BTreeSet<u64>,
}

impl Dating {
    pub fn new<'a>(clock: Calibration, chunks: impl Iterator<Item = &'a Outline>) -> Self {
        let mut by_boot = BTreeMap::<_, Vec<_>>::new();
        for (boot, chunk) in chunks.filter_map(|chunk| Some((chunk.boot?, chunk))) {
            by_boot.entry(boot.id).or_default().push((boot.at, chunk));
        }
        by_boot.remove(&clock.boot.id);
        let life = |chunks: &[(i64, &Outline)]| {
            let known = chunks.iter().rev().find(|(_, chunk)| chunk.is_calibrated);
            // Else its own clock must do, if nothing speaks against that.
            let (began, _) = *known.or(chunks.first())?;
            let lasted =
                chunks.iter().map(|(at, it)| (it.until as i64).saturating_sub(*at)).max()?;
            let is_borne_out = clock.shift.saturating_abs() < JUMP
                && chunks.iter().all(|(at, _)| at.abs_diff(began) < JUMP as u64);
            (known.is_some() || is_borne_out)
                .then_some((began..began.saturating_add(lasted), known.is_some()))
        };
        let lives = Vec::from_iter(by_boot.iter().filter_map(|(id, it)| Some((*id, life(it)?))));
        // A machine is in one boot at a time.
        let trusted = lives.iter().filter(|(id, (its, is_known))| {
            let mut others = lives.iter().filter(|(other, _)| other != id);
            *is_known
                || its.end <= clock.boot.at
                    && others.all(|(_, (it, _))| it.end <= its.start || its.end <= it.start)
        });
        let boots = trusted.map(|(id, (life, _))| (*id, life.start)).collect();
        let known = lives.iter().filter(|(_, (_, is_known))| *is_known).map(|(id, _)| *id);
        Self { clock, boots, known: known.chain([clock.boot.id]).collect() }
    }

    /// When a boot was surely over, if its own clock is the only witness of its time.
    pub fn latest_of(&self, boot: Boot) -> Option<Time> {
        (!self.known.contains(&boot.id)).then(|| self.clock.boot.at.max(0) as Time)
    }

    /// What must be added to a dead capture's times. `None` if it cannot be dated.
    pub fn shift_of(&self, chunk: &Outline) -> Option<i64> {
        let Calibration { shift, boot: own, present } = self.clock;
        let shift = match chunk.boot {
            None => {
                if chunk.is_calibrated {
                    0
                } else {
                    shift
                }
            }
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

#[cfg(test)]
mod tests {
    use super::*;

    const S: i64 = SECOND as i64;
    const HOUR: i64 = 3_600 * S;

    /// Its boot truly began at hour 10 and lasted for 100 s. This one began 50 s later.
    fn chunk(id: u64, error: i64, is_calibrated: bool) -> Outline {
        let (at, until) = (10 * HOUR + error, (10 * HOUR + error + 100 * S) as Time);
        Outline {
            number: 0,
            from: until - 1,
            until,
            accepted: 1,
            is_calibrated,
            boot: Some(Boot { id, at }),
        }
    }

    fn shifts(shift: i64, chunks: &[Outline]) -> Vec<Option<i64>> {
        let boot = Boot { id: 0, at: 10 * HOUR + 150 * S };
        let dating =
            Dating::new(Calibration { shift, boot, present: 11 * HOUR as Time }, chunks.iter());
        chunks.iter().map(|chunk| dating.shift_of(chunk)).collect()
    }

    #[test]
    fn an_earlier_boot_is_dated_by_a_calibrated_chunk_or_by_a_clock_that_nothing_belies() {
        assert_eq!(
            shifts(0, &[chunk(1, 0, true), chunk(1, 20 * S, false)]),
            [Some(0), Some(-20 * S)]
        );
        assert_eq!(shifts(0, &[chunk(1, 0, false)]), [Some(0)]);
        assert_eq!(shifts(0, &[chunk(1, -HOUR, false), chunk(1, 0, false)]), [None, None]);
        assert_eq!(shifts(HOUR, &[chunk(1, 0, false)]), [None]);
        assert_eq!(shifts(0, &[chunk(1, HOUR, false)]), [None]);
    }

    #[test]
    fn a_clock_that_puts_its_boot_within_another_is_not_believed() {
        assert_eq!(shifts(0, &[chunk(1, 0, true), chunk(2, 5 * S, false)]), [Some(0), None]);
        assert_eq!(shifts(0, &[chunk(1, 0, false), chunk(2, -5 * S, false)]), [None, None]);
        assert_eq!(shifts(0, &[chunk(1, 0, false), chunk(2, -101 * S, false)]), [Some(0); 2]);
    }
}
