mod text;

use std::io::{self, Write};
use std::process::ExitCode;

use seine_cluster::status::ProblemKind;
use seine_node::timers::SILENT_AFTER;
use seine_node::{Client, Error, Patience, describe_keepers};

pub use self::text::time;
use crate::args::ClusterArgs;

/// Say whether the detector keeps up and, if not, what holds it back
///
/// Without a quorum it says which keepers are up and whom each waits for, and exits with 1.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  seine status --dir cluster\n  seine status --dir cluster --json"
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// Print everything, as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let out = &mut io::stdout().lock();
    let mut client = Client::connect(&args.cluster.access()?, Patience::silent(SILENT_AFTER))?;
    match client.status() {
        Ok(status) if args.json => writeln!(out, "{}", serde_json::to_string(&status)?)?,
        Ok(status) => {
            text::print(&status, out)?;
            if status.groups.iter().any(|group| group.leader.is_none()) {
                writeln!(out, "\n{}", describe_keepers(&client.survey()?))?;
            }
        }
        Err(error @ Error::Unreachable(_)) => {
            let problem = format!("{error}.\nNothing is accepted or saved without a quorum");
            if args.json {
                let status = serde_json::json!({
                    "keeping_up": false,
                    "problems": [problem],
                    "named_problems": [ProblemKind::NoLeader.of("control", &problem)],
                    "keepers": client.survey()?.keepers,
                });
                writeln!(out, "{status}")?;
            } else {
                writeln!(out, "Not keeping up: {problem}.")?;
            }
            return Ok(ExitCode::FAILURE);
        }
        Err(error) => return Err(error.into()),
    }
    Ok(ExitCode::SUCCESS)
}
