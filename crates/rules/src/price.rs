//! What each rule may spend on an event, as its handlers are written.

use std::collections::BTreeSet;
use std::fmt;

use crate::analysis::live;
use crate::slice::Sliced;
use crate::{Program, Tier};

/// The most that one event costs a rule in one tier, if it takes every branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// Records that it looks up. Rules with equal keys share the look-up.
    pub look_ups: usize,
    pub reads: usize,
    pub writes: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Price {
    pub rule: String,
    /// An event's name, or `alert`.
    pub trigger: &'static str,
    pub worker: Work,
    /// `None` if the event never leaves the worker.
    pub store: Option<Work>,
}

impl Program {
    /// For each handler of each enabled rule.
    pub fn prices(&self) -> Vec<Price> {
        let price = |handler: &Sliced| Price {
            rule: self.rules[handler.context.rule].name.clone(),
            trigger: handler.event.map_or("alert", |kind| kind.name()),
            worker: self.work(handler, true),
            store: (handler.event.is_none() || handler.gate(Some(Tier::Shard)).is_some())
                .then(|| self.work(handler, false)),
        };
        self.handlers.iter().map(price).collect()
    }

    fn work(&self, handler: &Sliced, is_on_worker: bool) -> Work {
        let (live, mut work, mut records) =
            (live(&handler.source), Work::default(), BTreeSet::new());
        for (index, effect) in handler.source.effects.iter().enumerate() {
            let Some((entry, how)) = effect.access() else { continue };
            let is_used = !how.is_read() || effect.results.iter().any(|&it| live[usize::from(it)]);
            if is_used && handler.runs_in(Some(Tier::Shard), index) == is_on_worker {
                let family = self.tables[handler.context.first_table + entry.table].column.family;
                records.insert((family, &entry.key));
                *if how.is_read() { &mut work.reads } else { &mut work.writes } += 1;
            }
        }
        Work { look_ups: records.len(), ..work }
    }
}

impl fmt::Display for Work {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { look_ups, reads, writes } = self;
        write!(f, "look-ups {look_ups}, reads {reads}, writes {writes}")
    }
}

#[test]
fn a_price_counts_each_record_once_and_no_read_that_nothing_uses() {
    let text = "rule r {
        table tries[addr, addr]: counter within window
        table scores[addr]: score within window
        table servers[addr]: set<addr> within window
        on attempt_answered { let unused = scores[client].level  tries[client, server].clear() }
        on attempt_failed {
            tries[client, server].add()  scores[client].raise()  servers[client].add(server)
            if time - scores[client].first_seen > 9s { alert client }
        }
    }";
    let rules = crate::RuleSet::from_files(vec![("test.seine".into(), text.into())]);
    let prices = Program::compile(&rules).unwrap().prices();
    let work = |look_ups, reads, writes| Work { look_ups, reads, writes };
    let found = Vec::from_iter(prices.iter().map(|it| (it.trigger, it.worker, it.store)));
    // The claim of the alert's subject is a look-up and a write.
    let expected = [
        ("attempt_answered", work(1, 0, 1), None),
        ("attempt_failed", work(1, 0, 1), Some(work(2, 1, 3))),
    ];
    assert_eq!(found, expected);
}
