//! Prints each stage's cost on a live tap with aged state, its limit on this machine, and their ratio.

mod limits;
mod machine;
mod work;

use std::path::{self, Path, PathBuf};
use std::sync::Arc;

use anyhow::ensure;
use clap::Parser;
use seine_drill::taps::cost::{Bench, Recording, Watch};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::limits::{journal_bytes, limits};
use crate::machine::Machine;
use crate::work::Work;

/// Measures each stage of a live, aged cluster against this machine's limits. It takes root, ip and nft.
#[derive(Parser)]
struct Args {
    /// `default`, `carrier`, or a capture, which is laid over itself under new addresses
    #[arg(default_values = ["default", "carrier"])]
    mixes: Vec<String>,

    /// A `seine` to measure; give several to compare them
    #[arg(long = "program", value_name = "FILE", required = true)]
    programs: Vec<PathBuf>,

    /// Also measure `suricata` from PATH, with suricata.yaml and suricata.rules from this folder
    #[arg(long, value_name = "FOLDER")]
    suricata: Option<PathBuf>,

    /// Frames a second
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    rate: u64,

    /// Seconds for which the state ages before the timing begins
    #[arg(long, default_value_t = 300)]
    age: u16,

    /// Seconds that are timed. They should span a round of checkpoints
    #[arg(long, default_value_t = 60)]
    seconds: u16,

    /// How many times each program takes its turn
    #[arg(long, default_value_t = 3)]
    rounds: u32,

    /// Where the clusters keep their data meanwhile; it should be a real disk
    #[arg(long, value_name = "FOLDER", default_value = ".")]
    scratch: PathBuf,
}

fn main() -> anyhow::Result<()> {
    let (args, stop) = (Args::parse(), Arc::default());
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::clone(&stop))?;
    }
    let programs = args.programs.iter().map(path::absolute).collect::<Result<Vec<_>, _>>()?;
    let (machine, scratch) = (Machine::measure()?, path::absolute(&args.scratch)?);
    println!("One core: {machine}");
    let mut is_sound = true;
    for mix in &args.mixes {
        let recording = args.recording(mix)?;
        let work = Work::of(&mut *recording.play(0), recording.seconds)?;
        println!("\n{mix}: {work}");
        let bench = Bench::new(recording, args.age.into(), &scratch, &stop)?;
        for _ in 0..args.rounds {
            let round = bench.round(&programs, &[], args.suricata.as_deref())?;
            print!("\n{round}");
            round.clusters.iter().for_each(|watch| print_stages(watch, &machine, &work));
            is_sound &= round.is_sound();
        }
    }
    ensure!(is_sound, "a cluster lost frames, was late, or differed from the reference");
    Ok(())
}

impl Args {
    fn recording(&self, mix: &str) -> anyhow::Result<Recording> {
        let (rate, seconds) = (self.rate, f64::from(self.age) + f64::from(self.seconds));
        let extra = match mix {
            "default" => "",
            "carrier" => ",carrier",
            file => {
                let mut frames = seine_pcap::open(Path::new(file))?;
                return Ok(Recording::read(&mut *frames, Some(rate), Some(seconds))?);
            }
        };
        let seed = fastrand::u32(..);
        let spec = format!("seed={seed},rate={rate},seconds={seconds},ipv6=0,uneven=0{extra}");
        println!("\ngen:{spec}");
        Ok(Recording::generated(spec.parse()?))
    }
}

fn print_stages(Watch { program, cost, status, .. }: &Watch, machine: &Machine, work: &Work) {
    let limits = limits(machine, work);
    let costs = [cost.capture_ns].into_iter().chain(cost.roles_ns.iter().map(|role| role.1));
    let all = ("all", limits.iter().map(|limit| limit.1).sum());
    println!("  ns a packet    cost   limit   ratio   of {}", program.display());
    for ((stage, limit), cost) in limits.into_iter().zip(costs).chain([(all, cost.total_ns())]) {
        println!("  {stage:<11} {cost:7.0} {limit:7.1} {:7.1}", cost / limit);
    }
    let count = |path| status.pointer(path).and_then(|count| count.as_f64()).unwrap_or(f64::NAN);
    println!(
        "  a packet: {:.1} bytes of journal (limit {:.1}), {:.1} written to all disks, {:.3} updates",
        count("/journal_bytes") / count("/packets/accepted"),
        journal_bytes(work),
        cost.written_bytes,
        count("/store_updates") / count("/packets/accepted"),
    );
    println!(
        "  at the end: {:.0} flows of {:.0} bytes each, and {:.0} MB in the store",
        count("/flows"),
        count("/worker_state_bytes") / count("/flows"),
        count("/store_state_bytes") / 1e6,
    );
}
