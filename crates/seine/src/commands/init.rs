use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use seine_cluster::{KeeperInfo, PoolSize, Shape};
use seine_net::Role;
use seine_rules::RuleSet;

use crate::args::{RuleArgs, ShapeArgs};
use crate::exit::usage;

const EXAMPLES: &str = "\
Examples:
  seine init --dir harbor --keeper k1=10.0.0.1:7400 --keeper k2=10.0.0.2:7400 --keeper k3=10.0.0.3:7400";

/// Make the identity and credentials of a cluster that runs across machines
///
/// D is then the operator's folder, and holds the key that signs credentials. D/access gets a
/// folder for each keeper, and one each for worker nodes, ingress and readers: copy it to the
/// machine, and pass it there as --dir. Then run `seine keepers found`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The folder to make
    #[arg(long, value_name = "D", env = "SEINE_DIR")]
    dir: PathBuf,

    /// One of the first keepers, with the address at which all others reach it
    #[arg(long = "keeper", value_name = "NAME=HOST:PORT", required = true, value_parser = keeper)]
    keepers: Vec<KeeperInfo>,

    /// How many workers to run, or MIN..MAX to follow the traffic [default: all that join]
    #[arg(long, value_name = "W")]
    workers: Option<PoolSize>,

    #[command(flatten)]
    rules: RuleArgs,

    #[command(flatten)]
    shape: ShapeArgs,
}

const SHARED_ROLES: [(Role, &str); 3] =
    [(Role::Worker, "worker"), (Role::Ingress, "ingress"), (Role::Reader, "reader")];

pub fn keeper(text: &str) -> Result<KeeperInfo, &'static str> {
    let (name, address) = text.split_once('=').ok_or("give NAME=HOST:PORT")?;
    address
        .rsplit_once(':')
        .and_then(|(_, port)| port.parse::<u16>().ok())
        .ok_or("the address needs a port")?;
    if name.is_empty() || !name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c)) {
        return Err("a name is made of letters, digits, - and _");
    }
    Ok(KeeperInfo { name: name.into(), address: address.into() })
}

pub fn run(Args { dir, keepers, workers, rules, shape }: Args) -> anyhow::Result<ExitCode> {
    create(&dir, &keepers, shape, rules.for_charter()?, workers)?;
    eprintln!("Then found the cluster, once:\n  seine keepers found --dir {}", dir.display());
    Ok(ExitCode::SUCCESS)
}

pub fn create(
    dir: &Path,
    keepers: &[KeeperInfo],
    mut shape: ShapeArgs,
    rules: RuleSet,
    workers: Option<PoolSize>,
) -> anyhow::Result<()> {
    // A cluster across machines is likely to grow, so it starts wider.
    let follows = shape.follows();
    shape.shards.get_or_insert(1_024);
    shape.journals.get_or_insert(keepers.len() as u16);
    shape.partitions.get_or_insert(Shape::partitions_for(keepers.len() as u16));
    let mut taken: BTreeSet<&str> = SHARED_ROLES.map(|(_, name)| name).into();
    if let Some(twice) =
        keepers.iter().flat_map(|k| [&*k.name, &*k.address]).find(|word| !taken.insert(word))
    {
        return Err(usage(format!(
            "`{twice}` is taken; each keeper needs its own name and address"
        )));
    }
    let mut charter = shape.charter(keepers.into(), rules, workers)?;
    charter.shape.follows = follows;
    let roles = keepers.iter().map(|keeper| (Role::Keeper, &*keeper.name));
    seine_node::found(dir, &charter, |access| {
        let grant = |(role, name)| access.grant(role, name, &dir.join("access").join(name));
        roles.chain(SHARED_ROLES).try_for_each(|holder| grant(holder).map(drop))
    })?;
    let access = dir.join("access");
    eprintln!("Copy each folder in {} to its machines, and start there:", access.display());
    eprintln!(
        "  seine node --dir {} --data DATA   (each keeper, with its own folder)",
        keepers[0].name
    );
    eprintln!("  seine node --dir worker");
    Ok(())
}
