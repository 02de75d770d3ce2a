//! IMAP logins.

use serde::{Deserialize, Serialize};

use super::imap_commands::{Command, Commands, MAX_TAG_BYTES, is_tag_byte};
use super::literal::{Literals, Piece};
use super::{USEFUL_TEXT_BYTES, blames_credentials, is_verdict};
use crate::credentials::Credentials;
use crate::encrypted::{LOGINS_AND_SESSIONS, Limits};
use crate::lines::{Lines, after, is_one_of, run_of, split_word};
use crate::protocol::{Context, Emit, Registration, Segment, Tcp};
use crate::starttls::{Cleartext, Next, StartTls};
use crate::{Probe, Service};

/// A login beyond this many unanswered commands takes the place of the oldest.
const MAX_WAITING: usize = 1024;
/// Other commands are remembered only among this many.
const MAX_WAITING_WITH_OTHERS: usize = 16;
/// A reply's tag is sought among this many of the oldest commands, and of the newest. Servers answer
/// nearly in order, but may leave some unanswered.
const SEARCHED: usize = 32;

pub(crate) type Imap = StartTls<Session>;

impl Imap {
    pub const REGISTRATION: Registration = Registration {
        name: "imap",
        events: LOGINS_AND_SESSIONS,
        tcp: Some(Tcp { ports: &[143], probe, ..Tcp::TEXT }),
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
    pub(super) waiting: Vec<(Box<[u8]>, Command)>,
    pub(super) lines: Lines,
    pub(super) literals: Literals,
    /// Whether the client has been heard, and whether anything has been missed.
    pub(super) has_commands: bool,
    pub(super) had_gap: bool,
    /// Whether an OK could be for a command that is not remembered, with the tag of a login.
    pub(super) is_crowded: bool,
}

impl Session {
    fn read_command(&mut self, bytes: &mut &[u8], context: Context) {
        self.has_commands = true;
        let sasl = match self.waiting.last_mut() {
            Some((_, Command::Authenticate(sasl))) if sasl.wants_more() => Some(&mut **sasl),
            _ => None,
        };
        let Some(command) = self.commands.next(bytes, context.key, sasl) else { return };
        if matches!(command, Command::Other) && self.waiting.len() >= MAX_WAITING_WITH_OTHERS {
            self.is_crowded = true;
            return;
        }
        if self.waiting.len() >= MAX_WAITING {
            self.waiting.drain(..SEARCHED);
        }
        self.waiting.push((self.commands.tag[..].into(), command));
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
        let credentials = match self.answer(tag) {
            Some(Command::Login(credentials)) => Some(credentials),
            Some(Command::Authenticate(sasl)) => sasl.credentials(),
            Some(Command::StartTls) if is("OK") => return Next::Tls,
            // However the client hid its command, this code leaves no doubt.
            _ if is("NO") && tag != b"*" && self.has_commands && !self.had_gap => {
                if after(text, "[AUTHENTICATIONFAILED").is_some() && blames_credentials(text) {
                    emit(Credentials::unseen(Service::Imap, false));
                }
                None
            }
            _ if is_one_way && tag != b"*" && is("OK NO") && is_verdict(is("OK"), text) => {
                emit(Credentials::unseen(Service::Imap, is("OK")));
                None
            }
            _ => None,
        };
        let succeeded = is("OK") && !self.is_crowded;
        if let Some(credentials) =
            credentials.filter(|_| succeeded || (is("NO") && blames_credentials(text)))
        {
            emit(credentials.judged(Service::Imap, succeeded));
        }
        Next::Cleartext
    }

    fn answer(&mut self, tag: &[u8]) -> Option<Command> {
        let len = self.waiting.len();
        let newest = len.saturating_sub(SEARCHED).max(SEARCHED)..len;
        let index = (0..len.min(SEARCHED)).chain(newest).find(|&at| *self.waiting[at].0 == *tag)?;
        let (_, command) = self.waiting.remove(index);
        if self.waiting.is_empty() {
            self.waiting = Vec::new();
        }
        Some(command)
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
        (self.waiting, self.had_gap) = (Vec::new(), true);
        if !from_client {
            self.lines = Lines::default();
        }
    }

    fn has_try(&self) -> bool {
        self.waiting.iter().any(|(_, command)| matches!(command, Command::Login(_)))
    }

    fn heap_bytes(&self) -> usize {
        let waiting = self
            .waiting
            .iter()
            .map(|entry @ (tag, command)| size_of_val(entry) + tag.len() + command.heap_bytes());
        self.commands.heap_bytes() + self.lines.heap_bytes() + waiting.sum::<usize>()
    }
}
