use std::process::ExitCode;

use seine_cluster::{Request, Retention};

use crate::args::{ClusterArgs, settings};

const EXAMPLES: &str = "\
Examples:
  seine reshape --dir cluster --tune leave_source_after_ms=600000
  seine reshape --dir cluster --tune leave_source_after_ms=off
  seine reshape --dir cluster --retain-alerts 10000000";

/// Change a running cluster's settings, and return when they are in force
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
#[command(group = clap::ArgGroup::new("changes").required(true).multiple(true))]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// Change a size or an interval; docs/operations.md lists them
    #[arg(long, value_name = "NAME=NUMBER", group = "changes")]
    tune: Vec<String>,

    /// Let the log drop all but this many of the newest alerts, or keep `all`
    #[arg(long, value_name = "ALERTS", group = "changes")]
    retain_alerts: Option<Retention>,
}

pub fn run(Args { cluster, tune, retain_alerts }: Args) -> anyhow::Result<ExitCode> {
    let request = Request::Tune { settings: settings(&tune)?, retain_alerts };
    let mut client = cluster.client()?;
    let before = client.status()?;
    let after =
        client.change(request, |status| status.groups.iter().all(|it| it.leader.is_some()))?;
    let [before, after] = [before, after].map(|status| {
        let settings = status.tuning.settings().into_iter().map(|(name, it)| (name, it, "off"));
        let all = settings.chain([("retain_alerts".into(), status.retain_alerts, "all")]);
        Vec::from_iter(
            all.map(|(name, it, none)| (name, it.map_or(none.into(), |it| it.to_string()))),
        )
    });
    for ((name, old), (_, new)) in before.iter().zip(&after).filter(|(old, new)| old != new) {
        eprintln!("{name} is now {new}, and was {old}.");
    }
    if before == after {
        eprintln!("The cluster has those settings already.");
    }
    Ok(ExitCode::SUCCESS)
}
