//! What is appended to the alert log, and what is read from it.

use std::collections::BTreeMap;
use std::ops::Range;

use seine_model::{Alert, Time};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedAlert {
    pub offset: u64,
    pub saved_at: Time,
    pub alert: Alert,
}

impl SavedAlert {
    /// One line of EVE JSON, with its end.
    pub fn eve_line(&self) -> String {
        seine_detect::eve_json(&self.alert, Some((self.offset, self.saved_at))) + "\n"
    }
}

/// One step of a search. It may be empty although later ones are not.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Page {
    pub alerts: Vec<SavedAlert>,
    /// In place of the alerts, if the search wants counts.
    pub counts: BTreeMap<String, u64>,
    /// The offsets that the log holds and that are still to be searched.
    pub rest: Range<u64>,
    /// All that it holds. Retention has dropped those before them.
    pub kept: Range<u64>,
    /// The filter's rules of which the log knows no alert.
    pub unseen_rules: Vec<String>,
}

/// Answered with the log's length. With no alerts, it asks for that length through a quorum.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Append {
    pub offset: u64,
    pub saved_at: Time,
    pub alerts: Vec<Alert>,
}
