use std::num::NonZeroUsize;
use std::path::{self, PathBuf};
use std::process::ExitCode;

use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use seine_drill::taps::{Case, Form, Plan, cases};

use crate::commands::check::Verdict;
use crate::exit::{self, usage};

const EXAMPLES: &str = "\
Examples:
  seine drill taps record --short
  seine drill taps record --case keepers-away,crash-with-standby
  seine drill taps record --case upgrade --upgrade-from /usr/bin/seine";

/// Put live taps through faults, and judge them against tcpdump's capture of the same wire
///
/// Each case has a cluster and a network namespace of its own, and feeds two taps over veth pairs.
/// It takes root, ip, nft, tcpdump, promtool and libfaketime. Exit 0 only if every case passes.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// A new folder for the records, one for each case
    record: PathBuf,

    /// The cases to run [default: all that have the chosen form]
    #[arg(long = "case", value_name = "NAME,...", value_delimiter = ',', value_parser = case())]
    cases: Vec<&'static Case>,

    /// Use low rates and short outages, which fit two cores and a few minutes
    #[arg(long)]
    short: bool,

    /// How many cases run side by side. One of 200 kpps or more always runs alone
    /// [default: 8, or 5 on a machine of under four cores]
    #[arg(long, value_name = "COUNT")]
    jobs: Option<NonZeroUsize>,

    /// Picks the traffic [default: a fresh one]
    #[arg(long)]
    seed: Option<u32>,

    /// The `seine` to test [default: this one]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,

    /// The `seine` that the upgrade begins with [default: the one to test, as another build]
    #[arg(long, value_name = "FILE")]
    upgrade_from: Option<PathBuf>,

    #[command(flatten)]
    verdict: Verdict,
}

fn case() -> impl TypedValueParser<Value = &'static Case> {
    PossibleValuesParser::new(cases().map(|case| PossibleValue::new(case.name).help(case.about)))
        .map(|name| cases().find(|case| case.name == name).expect("it is a possible value"))
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let form = if args.short { Form::Short } else { Form::Full };
    if let Some(case) = args.cases.iter().find(|case| !case.has(form)) {
        return Err(usage(format!("the case {} has no short form", case.name)));
    }
    let chosen = |case: &&Case| match &args.cases[..] {
        [] => case.has(form),
        named => named.iter().any(|named| named.name == case.name),
    };
    super::make_empty(&args.record)?;
    let program = args.program.map_or_else(std::env::current_exe, path::absolute)?;
    let is_cramped = std::thread::available_parallelism().is_ok_and(|cores| cores.get() < 4);
    let plan = Plan {
        upgrade_from: args.upgrade_from,
        program,
        record: path::absolute(args.record)?,
        cases: cases().filter(chosen).collect(),
        form,
        jobs: args.jobs.map_or(if is_cramped { 5 } else { 8 }, NonZeroUsize::get),
        is_cramped,
        seed: args.seed.unwrap_or(seine_node::random() as u32).into(),
        limits: args.verdict.limits(),
    };
    eprintln!("Seed {}: {} cases", plan.seed, plan.cases.len());
    let mut failed = Vec::new();
    seine_drill::taps::drill(&plan, &*exit::stop_on_signal()?, &mut |report| {
        // A closed pipe must not keep the other cases from cleaning up.
        let _ = args.verdict.print(&report);
        failed.extend((!report.passed).then_some(report.case));
    })?;
    eprintln!("{} of {} cases passed.", plan.cases.len() - failed.len(), plan.cases.len());
    anyhow::ensure!(failed.is_empty(), "these failed: {}", failed.join(","));
    Ok(ExitCode::SUCCESS)
}
