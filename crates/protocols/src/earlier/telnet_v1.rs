//! The reader's state in version 1 of the saved flows. This shape never changes.

use serde::Deserialize;

use super::{Options, Phase};
use crate::credentials::Password;

#[derive(Deserialize)]
pub(crate) struct Telnet {
    options: [Options; 2],
    recent: [u8; 24],
    phase: Phase,
    user: Vec<u8>,
    after_return: bool,
}

impl From<Telnet> for super::Telnet {
    fn from(Telnet { options, recent, phase, user, after_return }: Telnet) -> Self {
        Self {
            options,
            recent,
            phase,
            user,
            after_return,
            password: Password::unknown(),
            client: super::Client::Heard,
        }
    }
}
