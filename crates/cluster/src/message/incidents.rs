//! What analysts ask of the alert log, and what it stores for them.

use bytes::Bytes;
use seine_incidents::{Attempts, Blocked, Decision, Id, Listing, Refusal, Selection, Silence};
use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::message::backup::{BackupPart, Export};

/// `now` is the packet time that the detector has reached, which only control knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    Incidents { selection: Box<Selection>, now: Time },
    BlockList { lasts: Time, after: Option<Id>, now: Time },
    Silences,
    Decide(Decision),
}

/// The first two are one page. An empty one is the last.
#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Incidents(Listing),
    BlockList(Vec<Blocked>),
    Silences(Vec<Silence>),
    /// If it was taken, a majority has it.
    Decided(Result<(), Refusal>),
    Exported(Box<Export>),
    /// `None` if the export has ended, or was another leader's.
    Fetched(Option<Bytes>),
    Restored,
}

/// An entry of the alert log that holds no alert.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Annotation {
    Attempts(Vec<Attempts>),
    Decision(Decision),
    Restored(BackupPart),
}
