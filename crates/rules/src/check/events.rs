//! The events that rules handle, and the names that each gives its handler.

use seine_model::EventKind;

use super::Trigger;
use crate::graph::{Value, field};
use crate::types::Type;

pub const EVENTS: [(&str, EventKind); 13] = [
    ("packet", EventKind::Packet),
    ("flow_started", EventKind::FlowStarted),
    ("attempt_answered", EventKind::AttemptAnswered),
    ("attempt_failed", EventKind::AttemptFailed),
    ("attempt_unconfirmed", EventKind::AttemptUnconfirmed),
    ("probe_answered", EventKind::ProbeAnswered),
    ("probe_unanswered", EventKind::ProbeUnanswered),
    ("stray_segment", EventKind::StraySegment),
    ("login_failed", EventKind::LoginFailed),
    ("login_succeeded", EventKind::LoginSucceeded),
    ("nxdomain", EventKind::Nxdomain),
    ("dns_query", EventKind::DnsQuery),
    ("tls_hello", EventKind::TlsHello),
];

pub type Field = (&'static str, Type, &'static [Value]);

const COMMON: [Field; 7] = [
    ("client", Type::Addr, &[field::CLIENT]),
    ("server", Type::Addr, &[field::SERVER]),
    ("client_port", Type::Int, &[field::CLIENT_PORT]),
    ("server_port", Type::Int, &[field::SERVER_PORT]),
    ("proto", Type::Int, &[field::PROTO]),
    ("zone", Type::Int, &[field::ZONE]),
    ("time", Type::Time, &[field::TIME]),
];
const FLOW: Field =
    ("flow", Type::Flow, &[field::CLIENT, field::SERVER, field::FLOW_PORTS, field::FLOW_SERIAL]);
const FLAGS: Field = ("flags", Type::Int, &[field::NUMBER]);
const FROM_CLIENT: Field = ("from_client", Type::Bool, &[field::FROM_CLIENT]);
const LENGTH: Field = ("length", Type::Int, &[field::LENGTH]);
const USER: Field = ("user", Type::Text, &[field::TEXT]);
/// The event holds a number, which becomes a name only where a rule reads it.
const SERVICE: Field = ("service", Type::Text, &[field::SERVICE]);
const DOMAIN: Field = ("domain", Type::Text, &[field::TEXT]);
const NAME: Field = ("name", Type::Text, &[field::NAME]);
const QUERY_TYPE: Field = ("query_type", Type::Int, &[field::NUMBER]);
const SUBJECT: Field = ("subject", Type::Text, &[field::SUBJECT]);

pub fn fields(trigger: &Trigger) -> Vec<Field> {
    let own: &[Field] = match trigger {
        Trigger::Alert(_) => &[SUBJECT],
        Trigger::Stream(_) => &[FLOW, FROM_CLIENT],
        Trigger::Event(kind) => match kind {
            EventKind::Packet => &[FLOW, FLAGS, FROM_CLIENT, LENGTH],
            EventKind::FlowStarted | EventKind::StraySegment => &[FLOW, FLAGS],
            EventKind::LoginFailed | EventKind::LoginSucceeded => &[FLOW, USER, SERVICE],
            EventKind::Nxdomain => &[FLOW, DOMAIN, NAME],
            EventKind::DnsQuery => &[FLOW, DOMAIN, NAME, QUERY_TYPE],
            EventKind::TlsHello => &[FLOW, NAME],
            _ => &[FLOW],
        },
    };
    [&COMMON, own].concat()
}

/// The events that have a field of this name.
pub fn having(name: &str) -> Vec<&'static str> {
    let has = |kind| fields(&Trigger::Event(kind)).iter().any(|field| field.0 == name);
    EVENTS.iter().filter(|event| has(event.1)).map(|event| event.0).collect()
}
