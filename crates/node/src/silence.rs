//! Says why a cluster does not answer, and what to do about it.

use seine_cluster::{Survey, SurveyedKeeper};

use crate::driver::Wire;

/// Without a survey, only the connections tell anything.
pub fn why_silent(wire: &Wire) -> String {
    if let Some(why) = other_builds(wire) {
        return why;
    }
    let troubles = wire.troubles();
    let listed: String = troubles.iter().map(|trouble| format!("\n  {trouble}")).collect();
    if troubles.iter().any(|trouble| trouble.to_lowercase().contains("certificate")) {
        let advice = "If the clocks are right, get a new folder from `seine grant`";
        return format!("the credential is another cluster's, or out of date{listed}\n{advice}");
    }
    let advice = "If it is down, start it with `seine up`, or with `seine node` on each keeper";
    format!("it is down, recovering, or has no quorum of its keepers{listed}\n{advice}")
}

fn other_builds(wire: &Wire) -> Option<String> {
    let refused = Some(wire.refused_peers()).filter(|peers| !peers.is_empty())?;
    let listed: String = refused.iter().map(|peer| format!("\n  {peer}")).collect();
    let advice = "Use one build everywhere; `seine upgrade` switches a cluster on this machine";
    Some(format!(
        "this is build {}, and other builds refuse it{listed}\n{advice}",
        crate::program::build()
    ))
}

pub(crate) fn explain(survey: &Survey, wire: &Wire) -> String {
    // A keeper of another build would look as if it were down.
    if survey.keepers.is_empty() || !wire.refused_peers().is_empty() {
        return why_silent(wire);
    }
    let in_quorum = |keeper: &SurveyedKeeper| keeper.up && keeper.groups_not_ready.is_empty();
    let state = match survey.keepers.iter().any(in_quorum) {
        _ if !survey.has_data() => "its keepers are empty",
        true => "not all of its keepers are ready",
        false => "its keepers have no quorum",
    };
    format!("{state}\n{}", describe_keepers(survey))
}

/// A line for each keeper, then the next step.
pub fn describe_keepers(survey: &Survey) -> String {
    let mut lines: Vec<_> = survey.keepers.iter().map(describe).collect();
    let down = survey.keepers.iter().filter(|keeper| !keeper.up).map(|keeper| &*keeper.name);
    let (down, awaited) = (down.collect::<Vec<_>>(), survey.awaited());
    if !survey.has_data() {
        let advice =
            "A founding needs all first keepers, so to do without one, run `seine init` anew";
        lines.extend((!down.is_empty()).then(|| format!("Start {}. {advice}", down.join(", "))));
        lines.push(
            "If this is a new cluster, `seine keepers found` founds it. If it has run before, start \
             the keepers that have its data"
                .into(),
        );
    } else if !down.is_empty() {
        lines.push(format!("Start {}, and all resumes by itself", down.join(", ")));
    }
    if survey.keepers.iter().any(|keeper| keeper.in_doubt) {
        lines.push(
            "A keeper in doubt has an old or empty disk beside keepers that joined later. After a \
             restore, or to start over, start those with empty data folders too"
                .into(),
        );
    }
    let blocking: Vec<_> = down.into_iter().filter(|name| awaited.contains(name)).collect();
    if !blocking.is_empty() && survey.groups_without_majority.is_empty() {
        let command = format!("seine keepers presume-lost {}", blocking.join(" "));
        lines.push(format!("If it is gone for good, see `{command}`"));
    }
    lines.join("\n")
}

fn describe(keeper: &SurveyedKeeper) -> String {
    let SurveyedKeeper {
        name,
        address,
        up,
        foreign,
        empty,
        in_doubt,
        waiting_for,
        groups_not_ready,
        unheard,
        ..
    } = keeper;
    let up_as = if *in_doubt { "up but in doubt" } else { "up" };
    let state = if *foreign {
        "is kept apart, since its data is of another founding or restore; make sure which of the \
         two you want before you give either up"
            .into()
    } else if !up {
        "is down".into()
    } else if !waiting_for.is_empty() {
        let awaited: Vec<_> = waiting_for.iter().map(String::as_str).collect();
        format!("is {up_as}, and waits for {}", awaited.join(", "))
    } else if *empty && !*in_doubt {
        "is up, and empty".into()
    } else if *in_doubt || !groups_not_ready.is_empty() {
        format!("is {up_as}; replicas without a leader or catching up: {}", groups_not_ready.len())
    } else if !unheard.is_empty() {
        format!("is up, but does not hear {}", unheard.join(", "))
    } else {
        "is ready".into()
    };
    let address = if address.is_empty() { "never heard" } else { address };
    format!("  {} ({}) {state}", name.escape_debug(), address.escape_debug())
}
