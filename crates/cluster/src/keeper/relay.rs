//! Any keeper passes calls on for a caller that cannot reach a group's leader, and their answers back.
//!
//! A probe that seeks a way goes to all members, and on to one more keeper at random. A flood would
//! find a way sooner, but all callers seek one whenever a group has no leader.

use bytes::Bytes;
use seine_model::{ConnectionId, Role, split_mix};

use crate::actor::{Outbox, Peer};
use crate::group::state_machine::Caller;
use crate::message::map::{Address, KeeperId, Map};
use crate::message::wire::{self, CallId, Kind, Path, Port, Relay, Response, Trail};

pub(super) struct Relayer {
    me: Address,
    dice: u64,
}

impl Relayer {
    pub fn new(me: Address, dice: u64) -> Self {
        Self { me, dice }
    }

    pub fn pass_on(
        &mut self,
        map: &Map,
        unheard: &[KeeperId],
        (connection, role): (ConnectionId, Role),
        Relay { group, way, mut passed, verb, call }: Relay,
        body: Bytes,
        out: &mut dyn Outbox,
    ) {
        let (mut trail, role) = match (role, call.path) {
            (Role::Keeper, Path::For(trail, role)) => (trail, role),
            _ => (Trail::default(), role),
        };
        passed.push(self.me.clone());
        trail.rotate_right(1);
        trail[0] = Some(connection);
        let call = CallId { path: Path::For(trail, role), ..call };
        let mut send = |to: &Address, port, kind| {
            out.send(Peer::Keeper(to.clone()), wire::frame(port, kind, [body.clone()]))
        };
        for holder in map.holders(group).filter(|it| way.iter().all(|to| to == *it)) {
            send(holder, Port::Group(group), Kind::Request(verb, call));
        }
        // A keeper that holds nothing may have a map from before a restore.
        let next = match &way[..] {
            _ if trail.iter().all(Option::is_some) => None,
            [] => {
                let heard = map.keepers.iter().filter(|(id, keeper)| {
                    !unheard.contains(id)
                        && !passed.contains(&keeper.address)
                        && map.is_holder(**id)
                });
                let heard = Vec::from_iter(heard.map(|(_, keeper)| &keeper.address));
                [self.dice] = split_mix(self.dice);
                heard.get(self.dice as usize % heard.len().max(1)).copied()
            }
            [_leader] => None,
            [next, ..] => Some(next).filter(|next| map.has_holder_at(next)),
        };
        if let Some(next) = next {
            let way = way.iter().skip(1).cloned().collect();
            send(next, Port::Node, Kind::Relay(Relay { group, way, passed, verb, call }));
        }
    }

    pub fn pass_back(&self, call: CallId, response: Response, body: Bytes, out: &mut dyn Outbox) {
        let Path::For(mut trail, role) = call.path else { return };
        let Some(connection) = trail[0].take() else { return };
        trail.rotate_left(1);
        let response = match response {
            Response::Resend { to, mut via } => {
                via.insert(0, self.me.clone());
                Response::Resend { to, via }
            }
            // The caller's probes go to all members anyway.
            Response::NotLeader { .. } => return,
            answer => answer,
        };
        let path = if trail[0].is_some() { Path::For(trail, role) } else { Path::Direct };
        Caller { connection, call: CallId { path, ..call } }.respond(response, vec![body], out);
    }
}
