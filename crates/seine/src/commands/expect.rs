use std::process::ExitCode;

use seine_cluster::status::{Source, Standing};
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
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    source: String,
}

pub fn run(Args { cluster, source }: Args) -> anyhow::Result<ExitCode> {
    let mut client = cluster.client()?;
    let known = client.status()?.sources.into_iter().find(|it| it.name == source);
    let known = known.unwrap_or(Source { standing: Standing::Ended, ..Source::default() });
    if known.standing == Standing::Open && !known.expected {
        eprintln!("Time waits for {source:?} until its present ingest ends.");
        return Ok(ExitCode::SUCCESS);
    } else if !known.expected {
        // A tap's ingress that still runs would make way for a file, and one that has opened the
        // source since must keep it.
        let claim =
            Claim { name: source.clone(), live: known.live, after_session: Some(known.opening) };
        let (writer, accepted) = (seine_node::driver::random(), known.accepted);
        client.request(Request::Expect { claim, writer, accepted })?;
    }
    eprintln!("Time waits for {source:?}. If it will not come, end the wait with `seine seal`.");
    Ok(ExitCode::SUCCESS)
}
