//! Logins over the mail protocols.

mod imap;
mod imap_commands;
mod literal;
mod pop3;
mod smtp;
mod thinning;
#[path = "../earlier/mail_v1.rs"]
pub(crate) mod v1;

pub(crate) use imap::Imap;
pub(crate) use pop3::Pop3;
pub(crate) use smtp::Smtp;

use crate::credentials::Credentials;
use crate::lines::{Phrase, contains, says_any};
use crate::refusals::is_turned_away;

/// How much of a reply's text is read.
pub(crate) const USEFUL_TEXT_BYTES: usize = 96;

/// The response codes (RFC 2449, 3206 and 5530) and words by which a refusal says that the server
/// is at fault, or that it judged no credentials.
const NO_VERDICT: &[Phrase] = &Phrase::all([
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
    "invalid base64",
    "no username",
    "unknown command",
]);

const FAILED_LOGIN: &[Phrase] = &Phrase::all(["[auth", "authentication fail", "login fail"]);
/// Servers also speak of logins and mailboxes in their replies to CAPABILITY and USER.
const LOGIN: &[Phrase] = &Phrase::all([
    "[capability",
    "logged in",
    "logged on",
    "login ok",
    "login complete",
    "login success",
    "authenticated",
    "authenticate complete",
    "authentication complete",
    "authentication success",
    "maildrop has",
    "maildrop locked",
    "maildrop ready",
    "mailbox has",
    "mailbox locked",
    "mailbox open",
]);

/// Whether a reply of POP3 or IMAP says by itself that it is a verdict on a login.
fn is_verdict(is_ok: bool, text: &[u8]) -> bool {
    match is_ok {
        true => says_any(text, LOGIN),
        false => {
            (says_any(text, FAILED_LOGIN) || contains(text, "password"))
                && blames_credentials(text, None)
        }
    }
}

fn blames_credentials(refusal: &[u8], tried: Option<&Credentials>) -> bool {
    !says_any(refusal, NO_VERDICT)
        && !is_turned_away(refusal, tried.map_or(&[], |tried| &tried.user))
}
