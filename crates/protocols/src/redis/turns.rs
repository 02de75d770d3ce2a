//! Pairs Redis's replies with its requests.
//!
//! Since 7.2 a server sends no refusal while an earlier reply is unsent. So a login that waits behind
//! another request is refused if it gets no reply, and an `+OK` in its place may be a later request's.

use seine_model::Time;
use serde::{Deserialize, Deserializer, Serialize};

use super::requests::Request;
use crate::Service;
use crate::credentials::Credentials;
use crate::lines::{Lines, number};
use crate::protocol::{Emit, take};
use crate::waiting::{Alike, Answer, Missed, REST, USUAL_PENALTY, Waiting, saved};

const USEFUL_REPLY_BYTES: usize = 48;
/// A batch is judged once this many of its logins seem to be accepted.
const MAX_ACCEPTED: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Turns {
    pub waiting: Waiting<Login>,
    lines: Lines,
    /// What is left of a string in a reply, and how many parts of the reply follow that.
    pub string_bytes: u64,
    parts: u64,
    heard_at: Time,
    batch: Batch,
    /// Whether it has shown more than POP3 or a stored text could, which have AUTH and `+OK` too.
    pub is_surely_redis: bool,
    pub is_logged_in: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Login {
    tried: Credentials,
    is_behind_another: bool,
}

impl Alike for Login {
    fn absorb(&mut self, other: &Self) -> bool {
        self.is_behind_another == other.is_behind_another && self.tried.absorb(&other.tried)
    }
}

/// The requests since none last waited.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Batch {
    /// The name in each login, which is empty if they differ.
    user: Option<Box<[u8]>>,
    /// The logins that were let in, if every request has a reply.
    accepted: Vec<Credentials>,
    has_unanswered: bool,
    /// The replies that refuse no login, less the requests that are none.
    spare_replies: i64,
    /// How many of the logins that wait were sent before the latest reply.
    overdue: usize,
    ends_in_reply: bool,
}

impl Turns {
    pub fn load<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        /// The stage in which some requests had passed unread.
        const WORKING: u32 = 2;
        /// The one after a stray refusal, or with other requests in flight.
        const REFUSED: u32 = 3;
        saved::load(from, |list: Vec<Request>, (lines, string_bytes, stage): (Lines, u64, u32)| {
            let mut turns = Self { lines, string_bytes, is_surely_redis: true, ..Self::default() };
            turns.waiting.pairing.note_sent(usize::MAX);
            list.into_iter().for_each(|request| turns.request(request.login()));
            if stage == WORKING {
                turns.waiting.pairing.doubt();
            } else if stage == REFUSED && turns.waiting.is_empty() {
                turns.waiting.pass_reply();
            }
            turns
        })
    }

    pub fn hear(&mut self, from_client: bool, now: Time, emit: Emit) {
        if from_client && now.saturating_sub(self.heard_at) >= REST {
            self.rest(emit);
        }
        self.heard_at = self.heard_at.max(now);
    }

    pub fn request(&mut self, tried: Option<Credentials>) {
        match (&tried, &mut self.batch.user) {
            (None, _) => self.batch.spare_replies -= 1,
            (Some(tried), user @ None) => *user = Some(tried.user.clone()),
            (Some(tried), Some(user)) if *user != tried.user => *user = Box::default(),
            _ => {}
        }
        self.batch.ends_in_reply = false;
        let is_behind_another = !self.waiting.is_empty();
        self.waiting.push(tried.map(|tried| Login { tried, is_behind_another }));
    }

    /// What came before it was some request, or the start of a value that merely holds such a line.
    pub fn skip_to_login(&mut self) {
        self.is_surely_redis = false;
        if self.waiting.is_empty() {
            self.request(None);
        }
    }

    /// Takes a line or a piece of a string. A reply is judged by its first line.
    pub fn read_reply(&mut self, bytes: &mut &[u8], emit: Emit) {
        take(bytes, &mut self.string_bytes);
        let Some(line) = self.lines.next(bytes, |_| USEFUL_REPLY_BYTES) else { return };
        let Some((&kind, text)) = line.split_first() else { return };
        let (is_part, size) = (self.parts > 0, number(text, 10));
        self.parts -= u64::from(is_part);
        match (kind, size) {
            (b'$' | b'=' | b'!', Some(len)) => self.string_bytes = len.saturating_add(2),
            (b'*' | b'~' | b'>', Some(len)) => self.parts = self.parts.saturating_add(len),
            (b'%', Some(len)) => self.parts = self.parts.saturating_add(len.saturating_mul(2)),
            _ => {}
        }
        // A transaction has its refusals among its parts, and a push answers nothing.
        if line.starts_with(b"-WRONGPASS") || line.starts_with(b"-ERR invalid password") {
            self.is_surely_redis = true;
            self.refusal(emit);
        } else if !is_part && kind != b'>' {
            self.other_reply(&line, emit);
        }
        // Requests pass unread and refusals unsent, so stray replies cannot be counted on.
        self.waiting.pairing.may_be_unasked();
        (self.batch.overdue, self.batch.ends_in_reply) = (self.waiting.notable_count(), true);
        if self.waiting.is_empty() {
            self.end_batch(emit);
        }
    }

    fn refusal(&mut self, emit: Emit) {
        if !self.waiting.pairing.is_in_doubt() && !self.waiting.skip_to(1, |_| true) {
            self.waiting.pop();
            return emit(Credentials::unseen(Service::Redis, false));
        }
        let tried = self.waiting.pop().map(|login| login.tried);
        self.waiting.pairing.judge(Service::Redis, tried, Answer::LoginRefused, emit);
    }

    fn other_reply(&mut self, line: &[u8], emit: Emit) {
        let is_in_step = !self.waiting.pairing.is_in_doubt();
        let is_for_no_login =
            matches!(line, [b'$' | b':' | b'_', ..] | b"+PONG") || line.starts_with(b"-NOAUTH");
        if is_for_no_login && is_in_step {
            self.refuse_unanswered(usize::MAX, emit);
        }
        self.is_surely_redis |=
            line.starts_with(b"-NOAUTH") || line.starts_with(b"-ERR unknown command");
        if !is_in_step && !self.is_surely_redis {
            // Those that wait may be the lines of a value.
            return self.gap(Missed::Replies, 0);
        }
        // HELLO is answered with a map, or with an array in its place.
        let accepts = matches!(line, [b'%' | b'*', ..] | b"+OK");
        let login = self.waiting.pop();
        self.batch.spare_replies += i64::from(accepts || login.is_none());
        match login.filter(|_| accepts && (is_in_step || self.is_surely_redis)) {
            Some(Login { tried, is_behind_another: true }) if is_in_step => {
                self.batch.accepted.push(tried);
                if self.batch.accepted.len() >= MAX_ACCEPTED {
                    self.end_batch(emit);
                }
            }
            Some(Login { tried, .. }) => {
                self.batch.spare_replies -= 1;
                self.waiting.pairing.judge(Service::Redis, Some(tried), Answer::Accepted, emit);
                self.is_logged_in =
                    is_in_step && self.waiting.is_empty() && self.batch.accepted.is_empty();
            }
            None => {}
        }
    }

    /// Takes up to `most` of the oldest requests for refused, while they are logins that need no reply.
    fn refuse_unanswered(&mut self, most: usize, emit: Emit) {
        for _ in 0..most {
            let Some(Login { tried, is_behind_another: true }) = self.waiting.front() else {
                break;
            };
            emit(tried.judged(Service::Redis, false));
            self.waiting.take_oldest();
            self.batch.has_unanswered = true;
        }
    }

    /// The server has said all that it will to the requests before its latest reply.
    pub fn rest(&mut self, emit: Emit) {
        let (overdue, is_answered) =
            (std::mem::take(&mut self.batch.overdue), self.batch.ends_in_reply);
        self.refuse_unanswered(overdue, emit);
        // Every other request gets a reply, so those that seemed to accept a login were theirs.
        self.batch.has_unanswered |= is_answered && !self.batch.accepted.is_empty();
        if self.batch.has_unanswered {
            self.end_batch(emit);
        }
    }

    pub fn end_batch(&mut self, emit: Emit) {
        let Batch { user, accepted, has_unanswered, spare_replies, .. } =
            std::mem::take(&mut self.batch);
        if !has_unanswered {
            accepted.iter().for_each(|tried| emit(tried.judged(Service::Redis, true)));
        } else if spare_replies > 0 && !accepted.is_empty() {
            // One of them was right, and nothing shows which.
            emit(Credentials::of_user(user.unwrap_or_default()).judged(Service::Redis, true));
        } else {
            accepted.iter().for_each(|tried| emit(tried.judged(Service::Redis, false)));
        }
    }

    pub fn patience(&self) -> Option<Time> {
        let has_logins = self.waiting.notable_count() + self.batch.accepted.len() > 0;
        self.waiting.pairing.patience().or(has_logins.then_some(USUAL_PENALTY))
    }

    pub fn gap(&mut self, missed: Missed, len: u32) {
        self.waiting.gap(missed, len);
        self.batch = Batch::default();
    }

    /// The logins still wait, since a probe would have known their replies.
    pub fn miss_replies(&mut self) {
        self.waiting.miss_plain_replies();
        self.batch = Batch::default();
    }

    pub fn leave_replies(&mut self) {
        (self.lines, self.string_bytes, self.parts, self.batch) = Default::default();
    }

    pub fn heap_bytes(&self) -> usize {
        let Batch { user, accepted, .. } = &self.batch;
        let accepted = accepted.iter().map(|tried| size_of_val(tried) + tried.user.len());
        self.waiting.heap_bytes(|login| login.tried.user.len())
            + self.lines.heap_bytes()
            + user.as_ref().map_or(0, |user| user.len())
            + accepted.sum::<usize>()
    }
}

#[test]
fn a_login_that_waits_in_format_5_keeps_its_verdict() {
    use seine_model::EventKind::{LoginSucceeded, LoginUnpaired};

    for (stage, expected) in [(0u32, LoginSucceeded), (2, LoginUnpaired)] {
        let old = (vec![Credentials::of_user(*b"ann")], Lines::default(), 0u64, stage);
        let saved = postcard::to_stdvec(&old).unwrap();
        let mut turns = Turns::load(&mut postcard::Deserializer::from_bytes(&saved)).unwrap();
        let mut found = Vec::new();
        turns.read_reply(&mut &b"+OK\r\n"[..], &mut |finding| found.push(finding.data.kind()));
        assert_eq!(found, [expected]);
    }
}

#[test]
fn a_refusal_that_format_5_saw_before_its_gap_is_not_awaited_again() {
    let old = (Vec::<Credentials>::new(), Lines::default(), 0u64, 3u32);
    let saved = postcard::to_stdvec(&old).unwrap();
    let mut turns = Turns::load(&mut postcard::Deserializer::from_bytes(&saved)).unwrap();
    turns.gap(Missed::Command, 9);
    turns.request(Some(Credentials::of_user(*b"ann")));
    turns.read_reply(&mut &b"+OK\r\n"[..], &mut |_| {});
    assert!(turns.waiting.pairing.patience().is_some(), "its success is never reported");
}
