use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use seine_archive::{Place, Retention, Service};
use seine_cluster::{ArchiverOptions, Request};
use seine_local::{Local, Node, Roster};
use seine_net::{Authority, Role};
use seine_node::{Access, Client, random, run_archiver};

use crate::archiving::Archiving;
use crate::args::{ClusterArgs, patience};
use crate::exit::{self, usage};
use crate::succession::follow_upgrade;

const EXAMPLES: &str = "\
Examples:
  seine archive --dir cluster --to /srv/flows --keep 14d --size 8TiB
  seine archive --dir archiver --to s3://flows/harbor --keep 7d --address 10.0.0.9:7410
  seine archive --dir cluster --off
  seine archive --dir cluster --on";

const PORT: u16 = 7410;
const LEAST_SIZE_BYTES: u64 = 1 << 20;

/// Run an archiver of the flow history in the foreground
///
/// The first one turns the history on, unless --off has ended it. All of a cluster's archivers must use one bucket or one shared folder.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// Where the records go: a folder, or s3://BUCKET/PREFIX with the usual AWS_ variables
    #[arg(long, value_name = "FOLDER|s3://…", required_unless_present_any = ["off", "on"])]
    to: Option<Place>,

    /// Delete records so long after they were stored, such as 7d
    #[arg(long, value_name = "DURATION", value_parser = keep, required_unless_present_any = ["off", "on"])]
    keep: Option<Duration>,

    /// Delete the oldest records beyond this size, such as 8TiB [default: no limit]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    size: Option<u64>,

    /// The most memory that it uses, such as 2GiB [default: 80% of the machine's or its cgroup's]
    #[arg(long, value_name = "SIZE", value_parser = crate::args::memory)]
    memory: Option<u64>,

    /// Where worker nodes and `seine flows` reach it [default: the host's name and port 7410, or a free port if the keepers are on loopback]
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,

    /// Where it listens [default: --address, or else 0.0.0.0:7410]
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,

    /// Its name in `seine status` [default: its address]
    #[arg(long)]
    name: Option<String>,

    /// Only turn the history off. Running archivers store the last records, and go on deleting old ones
    #[arg(long, conflicts_with_all = ["to", "keep", "size", "address", "listen", "name"])]
    off: bool,

    /// Only turn the history on again, after --off
    #[arg(long, conflicts_with_all = ["off", "to", "keep"])]
    on: bool,

    /// The local cluster that lists this node
    #[arg(long, hide = true)]
    local: Option<PathBuf>,
}

pub fn keep(text: &str) -> Result<Duration, String> {
    let (number, unit) = text.split_at(text.trim_end_matches(char::is_alphabetic).len());
    let units = [("s", 1), ("m", 60), ("h", 3_600), ("d", 86_400), ("w", 604_800)];
    let unit = units.into_iter().find(|it| it.0 == unit).map(|it| it.1);
    let seconds =
        unit.zip(number.parse::<u32>().ok()).and_then(|(unit, count)| count.checked_mul(unit));
    let seconds = seconds.filter(|it| *it > 0).ok_or("give a time such as 12h, 7d or 4w")?;
    Ok(Duration::from_secs(seconds.into()))
}

pub fn size(text: &str) -> Result<u64, String> {
    let bytes = text.parse().ok().map(|bytesize::ByteSize(bytes)| bytes);
    bytes
        .filter(|it| *it >= LEAST_SIZE_BYTES)
        .ok_or("give a size from 1MiB up, such as 500GB".into())
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (Some(place), Some(keep)) = (&args.to, args.keep) else {
        args.cluster.client()?.status()?;
        turn_history(&mut args.cluster.patient_client()?, args.on)?;
        match args.on {
            true => eprintln!("The flow history is on."),
            false => eprintln!("The flow history is off, until `seine archive --on`."),
        }
        return Ok(ExitCode::SUCCESS);
    };
    crate::logs::start()?;
    let access = own_access(&args)?;
    let (address, listen) = addresses(&args, &access);
    let name = args.name.clone().unwrap_or(address.clone());
    let memory_bytes =
        super::node::memory(args.memory, args.local.as_deref(), Role::Archiver)?.bytes;
    let retention = Retention { keep: keep.as_nanos() as u64, bytes: args.size };
    let archive = Archiving::open(place, retention, memory_bytes)?;
    enter(&args, &name, &address)?;
    // A wrong address must fail before the history is on.
    drop(
        std::net::TcpListener::bind(&listen)
            .map_err(|why| anyhow::anyhow!("cannot listen on {listen}: {why}"))?,
    );
    // `seine up` decides that for its own.
    if args.local.is_none() {
        let turned_on =
            Client::connect(&access, patience(None))?.make_change(Request::OfferHistory);
        turned_on.map_err(follow_upgrade)?;
    }
    let (seeds, place) = (access.seeds.clone(), place.to_string());
    let options = ArchiverOptions {
        name,
        address: address.into(),
        place,
        seeds,
        nonce: random(),
        memory_bytes,
    };
    let (service, stop) = (Service::new(archive.searcher()), exit::stop_on_signal()?);
    let (shelf, answer) = (|wake| archive.into_shelf(wake), move |it: &[u8]| service.answer(it));
    run_archiver(&access, (options, &listen), shelf, answer, stop).map_err(follow_upgrade)?;
    Ok(ExitCode::SUCCESS)
}

/// Returns once that holds. It may wait with other rules for a source that is away.
pub fn turn_history(client: &mut Client, is_on: bool) -> anyhow::Result<()> {
    client.make_change(if is_on { Request::History(true) } else { Request::EndHistory })?;
    let waiting = client.status()?.rules.waiting;
    waiting.map_or(Ok(()), |version| super::rules::wait_for_start(client, version))
}

fn own_access(args: &Args) -> anyhow::Result<Access> {
    let given = args.cluster.access()?;
    match given.credential()?.role() {
        Role::Archiver => Ok(given),
        Role::Operator if given.dir.join(Authority::FILE_NAME).exists() => {
            let local = Local::open(&given.dir)?.map(|local| local.access);
            Ok(seine_local::archiver_access(&local.unwrap_or(given))?)
        }
        role => Err(usage(format!(
            "this credential has the role {role}; make an archiver's folder with \
             `seine grant archiver NAME --out FOLDER`"
        ))),
    }
}

/// Where it is reached, and where it listens.
fn addresses(args: &Args, access: &Access) -> (String, String) {
    let is_loopback =
        |seed: &str| seed.parse().is_ok_and(|it: std::net::SocketAddr| it.ip().is_loopback());
    let is_local = args.listen.is_none() && access.seeds.iter().all(|seed| is_loopback(seed));
    let given = args.address.clone().or_else(|| is_local.then(seine_local::free_address));
    let listen = args.listen.clone().or(given.clone()).unwrap_or(format!("0.0.0.0:{PORT}"));
    let address = given.unwrap_or_else(|| match listen.parse::<std::net::SocketAddr>() {
        Ok(any) if any.ip().is_unspecified() => {
            format!("{}:{}", rustix::system::uname().nodename().to_string_lossy(), any.port())
        }
        _ => listen.clone(),
    });
    (address, listen)
}

/// Keeps a local cluster's nodes.json true, whoever has started this node.
fn enter(args: &Args, name: &str, address: &str) -> anyhow::Result<()> {
    let (Some(dir), Some(Place::Folder(data_dir))) = (&args.local, &args.to) else { return Ok(()) };
    let node = Node {
        name: name.into(),
        role: Role::Archiver,
        pid: std::process::id(),
        build: seine_node::program::build().into(),
        address: address.into(),
        http: String::new(),
        data_dir: data_dir.clone(),
        command: std::env::args().collect(),
    };
    std::mem::forget(Roster::new(dir).enter(node)?);
    Ok(())
}
