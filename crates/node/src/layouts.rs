//! A keeper's record of how each version of the rules was compiled.
//!
//! Tables, updates and checkpoints do not name their parts. A build that lays the same rules out
//! differently would misread them, so it is stopped before it opens the folder.

use std::fs;
use std::path::{Path, PathBuf};

use seine_rules::{Program, RuleSet};
use serde::{Deserialize, Serialize};

use crate::error::{At, Error};
use crate::guarded;
use crate::program::build;

const FOLDER: &str = "layouts";
/// A group's log may still hold updates of rules that were replaced long ago.
const KEPT_VERSIONS: u32 = 64;

#[derive(Serialize, Deserialize)]
struct Record {
    build: String,
    rules: RuleSet,
    layout: String,
}

fn layout_of(rules: &RuleSet) -> Result<String, String> {
    let program = Program::shared(rules).map_err(|errors| errors.to_string())?;
    Ok(program.stored_layout().into())
}

/// Each record's version of the rules and its path, oldest first.
fn records(data: &Path) -> Vec<(u32, PathBuf)> {
    let paths = fs::read_dir(data.join(FOLDER)).into_iter().flatten().flatten();
    let version = |path: &Path| path.file_name()?.to_str()?.strip_suffix(".json")?.parse().ok();
    let mut records: Vec<_> =
        paths.filter_map(|entry| Some((version(&entry.path())?, entry.path()))).collect();
    records.sort();
    records
}

pub(crate) fn record(data: &Path, version: u32, rules: &RuleSet) -> Result<(), Error> {
    let (folder, name) = (data.join(FOLDER), format!("{version}.json"));
    if guarded::read::<Record>(&folder.join(&name)).is_ok() {
        return Ok(());
    }
    let layout = layout_of(rules).map_err(Error::Other)?;
    fs::create_dir_all(&folder).and_then(|()| seine_files::sync_name(&folder)).at(&folder)?;
    let record = Record { build: build().into(), rules: rules.clone(), layout };
    guarded::write(&folder.join(name), &record)?;
    let is_old = |(earlier, _): &(u32, _)| version.saturating_sub(*earlier) >= KEPT_VERSIONS;
    records(data).into_iter().filter(is_old).try_for_each(|(_, at)| fs::remove_file(&at).at(&at))
}

/// Writes again the records that have a flipped bit, or no checksum yet. They must have been checked.
pub(crate) fn renew(data: &Path) -> Result<(), Error> {
    records(data).into_iter().try_for_each(|(_, path)| {
        guarded::read::<Record>(&path).map_or(Ok(()), |record| guarded::write(&path, &record))
    })
}

/// Fails if this build would misread the keeper's folder `data`. It changes nothing, so it can
/// also be asked while another build runs there.
pub fn check_layouts(data: &Path) -> Result<(), Error> {
    for (version, path) in records(data).into_iter().rev() {
        let then: Record = match guarded::read(&path) {
            // Damage must not keep the replicas from being repaired.
            Err(Error::File { .. }) => continue,
            record => record?,
        };
        let difference = match layout_of(&then.rules) {
            Ok(layout) if layout == then.layout => continue,
            Ok(layout) => first_difference(&then.layout, &layout),
            Err(errors) => format!("they do not compile:\n{errors}"),
        };
        let (data, ours, theirs) = (data.display(), build(), then.build.escape_debug());
        return Err(Error::Other(format!(
            "build {ours} would misread {data}, so go on with the build that ran there last. Build \
             {theirs} laid out version {version} of the rules in another way: {difference}"
        )));
    }
    Ok(())
}

fn first_difference(then: &str, now: &str) -> String {
    let lines = |text| str::lines(text).map(str::trim).chain(["nothing more"]);
    let differing = lines(then).zip(lines(now)).find(|(then, now)| then != now);
    differing.map_or_else(String::new, |(then, now)| format!("it had `{then}`, not `{now}`"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal_after(edit: impl Fn(String) -> String) -> Option<String> {
        let data = tempfile::tempdir().unwrap();
        (1..=2).for_each(|version| record(data.path(), version, &RuleSet::builtin()).unwrap());
        let path = data.path().join("layouts/1.json");
        fs::write(&path, edit(fs::read_to_string(&path).unwrap())).unwrap();
        check_layouts(data.path()).err().map(|error| error.to_string())
    }

    #[test]
    fn another_layout_of_any_version_is_refused() {
        assert_eq!(refusal_after(|text| text), None);
        let swap = |text: String| {
            text.replace("client_port, server_port, p", "server_port, client_port, p")
        };
        // As the releases wrote it.
        let unguarded = |text: String| text.replacen("crc32", "other", 1);
        let why = refusal_after(|text| unguarded(swap(text))).unwrap();
        assert!(why.contains("version 1") && why.contains("server_port, client_port"), "{why}");
        let why =
            refusal_after(|text| unguarded(text.replace("rule address_scan", "rule"))).unwrap();
        assert!(why.contains("do not compile"), "{why}");
    }

    #[test]
    fn a_damaged_record_is_no_reason_to_stop() {
        assert_eq!(refusal_after(|text| text[..100].into()), None);
        for (from, to) in [
            ("rule address_scan", "rule address_scao"),
            ("port, p", "port, q"),
            ("port, p", "port, s"),
        ] {
            assert_eq!(refusal_after(|text| text.replacen(from, to, 1)), None);
        }
    }

    #[test]
    fn only_the_newest_versions_are_kept() {
        let data = tempfile::tempdir().unwrap();
        for version in [1, 2, KEPT_VERSIONS + 1] {
            record(data.path(), version, &RuleSet::default()).unwrap();
        }
        let kept = records(data.path()).into_iter().map(|(version, _)| version);
        assert_eq!(Vec::from_iter(kept), [2, KEPT_VERSIONS + 1]);
    }
}
