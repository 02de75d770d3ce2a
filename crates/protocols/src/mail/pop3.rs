//! POP3 logins.

use std::mem::discriminant;

use seine_model::{Digest, Time};
use serde::{Deserialize, Serialize};

use super::{FAILED_LOGIN, USEFUL_TEXT_BYTES, blames_credentials, is_verdict, says_any};
use crate::commands::{Argument, Command, Commands, Grammar, Shape, grammar};
use crate::credentials::Credentials;
use crate::encrypted::{LOGINS_AND_SESSIONS, Limits};
use crate::lines::{Lines, contains, is_one_of, split_word};
use crate::protocol::{Context, Emit, Need, Registration, Segment, Tcp};
use crate::refusals::is_turned_away;
use crate::sasl::Sasl;
use crate::starttls::{Cleartext, Next, StartTls};
use crate::waiting::{Alike, Answer, Missed, Pairing, Sought, Waiting};
use crate::{Probe, Service};

pub(super) const GRAMMAR: &Grammar = grammar!(
    "USER": Text, "PASS": Password, "APOP": FirstWord, "AUTH": Sasl, "CAPA", "DELE", "LIST", "NOOP",
    "QUIT", "RETR", "RSET", "STAT", "STLS", "TOP", "UIDL"
);

const BARE_OK_DEPTH_BYTES: u32 = 256;

pub(crate) type Pop3 = StartTls<Session>;

impl Pop3 {
    pub const REGISTRATION: Registration = Registration {
        name: "pop3",
        events: LOGINS_AND_SESSIONS,
        tcp: Some(Tcp { ports: &[110], probe, serves_files: true, ..Tcp::TEXT }),
        udp: None,
    };
}

fn probe(Segment { bytes, from_client, .. }: Segment) -> Probe {
    match from_client {
        true => Probe::command(bytes, &["USER ", "PASS ", "APOP ", "AUTH ", "CAPA ", "STLS "]),
        // Redis too says this, to every write.
        false if bytes.starts_with(b"+OK\r") => {
            Probe::line(bytes, &["+OK "]).up_to(BARE_OK_DEPTH_BYTES)
        }
        false => Probe::line(bytes, &["+OK ", "-ERR "]).up_to(Probe::DIALOGUE_BYTES),
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Session {
    pub(super) commands: Commands,
    /// After a gap, only a known verb starts a command.
    pub(super) lost: bool,
    /// The name in the last USER that waits no more.
    pub(super) user: Box<[u8]>,
    pub(super) sasl: Option<Box<Sasl>>,
    /// Every line of a SASL exchange has its own reply, and waits here like a command.
    #[serde(serialize_with = "Waiting::save", deserialize_with = "Waiting::load_counted")]
    pub(super) waiting: Waiting<Sent>,
    pub(super) replies: Lines,
    pub(super) heard: Heard,
    /// Whether the server is sending lines that a lone dot will end.
    pub(super) in_listing: bool,
}

/// The server's latest status. Earlier formats hold the first two as a `bool`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Heard {
    #[default]
    Nothing,
    Something,
    UserRefused,
    /// It wants TLS first, and so judges no PASS either.
    TurnedAway,
    OtherError,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Sent {
    Login(Credentials),
    Listing,
    StartTls,
    /// After extra blanks, a server may take AUTH for the request to list its mechanisms.
    SpacedAuth(Credentials),
    User(Box<[u8]>),
    Pass(Digest),
}

impl Sent {
    fn user(self) -> Option<Box<[u8]>> {
        if let Self::User(user) = self { Some(user) } else { None }
    }
}

impl Alike for Sent {
    fn absorb(&mut self, other: &Self) -> bool {
        match (self, other) {
            (Self::Login(own), Self::Login(other))
            | (Self::SpacedAuth(own), Self::SpacedAuth(other)) => own.absorb(other),
            (Self::User(own), Self::User(other)) => own.absorb(other),
            (Self::Pass(own), Self::Pass(other)) => own.absorb(other),
            (own, other) => discriminant(own) == discriminant(other),
        }
    }
}

impl Session {
    fn line(&mut self, Command { verb, argument, shape }: Command) {
        if !verb.is_empty() {
            (self.lost, self.sasl) = (false, None);
        }
        let sent = match (verb, argument) {
            _ if self.lost => return,
            ("USER", user) => Some(Sent::User(user.text().into())),
            ("APOP", user) => Some(Sent::Login(Credentials::of_user(user.text()))),
            (_, Argument::Password(password)) => Some(Sent::Pass(password.digest())),
            (_, Argument::Sasl(sasl)) => {
                self.sasl = Some(sasl);
                self.end_sasl_line(if shape == Shape::Spaced {
                    Sent::SpacedAuth
                } else {
                    Sent::Login
                })
            }
            ("CAPA" | "RETR" | "TOP", _) | ("LIST" | "UIDL", Argument::None) => Some(Sent::Listing),
            ("STLS", _) => Some(Sent::StartTls),
            _ => self.end_sasl_line(Sent::Login),
        };
        self.waiting.push(sent);
    }

    fn end_sasl_line(&mut self, sent: fn(Credentials) -> Sent) -> Option<Sent> {
        self.sasl.as_mut()?.end_line();
        match self.sasl.take_if(|sasl| !sasl.has_mechanism()) {
            Some(_) => Some(Sent::Listing),
            None => self.sasl.as_ref()?.credentials().map(sent),
        }
    }

    fn reply(&mut self, line: &[u8], is_one_way: bool, emit: Emit) -> Next {
        if self.in_listing {
            self.in_listing = line != b".";
            return Next::Cleartext;
        }
        let (status, text) = split_word(line);
        let (is_ok, is_error) = (is_one_of(status, "+OK"), is_one_of(status, "-ERR"));
        let is_reply = is_ok || is_error || status == b"+";
        if !is_reply {
            return Next::Cleartext;
        }
        let heard = std::mem::replace(
            &mut self.heard,
            if is_error { Heard::OtherError } else { Heard::Something },
        );
        match heard {
            Heard::Nothing if is_ok => return Next::Cleartext,
            // No PASS is taken after its USER was refused. So that refusal was an earlier command's,
            // and this is the USER's reply.
            Heard::UserRefused if is_ok && matches!(self.waiting.front(), Some(Sent::Pass(_))) => {
                self.waiting.pass_reply();
                return Next::Cleartext;
            }
            _ => {}
        }
        let mut tried = None;
        match self.waiting.pop() {
            Some(Sent::User(user)) if is_error && is_turned_away(text, &user) => {
                self.heard = Heard::TurnedAway
            }
            Some(Sent::Pass(_)) if heard == Heard::TurnedAway => return Next::Cleartext,
            Some(Sent::User(user)) if is_error => {
                (self.user, self.heard) = (user, Heard::UserRefused)
            }
            Some(Sent::User(user)) => self.user = user,
            Some(Sent::Pass(password)) => {
                tried = Some(Credentials { user: self.user.clone(), password })
            }
            Some(Sent::SpacedAuth(_)) if is_ok => {}
            Some(Sent::Login(credentials) | Sent::SpacedAuth(credentials)) => {
                tried = Some(credentials)
            }
            Some(Sent::Listing) => self.in_listing = is_ok,
            Some(Sent::StartTls) if is_ok => return Next::Tls,
            None if is_one_way && (is_ok || is_error) && is_verdict(is_ok, text) => {
                emit(Credentials::unseen(Service::Pop3, is_ok));
                return Next::Cleartext;
            }
            _ => {}
        }
        let pairing = &mut self.waiting.pairing;
        if is_ok {
            let is_plain = !pairing.is_in_doubt() || !contains(text, "logged in");
            // A PASS is taken only just after its USER was. A server's farewell is stray, and must not
            // move the reply to a USER back to the PASS before.
            let may_be_for_pass = tried.is_some() || !is_plain || heard == Heard::Something;
            let answer = if may_be_for_pass { Answer::success(!is_plain) } else { Answer::Other };
            pairing.judge(Service::Pop3, tried, answer, emit);
        } else if is_error && pairing.may_count(&tried) && blames_credentials(text, tried.as_ref())
        {
            // Redis too has `-ERR`, and speaks of a password in it.
            let answer = Answer::refusal(tried.is_none() && says_any(text, FAILED_LOGIN));
            pairing.judge(Service::Pop3, tried, answer, emit);
        } else {
            pairing.judge(Service::Pop3, tried, Answer::Other, emit);
        }
        // The exchange is over, so an unknown command after it is no further try.
        if (is_ok || is_error) && self.waiting.is_empty() {
            self.sasl = None;
        }
        Next::Cleartext
    }
}

impl Cleartext for Session {
    const SERVICE: Service = Service::Pop3;
    const LIMITS: Limits = Limits::POP3;

    fn read(&mut self, from_client: bool, bytes: &mut &[u8], context: Context, emit: Emit) -> Next {
        if !from_client {
            let line = self.replies.next(bytes, |_| USEFUL_TEXT_BYTES);
            return line
                .map_or(Next::Cleartext, |line| self.reply(&line, context.is_one_way, emit));
        }
        if let Some(command) =
            self.commands.next(bytes, GRAMMAR, context.key, self.sasl.as_deref_mut())
        {
            self.line(command);
        }
        Next::Cleartext
    }

    fn gap(&mut self, from_client: bool, len: u32) {
        self.waiting.gap_after_user(
            (Missed::of(from_client, !self.lost), len),
            &mut self.user,
            Sent::user,
        );
        if from_client {
            (self.commands, self.sasl, self.lost) = (Commands::default(), None, true);
        } else {
            (self.replies, self.in_listing) = (Lines::default(), false);
        }
        if !from_client || self.heard == Heard::UserRefused {
            self.heard = Heard::Something;
        }
    }

    /// A greeting looks like any other `+OK`. Passing over a real reply in its place would pair
    /// every later one with the wrong command.
    fn missed_greeting(&mut self) {
        self.heard = Heard::Something;
    }

    fn need(&self, from_client: bool, _: u32) -> Need {
        Need::Lines.when(from_client || !self.in_listing)
    }

    fn drop_commands(&mut self) {
        self.waiting.gap_after_user((Missed::Replies, 0), &mut self.user, Sent::user);
    }

    fn pairing(&mut self) -> Option<&mut Pairing> {
        Some(&mut self.waiting.pairing)
    }

    fn patience(&self) -> Option<Time> {
        self.waiting.pairing.patience()
    }

    fn is_logging_in(&self) -> bool {
        self.sasl.is_some()
            || self.commands.is_in(GRAMMAR, &["USER", "PASS", "APOP", "AUTH"])
            || self.waiting.any(Sought::LoggingIn, |sent| matches!(sent, Sent::StartTls))
    }

    fn has_try(&self) -> bool {
        self.waiting.any(Sought::Try, |sent| matches!(sent, Sent::Pass(_) | Sent::Login(_)))
    }

    fn heap_bytes(&self) -> usize {
        let user = |sent: &Sent| match sent {
            Sent::Login(credentials) | Sent::SpacedAuth(credentials) => credentials.user.len(),
            Sent::User(user) => user.len(),
            _ => 0,
        };
        let users = self.user.len() + self.sasl.as_deref().map_or(0, Sasl::boxed_bytes);
        self.commands.heap_bytes()
            + self.replies.heap_bytes()
            + users
            + self.waiting.heap_bytes(user)
    }
}
