//! Each provisional alert names taps, and ends confirmed or withdrawn.

use std::collections::{BTreeMap, BTreeSet};

use super::{Promise, Violation, key};
use crate::scenario::Scenario;
use crate::users::Record;

pub(super) fn each_is_settled(scenario: &Scenario, record: &Record) -> Result<(), Violation> {
    let is_whole = !record.provisional.has_skipped && record.skipped.is_none();
    Promise::Settled.holds(is_whole || scenario.charter.shape.retain_alerts.is_some(), || {
        "a reader was not given some records".into()
    })?;
    let mut open = BTreeMap::new();
    for (told, _) in &record.provisional.records {
        let is_source = |name: &String| scenario.sources.iter().any(|it| it.name == *name);
        let names_taps = !told.missing.is_empty() && told.missing.iter().all(is_source);
        let is_in_turn = match told.withdrawn_at {
            None => open.insert(key(&told.alert), &told.alert).is_none(),
            Some(_) => open.remove(&key(&told.alert)) == Some(&told.alert),
        };
        Promise::Settled.holds(names_taps && (is_in_turn || !is_whole), || format!("{told:?}"))?;
    }
    let saved = BTreeSet::from_iter(record.alerts.values().map(|(saved, _)| key(&saved.alert)));
    open.retain(|key, _| !saved.contains(key));
    Promise::Settled.holds(open.is_empty() || !is_whole, || format!("still open: {open:?}"))
}
