//! The value of an Authorization header, read as it passes.

use serde::{Deserialize, Serialize};

use crate::base64::Decoder;
use crate::credentials::{Credentials, Password, extend_user};
use crate::digest::parameter;
use crate::lines::is_one_of;
use crate::ntlm::Ntlm;
use crate::protocol::{MAX_USER_BYTES, cut_user};
use crate::{FILLER, PasswordKey};

const MAX_SCHEME_BYTES: usize = "Negotiate".len();
/// A user that comes later among Digest's parameters is not named, but the try counts.
const MAX_DIGEST_BYTES: usize = 2048;
/// How the first token of GSS-API starts in Base64. It holds no password, and with a ticket can be too long to keep.
const FIRST_TOKEN: u8 = b'Y';

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Authorization {
    Scheme(Vec<u8>),
    /// Before any of the credentials.
    BasicEmpty,
    Basic {
        decoder: Decoder,
        user: Vec<u8>,
        password: Option<Password>,
    },
    Digest(Vec<u8>),
    /// Negotiate too, which wraps it.
    Ntlm(Decoder, Ntlm),
    /// A token, whose refusal says that it has expired more often than that it was guessed.
    Other,
    /// Before any of Negotiate's token.
    NegotiateEmpty,
}

impl Default for Authorization {
    fn default() -> Self {
        Self::Scheme(Vec::new())
    }
}

impl Authorization {
    fn ntlm() -> Self {
        Self::Ntlm(Decoder::default(), Ntlm::default())
    }

    pub fn push(&mut self, byte: u8, key: PasswordKey) {
        let is_blank = byte.is_ascii_whitespace();
        match self {
            // BusyBox ignores carriage returns, and needs no blank after "Basic".
            Self::Scheme(_) if byte == b'\r' => {}
            Self::Scheme(scheme) if is_one_of(scheme, "Basic") => {
                *self = Self::BasicEmpty;
                self.push(byte, key);
            }
            Self::Scheme(scheme) if is_blank => {
                *self = match &scheme[..] {
                    [] => return,
                    scheme if is_one_of(scheme, "Digest") => Self::Digest(Vec::new()),
                    scheme if is_one_of(scheme, "NTLM") => Self::ntlm(),
                    scheme if is_one_of(scheme, "Negotiate") => Self::NegotiateEmpty,
                    _ => Self::Other,
                };
            }
            Self::Scheme(scheme) if scheme.len() < MAX_SCHEME_BYTES => scheme.push(byte),
            Self::Scheme(_) => *self = Self::Other,
            Self::NegotiateEmpty if !is_blank => {
                *self = if byte == FIRST_TOKEN { Self::Other } else { Self::ntlm() };
                self.push(byte, key);
            }
            Self::Digest(_) | Self::Ntlm(..) if byte == FILLER => self.break_off(),
            Self::BasicEmpty if !is_blank => {
                *self =
                    Self::Basic { decoder: Decoder::default(), user: Vec::new(), password: None };
                self.push(byte, key);
            }
            // Filler stands for some of the password, and ends the user.
            Self::Basic { password, .. }
                if byte == FILLER || password.is_some() && !byte.is_ascii() =>
            {
                *password = Some(Password::unknown())
            }
            Self::Basic { decoder, user, password } => match (decoder.push(byte), &mut *password) {
                (None, _) => {}
                (Some(byte), Some(password)) => password.extend(key, &[byte]),
                (Some(b':'), None) => *password = Some(Password::default()),
                (Some(byte), None) => extend_user(user, &[byte]),
            },
            Self::Digest(text) => {
                let is_padding = is_blank && text.last().is_none_or(u8::is_ascii_whitespace);
                text.extend((!is_padding && text.len() < MAX_DIGEST_BYTES).then_some(byte));
            }
            Self::Ntlm(decoder, ntlm) => ntlm.read(decoder.push(byte).as_slice()),
            Self::BasicEmpty | Self::NegotiateEmpty | Self::Other => {}
        }
    }

    pub fn awaits_user(&self) -> bool {
        match self {
            Self::Basic { user, password, .. } => password.is_none() && user.len() < MAX_USER_BYTES,
            Self::Digest(text) => {
                // It has ended if one more byte would add nothing to it.
                let [user, longer] =
                    [&b""[..], b"x"].map(|it| parameter(&[text, it].concat(), "username"));
                text.len() < MAX_DIGEST_BYTES && (user.is_none() || user != longer)
            }
            Self::Ntlm(_, ntlm) => ntlm.user().is_none() || ntlm.awaits_user(),
            Self::Scheme(_) | Self::BasicEmpty | Self::NegotiateEmpty => true,
            Self::Other => false,
        }
    }

    /// The rest cannot be read, though a lenient server may find credentials in it.
    pub fn break_off(&mut self) {
        let user = match std::mem::take(self) {
            Self::Basic { user, .. } => user,
            Self::Digest(text) => parameter(&text, "username").unwrap_or_default(),
            Self::Ntlm(_, ntlm) => ntlm.user().unwrap_or_default(),
            Self::Scheme(_) | Self::BasicEmpty | Self::NegotiateEmpty => Vec::new(),
            Self::Other => return,
        };
        *self = Self::Basic {
            decoder: Decoder::default(),
            user: cut_user(&user).into(),
            password: Some(Password::unknown()),
        };
    }

    /// What the server is asked to judge, if anything.
    pub fn finish(self) -> Option<Credentials> {
        match self {
            Self::Basic { user, password, .. } => Some(Credentials {
                user: user.into(),
                password: password.unwrap_or(Password::unknown()).digest(),
            }),
            Self::Digest(text) => {
                // Some clients announce their user with an empty response, to be sent a nonce.
                let has_response =
                    parameter(&text, "response").is_some_and(|hash| !hash.is_empty());
                let user = parameter(&text, "username").unwrap_or_default();
                (has_response || text.len() >= MAX_DIGEST_BYTES)
                    .then(|| Credentials::of_user(cut_user(&user)))
            }
            // The first leg of NTLM is always refused, and so is an anonymous last one.
            Self::Ntlm(_, ntlm) => {
                ntlm.user().filter(|user| !user.is_empty()).map(Credentials::of_user)
            }
            Self::Scheme(_) | Self::BasicEmpty | Self::NegotiateEmpty | Self::Other => None,
        }
    }

    pub fn heap_bytes(&self) -> usize {
        match self {
            Self::Scheme(held) | Self::Digest(held) | Self::Basic { user: held, .. } => held.len(),
            Self::Ntlm(_, ntlm) => ntlm.heap_bytes(),
            Self::BasicEmpty | Self::NegotiateEmpty | Self::Other => 0,
        }
    }
}
