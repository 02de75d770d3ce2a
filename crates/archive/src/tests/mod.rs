mod damage;
mod faults;
mod outside;
mod restores;
mod searches;
mod upkeep;

use std::fs;
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use seine_history::{Delivery, Origin, Record};
use seine_inquiry::{Covered, Filter, Piece, Question};
use seine_model::HOUR;
use seine_model::{SECOND, Time};
use tempfile::TempDir;

use crate::objects::Objects;
use crate::{Archive, Error, Place, Retention, Searcher, Synthetic};

pub(crate) type Fault = dyn Fn() -> Result<(), Error> + Send + Sync;

const NOON: Time = 1_799_064_000 * SECOND;
const ONE_SHARD: Origin = Origin { cluster: 7, shards: 1 };
const WEEK: Retention = Retention { keep: 168 * HOUR, bytes: None };

/// An archive's place, and its wall clock.
#[derive(Clone)]
struct Site {
    objects: Objects,
    clock: Arc<AtomicU64>,
    folder: Arc<TempDir>,
}

impl Site {
    fn new() -> Self {
        let folder = Arc::new(tempfile::tempdir().unwrap());
        Self::at(&Place::Folder(folder.path().into()), folder)
    }

    fn at(place: &Place, folder: Arc<TempDir>) -> Self {
        Self { objects: Objects::open(place).unwrap(), clock: Arc::new(NOON.into()), folder }
    }

    /// As a process that has just started.
    fn archiver(&self) -> Archive {
        let clock = self.clock.clone();
        Archive::on(self.objects.clone()).unwrap().with_clock(move || clock.load(Ordering::Relaxed))
    }

    fn wait(&self, span: Time) {
        self.clock.fetch_add(span, Ordering::Relaxed);
    }

    fn search(&self, filter: Filter) -> (Vec<String>, Covered) {
        search(&Searcher::new(crate::log::Log::new(self.objects.clone())), filter)
    }

    fn all(&self) -> (Vec<String>, Covered) {
        self.search(Filter::default())
    }

    fn keys(&self, folder: &str) -> Vec<String> {
        self.objects.list(folder, "").unwrap().into_iter().map(|(key, _)| key).collect()
    }

    fn entries(&self) -> Vec<String> {
        self.keys(crate::log::LOG).into_iter().filter(|key| key.ends_with(".json")).collect()
    }

    fn path(&self, key: &str) -> PathBuf {
        self.folder.path().join(key)
    }
}

fn search(searcher: &Searcher, filter: Filter) -> (Vec<String>, Covered) {
    let (mut found, covered) = answer(searcher, &Question::Flows { filter, only: None }, line);
    found.sort();
    (found, covered)
}

fn answer<T>(searcher: &Searcher, question: &Question, show: fn(Record) -> T) -> (Vec<T>, Covered) {
    let (mut found, mut covered) = (Vec::new(), Covered::default());
    let searched = searcher.search(question, |piece, _| {
        match piece {
            Some(Piece::Covered(it)) => covered = it,
            Some(Piece::Unread(unread)) => covered.add_unread(unread),
            Some(Piece::Flows(records)) => found.extend(records.iter().map(show)),
            _ => {}
        }
        ControlFlow::Continue(())
    });
    assert!(searched.unwrap().is_continue());
    (found, covered)
}

/// All that is stored of it.
fn line(record: Record) -> String {
    let [start, end] = [record.start, record.end].map(|time| time / 1000 * 1000);
    format!("{:?}", Record { start, end, due: 0, ..record })
}

fn lines<'a>(deliveries: impl IntoIterator<Item = &'a Delivery>) -> Vec<String> {
    let mut lines =
        Vec::from_iter(deliveries.into_iter().flat_map(|it| it.records.iter().map(line)));
    lines.sort();
    lines
}

/// One for each of these minutes after noon, with the same records whenever it is asked for.
fn minutes(shard: u16, minutes: Range<u64>) -> Vec<Delivery> {
    let of_minute = |nth: u64| {
        let start = NOON + nth * 60 * SECOND;
        Synthetic::new(nth << 16 | u64::from(shard)).delivery(shard, start..start + 60 * SECOND, 20)
    };
    minutes.map(of_minute).collect()
}

/// Each in a file of its own.
fn save_each(archive: &mut Archive, deliveries: &[Delivery]) {
    deliveries.chunks(1).for_each(|one| drop(archive.save(ONE_SHARD, one).unwrap()));
}

fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.file_type().unwrap().is_dir() {
            true => copy(&entry.path(), &to.join(entry.file_name())),
            false => drop(fs::copy(entry.path(), to.join(entry.file_name())).unwrap()),
        }
    }
}
