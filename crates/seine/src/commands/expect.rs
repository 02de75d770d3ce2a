use std::process::ExitCode;

use seine_cluster::{Claim, Request};

use crate::args::ClusterArgs;

/// Hold time for a source that has yet to start, so that none of its frames is late
///
/// Saved alerts wait until an ingest of that name has sent its frames, or until it is sealed.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  seine expect --dir cluster west")]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// The name that its ingest will give the tap, file or pipe
    source: String,
}

pub fn run(Args { cluster, source }: Args) -> anyhow::Result<ExitCode> {
    let mut client = cluster.client()?;
    let known = client.status()?.sources.into_iter().find(|it| it.name == source);
    if known.as_ref().is_none_or(|it| it.standing.is_sealed()) {
        // A tap's ingress that still runs would make way for a file.
        let live = known.as_ref().is_some_and(|it| it.live);
        // An ingress that has opened it since must keep it.
        let after_session = Some(known.map_or(0, |it| it.opening));
        let sources = vec![Claim { name: source.clone(), live, after_session }];
        client.request(Request::Register { sources, writer: seine_node::driver::random() })?;
    }
    eprintln!("Time waits for {source:?}. If it will not come, end the wait with `seine seal`.");
    Ok(ExitCode::SUCCESS)
}
