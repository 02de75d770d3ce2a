use std::fs::{self, File};
use std::io::{self, BufWriter, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;

use anyhow::Context;
use seine_capture::Frames;
use seine_trace::{Spec, write_pcap};

use crate::exit::usage;

const AFTER_HELP: &str = "\
Settings, with their defaults:
  seed=1 rate=100k seconds=10 taps=4   The seed; benign packets a second; length; taps
  tap=N                                Only this tap
  read=5% ipv6=20% asymmetric=50%      Packets on cleartext ports; IPv6 flows; flows on two taps
  flows=0                              Flows held open
  lookalikes=rate/4000                 Flows a second of NAT addresses, resolvers and the like
  load=steady surge=2 uneven=10%       Also day, step and burst; their height; random wander
  attacks=full waves=30 alerts=20      Also light and none; seconds between waves; small ones a second
  scan=0 hammer=0 flood=0 elephant=0   Hot keys, each at so many a second
  flood_from=0 flood_until=seconds     When the flood begins and ends
  pair=0                               One address pair's share of new flows
  tiny cut                             Shrink encrypted payloads; leave them out of the capture
  encap=none                           vlan qinq mpls pppoe ipip gre erspan vxlan geneve gtpu mixed
  carrier                              A carrier's mix: five times the new flows, and encap=mixed
  midstream                            With carrier: long flows as a restarted ingress meets them
  today                                carrier,ipv6=33%,quic=37%,postquantum=50%,scanners=30k
  quic postquantum=0 scanners=0        Encrypted flows that are QUIC; that have long hellos; scanners
  sealed                               QUIC's Initials hold real hellos
  infected                             Infected hosts for the rules that need --network, and their lookalikes
  start=1799063997                     In Unix seconds

Examples:
  seine gen seed=7,rate=50k --out trace         trace/tap0.pcap ... and trace/planted.json
  seine gen seed=7 --merged all.pcap            all.pcap, and planted.json beside it
  seine gen seed=7 --merged - | seine detect -r -
  seine detect -r gen:seed=7                    The same frames, with no file or pipe

A packet takes about 880 bytes of file, or about 120 with `cut`. The addresses are made up and
some belong to real networks: do not replay a trace onto one.";

/// Write a seeded synthetic trace and the list of the attacks planted in it
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    /// Settings with commas between them, such as seed=1,rate=2M,seconds=60,taps=4
    #[arg(default_value = "", hide_default_value = true)]
    spec: Spec,

    #[command(flatten)]
    outputs: Outputs,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
struct Outputs {
    /// Write one pcap for each tap, and planted.json, in this directory
    #[arg(short, long, value_name = "DIR", conflicts_with = "merged")]
    out: Option<PathBuf>,

    /// Write all taps as one pcap, with planted.json beside it; - is standard output
    #[arg(short = 'w', long, value_name = "FILE")]
    merged: Option<PathBuf>,

    /// Write the planted list here instead; alone, write only the list
    #[arg(long, value_name = "FILE")]
    planted: Option<PathBuf>,
}

pub fn run(Args { spec, outputs }: Args) -> anyhow::Result<ExitCode> {
    let (frames, folder) = match (&outputs.out, &outputs.merged) {
        (Some(folder), _) => (write_taps(&spec, folder)?, Some(&**folder)),
        (_, Some(path)) if path.as_os_str() == "-" => {
            if io::stdout().is_terminal() {
                return Err(usage("standard output is a terminal; pipe it, or name a file"));
            }
            (write_pcap(&mut spec.merged(), io::stdout().lock())?, None)
        }
        (_, Some(path)) => (write_file(&mut spec.merged(), path)?, path.parent()),
        (None, None) => (0, None),
    };

    let planted = spec.planted();
    let attacks = planted.iter().filter(|planted| planted.must_fire()).count();
    let decoys = planted.iter().filter(|planted| planted.is_decoy()).count();
    if let Some(path) = outputs.planted.or(folder.map(|folder| folder.join("planted.json"))) {
        let list = serde_json::json!({ "version": 1, "spec": spec, "planted": planted });
        let mut file = BufWriter::new(create(&path)?);
        writeln!(file, "{list:#}").and_then(|()| file.flush()).with_context(|| writing(&path))?;
    }
    writeln!(io::stderr(), "{spec}: wrote {frames} frames; {attacks} attacks, {decoys} decoys")?;
    Ok(ExitCode::SUCCESS)
}

fn write_taps(spec: &Spec, folder: &Path) -> anyhow::Result<u64> {
    fs::create_dir_all(folder).with_context(|| writing(folder))?;
    thread::scope(|scope| {
        let start = |(name, mut tap): (String, Box<dyn Frames>)| {
            scope.spawn(move || write_file(&mut *tap, &folder.join(name + ".pcap")))
        };
        let writers: Vec<_> = spec.taps().into_iter().map(start).collect();
        writers.into_iter().map(|writer| writer.join().expect("writers do not panic")).sum()
    })
}

fn write_file(frames: &mut dyn Frames, path: &Path) -> anyhow::Result<u64> {
    write_pcap(frames, create(path)?).with_context(|| writing(path))
}

fn create(path: &Path) -> anyhow::Result<File> {
    crate::output::create(path).with_context(|| writing(path))
}

fn writing(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
