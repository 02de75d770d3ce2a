//! A folder of what went into a cluster and what came out. Plain commands can write every file.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use seine_detect::Receipt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Seen;
use crate::error::{At, Error};

/// The start of the name of each `seine ingest --receipt`.
pub const RECEIPT: &str = "receipt";
/// The start of the name of each `seine alerts`, from offset 0 to the end of the log.
pub const READER: &str = "reader";
/// `seine status --json`, once all is saved.
pub const STATUS: &str = "status.json";
/// One [`Fault`] a line. Optional.
pub const FAULTS: &str = "faults.jsonl";
/// The output of `seine detect --receipt`.
pub const REFERENCE: &str = "reference.jsonl";
/// Its `--summary`. Optional.
pub const SUMMARY: &str = "summary.json";
/// `seine flows --json`, once all records are stored. Optional.
pub const FLOWS: &str = "flows.jsonl";
/// The output of `seine detect --receipt --flows`, if there are those.
pub const REFERENCE_FLOWS: &str = "reference-flows.jsonl";
/// The sources and rules to give `seine detect`, one argument a line, if there is no reference yet.
pub const DETECT_ARGUMENTS: &str = "detect.args";

pub struct Record {
    pub receipts: Vec<Receipt>,
    /// By file name.
    pub readers: BTreeMap<String, Vec<Seen>>,
    pub status: Status,
    pub faults: Vec<Fault>,
    pub reference: Vec<Seen>,
    pub summary: Option<Summary>,
    pub flows: Option<Flows>,
}

/// EVE lines, in any order.
pub struct Flows {
    pub stored: String,
    pub reference: String,
}

/// Times are Unix seconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub name: String,
    pub from: f64,
    /// When the last step of it, or of its repair, was taken.
    #[serde(default)]
    pub until: Option<f64>,
    /// No alert can be saved until it ends, as without a quorum, so its delays count from then.
    #[serde(default)]
    pub outage: bool,
    /// A span that lies wholly within the outage. No alert may both fall due and appear in it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub silent: Option<[f64; 2]>,
}

/// The part of `seine status --json` that the promises are about.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    pub packets: Packets,
    pub alerts: u64,
    pub sources: Vec<SourceStatus>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Packets {
    pub offered: u64,
    pub accepted: u64,
    pub refused: u64,
    pub applied: u64,
    pub refused_by_reason: BTreeMap<String, u64>,
    pub accepted_checksum: u64,
    pub applied_checksum: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct SourceStatus {
    pub name: String,
    pub accepted: u64,
    pub refused: u64,
}

/// The part of `seine detect --summary` that says how many frames each source has.
#[derive(Clone, Debug, Deserialize)]
pub struct Summary {
    pub sources: Vec<SourceSummary>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct SourceSummary {
    pub name: String,
    pub frames: u64,
    pub refused: u64,
}

impl Record {
    pub fn load(dir: &Path) -> Result<Self, Error> {
        let alerts = |path: &Path| Seen::all(&fs::read_to_string(path).at(path)?).at(path);
        let reader = |path: PathBuf| {
            Ok((path.file_name().unwrap_or_default().display().to_string(), alerts(&path)?))
        };
        let optional = |name| Some(dir.join(name)).filter(|path| path.exists());
        let text = |path: PathBuf| fs::read_to_string(&path).at(&path);
        let flows = |stored| -> Result<_, Error> {
            Ok(Flows { stored: text(stored)?, reference: text(dir.join(REFERENCE_FLOWS))? })
        };
        Ok(Self {
            flows: optional(FLOWS).map(flows).transpose()?,
            receipts: receipts(dir)?,
            readers: named(dir, READER)?.into_iter().map(reader).collect::<Result<_, Error>>()?,
            status: read_json(&dir.join(STATUS))?,
            faults: optional(FAULTS).map(|path| faults(&path)).transpose()?.unwrap_or_default(),
            reference: alerts(&dir.join(REFERENCE))?,
            summary: optional(SUMMARY).map(|path| read_json(&path)).transpose()?,
        })
    }
}

pub fn receipts(dir: &Path) -> Result<Vec<Receipt>, Error> {
    named(dir, RECEIPT)?.iter().map(|path| read_json(path)).collect()
}

/// One receipt for the whole run. Of a source's writers it takes the one that got furthest, and of
/// the schedules the latest, since time waits for every source.
pub fn merge(receipts: &[Receipt]) -> Receipt {
    let mut sources: Vec<_> = receipts.iter().flat_map(|r| r.sources.clone()).collect();
    sources.sort_by_key(|s| (s.name.clone(), std::cmp::Reverse((s.offered, s.promised_ns))));
    sources.dedup_by_key(|source| source.name.clone());
    let lateness = |pace: &seine_detect::Pace| pace.wall_start - pace.trace_start;
    let paces = receipts.iter().filter_map(|receipt| receipt.pace);
    let pace = paces.max_by(|a, b| lateness(a).total_cmp(&lateness(b)));
    let fullest = receipts.iter().max_by_key(|r| (r.rules.len(), r.zones != Default::default()));
    // An absence can only be cut short later.
    let mut absences: Vec<_> = receipts.iter().flat_map(|r| r.absences.clone()).collect();
    absences.sort_by_key(|absence| {
        (absence.from_ns, absence.source.clone(), absence.reach, absence.until_ns)
    });
    absences.dedup_by_key(|absence| (absence.from_ns, absence.source.clone(), absence.reach));
    Receipt { sources, pace, absences, ..fullest.cloned().unwrap_or_default() }
}

fn faults(path: &Path) -> Result<Vec<Fault>, Error> {
    let text = fs::read(path).at(path)?;
    serde_json::Deserializer::from_slice(&text).into_iter().collect::<Result<_, _>>().at(path)
}

/// The files whose names start so. There must be one.
fn named(dir: &Path, start: &str) -> Result<Vec<PathBuf>, Error> {
    let entries = fs::read_dir(dir).at(dir)?.collect::<Result<Vec<_>, _>>().at(dir)?;
    let wanted = entries.iter().filter(|e| e.file_name().to_string_lossy().starts_with(start));
    let mut paths: Vec<_> = wanted.map(|entry| entry.path()).collect();
    paths.sort();
    if paths.is_empty() { Err(format!("no file is named {start}*")).at(dir) } else { Ok(paths) }
}

pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    serde_json::from_slice(&fs::read(path).at(path)?).at(path)
}
