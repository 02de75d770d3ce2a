mod apply;
mod changes;

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use seine_capture::Zones;
use seine_detect::{Detector, Options, Reference};
use seine_rules::{Placement, Program, RuleSet};

pub use self::apply::apply;
use crate::args::{self, ClusterArgs, Input, InputArgs, RuleArgs};
use crate::exit::usage;

const EXAMPLES: &str = "\
Examples:
  seine rules show address_scan > mine.seine
  seine rules check --rules mine.seine
  seine rules explain --rules mine.seine
  seine rules test --rules mine.seine -r scan.pcap --expect scan.alerts
  seine rules apply --dir cluster --set address_scan.threshold=100
  seine rules show --dir cluster";

const APPLY_EXAMPLES: &str = "\
Examples:
  seine rules apply --dir cluster --set address_scan.threshold=100
  seine rules apply --dir cluster --set all.ignore_clients=192.0.2.0/24
  seine rules apply --dir cluster --unset all.ignore_clients
  seine rules apply --dir cluster --rules mine.seine --dry-run
  seine rules apply --config seine.toml --reset";

/// Check, explain, show and test rules, and apply them to a running cluster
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
        #[command(flatten)]
        live: Live,
    },
    /// List the rules with their settings, or print the source of those named
    Show {
        #[arg(value_name = "RULE")]
        names: Vec<String>,
        #[command(flatten)]
        live: Live,
    },
    /// Check rules and settings, and start them on a running cluster at one packet time
    ///
    /// What is not given stays as it is: --set builds on the rules in force, and --rules keeps the
    /// earlier settings. Rules keep their counts unless a window or a key changes. The command
    /// returns once every open source ships what the new rules need, which fixes their start.
    #[command(after_help = APPLY_EXAMPLES)]
    Apply {
        #[command(flatten)]
        cluster: ClusterArgs,
        #[command(flatten)]
        options: apply::Options,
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

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
struct Live {
    /// Take the rules that this cluster has, instead of --rules and --set
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
}

impl Live {
    fn or(self, given: &RuleArgs) -> anyhow::Result<(RuleSet, Arc<Detector>)> {
        let Some(dir) = self.dir else { return given.compile() };
        let (version, rules) = ClusterArgs { dir }.client()?.newest_rules()?;
        eprintln!("These are the cluster's rules, version {version}.");
        rules.settings.iter().for_each(|(key, value)| eprintln!("  --set {key}={value}"));
        let detector = args::compile(&rules)?;
        Ok((rules, detector))
    }
}

pub fn run(Args { rules: given, action }: Args) -> anyhow::Result<ExitCode> {
    let out = &mut io::stdout().lock();
    match action {
        Action::Check => check(given.compile()?.1.program(), out)?,
        Action::Explain { names, json, live } => {
            explain(live.or(&given)?.1.program(), &names, json, out)?;
        }
        Action::Show { names, live } => match live.or(&given)? {
            (_, detector) if names.is_empty() => list(detector.program(), out)?,
            (rules, detector) => source(&rules, detector.program(), &names, out)?,
        },
        Action::Apply { cluster, options } => {
            let mut client = cluster.patient_client()?;
            if let Some(version) = apply(&mut client, &given, &options, out)? {
                apply::wait_for_start(&mut client, version)?;
            }
        }
        Action::Test { inputs, expect, zones } => {
            let (_, detector) = given.compile()?;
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
    writeln!(out, "flow: timeouts and limits of every flow")?;
    let limits = program.needs().limits.settings();
    limits.iter().try_for_each(|(name, value)| writeln!(out, "  flow.{name}={value}"))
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
