use std::process::ExitCode;

use seine_cluster::Request;

use crate::args::ClusterArgs;

/// End a source that will send no more, so that it stops holding time back
///
/// What it has sent stays accepted. If it is ingested again, frames that the other sources have
/// passed are refused as late.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  seine seal --dir cluster east.pcap")]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// The source's name, as `seine status` shows it
    source: String,
}

pub fn run(Args { cluster, source }: Args) -> anyhow::Result<ExitCode> {
    let mut client = cluster.client()?;
    let session = client.status()?.sources.iter().find(|it| it.name == source).map(|it| it.session);
    let index = client.make_change(Request::Seal { source: source.clone(), session })?;
    client.wait_until(|status| {
        let mut named = status.sources.iter().filter(|known| known.name == source);
        // An ingress that waited for the seal opens the source again at once.
        status.index >= index
            && named.any(|it| it.standing.is_sealed() || it.session > session.unwrap_or(index))
    })?;
    eprintln!("Sealed {source:?}.");
    Ok(ExitCode::SUCCESS)
}
