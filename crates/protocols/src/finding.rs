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
