//! The client's side of IMAP.

use serde::{Deserialize, Serialize};

use super::literal::{Literals, Piece};
use crate::PasswordKey;
use crate::credentials::{Credentials, Password, extend_user};
use crate::lines::is_blank;
use crate::sasl::Sasl;

/// Tags are told apart by this many bytes.
pub(super) const MAX_TAG_BYTES: usize = 64;
const MAX_VERB_BYTES: usize = "AUTHENTICATE".len();

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Command {
    Login(Credentials),
    Authenticate(Box<Sasl>),
    StartTls,
    Other,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Commands {
    pub literals: Literals,
    /// Of the latest command.
    pub tag: Vec<u8>,
    pub place: Place,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) enum Place {
    #[default]
    Start,
    Tag,
    Verb(Vec<u8>),
    Login(Box<Login>),
    /// The rest of this command.
    Rest(Command),
    /// A line of a SASL exchange.
    Response,
    /// A line with no valid tag, after which servers take no literal.
    Invalid,
}

/// The two arguments of LOGIN.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Login {
    pub user: Vec<u8>,
    pub password: Password,
    /// How many have ended.
    pub ended: u8,
    pub form: Form,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Form {
    #[default]
    Between,
    Atom,
    Quoted,
    Escaped,
    Announcement,
    Literal,
}

/// RFC 9051 keeps these out of tags.
#[inline(always)]
pub(super) fn is_tag_byte(byte: u8) -> bool {
    let is_special = (byte.wrapping_sub(b'(') <= b'+' - b'(')
        | (byte == b'{')
        | (byte == b'%')
        | (byte == b'"')
        | (byte == b'\\');
    crate::lines::is_graphic(byte) & !is_special
}

impl Commands {
    /// Takes the next piece off `bytes`, and returns the command if that ends one. An exchange
    /// that awaits responses takes every line.
    pub fn next(
        &mut self,
        bytes: &mut &[u8],
        key: PasswordKey,
        sasl: Option<&mut Sasl>,
    ) -> Option<Command> {
        let (text, ends_line) = match (self.literals.next(bytes), &mut self.place) {
            (Piece::Text(text, ends_line), _) => (text, ends_line),
            (Piece::Literal(part), Place::Login(login)) => {
                login.push(part, key);
                return None;
            }
            _ => return None,
        };
        if let (Place::Start | Place::Response, Some(sasl)) = (&self.place, sasl) {
            self.place = Place::Response;
            sasl.read(text, key);
            ends_line.then(|| sasl.end_line());
        }
        self.read(text, key);
        ends_line.then(|| self.end_line())?
    }

    pub fn read(&mut self, mut text: &[u8], key: PasswordKey) {
        while let Place::Start | Place::Tag | Place::Verb(_) = self.place {
            let Some(&byte) = text.split_off_first() else { return };
            match &mut self.place {
                Place::Start if is_blank(byte) => {}
                Place::Start if is_tag_byte(byte) => {
                    self.tag.clear();
                    self.tag.push(byte);
                    self.place = Place::Tag;
                }
                Place::Tag if is_blank(byte) => self.place = Place::Verb(Vec::new()),
                Place::Tag if is_tag_byte(byte) => {
                    self.tag.extend((self.tag.len() < MAX_TAG_BYTES).then_some(byte))
                }
                Place::Verb(verb) if is_blank(byte) && verb.is_empty() => {}
                Place::Verb(verb) if !is_blank(byte) && verb.len() <= MAX_VERB_BYTES => {
                    verb.push(byte.to_ascii_uppercase());
                }
                Place::Verb(_) => self.end_verb(),
                _ => self.place = Place::Invalid,
            }
        }
        match &mut self.place {
            Place::Login(login) => text.iter().for_each(|&byte| login.read(byte, key)),
            Place::Rest(Command::Authenticate(sasl)) => sasl.read(text, key),
            _ => {}
        }
    }

    fn end_verb(&mut self) {
        let Place::Verb(verb) = &self.place else { return };
        self.place = match &verb[..] {
            b"LOGIN" => Place::Login(Box::default()),
            b"AUTHENTICATE" => Place::Rest(Command::Authenticate(Box::default())),
            b"STARTTLS" => Place::Rest(Command::StartTls),
            _ => Place::Rest(Command::Other),
        };
    }

    fn end_line(&mut self) -> Option<Command> {
        self.end_verb();
        match &mut self.place {
            Place::Login(login) if self.literals.continues => login.form = Form::Literal,
            Place::Rest(_) if self.literals.continues => {}
            _ => {
                self.literals.refuse();
                return match std::mem::take(&mut self.place) {
                    Place::Login(login) => Some(Command::Login(Credentials {
                        user: login.user.into(),
                        password: login.password.digest(),
                    })),
                    Place::Rest(mut command) => {
                        if let Command::Authenticate(sasl) = &mut command {
                            sasl.end_line();
                        }
                        Some(command)
                    }
                    _ => None,
                };
            }
        }
        None
    }

    pub fn is_in_login(&self) -> bool {
        matches!(
            self.place,
            Place::Login(_) | Place::Rest(Command::Authenticate(_)) | Place::Response
        )
    }

    /// Drops the command at hand, if it has announced a literal and not begun that.
    pub fn refuse_literal(&mut self) {
        if self.literals.refuse() {
            self.place = Place::Start;
        }
    }

    /// Returns whether the gap lay wholly inside a literal.
    pub fn gap(&mut self, len: u32) -> bool {
        let is_inside = self.literals.gap(len.into());
        match &mut self.place {
            _ if !is_inside => self.place = Place::Start,
            Place::Login(login) => login.password = Password::unknown(),
            _ => {}
        }
        is_inside
    }

    pub fn heap_bytes(&self) -> usize {
        self.tag.len()
            + match &self.place {
                Place::Verb(verb) => verb.len(),
                Place::Login(login) => size_of::<Login>() + login.user.len(),
                Place::Rest(command) => command.heap_bytes(),
                _ => 0,
            }
    }
}

impl Command {
    pub fn heap_bytes(&self) -> usize {
        match self {
            Self::Login(credentials) => credentials.user.len(),
            Self::Authenticate(sasl) => sasl.boxed_bytes(),
            _ => 0,
        }
    }
}

impl Login {
    fn read(&mut self, byte: u8, key: PasswordKey) {
        if self.form == Form::Literal {
            self.end_argument();
        }
        match (self.form, byte) {
            (Form::Between, b'"') => self.form = Form::Quoted,
            (Form::Between, b'{') => self.form = Form::Announcement,
            (Form::Between, _) if is_blank(byte) => {}
            (Form::Atom, _) if is_blank(byte) => self.end_argument(),
            (Form::Quoted, b'"') => self.end_argument(),
            (Form::Quoted, b'\\') => self.form = Form::Escaped,
            (Form::Announcement, _) => {}
            (form, _) => {
                self.push(&[byte], key);
                self.form =
                    if let Form::Quoted | Form::Escaped = form { Form::Quoted } else { Form::Atom };
            }
        }
    }

    fn push(&mut self, bytes: &[u8], key: PasswordKey) {
        match self.ended {
            0 => extend_user(&mut self.user, bytes),
            _ => self.password.extend(key, bytes),
        }
    }

    fn end_argument(&mut self) {
        (self.ended, self.form) = (self.ended.saturating_add(1), Form::Between);
    }
}
