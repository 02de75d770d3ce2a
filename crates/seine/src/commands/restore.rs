use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{bail, ensure};
use seine_backup::Backup;
use seine_cluster::{Charter, KeeperInfo, Request, Shape};
use seine_local::Local;
use seine_node::{Access, Client, Desk};

use super::up::{self, Pool, READY_WITHIN};
use super::{init, rules};
use crate::args::{compile, patience};
use crate::exit::usage;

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
    #[arg(long = "keeper", value_name = "NAME=HOST:PORT", value_parser = init::keeper, conflicts_with_all = ["keepers", "worker_nodes", "memory", "history"])]
    founders: Vec<KeeperInfo>,

    #[command(flatten)]
    pool: Pool,
}

pub fn run(Args { from, dir, founders, mut pool }: Args) -> anyhow::Result<ExitCode> {
    let backup = Backup::open(&from)?;
    let saved = &backup.contents;
    // A backup holds no archiver.
    let mut rules = seine_rules::RuleSet { history: false, ..saved.rules.clone() };
    if pool.rules.given() {
        rules = rules::propose(&rules, pool.rules.load()?, &pool.rules, &Default::default())?.new;
        compile(&rules)?;
    }
    if Access::exists(&dir) {
        check_resumes(&dir, &backup, &founders, &pool)?;
    } else {
        pool.shape.shards.get_or_insert(saved.shape.shards);
        let (backup, starts_at) = (Some(backup.id()), backup.ends_at);
        pool.shape.saved = Some(Shape { backup, starts_at, ..saved.shape.clone() }.into());
        pool.rules = Default::default();
        if founders.is_empty() {
            pool.keepers.get_or_insert(pool.shape.replicas.unwrap_or(saved.shape.replicas).into());
            pool.create_with(&dir, rules)?;
        } else {
            init::create(&dir, &founders, pool.shape.clone(), rules, pool.workers.take())?;
        }
    }
    let (access, local) = (Access::open(&dir)?, Local::open(&dir)?);
    let local = local.map(|local| Local { is_restoring: true, ..local });
    let patience = || patience(local.as_ref().map(|_| READY_WITHIN));
    let mut client = Client::connect(&access, patience())?;
    match &local {
        Some(local) => {
            pool.bring_up(local)?;
        }
        None => {
            if !client.survey_founders()?.has_data() {
                ensure!(
                    !access.may_have_been_founded(),
                    "this restore has been founded before, and keepers that are away may have its \
                     data; start those, or restore to a new --dir"
                );
                client.found(true, || false)?;
            }
            access.note_founded()?;
            pool.apply_rules(&mut client)?;
            pool.workers.map(|size| client.request(Request::Scale(size))).transpose()?;
        }
    }
    backup.restore(&mut Desk::connect(&access, patience())?)?;
    let (count, end) = (saved.alerts.clone().count(), saved.alerts.end);
    let status = client.wait_until(|status| status.alerts >= end)?;
    eprintln!("Restored. Alerts: {count}. New ones start at offset {end}.");
    if let starts_at @ 1.. = access.charter()?.shape.starts_at {
        eprintln!(
            "Frames from before {} are refused as late. Ingest such captures into a cluster from \
             `seine up` or `seine init`.",
            seine_detect::eve_timestamp(starts_at)
        );
    }
    local.iter().try_for_each(|local| up::announce(local, &status))?;
    Ok(ExitCode::SUCCESS)
}

/// Refuses a folder of any other cluster, and the flags that come too late for this one.
fn check_resumes(
    dir: &Path,
    backup: &Backup,
    founders: &[KeeperInfo],
    pool: &Pool,
) -> anyhow::Result<()> {
    let is_resumed = |charter: &Charter| charter.shape.backup == Some(backup.id());
    let Some(charter) = Access::open(dir)?.charter().ok().filter(is_resumed) else {
        let advice = "a restore makes a new one, so choose another folder";
        bail!("{} already holds a cluster; {advice}", dir.display());
    };
    let are_same = founders.len() == charter.founders.len()
        && charter.founders.iter().all(|it| founders.contains(it));
    let mut flags = Vec::from_iter((!founders.is_empty() && !are_same).then(|| "--keeper".into()));
    match Local::open(dir)? {
        Some(local) if flags.is_empty() => pool.check_against(&local)?,
        Some(_) => {}
        None => {
            flags.extend(pool.shape.against(&charter.shape)?);
            flags.extend(pool.keepers.map(|_| "--keepers".into()));
            flags.extend(pool.worker_nodes.map(|_| "--worker-nodes".into()));
            flags.extend(pool.memory.map(|_| "--memory".into()));
        }
    }
    if flags.is_empty() {
        return Ok(());
    }
    Err(usage(format!(
        "this restore has begun, and has made its cluster with another {}; leave that out, or give a new --dir",
        flags.join(" and ")
    )))
}
