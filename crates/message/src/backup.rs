//! How the alert log goes into a backup, and from there into a new cluster.

use std::ops::Range;

use bytes::Bytes;
use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::alert_log::SavedAlert;
use crate::map::Shape;

#[derive(Debug, Serialize, Deserialize)]
pub enum BackupQuery {
    /// Has the leader set aside the incidents as they are now, once for each nonce.
    Export { nonce: u64 },
    /// Pieces are fetched in order, from 0.
    Fetch { export: u64, piece: usize },
    /// A new cluster takes the parts of its backup in order, from 0, and each once.
    Restore { backup: u64, number: u64, part: BackupPart },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Export {
    pub id: u64,
    /// The alerts that the log held at that moment.
    pub alerts: Range<u64>,
    /// Without its secrets.
    pub shape: Shape,
}

/// In the order in which they come. All but alerts are stored as they are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BackupPart {
    Start {
        offset: u64,
    },
    Alerts(Vec<SavedAlert>),
    Incidents(Bytes),
    /// Only in logs up to format 7, whose packet time then started afresh.
    ReopeningEnd {
        time: Time,
    },
    /// With the packet time at which the new cluster starts.
    End {
        time: Time,
    },
}
