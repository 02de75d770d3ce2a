//! Redis logins.
//!
//! Off its port, only the requests in and just before a login and their replies are probed for, so little data is shipped.

mod requests;
mod turns;

use std::sync::LazyLock;

use seine_model::Time;
use serde::{Deserialize, Serialize};

use self::requests::Requests;
use self::turns::Turns;
use crate::Probe;
use crate::lines::{LaterLines, contains, split_word};
use crate::probe::PROBE_BYTES;
use crate::protocol::{Context, Emit, LOGINS, Need, Protocol, Registration, Segment, Tcp};
use crate::sasl::is_mechanism;
use crate::waiting::{Missed, Pairing, Sought, saved};

/// How far a direction is read after a try or an error, after what may come just before a try, and after
/// a sign of success, which a refusal may follow in the same segment.
const DEPTH_BYTES: u32 = 4096;
const OPENING_DEPTH_BYTES: u32 = 1024;
const SUCCESS_DEPTH_BYTES: u32 = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Redis {
    requests: Requests,
    #[serde(serialize_with = "saved::save", deserialize_with = "Turns::load")]
    turns: Turns,
}

impl Redis {
    pub const REGISTRATION: Registration = Registration {
        name: "redis",
        events: LOGINS,
        tcp: Some(Tcp { ports: &[6379], probe, ..Tcp::TEXT }),
        udp: None,
    };
}

fn probe(Segment { bytes, from_client, is_start }: Segment) -> Probe {
    let any = |starts| Probe::line(bytes, starts);
    match bytes {
        [b'*', ..] if from_client => Probe::pattern(
            bytes,
            &[b"*#\r\n$4\r\nAUTH", b"*#\r\n$5\r\nHELLO", b"*1\r\n$5\r\nRESET"],
        )
        .max(
            Probe::pattern(
                bytes,
                &[b"*#\r\n$4\r\nPING", b"*#\r\n$6\r\nSELECT", b"*#\r\n$6\r\nCLIENT"],
            )
            .up_to(OPENING_DEPTH_BYTES),
        )
        .max(behind_other_request(bytes, is_start)),
        [b'P' | b'p', ..] if from_client && is_start => any(&["PING "]),
        _ if from_client => match Probe::command(bytes, &["AUTH ", "HELLO "]) {
            Probe::Yes(_) if names_mechanism(bytes) => Probe::No,
            answer => answer,
        },
        // A refusal is longer than its try.
        [b'-', b'W', ..] => return any(&["-WRONGPASS"]).up_to(Probe::DIALOGUE_BYTES),
        // A login whose reply went unread would take the next one's verdict.
        [b'-', ..] => any(&["-NOAUTH", "-ERR "]),
        [b'+', b'R', ..] => Probe::prefix(bytes, b"+RESET\r\n"),
        [b'+' | b'%' | b'*', ..] => Probe::pattern(
            bytes,
            &[b"+OK\r\n", b"+PONG\r\n", b"%#\r\n$6\r\nserver", b"*##\r\n$6\r\nserver"],
        )
        .up_to(SUCCESS_DEPTH_BYTES),
        _ => Probe::No,
    }
    .up_to(DEPTH_BYTES)
}

/// Logins can follow any request in one segment, and then get no refusals. So a stream that starts with
/// more than a probe can see is read.
fn behind_other_request(bytes: &[u8], is_start: bool) -> Probe {
    match Probe::pattern(bytes, &[b"*#\r\n$"]) {
        Probe::Yes(_) if contains(bytes, "\nAUTH") || contains(bytes, "\nHELLO") => Probe::YES,
        Probe::Yes(_) if is_start && bytes.len() == PROBE_BYTES => Probe::More,
        _ => Probe::No,
    }
}

pub(crate) const LOGIN_LINE: &str =
    r"\*\d\r\n\$(4\r\nAUTH|5\r\nHELLO)|_*~(A~U~T~H~_+\S|H~E~L~L~O~_+~\d)";

/// Where the first login starts that follows a line in a client's segment. No probe sees that far.
pub(crate) fn login_within(segment: &[u8]) -> Option<usize> {
    static LOGINS: LazyLock<LaterLines> = LazyLock::new(|| LaterLines::new(&[LOGIN_LINE]));
    LOGINS.find(segment, |line| !names_mechanism(line))
}

/// The mail protocols have an AUTH too.
fn names_mechanism(line: &[u8]) -> bool {
    let start = line[..line.len().min(PROBE_BYTES)].trim_ascii();
    is_mechanism(split_word(split_word(start).1).0)
}

fn may_start_request(bytes: &[u8]) -> bool {
    Probe::pattern(bytes, &[b"*#\r\n$", b"*##\r\n$", b"AUTH ", b"HELLO ", b"PING"]) != Probe::No
}

impl Protocol for Redis {
    fn data(&mut self, from_client: bool, mut bytes: &[u8], context: Context, emit: Emit) {
        self.turns.hear(from_client, context.now, emit);
        // A request says nothing of the logins that wait before it.
        let is_first = from_client && self.turns.waiting.notable_count() == 0;
        self.turns.is_surely_redis |=
            is_first && bytes.starts_with(b"*") && may_start_request(bytes);
        if is_first
            && self.requests.is_lost()
            && !may_start_request(bytes)
            && let Some(start) = login_within(bytes)
        {
            self.turns.skip_to_login();
            (self.requests, bytes) = (Requests::default(), &bytes[start..]);
        }
        while !bytes.is_empty() && !self.is_done() {
            if !from_client {
                self.turns.read_reply(&mut bytes, emit);
            } else if let Some(request) = self.requests.next(&mut bytes, context.key) {
                self.turns.request(request.login());
            }
        }
    }

    fn gap(&mut self, from_client: bool, len: u32) {
        self.leave(from_client);
        self.missed_start(from_client);
        self.turns.gap(Missed::of(from_client, true), len);
    }

    fn has_stake(&self, _: bool) -> bool {
        self.requests.is_in_login() || self.turns.waiting.any(Sought::LoggingIn, |_| true)
    }

    fn takes_login_anywhere(&self) -> bool {
        self.turns.is_surely_redis
    }

    fn need(&self, from_client: bool, len: u32) -> Need {
        let left = if from_client { self.requests.string_bytes() } else { self.turns.string_bytes };
        Need::Lines.when(left < len.into() || from_client && self.requests.is_in_login())
    }

    fn missed_start(&mut self, from_client: bool) {
        if from_client {
            self.requests = Requests::lost();
        }
    }

    fn seek_login(&mut self) {
        self.requests = Requests::lost();
    }

    fn drop_commands(&mut self) {
        self.turns.gap(Missed::Replies, 0);
    }

    fn missed_replies(&mut self) {
        self.turns.miss_replies();
    }

    fn leave(&mut self, from_client: bool) {
        if !from_client {
            self.turns.leave_replies();
        } else if std::mem::take(&mut self.requests).has_begun() {
            // A request that is too long to read has its reply like any other.
            self.turns.request(None);
        }
    }

    fn pairing(&mut self) -> Option<&mut Pairing> {
        Some(&mut self.turns.waiting.pairing)
    }

    fn last_reply(&mut self, emit: Emit) {
        self.turns.end_batch(emit);
    }

    fn end(&mut self, _: Context, emit: Emit) {
        self.turns.rest(emit);
    }

    fn rest(&mut self, emit: Emit) {
        self.turns.rest(emit);
    }

    fn patience(&self) -> Option<Time> {
        self.turns.patience()
    }

    fn is_done(&self) -> bool {
        self.turns.is_logged_in
    }

    fn heap_bytes(&self) -> usize {
        self.requests.heap_bytes() + self.turns.heap_bytes()
    }
}
