use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::Context;
use indicatif::HumanCount;
use seine_capture::{Frames, Refusal, Zones, mostly_undecoded};
use seine_detect::{Detector, Options, Reference, Refused, Summary, eve_json};
use seine_rules::{Program, RuleSet};

use crate::args::{self, Input, InputArgs, ListFile, RingArgs, RuleArgs};
use crate::exit;
use crate::progress::{self, Progress};
use crate::receipt::{self, Doubt};

const EXAMPLES: &str = "\
Examples:
  seine detect -r capture.pcap
  seine detect -r east.pcap -r west.pcap.zst --summary summary.json
  seine detect -r capture.pcap --set address_scan.threshold=100
  seine detect -r capture.pcap --list threats=feed.txt
  seine detect -r capture.pcap --flows
  tcpdump -U -w - | seine detect -r -
  seine detect -i eth1";

/// Print the alerts in captures or live traffic, on this machine alone
///
/// This is the reference: a cluster that accepts the same frames raises the same alerts.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    inputs: InputArgs,

    #[command(flatten)]
    ring: RingArgs,

    #[command(flatten)]
    rules: RuleArgs,

    /// Give a list its entries, as `seine lists load` does. With --receipt, give each version that was in force
    #[arg(long = "list", value_name = "NAME[:COLUMN]=FILE", value_parser = ListFile::of_flag)]
    lists: Vec<ListFile>,

    /// Skip the frames that this receipt from `seine ingest` lists as refused, and use its rules
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,

    /// Write the counts of frames, flows, alerts and what could not be read, as JSON
    #[arg(long, value_name = "FILE")]
    summary: Option<PathBuf>,

    /// Print the incidents at the end, as `seine incidents --json` does, and no alerts
    #[arg(long)]
    incidents: bool,

    /// Print the records of flows, as `seine flows --json` does, and no alerts
    #[arg(long, conflicts_with = "incidents")]
    flows: bool,

    /// Read every payload byte and use no machine code. Slower than a cluster, and shows what that leaves out
    #[arg(long)]
    whole: bool,

    /// Keep flows apart by these ids, where addresses are reused: none, vlan, tunnel or both
    #[arg(long)]
    zones: Option<Zones>,

    /// A UDP port to which switches send Jmirror or HP ERM, beside 30030 and 7932
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    mirror_port: Option<u16>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    crate::heap::fit_reference();
    let started = Instant::now();
    let mut inputs = args.inputs.inputs_with(&args.ring)?;
    let mut options = options(&args, &inputs)?;
    let listed = options.receipt.iter().flat_map(|receipt| &receipt.sources);
    crate::args::keep_former_names(&mut inputs, || Ok(listed.map(|it| it.name.clone()).collect()))?;
    let sources =
        inputs.iter().map(|it| open(it, inputs.len() > 1)).collect::<anyhow::Result<_>>()?;
    let receipt = options.receipt.clone().unwrap_or_default();
    // Made before the run, so that a wrong path costs no waiting.
    let create =
        |path| crate::output::create(path).with_context(|| cannot("write the summary", path));
    let summary_file = args.summary.as_deref().map(create).transpose()?;
    if !options.live.is_empty() {
        options.stop = exit::stop_on_signal()?;
        eprintln!("Listening on {}. Ctrl-C stops.", options.live.join(", "));
    }

    let (progress, stop) = (Progress::new(&inputs), options.stop.clone());
    let shown = progress.clone();
    options.on_progress = Box::new(move |read| shown.update(read.frames, read.captured_bytes));
    let flows = args.flows.then(|| print_flows(&mut options));
    let mut printed = Ok(());
    let mut summary = Reference::run(sources, options, |alert| {
        if printed.is_ok() && !args.incidents && !args.flows {
            let line = eve_json(&alert, None) + "\n";
            printed = progress.suspend(|| io::stdout().write_all(line.as_bytes()));
            stop.fetch_or(printed.is_err(), Ordering::Relaxed);
        }
    });
    progress.finish();
    printed.context("cannot print an alert")?;
    flows.map_or(Ok(()), |finish| finish()).context("cannot print a flow")?;
    if args.incidents {
        super::incidents::print_as_json(std::mem::take(&mut summary.incidents))?;
    }

    if let Some(mut file) = summary_file {
        let json = serde_json::to_string_pretty(&summary)?;
        writeln!(file, "{json}").context("cannot write the summary")?;
    }
    report(&summary, started.elapsed().as_secs_f64())?;
    let doubts = receipt::doubts(&receipt, &summary, args.rules.given());
    for Doubt { message, is_only_partial } in &doubts {
        let level = if *is_only_partial { "warning" } else { "error" };
        eprintln!("{level}: these may not be the cluster's alerts: {message}");
    }
    Ok(exit_code(&summary, &doubts))
}

/// Gives what says, after the run, whether all were printed.
fn print_flows(options: &mut Options) -> impl FnOnce() -> io::Result<()> + use<> {
    let shared = Arc::new(Mutex::new((io::BufWriter::new(io::stdout()), Ok(()))));
    let (own, stop, is_live) = (shared.clone(), options.stop.clone(), !options.live.is_empty());
    options.on_record = Box::new(move |record| {
        let (out, printed) = &mut *own.lock().expect("a panic ends the process");
        if printed.is_ok() {
            *printed = writeln!(out, "{}", record.eve_json())
                .and_then(|()| if is_live { out.flush() } else { Ok(()) });
            stop.fetch_or(printed.is_err(), Ordering::Relaxed);
        }
    });
    move || {
        let (out, printed) = &mut *shared.lock().expect("a panic ends the process");
        std::mem::replace(printed, Ok(())).and_then(|()| out.flush())
    }
}

/// Beside others, a file that cannot be opened is a source that fails at once.
fn open(input: &Input, has_others: bool) -> anyhow::Result<(String, Box<dyn Frames>)> {
    input.open_named().or_else(|error| match has_others && !input.live {
        true => Ok((input.name.clone(), seine_capture::failed(error.downcast()?))),
        false => Err(error),
    })
}

fn options(args: &Args, inputs: &[Input]) -> anyhow::Result<Options> {
    let (mut rules, detector) = args.rules.compile()?;
    let lists = args.lists.iter().map(ListFile::read).collect::<anyhow::Result<Vec<_>>>()?;
    rules.lists.extend(lists.clone());
    if rules.lists.len() < lists.len() && args.receipt.is_none() {
        return Err(exit::usage("--list gives one name twice; join the files, or use two names"));
    }
    rules.history = args.flows;
    let compile = |rules: &RuleSet| {
        let usual = args::compile(rules)?;
        anyhow::Ok(match args.whole {
            true => Arc::new(Detector::new(Arc::new(Program::compile(rules)?.into_oracle()))?),
            false => usual,
        })
    };
    let is_as_loaded = lists.is_empty() && !args.flows && !args.whole;
    let mut options = Options::new(if is_as_loaded { detector } else { compile(&rules)? });
    options.live = inputs.iter().filter(|i| i.live).map(|input| input.name.clone()).collect();
    options.incidents = args.incidents;
    options.zones = Zones::default().with(args.zones, args.mirror_port);
    let Some(path) = &args.receipt else { return Ok(options) };

    let mut receipt = receipt::read(path)?;
    receipt::fill_lists(&mut receipt, &lists);
    for name in receipt.sources.iter().map(|source| &source.name) {
        if inputs.iter().all(|input| input.name != *name) {
            eprintln!("warning: the receipt's source `{name}` is not read; add -r {name}=FILE");
        }
    }
    // Rules on the command line take the place of the receipt's first.
    for (index, scheduled) in receipt.rules.iter().enumerate() {
        let mut rules = scheduled.rules.clone();
        rules.lists.retain(|_, list| list.entries.is_some());
        // A cluster's records begin and end with its history.
        rules.history =
            args.flows && (rules.history || receipt.rules.iter().all(|it| !it.rules.history));
        match index {
            0 if args.rules.given() => {}
            0 => options.schedule[0].1 = compile(&rules)?,
            _ => options.schedule.push((scheduled.from_ns, compile(&rules)?)),
        }
    }
    options.zones = receipt.zones.with(args.zones, args.mirror_port);
    options.receipt = Some(receipt);
    Ok(options)
}

fn cannot(action: &str, path: &Path) -> String {
    format!("cannot {action} {}", path.display())
}

fn report(summary: &Summary, seconds: f64) -> io::Result<()> {
    let mut out = io::stderr().lock();
    for source in &summary.sources {
        let name = &source.name;
        for refused in &source.refusals {
            writeln!(out, "warning: {name}: {}", explain(refused))?;
        }
        if source.kernel_drops > 0 {
            let drops = count(source.kernel_drops, "frame");
            writeln!(out, "warning: {name}: the kernel dropped {drops} before they were read")?;
        }
        if let Some(percent) = mostly_undecoded(source.undecoded.values().sum(), source.frames) {
            writeln!(
                out,
                "warning: {name}: {percent}% of its frames were not decoded, so most of its traffic went unwatched"
            )?;
        }
        if source.unopened > (source.frames - source.refused) / 2 {
            writeln!(
                out,
                "warning: {name}: most of its frames are a tunnel that is not opened, so the traffic \
                 inside went unwatched"
            )?;
        }
        if let Some(error) = &source.error {
            let level = if error.is_cut() { "warning" } else { "error" };
            writeln!(out, "{level}: {error}; read {} before it", count(source.frames, "frame"))?;
        }
    }
    if let Some(percent) = summary.handshakes.mostly_halved() {
        writeln!(
            out,
            "warning: {percent}% of TCP handshakes lack a half, so the mirror is sampled or loses most \
             frames. Alerts on scans can name honest hosts"
        )?;
    }
    let Summary { frames, flows, alerts, one_way_flows, .. } = *summary;
    writeln!(
        out,
        "{} from {} and {} ({:.0}% seen in one direction only) in {seconds:.2} s, {}",
        count(alerts, "alert"),
        count(frames, "frame"),
        count(flows, "flow"),
        100.0 * one_way_flows as f64 / flows.max(1) as f64,
        progress::rate(frames, seconds),
    )?;
    for (title, counts) in [("Not decoded", &summary.undecoded), ("Not read", &summary.unread)] {
        let listed: Vec<_> =
            counts.iter().map(|(why, &n)| format!("{why} {}", HumanCount(n))).collect();
        if !listed.is_empty() {
            writeln!(out, "{title}: {}", listed.join(", "))?;
        }
    }
    Ok(())
}

fn explain(&Refused { reason, frames, first_frame, by_receipt, .. }: &Refused) -> String {
    match by_receipt {
        true => format!("skipped {} that the receipt lists as {reason}", count(frames, "frame")),
        false => explain_refusal(reason, frames, first_frame),
    }
}

pub fn explain_refusal(reason: Refusal, frames: u64, first_frame: u64) -> String {
    let why = match reason {
        Refusal::OutOfOrder => {
            "it is stamped over 1 s before an earlier frame, or lies in what an earlier file has \
             covered. If it is no repeat, add --sort, or give each tap its own -r"
        }
        Refusal::Future => {
            "its stamp jumps over 60 s ahead and the later frames do not bear that out, or it lies \
             after the present: beside live taps, weeks after its source's time, or as its only frame"
        }
        Refusal::Late => "it came after the merged time had passed it",
        Refusal::Overload => {
            "the cluster was behind or the spool was full; `seine status` says why"
        }
        Refusal::NoMemory => "the cluster's memory for state was full",
    };
    format!("refused {} as {reason}, first frame {first_frame}: {why}", count(frames, "frame"))
}

fn count(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", HumanCount(number), if number == 1 { "" } else { "s" })
}

fn exit_code(summary: &Summary, doubts: &[Doubt]) -> ExitCode {
    let errors = || summary.sources.iter().filter_map(|source| source.error.as_ref());
    if errors().any(|error| !error.is_cut()) || doubts.iter().any(|it| !it.is_only_partial) {
        ExitCode::FAILURE
    } else if summary.refused > 0 || errors().next().is_some() || !doubts.is_empty() {
        exit::incomplete()
    } else {
        ExitCode::SUCCESS
    }
}
