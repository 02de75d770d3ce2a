//! The reader's state as version 1 of the saved flows holds it. These shapes never change.

use serde::Deserialize;

use super::head::{self, Head};
use super::message::{self, Line};
use crate::credentials::Credentials;
use crate::waiting::Waiting;

#[derive(Deserialize)]
pub(crate) struct Http {
    requests: Messages,
    request: Request,
    #[serde(deserialize_with = "Waiting::load_counted")]
    waiting: Waiting<Request>,
    responses: Messages,
    status: u16,
}

#[derive(Deserialize)]
struct Request {
    is_head: bool,
    is_connect: bool,
    user: Option<Box<[u8]>>,
}

#[derive(Deserialize)]
struct Messages {
    /// The start of the unfinished line, and whether more of it has been dropped.
    line: (Box<[u8]>, bool),
    part: Part,
}

#[derive(Clone, Copy, Deserialize)]
enum Part {
    Start,
    Lost,
    Headers(Framing),
    Body(u64),
    ChunkSize,
    Chunk(u64),
    ChunkEnd,
    Trailers,
    UntilClose,
}

#[derive(Clone, Copy, Deserialize)]
enum Framing {
    Unstated,
    Length(u64),
    Chunked,
}

impl From<Request> for head::Request {
    fn from(Request { is_head, is_connect, user }: Request) -> Self {
        let for_server = user.map(|user| Box::new(Credentials::of_user(user)));
        Self { is_head, is_connect, credentials: [for_server, None] }
    }
}

impl Messages {
    /// Reads the unfinished line again. `head` is that of the message, if it is in its headers.
    fn convert(self, mut head: Head, of_request: bool) -> message::Messages {
        let mut new = message::Messages::default();
        new.part = match self.part {
            Part::Start => message::Part::Start,
            Part::Lost => message::Part::Lost,
            Part::Headers(framing) => {
                head.framing = match framing {
                    Framing::Unstated => head::Framing::Unstated,
                    Framing::Length(length) => head::Framing::Length(length),
                    Framing::Chunked => head::Framing::Chunked,
                };
                new.head = Some(Box::new(head));
                message::Part::Headers
            }
            Part::Body(left) => message::Part::Body(left),
            Part::ChunkSize | Part::ChunkEnd => message::Part::ChunkSize,
            Part::Chunk(left) => message::Part::Chunk(left),
            Part::Trailers => message::Part::Trailers,
            Part::UntilClose => message::Part::UntilClose,
        };
        let (held, is_cut) = self.line;
        if matches!(self.part, Part::ChunkEnd) {
            new.line = Line::Rest;
        }
        // Filler stands for what was dropped, and leaves a password unknown.
        let dropped: &[u8] = if is_cut { &[crate::FILLER] } else { &[] };
        new.next(
            &mut &[&held, dropped].concat()[..],
            of_request,
            &crate::Context::default(),
            &mut |_| {},
        );
        new
    }
}

impl From<Http> for super::Http {
    fn from(old: Http) -> Self {
        let mut request = Head::default();
        request.request = old.request.into();
        Self {
            requests: old.requests.convert(request, true),
            waiting: old.waiting.map(Into::into),
            responses: old.responses.convert(Head::of_response(old.status), false),
            is_paired: false,
        }
    }
}
