//! The names that a response leads on to, which a resolver looks up next.

use seine_model::EventData;

use super::addresses::{Record, records};
use super::message::{HEADER_BYTES, Question, number_at};
use super::name::Name;
use super::{ANSWER_COUNT, is_empty, is_recursive};
use crate::protocol::{Emit, Finding};
use crate::thinning::Kept;

const NS: u16 = 2;
/// A DNAME comes with one too.
const CNAME: u16 = 5;
const AUTHORITY_COUNT: std::ops::Range<usize> = 8..10;

fn leading_on(message: &[u8], question: &Question) -> impl Iterator<Item = Record> {
    let is_referral = number_at(message, ANSWER_COUNT.start) == Some(0) && !is_empty(message);
    let (count, kind) = if is_referral { (AUTHORITY_COUNT, NS) } else { (ANSWER_COUNT, CNAME) };
    records(message, question, count.start).filter(move |it| it.kind == kind)
}

#[inline(never)]
pub(super) fn read(message: &[u8], (question, name): (&Question, &[u8]), emit: Emit) {
    for Record { data, .. } in leading_on(message, question) {
        if let Some((_, target)) = Name::new().read_at(&message[..data.end], data.start) {
            let data = EventData::DnsReferred { name, target, recursive: is_recursive(message) };
            emit(Finding { data, from_client: false });
        }
    }
}

/// A name may point to any before it.
#[inline(never)]
pub(super) fn keep(message: &[u8], question: &Question, kept: &mut Kept) {
    if let Some(last) = leading_on(message, question).last() {
        kept.add(ANSWER_COUNT.start..AUTHORITY_COUNT.end);
        kept.add(HEADER_BYTES..last.data.end);
    }
}
