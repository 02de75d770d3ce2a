//! The readers' state in version 1 of the saved flows. These shapes never change.
//!
//! That version kept no passwords, so a try that is under way gets no digest.

use serde::Deserialize;

use super::imap_commands::{self, Form, Login, Place};
use super::literal::Literals;
use super::{imap, pop3, smtp};
use crate::PasswordKey;
use crate::commands::Commands;
use crate::credentials::{Credentials, Password};
use crate::encrypted::Encrypted;
use crate::lines::Lines;
use crate::replies::Replies;
use crate::starttls::StartTls;
use crate::waiting::Waiting;

/// What version 1 calls any mechanism that it does not know.
const OTHER_MECHANISM: u8 = 7;

#[derive(Deserialize)]
struct Sasl {
    mechanism: u8,
    user: Option<Box<[u8]>>,
    responses: u8,
}

impl Sasl {
    /// `line` is the unfinished one, which may be its next response.
    fn convert(self, line: &[u8]) -> Box<crate::sasl::Sasl> {
        let mechanism = self.mechanism.min(OTHER_MECHANISM);
        let mut sasl = crate::sasl::Sasl::resume(mechanism, self.user.as_deref(), self.responses);
        if !line.is_empty() {
            sasl.read(line, PasswordKey::default());
            sasl.lose_password();
        }
        Box::new(sasl)
    }
}

fn unless<C>(encrypted: bool, reader: C) -> StartTls<C> {
    if encrypted { StartTls::Encrypted(Encrypted::done()) } else { StartTls::Cleartext(reader) }
}

#[derive(Deserialize)]
pub(crate) struct Smtp {
    commands: Lines,
    expecting: Expecting,
    #[serde(deserialize_with = "Waiting::load_counted")]
    waiting: Waiting<SmtpCommand>,
    replies: Replies,
    encrypted: bool,
}

#[derive(Deserialize)]
enum Expecting {
    Command,
    KnownCommand,
    Response(Sasl),
    Message,
    Chunk(u64),
}

#[derive(Deserialize)]
enum SmtpCommand {
    Auth(Box<[u8]>),
    Data,
    StartTls,
}

impl From<Smtp> for smtp::Smtp {
    fn from(Smtp { commands, expecting, waiting, replies, encrypted }: Smtp) -> Self {
        let line = commands.unfinished();
        let is_in_message = matches!(expecting, Expecting::Message);
        let mut awaits_354 = false;
        let waiting = waiting.map(|command| match command {
            SmtpCommand::Auth(user) => smtp::Sent::Auth(Credentials::of_user(user)),
            SmtpCommand::Data => {
                awaits_354 = true;
                smtp::Sent::Data
            }
            SmtpCommand::StartTls => smtp::Sent::StartTls,
        });
        let expecting = match expecting {
            Expecting::Command => smtp::Expecting::Command,
            Expecting::KnownCommand => smtp::Expecting::KnownCommand,
            Expecting::Response(sasl) => smtp::Expecting::Response(sasl.convert(line)),
            Expecting::Message if awaits_354 => smtp::Expecting::Command,
            Expecting::Message => smtp::Expecting::Message,
            Expecting::Chunk(left) => smtp::Expecting::Chunk(left),
        };
        let commands = Commands::resume(
            line,
            if is_in_message { smtp::MESSAGE_GRAMMAR } else { smtp::GRAMMAR },
        );
        unless(encrypted, smtp::Session { commands, expecting, waiting, replies })
    }
}

#[derive(Deserialize)]
pub(crate) struct Pop3 {
    commands: Lines,
    lost: bool,
    user: Box<[u8]>,
    sasl: Option<Sasl>,
    #[serde(deserialize_with = "Waiting::load_counted")]
    waiting: Waiting<Pop3Command>,
    replies: Lines,
    greeted: bool,
    in_listing: bool,
    encrypted: bool,
}

#[derive(Deserialize)]
enum Pop3Command {
    Login(Box<[u8]>),
    Listing,
    StartTls,
}

impl From<Pop3> for pop3::Pop3 {
    fn from(old: Pop3) -> Self {
        let Pop3 { lost, user, replies, greeted, in_listing, .. } = old;
        let heard = if greeted { pop3::Heard::Something } else { pop3::Heard::Nothing };
        let line = old.commands.unfinished();
        let (commands, sasl) =
            (Commands::resume(line, pop3::GRAMMAR), old.sasl.map(|sasl| sasl.convert(line)));
        let waiting = old.waiting.map(|command| match command {
            Pop3Command::Login(user) => pop3::Sent::Login(Credentials::of_user(user)),
            Pop3Command::Listing => pop3::Sent::Listing,
            Pop3Command::StartTls => pop3::Sent::StartTls,
        });
        unless(
            old.encrypted,
            pop3::Session { commands, lost, user, sasl, waiting, replies, heard, in_listing },
        )
    }
}

#[derive(Deserialize)]
pub(crate) struct Imap {
    commands: (Lines, Literals),
    tag: Box<[u8]>,
    in_user: bool,
    waiting: Vec<(Box<[u8]>, ImapCommand)>,
    responses: (Lines, Literals),
    encrypted: bool,
}

#[derive(Deserialize)]
enum ImapCommand {
    Login(Vec<u8>),
    Authenticate(Sasl),
    StartTls,
}

impl From<Imap> for imap::Imap {
    fn from(
        Imap { commands: (line, literals), tag, in_user, mut waiting, responses, encrypted }: Imap,
    ) -> Self {
        use imap_commands::Command;
        let line = line.unfinished();
        let is_latest = |(waiting, _): &mut (Box<[u8]>, _)| *waiting == tag;
        // A command was remembered from the end of its first line, and now is from that of its last.
        let place = match waiting.pop_if(|entry| literals.continues && is_latest(entry)) {
            Some((_, ImapCommand::Login(user))) => {
                let (password, ended) = (Password::unknown(), (!in_user).into());
                Place::Login(Box::new(Login { user, password, ended, form: Form::Literal }))
            }
            _ if literals.continues => Place::Rest(Command::Other),
            _ => Place::Start,
        };
        let mut commands = imap_commands::Commands { literals, tag: tag.into(), place };
        let mut waiting = Vec::from_iter(waiting.into_iter().map(|(tag, command)| {
            let command = match command {
                ImapCommand::Login(user) => Command::Login(Credentials::of_user(user)),
                ImapCommand::Authenticate(sasl) => Command::Authenticate(sasl.convert(&[])),
                ImapCommand::StartTls => Command::StartTls,
            };
            (tag, command)
        }));
        match waiting.last_mut() {
            _ if line.is_empty() => {}
            Some((_, Command::Authenticate(sasl))) if sasl.wants_more() => {
                commands.place = Place::Response;
                sasl.read(line, PasswordKey::default());
                sasl.lose_password();
            }
            _ => commands.read(line, PasswordKey::default()),
        }
        match &mut commands.place {
            Place::Login(login) => login.password = Password::unknown(),
            Place::Rest(Command::Authenticate(sasl)) => sasl.lose_password(),
            _ => {}
        }
        let (lines, literals) = responses;
        unless(
            encrypted,
            imap::Session {
                commands,
                waiting: waiting.into_iter().map(Some).collect(),
                lines,
                literals,
                had_gap: true,
                ..imap::Session::default()
            },
        )
    }
}
