use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use seine_cluster::status::Status;
use seine_cluster::{Charter, PoolSize, Shape};
use seine_local::Local;
use seine_net::Role;
use seine_node::{Access, Client, Desk};
use seine_rules::RuleSet;

use super::rules;
use crate::args::{ClusterArgs, RuleArgs, ShapeArgs, patience};
use crate::exit::usage;

const EXAMPLES: &str = "\
Examples:
  seine up --dir cluster
  seine up --dir cluster --workers 20 --worker-nodes 4
  seine up --dir cluster --history 7d
  seine up --dir cluster --workers 20..200 --set address_scan.threshold=100";

pub const READY_WITHIN: Duration = Duration::from_secs(180);
const RESHAPABLE: [&str; 4] = ["--tune", "--retain-alerts", "--journals", "--partitions"];
const DEFAULT_WORKERS: u32 = 4;
const DEFAULT_WORKERS_PER_NODE: u32 = 8;

/// Start a cluster on this machine, or bring one back with its data
///
/// Each node is its own process, listed in D/nodes.json, with its log in D/logs.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    #[command(flatten)]
    pool: Pool,
}

#[derive(Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct Pool {
    /// How many workers to run, or MIN..MAX to follow the traffic [default: 4]
    #[arg(long, value_name = "W")]
    pub workers: Option<PoolSize>,

    /// How many processes share those workers [default: 2, or one for every 8 workers]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=4_096))]
    pub worker_nodes: Option<u32>,

    /// How many processes hold the replicated data [default: 3]
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u16).range(1..=256))]
    pub keepers: Option<u16>,

    /// The most memory that each node uses, such as 2GiB [default: they share 85% of the machine's]
    #[arg(long, value_name = "SIZE", value_parser = crate::args::memory)]
    pub memory: Option<u64>,

    /// Keep the flow history in D/history for so long, such as 7d, or turn it `off` [default: as it is, and at first off]
    #[arg(long, value_name = "DURATION", value_parser = history)]
    pub history: Option<History>,

    /// Delete the oldest of it beyond this size, such as 100GiB [default: as it is, and at first a tenth of its disk]
    #[arg(long, value_name = "SIZE", value_parser = super::archive::size, requires = "history")]
    pub history_size: Option<u64>,

    #[command(flatten)]
    pub rules: RuleArgs,

    #[command(flatten)]
    pub shape: ShapeArgs,
}

#[derive(Clone, Copy)]
pub enum History {
    Off,
    For(Duration),
}

fn history(text: &str) -> Result<History, String> {
    if text == "off" { Ok(History::Off) } else { super::archive::keep(text).map(History::For) }
}

pub fn run(Args { cluster: ClusterArgs { dir }, pool }: Args) -> anyhow::Result<ExitCode> {
    let local = if Access::exists(&dir) {
        let local = Local::open(&dir)?
            .ok_or_else(|| usage("this cluster runs on other machines; use `seine node`"))?;
        pool.check_against(&local)?;
        local
    } else {
        pool.create(&dir)?
    };
    if local.access.may_have_been_founded() && local.is_empty()? {
        eprintln!(
            "note: the data folders of all keepers are empty, so the cluster is founded anew"
        );
    }
    let status = pool.bring_up(&local)?;
    if local.access.charter()?.shape.backup.is_some() {
        // It is denied until the restore has finished.
        Desk::connect(&local.access, patience(Some(READY_WITHIN)))?.silences()?;
    }
    announce(&local, &status).map(|()| ExitCode::SUCCESS)
}

pub fn warn(local: &Local, status: &Status) -> anyhow::Result<()> {
    crate::drain::warn_if_undrained(status);
    if let Some(why) = local.archiver_failure()? {
        eprintln!("warning: no flow history is stored, since {why}");
    }
    Ok(())
}

pub fn announce(local: &Local, status: &Status) -> anyhow::Result<()> {
    warn(local, status)?;
    let (workers, nodes) = (status.workers, status.worker_nodes.len());
    let keepers = status.keepers.iter().filter(|keeper| !keeper.retired).count();
    eprintln!("Ready. Workers: {workers}. Worker nodes: {nodes}. Keepers: {keepers}.");
    if let Some(url) = local.roster.console_url()? {
        eprintln!("Console: {url}");
    }
    Ok(())
}

impl Pool {
    pub fn create(&self, dir: &Path) -> anyhow::Result<Local> {
        self.create_with(dir, self.rules.for_charter()?)
    }

    pub fn create_with(&self, dir: &Path, rules: RuleSet) -> anyhow::Result<Local> {
        let default = DEFAULT_WORKERS.max(self.worker_nodes.unwrap_or(0));
        let size = self.workers.unwrap_or(PoolSize { min: default, max: default });
        let workers = size.min;
        let nodes = self
            .worker_nodes
            .unwrap_or(workers.div_ceil(DEFAULT_WORKERS_PER_NODE).max(workers.min(2)));
        // A node beyond the number of workers is a spare.
        let sizes: Vec<_> =
            (0..nodes).map(|node| ((workers + nodes - 1 - node) / nodes).max(1)).collect();
        let per_node =
            if self.worker_nodes.is_some() { sizes[0] } else { DEFAULT_WORKERS_PER_NODE };
        let keepers = self.keepers.unwrap_or(self.shape.replicas.unwrap_or(3).into());
        let charter = self.shape.charter(seine_local::founders(keepers), rules, Some(size))?;
        Ok(Local::create(dir, &charter, &sizes, per_node)?)
    }

    /// Refuses what only a new cluster can have. The flags that made this one always pass, and so do
    /// those that `reshape` has given it.
    pub fn check_against(&self, local: &Local) -> anyhow::Result<()> {
        let Charter { shape, founders, .. } = local.access.charter()?;
        let mut flags = self.shape.against(&shape)?;
        let keepers = local.roster.nodes()?.iter().filter(|node| node.role == Role::Keeper).count();
        let is_other = |asked: u16| ![founders.len(), keepers].contains(&asked.into());
        flags.extend(self.keepers.is_some_and(is_other).then_some("--keepers".into()));
        let is_reshapable = |flag: &String| RESHAPABLE.iter().any(|it| flag.starts_with(it));
        if !flags.is_empty() && flags.iter().all(is_reshapable) {
            let was_down = local.roster.console_url()?.is_none();
            let status =
                local.up(&mut Client::connect(&local.access, patience(Some(READY_WITHIN)))?)?;
            let Status { journals, partitions, retain_alerts, tuning, .. } = status;
            let present = Shape { journals, partitions, retain_alerts, tuning, ..shape };
            let still_other = self.shape.against(&present)?;
            flags.retain(|flag| still_other.contains(flag));
            if was_down && !flags.is_empty() {
                local.down()?;
            }
        }
        if !flags.is_empty() {
            return Err(usage(format!(
                "the cluster exists, and was made with another {}; leave that out, or give a new \
                 --dir. Its nodes change with `seine scale` and `seine keepers`, and its settings \
                 with `seine reshape`",
                flags.join(" and ")
            )));
        } else if self.worker_nodes.is_some() {
            eprintln!("note: the cluster exists, so only `seine scale` changes its worker nodes");
        }
        Ok(())
    }

    /// The flags that made a cluster change nothing, even if the built-in rules have changed since.
    pub fn apply_rules(&self, client: &mut Client) -> anyhow::Result<()> {
        if !self.rules.given() {
            return Ok(());
        }
        let (held, loaded, mut given) =
            (client.newest_rules()?.1, self.rules.load()?, self.rules.clone());
        let forms = [loaded.files.clone(), loaded.clone().with_long_lists_apart().files];
        given.rules.take_if(|_| forms.contains(&held.renewed_files()));
        if given.rules.is_some() || given.given() && held.settings != loaded.settings {
            rules::apply(client, &given, &Default::default(), &mut std::io::stderr())?;
        }
        Ok(())
    }

    /// Starts what is not running, with the rules and workers asked for.
    pub fn bring_up(&self, local: &Local) -> anyhow::Result<Status> {
        if self.rules.rules.is_some() {
            crate::args::compile(&self.rules.load()?)?;
        }
        self.memory.map(|bytes| local.set_memory(bytes)).transpose()?;
        let mut client = Client::connect(&local.access, patience(Some(READY_WITHIN)))?;
        let status = local.up(&mut client)?;
        self.apply_rules(&mut client)?;
        match self.history {
            Some(History::For(keep)) => local.keep_history(&mut client, keep, self.history_size)?,
            Some(History::Off) => {
                super::archive::turn_history(&mut client, false)?;
                local.end_history(&mut client)?;
                let folder = local.access.dir.join("history");
                if folder.exists() {
                    let folder = folder.display();
                    eprintln!("note: the stored records stay in {folder}, until you delete that");
                }
            }
            None => {}
        }
        match self
            .workers
            .filter(|size| status.pool_size != Some(*size) || status.workers < size.min)
        {
            Some(size) => Ok(local.scale(&mut client, size)?),
            None => Ok(status),
        }
    }
}
