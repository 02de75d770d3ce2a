use std::process::ExitCode;
use std::time::Duration;

use seine_cluster::status::Status;
use seine_cluster::{PoolSize, Request};
use seine_node::local::{self, Local};
use seine_node::{Access, Client, Patience};

use crate::args::{ClusterArgs, RuleArgs, ShapeArgs};
use crate::exit::usage;

const EXAMPLES: &str = "\
Examples:
  seine up --dir cluster
  seine up --dir cluster --workers 20 --worker-nodes 4
  seine up --dir cluster --workers 20..200 --set address_scan.threshold=100";

const READY_WITHIN: Duration = Duration::from_secs(180);
const DEFAULT_WORKERS: PoolSize = PoolSize { min: 4, max: 4 };
const DEFAULT_WORKERS_PER_NODE: u32 = 8;

/// Start a cluster on this machine, or bring one back with its data
///
/// Each node is its own process, listed in D/nodes.json, with its log in D/logs.
#[derive(Clone, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    pub cluster: ClusterArgs,

    /// How many workers to run, or MIN..MAX to follow the traffic [default: 4]
    #[arg(long, value_name = "W")]
    pub workers: Option<PoolSize>,

    /// How many processes share those workers [default: 2, or one for every 8 workers]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=4_096))]
    pub worker_nodes: Option<u32>,

    /// How many processes hold the replicated data [default: 3]
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u16).range(1..=256))]
    pub keepers: Option<u16>,

    #[command(flatten)]
    pub rules: RuleArgs,

    #[command(flatten)]
    pub shape: ShapeArgs,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (_, status) = start(&args)?;
    let (workers, nodes, keepers) =
        (status.workers, status.worker_nodes.len(), status.keepers.len());
    eprintln!("Ready. Workers: {workers}. Worker nodes: {nodes}. Keepers: {keepers}.");
    Ok(ExitCode::SUCCESS)
}

pub fn start(args: &Args) -> anyhow::Result<(Local, Status)> {
    let dir = &args.cluster.dir;
    let (rules, _) = args.rules.compile()?;
    let existed = Access::exists(dir);
    let local = match existed {
        true => Local::open(dir)?
            .ok_or_else(|| usage("this cluster runs on other machines; use `seine node`"))?,
        false => create(args, rules.clone())?,
    };
    if existed && args.shape.given() {
        eprintln!("note: the cluster exists, and keeps the shape that it was made with");
    }
    let mut client = Client::connect(&local.access, Patience::silent(READY_WITHIN))?;
    let mut status = local.up(&mut client)?;
    if existed && args.rules.given() {
        client.request(Request::SetRules(rules))?;
    }
    if let Some(size) =
        args.workers.filter(|size| status.pool_size != Some(*size) || status.workers < size.min)
    {
        status = local.scale(&mut client, size)?;
    }
    Ok((local, status))
}

fn create(args: &Args, rules: seine_rules::RuleSet) -> anyhow::Result<Local> {
    let nodes_alone = args.worker_nodes.filter(|&nodes| nodes > DEFAULT_WORKERS.min);
    let size = args
        .workers
        .or(nodes_alone.map(|n| PoolSize { min: n, max: n }))
        .unwrap_or(DEFAULT_WORKERS);
    let workers = size.min;
    let nodes =
        args.worker_nodes.unwrap_or(workers.div_ceil(DEFAULT_WORKERS_PER_NODE).max(workers.min(2)));
    // A node beyond the number of workers is a spare.
    let sizes: Vec<_> = (0..nodes)
        .map(|node| (workers + nodes - 1 - node) / nodes)
        .map(|size| size.max(1))
        .collect();
    let per_node = if args.worker_nodes.is_some() { sizes[0] } else { DEFAULT_WORKERS_PER_NODE };
    let keepers = args.keepers.unwrap_or(args.shape.replicas.unwrap_or(3).into());
    let charter = args.shape.charter(local::founders(keepers), rules, Some(size))?;
    Ok(Local::create(&args.cluster.dir, &charter, &sizes, per_node)?)
}
