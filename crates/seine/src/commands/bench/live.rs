use std::io::{self, Write};
use std::path::{self, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::ensure;
use indicatif::HumanCount;
use seine_drill::Limits;
use seine_drill::taps::cost::{Bench, Cost, Recording};

use crate::args::Input;
use crate::exit::{self, usage};
use crate::progress::rate;

const EXAMPLES: &str = "\
Examples:
  seine bench live --suricata tuned
  seine bench live -r real.pcap --rate 1000000 --program /usr/bin/seine --program ./seine";

/// What one thread can put on a veth pair while it is captured, with time to spare.
const RATE_OF_A_SENDER: f64 = 350_000.0;

/// Measure the CPU that a cluster adds to this machine while it watches a live tap
///
/// It sends the source's IPv4 frames, with loopback addresses, over a veth pair in a network
/// namespace of its own: with nothing capturing, to each program, and to Suricata, in turns. It
/// takes root, ip and nft, and holds the frames in memory. It fails if a cluster loses a frame, is
/// late, or names other subjects than the reference.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// One file or generated trace
    #[arg(short = 'r', long = "read", value_name = "FILE")]
    #[arg(default_value = "gen:rate=300k,seconds=20,carrier,ipv6=0")]
    read: PathBuf,

    /// Frames a second [default: the source's own pace]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    rate: Option<u64>,

    /// A `seine` to measure; give several to compare them [default: this one]
    #[arg(long = "program", value_name = "FILE")]
    programs: Vec<PathBuf>,

    /// Also measure `suricata` from PATH, with suricata.yaml and suricata.rules from this folder. They must set up af-packet for the interface `tap`
    #[arg(long, value_name = "FOLDER")]
    suricata: Option<PathBuf>,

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
    let recording = Recording::read(&mut *input.open()?, args.rate)?;
    let (frames, seconds) = (recording.count(), recording.seconds());
    let senders = (frames as f64 / seconds / RATE_OF_A_SENDER).ceil() as u32;
    writeln!(out, "{} frames at {}, in ns a frame:", HumanCount(frames), rate(frames, seconds))?;

    let mut programs = args.programs.iter().map(path::absolute).collect::<io::Result<Vec<_>>>()?;
    programs.extend(programs.is_empty().then(std::env::current_exe).transpose()?);
    let flags = Vec::from_iter(args.workers.iter().flat_map(|workers| ["--workers", workers]));
    let bench = Bench::new(recording, senders, &path::absolute(&args.scratch)?, &stop)?;
    let mut is_sound = true;
    for _ in 0..args.rounds {
        let alone = bench.nothing()?;
        let report = Report { frames, alone: &alone };
        writeln!(out, "the sender alone: {:.0}", report.each(alone.sender, Duration::ZERO))?;
        let peer = args.suricata.as_deref().map(|config| bench.suricata(config)).transpose()?;
        peer.iter().try_for_each(|cost| report.print("suricata", cost, None, out))?;
        for program in &programs {
            let cost = bench.seine(program, &flags)?;
            report.print(&program.display().to_string(), &cost, peer.as_ref(), out)?;
            let is_late = cost.delays.is_some_and(|all| all.slowest_s > Limits::PROMISED.healthy_s);
            is_sound &= cost.lost == 0 && cost.disputed.is_empty() && !is_late;
        }
    }
    ensure!(
        is_sound,
        "a cluster lost frames, was late, or named other subjects than the reference"
    );
    Ok(ExitCode::SUCCESS)
}

struct Report<'a> {
    frames: u64,
    alone: &'a Cost,
}

impl Report<'_> {
    fn each(&self, used: Duration, less: Duration) -> f64 {
        (used.as_nanos() as f64 - less.as_nanos() as f64) / self.frames as f64
    }

    /// By the processes' own clocks, and by the whole machine's, which any other work disturbs.
    fn totals(&self, cost: &Cost) -> [f64; 2] {
        let processes = cost.sender + cost.roles.iter().map(|role| role.1).sum::<Duration>();
        [self.each(processes, self.alone.sender), self.each(cost.machine, self.alone.machine)]
    }

    fn print(
        &self,
        name: &str,
        cost: &Cost,
        peer: Option<&Cost>,
        out: &mut impl Write,
    ) -> io::Result<()> {
        let [processes, machine] = self.totals(cost);
        let kernel = self.each(cost.sender, self.alone.sender);
        write!(out, "{name}: machine {machine:.0}, processes {processes:.0} (capture {kernel:.0}")?;
        for (role, used) in &cost.roles {
            write!(out, ", {role} {:.0}", self.each(*used, Duration::ZERO))?;
        }
        let sent = rate(self.frames, cost.sent.ended_s - cost.sent.began_s);
        writeln!(out, "); sent at {sent}, {} lost", HumanCount(cost.lost))?;
        if let Some([peer_processes, peer_machine]) = peer.map(|peer| self.totals(peer)) {
            let (machine, processes) = (peer_machine / machine, peer_processes / processes);
            writeln!(out, "  against suricata: machine {machine:.2}x, processes {processes:.2}x")?;
        }
        cost.delays.iter().try_for_each(|delays| writeln!(out, "  alerts: {delays}"))?;
        match cost.disputed.first() {
            Some(first) => {
                writeln!(out, "  {} subjects differ, first {first}", cost.disputed.len())
            }
            None => Ok(()),
        }
    }
}
