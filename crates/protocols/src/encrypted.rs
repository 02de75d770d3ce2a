//! Follows a login that TLS hides, by the lengths of the two sides' turns.
//!
//! A refused client has sent something as long as credentials, and heard something as long as a
//! refusal. Then it only tries again or says goodbye. One that got in goes on to different
//! commands, with replies of different lengths. A session that shows neither gives no event.

use std::num::NonZeroU16;
use std::ops::RangeInclusive;

use seine_model::{EventData, EventKind, SECOND, Time};
use serde::{Deserialize, Serialize};

use crate::Service;
use crate::protocol::{Emit, Finding};

pub(crate) const SESSIONS: &[EventKind] = &[EventKind::ShortSession, EventKind::LongSession];
pub(crate) const LOGINS_AND_SESSIONS: &[EventKind] = &[
    EventKind::LoginFailed,
    EventKind::LoginSucceeded,
    EventKind::ShortSession,
    EventKind::LongSession,
];

/// A reply to the hello that is no longer than this asks for another hello.
const MAX_RETRY_REQUEST_BYTES: u32 = 120;
const MIN_HELLO_BYTES: u32 = 150;
/// The client's last flight of the handshake. In TLS 1.3: with each hash, with or without
/// ChangeCipherSpec, and with or without a close. In TLS 1.2: resumed, with each usual curve, and RSA.
const TLS13_FLIGHT_BYTES: &[u32] = &[58, 64, 74, 80, 82, 88, 98, 104];
const TLS12_FLIGHT_BYTES: &[u32] = &[51, 93, 126, 158, 194, 318, 358];
const TLS12_CHACHA_FLIGHT_BYTES: &[u32] = &[43, 85, 118];
/// The longest of TLS 1.3 that a command can follow.
const OPEN_FLIGHT_BYTES: u32 = 80;
/// ChangeCipherSpec and application data. A full flight of TLS 1.2 starts with neither.
const TLS13_FLIGHT_STARTS: [u8; 2] = [20, 23];
/// The alert that closes a session.
const CLOSE_NOTIFY_BYTES: u32 = 2;
/// A command of four letters, such as QUIT, holds no credentials.
const MIN_ARGUMENT_BYTES: u32 = 7;
/// A shorter reply is a prompt or a plain "OK", and a longer one lists capabilities or mail.
const TEXT_REFUSAL_BYTES: RangeInclusive<u32> = 21..=200;
/// `334 `, "Username:" in Base64 and a line end.
const SMTP_PROMPT_BYTES: u32 = 18;
/// Passwords differ by no more, while a change of mechanism mostly does.
const MAX_PASSWORD_SPREAD_BYTES: u32 = 16;
/// Servers delay a refusal by a second or more, and no round trip takes this long.
const PAUSE: Time = SECOND * 9 / 10;
/// What one try takes of a request that holds several.
const TRY_BYTES: u32 = 100;
/// No reply is this long before a login.
const MIN_MAIL_BYTES: u32 = 4096;
/// The headers of a mail take more, and a password less.
const MIN_SENT_MAIL_BYTES: u32 = 200;
/// No mail excuses this many retries with other commands between them.
const MIN_COVERED_RETRIES: u16 = 3;
/// Certificates and tickets together are no longer than this.
const MAX_HANDSHAKE_TURN_BYTES: u32 = 16_384;

/// What a refused login looks like in some protocol. Single messages are measured without TLS.
pub(crate) struct Limits {
    /// The client's turns before its hello.
    turns_before_tls: u8,
    /// Whether credentials can be in the client's first message.
    opens_with_login: bool,
    /// The least that holds credentials, unless the server has prompted for them.
    login_bytes: u32,
    refusal_bytes: RangeInclusive<u32>,
    /// The commands that name a mechanism and no more, if its prompt can be as long as a refusal.
    mechanism_bytes: &'static [u32],
    /// Whether two refusals in a row are as long as each other, so that another reply shows a login.
    has_one_refusal: bool,
    /// The most replies of different lengths.
    replies: usize,
    /// In those exchanges, both ways.
    bytes: u32,
    /// Whether a server that refuses closes the connection before the client says more.
    server_closes: bool,
    /// Whether a refused client may try again in the same session.
    takes_retries: bool,
    /// Whether a client that is in sends mail, whose steps can look like tries.
    takes_mail: bool,
}

impl Limits {
    pub const POP3: Self = Self {
        turns_before_tls: 0,
        opens_with_login: false,
        login_bytes: MIN_ARGUMENT_BYTES,
        refusal_bytes: TEXT_REFUSAL_BYTES,
        mechanism_bytes: &[],
        has_one_refusal: false,
        replies: 4,
        bytes: 900,
        server_closes: false,
        takes_retries: true,
        takes_mail: false,
    };
    /// The replies to a pipelined mail are as long as refusals.
    pub const SMTP: Self = Self {
        has_one_refusal: true,
        takes_mail: true,
        login_bytes: 16,
        mechanism_bytes: &["AUTH LOGIN\r\n".len() as u32, "AUTH CRAM-MD5\r\n".len() as u32],
        ..Self::POP3
    };
    /// Each command has a tag, so CAPABILITY takes up to 18 bytes.
    pub const IMAP: Self = Self { opens_with_login: true, login_bytes: 19, ..Self::POP3 };
    pub const FTP: Self = Self { replies: 5, ..Self::POP3 };
    pub const POSTGRES: Self = Self {
        refusal_bytes: 0..=u32::MAX,
        bytes: 1600,
        server_closes: true,
        takes_retries: false,
        ..Self::POP3
    };
    pub const MYSQL: Self = Self { opens_with_login: true, ..Self::POSTGRES };
    /// Network Level Authentication has two or three exchanges. A desktop has dozens.
    pub const RDP: Self = Self {
        turns_before_tls: 1,
        replies: 5,
        bytes: 8192,
        server_closes: false,
        ..Self::POSTGRES
    };
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Handshake {
    /// TLS 1.3, unless its last flight shows otherwise.
    #[default]
    Usual,
    /// The server may have asked for another hello.
    Retried,
    Tls12,
    Tls12Chacha,
    /// So its last flight may have any length, together with a first command.
    Tls13,
}

impl Handshake {
    /// The text in a record, without its header and tag, and its type in TLS 1.3 or its nonce under AES.
    fn text(self, record_bytes: u32) -> u32 {
        record_bytes.saturating_sub(match self {
            Self::Usual | Self::Retried | Self::Tls13 => 22,
            Self::Tls12 => 29,
            Self::Tls12Chacha => 21,
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    #[default]
    Opening,
    Done,
    /// The latest try got what could be a refusal.
    Refused,
    /// One other command has followed, which must be the goodbye.
    Leaving,
    LoggedIn,
    /// It seemed to be in, and then got its delayed refusal again.
    Feigning,
    /// The same, and its latest command was as short as DATA.
    FeigningOrMailing,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(from = "SavedProgress", into = "SavedProgress")]
struct Progress {
    stage: Stage,
    /// When either side last sent anything, if that is known.
    heard_at: Option<Time>,
    retries: Retries,
    steps: Steps,
    /// The bytes of the latest refusal that the server delayed.
    penalty: Option<NonZeroU16>,
    run: Run,
}

/// What tells a run of tries from the steps of a mail.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Run {
    /// Whether all its tries have had one reply, so that the first has not let it in.
    is_uniform: bool,
    first_refusal: u32,
    last_reply: u32,
    /// The retries that followed another reply. A mail's recipients come in a row.
    covered_retries: u16,
}

/// The bytes of each try's prompts, by which a client that goes through its mechanisms differs from one that
/// goes through passwords.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Steps {
    prompts: u8,
    last_prompts: u8,
    /// The retries that were like the try before them.
    alike: u16,
}

/// The tries that got an earlier refusal again. Commands that only repeat are none, unless the server
/// takes its time over them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Retries {
    count: u16,
    last_bytes: u32,
    /// Whether the present reply came after a pause.
    is_delayed: bool,
}

/// Up to version 3, the saved flows hold a bare [`Stage`], those of 0.4.0 no [`Steps`], those of 0.5.0 no penalty,
/// and those before version 7 no [`Run`].
#[derive(Serialize, Deserialize)]
enum SavedProgress {
    Opening,
    Done,
    Refused,
    Leaving,
    LoggedIn,
    Timed(Stage, Option<Time>, Retries),
    Stepped(Stage, Option<Time>, Retries, Steps),
    Punished(Stage, Option<Time>, Retries, Steps, Option<NonZeroU16>),
    Running(Stage, Option<Time>, Retries, Steps, Option<NonZeroU16>, Run),
}

impl From<Progress> for SavedProgress {
    fn from(Progress { stage, heard_at, retries, steps, penalty, run }: Progress) -> Self {
        Self::Running(stage, heard_at, retries, steps, penalty, run)
    }
}

impl From<SavedProgress> for Progress {
    fn from(saved: SavedProgress) -> Self {
        let stage = match saved {
            SavedProgress::Timed(stage, heard_at, retries) => {
                return Self { stage, heard_at, retries, ..Self::default() };
            }
            SavedProgress::Stepped(stage, heard_at, retries, steps) => {
                return Self { stage, heard_at, retries, steps, ..Self::default() };
            }
            SavedProgress::Punished(stage, heard_at, retries, steps, penalty) => {
                return Self { stage, heard_at, retries, steps, penalty, ..Self::default() };
            }
            SavedProgress::Running(stage, heard_at, retries, steps, penalty, run) => {
                return Self { stage, heard_at, retries, steps, penalty, run };
            }
            SavedProgress::Opening => Stage::Opening,
            SavedProgress::Done => Stage::Done,
            SavedProgress::Refused => Stage::Refused,
            SavedProgress::Leaving => Stage::Leaving,
            SavedProgress::LoggedIn => Stage::LoggedIn,
        };
        Self { stage, ..Self::default() }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Encrypted {
    /// The client's turns that have been answered.
    turns: u8,
    /// The bytes of the latest turn, and of the reply to it.
    request: u32,
    reply: u32,
    /// After the handshake: the different replies, the bytes of their exchanges, and the client's.
    replies: Vec<u32>,
    bytes: u32,
    client_bytes: u32,
    handshake: Handshake,
    progress: Progress,
}

impl Encrypted {
    /// One that has nothing more to tell.
    pub fn done() -> Self {
        Self { progress: Progress { stage: Stage::Done, ..Progress::default() }, ..Self::default() }
    }

    /// Comes before [`Self::data`].
    pub fn look_at(&mut self, from_client: bool, bytes: &[u8], limits: &Limits) {
        let starts_flight = from_client && self.reply > 0 && self.turns == limits.turns_before_tls;
        if starts_flight && bytes.first().is_some_and(|kind| TLS13_FLIGHT_STARTS.contains(kind)) {
            self.handshake = Handshake::Tls13;
        }
    }

    pub fn data(
        &mut self,
        (from_client, len, now): (bool, usize, Time),
        service: Service,
        limits: &Limits,
        emit: Emit,
    ) {
        let before = self.progress.heard_at.replace(now);
        if !from_client && before.is_some_and(|before| now.saturating_sub(before) >= PAUSE) {
            self.pause(limits);
            self.progress.retries.is_delayed = true;
        }
        self.gap(from_client, len as u32, limits);
        // Other commands may only be the cover for a further try.
        let may_feign = self.progress.penalty.is_some() && self.reply < MIN_MAIL_BYTES;
        if self.is_long(limits) && !may_feign {
            self.tell(EventData::LongSession { service: service.into() }, emit);
        }
    }

    /// A client may send several commands at once. What a server says after a pause is then a reply
    /// of its own, and what it answers may be a try even if it opened the session.
    fn pause(&mut self, limits: &Limits) {
        let mut parted = self.clone();
        let sent = parted.end_exchange(limits);
        if parted.turns >= limits.turns_before_tls + 2
            && parted.handshake.text(sent) >= limits.login_bytes
            && parted.progress.stage != Stage::Leaving
        {
            *self = Self { request: sent.min(TRY_BYTES), ..parted };
        }
    }

    /// Bytes that were not captured count like any others.
    pub fn gap(&mut self, from_client: bool, len: u32, limits: &Limits) {
        if from_client && self.reply > 0 {
            self.end_exchange(limits);
        }
        if from_client {
            self.request = self.request.saturating_add(len);
        } else if self.request > 0 {
            self.reply = self.reply.saturating_add(len);
        }
    }

    /// Refusals count only here. Until its close, a client may yet show that it is in.
    pub fn end(&mut self, service: Service, limits: &Limits, emit: Emit) {
        // The close may be forged, so without an event the session is still followed.
        let mut whole = self.clone();
        whole.end_exchange(limits);
        let is_notice = |bytes| self.handshake.text(bytes) == CLOSE_NOTIFY_BYTES;
        let client_spoke_last =
            (self.reply == 0 || is_notice(self.reply)) && !is_notice(self.request);
        // Each end may follow the client's goodbye with a notice.
        let client_spoke_last = client_spoke_last
            || whole.progress.stage == Stage::Leaving && is_notice(whole.progress.run.last_reply);
        let is_refused =
            !matches!(whole.progress.stage, Stage::Opening | Stage::Done | Stage::LoggedIn);
        if whole.is_long(limits) || (is_refused && limits.server_closes && client_spoke_last) {
            self.tell(EventData::LongSession { service: service.into() }, emit);
        } else if is_refused {
            let session = EventData::ShortSession {
                service: service.into(),
                spoofable: false,
                refused_tries: whole.progress.retries.count.saturating_add(1),
                sent_bytes: whole.client_bytes,
                alike_tries: whole.progress.steps.alike,
            };
            self.tell(session, emit);
        }
    }

    /// Gives the bytes of its request that were no part of TLS itself.
    fn end_exchange(&mut self, limits: &Limits) -> u32 {
        let (request, reply) = (std::mem::take(&mut self.request), std::mem::take(&mut self.reply));
        // A resumed session of TLS 1.2 starts its flight as TLS 1.3 does, but that is shorter than any.
        let may_be_tls12 = self.handshake != Handshake::Tls13 || request < TLS13_FLIGHT_BYTES[0];
        let client_bytes = match self.turns.checked_sub(limits.turns_before_tls) {
            None => 0,
            Some(0) if reply <= MAX_RETRY_REQUEST_BYTES => {
                self.handshake = Handshake::Retried;
                0
            }
            Some(0) => 0,
            Some(1) if self.handshake == Handshake::Retried && request >= MIN_HELLO_BYTES => {
                self.handshake = Handshake::Tls13;
                return 0;
            }
            Some(1) if may_be_tls12 && TLS12_FLIGHT_BYTES.contains(&request) => {
                self.handshake = Handshake::Tls12;
                0
            }
            Some(1) if may_be_tls12 && TLS12_CHACHA_FLIGHT_BYTES.contains(&request) => {
                self.handshake = Handshake::Tls12Chacha;
                0
            }
            Some(1) if TLS13_FLIGHT_BYTES.contains(&request) => 0,
            // A client need not wait for the greeting.
            Some(1) => request.saturating_sub(OPEN_FLIGHT_BYTES).max(1),
            _ if self.handshake.text(request) == CLOSE_NOTIFY_BYTES => 0,
            _ => request,
        };
        if self.is_mail(client_bytes, limits) {
            (self.progress.stage, self.progress.penalty) = (Stage::LoggedIn, None);
        }
        if client_bytes > 0 && reply > 0 {
            // The reply to the last flight holds tickets too.
            let has_tickets = self.turns == limits.turns_before_tls + 1;
            let mut reply = reply;
            if self.asks_for_prompt(request, reply, limits) {
                // Prompts differ in their words, and are all one reply.
                reply = reply - self.handshake.text(reply) + SMTP_PROMPT_BYTES;
            } else {
                self.progress.stage = self.next_stage(client_bytes, reply, has_tickets, limits);
            }
            self.note_penalty(client_bytes, reply, limits);
            self.count_retry(request, reply, limits);
            if !self.replies.contains(&reply) && self.replies.len() <= limits.replies {
                self.replies.push(reply);
                let bytes = if has_tickets { 0 } else { request.saturating_add(reply) };
                self.bytes = self.bytes.saturating_add(bytes);
            }
        }
        self.progress.retries.is_delayed = false;
        self.client_bytes = self.client_bytes.saturating_add(client_bytes);
        self.turns = self.turns.saturating_add((reply > 0).into());
        client_bytes
    }

    /// A mail follows DATA, or else the three replies to a greeting, a login and a pipelined envelope.
    fn is_mail(&self, request: u32, limits: &Limits) -> bool {
        let is_no_prompt =
            |reply: &&u32| self.handshake.text(**reply) >= *limits.refusal_bytes.start();
        limits.takes_mail
            && self.progress.run.covered_retries < MIN_COVERED_RETRIES
            && self.handshake.text(request) >= MIN_SENT_MAIL_BYTES
            && (matches!(self.progress.stage, Stage::Leaving | Stage::FeigningOrMailing)
                || self.progress.retries.count == 0
                    && !self.progress.run.is_uniform
                    && self.replies.iter().filter(is_no_prompt).count() >= 3)
    }

    /// A prompt has its code, Base64 in groups of four, and a line end.
    fn asks_for_prompt(&self, request: u32, reply: u32, limits: &Limits) -> bool {
        self.client_bytes > 0
            && self.progress.stage != Stage::Leaving
            && limits.mechanism_bytes.contains(&self.handshake.text(request))
            && self.handshake.text(reply) % 4 == SMTP_PROMPT_BYTES % 4
    }

    fn note_penalty(&mut self, request: u32, reply: u32, limits: &Limits) {
        let Progress { stage, retries, penalty, .. } = &mut self.progress;
        if !(limits.takes_retries
            && retries.is_delayed
            && self.handshake.text(request) >= MIN_ARGUMENT_BYTES
            && limits.refusal_bytes.contains(&self.handshake.text(reply)))
        {
            return;
        }
        let is_again = *penalty == NonZeroU16::new(reply as u16)
            && retries.last_bytes.abs_diff(request) <= 2 * MAX_PASSWORD_SPREAD_BYTES;
        if is_again && (*stage == Stage::LoggedIn || self.replies.len() > limits.replies) {
            *stage = Stage::Feigning;
        } else if *stage == Stage::Refused {
            *penalty = NonZeroU16::new(reply as u16);
        }
    }

    fn count_retry(&mut self, request: u32, reply: u32, limits: &Limits) {
        let Progress { stage, retries, steps, run, .. } = &mut self.progress;
        let text = self.handshake.text(reply);
        let is_covered = std::mem::replace(&mut run.last_reply, reply) != reply;
        if text < *limits.refusal_bytes.start() {
            steps.prompts = steps.prompts.saturating_add(text.max(1) as u8);
        } else if limits.takes_retries
            && (*stage == Stage::Refused || *stage == Stage::Feigning && retries.is_delayed)
            && limits.refusal_bytes.contains(&text)
        {
            if retries.last_bytes == 0 {
                (run.is_uniform, run.first_refusal) = (true, reply);
            }
            run.is_uniform &= reply == run.first_refusal;
            let change = std::mem::replace(&mut retries.last_bytes, request).abs_diff(request);
            let is_retry = self.replies.contains(&reply) && (change > 0 || retries.is_delayed);
            retries.count = retries.count.saturating_add(is_retry.into());
            run.covered_retries =
                run.covered_retries.saturating_add((is_retry && is_covered).into());
            let prompts = std::mem::take(&mut steps.prompts);
            let is_alike = std::mem::replace(&mut steps.last_prompts, prompts) == prompts
                && change <= MAX_PASSWORD_SPREAD_BYTES;
            steps.alike = steps.alike.saturating_add((is_retry && is_alike).into());
        }
    }

    fn next_stage(&self, request: u32, reply: u32, has_tickets: bool, limits: &Limits) -> Stage {
        let text = |bytes| self.handshake.text(bytes);
        let is_prompt = |&reply: &u32| text(reply) < *limits.refusal_bytes.start();
        let was_prompted = self.replies.iter().any(is_prompt);
        let is_try = (limits.opens_with_login || self.client_bytes > 0)
            && text(request) >= if was_prompted { MIN_ARGUMENT_BYTES } else { limits.login_bytes };
        let is_new = !self.replies.contains(&reply);
        match self.progress.stage {
            Stage::Done | Stage::LoggedIn => self.progress.stage,
            Stage::Feigning if text(request) < MIN_ARGUMENT_BYTES => Stage::FeigningOrMailing,
            Stage::Feigning | Stage::FeigningOrMailing => Stage::Feigning,
            Stage::Leaving => Stage::LoggedIn,
            // The steps of a further try.
            _ if is_prompt(&reply) && (is_try || !is_new) => self.progress.stage,
            Stage::Refused if limits.has_one_refusal && is_try && is_new && !was_prompted => {
                Stage::LoggedIn
            }
            _ if is_try && (has_tickets || limits.refusal_bytes.contains(&text(reply))) => {
                Stage::Refused
            }
            _ if is_try && is_new => Stage::LoggedIn,
            Stage::Refused if !is_try => Stage::Leaving,
            _ => self.progress.stage,
        }
    }

    fn is_long(&self, limits: &Limits) -> bool {
        let open_bytes = self.request.saturating_add(self.reply);
        if self.turns < limits.turns_before_tls + 2 {
            return self.turns > limits.turns_before_tls && open_bytes > MAX_HANDSHAKE_TURN_BYTES;
        }
        match self.progress.stage {
            Stage::LoggedIn => true,
            Stage::Feigning | Stage::FeigningOrMailing => false,
            _ => {
                self.replies.len() > limits.replies
                    || self.bytes.saturating_add(open_bytes) > limits.bytes
            }
        }
    }

    fn tell(&mut self, data: EventData, emit: Emit) {
        if !self.is_done() {
            emit(Finding { data, from_client: false });
        }
        *self = Self::done();
    }

    pub fn is_done(&self) -> bool {
        self.progress.stage == Stage::Done
    }

    pub fn heap_bytes(&self) -> usize {
        self.replies.len() * size_of::<u32>()
    }
}
