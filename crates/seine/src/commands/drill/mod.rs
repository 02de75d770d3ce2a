mod taps;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use seine_drill::{Kind, Plan};
use seine_trace::Spec;

use super::check::{self, Verdict};
use crate::exit::{self, usage};

const EXAMPLES: &str = "\
Examples:
  seine drill record --fault kill-leader,wipe-keeper
  seine drill record --random 20 --seed 7 --replicas 5
  seine drill record --load rate=2M,flows=5M --every 20 -- --workers 20 --worker-nodes 4
  seine drill taps record --short";

const DEFAULT_POOL: [&str; 4] = ["--workers", "6", "--worker-nodes", "3"];
/// Healthy running between the load's warm-up and the first fault.
const CALM: Duration = Duration::from_secs(2);

/// Put a fresh cluster on this machine through faults under load, and check each promise
///
/// It uses only the commands and nodes.json. It writes a record of what ingress offered and what
/// readers saw and when, and then runs `seine check` on it.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, args_conflicts_with_subcommands = true)]
#[command(subcommand_negates_reqs = true, disable_help_subcommand = true)]
pub struct Args {
    #[command(subcommand)]
    other: Option<Other>,

    /// A new folder for the record. The cluster keeps its data there meanwhile
    #[arg(required = true)]
    record: Option<PathBuf>,

    /// The faults, in order [default: each one once]
    #[arg(long = "fault", value_name = "NAME,...", value_delimiter = ',', value_parser = kind())]
    faults: Vec<&'static Kind>,

    /// Draw this many faults instead
    #[arg(long, value_name = "COUNT", conflicts_with = "faults")]
    random: Option<u16>,

    /// Picks the traffic, the faults and their victims [default: a fresh one]
    #[arg(long)]
    seed: Option<u32>,

    /// The traffic, in the settings of `seine gen`. The drill sets its length
    #[arg(long, value_name = "SPEC", default_value = "rate=100k")]
    load: Spec,

    /// Refuse frames when the cluster is behind, as live capture does, instead of waiting
    #[arg(long)]
    shed: bool,

    /// Keep a flow history, put its archiver through faults too, and check its records
    #[arg(long)]
    history: bool,

    /// Copies of all replicated data, and as many keepers
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(3..=7))]
    replicas: u8,

    /// From the start of one fault to the next
    #[arg(long, value_name = "SECONDS", default_value = "8", value_parser = seconds)]
    every: Duration,

    /// How long a victim stays dead or frozen
    #[arg(long, value_name = "SECONDS", default_value = "3", value_parser = seconds)]
    hold: Duration,

    #[command(flatten)]
    verdict: Verdict,

    /// The pool and shape, for `seine up` [default: --workers 6 --worker-nodes 3]
    #[arg(last = true)]
    up: Vec<String>,
}

#[derive(clap::Subcommand)]
enum Other {
    Taps(taps::Args),
}

fn kind() -> impl TypedValueParser<Value = &'static Kind> {
    let all = Kind::all(true);
    PossibleValuesParser::new(all.iter().map(|f| PossibleValue::new(f.name).help(f.about))).map(
        move |name| *all.iter().find(|kind| kind.name == name).expect("it is a possible value"),
    )
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=3_600.0).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("give a number from 0 to 3600")
}

fn make_empty(record: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(record).with_context(|| format!("cannot make {}", record.display()))?;
    match fs::read_dir(record)?.next() {
        Some(_) => Err(usage(format!("{} is not empty; name a new folder", record.display()))),
        None => Ok(()),
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    if let Some(Other::Taps(args)) = args.other {
        return taps::run(args);
    }
    let record = args.record.context("name a folder for the record")?;
    let possible = Kind::all(args.history);
    if let Some(kind) =
        args.faults.iter().find(|it| possible.iter().all(|kind| kind.name != it.name))
    {
        return Err(usage(format!("{} needs --history", kind.name)));
    }
    make_empty(&record)?;
    let seed = args.seed.unwrap_or(seine_node::random() as u32).into();
    let faults = match args.random {
        Some(count) => Kind::draw(&possible, count.into(), seed),
        None if args.faults.is_empty() => possible,
        None => args.faults,
    };
    let mut plan = Plan {
        program: std::env::current_exe()?,
        record,
        up: if args.up.is_empty() { DEFAULT_POOL.map(Into::into).into() } else { args.up },
        replicas: args.replicas.into(),
        source: String::new(),
        trace_start_s: args.load.start as f64,
        shed: args.shed,
        faults,
        seed,
        first_fault_after: Duration::from_nanos(args.load.warm_up()) + CALM,
        fault_every: args.every,
        hold: args.hold,
    };
    plan.up.extend(args.history.then(|| "--history=7d".into()));
    let seconds = plan.length().as_secs_f64().ceil();
    plan.source = format!("gen:{}", Spec { seed, seconds, ..args.load });
    eprintln!("Seed {seed}: {} faults in {seconds} s of {}", plan.faults.len(), plan.source);
    seine_drill::drill(&plan, &*exit::stop_on_signal()?, &mut |line| eprintln!("{line}"))?;
    check::judge(&plan.record, &args.verdict)
}
