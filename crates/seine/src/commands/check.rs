use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use anyhow::Context;
use seine_drill::{Limits, Record, record};
use serde::Serialize;
use serde_json::Value;

use crate::exit::usage;

const RECORD: &str = "\
A record is a folder that `seine drill` writes, or that you fill from a fresh cluster's run:
  receipt*         from each `seine ingest --pace realtime --receipt FILE --wait`
  reader*          from each `seine alerts --follow --stamp`, or a last `seine alerts`
  status.json      from `seine status --json`, once all is saved
  faults.jsonl     optional: {\"name\": \"kill k2\", \"from\": UNIX, \"until\": UNIX, \"outage\": false}
  reference.jsonl  from `seine detect --receipt`; written for you if you give its arguments
  summary.json     optional: from its --summary
  flows.jsonl      optional: from `seine flows --json`, once all records are stored
  reference-flows.jsonl  with those: from `seine detect --receipt --flows`; written for you too

Examples:
  seine check record
  seine check record -- -r gen:seed=7,rate=2M,seconds=60,taps=4";

/// Hold the record of a run against each promise. Exit 0 only if none is broken
#[derive(clap::Args)]
#[command(after_help = RECORD)]
pub struct Args {
    /// The record's folder
    record: PathBuf,

    #[command(flatten)]
    verdict: Verdict,

    /// Sources and rules for `seine detect` [default: the lines of RECORD/detect.args]
    #[arg(last = true)]
    detect: Vec<String>,
}

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct Verdict {
    /// The most that an alert may take from when its timestamp was due at ingress
    #[arg(long, value_name = "SECONDS", default_value_t = Limits::PROMISED.healthy_s)]
    healthy: f64,

    /// The same during a fault, and for this long after it
    #[arg(long, value_name = "SECONDS", default_value_t = Limits::PROMISED.recovery_s)]
    recovery: f64,

    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

impl Verdict {
    pub fn limits(&self) -> Limits {
        Limits { healthy_s: self.healthy, recovery_s: self.recovery }
    }

    pub fn print(&self, report: &(impl Display + Serialize)) -> anyhow::Result<()> {
        match self.json {
            true => writeln!(io::stdout(), "{}", serde_json::to_string(report)?)?,
            false => write!(io::stdout(), "{report}")?,
        }
        Ok(())
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    match args.detect.is_empty() {
        true => judge(&args.record, &args.verdict),
        false => judge_anew(&args.record, &args.detect, &args.verdict),
    }
}

pub fn judge(dir: &Path, verdict: &Verdict) -> anyhow::Result<ExitCode> {
    if dir.join(record::REFERENCE).exists() {
        return compare(dir, verdict);
    }
    let advice = "the record has no reference.jsonl; add the run's sources, as in -- -r FILE";
    let lines = fs::read_to_string(dir.join(record::DETECT_ARGUMENTS));
    let lines = lines.map_err(|_| usage(advice))?;
    judge_anew(dir, &lines.lines().map(str::to_owned).collect::<Vec<_>>(), verdict)
}

/// Input that does not fit the receipt still gets its report, but never passes.
fn judge_anew(dir: &Path, arguments: &[String], verdict: &Verdict) -> anyhow::Result<ExitCode> {
    let is_sound = run_reference(dir, arguments)?;
    let code = compare(dir, verdict);
    if !is_sound {
        fs::remove_file(dir.join(record::REFERENCE))?;
        anyhow::bail!("the reference failed");
    }
    code
}

fn compare(dir: &Path, verdict: &Verdict) -> anyhow::Result<ExitCode> {
    let report = seine_drill::check(&Record::load(dir)?, verdict.limits());
    verdict.print(&report)?;
    Ok(if report.holds() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Returns whether `detect` stands by its alerts.
fn run_reference(dir: &Path, arguments: &[String]) -> anyhow::Result<bool> {
    let (receipt, partial) = (dir.join("merged-receipt.json"), dir.join("partial-reference"));
    let merged = serde_json::to_string(&record::merge(&record::receipts(dir)?))?;
    fs::write(&receipt, merged).with_context(|| format!("cannot write in {}", dir.display()))?;
    let program = std::env::current_exe()?;
    let [mut detect, mut flows] = [(); 2].map(|()| {
        let mut detect = Command::new(&program);
        detect.arg("detect").args(arguments).arg("--receipt").arg(&receipt);
        detect
    });
    if dir.join(record::FLOWS).exists() {
        // Whatever fails here fails below too.
        flows.arg("--flows").stdout(File::create(dir.join(record::REFERENCE_FLOWS))?).status()?;
    }
    let summary = dir.join(record::SUMMARY);
    File::create(&summary)?;
    let status = detect.arg("--summary").arg(&summary).stdout(File::create(&partial)?).status()?;
    let summary: Value = serde_json::from_slice(&fs::read(summary)?).unwrap_or_default();
    let is_read = |sources: &Vec<Value>| sources.iter().all(|source| source["error"].is_null());
    anyhow::ensure!(summary["sources"].as_array().is_some_and(is_read), "the reference failed");
    fs::rename(partial, dir.join(record::REFERENCE))?;
    Ok(matches!(status.code(), Some(0 | 3)))
}
