use std::path::PathBuf;
use std::process::ExitCode;

use indicatif::HumanCount;
use seine_lists::ListVersion;
use seine_node::Client;
use seine_rules::RuleSet;

use super::rules::wait_for_start;
use crate::args::{self, ClusterArgs, ListFile};
use crate::exit::usage;
use crate::output::{print_json, print_table};

const EXAMPLES: &str = "\
Examples:
  seine lists load --dir cluster threats feed.txt
  seine lists load --dir cluster scanners export.csv --column src_ip
  seine rules apply --dir cluster --set all.ignore_clients=@scanners
  seine lists show --dir cluster";

const SHOWN_DIGITS: usize = 12;

/// Load lists of addresses and domains, such as a feed of threats, for rules to search
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Replace a list at one packet time, and return when it is in force
    Load {
        #[command(flatten)]
        cluster: ClusterArgs,

        /// Rules read it as @NAME. The built-in rule listed_contact reads `threats`
        #[arg(value_parser = ListFile::name)]
        name: String,

        /// Plain text, a hosts file, CSV or Zeek's intel format; - is standard input
        file: PathBuf,

        /// The column with the entries, by its name or its number from 1, where that is unclear
        #[arg(long)]
        column: Option<String>,
    },
    /// Print each list's size and hash, and the rules that read it
    #[command(alias = "list")]
    Show {
        #[command(flatten)]
        cluster: ClusterArgs,

        /// Print a JSON list, not a table
        #[arg(long)]
        json: bool,
    },
    /// Drop a list, so that rules find nothing in it
    Remove {
        #[command(flatten)]
        cluster: ClusterArgs,

        /// As `seine lists show` prints it
        #[arg(value_parser = ListFile::name)]
        name: String,
    },
}

#[derive(serde::Serialize)]
struct Shown {
    name: String,
    prefixes: u32,
    domains: u32,
    /// Empty if it is not loaded.
    hash: String,
    rules: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    match args.action {
        Action::Load { cluster, name, file, column } => {
            crate::priority::yield_to_nodes();
            let mut client = cluster.patient_client()?;
            let file = ListFile { name, column, path: file };
            let (name, list) = file.read_to_replace(|| {
                let present = client.newest_rules()?.1.lists.remove(&file.name);
                Ok(present.map(|it| client.list(&it.hash)).transpose()?.flatten())
            })?;
            let [prefixes, domains] = [list.prefixes, list.domains].map(|it| HumanCount(it.into()));
            let rules = replace(&mut client, &name, Some(list))?;
            eprintln!(
                "The list {name} is in force. Addresses and prefixes: {prefixes}. Domains: {domains}."
            );
            if !args::program(&rules)?.list_readers().contains_key(&name) {
                let advice = match rules.has_earlier_builtin() {
                    true => "; `seine rules apply` with no flag renews the built-in ones",
                    false => "",
                };
                eprintln!("note: no rule reads @{name} yet{advice}");
            }
        }
        Action::Remove { cluster, name } => {
            let mut client = cluster.patient_client()?;
            if !client.newest_rules()?.1.lists.contains_key(&name) {
                return Err(usage(format!("the cluster has no list `{name}`")));
            }
            replace(&mut client, &name, None)?;
        }
        Action::Show { cluster, json } => show(cluster.client()?.newest_rules()?.1, json)?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Returns the new rules. Jobs that load other lists at the same moment all get through.
pub(super) fn replace(
    client: &mut Client,
    name: &str,
    list: Option<ListVersion>,
) -> anyhow::Result<RuleSet> {
    loop {
        let (version, mut rules) = client.newest_rules()?;
        let before = args::program(&rules)?;
        rules.lists.remove(name);
        rules.lists.extend(list.clone().map(|list| (name.into(), list)));
        rules.check_list_sizes().map_err(usage)?;
        let after = args::program(&rules)?;
        if let Some(rule) = after.rule_that_lists_empty(&before) {
            return Err(usage(format!(
                "this would empty the counts of `{rule}`, which an earlier release laid out by its lists; run `seine rules apply` once"
            )));
        }
        match client.amend_rules(version, &rules) {
            Err(seine_node::Error::Denied(_)) if client.newest_rules()?.0 != version => {}
            applied => return wait_for_start(client, applied?).map(|()| rules),
        }
    }
}

fn show(mut rules: RuleSet, json: bool) -> anyhow::Result<()> {
    let mut readers = args::program(&rules)?.list_readers().clone();
    readers.keys().for_each(|name| _ = rules.lists.entry(name.clone()).or_default());
    let lists =
        rules.lists.into_iter().map(|(name, ListVersion { prefixes, domains, hash, .. })| {
            let rules = readers.remove(&name).into_iter().flatten().collect();
            Shown { name, prefixes, domains, hash, rules }
        });
    if json {
        return Ok(print_json(&Vec::from_iter(lists))?);
    }
    let rows = lists.map(|Shown { name, prefixes, domains, hash, rules }| {
        let hash = hash.get(..SHOWN_DIGITS).unwrap_or("not loaded").into();
        [name, prefixes.to_string(), domains.to_string(), hash, rules.join(",")]
    });
    Ok(print_table(["NAME", "PREFIXES", "DOMAINS", "HASH", "RULES"], rows)?)
}
