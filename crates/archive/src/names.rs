//! What the archive's files are called. A listing tells which files a span needs, and which to delete.

use std::ops::Range;

use jiff::Timestamp;
use seine_model::{SECOND, Time};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::objects::Objects;

pub(crate) const FLOWS: &str = "flows";
pub(crate) const PENDING: &str = "pending";
pub(crate) const RETIRED: &str = "retired";

/// A file of records. Times are in Unix seconds, rounded down.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Name {
    /// Its folder: the latest date on which any record so far was due. It never goes back.
    pub day: String,
    /// Each commit with records takes the next number, and a merged file has those of its parts.
    pub first: u64,
    pub last: u64,
    /// Of its first packet, and when its last record was due.
    pub earliest: u64,
    pub latest: u64,
    /// By the wall clock, which retention goes by.
    pub stored: u64,
    pub records: u64,
    /// The listing gives this.
    pub bytes: u64,
}

impl Name {
    fn stem(&self) -> String {
        let Self { day, first, last, earliest, latest, stored, records, .. } = self;
        format!("{day}/{first:010}-{last:010}-{earliest}-{latest}-{stored}-{records}")
    }

    pub fn key(&self) -> String {
        format!("{FLOWS}/{}.parquet", self.stem())
    }

    /// No search for `*.parquet` finds it there.
    pub fn retired_key(&self) -> String {
        format!("{RETIRED}/{}.{RETIRED}", self.stem())
    }

    /// `None` for somebody else's file.
    fn read(key: &str, bytes: u64) -> Option<Self> {
        let (day, stem) = key.split_once('/')?.1.split_once('.')?.0.split_once('/')?;
        let numbers = stem.split('-').map(|number| number.parse().ok()).collect::<Option<Vec<_>>>();
        let [first, last, earliest, latest, stored, records] = numbers?.try_into().ok()?;
        let name = Self { day: day.into(), first, last, earliest, latest, stored, records, bytes };
        (first <= last && (key == name.key() || key == name.retired_key())).then_some(name)
    }

    /// Those in [`FLOWS`] or [`RETIRED`] whose keys sort after `after`, in order.
    pub fn list(objects: &Objects, folder: &str, after: &str) -> Result<Vec<Self>, Error> {
        let found = objects.list(folder, after)?;
        Ok(found.iter().filter_map(|(key, bytes)| Self::read(key, *bytes)).collect())
    }

    /// Those of a day, from a number on, and all of later days.
    pub fn list_from(
        objects: &Objects,
        folder: &str,
        day: &str,
        number: u64,
    ) -> Result<Vec<Self>, Error> {
        // After the folder's own name, SeaweedFS would leave all of it out.
        Self::list(objects, folder, &format!("{folder}/{day}/{number:010}"))
    }

    /// All its packets are in this.
    pub fn span(&self) -> Range<Time> {
        let [start, end] = [self.earliest, self.latest.saturating_add(1)];
        start.saturating_mul(SECOND)..end.saturating_mul(SECOND)
    }

    /// Numbers alone do not prove it, since 0.7.0 used some twice after it had lost entries of its log.
    pub fn is_part_of(&self, other: &Self) -> bool {
        other.first <= self.first
            && self.last <= other.last
            && (self.first, self.last) != (other.first, other.last)
            && other.earliest <= self.earliest
            && self.latest <= other.latest
            && self.stored <= other.stored
    }
}

pub(crate) fn day_of(time: Time) -> String {
    let time = Timestamp::from_second((time / SECOND) as i64).unwrap_or(Timestamp::MAX);
    time.strftime("%Y-%m-%d").to_string()
}

/// A file that waits for its entry in the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pending {
    /// The newest entry when it was written.
    pub base: u64,
    pub stored: u64,
    pub id: u64,
}

impl Pending {
    pub fn key(&self) -> String {
        format!("{PENDING}/{}-{}-{}.{PENDING}", self.base, self.stored, self.id)
    }

    pub fn list(objects: &Objects) -> Result<Vec<Self>, Error> {
        let read = |key: &str| {
            let mut numbers = key.split(['/', '-', '.']).filter_map(|it| it.parse().ok());
            let it = Self { base: numbers.next()?, stored: numbers.next()?, id: numbers.next()? };
            (it.key() == key).then_some(it)
        };
        Ok(objects.list(PENDING, "")?.iter().filter_map(|(key, _)| read(key)).collect())
    }
}
