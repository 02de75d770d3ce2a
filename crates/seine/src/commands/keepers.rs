use std::cell::Cell;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{bail, ensure};
use seine_cluster::status::Status;
use seine_cluster::{KeeperInfo, Request, Survey};
use seine_local::Local;
use seine_net::Role;
use seine_node::timers::ELECTED_WITHIN;
use seine_node::{Client, describe_keepers, mark_restored};

use crate::args::{ClusterArgs, patience};
use crate::exit::usage;

const EXAMPLES: &str = "\
Examples:
  seine keepers found --dir harbor
  seine keepers add --dir cluster
  seine keepers remove --dir cluster keeper-1
  seine keepers wait --dir harbor && ssh k2 systemctl restart seine-keeper
  seine keepers presume-lost --dir harbor k3";

/// Found a cluster, or add, remove and wait for keepers while traffic runs
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Found a new cluster across machines, once its first keepers have started
    ///
    /// An empty keeper founds nothing by itself, since its disk may only have been lost. If any
    /// keeper has data, this command changes nothing.
    Found {
        #[command(flatten)]
        cluster: ClusterArgs,
        /// Give up the data of an earlier founding, and start over on keepers that are all empty
        #[arg(long)]
        again: bool,
    },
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
    /// Let a removed keeper hold replicas again, and start it if the cluster is on this machine
    Restore {
        #[command(flatten)]
        cluster: ClusterArgs,
        keeper: String,
    },
    /// Return once every replica is up and has caught up, so that any one keeper may be stopped
    Wait {
        #[command(flatten)]
        cluster: ClusterArgs,
    },
    /// Note in data folders that they were put back from a copy, so that no keeper undoes that
    MarkRestored {
        /// The data folders of keepers on this machine that have not been started since
        #[arg(value_name = "DATA", required = true)]
        folders: Vec<PathBuf>,
    },
    /// Last resort: let restarted keepers go on without dead ones that they wait for
    ///
    /// After a reboot a keeper cannot tell an intact disk from an old one, so it waits until others
    /// vouch for it. With three replicas it needs both of the others. This command vouches in their
    /// place. It works without a quorum, and only with an operator's credential.
    PresumeLost {
        #[command(flatten)]
        cluster: ClusterArgs,
        /// The keepers that cannot be started
        #[arg(value_name = "KEEPER", required = true)]
        keepers: Vec<String>,
        /// Confirm that no keeper that is up has come back with an empty, old or damaged disk
        #[arg(long)]
        disks_are_intact: bool,
    },
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    match args.action {
        Action::Found { cluster, again } => found(&cluster, again)?,
        Action::Add { cluster } => add(&cluster)?,
        Action::Remove { cluster, keeper } => remove(&cluster, keeper)?,
        Action::Restore { cluster, keeper } => restore(&cluster, &keeper)?,
        Action::Wait { cluster } => wait(&cluster)?,
        Action::MarkRestored { folders } => mark(&folders)?,
        Action::PresumeLost { cluster, keepers, disks_are_intact } => {
            presume_lost(&cluster, &keepers, disks_are_intact)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn found(cluster: &ClusterArgs, again: bool) -> anyhow::Result<()> {
    let access = cluster.access()?;
    ensure!(access.credential()?.role() == Role::Operator, "only an operator may found a cluster");
    let mut client = Client::connect(&access, patience(None))?;
    let mut survey = client.survey_founders()?;
    let is_second = access.may_have_been_founded();
    if is_second && !survey.has_data() {
        // Keepers that joined later call the first ones, which then say so.
        survey = client.survey()?;
    }
    if survey.has_data() {
        let keepers = describe_keepers(&survey);
        ensure!(!again, "to start over, stop all keepers and empty their data folders\n{keepers}");
        access.note_founded()?;
        eprintln!("The cluster has been founded already. Nothing changed.");
        return Ok(());
    }
    ensure!(
        again || !is_second,
        "the first keepers are empty, but the cluster may have been founded before. Start the \
         keepers that have its data, and it goes on. If there are none, or to give that data up, \
         add --again"
    );
    client.found(false, || false)?;
    eprintln!("The cluster is founded.");
    Ok(())
}

fn wait(cluster: &ClusterArgs) -> anyhow::Result<()> {
    Client::connect(&cluster.access()?, patience(None))?.survey_until(&[], Survey::is_whole)?;
    eprintln!("Every replica has caught up.");
    Ok(())
}

fn mark(folders: &[PathBuf]) -> anyhow::Result<()> {
    let mut has_marked = false;
    for folder in folders {
        let is_marked = mark_restored(folder)?;
        let outcome = if is_marked { "is marked as restored" } else { "holds no keeper's data" };
        eprintln!("{} {outcome}.", folder.display());
        has_marked |= is_marked;
    }
    ensure!(has_marked, "nothing was marked; put the copies back first");
    Ok(())
}

fn add(cluster: &ClusterArgs) -> anyhow::Result<()> {
    let elsewhere = || {
        usage("make its folder with `seine grant keeper`, and start `seine node` on its machine")
    };
    let local = Local::open(&cluster.dir)?.ok_or_else(elsewhere)?;
    let mut client = cluster.patient_client()?;
    let names = (client.status()?.keepers.len() + 1..).map(|number| format!("keeper-{number}"));
    // A restored cluster has forgotten the keepers that came later, whose data may still be there.
    let names = names.filter(|name| !cluster.dir.join("data").join(name).exists());
    start(local, &mut client, names)?.inspect(|keeper| println!("{}", keeper.name));
    Ok(())
}

fn start(
    mut local: Local,
    client: &mut Client,
    names: impl IntoIterator<Item = String>,
) -> anyhow::Result<Option<KeeperInfo>> {
    let Some(keeper) = local.start_keeper(names)? else { return Ok(None) };
    client.wait_until(|status| status.keepers.iter().any(|it| *it.address == *keeper.address))?;
    Ok(Some(keeper))
}

fn restore(cluster: &ClusterArgs, name: &str) -> anyhow::Result<()> {
    let mut client = cluster.patient_client()?;
    client.request(Request::Retire { keeper: name.into(), retired: false })?;
    // `remove` has stopped it, and taken it off the roster.
    if let Some(local) = Local::open(&cluster.dir)?
        && local.access.dir.join("data").join(name).exists()
    {
        start(local, &mut client, [name.into()])?;
    }
    eprintln!("{name} may hold replicas again.");
    Ok(())
}

fn remove(cluster: &ClusterArgs, name: String) -> anyhow::Result<()> {
    let emptied = |status: &Status| {
        status.keepers.iter().any(|keeper| keeper.name == name && keeper.replicas == 0)
    };
    let (mut client, began) = (cluster.patient_client()?, Instant::now());
    let is_clear = |status: &Status| missing_spares(status, &name).is_empty();
    let status =
        client.wait_until(|status| is_clear(status) || began.elapsed() > ELECTED_WITHIN)?;
    let ensure_spares = |status: &Status| {
        let down = missing_spares(status, &name).join(", ");
        ensure!(
            down.is_empty(),
            "no keeper is up to take its replicas; start {down} or another first"
        );
        Ok(())
    };
    ensure_spares(&status)?;
    let was_retired = status.keepers.iter().any(|keeper| keeper.name == name && keeper.retired);
    // One that has just died still holds replicas, and shows only once they are rebuilt.
    let clear_at = Cell::new(Instant::now());
    let is_over = |status: &Status| {
        clear_at.set(if is_clear(status) { Instant::now() } else { clear_at.get() });
        emptied(status) || clear_at.get().elapsed() > ELECTED_WITHIN
    };
    let status = client.change(Request::Retire { keeper: name.clone(), retired: true }, is_over)?;
    if !emptied(&status) {
        client.request(Request::Retire { keeper: name.clone(), retired: was_retired })?;
        return ensure_spares(&status);
    }
    if let Some(local) = Local::open(&cluster.dir)? {
        local.remove(|node| node.name == name)?;
    }
    eprintln!("{name} holds nothing now.");
    Ok(())
}

/// The keepers that are down and hold nothing, if too few would be left without them.
fn missing_spares<'a>(status: &'a Status, leaving: &str) -> Vec<&'a str> {
    let others = status.keepers.iter().filter(|keeper| keeper.name != leaving && !keeper.retired);
    let (left, gone): (Vec<_>, Vec<_>) = others.partition(|it| it.up || it.replicas > 0);
    let replicas = status.groups.iter().map(|group| group.members.len()).min().unwrap_or(0);
    gone.into_iter().filter(|_| left.len() < replicas).map(|keeper| &*keeper.name).collect()
}

fn presume_lost(cluster: &ClusterArgs, lost: &[String], confirmed: bool) -> anyhow::Result<()> {
    let mut client = cluster.client()?;
    let survey = client.survey()?;
    ensure!(!survey.keepers.is_empty(), "no keeper can be reached; start those that are left");
    let keepers = describe_keepers(&survey);
    for name in lost {
        let keeper = survey.keepers.iter().find(|keeper| keeper.name == *name);
        let unknown = || usage(format!("no keeper named {name:?} holds replicas\n{keepers}"));
        ensure!(!keeper.ok_or_else(unknown)?.up, "{name} is up, so it is not lost\n{keepers}");
    }
    let short = survey.groups_without_majority.join(", ");
    ensure!(short.is_empty(), "{short} would still have no majority of their keepers\n{keepers}");
    let waits = |survey: &Survey| lost.iter().any(|name| survey.awaited().contains(&**name));
    let names = lost.join(", ");
    for keeper in survey.keepers.iter().filter(|keeper| keeper.in_doubt) {
        let (name, other) = (&keeper.name, keeper.waiting_for.iter().find(|it| !lost.contains(it)));
        if let Some(other) = other.filter(|_| waits(&survey)) {
            bail!("{name} would still wait for {other}; start that, or name it too\n{keepers}");
        }
    }
    if !waits(&survey) {
        eprintln!("No keeper waits for {names}. Nothing changed.");
        return Ok(());
    } else if !confirmed {
        return Err(usage(format!(
            "this is a last resort. If a keeper that waits has come back with an empty, old or \
             damaged disk, what only it and {names} held is lost, saved alerts included. With \
             intact disks nothing is lost.\nTo go on, add --disks-are-intact"
        )));
    }
    client.patience.limit = None;
    client.survey_until(lost, |survey| {
        let up = || survey.keepers.iter().filter(|keeper| keeper.up);
        up().next().is_some()
            && up().all(|keeper| !keeper.in_doubt && keeper.groups_not_ready.is_empty())
    })?;
    eprintln!("The cluster goes on without {names}, and with less slack. Add a keeper now.");
    Ok(())
}
