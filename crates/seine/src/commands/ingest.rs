use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use indicatif::HumanCount;
use seine_capture::Refusal;
use seine_detect::Receipt;
use seine_ingest::{IngestEvent, IngestOptions, Ingested, Interface, Schedule, Signals, Sources};
use seine_node::Client;
use seine_playback::{Opener, Tap};

use crate::args::{ClusterArgs, Input, InputArgs, RingArgs, patience};
use crate::progress::{self, Progress};
use crate::succession::{self, Succession, announce_capture};
use crate::{exit, receipt};

const EXAMPLES: &str = "\
Examples:
  seine ingest --dir cluster -r east.pcap -r west.pcap --wait
  seine ingest --dir cluster -r east=monday.pcap --more
  seine ingest --dir cluster -r gen:rate=2M,seconds=60 --pace realtime --shed --receipt receipt.json
  seine ingest --dir cluster -i eth1";

/// Feed captures or live traffic to a cluster
///
/// Each frame is either accepted, once a majority of its journal's replicas has it on disk, or
/// refused and counted. Run again after a crash, it resumes where the journal stands.
///
/// A live tap is spooled to the disk while the cluster is away. To restart or upgrade its ingress
/// with no frame lost, start the new one first: it takes over, and the old one exits. SIGHUP
/// makes a live ingress start such a successor itself.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    #[command(flatten)]
    inputs: InputArgs,

    #[command(flatten)]
    ring: RingArgs,

    /// Replay files as fast as the cluster takes them, or at the pace of their timestamps
    #[arg(long, value_enum, default_value_t = Pace::Max)]
    pace: Pace,

    /// Keep step with other machines: a frame stamped TRACE is due at WALL, both in Unix seconds
    #[arg(long, value_name = "TRACE=WALL", value_parser = schedule)]
    pace_from: Option<Schedule>,

    /// Refuse frames when the cluster is too slow, as live capture does, instead of waiting
    #[arg(long)]
    shed: bool,

    /// How much of each live tap may wait on the disk through an outage
    ///
    /// Frames take about 15 bytes each, those of transfers in clear up to 150, and mail that is sent its full size. Beyond this size they are refused as `overload`, also those
    /// of a paced file with --shed. The default is half of the disk's room, and at most 64GiB.
    #[arg(long, value_name = "SIZE", value_parser = spool_bytes)]
    spool: Option<u64>,

    /// Where live taps and pipes are spooled [default: data/spool in a local cluster's folder, or else under
    /// ~/.local/state/seine]
    // The shipped unit gives one, and the operator's flags follow it.
    #[arg(long, value_name = "DIR", overrides_with = "spool_dir")]
    spool_dir: Option<PathBuf>,

    /// Keep the sources open for their next files, which come under the same names
    #[arg(long)]
    more: bool,

    /// Take a file's last few frames even if their stamps lie far after the others
    #[arg(long)]
    allow_jumps: bool,

    /// Wait until the sources' present ingress goes quiet, then take over from it
    #[arg(long)]
    standby: bool,

    /// Write which frames were accepted and refused, as JSON
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,

    /// Return only once every alert that the input causes is saved
    #[arg(long)]
    wait: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Pace {
    Max,
    Realtime,
}

fn schedule(text: &str) -> Result<Schedule, &'static str> {
    let time = |seconds: &str| {
        Some((seconds.parse::<f64>().ok().filter(|s| (0.0..9e9).contains(s))? * 1e9) as u64)
    };
    let times = text.split_once('=').and_then(|(trace, wall)| Some((time(trace)?, time(wall)?)));
    let (trace_start, wall_start) =
        times.ok_or("give two Unix times, such as 1799064000=1799100000.5")?;
    Ok(Schedule::At { wall_start, trace_start })
}

fn spool_bytes(text: &str) -> Result<u64, &'static str> {
    let bytes = text.parse().ok().map(|bytesize::ByteSize(bytes)| bytes);
    bytes.filter(|bytes| *bytes >= 64 << 10).ok_or("give a size from 64KiB up, such as 20GiB")
}

pub fn sources(inputs: &[Input], allows_jumps: bool) -> anyhow::Result<Sources> {
    let interface = |input: &Input| {
        let (source, input) = (input.name.clone(), input.clone());
        Interface {
            source,
            name: input.interface_name().unwrap_or_default().into(),
            open: Arc::new(move |folder, is_known| {
                input.open_tap(folder, is_known).map_err(|error| format!("{error:#}"))
            }),
        }
    };
    let (live, files): (Vec<_>, Vec<_>) = inputs.iter().partition(|input| input.live);
    let files =
        files.into_iter().map(|file| tap(file, allows_jumps)).collect::<anyhow::Result<_>>()?;
    Ok(Sources { files, interfaces: live.into_iter().map(interface).collect() })
}

fn tap(input: &Input, allows_jumps: bool) -> anyhow::Result<Tap> {
    let (name, can_reopen, input) = (input.name.clone(), input.can_reopen(), input.clone());
    let open = move || -> anyhow::Result<_> {
        let mut frames = input.open()?;
        // A pipe's frames would be gone.
        if can_reopen && !allows_jumps {
            frames.stop_before_unconfirmed_jump(&input.name, seine_node::driver::now().wall);
        }
        Ok(frames)
    };
    let frames = open()?;
    let reopen: Opener = Box::new(move || open().map_err(|error| format!("{error:#}")));
    Ok(Tap { name, frames, reopen: can_reopen.then_some(reopen) })
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    // Before the run, so that a wrong path costs no frames, and stands for no file of its own.
    let destination = args.receipt.as_deref().map(receipt::Destination::check).transpose()?;
    let (access, mut inputs) = (args.cluster.access()?, args.inputs.inputs_with(&args.ring)?);
    crate::args::keep_former_names(&mut inputs, || {
        let sources = Client::connect(&access, patience(None))?.status()?.sources;
        Ok(sources.into_iter().map(|source| source.name).collect())
    })?;
    succession::inherit(&mut inputs)?;
    crate::heap::expect_threads(inputs.len());
    let sources = sources(&inputs, args.allow_jumps)?;
    let mut signals = Signals::default();
    if !sources.interfaces.is_empty() {
        crate::logs::start()?;
        signals.stop = exit::stop_on_signal()?;
    } else if sources.files.iter().any(|it| it.reopen.is_none()) {
        crate::logs::warn_of_spools();
    }
    let roster = succession::roster(&inputs, args.standby);
    let watch = || Succession::watch(&signals, roster.clone());
    let _succession = (!sources.interfaces.is_empty()).then(watch).transpose()?;
    let schedule = args.pace_from.unwrap_or(match args.pace {
        Pace::Max => Schedule::Max,
        Pace::Realtime => Schedule::Realtime,
    });
    let options = IngestOptions {
        schedule,
        shed: args.shed,
        more: args.more,
        standby: args.standby,
        wait: args.wait,
        spool_bytes: args.spool,
        spool_dir: args.spool_dir,
        omits_settings: args.receipt.is_none(),
    };
    let mut client = Client::connect(&access, patience(None))?;

    let (began, progress) = (Instant::now(), Progress::new(&inputs));
    let ingested =
        seine_ingest::ingest(&access, &mut client, sources, &options, &signals, &mut |event| {
            match event {
                IngestEvent::Progress { frames, bytes } => progress.update(frames, bytes),
                IngestEvent::Capturing => announce_capture(&roster),
                IngestEvent::Started(_) => {}
                IngestEvent::Settled(receipt) => {
                    progress.finish();
                    // The wait that follows may be cut short. A failure shows at the last write.
                    let file = destination.iter().filter(|it| !it.is_stream());
                    file.for_each(|file| _ = file.write(receipt));
                }
            }
        })?;
    progress.finish();
    if signals.restarts.load(Ordering::Relaxed) {
        return Err(seine_node::program::become_installed(std::env::args_os().skip(1)).into());
    }
    let has_taps = inputs.iter().any(|input| input.live);
    let interrupted =
        signals.stop.load(Ordering::Relaxed) && inputs.iter().any(|input| !input.live);
    let code = if interrupted { ExitCode::FAILURE } else { exit_code(&ingested) };
    // A run that failed before it knew where its sources stand must not take the last receipt back.
    let counts = ingested.receipt.sources.iter().map(|source| source.offered);
    let never_wrote = has_taps && ingested.receipt.sources.iter().all(|it| it.promised_ns == 0);
    let is_blank = (interrupted || never_wrote || !ingested.failures.is_empty())
        && if has_taps { counts.max() } else { counts.min() }.unwrap_or(0) == 0;
    let destination = destination.filter(|it| !(is_blank && it.has_receipt()));
    let written =
        destination.map_or(Ok(()), |it| match args.receipt.filter(|_| it.has_receipt()) {
            Some(path) if has_taps => {
                it.write(&with_earlier_counts(ingested.receipt.clone(), &path))
            }
            _ => it.write(&ingested.receipt),
        });
    report(&ingested, began.elapsed().as_secs_f64(), has_taps);
    if !ingested.cuts.is_empty() && !args.wait && !args.more {
        eprintln!(
            "note: the same command on the whole input resumes it. If it broke off at its end, the \
             alerts of its last second wait for that, for other input or for `seine seal`"
        );
    }
    // As plain text, since a lost receipt is a failure even where its pipe is the output.
    written.map(|()| code).map_err(|error| anyhow::anyhow!("{error:#}"))
}

/// A tap that this run never wrote keeps its part of the last receipt.
fn with_earlier_counts(mut receipt: Receipt, path: &Path) -> Receipt {
    for source in receipt.sources.iter_mut().filter(|source| source.promised_ns == 0) {
        let mut earlier = receipt::read(path).into_iter().flat_map(|it| it.sources);
        if let Some(earlier) = earlier.find(|it| it.name == source.name) {
            *source = earlier;
        }
    }
    receipt
}

fn report(
    Ingested { receipt, cuts, failures, spooled, .. }: &Ingested,
    seconds: f64,
    has_taps: bool,
) {
    for source in &receipt.sources {
        let mut reasons = std::collections::BTreeMap::<Refusal, (u64, u64)>::new();
        for range in &source.refusals {
            reasons.entry(range.reason).or_insert((range.first, 0)).1 += range.count();
        }
        for (reason, (first_frame, frames)) in reasons {
            eprintln!(
                "warning: {}: {}",
                source.name,
                super::detect::explain_refusal(reason, frames, first_frame)
            );
        }
        let losses = [
            (source.kernel_drops, "were dropped by the kernel"),
            (source.card_drops, "were dropped by the card"),
            (source.missed, "came while nothing captured them"),
        ];
        for (frames, how) in losses.into_iter().filter(|(frames, _)| *frames > 0) {
            eprintln!("warning: {}: {} frames {how}", source.name, HumanCount(frames));
        }
    }
    for (name, frames) in spooled {
        let advice = "the next ingress of this source with the same spool sends them";
        eprintln!("warning: {name}: {} frames wait in the spool; {advice}", HumanCount(*frames));
    }
    for (_, cut) in cuts {
        eprintln!("{}: {}", if cut.mid_frame { "warning" } else { "error" }, cut.message);
    }
    for (name, failure) in failures {
        eprintln!("error: {name}: {failure}");
    }
    let (accepted, refused) =
        receipt.sources.iter().fold((0, 0), |sum, s| (sum.0 + s.accepted, sum.1 + s.refused));
    // A tap's counts include those of its earlier ingresses, so they give no rate.
    let span = match has_taps {
        true => format!("in all so far; this ingress ran for {seconds:.2} s"),
        false => format!("in {seconds:.2} s, {}", progress::rate(accepted + refused, seconds)),
    };
    eprintln!(
        "{} frames accepted and {} refused {span}",
        HumanCount(accepted),
        HumanCount(refused)
    );
}

fn exit_code(Ingested { cuts, failures, spooled, has_refused, .. }: &Ingested) -> ExitCode {
    if !failures.is_empty() || cuts.iter().any(|(_, cut)| !cut.mid_frame) {
        ExitCode::FAILURE
    } else if !cuts.is_empty() || !spooled.is_empty() || *has_refused {
        exit::incomplete()
    } else {
        ExitCode::SUCCESS
    }
}

#[test]
fn the_last_spool_dir_counts() {
    use clap::{Args as _, FromArgMatches};
    let words = "ingest --dir d -i eth1 --spool-dir /unit --spool-dir /own".split(' ');
    let matches = Args::augment_args(clap::Command::new("ingest")).try_get_matches_from(words);
    let args = Args::from_arg_matches(&matches.unwrap()).unwrap();
    assert_eq!(args.spool_dir, Some("/own".into()));
}
