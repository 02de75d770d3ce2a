//! FTP logins.

mod overflow;
mod ports;
pub(crate) mod v1;

use seine_model::{Digest, EventData, EventKind};
use serde::{Deserialize, Serialize};

use self::overflow::Overflow;
use crate::commands::{Argument, Command, Commands, Grammar, Shape, grammar};
use crate::credentials::Credentials;
use crate::encrypted::Limits;
use crate::lines::is_one_of;
use crate::protocol::{Context, Emit, Finding, Registration, Segment, Tcp};
use crate::replies::{self, Replies, Reply};
use crate::starttls::{Cleartext, Next, StartTls};
use crate::waiting::{Missed, Waiting};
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

/// By these words a 530 says that the server wants TLS, or is full.
const NO_VERDICT: &str =
    "TLS SSL FTPS FTPES encryption encrypted secure cleartext plaintext maximum";
/// By these it blames the credentials, whatever else it says.
const BLAME: &str = "incorrect invalid wrong bad unknown attempts tries";
/// With one of these, a login that "failed" was turned away unjudged.
const DEMAND: &str = "required requires must clients connections";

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
    Overflow(Overflow),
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
        if !self.waiting.is_nearly_full() {
            return self.waiting.push(sent);
        }
        if !matches!(self.waiting.back_mut(), Some(Sent::Overflow(_))) {
            self.waiting.push(Some(Sent::Overflow(Overflow::default())));
        }
        if let Some(Sent::Overflow(overflow)) = self.waiting.back_mut() {
            overflow.add(sent);
        }
    }

    /// The last USER among them still names the next PASS.
    fn drop_waiting(&mut self, missed: Missed, len: u32) {
        let name = |sent| if let Sent::User(user) = sent { Some(user) } else { None };
        if let Some(user) = self.waiting.gap(missed, len).into_last(name) {
            self.user = user;
        }
    }

    fn reply(&mut self, reply: &Reply, is_one_way: bool, emit: Emit) -> Next {
        let code = reply.code;
        match code {
            227 => announce(ports::of_list(reply.text()), false, emit),
            229 => announce(ports::of_fields(reply.text()), false, emit),
            _ => {}
        }
        while code != 500 && matches!(self.waiting.front(), Some(Sent::Empty(_) | Sent::EmptyV2)) {
            self.waiting.pop();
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
        self.judge(sent, reply, is_one_way, emit)
    }

    fn judge(&mut self, sent: Option<Sent>, reply: &Reply, is_one_way: bool, emit: Emit) -> Next {
        let code = reply.code;
        match (sent, code) {
            (Some(Sent::User(user)), _) => {
                match code {
                    530 if judges_nothing(reply, &user) => {}
                    530 => emit(Finding::user_refused(Service::Ftp, &user, false)),
                    230 | 331 => emit(Finding::user_accepted(Service::Ftp, &user, false)),
                    _ => {}
                }
                self.user = user;
            }
            (_, 530) if judges_nothing(reply, &self.user) => {}
            (Some(Sent::Pass(_)), 230) if !self.waiting.is_in_step() => {
                emit(Credentials::unseen(Service::Ftp, true))
            }
            (Some(Sent::Pass(password)), 230 | 530) => {
                let login = Finding::login(Service::Ftp, code == 230, &self.user, password);
                emit(login.unasked_if(is_one_way))
            }
            // It asks for the password, and 530 is the reply to much else.
            (None, 331) if is_one_way => self.waiting.push(Some(Sent::Pass(Digest::UNKNOWN))),
            (Some(Sent::PassV2(credentials)), 230 | 530) => {
                emit(credentials.judged(Service::Ftp, code == 230))
            }
            (Some(Sent::Auth), 234) => return Next::Tls,
            _ => {}
        }
        Next::Cleartext
    }
}

/// Some servers repeat the user's name, which may hold any word.
fn judges_nothing(refusal: &Reply, user: &[u8]) -> bool {
    fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
        text.split(|byte| !byte.is_ascii_alphanumeric())
    }
    let is_in_name = |word: &[u8]| words(user).any(|part| part.eq_ignore_ascii_case(word));
    let says = |list| words(refusal.text()).any(|word| is_one_of(word, list) && !is_in_name(word));
    says(NO_VERDICT) && !says(BLAME) && (!says("failed") || says(DEMAND))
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
        self.drop_waiting(Missed::of_lines(from_client, self.lost), len);
        if from_client {
            // The gap may hold another USER.
            self.user = Box::default();
            (self.commands, self.lost) = (Commands::default(), true);
        } else {
            self.replies.gap();
        }
    }

    fn drop_commands(&mut self) {
        self.drop_waiting(Missed::Replies, 0);
    }

    fn has_try(&self) -> bool {
        self.waiting.any(|sent| matches!(sent, Sent::Pass(_)))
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
