//! Any keeper passes calls on for a caller that cannot reach a group's leader, and their answers back.

use bytes::Bytes;
use seine_model::{ConnectionId, Role};

use crate::actor::{Outbox, Peer};
use crate::group::state_machine::Caller;
use crate::message::map::{Address, Map};
use crate::message::wire::{self, CallId, Kind, Path, Port, Relay, Response};

pub(super) fn pass_on(
    map: &Map,
    (connection, role): (ConnectionId, Role),
    Relay { group, to, verb, call }: Relay,
    body: Bytes,
    out: &mut dyn Outbox,
) {
    let call = CallId { path: Path::For(connection, role), ..call };
    for holder in map.holders(group).filter(|it| to.as_ref().is_none_or(|to| to == *it)) {
        let frame = wire::frame(Port::Group(group), Kind::Request(verb, call), [body.clone()]);
        out.send(Peer::Keeper(holder.clone()), frame);
    }
}

pub(super) fn pass_back(
    me: &Address,
    call: CallId,
    response: Response,
    body: Bytes,
    out: &mut dyn Outbox,
) {
    let Path::For(connection, _) = call.path else { return };
    let response = match response {
        Response::Resend { to, .. } => Response::Resend { to, via: Some(me.clone()) },
        // The caller's probes go to all members anyway.
        Response::NotLeader { .. } => return,
        answer => answer,
    };
    let call = CallId { path: Path::Direct, ..call };
    Caller { connection, call }.respond(response, vec![body], out);
}
