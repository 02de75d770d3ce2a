//! A keeper's record of how each version of the rules was compiled.
//!
//! Tables, updates and checkpoints do not name their parts. A build that lays the same rules out
//! differently would misread them, so it is stopped before it opens the folder.

use std::fs;
use std::path::{Path, PathBuf};

use base64::prelude::{BASE64_STANDARD, Engine};
use seine_encryption::{Header, Keyring};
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

/// It stays JSON with a format, by which an earlier release knows to leave the folder alone.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Stored {
    /// A record's JSON, encrypted, in Base64.
    Encrypted {
        #[serde(rename = "sealed")]
        encrypted: String,
    },
    /// Before format 5.
    Clear(Record),
}

impl Stored {
    fn encrypt(record: &Record, keys: &Keyring) -> Self {
        let json = serde_json::to_vec(record).expect("it is only text");
        Self::Encrypted { encrypted: BASE64_STANDARD.encode(keys.encrypt_file(FOLDER, &json)) }
    }

    fn is_under_newest(&self, keys: &Keyring) -> bool {
        let Self::Encrypted { encrypted } = self else { return false };
        let header = BASE64_STANDARD.decode(encrypted).ok().and_then(|file| Header::parse(&file));
        header.is_some_and(|header| keys.is_newest(header))
    }

    fn open(self, keys: Option<&Keyring>) -> Option<Record> {
        match self {
            Self::Encrypted { encrypted } => {
                let file = BASE64_STANDARD.decode(encrypted).ok()?;
                serde_json::from_slice(&keys?.decrypt_file(FOLDER, &file).ok()??).ok()
            }
            Self::Clear(record) => Some(record),
        }
    }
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

pub(crate) fn record(
    data: &Path,
    keys: &Keyring,
    version: u32,
    rules: &RuleSet,
) -> Result<(), Error> {
    let folder = data.join(FOLDER);
    let path = folder.join(format!("{version}.json"));
    if guarded::read::<Stored>(&path).is_ok_and(|stored| stored.open(Some(keys)).is_some()) {
        return Ok(());
    }
    let layout = layout_of(rules).map_err(Error::Other)?;
    fs::create_dir_all(&folder).and_then(|()| seine_files::sync_name(&folder)).at(&folder)?;
    let record = Record { build: build().into(), rules: rules.clone(), layout };
    guarded::write(&path, &Stored::encrypt(&record, keys))?;
    let is_old = |(earlier, _): &(u32, _)| version.saturating_sub(*earlier) >= KEPT_VERSIONS;
    records(data).into_iter().filter(is_old).try_for_each(|(_, at)| guarded::remove(&at))
}

/// Writes again the records that have a flipped bit, or are not under the newest key, and deletes
/// those that say nothing, which may be in clear. They must have been checked.
pub(crate) fn renew(data: &Path, keys: &Keyring) -> Result<(), Error> {
    for (_, path) in records(data) {
        let stored = guarded::read::<Stored>(&path).ok();
        let renewed = stored.and_then(|stored| match stored.is_under_newest(keys) {
            true => Some(stored),
            false => Some(Stored::encrypt(&stored.open(Some(keys))?, keys)),
        });
        match renewed {
            Some(stored) => guarded::write(&path, &stored)?,
            None => guarded::remove(&path)?,
        }
    }
    Ok(())
}

/// Fails if this build would misread the keeper's folder `data`. It changes nothing, so it can
/// also be asked while another build runs there.
pub fn check_layouts(access_dir: &Path, data: &Path) -> Result<(), Error> {
    // Whoever opens the replicas names a key that is missing or damaged.
    let keys = Keyring::load(access_dir).unwrap_or_default();
    for (version, path) in records(data).into_iter().rev() {
        let then = match guarded::read::<Stored>(&path) {
            Err(Error::File { .. }) => None,
            stored => stored?.open(keys.as_ref()),
        };
        // Damage must not keep the replicas from being repaired.
        let Some(then) = then else { continue };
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
    use seine_encryption::Key;
    use tempfile::TempDir;

    use super::*;
    use crate::files;

    struct Keeper {
        access: TempDir,
        data: TempDir,
    }

    impl Keeper {
        fn new() -> Self {
            let keeper = Self { access: TempDir::new().unwrap(), data: TempDir::new().unwrap() };
            (1..=2).for_each(|version| keeper.record(version, &RuleSet::builtin()));
            keeper
        }

        fn keys(&self) -> Keyring {
            Keyring::load_or_create(self.access.path()).unwrap()
        }

        fn record(&self, version: u32, rules: &RuleSet) {
            record(self.data.path(), &self.keys(), version, rules).unwrap();
        }

        fn first(&self) -> PathBuf {
            self.data.path().join("layouts/1.json")
        }

        /// Puts the first record in clear, as the releases wrote it.
        fn edit_in_clear(&self, from: &str, to: &str) {
            let record = guarded::read::<Stored>(&self.first()).unwrap().open(Some(&self.keys()));
            let text = files::versioned_json(&self.first(), &record.unwrap()).unwrap();
            fs::write(self.first(), text.replace(from, to)).unwrap();
        }

        fn refusal(&self) -> Option<String> {
            check_layouts(self.access.path(), self.data.path()).err().map(|why| why.to_string())
        }
    }

    #[test]
    fn another_layout_of_any_version_is_refused_in_clear_and_under_each_key() {
        assert_eq!(Keeper::new().refusal(), None);
        for (from, to, why) in [
            (
                "client_port, server_port, p",
                "server_port, client_port, p",
                "server_port, client_port",
            ),
            ("rule address_scan", "rule", "do not compile"),
        ] {
            let keeper = Keeper::new();
            let is_refused = || {
                keeper
                    .refusal()
                    .is_some_and(|said| said.contains("version 1") && said.contains(why))
            };
            keeper.edit_in_clear(from, to);
            assert!(is_refused());
            renew(keeper.data.path(), &keeper.keys()).unwrap();
            assert!(is_refused());

            let old = fs::read_dir(&keeper.access).unwrap().next().unwrap().unwrap().path();
            Key::generate().save(keeper.access.path()).unwrap();
            renew(keeper.data.path(), &keeper.keys()).unwrap();
            fs::remove_file(old).unwrap();
            assert!(is_refused());
        }
    }

    #[test]
    fn no_rule_stays_in_clear() {
        let shows_rules = |keeper: &Keeper| {
            fs::read_to_string(keeper.first()).is_ok_and(|text| text.contains("address_scan"))
        };
        for (from, to) in [("", ""), ("\"layout\"", "damaged")] {
            let keeper = Keeper::new();
            assert!(!shows_rules(&keeper));
            keeper.edit_in_clear(from, to);
            assert!(shows_rules(&keeper));
            renew(keeper.data.path(), &keeper.keys()).unwrap();
            assert!(!shows_rules(&keeper));
        }
    }

    #[test]
    fn a_damaged_record_is_no_reason_to_stop() {
        let keeper = Keeper::new();
        let whole = fs::read(keeper.first()).unwrap();
        let changed = |bits: u8| [&whole[..500], &[whole[500] ^ bits], &whole[501..]].concat();
        for damaged in [whole[..100].to_vec(), changed(1), changed(3)] {
            fs::write(keeper.first(), damaged).unwrap();
            assert_eq!(keeper.refusal(), None);
        }
    }

    #[test]
    fn only_the_newest_versions_are_kept() {
        let keeper = Keeper::new();
        keeper.record(KEPT_VERSIONS + 1, &RuleSet::default());
        let kept = records(keeper.data.path()).into_iter().map(|(version, _)| version);
        assert_eq!(Vec::from_iter(kept), [2, KEPT_VERSIONS + 1]);
    }
}
