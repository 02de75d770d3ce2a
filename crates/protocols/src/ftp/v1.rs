//! The reader's state in version 1 of the saved flows. This shape never changes.

use serde::Deserialize;

use super::{Control, GRAMMAR, Sent};
use crate::commands::Commands;
use crate::credentials::Credentials;
use crate::lines::Lines;
use crate::replies::Replies;
use crate::waiting::Waiting;

#[derive(Deserialize)]
pub(crate) struct Ftp {
    commands: Lines,
    lost: bool,
    user: Box<[u8]>,
    waiting: Waiting<Box<[u8]>>,
    replies: Replies,
}

impl From<Ftp> for super::Ftp {
    fn from(Ftp { commands, lost, user, waiting, replies }: Ftp) -> Self {
        let commands = Commands::resume(commands.unfinished(), GRAMMAR);
        let waiting = waiting.map(|user| Sent::PassV2(Credentials::of_user(user)));
        Self::Cleartext(Control { commands, lost, user, waiting, replies })
    }
}
