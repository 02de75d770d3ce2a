//! Redis logins.
//!
//! Only requests that log in and their replies are probed for, so the data is never shipped.

mod doubt;
mod reply;
mod requests;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use self::doubt::Doubt;
use self::reply::Reply;
use self::requests::{Request, Requests};
use crate::Probe;
use crate::lines::{Lines, number, split_word};
use crate::protocol::{Context, Emit, LOGINS, Protocol, Registration, Segment, Tcp, take};
use crate::sasl::is_mechanism;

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
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
enum Stage {
    /// The next reply is for the first request that waits.
    #[default]
    InStep,
    LoggedIn,
    /// Its requests that are not read have had other replies than `+OK`, so they pass for no writes.
    Unserved,
    /// It was refused with nothing else in flight, and so is taken to await each reply.
    TakingTurns,
    InDoubt(Box<Doubt>),
}

impl Redis {
    pub const REGISTRATION: Registration = Registration {
        name: "redis",
        events: LOGINS,
        tcp: Some(Tcp { probe, ..Tcp::TEXT }),
        udp: None,
    };

    /// Begins the doubt, if there is none.
    fn doubt(&mut self) -> &mut Doubt {
        if !matches!(self.stage, Stage::InDoubt(_)) {
            self.stage = Stage::InDoubt(Box::new(Doubt::new(self.waiting.len() > 1)));
        }
        let Stage::InDoubt(doubt) = &mut self.stage else { unreachable!() };
        doubt
    }

    fn request(&mut self, request: Request) {
        let overlaps = !self.waiting.is_empty();
        match &mut self.stage {
            Stage::Unserved | Stage::TakingTurns if overlaps => self.stage = Stage::InStep,
            Stage::InDoubt(doubt) => {
                doubt.has_overlap |= overlaps;
                if request.is_login() && !self.waiting.iter().rev().any(Request::is_login) {
                    doubt.is_broken = false;
                }
            }
            _ => {}
        }
        if self.waiting.len() < MAX_WAITING {
            self.waiting.push_back(request);
        }
    }

    /// Replies answer requests in order.
    fn reply(&mut self, reply: Reply, emit: Emit) {
        if let Stage::InDoubt(doubt) = &mut self.stage
            && doubt.takes(reply, &mut self.waiting, emit)
        {
            return;
        }
        if reply == Reply::Refusal {
            self.drop_until_login();
        }
        let request = self.waiting.pop_front_if(|request| reply.can_answer(request));
        let (is_stray, is_last) = (request.is_none(), self.waiting.is_empty());
        let has_succeeded = reply.judge(request, emit);
        match reply {
            _ if has_succeeded && is_last => self.stage = Stage::LoggedIn,
            _ if is_last && matches!(self.stage, Stage::TakingTurns) => {}
            Reply::Refusal if is_last && !is_stray => self.stage = Stage::TakingTurns,
            Reply::Locked if !is_last => self.stage = Stage::InStep,
            Reply::Locked => self.stage = Stage::Unserved,
            Reply::Value | Reply::Other if is_last && is_stray => self.stage = Stage::Unserved,
            _ if is_stray || reply == Reply::Parts && !is_last => _ = self.doubt(),
            _ => {}
        }
    }

    fn drop_until_login(&mut self) {
        while self.waiting.pop_front_if(|request| !request.is_login()).is_some() {}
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
        // What is held waits neither for a count that is lost, nor for a guesser who goes on.
        if let Stage::InDoubt(doubt) = &mut self.stage
            && (doubt.is_broken || from_client && doubt.holds_refusal && self.waiting.is_empty())
        {
            doubt.settle(false, emit);
        }
        while !bytes.is_empty() && !self.is_done() {
            if from_client {
                if let Some(request) = self.requests.next(&mut bytes, context.key) {
                    self.request(request);
                }
            } else if self.left > 0 {
                take(&mut bytes, &mut self.left);
            } else if let Some(line) = self.replies.next(&mut bytes, |_| USEFUL_REPLY_BYTES) {
                if let [b'$', digits @ ..] = &line[..] {
                    self.left = number(digits, 10).map_or(0, |len| len.saturating_add(2));
                }
                self.reply(Reply::of(&line), emit);
            }
        }
    }

    fn gap(&mut self, from_client: bool, _len: u32) {
        self.leave(from_client);
        self.drop_commands();
    }

    fn drop_commands(&mut self) {
        if !matches!(self.stage, Stage::TakingTurns) {
            self.doubt().is_broken = true;
        }
        self.waiting = VecDeque::new();
    }

    fn missed_replies(&mut self) {
        // Those behind a login still wait, since its reply would have been read.
        self.drop_until_login();
        self.doubt().has_overlap = self.waiting.len() > 1;
    }

    fn missed_commands(&mut self) {
        match (&self.stage, self.waiting.is_empty()) {
            (Stage::Unserved | Stage::TakingTurns, true) => return,
            // One of them is taken to wait, unless replies turn out to have passed too.
            (Stage::InStep, true) => self.waiting.push_back(Request::default()),
            _ => {}
        }
        self.doubt().is_broken = true;
    }

    fn leave(&mut self, from_client: bool) {
        if from_client {
            // A request that is too long to read has its reply like any other.
            if std::mem::take(&mut self.requests).has_begun() {
                self.request(Request::default());
            }
        } else {
            (self.replies, self.left) = (Lines::default(), 0);
        }
        if let Stage::InDoubt(doubt) = &mut self.stage {
            doubt.is_broken = true;
        }
    }

    fn end(&mut self, _context: Context, emit: Emit) {
        if let Stage::InDoubt(doubt) = &mut self.stage {
            doubt.settle(self.waiting.is_empty(), emit);
            // No end may follow a reply that comes late, so that must not be held.
            doubt.is_broken = true;
        }
    }

    fn holds_back(&self) -> bool {
        matches!(&self.stage, Stage::InDoubt(doubt) if !doubt.answered.is_empty())
    }

    fn is_done(&self) -> bool {
        matches!(self.stage, Stage::LoggedIn)
    }

    fn heap_bytes(&self) -> usize {
        let held = if let Stage::InDoubt(doubt) = &self.stage { doubt.memory_bytes() } else { 0 };
        let waiting = self.waiting.iter().map(Request::memory_bytes).sum::<usize>();
        self.requests.heap_bytes() + self.replies.heap_bytes() + waiting + held
    }
}
