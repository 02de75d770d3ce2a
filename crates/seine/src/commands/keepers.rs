use std::process::ExitCode;

use seine_cluster::status::Status;
use seine_cluster::{KeeperInfo, Request};
use seine_node::local::{self, Local};

use crate::args::ClusterArgs;
use crate::exit::usage;

/// Add and remove keepers while traffic runs
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start one more keeper in a cluster on this machine; elsewhere, `seine node` joins by itself
    Add {
        #[command(flatten)]
        cluster: ClusterArgs,
    },
    /// Rebuild a keeper's replicas on the others, whether it is up or gone for good
    Remove {
        #[command(flatten)]
        cluster: ClusterArgs,
        keeper: String,
    },
    /// Let a removed keeper hold replicas again
    Restore {
        #[command(flatten)]
        cluster: ClusterArgs,
        keeper: String,
    },
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    match args.action {
        Action::Add { cluster } => add(&cluster)?,
        Action::Remove { cluster, keeper } => remove(&cluster, keeper)?,
        Action::Restore { cluster, keeper } => {
            cluster.client()?.request(Request::Retire { keeper, retired: false })?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn add(cluster: &ClusterArgs) -> anyhow::Result<()> {
    let elsewhere = || {
        usage("make its folder with `seine grant keeper`, and start `seine node` on its machine")
    };
    let mut local = Local::open(&cluster.dir)?.ok_or_else(elsewhere)?;
    let mut client = cluster.patient_client()?;
    let name = format!("keeper-{}", client.status()?.keepers.len() + 1);
    let keeper = KeeperInfo { name: name.clone(), address: local::free_address().into() };
    local.access.seeds.push(keeper.address.clone());
    local.start(&[local.add_keeper(&keeper)?])?;
    local.share_seeds()?;
    client.wait_until(|status| status.keepers.iter().any(|keeper| keeper.name == name))?;
    println!("{name}");
    Ok(())
}

fn remove(cluster: &ClusterArgs, name: String) -> anyhow::Result<()> {
    let emptied = |status: &Status| {
        status.keepers.iter().any(|keeper| keeper.name == name && keeper.replicas == 0)
    };
    cluster
        .patient_client()?
        .change(Request::Retire { keeper: name.clone(), retired: true }, emptied)?;
    if let Some(local) = Local::open(&cluster.dir)? {
        local.remove(|node| node.name == name)?;
    }
    eprintln!("{name} holds nothing now.");
    Ok(())
}
