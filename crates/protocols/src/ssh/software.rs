//! What a banner says about the habits of the program that sent it.
//!
//! Guessing tools forge their banners, so a habit only ever decides between two readings that
//! the sizes both allow.

use serde::{Deserialize, Serialize};

use crate::lines::after;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Software {
    #[default]
    Other,
    /// Pads whatever holds a password to a multiple of 64 bytes.
    OpenSsh,
    /// Does not ask for the methods.
    Paramiko,
    /// Pads whatever holds a password to 256 bytes.
    Putty,
    /// Sends IGNORE before each message of a login, and its password if it gets no prompt.
    AsyncSsh,
    /// Under curl, asks for a prompt after a refused password.
    Libssh2,
    /// Asks for the methods again before each try.
    Medusa,
    Dropbear,
    Jsch,
}

/// What one side's handshake says about it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Peer {
    pub software: Software,
    pub prefers_chacha: bool,
}

const NAMES: &[(&str, Software)] = &[
    ("OpenSSH", Software::OpenSsh),
    ("paramiko", Software::Paramiko),
    ("PuTTY", Software::Putty),
    ("WinSCP", Software::Putty),
    ("FileZilla", Software::Putty),
    ("AsyncSSH", Software::AsyncSsh),
    ("libssh2", Software::Libssh2),
    ("MEDUSA", Software::Medusa),
    ("dropbear", Software::Dropbear),
    ("JSCH", Software::Jsch),
];

impl Software {
    pub fn of_banner(banner: &[u8]) -> Self {
        let name = banner.splitn(3, |&byte| byte == b'-').nth(2).unwrap_or_default();
        let known = NAMES.iter().find(|(start, _)| after(name, start).is_some());
        known.map_or(Self::Other, |&(_, software)| software)
    }

    /// Whether, left to its defaults, it asks for the methods, then offers its keys, then asks
    /// for a prompt, and only then sends a password.
    pub fn keeps_usual_order(self) -> bool {
        !matches!(self, Self::Other | Self::Paramiko | Self::Libssh2 | Self::Medusa)
    }
}
