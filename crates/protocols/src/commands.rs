//! The commands of FTP, SMTP and POP3: a verb and an argument on a line.
//!
//! It accepts what the most lenient servers do: blanks before the verb, any white space after it,
//! and any number of carriage returns at the end.

use serde::{Deserialize, Serialize};

use crate::PasswordKey;
use crate::credentials::{Password, extend_user};
use crate::lines::{is_blank, next_piece, take_until};
use crate::sasl::Sasl;

/// Only the dot that ends a message is shorter.
const MIN_VERB_BYTES: usize = 3;
const MAX_VERB_BYTES: usize = 8;
/// Telnet's commands, which FTP servers take out.
pub(crate) const FIRST_TELNET_COMMAND: u8 = 240;

pub(crate) struct Grammar {
    /// In upper case, each with what to make of its argument.
    pub verbs: &'static [(&'static str, Kind)],
    /// The [`word`] of each.
    pub words: &'static [u64],
}

impl Grammar {
    /// A line can be two bytes long, so this takes no branch for each verb.
    #[inline(always)]
    fn find(&self, verb: Verb) -> Option<usize> {
        let matches =
            self.words.iter().zip(0u8..).map(|(&word, at)| u8::from(word == verb.word) * at);
        let at = usize::from(matches.fold(0, u8::max));
        ((*self.words.get(at)?, self.verbs.get(at)?.0.len()) == (verb.word, verb.len)).then_some(at)
    }
}

/// As much of one as has come. It is saved as its bytes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<u8>", into = "Vec<u8>")]
struct Verb {
    word: u64,
    len: usize,
}

impl Verb {
    #[inline(always)]
    fn push(&mut self, byte: u8) {
        *self =
            Self { word: self.word << 8 | u64::from(byte.to_ascii_uppercase()), len: self.len + 1 };
    }
}

impl From<Vec<u8>> for Verb {
    fn from(bytes: Vec<u8>) -> Self {
        Self { word: word(&bytes), len: bytes.len().min(MAX_VERB_BYTES) }
    }
}

impl From<Verb> for Vec<u8> {
    fn from(Verb { word, len }: Verb) -> Self {
        word.to_be_bytes()[MAX_VERB_BYTES - len..].into()
    }
}

/// A verb as a number.
pub(crate) const fn word(mut verb: &[u8]) -> u64 {
    let mut word = 0;
    while let [byte, rest @ ..] = verb {
        (word, verb) = (word << 8 | *byte as u64, rest);
    }
    word
}

/// Lists verbs, each perhaps with its [`Kind`].
macro_rules! grammar {
    ($($verb:literal $(: $kind:ident)?),*) => {{
        use crate::commands::{Grammar, Kind, word};
        &Grammar {
            verbs: &[$(($verb, [$(Kind::$kind,)? Kind::Other][0])),*],
            words: &[$(word($verb.as_bytes())),*],
        }
    }};
}
pub(crate) use grammar;

#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Other,
    Text,
    FirstWord,
    Password,
    Sasl,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum Argument {
    #[default]
    None,
    Unread,
    Text(Vec<u8>),
    /// With whether it has ended.
    FirstWord(Vec<u8>, bool),
    Password(Password),
    Sasl(Box<Sasl>),
}

pub(crate) struct Command {
    /// As in the grammar, or empty.
    pub verb: &'static str,
    pub argument: Argument,
    pub shape: Shape,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Shape {
    #[default]
    Empty,
    Plain,
    /// It has blanks that a strict server does not pass over.
    Spaced,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Commands {
    place: Place,
    shape: Shape,
    /// Carriage returns that are no part of the line, if it ends after them.
    returns: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Place {
    Verb(Verb),
    /// After the verb with this index in the grammar.
    Argument {
        verb: u8,
        is_start: bool,
        argument: Argument,
    },
    Unknown,
}

impl Default for Place {
    fn default() -> Self {
        Self::Verb(Verb::default())
    }
}

impl Commands {
    /// Takes bytes up to the end of a line, and returns its command if it has ended. They also go
    /// to `sasl`, since the line may turn out to be a response.
    pub fn next(
        &mut self,
        bytes: &mut &[u8],
        grammar: &Grammar,
        key: PasswordKey,
        sasl: Option<&mut Sasl>,
    ) -> Option<Command> {
        let (piece, ends_line) = next_piece(bytes);
        sasl.into_iter().for_each(|sasl| sasl.read(piece, key));
        // Such lines would cost most for their bytes.
        if ends_line & (self.shape == Shape::Empty) & (piece.len() < MIN_VERB_BYTES) {
            let [first, last] = [piece.first(), piece.last()].map(|it| *it.unwrap_or(&b'\r'));
            if (first != b'.') & (last != b'.') {
                let shape = if [first, last] == [b'\r'; 2] { Shape::Empty } else { Shape::Plain };
                self.returns = 0;
                return Some(Command { verb: "", argument: Argument::None, shape });
            }
        }
        let returns = piece.iter().rev().take_while(|&&byte| byte == b'\r').count();
        let mut text = &piece[..piece.len() - returns];
        while !text.is_empty() {
            let (part, has_return) = take_until(b'\r', &mut text);
            if !part.is_empty() {
                (0..std::mem::take(&mut self.returns)).for_each(|_| self.read(b"\r", grammar, key));
                self.read(part, grammar, key);
            }
            self.returns = self.returns.saturating_add(has_return.into());
        }
        self.returns = self.returns.saturating_add(returns.try_into().unwrap_or(u8::MAX));
        if !ends_line {
            self.forget_unknown_verb(grammar);
            return None;
        }
        if let Place::Argument { is_start: true, .. } = self.place {
            self.shape = Shape::Spaced;
        }
        self.end_verb(grammar);
        let Self { place, shape, .. } = std::mem::take(self);
        Some(match place {
            Place::Argument { verb, argument, .. } => Command {
                verb: grammar.verbs.get(usize::from(verb)).map_or("", |known| known.0),
                argument,
                shape,
            },
            _ => Command { verb: "", argument: Argument::None, shape },
        })
    }

    fn read(&mut self, mut bytes: &[u8], grammar: &Grammar, key: PasswordKey) {
        if self.shape == Shape::Empty {
            self.shape = Shape::Plain;
        }
        while let Place::Verb(verb) = &mut self.place {
            while let [byte @ b'!'..FIRST_TELNET_COMMAND, rest @ ..] = bytes
                && verb.len < MAX_VERB_BYTES
            {
                verb.push(*byte);
                bytes = rest;
            }
            match bytes.split_off_first() {
                None => return,
                Some(FIRST_TELNET_COMMAND..) => self.shape = Shape::Spaced,
                Some(&byte) if is_blank(byte) && verb.len == 0 => self.shape = Shape::Spaced,
                Some(&byte) if is_blank(byte) => self.end_verb(grammar),
                Some(_) if verb.len == MAX_VERB_BYTES => self.place = Place::Unknown,
                Some(&byte) => verb.push(byte),
            }
        }
        let Place::Argument { is_start, argument, .. } = &mut self.place else { return };
        let Some(&first) = bytes.first() else { return };
        if std::mem::take(is_start) && is_blank(first) {
            self.shape = Shape::Spaced;
        }
        argument.read(bytes, key);
    }

    fn end_verb(&mut self, grammar: &Grammar) {
        let Place::Verb(verb) = &self.place else { return };
        self.place = grammar.find(*verb).map_or(Place::Unknown, |index| Place::Argument {
            verb: index as u8,
            is_start: true,
            argument: Argument::new(grammar.verbs[index].1),
        });
    }

    /// A line that is no command may be a password, so its start is not held.
    fn forget_unknown_verb(&mut self, grammar: &Grammar) {
        if let Place::Verb(verb) = self.place
            && let start = Vec::from(verb)
            && !grammar.verbs.iter().any(|known| known.0.as_bytes().starts_with(&start))
        {
            self.place = Place::Unknown;
        }
    }

    /// Goes on from the start of a line, of which any password has been lost.
    pub fn resume(start: &[u8], grammar: &Grammar) -> Self {
        let mut commands = Self::default();
        commands.next(&mut { start }, grammar, PasswordKey::default(), None);
        match &mut commands.place {
            Place::Argument { argument: Argument::Password(password), .. } => {
                *password = Password::unknown()
            }
            Place::Argument { argument: Argument::Sasl(sasl), .. } => sasl.lose_password(),
            _ => {}
        }
        commands
    }

    /// Whether the unfinished line has one of these verbs.
    pub fn is_in(&self, grammar: &Grammar, verbs: &[&str]) -> bool {
        let Place::Argument { verb, .. } = self.place else { return false };
        grammar.verbs.get(usize::from(verb)).is_some_and(|known| verbs.contains(&known.0))
    }

    pub fn heap_bytes(&self) -> usize {
        match &self.place {
            Place::Argument { argument: Argument::Sasl(sasl), .. } => sasl.boxed_bytes(),
            Place::Argument { argument, .. } => argument.text().len(),
            Place::Verb(_) | Place::Unknown => 0,
        }
    }
}

impl Argument {
    fn new(kind: Kind) -> Self {
        match kind {
            Kind::Other => Self::None,
            Kind::Text => Self::Text(Vec::new()),
            Kind::FirstWord => Self::FirstWord(Vec::new(), false),
            Kind::Password => Self::Password(Password::default()),
            Kind::Sasl => Self::Sasl(Box::default()),
        }
    }

    fn read(&mut self, bytes: &[u8], key: PasswordKey) {
        match self {
            Self::None if !bytes.iter().all(|&byte| is_blank(byte)) => *self = Self::Unread,
            Self::None | Self::Unread => {}
            Self::Text(text) => extend_user(text, bytes),
            Self::FirstWord(word, has_ended) => {
                for &byte in bytes {
                    *has_ended |= is_blank(byte) && !word.is_empty();
                    extend_user(word, (!*has_ended && !is_blank(byte)).then_some(byte).as_slice());
                }
            }
            Self::Password(password) => password.extend(key, bytes),
            Self::Sasl(sasl) => sasl.read(bytes, key),
        }
    }

    pub fn text(&self) -> &[u8] {
        if let Self::Text(text) | Self::FirstWord(text, _) = self { text } else { &[] }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_verb_is_found_only_by_its_own_bytes() {
        const GRAMMAR: &super::Grammar = grammar!("A", "BC", "STARTTLS");
        let verbs = ["A", "BC", "STARTTLS", "", "B", "\0A", "\0BC", "BC\0"];
        let found = verbs.map(|verb| GRAMMAR.find(Vec::from(verb).into()));
        assert_eq!(found, [Some(0), Some(1), Some(2), None, None, None, None, None]);
    }
}
