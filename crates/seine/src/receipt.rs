//! A receipt on the disk: writing it whole, and holding a run of the reference against it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use indicatif::HumanCount;
use seine_detect::{Mismatch, Receipt, RefusedRange, SourceReceipt, Summary, eve_timestamp};
use seine_lists::ListVersion;
use seine_model::SECOND;

use crate::exit::usage;

/// It is parsed as it is read, so a receipt may have any size, and another file fails at once.
pub fn read(path: &Path) -> anyhow::Result<Receipt> {
    let cannot_read = || format!("cannot read the receipt {}", path.display());
    let file = File::open(path).with_context(cannot_read)?;
    serde_json::from_reader(BufReader::new(file)).map_err(|error| match error.is_io() {
        true => anyhow::Error::new(error).context(cannot_read()),
        false => usage(format!("{} is not a receipt: {error}", path.display())),
    })
}

/// Gives its lists their entries, by their hashes.
pub fn fill_lists(receipt: &mut Receipt, given: &[(String, ListVersion)]) {
    let named = receipt.rules.iter().flat_map(|from| from.rules.lists.values());
    for (name, list) in given {
        if !receipt.rules.is_empty() && named.clone().all(|it| it.hash != list.hash) {
            eprintln!("warning: the receipt names no list with the entries given for `{name}`");
        }
    }
    let known = named.chain(given.iter().map(|(_, list)| list));
    let known = Vec::from_iter(known.filter_map(|list| list.entries.clone()));
    for list in receipt.rules.iter_mut().flat_map(|from| from.rules.lists.values_mut()) {
        list.entries = known.iter().find(|it| *it.hash() == list.hash).cloned();
    }
}

/// A message for each list that was in force for some of the input, and has no entries.
fn missing_lists(receipt: &Receipt, summary: &Summary) -> Vec<String> {
    let began = summary.sources.iter().filter_map(|source| source.first_ns).min();
    // Timers go on for a second after the last frame.
    let ended = summary.sources.iter().filter_map(|it| it.last_ns?.checked_add(SECOND)).max();
    let mut missing = BTreeMap::new();
    for (nth, from) in receipt.rules.iter().enumerate() {
        let has_lasted = receipt.rules.get(nth + 1).is_none_or(|next| Some(next.from_ns) > began);
        let lists = from.rules.lists.iter().filter(|_| has_lasted && Some(from.from_ns) <= ended);
        for (name, ListVersion { hash, .. }) in lists.filter(|(_, it)| it.entries.is_none()) {
            let from = eve_timestamp(from.from_ns);
            missing.entry(hash).or_insert(format!(
                "add --list {name}=FILE with the entries that it had from {from} (hash {hash:.12})"
            ));
        }
    }
    missing.into_values().collect()
}

/// Where a run's receipt goes.
pub struct Destination {
    path: PathBuf,
    inherited: Option<File>,
}

impl Destination {
    /// Fails as [`Self::write`] would, but leaves the last receipt alone.
    pub fn check(path: &Path) -> anyhow::Result<Self> {
        let check = || {
            let new = Self { path: path.into(), inherited: crate::output::inherited(path)? };
            let real = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
            match real.parent() {
                _ if new.is_stream() => Ok(new),
                Some(folder) if !real.is_dir() => tempfile::tempfile_in(folder).map(|_| new),
                _ => Err(io::ErrorKind::IsADirectory.into()),
            }
        };
        check().with_context(|| cannot_write(path))
    }

    /// A stream is never replaced, even where it leads to a file, so it gets only one receipt.
    pub fn is_stream(&self) -> bool {
        let path = &self.path;
        self.inherited.is_some()
            || path.starts_with("/proc")
            || path.exists() && !path.is_file() && !path.is_dir()
    }

    pub fn has_receipt(&self) -> bool {
        self.path.is_file() && !self.is_stream()
    }

    pub fn write(&self, receipt: &Receipt) -> anyhow::Result<()> {
        let (path, text) = (&self.path, serde_json::to_string(receipt)? + "\n");
        let send = |mut stream: &File| stream.write_all(text.as_ref());
        let written = match &self.inherited {
            Some(stream) => send(stream),
            None if self.is_stream() => {
                File::options().append(true).open(path).and_then(|stream| send(&stream))
            }
            None => {
                seine_files::replace(&fs::canonicalize(path).unwrap_or(path.into()), text.as_ref())
            }
        };
        written.with_context(|| cannot_write(path))
    }
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write the receipt {}", path.display())
}

/// A reason why the reference's alerts may not be the cluster's.
pub struct Doubt {
    pub message: String,
    /// The input is what the receipt describes, and the receipt is whole.
    pub is_only_partial: bool,
}

/// `has_own_rules` says that the command line replaced the receipt's first rules.
pub fn doubts(receipt: &Receipt, summary: &Summary, has_own_rules: bool) -> Vec<Doubt> {
    let wrong = |message| Doubt { message, is_only_partial: false };
    let mut doubts = Vec::from_iter(missing_lists(receipt, summary).into_iter().map(wrong));
    for source in receipt.sources.iter().filter(|source| !source.files.is_empty()) {
        let name = &source.name;
        let read = summary.sources.iter().find(|read| read.name == *name);
        doubts
            .extend(read.map_or(Some(Mismatch::Files), |read| read.mismatch).map(|it| match it {
            Mismatch::Files => wrong(format!(
                "{name}: the input lacks frames that the receipt describes; give the files that \
                 were ingested, and --sort only if they were sorted"
            )),
            Mismatch::Earlier(frames) => Doubt {
                message: format!(
                    "{name}: the cluster had {} frames from earlier files, which are not read",
                    HumanCount(frames)
                ),
                is_only_partial: true,
            },
            Mismatch::Resorted => Doubt {
                message: format!(
                    "{name}: the cluster had these frames, but sorted them as their files came, so \
                     it took those at the files' borders in another order"
                ),
                is_only_partial: true,
            },
            Mismatch::Accepted(frames) => wrong(format!(
                "{name}: the cluster had accepted {} frames, and the input has more or fewer",
                HumanCount(frames)
            )),
        }));
        let listed = source.refusals.iter().map(RefusedRange::count).fold(0, u64::saturating_add);
        if listed < source.refused {
            doubts.push(wrong(format!("{name}: the receipt no longer lists its first refusals")));
        }
    }
    for SourceReceipt { name, blind_spots, .. } in &receipt.sources {
        if blind_spots.len() >= SourceReceipt::MOST_BLIND_SPOTS {
            doubts
                .push(wrong(format!("{name}: the receipt no longer lists its first blind spots")));
        }
    }
    let began = summary.sources.iter().filter_map(|source| source.first_ns).min();
    if began.is_some_and(|began| began < receipt.absences_known_from()) {
        let from = eve_timestamp(receipt.absences_known_from());
        doubts.push(wrong(format!("the receipt no longer lists the absences from before {from}")));
    }
    let partial = |message: &str| Doubt { message: message.into(), is_only_partial: true };
    if receipt.is_of_earlier_release() {
        doubts.push(partial(
            "an earlier release wrote this receipt, and detection has changed since; that \
             release's `seine detect` gives them exactly",
        ));
    } else if began.is_some() && began < receipt.upgraded_at_ns {
        doubts.push(partial(
            "an earlier release judged the first frames, and detection has changed since",
        ));
    }
    let ruled_from = receipt.rules.first().map_or(0, |first| first.from_ns);
    if !has_own_rules && began.is_some_and(|began| began < ruled_from) {
        let from = eve_timestamp(ruled_from);
        doubts.push(wrong(format!("the receipt no longer lists the rules from before {from}")));
    }
    if !has_own_rules && receipt.lacks_settings {
        doubts.push(wrong(
            "the receipt lacks the cluster's rules, since the cluster was away; give --rules"
                .into(),
        ));
    }
    doubts
}
