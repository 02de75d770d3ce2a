//! The client's side of one SASL exchange.

use serde::{Deserialize, Serialize};

use crate::base64::UserField;
use crate::lines::{after, split_word};

/// The mechanisms whose first response names the user, by the start of their names.
const MECHANISMS: &[(&str, UserField)] = &[
    ("PLAIN", UserField { after: b"\0", until: Some(0) }),
    ("LOGIN", UserField { after: b"", until: None }),
    ("CRAM-", UserField { after: b"", until: Some(b' ') }),
    ("DIGEST-", UserField { after: b"username=\"", until: Some(b'"') }),
    ("SCRAM-", UserField { after: b",n=", until: Some(b',') }),
    ("XOAUTH2", UserField { after: b"user=", until: Some(1) }),
    ("OAUTHBEARER", UserField { after: b",a=", until: Some(b',') }),
];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sasl {
    /// An index into [`MECHANISMS`], or past its end.
    mechanism: u8,
    /// Present once the client has sent credentials, unless it has cancelled.
    user: Option<Box<[u8]>>,
    responses: u8,
}

impl Sasl {
    /// Starts from a command's arguments: a mechanism, and perhaps a first response.
    pub fn start(arguments: &[u8]) -> Self {
        let (name, response) = split_word(arguments);
        let mut sasl = Self::named(name);
        if !response.is_empty() {
            sasl.respond(response);
        }
        sasl
    }

    fn named(name: &[u8]) -> Self {
        let others = MECHANISMS.iter().take_while(|(known, _)| after(name, known).is_none());
        Self { mechanism: others.count() as u8, user: None, responses: 0 }
    }

    /// How much of `line` is needed, when it ends in the `arguments` of [`Sasl::start`].
    pub fn useful_of_command(line: &[u8], arguments: &[u8]) -> usize {
        let (name, response) = split_word(arguments);
        line.len() - response.len() + Self::named(name).useful_of_response(response)
    }

    pub fn useful_of_response(&self, response: &[u8]) -> usize {
        // One byte tells credentials from a cancellation.
        self.user_field().map_or(1, |field| field.extent(response).unwrap_or(response.len()))
    }

    /// Where the next response names the user, if it does.
    fn user_field(&self) -> Option<UserField> {
        let (_, field) = MECHANISMS.get(usize::from(self.mechanism))?;
        (self.responses == 0).then_some(*field)
    }

    pub fn respond(&mut self, response: &[u8]) {
        if response.starts_with(b"*") {
            (self.user, self.responses) = (None, u8::MAX);
        } else if self.responses == 0 {
            self.user = Some(self.user_field().map_or_else(Box::default, |at| at.read(response)));
        }
        self.responses = self.responses.saturating_add(1);
    }

    /// Whether the client's next line must be a response. After that, it may be a command.
    pub fn wants_more(&self) -> bool {
        let has_password_apart =
            matches!(MECHANISMS.get(usize::from(self.mechanism)), Some(("LOGIN", _)));
        self.responses < 1 + u8::from(has_password_apart)
    }

    /// The user, possibly empty, if there are credentials to judge.
    pub fn user(&self) -> Option<&[u8]> {
        self.user.as_deref()
    }

    pub fn heap_bytes(&self) -> usize {
        self.user().map_or(0, <[u8]>::len)
    }
}
