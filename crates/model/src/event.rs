use serde::{Deserialize, Serialize};

use crate::{Addr, EventData, EventKind, Moment, Value};

/// The two ends of a flow, client first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Endpoints {
    pub client: Addr,
    pub server: Addr,
    pub client_port: u16,
    pub server_port: u16,
    pub proto: u8,
    pub zone: u32,
}

/// Something that happened in a flow, for rules to handle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event<'a> {
    pub moment: Moment,
    pub endpoints: Endpoints,
    /// Tells apart successive flows with equal endpoints. It depends only on the packets between
    /// them, so it is the same on every worker and after every checkpoint.
    pub flow_serial: u32,
    /// It is a server's verdict, and what the client had sent for it was not seen.
    pub is_unasked: bool,
    pub data: EventData<'a>,
}

impl Event<'_> {
    #[inline(always)]
    pub fn kind(&self) -> EventKind {
        self.data.kind()
    }
}

impl<'a> EventData<'a> {
    /// The field of this name, if this kind of event has one.
    pub fn field(&self, name: &str) -> Option<Value<'a>> {
        let (mut fields, mut found) = (self.kind().fields().iter(), None);
        self.for_each_value(|value| {
            if fields.next().is_some_and(|field| field.name == name) {
                found = Some(value);
            }
        });
        found
    }
}

impl EventKind {
    /// The most fields that any kind has.
    pub const MAX_FIELDS: usize = {
        let (mut most, mut rest) = (0, Self::ALL);
        while let [kind, later @ ..] = rest {
            if kind.fields().len() > most {
                most = kind.fields().len();
            }
            rest = later;
        }
        most
    };
}

/// Some kinds of event, as one word for hot loops to test.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EventSet(u64);

const _: () = assert!(EventKind::ALL.len() <= u64::BITS as usize);

impl EventSet {
    #[inline(always)]
    pub fn has(self, kind: EventKind) -> bool {
        self.0 >> kind as u32 & 1 != 0
    }

    pub fn add(&mut self, kind: EventKind) {
        self.0 |= 1 << kind as u32;
    }

    pub fn extend(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl FromIterator<EventKind> for EventSet {
    fn from_iter<I: IntoIterator<Item = EventKind>>(kinds: I) -> Self {
        Self(kinds.into_iter().fold(0, |bits, kind| bits | 1 << kind as u32))
    }
}
