use std::io::{self, Write};
use std::process::ExitCode;

use seine_cluster::read_hosts;
use seine_console::{NewSilence, ShownSilence, read_duration};
use seine_incidents::{Decision, Id};
use seine_model::{Hosts, Time};

use super::incidents::refusal;
use crate::args::{ANSWER_WITHIN, ClusterArgs, patience};
use crate::exit::usage;
use crate::output::{print_json, print_table};

const EXAMPLES: &str = "\
Examples:
  seine silence add --dir cluster --rule address_scan --client 198.51.100.7 --for 24h --why 'audit T-4411'
  seine silence list --dir cluster
  seine silence remove --dir cluster 8d1f40c2b97e6a35";

/// Leave some alerts out of incidents and the block list for a time. They stay in the log
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Silence the alerts that pass each of --rule, --target, --client and --server, and print the silence's id
    Add(Box<Add>),
    /// List the silences in force
    List {
        #[command(flatten)]
        cluster: ClusterArgs,

        /// Print a JSON list, not a table
        #[arg(long)]
        json: bool,
    },
    /// End a silence now
    Remove {
        #[command(flatten)]
        cluster: ClusterArgs,

        /// As `seine silence list` shows it
        id: Id,
    },
}

#[derive(clap::Args)]
struct Add {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// Only this rule
    #[arg(long, value_name = "NAME")]
    rule: Option<String>,

    /// Only that rule's incident of a crowd with this target, as `seine incidents` shows it
    #[arg(long, value_name = "TEXT", requires = "rule")]
    target: Option<String>,

    /// Only this address, prefix or subscriber, such as 192.0.2.50:4096-4607
    #[arg(long, value_name = "PREFIX", value_parser = read_hosts)]
    client: Option<Hosts>,

    /// Only what goes to this address or prefix
    #[arg(long, value_name = "PREFIX", value_parser = read_hosts)]
    server: Option<Hosts>,

    /// How long it lasts, such as 30m, 8h or 7d
    #[arg(long = "for", value_name = "DURATION", value_parser = read_duration)]
    lasts: Time,

    /// The reason, for whoever finds it later
    #[arg(long, value_name = "TEXT")]
    why: String,
}

pub fn run(Args { action }: Args) -> anyhow::Result<ExitCode> {
    match action {
        Action::Add(new) => add(*new)?,
        Action::Remove { cluster, id } => {
            cluster.desk()?.decide(Decision::Unsilence(id))?.map_err(usage)?
        }
        Action::List { cluster, json } => {
            let all = cluster.desk()?.silences()?.into_iter().map(ShownSilence::from);
            match json {
                true => print_json(&Vec::from_iter(all))?,
                false => print_table(
                    ["id", "expires (UTC)", "rule", "client", "server", "why"],
                    all.map(row),
                )?,
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn add(Add { cluster, rule, target, client, server, lasts, why }: Add) -> anyhow::Result<()> {
    let new = NewSilence { rule, target, client, server, lasts, why };
    let patience = || patience(Some(ANSWER_WITHIN));
    let id = new.add(&cluster.access()?, &mut cluster.desk()?, patience).map_err(refusal)?;
    Ok(writeln!(io::stdout(), "{id}")?)
}

fn row(silence: ShownSilence) -> [String; 6] {
    let ShownSilence { id, rule, target, client, server, expires, why, .. } = silence;
    let [rule, client, server] = [rule, client, server].map(|it| it.unwrap_or("any".into()));
    let target = target.map(super::incidents::with_visible_ends);
    let rule = target.map(|target| format!("{rule} on {target}")).unwrap_or(rule);
    [id, expires[..19].replace('T', " "), rule, client, server, why]
}
