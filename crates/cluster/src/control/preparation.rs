//! Holds a change of rules back until every node has built them, if that takes long. Otherwise
//! control, ingress, the workers and the store would each build them in turn, and alerts would wait.

use std::sync::Arc;
use std::time::Duration;

use seine_rules::{Program, RuleSet};

use super::Control;
use crate::message::tuning::ms;
use crate::message::watch::{ComingRules, Prepared};
use crate::message::wire::pack;
use crate::timing;

/// Less is built in a few tens of milliseconds.
const SLOW_TEXT_BYTES: usize = 512 << 10;
const SLOW_PATTERNS: usize = 4;
/// A node that takes longer must not hold the change up. The command gives up after 15 s.
const LONGEST_WAIT: Duration = ms(8_000);
const ALL_HEARD_WITHIN: Duration = ms(timing::POLL_ANSWERED);
/// Once they are built, their command has so long before another's take their place.
const TURN: Duration = ms(1_000);
const ABANDONED_AFTER: Duration = ms(15_000);

#[derive(Default)]
pub(super) struct Preparation(Option<Offer>);

struct Offer {
    digest: u32,
    rules: Arc<RuleSet>,
    since: Duration,
    /// When a node last said that it has not built them.
    lacked_at: Duration,
    built_at: Option<Duration>,
}

impl Preparation {
    /// Whether a change to these rules must wait.
    pub fn holds(&mut self, control: &Control, rules: &RuleSet, now: Duration) -> bool {
        let in_force = &*control.map.newest_rules().rules;
        match &self.0 {
            Some(offer) if *offer.rules == *rules => return self.is_under_way(),
            _ if in_force == rules || !is_slow(rules, in_force) => return false,
            Some(other) if other.built_at.is_none_or(|at| now - at < TURN) => return true,
            _ => {}
        }
        let (digest, rules) = (crc32fast::hash(&pack(rules)), Arc::new(rules.clone()));
        self.0 = Some(Offer { digest, rules, since: now, lacked_at: now, built_at: None });
        true
    }

    pub fn is_under_way(&self) -> bool {
        self.0.as_ref().is_some_and(|offer| offer.built_at.is_none())
    }

    pub fn hear(&mut self, prepared: Option<Prepared>, now: Duration) {
        if let Some(offer) = &mut self.0
            && prepared != Some(Prepared { digest: offer.digest, is_built: true })
        {
            offer.lacked_at = now;
        }
    }

    pub fn review(&mut self, control: &Control, now: Duration) {
        let Some(offer) = &mut self.0 else { return };
        if now - offer.lacked_at > ALL_HEARD_WITHIN || now - offer.since >= LONGEST_WAIT {
            offer.built_at.get_or_insert(now);
        }
        let is_granted =
            offer.built_at.is_some() && offer.rules == control.map.newest_rules().rules;
        self.0.take_if(|offer| is_granted || now - offer.since >= ABANDONED_AFTER);
    }

    pub fn news(&self, prepared: Option<Prepared>) -> Option<ComingRules> {
        let Offer { digest, rules, .. } = self.0.as_ref()?;
        let is_new = prepared.is_none_or(|it| it.digest != *digest);
        Some(ComingRules { digest: *digest, rules: is_new.then(|| rules.clone()) })
    }
}

fn is_slow(rules: &RuleSet, in_force: &RuleSet) -> bool {
    let quick =
        |it: &RuleSet| (it.text_bytes() < SLOW_TEXT_BYTES).then(|| Program::shared(it).ok());
    let Some(next) = quick(rules) else { return true };
    let patterns = next.iter().flat_map(|it| &it.needs().patterns);
    if patterns.clone().count() < SLOW_PATTERNS {
        return false;
    }
    let present = quick(in_force).flatten();
    let built = present.iter().flat_map(|it| &it.needs().patterns).map(|it| &it.regex);
    let built = std::collections::BTreeSet::from_iter(built);
    patterns.filter(|it| !built.contains(&it.regex)).count() >= SLOW_PATTERNS
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::map::{Charter, Shape};

    fn control() -> Control {
        let (shape, founders, rules) = (Shape::smallest(), Vec::new(), patterns(0..9));
        Control::new(&Charter { id: 1, shape, founders, rules, workers: None })
    }

    fn patterns(numbers: std::ops::Range<u32>) -> RuleSet {
        let rule = |n| {
            format!(
                "rule p{n} {{ on stream r\"word{n}\" from client port [80] {{ alert client }} }}\n"
            )
        };
        RuleSet { files: vec![("site".into(), numbers.map(rule).collect())], ..RuleSet::default() }
    }

    /// When the change may be made, if the slowest node has built the rules at that time.
    fn released_at(built_at_ms: u64) -> Option<u64> {
        let (control, rules, mut preparation) =
            (control(), patterns(0..20), Preparation::default());
        (0..20_000).step_by(100).find(|&at| {
            let is_built = at >= built_at_ms;
            let prepared =
                preparation.news(None).map(|it| Prepared { digest: it.digest, is_built });
            preparation.hear(prepared, ms(at));
            preparation.review(&control, ms(at));
            !preparation.holds(&control, &rules, ms(at))
        })
    }

    #[test]
    fn many_new_patterns_wait_for_the_slowest_node_but_not_for_ever() {
        assert_eq!([2_000, u64::MAX].map(released_at), [Some(2_400), Some(8_000)]);
        assert!(!Preparation::default().holds(&control(), &patterns(1..11), ms(0)));
    }

    #[test]
    fn two_changes_take_turns() {
        let (control, mut preparation) = (control(), Preparation::default());
        let [first, second] = [10..20, 20..30].map(patterns);
        let asks = [
            (0, &first),
            (1, &second),
            (500, &second),
            (501, &first),
            (1_500, &second),
            (2_000, &second),
        ];
        let held = asks.map(|(at, rules)| {
            preparation.review(&control, ms(at));
            preparation.holds(&control, rules, ms(at))
        });
        assert_eq!(held, [true, true, true, false, true, false]);
    }
}
