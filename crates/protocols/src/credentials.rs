//! What is remembered of a try until the server judges it.

use seine_model::{Digest, EventData};
use serde::{Deserialize, Serialize};

use crate::password::PasswordHasher;
use crate::protocol::{Finding, MAX_USER_BYTES, cut_user};
use crate::{PasswordKey, Service};

/// A longer password has no digest, which bounds the work that a client can cause.
const MAX_PASSWORD_BYTES: u16 = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Credentials {
    pub user: Box<[u8]>,
    pub password: Digest,
}

impl Credentials {
    /// Where the protocol does not show the password.
    pub fn of_user(user: impl Into<Box<[u8]>>) -> Self {
        Self { user: user.into(), password: Digest::UNKNOWN }
    }

    /// A verdict that leaves no doubt, though its request was not seen.
    pub fn unseen(service: Service, succeeded: bool) -> Finding<'static> {
        Finding::login(service, succeeded, &[], Digest::UNKNOWN).unasked_if(true)
    }

    pub fn redirected(&self, service: Service) -> Finding<'_> {
        let (service, user, password) = (service.into(), &*self.user, self.password);
        let data = EventData::LoginRedirected {
            service,
            user,
            password,
            spoofable: false,
            reply_seq: 0,
            reply_mark: 0,
        };
        Finding { data, from_client: false }
    }

    pub fn unpaired(&self, service: Service) -> Finding<'_> {
        let (service, user, password) = (service.into(), cut_user(&self.user), self.password);
        let (repeated, spoofable, routine) = (false, false, false);
        let data = EventData::LoginUnpaired {
            service,
            user,
            password,
            repeated,
            spoofable,
            routine,
            reply_seq: 0,
            reply_mark: 0,
        };
        Finding { data, from_client: false }
    }

    pub fn judged(&self, service: Service, succeeded: bool) -> Finding<'_> {
        Finding::login(service, succeeded, &self.user, self.password)
    }
}

/// A password that is coming in pieces.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Password {
    hasher: PasswordHasher,
    len: u16,
}

impl Password {
    /// One of which some part was not seen.
    pub fn unknown() -> Self {
        Self { len: u16::MAX, ..Self::default() }
    }

    pub fn extend(&mut self, key: PasswordKey, bytes: &[u8]) {
        self.len = self.len.saturating_add(bytes.len().try_into().unwrap_or(u16::MAX));
        if self.len <= MAX_PASSWORD_BYTES {
            self.hasher.update(key, bytes);
        }
    }

    pub fn is_empty(self) -> bool {
        self.len == 0
    }

    pub fn digest(self) -> Digest {
        if self.len <= MAX_PASSWORD_BYTES { self.hasher.finish() } else { Digest::UNKNOWN }
    }
}

/// Adds as much of `bytes` as a user name has room for.
pub(crate) fn extend_user(user: &mut Vec<u8>, bytes: &[u8]) {
    user.extend(bytes.iter().take(MAX_USER_BYTES.saturating_sub(user.len())));
}
