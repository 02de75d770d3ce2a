use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use seine_backup::Backup;
use seine_cluster::{Charter, KeeperInfo, Shape};
use seine_local::Local;
use seine_node::{Access, Client, Desk};

use super::init;
use super::up::{self, Pool, READY_WITHIN};
use crate::args::patience;

const EXAMPLES: &str = "\
Examples:
  seine restore --from backups/2027-01-04 --dir restored
  seine restore --from backups/2027-01-04 --dir harbor --keeper k1=10.0.0.1:7400 --keeper k2=10.0.0.2:7400 --keeper k3=10.0.0.3:7400";

/// Make a new cluster that starts with a backup
///
/// It starts the cluster on this machine, as `up` does. With --keeper it makes the folders as `init`
/// does, and waits until you have started the keepers. If it is interrupted, run it again.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The folder that `seine backup` wrote
    #[arg(long, value_name = "FOLDER")]
    from: PathBuf,

    /// The folder to make
    #[arg(long, value_name = "NEW", env = "SEINE_DIR")]
    dir: PathBuf,

    /// One of the first keepers of a cluster across machines
    #[arg(long = "keeper", value_name = "NAME=HOST:PORT", value_parser = init::keeper, conflicts_with_all = ["keepers", "worker_nodes", "memory"])]
    founders: Vec<KeeperInfo>,

    #[command(flatten)]
    pool: Pool,
}

pub fn run(Args { from, dir, founders, mut pool }: Args) -> anyhow::Result<ExitCode> {
    let backup = Backup::open(&from)?;
    let saved = &backup.contents;
    pool.shape.shards.get_or_insert(saved.shape.shards);
    pool.shape.saved = Some(Shape { backup: Some(backup.id()), ..saved.shape.clone() }.into());
    if Access::exists(&dir) {
        let is_resumed = |charter: Charter| charter.shape.backup == Some(backup.id());
        ensure!(
            Access::open(&dir)?.charter().is_ok_and(is_resumed),
            "{} already holds a cluster; a restore makes a new one, so choose another folder",
            dir.display()
        );
    } else if founders.is_empty() {
        pool.keepers.get_or_insert(pool.shape.replicas.unwrap_or(saved.shape.replicas).into());
        pool.create_with(&dir, saved.rules.clone())?;
    } else {
        init::create(&dir, &founders, pool.shape.clone(), saved.rules.clone(), pool.workers)?;
    }
    let (access, local) = (Access::open(&dir)?, Local::open(&dir)?);
    let patience = || patience(local.as_ref().map(|_| READY_WITHIN));
    let mut client = Client::connect(&access, patience())?;
    match &local {
        Some(local) => drop(pool.bring_up(local)?),
        None => pool.apply_rules(&mut client)?,
    }
    backup.restore(&mut Desk::connect(&access, patience())?)?;
    let (count, end) = (saved.alerts.clone().count(), saved.alerts.end);
    let status = client.wait_until(|status| status.alerts >= end)?;
    eprintln!("Restored. Alerts: {count}. New ones start at offset {end}.");
    local.iter().try_for_each(|local| up::announce(local, &status))?;
    Ok(ExitCode::SUCCESS)
}
