//! Whose clock is wrong. Two that disagree beside a dead keeper are no majority, so what is known of
//! each from before decides. That is stored, since any of them may restart.

use std::collections::BTreeMap;

use seine_model::{SECOND, Time};

use crate::message::control::ClockVerdict;
use crate::message::map::KeeperId;

pub(super) const WRONG_FROM: Time = SECOND;
const RIGHT_WITHIN: Time = WRONG_FROM / 2;
const RENEWED_AFTER: Time = 60 * SECOND;

#[derive(Default)]
pub(super) struct Trust {
    /// Each keeper's own word on whether its clock fits the time that was last agreed.
    words: BTreeMap<KeeperId, Option<bool>>,
    /// How far each clock surely is ahead of the cluster's.
    pub offsets: BTreeMap<KeeperId, i128>,
    /// Whether a tie was decided by credit.
    pub has_decided: bool,
}

impl Trust {
    pub fn hear(&mut self, keeper: KeeperId, keeps_time: Option<bool>) {
        self.words.insert(keeper, keeps_time);
    }

    /// Of a keeper whose clock says this time at most.
    pub fn credit(&self, verdict: &ClockVerdict, keeper: KeeperId, time: Time) -> i32 {
        let has_gone_back = time.saturating_add(WRONG_FROM) < verdict.time;
        match self.words.get(&keeper).copied().flatten() {
            Some(true) => 1,
            None if !has_gone_back && !verdict.wrong.contains(&keeper) => 0,
            _ => -1,
        }
    }

    /// What is to be stored, if this time can be relied on.
    pub fn news(&self, stored: &ClockVerdict, time: Time) -> Option<ClockVerdict> {
        let mut wrong = stored.wrong.clone();
        for (keeper, offset) in &self.offsets {
            if offset.abs() >= WRONG_FROM.into() {
                wrong.insert(*keeper);
            } else if offset.abs() < RIGHT_WITHIN.into() {
                wrong.remove(keeper);
            }
        }
        let is_news = wrong != stored.wrong || time.abs_diff(stored.time) >= RENEWED_AFTER;
        is_news.then_some(ClockVerdict { time, wrong })
    }
}
