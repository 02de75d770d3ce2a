//! What is appended to the alert log, and what is read from it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use seine_incidents::Attempts;
use seine_model::{Alert, Time};
use serde::{Deserialize, Serialize};

use crate::backup::BackupQuery;
use crate::incidents::Question;
use crate::provisional::ProvisionalQuery;
use crate::search::{LogMark, Origin, Search};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedAlert {
    pub offset: u64,
    pub saved_at: Time,
    pub alert: Alert,
}

impl SavedAlert {
    /// `origin` is its page's.
    pub fn mark(&self, origin: Origin) -> LogMark {
        LogMark { offset: self.offset, saved_at: self.saved_at, origin: Some(origin) }
    }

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
    /// The last of those.
    pub newest: Option<LogMark>,
    /// Of the alert before `rest`.
    pub reached: Option<LogMark>,
    pub origin: Origin,
    /// The filter's rules of which the log knows no alert.
    pub unseen_rules: Vec<String>,
    /// The first offset after the backup that this cluster was made from.
    pub restored_until: Option<u64>,
    /// The lowest such offset of all restores that led to it, from copied folders too.
    pub first_setback: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Query {
    /// Answered with a [`Page`].
    Search(Box<Search>),
    /// Answered with [`Taken`], once the log has the key of each alert.
    Offer(Offer),
    Provisional(ProvisionalQuery),
    Analyst(Question),
    Backup(BackupQuery),
    /// Answered once the log goes by the retention that control has now.
    FollowRetention,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferMark {
    pub serial: u64,
    /// How much of the caller's output it has passed.
    pub output: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Offer {
    /// The caller's own note of how far it has got.
    pub mark: OfferMark,
    pub alerts: Vec<Arc<Alert>>,
    /// They are stored after the alerts, which may name their actors.
    pub attempts: Vec<Attempts>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Taken {
    pub mark: OfferMark,
    /// Of the log.
    pub len: u64,
}

/// An entry of the log, which its leader makes of the offered alerts that are new. A caller sends one
/// with no alerts, to learn the log's length through a quorum.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Append {
    pub offset: u64,
    pub saved_at: Time,
    pub alerts: Vec<Alert>,
}

impl Append {
    /// The same as to pack one that owns them.
    pub fn pack(offset: u64, saved_at: Time, alerts: &[&Alert]) -> Bytes {
        crate::wire::pack(&(offset, saved_at, alerts))
    }
}

/// For tests.
pub fn sample_alert(rule: &str, client: &str, subject: &str, evidence: &[(&str, &str)]) -> Alert {
    let [client, server] =
        [client, "198.51.100.1"].map(|it| it.parse::<std::net::IpAddr>().unwrap().into());
    Alert {
        time: 0,
        endpoints: seine_model::Endpoints {
            client,
            server,
            client_port: 1,
            server_port: 2,
            proto: 6,
            zone: 0,
        },
        rule: rule.into(),
        subject: subject.into(),
        window_start_s: 0,
        signature_id: 1,
        revision: 1,
        signature: String::new(),
        category: String::new(),
        severity: 2,
        technique: String::new(),
        evidence: evidence.iter().map(|&(name, value)| (name.into(), vec![value.into()])).collect(),
        cause: None,
    }
}
