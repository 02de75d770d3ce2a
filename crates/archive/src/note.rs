//! What a file says about its archive. That stands in for a lost log, and bounds what a missing neighbour held.

use seine_history::LONGEST_WAIT;
use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::file::Reader;
use crate::log::{Cluster, State};
use crate::names::Name;
use crate::objects::Objects;

/// So many files are asked at most.
pub(crate) const WITNESSES: usize = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Note {
    /// The text of its archive's id. Format 1 has none.
    pub archive: Option<String>,
    /// No file with a lower number than `follows` has a record that was due after `before`.
    pub follows: u64,
    pub before: Time,
    /// What the archive covered with this file in it, and with no later one.
    pub clusters: Vec<Cluster>,
}

impl Note {
    pub fn read(reader: &Reader, name: &Name) -> Result<Self, Error> {
        if reader.format > 1 {
            return reader.note();
        }
        let state = State { clusters: reader.note()?, ..State::default() };
        let (follows, before) = (name.first, state.furthest());
        Ok(Self { archive: None, follows, before, clusters: state.clusters })
    }

    /// `None` if the file is damaged or gone.
    pub fn of(objects: &Objects, name: &Name) -> Result<Option<Self>, Error> {
        let reader = Reader::open(objects, vec![name.key(), name.retired_key()], name.bytes);
        match reader.and_then(|it| Self::read(&it, name)) {
            Err(error @ (Error::Damaged { .. } | Error::Missing(_))) => {
                tracing::warn!("{error}");
                Ok(None)
            }
            read => read.map(Some),
        }
    }
}

/// When the records of all files before these were due at the latest.
pub(crate) fn latest_before(
    objects: &Objects,
    state: &State,
    later: &[Name],
) -> Result<Time, Error> {
    for name in later.iter().take(WITNESSES) {
        // One that was written beside another archiver's commit does not know of that.
        if let Some(note) = Note::of(objects, name)?.filter(|it| it.follows >= later[0].first) {
            return Ok(note.before);
        }
    }
    Ok(state.furthest())
}

/// When the records of all files after this one began at the earliest.
pub(crate) fn earliest_after(
    objects: &Objects,
    state: &State,
    name: Option<&Name>,
) -> Result<Time, Error> {
    let note = name.map(|name| Note::of(objects, name)).transpose()?.flatten();
    // In format 1, a merged file's note is from the time of the merge.
    let note = note.filter(|it| it.archive.is_some() || name.is_some_and(|it| it.first == it.last));
    let then = State { clusters: note.unwrap_or_default().clusters, ..State::default() };
    let starts = state.clusters.iter().flat_map(|cluster| {
        let known = then.coverage(&cluster.timeline);
        cluster.coverage.shards.iter().filter_map(move |(&shard, span)| {
            Some(known.progress(shard).unwrap_or(span.start)).filter(|from| *from < span.end)
        })
    });
    Ok(starts.min().unwrap_or(0).saturating_sub(LONGEST_WAIT))
}
