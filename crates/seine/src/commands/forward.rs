use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use seine_forward::{EveFile, forward};
use seine_node::Patience;
use signal_hook::consts::SIGHUP;

use crate::args::{ANSWER_WITHIN, ClusterArgs};
use crate::succession::follow_upgrade;

const EXAMPLES: &str = "\
Examples:
  seine forward --dir reader-access --to /var/log/seine/eve.json
  seine forward --dir cluster --to eve.json --once";

/// Keep a file of EVE JSON lines complete and free of repeats, for a log shipper
///
/// It can be killed at any moment, and goes on where the file ends. It notices log rotation by
/// itself, by rename or by copytruncate. Only a rename shows a shipper no line twice.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// The file to keep
    #[arg(long, value_name = "FILE")]
    to: PathBuf,

    /// The log offset at which to begin, the first time [default: 0]
    #[arg(long, value_name = "OFFSET")]
    from: Option<u64>,

    /// Stop when the file holds every alert saved so far
    #[arg(long)]
    once: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    crate::logs::start()?;
    // Rotation scripts send this out of habit. Other signals may end it: no moment is unsafe.
    signal_hook::flag::register(SIGHUP, Arc::<AtomicBool>::default())?;
    let access = args.cluster.access()?;
    let patience = || {
        let limit = args.once.then_some(ANSWER_WITHIN);
        Patience::new(limit, |why| tracing::warn!(why, "waiting for the cluster"))
    };
    forward(&access, &mut EveFile::open(&args.to, args.from)?, !args.once, patience)
        .map_err(follow_upgrade)?;
    Ok(ExitCode::SUCCESS)
}
