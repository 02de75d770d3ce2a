//! Rules as text: what users write, and what a cluster stores and replicates.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use seine_lists::{ListVersion, MAX_BYTES, MAX_LISTS};
use serde::{Deserialize, Serialize};

use crate::diagnostics::Sources;
use crate::syntax;

pub const FILE_EXTENSION: &str = "seine";

/// Users had written rules with the names of this file's before it was built in, so theirs take the place of those.
pub(crate) const GIVES_WAY: &str = "builtin/ours.seine";

const BUILTIN: [(&str, &str); 8] = [
    ("builtin/scans.seine", include_str!("../builtin/scans.seine")),
    ("builtin/probes.seine", include_str!("../builtin/probes.seine")),
    ("builtin/rotation.seine", include_str!("../builtin/rotation.seine")),
    ("builtin/logins.seine", include_str!("../builtin/logins.seine")),
    ("builtin/dns.seine", include_str!("../builtin/dns.seine")),
    ("builtin/streams.seine", include_str!("../builtin/streams.seine")),
    ("builtin/lists.seine", include_str!("../builtin/lists.seine")),
    (GIVES_WAY, include_str!("../builtin/ours.seine")),
];

/// The names of the built-in files in each earlier release.
const EARLIER_BUILTIN: [&[&str]; 4] = [
    &["builtin/scans.seine", "builtin/probes.seine", "builtin/logins.seine", "builtin/dns.seine"],
    &[
        "builtin/scans.seine",
        "builtin/probes.seine",
        "builtin/rotation.seine",
        "builtin/logins.seine",
        "builtin/dns.seine",
    ],
    &[
        "builtin/scans.seine",
        "builtin/probes.seine",
        "builtin/rotation.seine",
        "builtin/logins.seine",
        "builtin/dns.seine",
        "builtin/streams.seine",
    ],
    &[
        "builtin/scans.seine",
        "builtin/probes.seine",
        "builtin/rotation.seine",
        "builtin/logins.seine",
        "builtin/dns.seine",
        "builtin/streams.seine",
        "builtin/lists.seine",
    ],
];

/// Everything that decides what is detected. It holds the built-in rules' text too, so that
/// every node runs the same rules whatever its build.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleSet {
    /// Each file's name and text.
    pub files: Vec<(String, String)>,
    /// `RULE.NAME` and its value. They apply in order, after the files' own settings.
    pub settings: Vec<(String, String)>,
    /// Whether keys hold no zone unless a rule puts it there. That is so only for rules that
    /// 0.1.0 stored, whose tables and updates must keep their layout.
    #[serde(default = "stored_without_this_field")]
    pub zoneless_keys: bool,
    /// Whether a param keeps the default of another that it names, `*` in a domain is a letter, and
    /// `subject` is escaped. That is so only for rules stored up to 0.4.0, whose layout and alerts
    /// must not change.
    #[serde(default = "stored_without_this_field")]
    pub literal_settings: bool,
    /// Whether an IPv6 host chooses its partition by its /64 in every rule. That is so only for rules
    /// stored up to 0.5.0, whose state lies there.
    #[serde(default = "stored_without_this_field")]
    pub routes_by_network: bool,
    /// Whether port blocks and the contents of lists may decide where state lives. That is so only for
    /// rules stored up to format 6, whose state lies there.
    #[serde(default = "stored_without_this_field")]
    pub layout_follows_data: bool,
    /// Whether a set may keep fewer members than its samples show, and a count may live apart from
    /// its alert. That is so only for rules stored up to format 7, whose state is laid out so.
    #[serde(default = "stored_without_this_field")]
    pub skimps_evidence: bool,
    /// Whether `flow` differs with an event's roles, and `once_a_second` has keys for each event of a handler.
    /// That is so only for rules stored up to format 8, whose state has such keys.
    #[serde(default = "stored_without_this_field")]
    pub keys_follow_events: bool,
    /// Whether the records of flows go to a history. It is here since it changes what ingress ships, from one
    /// packet time on.
    #[serde(default)]
    pub history: bool,
    /// By name. One that rules name, and that is not here, is empty.
    #[serde(default)]
    pub lists: BTreeMap<String, ListVersion>,
}

fn stored_without_this_field() -> bool {
    true
}

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("cannot read rules from {}: {cause}", path.display())]
    Read { path: PathBuf, cause: io::Error },
    #[error("{} holds no *.{FILE_EXTENSION} file", .0.display())]
    NoFiles(PathBuf),
    #[error("--set takes RULE.NAME=VALUE, such as address_scan.threshold=50, not `{0}`")]
    Setting(String),
}

impl RuleSet {
    pub fn builtin() -> Self {
        let files = BUILTIN.iter().map(|&(name, text)| (name.to_owned(), text.to_owned()));
        Self { files: files.collect(), ..Self::default() }
    }

    /// These files, after the built-in ones if any of them says `use builtin`.
    pub fn from_files(files: Vec<(String, String)>) -> Self {
        let uses_builtin = files.iter().any(|(name, text)| {
            let mut sources = Sources::default();
            let whole = sources.add(name, text);
            syntax::parse(&sources, whole).is_ok_and(|file| file.uses_builtin)
        });
        let mut rules = if uses_builtin { Self::builtin() } else { Self::default() };
        rules.files.extend(files);
        rules
    }

    /// The text of each template, definition and constant outside the rules, by its heading and file.
    pub fn shared_parts(&self) -> Vec<(String, String)> {
        let mut parts = Vec::new();
        for (name, text) in &self.files {
            let mut sources = Sources::default();
            let whole = sources.add(name, text);
            let shared = syntax::parse(&sources, whole).into_iter().flat_map(|file| file.shared);
            parts.extend(shared.map(|(heading, part)| {
                (format!("{} in {name}", sources.text(heading)), sources.text(part).to_owned())
            }));
        }
        parts
    }

    /// As nodes pass it on.
    pub fn without_entries(&self) -> Self {
        let mut rules = self.clone();
        rules.lists.values_mut().for_each(|list| list.entries = None);
        rules
    }

    /// Of its files and settings.
    pub fn text_bytes(&self) -> usize {
        self.files.iter().chain(&self.settings).map(|(_, text)| text.len()).sum()
    }

    pub fn check_list_sizes(&self) -> Result<(), String> {
        let bytes: usize = self.lists.values().map(|list| list.bytes as usize).sum();
        match self.lists.len() <= MAX_LISTS && bytes <= MAX_BYTES {
            true => Ok(()),
            false => Err(format!(
                "a cluster holds at most {MAX_LISTS} lists, of {} MiB together",
                MAX_BYTES >> 20
            )),
        }
    }

    /// The files that a user gave. They follow the built-in ones, of whichever release.
    fn own_files(&self) -> &[(String, String)] {
        let (present, names) = (BUILTIN.map(|(name, _)| name), self.files.iter());
        let names = Vec::from_iter(names.map(|(name, _)| name.as_str()));
        let releases = EARLIER_BUILTIN.into_iter().chain([&present[..]]);
        let builtin = releases.filter(|release| names.starts_with(release)).map(<[_]>::len).max();
        &self.files[builtin.unwrap_or(0)..]
    }

    pub fn has_builtin(&self) -> bool {
        self.own_files().len() < self.files.len()
    }

    /// Whether it holds the built-in rules of another release.
    pub fn has_earlier_builtin(&self) -> bool {
        let builtin = &self.files[..self.files.len() - self.own_files().len()];
        let texts = builtin.iter().map(|(name, text)| (name.as_str(), text.as_str()));
        !builtin.is_empty() && texts.ne(BUILTIN)
    }

    /// Its files, with this release's built-in ones in place of any others.
    pub fn renewed_files(&self) -> Vec<(String, String)> {
        let builtin = if self.has_builtin() { Self::builtin().files } else { Vec::new() };
        [&builtin, self.own_files()].concat()
    }

    /// `path` is a file or a directory of `*.seine` files, and `None` means the built-in rules.
    /// Each of `sets` is `RULE.NAME=VALUE`.
    pub fn load(path: Option<&Path>, sets: &[String]) -> Result<Self, LoadError> {
        let mut rules = match path {
            Some(path) => Self::from_files(read_files(path)?),
            None => Self::builtin(),
        };
        for set in sets {
            let (name, value) = set.split_once('=').ok_or(LoadError::Setting(set.clone()))?;
            rules.settings.push((name.trim().to_owned(), value.trim().to_owned()));
        }
        Ok(rules)
    }
}

fn read_files(path: &Path) -> Result<Vec<(String, String)>, LoadError> {
    let failed = |path: &Path, cause| LoadError::Read { path: path.to_owned(), cause };
    let paths = match path.is_dir() {
        true => rule_files_in(path).map_err(|cause| failed(path, cause))?,
        false => vec![path.to_owned()],
    };
    if paths.is_empty() {
        return Err(LoadError::NoFiles(path.to_owned()));
    }
    let read = |path: &PathBuf| {
        let text = seine_files::read_text(path).map_err(|cause| failed(path, cause))?;
        Ok((path.display().to_string(), text))
    };
    paths.iter().map(read).collect()
}

fn rule_files_in(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut paths = entries.collect::<io::Result<Vec<PathBuf>>>()?;
    paths.retain(|path| path.extension().is_some_and(|it| it.eq_ignore_ascii_case(FILE_EXTENSION)));
    // Editors and copies leave hidden files beside the real ones.
    paths
        .retain(|path| path.file_name().is_some_and(|it| !it.as_encoded_bytes().starts_with(b".")));
    paths.sort();
    Ok(paths)
}
