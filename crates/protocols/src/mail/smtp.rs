//! SMTP logins.

use std::mem::discriminant;

use seine_model::{EventData, EventKind, Time};
use serde::{Deserialize, Serialize};

use super::blames_credentials;
use crate::commands::{Argument, Command, Commands, Grammar, Shape, grammar};
use crate::credentials::Credentials;
use crate::encrypted::Limits;
use crate::lines::number;
use crate::protocol::{Context, Emit, Finding, Need, Registration, Segment, Tcp, take};
use crate::replies::{self, Replies, Reply};
use crate::sasl::Sasl;
use crate::starttls::{Cleartext, Next, StartTls};
use crate::waiting::{Alike, Answer, Missed, Pairing, Sought, Waiting};
use crate::{Probe, Service};

pub(super) const GRAMMAR: &Grammar = grammar!(
    ".", "AUTH": Sasl, "BDAT": FirstWord, "DATA", "EHLO", "MAIL", "RCPT", "QUIT", "STARTTLS", "ETRN",
    "EXPN", "HELO", "HELP", "NOOP", "RSET", "VRFY"
);
pub(super) const MESSAGE_GRAMMAR: &Grammar = grammar!(".");

pub(crate) type Smtp = StartTls<Session>;

impl Smtp {
    pub const REGISTRATION: Registration = Registration {
        name: "smtp",
        events: &[
            EventKind::LoginFailed,
            EventKind::LoginSucceeded,
            EventKind::ShortSession,
            EventKind::LongSession,
            EventKind::MailBegun,
        ],
        tcp: Some(Tcp { ports: &[25, 587], probe, ..Tcp::TEXT }),
        udp: None,
    };
}

fn probe(Segment { bytes, from_client, .. }: Segment) -> Probe {
    if from_client {
        Probe::command(bytes, &["EHLO ", "HELO ", "AUTH "])
    } else {
        replies::probe(bytes)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Session {
    pub(super) commands: Commands,
    pub(super) expecting: Expecting,
    /// Every line of a SASL exchange has its own reply, and waits here like a command.
    #[serde(serialize_with = "Waiting::save", deserialize_with = "Waiting::load_counted")]
    pub(super) waiting: Waiting<Sent>,
    pub(super) replies: Replies,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) enum Expecting {
    #[default]
    Command,
    /// After a gap.
    KnownCommand,
    /// A SASL response, or else a known command.
    Response(Box<Sasl>),
    /// The text after DATA and its 354. Before that reply, lines are read as commands.
    Message,
    /// The bytes after BDAT.
    Chunk(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Sent {
    Auth(Credentials),
    Data,
    StartTls,
    /// The line that ends a message.
    Dot,
}

impl Alike for Sent {
    fn absorb(&mut self, other: &Self) -> bool {
        match (self, other) {
            (Self::Auth(own), Self::Auth(other)) => own.absorb(other),
            (own, other) => discriminant(own) == discriminant(other),
        }
    }
}

impl Session {
    fn line(&mut self, Command { verb, argument, shape }: Command) {
        let is_dot = verb == "." && shape == Shape::Plain && matches!(argument, Argument::None);
        match (&mut self.expecting, argument) {
            (Expecting::Message, _) if !is_dot => return,
            (Expecting::KnownCommand, _) if verb.is_empty() || is_dot => return,
            (Expecting::Response(_), _) if verb.is_empty() => {}
            (_, Argument::Sasl(sasl)) => self.expecting = Expecting::Response(sasl),
            (_, size) if verb == "BDAT" => {
                self.expecting = Expecting::Chunk(number(size.text(), 10).unwrap_or(0));
            }
            _ => self.expecting = Expecting::Command,
        }
        self.waiting.push(match (&mut self.expecting, verb) {
            (Expecting::Response(sasl), _) => {
                sasl.end_line();
                sasl.credentials().map(Sent::Auth)
            }
            (_, "DATA") => Some(Sent::Data),
            (_, "STARTTLS") => Some(Sent::StartTls),
            _ => is_dot.then_some(Sent::Dot),
        });
    }

    fn reply(&mut self, reply: Reply, is_one_way: bool, emit: Emit) -> Next {
        let (code, text) = (reply.code, reply.text());
        let sent = self.waiting.pop();
        if reply.may_be_unasked() {
            self.waiting.pairing.may_be_unasked();
        }
        let tried = if let Some(Sent::Auth(tried)) = &sent { Some(tried) } else { None };
        // An enhanced status code that starts with 4 is a temporary failure.
        let is_verdict = code == 235
            || code == 535 && blames_credentials(text, tried) && !text.starts_with(b"4.");
        match (sent, code) {
            (None, _) if is_verdict && is_one_way => {
                emit(Credentials::unseen(Service::Smtp, code == 235))
            }
            (Some(Sent::Data), 354) => self.start_message(),
            (Some(Sent::StartTls), 220) => return Next::Tls,
            (sent, _) => {
                let tried = if let Some(Sent::Auth(tried)) = sent { Some(tried) } else { None };
                let answer = match code {
                    235 => Answer::LoginAccepted,
                    _ if is_verdict => Answer::LoginRefused,
                    _ => Answer::Other,
                };
                self.waiting.pairing.judge(Service::Smtp, tried, answer, emit);
            }
        }
        // The exchange is over, so an unknown command after it is no further try.
        if code != 334
            && self.waiting.is_empty()
            && matches!(self.expecting, Expecting::Response(_))
        {
            self.expecting = Expecting::Command;
        }
        Next::Cleartext
    }

    /// What has come since DATA was the message's text, which gets no replies.
    fn start_message(&mut self) {
        if !self.waiting.skip_to(usize::MAX, |sent| matches!(sent, Sent::Dot)) {
            self.waiting.clear();
            self.expecting = Expecting::Message;
        }
    }
}

impl Cleartext for Session {
    const SERVICE: Service = Service::Smtp;
    const LIMITS: Limits = Limits::SMTP;

    fn read(&mut self, from_client: bool, bytes: &mut &[u8], context: Context, emit: Emit) -> Next {
        if !from_client {
            return self
                .replies
                .next(bytes)
                .map_or(Next::Cleartext, |reply| self.reply(reply, context.is_one_way, emit));
        }
        let (grammar, sasl) = match &mut self.expecting {
            Expecting::Chunk(left @ 1..) => {
                take(bytes, left);
                return Next::Cleartext;
            }
            Expecting::Message => (MESSAGE_GRAMMAR, None),
            Expecting::Response(sasl) => (GRAMMAR, Some(&mut **sasl)),
            _ => (GRAMMAR, None),
        };
        if let Some(command) = self.commands.next(bytes, grammar, context.key, sasl) {
            if let verb @ ("STARTTLS" | "MAIL") = command.verb {
                let data = EventData::MailBegun { starttls: verb == "STARTTLS" };
                emit(Finding { data, from_client });
            }
            self.line(command);
        }
        Next::Cleartext
    }

    fn gap(&mut self, from_client: bool, len: u32) {
        let expects_command = matches!(self.expecting, Expecting::Command | Expecting::Response(_));
        match &mut self.expecting {
            Expecting::Response(_) if !from_client => {
                self.expecting = Expecting::Command;
                self.replies.gap();
            }
            _ if !from_client => self.replies.gap(),
            Expecting::Chunk(left) if u64::from(len) <= *left => return *left -= u64::from(len),
            _ => (self.commands, self.expecting) = (Commands::default(), Expecting::KnownCommand),
        }
        self.waiting.gap(Missed::of(from_client, expects_command), len);
    }

    fn need(&self, from_client: bool, len: u32) -> Need {
        Need::Lines.when(match self.expecting {
            Expecting::Message => !from_client,
            Expecting::Chunk(left) => !from_client || left < len.into(),
            _ => true,
        })
    }

    fn drop_commands(&mut self) {
        self.waiting.gap(Missed::Replies, 0);
    }

    fn pairing(&mut self) -> Option<&mut Pairing> {
        Some(&mut self.waiting.pairing)
    }

    fn patience(&self) -> Option<Time> {
        self.waiting.pairing.patience()
    }

    fn is_logging_in(&self) -> bool {
        match self.expecting {
            Expecting::Response(_) => true,
            Expecting::Message => false,
            _ => self.commands.is_in(GRAMMAR, &["AUTH"]),
        }
    }

    fn has_try(&self) -> bool {
        self.waiting.any(Sought::Try, |sent| matches!(sent, Sent::Auth(_)))
    }

    fn heap_bytes(&self) -> usize {
        let sasl =
            if let Expecting::Response(sasl) = &self.expecting { sasl.boxed_bytes() } else { 0 };
        let user = |sent: &Sent| {
            if let Sent::Auth(credentials) = sent { credentials.user.len() } else { 0 }
        };
        self.commands.heap_bytes()
            + self.replies.heap_bytes()
            + sasl
            + self.waiting.heap_bytes(user)
    }
}
