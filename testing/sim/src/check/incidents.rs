//! The incidents, with their tallies, are the reference's.

use std::collections::BTreeMap;

use seine_incidents::Incident;

use super::{Promise, Violation};
use crate::users::Record;

pub fn equal_the_references(record: &Record, expected: &[Incident]) -> Result<(), Violation> {
    let (_, status) = record.status.as_ref().expect("the run has converged");
    let may_lag = status.sources.iter().any(|source| source.live) && !record.has_rested;
    let mut listed = BTreeMap::from_iter(record.incidents.iter().map(|it| (it.id, it)));
    for incident in expected {
        let found = listed.remove(&incident.id);
        let agrees = found.is_some_and(|found| {
            let Incident { attempts, last_seen, active, .. } = *incident;
            let is_behind = may_lag && found.attempts <= attempts && found.last_seen <= last_seen;
            (is_behind || (found.attempts, found.last_seen) == (attempts, last_seen))
                && Incident { attempts, last_seen, active, ..found.clone() } == *incident
        });
        Promise::SameAlerts.holds(agrees, || format!("{incident:?} but {found:?}"))?;
    }
    Promise::SameAlerts.holds(listed.is_empty(), || format!("extra: {:?}", listed.values().next()))
}
