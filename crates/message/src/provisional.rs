//! The alerts of a scout. They are a stream of their own, beside the saved ones.

use std::fmt;
use std::str::FromStr;

use seine_model::{Alert, Time};
use serde::{Deserialize, Serialize};

use crate::history::Era;

/// An alert that was raised without some taps, or the news that it is withdrawn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provisional {
    pub alert: Alert,
    pub missing: Vec<String>,
    /// On the wall clock.
    pub withdrawn_at: Option<Time>,
}

impl Provisional {
    /// One line of EVE JSON, with its end.
    pub fn eve_line(&self) -> String {
        seine_detect::provisional_eve_json(&self.alert, &self.missing, self.withdrawn_at) + "\n"
    }
}

/// A reader's place in the stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvisionalCursor {
    pub next: u64,
    /// The stream's length when the reader began. Of the records before that, it gets only the
    /// alerts that are neither confirmed nor withdrawn.
    pub began: u64,
    /// Tells this stream from another cluster's, and from one that a restore has replaced.
    #[serde(default)]
    pub era: Option<Era>,
}

impl ProvisionalCursor {
    /// Gets a page at once, with no records.
    pub const END: Self = Self::at(u64::MAX, u64::MAX);

    /// In whichever stream it is used.
    pub const fn at(next: u64, began: u64) -> Self {
        Self { next, began, era: None }
    }
}

impl fmt::Display for ProvisionalCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.next, self.began)?;
        self.era.iter().try_for_each(|era| write!(f, "-{era}"))
    }
}

impl FromStr for ProvisionalCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut parts = text.splitn(3, '-');
        let mut read = || {
            let (next, began) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
            let era = parts.next().map_or(Some(None), |it| Era::read(it).map(Some))?;
            Some(Self { next, began, era })
        };
        read().ok_or("give a cursor as the cluster gave it")
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ProvisionalPage {
    pub records: Vec<Provisional>,
    /// Where to go on.
    pub cursor: ProvisionalCursor,
    /// The stream's length.
    pub end: u64,
    /// How many alerts are neither confirmed nor withdrawn.
    pub open: u64,
    /// All alerts before this offset are confirmed or withdrawn.
    pub settled: u64,
    /// Whether retention has dropped records that the reader had yet to get.
    pub has_skipped: bool,
    /// The reader's place was in another stream, so it has begun again with the open alerts.
    pub has_restarted: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ProvisionalQuery {
    /// Answered with nothing, once each is in the stream or is no news.
    Offer(Vec<Provisional>),
    /// Answered with a [`ProvisionalPage`].
    Read(Option<ProvisionalCursor>),
}

/// In the alert log's group, this follows an [`Append`](super::alert_log::Append) of no alerts.
#[derive(Debug, Serialize, Deserialize)]
pub struct Records {
    pub offset: u64,
    pub records: Vec<Provisional>,
}
