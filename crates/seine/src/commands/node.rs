use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;

use seine_cluster::{KeeperInfo, MemoryLimit};
use seine_console::{DEFAULT_ADDRESS, DEFAULT_WORKER_ADDRESS, Site};
use seine_local::{Local, Node, Roster};
use seine_net::Role;
use seine_node::{Access, run_keeper, run_worker};

use crate::args::{ClusterArgs, HttpArgs};
use crate::exit::{self, usage};
use crate::succession::follow_upgrade;

const EXAMPLES: &str = "\
Examples:
  seine node --dir k1 --data /var/lib/seine
  seine node --dir k4 --data /var/lib/seine --address 10.0.0.4:7400 --seed 10.0.0.1:7400
  seine node --dir worker --workers 8";

/// Run a keeper or a worker node in the foreground, as the credential in D says
///
/// It joins the cluster by itself. On SIGTERM a worker node first hands its shards over.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// A keeper to join through, besides those in D/cluster.json
    #[arg(long = "seed", value_name = "HOST:PORT")]
    seeds: Vec<String>,

    /// Keeper: the folder for its replicas
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,

    /// Keeper: where others reach it [default: as given to `seine init`]
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,

    /// Keeper: where it listens, such as 0.0.0.0:7400 [default: its address]
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,

    /// Worker node: its name in `seine status` [default: the host's name]
    #[arg(long)]
    name: Option<String>,

    /// Worker node: the most workers that it runs [default: one for each core]
    #[arg(long, value_name = "W")]
    workers: Option<NonZero<u32>>,

    /// The most memory that it uses, such as 16GiB [default: 80% of the machine's or its cgroup's]
    #[arg(long, value_name = "SIZE", value_parser = crate::args::memory)]
    memory: Option<u64>,

    /// The local cluster that lists this node
    #[arg(long, hide = true)]
    local: Option<PathBuf>,

    #[command(flatten)]
    http: HttpArgs,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    crate::logs::start()?;
    let stop = exit::stop_on_signal()?;
    let mut access = args.cluster.access()?;
    access.seeds.splice(..0, args.seeds.iter().map(|seed| seed.as_str().into()));
    let credential = access.credential()?;
    let memory = memory(args.memory, args.local.as_deref(), credential.role())?;
    crate::heap::fit_node(memory.bytes);
    match credential.role() {
        Role::Keeper => {
            let data = args.data.as_deref().ok_or_else(|| usage("a keeper needs --data FOLDER"))?;
            let me = keeper(&args, &access, credential.name())?;
            let listen = args.listen.clone().unwrap_or(me.address.to_string());
            let mut own = access.clone();
            own.seeds.insert(0, me.address.clone());
            let http = serve(&args, &me.name, DEFAULT_ADDRESS, Site::keeper(&me.name, own))?;
            enter(&args, &me.name, Role::Keeper, &me.address, &http)?;
            run_keeper(&access, me, &listen, data, memory, stop)?;
        }
        Role::Worker => {
            crate::heap::expect_random_reads(memory.bytes);
            let host = || rustix::system::uname().nodename().to_string_lossy().into_owned();
            let name = args.name.clone().unwrap_or_else(host);
            let cores = std::thread::available_parallelism()?.get() as u32;
            let http =
                serve(&args, &name, DEFAULT_WORKER_ADDRESS, Site::worker(&name, access.clone()))?;
            enter(&args, &name, Role::Worker, &http, &http)?;
            let capacity = args.workers.map_or(cores, NonZero::get);
            let machine = (capacity, args.local.is_none());
            run_worker(&access, name, machine, memory, stop).map_err(follow_upgrade)?;
        }
        role => {
            let advice =
                "a node needs a keeper's or a worker's folder, from `seine init` or `seine grant`";
            return Err(usage(format!("this credential has the role {role:?}; {advice}")));
        }
    }
    Ok(ExitCode::SUCCESS)
}

pub fn memory(
    given: Option<u64>,
    local: Option<&std::path::Path>,
    role: Role,
) -> anyhow::Result<MemoryLimit> {
    let local = local.map(Local::open).transpose()?.flatten();
    Ok(match (given, local) {
        (Some(bytes), _) => MemoryLimit { bytes, shared: false },
        (None, Some(local)) => local.memory(role)?,
        (None, None) => seine_node::memory::default_limit(role, None),
    })
}

fn keeper(args: &Args, access: &Access, name: &str) -> anyhow::Result<KeeperInfo> {
    let founder = access.charter()?.founders.into_iter().find(|founder| founder.name == name);
    let address =
        args.address.as_deref().map(Into::into).or(founder.map(|founder| founder.address));
    let address =
        address.ok_or_else(|| usage("a keeper that joins later needs --address HOST:PORT"))?;
    Ok(KeeperInfo { name: name.into(), address })
}

/// Returns the address. A local cluster's node keeps its last port, unless that has been taken.
fn serve(args: &Args, name: &str, usual: SocketAddr, site: Site) -> anyhow::Result<String> {
    let preferred = match &args.local {
        Some(dir) => {
            let listed = Roster::new(dir).nodes()?.into_iter().find(|node| node.name == name);
            let last = listed.and_then(|node| node.http.parse().ok());
            last.or_else(|| seine_local::free_address().parse().ok())
        }
        None => Some(usual),
    };
    let server = args.http.bind_for_node(preferred)?;
    let address = server.address();
    tracing::info!(url = server.url(), "serving HTTP");
    std::thread::Builder::new().name("http".into()).spawn(move || server.serve(site))?;
    Ok(address.to_string())
}

/// Keeps a local cluster's nodes.json true, whoever has started this node.
fn enter(args: &Args, name: &str, role: Role, address: &str, http: &str) -> anyhow::Result<()> {
    let Some(dir) = &args.local else { return Ok(()) };
    let (name, address, data_dir) =
        (name.into(), address.into(), args.data.clone().unwrap_or_default());
    let node = Node {
        name,
        role,
        pid: std::process::id(),
        build: seine_node::program::build().into(),
        address,
        http: http.into(),
        data_dir,
        command: std::env::args().collect(),
    };
    // The lock must last as long as the ports, or a successor would find them taken.
    std::mem::forget(Roster::new(dir).enter(node)?);
    Ok(())
}
