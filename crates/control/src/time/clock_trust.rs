//! Whose clock is wrong. Two that disagree beside a dead keeper are no majority, so what is known of
//! each from before decides. That is stored, since any of them may restart.

use std::collections::BTreeMap;

use seine_model::Time;

use crate::message::control::ClockVerdict;
use crate::message::map::KeeperId;
use crate::time::timers::{RENEWED_AFTER, RIGHT_WITHIN, WRONG_FROM};

#[derive(Default)]
pub(crate) struct Trust {
    /// Each keeper's own word on how far its clock is ahead of the time that was last agreed.
    words: BTreeMap<KeeperId, Option<i64>>,
    /// How far each clock surely is ahead of the cluster's.
    pub offsets: BTreeMap<KeeperId, i64>,
    /// Whether a tie was decided by credit.
    pub has_decided: bool,
}

impl Trust {
    pub fn hear(&mut self, keeper: KeeperId, offset: Option<i64>) {
        self.words.insert(keeper, offset);
    }

    /// Of a keeper whose clock says this time at most, and is `ahead` of the other side's. A known
    /// error counts against it only if that explains most of the difference.
    pub fn credit(&self, verdict: &ClockVerdict, keeper: KeeperId, time: Time, ahead: i64) -> i32 {
        let explains = |offset: i64| offset as f64 / ahead as f64 > 0.5;
        let gone_back = (time.wrapping_sub(verdict.time) as i64).min(0);
        let stored = verdict.wrong.get(&keeper).copied().unwrap_or(0);
        match self.words.get(&keeper).copied().flatten() {
            Some(offset) if !explains(offset) => 1,
            None if !explains(gone_back) && !explains(stored) => 0,
            _ => -1,
        }
    }

    /// What is to be stored, if this time can be relied on.
    pub fn news(&self, stored: &ClockVerdict, time: Time) -> Option<ClockVerdict> {
        let mut wrong = stored.wrong.clone();
        for (keeper, &offset) in &self.offsets {
            let (error, known) = (offset.unsigned_abs(), wrong.get(keeper).copied().unwrap_or(0));
            if error >= WRONG_FROM && offset.abs_diff(known) > error / 2 {
                wrong.insert(*keeper, offset);
            } else if error < RIGHT_WITHIN {
                wrong.remove(keeper);
            }
        }
        let is_news = wrong != stored.wrong || time.abs_diff(stored.time) >= RENEWED_AFTER;
        is_news.then_some(ClockVerdict { time, wrong })
    }
}

#[test]
fn a_small_known_error_does_not_hand_the_time_to_a_clock_that_is_hours_off() {
    use seine_model::SECOND;

    let (time, second) = (9_000 * SECOND, SECOND as i64);
    let verdict = ClockVerdict { time, wrong: [(1, -2 * second)].into() };
    let credit = |ahead| Trust::default().credit(&verdict, 1, time - 2 * SECOND, ahead * second);
    assert_eq!([-2, -7_200, 2].map(credit), [-1, 0, 0]);
}
