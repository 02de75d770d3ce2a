//! Logins over the mail protocols.

mod imap;
mod imap_commands;
mod literal;
mod pop3;
mod smtp;
pub(crate) mod v1;

pub(crate) use imap::Imap;
pub(crate) use pop3::Pop3;
pub(crate) use smtp::Smtp;

use crate::lines::contains;

/// How much of a reply's text is read.
pub(crate) const USEFUL_TEXT_BYTES: usize = 96;

/// The response codes (RFC 2449, 3206 and 5530) and words by which a refusal says that the server
/// is at fault, or that it judged no credentials.
const NO_VERDICT: &[&str] = &[
    "[sys/",
    "[in-use",
    "[login-delay",
    "[unavailable",
    "[serverbug",
    "[privacyrequired",
    "[inuse",
    "[limit",
    "[corruption",
    "[overquota",
    "[expired",
    "temporar",
    "internal error",
    "mechanism",
    "plaintext authentication",
    "invalid base64",
    "no username",
    "unknown command",
];

/// Whether a reply of POP3 or IMAP says by itself that it is a verdict on a login.
fn is_verdict(is_ok: bool, text: &[u8]) -> bool {
    let says = |words: &[&str]| words.iter().any(|words| contains(text, words));
    match is_ok {
        true => says(&["logged in", "login", "authenticat", "[capability", "maildrop", "mailbox"]),
        false => {
            says(&["[auth", "authentication fail", "login fail", "password"])
                && blames_credentials(text)
        }
    }
}

fn blames_credentials(refusal: &[u8]) -> bool {
    !NO_VERDICT.iter().any(|words| contains(refusal, words))
}
