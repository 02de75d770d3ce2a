//! Redis logins.
//!
//! Only requests that log in and their replies are probed for, so the data is never shipped.

mod requests;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use self::requests::{Request, Requests};
use crate::credentials::Credentials;
use crate::lines::{Lines, number, split_word};
use crate::protocol::{Context, Emit, LOGINS, Protocol, Registration, Segment, Tcp, take};
use crate::sasl::is_mechanism;
use crate::{Probe, Service};

/// A login beyond this many unanswered ones is judged without its user.
const MAX_WAITING: usize = 1024;
const USEFUL_REPLY_BYTES: usize = 48;
/// How far a direction is read after a try or a refusal, and after a sign of success, which a
/// refusal may follow in the same segment.
const DEPTH_BYTES: u32 = 4096;
const SUCCESS_DEPTH_BYTES: u32 = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Redis {
    requests: Requests,
    waiting: VecDeque<Request>,
    replies: Lines,
    /// What is left of a string in a reply.
    left: u64,
    stage: Stage,
}

/// Earlier formats hold the first two as a `bool`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    #[default]
    LoggingIn,
    LoggedIn,
    /// The client may be at work with requests that are not read, and any `+OK` may be for one of those.
    Working,
    /// The server has turned the client down, so only a stray `+OK` is a sign of work.
    Refused,
    /// It was refused with nothing else in flight, and so is taken to await each reply.
    TakingTurns,
}

impl Redis {
    pub const REGISTRATION: Registration = Registration {
        name: "redis",
        events: LOGINS,
        tcp: Some(Tcp { probe, ..Tcp::TEXT }),
        udp: None,
    };

    /// Replies answer requests in order.
    fn reply(&mut self, line: &[u8], emit: Emit) {
        if line.starts_with(b"-WRONGPASS") || line.starts_with(b"-ERR invalid password") {
            let login = std::iter::from_fn(|| self.waiting.pop_front()).find(Request::is_login);
            let is_alone = login.is_some() && self.waiting.is_empty();
            self.stage = if is_alone { Stage::TakingTurns } else { Stage::Refused };
            return match login {
                Some(Request(credentials)) => emit(credentials.judged(Service::Redis, false)),
                None => emit(Credentials::unseen(Service::Redis, false)),
            };
        }
        if let [b'$', digits @ ..] = line {
            self.left = number(digits, 10).map_or(0, |len| len.saturating_add(2));
        }
        let is_stray = self.waiting.is_empty();
        self.stage = match self.stage {
            Stage::TakingTurns => Stage::TakingTurns,
            _ if line.starts_with(b"-NOAUTH") => Stage::Refused,
            _ if is_stray && line == b"+OK" => Stage::Working,
            Stage::LoggingIn if is_stray => Stage::Refused,
            stage => stage,
        };
        let login = self.waiting.pop_front().filter(Request::is_login);
        // HELLO is answered with a map, or with an array in its place.
        let has_parts = matches!(line, [b'%' | b'*' | b'~' | b'>' | b'|', ..]);
        if let Some(Request(credentials)) = login.filter(|_| has_parts || line == b"+OK")
            && self.stage != Stage::Working
        {
            emit(credentials.judged(Service::Redis, true));
            if self.waiting.is_empty() {
                self.stage = Stage::LoggedIn;
            }
        }
        // A part could pass for the next reply, so from here on only refusals count.
        if has_parts {
            self.waiting = VecDeque::new();
        }
    }
}

fn probe(Segment { bytes, from_client, is_start }: Segment) -> Probe {
    let any = |starts| Probe::line(bytes, starts);
    match bytes {
        [b'*', ..] if from_client => Probe::pattern(
            bytes,
            &[b"*#\r\n$4\r\nAUTH", b"*#\r\n$5\r\nHELLO", b"*1\r\n$5\r\nRESET"],
        ),
        [b'P' | b'p', ..] if from_client && is_start => any(&["PING "]),
        // The mail protocols have an AUTH too.
        _ if from_client => match Probe::command(bytes, &["AUTH ", "HELLO "]) {
            Probe::Yes(_) if is_mechanism(split_word(split_word(bytes.trim_ascii()).1).0) => {
                Probe::No
            }
            answer => answer,
        },
        // A login whose reply went unread would take the next one's verdict.
        [b'-', ..] => any(&["-WRONGPASS", "-NOAUTH", "-ERR "]),
        [b'+', b'R', ..] => Probe::prefix(bytes, b"+RESET\r\n"),
        [b'+' | b'%' | b'*', ..] => {
            Probe::pattern(bytes, &[b"+OK\r\n", b"%#\r\n$6\r\nserver", b"*##\r\n$6\r\nserver"])
                .up_to(SUCCESS_DEPTH_BYTES)
        }
        _ => Probe::No,
    }
    .up_to(DEPTH_BYTES)
}

impl Protocol for Redis {
    fn data(&mut self, from_client: bool, mut bytes: &[u8], context: Context, emit: Emit) {
        while !bytes.is_empty() && !self.is_done() {
            if from_client {
                let request = self.requests.next(&mut bytes, context.key);
                self.waiting.extend(request.filter(|_| self.waiting.len() < MAX_WAITING));
            } else if self.left > 0 {
                take(&mut bytes, &mut self.left);
            } else if let Some(line) = self.replies.next(&mut bytes, |_| USEFUL_REPLY_BYTES) {
                self.reply(&line, emit);
            }
        }
    }

    fn gap(&mut self, from_client: bool, _len: u32) {
        self.leave(from_client);
        self.drop_commands();
    }

    fn drop_commands(&mut self) {
        self.waiting = VecDeque::new();
    }

    fn missed_replies(&mut self) {
        // Those behind a login still wait, since its reply would have been read.
        self.waiting.drain(..self.waiting.iter().take_while(|each| !each.is_login()).count());
        self.stage = Stage::Working;
    }

    fn missed_commands(&mut self) {
        if self.stage == Stage::LoggingIn {
            self.waiting.push_back(Request::default());
            self.stage = Stage::Working;
        }
    }

    fn leave(&mut self, from_client: bool) {
        if from_client {
            // A request that is too long to read has its reply like any other.
            if std::mem::take(&mut self.requests).has_begun() && self.waiting.len() < MAX_WAITING {
                self.waiting.push_back(Request::default());
            }
        } else {
            (self.replies, self.left) = (Lines::default(), 0);
        }
    }

    fn is_done(&self) -> bool {
        self.stage == Stage::LoggedIn
    }

    fn heap_bytes(&self) -> usize {
        let waiting =
            self.waiting.iter().map(|request| size_of::<Request>() + request.0.user.len());
        self.requests.heap_bytes() + self.replies.heap_bytes() + waiting.sum::<usize>()
    }
}
