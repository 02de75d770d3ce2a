use std::collections::BTreeMap;
use std::process::ExitCode;

use seine_cluster::status::Status;
use seine_cluster::{GroupCount, Request, Retention, Tier};
use seine_node::Desk;

use crate::args::{ClusterArgs, patience, settings};
use crate::config::{self, Scope};

const EXAMPLES: &str = "\
Examples:
  seine reshape --dir cluster --journals 8 --partitions 6
  seine reshape --dir cluster --tune leave_source_after_ms=600000
  seine reshape --dir cluster --tune leave_source_after_ms=off
  seine reshape --dir cluster --retain-alerts 10000000";

/// Change a running cluster's shape or settings, and return when that is done
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
#[command(group = clap::ArgGroup::new("changes").required(true).multiple(true))]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// The number of groups that hold packets, or `auto` to follow the keepers and taps
    #[arg(long, value_name = "N", group = "changes")]
    journals: Option<GroupCount>,

    /// The number of groups that hold shared rule state, or `auto` to follow the keepers
    #[arg(long, value_name = "N", group = "changes")]
    partitions: Option<GroupCount>,

    /// Change a size or an interval; docs/operations.md lists them
    #[arg(long, value_name = "NAME=NUMBER", group = "changes")]
    tune: Vec<String>,

    /// Let the log drop all but this many of the newest alerts, or keep `all`
    #[arg(long, value_name = "ALERTS", group = "changes")]
    retain_alerts: Option<Retention>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { cluster, journals, partitions, tune, mut retain_alerts } = args;
    let counts = Tier::ALL.into_iter().zip([journals, partitions]);
    let counts = BTreeMap::from_iter(counts.filter_map(|(tier, count)| Some((tier, count?))));
    let settings = settings(&tune)?;
    let mut client = cluster.patient_client()?;
    let before = client.status()?;
    let mut after = before.clone();
    let others = [
        ("journals", journals.is_some()),
        ("partitions", partitions.is_some()),
        ("tune", !tune.is_empty()),
    ];
    let names_another = others.iter().any(|&(it, is_set)| is_set && config::scope_of(it).is_none());
    if names_another && retain_alerts.take_if(|it| drops_unasked(*it, &before)).is_some() {
        eprintln!(
            "The retention stays, since the config's would drop saved alerts. To lower it, give \
             --retain-alerts."
        );
    }
    // First, so that a refusal changes nothing.
    if !counts.is_empty() {
        let mut told = Vec::new();
        after = client.change(Request::Reshape(counts.clone()), |status| {
            let own = status.reshapes.iter().filter(|it| counts.contains_key(&it.tier));
            let known = std::mem::replace(&mut told, own.copied().collect());
            told.iter().filter(|it| !known.contains(it)).for_each(|it| eprintln!("Changing {it}."));
            told.is_empty()
        })?;
    }
    if !settings.is_empty() || retain_alerts.is_some() {
        let request = Request::Tune { settings, retain_alerts };
        after =
            client.change(request, |status| status.groups.iter().all(|it| it.leader.is_some()))?;
    }
    if retain_alerts.is_some() {
        Desk::connect(client.access(), patience(None))?.follow_retention()?;
    }
    let [old, new] = [&before, &after].map(shown);
    for ((name, old), (_, new)) in old.iter().zip(&new).filter(|(old, new)| old != new) {
        eprintln!("{name} is now {new}, and was {old}.");
    }
    if counts.iter().any(|(tier, count)| after.group_count(*tier) != *count) {
        anyhow::bail!("someone else has asked for another shape meanwhile");
    } else if old == new {
        eprintln!("The cluster has those settings already.");
    }
    Ok(ExitCode::SUCCESS)
}

/// The file may be older than a flag that raised the retention, and dropped alerts never come back.
fn drops_unasked(Retention(most): Retention, status: &Status) -> bool {
    let (Some(most), Some(scope)) = (most, config::scope_of("retain-alerts")) else { return false };
    let is_lower = status.retain_alerts.is_none_or(|present| most < present);
    is_lower && (scope == Scope::EveryCommand || most < status.alerts)
}

/// The name and the value of all that this command changes.
fn shown(status: &Status) -> Vec<(String, String)> {
    let text = |value: Option<u64>, none: &str| value.map_or(none.into(), |it| it.to_string());
    let count = |tier| text(status.group_count(tier).0.map(u64::from), "auto");
    let settings = status.tuning.settings().into_iter().map(|(name, it)| (name, text(it, "off")));
    (settings.chain([("retain_alerts".into(), text(status.retain_alerts, "all"))]))
        .chain(Tier::ALL.map(|tier| (tier.to_string(), count(tier))))
        .collect()
}
