//! Counts the saved alerts of each rule and severity, for the metrics. Each scrape asks the log's
//! index for those that are new.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use seine_cluster::{Filter, Search, Want};
use seine_node::timers::ELECTED_WITHIN;
use seine_node::{Access, Patience};

use super::{Results, SearchError};
use crate::cluster::{Cluster, Sample};

const SEVERITIES: [u8; 4] = [1, 2, 3, 4];

pub(crate) type Counts = BTreeMap<(String, u8), u64>;

#[derive(Default)]
pub(crate) struct ByRule {
    /// Held while the log is asked.
    place: Mutex<Option<Place>>,
    counts: Mutex<Counts>,
}

struct Place {
    server_id: String,
    offset: u64,
    rules_version: Option<u32>,
}

impl ByRule {
    pub fn counts(&self) -> Counts {
        self.counts.lock().clone()
    }

    /// Counting begins at the first call, as a counter does at its process's start. What fails is
    /// counted by the next call.
    pub fn catch_up(&self, access: &Access, cluster: &Cluster, sample: &Sample) {
        let Some(mut place) = self.place.try_lock() else { return };
        let Sample { server_id, status, .. } = sample;
        place.take_if(|it| it.server_id != *server_id);
        let place = place.get_or_insert_with(|| Place {
            server_id: server_id.clone(),
            offset: status.alerts,
            rules_version: None,
        });
        // A rate misses a series' first value, so each rule has a 0 before its first alert.
        if place.rules_version != Some(status.rules.version)
            && let Ok(rules) = cluster.rules()
        {
            let mut counts = self.counts.lock();
            rules.severities().for_each(|kind| _ = counts.entry(kind).or_default());
            place.rules_version = Some(status.rules.version);
        }
        if place.offset < status.alerts
            && let Ok(new) = count(access, place.offset..status.alerts)
        {
            let mut counts = self.counts.lock();
            new.into_iter().for_each(|(kind, alerts)| *counts.entry(kind).or_default() += alerts);
            place.offset = status.alerts;
        }
    }
}

/// A search for a severity finds the higher ones too.
fn count(access: &Access, offsets: Range<u64>) -> Result<Counts, SearchError> {
    let (mut counts, mut higher) = (Counts::new(), BTreeMap::new());
    for severity in SEVERITIES {
        let filter = Filter { severity: Some(severity), ..Filter::default() };
        let search = Search { filter, offsets: offsets.clone(), want: Want::Counts, seen: None };
        let mut results = Results::open(access, search, true, Patience::silent(ELECTED_WITHIN))?;
        let mut found = BTreeMap::<String, u64>::new();
        while let Some(page) = results.next_page()? {
            page.counts.into_iter().for_each(|(rule, it)| *found.entry(rule).or_default() += it);
        }
        for (rule, alerts) in found {
            let own = alerts.saturating_sub(higher.insert(rule.clone(), alerts).unwrap_or(0));
            counts.extend((own > 0).then_some(((rule, severity), own)));
        }
    }
    Ok(counts)
}
