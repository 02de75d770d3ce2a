//! The names that each event gives its handler. Events are declared in `seine-model`.

use seine_model::{EventKind, FieldType};

use super::Trigger;
use super::statements::Body;
use crate::graph::{Typed, Value, field};
use crate::operators::Binary;
use crate::types::Type;

/// What an `alert` handler has of its own.
const OF_ALERT: &[seine_model::Field] =
    &[seine_model::Field { name: "subject", ty: FieldType::Text, note: "" }];

/// How many fields each event had in 0.1.0. A rule written then may use the name of any later field
/// for a variable or a table, which therefore hides that field.
const FIELDS_IN_0_1: [(EventKind, usize); 9] = [
    (EventKind::Packet, 3),
    (EventKind::FlowStarted, 1),
    (EventKind::StraySegment, 1),
    (EventKind::LoginFailed, 2),
    (EventKind::LoginSucceeded, 2),
    (EventKind::Nxdomain, 2),
    (EventKind::DnsQuery, 3),
    (EventKind::TlsHello, 1),
    (EventKind::StreamMatch, 1),
];

/// The names that fields had in 0.3.0. A definition may have that of any later field, and hides it, so that
/// a new field breaks no stored rule.
pub const NAMES_IN_0_3: &[&str] = &[
    "client",
    "server",
    "client_port",
    "server_port",
    "proto",
    "zone",
    "time",
    "flow",
    "answered",
    "domain",
    "flags",
    "followed_up",
    "from_client",
    "kind",
    "late",
    "length",
    "name",
    "password",
    "port",
    "query_type",
    "refused",
    "registered_domain",
    "repeated",
    "routine",
    "service",
    "spoofable",
    "stray",
    "user",
];

#[derive(Clone)]
pub struct Field {
    pub name: &'static str,
    pub ty: Type,
    pub words: Vec<Value>,
    /// The event holds a number, which becomes a name only where a rule reads it.
    pub is_service: bool,
    pub can_be_hidden: bool,
}

impl Field {
    fn new(name: &'static str, ty: Type, words: &[Value]) -> Self {
        Self { name, ty, words: words.to_vec(), is_service: false, can_be_hidden: false }
    }
}

impl Trigger {
    pub fn kind(&self) -> Option<EventKind> {
        match self {
            Self::Event(kind) => Some(*kind),
            Self::Pattern(pattern) => Some(pattern.kind()),
            Self::Alert(_) => None,
        }
    }

    /// The fields that not every event has, in the order of their registers.
    pub fn own_fields(&self) -> &'static [seine_model::Field] {
        self.kind().map_or(OF_ALERT, EventKind::fields)
    }

    /// The register of the field with this name, if it is one of [`Self::own_fields`].
    pub fn register(&self, name: &str) -> Option<Value> {
        self.own_fields().iter().position(|field| field.name == name).map(field::own)
    }
}

/// Those that a rule handles by their name alone.
pub fn named() -> impl Iterator<Item = EventKind> + Clone {
    let has_pattern = |kind: EventKind| kind.fields().iter().any(|f| f.ty == FieldType::Pattern);
    EventKind::ALL.iter().copied().filter(move |&kind| !has_pattern(kind))
}

pub fn fields(trigger: &Trigger) -> Vec<Field> {
    let mut fields = vec![
        Field::new("client", Type::Addr, &[field::CLIENT]),
        Field::new("server", Type::Addr, &[field::SERVER]),
        Field::new("client_port", Type::Int, &[field::CLIENT_PORT]),
        Field::new("server_port", Type::Int, &[field::SERVER_PORT]),
        Field::new("proto", Type::Int, &[field::PROTO]),
        Field::new("zone", Type::Int, &[field::ZONE]),
        Field::new("time", Type::Time, &[field::TIME]),
    ];
    let mut old_fields = OF_ALERT.len();
    if let Some(kind) = trigger.kind() {
        let flow = [field::CLIENT, field::SERVER, field::FLOW_PORTS, field::FLOW_SERIAL];
        fields.push(Field::new("flow", Type::Flow, &flow));
        old_fields = FIELDS_IN_0_1.iter().find(|old| old.0 == kind).map_or(0, |old| old.1);
    }
    for (index, own) in trigger.own_fields().iter().enumerate() {
        let ty = match own.ty {
            FieldType::Int => Type::Int,
            FieldType::Bool => Type::Bool,
            FieldType::Text | FieldType::Service => Type::Text,
            FieldType::Addr => Type::Addr,
            FieldType::Digest => Type::Digest,
            FieldType::Pattern => continue,
        };
        fields.push(Field {
            is_service: own.ty == FieldType::Service,
            can_be_hidden: index >= old_fields,
            ..Field::new(own.name, ty, &[field::own(index)])
        });
    }
    fields
}

impl Body<'_> {
    /// Events differ in which end is their client, so the higher port's comes first.
    pub fn flow(&mut self) -> Typed {
        use field::{CLIENT, CLIENT_PORT, FLOW_PORTS, FLOW_SERIAL, SERVER, SERVER_PORT};
        let (shift, graph) = (self.int((1 << u16::BITS) - 1), &mut self.graph);
        let [is_lower, is_equal] =
            [Binary::Less, Binary::Equal].map(|it| graph.binary(it, CLIENT_PORT, SERVER_PORT));
        let by_address = graph.binary(Binary::AddrLess, CLIENT, SERVER);
        let is_turned = graph.select(is_equal, by_address, is_lower);
        // The ports change places in their word.
        let distance = graph.binary(Binary::Subtract, SERVER_PORT, CLIENT_PORT);
        let change = graph.binary(Binary::Multiply, distance, shift);
        let turned_ports = graph.binary(Binary::Add, FLOW_PORTS, change);
        let words = [[SERVER, CLIENT], [CLIENT, SERVER], [turned_ports, FLOW_PORTS]]
            .map(|[turned, plain]| graph.select(is_turned, turned, plain));
        Typed { ty: Type::Flow, words: [&words[..], &[FLOW_SERIAL]].concat() }
    }
}

/// The events that have a field of this name.
pub fn having(name: &str) -> Vec<&'static str> {
    let has = |&kind: &EventKind| fields(&Trigger::Event(kind)).iter().any(|f| f.name == name);
    named().filter(has).map(EventKind::name).collect()
}
