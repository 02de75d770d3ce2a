//! The client's side of one SASL exchange, from the mechanism's name on.

use serde::{Deserialize, Serialize};

use crate::PasswordKey;
use crate::base64::Decoder;
use crate::credentials::{Credentials, Password, extend_user};
use crate::lines::{is_blank, run_of};
use crate::ntlm::Ntlm;

/// RFC 4422 allows no longer name.
const MAX_NAME_BYTES: usize = 20;
/// No mechanism takes more. Further lines would each hold a copy of the credentials for nothing.
const MAX_RESPONSES: u8 = 4;

/// Where a mechanism has its credentials.
#[derive(Clone, Copy)]
enum Layout {
    /// The first response has the user between these, and perhaps the secret after them.
    Inline {
        after: &'static [u8],
        until: u8,
        shows_secret: bool,
    },
    /// One response for the user, and one for the password.
    Apart,
    Ntlm,
    Opaque,
}

const fn inline(after: &'static [u8], until: u8, shows_secret: bool) -> Layout {
    Layout::Inline { after, until, shows_secret }
}

/// A name that ends with a hyphen stands for its family. Saved flows hold the order.
const MECHANISMS: &[(&str, Layout)] = &[
    ("PLAIN", inline(b"\0", 0, true)),
    ("LOGIN", Layout::Apart),
    ("CRAM-", inline(b"", b' ', false)),
    ("DIGEST-", inline(b"username=\"", b'"', false)),
    ("SCRAM-", inline(b",n=", b',', false)),
    ("XOAUTH2", inline(b"user=", 1, true)),
    ("OAUTHBEARER", inline(b",a=", b',', true)),
    ("GSSAPI", Layout::Opaque),
    ("GSS-SPNEGO", Layout::Opaque),
    ("EXTERNAL", Layout::Opaque),
    ("NTLM", Layout::Ntlm),
];

/// An index into [`MECHANISMS`], or past its end.
fn mechanism(name: &[u8]) -> u8 {
    let is_named = |known: &str| {
        let len = if known.ends_with('-') { known.len().min(name.len()) } else { name.len() };
        name[..len].eq_ignore_ascii_case(known.as_bytes())
    };
    let first = name.first().map(u8::to_ascii_uppercase);
    let is_other = |known: &str| known.bytes().next() != first || !is_named(known);
    MECHANISMS.iter().take_while(|(known, _)| is_other(known)).count() as u8
}

pub(crate) fn is_mechanism(name: &[u8]) -> bool {
    usize::from(mechanism(name)) < MECHANISMS.len()
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sasl {
    /// The mechanism's name, until that ends.
    name: Vec<u8>,
    mechanism: Option<u8>,
    /// The lines and responses that have ended. The command's line may hold no response.
    lines: u8,
    responses: u8,
    is_in_response: bool,
    is_cancelled: bool,
    decoder: Decoder,
    field: Field,
    user: Vec<u8>,
    password: Password,
    ntlm: Option<Box<Ntlm>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Field {
    /// With how much has come of what the user comes after.
    Before(u8),
    User,
    Password,
    /// With whether the password came.
    Past(bool),
}

impl Default for Field {
    fn default() -> Self {
        Self::Before(0)
    }
}

impl Sasl {
    /// Goes on after this many responses, of which only the user is known.
    pub fn resume(mechanism: u8, user: Option<&[u8]>, responses: u8) -> Self {
        let mut sasl = Self { mechanism: Some(mechanism), lines: 1, responses, ..Self::default() };
        if responses > 0 {
            (sasl.is_cancelled, sasl.user) = (user.is_none(), user.unwrap_or_default().into());
            sasl.field = if sasl.wants_more() { Field::Password } else { Field::Past(false) };
        }
        sasl
    }

    /// Says that part of a password may have passed unread.
    pub fn lose_password(&mut self) {
        self.password = Password::unknown();
    }

    fn layout(&self) -> Option<Layout> {
        MECHANISMS.get(usize::from(self.mechanism?)).map(|known| known.1)
    }

    /// Reads part of a line.
    pub fn read(&mut self, mut bytes: &[u8], key: PasswordKey) {
        if self.responses >= MAX_RESPONSES {
            return;
        }
        while self.mechanism.is_none() {
            let len = run_of(bytes, |byte| !is_blank(byte));
            let part = &bytes[..len.min((MAX_NAME_BYTES + 1).saturating_sub(self.name.len()))];
            let Some(rest) = bytes.get(len + 1..) else { return self.name.extend(part) };
            if self.name.is_empty() && len > 0 {
                self.mechanism = Some(mechanism(part));
            } else {
                self.name.extend(part);
                self.end_name();
            }
            bytes = &rest[run_of(rest, is_blank)..];
        }
        for &byte in bytes.iter().filter(|&&byte| !is_blank(byte)) {
            self.is_cancelled |= !std::mem::replace(&mut self.is_in_response, true) && byte == b'*';
            self.decoder.push(byte).into_iter().for_each(|byte| self.decoded(byte, key));
        }
    }

    fn end_name(&mut self) {
        if !self.name.is_empty() {
            self.mechanism = Some(mechanism(&std::mem::take(&mut self.name)));
        }
    }

    fn decoded(&mut self, byte: u8, key: PasswordKey) {
        match (self.layout(), self.field) {
            (Some(Layout::Ntlm), _) => self.ntlm.get_or_insert_default().read(&[byte]),
            (_, Field::Password) => self.password.extend(key, &[byte]),
            (_, Field::Past(_)) | (None | Some(Layout::Opaque), _) => {}
            (Some(Layout::Inline { after, .. }), Field::Before(matched))
                if usize::from(matched) < after.len() =>
            {
                let fits = byte == after[usize::from(matched)];
                self.field =
                    Field::Before(if fits { matched + 1 } else { (byte == after[0]).into() });
            }
            (Some(Layout::Inline { until, shows_secret, .. }), _) if byte == until => {
                self.field = if shows_secret { Field::Password } else { Field::Past(false) };
            }
            _ => {
                self.field = Field::User;
                extend_user(&mut self.user, &[byte]);
            }
        }
    }

    pub fn end_line(&mut self) {
        self.end_name();
        let was_response = std::mem::take(&mut self.is_in_response) || self.lines > 0;
        (self.lines, self.decoder) = (self.lines.saturating_add(1), Decoder::default());
        if was_response {
            self.responses = self.responses.saturating_add(1);
            self.field = match (self.layout(), self.field) {
                (_, Field::Password | Field::Past(true)) => Field::Past(true),
                (Some(Layout::Apart), _) if self.responses == 1 => Field::Password,
                _ => Field::Past(false),
            };
        }
    }

    pub fn has_mechanism(&self) -> bool {
        self.mechanism.is_some()
    }

    /// Whether the client's next line must be a response. After that, it may be a command.
    pub fn wants_more(&self) -> bool {
        let needed = if let Some(Layout::Apart | Layout::Ntlm) = self.layout() { 2 } else { 1 };
        self.responses < needed && !self.is_cancelled
    }

    /// What the server would judge if it refused or accepted the latest line.
    pub fn credentials(&self) -> Option<Credentials> {
        match self.layout() {
            _ if !(1..=MAX_RESPONSES).contains(&self.responses) || self.is_cancelled => None,
            // Until the server has asked for more, it may not know this mechanism either.
            None if self.lines < 2 => None,
            Some(Layout::Ntlm) => self.ntlm.as_ref()?.user().map(Credentials::of_user),
            _ if matches!(self.field, Field::Past(true)) => {
                Some(Credentials { user: self.user[..].into(), password: self.password.digest() })
            }
            _ => Some(Credentials::of_user(&self.user[..])),
        }
    }

    /// The memory that it takes in a box.
    pub fn boxed_bytes(&self) -> usize {
        let ntlm = self.ntlm.as_ref().map_or(0, |ntlm| size_of::<Ntlm>() + ntlm.heap_bytes());
        size_of::<Self>() + self.name.len() + self.user.len() + ntlm
    }
}
