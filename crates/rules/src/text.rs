//! A constant text, which remembers enough of its spelling to serve as a pattern.

use std::ops::Deref;
use std::sync::Arc;

/// A list can have a million, which are copied from stage to stage. So a copy shares the bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Text {
    bytes: Arc<[u8]>,
    /// The places of the bytes that were written as `\xNN`, in order.
    by_number: Option<Arc<Vec<usize>>>,
}

/// A text that is being read.
#[derive(Default)]
pub struct Spelling {
    bytes: Vec<u8>,
    by_number: Vec<usize>,
}

impl Spelling {
    pub fn push(&mut self, byte: u8, is_by_number: bool) {
        self.by_number.extend(is_by_number.then_some(self.bytes.len()));
        self.bytes.push(byte);
    }

    pub fn finish(self) -> Text {
        let by_number = Some(self.by_number).filter(|it| !it.is_empty()).map(Arc::new);
        Text { bytes: self.bytes.into(), by_number }
    }
}

impl Text {
    /// From a flag, in which nothing but `\xNN` is an escape.
    pub fn unescaped(mut rest: &[u8]) -> Self {
        let mut text = Spelling::default();
        while let [first, ..] = rest {
            let byte = byte_by_number(rest);
            text.push(byte.unwrap_or(*first), byte.is_some());
            rest = &rest[if byte.is_some() { 4 } else { 1 }..];
        }
        text.finish()
    }

    pub fn shared(&self) -> Arc<[u8]> {
        self.bytes.clone()
    }

    /// A byte that is given by its number stands for itself, and is no operator or part of a character.
    pub fn to_pattern(&self) -> String {
        let (mut pattern, mut from) = (String::new(), 0);
        for &at in self.by_number.iter().flat_map(|it| it.iter()) {
            pattern += &String::from_utf8_lossy(&self.bytes[from..at]);
            pattern += &format!(r"\x{:02x}", self.bytes[at]);
            from = at + 1;
        }
        pattern + &String::from_utf8_lossy(&self.bytes[from..])
    }
}

fn byte_by_number(text: &[u8]) -> Option<u8> {
    let &[b'\\', b'x', high, low, ..] = text else { return None };
    Some((char::from(high).to_digit(16)? << 4 | char::from(low).to_digit(16)?) as u8)
}

impl From<&[u8]> for Text {
    fn from(bytes: &[u8]) -> Self {
        Self { bytes: bytes.into(), by_number: None }
    }
}

impl Deref for Text {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}
