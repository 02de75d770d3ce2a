//! FTP logins.

mod overflow;
mod ports;
#[path = "../earlier/ftp_v1.rs"]
pub(crate) mod v1;

use std::mem::discriminant;

use seine_model::{Digest, EventData, EventKind, Time};
use serde::{Deserialize, Serialize};

use self::overflow::Overflow;
use crate::commands::{Argument, Command, Commands, Grammar, Shape, grammar};
use crate::credentials::Credentials;
use crate::encrypted::Limits;
use crate::lines::after;
use crate::protocol::{Context, Emit, Finding, Need, Registration, Segment, Tcp};
use crate::refusals::is_turned_away;
use crate::replies::{self, Replies, Reply};
use crate::starttls::{Cleartext, Next, StartTls};
use crate::waiting::{Alike, Answer, Missed, Pairing, Sought, Waiting};
use crate::{Probe, Service};

const GRAMMAR: &Grammar = grammar!(
    "USER": Text, "PASS": Password, "AUTH", "ACCT", "CWD", "CDUP", "SMNT", "QUIT", "REIN", "PORT": Text,
    "PASV", "TYPE", "STRU", "MODE", "RETR", "STOR", "STOU", "APPE", "ALLO", "REST", "RNFR", "RNTO",
    "ABOR", "DELE", "RMD", "MKD", "PWD", "LIST", "NLST", "SITE", "SYST", "STAT", "HELP", "NOOP",
    "FEAT", "OPTS", "ADAT", "PBSZ", "PROT", "CCC", "MIC", "CONF", "ENC", "EPRT": Text, "EPSV", "LPRT",
    "LPSV", "LANG", "MDTM", "SIZE", "MLST", "MLSD", "HOST", "CLNT", "MFMT", "XCUP", "XCWD", "XMKD",
    "XPWD", "XRMD"
);

/// How many commands a 331 may pass over on the way to its USER. It may find none, again and again.
const MAX_SKIPPED: usize = 16;

/// A 530 that starts so can only be for a PASS.
const REFUSALS: [&str; 3] =
    ["login incorrect", "login authentication failed", "authentication failed"];

/// A 331 or a 230 that starts so is for the anonymous user.
const TO_GUESTS: [&str; 4] =
    ["anonymous login", "anonymous access", "anonymous user", "guest login"];

pub(crate) type Ftp = StartTls<Control>;

impl Ftp {
    pub const REGISTRATION: Registration = Registration {
        name: "ftp",
        events: &[
            EventKind::LoginFailed,
            EventKind::LoginSucceeded,
            EventKind::ShortSession,
            EventKind::LongSession,
            EventKind::PortAnnounced,
            EventKind::UserRefused,
            EventKind::UserAccepted,
        ],
        tcp: Some(Tcp { ports: &[21], probe, ..Tcp::TEXT }),
        udp: None,
    };
}

fn probe(Segment { bytes, from_client, .. }: Segment) -> Probe {
    match from_client {
        true => Probe::command(
            bytes,
            &["USER ", "PASS ", "AUTH TLS", "AUTH SSL", "FEAT ", "SYST ", "OPTS "],
        ),
        false => replies::probe(bytes),
    }
}

/// The control connection.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Control {
    commands: Commands,
    /// After a gap, only a known verb starts a command.
    lost: bool,
    /// The name in the last USER that waits no more.
    user: Box<[u8]>,
    #[serde(serialize_with = "Waiting::save", deserialize_with = "Waiting::load_counted")]
    waiting: Waiting<Sent>,
    replies: Replies,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Sent {
    // Version 2 of the saved flows holds those with its number.
    PassV2(Credentials),
    UserV2,
    Auth,
    EmptyV2,
    /// This many empty lines. Some servers answer each with 500, and others not at all.
    Empty(u32),
    User(Box<[u8]>),
    Pass(Digest),
    /// Only up to version 5.
    Overflow(Overflow),
}

impl Alike for Sent {
    fn absorb(&mut self, other: &Self) -> bool {
        match (self, other) {
            (Self::User(own), Self::User(other)) => own.absorb(other),
            (Self::Pass(own), Self::Pass(other)) => own.absorb(other),
            (own, other) => discriminant(own) == discriminant(other),
        }
    }
}

impl Sent {
    fn user(self) -> Option<Box<[u8]>> {
        if let Self::User(user) = self { Some(user) } else { None }
    }
}

impl Control {
    fn command(&mut self, Command { verb, argument, shape }: Command, emit: Emit) {
        self.lost &= verb.is_empty();
        if self.lost {
            return;
        }
        match verb {
            "PORT" => announce(ports::of_list(argument.text()), true, emit),
            "EPRT" => announce(ports::of_fields(argument.text()), true, emit),
            _ => {}
        }
        if let (Shape::Empty, Some(Sent::Empty(lines))) = (shape, self.waiting.back_mut()) {
            return *lines = lines.saturating_add(1);
        }
        let sent = match (verb, argument) {
            ("USER", user) => Some(Sent::User(user.text().into())),
            (_, Argument::Password(password)) => Some(Sent::Pass(password.digest())),
            ("AUTH", _) => Some(Sent::Auth),
            _ => (shape == Shape::Empty).then_some(Sent::Empty(1)),
        };
        self.waiting.push(sent);
    }

    fn reply(&mut self, reply: &Reply, is_one_way: bool, emit: Emit) -> Next {
        let code = reply.code;
        match code {
            227 => announce(ports::of_list(reply.text()), false, emit),
            229 => announce(ports::of_fields(reply.text()), false, emit),
            230 | 331
                if self.user.is_empty()
                    && TO_GUESTS.iter().any(|it| after(reply.text(), it).is_some()) =>
            {
                self.user = (*b"anonymous").into();
            }
            _ => {}
        }
        while code != 500 && matches!(self.waiting.front(), Some(Sent::Empty(_) | Sent::EmptyV2)) {
            self.waiting.take_oldest();
        }
        if let Some(Sent::Empty(lines @ 2..)) = self.waiting.front_mut() {
            *lines -= 1;
            return Next::Cleartext;
        }
        if let Some(Sent::Overflow(overflow)) = self.waiting.front_mut() {
            let sent = overflow.take(code);
            if overflow.is_empty() {
                self.waiting.pop();
            }
            return self.judge(sent, reply, is_one_way, emit);
        }
        // Only USER gets 331, so that reply puts the order right where a server has answered a line
        // twice, or not at all.
        if code == 331
            && !self
                .waiting
                .skip_to(MAX_SKIPPED, |sent| matches!(sent, Sent::User(_) | Sent::UserV2))
            && matches!(self.waiting.front(), Some(Sent::Pass(_) | Sent::PassV2(_)))
        {
            self.waiting.pass_reply();
            return Next::Cleartext;
        }
        let sent = self.waiting.pop();
        if reply.may_be_unasked() {
            self.waiting.pairing.may_be_unasked();
        }
        self.judge(sent, reply, is_one_way, emit)
    }

    fn judge(&mut self, sent: Option<Sent>, reply: &Reply, is_one_way: bool, emit: Emit) -> Next {
        let code = reply.code;
        let mut tried = None;
        match (sent, code) {
            (Some(Sent::User(user)), _) => {
                match code {
                    530 if is_turned_away(reply.text(), &user) => {}
                    530 => emit(Finding::user_refused(Service::Ftp, &user, false)),
                    230 | 331 => emit(Finding::user_accepted(Service::Ftp, &user, false)),
                    _ => {}
                }
                self.user = user;
            }
            (_, 530) if is_turned_away(reply.text(), &self.user) => return Next::Cleartext,
            (Some(Sent::Pass(_)), 230 | 530) if is_one_way => {
                emit(Credentials::unseen(Service::Ftp, code == 230));
                return Next::Cleartext;
            }
            (Some(Sent::Pass(password)), _) => {
                tried = Some(Credentials { user: self.user.clone(), password })
            }
            // It asks for the password, and 530 is the reply to much else.
            (None, 331) if is_one_way => self.waiting.push(Some(Sent::Pass(Digest::UNKNOWN))),
            (Some(Sent::PassV2(credentials)), _) => tried = Some(credentials),
            (Some(Sent::Auth), 234) => return Next::Tls,
            _ => {}
        }
        let answer = match code {
            230 => Answer::LoginAccepted,
            530 => Answer::refusal(REFUSALS.iter().any(|it| after(reply.text(), it).is_some())),
            _ => Answer::Other,
        };
        self.waiting.pairing.judge(Service::Ftp, tried, answer, emit);
        Next::Cleartext
    }
}

fn announce(port: Option<u16>, from_client: bool, emit: Emit) {
    if let Some(port) = port {
        emit(Finding { data: EventData::PortAnnounced { from_client, port }, from_client });
    }
}

impl Cleartext for Control {
    const SERVICE: Service = Service::Ftp;
    const LIMITS: Limits = Limits::FTP;

    fn read(&mut self, from_client: bool, bytes: &mut &[u8], context: Context, emit: Emit) -> Next {
        if !from_client {
            return self
                .replies
                .next(bytes)
                .map_or(Next::Cleartext, |reply| self.reply(&reply, context.is_one_way, emit));
        }
        if let Some(command) = self.commands.next(bytes, GRAMMAR, context.key, None) {
            self.command(command, emit);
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
            (self.commands, self.lost) = (Commands::default(), true);
        } else {
            self.replies.gap();
        }
    }

    fn need(&self, _: bool, _: u32) -> Need {
        Need::Lines
    }

    fn is_logging_in(&self) -> bool {
        self.commands.is_in(GRAMMAR, &["USER", "PASS"])
            || self
                .waiting
                .any(Sought::LoggingIn, |sent| matches!(sent, Sent::User(_) | Sent::Auth))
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

    fn has_try(&self) -> bool {
        self.waiting.any(Sought::Try, |sent| matches!(sent, Sent::Pass(_)))
    }

    fn heap_bytes(&self) -> usize {
        let user = |sent: &Sent| match sent {
            Sent::User(user) | Sent::PassV2(Credentials { user, .. }) => user.len(),
            Sent::Overflow(overflow) => overflow.heap_bytes(),
            _ => 0,
        };
        let lines = self.commands.heap_bytes() + self.replies.heap_bytes();
        lines + self.user.len() + self.waiting.heap_bytes(user)
    }
}
