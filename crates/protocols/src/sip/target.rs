//! The user or number that a SIP transaction is about, and what a response says of it.

use serde::{Deserialize, Serialize};

use crate::Service;
use crate::lines::{after, is_one_of};
use crate::protocol::{Emit, Finding, cut_user};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Target {
    user: Box<[u8]>,
    /// Whether the method is one whose response says if the user exists.
    is_asked_for: bool,
    /// Only a datagram needs it, and that is read at once.
    #[serde(skip)]
    is_registered: bool,
}

impl Target {
    pub fn set_method(&mut self, method: &[u8]) {
        self.is_asked_for = is_one_of(method, "REGISTER INVITE OPTIONS");
        self.is_registered = is_one_of(method, "REGISTER");
    }

    /// The user, if that is who sent the request.
    pub fn sender(&self) -> Option<&[u8]> {
        self.is_registered.then_some(&self.user)
    }

    /// Takes the value of `To`, which a response repeats.
    pub fn set_address(&mut self, value: &[u8]) {
        let address = value.rsplit(|&byte| byte == b'<').next().unwrap_or_default();
        let before = |text: &[u8], ends: &[u8]| text.iter().position(|byte| ends.contains(byte));
        let user =
            match (after(address, "sip:").or(after(address, "sips:")), after(address, "tel:")) {
                (Some(rest), _) => &rest[..before(rest, b"@").unwrap_or(0)],
                (_, Some(rest)) => &rest[..before(rest, b">;").unwrap_or(rest.len())],
                _ => &[],
            };
        self.user = cut_user(user).into();
    }

    pub fn judge(&self, status: u16, takes_answer: bool, emit: Emit) {
        let accepted = |doubtful| Finding::user_accepted(Service::Sip, &self.user, doubtful);
        let refused = |doubtful| Finding::user_refused(Service::Sip, &self.user, doubtful);
        match status {
            _ if !self.is_asked_for || self.user.is_empty() => {}
            404 | 484 | 604 => emit(refused(false)),
            // A careful server challenges or forbids every stranger alike.
            401 | 403 | 407 | 488 => emit(refused(true)),
            // It rings, answers, is away or is busy.
            180..300 | 480 | 486 | 600 => emit(accepted(false)),
            // Whatever else becomes of the call, its challenge has been met.
            _ if takes_answer => emit(accepted(true)),
            _ => {}
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.user.len()
    }
}
