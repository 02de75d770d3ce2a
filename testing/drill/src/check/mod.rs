//! One check for each promise.

mod flows;
mod packets;
pub(crate) mod timing;

use std::fmt;

use serde::Serialize;

pub use self::timing::Limits;
use self::timing::Timing;
use crate::alerts::sample;
use crate::{Comparison, Record, compare, record};

#[derive(Debug, Serialize)]
pub struct Report {
    /// Five, and a sixth if there is a flow history.
    pub promises: Vec<Promise>,
    pub timing: Timing,
}

#[derive(Debug, Serialize)]
pub struct Promise {
    pub promise: &'static str,
    /// What was held against it. `None` if the record does not show.
    pub evidence: Option<String>,
    pub breaches: Vec<String>,
}

pub fn check(record: &Record, limits: Limits) -> Report {
    let receipt = record::merge(&record.receipts);
    let comparisons: Vec<_> = record
        .readers
        .iter()
        .map(|(name, seen)| (name, compare(&record.reference, seen)))
        .collect();
    let differences = |what, keys: fn(&Comparison) -> &[String]| -> Vec<String> {
        let each = comparisons.iter();
        each.filter_map(|(name, c)| Some(format!("{name}: {}", sample(what, keys(c))?))).collect()
    };
    let (timing, late) =
        timing::check(record.readers.values().flatten(), &record.faults, receipt.pace, limits);
    let (alerts, readers) = (record.reference.len(), record.readers.len());
    let packets = &record.status.packets;
    let promise = |promise, evidence, breaches: &[Vec<String>]| Promise {
        promise,
        evidence,
        breaches: breaches.concat(),
    };
    let mut promises = vec![
        promise(
            "No alert is missing",
            Some(format!("{alerts} alerts of the reference, field for field")),
            &[differences("missing", |c| &c.missing), differences("changed", |c| &c.changed)],
        ),
        promise(
            "Each alert is saved once",
            Some(format!(
                "keys and offsets of {} alerts; readers: {readers}",
                record.status.alerts
            )),
            &[
                differences("repeated", |c| &c.repeated),
                one_log(record),
                Vec::from_iter(timing::saved_in_outage(record, receipt.pace)),
            ],
        ),
        promise(
            "Each accepted packet counts once",
            Some(format!("count and checksum of {} packets", packets.accepted)),
            &[packets::applied_once(record, &receipt), differences("extra", |c| &c.extra)],
        ),
        promise("Alerts are on time", timing.all.map(|delays| delays.to_string()), &[late]),
        promise(
            "Every refusal is counted",
            Some(format!("{} refused of {} offered", packets.refused, packets.offered)),
            &[packets::refusals_agree(record, &receipt)],
        ),
    ];
    promises.extend(record.flows.as_ref().map(flows::stored_once));
    Report { promises, timing }
}

/// Every reader saw the same log, whole and in order.
fn one_log(record: &Record) -> Vec<String> {
    let mut breaches = Vec::new();
    let saved = record.status.alerts;
    let Some((first_name, first)) = record.readers.first_key_value() else { return breaches };
    for (name, seen) in &record.readers {
        if let Some((line, alert)) = (0..).zip(seen).find(|(line, a)| a.offset != Some(*line)) {
            let offset = alert.offset.map_or("none".into(), |offset| offset.to_string());
            breaches.push(format!("{name}: where offset {line} belongs, it saw {offset}"));
        }
        if seen.len() as u64 != saved {
            breaches.push(format!("{name}: it saw {} alerts, and {saved} are saved", seen.len()));
        }
        let differs = seen.iter().zip(first).position(|(ours, theirs)| {
            (&ours.fields, &ours.saved_at) != (&theirs.fields, &theirs.saved_at)
        });
        breaches.extend(differs.map(|at| format!("{name} and {first_name} differ at offset {at}")));
    }
    breaches
}

impl Report {
    pub fn holds(&self) -> bool {
        self.promises.iter().all(|promise| promise.breaches.is_empty())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (number, Promise { promise, evidence, breaches }) in (1..).zip(&self.promises) {
            let (verdict, evidence) = match evidence {
                None => ("unknown", "it takes a paced replay and `seine alerts --follow --stamp`"),
                Some(evidence) => {
                    (if breaches.is_empty() { "kept" } else { "BROKEN" }, &**evidence)
                }
            };
            writeln!(f, "{verdict:<7} {number}. {promise}: {evidence}")?;
            breaches.iter().try_for_each(|breach| writeln!(f, "{:11}{breach}", ""))?;
        }
        self.timing.fmt(f)
    }
}
