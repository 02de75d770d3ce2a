use std::path::PathBuf;
use std::process::ExitCode;

use crate::args::{ANSWER_WITHIN, ClusterArgs, patience};

const EXAMPLES: &str = "\
Examples:
  seine backup --dir cluster --to backups/2027-01-04";

/// Save a running cluster's alerts, incidents, marks, silences, rules, lists and settings
///
/// Traffic goes on meanwhile. The files are not encrypted, and hold no credential.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// A new or empty folder
    #[arg(long, value_name = "FOLDER")]
    to: PathBuf,
}

pub fn run(Args { cluster, to }: Args) -> anyhow::Result<ExitCode> {
    let saved = seine_backup::save(&cluster.access()?, &to, || patience(Some(ANSWER_WITHIN)))?;
    eprintln!("Saved in {}. Alerts: {}.", to.display(), saved.alerts.count());
    Ok(ExitCode::SUCCESS)
}
