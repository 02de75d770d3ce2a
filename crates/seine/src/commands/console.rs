use std::process::ExitCode;

use seine_console::{DEFAULT_ADDRESS, Site};

use crate::args::{ClusterArgs, HttpArgs};

const EXAMPLES: &str = "\
Examples:
  seine console --dir reader-access
  seine console --dir reader-access --http 0.0.0.0:7480 --http-tls site.pem --http-tokens tokens";

/// Serve a cluster's console, alert API and metrics from this machine
///
/// Every keeper serves the same. This needs only a reader's folder, and outlives any one keeper.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    #[command(flatten)]
    http: HttpArgs,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    crate::logs::start()?;
    let access = args.cluster.access()?;
    let site = Site::reader(access.credential()?.name(), access);
    let server = args.http.bind(Some(DEFAULT_ADDRESS))?;
    eprintln!("Console: {}", server.url());
    server.serve(site)
}
