//! Says why a cluster does not answer, and what to do about it.

use seine_cluster::{Survey, SurveyedKeeper};

use crate::driver::Wire;

/// Without a survey, only the connections tell anything.
pub(crate) fn why_silent(wire: &Wire) -> String {
    format!("it is down, recovering, or has no quorum of its keepers{}", troubles(wire))
}

pub(crate) fn explain(survey: &Survey, wire: &Wire) -> String {
    if survey.keepers.is_empty() {
        let advice = "Start it with `seine up`, or with `seine node` on each keeper's machine";
        return format!("no keeper can be reached{}\n{advice}", troubles(wire));
    }
    format!("its keepers are not all ready\n{}", describe_keepers(survey))
}

fn troubles(wire: &Wire) -> String {
    wire.troubles().iter().map(|trouble| format!("\n  {trouble}")).collect()
}

/// A line for each keeper, then the next step.
pub fn describe_keepers(survey: &Survey) -> String {
    let mut lines: Vec<_> = survey.keepers.iter().map(describe).collect();
    let down = survey.keepers.iter().filter(|keeper| !keeper.up).map(|keeper| &*keeper.name);
    let (down, awaited) = (down.collect::<Vec<_>>(), survey.awaited());
    if !down.is_empty() {
        lines.push(format!("Start {}, and all resumes by itself", down.join(", ")));
    }
    let blocking: Vec<_> = down.into_iter().filter(|name| awaited.contains(name)).collect();
    if !blocking.is_empty() && survey.groups_without_majority.is_empty() {
        let command = format!("seine keepers presume-lost {}", blocking.join(" "));
        lines.push(format!("If that cannot be done, `{command}` goes on without"));
    }
    lines.join("\n")
}

fn describe(keeper: &SurveyedKeeper) -> String {
    let SurveyedKeeper { name, address, up, waiting_for, groups_not_ready } = keeper;
    let state = if !up {
        "is down".into()
    } else if !waiting_for.is_empty() {
        let awaited: Vec<_> = waiting_for.iter().map(String::as_str).collect();
        format!("is up, has restarted, and waits for {}", awaited.join(", "))
    } else if !groups_not_ready.is_empty() {
        format!("is up; replicas without a leader or catching up: {}", groups_not_ready.len())
    } else {
        "is ready".into()
    };
    format!("  {} ({}) {state}", name.escape_debug(), address.escape_debug())
}
