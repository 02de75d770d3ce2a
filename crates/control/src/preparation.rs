//! Holds a change of rules back until every node has built them, if that takes long. Otherwise
//! control, ingress, the workers and the store would each build them in turn, and alerts would wait.
//! For the same reason it is refused if they take too long.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use seine_model::ConnectionId;
use seine_rules::{Program, RuleSet};

use super::Control;
use crate::message::control::Reply;
use crate::message::timers::{GONE_AFTER, POLL_ANSWERED};
use crate::message::watch::{ComingRules, Prepared, Watch, Watcher};
use crate::message::wire::{Port, pack};
use crate::timers::{BUILT_WITHIN, OFFER_ABANDONED_AFTER, OFFERS_TURN};

/// Less is built in a few tens of milliseconds.
const SLOW_TEXT_BYTES: usize = 512 << 10;
const SLOW_PATTERNS: usize = 4;
const UNNAMED: &str = "a node";

type Node = (ConnectionId, Port);

#[derive(Default)]
pub(super) struct Preparation(Option<Offer>);

struct Offer {
    digest: u32,
    rules: Arc<RuleSet>,
    /// When the present wait for them began.
    since: Duration,
    /// When a node last lacked them.
    lacked_at: Duration,
    /// Those that have yet to say that they have built them: the name of each, and when it was last heard or told.
    lacking: BTreeMap<Node, (String, Duration)>,
    /// The end of that wait.
    decided_at: Option<Duration>,
}

impl Offer {
    fn is_built(&self, now: Duration) -> bool {
        now - self.lacked_at > POLL_ANSWERED && self.laggard(now).is_none()
    }

    fn laggard(&self, now: Duration) -> Option<&str> {
        let (name, at) = self.lacking.values().max_by_key(|(_, at)| *at)?;
        (now - *at < GONE_AFTER).then_some(name)
    }

    fn has_had_its_turn(&self, now: Duration) -> bool {
        self.decided_at.is_some_and(|at| now - at >= OFFERS_TURN)
    }
}

impl Preparation {
    /// The answer to a change to these rules, unless it may be made.
    pub fn holds(&mut self, control: &Control, rules: &RuleSet, now: Duration) -> Option<Reply> {
        let in_force = &*control.map.newest_rules().rules;
        match &mut self.0 {
            Some(offer) if *offer.rules == *rules => match offer.decided_at {
                // A node that has only just started must not undo the verdict.
                Some(at) if at < offer.since + BUILT_WITHIN && now - at < OFFERS_TURN => {
                    return None;
                }
                Some(_) if offer.is_built(now) => return None,
                Some(_) if offer.has_had_its_turn(now) => {
                    (offer.since, offer.decided_at) = (now, None)
                }
                Some(_) => {
                    return Some(Reply::NotBuiltBy(offer.laggard(now).unwrap_or(UNNAMED).into()));
                }
                None => {}
            },
            _ if in_force == rules || !is_slow(rules, in_force) => return None,
            Some(other) if !other.has_had_its_turn(now) => {}
            _ => {
                let (digest, rules) = (crc32fast::hash(&pack(rules)), Arc::new(rules.clone()));
                let (lacking, decided_at) = Default::default();
                self.0 =
                    Some(Offer { digest, rules, since: now, lacked_at: now, lacking, decided_at });
            }
        }
        Some(Reply::WorkersHave(false))
    }

    pub fn is_under_way(&self) -> bool {
        self.0.as_ref().is_some_and(|offer| offer.decided_at.is_none())
    }

    pub fn hear(&mut self, from: Node, watch: &Watch, now: Duration) {
        let Some(offer) = &mut self.0 else { return };
        if watch.prepared == Some(Prepared { digest: offer.digest, is_built: true }) {
            offer.lacking.remove(&from);
            return;
        }
        let name = match &watch.who {
            Watcher::Keeper { me, .. } => format!("the keeper {}", me.name),
            Watcher::Worker(beat) => format!("the worker node {}", beat.name),
            Watcher::Tap(report) => format!("an ingress of {:?}", report.source),
            _ => "an ingress".into(),
        };
        offer.lacking.insert(from, (name, now));
        offer.lacked_at = now;
    }

    pub fn review(&mut self, control: &Control, now: Duration) {
        let Some(offer) = &mut self.0 else { return };
        if offer.is_built(now) || now - offer.since >= BUILT_WITHIN {
            offer.decided_at.get_or_insert(now);
        }
        let is_granted =
            offer.decided_at.is_some() && offer.rules == control.map.newest_rules().rules;
        self.0.take_if(|offer| is_granted || now - offer.since >= OFFER_ABANDONED_AFTER);
    }

    pub fn news(
        &mut self,
        to: Node,
        prepared: Option<Prepared>,
        now: Duration,
    ) -> Option<ComingRules> {
        let Offer { digest, rules, lacking, .. } = self.0.as_mut()?;
        let is_new = prepared.is_none_or(|it| it.digest != *digest);
        if is_new {
            lacking.entry(to).or_insert_with(|| (UNNAMED.into(), now)).1 = now;
        }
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
    use crate::message::tuning::ms;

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

    /// When the change is answered and whether it is made, for a command that begins at each of these times.
    fn outcomes<const N: usize>(built_at_ms: u64, starts: [u64; N]) -> [(u64, bool); N] {
        outcomes_with_silence(0..0, built_at_ms, starts)
    }

    fn outcomes_with_silence<const N: usize>(
        silent_ms: std::ops::Range<u64>,
        built_at_ms: u64,
        starts: [u64; N],
    ) -> [(u64, bool); N] {
        let (control, rules, mut preparation) =
            (control(), patterns(0..20), Preparation::default());
        let mut times = (0..60_000).step_by(100);
        starts.map(|start| {
            let outcome = times.find_map(|at| {
                if !silent_ms.contains(&at) {
                    let (node, is_built) = ((1, Port::Node), at >= built_at_ms);
                    let news = preparation.news(node, None, ms(at));
                    let prepared = news.map(|it| Prepared { digest: it.digest, is_built });
                    let watch =
                        Watch { who: Watcher::Reader, map_version: None, seen: 0, prepared };
                    preparation.hear(node, &watch, ms(at));
                }
                preparation.review(&control, ms(at));
                match (at >= start).then(|| preparation.holds(&control, &rules, ms(at)))? {
                    Some(Reply::WorkersHave(_)) => None,
                    reply => Some((at, reply.is_none())),
                }
            });
            outcome.unwrap()
        })
    }

    #[test]
    fn many_new_patterns_wait_for_the_slowest_node() {
        assert_eq!(outcomes(2_000, [0]), [(2_400, true)]);
        assert!(Preparation::default().holds(&control(), &patterns(1..11), ms(0)).is_none());
    }

    #[test]
    fn rules_that_a_node_does_not_build_in_time_are_refused_until_it_has() {
        let expected = [(8_000, false), (18_000, false), (25_400, true)];
        assert_eq!(outcomes(25_000, [0, 10_000, 20_000]), expected);
        assert_eq!(outcomes(12_000, [0, 40_000]), [(8_000, false), (40_000, true)]);
    }

    #[test]
    fn silence_does_not_pass_for_built_rules_until_the_node_is_taken_for_dead() {
        assert_eq!(outcomes_with_silence(200..3_000, 3_500, [0]), [(3_900, true)]);
        assert_eq!(outcomes_with_silence(200..60_000, 60_000, [0]), [(4_100, true)]);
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
            preparation.holds(&control, rules, ms(at)).is_some()
        });
        assert_eq!(held, [true, true, true, false, true, false]);
    }
}
