//! Holds the status, and the shipped Prometheus alerts, against what a case has done.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::Value;

use super::Rig;
use crate::outside::within;
use crate::taps::metrics::{self, Metrics};
use crate::{Error, unix_now};

/// A problem must be named this soon, which is well past every timeout that precedes it.
const NAMED_WITHIN_S: f64 = 30.0;
const ASK_EVERY_S: f64 = 0.5;

/// One source of a status or a receipt.
pub fn source<'a>(within: &'a Value, name: &str) -> &'a Value {
    let mut sources = within["sources"].as_array().into_iter().flatten();
    sources.find(|source| source["name"] == name).unwrap_or(&Value::Null)
}

pub fn saved_s(status: &Value) -> f64 {
    status["saved_ns"].as_f64().unwrap_or(0.0) / 1e9
}

fn problems(status: &Value) -> Vec<String> {
    let problems = status["problems"].as_array().into_iter().flatten();
    problems
        .map(|problem| problem.as_str().map_or_else(|| problem.to_string(), Into::into))
        .collect()
}

impl Rig<'_> {
    /// Asks for the status until it is as wanted. Returns the last one either way, or null if the
    /// cluster does not answer.
    pub fn status_when(
        &self,
        limit_s: f64,
        is_wanted: impl Fn(&Value) -> bool,
    ) -> Result<(bool, Value), Error> {
        let mut status = Value::Null;
        let found = within(Duration::from_secs_f64(limit_s), || {
            status = self.cluster.status().unwrap_or_default();
            if is_wanted(&status) { Ok(Some(())) } else { self.sleep(ASK_EVERY_S).map(|()| None) }
        })?;
        Ok((found.is_some(), status))
    }

    pub fn source_status(&self, name: &str) -> Result<Value, Error> {
        Ok(source(&self.cluster.status()?, name).clone())
    }

    /// The status must come to list a problem of this kind, in a sentence with all of these words.
    pub fn expect_problem(&mut self, kind: &str, words: &[&str]) -> Result<(), Error> {
        let is_named = |status: &Value| {
            let mut named = status["named_problems"].as_array().into_iter().flatten();
            named.any(|problem| {
                let text = problem["text"].as_str().unwrap_or_default();
                problem["kind"] == kind
                    && words.iter().all(|word| text.to_lowercase().contains(word))
                    && problems(status).iter().any(|listed| listed == text)
            })
        };
        let began = unix_now();
        let (named, status) = self.status_when(NAMED_WITHIN_S, is_named)?;
        let told = format!("after {:.0} s: {:?}", unix_now() - began, problems(&status));
        let breach = format!("it does not name {kind} with the words {words:?}");
        self.note("status", told, (!named).then_some(&breach));
        Ok(())
    }

    /// After the harm, the status must name this problem, and a shipped alert of its kind fire.
    pub fn expect_alerted_problem(
        &mut self,
        kind: &str,
        words: &[&str],
        harm: impl FnOnce(&mut Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.expect_alert(&format!("kind={kind}"), |rig| {
            harm(rig)?;
            rig.expect_problem(kind, words)
        })
    }

    /// The status must come to say that all is well.
    pub fn expect_no_problem(&mut self) -> Result<(), Error> {
        let is_well = |status: &Value| status["keeping_up"] == true && problems(status).is_empty();
        let (well, status) = self.status_when(self.plan.limits.recovery_s, is_well)?;
        let told = format!("problems: {:?}", problems(&status));
        self.note("status", told, (!well).then_some("all is well, and it does not say so"));
        Ok(())
    }

    /// Scrapes the metrics, does the harm, and scrapes again. A shipped alert that was quiet must
    /// then fire, and its rule must have this text.
    pub fn expect_alert<T>(
        &mut self,
        text: &str,
        harm: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let healthy = Metrics::scrape(&self.cluster)?;
        let outcome = harm(self)?;
        self.sleep(0.5)?; // a keeper serves one sample for 0.4 s
        let harmed = Metrics::scrape(&self.cluster)?;
        let before = healthy.alerts(&healthy, self.dir)?;
        let new: BTreeSet<_> = &harmed.alerts(&healthy, self.dir)? - &before;
        let fits = |alert: &String| {
            format!("{alert} {}", metrics::shipped_rule(alert)).to_lowercase().contains(text)
        };
        let breach = format!("no shipped alert about {text:?} fires");
        self.note(
            "metrics",
            format!("firing: {new:?}"),
            (!new.iter().any(fits)).then_some(&breach),
        );
        Ok(outcome)
    }
}
