//! What analysts ask of the alert log, and what it stores for them.

use bytes::Bytes;
use seine_incidents::{Attempts, Blocked, Decision, Id, Listing, Refusal, Selection, Silence};
use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::backup::{BackupPart, Export};
use crate::map::Retention;
use crate::once::Ticket;

/// `now` is the packet time that the detector has reached, which only control knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    Incidents {
        selection: Box<Selection>,
        now: Time,
    },
    BlockList {
        lasts: Time,
        zone: u32,
        after: Option<Id>,
        now: Time,
    },
    Silences,
    /// It changes nothing yet. Unless it is refused, an `Analyst` gets a ticket and confirms it.
    Decide(Decision),
    Confirm(Ticket, Decision),
}

/// The first two are one page. An empty one is the last.
#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Incidents(Listing),
    BlockList(Vec<Blocked>),
    Silences(Vec<Silence>),
    /// The number of decisions so far.
    Ticket(u64),
    /// If it was taken, a majority has it.
    Decided(Result<(), Refusal>),
    Exported(Box<Export>),
    /// `None` after the last piece.
    Fetched(Option<Bytes>),
    /// The export has lapsed, or was another leader's.
    NoExport,
    Restored,
    Retains,
}

/// An entry of the alert log that holds no alert. It is stored, so variants are only appended.
#[derive(Debug, Serialize, Deserialize)]
pub enum Annotation {
    Attempts(Vec<Attempts>),
    /// Only in format 6.
    Decision(Decision),
    Restored(BackupPart),
    Confirmed(Ticket, Decision),
    Retain(Retention),
    /// The log was put back from a copy, which ends here.
    Copied,
    /// Control knows that the log has been this long.
    Expected(u64),
}
