use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Context;
use seine_local::Local;
use seine_node::{Client, program};

use super::up::READY_WITHIN;
use crate::args::{ClusterArgs, patience};
use crate::drain::{guarded, running_build};
use crate::exit::usage;

/// Switch a cluster on this machine to this program's build, all nodes at once
///
/// It first checks that this build can read the cluster's data, and changes nothing otherwise.
/// It then drains the cluster, as `seine drain` does. Live ingress spools through the switch: send
/// it SIGHUP beforehand, so that its successor is capturing. docs/upgrading.md has the steps, also
/// for a cluster across machines.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  seine upgrade --dir cluster")]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// The program of the build that the cluster runs [default: that of a running node]
    #[arg(long, value_name = "PROGRAM")]
    with: Option<PathBuf>,

    /// Switch a cluster that was not or cannot be drained. Verdicts of its last half minute may be lost
    #[arg(long, conflicts_with = "with")]
    no_drain: bool,
}

pub fn run(Args { cluster, with, no_drain }: Args) -> anyhow::Result<ExitCode> {
    let elsewhere = "this cluster runs on other machines; install the new build on all of them, \
                     reload each ingress, run `seine drain`, and then restart all keepers at once";
    let mut local = Local::open(&cluster.dir)?.ok_or_else(|| usage(elsewhere))?;
    local.skips_drain |= no_drain;
    match no_drain {
        true => guarded(|_| switch_after(&local, || Ok(()))),
        false => switch(&local, with.as_deref()),
    }
}

pub fn switch(local: &Local, with: Option<&Path>) -> anyhow::Result<ExitCode> {
    guarded(|interruption| {
        switch_after(local, || {
            // They may be what an interrupted upgrade has left, after its drain.
            if !local.may_be_at_work(&local.of_other_builds()?)? {
                return Ok(local.check_drained()?);
            }
            running_build(local, with).and_then(|it| it.drain(interruption)).context(
                "nothing was stopped, since the cluster cannot be drained (see --with and --no-drain)",
            )
        })
    })
}

fn switch_after(
    local: &Local,
    drain: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<ExitCode> {
    let (began, replaced) = (Instant::now(), local.of_other_builds()?.len());
    local.check_upgrade()?;
    drain()?;
    let status =
        local.upgrade(&mut Client::connect(&local.access, patience(Some(READY_WITHIN)))?)?;
    super::up::warn(local, &status)?;
    let (build, seconds) = (program::build(), began.elapsed().as_secs_f64());
    eprintln!("Ready after {seconds:.1} s, with build {build}. Nodes replaced: {replaced}.");
    Ok(ExitCode::SUCCESS)
}
