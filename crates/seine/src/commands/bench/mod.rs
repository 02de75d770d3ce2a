mod history;
mod live;
mod suricata;

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::{self, ExitCode};
use std::time::Duration;

use anyhow::ensure;
use indicatif::HumanCount;
use seine_cluster::PoolSize;
use seine_drill::{Delays, Limits, process_cpu};
use seine_ingest::{IngestOptions, Schedule};
use seine_node::random;

use super::ingest::Pace;
use super::{lists, up};
use crate::args::{self, Input, InputArgs, ListFile};
use crate::exit::usage;
use crate::progress::rate;
use crate::rehearsal::{Outcome, Rehearsal};

const EXAMPLES: &str = "\
Examples:
  seine bench
  seine bench -r gen:rate=2M,seconds=60,flows=5M --workers 60
  seine bench -r gen:rate=1M,today --network ours=100.64.0.0/10 --list threats=feed.txt --history 7d
  seine bench -r merged.pcap --pace max --suricata tuned";

const WORKERS_HELP: &str =
    "How many workers to run, or MIN..MAX to follow the traffic [default: 20, on 4 worker nodes]";

/// Measure a throwaway cluster on this machine, and check its alerts against the reference
///
/// By default, 20 workers on 4 worker nodes and 3 keepers take 2 Mpps from 4 generated sources
/// for 60 s. It fails if a frame is refused, an alert differs, or a paced alert takes over 1 s.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, args_conflicts_with_subcommands = true, mut_arg("workers", |arg| arg.help(WORKERS_HELP)))]
pub struct Args {
    #[command(subcommand)]
    kind: Option<Kind>,

    /// A source, as for `seine ingest` [default: gen:rate=2M,seconds=60,taps=4 with a fresh seed]
    #[arg(short = 'r', long = "read", value_name = "[NAME=]FILE")]
    read: Vec<PathBuf>,

    /// A paced replay sheds what the cluster cannot take; one at full speed waits
    #[arg(long, value_enum, default_value_t = Pace::Realtime)]
    pace: Pace,

    /// Where the cluster keeps its data meanwhile; it should be a real disk
    #[arg(long, value_name = "FOLDER", default_value = ".")]
    scratch: PathBuf,

    /// Load a list before the replay, as `seine lists load` does
    #[arg(long = "list", value_name = "NAME[:COLUMN]=FILE", value_parser = ListFile::of_flag)]
    lists: Vec<ListFile>,

    /// Also time `suricata` from PATH on the one file, whole and behind a filter, with suricata.yaml and suricata.rules from this folder
    #[arg(long, value_name = "FOLDER")]
    suricata: Option<PathBuf>,

    #[command(flatten)]
    pool: up::Pool,
}

#[derive(clap::Subcommand)]
enum Kind {
    Live(live::Args),
    History(history::Args),
}

pub fn run(mut args: Args) -> anyhow::Result<ExitCode> {
    match &args.kind {
        Some(Kind::Live(args)) => return live::run(args),
        Some(Kind::History(args)) => return history::run(args),
        None => {}
    }
    let out = &mut io::stdout().lock();
    if args.read.is_empty() {
        args.read.push(format!("gen:seed={},rate=2M,seconds=60,taps=4", random() >> 32).into());
    }
    if args.pool.workers.is_none() {
        args.pool.workers = Some(PoolSize { min: 20, max: 20 });
        args.pool.worker_nodes.get_or_insert(4);
    }
    let inputs = InputArgs { read: args.read.clone(), ..InputArgs::default() }.inputs()?;
    if !inputs.iter().all(Input::can_reopen) {
        return Err(usage("the reference must read the sources again, so none can be a pipe"));
    }
    let paced = matches!(args.pace, Pace::Realtime);
    let schedule = if paced { Schedule::Realtime } else { Schedule::Max };
    let names: Vec<_> = args.read.iter().map(|source| source.display().to_string()).collect();
    writeln!(out, "input             {}", names.join(" "))?;

    let mut rules = args.pool.rules.compile()?.0;
    rules.lists.extend(args.lists.iter().map(ListFile::read).collect::<anyhow::Result<Vec<_>>>()?);
    let rehearsal = Rehearsal::start(&args.scratch, &args.pool)?;
    for ListFile { name, .. } in &args.lists {
        lists::replace(&mut rehearsal.client()?, name, rules.lists.get(name).cloned())?;
    }
    let cpu_before = cpu_by_role(&rehearsal)?;
    let outcome = rehearsal.replay(
        &inputs,
        IngestOptions { schedule, shed: paced, ..Default::default() },
        |_| Ok(()),
    )?;
    let mut cpu = cpu_by_role(&rehearsal)?;
    cpu.iter_mut().for_each(|(role, used)| *used -= cpu_before[role]);
    drop(rehearsal);
    let cluster_cpu = cpu.values().sum();
    print_figures(&outcome, &cpu, out)?;

    let packets = outcome.status.packets.accepted;
    let before = process_cpu(process::id())?.own;
    let reference = outcome.reference(&inputs, args::compile(&rules)?)?;
    let detect_cpu = process_cpu(process::id())?.own - before;
    writeln!(out, "reference         {}", per_cpu_second(packets, detect_cpu))?;
    if let Some(config) = &args.suricata {
        let (suricata_cpu, wall) = suricata::time(config, &inputs, None)?;
        let (_, filtered_wall) = suricata::time(config, &inputs, Some(suricata::FILTER))?;
        let (cluster, detect) =
            (suricata_cpu.div_duration_f64(cluster_cpu), suricata_cpu.div_duration_f64(detect_cpu));
        writeln!(out, "suricata          {}", per_cpu_second(packets, suricata_cpu))?;
        writeln!(out, "against suricata  cluster {cluster:.2}x, reference {detect:.2}x")?;
        let [whole, filtered] = [wall, filtered_wall].map(|wall| rate(packets, wall.as_secs_f64()));
        let ratio = wall.min(filtered_wall).div_duration_f64(outcome.took);
        writeln!(
            out,
            "suricata's rate   {whole}, or {filtered} behind a filter; cluster {ratio:.2}x"
        )?;
    }

    outcome.check(&reference)?;
    writeln!(
        out,
        "alerts            {}, equal to the reference's",
        HumanCount(reference.len() as u64)
    )?;
    ensure!(outcome.status.packets.refused == 0, "frames were refused");
    ensure!(
        outcome.delays().is_none_or(|delays| delays.slowest_s <= Limits::PROMISED.healthy_s),
        "an alert was late"
    );
    Ok(ExitCode::SUCCESS)
}

fn print_figures(
    outcome: &Outcome,
    cpu: &BTreeMap<String, Duration>,
    out: &mut impl Write,
) -> io::Result<()> {
    let status = &outcome.status;
    let (packets, refused) = (status.packets.accepted, HumanCount(status.packets.refused));
    let per_packet = |total: u128| total as f64 / packets.max(1) as f64;
    let (nodes, keepers, seconds) =
        (status.worker_nodes.len(), status.keepers.len(), outcome.took.as_secs_f64());
    writeln!(
        out,
        "pool              {} workers on {nodes} worker nodes, {keepers} keepers",
        status.workers
    )?;
    let rate = rate(packets, seconds);
    writeln!(
        out,
        "packets           {} accepted, {refused} refused, in {seconds:.2} s: {rate}",
        HumanCount(packets)
    )?;
    writeln!(out, "cluster           {}", per_cpu_second(packets, cpu.values().sum()))?;
    for (role, used) in cpu {
        writeln!(out, "  {role:<16}{:.1} ns a packet", per_packet(used.as_nanos()))?;
    }
    writeln!(
        out,
        "journal           {:.1} bytes a packet and copy",
        per_packet(status.journal_bytes.into())
    )?;
    writeln!(
        out,
        "store             {:.4} updates a packet",
        per_packet(status.store_updates.into())
    )?;
    let per_flow = status.worker_state_bytes / status.flows.max(1);
    writeln!(
        out,
        "flows             {} open at the end, {per_flow} bytes each on workers",
        HumanCount(status.flows)
    )?;
    if let Some(Delays { p50_s, p90_s, p99_s, slowest_s, .. }) = outcome.delays() {
        writeln!(
            out,
            "alert delay       median {p50_s:.3} s, 90% {p90_s:.3} s, 99% {p99_s:.3} s, slowest {slowest_s:.3} s"
        )?;
    }
    Ok(())
}

fn per_cpu_second(packets: u64, cpu: Duration) -> String {
    let (each_ns, per_second) =
        (cpu.as_nanos() as f64 / packets.max(1) as f64, packets as f64 / cpu.as_secs_f64());
    format!("{:.2}M packets per CPU-second, {each_ns:.1} ns each", per_second / 1e6)
}

/// Ingress and the alert reader run in this process, with any generator.
fn cpu_by_role(rehearsal: &Rehearsal) -> anyhow::Result<BTreeMap<String, Duration>> {
    let mut cpu = BTreeMap::from([("ingress".to_owned(), process_cpu(process::id())?.own)]);
    for node in rehearsal.local.roster.nodes()? {
        let role = format!("{:?}s", node.role).to_lowercase();
        *cpu.entry(role).or_default() += process_cpu(node.pid)?.own;
    }
    Ok(cpu)
}
