//! One direction of an HTTP/1 connection: finds the heads of messages, and skips their bodies.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use super::syntax::{
    CONTENT_LENGTH, MAX_METHOD_BYTES, TRANSFER_ENCODING, authorization_extent, trim_start,
};
use crate::lines::{Lines, after, number};
use crate::protocol::take;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Messages {
    lines: Lines,
    part: Part,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
enum Part {
    #[default]
    Start,
    /// Like `Start`, after a gap or a broken chunk.
    Lost,
    Headers(Framing),
    Body(u64),
    ChunkSize,
    Chunk(u64),
    ChunkEnd,
    Trailers,
    UntilClose,
}

/// What the headers say about the body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Framing {
    Unstated,
    Length(u64),
    Chunked,
}

pub(super) enum Item<'a> {
    /// A line where a message may start. If one does, call [`Messages::begin_headers`].
    Candidate { line: Cow<'a, [u8]>, lost: bool },
    /// A header that says nothing about the body.
    Header(Cow<'a, [u8]>),
    /// Call [`Messages::begin_body`] if there is a body.
    EndOfHeaders(Framing),
}

impl Messages {
    pub fn next<'a>(&mut self, bytes: &mut &'a [u8]) -> Option<Item<'a>> {
        while !bytes.is_empty() {
            match &mut self.part {
                Part::UntilClose => break,
                Part::Body(left) | Part::Chunk(left) => {
                    take(bytes, left);
                    self.leave_finished_body();
                }
                Part::Start | Part::Lost => {
                    let line = self.lines.next(bytes, |_| MAX_METHOD_BYTES + " /".len())?;
                    return Some(Item::Candidate { line, lost: matches!(self.part, Part::Lost) });
                }
                Part::Headers(framing) => {
                    let line = self.lines.next(bytes, useful_of_header)?;
                    if line.is_empty() {
                        let framing = *framing;
                        self.part = Part::Start;
                        return Some(Item::EndOfHeaders(framing));
                    } else if !framing.read(&line) {
                        return Some(Item::Header(line));
                    }
                }
                Part::ChunkSize => {
                    self.part = match number(&self.lines.next(bytes, |_| 64)?, 16) {
                        Some(0) => Part::Trailers,
                        Some(size) => Part::Chunk(size),
                        None => Part::Lost,
                    };
                }
                Part::ChunkEnd => {
                    self.lines.next(bytes, |_| 0)?;
                    self.part = Part::ChunkSize;
                }
                Part::Trailers => {
                    if self.lines.next(bytes, |_| 1)?.is_empty() {
                        self.part = Part::Start;
                    }
                }
            }
        }
        None
    }

    pub fn begin_headers(&mut self) {
        self.part = Part::Headers(Framing::Unstated);
    }

    pub fn begin_body(&mut self, framing: Framing) {
        self.part = match framing {
            Framing::Unstated => Part::UntilClose,
            Framing::Length(length) => Part::Body(length),
            Framing::Chunked => Part::ChunkSize,
        };
        self.leave_finished_body();
    }

    fn leave_finished_body(&mut self) {
        match self.part {
            Part::Body(0) => self.part = Part::Start,
            Part::Chunk(0) => self.part = Part::ChunkEnd,
            _ => {}
        }
    }

    /// Returns whether the gap lay wholly inside a body or chunk.
    #[inline]
    pub fn gap(&mut self, len: u64) -> bool {
        match &mut self.part {
            Part::Body(left) | Part::Chunk(left) if len <= *left => {
                *left -= len;
                self.leave_finished_body();
                true
            }
            _ => {
                *self = Self { lines: Lines::default(), part: Part::Lost };
                false
            }
        }
    }

    /// Counts off `len` bytes, if they lie wholly inside a body or chunk.
    #[inline]
    pub fn pass_over(&mut self, len: u64) -> bool {
        matches!(self.part, Part::UntilClose) || len <= self.skips() && self.gap(len)
    }

    #[inline]
    pub fn skips(&self) -> u64 {
        match self.part {
            Part::Body(left) | Part::Chunk(left) => left,
            Part::UntilClose => u64::MAX,
            _ => 0,
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.lines.heap_bytes()
    }
}

impl Framing {
    /// Returns whether `line` is a header about the body.
    fn read(&mut self, line: &[u8]) -> bool {
        if let Some(value) = after(line, CONTENT_LENGTH) {
            if let (Self::Unstated, Some(length)) = (*self, number(trim_start(value), 10)) {
                *self = Self::Length(length);
            }
        } else if let Some(codings) = after(line, TRANSFER_ENCODING) {
            let last = codings.rsplit(|&byte| byte == b',').next().unwrap_or(codings);
            if last.trim_ascii().eq_ignore_ascii_case(b"chunked") {
                *self = Self::Chunked;
            }
        } else {
            return false;
        }
        true
    }
}

fn useful_of_header(line: &[u8]) -> usize {
    if after(line, CONTENT_LENGTH).or(after(line, TRANSFER_ENCODING)).is_some() {
        return usize::MAX;
    }
    authorization_extent(line).unwrap_or(TRANSFER_ENCODING.len())
}
