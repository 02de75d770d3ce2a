use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use seine_capture::Zones;
use seine_detect::{Options, Reference};
use seine_rules::{Placement, Program, RuleSet};

use crate::args::{Input, InputArgs, RuleArgs};
use crate::exit::usage;

const EXAMPLES: &str = "\
Examples:
  seine rules show address_scan > mine.seine
  seine rules check --rules mine.seine
  seine rules explain --rules mine.seine
  seine rules test --rules mine.seine -r scan.pcap --expect scan.alerts";

/// Check, explain, show and test rules
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    rules: RuleArgs,

    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Compile the rules, and print what is wrong with them
    Check,
    /// Say for each piece of state its scope, where it lives, and which lines decide that
    Explain {
        /// Only these rules
        #[arg(value_name = "RULE")]
        names: Vec<String>,
        /// Print a list of {rule, state, scope, placement, ...}
        #[arg(long)]
        json: bool,
    },
    /// List the rules with their settings, or print the source of those named
    Show {
        #[arg(value_name = "RULE")]
        names: Vec<String>,
    },
    /// Run the rules on captures, and fail unless they raise exactly the expected alerts
    Test {
        #[command(flatten)]
        inputs: InputArgs,
        /// One alert a line: RULE SUBJECT, or a record as `seine detect` prints it
        ///
        /// Empty lines and lines that start with # are skipped. An alert that recurs in later
        /// windows is listed once.
        #[arg(long, value_name = "FILE")]
        expect: PathBuf,
        /// Keep flows apart by these ids: none, vlan, tunnel or both
        #[arg(long, default_value_t)]
        zones: Zones,
    },
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (rules, detector) = args.rules.compile()?;
    let (program, out) = (detector.program(), &mut io::stdout().lock());
    match args.action {
        Action::Check => check(program, out)?,
        Action::Explain { names, json } => explain(program, &names, json, out)?,
        Action::Show { names } if names.is_empty() => list(program, out)?,
        Action::Show { names } => source(&rules, program, &names, out)?,
        Action::Test { inputs, expect, zones } => {
            return test(Options { zones, ..Options::new(detector) }, &inputs, &expect, out);
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn check(program: &Program, out: &mut impl Write) -> io::Result<()> {
    let (rules, states) = (program.rules(), program.explain());
    let enabled = rules.iter().filter(|rule| rule.enabled).count();
    let local = states.iter().filter(|state| state.placement == Placement::Worker).count();
    writeln!(out, "No errors. Rules enabled: {enabled} of {}.", rules.len())?;
    writeln!(out, "Tables on workers: {local}. In the store: {}.", states.len() - local)
}

/// Says whether a rule is among `names`, which is every rule if there are none.
fn selection(program: &Program, names: &[String]) -> anyhow::Result<impl Fn(&String) -> bool> {
    let rules = program.rules();
    match names.iter().find(|name| rules.iter().all(|rule| rule.name != **name)) {
        Some(name) => {
            Err(usage(format!("no rule is named `{name}`; `seine rules show` lists them")))
        }
        None => Ok(|rule: &String| names.is_empty() || names.contains(rule)),
    }
}

fn explain(
    program: &Program,
    names: &[String],
    json: bool,
    out: &mut impl Write,
) -> anyhow::Result<()> {
    let selected = selection(program, names)?;
    let mut states = program.explain();
    states.retain(|state| selected(&state.rule));
    if json {
        return Ok(writeln!(out, "{}", serde_json::to_string_pretty(&states)?)?);
    }
    for table in &states {
        let seine_rules::Explanation { rule, state, scope, placement, tier, reason, .. } = table;
        writeln!(out, "{rule}.{state}: scope {scope}, placement {placement} ({tier})\n  {reason}")?;
        if let Some(values) = table.keeps {
            writeln!(out, "  Each key keeps its newest {values} values.")?;
        }
        for line in &table.lines {
            writeln!(out, "    {}:{}: {}", line.file, line.line, line.text.trim())?;
            writeln!(out, "      ^ {}", line.note)?;
        }
        writeln!(out)?;
    }
    Ok(())
}

/// Prints rules with their comments, each file's after the constants at its top, so that the output
/// can be edited and used.
fn source(
    rules: &RuleSet,
    program: &Program,
    names: &[String],
    out: &mut impl Write,
) -> anyhow::Result<()> {
    let (selected, all) = (selection(program, names)?, program.rules());
    for (file, text) in &rules.files {
        let lines: Vec<_> = text.lines().collect();
        let mut top = None;
        for rule in all.iter().filter(|rule| rule.file == *file) {
            let above = &lines[..rule.first_line as usize - 1];
            let comment =
                above.iter().rposition(|line| !line.starts_with('#')).map_or(0, |at| at + 1);
            let top = top.get_or_insert(&above[..comment]);
            if selected(&rule.name) {
                let mut before = std::mem::replace(top, &[""]).iter().chain(&above[comment..]);
                before.try_for_each(|line| writeln!(out, "{line}"))?;
                writeln!(out, "{}", rule.source.trim_end())?;
            }
        }
    }
    Ok(())
}

fn list(program: &Program, out: &mut impl Write) -> io::Result<()> {
    for rule in program.rules() {
        let disabled = if rule.enabled { "" } else { ", disabled" };
        writeln!(out, "{}: {} (id {}{disabled})", rule.name, rule.title, rule.signature_id)?;
        for setting in &rule.settings {
            writeln!(out, "  {}.{}={}", rule.name, setting.name, setting.value)?;
        }
    }
    Ok(())
}

fn test(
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
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {name}"))?;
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
