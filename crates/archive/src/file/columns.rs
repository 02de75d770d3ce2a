//! The columns, each declared once for the schema, the writer and the reader.

use seine_history::{Ending, NameKind, Outcome, Record};
use seine_model::Addr;

use self::Packing::{Delta, Dictionary, Plain};
use self::Width::{Micros, U8, U16, U32, U64};

pub(super) struct Column {
    pub name: &'static str,
    /// It is null in the other kind of row group.
    pub only_if_wide: Option<bool>,
    pub values: Values,
}

/// Each adds its value of every record. A call for each would cost more than the value.
type GetNumbers = fn(&[Record], &mut Vec<i64>);
type GetTexts = for<'a> fn(&[Record<'a>], &mut Vec<&'a str>);

pub(super) enum Values {
    Number {
        width: Width,
        packing: Packing,
        get: GetNumbers,
        set: fn(&mut Record, u64),
    },
    /// Always with a dictionary.
    Text {
        get: GetTexts,
        set: for<'a> fn(&mut Record<'a>, &'a str),
    },
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Width {
    U8,
    U16,
    U32,
    U64,
    Micros,
}

/// `journal/the-archive.md` has what each costs.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Packing {
    Plain,
    Delta,
    Dictionary,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum End {
    Client,
    Server,
}

impl End {
    /// That of its IPv4 address, or of its wide one's high half. The low half follows that.
    pub(super) fn column(self, is_wide: bool) -> usize {
        self as usize * 3 + usize::from(is_wide)
    }
}

pub(super) const NAME: usize = 6;
pub(super) const START: usize = 7;
pub(super) const DURATION: usize = 8;
pub(super) const ANSWERS: usize = 23;

const fn number(
    name: &'static str,
    width: Width,
    packing: Packing,
    get: GetNumbers,
    set: fn(&mut Record, u64),
) -> Column {
    Column { name, only_if_wide: None, values: Values::Number { width, packing, get, set } }
}

const fn text(
    name: &'static str,
    get: GetTexts,
    set: for<'a> fn(&mut Record<'a>, &'a str),
) -> Column {
    Column { name, only_if_wide: None, values: Values::Text { get, set } }
}

macro_rules! each {
    (|$it:ident| $value:expr) => {
        |records, values| values.extend(records.iter().map(|$it| $value))
    };
}

macro_rules! field {
    ($name:literal, $width:expr, $packing:expr, $($path:ident).+) => {
        number($name, $width, $packing, each!(|it| it.$($path).+ as i64), |it, n| it.$($path).+ = n as _)
    };
}

macro_rules! named {
    ($name:literal, $field:ident, $kind:ident) => {
        text($name, each!(|it| it.$field.name()), |it, name| {
            it.$field = $kind::named(name).unwrap_or_default()
        })
    };
}

macro_rules! address {
    ($end:ident, ip4, $packing:expr) => {
        address!($end, "_ip4", false, U32, $packing, |addr: u128| addr as u32 as u64, |_, n| {
            Addr::v4(n as u32)
        })
    };
    ($end:ident, high, $packing:expr) => {
        address!(
            $end,
            "_ip6_high",
            true,
            U64,
            $packing,
            |addr: u128| (addr >> 64) as u64,
            |_, n| Addr::from_halves([n, 0])
        )
    };
    ($end:ident, low, $packing:expr) => {
        address!(
            $end,
            "_ip6_low",
            true,
            U64,
            $packing,
            |addr: u128| addr as u64,
            |high: u128, n| Addr(high | u128::from(n))
        )
    };
    ($end:ident, $part:literal, $is_wide:expr, $width:expr, $packing:expr, $get:expr, $set:expr) => {
        Column {
            only_if_wide: Some($is_wide),
            ..number(
                concat!(stringify!($end), $part),
                $width,
                $packing,
                each!(|it| $get(it.ends.$end.0) as i64),
                |it, n| it.ends.$end = $set(it.ends.$end.0, n),
            )
        }
    };
}

/// Those that a search begins with come first. A record's fields are set in this order.
pub(super) const COLUMNS: [Column; 24] = [
    address!(client, ip4, Delta),
    address!(client, high, Delta),
    address!(client, low, Plain),
    address!(server, ip4, Dictionary),
    address!(server, high, Plain),
    address!(server, low, Plain),
    text("name", each!(|it| it.name), |it, name| it.name = name),
    number("start", Micros, Delta, each!(|it| (it.start / 1000) as i64), |it, n| {
        it.start = n.wrapping_mul(1000)
    }),
    number(
        "duration_us",
        U64,
        Plain,
        each!(|it| (it.end / 1000).saturating_sub(it.start / 1000) as i64),
        |it, n| {
            it.end = it.start.wrapping_add(n.wrapping_mul(1000));
            it.due = it.end;
        },
    ),
    field!("client_port", U16, Delta, ends.client_port),
    field!("server_port", U16, Plain, ends.server_port),
    field!("proto", U8, Dictionary, ends.proto),
    field!("icmp_type", U8, Dictionary, icmp_type),
    field!("zone", U32, Dictionary, ends.zone),
    field!("pkts_toserver", U64, Plain, to_server.packets),
    field!("pkts_toclient", U64, Dictionary, to_client.packets),
    field!("bytes_toserver", U64, Plain, to_server.bytes),
    field!("bytes_toclient", U64, Plain, to_client.bytes),
    named!("outcome", outcome, Outcome),
    named!("ending", ending, Ending),
    named!("name_kind", name_kind, NameKind),
    number("continued", U8, Dictionary, each!(|it| i64::from(it.is_continued)), |it, n| {
        it.is_continued = n != 0
    }),
    text("tap", each!(|it| it.tap), |it, tap| it.tap = tap),
    text("answers", each!(|it| it.answers), |it, answers| it.answers = answers),
];

impl Column {
    pub fn is_null(&self, is_wide: bool) -> bool {
        self.only_if_wide == Some(!is_wide)
    }

    /// In Parquet's notation.
    pub fn declaration(&self) -> String {
        let (physical, logical) = match self.values {
            Values::Text { .. } => ("binary", "STRING"),
            Values::Number { width: U8, .. } => ("int32", "INTEGER(8,false)"),
            Values::Number { width: U16, .. } => ("int32", "INTEGER(16,false)"),
            Values::Number { width: U32, .. } => ("int32", "INTEGER(32,false)"),
            Values::Number { width: U64, .. } => ("int64", "INTEGER(64,false)"),
            Values::Number { width: Micros, .. } => ("int64", "TIMESTAMP(MICROS,true)"),
        };
        let repetition = if self.only_if_wide.is_some() { "optional" } else { "required" };
        format!("{repetition} {physical} {} ({logical});", self.name)
    }
}
