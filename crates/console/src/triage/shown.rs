//! Incidents and silences as JSON has them.

use seine_detect::eve_timestamp;
use seine_incidents::{Actor, Incident, Silence};
use seine_model::{Hosts, Way};
use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ShownIncident {
    pub id: String,
    pub source: String,
    pub client_ports: Option<String>,
    /// The subject of its alerts, if they blame no one source.
    pub target: Option<String>,
    pub zone: Option<u32>,
    pub direction: Option<Way>,
    pub first_seen: String,
    pub last_seen: String,
    pub active: bool,
    pub handled: bool,
    pub returned: bool,
    pub severity: u8,
    pub rules: Vec<String>,
    pub alerts: u64,
    pub provisional: bool,
    pub attempts: u64,
    /// A forwarder's state from format 7 lacks these.
    #[serde(default)]
    pub ours: bool,
    #[serde(default)]
    pub broken_into: bool,
    pub maybe_broken_into: bool,
    pub proved: bool,
    pub handled_by: Option<String>,
    pub handled_at: Option<String>,
    pub handled_why: Option<String>,
}

impl From<Incident> for ShownIncident {
    fn from(incident: Incident) -> Self {
        let Incident { direction, active, handled, returned, severity, alerts, attempts, .. } =
            incident;
        let (source, ports, target) = match incident.actor {
            Actor::Hosts(hosts) => (Hosts { ports: None, ..hosts }.to_string(), hosts.ports, None),
            Actor::Crowd { subject, .. } => ("many".into(), None, Some(subject)),
        };
        Self {
            id: incident.id.to_string(),
            source,
            client_ports: ports.map(|ports| ports.to_string()),
            target,
            zone: Some(incident.zone).filter(|&zone| zone != 0),
            direction,
            first_seen: eve_timestamp(incident.first_seen),
            last_seen: eve_timestamp(incident.last_seen),
            active,
            handled,
            returned,
            severity,
            rules: incident.rules,
            alerts,
            provisional: incident.provisional_alerts > 0,
            attempts,
            ours: incident.ours,
            broken_into: incident.broken_into,
            maybe_broken_into: incident.maybe_broken_into,
            proved: incident.proved,
            handled_by: incident.note.as_ref().map(|note| note.by.clone()),
            handled_at: incident.note.as_ref().map(|note| eve_timestamp(note.at)),
            handled_why: incident.note.map(|note| note.why).filter(|why| !why.is_empty()),
        }
    }
}

#[derive(Serialize)]
pub struct ShownSilence {
    pub id: String,
    pub rule: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub target: Option<String>,
    pub client: Option<String>,
    pub server: Option<String>,
    pub added: String,
    pub expires: String,
    pub why: String,
}

impl From<Silence> for ShownSilence {
    fn from(silence: Silence) -> Self {
        let [rule, target] = silence.scope.names().map(|name| name.map(String::from));
        Self {
            id: silence.id.to_string(),
            client: silence.client.map(|hosts| hosts.to_string()),
            server: silence.server.map(|hosts| hosts.to_string()),
            added: eve_timestamp(silence.added_at),
            expires: eve_timestamp(silence.expires_at()),
            rule,
            target,
            why: silence.why,
        }
    }
}
