use std::path::PathBuf;
use std::process::ExitCode;

use seine_net::Role;

use crate::args::ClusterArgs;

const EXAMPLES: &str = "\
Examples:
  seine grant --dir harbor reader siem --out siem-access
  seine grant --dir harbor keeper k4 --out k4";

/// Make a folder that lets another node or client into the cluster, or renew its credential
///
/// A running process picks up a renewed credential.pem by itself.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// keeper, worker, ingress, operator, analyst, reader, archiver or historian
    role: Role,

    /// Who holds it. A keeper is known by this name
    name: String,

    /// The folder to write
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.cluster.access()?.grant(args.role, &args.name, &args.out)?;
    eprintln!("Wrote {}. Pass it as --dir.", args.out.display());
    Ok(ExitCode::SUCCESS)
}
