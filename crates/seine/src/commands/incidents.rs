use std::io::{self, Write};
use std::process::ExitCode;

use seine_cluster::read_hosts;
use seine_console::{
    Period, SearchError, ShownIncident, When, as_actor, decide, handling, read_severity,
};
use seine_incidents::{Decision, Id, Incident, Selection};
use seine_model::{Hosts, Way};
use seine_rules::Networks;

use crate::args::{ANSWER_WITHIN, ClusterArgs, patience};
use crate::exit::usage;
use crate::output::{print_json, print_table};

const EXAMPLES: &str = "\
Examples:
  seine incidents --dir cluster --since 8h --top 20
  seine incidents --dir cluster --direction outbound --json
  seine incidents --dir cluster --ours --unhandled
  seine incidents handle --dir cluster 5f0c9d2e7a41b386 --why T-4411";

/// List incidents, one for each actor, the heaviest first
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,

    #[command(flatten)]
    cluster: Option<ClusterArgs>,

    /// Only those last seen at or after this packet time, such as 2027-01-04T06:00:00Z or 8h
    #[arg(long, value_name = "TIME")]
    since: Option<When>,

    /// Only inbound, outbound, internal or transit ones
    #[arg(long, value_name = "WAY")]
    direction: Option<Way>,

    /// Only those of this address, prefix or subscriber
    #[arg(long, value_name = "PREFIX", value_parser = read_hosts)]
    client: Option<Hosts>,

    /// Only those of this severity or a worse one; 1 is the worst
    #[arg(long, value_name = "N", value_parser = read_severity)]
    severity: Option<u8>,

    /// Only hosts in your networks, whether they attack or were broken into
    #[arg(long)]
    ours: bool,

    /// Leave out the handled ones
    #[arg(long)]
    unhandled: bool,

    /// Only so many
    #[arg(long, value_name = "N")]
    top: Option<usize>,

    /// Print a JSON list, not a table
    #[arg(long)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Mark an incident as handled, until it gets worse
    Handle {
        #[command(flatten)]
        chosen: Chosen,
        /// A reason or a ticket, which is kept with your name and the time
        #[arg(long, value_name = "TEXT")]
        why: Option<String>,
    },
    /// Take that mark back
    Reopen(Chosen),
}

#[derive(clap::Args)]
struct Chosen {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// As `seine incidents` lists it
    id: Id,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (cluster, decision) = match args.action {
        None => return list(args),
        Some(Action::Handle { chosen: Chosen { cluster, id }, why }) => {
            let user = ["SUDO_USER", "USER"].iter().find_map(|name| std::env::var(name).ok());
            let decision = handling(&cluster.access()?, user, id, &why.unwrap_or_default());
            (cluster, decision.map_err(refusal)?)
        }
        Some(Action::Reopen(Chosen { cluster, id })) => (cluster, Decision::Reopen(id)),
    };
    decide(&mut cluster.desk()?, decision).map_err(refusal)?;
    Ok(ExitCode::SUCCESS)
}

pub fn refusal(error: SearchError) -> anyhow::Error {
    match error {
        SearchError::Cluster(error) => error.into(),
        wrong => usage(wrong),
    }
}

fn list(args: Args) -> anyhow::Result<ExitCode> {
    let Args { client, direction, severity, top, .. } = args;
    let cluster = args.cluster.ok_or_else(|| usage("give the cluster's folder with --dir"))?;
    let present = cluster.client()?.status()?.saved_ns;
    let source = as_actor(client, &cluster.access()?, patience(Some(ANSWER_WITHIN)))?;
    let (since, _) = Period { since: args.since, until: None }.ends(present);
    let (handled, ours) = (args.unhandled.then_some(false), args.ours.then_some(true));
    let selection = Selection {
        source,
        since,
        direction,
        severity,
        handled,
        ours,
        top,
        ..Selection::default()
    };
    let listing = cluster.desk()?.incidents(selection, present)?;
    if args.ours && listing.total == 0 && !Networks::are_given(&cluster.client()?.newest_rules()?.1)
    {
        eprintln!("note: no host is yours until `seine rules apply --network NAME=PREFIX` says so");
    }
    if args.json {
        print_as_json(listing.incidents)?;
        return Ok(ExitCode::SUCCESS);
    }
    let count = listing.incidents.len();
    let heading = [
        "id",
        "source",
        "direction",
        "severity",
        "attempts",
        "alerts",
        "first seen (UTC)",
        "last seen",
        "state",
        "rules",
    ];
    print_table(heading, listing.incidents.into_iter().map(ShownIncident::from).map(row))?;
    writeln!(io::stderr(), "{count} of {} incidents.", listing.total)?;
    Ok(ExitCode::SUCCESS)
}

pub fn print_as_json(mut incidents: Vec<Incident>) -> io::Result<()> {
    incidents.sort_by_key(Incident::rank);
    print_json(&Vec::from_iter(incidents.into_iter().map(ShownIncident::from)))
}

/// A silence must name a target with its outer blanks.
pub fn with_visible_ends(target: String) -> String {
    if target.trim() == target { target } else { format!("'{target}'") }
}

fn row(it: ShownIncident) -> [String; 10] {
    let ports = it.client_ports.map(|ports| format!(":{ports}"));
    let target = it.target.map(|target| format!(", on {}", with_visible_ends(target)));
    let zone = it.zone.map(|zone| format!(" in zone {zone}"));
    let note = it.handled_by.zip(it.handled_at).map(|(by, at)| {
        let why = it.handled_why.map(|why| format!(": {why}")).unwrap_or_default();
        format!("  [handled by {by} at {}{why}]", at[..19].replace('T', " "))
    });
    let states = [
        (it.broken_into, "broken-into"),
        (it.maybe_broken_into, "unproved-break-in"),
        (it.active, "active"),
        (!it.active, "quiet"),
        (it.handled, "handled"),
        (it.returned, "returned"),
        (it.provisional, "provisional"),
    ];
    [
        it.id,
        [Some(it.source), ports, target, zone].into_iter().flatten().collect(),
        it.direction.map_or("-", Way::name).into(),
        it.severity.to_string(),
        it.attempts.to_string(),
        it.alerts.to_string(),
        it.first_seen[..19].replace('T', " "),
        it.last_seen[..19].replace('T', " "),
        Vec::from_iter(states.iter().filter(|state| state.0).map(|state| state.1)).join(","),
        it.rules.join(",") + &note.unwrap_or_default(),
    ]
}
