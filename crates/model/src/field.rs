//! The types that an event's fields can have, and the macro that declares events.

use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};

use crate::Addr;

/// One field of an event, as rules and the manual know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Field {
    pub name: &'static str,
    pub ty: FieldType,
    /// What the manual adds to the name. It may be empty.
    pub note: &'static str,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FieldType {
    Int,
    Bool,
    Text,
    Addr,
    /// A number, which rules read as the protocol's name.
    Service,
    Digest,
    /// It chooses the handlers, and rules cannot read it.
    Pattern,
}

/// What a field of any type holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    Number(u64),
    Text(&'a [u8]),
    /// One of IPv4 may also be a number.
    Addr(&'a Addr),
}

impl<'a> Value<'a> {
    /// 0 for any other.
    pub fn number(self) -> u64 {
        if let Self::Number(number) = self { number } else { 0 }
    }

    /// Empty for any other.
    pub fn text(self) -> &'a [u8] {
        if let Self::Text(text) = self { text } else { &[] }
    }
}

/// A protocol's number in the registry of `seine-protocols`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ServiceId(pub u8);

/// An index into [`Needs::patterns`](crate::Needs::patterns).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PatternIndex(pub u32);

/// Stands for a password. It is keyed by the cluster's secret, so it differs between a cluster and
/// the reference: it may be compared for equality, but must never reach an output.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub u64);

impl Digest {
    /// Where the protocol shows no password. No password has this digest.
    pub const UNKNOWN: Self = Self(0);
}

pub(crate) trait FieldValue<'a> {
    const TYPE: FieldType;

    fn into_value(self) -> Value<'a>;

    fn from_value(value: Value<'a>) -> Self;
}

impl<'a> FieldValue<'a> for &'a [u8] {
    const TYPE: FieldType = FieldType::Text;

    #[inline(always)]
    fn into_value(self) -> Value<'a> {
        Value::Text(self)
    }

    fn from_value(value: Value<'a>) -> Self {
        value.text()
    }
}

impl<'a> FieldValue<'a> for &'a Addr {
    const TYPE: FieldType = FieldType::Addr;

    #[inline(always)]
    fn into_value(self) -> Value<'a> {
        Value::Addr(self)
    }

    fn from_value(value: Value<'a>) -> Self {
        if let Value::Addr(addr) = value { addr } else { &Addr(0) }
    }
}

macro_rules! numbers {
    ($($type:ty: $field_type:ident, $into:expr, $from:expr;)*) => {$(
        impl<'a> FieldValue<'a> for $type {
            const TYPE: FieldType = FieldType::$field_type;

            #[inline(always)]
            fn into_value(self) -> Value<'a> {
                Value::Number($into(self))
            }

            fn from_value(value: Value<'a>) -> Self {
                $from(value.number())
            }
        }
    )*};
}

numbers! {
    bool: Bool, u64::from, |number| number != 0;
    u8: Int, u64::from, |number| number as u8;
    u16: Int, u64::from, |number| number as u16;
    u32: Int, u64::from, |number| number as u32;
    u64: Int, u64::from, u64::from;
    Ipv4Addr: Addr, |addr: Self| Addr::v4(addr.to_bits()).0 as u64, |number| Self::from_bits(number as u32);
    ServiceId: Service, |id: Self| id.0.into(), |number| Self(number as u8);
    PatternIndex: Pattern, |index: Self| index.0.into(), |number| Self(number as u32);
    Digest: Digest, |digest: Self| digest.0, Self;
}

/// Takes `Variant "name" "when it happens" { field: type = "note", ... }` for each event.
macro_rules! declare_events {
    ($($kind:ident $name:literal $when:literal {
        $($field:ident: $type:ty $(= $note:literal)?),* $(,)?
    })*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum EventKind {
            $(#[doc = $when] $kind),*
        }

        /// An event's kind, with the fields that are its own.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum EventData<'a> {
            $(#[doc = $when] $kind { $($field: $type),* }),*
        }

        impl EventKind {
            pub const ALL: &[Self] = &[$(Self::$kind),*];

            /// What rules call it.
            pub const fn name(self) -> &'static str {
                match self { $(Self::$kind => $name),* }
            }

            pub const fn when(self) -> &'static str {
                match self { $(Self::$kind => $when),* }
            }

            pub const fn fields(self) -> &'static [Field] {
                EventData::FIELDS[self as usize]
            }
        }

        impl<'a> EventData<'a> {
            const FIELDS: &'static [&'static [Field]] = &[$(&[$(Field {
                name: stringify!($field),
                ty: <$type as FieldValue<'a>>::TYPE,
                note: concat!($($note)?),
            }),*]),*];

            #[inline(always)]
            pub const fn kind(&self) -> EventKind {
                match self { $(Self::$kind { .. } => EventKind::$kind),* }
            }

            /// Visits the values in the order of [`EventKind::fields`].
            #[inline(always)]
            pub fn for_each_value(&self, mut visit: impl FnMut(Value<'a>)) {
                match *self {
                    $(Self::$kind { $($field),* } => { $(visit($field.into_value());)* })*
                }
            }

            /// An event with these fields, by name. The others are empty or 0.
            pub fn with_fields(kind: EventKind, fields: &[(&str, Value<'a>)]) -> Self {
                let value = |name| {
                    fields.iter().find(|field| field.0 == name).map_or(Value::Number(0), |f| f.1)
                };
                match kind {
                    $(EventKind::$kind => Self::$kind {
                        $($field: FieldValue::from_value(value(stringify!($field)))),*
                    }),*
                }
            }
        }
    };
}
pub(crate) use declare_events;
