//! Holds what rules raise on a capture against the alerts that their author expects.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::Path;
use std::process::ExitCode;

use anyhow::Context;
use seine_detect::{Options, Reference};

use crate::args::{Input, InputArgs};
use crate::exit::usage;

pub fn test(
    options: Options,
    inputs: &InputArgs,
    expect: &Path,
    out: &mut impl Write,
) -> anyhow::Result<ExitCode> {
    let expected = expected_alerts(expect)?;
    let inputs = inputs.inputs()?;
    if inputs.iter().any(|input| input.live) {
        return Err(usage("a test needs input that ends; give a capture with -r"));
    }
    let sources = inputs.iter().map(Input::open_named).collect::<anyhow::Result<_>>()?;
    let mut raised = BTreeSet::new();
    let summary = Reference::run(sources, options, |alert| {
        raised.insert(format!("{} {}", alert.rule, alert.subject));
    });
    if let Some(error) = summary.sources.into_iter().find_map(|source| source.error) {
        return Err(error.into());
    }
    if summary.refused > 0 {
        eprintln!("warning: refused {} of the frames; `seine detect` says why", summary.refused);
    }
    for (verdict, a, b) in [("missing", &expected, &raised), ("unexpected", &raised, &expected)] {
        a.difference(b).try_for_each(|alert| writeln!(out, "{verdict}: {alert}"))?;
    }
    let (met, passed) = (expected.intersection(&raised).count(), expected == raised);
    let verdict = if passed { "Passed" } else { "Failed" };
    let (total, others) = (expected.len(), raised.len() - met);
    writeln!(out, "{verdict}: {met} of {total} expected alerts, and {others} unexpected.")?;
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Each as `RULE SUBJECT`.
fn expected_alerts(path: &Path) -> anyhow::Result<BTreeSet<String>> {
    let name = path.display();
    let text = seine_files::read_text(path).with_context(|| format!("cannot read {name}"))?;
    let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines().map(str::trim));
    let listed = lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#'));
    let wrong =
        |number| usage(format!("{name}:{number}: expected RULE SUBJECT or an alert record"));
    listed.map(|(number, line)| expected_alert(line).ok_or_else(|| wrong(number))).collect()
}

fn expected_alert(line: &str) -> Option<String> {
    if !line.starts_with('{') {
        let (rule, subject) = line.split_once(char::is_whitespace)?;
        return Some(format!("{rule} {}", subject.trim_start()));
    }
    let record: serde_json::Value = serde_json::from_str(line).ok()?;
    let field = |name| record["alert"]["metadata"][name][0].as_str();
    Some(format!("{} {}", field("rule")?, field("subject")?))
}
