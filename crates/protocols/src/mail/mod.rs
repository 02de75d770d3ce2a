//! Logins over the mail protocols, which share SASL.

mod imap;
mod literal;
mod pop3;
mod sasl;
mod smtp;

pub(crate) use imap::Imap;
pub(crate) use pop3::Pop3;
pub(crate) use smtp::Smtp;
