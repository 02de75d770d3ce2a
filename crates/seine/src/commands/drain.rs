use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use seine_cluster::DrainUntil;

use crate::args::ClusterArgs;
use crate::drain::{self, OtherBuild, STALLS_AFTER, guarded};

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
    let own = || {
        let mut client = cluster.client()?;
        client
            .status()
            .context("if the cluster runs another build, name its program with --with")?;
        anyhow::Ok(client)
    };
    let other = |program| OtherBuild::open(program, &cluster.dir);
    match (with.as_deref(), cancel) {
        (Some(program), false) => guarded(|interruption| {
            let other = other(program)?;
            other.check_that_workers_would_follow()?;
            other.drain(interruption).map(drained)
        }),
        (Some(program), true) => other(program)?.cancel().map(cancelled),
        (None, false) => drain::drain(&mut own()?, DrainUntil::Upgrade, STALLS_AFTER).map(drained),
        (None, true) => drain::cancel(&mut own()?).map(cancelled),
    }
}

fn drained((): ()) -> ExitCode {
    eprintln!("Drained. Alerts wait until all keepers restart with the new build.");
    ExitCode::SUCCESS
}

fn cancelled((): ()) -> ExitCode {
    eprintln!("Time goes on.");
    ExitCode::SUCCESS
}
