use std::process::ExitCode;

use anyhow::Context;
use seine_cluster::DrainUntil;
use seine_local::Local;
use seine_node::timers::SILENT_AFTER;
use seine_node::{Client, Patience};

use crate::args::ClusterArgs;
use crate::drain::{drain, guarded, running_build};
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
    if no_drain {
        return stop(&local, Ok(()));
    } else if !local.may_be_at_work(&local.of_other_builds()?)?
        || !running_build(&local, None)?.can_hold_time()?
    {
        return stop(&local, drain_for_a_stop(&local));
    }
    // Its nodes may be the last copy of the program that could start on undrained data.
    guarded(|interruption| {
        running_build(&local, None)?.drain(interruption).context(
            "nothing was stopped, since the cluster runs another build and cannot be drained \
             (see --no-drain)",
        )?;
        let code = stop(&local, Ok(()))?;
        eprintln!(
            "note: it ran another build. If you start that again, time stands until you run this \
             program's `seine drain --cancel --with THAT_PROGRAM`"
        );
        Ok(code)
    })
}

fn stop(local: &Local, drained: anyhow::Result<()>) -> anyhow::Result<ExitCode> {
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
    drain(client, DrainUntil::Lapse, SILENT_AFTER)
}
