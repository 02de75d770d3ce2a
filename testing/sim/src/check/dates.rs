//! One wrong clock dates no saved alert.

use std::time::Duration;

use seine_model::SECOND;

use super::{Promise, Violation};
use crate::Scenario;
use crate::users::Record;

pub fn are_true(scenario: &Scenario, record: &Record) -> Result<(), Violation> {
    let mut alerts = record.alerts.values().filter(|_| !record.keeper_clocks_were_set);
    alerts.try_for_each(|(saved, read_at)| {
        let possible = scenario.wall(Duration::ZERO)..scenario.wall(*read_at) + SECOND;
        Promise::Kept.holds(possible.contains(&saved.saved_at), || format!("{saved:?} is misdated"))
    })
}
