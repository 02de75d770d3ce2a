//! The client's side of Redis: arrays of strings, or words on a line.

use seine_model::Digest;
use serde::{Deserialize, Serialize};

use crate::PasswordKey;
use crate::credentials::{Credentials, Password, extend_user};
use crate::lines::{Lines, is_blank, number, run_of};
use crate::protocol::take;

const USEFUL_LENGTH_BYTES: usize = 24;
/// Enough for AUTH, HELLO and SETNAME.
const MAX_KEYWORD_BYTES: usize = 8;

/// One that is no login has empty credentials.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Request(pub Credentials);

impl Request {
    pub fn login(self) -> Option<Credentials> {
        Some(self.0).filter(|tried| !tried.user.is_empty() || tried.password != Digest::UNKNOWN)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Requests {
    place: Place,
    lines: Lines,
    /// The strings that are left of an array, the one at hand among them.
    strings_left: u64,
    role: Role,
    keyword: Vec<u8>,
    user: Vec<u8>,
    password: Password,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
enum Place {
    #[default]
    Start,
    ArrayLength,
    StringLength,
    String(u64),
    /// The two bytes after a string, which servers do not look at.
    StringEnd(u64),
    BetweenWords,
    /// With the quote that the word is in, and whether a backslash came last.
    Word(Option<u8>, bool),
    /// After a gap, perhaps amid a value, whose lines are no requests.
    Lost,
}

/// What the next argument is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Role {
    #[default]
    Verb,
    User,
    Password,
    /// On a line, what follows AUTH is the password unless there is more. So it is not held.
    UserOrPassword,
    MaybePassword,
    /// The version after HELLO, or an option's value.
    Skipped,
    HelloOption,
    /// The credentials are whole.
    End,
    Ignored,
}

impl Requests {
    pub fn is_in_login(&self) -> bool {
        !matches!(self.role, Role::Verb | Role::Ignored)
    }

    /// Takes some bytes, and returns the request that they end.
    pub fn next(&mut self, bytes: &mut &[u8], key: PasswordKey) -> Option<Request> {
        match self.place {
            Place::Lost if super::may_start_request(bytes) => self.place = Place::Start,
            Place::Lost => *bytes = &[],
            Place::Start if bytes.first() == Some(&b'*') => self.place = Place::ArrayLength,
            Place::Start if bytes.first() == Some(&b'\n') => *bytes = &bytes[1..],
            Place::Start => self.place = Place::BetweenWords,
            Place::ArrayLength => match self.length(bytes)? {
                0 => self.place = Place::Start,
                strings => (self.place, self.strings_left) = (Place::StringLength, strings),
            },
            Place::StringLength => self.place = Place::String(self.length(bytes)?),
            Place::String(mut left) => {
                self.push(take(bytes, &mut left), key);
                self.place = if left > 0 { Place::String(left) } else { Place::StringEnd(2) };
            }
            Place::StringEnd(mut left) => {
                take(bytes, &mut left);
                self.place = if left > 0 { Place::StringEnd(left) } else { Place::StringLength };
                if left == 0 {
                    self.end_argument();
                    return (self.strings_left == 0).then(|| self.end_request())?;
                }
            }
            Place::BetweenWords | Place::Word(..) => {
                if let Place::Word(None, _) = self.place {
                    // Blanks and quotes are lower.
                    let plain = bytes.split_off(..run_of(bytes, |byte| byte > b'\''))?;
                    self.push(plain, key);
                }
                return self.read_line(*bytes.split_off_first()?, key);
            }
        }
        None
    }

    pub fn lost() -> Self {
        Self { place: Place::Lost, ..Self::default() }
    }

    pub fn is_lost(&self) -> bool {
        matches!(self.place, Place::Lost)
    }

    /// What is left of the string at hand.
    pub fn string_bytes(&self) -> u64 {
        if let Place::String(left) = self.place { left } else { 0 }
    }

    pub fn has_begun(&self) -> bool {
        !matches!(self.place, Place::Start | Place::Lost)
    }

    fn length(&mut self, bytes: &mut &[u8]) -> Option<u64> {
        let line = self.lines.next(bytes, |_| USEFUL_LENGTH_BYTES)?;
        Some(line.get(1..).and_then(|digits| number(digits, 10)).unwrap_or(0))
    }

    fn read_line(&mut self, byte: u8, key: PasswordKey) -> Option<Request> {
        match (self.place, byte) {
            (Place::BetweenWords, b'\n') => return self.end_request(),
            (_, b'\n') => {
                self.end_argument();
                return self.end_request();
            }
            (Place::BetweenWords, _) if is_blank(byte) => {}
            (Place::BetweenWords, _) => {
                self.place = Place::Word(None, false);
                if self.role == Role::MaybePassword {
                    (self.role, self.password) = (Role::Password, Password::default());
                }
                self.read_line(byte, key);
            }
            (Place::Word(None, _), _) if is_blank(byte) => {
                self.place = Place::BetweenWords;
                self.end_argument();
            }
            (Place::Word(None, _), b'"' | b'\'') => self.place = Place::Word(Some(byte), false),
            (Place::Word(Some(quote), false), _) if byte == quote => {
                self.place = Place::Word(None, false)
            }
            (Place::Word(Some(b'"'), false), b'\\') => self.place = Place::Word(Some(b'"'), true),
            (Place::Word(quote, _), _) => {
                self.place = Place::Word(quote, false);
                self.push(&[byte], key);
            }
            _ => {}
        }
        None
    }

    fn push(&mut self, bytes: &[u8], key: PasswordKey) {
        match self.role {
            Role::Verb | Role::HelloOption => {
                let room = MAX_KEYWORD_BYTES.saturating_sub(self.keyword.len());
                self.keyword.extend(bytes.iter().take(room).map(u8::to_ascii_uppercase));
            }
            Role::User => extend_user(&mut self.user, bytes),
            Role::Password | Role::UserOrPassword => self.password.extend(key, bytes),
            _ => {}
        }
    }

    fn end_argument(&mut self) {
        let is_on_line = self.strings_left == 0;
        self.strings_left = self.strings_left.saturating_sub(1);
        self.role = match (self.role, &std::mem::take(&mut self.keyword)[..]) {
            (Role::Verb, b"AUTH") if is_on_line => Role::UserOrPassword,
            (Role::Verb, b"AUTH") if self.strings_left == 1 => Role::Password,
            (Role::Verb, b"AUTH") if self.strings_left == 2 => Role::User,
            (Role::Verb, b"HELLO") | (Role::HelloOption, b"SETNAME") => Role::Skipped,
            (Role::Skipped, _) => Role::HelloOption,
            (Role::HelloOption, b"AUTH") => Role::User,
            (Role::User, _) => Role::Password,
            (Role::UserOrPassword, _) => Role::MaybePassword,
            (Role::Password | Role::End, _) => Role::End,
            _ => Role::Ignored,
        };
    }

    fn end_request(&mut self) -> Option<Request> {
        let Self { role, user, password, .. } = std::mem::take(self);
        match role {
            // An empty line gets no reply.
            Role::Verb => None,
            Role::End | Role::MaybePassword => {
                Some(Request(Credentials { user: user.into(), password: password.digest() }))
            }
            _ => Some(Request::default()),
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.lines.heap_bytes() + self.keyword.len() + self.user.len()
    }
}
