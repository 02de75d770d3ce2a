//! One checker for each promise. They see only what users sent and got back.

mod account;
pub mod dates;
mod incidents;
mod overload;
mod provisional;
mod silence;
mod tap;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use seine_cluster::status::Status;
use seine_detect::{Detector, Options, Receipt, Reference, ScheduledRules, Summary};
use seine_model::{Alert, Time};

use self::account::{Account, Input};
use crate::scenario::{FaultLevel, Scenario};
use crate::traffic::File;
use crate::users::Record;

/// The promised 15 s, less the second that is part of a verdict.
pub const LONGEST_DELAY: Duration = Duration::from_secs(14);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// The alerts are the reference's, field for field.
    SameAlerts,
    /// Each alert is in the log once, at an offset that has no hole before it and never changes.
    SavedOnce,
    /// Each accepted packet is applied exactly once.
    AppliedOnce,
    /// An alert is read within 1 s when healthy, and within 14 s through one fault.
    OnTime,
    /// Receipts and the status agree on what was refused, and each refusal has a cause.
    RefusalsCounted,
    /// Through one fault, a live tap loses no frame that an ingress captured, and its times are true.
    Whole,
    /// No attempt fails because its answer was refused or lost.
    Innocent,
    /// No silence is excused unless a frame that could explain it was really lost.
    Vigilant,
    /// Each provisional alert is told once, and is then confirmed by a saved one, or withdrawn.
    Settled,
    /// A group's replicas have the same state at the same place of their log.
    Alike,
    /// A confirmed change shows until the next, and one wrong clock dates nothing.
    Kept,
    /// Each flow record is the reference's and is stored once, or is counted in a gap.
    Archived,
    /// A reader can change nothing.
    Roles,
    /// No frame is too large for the network.
    Bounded,
    /// Once the faults end, all input is taken, all alerts are saved and all copies are repaired.
    Converges,
    NoPanic,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

impl Promise {
    pub(crate) fn broken(self, detail: String) -> Violation {
        Violation { promise: self, detail }
    }

    pub fn holds(self, held: bool, detail: impl FnOnce() -> String) -> Result<(), Violation> {
        if held { Ok(()) } else { Err(self.broken(detail())) }
    }
}

/// Checks the record of a run that has converged.
pub fn check(scenario: &Scenario, record: &Record) -> Result<(), Violation> {
    let (_, status) = record.status.as_ref().expect("the run has converged");
    let schedule = record.rules.as_ref().expect("the run has been audited");
    let sources = scenario.sources.iter().zip(&record.sources);
    let accounts = sources.map(|source| Account::settle(scenario, record, source));
    let accounts = accounts.collect::<Result<Vec<_>, _>>()?;
    refusals_are_counted(&accounts, status)?;
    overload::nothing_else_is_shed(scenario, record, &accounts)?;
    each_alert_is_saved_once(scenario, record, status)?;
    provisional::each_is_settled(scenario, record)?;
    let sources = accounts.iter().map(|account| account.receipt.clone()).collect();
    let (absences, file_ends) = (status.absences.clone(), status.file_ends.clone());
    let receipt = Receipt { sources, absences, file_ends, ..Receipt::default() };
    let inputs = accounts.iter().map(Account::input).collect();
    let (send, flows) = std::sync::mpsc::channel();
    let (alerts, Summary { withheld, incidents, .. }) =
        reference_with(inputs, receipt.clone(), schedule, move |flow| {
            _ = send.send(crate::history::show(flow))
        });
    alerts_equal_the_references(record, alerts)?;
    if scenario.archivers > 0 {
        crate::history::check(scenario, record, flows.try_iter().collect())?;
    }
    incidents::equal_the_references(record, &incidents)?;
    Promise::AppliedOnce.holds(status.withheld_events == withheld, || {
        format!("{withheld} events are withheld, and {} counted", status.withheld_events)
    })?;
    silence::blind_spots_fit_the_losses(scenario, record, &accounts, &receipt)?;
    each_packet_is_applied_once(&accounts, status)?;
    if scenario.overload.is_some() && scenario.flood.is_none() {
        overload::is_shed_only_when_late(scenario, record)?;
    }
    alerts_are_on_time(scenario, record)
}

/// The reference is given all that the wires of live taps carried, and no receipt.
#[cfg(test)]
pub fn alerts_of_the_wires(scenario: &Scenario, record: &Record) -> Vec<Alert> {
    let wires = scenario.sources.iter().map(|tap| (tap.name.clone(), tap.files[0].clone()));
    let schedule = record.rules.as_ref().expect("the run has been audited");
    let (alerts, _) = reference(wires.collect(), Receipt::default(), schedule);
    assert!(!alerts.is_empty());
    alerts
}

#[cfg(test)]
pub fn alerts_are_those_of_the_wires(
    scenario: &Scenario,
    record: &Record,
) -> Result<(), Violation> {
    alerts_equal_the_references(record, alerts_of_the_wires(scenario, record))
}

/// The same, as a user replays them: with their stamps and the taps' receipts.
#[cfg(test)]
pub fn receipts_replay_the_wires(scenario: &Scenario, record: &Record) -> Result<(), Violation> {
    let wires = scenario.sources.iter().zip(&record.sources).map(|(tap, ingested)| {
        (tap.name.clone(), tap.files[0][ingested.tap.seen_before as usize..].into())
    });
    let sources = record.sources.iter().filter_map(|it| it.tap.receipt.clone()).collect();
    let absences = record.status.as_ref().expect("the run has been audited").1.absences.clone();
    let schedule = record.rules.as_ref().expect("the run has been audited");
    let receipt = Receipt { sources, absences, ..Receipt::default() };
    alerts_equal_the_references(record, reference(wires.collect(), receipt, schedule).0)
}

/// The reference's alerts if the first tap's wire ended where its absence begins.
#[cfg(test)]
pub fn alerts_without_first_tap(scenario: &Scenario, absence: seine_detect::Absence) -> Vec<Alert> {
    let mut wires =
        Vec::from_iter(scenario.sources.iter().map(|tap| (tap.name.clone(), tap.files[0].clone())));
    wires[0].1 = wires[0].1.iter().filter(|frame| frame.due() < absence.from_ns).cloned().collect();
    let schedule = [ScheduledRules { from_ns: 0, rules: scenario.charter.rules.clone() }];
    reference(wires, Receipt { absences: vec![absence], ..Receipt::default() }, &schedule).0
}

fn refusals_are_counted(accounts: &[Account], status: &Status) -> Result<(), Violation> {
    let mut by_reason = BTreeMap::new();
    for Account { counted: receipt, .. } in accounts {
        for range in &receipt.refusals {
            *by_reason.entry(range.reason).or_default() += range.count();
        }
        let shown = status.sources.iter().find(|source| source.name == receipt.name);
        let agrees = shown.map(|s| [s.accepted, s.refused, s.kernel_drops, s.missed])
            == Some([receipt.accepted, receipt.refused, receipt.kernel_drops, receipt.missed]);
        Promise::RefusalsCounted.holds(agrees, || format!("{receipt:?} but {shown:?}"))?;
    }
    let packets = &status.packets;
    let agrees = packets.refused_by_reason == by_reason
        && packets.offered == accounts.iter().map(|account| account.receipt.offered).sum::<u64>();
    Promise::RefusalsCounted.holds(agrees, || format!("{by_reason:?} but {packets:?}"))
}

fn each_packet_is_applied_once(accounts: &[Account], status: &Status) -> Result<(), Violation> {
    let accepted = accounts.iter().fold((0, 0u64), |(count, sum), Account { receipt, .. }| {
        (count + receipt.accepted, sum.wrapping_add(receipt.checksum))
    });
    let packets = &status.packets;
    let agrees = accepted == (packets.applied, packets.applied_checksum)
        && accepted == (packets.accepted, packets.accepted_checksum);
    let skipped = status.skipped;
    Promise::AppliedOnce.holds(skipped == Default::default(), || format!("{skipped:?}"))?;
    Promise::AppliedOnce.holds(agrees, || format!("accepted {accepted:?} but {packets:?}"))
}

pub fn key(alert: &Alert) -> (&str, &str, u64) {
    (&alert.rule, &alert.subject, alert.window_start_s)
}

fn each_alert_is_saved_once(
    scenario: &Scenario,
    record: &Record,
    status: &Status,
) -> Result<(), Violation> {
    let lengths = (record.saved(), record.audited, status.alerts);
    Promise::SavedOnce
        .holds(lengths == (status.alerts, Some(status.alerts), status.alerts), || {
            format!("followed, read afresh and counted: {lengths:?}")
        })?;
    let retained = scenario.charter.shape.retain_alerts.unwrap_or(u64::MAX);
    let hole = record.skipped.filter(|offset| *offset >= status.alerts.saturating_sub(retained));
    Promise::SavedOnce.holds(hole.is_none(), || format!("a reader was not given {hole:?}"))?;
    let mut keys = BTreeSet::new();
    let repeat = record.alerts.values().find(|(saved, _)| !keys.insert(key(&saved.alert)));
    Promise::SavedOnce.holds(repeat.is_none(), || format!("repeated: {repeat:?}"))
}

fn reference(
    inputs: Vec<Input>,
    receipt: Receipt,
    schedule: &[ScheduledRules],
) -> (Vec<Alert>, Summary) {
    reference_with(inputs, receipt, schedule, |_| {})
}

fn reference_with(
    inputs: Vec<Input>,
    receipt: Receipt,
    schedule: &[ScheduledRules],
    on_record: impl FnMut(&seine_history::Record) + Send + 'static,
) -> (Vec<Alert>, Summary) {
    let compile = |scheduled: &ScheduledRules| {
        let detector = Detector::compile(&scheduled.rules).expect("the cluster took these rules");
        (scheduled.from_ns, Arc::new(detector))
    };
    let schedule: Vec<_> = schedule.iter().map(compile).collect();
    let options = Options {
        schedule: schedule.clone(),
        receipt: Some(receipt),
        incidents: true,
        on_record: Box::new(on_record),
        ..Options::new(schedule[0].1.clone())
    };
    let inputs = inputs.into_iter().map(|(name, all)| (name, Box::new(File::whole(all)) as _));
    let mut alerts = Vec::new();
    let summary = Reference::run(inputs.collect(), options, |alert| alerts.push(alert));
    (alerts, summary)
}

fn alerts_equal_the_references(record: &Record, expected: Vec<Alert>) -> Result<(), Violation> {
    let saved = record.alerts.values().map(|(saved, _)| (key(&saved.alert), &saved.alert));
    let mut saved: BTreeMap<_, _> = saved.collect();
    // Those that the log dropped before anyone read them can only be counted.
    let mut unread = record.saved() - record.alerts.len() as u64;
    for alert in &expected {
        match saved.remove(&key(alert)) {
            None if unread > 0 => unread -= 1,
            found => Promise::SameAlerts
                .holds(found == Some(alert), || format!("{alert:?} but {found:?}"))?,
        }
    }
    Promise::SameAlerts
        .holds(saved.is_empty() && unread == 0, || format!("extra: {:?}", saved.values().next()))
}

/// Time stands once the traffic is over and its taps have ended, until one is started again.
fn due_at(time: Time, scenario: &Scenario, record: &Record) -> Time {
    let taps = record.sources.iter().map(|source| &source.tap);
    let ended = taps.filter(|tap| tap.gaps_after_traffic > 0).flat_map(|tap| {
        let pauses = tap.pauses.iter().filter(|(from, to)| *from < time && Some(time) < *to);
        pauses.filter_map(|(from, _)| tap.starts.iter().copied().filter(|start| start > from).min())
    });
    let restart = ended.min().filter(|_| time > scenario.wall(scenario.traffic_end()));
    restart.unwrap_or(time).max(time)
}

/// The receipts replay to the saved alerts, and list nothing but floods. Gives the refused frames.
#[cfg(test)]
pub fn only_floods_are_refused(scenario: &Scenario, record: &Record) -> Result<u64, Violation> {
    let sources = scenario.sources.iter().zip(&record.sources);
    let accounts = sources.map(|source| Account::settle(scenario, record, source));
    let accounts = accounts.collect::<Result<Vec<_>, _>>()?;
    let (_, status) = record.status.as_ref().expect("the run has converged");
    refusals_are_counted(&accounts, status)?;
    let mut spots = accounts.iter().flat_map(|account| &account.counted.blind_spots);
    let stray =
        spots.find(|it| it.flood.is_none_or(|it| it.prefix().to_string().starts_with("10.")));
    Promise::Whole.holds(stray.is_none(), || format!("{stray:?} is of no flood"))?;
    for (account, source) in accounts.iter().zip(&scenario.sources) {
        account.replays_from(&source.files[0])?;
    }
    let sources = accounts.iter().map(|account| account.receipt.clone()).collect();
    let receipt = Receipt { sources, file_ends: status.file_ends.clone(), ..Receipt::default() };
    let schedule = record.rules.as_ref().expect("the run has been audited");
    let (alerts, _) = reference(accounts.iter().map(Account::input).collect(), receipt, schedule);
    alerts_equal_the_references(record, alerts).map(|()| status.packets.refused)
}

/// From when an alert's timestamp was due at ingress to when a reader first had it.
pub fn slowest_alert(scenario: &Scenario, record: &Record) -> Duration {
    let delays = record.alerts.values().map(|(saved, read_at)| {
        let due = Duration::from_nanos(
            due_at(saved.alert.time, scenario, record).saturating_sub(scenario.epoch()),
        );
        read_at.saturating_sub(due)
    });
    delays.max().unwrap_or_default()
}

fn alerts_are_on_time(scenario: &Scenario, record: &Record) -> Result<(), Violation> {
    let limit = match scenario.fault_level {
        FaultLevel::Calm => Duration::from_secs(1),
        FaultLevel::OneFault => LONGEST_DELAY,
        FaultLevel::Storm => Duration::MAX,
    };
    let slowest = slowest_alert(scenario, record);
    Promise::OnTime.holds(slowest <= limit, || format!("an alert took {slowest:.3?}"))
}
