use std::process::ExitCode;
use std::time::Instant;

use seine_local::{Local, Node};
use seine_net::Role;

use crate::args::ClusterArgs;
use crate::exit::usage;

const EXAMPLES: &str = "\
Examples:
  seine restart --dir cluster
  seine restart --dir cluster keeper-2";

/// Restart the nodes of a cluster on this machine one at a time, while traffic runs
///
/// A node is stopped only when the others can do without it, and one that is down or hangs goes
/// first. If the cluster runs another build than this program, it does what `seine upgrade` does.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// Only these, as D/nodes.json names them
    #[arg(value_name = "NODE")]
    names: Vec<String>,
}

pub fn run(Args { cluster, names }: Args) -> anyhow::Result<ExitCode> {
    let elsewhere = "this cluster runs on other machines; restart its nodes there, one at a time, \
                     with `seine keepers wait` before each keeper";
    let local = Local::open(&cluster.dir)?.ok_or_else(|| usage(elsewhere))?;
    let mut nodes = local.roster.nodes()?;
    if let Some(name) = names.iter().find(|name| nodes.iter().all(|node| node.name != **name)) {
        return Err(usage(format!("no node is named {name:?}; `seine status` lists them")));
    }
    let others = local.of_other_builds()?;
    if let Some(other) = others.iter().find(|node| !names.is_empty() && !names.contains(&node.name))
    {
        let (name, build) = (&other.name, &other.build);
        return Err(usage(format!("{name} runs another build, {build}; use `seine upgrade`")));
    } else if !others.is_empty() {
        return super::upgrade::switch(&local, None);
    }
    nodes.retain(|node| names.is_empty() || names.contains(&node.name));
    let is_running = |node: &Node| local.roster.is_running(&node.name).unwrap_or(true);
    let is_down = |node: &mut Node| node.role == Role::Keeper && !is_running(node);
    let down = Vec::from_iter(nodes.extract_if(.., is_down));
    let (began, started) = (Instant::now(), local.start_keepers(&down)?);
    let mut client = cluster.patient_client()?;
    local.await_ready(&mut client, &started)?;
    started.iter().for_each(|node| report(node, began));
    // No other keeper can be spared while one hangs.
    let survey = client.survey()?;
    let answers = |node: &Node| survey.keepers.iter().all(|it| it.up || it.name != node.name);
    nodes.sort_by_cached_key(|node| (is_running(node), answers(node)));
    for node in &nodes {
        let began = Instant::now();
        local.restart(&mut client, node)?;
        report(node, began);
    }
    Ok(ExitCode::SUCCESS)
}

fn report(node: &Node, began: Instant) {
    eprintln!("Restarted {} in {:.1} s.", node.name, began.elapsed().as_secs_f64());
}
