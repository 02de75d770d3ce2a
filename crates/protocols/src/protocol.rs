//! What every protocol reader does, and what it finds.

use seine_model::{EventKind, Service};

/// A user name is cut at this length.
pub(crate) const MAX_USER_BYTES: usize = 256;

/// What a reader adds to an event. The flow supplies the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Finding<'a> {
    pub kind: EventKind,
    pub service: Service,
    /// Whether the client sent the bytes that completed it. For a datagram: whether its sender
    /// is the client.
    pub from_client: bool,
    pub text: &'a [u8],
    pub name: &'a [u8],
    pub number: u32,
}

pub(crate) type Emit<'e> = &'e mut dyn FnMut(Finding);

/// One flow's reader. [`Conversation`](crate::Conversation) describes the methods.
pub(crate) trait Protocol {
    fn data(&mut self, from_client: bool, bytes: &[u8], emit: Emit);

    fn gap(&mut self, from_client: bool, len: u32);

    fn missed_greeting(&mut self) {}

    fn skips(&self, _from_client: bool) -> u64 {
        0
    }

    fn is_done(&self) -> bool {
        false
    }

    fn heap_bytes(&self) -> usize;
}

impl<'a> Finding<'a> {
    pub(crate) fn new(kind: EventKind, service: Service, from_client: bool) -> Self {
        Self { kind, service, from_client, text: &[], name: &[], number: 0 }
    }

    pub(crate) fn login(service: Service, succeeded: bool, user: &'a [u8]) -> Self {
        let kind = if succeeded { EventKind::LoginSucceeded } else { EventKind::LoginFailed };
        Self { text: cut_user(user), ..Self::new(kind, service, false) }
    }
}

pub(crate) fn cut_user(user: &[u8]) -> &[u8] {
    &user[..user.len().min(MAX_USER_BYTES)]
}

/// Takes up to `left` bytes off `bytes`, and counts them off `left`.
pub(crate) fn take<'a>(bytes: &mut &'a [u8], left: &mut u64) -> &'a [u8] {
    let (taken, rest) = bytes.split_at((*left).min(bytes.len() as u64) as usize);
    *left -= taken.len() as u64;
    *bytes = rest;
    taken
}
