//! IMAP logins.

use std::mem::discriminant;

use seine_model::Time;
use serde::{Deserialize, Serialize};

use super::imap_commands::{Command, Commands, MAX_TAG_BYTES, is_tag_byte};
use super::literal::{Literals, Piece};
use super::{USEFUL_TEXT_BYTES, blames_credentials, is_verdict};
use crate::credentials::Credentials;
use crate::encrypted::{LOGINS_AND_SESSIONS, Limits};
use crate::lines::{Lines, after, contains, is_one_of, run_of, split_word};
use crate::protocol::{Context, Emit, Finding, Need, Registration, Segment, Tcp};
use crate::starttls::{Cleartext, Next, StartTls};
use crate::waiting::{Alike, Answer, Missed, Pairing, Sought, Waiting};
use crate::{Probe, Service};

/// Beyond this many commands, only the first of a run of others is remembered.
const MAX_WAITING_WITH_OTHERS: usize = 16;

pub(crate) type Imap = StartTls<Session>;

impl Imap {
    pub const REGISTRATION: Registration = Registration {
        name: "imap",
        events: LOGINS_AND_SESSIONS,
        tcp: Some(Tcp {
            ports: &[143],
            probe,
            serves_files: true,
            keep_text: Some(super::thinning::keep),
            marks: super::thinning::MARKS,
            line_marks: super::thinning::LINE_MARKS,
            ..Tcp::TEXT
        }),
        udp: None,
    };
}

fn probe(Segment { bytes, from_client, .. }: Segment) -> Probe {
    let after_tag: &[&str] = match from_client {
        true => &[" LOGIN ", " AUTHENTICATE ", " CAPABILITY ", " STARTTLS ", " NOOP ", " ID ("],
        false => &[" NO [AUTH"],
    };
    match Some(run_of(bytes, is_tag_byte)).filter(|&end| end < bytes.len()) {
        None => Probe::More,
        Some(end) if bytes[end] != b'*' && !bytes[end].is_ascii_whitespace() => Probe::No,
        Some(0) if from_client => Probe::No,
        Some(0) => Probe::line(bytes, &["* OK ", "* CAPABILITY "]),
        Some(tag_bytes) => Probe::line(&bytes[tag_bytes..], after_tag),
    }
    .up_to(Probe::DIALOGUE_BYTES)
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Session {
    pub(super) commands: Commands,
    #[serde(serialize_with = "Waiting::save", deserialize_with = "Waiting::load_tagged")]
    pub(super) waiting: Waiting<(Box<[u8]>, Command)>,
    pub(super) lines: Lines,
    pub(super) literals: Literals,
    /// Whether the client has been heard, and whether anything has been missed.
    pub(super) has_commands: bool,
    pub(super) had_gap: bool,
    /// Whether a command since the last login is not remembered. The next may have its tag.
    pub(super) is_crowded: bool,
}

impl Alike for Command {
    fn absorb(&mut self, other: &Self) -> bool {
        let tried = |command: &Self| match command {
            Self::Login(tried) => Some(tried.clone()),
            Self::Authenticate(sasl) => sasl.credentials(),
            _ => None,
        };
        match (tried(self), tried(other)) {
            (Some(mut own), Some(other)) => {
                own.absorb(&other);
                *self = Self::Login(own);
                true
            }
            (None, None) => discriminant(self) == discriminant(other),
            _ => false,
        }
    }
}

impl Session {
    fn read_command(&mut self, bytes: &mut &[u8], context: Context) {
        self.has_commands = true;
        let sasl = match self.waiting.newest_mut() {
            Some(Command::Authenticate(sasl)) if sasl.wants_more() => Some(&mut **sasl),
            _ => None,
        };
        let Some(command) = self.commands.next(bytes, context.key, sasl) else { return };
        if !matches!(command, Command::Other) {
            if std::mem::take(&mut self.is_crowded) {
                self.waiting.pairing.doubt();
            }
        } else if self.waiting.notable_count() >= MAX_WAITING_WITH_OTHERS
            && let Some(Command::Other) = self.waiting.newest_mut()
        {
            self.is_crowded = true;
            return;
        }
        self.waiting.push_tagged(self.commands.tag[..].into(), command);
    }

    fn read_response(&mut self, bytes: &mut &[u8], is_one_way: bool, emit: Emit) -> Next {
        let (all, continues) = (*bytes, self.literals.continues);
        let piece = self.literals.next(bytes);
        let useful = |line: &[u8]| split_word(line).0.len() + USEFUL_TEXT_BYTES;
        if let (Piece::Text(..), false) = (piece, continues)
            && let Some(line) = self.lines.next(&mut &all[..all.len() - bytes.len()], useful)
        {
            return self.response(&line, is_one_way, emit);
        }
        Next::Cleartext
    }

    fn response(&mut self, line: &[u8], is_one_way: bool, emit: Emit) -> Next {
        let (tag, rest) = split_word(line);
        let tag = &tag[..tag.len().min(MAX_TAG_BYTES)];
        let (status, text) = split_word(rest);
        let is = |word| is_one_of(status, word);
        if !is("OK NO BAD") {
            return Next::Cleartext;
        }
        // A status is all text, so a client cannot make a literal of something that it echoes.
        self.literals.refuse();
        if *tag == self.commands.tag || (tag == b"*" && is("BAD")) {
            self.commands.refuse_literal();
        }
        if tag == b"*" {
            return Next::Cleartext;
        }
        let tried = match self.waiting.pop_tagged(tag, Service::Imap, emit) {
            Some(Command::Login(credentials)) => Some(credentials),
            Some(Command::Authenticate(sasl)) => sasl.credentials(),
            Some(Command::StartTls) if is("OK") => return Next::Tls,
            // However the client hid its command, this code leaves no doubt.
            other if is("NO") && !is_one_way && (self.has_commands || self.had_gap) => {
                if after(text, "[AUTHENTICATIONFAILED").is_some() && blames_credentials(text, None)
                {
                    let hidden = other.map(|_| Credentials::default());
                    let emit = &mut |it: Finding| emit(it.unasked_if(true));
                    self.waiting.pairing.judge(Service::Imap, hidden, Answer::LoginRefused, emit);
                }
                None
            }
            _ if is_one_way && is("OK NO") && is_verdict(is("OK"), text) => {
                emit(Credentials::unseen(Service::Imap, is("OK")));
                None
            }
            _ => None,
        };
        if tried.is_some() && (is("OK") || is("NO") && blames_credentials(text, tried.as_ref())) {
            let is_of_login =
                || after(text, "[CAPABILITY").is_some() || contains(text, "logged in");
            let answer = if is("OK") { Answer::success(is_of_login()) } else { Answer::Refused };
            self.waiting.pairing.judge(Service::Imap, tried, answer, emit);
        }
        Next::Cleartext
    }
}

impl Cleartext for Session {
    const SERVICE: Service = Service::Imap;
    const LIMITS: Limits = Limits::IMAP;

    fn read(&mut self, from_client: bool, bytes: &mut &[u8], context: Context, emit: Emit) -> Next {
        if !from_client {
            return self.read_response(bytes, context.is_one_way, emit);
        }
        self.read_command(bytes, context);
        Next::Cleartext
    }

    fn gap(&mut self, from_client: bool, len: u32) {
        if from_client && self.commands.gap(len) || !from_client && self.literals.gap(len.into()) {
            return;
        }
        self.waiting.gap(Missed::Replies, len);
        self.had_gap = true;
        if !from_client {
            self.lines = Lines::default();
        }
    }

    fn pairing(&mut self) -> Option<&mut Pairing> {
        Some(&mut self.waiting.pairing)
    }

    fn patience(&self) -> Option<Time> {
        self.waiting.pairing.patience()
    }

    fn content_bytes(&self, from_client: bool) -> u64 {
        // After a gap, the rest of a tag stands for all of it.
        if from_client && !self.is_logging_in() { self.commands.literals.left() } else { u64::MAX }
    }

    fn need(&self, from_client: bool, len: u32) -> Need {
        Need::Messages
            .when(self.is_logging_in() && (from_client || self.literals.left() < len.into()))
    }

    fn is_logging_in(&self) -> bool {
        self.commands.is_in_login()
            || self.waiting.any(Sought::LoggingIn, |(_, it)| !matches!(it, Command::Other))
    }

    fn has_try(&self) -> bool {
        self.waiting.any(Sought::Try, |(_, command)| matches!(command, Command::Login(_)))
    }

    fn heap_bytes(&self) -> usize {
        let waiting = self.waiting.heap_bytes(|(tag, command)| tag.len() + command.heap_bytes());
        self.commands.heap_bytes() + self.lines.heap_bytes() + waiting
    }
}
