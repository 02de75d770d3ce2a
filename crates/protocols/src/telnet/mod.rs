//! Telnet logins. The protocol has no verdict of its own, so this reads what a person would.

#[path = "../earlier/telnet_v1.rs"]
pub(crate) mod v1;

use serde::{Deserialize, Serialize};

use crate::credentials::Password;
use crate::protocol::{
    Context, Emit, Finding, LOGINS, MAX_USER_BYTES, Need, Protocol, Registration, Segment, Tcp,
};
use crate::{PasswordKey, Probe, Service};

const USER_PROMPTS: &[&str] = &["login:", "username:", "user name:", "user:", "account:"];
const PASSWORD_PROMPTS: &[&str] = &["password:", "passcode:"];
const REFUSALS: &[&str] = &[
    "incorrect",
    "login failed",
    "invalid",
    "authentication fail",
    "denied",
    "bad password",
    "wrong password",
];
const WELCOMES: &[&str] = &[
    "last login",
    "last failed login",
    "last unsuccessful",
    "login success",
    "welcome",
    "$ ",
    "# ",
    "> ",
];
/// How a shell's prompt ends when no space follows it.
const SHELL_PROMPT_ENDS: &[u8] = b"$#>%";
const RECENT_BYTES: usize = 24;

const SE: u8 = 240;
const SB: u8 = 250;
const WILL: u8 = 251;
const DONT: u8 = 254;
const IAC: u8 = 255;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Telnet {
    /// The server's direction, then the client's.
    options: [Options; 2],
    /// The server's latest text, in lower case.
    recent: [u8; RECENT_BYTES],
    phase: Phase,
    user: Vec<u8>,
    after_return: bool,
    password: Password,
    client: Client,
}

/// Earlier releases saved the first two as a `bool`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Client {
    /// Off its ports, a client that negotiates no options is not known for Telnet.
    #[default]
    Unheard,
    Heard,
    /// It has logged in, and has since answered a prompt for a user.
    Inside,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    #[default]
    Idle,
    AskedUser,
    GaveUser,
    /// The client sent a second line without waiting for the prompt.
    TypedAhead,
    AskedPassword,
    GavePassword,
    LoggedIn,
}

/// Where one direction is in Telnet's option negotiation.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
enum Options {
    #[default]
    Text,
    Command,
    Option,
    Subnegotiation,
    SubnegotiationCommand,
}

impl Options {
    fn is_text(&mut self, byte: u8) -> bool {
        *self = match (*self, byte) {
            (Self::Text, IAC) => Self::Command,
            (Self::Text, _) | (Self::Command, IAC) => {
                *self = Self::Text;
                return byte != 0;
            }
            (Self::Command, WILL..=DONT) => Self::Option,
            (Self::Subnegotiation, IAC) => Self::SubnegotiationCommand,
            (Self::SubnegotiationCommand, SE) => Self::Text,
            (Self::Command, SB) | (Self::Subnegotiation | Self::SubnegotiationCommand, _) => {
                Self::Subnegotiation
            }
            (Self::Command | Self::Option, _) => Self::Text,
        };
        false
    }
}

impl Telnet {
    fn typed(&mut self, byte: u8, key: PasswordKey, emit: Emit) {
        if std::mem::replace(&mut self.after_return, byte == b'\r') && byte == b'\n' {
            return;
        }
        // A session may show any text, and `su` and `ssh` ask for passwords too. So a further login
        // starts only where the client answers a prompt for a user.
        if self.phase == Phase::LoggedIn && ends_with(self.recent.trim_ascii_end(), USER_PROMPTS) {
            (self.phase, self.user, self.client) = (Phase::AskedUser, Vec::new(), Client::Inside);
        }
        match (self.phase, byte) {
            (Phase::AskedUser, b'\r' | b'\n') => {
                (self.phase, self.password) = (Phase::GaveUser, Password::default());
            }
            (Phase::AskedUser, 0x08 | 0x7f) => drop(self.user.pop()),
            (Phase::AskedUser, _) if self.user.len() < MAX_USER_BYTES => self.user.push(byte),
            (Phase::GaveUser, b'\r' | b'\n') => self.phase = Phase::TypedAhead,
            (Phase::AskedPassword, b'\r' | b'\n') => self.phase = Phase::GavePassword,
            (Phase::GaveUser | Phase::AskedPassword, _) => self.password.extend(key, &[byte]),
            (Phase::GavePassword, _) => {
                let last_shown = self.recent.trim_ascii_end().last();
                if last_shown.is_some_and(|byte| SHELL_PROMPT_ENDS.contains(byte)) {
                    self.verdict(true, emit);
                }
            }
            _ => {}
        }
    }

    fn shown(&mut self, byte: u8, emit: Emit) {
        self.recent.copy_within(1.., 0);
        self.recent[RECENT_BYTES - 1] = byte.to_ascii_lowercase();
        if self.phase == Phase::LoggedIn {
            return;
        }
        let recent = self.recent;
        let says = |phrases| ends_with(&recent, phrases);
        let asks_user = byte == b':' && says(USER_PROMPTS);
        let asks_password = byte == b':' && says(PASSWORD_PROMPTS);
        let gave_password = self.phase == Phase::GavePassword;
        if gave_password || (self.phase == Phase::AskedPassword && self.client == Client::Unheard) {
            if says(REFUSALS) || (gave_password && (asks_user || asks_password)) {
                self.verdict(false, emit);
            } else if says(WELCOMES) || is_device_prompt(&recent) {
                return self.verdict(true, emit);
            }
        } else if self.client == Client::Inside && (says(WELCOMES) || is_device_prompt(&recent)) {
            // The client is back at its shell.
            self.phase = Phase::LoggedIn;
        }
        if asks_user {
            (self.phase, self.user) = (Phase::AskedUser, Vec::new());
        } else if asks_password && self.phase == Phase::TypedAhead {
            self.phase = Phase::GavePassword;
        } else if asks_password {
            self.phase = Phase::AskedPassword;
        }
    }

    fn verdict(&mut self, succeeded: bool, emit: Emit) {
        let password = std::mem::take(&mut self.password);
        let is_unheard = self.client == Client::Unheard;
        let password = if is_unheard { Password::unknown() } else { password };
        let login = Finding::login(Service::Telnet, succeeded, &self.user, password.digest());
        emit(login.unasked_if(is_unheard));
        let is_in = succeeded || self.client == Client::Inside;
        self.phase = if is_in { Phase::LoggedIn } else { Phase::Idle };
    }
}

#[inline(always)]
fn ends_with(text: &[u8], phrases: &[&str]) -> bool {
    let phrases = phrases.iter().map(|phrase| phrase.as_bytes());
    phrases.filter(|phrase| phrase.last() == text.last()).any(|phrase| text.ends_with(phrase))
}

/// Whether the text ends in a line such as `Router>`.
fn is_device_prompt(text: &[u8]) -> bool {
    let [before @ .., b'>' | b'#' | b'$'] = text else { return false };
    let mut line = before.iter().rev().take_while(|byte| !matches!(byte, b'\r' | b'\n'));
    before.last().is_some_and(|&byte| byte.is_ascii_alphanumeric() || byte == b'~')
        && line.all(u8::is_ascii_graphic)
}

/// Knows the negotiation of an option, before another or before text, and the usual prompts.
fn probe(Segment { bytes, from_client, .. }: Segment) -> Probe {
    const MAX_OPTION: u8 = 49;
    match bytes {
        [IAC, WILL..=DONT, ..=MAX_OPTION, IAC, SB..=DONT, ..=MAX_OPTION, ..] => Probe::YES,
        [IAC] | [IAC, WILL..=DONT] | [IAC, WILL..=DONT, _, IAC] | [IAC, WILL..=DONT, _, IAC, _] => {
            Probe::More
        }
        [IAC, WILL..=DONT, ..=MAX_OPTION, IAC, ..] => Probe::No,
        [IAC, WILL..=DONT, ..=MAX_OPTION, text @ ..] => Probe::text(text),
        _ if from_client => Probe::No,
        _ => Probe::command(bytes, &["login:", "username:", "password:"]),
    }
    .up_to(Probe::DIALOGUE_BYTES)
}

impl Telnet {
    pub const REGISTRATION: Registration = Registration {
        name: "telnet",
        events: LOGINS,
        tcp: Some(Tcp { ports: &[23, 2323], probe, sends_filler: true, ..Tcp::DEFAULT }),
        udp: None,
    };
}

impl Protocol for Telnet {
    fn data(&mut self, from_client: bool, bytes: &[u8], context: Context, emit: Emit) {
        if from_client {
            self.client = self.client.max(Client::Heard);
        }
        // Off its ports a client is not read, but one that answers the server and speaks no other protocol is typing.
        let emit = &mut |mut found: Finding| {
            let is_unheard = found.data.spoofable().is_some_and(|it| *it);
            emit(found.unasked_if(is_unheard && !context.is_proven || context.has_rivals))
        };
        for &byte in bytes {
            match self.options[usize::from(from_client)].is_text(byte) {
                true if from_client => self.typed(byte, context.key, emit),
                true => self.shown(byte, emit),
                false => {}
            }
        }
    }

    fn need(&self, from_client: bool, _: u32) -> Need {
        Need::Messages.when(from_client && self.has_stake(true))
    }

    fn has_stake(&self, _: bool) -> bool {
        !matches!(self.phase, Phase::Idle | Phase::LoggedIn)
    }

    fn gap(&mut self, _from_client: bool, _len: u32) {
        let is_in = self.phase == Phase::LoggedIn || self.client == Client::Inside;
        let phase = if is_in { Phase::LoggedIn } else { Phase::Idle };
        *self = Self { client: self.client, phase, ..Self::default() };
    }

    fn heap_bytes(&self) -> usize {
        self.user.len()
    }
}
