//! Puts the analysis of a rule into words.

use super::placement::{Layout, Placed, Reason};
use super::scope::scope;
use super::uses;
use crate::check::Rule;
use crate::diagnostics::{Sources, Span};
use crate::table::Kind;
use crate::{Explanation, Line, Scope, Tier};

/// One explanation for each declared table, then one for the keys that have fired.
pub fn explain(
    rule: &Rule,
    layout: &Layout,
    keeps: &[Option<u64>],
    sources: &Sources,
) -> Vec<Explanation> {
    let (mut fired, declared): (Vec<usize>, Vec<usize>) =
        (0..rule.tables.len()).partition(|&table| rule.tables[table].kind == Kind::Fired);
    fired.retain(|&table| rule.tables[table].name != crate::check::ONCE_A_SECOND);
    let explanation = |state: &str, scope, tier: Tier, reason: &str, keeps, notes| Explanation {
        rule: rule.facts.name.clone(),
        state: state.to_owned(),
        scope,
        placement: tier.placement(),
        tier,
        reason: reason.to_owned(),
        instead: None,
        keeps,
        lines: lines(notes, sources),
    };
    let mut explanations = Vec::new();
    for table in declared {
        let (placed, scope) = (layout.tables[table], scope(rule, table));
        let mut notes = vec![(rule.tables[table].span, "declared")];
        notes.extend(causes(placed.reason).into_iter().chain(keys(rule, table)));
        let (name, reason) = (&rule.tables[table].name, reason(placed, scope));
        let explained = explanation(name, scope, placed.tier, reason, keeps[table], notes);
        explanations.push(Explanation { instead: instead(placed).map(Into::into), ..explained });
    }
    if let Some(scope) = fired.iter().map(|&table| scope(rule, table)).max() {
        let on_shard = fired.iter().all(|&table| layout.tables[table].tier == Tier::Shard);
        let (tier, reason) = if on_shard && scope <= Scope::Pair {
            (Tier::Shard, "the subject holds both addresses, so one worker sees every repeat")
        } else {
            (
                Tier::Central,
                "repeats are dropped where they fire, and the central partition has the last word",
            )
        };
        let alerts = fired.iter().map(|&table| (rule.tables[table].span, "the subject is the key"));
        let notes = alerts.chain(fired.iter().flat_map(|&table| keys(rule, table))).collect();
        explanations.push(explanation("fired", scope, tier, reason, None, notes));
    }
    explanations
}

fn reason(placed: Placed, scope: Scope) -> &'static str {
    match (placed.reason, scope) {
        (Reason::Pair(_), Scope::Flow) => "every key names one flow, which one worker sees whole",
        (Reason::Pair(_) | Reason::Decided, _) => {
            "every key holds both addresses, and one worker sees all of a pair's traffic"
        }
        (Reason::Routed(_), Scope::Flow | Scope::Pair) => {
            "it depends on state in the store, so it joins that state in its key's partition"
        }
        (Reason::Routed(_), Scope::Host) => {
            "every worker can see this address, so the address chooses one store partition"
        }
        (Reason::Routed(_), _) => {
            "every worker can see this key, so the key chooses one store partition"
        }
        (Reason::NoRoute, _) => "its key does not depend on the traffic, so it has one owner",
        (Reason::OnAlert(_), _) => {
            "a handler of alerts uses it, and those run in the central partition"
        }
        (Reason::Depends { .. }, _) => {
            "it depends on other state in the store, so it runs after that, in the central partition"
        }
        (Reason::SecondKey { .. }, _) => {
            "one event needs it beside a different key, and only the central partition sees both"
        }
    }
}

fn instead(placed: Placed) -> Option<&'static str> {
    (placed.tier == Tier::Central).then_some(match placed.reason {
        Reason::OnAlert(_) => {
            "write to it in a handler of the event itself, such as `on login_succeeded`, or use it \
             only in handlers of alerts. For what a victim does next, `seine incidents --ours` and \
             `seine flows --host` need no rule"
        }
        Reason::SecondKey { .. } => "give each key a rule of its own, and join those with `on alert`",
        Reason::Depends { .. } => "take its key and its conditions from the event, or from a table with the same key",
        _ => "count for each host or pair, raise an alert at a threshold, and sum those with `on alert`",
    })
}

fn causes(reason: Reason) -> Vec<(Span, &'static str)> {
    match reason {
        Reason::OnAlert(trigger) => vec![(trigger, "runs on alerts")],
        Reason::Depends { used, source } => {
            vec![(source, "known only in the store"), (used, "depends on the store's answer")]
        }
        Reason::SecondKey { first, second } => {
            vec![(first, "this key chooses the partition"), (second, "a second key")]
        }
        _ => Vec::new(),
    }
}

fn keys(rule: &Rule, table: usize) -> impl Iterator<Item = (Span, &'static str)> {
    uses(rule, table).flat_map(|used| {
        let trail = used.entry.trail.iter().map(|&span| (span, "goes into the key"));
        std::iter::once((used.entry.span, "gives the key")).chain(trail)
    })
}

/// In the file's order. A line keeps the first of its notes.
fn lines(notes: Vec<(Span, &str)>, sources: &Sources) -> Vec<Line> {
    let mut lines: Vec<Line> =
        notes.into_iter().map(|(span, note)| sources.line(span, note)).collect();
    lines.sort_by_key(|line| line.line);
    lines.dedup_by_key(|line| line.line);
    lines
}
