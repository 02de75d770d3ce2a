//! The addresses among the answers of a response.

use std::ops::Range;

use seine_model::{Addr, EventData};

use super::message::{Question, after_name, number_at};
use super::{ANSWER_COUNT, is_recursive};
use crate::FILLER;
use crate::protocol::{Emit, Finding};
use crate::thinning::Kept;

/// Of one response. Honest ones have had 41.
const MAX_RECORDS: u16 = 64;

const A: u16 = 1;
const AAAA: u16 = 28;
/// Thinning omits the type of an address, since its length tells.
const OMITTED: u16 = u16::from_be_bytes([FILLER; _]);

pub(super) struct Record {
    name: Range<usize>,
    pub kind: u16,
    pub data: Range<usize>,
    is_address: bool,
}

/// Those after the question, as many as the header counts at this place.
pub(super) fn records(
    message: &[u8],
    question: &Question,
    count_at: usize,
) -> impl Iterator<Item = Record> {
    const TYPE_AND_CLASS_BYTES: usize = 4;
    let count = number_at(message, count_at).filter(|_| number_at(message, 4) == Some(1));
    let mut at = question.name_end + TYPE_AND_CLASS_BYTES;
    (0..count.unwrap_or(0).min(MAX_RECORDS)).map_while(move |_| {
        let name = at..after_name(message, at)?;
        let (kind, len) = (number_at(message, name.end)?, number_at(message, name.end + 8)?);
        let data = name.end + 10..name.end + 10 + usize::from(len);
        let is_address = matches!((kind, len), (A | OMITTED, 4) | (AAAA | OMITTED, 16));
        at = data.end;
        (at <= message.len()).then_some(Record { name, kind, data, is_address })
    })
}

fn addresses<'a>(message: &'a [u8], question: &Question) -> impl Iterator<Item = &'a [u8]> {
    records(message, question, ANSWER_COUNT.start)
        .filter(|it| it.is_address)
        .map(|it| &message[it.data])
}

fn address(bytes: &[u8]) -> Addr {
    match bytes.first_chunk() {
        Some(wide) => Addr(u128::from_be_bytes(*wide)),
        None => Addr::v4(bytes.first_chunk().map_or(0, |it| u32::from_be_bytes(*it))),
    }
}

#[inline(never)]
pub(super) fn read(message: &[u8], (question, name): (&Question, &[u8]), emit: Emit) {
    let recursive = is_recursive(message);
    for address in addresses(message, question).map(address) {
        let data = EventData::DnsResolved { name, address: &address, recursive };
        emit(Finding { data, from_client: false });
    }
}

#[inline(never)]
pub(super) fn keep(message: &[u8], question: &Question, kept: &mut Kept) {
    for Record { name, data, is_address, .. } in records(message, question, ANSWER_COUNT.start) {
        // Filler reads as a pointer.
        if message[name.start] < 64 {
            kept.add(name.clone());
        }
        if !is_address {
            kept.add(name.end..name.end + 2);
        }
        kept.add(data.start - 2..if is_address { data.end } else { data.start });
    }
}

/// What the record of a flow gets of a response: a hash of its name, a count of IPv4 addresses, those, and the
/// ones of IPv6. It has as many as fit the note of a gauge.
pub struct Answer {
    bytes: [u8; u8::MAX as usize],
    len: usize,
}

impl Answer {
    const HEAD_BYTES: usize = 3;

    pub(super) fn of(message: &[u8], (question, name): (&Question, &[u8])) -> Option<Self> {
        let mut answer = Self { bytes: [0; _], len: Self::HEAD_BYTES };
        answer.bytes[..2].copy_from_slice(&hash(name));
        for address in addresses(message, question) {
            let Some(room) = answer.bytes[answer.len..].get_mut(..address.len()) else { break };
            room.copy_from_slice(address);
            answer.len += address.len();
            if address.len() == 4 {
                let narrow_end = Self::HEAD_BYTES + 4 * usize::from(answer.bytes[2]);
                answer.bytes[narrow_end..answer.len].rotate_right(4);
                answer.bytes[2] += 1;
            }
        }
        (answer.len > Self::HEAD_BYTES).then_some(answer)
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.bytes[..self.len]
    }

    /// Whether one with these bytes is for this name.
    pub fn is_for(bytes: &[u8], name: &str) -> bool {
        bytes.starts_with(&hash(name.as_bytes()))
    }

    pub fn addresses(bytes: &[u8]) -> impl Iterator<Item = Addr> {
        let ([_, _, count], rest) = bytes.split_first_chunk().unwrap_or((&[0; _], &[]));
        let (narrow, wide) = rest.split_at_checked(4 * usize::from(*count)).unwrap_or_default();
        narrow.chunks_exact(4).chain(wide.chunks_exact(16)).map(address)
    }
}

fn hash(name: &[u8]) -> [u8; 2] {
    crate::protocol::short_hash(name).to_be_bytes()
}
