//! The language's types, and how their values are laid out and printed.

use std::fmt::{self, Write};

use seine_model::{Addr, SECOND};

use crate::wire::{Repr, Texts, Word, int};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Type {
    Int,
    Bool,
    Duration,
    Time,
    Addr,
    Prefix,
    Text,
    /// Opaque: equal only for events of one flow, and never printed.
    Flow,
    /// Opaque: equal only for equal passwords. Its value depends on a secret, so it has no order and
    /// is never printed.
    Digest,
    /// A few of a set's members, printed one to a line. Only evidence takes it.
    Samples,
    Tuple(Vec<Type>),
}

impl Type {
    /// The types that a rule can write by name.
    pub const NAMED: [(&str, Self); 9] = [
        ("int", Self::Int),
        ("bool", Self::Bool),
        ("duration", Self::Duration),
        ("time", Self::Time),
        ("addr", Self::Addr),
        ("prefix", Self::Prefix),
        ("text", Self::Text),
        ("flow", Self::Flow),
        ("digest", Self::Digest),
    ];

    /// One representation for each word that a value of this type takes.
    pub fn reprs(&self) -> Vec<Repr> {
        match self {
            Self::Int | Self::Bool | Self::Duration | Self::Time | Self::Digest => vec![Repr::Int],
            Self::Addr => vec![Repr::Addr],
            Self::Prefix => vec![Repr::Addr, Repr::Int],
            Self::Text | Self::Samples => vec![Repr::Text],
            Self::Flow => vec![Repr::Addr, Repr::Addr, Repr::Int, Repr::Int],
            Self::Tuple(parts) => parts.iter().flat_map(Self::reprs).collect(),
        }
    }

    /// Stands for it in stored keys.
    pub fn tag(&self) -> u16 {
        crate::table::stable_hash(0, self.to_string().as_bytes()) as u16
    }

    /// Whether this is `other`, or a tuple with `other` somewhere inside.
    pub fn holds(&self, other: &Self) -> bool {
        match self {
            Self::Tuple(parts) => parts.iter().any(|part| part.holds(other)),
            _ => self == other,
        }
    }

    /// Prints only the addresses and prefixes of the value at the front of `words`, each before a space.
    pub fn print_hosts(
        &self,
        words: &mut impl Iterator<Item = Word>,
        texts: &Texts,
        out: &mut String,
    ) {
        match self {
            Self::Tuple(parts) => parts.iter().for_each(|it| it.print_hosts(words, texts, out)),
            Self::Addr | Self::Prefix => {
                self.print(words, texts, out);
                out.push(' ');
            }
            _ => _ = words.nth(self.reprs().len() - 1),
        }
    }

    /// Prints the value at the front of `words`. A tuple's parts are joined by one space.
    pub fn print(&self, words: &mut impl Iterator<Item = Word>, texts: &Texts, out: &mut String) {
        if let Self::Tuple(parts) = self {
            for (index, part) in parts.iter().enumerate() {
                out.push_str(if index == 0 { "" } else { " " });
                part.print(words, texts, out);
            }
            return;
        }
        let word = words.next().unwrap_or_default();
        // Writing to a string cannot fail.
        let _ = match self {
            Self::Int => write!(out, "{}", int(word)),
            Self::Bool => write!(out, "{}", word != 0),
            Self::Duration => write!(out, "{}", Seconds(int(word))),
            Self::Time => {
                let time = jiff::Timestamp::from_nanosecond(int(word).into()).unwrap_or_default();
                write!(out, "{:.6}+0000", jiff::tz::Offset::UTC.to_datetime(time))
            }
            Self::Addr if Addr(word).is_v4() => return print_v4(word as u32, out),
            Self::Addr => out.write_str(&crate::subscriber::print(word)),
            Self::Prefix => write!(out, "{}/{}", Addr(word), int(words.next().unwrap_or_default())),
            Self::Text => write!(out, "{}", Escaped(texts.get(word))),
            Self::Samples => out.write_str(&String::from_utf8_lossy(texts.get(word))),
            Self::Flow | Self::Digest | Self::Tuple(_) => Ok(()),
        };
    }
}

/// Evidence has many, and the library takes several times as long.
fn print_v4(addr: u32, out: &mut String) {
    for (nth, byte) in addr.to_be_bytes().into_iter().enumerate() {
        out.extend((nth > 0).then_some('.'));
        for unit in [100, 10, 1].into_iter().filter(|&unit| byte >= unit || unit == 1) {
            out.push(char::from(b'0' + byte / unit % 10));
        }
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Self::Tuple(parts) = self {
            let parts: Vec<String> = parts.iter().map(Self::to_string).collect();
            return write!(f, "({})", parts.join(", "));
        }
        f.write_str(Self::NAMED.iter().find(|named| named.1 == *self).map_or("samples", |n| n.0))
    }
}

/// Bytes as printable ASCII: `\` and whatever is outside 0x20-0x7e become `\xnn`.
pub struct Escaped<'a>(pub &'a [u8]);

impl fmt::Display for Escaped<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_escaped = |byte: &u8| !(0x20..=0x7e).contains(byte) || *byte == b'\\';
        self.0.split_inclusive(is_escaped).try_for_each(|mut plain| {
            let escaped =
                plain.last().filter(|it| is_escaped(it)).and_then(|_| plain.split_off_last());
            f.write_str(str::from_utf8(plain).unwrap_or_default())?;
            escaped.map_or(Ok(()), |byte| write!(f, "\\x{byte:02x}"))
        })
    }
}

/// Undoes [`Escaped`]. Any other `\` stands for itself.
pub fn unescape(text: &str) -> Vec<u8> {
    crate::text::Text::unescaped(text.as_bytes()).to_vec()
}

/// Nanoseconds, printed as seconds.
pub struct Seconds(pub i64);

impl fmt::Display for Seconds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, ns) = (if self.0 < 0 { "-" } else { "" }, self.0.unsigned_abs());
        let number = format!("{}.{:09}", ns / SECOND, ns % SECOND);
        write!(f, "{sign}{}s", number.trim_end_matches('0').trim_end_matches('.'))
    }
}

#[test]
fn an_address_is_printed_as_the_library_prints_it() {
    for addr in (0..=u8::MAX).map(|byte| std::net::Ipv4Addr::new(byte, !byte, 0, byte)) {
        let mut printed = String::new();
        print_v4(addr.to_bits(), &mut printed);
        assert_eq!(printed, addr.to_string());
    }
}
