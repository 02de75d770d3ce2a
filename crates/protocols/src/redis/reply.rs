//! What a reply of Redis says of the request that it answers.

use serde::{Deserialize, Serialize};

use super::requests::Request;
use crate::Service;
use crate::credentials::Credentials;
use crate::protocol::Emit;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Reply {
    /// A write gets it too.
    Ok,
    /// A map or an array, as HELLO gets. Its parts pass for further replies.
    Parts,
    Refusal,
    /// Nothing but a login is served.
    Locked,
    /// A result that no login gets.
    Value,
    Other,
}

impl Reply {
    pub fn of(line: &[u8]) -> Self {
        match line {
            b"+OK" => Self::Ok,
            [b'%' | b'*' | b'~' | b'>' | b'|', ..] => Self::Parts,
            _ if line.starts_with(b"-WRONGPASS") => Self::Refusal,
            _ if line.starts_with(b"-ERR invalid password") => Self::Refusal,
            _ if line.starts_with(b"-NOAUTH") => Self::Locked,
            [b'-', ..] | b"+QUEUED" => Self::Other,
            _ => Self::Value,
        }
    }

    pub fn can_answer(self, request: &Request) -> bool {
        match self {
            Self::Refusal => request.is_login(),
            Self::Locked | Self::Value => !request.is_login(),
            Self::Ok | Self::Parts | Self::Other => true,
        }
    }

    /// Reports the verdict, if there is one, and says whether it is a success. A refusal needs no request.
    pub fn judge(self, request: Option<Request>, emit: Emit) -> bool {
        let succeeded = matches!(self, Self::Ok | Self::Parts);
        match request.filter(Request::is_login) {
            Some(login) if succeeded || self == Self::Refusal => {
                emit(login.0.judged(Service::Redis, succeeded));
                return succeeded;
            }
            None if self == Self::Refusal => emit(Credentials::unseen(Service::Redis, false)),
            _ => {}
        }
        false
    }
}
