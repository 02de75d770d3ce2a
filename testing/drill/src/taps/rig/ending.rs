//! Ends a case: stops the traffic, lets the cluster finish, and gathers the evidence.

use std::fs;

use serde::Deserialize;
use serde_json::Value;

use super::Rig;
use super::ingresses::EXIT_WITHIN;
use super::status::{saved_s, source};
use crate::error::{At, Error};
use crate::outside::within;
use crate::record;
use crate::taps::judge::{Account, Counts, Evidence, Expected, Tap, judge};
use crate::taps::metrics::Metrics;
use crate::taps::{Finding, Form, capture};
use crate::{Limits, Seen, Signal, unix_now};

/// tcpdump's ring hands over a block that is not full after a second.
const CAPTURE_SETTLES_S: f64 = 2.2;
/// The healthy traffic at the end of a case.
const CALM_S: f64 = 3.0;

fn counts(source: &Value) -> Counts {
    Counts::deserialize(source).unwrap_or_default()
}

fn account(source: &Value) -> Account {
    Account {
        counts: counts(source),
        shows_blind_span: source["blind_spans"].as_array().is_some_and(|spans| !spans.is_empty()),
        shows_card_drops: source["card_drops"].is_u64(),
    }
}

fn metrics_account(metrics: &Metrics, source: &str) -> Account {
    let [accepted, refused, kernel_drops, missed] =
        ["accepted", "refused", "kernel_drops", "missed"]
            .map(|name| metrics.of_source(source, &format!("{name}_total")).unwrap_or(0.0) as u64);
    Account {
        counts: Counts { accepted, refused, kernel_drops, missed },
        shows_blind_span: metrics.of_source(source, "blind") > Some(0.0),
        shows_card_drops: metrics.of_source(source, "card_drops").is_some(),
    }
}

fn without_blind_spots(receipt: &Value) -> Value {
    let mut receipt = receipt.clone();
    receipt["absences"] = Value::Array(Vec::new());
    for source in receipt["sources"].as_array_mut().into_iter().flatten() {
        source["blind_spots"] = Value::Array(Vec::new());
    }
    receipt
}

impl Rig<'_> {
    /// Waits while the cluster works off a backlog under traffic, for at most so long. The delays of
    /// its alerts count only from then, so it must shrink in each span that a recovery may take.
    pub fn catch_up(&mut self, limit_s: f64) -> Result<(), Error> {
        let (began, Limits { healthy_s, recovery_s }) = (unix_now(), self.plan.limits);
        let behind_s = |status: &Value| unix_now() - saved_s(status);
        // The outage took as long as the limit.
        let mut least_s = limit_s + recovery_s;
        let breach = loop {
            let enough_s = (least_s - healthy_s).max(healthy_s);
            let (shrank, status) = self.status_when(recovery_s, |s| behind_s(s) < enough_s)?;
            least_s = behind_s(&status);
            if !shrank {
                break Some("the backlog has stopped shrinking");
            } else if least_s < healthy_s {
                break None;
            } else if unix_now() - began > limit_s {
                break Some("the cluster has not caught up");
            }
            self.sleep(0.5)?;
        };
        let told = format!("{least_s:.1} s behind, {:.0} s after the outage", unix_now() - began);
        self.note("backlog", told, breach);
        Ok(())
    }

    pub fn finish(&mut self, expected: Expected) -> Result<Vec<Finding>, Error> {
        let recovery_s = self.plan.limits.recovery_s.min(Limits::PROMISED.recovery_s);
        if !self.faults.is_empty() {
            // The full form goes on until the healthy limit applies again.
            self.sleep(CALM_S + if self.plan.form == Form::Full { recovery_s } else { 0.0 })?;
        }
        let unsent = || Error::Other("the case sent no traffic".into());
        let sent = self.sender.take().ok_or_else(unsent)?.stop()?;
        self.sleep(0.2)?;
        self.pipes.iter_mut().try_for_each(|tcpdump| tcpdump.signal(Signal::INT))?;
        let seen = self.frames_seen()?;
        self.status_when(recovery_s + 1.0, |status| {
            let mut taps = self.taps().iter().zip(&seen);
            taps.all(|(cable, seen)| counts(source(status, &cable.name)).total() >= *seen)
                && saved_s(status) > sent.ended_s
        })?;
        self.sleep(sent.ended_s + CAPTURE_SETTLES_S - unix_now())?;

        let receipts = self.stop_ingresses()?;
        let receipt = self.merge(&receipts);
        let is_applied = |s: &Value| {
            s["packets"]["applied"].as_u64() >= s["packets"]["accepted"].as_u64().or(Some(0))
        };
        let (_, status) = self.status_when(recovery_s, is_applied)?;
        let metrics = Metrics::scrape(&self.cluster)?;
        let alerts = self.read_alerts(status["alerts"].as_u64().unwrap_or(0))?;
        let faults = self.faults.iter().filter_map(|fault| serde_json::to_string(fault).ok());
        self.keep(record::FAULTS, &faults.map(|line| line + "\n").collect::<String>())?;
        self.keep(record::STATUS, &status.to_string())?;
        self.keep("reader.log", &alerts)?;
        let receipt_path = self.keep("merged-receipt.json", &receipt.to_string())?;

        self.cables.iter().try_for_each(|cable| cable.remove())?;
        let needs_receipt =
            matches!(expected, Expected::Refused { .. } | Expected::Interrupted { .. });
        let mut capture = self.capture.take().ok_or_else(unsent)?;
        let captured = capture.finish()?;
        let reference = capture.reference(needs_receipt.then_some(&*receipt_path))?;
        let unexcused = needs_receipt.then(|| {
            let path =
                self.keep("refusals-only.json", &without_blind_spots(&receipt).to_string())?;
            Seen::all(&capture.reference(Some(&path))?)
        });
        self.keep(record::REFERENCE, &reference)?;
        let taps = self.taps().iter().zip(seen).zip(captured).map(|((cable, seen), captured)| {
            let name = cable.name.clone();
            let [by_status, by_receipt] =
                [&status, &receipt].map(|all| account(source(all, &name)));
            let accounts = [by_status, by_receipt, metrics_account(&metrics, &name)];
            let refusals = source(&receipt, &name)["refusals"].as_array();
            let runs = || refusals.into_iter().flatten();
            let end =
                |run: &Value, end, of_share| run[end].as_u64().or(run["among"][of_share].as_u64());
            let first_refused = runs().next().and_then(|run| end(run, "first", 0));
            let last_refused = runs().next_back().and_then(|run| end(run, "last", 1));
            let times = if needs_receipt { capture::times(cable, self.dir)? } else { Vec::new() };
            let passed_at = |frame: Option<u64>| times.get(frame?.checked_sub(1)? as usize);
            let refused_during = passed_at(first_refused)
                .zip(passed_at(last_refused))
                .map(|(first, last)| *first..*last);
            Ok(Tap { name, seen, captured, accounts, first_refused, refused_during })
        });
        let packets = &status["packets"];
        let evidence = Evidence {
            sent,
            taps: taps.collect::<Result<_, Error>>()?,
            applied: packets["applied"].as_u64().unwrap_or(0),
            refused_by_reason: Deserialize::deserialize(&packets["refused_by_reason"])
                .unwrap_or_default(),
            reference: Seen::all(&reference)?,
            unexcused: unexcused.transpose()?,
            alerts: Seen::all(&alerts)?,
            faults: self.faults.clone(),
        };
        // Frames that two threads send at once can reach two rings in different orders.
        let reordered = expected == Expected::Whole && self.load.has_trains();
        let expected = if reordered { Expected::SameSubjects } else { expected };
        Ok(judge(&evidence, &expected, self.plan.limits))
    }

    /// One receipt that has the furthest account of each tap.
    fn merge(&self, receipts: &[Value]) -> Value {
        let furthest = |name: &str| {
            receipts.iter().max_by_key(|receipt| counts(source(receipt, name)).total())
        };
        let sources =
            self.taps().iter().filter_map(|tap| Some(source(furthest(&tap.name)?, &tap.name)));
        let sources: Value = sources.filter(|source| !source.is_null()).cloned().collect();
        let mut merged = furthest(&self.cables[0].name).cloned().unwrap_or_default();
        merged["sources"] = sources;
        merged
    }

    /// The whole lines that the reader has printed, once it has had time for all that are saved.
    fn read_alerts(&self, saved: u64) -> Result<String, Error> {
        let printed = || self.reader.as_ref().map(|reader| reader.stdout()).unwrap_or_default();
        within(EXIT_WITHIN, || Ok((printed().lines().count() as u64 >= saved).then_some(())))?;
        let mut lines = printed();
        lines.truncate(lines.rfind('\n').map_or(0, |end| end + 1));
        Ok(lines)
    }

    fn keep(&self, name: &str, text: &str) -> Result<std::path::PathBuf, Error> {
        let path = self.dir.join(name);
        fs::write(&path, text).at(&path).map(|()| path)
    }
}
