//! Answers a question from the files that its span needs, on several threads and in bounded memory.

mod foremost;
mod merges;
mod plan;
mod scan;

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::thread;

use crossbeam_channel::{Receiver, bounded};
use seine_inquiry::{Contacts, Only, Piece, Progress, Question};
use seine_model::Time;

use self::foremost::Foremost;
use self::merges::Found;
use self::plan::File;
pub(crate) use self::plan::Plan;
use self::scan::Scan;
use crate::identity::{Identity, no_archive};
use crate::log::Log;
use crate::objects::Objects;
use crate::{Error, Place};

const MOST_THREADS: usize = 16;
/// These mostly wait.
const BUCKET_THREADS: usize = 32;
/// Each unpacks a whole row group, and several searches run at once.
const MEMORY_PER_THREAD: u64 = 128 << 20;
/// Beside a busy writer or worker, this leaves a search a tenth of a core. With less it would starve.
const NICENESS: i32 = 10;
/// Beyond so many, a hunt hands over those that it has, and the asker adds them up.
const HELD_CONTACTS: usize = 200_000;
const PIECE_CONTACTS: usize = 2_000;

/// Reads an archive, and never writes to it.
#[derive(Clone)]
pub struct Searcher {
    pub(crate) log: Log,
    pub(crate) memory_bytes: u64,
}

impl Searcher {
    pub(crate) fn new(log: Log) -> Self {
        Self { log, memory_bytes: u64::MAX }
    }

    /// A wrong place must not pass for an empty archive.
    pub fn open(place: &Place) -> Result<Self, Error> {
        let no_archive =
            || Error::Storage { file: place.to_string(), why: "it holds no archive".into() };
        if matches!(place, Place::Folder(path) if !path.is_dir()) {
            return Err(no_archive());
        }
        let log = Log::new(Objects::open(place)?);
        let state = log.newest()?.state;
        if state.clusters.is_empty() && state.next_file == 0 {
            Err(no_archive())
        } else {
            Ok(Self::new(log))
        }
    }

    /// `take` gets each piece, and `None` after each file. It sets the pace, and may end the search.
    pub fn search(
        &self,
        question: &Question,
        mut take: impl FnMut(Option<Piece>, Progress) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, Error> {
        let (objects, newest) = (&self.log.objects, self.log.newest()?);
        if newest.state.clusters.is_empty()
            && newest.state.next_file == 0
            && Identity::read(objects)?.is_none()
        {
            return Err(no_archive(objects));
        }
        let Plan { covered, mut files } = Plan::of(objects, &newest, question.filter())?;
        if matches!(question, Question::Flows { only: Some(Only::Newest(_)), .. }) {
            files.reverse();
        }
        let mut progress = Progress { done: 0, total: files.iter().map(|it| it.name.bytes).sum() };
        let scan = &Scan::new(question);
        let cores = thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
        let threads = if objects.is_remote() { BUCKET_THREADS } else { cores }.min(files.len());
        let threads = (self.memory_bytes / MEMORY_PER_THREAD).max(1).min(threads as u64) as usize;
        Ok(thread::scope(|scope| {
            take(Some(Piece::Covered(covered)), progress)?;
            // Threads run ahead of `take` by a few files, and by one piece in each.
            let (jobs, waiting) = bounded(4 * threads);
            for waiting in (0..threads).map(|_| waiting.clone()) {
                scope.spawn(move || {
                    _ = rustix::process::nice(NICENESS);
                    waiting.iter().for_each(|(file, found)| scan.file(objects, file, &found));
                });
            }
            // When the records of the files after each begin.
            let mut starts = vec![Time::MAX; files.len()];
            (1..files.len())
                .rev()
                .for_each(|at| starts[at - 1] = starts[at].min(files[at].name.span().start));
            let (mut files, mut starts, mut contacts) =
                (files.iter(), starts.into_iter(), Contacts::default());
            contacts.by_port = matches!(question, Question::Hunt { by_port: true, .. });
            let (mut foremost, mut found) = (Foremost::new(&scan.cutoff), Found::default());
            let mut ahead = VecDeque::<(&File, Receiver<Piece>)>::new();
            loop {
                for file in files.by_ref().take(4 * threads - ahead.len()) {
                    let (found, pieces) = bounded(1);
                    _ = jobs.send((file, found));
                    ahead.push_back((file, pieces));
                }
                let Some((file, mut pieces)) = ahead.pop_front() else { break };
                let mut name = file.name.clone();
                while !found.is_replaced(&name)
                    && let Ok(piece) = pieces.recv()
                {
                    match piece {
                        Piece::Flows(records) => {
                            match (found.take(&name, records), question, &mut foremost) {
                                (records, Question::Hunt { list, .. }, _) => {
                                    records.iter().for_each(|record| contacts.take(list, &record));
                                }
                                (records, _, Some(foremost)) => foremost.take(records),
                                (records, ..) => take(Some(Piece::Flows(records)), progress)?,
                            }
                        }
                        unread => match found.turn_from(objects, &name) {
                            Some(merged) => {
                                let found;
                                ((found, pieces), name) = (bounded(1), merged.name.clone());
                                scope.spawn(move || scan.file(objects, &merged, &found));
                            }
                            None => take(Some(unread), progress)?,
                        },
                    }
                }
                contacts.settle(starts.next().unwrap_or(Time::MAX));
                if contacts.count() > HELD_CONTACTS {
                    hand_over(&mut contacts, |piece| take(Some(piece), progress))?;
                }
                progress.done += file.name.bytes;
                take(None, progress)?;
            }
            for records in foremost.map(Foremost::finish).unwrap_or_default() {
                take(Some(Piece::Flows(records)), progress)?;
            }
            hand_over(&mut contacts, |piece| take(Some(piece), progress))
        }))
    }
}

fn hand_over(
    contacts: &mut Contacts,
    take: impl FnMut(Piece) -> ControlFlow<()>,
) -> ControlFlow<()> {
    let contacts = contacts.take_parts();
    contacts.chunks(PIECE_CONTACTS).map(|some| Piece::Contacts(some.into())).try_for_each(take)
}
