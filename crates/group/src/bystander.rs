//! What a keeper with none of a group's data says to keepers that it doubts.
//!
//! After a power loss they cannot go on without its answer. That it has nothing is true in any
//! history, and binds it to none.

use seine_replica::Blank;

use crate::actor::{Input, Outbox, Peer};
use crate::message::map::{Address, KeeperId, View};
use crate::message::wire::{self, Kind, Message, Route};

pub struct Bystander {
    run: u64,
    blank: Blank,
}

impl Bystander {
    pub fn new(run: u64) -> Self {
        Self { run, blank: Blank::new(run) }
    }

    /// Whether the input is a replica's frame from such a keeper.
    pub fn is_asked(me: KeeperId, view: &View, input: &Input) -> bool {
        let Input::Message { role, message: Message { kind: Kind::Raft(route), .. }, .. } = input
        else {
            return false;
        };
        *role == seine_model::Role::Keeper
            && (route.cluster, route.to) == (view.map.cluster(), me)
            && view.doubts(route.from)
    }

    /// Over the sender's own connection, since the map may lack its address.
    pub fn answer(
        &mut self,
        address: Option<&Address>,
        view: &View,
        input: &Input,
        out: &mut dyn Outbox,
    ) {
        if let Input::Message { connection, message, .. } = input
            && let Kind::Raft(Route { from, to, .. }) = message.kind
            && let Some(answer) = self.blank.answer(from, &message.body)
        {
            let kind = Kind::Raft(Route::new(&view.map, (to, address), self.run, from));
            out.send(Peer::Caller(*connection), wire::frame(message.to, kind, answer));
        }
    }
}
