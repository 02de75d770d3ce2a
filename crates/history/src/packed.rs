//! Records as workers hold and send them. Integers are little-endian, and `varint` is LEB128.
//!
//! ```text
//! record = bits:u16 proto icmp_type ports:u32 addresses [zone:u32] due:u64 varint{6} [tap] [name] [answers]
//! ```
//!
//! The varints are how long it was due after its end, its length in time, and its counts. A text
//! follows its length as a varint. A record with no tap has that of the one before.

use bytes::Bytes;
use seine_model::{Addr, Endpoints, prefetch, put_varint, take_varint};
use serde::{Deserialize, Serialize};

use crate::{Count, Ending, NameKind, Outcome, Record};

/// Below these, two bits each: the outcome, the ending and the kind of name.
const CONTINUED: u16 = 1 << 6;
const WIDE: u16 = 1 << 7;
const ZONE: u16 = 1 << 8;
const TAP: u16 = 1 << 9;
const ANSWERS: u16 = 1 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packed {
    count: u32,
    bytes: Bytes,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Packer {
    count: u32,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    tap: String,
}

impl Packer {
    pub fn push(&mut self, record: &Record) {
        let (out, ends) = (&mut self.bytes, &record.ends);
        let is_wide = !(ends.client.is_v4() && ends.server.is_v4());
        let has_tap = record.tap != self.tap;
        let bits = record.outcome as u16
            | (record.ending as u16) << 2
            | u16::from(record.name_kind.bits()) << 4
            | (u16::from(record.is_continued) * CONTINUED)
            | (u16::from(is_wide) * WIDE)
            | (u16::from(ends.zone != 0) * ZONE)
            | (u16::from(has_tap) * TAP)
            | (u16::from(!record.answers.is_empty()) * ANSWERS);
        let kinds = u16::from_le_bytes([ends.proto, record.icmp_type]);
        let head = [bits, kinds, ends.client_port, ends.server_port];
        out.extend_from_slice(head.map(u16::to_le_bytes).as_flattened());
        let addresses = [ends.client.0, ends.server.0];
        match is_wide {
            true => out.extend_from_slice(addresses.map(u128::to_le_bytes).as_flattened()),
            false => {
                out.extend_from_slice(addresses.map(|it| (it as u32).to_le_bytes()).as_flattened())
            }
        }
        if ends.zone != 0 {
            out.extend_from_slice(&ends.zone.to_le_bytes());
        }
        out.extend_from_slice(&record.due.to_le_bytes());
        put_varint(out, record.due.wrapping_sub(record.end));
        put_varint(out, record.end.wrapping_sub(record.start));
        for count in [record.to_server, record.to_client] {
            put_varint(out, count.packets);
            put_varint(out, count.bytes);
        }
        if has_tap {
            put_text(out, record.tap);
            record.tap.clone_into(&mut self.tap);
        }
        if record.name_kind != NameKind::None {
            put_text(out, record.name);
        }
        if !record.answers.is_empty() {
            put_text(out, record.answers);
        }
        self.count += 1;
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn finish(self) -> Packed {
        Packed { count: self.count, bytes: self.bytes.into_boxed_slice().into() }
    }

    /// The same, but it goes on with room for as much again. To grow that anew cost more than the packing.
    pub fn cut(&mut self) -> Packed {
        let bytes = Bytes::copy_from_slice(&self.bytes);
        self.bytes.clear();
        self.bytes.shrink_to(4 * bytes.len());
        self.tap.clear();
        Packed { count: std::mem::take(&mut self.count), bytes }
    }
}

fn put_text(out: &mut Vec<u8>, text: &str) {
    put_varint(out, text.len() as u64);
    out.extend_from_slice(text.as_bytes());
}

impl Packed {
    pub fn len(&self) -> usize {
        self.count as usize
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// In no order. It ends early at bytes that no packer wrote.
    pub fn iter(&self) -> impl Iterator<Item = Record<'_>> {
        self.marked().map(|(record, _)| record)
    }

    /// The same, each with the mark by which it is read again.
    pub fn marked(&self) -> impl Iterator<Item = (Record<'_>, Mark<'_>)> {
        let mut next = Mark { unread: &self.bytes, tap: "" };
        std::iter::from_fn(
            #[inline(always)]
            move || {
                let mark = next;
                Some((take_record(&mut next.unread, &mut next.tap)?, mark))
            },
        )
    }
}

/// Where a record is packed. It takes a fifth of the record's room.
#[derive(Clone, Copy)]
pub struct Mark<'a> {
    unread: &'a [u8],
    /// That of the record before.
    tap: &'a str,
}

impl<'a> Mark<'a> {
    #[inline(always)]
    pub fn prefetch(self) {
        prefetch(self.tap.as_ptr());
        prefetch(self.unread.as_ptr());
        prefetch(self.unread.as_ptr().wrapping_add(64));
    }

    #[inline(always)]
    pub fn record(mut self) -> Record<'a> {
        take_record(&mut self.unread, &mut self.tap).expect("it has been read before")
    }
}

#[inline]
fn take<const N: usize>(unread: &mut &[u8]) -> Option<[u8; N]> {
    let (first, rest) = unread.split_first_chunk()?;
    *unread = rest;
    Some(*first)
}

#[inline(always)]
fn take_text<'a>(unread: &mut &'a [u8]) -> Option<&'a str> {
    let len = take_varint(unread)?.try_into().ok()?;
    str::from_utf8(unread.split_off(..len)?).ok()
}

#[inline(always)]
fn take_record<'a>(unread: &mut &'a [u8], tap: &mut &'a str) -> Option<Record<'a>> {
    let head = u64::from_le_bytes(take(unread)?);
    let [bits, kinds, client_port, server_port] = [0, 16, 32, 48].map(|at| (head >> at) as u16);
    let mut address = || match bits & WIDE {
        0 => take(unread).map(u32::from_le_bytes).map(Addr::v4),
        _ => take(unread).map(u128::from_le_bytes).map(Addr),
    };
    let (client, server, [proto, icmp_type]) = (address()?, address()?, kinds.to_le_bytes());
    let zone = if bits & ZONE != 0 { u32::from_le_bytes(take(unread)?) } else { 0 };
    let due = u64::from_le_bytes(take(unread)?);
    let end = due.wrapping_sub(take_varint(unread)?);
    let start = end.wrapping_sub(take_varint(unread)?);
    let to_server = Count { packets: take_varint(unread)?, bytes: take_varint(unread)? };
    let to_client = Count { packets: take_varint(unread)?, bytes: take_varint(unread)? };
    if bits & TAP != 0 {
        *tap = take_text(unread)?;
    }
    let number = |at: u16| usize::from(bits >> at & 3);
    let name_kind = NameKind::of_bits(number(4) as u8, proto);
    Some(Record {
        ends: Endpoints { client, server, client_port, server_port, proto, zone },
        icmp_type,
        start,
        end,
        due,
        outcome: Outcome::ALL[number(0)],
        ending: Ending::ALL[number(2)],
        is_continued: bits & CONTINUED != 0,
        to_server,
        to_client,
        tap,
        name: if name_kind == NameKind::None { "" } else { take_text(unread)? },
        name_kind,
        answers: if bits & ANSWERS == 0 { "" } else { take_text(unread)? },
    })
}

#[test]
fn records_come_back_as_they_were_packed() {
    let ends =
        Endpoints { client: Addr::v4(1), server: Addr::v4(2), proto: 6, ..Default::default() };
    let plain = Record { ends, start: 5, end: 9, due: 1 << 60, tap: "east", ..Record::default() };
    let rich = Record {
        ends: Endpoints {
            server: Addr(7 << 100),
            client_port: 9,
            server_port: 443,
            zone: 4,
            ..ends
        },
        icmp_type: 8,
        outcome: Outcome::OneWay,
        ending: Ending::Lasting,
        is_continued: true,
        to_server: Count { packets: 3, bytes: 1 << 40 },
        to_client: Count { packets: 1, bytes: 40 },
        name: "example.org",
        name_kind: NameKind::Tls,
        answers: "192.0.2.1 ::1",
        ..plain
    };
    let (records, mut packer) = ([plain, rich, Record { tap: "", ..plain }], Packer::default());
    records.iter().for_each(|record| packer.push(record));
    assert_eq!(packer.clone().finish().iter().collect::<Vec<_>>(), records);
    assert!(packer.cut().marked().map(|(_, mark)| mark.record()).eq(records));
    for _ in 0..2 {
        packer.push(&plain);
        assert!(packer.cut().iter().eq([plain]));
    }
}
