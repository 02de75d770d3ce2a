//! The archive's log. Each entry is a whole state, and whoever creates the next number has committed.

use std::collections::BTreeMap;

use seine_history::{Coverage, Timeline};
use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::names::{FLOWS, Name, Pending};
use crate::note::{Note, WITNESSES, latest_before};
use crate::objects::Objects;

pub(crate) const LOG: &str = "log";
/// Format 1 has one timeline for each origin.
const FORMAT: u32 = 2;
/// The others are there for a slow reader, and in case the newest is damaged.
const KEPT_ENTRIES: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct State {
    pub clusters: Vec<Cluster>,
    /// The numbers of the files that are kept.
    pub first_file: u64,
    pub next_file: u64,
    /// The first number in each folder.
    pub days: BTreeMap<String, u64>,
    /// No pending file with an earlier base may be committed any more, so those can be deleted.
    pub pending_from: u64,
    /// While this stays the same, files have only been added at one end and deleted at the other.
    pub merges: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Cluster {
    #[serde(flatten)]
    pub timeline: Timeline,
    pub coverage: Coverage,
    /// No earlier one has records of it.
    pub first_file: u64,
}

/// What an entry does to the files. Anybody may finish it, and must before making the next entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Change {
    pub parts: Vec<Name>,
    pub pending: Pending,
    pub file: Name,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// From 1. An empty log has 0.
    pub number: u64,
    pub state: State,
    pub change: Option<Change>,
}

#[derive(Serialize, Deserialize)]
struct Stored<E> {
    format: u32,
    entry: E,
}

impl State {
    /// Among its clusters.
    pub fn place_of(&self, timeline: &Timeline) -> Option<usize> {
        self.clusters.iter().position(|it| it.timeline.is_kin(timeline))
    }

    pub fn coverage(&self, timeline: &Timeline) -> Coverage {
        self.place_of(timeline).map(|at| self.clusters[at].coverage.clone()).unwrap_or_default()
    }

    /// One that is new has no records before `first_file`.
    pub fn cluster(&mut self, timeline: &Timeline, first_file: u64) -> &mut Cluster {
        let at = self.place_of(timeline).unwrap_or_else(|| {
            let (timeline, coverage) = (timeline.clone(), Coverage::default());
            self.clusters.push(Cluster { timeline, coverage, first_file });
            self.clusters.len() - 1
        });
        let cluster = &mut self.clusters[at];
        if timeline.goes_on_from(&cluster.timeline) {
            cluster.timeline = timeline.clone();
        }
        cluster
    }

    /// No record was due later.
    pub fn furthest(&self) -> Time {
        self.clusters.iter().map(|it| it.coverage.furthest()).max().unwrap_or(0)
    }

    pub fn add_file(&mut self, file: &Name) {
        self.days.entry(file.day.clone()).or_insert(file.first);
        self.next_file = file.last + 1;
    }

    /// Takes in what a file's writer knew.
    pub fn learn(&mut self, clusters: Vec<Cluster>) {
        for Cluster { timeline, coverage, first_file } in clusters {
            self.cluster(&timeline, first_file).coverage.learn(coverage);
        }
    }
}

fn key(number: u64) -> String {
    format!("{LOG}/{number:020}.json")
}

/// It begins each entry, and covers the rest.
fn checksum(rest: &[u8]) -> String {
    format!("{{\"checksum\":\"{:08x}\",", crc32fast::hash(rest))
}

#[derive(Clone)]
pub(crate) struct Log {
    pub objects: Objects,
    /// The entry whose change this process has last finished.
    finished: Option<Entry>,
}

impl Log {
    pub fn new(objects: Objects) -> Self {
        Self { objects, finished: None }
    }

    fn numbers(&self) -> Result<Vec<u64>, Error> {
        let number = |name: &str| {
            let number = name.split(['/', '.']).nth(1)?.parse().ok()?;
            (key(number) == name).then_some(number)
        };
        Ok(self.objects.list(LOG, "")?.iter().filter_map(|(name, _)| number(name)).collect())
    }

    fn read(&self, number: u64) -> Result<Entry, Error> {
        let (bytes, file) = (self.objects.get(&key(number))?, self.objects.shown(&key(number)));
        let parts = bytes.split_at_checked(checksum(b"").len());
        if parts.is_none_or(|(first, rest)| first != checksum(rest).as_bytes()) {
            return Err(Error::damaged(file, "its checksum is wrong"));
        }
        let damaged = |why| Error::damaged(file.clone(), why);
        match serde_json::from_slice::<Stored<serde::de::IgnoredAny>>(&bytes)
            .map_err(damaged)?
            .format
        {
            1..=FORMAT => Ok(serde_json::from_slice::<Stored<_>>(&bytes).map_err(damaged)?.entry),
            format => Err(Error::Newer { file, format }),
        }
    }

    /// Changes nothing, so its change may be unfinished.
    pub fn newest(&self) -> Result<Entry, Error> {
        self.newest_of(&self.numbers()?)
    }

    fn newest_of(&self, numbers: &[u64]) -> Result<Entry, Error> {
        let (number, mut known) = (numbers.last().copied().unwrap_or(0), None);
        for &earlier in numbers.iter().rev() {
            match self.read(earlier) {
                Ok(entry) if earlier == number && !self.has_later_files(&entry.state)? => {
                    return Ok(entry);
                }
                Ok(entry) => {
                    known = Some(entry.state);
                    break;
                }
                Err(error @ Error::Damaged { .. }) => tracing::warn!("{error}"),
                // The log has gone on since it was listed.
                Err(Error::Missing(_)) if self.numbers()? != numbers => return self.newest(),
                Err(error) => return Err(error),
            }
        }
        if self.numbers()? != numbers {
            return self.newest();
        }
        let rebuilt = self.rebuild(number, known)?;
        // Those files may be another archiver's next commits.
        if self.numbers()? == numbers { Ok(rebuilt) } else { self.newest() }
    }

    /// Then later entries have been made. If those are lost, their numbers of files must not be used again.
    fn has_later_files(&self, state: &State) -> Result<bool, Error> {
        let day = state.days.keys().next_back().map_or("0", String::as_str);
        // A later file that has been merged sorts before the next number.
        let has_followed =
            self.finished.as_ref().is_some_and(|it| it.state.next_file <= state.next_file);
        let from = if has_followed { state.next_file } else { 0 };
        let files = Name::list_from(&self.objects, FLOWS, day, from)?;
        Ok(files.iter().any(|file| file.last >= state.next_file))
    }

    /// The state of a lost entry, from an earlier one and the notes of the files since.
    fn rebuild(&self, number: u64, earlier: Option<State>) -> Result<Entry, Error> {
        let files = Name::list(&self.objects, FLOWS, "")?;
        let first_file = files.first().map_or(0, |file| file.first);
        let is_all_lost = earlier.is_none();
        let mut state = earlier.unwrap_or(State { first_file, ..State::default() });
        let later = Vec::from_iter(files.iter().filter(|file| file.last >= state.next_file));
        for file in &later[later.len().saturating_sub(WITNESSES)..] {
            state.learn(Note::of(&self.objects, file)?.unwrap_or_default().clusters);
        }
        // The notes are older than the deletion of the first files.
        if is_all_lost && first_file > 0 {
            let latest = latest_before(&self.objects, &state, &files)?;
            state.clusters.iter_mut().for_each(|it| it.coverage.forget_before(latest));
        }
        later.into_iter().for_each(|file| state.add_file(file));
        state.merges += 1;
        Ok(Entry { number, state, change: None })
    }

    /// The newest entry, once the files are as it says.
    pub fn finish_newest(&mut self) -> Result<Entry, Error> {
        let numbers = self.numbers()?;
        let entry = self.newest_of(&numbers)?;
        if self.finished.as_ref() != Some(&entry) {
            if let Some(Change { parts, pending, file }) = &entry.change {
                // In this order, no search of the folder finds a record twice.
                for part in parts {
                    self.objects.rename(&part.key(), &part.retired_key())?;
                }
                self.objects.rename(&pending.key(), &file.key())?;
            }
            for &old in &numbers[..numbers.len().saturating_sub(KEPT_ENTRIES)] {
                self.objects.delete(&key(old))?;
            }
            self.finished = Some(entry.clone());
        }
        Ok(entry)
    }

    /// Tries to make it the entry after `base`. Only the newest entry tells whether that has counted:
    /// a writer that stood still may fill a number that has been used and deleted since. Unless it
    /// fails, that number is taken, so this entry cannot land later.
    pub fn offer(&self, base: u64, state: State, change: Option<Change>) -> Result<(), Error> {
        let entry = Entry { number: base + 1, state, change };
        let json = serde_json::to_vec(&Stored { format: FORMAT, entry });
        let rest = &json.expect("our own types serialise")[1..];
        let bytes = [checksum(rest).as_bytes(), rest].concat();
        match self.objects.create(&key(base + 1), bytes.into())?
            || self.numbers()?.last() > Some(&base)
        {
            true => Ok(()),
            false => Err(self.objects.failure(&key(base + 1), "its write met another")),
        }
    }

    /// Some servers take a conditional write for a plain one, and then nothing would be stored once.
    pub fn check_creation(&self) -> Result<(), Error> {
        let probe = format!("{LOG}/probe");
        let mut created = (0..2).map(|_| self.objects.create(&probe, "seine".into()));
        let why = match created.try_fold(true, |all, created| created.map(|it| all && it)) {
            Ok(true) => "its server ignores If-None-Match, which an archive needs",
            Err(Error::Missing(_)) => "there is no such bucket",
            checked => return checked.map(drop),
        };
        Err(Error::Storage { file: self.objects.place.to_string(), why: why.into() })
    }
}
