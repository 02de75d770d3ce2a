use std::process::ExitCode;

use seine_cluster::Request;
use seine_node::Client;

use crate::args::ClusterArgs;

/// End a source that will send no more, so that it stops holding time back
///
/// What it has sent stays accepted. If it is ingested again, frames that the other sources have
/// passed are refused as late.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  seine seal --dir cluster east.pcap\n  seine seal --dir cluster east --silent"
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// The source's name, as `seine status` shows it
    source: String,

    /// Give up only the tap's silent ingresses, with any frames that only they hold
    #[arg(long)]
    silent: bool,
}

pub fn run(Args { cluster, source, silent }: Args) -> anyhow::Result<ExitCode> {
    let mut client = cluster.client()?;
    if silent {
        return give_up_silent(&mut client, source);
    }
    // No session has this number. It is committed after any request for one that is on its way.
    let asked = client.make_change(Request::Seal { source: source.clone(), session: Some(0) })?;
    let status = client.wait_until(|status| status.index >= asked)?;
    let session = status.sources.iter().find(|it| it.name == source).map(|it| it.opening);
    let index = client.make_change(Request::Seal { source: source.clone(), session })?;
    client.wait_until(|status| {
        let mut named = status.sources.iter().filter(|known| known.name == source);
        // An ingress that waited for the seal opens the source again at once.
        status.index >= index
            && named.any(|it| it.standing.is_sealed() || it.opening > session.unwrap_or(index))
    })?;
    eprintln!("Sealed {source:?}.");
    Ok(ExitCode::SUCCESS)
}

fn give_up_silent(client: &mut Client, source: String) -> anyhow::Result<ExitCode> {
    let named = client.status()?.sources.into_iter().find(|it| it.name == source);
    anyhow::ensure!(
        named.as_ref().is_none_or(|it| it.live),
        "{source:?} is no live tap; end it without --silent"
    );
    let streams = named.map(|it| it.silent_streams).unwrap_or_default();
    let index =
        client.make_change(Request::GiveUp { source: source.clone(), streams: streams.clone() })?;
    client.wait_until(|status| {
        let mut named = status.sources.iter().filter(|it| it.name == source);
        status.index >= index && !named.any(|it| it.streams.iter().any(|it| streams.contains(it)))
    })?;
    match streams.len() {
        0 => eprintln!("{source:?} has no silent ingress."),
        1 => eprintln!("Gave up the silent ingress of {source:?}."),
        count => eprintln!("Gave up {count} silent ingresses of {source:?}."),
    }
    Ok(ExitCode::SUCCESS)
}
