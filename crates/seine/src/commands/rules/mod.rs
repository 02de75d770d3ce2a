mod apply;
mod changes;
mod describe;
mod expected;

use std::io;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use seine_capture::Zones;
use seine_detect::Options;
use seine_rules::{Program, RuleSet};

pub use self::apply::{apply, propose, wait_for_start};
use self::describe::{check, explain, list, source};
use self::expected::test;
use crate::args::{self, ClusterArgs, InputArgs, RuleArgs};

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
    /// Say where each piece of state lives and why, and what an event costs each rule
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
    /// With no flag, it moves an upgraded cluster on to this release's built-in rules.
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
    fn or(self, given: &RuleArgs) -> anyhow::Result<(RuleSet, Arc<Program>)> {
        let Some(dir) = self.dir else {
            return given.compile().map(|(rules, detector)| (rules, detector.program().clone()));
        };
        let (version, rules) = ClusterArgs { dir }.client()?.newest_rules()?;
        eprintln!("These are the cluster's rules, version {version}.");
        for (key, value) in &rules.settings {
            match seine_rules::Networks::is_setting(key) {
                true => eprintln!("  --{}={value}", key.replacen(':', " ", 1)),
                false => eprintln!("  --set {key}={value}"),
            }
        }
        let program = args::program(&rules)?;
        Ok((rules, program))
    }
}

pub fn run(Args { rules: given, action }: Args) -> anyhow::Result<ExitCode> {
    let out = &mut io::stdout().lock();
    match action {
        Action::Check => check(given.compile()?.1.program(), out)?,
        Action::Explain { names, json, live } => {
            explain(&live.or(&given)?.1, &names, json, out)?;
        }
        Action::Show { names, live } => match live.or(&given)? {
            (_, program) if names.is_empty() => list(&program, out)?,
            (rules, program) => source(&rules, &program, &names, out)?,
        },
        Action::Apply { cluster, options } => {
            crate::priority::yield_to_nodes();
            let mut client = cluster.patient_client()?;
            if let Some(version) = apply(&mut client, &given, &options, out)? {
                wait_for_start(&mut client, version)?;
            }
        }
        Action::Test { inputs, expect, zones } => {
            let (_, detector) = given.compile()?;
            return test(Options { zones, ..Options::new(detector) }, &inputs, &expect, out);
        }
    }
    Ok(ExitCode::SUCCESS)
}
