use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use seine_cluster::DrainUntil;

use crate::args::ClusterArgs;
use crate::drain::{self, OtherBuild, STALLS_AFTER};

const EXAMPLES: &str = "\
Examples:
  seine drain --dir harbor --with /usr/lib/seine/earlier
  seine drain --dir harbor --cancel";

/// Hold time and save all state, before the keepers are restarted with another build
///
/// The new build then replays nothing that the old one has reported. Taps lose no frame, but all
/// alerts wait until the switch. On one machine, `seine upgrade` does this itself.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// The program of the build that the cluster runs, if that is not this one
    #[arg(long, value_name = "PROGRAM")]
    with: Option<PathBuf>,

    /// Call the switch off, and let time go on
    #[arg(long)]
    cancel: bool,
}

pub fn run(Args { cluster, with, cancel }: Args) -> anyhow::Result<ExitCode> {
    let other = with.as_deref().map(|program| OtherBuild { program, dir: &cluster.dir });
    let own = || {
        let mut client = cluster.client()?;
        client
            .status()
            .context("if the cluster runs another build, name its program with --with")?;
        anyhow::Ok(client)
    };
    match (other, cancel) {
        (Some(other), false) => other.drain()?,
        (Some(other), true) => other.cancel()?,
        (None, false) => drain::drain(&mut own()?, DrainUntil::Upgrade, STALLS_AFTER)?,
        (None, true) => drain::cancel(&mut own()?)?,
    }
    match cancel {
        true => eprintln!("Time goes on."),
        false => eprintln!("Drained. Alerts wait until all keepers restart with the new build."),
    }
    Ok(ExitCode::SUCCESS)
}
