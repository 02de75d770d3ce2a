//! The parts of a DNS message on the wire.

pub(crate) const HEADER_BYTES: usize = 12;
pub(super) const MAX_NAME_BYTES: usize = 255;
const MAX_POINTERS: usize = 16;
const OPT_RECORD: u16 = 41;

pub(super) struct Question {
    pub name_end: usize,
    pub labels: usize,
    pub compressed: bool,
}

pub(super) fn number_at(message: &[u8], at: usize) -> Option<u16> {
    message.get(at..)?.first_chunk().copied().map(u16::from_be_bytes)
}

/// Where the name of the first question begins.
#[inline(always)]
pub(super) fn first_question(message: &[u8]) -> Option<usize> {
    (number_at(message, 4)? != 0).then_some(HEADER_BYTES)
}

#[inline(always)]
pub(super) fn walk_question(message: &[u8], visit: impl FnMut(usize, usize)) -> Option<Question> {
    walk_name(message, first_question(message)?, visit)
}

/// Visits the place and length of each label of a name. With a byte each, they fit in [`MAX_NAME_BYTES`].
#[inline(always)]
pub(super) fn walk_name(
    message: &[u8],
    mut at: usize,
    mut visit: impl FnMut(usize, usize),
) -> Option<Question> {
    let (mut name_bytes, mut labels, mut pointers, mut end) = (0, 0, 0, None);
    loop {
        match usize::from(*message.get(at)?) {
            0 => {
                let name_end = end.unwrap_or(at + 1);
                return Some(Question { name_end, labels, compressed: pointers > 0 });
            }
            len @ 1..64 if name_bytes + len + 1 < MAX_NAME_BYTES => {
                message.get(at + len)?;
                visit(at + 1, len);
                name_bytes += len + 1;
                labels += 1;
                at += len + 1;
            }
            high @ 0xc0.. if pointers < MAX_POINTERS => {
                end.get_or_insert(at + 2);
                at = (high & 0x3f) << 8 | usize::from(*message.get(at + 1)?);
                pointers += 1;
            }
            _ => return None,
        }
    }
}

/// If a message breaks off inside its first name: a copy in which the name ends there.
#[cold]
pub(super) fn with_name_ended(message: &[u8]) -> Option<Vec<u8>> {
    let mut at = HEADER_BYTES;
    while let [len @ 1..64, rest @ ..] = message.get(at..)? {
        if rest.len() <= usize::from(*len) {
            return Some([&message[..at], &[rest.len() as u8], rest, &[0]].concat());
        }
        at += usize::from(*len) + 1;
    }
    None
}

/// The upper eight bits of the response code, if an OPT record holds them (RFC 6891).
pub(super) fn extended_code(message: &[u8]) -> Option<u8> {
    let count = |section: usize| number_at(message, 4 + 2 * section).map(usize::from);
    let (first_additional, additional) = (count(1)? + count(2)?, count(3)?);
    // Where thinning has left filler for the counts, no message has room for so many records.
    if additional == 0 || first_additional > message.len() {
        return None;
    }
    let mut at = HEADER_BYTES;
    for _ in 0..count(0)? {
        at = after_name(message, at)? + 4;
    }
    for record in 0..first_additional + additional {
        at = after_name(message, at)?;
        if record >= first_additional && number_at(message, at)? == OPT_RECORD {
            return message.get(at + 4).copied();
        }
        at += 10 + usize::from(number_at(message, at + 8)?);
    }
    None
}

pub(super) fn after_name(message: &[u8], mut at: usize) -> Option<usize> {
    loop {
        match *message.get(at)? {
            0 => return Some(at + 1),
            len @ 1..64 => at += usize::from(len) + 1,
            _ => return Some(at + 2),
        }
    }
}
