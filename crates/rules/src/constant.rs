//! Values that are known when rules are compiled.

use std::fmt;
use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use seine_model::{Addr, SECOND};

use crate::text::Text;
use crate::types::{Escaped, Seconds, Type};

const UNITS_NS: [(&str, u64); 5] = [
    ("ms", SECOND / 1000),
    ("s", SECOND),
    ("m", 60 * SECOND),
    ("h", 3600 * SECOND),
    ("d", 86_400 * SECOND),
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Constant {
    Int(i64),
    Bool(bool),
    /// In nanoseconds.
    Duration(i64),
    Addr(Addr),
    Prefix(IpNet),
    Text(Text),
    /// Of one type, and none of them a list.
    List(Arc<[Constant]>),
    /// `@NAME`: a list that is loaded apart from the rules. It may be a member of a list.
    Named(Arc<str>),
}

impl Constant {
    /// Reads a number, a duration, an address or a prefix.
    pub fn parse(word: &str) -> Option<Self> {
        if let Some(hex) = word.strip_prefix("0x") {
            return i64::from_str_radix(hex, 16).ok().map(Self::Int);
        }
        if let Ok(ip) = word.parse::<IpAddr>() {
            return Some(Self::Addr(ip.into()));
        }
        if let Ok(prefix) = word.parse::<IpNet>() {
            return Some(Self::Prefix(prefix.trunc()));
        }
        let digits = word.trim_end_matches(|c: char| c.is_ascii_alphabetic());
        let number = digits.replace('_', "").parse::<i64>().ok()?;
        match &word[digits.len()..] {
            "" => Some(Self::Int(number)),
            unit => {
                let (_, ns) = UNITS_NS.iter().find(|known| known.0 == unit)?;
                number.checked_mul(*ns as i64).map(Self::Duration)
            }
        }
    }

    /// `None` for a list.
    pub fn ty(&self) -> Option<Type> {
        Some(match self {
            Self::Int(_) => Type::Int,
            Self::Bool(_) => Type::Bool,
            Self::Duration(_) => Type::Duration,
            Self::Addr(_) => Type::Addr,
            Self::Prefix(_) => Type::Prefix,
            Self::Text(_) => Type::Text,
            Self::List(_) | Self::Named(_) => return None,
        })
    }

    /// This value as a `ty`. A bare number can stand for seconds, and an address for a prefix.
    pub fn to(&self, ty: &Type) -> Option<Self> {
        match (self, ty) {
            (Self::Int(seconds), Type::Duration) => {
                seconds.checked_mul(SECOND as i64).map(Self::Duration)
            }
            (Self::Addr(addr), Type::Prefix) => Some(Self::Prefix(IpAddr::from(*addr).into())),
            (Self::Named(_), Type::Prefix | Type::Text) => Some(self.clone()),
            _ => (self.ty().as_ref() == Some(ty)).then(|| self.clone()),
        }
    }

    /// A list's members, or this value alone.
    pub fn members(&self) -> &[Self] {
        match self {
            Self::List(members) => members,
            _ => std::slice::from_ref(self),
        }
    }

    /// The named lists among some members, and the others.
    pub fn part_named(mut members: Vec<Self>) -> (Vec<Arc<str>>, Vec<Self>) {
        let mut names = Vec::new();
        members.retain(|member| match member {
            Self::Named(name) => (names.push(name.clone()), false).1,
            _ => true,
        });
        (names, members)
    }

    /// The type that all members can take, where a list of addresses counts as prefixes.
    pub fn member_type(&self) -> Option<Type> {
        let first = self.members().iter().find_map(Self::ty)?;
        Some(if first == Type::Addr { Type::Prefix } else { first })
    }
}

/// As `--set` takes it.
impl fmt::Display for Constant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Int(int) => int.fmt(f),
            Self::Bool(bool) => bool.fmt(f),
            Self::Duration(ns) if ns % SECOND as i64 == 0 => Seconds(*ns).fmt(f),
            Self::Duration(ns) => write!(f, "{}ms", ns / 1_000_000),
            Self::Addr(addr) => addr.fmt(f),
            Self::Prefix(prefix) => prefix.fmt(f),
            Self::Text(text) => Escaped(text).fmt(f),
            Self::Named(name) => write!(f, "@{name}"),
            Self::List(members) => {
                f.write_str(&members.iter().map(Self::to_string).collect::<Vec<_>>().join(","))
            }
        }
    }
}
