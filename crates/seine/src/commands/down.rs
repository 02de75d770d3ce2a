use std::process::ExitCode;

use seine_cluster::DrainUntil;
use seine_local::Local;
use seine_node::timers::SILENT_AFTER;
use seine_node::{Client, Patience};

use crate::args::ClusterArgs;
use crate::drain::drain;
use crate::exit::usage;

/// Stop the cluster on this machine. Its data stays, for `seine up`
///
/// It first saves all state at the horizon, so that any later build can go on from there.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  seine down --dir cluster")]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// Stop at once. The next start replays the journals, which only this build does exactly
    #[arg(long)]
    no_drain: bool,
}

pub fn run(Args { cluster, no_drain }: Args) -> anyhow::Result<ExitCode> {
    let elsewhere = || usage("this cluster runs on other machines; stop its nodes there");
    let local = Local::open(&cluster.dir)?.ok_or_else(elsewhere)?;
    let drained = if no_drain { Ok(()) } else { drain_for_a_stop(&local) };
    let stopped = local.down()?;
    if let Some(why) = drained.err().filter(|_| stopped > 0) {
        eprintln!("note: not drained ({why:#}), so start it with the build that it ran");
    }
    eprintln!("Nodes stopped: {stopped}.");
    Ok(ExitCode::SUCCESS)
}

fn drain_for_a_stop(local: &Local) -> anyhow::Result<()> {
    anyhow::ensure!(local.of_other_builds()?.is_empty(), "it runs another build");
    anyhow::ensure!(local.may_be_at_work(&local.running()?)?, "too few nodes run");
    let client = &mut Client::connect(&local.access, Patience::silent(SILENT_AFTER))?;
    drain(client, DrainUntil::Restart, SILENT_AFTER)
}
