use std::io::{self, Write};
use std::path::{self, PathBuf};
use std::process::ExitCode;

use anyhow::ensure;
use seine_drill::taps::cost::{Bench, Recording};
use seine_trace::Spec;

use crate::args::Input;
use crate::exit::{self, usage};

const EXAMPLES: &str = "\
Examples:
  seine bench live --suricata tuned
  seine bench live -r real.pcap --rate 1000000 --seconds 330 --age 300 --side-by-side --program /usr/bin/seine --program ./seine";

/// Measure the CPU that a cluster adds to this machine while it watches a live tap
///
/// It sends the source's IPv4 frames, with loopback addresses, over a veth pair in a network
/// namespace of its own: to Suricata, to each program, and with nothing capturing, in turns. It
/// takes root, ip and nft, and holds a file's frames in memory. It fails if a cluster loses a frame, is
/// late, or names other subjects than the reference.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// One file or generated trace
    #[arg(short = 'r', long = "read", value_name = "FILE")]
    #[arg(default_value = "gen:rate=300k,seconds=20,carrier,ipv6=0")]
    read: PathBuf,

    /// Frames a second. A slower file is laid over itself under new addresses [default: the source's own pace]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    rate: Option<u64>,

    /// How long each run lasts [default: as long as the source's frames take]
    #[arg(long)]
    seconds: Option<u16>,

    /// Leave this many seconds at the start of each run untimed, while the state ages
    #[arg(long, default_value_t = 0, value_name = "SECONDS")]
    age: u16,

    /// A `seine` to measure; give several to compare them [default: this one]
    #[arg(long = "program", value_name = "FILE")]
    programs: Vec<PathBuf>,

    /// Also measure `suricata` from PATH, with suricata.yaml and suricata.rules from this folder. They must set up af-packet for the interface `tap`
    #[arg(long, value_name = "FOLDER")]
    suricata: Option<PathBuf>,

    /// Let all watch the same frames at once. That compares their own CPU well on a noisy machine, but leaves out the kernel's part of capture
    #[arg(long)]
    side_by_side: bool,

    /// How many times each takes its turn
    #[arg(long, default_value_t = 3)]
    rounds: u32,

    /// The size of each cluster's pool [default: that of `seine up`]
    #[arg(long)]
    workers: Option<String>,

    /// Where the clusters keep their data meanwhile; it should be a real disk
    #[arg(long, value_name = "FOLDER", default_value = ".")]
    scratch: PathBuf,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let (out, stop) = (&mut io::stdout().lock(), exit::stop_on_signal()?);
    let named = PathBuf::from(format!("tap={}", args.read.display()));
    let [input] = &Input::read(&named)?[..] else { return Err(usage("give one source")) };
    let seconds = args.seconds.map(f64::from);
    let recording = match input.spec() {
        Some(spec) => {
            let (rate, seconds) = (args.rate.unwrap_or(spec.rate), seconds.unwrap_or(spec.seconds));
            Recording::generated(Spec { rate, seconds, ..spec.clone() }.checked().map_err(usage)?)
        }
        None => Recording::read(&mut *input.open()?, args.rate, seconds)?,
    };
    writeln!(out, "From {} s to {:.0} s, in ns a frame:", args.age, recording.seconds)?;

    let mut programs = args.programs.iter().map(path::absolute).collect::<io::Result<Vec<_>>>()?;
    programs.extend(programs.is_empty().then(std::env::current_exe).transpose()?);
    let flags = Vec::from_iter(args.workers.iter().flat_map(|workers| ["--workers", workers]));
    let bench = Bench::new(recording, args.age.into(), &path::absolute(&args.scratch)?, &stop)?;
    let mut is_sound = true;
    let round = if args.side_by_side { Bench::side_by_side } else { Bench::round };
    for _ in 0..args.rounds {
        let round = round(&bench, &programs, &flags, args.suricata.as_deref())?;
        write!(out, "{round}")?;
        is_sound &= round.is_sound();
    }
    ensure!(
        is_sound,
        "a cluster lost frames, was late, or named other subjects than the reference"
    );
    Ok(ExitCode::SUCCESS)
}
