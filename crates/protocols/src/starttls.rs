//! Reads a protocol in the clear until it starts TLS, and follows the session from there.

use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::Service;
use crate::encrypted::{Encrypted, Limits};
use crate::protocol::{Context, Emit, Need, Outcome, Protocol};
use crate::replaced::Replaced;
use crate::waiting::Pairing;

/// The part of a protocol before TLS.
pub(crate) trait Cleartext {
    const SERVICE: Service;
    const LIMITS: Limits;

    /// Takes at least one byte, and at most to the end of one message.
    fn read(&mut self, from_client: bool, bytes: &mut &[u8], context: Context, emit: Emit) -> Next;

    fn gap(&mut self, from_client: bool, len: u32);

    fn content_bytes(&self, _from_client: bool) -> u64 {
        u64::MAX
    }

    fn could_take_zeros(&self, _replaced: Replaced) -> Option<bool> {
        None
    }

    fn need(&self, _from_client: bool, _len: u32) -> Need {
        Need::Nothing
    }

    /// Whether the client has asked for TLS, and only its next bytes would show that it starts.
    fn awaits_hello(&self) -> bool {
        false
    }

    fn missed_greeting(&mut self) {}

    fn drop_commands(&mut self) {}

    fn pairing(&mut self) -> Option<&mut Pairing> {
        None
    }

    fn patience(&self) -> Option<Time> {
        None
    }

    fn has_try(&self) -> bool {
        false
    }

    /// Whether a login has begun, though it may have no credentials yet.
    fn is_logging_in(&self) -> bool;

    /// Either side has sent a FIN or a RST.
    fn end(&mut self, _emit: Emit) {}

    fn heap_bytes(&self) -> usize;
}

/// What the following bytes are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Next {
    Cleartext,
    Tls,
    /// There can be no more logins.
    Nothing,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StartTls<C> {
    Cleartext(C),
    Encrypted(Encrypted),
}

impl<C: Default> Default for StartTls<C> {
    fn default() -> Self {
        Self::Cleartext(C::default())
    }
}

impl<C: Cleartext> Protocol for StartTls<C> {
    fn data(&mut self, from_client: bool, mut bytes: &[u8], context: Context, emit: Emit) {
        while !bytes.is_empty() {
            match self {
                Self::Cleartext(reader) => {
                    match reader.read(from_client, &mut bytes, context, emit) {
                        Next::Cleartext => {}
                        Next::Tls => *self = Self::Encrypted(Encrypted::default()),
                        Next::Nothing => *self = Self::Encrypted(Encrypted::done()),
                    }
                }
                Self::Encrypted(session) => {
                    session.look_at(from_client, bytes, &C::LIMITS);
                    let sent = (from_client, bytes.len(), context.now);
                    return session.data(sent, C::SERVICE, &C::LIMITS, emit);
                }
            }
        }
    }

    fn gap(&mut self, from_client: bool, len: u32) {
        match self {
            Self::Cleartext(reader) => reader.gap(from_client, len),
            Self::Encrypted(session) => session.gap(from_client, len, &C::LIMITS),
        }
    }

    fn content_bytes(&self, from_client: bool) -> u64 {
        if let Self::Cleartext(reader) = self {
            reader.content_bytes(from_client)
        } else {
            u64::MAX
        }
    }

    fn could_take_zeros(&self, replaced: Replaced) -> Option<bool> {
        if let Self::Cleartext(reader) = self { reader.could_take_zeros(replaced) } else { None }
    }

    fn need(&self, from_client: bool, len: u32) -> Need {
        if let Self::Cleartext(reader) = self {
            reader.need(from_client, len)
        } else {
            Need::Nothing
        }
    }

    fn unsearched(&mut self, from_client: bool, len: u32, _: Context, _: Emit) -> Outcome {
        if from_client && matches!(self, Self::Cleartext(reader) if reader.awaits_hello()) {
            *self = Self::Encrypted(Encrypted::default());
        }
        self.miss(from_client, len)
    }

    fn reads_sizes(&self) -> bool {
        matches!(self, Self::Encrypted(_))
    }

    fn missed_greeting(&mut self) {
        if let Self::Cleartext(reader) = self {
            reader.missed_greeting();
        }
    }

    fn drop_commands(&mut self) {
        if let Self::Cleartext(reader) = self {
            reader.drop_commands();
        }
    }

    fn pairing(&mut self) -> Option<&mut Pairing> {
        if let Self::Cleartext(reader) = self { reader.pairing() } else { None }
    }

    fn patience(&self) -> Option<Time> {
        if let Self::Cleartext(reader) = self { reader.patience() } else { None }
    }

    fn end(&mut self, _: Context, emit: Emit) {
        match self {
            Self::Cleartext(reader) => reader.end(emit),
            Self::Encrypted(session) => session.end(C::SERVICE, &C::LIMITS, emit),
        }
    }

    fn has_try(&self) -> bool {
        matches!(self, Self::Cleartext(reader) if reader.has_try())
    }

    fn has_stake(&self, _: bool) -> bool {
        matches!(self, Self::Cleartext(reader) if reader.has_try() || reader.is_logging_in())
    }

    fn is_done(&self) -> bool {
        matches!(self, Self::Encrypted(session) if session.is_done())
    }

    fn heap_bytes(&self) -> usize {
        match self {
            Self::Cleartext(reader) => reader.heap_bytes(),
            Self::Encrypted(session) => session.heap_bytes(),
        }
    }
}
