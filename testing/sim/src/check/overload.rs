//! When frames are refused in a run whose overload is known, and how many.

use std::time::Duration;

use seine_model::{SECOND, Time};

use super::account::Account;
use super::{Promise, Violation, silence, tap};
use crate::scenario::Scenario;
use crate::slow_shard::Overload;
use crate::users::Record;

/// No frame is refused before alerts are this late.
const PATIENCE: Duration = Duration::from_secs(10);

const OUTLASTS_FLOOD_BY: Time = 10 * SECOND;

/// The workers' time must go to packets, and none is refused outside the overload.
pub(super) fn nothing_else_is_shed(
    scenario: &Scenario,
    record: &Record,
    accounts: &[Account],
) -> Result<(), Violation> {
    if let Some(flood) = &scenario.flood {
        let mut spots = accounts.iter().flat_map(|account| &account.counted.blind_spots);
        let stray = spots.find(|it| {
            it.flood.is_none()
                || it.from_ns + SECOND < flood.start
                || it.until_ns > flood.end + OUTLASTS_FLOOD_BY
        });
        return Promise::Whole.holds(stray.is_none(), || format!("{stray:?} is not of {flood:?}"));
    }
    let Some(Overload { span, packet_cost, .. }) = &scenario.overload else { return Ok(()) };
    let stray = accounts.iter().find(|account| !tap::is_shed_in_overload(&account.counted, record));
    Promise::Whole
        .holds(stray.is_none(), || format!("{:?}", stray.map(|it| &it.counted.blind_spots)))?;
    let frames = accounts.iter().flat_map(|account| silence::losses_in_file(account).0);
    let taken = frames.filter(|time| record.overloaded.contains(time)).count();
    let room =
        (span.end - span.start).div_duration_f64(*packet_cost) * scenario.worker_nodes.len() as f64;
    Promise::Whole.holds(taken as f64 >= room / 2.0, || {
        format!("{taken} frames were taken, with room for {room:.0}")
    })
}

/// Refusals begin after [`PATIENCE`].
pub(super) fn is_shed_only_when_late(
    scenario: &Scenario,
    record: &Record,
) -> Result<(), Violation> {
    let in_run = |time: u64| Duration::from_nanos(time.saturating_sub(scenario.epoch()));
    let began = record.shed_by;
    let mut alerts = record.alerts.values().map(|(it, read_at)| (in_run(it.alert.time), *read_at));
    let is_recent =
        |&(due, read_at): &_| began.is_some_and(|at| read_at < at && at < due + PATIENCE);
    let recent = alerts.find(is_recent);
    Promise::Whole.holds(recent.is_none(), || format!("shed at {began:?}, after {recent:?}"))
}
