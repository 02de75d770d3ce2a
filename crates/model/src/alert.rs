use serde::{Deserialize, Serialize};

use crate::{Endpoints, Time};

/// The first firing of a rule for a subject and a window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert {
    pub time: Time,
    /// The flow that triggered it.
    pub endpoints: Endpoints,
    pub rule: String,
    /// Printable ASCII: other bytes from packets are already escaped.
    pub subject: String,
    pub window_start_s: u64,
    pub signature_id: u32,
    pub revision: u32,
    pub signature: String,
    pub category: String,
    pub severity: u8,
    /// A MITRE ATT&CK technique such as `T1046`, or empty.
    pub technique: String,
    /// Bounded, named lists of printable values.
    pub evidence: Vec<(String, Vec<String>)>,
}
