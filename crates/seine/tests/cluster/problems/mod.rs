//! Each fault is named in the status and the metrics, and the name goes when the fault does.

mod malformed;
mod nodes;
mod shipped_rules;
mod sources;
mod taps;
mod tmpfs;

use seine_drill::wait_for;
use serde_json::Value;

use self::tmpfs::Tmpfs;
use crate::fixture::{Lab, until};
use crate::http::{get, url};

fn named<'a>(status: &'a Value, kind: &str) -> Option<&'a Value> {
    status["named_problems"].as_array().unwrap().iter().find(|problem| problem["kind"] == kind)
}

/// Waits until the problem shows wherever an operator looks, and returns that status.
#[track_caller]
fn shows(lab: &Lab, kind: &str, subject: &str) -> Value {
    let is_it = |status: &Value| named(status, kind).is_some_and(|it| it["subject"] == subject);
    let status = wait_for(kind, || Ok(lab.cluster.status().ok().filter(is_it)));
    let status = status.unwrap_or_else(|error| panic!("{error}: {}", lab.status()));
    let text = &named(&status, kind).unwrap()["text"];
    assert!(text.as_str().unwrap().contains(subject), "{text}");
    assert!(status["problems"].as_array().unwrap().contains(text));

    let printed = lab.seine("status").stdout;
    assert!(
        !printed.contains("Keeping up.") && printed.contains(&format!("[{kind}]")),
        "{printed}"
    );
    let series = format!("seine_cluster_problem{{kind={kind:?},subject={subject:?}}} 1");
    until(&series, || metrics(lab).contains(&series));
    status
}

fn metrics(lab: &Lab) -> String {
    get(&url(lab, &lab.nodes("keeper")[0], "/metrics"), &[]).body
}

#[track_caller]
fn all_is_well(lab: &Lab) {
    until("a status with no problem", || lab.seine("status").stdout.starts_with("Keeping up.\n\n"));
}
