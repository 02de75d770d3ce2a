//! Runs a range of seeds in parallel, or tells the story of one.

use std::iter;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use rayon::prelude::*;
use seine_sim::{FaultLevel, Outcome, TURN_LABEL, simulate, simulate_if};
use tracing::Level;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Seine's cluster through seeded faults, and checks its promises
#[derive(Parser)]
struct Args {
    /// The first seed
    seed: u64,
    /// How many seeds to run. Without it, the one seed's story and logs are printed
    count: Option<u64>,
    /// Log every frame of the one seed too
    #[arg(long, conflicts_with = "count")]
    frames: bool,
    /// Skip the seeds that have no live tap, or an overload
    #[arg(long, requires = "count")]
    taps: bool,
    /// How many run at once [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
}

fn main() -> ExitCode {
    let Args { seed, count, frames, taps, threads } = Args::parse();
    let kept = match count {
        None => tell(seed, if frames { Level::TRACE } else { Level::DEBUG }),
        Some(count) => {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.unwrap_or(0)).build();
            pool.expect("threads can be started").install(|| sweep(seed, count, taps))
        }
    };
    if kept { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn tell(seed: u64, level: Level) -> bool {
    let logs = tracing_subscriber::fmt().with_timer(TURN_LABEL).with_target(false);
    logs.with_max_level(level).with_writer(std::io::stderr).init();
    let outcome = simulate(seed);
    eprintln!("{:?}", outcome.status);
    println!("{outcome}");
    outcome.violation.is_none()
}

#[derive(Clone, Default)]
struct Totals {
    ran: u64,
    failed: u64,
    packets: u64,
    refused: u64,
    alerts: u64,
    turns: u64,
    virtual_time: Duration,
    /// The slowest alert and its seed, when calm and through one fault.
    slowest: [(Duration, u64); 2],
}

impl Totals {
    fn of(outcome: Outcome) -> Self {
        let packets = outcome.status.as_ref().map(|status| &status.packets);
        let slowest = |fault_level| match outcome.fault_level == fault_level {
            true => (outcome.slowest_alert, outcome.seed),
            false => Default::default(),
        };
        Self {
            ran: 1,
            failed: outcome.violation.is_some().into(),
            packets: packets.map_or(0, |packets| packets.accepted),
            refused: packets.map_or(0, |packets| packets.refused),
            alerts: outcome.status.as_ref().map_or(0, |status| status.alerts),
            turns: outcome.turns,
            virtual_time: outcome.virtual_time,
            slowest: [FaultLevel::Calm, FaultLevel::OneFault].map(slowest),
        }
    }

    fn add(mut self, other: Self) -> Self {
        self.ran += other.ran;
        self.failed += other.failed;
        self.packets += other.packets;
        self.refused += other.refused;
        self.alerts += other.alerts;
        self.turns += other.turns;
        self.virtual_time += other.virtual_time;
        iter::zip(&mut self.slowest, other.slowest).for_each(|(a, b)| *a = b.max(*a));
        self
    }
}

fn sweep(first: u64, count: u64, only_taps: bool) -> bool {
    let began = Instant::now();
    // One by one, so that no thread is left with a long stretch at the end.
    let seeds = (first..first.saturating_add(count)).par_bridge();
    let outcomes = seeds.filter_map(|seed| simulate_if(seed, only_taps));
    let outcomes = outcomes.inspect(|outcome| {
        outcome.violation.iter().for_each(|_| println!("{outcome}\n"));
    });
    let totals = outcomes.map(Totals::of).reduce(Totals::default, Totals::add);
    let Totals { ran, failed, packets, refused, alerts, turns, virtual_time, slowest } = totals;
    let [(calm, calm_seed), (faulty, faulty_seed)] = slowest;
    println!("{ran} seeds from {first} in {:.1?}: {failed} failed", began.elapsed());
    println!("{virtual_time:.0?} of virtual time, {turns} turns");
    println!("{packets} packets accepted, {refused} refused, {alerts} alerts");
    println!("slowest alert: {calm:.3?} when calm (seed {calm_seed})");
    println!("slowest alert: {faulty:.3?} through one fault (seed {faulty_seed})");
    failed == 0
}
