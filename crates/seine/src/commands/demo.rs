use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use indicatif::HumanCount;
use seine_batch::Sharder;
use seine_capture::{Frame, Frames, Next, ReadError, Source};
use seine_cluster::PoolSize;
use seine_cluster::status::Status;
use seine_detect::{Detector, Options, Reference};
use seine_ingest::{IngestOptions, Schedule};
use seine_local::Signal;
use seine_model::Alert;
use seine_net::Role;
use seine_node::random;
use seine_trace::Spec;

use super::up;
use crate::args::InputArgs;
use crate::rehearsal::Rehearsal;

const FIRST_WORKERS: u32 = 4;
const LATER_WORKERS: u32 = 12;
const PRINT_EVERY: Duration = Duration::from_secs(2);

/// See a cluster stay exact through a rescale and two crashes
///
/// It starts a cluster on this machine, replays traffic with planted attacks, compares the saved
/// alerts with those of one big box, and stops everything. It exits with 0 only if they are equal.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  seine demo\n  seine demo --seconds 120")]
pub struct Args {
    /// How long the replay lasts
    #[arg(long, default_value_t = 36, value_parser = clap::value_parser!(u32).range(8..=3_600))]
    seconds: u32,
}

pub fn run(Args { seconds }: Args) -> anyhow::Result<ExitCode> {
    let spec: Spec =
        format!("seed={},rate=100k,seconds={seconds},taps=2", random() >> 32).parse()?;
    let inputs =
        InputArgs { read: vec![format!("gen:{spec}").into()], ..InputArgs::default() }.inputs()?;
    let workers = Some(PoolSize { min: FIRST_WORKERS, max: FIRST_WORKERS });
    let pool = up::Pool { workers, worker_nodes: Some(2), ..up::Pool::default() };
    let detector = pool.rules.compile()?.1;

    eprintln!("Starting 3 keepers, and {FIRST_WORKERS} workers on 2 worker nodes.");
    let rehearsal = Rehearsal::start(&std::env::temp_dir(), &pool)?;
    if let Some(url) = rehearsal.local.roster.console_url()? {
        eprintln!("Watch it in the console: {url}");
    }
    eprintln!("Replaying two taps with planted attacks (gen:{spec}).\n");
    let options = IngestOptions { schedule: Schedule::Realtime, ..IngestOptions::default() };
    let outcome = rehearsal.replay(&inputs, options, |done| direct(&rehearsal, seconds, done))?;
    drop(rehearsal);

    eprintln!("\nRunning the same packets through one big box.");
    let reference = outcome.reference(&inputs, detector.clone())?;
    outcome.check(&reference)?;
    let (packets, slowest) = (
        HumanCount(outcome.status.packets.accepted),
        outcome.delays().map_or(0.0, |delays| delays.slowest_s),
    );
    println!(
        "The cluster saved {} alerts, each once, equal to the reference's field for field.",
        reference.len()
    );
    println!(
        "Each of {packets} packets was applied exactly once. The slowest alert took {slowest:.2} s.\n"
    );
    print_misses(&reference, &share_nothing(&spec, &detector));
    Ok(ExitCode::SUCCESS)
}

/// Prints progress, and disturbs the cluster at each quarter of the replay.
fn direct(rehearsal: &Rehearsal, seconds: u32, done: &AtomicBool) -> anyhow::Result<()> {
    let (local, mut client, began) = (&rehearsal.local, rehearsal.client()?, Instant::now());
    let kill = |role| {
        let nodes = local.roster.nodes()?;
        let node = nodes.into_iter().find(|node| node.role == role).context("no such node")?;
        eprintln!("       >>> kill -9 {}", node.name);
        anyhow::Ok(local.signal(&[node], Signal::KILL)?)
    };
    eprintln!(
        "{:>5} {:>8} {:>12} {:>11} {:>7} {:>7}",
        "time", "workers", "packets", "open flows", "alerts", "lag"
    );
    let (mut quarters, mut print_at) = (0, PRINT_EVERY);
    while !done.load(Ordering::Relaxed) {
        if began.elapsed() >= print_at {
            print_at += PRINT_EVERY;
            print_row(began.elapsed(), &client.status()?);
        }
        if 4 * began.elapsed() >= Duration::from_secs(u64::from(seconds) * (quarters + 1)) {
            quarters += 1;
            match quarters {
                1 => {
                    eprintln!(
                        "       >>> scale to {LATER_WORKERS} workers; flows move with their state"
                    );
                    local
                        .scale(&mut client, PoolSize { min: LATER_WORKERS, max: LATER_WORKERS })?;
                }
                2 => drop(kill(Role::Worker)?),
                3 => drop(kill(Role::Keeper)?),
                _ => {}
            }
        }
        thread::sleep(Duration::from_millis(50));
    }
    Ok(())
}

fn print_row(elapsed: Duration, status: &Status) {
    let [packets, flows] =
        [status.packets.applied, status.flows].map(|count| HumanCount(count).to_string());
    let (seconds, Status { workers, alerts, lag_ms, .. }) = (elapsed.as_secs(), status);
    eprintln!("{seconds:>3} s {workers:>8} {packets:>12} {flows:>11} {alerts:>7} {lag_ms:>4} ms");
}

/// One worker's share of a tap. The other frames come empty, so that time passes as before.
struct Share {
    tap: Box<dyn Frames>,
    decoder: Source,
    sharder: Sharder,
    worker: u16,
}

impl Frames for Share {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        let worker_of =
            |frame: &Frame| self.decoder.peek_pair(frame).map(|(a, b)| self.sharder.shard(a, b));
        Ok(match self.tap.next()? {
            Next::Frame(frame) if worker_of(&frame) != Some(self.worker) => {
                Next::Frame(Frame { data: &[], ..frame })
            }
            next => next,
        })
    }
}

/// The alerts of the same pool if each worker were a detector on its own.
fn share_nothing(spec: &Spec, detector: &Arc<Detector>) -> Vec<Alert> {
    let sharder = Sharder::new(random(), LATER_WORKERS as u16);
    let alone = |worker| {
        let share = |tap| {
            Box::new(Share { tap, decoder: Source::default(), sharder, worker }) as Box<dyn Frames>
        };
        let sources = spec.taps().into_iter().map(|(name, tap)| (name, share(tap))).collect();
        let mut alerts = Vec::new();
        Reference::run(sources, Options::new(detector.clone()), |alert| alerts.push(alert));
        alerts
    };
    thread::scope(|scope| {
        let workers: Vec<_> =
            (0..sharder.shards()).map(|worker| scope.spawn(move || alone(worker))).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("a panic aborts")).collect()
    })
}

fn print_misses(reference: &[Alert], alone: &[Alert]) {
    let mut rules = BTreeMap::<&str, BTreeMap<&str, bool>>::new();
    for alert in reference {
        let caught =
            alone.iter().any(|own| (&own.rule, &own.subject) == (&alert.rule, &alert.subject));
        rules.entry(&alert.rule).or_default().insert(&alert.subject, caught);
    }
    println!(
        "If the same {LATER_WORKERS} workers shared nothing, they would miss these attacks:\n"
    );
    println!("{:<22} {:>7} {:>7}  for example", "rule", "attacks", "missed");
    for (rule, subjects) in rules {
        let missed: Vec<_> =
            subjects.iter().filter(|(_, caught)| !**caught).map(|(subject, _)| *subject).collect();
        println!(
            "{rule:<22} {:>7} {:>7}  {}",
            subjects.len(),
            missed.len(),
            missed.first().unwrap_or(&"")
        );
    }
}
