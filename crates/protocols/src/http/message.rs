//! One direction of an HTTP/1 connection: finds the heads of messages, and skips their bodies.
//!
//! It holds one word of a line and no more, so no amount of padding hides what follows. Whatever it
//! does not look for, it skips up to the next line end, which is what lets thinning leave that out.

use seine_model::{EventData, EventKind};
use serde::{Deserialize, Serialize};

use super::head::{Framing, Head};
use super::syntax::{
    self, HOST, Header, MAX_CHUNK_DIGITS, MAX_WORD_BYTES, STATUS_BYTES, VERSION, is_blank,
    is_line_end,
};
use crate::lines::number;
use crate::protocol::{Context, Emit, Finding, take, without_root};
use crate::{FILLER, PasswordKey};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Messages {
    pub part: Part,
    pub line: Line,
    word: Word,
    /// Present from a message's first line to the end of its headers.
    pub head: Option<Box<Head>>,
    /// Whether the latest bytes had filler in a value that matters.
    #[serde(skip)]
    pub is_cut: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Part {
    /// Between messages. As for a server, any line that is not empty starts a request.
    #[default]
    Start,
    /// After a gap. Only a status or a known method starts a message.
    Lost,
    Headers,
    Body(u64),
    /// As `Lost`, but a chunk's size is expected.
    ChunkSize,
    Chunk(u64),
    Trailers,
    UntilClose,
    /// Another protocol has taken over.
    Upgraded,
    /// After a response that may be to HEAD. What follows is its body, unless it starts as a status does.
    BodyOrStatus(Framing),
}

/// How far the current line has been read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Line {
    /// In its first word.
    #[default]
    Word,
    /// After a known method, of which a target would make a request.
    BeforeTarget,
    BeforeColon(Header),
    Value,
    /// Nothing more matters before its end.
    Rest,
    /// The same, after the size of a chunk.
    AfterSize(u64),
}

/// The start of a line.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Word {
    bytes: [u8; MAX_WORD_BYTES],
    len: u8,
}

impl Word {
    fn get(&self) -> &[u8] {
        self.bytes.get(..self.len.into()).unwrap_or_default()
    }

    /// Says whether there was room.
    fn push(&mut self, byte: u8) -> bool {
        let Some(place) = self.bytes.get_mut(usize::from(self.len)) else { return false };
        (*place, self.len) = (byte, self.len + 1);
        true
    }

    /// The short cut for the middle of a header's name. Says whether it took any bytes. It leaves
    /// the last, so that a stream which comes byte by byte takes the long way.
    #[inline]
    fn continue_name(&mut self, bytes: &mut &[u8]) -> bool {
        let room = self.bytes.iter_mut().skip(self.len.into());
        let name = bytes[..bytes.len() - 1].iter().take_while(|&&byte| byte > b' ' && byte != b':');
        let taken = room.zip(name).map(|(place, &byte)| *place = byte).count();
        (self.len, *bytes) = (self.len + taken as u8, &bytes[taken..]);
        taken > 0
    }

    fn chunk_size(&self) -> Option<u64> {
        let digits = self.get();
        let is_size = digits.strip_prefix(b"0").unwrap_or(digits).len() <= MAX_CHUNK_DIGITS
            && digits.iter().all(u8::is_ascii_hexdigit);
        number(digits, 16).filter(|_| is_size)
    }
}

/// Whether a line among the headers that starts so can be empty, folded or a header that matters.
#[inline]
fn may_begin_known_line(byte: u8, reads_host: bool) -> bool {
    let letter = byte.to_ascii_lowercase();
    byte <= b' ' || matches!(letter, b'a' | b'c' | b'p' | b't') || reads_host && letter == HOST[0]
}

impl Messages {
    /// Whether the next byte starts a message.
    pub fn is_between(&self) -> bool {
        (self.part, self.line, self.word.len) == (Part::Start, Line::Word, 0)
    }

    /// Reads to the end of the next head, and gives it. Call [`Self::begin_body`] if it has a body.
    pub fn next(
        &mut self,
        bytes: &mut &[u8],
        of_request: bool,
        context: &Context,
        emit: Emit,
    ) -> Option<Head> {
        let reads_host = of_request & context.wanted.has(EventKind::HttpRequest);
        while let Some(&byte) = bytes.first() {
            let before = *bytes;
            let is_searched = self.head.as_ref().is_some_and(|head| head.is_refusal());
            match (&mut self.part, self.line) {
                (Part::UntilClose | Part::Upgraded, _) => break,
                (Part::Body(left) | Part::Chunk(left), _) => {
                    take(bytes, left);
                    self.leave_finished_body();
                }
                (&mut Part::BodyOrStatus(framing), _) => match VERSION.get(self.word.get().len()) {
                    Some(&next) if next == byte && self.word.push(byte) => *bytes = &bytes[1..],
                    Some(_) => {
                        let start = std::mem::take(&mut self.word);
                        self.begin_body(framing);
                        self.next(&mut start.get(), of_request, context, emit);
                    }
                    None => self.part = Part::Start,
                },
                (_, Line::Rest | Line::AfterSize(_)) if byte != b'\n' => {
                    *bytes = &bytes[memchr::memchr(b'\n', bytes).unwrap_or(bytes.len())..];
                }
                (Part::Headers, Line::Word)
                    if self.word.len == 0 && !may_begin_known_line(byte, reads_host) =>
                {
                    self.head.iter_mut().for_each(|head| head.end_value());
                    self.line = Line::Rest;
                }
                (Part::Start, Line::Word)
                    if !of_request && self.word.len == 0 && syntax::status(bytes).is_some() =>
                {
                    let status = syntax::status(bytes).unwrap_or_default();
                    *bytes = &bytes[STATUS_BYTES..];
                    self.line = self.begin_head(Head::of_response(status));
                }
                (Part::Headers, Line::Word)
                    if self.word.len > 0 && self.word.continue_name(bytes) => {}
                _ => {
                    *bytes = &bytes[1..];
                    if byte != b'\n' {
                        self.within_line(byte, of_request, context.key);
                    } else if let Some(head) = self.end_line(of_request, emit) {
                        return Some(head);
                    }
                }
            }
            if let Some(head) = self.head.as_mut().filter(|_| is_searched) {
                head.search(&before[..before.len() - bytes.len()]);
            }
        }
        None
    }

    fn within_line(&mut self, byte: u8, of_request: bool, key: PasswordKey) {
        if byte == FILLER && self.line == Line::Value {
            self.is_cut |= self.head.as_ref().is_some_and(|head| head.needs_more());
        }
        self.line = match self.line {
            // Some servers ignore it wherever it stands.
            Line::Word if byte == b'\r' && matches!(self.part, Part::Headers | Part::Trailers) => {
                return;
            }
            Line::Word if self.part == Part::Headers => self.header_name(byte, of_request, key),
            Line::Word if self.part == Part::Trailers => self.continue_word(byte),
            Line::Word => self.first_word(byte, of_request),
            Line::BeforeTarget | Line::BeforeColon(_) if is_blank(byte) => return,
            Line::BeforeTarget if syntax::starts_target(byte) => {
                self.begin_head(Head::of_request(self.word.get()))
            }
            Line::BeforeColon(header) if byte == b':' => self.begin_value(header),
            Line::Value if self.head.as_mut().is_some_and(|head| head.push(byte, key)) => return,
            _ => Line::Rest,
        };
    }

    /// Outside a head, where a line may start a message or a chunk.
    fn first_word(&mut self, byte: u8, of_request: bool) -> Line {
        let word = self.word.get();
        let ends_word = is_blank(byte) || matches!(byte, b'\r' | b';');
        match self.part {
            Part::Start if word.is_empty() && is_line_end(byte) => return Line::Word,
            Part::Start if of_request => {
                return match ends_word || !self.word.push(byte) {
                    true => self.begin_head(Head::of_request(if is_blank(byte) {
                        self.word.get()
                    } else {
                        &[]
                    })),
                    false => Line::Word,
                };
            }
            Part::ChunkSize if word == b"0" && byte == b'0' => return Line::Word,
            Part::ChunkSize if ends_word && self.word.chunk_size().is_some() => {
                return self.word.chunk_size().map_or(Line::Rest, Line::AfterSize);
            }
            _ if of_request && is_blank(byte) => {
                return match word {
                    _ if word.eq_ignore_ascii_case(b"CONNECT") => {
                        self.begin_head(Head::of_request(word))
                    }
                    _ if syntax::is_known_method(word) => Line::BeforeTarget,
                    _ => Line::Rest,
                };
            }
            _ => {}
        }
        let line = self.continue_word(byte);
        match syntax::status(self.word.get()) {
            Some(status) if !of_request && self.word.get().len() == STATUS_BYTES => {
                self.begin_head(Head::of_response(status))
            }
            _ => line,
        }
    }

    fn header_name(&mut self, byte: u8, of_request: bool, key: PasswordKey) -> Line {
        let Some(head) = &mut self.head else { return Line::Rest };
        if self.word.len == 0 && of_request && is_blank(byte) && head.has_value() {
            // An obsolete fold, which Apache still joins to the line before.
            return if head.push(byte, key) { Line::Value } else { Line::Rest };
        }
        head.end_value();
        if !is_blank(byte) && byte != b':' {
            return self.continue_word(byte);
        }
        match Header::named(self.word.get(), of_request) {
            Some(header) if byte == b':' => self.begin_value(header),
            Some(header) => Line::BeforeColon(header),
            None => Line::Rest,
        }
    }

    fn continue_word(&mut self, byte: u8) -> Line {
        if self.word.push(byte) { Line::Word } else { Line::Rest }
    }

    fn begin_head(&mut self, head: Head) -> Line {
        (self.part, self.head) = (Part::Headers, Some(Box::new(head)));
        Line::Rest
    }

    fn begin_value(&mut self, header: Header) -> Line {
        self.head.iter_mut().for_each(|head| head.begin_value(header));
        Line::Value
    }

    /// Gives the head that an empty line ends.
    fn end_line(&mut self, of_request: bool, emit: Emit) -> Option<Head> {
        let (line, word) = (std::mem::take(&mut self.line), std::mem::take(&mut self.word));
        if line == Line::Value
            && let Some(host) = self.head.as_mut().and_then(|head| head.take_host())
            && let name @ [_, ..] = without_root(syntax::without_port(&host))
        {
            emit(Finding { data: EventData::HttpRequest { name }, from_client: true });
        }
        let is_empty = line == Line::Word && word.len == 0;
        let size = match line {
            Line::AfterSize(size) => Some(size),
            Line::Word => word.chunk_size(),
            _ => None,
        };
        match (self.part, size) {
            (Part::Start, _) if of_request && !is_empty => _ = self.begin_head(Head::default()),
            (Part::ChunkSize, Some(0)) => self.part = Part::Trailers,
            (Part::ChunkSize, Some(size)) => self.part = Part::Chunk(size),
            (Part::Headers | Part::Trailers, _) if is_empty => {
                self.part = Part::Start;
                let mut head = self.head.take()?;
                head.end_value();
                return Some(*head);
            }
            _ => {}
        }
        None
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
            Part::Chunk(0) => (self.part, self.line) = (Part::ChunkSize, Line::Rest),
            _ => {}
        }
    }

    pub fn restart(&mut self, part: Part) {
        *self = Self { part, is_cut: self.is_cut, ..Self::default() };
    }

    /// Returns whether the gap lay wholly inside a body or chunk.
    #[inline]
    pub fn gap(&mut self, len: u64) -> bool {
        let is_inside = self.part != Part::UntilClose && len <= self.skips();
        if is_inside {
            self.skip(len)
        } else {
            self.restart(Part::Lost)
        }
        is_inside
    }

    /// Counts off no more bytes than it [`skips`](Self::skips).
    #[inline]
    pub fn skip(&mut self, len: u64) {
        if let Part::Body(left) | Part::Chunk(left) = &mut self.part {
            *left = left.saturating_sub(len);
            self.leave_finished_body();
        }
    }

    #[inline]
    pub fn skips(&self) -> u64 {
        match self.part {
            Part::Body(left) | Part::Chunk(left) => left,
            Part::UntilClose | Part::Upgraded => u64::MAX,
            _ => 0,
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.head.as_ref().map_or(0, |head| size_of::<Head>() + head.heap_bytes())
    }
}
