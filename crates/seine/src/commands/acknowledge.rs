use std::process::ExitCode;

use seine_cluster::Request;
use seine_cluster::status::ProblemKind::{
    AlertsLost, SkippedMalformed, UpgradeUndrained, WorkerNodeDown,
};

use crate::args::ClusterArgs;

/// Stop listing the problems that only an operator can close
///
/// These are worker nodes that are gone for good, malformed data that was skipped, lost alerts, and
/// an upgrade with no drain. Each is listed again if it happens again. Every other problem goes
/// when its cause does.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  seine acknowledge --dir cluster")]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(Args { cluster }: Args) -> anyhow::Result<ExitCode> {
    let mut client = cluster.client()?;
    let mut status = client.status()?;
    client.change(Request::Acknowledge(status.skipped), |_| true)?;
    status.named_problems.retain(|problem| {
        matches!(problem.kind, AlertsLost | SkippedMalformed | UpgradeUndrained | WorkerNodeDown)
    });
    for problem in &status.named_problems {
        eprintln!("Acknowledged {} of {:?}.", problem.kind.name(), problem.subject);
    }
    if status.named_problems.is_empty() {
        eprintln!("There is nothing to acknowledge.");
    }
    Ok(ExitCode::SUCCESS)
}
