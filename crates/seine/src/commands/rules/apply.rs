//! Changes the rules of a running cluster.

use std::io::Write;

use seine_cluster::status::{Standing, Status};
use seine_node::Client;
use seine_rules::{Networks, RuleSet};

use super::changes::{changed_networks, changes, edited_parts};
use super::describe::warn_of_funnels;
use crate::args::{self, RuleArgs};
use crate::commands::status::time;
use crate::exit::usage;

#[derive(Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct Options {
    /// Drop what earlier --set flags gave this setting, such as address_scan.ignore_clients. Also takes network:NAME and port-block:PREFIX
    #[arg(long, value_name = "RULE.NAME")]
    unset: Vec<String>,

    /// Start from the built-in rules, or from --rules, and drop all earlier --set flags. Networks and lists stay
    #[arg(long)]
    reset: bool,

    /// Remove the built-in rules, if the files of --rules do not say `use builtin`
    #[arg(long, requires = "rules")]
    drop_builtin: bool,

    /// Check the rules and print what would change, but change nothing
    #[arg(long)]
    dry_run: bool,
}

/// Returns the new version, or `None` if nothing was changed.
pub fn apply(
    client: &mut Client,
    given: &RuleArgs,
    options: &Options,
    out: &mut impl Write,
) -> anyhow::Result<Option<u32>> {
    let loaded = given.load()?;
    let mut newest = client.newest_rules()?;
    loop {
        let outcome = apply_to(client, &newest, (given, loaded.clone()), options, out);
        let denial = outcome.as_ref().err().and_then(|error| error.downcast_ref());
        let Some(seine_node::Error::Denied(_)) = denial else { return outcome };
        // Lists share the rules' version, and a job may load one at any time.
        let (version, old) = std::mem::replace(&mut newest, client.newest_rules()?);
        if version == newest.0
            || (&old.files, &old.settings) != (&newest.1.files, &newest.1.settings)
        {
            return outcome;
        }
    }
}

fn apply_to(
    client: &mut Client,
    &(version, ref old): &(u32, RuleSet),
    (given, loaded): (&RuleArgs, RuleSet),
    options: &Options,
    out: &mut impl Write,
) -> anyhow::Result<Option<u32>> {
    let Proposal { new, kept } = propose(old, loaded, given, options)?;
    let after = args::program(&new)?;
    if old.has_builtin() && !new.has_builtin() && !options.drop_builtin {
        return Err(usage(
            "these files would replace all built-in rules. Write `use builtin` in one to keep \
             those, or remove them with `seine rules apply --drop-builtin`",
        ));
    }
    let mut lines = changes(&*args::program(old)?, &after);
    lines.extend(edited_parts(old, &new));
    lines.extend(changed_networks(old, &new));
    let same_settings = new.settings.len() == old.settings.len()
        && new.settings.iter().all(|setting| old.settings.contains(setting));
    let meaning = |rules: &RuleSet| {
        (
            rules.zoneless_keys,
            rules.literal_settings,
            rules.routes_by_network,
            rules.layout_follows_data,
            rules.skimps_evidence,
            rules.keys_follow_events,
        )
    };
    let same_meaning = meaning(&new) == meaning(old);
    if lines.is_empty() && same_settings && same_meaning && new.files == old.files {
        eprintln!("Version {version} already has these rules. Nothing changed.");
        return Ok(None);
    }
    lines.extend(kept.iter().map(|(key, value)| format!("kept     {key}={value}")));
    warn_of_funnels(&after, |_| true);
    // The change comes first, so that a closed pipe cannot pass for success without it.
    let applied = (!options.dry_run).then(|| client.amend_rules(version, &new)).transpose()?;
    lines.iter().try_for_each(|line| writeln!(out, "{line}"))?;
    Ok(applied)
}

pub struct Proposal {
    pub new: RuleSet,
    /// The earlier settings that stay.
    kept: Vec<(String, String)>,
}

/// What the flags make of these rules.
pub fn propose(
    old: &RuleSet,
    loaded: RuleSet,
    given: &RuleArgs,
    options: &Options,
) -> anyhow::Result<Proposal> {
    let mut kept = old.settings.clone();
    kept.retain(|(key, _)| !options.reset || Networks::is_setting(key));
    for name in &options.unset {
        if kept.extract_if(.., |(key, _)| key == name).count() == 0 && !options.reset {
            let advice = "`seine rules show --dir D` lists those that it has";
            return Err(usage(format!("the cluster has no --set for `{name}`; {advice}")));
        }
    }
    kept.retain(|earlier| !loaded.settings.iter().any(|later| replaces(later, earlier)));
    let gives_files = given.rules.is_some() || options.reset;
    let amends = !gives_files && (given.given() || !options.unset.is_empty());
    let files = match (gives_files, amends) {
        (true, _) => loaded.files,
        (_, true) => old.files.clone(),
        _ => old.renewed_files(),
    };
    if amends && files != old.renewed_files() {
        eprintln!(
            "note: the built-in rules stay those of an earlier release; `seine rules apply` with no flag renews them"
        );
    }
    // Amended rules keep their meaning and their layout.
    let base = if amends { old.clone() } else { RuleSet::default() };
    let mut new = RuleSet {
        files,
        settings: loaded.settings,
        lists: old.lists.clone(),
        history: old.history,
        ..base
    };
    let _patterns = args::compile_without_lists(&new)?;
    if gives_files {
        args::check_new(&new)?;
    }
    new.settings.splice(..0, kept.iter().cloned());
    let new = new.with_long_lists_apart();
    args::compile_without_lists(&new).map_err(|error| {
        let advice = "drop it with `seine rules apply --unset RULE.NAME` and try again, or drop all with --reset";
        usage(format!("{error}\nThat setting is one that the cluster has from earlier: {advice}"))
    })?;
    Ok(Proposal { new, kept })
}

/// Ignore lists add up, and any other setting takes its last value.
fn replaces(later: &(String, String), earlier: &(String, String)) -> bool {
    later == earlier || later.0 == earlier.0 && !later.0.contains(".ignore_")
}

pub fn wait_for_start(client: &mut Client, version: u32) -> anyhow::Result<()> {
    let status = client.wait_explaining(
        |status| status.rules.version >= version,
        &|status| holding_back(status, version),
        &|| Ok(()),
    )?;
    let (newest, from) = (status.rules.version, time(status.rules.from_ns));
    if newest > version {
        eprintln!("Someone else has since applied version {newest}.");
    }
    eprintln!("Version {newest} holds for all packets from {from} on.");
    Ok(())
}

fn holding_back(status: &Status, version: u32) -> String {
    let open = status.sources.iter().filter(|source| source.standing == Standing::Open);
    let lines = open.filter(|source| source.rules_version < version).map(|source| {
        let state = match source.attended {
            _ if source.expected => "is expected: start its ingest, or `seine seal` it",
            true => "has yet to send a batch for them",
            false => "has lost its ingress: run its ingest again, or `seine seal` it",
        };
        format!("\n  {:?} {state}", source.name)
    });
    let lines: String = lines.collect();
    format!("the rules are saved, and start once every source ships what they need{lines}")
}
