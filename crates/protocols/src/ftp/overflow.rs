//! Commands for which version 5 of the saved flows had no room. Their replies say what they were.

use seine_model::Digest;
use serde::{Deserialize, Serialize};

use super::Sent;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Overflow {
    commands: u32,
    /// The name in each USER, which is empty if they differ.
    user: Option<Box<[u8]>>,
    is_password_next: bool,
}

impl Overflow {
    /// The oldest command, as far as the code of its reply shows it.
    pub fn take(&mut self, code: u64) -> Option<Sent> {
        self.commands = self.commands.saturating_sub(1);
        let was_asked = std::mem::replace(&mut self.is_password_next, code == 331);
        match code {
            331 => Some(Sent::User(self.user.clone().unwrap_or_default())),
            _ => was_asked.then_some(Sent::Pass(Digest::UNKNOWN)),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.commands == 0
    }

    pub fn heap_bytes(&self) -> usize {
        self.user.as_ref().map_or(0, |user| user.len())
    }
}
